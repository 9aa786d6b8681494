//! Which replies to `nsupdate` wait, and for how long (Rule 3.6).

use super::{super::repeats::StockUpdates, *};
use septet_server::REPEAT_WAIT;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

fn at(ms: u64) -> Duration {
    START + Duration::from_millis(ms)
}

/// Deletes the name with these one-letter labels, and is dated as by `nsupdate` at `now_s`.
fn deletion(id: u16, labels: &str, now_s: u32) -> Bytes {
    deletion_by("r1.", id, labels, now_s)
}

fn deletion_by(key: &str, id: u16, labels: &str, now_s: u32) -> Bytes {
    let mut message = [id, 0x2800, 1, 0, 1, 0].map(u16::to_be_bytes).concat();
    message.extend(b"\x05quill\0\0\x06\0\x01");
    message.extend(labels.bytes().flat_map(|it| [1, it]));
    message.extend(b"\xc0\x0c\0\xff\0\xff\0\0\0\0\0\0");
    as_nsupdate(key, message, now_s)
}

fn as_nsupdate(key: &str, message: Vec<u8>, now_s: u32) -> Bytes {
    let validity = Validity { inception: now_s - 300, expiration: now_s + 300 };
    sign(message, &key.parse().unwrap(), &registrar_key(), validity).into()
}

/// Those of a replica that has long executed every block, up to 10.
fn following() -> StockUpdates {
    let mut stock = StockUpdates::default();
    stock.executed(10, &[], Duration::ZERO);
    stock
}

/// When the reply to `update` is due, unless it was when that was asked for.
fn due(stock: &StockUpdates, update: &Request, asked_ms: u64) -> Option<Duration> {
    Some(stock.due_at(update, at(asked_ms))).filter(|it| *it > at(asked_ms))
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
        assert_eq!(due(&stock, &first, 0), None);
        stock.executed(12, std::slice::from_ref(&second), at(300));
        assert_eq!(due(&stock, &second, 200), waits.then_some(at(1_150)), "{labels}");
    }
}

#[test]
fn no_reply_waits_longer_than_a_second_after_its_update_came_or_was_executed() {
    let (mut stock, updates) = (following(), [1, 2].map(|id| request(&deletion(id, "a", 1_000))));
    stock.executed(11, &updates, at(900));
    assert_eq!(due(&stock, &updates[1], 0), Some(at(1_050)));
    stock.executed(12, &[request(&deletion(3, "a", 1_000))], at(1_500));
    assert_eq!(due(&stock, &updates[1], 1_600), Some(at(1_950)), "it is asked for again");
    assert_eq!(due(&stock, &updates[0], 1_600), None, "it has overtaken none");
}

#[test]
fn every_reply_waits_after_a_start_or_a_fetched_version() {
    let update = request(&deletion(1, "a", 1_000));
    let [mut fetched, mut skipped] = [following(), following()];
    fetched.skip_to(11, at(100));
    skipped.executed(12, &[], at(100));
    let mut started = StockUpdates::default();
    started.skip_to(10, at(100));
    for stock in [fetched, skipped, started] {
        assert_eq!(due(&stock, &update, 200), Some(at(1_150)));
        assert_eq!(due(&stock, &request(&deletion(2, "a", 1_001)), 1_150), None);
    }
}

/// A replica that has handed over fetches versions.
#[test]
fn a_fetched_version_delays_no_update_that_had_come_before_under_a_lease() {
    let [open, later] = [1, 2].map(|id| request(&deletion(id, "a", 1_000)));
    for (lease_until, waits) in [(at(500), false), (at(50), true)] {
        let mut stock = following();
        stock.note_lease(lease_until, 10, at(0));
        stock.note_lease(at(700), 11, at(200));
        stock.skip_to(11, at(300));
        assert_eq!(due(&stock, &open, 100).is_some(), waits);
        assert_eq!(due(&stock, &later, 250), Some(at(1_300)));
    }
}

