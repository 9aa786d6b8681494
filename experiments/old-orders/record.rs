//! Records random orders at levels 6 to 8, for `crates/ledger/tests/main/old_orders.rs`.
//!
//! Copy it to `crates/ledger/tests/record.rs` at commit 304cc859, and run
//! `RUNS=1 OUT=old-orders.borsh cargo test -p septet-ledger --test record`.

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use septet_ledger::{
    DeletionLimit, Level, Quota, Role,
    operators::{Action, Preview, SealedDecision, Verb},
    testing::{Log, approve},
};

const NAMES: [&str; 9] = ["d0", "d1", "a", "ns.a", "b.a", "ns.b.a", "ns.d0", "\\065", "_seal"];

fn draw(dice: &mut StdRng) -> Action {
    let name = format!("{}.quill.", NAMES.choose(dice).unwrap());
    let (registrar, to) = ("r1".to_owned(), dice.random::<bool>().then(|| "r1".to_owned()));
    let quota = Quota { growth_mib: dice.random_range(1..3), ..Quota::DEFAULT };
    match dice.random_range(0..30) {
        0..10 => {
            let (rtype, data) = *[
                ("NS", "ns.a.quill."),
                ("NS", "ns.example."),
                ("A", "192.0.2.1"),
                ("A", "192.0.2.2"),
                ("TXT", "x"),
                ("SSHFP", "1 1 abcd"),
            ]
            .choose(dice)
            .unwrap();
            let name = if dice.random_ratio(1, 12) { "quill.".into() } else { name };
            let data = Vec::from_iter(dice.random_ratio(3, 5).then(|| data.into()));
            Action::SetRecords { name, rtype: rtype.into(), ttl: 60, data }
        }
        10..13 => Action::Move { delegation: name, to },
        13..15 => Action::Disown { name },
        15..24 => {
            use Verb::*;
            let verbs =
                [Hold, Release, ReleaseOwn, Lock, Unlock, Reserve, Unreserve, Move { to }, Disown];
            Action::ForNames { verb: verbs.choose(dice).unwrap().clone(), names: vec![name] }
        }
        _ => [
            Action::Freeze,
            Action::Thaw,
            Action::Thaw,
            Action::Suspend { registrar: registrar.clone() },
            Action::Reinstate { registrar: registrar.clone() },
            Action::SetRole { registrar, role: Role::Backend },
            Action::SetQuota { registrar: to.clone(), quota },
            Action::SetBrake { registrar: to, deletions: DeletionLimit::Off, quota: Some(quota) },
            Action::SetForeignKeys { keys: Vec::new(), other_algorithm: false },
            Action::RaiseSerial { above: 7 },
            Action::RaiseLevel { level: Level(dice.random_range(0..27).max(6) % 9), without: vec![] },
        ]
        .choose(dice)
        .unwrap()
        .clone(),
    }
}

#[test]
fn record() {
    let (runs, mut all) = (std::env::var("RUNS").unwrap().parse::<u64>().unwrap(), Vec::new());
    let mut decisions = std::collections::BTreeMap::<_, u32>::new();
    for (seed, level) in (0..3 * runs).zip([Level::V6, Level::V7, Level::V8].into_iter().cycle()) {
        let (mut dice, mut log) = (StdRng::seed_from_u64(seed), Log::serving_at(level, 1, 2));
        let (mut kept, mut steps) = (Vec::new(), Vec::new());
        while steps.len() < 250 {
            let action = draw(&mut dice);
            let prior = Preview::of(&log.cluster, log.state(), action.clone()).prior;
            kept.push(match prior.filter(|_| dice.random_ratio(1, 2)) {
                Some(prior) => Action::IfUnchanged { prior, order: action.into() },
                None => action,
            });
            if dice.random_ratio(1, 5) {
                continue;
            }
            let at = if dice.random_ratio(1, 5) { dice.random_range(0..kept.len()) } else { kept.len() - 1 };
            let (action, is_marked) = (kept.remove(at), dice.random_ratio(4, 5));
            let mut mandate = log.mandate(action.clone());
            mandate.proposal.nonce[..4].copy_from_slice(if is_marked { b"ANY." } else { b"none" });
            approve(&mut mandate);
            log.append(|block| block.mandates.push(mandate.clone()));
            let version = &log.versions.last().unwrap().0;
            let decision = SealedDecision::of(version, &mandate.proposal)
                .and_then(|it| it.verify(&mandate.proposal, &log.cluster.origin, &version.key()));
            *decisions.entry(format!("{} {decision:?}", log.state().progress.level)).or_default() += 1;
            let root: [u8; 4] = *version.seal().claim.root.first_chunk().unwrap();
            steps.push((action, is_marked, root));
        }
        all.push((level, steps));
    }
    println!("{decisions:#?}");
    std::fs::write(std::env::var("OUT").unwrap(), borsh::to_vec(&all).unwrap()).unwrap();
}
