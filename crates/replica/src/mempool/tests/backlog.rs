//! The work for a block or a tick does not grow with the backlog, and nothing is overlooked in one.

use super::{
    oversight::{oversee, under_a_chair},
    *,
};
use septet_ledger::update::Verified;

const OWNERS: u32 = 20;
/// By then all of a backlog is due.
const LATER: Signers =
    Signers { sealed_height: 0, usual_time: USUAL_TIME, now: Duration::from_secs(103) };

fn verified(update: &Bytes) -> Verified {
    request(update).verify(registrar_key().verifying_key().as_bytes()).unwrap()
}

fn hand_in(pool: &mut Pool, owner: u32, update: &Bytes, waiter: Waiter) {
    let new = Pending::new(verified(update), fingerprint(update), owner);
    assert_eq!(pool.add(new, &mut Some(waiter), START), Ok(()));
}

/// Each of the registrars has sent so many updates to all sites.
pub(super) fn backlog(log: &Log, each: u32) -> Pool {
    let updates = Vec::from_iter((0..OWNERS).map(|owner| verified(&ordinary(log, owner, 0))));
    let mut pool = Pool::default();
    for (number, owner) in (0..each * OWNERS).zip((0..OWNERS).cycle()) {
        let (update, name) = (updates[owner as usize].clone(), fingerprint(&number.to_le_bytes()));
        pool.add(Pending::new(update, name, owner), &mut Some(waiter(true)), START).unwrap();
    }
    pool
}

#[test]
fn ten_times_the_backlog_takes_no_more_steps_to_pass_on_to_propose_or_to_review() {
    let log = Log::serving(1, 1);
    let steps = |each| {
        let mut pool = backlog(&log, each);
        assert!(pool.take_gossip(0, LATER.now, USUAL_TIME).is_empty());
        let for_gossip = pool.queue.looks.take();
        assert!(choose(&mut pool, &log, &[], 3_000).len() > 700);
        let for_block = pool.queue.looks.take();
        let mut pool = under_a_chair(pool);
        assert!(oversee(&mut pool, 3_000).len() > 100);
        [for_gossip, for_block, pool.queue.looks.take()]
    };
    assert_eq!(steps(200), steps(2_000));
}

#[test]
fn an_update_for_one_site_is_passed_on_in_order_from_behind_a_crowd() {
    let log = Log::serving(1, 1);
    let (mut pool, updates) = (backlog(&log, 200), [0, 1, 2, 3].map(|id| ordinary(&log, 99, id)));
    wait_from(&mut pool, 99, &updates[0], START);
    for (update, is_sent_to_all) in updates[1..].iter().zip([true, false, true]) {
        hand_in(&mut pool, 99, update, waiter(is_sent_to_all));
    }
    assert_eq!(pool.take_gossip(0, LATER.now, USUAL_TIME), updates[1..3]);
}

#[test]
fn in_an_overload_nothing_is_gossiped_that_was_sent_to_all_however_short_the_queue() {
    let log = Log::serving(1, 1);
    let passed_on = |overload_us| {
        let mut pool = backlog(&log, 10);
        pool.queue.set_overload(overload_us);
        pool.take_gossip(0, LATER.now, USUAL_TIME).len()
    };
    assert_eq!([None, Some(1_000_000)].map(passed_on), [200, 0]);
}

#[test]
fn a_queue_whose_updates_are_young_or_in_blocks_is_not_ranked_for_gossip() {
    let (mut pool, soon) = (backlog(&Log::serving(1, 1), 10), START + USUAL_TIME / 2);
    assert!(pool.take_gossip(0, soon, USUAL_TIME).is_empty());
    pool.pending.values_mut().for_each(|it| it.gossip_at_ms = 2_000);
    assert!(pool.take_gossip(1_000, LATER.now, USUAL_TIME).is_empty());
    assert_eq!(pool.queue.looks.get(), 0);
    assert_eq!(pool.take_gossip(2_000, LATER.now, USUAL_TIME).len(), 200);
}

#[test]
fn a_tick_touches_only_the_updates_whose_senders_give_up() {
    let log = Log::serving(1, 1);
    let (mut pool, update) = (backlog(&log, 10), ordinary(&log, 99, 0));
    pool.tick(1, START);
    // A tick that looked at these again would send their senders away.
    for pending in pool.pending.values_mut() {
        pending.waiters.push(Waiter { give_up_ms: 0, ..waiter(true) });
    }
    for give_up_ms in [10, 20, 20, 30] {
        hand_in(&mut pool, 99, &update, Waiter { give_up_ms, ..waiter(true) });
    }
    assert_eq!([9, 10, 19, 20].map(|ms| pool.tick(ms, START).len()), [0, 1, 0, 2]);
    (0..=pool.arrivals).for_each(|arrival| drop(pool.remove(arrival)));
    assert!(pool.deadlines.is_empty());
}

