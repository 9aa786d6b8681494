//! The SOA that each site gives its denials while the serial is in doubt.

use septet_ledger::{Site, Version, operators::Action, testing::Log};
use septet_protocol::outage::DenialRule;
use septet_server::Denials;
use std::{collections::BTreeSet, time::Duration};

/// Makes one serial.
fn set(log: &mut Log, rtype: &str, data: String) {
    let action = Action::SetRecords {
        name: "quill.".into(),
        rtype: rtype.into(),
        ttl: 60,
        data: vec![data],
    };
    let mandate = log.mandate(action);
    log.append(|block| block.mandates.push(mandate));
}

fn age(log: &mut Log, serials: u32) {
    (0..serials).for_each(|_| set(log, "TXT", log.versions.len().to_string()));
}

fn newest(log: &Log) -> &Version {
    &log.versions.last().unwrap().0
}

/// The serials in the denials of those sites that have one.
fn shown(log: &Log, version: &Version, absent: usize) -> Vec<u32> {
    let of = |site: Site| match DenialRule::new(log.cluster.clone(), site).decide(
        version,
        absent,
        Duration::ZERO,
    ) {
        Denials::WithOlderSoa(soa) => Some(soa.serial),
        _ => None,
    };
    (1..=7).filter_map(of).collect()
}

#[test]
fn no_two_sites_ever_show_one_serial_whichever_versions_they_have() {
    let (mut log, mut pairs) = (Log::serving(1, 1), BTreeSet::new());
    age(&mut log, 6);
    for _ in 0..30 {
        let serials = shown(&log, newest(&log), 3);
        assert_eq!(serials.len(), 7);
        pairs.extend(serials.into_iter().zip(1..));
        age(&mut log, 1);
    }
    assert_eq!(BTreeSet::from_iter(pairs.iter().map(|it| it.0)).len(), pairs.len(), "{pairs:?}");
}

#[test]
fn none_is_shown_unless_more_than_two_sites_are_absent() {
    let mut log = Log::serving(1, 1);
    age(&mut log, 6);
    assert_eq!(
        [0, 1, 2, 3, 4].map(|absent| shown(&log, newest(&log), absent).len()),
        [0, 0, 0, 7, 7]
    );
}

#[test]
fn none_is_shown_whose_other_fields_have_changed() {
    let mut log = Log::serving(1, 1);
    age(&mut log, 6);
    set(&mut log, "SOA", "other.example. ops.example. 0 4 3 2 1".into());
    assert_eq!(shown(&log, newest(&log), 3), [newest(&log).seal().claim.serial]);
}

/// The list comes from a disk, on which a hostile predecessor may have put anything.
#[test]
fn none_is_shown_that_is_forged_or_later_than_the_version() {
    let (mut log, mut other) = (Log::serving(1, 1), Log::serving(2, 1));
    age(&mut log, 6);
    let (state, seal) = (newest(&log).state().clone(), newest(&log).seal().clone());
    let version = Version::verify(&log.cluster, [state.zone, state.books], seal).unwrap();
    age(&mut other, 5);
    age(&mut log, 30);
    for planted in [&log, &other].map(|it| &it.state().recent_soas) {
        let version = version.clone().after_soas(planted);
        assert_eq!(shown(&log, &version, 3), [version.seal().claim.serial]);
    }
}

#[test]
fn with_a_quorum_present_denials_wait_for_three_seconds() {
    let log = Log::serving(1, 1);
    let mut rule = DenialRule::new(log.cluster.clone(), 1);
    let mut at = |second, absent| rule.decide(newest(&log), absent, Duration::from_secs(second));
    let [firm, soft] = [true, false].map(|then_refuse| Denials::Wait { then_refuse });
    assert_eq!([0, 1, 2, 3].map(|second| at(second, 0)), [firm, firm, firm, Denials::WithoutSoa]);
    at(4, 3);
    assert_eq!([5, 6, 7, 8].map(|second| at(second, 2)), [soft, soft, soft, Denials::WithoutSoa]);
    assert_eq!(at(60, 0), firm, "this is another outage");
}
