//! What a chair is held to.

use super::{backlog::backlog, *};
use septet_protocol::Peer;

const TURNAROUND: Duration = Duration::from_millis(100);

fn at(ms: u64) -> Duration {
    START + Duration::from_millis(ms)
}

pub(super) fn under_a_chair(mut pool: Pool) -> Pool {
    let peer = Peer { site: 2, identity: [2; 32] };
    pool.oversight.begin_term(Some(Chair { term: (0, 1), peer }));
    pool.oversight.turnaround = TURNAROUND;
    pool
}

/// The updates that are passed on so long after the start.
pub(super) fn oversee(pool: &mut Pool, ms: u64) -> Vec<Bytes> {
    let sealed_height = pool.oversight.executed_height;
    pool.oversee(Signers { sealed_height, usual_time: USUAL_TIME, now: at(ms) }, 600_000)
}

fn accept(pool: &mut Pool, height: u64, updates: &[Bytes], ms: u64) -> Arc<Held> {
    let block = Block { height, view: height, updates: updates.into(), ..Block::default() };
    let held = Held::new(block.into());
    held.kept_at.get_or_init(|| at(ms));
    pool.note_accepted(&held, 0);
    held
}

fn execute(pool: &mut Pool, held: &Held, owner: u32, ms: u64) {
    let decide = |it: Request| Decided {
        id: it.id(),
        owner: Owner(owner),
        cost_us: it.cost_us(),
        is_saved: true,
    };
    let decided = Vec::from_iter(held.block.updates.iter().map(request).map(decide));
    pool.executed(held.block.height, &decided, at(ms));
    pool.note_executed(held, (Some(&decided), &[]), at(ms));
}

#[test]
fn a_chair_owes_an_update_from_when_it_is_passed_on_until_it_is_final() {
    let (log, mut pool) = (Log::serving(1, 1), under_a_chair(Pool::default()));
    let updates = [0, 1].map(|id| wait(&mut pool, 1, ordinary(&log, 1, id)));
    assert_eq!((oversee(&mut pool, 10), pool.oversight.owed_since), (updates.to_vec(), None));
    accept(&mut pool, 1, &updates[1..], 15);
    pool.oversight.finalized_height = 1;
    assert_eq!((oversee(&mut pool, 20), pool.oversight.owed_since), (vec![], Some(at(10))));
    assert_eq!(oversee(&mut pool, 110), updates[..1], "the first may have been lost");
    accept(&mut pool, 2, &updates[..1], 115);
    let owed = [1, 2].map(|height| {
        pool.oversight.finalized_height = height;
        oversee(&mut pool, 120);
        pool.oversight.owed_since
    });
    assert_eq!(owed, [Some(at(10)), None]);
    assert_eq!(
        oversee(&mut under_a_chair(pool), 130),
        [] as [Bytes; 0],
        "it is in this term's blocks"
    );
}

#[test]
fn an_update_in_a_block_that_is_dropped_is_owed_again() {
    let (log, mut pool) = (Log::serving(1, 1), under_a_chair(Pool::default()));
    let update = wait(&mut pool, 1, ordinary(&log, 1, 0));
    oversee(&mut pool, 10);
    accept(&mut pool, 1, &[update], 15);
    execute(&mut pool, &Held::new(Block { height: 1, ..Block::default() }.into()), 1, 20);
    pool.oversight.finalized_height = 2;
    oversee(&mut pool, 30);
    assert_eq!(pool.oversight.owed_since, Some(at(10)));
}

#[test]
fn a_newcomer_is_passed_on_at_once_from_behind_a_crowd() {
    let log = Log::serving(1, 1);
    let mut pool = under_a_chair(backlog(&log, 200));
    let update = wait(&mut pool, 99, ordinary(&log, 99, 0));
    let passed = oversee(&mut pool, 3_000);
    assert!(passed.contains(&update) && passed.len() < 1_000);
}

#[test]
fn a_backlog_is_passed_on_in_bulk_once_a_chair_with_room_has_finalized_blocks_without_it() {
    let log = Log::serving(1, 1);
    let passed = |(final_at_ms, room_us): (Option<u64>, u64)| {
        let mut pool = under_a_chair(backlog(&log, 200));
        let mut tick = |ms| {
            if final_at_ms == Some(ms) {
                pool.oversight.note_finalized(0, Duration::from_secs(2), at(ms));
            }
            let signers = Signers { sealed_height: 0, usual_time: USUAL_TIME, now: at(ms) };
            let passed = pool.oversee(signers, room_us);
            assert!(passed.iter().map(Bytes::len).sum::<usize>() < 200 << 10);
            passed.len()
        };
        (3_000..3_300).step_by(10).map(&mut tick).sum::<usize>()
    };
    let [left_out, without_room, in_a_new_term, without_blocks] =
        [(Some(3_000), 600_000), (Some(3_000), 0), (Some(3_200), 600_000), (None, 600_000)]
            .map(passed);
    assert!(left_out >= 4_000 && without_blocks < 2_000, "{left_out}, {without_blocks}");
    assert_eq!([without_room, in_a_new_term], [without_blocks; 2]);
}

