//! A cluster's level rises only by an order, and is stored so that older releases stop at it.

use crate::operators::order;
use septet_ledger::{
    Level, Progress, Version,
    operators::{Action, Objection},
    rescue::Estate,
    testing::Log,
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
        let estate = Estate::settle(log.cluster.clone(), base, &[].into(), |_, _| Vec::new()).0;
        estate.draft(1, genesis.sites, genesis.operators).first_level()
    };
    assert_eq!(first_level(&log), Level::V6);
    order(&mut log, raise(7)).unwrap();
    assert_eq!(first_level(&log), Level::V7);
}
