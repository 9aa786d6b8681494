//! The first signing, and the walk that keeps signatures young.

use crate::execution::add;
use domain::base::{MessageBuilder, Rtype};
use septet_ledger::testing::Log;
use septet_zone::{
    Leaf, Name, Snapshot,
    answer::{Query, Reply, Transport},
    nsec3,
};

const LIFETIME_S: u64 = Log::LIFETIME_S as u64;

/// When each leaf's NSEC3 signature expires, if it has one.
fn expiries_s(log: &Log) -> Vec<Option<u64>> {
    let expiry = |value| Some(Leaf::new(value).nsec3_signature()?.validity().expiration.into());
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
    while let Some(executed) = log.idle(250) {
        assert!(executed.zone.messages().len() < 300, "renewal would hold up updates");
        signatures += executed.zone.messages().len();
        assert!(signatures < 1_100, "more than one lap");
        assert!(reported_expiry_s(&log) <= earliest_expiry_s(&log));
    }
    assert!(earliest_expiry_s(&log) > log.time_ms / 1000 + LIFETIME_S - 10);
}

/// The rcode of the newest version's answer, with the DO bit set or not.
fn rcode(log: &Log, name: &str, qtype: Rtype, dnssec_ok: bool) -> u8 {
    let version = &log.versions.last().unwrap().0;
    let (origin, zone) = (log.cluster.origin.clone(), version.state().zone.clone());
    let snapshot = Snapshot::new(origin, version.key(), zone, version.seal().clone());
    let mut message = MessageBuilder::new_vec().question();
    message.push((name.parse::<Name>().unwrap(), qtype)).unwrap();
    let mut message = message.additional();
    message
        .opt(|opt| {
            opt.set_dnssec_ok(dnssec_ok);
            Ok(())
        })
        .unwrap();
    let (query, mut buffer) = (Query::parse(message.as_slice()).unwrap(), [0; 4096]);
    let mut reply = Reply::new(&query, Transport::Tcp, &mut buffer);
    snapshot.answer(&mut reply);
    reply.finish();
    buffer[3] & 0xf
}

#[test]
fn after_a_long_stop_the_apex_comes_first_and_the_rest_in_batches_beside_updates() {
    const SERVFAIL: u8 = 2;
    let mut log = Log::serving(1, 5_000);
    log.idle(20 * LIFETIME_S * 1000);
    let now_s = log.time_ms / 1000;
    let apex = Leaf::new(log.state().zone.get(&nsec3::hash(b"\x05quill\0")).unwrap());
    assert!(
        apex.rrsets().all(|it| u64::from(it.signature().unwrap().validity().expiration) > now_s)
    );
    for (name, qtype) in
        [("quill.", Rtype::DNSKEY), ("quill.", Rtype::A), ("_seal.quill.", Rtype::A)]
    {
        assert_eq!(rcode(&log, name, qtype, true), 0, "{name} {qtype}");
    }
    let wildcard = log.state().zone.at_or_before(&nsec3::hash(b"\x01*\x05quill\0")).unwrap();
    assert!(
        u64::from(Leaf::new(wildcard.1).nsec3_signature().unwrap().validity().expiration) > now_s
    );

    let failures = |log: &Log, dnssec_ok| {
        let names = (0..100).map(|k| format!("d{k}.quill."));
        names.filter(|name| rcode(log, name, Rtype::NS, dnssec_ok) == SERVFAIL).count()
    };
    assert!(failures(&log, true) > 80 && failures(&log, false) == 0);

    let mut fractions = Vec::new();
    while let Some(fraction) = log.state().progress.renewal.urgent_fraction() {
        let update = add(&log, &format!("new{}", fractions.len()));
        let executed = log.append(|block| {
            block.sign_more = true;
            block.updates.push(update);
        });
        assert_eq!(executed.unwrap().decided.len(), 1);
        fractions.push(fraction);
    }
    assert!(fractions.len() <= 4 && fractions.is_sorted() && fractions[0] < 0.1, "{fractions:?}");
    assert!(earliest_expiry_s(&log) >= now_s + LIFETIME_S && failures(&log, true) == 0);
}

/// Blocks are 10 ms apart here, and a leaf takes 117 µs of one core.
#[test]
fn the_steps_of_a_renewal_that_is_behind_take_little_of_the_time_between_quick_blocks() {
    for stop_s in [LIFETIME_S / 8, 20 * LIFETIME_S] {
        let mut log = Log::serving(1, 4_000);
        log.idle(stop_s * 1000);
        let versions = (0..10).filter_map(|_| log.idle(0));
        let signatures: usize = versions.map(|it| it.zone.messages().len()).sum();
        assert!(signatures * 117 < 100_000 / 3, "{signatures} signatures in 100 ms");
    }
}

#[test]
fn a_leader_gets_no_large_batch_after_a_short_stop() {
    let mut log = Log::serving(1, 2_000);
    log.time_ms += LIFETIME_S * 1000 / 8;
    let executed = log.append(|block| block.sign_more = true).unwrap();
    let renewal = log.state().progress.renewal;
    assert!(executed.zone.messages().len() < 300 && renewal.behind && !renewal.wants_batches());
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

/// 3,000 names in a lap of 500 s, so that every idle seal would find some of them due.
#[test]
fn renewal_alone_raises_the_serial_once_in_twelve_seconds_and_keeps_up() {
    let mut log = Log::serving(1, 3_000);
    let serial = |log: &Log| log.versions.last().unwrap().0.seal().claim.serial;
    let first = serial(&log);
    for _ in 0..300 {
        log.idle(1_990);
        assert!(reported_expiry_s(&log) + 25 >= log.time_ms / 1000 + LIFETIME_S / 2);
    }
    assert!(reported_expiry_s(&log) <= earliest_expiry_s(&log));
    assert!((45..=52).contains(&(serial(&log) - first)), "{} serials", serial(&log) - first);
}
