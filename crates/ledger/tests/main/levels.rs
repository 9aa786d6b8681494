//! A cluster's level rises only by an order, and is stored so that older releases stop at it.

use crate::operators::order;
use septet_ledger::{
    Cluster, Ledger, Level, OtherRelease, Progress, Protocols, UnknownLevel, Unsound, Unwelcome,
    Version,
    handover::StoredSeal,
    operators::{Action, Objection, Operator, Void},
    rescue::Estate,
    testing::{Log, operator_key},
};

fn raise(level: u32) -> Action {
    Action::RaiseLevel { level: Level(level), without: Vec::new() }
}

#[test]
fn the_level_only_rises_and_is_sealed() {
    assert_eq!(Log::serving(1, 1).state().progress.level, Level::NEWEST);
    let mut log = Log::serving_at(Level::V6, 1, 1);
    assert_eq!(order(&mut log, raise(6)), Err(Objection::LevelReached));
    assert_eq!(log.state().progress.level, Level::V6);
    assert_eq!(order(&mut log, raise(7)), Ok(()));
    for level in [0, 6, 7] {
        assert_eq!(order(&mut log, raise(level)), Err(Objection::LevelReached));
    }
    let (state, seal) = (log.state(), log.versions.last().unwrap().0.seal().clone());
    let stored = Version::verify(&log.cluster, [state.zone.clone(), state.books.clone()], seal);
    assert_eq!(stored.unwrap().state().progress.level, Level::V7);
}

#[test]
fn the_level_follows_the_progress_and_is_left_out_at_six() {
    let encoded = |level| borsh::to_vec(&Progress { level, ..Progress::default() }).unwrap();
    assert_eq!(encoded(Level::V7), [encoded(Level::V6), vec![7, 0, 0, 0]].concat());
    let later = [encoded(Level(9)), b"what level 9 adds".to_vec()].concat();
    assert_eq!(borsh::from_slice::<Progress>(&later).unwrap().level, Level(9));
}

#[test]
fn a_refounded_cluster_begins_at_the_level_of_its_estate() {
    let mut log = Log::serving_at(Level::V6, 1, 1);
    let first_level = |log: &Log| {
        let (base, genesis) = (&log.versions.last().unwrap().0, log.cluster.genesis.clone());
        let estate = Estate::settle(log.cluster.clone(), base, &[].into(), |_, _| Vec::new())
            .expect("there is no block")
            .0;
        estate.draft(1, genesis.sites, genesis.operators).first_level()
    };
    assert_eq!(first_level(&log), Level::V6);
    order(&mut log, raise(7)).unwrap();
    assert_eq!(first_level(&log), Level::V7);
}

#[test]
fn no_site_votes_for_a_level_that_it_does_not_know_or_reads_a_state_of_one() {
    let mut log = Log::serving(1, 1);
    let (before, next) = (log.state().clone(), Level(Level::NEWEST.0 + 1));
    let verdict = raise(next.0).check_level(&log.cluster, Level::NEWEST);
    assert_eq!(verdict, Err(Void::UnknownLevel(next)));

    order(&mut log, raise(next.0)).unwrap();
    let (cluster, mut block) = (&log.cluster, log.blocks.last().unwrap().block().clone());
    assert!(cluster.is_outgrown_by(&block, &before.affairs.roster));
    block.mandates[0].approvals.pop();
    assert!(!cluster.is_outgrown_by(&block, &before.affairs.roster), "a leader alone stops sites");

    let ((version, step), unknown) = (log.versions.last().unwrap(), UnknownLevel(next).into());
    assert_eq!(before.follow(cluster, step).err(), Some(unknown));
    let (tries, mut seal) =
        ([log.state().zone.clone(), log.state().books.clone()], step.seal.clone());
    assert_eq!(Version::verify(cluster, tries.clone(), seal.clone()).err(), Some(unknown));
    assert_eq!(StoredSeal::of(version).unwrap().level(cluster), Some(next));
    seal.signature[0] ^= 1;
    assert_eq!(Version::verify(cluster, tries, seal).err(), Some(Unsound::Seal));
}

#[test]
fn a_raise_is_seen_behind_a_change_of_its_approver_in_the_same_block() {
    let mut log = Log::serving(1, 1);
    let (ledger, key) = (Ledger::new(log.cluster.clone(), log.state()), operator_key(9));
    let old = log.affairs().roster.operators[2].clone();
    let new = Operator { public_key: key.verifying_key().to_bytes(), ..old };
    let mut orders =
        [Action::ChangeOperator(new), raise(Level::NEWEST.0 + 1)].map(|it| log.mandate(it));
    orders[1].approvals.clear();
    orders[1].approve(&operator_key(1));
    orders.iter_mut().for_each(|it| it.approve(&key));
    log.append(|block| block.mandates.extend(orders));
    let last = log.blocks.last().unwrap();
    assert!(!log.cluster.is_outgrown_by(last.block(), &ledger.affairs().roster));
    assert!(ledger.is_outgrown_by(last));
}

#[test]
#[should_panic = "which this release does not know"]
fn no_block_is_executed_at_an_unknown_level() {
    let mut log = Log::serving(1, 1);
    order(&mut log, raise(Level::NEWEST.0 + 1)).unwrap();
    log.idle(0);
}

#[test]
fn a_transfer_port_tells_another_release_from_another_cluster() {
    let (own, other) = (Log::new(1, 0).cluster, Log::new(2, 0).cluster);
    let ours = Protocols::SPOKEN;
    let refusal = |theirs| Err(OtherRelease { ours, theirs }.into());
    assert_eq!(own.welcome(&other.greeting()), Err(Unwelcome::OtherCluster));
    // Commit 9c93cd50 sends the id, and takes nothing else.
    assert_eq!(own.welcome(&own.id), refusal(Protocols::UNNAMED));
    assert_ne!(own.greeting(), own.id);

    let mut later = Cluster::new(own.genesis.clone()).unwrap();
    later.protocols.newest += 1;
    assert_eq!(own.welcome(&later.greeting()), Ok(ours.newest));
    assert_eq!(later.welcome(&own.greeting()), Ok(ours.newest));
    later.protocols.oldest = later.protocols.newest;
    assert_eq!(own.welcome(&later.greeting()), refusal(later.protocols));
}

#[test]
fn from_level_7_an_update_with_a_later_edns_version_is_refused() {
    use crate::execution::{message, outcome, run, signed, validity};
    let refused = Err(septet_ledger::update::Refusal::EdnsVersion);
    for (level, expected) in [(Level::V6, Ok(())), (Level::V7, refused)] {
        let (mut log, mut message) = (Log::serving_at(level, 1, 0), message("a", true, 1));
        message[11] = 1;
        message.extend(b"\0\0\x29\x04\xd0\0\x01\0\0\0\0");
        let update = signed(message, validity(&log, -10, 60));
        run(&mut log, &[&update]);
        assert_eq!(outcome(&log, &update), Some(expected));
    }
}
