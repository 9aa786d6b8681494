//! The SOA that a guard gives a denial while the sites doubt their serial.

use super::{
    outage::in_outage,
    stage::{Seen::*, *},
};
use crate::{cluster, name, signing::zone_key};
use domain::{
    base::{MessageBuilder, ParsedName, Rtype, iana::Rcode},
    rdata::Soa,
};
use septet_client::{
    RollbackDetector,
    guard::{Guard, Mode},
};
use std::{fs, path::Path};

const SITES: [u8; 3] = [1, 2, 3];

fn doubt(stage: &Stage, height: u64) {
    SITES.into_iter().for_each(|site| stage.show(site, in_outage(version(height, 10), false)));
}

pub async fn start(stage: &Stage, folder: &Path) -> Guard {
    let (rollbacks, _) = RollbackDetector::open(folder, &cluster(stage.ports()), &zone_key());
    let guard = start_guard(stage.ports().collect(), Mode::Fresh, rollbacks);
    until("the sites are in reach", async || guard.in_reach() == SITES).await;
    guard
}

fn with_edns(owner: &str, rtype: Rtype) -> Vec<u8> {
    let mut query = MessageBuilder::new_vec().question();
    query.push((name(owner), rtype)).unwrap();
    let mut query = query.additional();
    query.opt(|_| Ok(())).unwrap();
    query.finish()
}

pub async fn serial_in_denial(guard: &Guard) -> Option<u32> {
    let denial = exchange(guard, &with_edns("none.quill.", Rtype::A)).await;
    assert_eq!(denial.header().rcode(), Rcode::NXDOMAIN);
    let soa = denial.authority().unwrap().limit_to::<Soa<ParsedName<_>>>().next()?;
    Some(soa.unwrap().data().serial().into_int())
}

#[tokio::test]
async fn a_denial_in_doubt_gets_the_newest_soa_that_the_sites_have_sealed_or_that_was_passed_on() {
    let stage = Stage::new(&SITES);
    let guard = stage.guard(Mode::Fresh, &SITES).await;
    assert_eq!(serial(&guard).await, Fresh(10));
    for sealed in [10, 12] {
        doubt(&stage, sealed);
        assert_eq!(ask(&guard, "none.quill.", Rtype::A).await, Marked(sealed as u32));
        assert_eq!(serial(&guard).await, Failed);
    }
    assert_eq!(guard.flushed_floor(), 12);
}

#[tokio::test]
async fn a_denial_in_doubt_gets_no_newer_soa_that_only_liars_may_have_exposed() {
    let stage = Stage::new(&SITES);
    let guard = stage.guard(Mode::Fresh, &SITES).await;
    assert_eq!(serial(&guard).await, Fresh(10));
    for (site, height) in [(1, 12), (2, 12), (3, 10)] {
        stage.show(site, in_outage(version(height, 10), false));
    }
    assert_eq!(ask(&guard, "none.quill.", Rtype::A).await, Marked(10));
    assert!(guard.flushed_floor() <= 10);
}

#[tokio::test]
async fn a_serial_that_only_the_seal_has_shown_does_not_fall_in_a_denial() {
    let stage = Stage::new(&SITES);
    let guard = stage.guard(Mode::Fresh, &SITES).await;
    assert_eq!(serial(&guard).await, Fresh(10));
    SITES.into_iter().for_each(|site| stage.show(site, leased(version(11, 10))));
    let seal = exchange(&guard, &with_edns("_seal.quill.", Rtype::TXT)).await;
    assert_eq!(seal.header_counts().ancount(), 1);
    doubt(&stage, 11);
    assert_eq!(serial_in_denial(&guard).await, Some(11));
}

/// Only the sites that were lost had sealed serial 13.
#[tokio::test]
async fn a_guard_whose_folder_is_lost_shows_the_sites_soa_only_once_its_floor_is_given_up() {
    let (stage, folder) = (Stage::new(&SITES), tempfile::tempdir().unwrap());
    let lost = tempfile::tempdir().unwrap();
    SITES.into_iter().for_each(|site| stage.show(site, in_outage(version(13, 10), true)));
    assert_eq!(serial(&start(&stage, lost.path()).await).await, Marked(13));
    doubt(&stage, 12);
    for _ in 0..2 {
        let guard = start(&stage, folder.path()).await;
        assert_eq!(serial_in_denial(&guard).await, None, "the serial has fallen");
    }
    fs::remove_file(folder.path().join(format!("{}.floor", hex::encode(zone_key().0)))).unwrap();
    for _ in 0..2 {
        let guard = start(&stage, folder.path()).await;
        assert_eq!((serial_in_denial(&guard).await, guard.flushed_floor()), (Some(12), 12));
    }
}

/// It may have passed on serial 11 in its last second.
#[tokio::test]
async fn after_a_loss_of_power_it_shows_no_soa_until_the_sites_have_vouched_for_one() {
    let (stage, folder) = (Stage::new(&SITES), tempfile::tempdir().unwrap());
    assert_eq!(serial(&start(&stage, folder.path()).await).await, Fresh(10));
    let boot = folder.path().join(format!("{}.boot", hex::encode(zone_key().0)));
    fs::write(boot, "an earlier boot").unwrap();
    doubt(&stage, 10);
    let guard = start(&stage, folder.path()).await;
    assert_eq!(serial_in_denial(&guard).await, None);

    SITES.into_iter().for_each(|site| stage.show(site, leased(version(11, 10))));
    assert_eq!(serial(&guard).await, Fresh(11));
    drop(guard);
    doubt(&stage, 12);
    assert_eq!(serial_in_denial(&start(&stage, folder.path()).await).await, Some(12));
}

/// Only the sites that were lost had sealed serial 11.
#[tokio::test]
async fn a_restarted_guard_shows_no_soa_below_one_that_it_has_passed_on() {
    let (stage, folder) = (Stage::new(&SITES), tempfile::tempdir().unwrap());
    SITES.into_iter().for_each(|site| stage.show(site, in_outage(version(11, 10), true)));
    assert_eq!(serial(&start(&stage, folder.path()).await).await, Marked(11));
    doubt(&stage, 10);
    assert_eq!(serial_in_denial(&start(&stage, folder.path()).await).await, None);
}

/// H25. The sites that are lost have saved updates up to serial 13, which no survivor has sealed.
#[tokio::test]
#[should_panic(expected = "it lacks saved updates")]
async fn known_bug_176_a_denial_in_doubt_shows_no_old_serial() {
    let stage = Stage::new(&SITES);
    let guard = stage.guard(Mode::Fresh, &SITES).await;
    assert_eq!(serial(&guard).await, Fresh(10));
    doubt(&stage, 12);
    let shown = serial_in_denial(&guard).await;
    assert!(shown.is_none_or(|serial| serial >= 13), "it lacks saved updates: {shown:?}");
}
