//! Orders in stored blocks of levels 6 to 8 are executed as release 0.2.0 did.

use septet_ledger::{
    Level,
    operators::Action,
    testing::{Log, approve},
};

/// An order, whether its nonce said that it lacked a condition on purpose, and how the root began afterwards.
type Step = (Action, bool, [u8; 4]);

/// That release has recorded them, with experiments/old-orders/record.rs.
#[test]
fn random_orders_of_each_old_level_give_the_roots_that_they_gave_then() {
    let runs: Vec<(Level, Vec<Step>)> =
        borsh::from_slice(include_bytes!("old-orders.borsh")).unwrap();
    assert!(runs.len() >= 3);
    for (run, (level, steps)) in runs.into_iter().enumerate() {
        let mut log = Log::serving_at(level, 1, 2);
        for (step, (action, is_marked, root)) in steps.into_iter().enumerate() {
            let mut mandate = log.mandate_as_it_is(action);
            mandate.proposal.nonce[..4].copy_from_slice(if is_marked { b"ANY." } else { b"none" });
            approve(&mut mandate);
            log.append(|block| block.mandates.push(mandate.clone()));
            let found = log.versions.last().unwrap().0.seal().claim.root;
            assert_eq!(found[..4], root, "run {run}, step {step}: {:?}", mandate.proposal.action);
        }
    }
}
