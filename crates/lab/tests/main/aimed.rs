//! A sample of the aimed search keeps every promise, and the search finds the planted bugs that
//! once lost the zone or stalled the cluster. `septet-lab sim --aim` runs all of it.

use clap::ValueEnum;
use septet_lab::sim::{
    Bug, Promise, Tally,
    aim::{Case, Harm, Scenario, Search, Sequel, Victims},
};

/// The sample has about this many cases of each scenario.
const SAMPLE: usize = 30;

/// The sample, or the cases after it, must reach each of these.
const RARE: [&str; 9] = [
    "a candidate is given up for another: it has failed",
    "a chore fails",
    "a directory entry was not flushed",
    "a flush fails",
    "a second fault is aimed",
    "a write finds the disk full",
    "fault: a bit flips",
    "fault: a whole disk is lost",
    "recovery begins: one was under way",
];

#[test]
fn a_sample_of_every_scenario_keeps_every_promise() {
    let search = Search::new(Scenario::value_variants(), 0, None).unwrap();
    let mut cases = search.cases();
    // Neighbours in the list differ in a regular way, which a fixed stride could fall in with.
    cases.sort_by_cached_key(|case| *blake3::hash(case.to_string().as_bytes()).as_bytes());
    let cases = &cases;
    let sample = |number| {
        let of = move |scenario| cases.iter().filter(move |case| case.scenario == scenario);
        let part = move |scenario: &Scenario| of(*scenario).skip(number * SAMPLE).take(SAMPLE);
        Scenario::value_variants().iter().flat_map(part).copied()
    };
    crate::simulation::expect_events(&RARE, sample(0), (1..4).flat_map(sample), |cases| {
        let (mut failures, mut reached) = (Vec::new(), Tally::new());
        search.sweep(cases, |case, outcome| {
            let failure = outcome.violation.map(|it| format!("septet-lab sim --case {case}: {it}"));
            failures.extend(failure);
            reached.extend(outcome.tally);
            true
        });
        assert!(failures.is_empty(), "{failures:#?}");
        reached
    });
}

#[test]
fn the_surveys_have_the_steps_that_matter() {
    let search = Search::new(Scenario::value_variants(), 0, None).unwrap();
    for (scenario, step) in [
        (Scenario::Founding, "Rename data/1/stamp.new"),
        (Scenario::Founding, "Write secrets/1/unfinished"),
        (Scenario::Handover, "Create secrets/2"),
        (Scenario::Handover, "Delete secrets/1"),
        (Scenario::Handover, "Delete data/1"),
        (Scenario::Handovers, "Delete data/1"),
        (Scenario::Resharing, "Rename secrets/1/summands-1"),
        (Scenario::Image, "Delete data/1/images"),
        (Scenario::Image, "Delete data/1/steps"),
        (Scenario::Segments, "Rename data/segments/1"),
        (Scenario::Segments, "FlushDir data/segments/1"),
        (Scenario::Segments, "Delete data/1/images"),
        (Scenario::Segments, "Delete data/segments/1"),
        (Scenario::SegmentedHandover, "Create data/segments/2"),
        (Scenario::SegmentedHandover, "Delete data/segments/1"),
        (Scenario::ColdHandover, "Rename data/segments/2"),
        (Scenario::Rotation, "Create data/1/steps"),
        (Scenario::Rotation, "Create data/1/votes-"),
    ] {
        for victims in [Victims::All, Victims::Five] {
            let steps = search.steps(scenario, victims);
            assert!(
                steps.iter().any(|it| it == step || step.ends_with('-') && it.starts_with(step)),
                "{scenario} lacks {step}: {steps:#?}"
            );
        }
    }
}

/// A founder that is killed between its stamp's rename and the flush finds the stamp at its next
/// start. It must flush it before it notes that it has run, or a loss of power makes it unfit.
#[test]
fn a_stamp_that_was_never_flushed_costs_no_incarnation() {
    let search = Search::new(&[Scenario::Founding], 0, None).unwrap();
    let steps = search.steps(Scenario::Founding, Victims::One);
    let flush = 1 + steps.iter().position(|step| step == "Rename data/1/stamp.new").unwrap();
    let is_wanted = |case: &Case| case.step == flush && case.second_step.is_some();
    let mut outcomes = Vec::new();
    search.sweep(search.cases().into_iter().filter(is_wanted), |case, outcome| {
        outcomes.push((case.to_string(), outcome.violation));
        true
    });
    assert!(!outcomes.is_empty() && outcomes.iter().all(|it| it.1.is_none()), "{outcomes:#?}");
}

