//! What one hostile holder of a lease can cost. The 2 s of P5 allow for one lease time.

use septet_replica::{
    Peer, Timing,
    leases::{Body, Leases, Message},
};
use std::time::Duration;

const STEP: Duration = Duration::from_millis(10);

/// It is punctual in every ask, but asks as a new run each time, while the grantor must go on
/// honouring what it promised to the first.
#[test]
fn a_holder_that_keeps_changing_its_run_delays_a_release_by_one_lease() {
    let timing = Timing::new(&Default::default());
    let peer = |site| Peer { site, identity: [site; 32] };
    let mut grantor = Leases::new(peer(1), [0; 16], 5, timing, 0);
    grantor.start(Duration::ZERO);
    grantor.greet();

    let (mut released, mut released_at, mut longest) = (0, timing.lease * 2, Duration::ZERO);
    for height in 1..500u64 {
        let now = timing.lease * 2 + STEP * height as u32;
        let say = |run, body| Message { run, fenced: height, released: 0, body };
        grantor.fence(height);
        (2..=5).for_each(|site| grantor.receive(peer(site), say([1; 16], Body::Status), now));
        let run = u128::from(height).to_le_bytes();
        grantor.receive(peer(7), say(run, Body::Ask { at_us: 0 }), now);
        grantor.settle(now);
        longest = longest.max(now - released_at);
        for (_, message) in grantor.take_messages() {
            if message.released > released {
                (released, released_at) = (message.released, now);
            }
        }
    }
    assert!(longest > timing.lease, "the attack did not work: {longest:?}");
    assert!(longest < timing.lease + timing.fence_slack * 2, "{longest:?}");
}

/// It takes a whole lease and sits on it, again and again, each time as a new incarnation.
#[test]
fn a_site_does_not_shed_its_lateness_with_its_identity() {
    let timing = Timing::new(&Default::default());
    let peer = |site| Peer { site, identity: [site; 32] };
    let say = |fenced, body| Message { run: [1; 16], fenced, released: 0, body };
    let mut grantor = Leases::new(peer(1), [0; 16], 5, timing, 0);
    grantor.start(Duration::ZERO);
    grantor.greet();

    let mut granted = Vec::new();
    for height in 1..=500u64 {
        let now = timing.lease * 2 + STEP * height as u32;
        grantor.fence(height);
        (2..=5).for_each(|site| grantor.receive(peer(site), say(height, Body::Status), now));
        if height % 100 == 0 {
            let successor = Peer { site: 7, identity: [100 + (height / 100) as u8; 32] };
            grantor.receive(successor, say(height, Body::Ask { at_us: 0 }), now);
        }
        grantor.settle(now);
        for (_, message) in grantor.take_messages() {
            if let Body::Grant { length_us, .. } = message.body {
                granted.push(Duration::from_micros(length_us));
            }
        }
    }
    assert_eq!([granted[0], granted[4]], [timing.lease, timing.short_lease], "{granted:?}");
}

/// It asks just before it is late, and then says no more.
#[test]
fn no_holder_keeps_a_version_for_as_long_as_a_query_may_wait() {
    let timing = Timing::new(&Default::default());
    let peer = |site| Peer { site, identity: [site; 32] };
    let say = |fenced, body| Message { run: [1; 16], fenced, released: 0, body };
    let mut grantor = Leases::new(peer(1), [0; 16], 5, timing, 0);
    grantor.start(Duration::ZERO);
    grantor.greet();

    let fenced_at = timing.lease * 2;
    grantor.receive(peer(7), say(0, Body::Ask { at_us: 0 }), fenced_at);
    grantor.fence(1);
    let quorum_at = fenced_at + timing.delay;
    (2..=5).for_each(|site| grantor.receive(peer(site), say(1, Body::Status), quorum_at));
    grantor.settle(quorum_at);
    let asked_at = quorum_at + timing.fence_slack - Duration::from_millis(1);
    grantor.receive(peer(7), say(0, Body::Ask { at_us: 0 }), asked_at);
    grantor.settle(fenced_at + timing.query_wait - timing.delay - STEP * 2);
    assert!(grantor.take_messages().iter().any(|(_, message)| message.released == 1));
}

