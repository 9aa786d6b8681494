//! Who leads, and in what order.

use septet_ledger::{Delays, Site, Terms, operators::Action, testing::Log};

const MINUTE_MS: u64 = 60_000;

fn start(term: u64) -> u64 {
    term * Terms::STABLE.length + 1
}

fn seats(log: &Log) -> Vec<Site> {
    (0..7).map(|term| log.affairs().schedule.leader(start(term))).collect()
}

fn out(log: &Log) -> Vec<Site> {
    log.affairs().schedule.out().collect()
}

/// Finalizes the first block of `term`.
fn begin(log: &mut Log, term: u64) {
    log.append(|block| block.view = start(term));
}

/// Finalizes a block with the uptime of `site`.
fn hear(log: &mut Log, site: Site) {
    log.post([log.uptime(site)]);
}

fn hand_over(log: &mut Log) {
    log.open_refresh(4);
    log.finish_resharing();
}

fn on_the_map() -> Log {
    let mut log = Log::serving(1, 1);
    let map: Delays = include_str!("../../../../deploy/world.csv").parse().unwrap();
    let order = log.mandate(Action::SetDelays(map.into()));
    log.append(|block| block.mandates.push(order));
    hand_over(&mut log);
    log
}

#[test]
fn on_the_map_washington_is_the_chair_sydney_its_deputy_and_dallas_next() {
    assert_eq!(seats(&on_the_map())[..3], [2, 6, 1]);
}

#[test]
fn a_chair_that_has_failed_is_seated_last_until_its_time_on_the_bench_is_over() {
    let mut log = on_the_map();
    let epoch = log.state().progress.epoch;
    begin(&mut log, 2);
    assert_eq!((out(&log), log.state().progress.epoch), (vec![2], epoch));
    hand_over(&mut log);
    assert_eq!([seats(&log)[0], seats(&log)[6]], [1, 2]);
    log.idle(MINUTE_MS);
    hand_over(&mut log);
    assert_eq!((out(&log), seats(&log)[6]), (vec![2], 2), "it may be dead");
    hear(&mut log, 2);
    hand_over(&mut log);
    assert_eq!([seats(&log)[0], seats(&log)[6]], [2, 1]);
}

#[test]
fn a_better_chair_that_is_off_the_bench_and_heard_takes_over_from_a_settled_one() {
    let takes_over = |mut log: Log, views, idle_ms, is_heard: bool| {
        let (best, epoch) = (seats(&log)[0], log.progress().epoch);
        begin(&mut log, 2);
        log.append(|block| block.view += views);
        log.idle(idle_ms);
        hear(&mut log, if is_heard { best } else { 3 });
        assert_eq!(seats(&log)[0], best);
        log.progress().epoch > epoch
    };
    assert!(takes_over(on_the_map(), 600, MINUTE_MS, true));
    assert!(!takes_over(on_the_map(), 590, MINUTE_MS, true));
    assert!(!takes_over(on_the_map(), 600, MINUTE_MS - 100, true));
    assert!(!takes_over(on_the_map(), 600, MINUTE_MS, false));
    assert!(!takes_over(Log::serving(1, 3), 600, MINUTE_MS, true), "it is no better");
}

#[test]
fn among_equals_the_chair_keeps_its_seat_and_a_deputy_that_ends_the_epoch_comes_late() {
    let seats_after = |term| {
        let mut log = Log::serving(1, 3);
        begin(&mut log, term);
        hand_over(&mut log);
        seats(&log)
    };
    assert_eq!(seats_after(0), [7, 6, 5, 4, 3, 2, 1]);
    assert_eq!(seats_after(1), [5, 4, 3, 2, 1, 6, 7]);
    assert_eq!(seats_after(2), [5, 6, 4, 3, 2, 1, 7]);
}

#[test]
fn each_time_on_the_bench_is_twice_the_last_up_to_a_limit_and_two_good_hours_pardon() {
    let (mut log, mut laps) = (Log::serving(1, 3), (1..).map(|lap| 14 * lap));
    let mut assert_next = |log: &mut Log, minutes: u64| {
        let term = laps.next().unwrap();
        [term, term + 1].into_iter().for_each(|term| begin(log, term));
        log.idle(minutes * MINUTE_MS - 100);
        hear(log, 7);
        assert_eq!(out(log), [7], "it is back before {minutes} minutes are over");
        log.idle(100);
        hear(log, 7);
        assert!(out(log).is_empty(), "it is still out after {minutes} minutes");
    };
    for minutes in [1, 2, 4, 8, 16, 32, 64, 64] {
        assert_next(&mut log, minutes);
    }
    log.idle(119 * MINUTE_MS);
    assert_next(&mut log, 64);
    log.idle(120 * MINUTE_MS);
    assert_next(&mut log, 1);
}

#[test]
fn two_sites_are_benched_at_most_and_none_if_three_chairs_fail_in_a_row() {
    let out_after = |terms: &[u64]| {
        let mut log = Log::serving(1, 3);
        terms.iter().for_each(|term| begin(&mut log, *term));
        out(&log)
    };
    assert_eq!(out_after(&[4]), [5, 7]);
    assert_eq!(out_after(&[2, 4, 6]), [3, 5]);
    assert!(out_after(&[6]).is_empty());
    assert!(out_after(&[2, 4, 14, 16, 18, 20, 22]).starts_with(&[5, 7]), "they have failed twice");
}
