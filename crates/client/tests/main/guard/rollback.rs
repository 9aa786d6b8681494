//! A guard that remembers one history, in front of sites that show another.

use super::{
    ALL,
    stage::{Seen::*, *},
};
use crate::{cluster, signing::zone_key};
use septet_client::{
    RollbackDetector,
    guard::{Excuse, Guard, Lie, Mode},
};
use septet_ledger::Pauses;
use septet_server::{Served, View};
use std::path::Path;

/// A version of the history that was restored to height 5, and has since grown to `height`.
fn restored(height: u64) -> View {
    let mut pauses = Pauses::default();
    pauses.note(6, 60_000);
    leased(version_after(&pauses, height, height, &FIRST, |_| {}))
}

fn detector(stage: &Stage, folder: &Path) -> RollbackDetector {
    let cluster = cluster(stage.ports().collect::<Vec<_>>());
    let (detector, error) = RollbackDetector::open(folder, &cluster, &zone_key());
    assert!(error.is_none(), "{error:?}");
    detector
}

/// A version of the first history, at a site that has sealed nothing for a long time.
fn stopped(height: u64) -> View {
    let version = version_with(height, height, &FIRST, |claim| claim.time_ms -= 2 * 86_400_000);
    View { fallback: Some(version.into()), ..View::default() }
}

async fn guard(stage: &Stage, detector: RollbackDetector) -> Guard {
    let guard = start_guard(stage.ports().collect(), Mode::Fresh, detector);
    guard.ready().await;
    guard
}

#[tokio::test]
async fn a_rollback_is_found_after_a_restart_and_two_sites_cannot_feign_one() {
    let (stage, folder) = (Stage::new(&ALL), tempfile::tempdir().unwrap());
    let first = guard(&stage, detector(&stage, folder.path())).await;
    assert_eq!(serial(&first).await, Fresh(10));
    drop(first);

    ALL.into_iter().for_each(|site| stage.show(site, restored(20)));
    let second = guard(&stage, detector(&stage, folder.path())).await;
    assert_eq!((second.rollback().unwrap().lost_height, serial(&second).await), (10, Failed));
    assert!(second.metrics().contains("septet_guard_rolled_back 1"));
    drop(second);

    // Once the new history is accepted, two sites replay a higher seal of the lost one.
    let accepting = detector(&stage, folder.path());
    assert!(!accepting.accept(9) && accepting.accept(10) && !accepting.accept(20));
    for site in [1, 2] {
        stage.show(site, leased(version(30, 30)));
    }
    let third = guard(&stage, accepting).await;
    assert_eq!((third.rollback(), serial(&third).await), (None, Fresh(20)));
    assert!(third.excuses(1, Excuse::OtherHistory) > 0);
}

#[tokio::test]
async fn a_running_guard_stops_at_a_rollback_and_goes_on_when_it_is_undone() {
    let stage = Stage::new(&ALL);
    let guard = stage.guard(Mode::Fresh, &ALL).await;
    ALL.into_iter().for_each(|site| stage.show(site, restored(20)));
    assert_eq!(serial(&guard).await, Failed);
    until("the rollback is found", async || guard.rollback().is_some()).await;
    ALL.into_iter().for_each(|site| stage.show(site, leased(version(11, 11))));
    until("it answers again", async || serial(&guard).await == Fresh(11)).await;
}

#[tokio::test]
async fn pauses_that_the_seal_does_not_cover_are_a_lie() {
    let stage = Stage::new(&[1, 2, 3]);
    let pauses = restored(10).exposed.unwrap().pauses.clone();
    stage.show(1, leased(Served { pauses, ..version(10, 10) }));
    let guard = stage.guard(Mode::Fresh, &[1, 2, 3]).await;
    until("the lie is counted", async || guard.lies(1, Lie::BadProof) > 0).await;
}

#[tokio::test]
async fn a_restored_cluster_that_has_sealed_nothing_is_found_and_lagging_sites_are_not() {
    let (stage, folder) = (Stage::new(&ALL), tempfile::tempdir().unwrap());
    let restart = async || guard(&stage, detector(&stage, folder.path())).await;
    drop(restart().await);

    // Two sites lag and two lie. Their version is not passed on even if no other is in reach.
    (1..=4).for_each(|site| stage.show(site, stopped(5)));
    (5..=7).for_each(|site| stage.show(site, View::default()));
    let guard = restart().await;
    assert_eq!((guard.rollback(), ink(&guard).await), (None, Failed));

    stage.show(5, stopped(5));
    until("the rollback is found", async || guard.rollback().is_some()).await;
    drop(guard);
    let accepting = detector(&stage, folder.path());
    assert!(accepting.accept(10));
    let guard = self::guard(&stage, accepting).await;
    assert_eq!((guard.rollback(), ink(&guard).await), (None, Marked(5)));
}

#[tokio::test]
async fn a_seal_that_few_sites_had_stored_at_a_loss_of_power_is_not_missed() {
    let (stage, folder) = (Stage::new(&ALL), tempfile::tempdir().unwrap());
    (1..=4).for_each(|site| stage.show(site, leased(version(11, 11))));
    drop(guard(&stage, detector(&stage, folder.path())).await);
    // Two of those four stay down, and the other two are hostile.
    (1..=2).for_each(|site| stage.show(site, View::default()));
    (3..=7).for_each(|site| stage.show(site, stopped(10)));
    let guard = guard(&stage, detector(&stage, folder.path())).await;
    assert_eq!((guard.rollback(), ink(&guard).await), (None, Marked(10)));
}