#[test]
fn many_registrars_are_looked_at_once_a_period_and_when_a_block_is_final() {
    let (log, mut pool) = (Log::serving(1, 1), under_a_chair(Pool::default()));
    let updates = Vec::from_iter((1..=600).map(|id| wait(&mut pool, id, ordinary(&log, id, 0))));
    let passed = Vec::from_iter((5..=10).map(|tick| !oversee(&mut pool, 10 * tick).is_empty()));
    assert_eq!(passed, [true, false, false, false, false, true]);
    assert_eq!(pool.oversight.owed_since, Some(at(50)));
    accept(&mut pool, 1, &updates, 105);
    pool.oversight.finalized_height = 1;
    oversee(&mut pool, 110);
    assert_eq!(pool.oversight.owed_since, None);
}

#[test]
fn many_registrars_updates_that_are_left_out_are_passed_on_at_every_tick() {
    let (log, mut pool) = (Log::serving(1, 1), under_a_chair(Pool::default()));
    for owner in 1..=600 {
        wait(&mut pool, owner, padded(&log, (owner, 0), 60, 2_000));
    }
    pool.oversight.note_finalized(0, Duration::from_secs(2), at(0));
    let bytes = |tick: u64| oversee(&mut pool, 200 + 10 * tick).concat().len();
    assert!((0..5).map(bytes).all(|bytes| bytes > 60_000));
}

#[test]
fn the_updates_of_many_registrars_that_go_again_are_spread_over_messages() {
    let (log, mut pool) = (Log::serving(1, 1), under_a_chair(Pool::default()));
    for owner in 1..=20 {
        wait(&mut pool, owner, padded(&log, (owner, 0), 60, 16_000));
    }
    pool.oversight.note_finalized(0, Duration::from_secs(2), at(0));
    (0..5).for_each(|step| drop(oversee(&mut pool, 200 * step)));
    let again = Vec::from_iter((0..5).map(|step| oversee(&mut pool, 1_000 + 10 * step)));
    assert!(again.iter().all(|message| message.iter().map(Bytes::len).sum::<usize>() < 100 << 10));
    assert_eq!(again.concat().len(), 20);
}

#[test]
fn a_modest_registrar_is_owed_its_update_unless_many_others_fill_the_room_with_genuine_work() {
    let log = Log::serving(1, 1);
    let owed_since = |(keys, is_genuine): (u32, bool)| {
        let mut pool = under_a_chair(Pool::default());
        wait(&mut pool, 99, ordinary(&log, 99, 0));
        let all = (1..=keys).cycle().zip(0..14);
        let heavy = Vec::from_iter(all.map(|whose| (whose.0, padded(&log, whose, 60, 16_000))));
        for (owner, update) in heavy.iter().filter(|_| is_genuine) {
            wait_from(&mut pool, *owner, update, START);
        }
        accept(&mut pool, 1, &Vec::from_iter(heavy.into_iter().map(|(_, it)| it)), 0);
        oversee(&mut pool, 10);
        oversee(&mut pool, 1_000);
        pool.oversight.owed_since.unwrap()
    };
    assert_eq!([(7, false), (6, true), (7, true)].map(owed_since), [at(10), at(10), at(1_050)]);
}

#[test]
fn many_others_excuse_a_chair_only_until_it_has_given_them_the_freed_room_again() {
    let (log, mut pool) = (Log::serving(1, 1), under_a_chair(Pool::default()));
    wait(&mut pool, 99, ordinary(&log, 99, 0));
    let fill = |pool: &mut Pool, height: u64, ms| {
        let all = (1..=7).cycle().zip(14 * height as u16..).take(14);
        let heavy = Vec::from_iter(all.map(|whose| (whose.0, padded(&log, whose, 60, 16_000))));
        heavy.iter().for_each(|(owner, update)| wait_from(pool, *owner, update, at(ms)));
        accept(pool, height, &Vec::from_iter(heavy.into_iter().map(|(_, it)| it)), ms)
    };
    let owed_since = |pool: &mut Pool, sealed_height, ms| {
        pool.oversee(Signers { sealed_height, usual_time: USUAL_TIME, now: at(ms) }, 600_000);
        pool.oversight.owed_since
    };
    let first = fill(&mut pool, 1, 0);
    owed_since(&mut pool, 0, 10);
    assert_eq!(owed_since(&mut pool, 0, 200), Some(at(250)));
    execute(&mut pool, &first, 1, 210);
    fill(&mut pool, 2, 220);
    assert_eq!(owed_since(&mut pool, 1, 300), Some(at(10)));
    let third = fill(&mut pool, 3, 320);
    execute(&mut pool, &third, 1, 330);
    assert!(pool.are_behind(Signers { sealed_height: 2, usual_time: USUAL_TIME, now: at(3_000) }));
    assert_eq!(owed_since(&mut pool, 2, 3_000), Some(at(10)), "slow signers are an excuse");
}

