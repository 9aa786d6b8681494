//! Genesis files that must found no cluster.

use septet_ledger::{Genesis, Registrar, testing::Log};

fn problem(spoil: impl FnOnce(&mut Genesis)) -> String {
    let mut genesis = Log::new(1, 0).cluster.genesis.clone();
    spoil(&mut genesis);
    genesis.check().expect_err("it passes").to_string()
}

/// The two would share one account, and the next registrar to be admitted would be given the
/// number of an earlier one, and so its delegations.
#[test]
fn two_spellings_of_one_signer_are_one_registrar() {
    for sig0_name in ["r1.", "R1.", "r1", r"\1141."] {
        let twin =
            Registrar { name: "r2".into(), sig0_name: sig0_name.into(), public_key: [9; 32] };
        let problem = problem(|genesis| genesis.registrars.push(twin));
        assert!(problem.contains("the same name"), "{sig0_name}: {problem}");
    }
}

#[test]
fn no_site_or_operator_has_two_voices() {
    assert!(problem(|it| it.sites[1].site_key = it.sites[0].site_key).contains("the same key"));
    assert!(problem(|it| it.sites[1].id = 1).contains("numbered from 1"));
    assert!(problem(|it| it.sites.truncate(6)).contains("4, 7 or 10"));
    let share_a_key = |it: &mut Genesis| it.operators[1].public_key = it.operators[0].public_key;
    assert!(problem(share_a_key).contains("three operators"));
}
