//! The first signing, and the walk that keeps signatures young.

use septet_ledger::testing::Log;
use septet_zone::leaf::Leaf;

const LIFETIME_S: u64 = Log::LIFETIME_S as u64;

/// When each leaf's NSEC3 signature expires, if it has one.
fn expiries_s(log: &Log) -> Vec<Option<u64>> {
    let expiry = |value| Some(Leaf::new(value).nsec3_signature()?.validity.expiration.into());
    log.state().zone.iter().map(|(_, value)| expiry(value)).collect()
}

fn earliest_expiry_s(log: &Log) -> u64 {
    expiries_s(log).into_iter().min().flatten().expect("every leaf is signed")
}

fn reported_expiry_s(log: &Log) -> u64 {
    log.state().progress.renewal.earliest_expiry_s(&log.cluster.genesis.settings)
}

#[test]
fn a_seal_says_whole_only_when_every_leaf_is_signed() {
    let log = Log::serving(1, 2_100);
    let whole: Vec<_> = log.versions.iter().map(|version| version.0.seal().claim.whole).collect();
    assert_eq!(whole, [false, true]);
    assert!(expiries_s(&log).iter().all(Option::is_some));
}

#[test]
fn signatures_are_renewed_evenly_at_half_their_lifetime() {
    const STEP_S: u64 = LIFETIME_S / 40;
    let mut log = Log::serving(1, 400);
    let (leaves, mut renewed) = (log.state().zone.len(), 0);
    for _ in 0..60 {
        let before = expiries_s(&log);
        let executed = log.idle(STEP_S * 1000).unwrap();
        assert!(executed.zone.touched().is_empty());
        let count = before.iter().zip(expiries_s(&log)).filter(|(old, new)| *old != new).count();
        assert!(count < 3 * leaves / 20, "{count} of {leaves} leaves in a twentieth of a lap");
        renewed += count;

        let (earliest_s, now_s) = (earliest_expiry_s(&log), log.time_ms / 1000);
        assert!(earliest_s + 2 * STEP_S >= now_s + LIFETIME_S / 2);
        assert!(reported_expiry_s(&log) <= earliest_s);
    }
    assert!(renewed.abs_diff(3 * leaves) < leaves / 5, "{renewed} renewals in three laps");
}

#[test]
fn one_lap_in_small_versions_makes_up_for_any_outage() {
    let mut log = Log::serving(1, 1_000);
    log.idle(LIFETIME_S * 1000 / 10);
    log.time_ms += 20 * LIFETIME_S * 1000;
    let mut signatures = 0;
    while let Some(executed) = log.idle(0) {
        assert!(executed.zone.messages().len() < 300, "renewal would hold up updates");
        signatures += executed.zone.messages().len();
        assert!(signatures < 1_100, "more than one lap");
        assert!(reported_expiry_s(&log) <= earliest_expiry_s(&log));
    }
    assert!(earliest_expiry_s(&log) > log.time_ms / 1000 + LIFETIME_S - 10);
}

#[test]
fn an_idle_zone_is_sealed_anew_every_two_seconds() {
    let mut log = Log::serving(1, 0);
    let serial = log.versions.last().unwrap().0.seal().claim.serial;
    assert!(log.idle(1_900).is_none());
    assert!(log.idle(100).is_some());
    let claim = log.versions.last().unwrap().0.seal().claim;
    assert_eq!((claim.serial, claim.time_ms), (serial, log.time_ms));
}