/// H28.
#[test]
fn every_reply_to_a_key_waits_while_its_table_is_full_and_none_to_another() {
    let (mut stock, probe) = (following(), request(&deletion(0, "a", 1_000)));
    let flood = Vec::from_iter((0..41_000).map(|it| request(&deletion(1, "abcd", 2_000 + it))));
    stock.executed(11, &flood, at(0));
    assert_eq!(due(&stock, &probe, 100), Some(at(1_050)));
    let others = [1, 2].map(|id| request(&deletion_by("r2.", id, "a", 1_000)));
    stock.executed(12, &others, at(200));
    assert_eq!(others.each_ref().map(|it| due(&stock, it, 200)), [None, Some(at(1_250))]);
    stock.executed(13, &flood[..1], at(2_000));
    assert_eq!(due(&stock, &probe, 2_000), None);
}

/// A replica that has just executed or fetched a block with the `updates` that are made for its date.
fn after_a_block<const N: usize>(
    is_executed: bool,
    updates: impl FnOnce(&Log, u32) -> [Bytes; N],
) -> (Arc<Mempool>, [Bytes; N]) {
    let (mut log, clock_ms) = (Log::serving(1, 0), Arc::new(AtomicU64::new(0)));
    let uptime = clock_ms.clone();
    let uptime = Arc::new(move || at(uptime.load(Relaxed)));
    let mempool = crate::Replica::for_test_with(|config| config.uptime = uptime).mempool;
    mempool.settle(Arc::new(log.state().clone()));
    clock_ms.store(5_000, Relaxed);

    let updates = updates(&log, (log.time_ms / 1000) as u32);
    let executed = log.append(|block| block.updates = updates.to_vec());
    if is_executed {
        let block = log.blocks.last().unwrap().block().clone();
        mempool.executed(&Held::new(block.into()), executed.as_ref());
    }
    mempool.settle(Arc::new(log.state().clone()));
    (mempool, updates)
}

/// The code of the reply to `update`, and how long that must wait.
fn told(mempool: &Mempool, update: Bytes) -> (u8, Duration) {
    let mut sender = submit(mempool, update);
    mempool.check_waiting();
    let verdict = sender.try_recv().unwrap().verdict;
    (verdict.rcode.to_int(), verdict.wait)
}

/// Bugs 860 and 1541. The updates have gone to other sites, and this one has executed or fetched them.
#[test]
fn a_repeat_gets_its_outcome_late_and_unchanged_whoever_asks() {
    for is_executed in [true, false] {
        let (mempool, [_, second, other]) = after_a_block(is_executed, |log, now_s| {
            [deletion(1, "a", now_s), deletion(2, "a", now_s), ordinary(log, 1, 3)]
        });
        let replies = [forged(&second), other, second.clone()].map(|it| told(&mempool, it));
        assert_eq!(replies, [(9, Duration::ZERO), (0, Duration::ZERO), (0, REPEAT_WAIT)]);
        let stock = Some(request(&second));
        let guard = Waiter { asked_at: at(5_000), stock, ..waiter(true) };
        assert_eq!(mempool.wait_of(&guard, Ok(Ok(()))), REPEAT_WAIT);
    }
}

/// H49. A stored refusal can be overtaken, though.
#[test]
fn an_update_that_has_changed_nothing_does_not_wait() {
    let test = |id: u16, class: u8, now_s| {
        let mut message = [id, 0x2800, 1, 1, 0, 0].map(u16::to_be_bytes).concat();
        message.extend(b"\x05quill\0\0\x06\0\x01\x01a\xc0\x0c\0\xff\0");
        message.extend([class, 0, 0, 0, 0, 0, 0]);
        as_nsupdate("r1.", message, now_s)
    };
    for is_executed in [true, false] {
        let (mempool, updates) = after_a_block(is_executed, |_, now_s| {
            [test(1, 255, now_s), deletion(2, "a", now_s), test(3, 255, now_s), test(4, 254, now_s)]
        });
        let at_once = Duration::ZERO;
        let expected = [(3, at_once), (0, REPEAT_WAIT), (3, at_once), (0, at_once)];
        assert_eq!(updates.map(|it| told(&mempool, it)), expected);
    }
}

/// A replica whose clock a test sets, and its log.
struct Scene {
    log: Log,
    mempool: Arc<Mempool>,
    clock_ms: Arc<AtomicU64>,
}

impl Scene {
    fn new() -> Self {
        let (log, clock_ms) = (Log::serving(1, 0), Arc::new(AtomicU64::new(0)));
        let uptime = clock_ms.clone();
        let uptime = Arc::new(move || at(uptime.load(Relaxed)));
        let mempool = crate::Replica::for_test_with(|config| config.uptime = uptime).mempool;
        mempool.settle(Arc::new(log.state().clone()));
        clock_ms.store(5_000, Relaxed);
        Self { log, mempool, clock_ms }
    }