/// P5 allows a lease time and 200 ms, which includes the way to the server and back.
#[test]
fn no_query_waits_for_as_long_as_is_promised() {
    for site_delay_ms in [0, 5, 25, 75, 150] {
        let delays = septet_ledger::Delays::uniform(Duration::from_millis(site_delay_ms));
        let timing = Timing::new(&septet_ledger::Settings { delays, ..Default::default() });
        assert!(timing.query_wait < timing.lease + Duration::from_millis(200));
    }
}

#[test]
fn queries_wait_longer_on_a_slow_network_and_two_sites_cannot_feign_one() {
    let timing = Timing::new(&Default::default());
    let peer = |site| Peer { site, identity: [site; 32] };
    let mut holder = Leases::new(peer(1), [0; 16], 5, timing, 0);
    let mut limit_after = |site, round_trip| {
        let body = Body::Grant { to: [0; 16], asked_at_us: 0, length_us: 0, floor: 0 };
        let grant = Message { run: [1; 16], fenced: 0, released: 0, body };
        holder.receive(peer(site), grant, round_trip);
        holder.wait_limit(false)
    };
    let slow = timing.lease * 2;
    assert_eq!([6, 7].map(|site| limit_after(site, slow)), [timing.query_wait; 2]);
    assert!(limit_after(5, slow) > slow);
    assert_eq!(limit_after(5, timing.delay * 2), timing.query_wait);
}

/// It is a steady 150 ms behind, so it gets grants of no length, each with a floor above its own
/// height, and asks again for every query.
#[test]
fn a_holder_that_trails_gets_its_queries_covered_and_is_not_cut_off() {
    let (timing, lag) = (Timing::new(&Default::default()), Duration::from_millis(150));
    let peer = |site| Peer { site, identity: [site; 32] };
    let height_at = |time: Duration| time.as_millis() as u64 / 25;
    let mut holder = Leases::new(peer(1), [0; 16], 5, timing, 0);
    for tick in 0..1_000 {
        let now = Duration::from_secs(10) + Duration::from_millis(2) * tick;
        holder.fence(height_at(now - lag));
        holder.ask(now, tick % 50 == 0);
        let (asked_at_us, floor) = (now.as_micros() as u64, height_at(now));
        let body = Body::Grant { to: [0; 16], asked_at_us, length_us: 0, floor };
        let grant = Message { run: [1; 16], fenced: floor, released: floor, body };
        (2..=7).for_each(|site| holder.receive(peer(site), grant, now));
        holder.settle(now);
        assert!(!holder.is_cut_off(), "at tick {tick}");
        assert!(height_at(holder.lease_until()) <= height_at(now - lag), "a floor was not reached");
        assert!(tick < 100 || holder.lease_until() + lag + timing.pace >= now);
    }
}

/// For a second a holder is punctual and gets whole leases. Then it gets grants of no length, with
/// floors that it reaches after `lag`. Returns how long after that it takes itself for cut off.
fn cut_off_after(lag: Duration, grantors: u8) -> Option<Duration> {
    let (timing, late_at) = (Timing::new(&Default::default()), Duration::from_secs(1));
    let height_at = |time: Duration| time.as_millis() as u64;
    let mut holder = Leases::new(Peer { site: 1, identity: [1; 32] }, [0; 16], 5, timing, 0);
    let is_cut_off_at = |now: &Duration| {
        let is_late = *now >= late_at;
        holder.fence(height_at(if is_late { now.saturating_sub(lag) } else { *now }));
        holder.ask(*now, true);
        let (asked_at_us, floor) = (now.as_micros() as u64, height_at(*now));
        let length_us = if is_late { 0 } else { timing.lease.as_micros() as u64 };
        let body = Body::Grant { to: [0; 16], asked_at_us, length_us, floor };
        let grant = Message { run: [1; 16], fenced: floor, released: floor, body };
        for site in (2..=7).take(if is_late { grantors.into() } else { 6 }) {
            holder.receive(Peer { site, identity: [site; 32] }, grant, *now);
        }
        holder.settle(*now);
        holder.is_cut_off()
    };
    (1..40).map(|ask| timing.heartbeat * ask).find(is_cut_off_at).map(|now| now - late_at)
}

#[test]
fn a_holder_that_falls_behind_is_cut_off_later_than_one_that_is_not_heard() {
    let ms = Duration::from_millis;
    assert_eq!(cut_off_after(ms(100), 4), Some(ms(300)));
    assert_eq!([100, 600].map(|lag| cut_off_after(ms(lag), 6)), [None, None]);
    assert_eq!(cut_off_after(ms(5_000), 6), Some(ms(700)));
}
