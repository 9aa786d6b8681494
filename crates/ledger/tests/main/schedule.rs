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
    log.affairs().schedule.leaders(&log.affairs().roster)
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

/// Otherwise two that have just burnt their timeouts, and ended the epoch, could burn two more.
#[test]
fn an_epoch_begins_well_after_the_leader_that_ended_the_last() {
    let mut log = Log::serving(1, 3);
    assert_eq!(leaders(&log), [1, 2, 3, 4, 5, 6, 7]);
    accuse(&mut log, &[1, 2, 6], 4, 8);
    assert_eq!(leaders(&log), [2, 3, 5, 6, 7, 1]);
}

#[test]
fn a_new_incarnation_leads_last() {
    let mut log = Log::serving(1, 3);
    log.open_refresh(4);
    log.finish_resharing();
    assert_eq!(leaders(&log), [5, 6, 7, 1, 2, 3, 4]);
}