#[test]
fn a_chair_keeps_the_last_of_its_capacity_for_modest_registrars() {
    let (log, mut pool) = (Log::serving(1, 1), Pool::default());
    wait(&mut pool, 1, padded(&log, (1, 0), 60, 16_000));
    let modest = wait(&mut pool, 2, ordinary(&log, 2, 0));
    let signers = Signers { sealed_height: 0, usual_time: USUAL_TIME, now: at(10) };
    let mut choose =
        |room_us| pool.choose(&Proposed::default(), signers, BlockLimits::at(log.time_ms), room_us);
    assert_eq!([choose(0), choose(200_000)], [vec![], vec![modest]]);
    assert_eq!(choose(300_000).len(), 2);
}

#[test]
fn a_crowd_of_many_registrars_makes_blocks_small_and_deadlines_long_and_two_cannot() {
    let log = Log::serving(1, 1);
    let limits_ms = |keys: u32| {
        let mut pool = Pool::default();
        for whose in (1..=keys).cycle().zip(0..30) {
            wait(&mut pool, whose.0, padded(&log, whose, 60, 16_000));
        }
        let own = pool.own_capacity(septet_ledger::Capacity::LEAST, 0);
        (own.cost_us / 1_000, pool.workload(at(0)).allowance.as_millis())
    };
    assert_eq!([2, 5, 10].map(limits_ms), [(500, 0), (500, 200), (200, 700)]);
}

#[test]
fn a_chair_is_at_work_for_half_a_second_after_it_has_had_much_decided_for_several_registrars() {
    let id = request(&ordinary(&Log::serving(1, 1), 1, 0)).id();
    let is_moving = |(owners, gap_ms, after_ms): ([u32; 2], u64, u64)| {
        let mut pool = Pool::default();
        for (owner, ms) in owners.into_iter().zip([0, gap_ms]) {
            let update = Decided { id, owner: Owner(owner), cost_us: 90_000, is_saved: true };
            pool.note_work(&[update], at(ms));
        }
        pool.workload(at(gap_ms + after_ms)).is_moving
    };
    let cases = [([1, 2], 400, 499), ([1, 2], 400, 500), ([1, 2], 500, 0), ([1, 1], 400, 0)];
    assert_eq!(cases.map(is_moving), [true, false, false, false]);
}

/// After how many seconds, of 60, it finds fault with a chair that proposes an update each second, so `late_ms`.
/// Meanwhile the chair executes `others_us` of the registrar's updates, which only it has.
fn seconds_until_fault(late_ms: fn(u64) -> u64, others_us: u32) -> Option<u64> {
    let (log, mut pool) = (Log::serving(1, 1), under_a_chair(Pool::default()));
    (1..=60).find(|&second| {
        let (update, ms) = (ordinary(&log, 1, second as u16), 1_000 * second);
        wait_from(&mut pool, 1, &update, at(ms));
        oversee(&mut pool, ms);
        let held = accept(&mut pool, second, &[update], ms + late_ms(second));
        (0..others_us / 1_000).for_each(|_| pool.queue.charge(1, 1_000, at(ms + 400)));
        execute(&mut pool, &held, 1, ms + 400);
        pool.oversight.found_fault_at.is_some()
    })
}

#[test]
fn a_chair_drags_if_most_of_one_registrars_updates_are_late_for_eight_seconds() {
    assert_eq!(seconds_until_fault(|_| 110, 0), Some(9));
    assert_eq!(seconds_until_fault(|second| if second % 4 == 0 { 0 } else { 110 }, 0), Some(10));
    assert_eq!(seconds_until_fault(|_| 100, 0), None);
    assert_eq!(seconds_until_fault(|second| if second % 10 < 4 { 300 } else { 0 }, 0), None);
}

#[test]
fn a_registrar_cannot_frame_a_chair_with_a_burst_beyond_its_rate() {
    let (log, mut pool) = (Log::serving(1, 1), under_a_chair(Pool::default()));
    let first = wait(&mut pool, 1, ordinary(&log, 1, 0));
    oversee(&mut pool, 0);
    accept(&mut pool, 1, &[first], 10);
    let burst = Vec::from_iter((1..=3).map(|id| padded(&log, (1, id), 60, 16_000)));
    burst.iter().for_each(|update| wait_from(&mut pool, 1, update, at(1_000)));
    assert_eq!(oversee(&mut pool, 1_000), burst);
    let due_at = |pool: &Pool| (1_000..).map(at).find(|now| pool.queue.due(*now).len() == 4);
    let last = pool.index.get(&fingerprint(&burst[2])).unwrap().arrival;
    let (due_at, owed_from) = (due_at(&pool).unwrap(), pool.pending[&last].passed_at);
    assert!(
        due_at > at(1_010) && due_at.abs_diff(owed_from).as_millis() <= 1,
        "{due_at:?}, {owed_from:?}"
    );
}

#[test]
fn a_registrar_cannot_frame_a_chair_with_a_backlog_that_only_the_chair_has() {
    assert_eq!(seconds_until_fault(|_| 300, 1_800_000), None);
}