    fn now_s(&self) -> u32 {
        (self.log.time_ms / 1000) as u32
    }

    fn pass(&mut self, ms: u64) {
        self.clock_ms.fetch_add(ms, Relaxed);
        self.log.time_ms += ms;
    }

    fn append(&mut self, is_executed: bool, fill: impl FnOnce(&mut Block)) {
        let executed = self.log.append(fill);
        if is_executed {
            let block = self.log.blocks.last().unwrap().block().clone();
            self.mempool.executed(&Held::new(block.into()), executed.as_ref());
        }
        self.mempool.settle(Arc::new(self.log.state().clone()));
    }

    fn execute(&mut self, updates: &[&Bytes]) {
        self.append(true, |block| block.updates = updates.iter().copied().cloned().collect());
    }

    /// The code of the reply to `update`, when it comes a moment later.
    fn code_of(&mut self, update: &Bytes) -> u8 {
        self.pass(1);
        told(&self.mempool, update.clone()).0
    }
}

/// Bug 860. Another program undoes the change, and no reply keeps `nsupdate` from making its bytes again.
#[test]
fn a_change_that_another_program_has_undone_is_not_repeated_in_vain() {
    for is_one_block in [true, false] {
        let mut it = Scene::new();
        let [first, unrelated] = ["ax", "y"].map(|name| deletion(1, name, it.now_s()));
        let undoing = ordinary(&it.log, 1, 2);
        it.execute(&[&first, &unrelated, &undoing][..2 + usize::from(is_one_block)]);
        if !is_one_block {
            assert_eq!(it.code_of(&first), 0);
            it.pass(900);
            it.execute(&[&undoing]);
        }
        assert_eq!([&first, &unrelated, &undoing].map(|update| it.code_of(update)), [2, 0, 0]);
        it.pass(15_000);
        assert_eq!(it.code_of(&first), 0, "that is a resend");
    }
}

#[test]
fn its_sender_is_told_an_outcome_that_is_overtaken_while_it_waits() {
    let mut it = Scene::new();
    let (first, undoing) = (deletion(1, "x", it.now_s()), ordinary(&it.log, 1, 2));
    let mut sender = submit(&it.mempool, first.clone());
    it.mempool.check_waiting();
    it.pass(100);
    it.execute(&[&first, &undoing]);
    assert_eq!(sender.try_recv().unwrap().verdict.rcode.to_int(), 0);
}

#[test]
fn only_a_change_or_an_order_within_a_second_overtakes_an_outcome() {
    let test = |it: &Scene, id: u16, class: u8| {
        let mut message = [id, 0x2800, 1, 1, 0, 0].map(u16::to_be_bytes).concat();
        message.extend(b"\x05quill\0\0\x06\0\x01\x01x\xc0\x0c\0\xff\0");
        message.extend([class, 0, 0, 0, 0, 0, 0]);
        as_nsupdate("r1.", message, it.now_s())
    };
    let mut it = Scene::new();
    let [refused, passed] = [test(&it, 1, 255), test(&it, 2, 254)];
    it.execute(&[&refused, &passed]);
    assert_eq!(it.code_of(&refused), 3, "a prerequisite changes nothing");
    it.pass(1_100);
    let later = test(&it, 3, 255);
    it.execute(&[&later, &ordinary(&it.log, 1, 4)]);
    assert_eq!([&refused, &later].map(|update| it.code_of(update)), [3, 2]);

    let last = deletion(5, "y", it.now_s());
    it.execute(&[&last]);
    let order = key_order(&it.log, &site_key(1));
    it.append(true, |block| block.mandates.push(order));
    assert_eq!(it.code_of(&last), 2);
}

#[test]
#[should_panic(expected = "it gets the first one's NOERROR")]
fn known_bug_860_a_site_that_has_fetched_the_undoing_knows_of_it_too() {
    let mut it = Scene::new();
    let (first, undoing) = (deletion(1, "x", it.now_s()), ordinary(&it.log, 1, 2));
    it.append(false, |block| block.updates = vec![first.clone(), undoing]);
    assert!(it.code_of(&first) == 2, "it gets the first one's NOERROR");
}
