//! Which replies to `nsupdate` wait, and for how long (Rule 3.6).

use super::{super::repeats::StockUpdates, *};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

fn at(ms: u64) -> Duration {
    START + Duration::from_millis(ms)
}

/// Deletes the name with these one-letter labels, and is dated as by `nsupdate` at `now_s`.
fn deletion(id: u16, labels: &str, now_s: u32) -> Bytes {
    let mut message = [id, 0x2800, 1, 0, 1, 0].map(u16::to_be_bytes).concat();
    message.extend(b"\x05quill\0\0\x06\0\x01");
    message.extend(labels.bytes().flat_map(|it| [1, it]));
    message.extend(b"\xc0\x0c\0\xff\0\xff\0\0\0\0\0\0");
    let validity = Validity { inception: now_s - 300, expiration: now_s + 300 };
    sign(message, &"r1.".parse().unwrap(), &registrar_key(), validity).into()
}

/// Those of a replica that has long executed every block, up to 10.
fn following() -> StockUpdates {
    let mut stock = StockUpdates::default();
    stock.executed(10, &[], Duration::ZERO);
    stock
}

#[test]
fn a_reply_waits_only_behind_an_overlapping_update_with_its_dates() {
    let first = request(&deletion(1, "bc", 1_000));
    for (labels, now_s, waits) in [
        ("bc", 1_000, true),
        ("BC", 1_000, true),
        ("abc", 1_000, true),
        ("c", 1_000, true),
        ("ac", 1_000, false),
        ("d", 1_000, false),
        ("bc", 1_001, false),
    ] {
        let (mut stock, second) = (following(), request(&deletion(2, labels, now_s)));
        stock.executed(11, std::slice::from_ref(&first), at(100));
        assert_eq!(stock.due_at(&first, at(0), at(150)), None);
        stock.executed(12, std::slice::from_ref(&second), at(300));
        assert_eq!(stock.due_at(&second, at(200), at(350)), waits.then_some(at(1_150)), "{labels}");
    }
}

#[test]
fn no_reply_waits_longer_than_a_second_after_its_update_first_came() {
    let (mut stock, updates) = (following(), [1, 2].map(|id| request(&deletion(id, "a", 1_000))));
    stock.executed(11, &updates, at(900));
    assert_eq!(stock.due_at(&updates[1], at(0), at(950)), Some(at(1_050)));
    assert_eq!(stock.due_at(&updates[1], at(1_100), at(1_100)), None, "it is asked for again");
    stock.executed(12, &[request(&deletion(3, "a", 1_000))], at(1_500));
    assert_eq!(
        stock.due_at(&updates[0], at(1_600), at(1_600)),
        Some(at(1_950)),
        "it came in a block"
    );
}

#[test]
fn every_reply_waits_after_a_start_or_a_fetched_version() {
    let update = request(&deletion(1, "a", 1_000));
    let [mut fetched, mut skipped] = [following(), following()];
    fetched.skip_to(11, at(100));
    skipped.executed(12, &[], at(100));
    let mut started = StockUpdates::default();
    started.skip_to(10, at(100));
    for mut stock in [fetched, skipped, started] {
        assert_eq!(stock.due_at(&update, at(200), at(200)), Some(at(1_150)));
        assert_eq!(stock.due_at(&request(&deletion(2, "a", 1_001)), at(1_150), at(1_150)), None);
    }
}

/// A replica that has handed over fetches versions, and ends before such a wait would.
#[test]
fn a_fetched_version_delays_no_update_that_had_come_before_under_a_lease() {
    let [open, later] = [1, 2].map(|id| request(&deletion(id, "a", 1_000)));
    for (lease_until, waits) in [(at(500), false), (at(50), true)] {
        let mut stock = following();
        stock.note_lease(lease_until, 10, at(0));
        stock.note_lease(at(700), 11, at(200));
        stock.skip_to(11, at(300));
        assert_eq!(stock.due_at(&open, at(100), at(300)).is_some(), waits);
        assert_eq!(stock.due_at(&later, at(250), at(300)), Some(at(1_300)));
    }
}

#[test]
fn every_reply_waits_while_the_table_is_full() {
    let (mut stock, probe) = (following(), request(&deletion(0, "a", 1_000)));
    let flood = Vec::from_iter((0..41_000).map(|it| request(&deletion(1, "abcd", 2_000 + it))));
    stock.executed(11, &flood, at(0));
    assert_eq!(stock.due_at(&probe, at(100), at(100)), Some(at(1_050)));
    stock.executed(12, &flood[..1], at(2_000));
    assert_eq!(stock.due_at(&probe, at(2_000), at(2_000)), None);
}

/// Bugs 860 and 1541. The updates have gone to other sites, and this one has executed or fetched them.
#[test]
fn a_repeat_gets_its_outcome_late_and_unchanged_whoever_asks() {
    for is_executed in [true, false] {
        let (mut log, clock_ms) = (Log::serving(1, 0), Arc::new(AtomicU64::new(0)));
        let uptime = clock_ms.clone();
        let uptime = Arc::new(move || at(uptime.load(Relaxed)));
        let mempool = crate::Replica::for_test_with(|config| config.uptime = uptime).mempool;
        mempool.settle(Arc::new(log.state().clone()));
        clock_ms.store(5_000, Relaxed);

        let [first, second] = [1, 2].map(|id| deletion(id, "a", (log.time_ms / 1000) as u32));
        let other = ordinary(&log, 1, 3);
        let updates = vec![first, second.clone(), other.clone()];
        let executed = log.append(|block| block.updates = updates);
        if is_executed {
            let block = log.blocks.last().unwrap().block().clone();
            mempool.executed(&Held::new(block.into()), executed.as_ref());
        }
        mempool.settle(Arc::new(log.state().clone()));

        let enclosed = acknowledgment::enclose(&second, 0).into();
        let mut replies = [forged(&second), other, second, enclosed].map(|it| submit(&mempool, it));
        mempool.check_waiting();
        let told = replies.each_mut().map(|it| Some(it.try_recv()?.verdict.rcode.to_int()));
        assert_eq!(told, [Some(9), Some(0), None, None]);
        let due = |ms| mempool.pool.with(|pool| pool.tick(0, at(ms)));
        assert!(due(6_049).is_empty() && mempool.pool.with(|pool| pool.has_work()));
        assert_eq!(Vec::from_iter(due(6_050).iter().map(|it| it.2)), [Ok(Ok(())); 2]);
    }
}

#[test]
fn before_a_handover_no_reply_must_wait_for_longer_than_the_replica_stays() {
    let (mut stock, grace) = (following(), Duration::from_millis(500));
    let [first, second] = [1, 2].map(|id| request(&deletion(id, "a", 1_000)));
    stock.executed(11, std::slice::from_ref(&first), at(0));
    assert_eq!(stock.due_in_advance(false, grace, at(0)), None);
    let told_at = stock.due_in_advance(true, grace, at(0)).unwrap();
    stock.executed(12, std::slice::from_ref(&second), told_at);
    assert!(stock.due_at(&second, told_at, told_at).unwrap() < told_at + grace);
    assert_eq!(stock.due_in_advance(true, 3 * grace, at(0)), None, "it stays long enough");
    assert_eq!(stock.due_in_advance(true, grace, at(10_000)), None, "the handover is stuck");
}
