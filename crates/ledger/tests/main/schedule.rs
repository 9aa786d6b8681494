//! Who leads, and in what order.

use crate::execution::{add, exists};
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

/// Site 1 was rebooted, and sites 4 and 5 feign that. So it takes site 6 or 7 to refute the step.
#[test]
fn benched_sites_lead_while_updates_wait_for_their_uptimes_to_refute_a_step() {
    let mut log = Log::serving(1, 3);
    let lead = |log: &mut Log, blocks, error_ms, rebooted: &[Site]| {
        for _ in 0..blocks {
            let leader = log.affairs().schedule.leader(log.blocks.len() as u64 + 1);
            log.append(|block| {
                (block.leader, block.boot_id) = (leader, rebooted.contains(&leader).into());
                block.time_ms += error_ms;
            });
        }
    };
    lead(&mut log, 14, 0, &[]);
    accuse(&mut log, &[1, 2, 3], 6, 8);
    accuse(&mut log, &[1, 2, 3], 7, 8);
    lead(&mut log, 42, 0, &[]);
    lead(&mut log, 2, 60 * MINUTE_MS, &[1, 4, 5]);
    lead(&mut log, 28, 0, &[1, 4, 5]);

    let update = add(&log, "prompt");
    log.append(|block| (block.leader, block.updates) = (2, vec![update]));
    assert!(exists(&log, "prompt"), "updates wait for the end of a term");

    lead(&mut log, 42, 0, &[1, 4, 5]);
    assert_eq!(out(&log), [6, 7]);
    let view = log.blocks.len() as u64;
    assert!((view..view + 7).all(|view| log.affairs().schedule.leader(view) < 6));
}
