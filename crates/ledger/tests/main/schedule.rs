//! Who leads, and in what order.

use septet_ledger::{Gravity, Site, testing::Log};

const MINUTE_MS: u64 = 60_000;

fn accuse(log: &mut Log, accusers: &[Site], site: Site, gravity: Gravity) {
    for &leader in accusers {
        log.append(|block| (block.leader, block.accusations) = (leader, [(site, gravity)].into()));
    }
}

fn out(log: &Log) -> Vec<Site> {
    log.affairs().schedule.out().collect()
}

fn leaders(log: &Log) -> Vec<Site> {
    (1..=7).map(|view| log.affairs().schedule.leader(view)).collect()
}

fn assert_next_term(log: &mut Log, minutes: u64) {
    accuse(log, &[1, 2, 3], 7, 8);
    log.idle(minutes * MINUTE_MS - 100);
    assert_eq!(out(log), [7], "it is back before {minutes} minutes are over");
    log.idle(100);
    assert!(out(log).is_empty(), "it is still out after {minutes} minutes");
}

#[test]
fn each_term_is_twice_the_last_up_to_a_limit_and_two_good_hours_pardon() {
    let mut log = Log::serving(1, 3);
    for minutes in [1, 2, 4, 8, 16, 32, 64, 64] {
        assert_next_term(&mut log, minutes);
    }
    log.idle(119 * MINUTE_MS);
    assert_next_term(&mut log, 64);
    log.idle(120 * MINUTE_MS);
    assert_next_term(&mut log, 1);
}

#[test]
fn it_takes_three_accusers_and_only_a_graver_case_displaces_one_of_two() {
    let mut log = Log::serving(1, 3);
    accuse(&mut log, &[1, 2, 1, 2], 7, 5);
    assert!(out(&log).is_empty());
    accuse(&mut log, &[3], 7, 5);
    accuse(&mut log, &[1, 2, 3], 6, 6);
    accuse(&mut log, &[1, 2, 3], 5, 5);
    assert_eq!(out(&log), [6, 7]);
    accuse(&mut log, &[1, 2, 3], 5, 8);
    assert_eq!(out(&log), [5, 6]);
}

/// The end of an epoch voids blocks, so a leader that could bring one about could delay updates.
#[test]
fn a_benched_leader_gets_a_substitute_after_two_laps_and_the_epoch_goes_on() {
    let mut log = Log::serving(1, 3);
    let epoch = log.state().progress.epoch;
    accuse(&mut log, &[1, 2, 6], 4, 8);
    let view = log.state().progress.height;
    let turns_of_4 = |views: std::ops::Range<u64>| {
        views.filter(|view| log.affairs().schedule.leader(*view) == 4).count()
    };
    assert_eq!([turns_of_4(view..view + 14), turns_of_4(view + 14..view + 99)], [2, 0]);
    assert_eq!(log.state().progress.epoch, epoch);
}

#[test]
fn a_new_incarnation_leads_late() {
    let mut log = Log::serving(1, 3);
    log.open_refresh(4);
    log.finish_resharing();
    assert!(leaders(&log)[5..].contains(&4), "{:?}", leaders(&log));
}