#[test]
fn a_version_also_settles_what_came_while_the_backlog_was_judged() {
    let (mut log, mempool) = (Log::serving(1, 1), mempool());
    let [lasting, latecomer] = [600, 60].map(|lifetime_s| padded(&log, (1, 0), lifetime_s, 0));
    mempool.pool.with(|pool| {
        expose(pool, &log);
        wait(pool, 1, lasting);
        (0..600).for_each(|id| drop(wait(pool, 1, ordinary(&log, 1, id))));
    });
    log.idle(100_000);
    let judged = mempool.judge_all(log.state());
    mempool.pool.with(|pool| {
        wait(pool, 1, latecomer);
        assert_eq!((pool.settle(log.state(), judged).len(), pool.pending.len()), (601, 1));
    });
}

/// The senders of an overload go on for as long as their timeouts, and keep the queue at its limit.
#[test]
fn a_registrar_with_nothing_waiting_is_in_the_next_block_of_an_overload() {
    let mut queue = fairness::FairQueue::default();
    queue.set_overload(Some(2_000_000));
    for (arrival, owner) in (0..20_000).zip((1..=400).cycle()) {
        if queue.admits(owner, Source::Client) {
            queue.push(owner, arrival, 170, START);
        }
    }
    queue.push(401, 20_000, 170, START);
    let ahead = queue.due(2 * START).iter().position(|due| due.owner == 401).unwrap() as u32;
    assert!(170 * ahead < 500_000, "it waits behind {ahead} updates");
}

#[test]
fn a_race_whose_attempts_are_refused_as_fast_as_they_come_is_no_overload() {
    let log = Log::serving(1, 1);
    let (mut pool, id) = (backlog(&log, 250), request(&ordinary(&log, 99, 0)).id());
    let refused = Decided { id, owner: Owner(99), cost_us: 250, is_saved: false };
    for height in 1..=30 {
        let now = START + Duration::from_millis(100 * height);
        let signers = Signers { now, ..LATER };
        pool.window.measure(std::iter::empty(), signers, true);
        pool.executed(
            height,
            &[&[refused; 999][..], &[Decided { is_saved: true, ..refused }]].concat(),
            now,
        );
        pool.note_published(height, signers);
        pool.decided.clear();
        pool.watch_for_overload(signers);
        assert!(pool.queue.admits(1, Source::Client), "attempts are turned away at block {height}");
    }
    pool.watch_for_overload(Signers { now: START + Duration::from_millis(3_700), ..LATER });
    assert!(pool.queue.admits(1, Source::Client), "attempts are turned away at a handover");
}

#[test]
fn saturated_signers_get_small_blocks_and_only_while_the_overload_lasts() {
    let mut window = window::Window::default();
    let mut block_after = |tenths: std::ops::Range<u32>, demand_us| {
        let at = |tenth| Signers { now: START + tenth * Duration::from_millis(100), ..LATER };
        for signers in tenths.clone().map(at) {
            window.measure(std::iter::empty(), signers, true);
            window.note_finished(200_000, signers);
            window.overload(demand_us, signers);
        }
        let mut flight = window.measure(std::iter::empty(), at(tenths.end - 1), true);
        (1..)
            .take_while(|owner| {
                flight.has_room(*owner).then(|| flight.add(*owner, 1_000)).is_some()
            })
            .count()
    };
    let blocks_ms = [(0..5, 2_000_000), (5..15, 2_000_000), (15..20, 0)];
    assert_eq!(
        blocks_ms.map(|(tenths, demand_us)| block_after(tenths, demand_us)),
        [500, 300, 500]
    );
}

/// Until its signers have been behind for a second, a small machine cannot be told from a large one.
#[test]
#[should_panic(expected = "it lets in")]
fn known_bug_392_the_start_of_a_flood_leaves_a_small_machine_under_two_seconds_of_work() {
    let (mut window, done_us_per_s) = (window::Window::default(), 500_000);
    window.note_finished(done_us_per_s / 2, LATER);
    let seconds = window.overload(u64::MAX / 4, LATER).unwrap() / done_us_per_s;
    assert!(seconds < 2, "it lets in {seconds} s of work");
}