/// Searches the `wanted` cases of `scenario` for one that breaks `promise` with `words`, and that
/// keeps every promise without the bug.
fn expect_found(bug: Bug, scenario: Scenario, wanted: fn(&Case) -> bool, sign: (Promise, &str)) {
    assert!(is_found(bug, (scenario, 0), wanted, sign), "no case finds {bug:?}");
}

fn is_found(
    bug: Bug,
    (scenario, round): (Scenario, u64),
    wanted: fn(&Case) -> bool,
    (promise, words): (Promise, &str),
) -> bool {
    let (search, mut found) = (Search::new(&[scenario], round, Some(bug)).unwrap(), None);
    let mut cases = Vec::from_iter(search.cases().into_iter().filter(wanted));
    // The early steps of a handover come before its ticket.
    cases.sort_by_key(|case| case.step.abs_diff(search.steps(scenario, case.victims).len() / 2));
    search.sweep(cases.into_iter(), |case, outcome| {
        let broken = outcome.violation.as_ref();
        if broken.is_some_and(|it| it.promise == promise && it.problem.contains(words)) {
            found = Some((case, outcome));
        }
        found.is_none()
    });
    let Some((case, outcome)) = found else { return false };
    assert_eq!(search.run(case.to_string().parse().unwrap(), None), outcome, "it does not replay");
    let without = Search::new(&[scenario], round, None).unwrap().run(case, None);
    assert_eq!(without.violation, None, "{case} fails without the bug too");
    true
}

/// Power fails before any site has stored an acknowledged update, and then disks are lost as well.
#[test]
fn an_update_that_is_acknowledged_and_not_sealed_survives_power_loss_and_lost_disks() {
    let search = Search::new(&[Scenario::Unsealed], 0, None).unwrap();
    let victims = [Victims::AllAtOnce, Victims::Five];
    let is_wanted = |case: &Case| {
        (case.harm, case.sequel) == (Harm::PowerLoss, Sequel::LostDisks)
            && victims.contains(&case.victims)
    };
    let (mut failures, mut struck_in_time) = (Vec::new(), Vec::new());
    search.sweep(search.cases().into_iter().filter(is_wanted), |case, outcome| {
        failures.extend(outcome.violation.map(|it| format!("septet-lab sim --case {case}: {it}")));
        let event = "a fault has struck between an acknowledgment and its seal";
        struck_in_time.extend(outcome.tally.get(event).map(|_| case.victims));
        true
    });
    assert!(failures.is_empty(), "{failures:#?}");
    assert!(victims.iter().all(|it| struck_in_time.contains(it)));
}

#[test]
fn a_vote_for_a_block_that_is_not_flushed_fails_the_survey() {
    let error = Search::new(&[Scenario::Unsealed], 0, Some(Bug::UnflushedBlocks)).err().unwrap();
    assert!(error.to_string().contains("have flushed"), "{error}");
}

fn fills_all_disks(case: &Case) -> bool {
    (case.victims, case.harm, case.sequel) == (Victims::All, Harm::FullDisk, Sequel::Peace)
}

#[test]
fn a_zone_that_is_erased_for_an_emptied_candidate_is_found() {
    let loss = (Promise::Saved, "the warden deletes");
    expect_found(Bug::EmptiedCandidate, Scenario::Handovers, fills_all_disks, loss);
}

/// Two sites are left ahead of all others only if five are struck at the first steps, and only in
/// about every second round, as it depends on which site stores first. Any change of timing changes
/// which rounds those are.
#[test]
fn a_fetch_that_stalls_while_few_peers_are_ahead_is_found() {
    let wanted = |case: &Case| case.victims == Victims::FiveAtOnce && case.step < 4;
    let stall = (Promise::Live, "are sound since");
    let finds = |round| is_found(Bug::StalledFetch, (Scenario::Image, round), wanted, stall);
    assert!((0..24).any(finds), "no case finds the stalled fetch");
}

#[test]
fn a_ticketed_candidate_that_is_not_started_again_is_found() {
    let stall = (Promise::Live, "are sound since");
    expect_found(Bug::NeglectedCandidate, Scenario::Handovers, fills_all_disks, stall);
}

#[test]
fn a_ticketed_candidate_that_is_erased_is_found() {
    let loss = (Promise::Saved, "though its newest seal names");
    expect_found(Bug::ErasedCandidate, Scenario::Handover, fills_all_disks, loss);
}

#[test]
fn a_share_that_is_erased_too_early_fails_the_survey() {
    let error = Search::new(&[Scenario::Handover], 0, Some(Bug::EarlyErasure)).err().unwrap();
    assert!(error.to_string().contains("before a seal of a later period"), "{error}");
}
