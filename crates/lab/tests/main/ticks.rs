//! In the simulator, denials wait only for a new serial, and a serial that ticks breaks no promise.

use septet_lab::hostile::Plan;
use septet_lab::sim::{self, Bug, Outcome, Promise, Trial, rescue, ticks};
use septet_ledger::{Delays, SerialPeriod};

/// Short runs see many ticks with the first, and with the second none but those of the founding.
const SHORT: SerialPeriod = SerialPeriod(700);
const LONG: SerialPeriod = SerialPeriod(3_600_000);

fn holds(period: impl Into<Option<SerialPeriod>>, play: impl FnOnce() -> Outcome) -> Outcome {
    let period = period.into();
    let outcome = ticks::with_period(period, play);
    assert_eq!(outcome.violation, None, "seed {}, period {period:?}", outcome.seed);
    outcome
}

fn waiting_permille(period: impl Into<Option<SerialPeriod>>, delays: Delays, seconds: u32) -> u64 {
    let trial = Trial { updates: 30, seconds, denials: true, ..Trial::default() };
    holds(period, || sim::measure(1, delays, trial, Plan::default()))
        .figures
        .denials_waited_permille
}

#[test]
fn orders_turn_the_period_on_and_off_and_its_rules_hold() {
    holds(SerialPeriod::OFF, || ticks::on_and_off(0));
}

#[test]
fn with_a_period_of_three_seconds_few_denials_wait() {
    let map = include_str!("../../../../deploy/world.csv").parse().unwrap();
    // On the map a run of 12 s has four ticks or five, by chance.
    let waiting = [(map, 48), (Delays::default(), 12)]
        .map(|(delays, seconds)| waiting_permille(SerialPeriod(3_000), delays, seconds));
    assert!(waiting[0] < 55 && waiting[1] < 20, "{waiting:?} in a thousand wait");
}

/// A cluster that was founded by an earlier release has none.
#[test]
#[should_panic(expected = "most denials wait")]
fn known_bug_393_without_a_period_most_denials_are_answered_at_once() {
    let map = include_str!("../../../../deploy/world.csv").parse().unwrap();
    let waiting = waiting_permille(SerialPeriod::OFF, map, 12);
    assert!(waiting < 500, "most denials wait: {waiting} in a thousand");
}

#[test]
fn by_default_most_denials_between_far_sites_are_answered_at_once() {
    let map = include_str!("../../../../deploy/world.csv").parse().unwrap();
    let waiting = waiting_permille(None, map, 12);
    assert!(waiting < 60, "most denials wait: {waiting} in a thousand");
}

#[test]
fn each_site_has_its_older_soa_within_seconds_of_a_founding() {
    let map = include_str!("../../../../deploy/world.csv").parse().unwrap();
    holds(LONG, || ticks::founding(0, map));
}

#[test]
fn seeds_keep_every_promise_while_the_serial_ticks() {
    (0..3).for_each(|seed| drop(holds(SHORT, || sim::simulate(seed, None, None))));
}

#[test]
fn a_tick_that_fences_no_denial_makes_the_serial_fall() {
    let play =
        |seed| ticks::with_period(SHORT, || sim::simulate(seed, Some(Bug::UnfencedSerial), None));
    let broken = (0..8).find_map(|seed| play(seed).violation);
    assert_eq!(broken.map(|it| it.promise), Some(Promise::Rising));
}

#[test]
fn in_an_outage_between_ticks_denials_keep_their_soa_and_no_version_is_shown() {
    holds(LONG, || ticks::outage_after_a_tick(0));
}

#[test]
fn a_survivor_finds_that_it_lacks_updates_although_the_serial_is_the_same() {
    holds(LONG, || rescue::survivors_that_are_behind(0));
    holds(LONG, || rescue::return_after_one_withdrawal(0));
}

#[test]
fn a_cluster_that_stops_between_two_ticks_is_renewed_and_founded_anew() {
    holds(LONG, || rescue::return_before_a_founding(0));
}
