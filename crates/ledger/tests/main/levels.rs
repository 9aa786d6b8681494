//! A level is stored so that releases which do not know it stop at it.

use septet_ledger::{
    Block, Ledger, Level, Notice, OtherRelease, Progress, Protocol, Statement, UnknownLevel,
    Unsound, Unwelcome, Version, handover::StoredSeal, testing::Log,
};

#[test]
fn no_state_of_an_unknown_level_is_read() {
    let mut log = Log::serving(1, 1);
    let (before, next) = (log.state().clone(), log.reach_unknown_level());
    let ((version, step), unknown) = (log.versions.last().unwrap(), UnknownLevel(next).into());
    let cluster = &log.cluster;
    assert_eq!(before.follow(cluster, step).err(), Some(unknown));
    let (tries, mut seal) =
        ([log.state().zone.clone(), log.state().books.clone()], step.seal.clone());
    assert_eq!(Version::verify(cluster, tries.clone(), seal.clone()).err(), Some(unknown));
    assert_eq!(StoredSeal::of(version).unwrap().level(cluster), Some(next));
    seal.signature[0] ^= 1;
    assert_eq!(Version::verify(cluster, tries, seal).err(), Some(Unsound::Seal));
}

#[test]
#[should_panic = "which this release does not know"]
fn no_block_is_executed_that_raises_the_cluster_to_an_unknown_level() {
    let log = Log::serving(1, 1);
    let Progress { epoch, digest: parent, .. } = log.state().progress;
    let statement = Statement::Raise(Level(Level::NEWEST.0 + 1));
    let notices = vec![Notice::raise(), Notice { statement, ..Notice::raise() }];
    let block = Block { epoch, parent, notices, ..Block::default() };
    Ledger::new(log.cluster.clone(), log.state()).rehearse(&block, block.digest(), |_| None);
}

/// So the live rules are all that a reader of the other files meets.
#[test]
fn only_the_legacy_folder_names_an_old_level() {
    let found = std::process::Command::new("grep")
        .args(["-rlE", "Level::V[6-9]", "src", "--exclude-dir=legacy", "--exclude=testing.rs"])
        .current_dir(env!("CARGO_MANIFEST_DIR"))
        .output()
        .unwrap();
    assert_eq!((found.status.code(), String::from_utf8_lossy(&found.stdout)), (Some(1), "".into()));
}

#[test]
fn the_level_follows_the_progress_and_is_left_out_at_six() {
    let encoded = |level| borsh::to_vec(&Progress { level, ..Progress::default() }).unwrap();
    assert_eq!(encoded(Level::V7), [encoded(Level::V6), vec![7, 0, 0, 0]].concat());
    let later = [encoded(Level(11)), b"what level 11 adds".to_vec()].concat();
    assert_eq!(borsh::from_slice::<Progress>(&later).unwrap().level, Level(11));
}

#[test]
fn a_transfer_port_tells_another_release_from_another_cluster() {
    let (own, other) = (Log::new(1, 0).cluster, Log::new(2, 0).cluster);
    let refusal =
        |theirs| Err(OtherRelease { ours: own.protocol, theirs: Protocol(theirs) }.into());
    assert_eq!(own.welcome(&own.greeting()), Ok(()));
    assert_eq!(own.welcome(&other.greeting()), Err(Unwelcome::OtherCluster));
    // What commit 9c93cd50 sends, and what a site and a mirror of 0.2.0 do.
    assert_eq!(own.welcome(&own.id), refusal(0));
    for named in [[7, 0, 7, 0], [7, 0, 8, 0]] {
        let greeting = [&own.greeting()[..28], &named].concat();
        assert_eq!(own.welcome(&greeting.try_into().unwrap()), refusal(7));
    }
    // Those read a range, which must lie above theirs.
    assert_eq!(own.greeting()[28..], [10, 0, 10, 0]);
}
