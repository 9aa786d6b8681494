//! The worst plans that `septet-lab sim --search` has found keep to the bounds, and those that it
//! found for planted bugs do not. See journal/searching-attacker.md.

use serde_json::Value;
use std::{fs, process::Command};

/// Whether all claims held, and what was printed.
fn sim(options: &str, more: [&str; 2]) -> (bool, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_septet-lab"));
    command.args(["sim", "--log", "off"]).args(options.split_whitespace()).args(more);
    let output = command.output().unwrap();
    assert!(!output.stdout.is_empty(), "{}", String::from_utf8_lossy(&output.stderr));
    (output.status.success(), String::from_utf8(output.stdout).unwrap())
}

/// The plans in a file of tests/plans, each with the last line of options before it.
fn plans(name: &str) -> Vec<(String, String)> {
    let path = format!("{}/tests/plans/{name}.txt", env!("CARGO_MANIFEST_DIR"));
    let (mut options, mut plans) = (String::new(), Vec::new());
    for line in fs::read_to_string(path).unwrap().lines() {
        if let Some(given) = line.strip_prefix("# with ") {
            options = given.to_owned();
        } else if !line.is_empty() && !line.starts_with('#') {
            plans.push((options.clone(), line.to_owned()));
        }
    }
    assert!(!plans.is_empty());
    plans
}

#[test]
fn the_worst_plans_keep_to_the_bounds_and_mark_no_answer() {
    for (options, plan) in plans("worst") {
        let (have_held, output) = sim(&options, ["--plan", &plan]);
        assert!(have_held, "septet-lab sim {options} --plan '{plan}'\n{output}");
    }
}

fn slowest_ms((options, plan): (String, String)) -> u64 {
    let (_, output) = sim(&options, ["--plan", &plan]);
    let figures: Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    assert!(figures["unsaved"] == 0 && figures["marked"] == 0, "{plan}\n{output}");
    figures["saved_max_ms"].as_u64().unwrap()
}

/// Which seeds show it changes with every schedule. The first that does ends the test.
#[test]
#[should_panic(expected = "updates are late")]
fn known_bug_54_the_worst_plans_break_the_two_seconds_between_continents() {
    for seed in 1..=12 {
        let play = |(options, plan)| slowest_ms((format!("--seed {seed} {options}"), plan));
        let ms = plans("beyond").into_iter().map(play).max().unwrap();
        assert!(ms <= 2_500, "it is worse than known: {ms} ms");
        assert!(ms <= 2_000, "updates are late: {ms} ms");
    }
}

/// Sydney restarts beside two silent sites, and gives São Paulo 1.5 s to say what it remembers.
#[test]
#[should_panic(expected = "an update is late")]
fn known_bug_h34_a_far_site_that_restarts_beside_a_silent_one_votes_in_time() {
    let map = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/world.csv");
    let scene = "--measure --clock timekeeper --updates 20 --seconds 3 \
                 --hostile 3=silent --hostile 7=silent --kill 6@1 --back-after 0.1";
    for seed in 1..=8 {
        let (have_held, output) = sim(&format!("--seed {seed} {scene}"), ["--delays", map]);
        assert!(
            !output.contains("P5 is broken: an update has waited"),
            "an update is late: {output}"
        );
        assert!(have_held, "{output}");
    }
}

#[test]
fn the_plans_of_earlier_searches_keep_the_two_seconds_between_continents() {
    let slowest_ms = Vec::from_iter(plans("late").into_iter().map(slowest_ms));
    assert!(slowest_ms.iter().all(|ms| *ms <= 2_000), "updates are late: {slowest_ms:?}");
    assert!(slowest_ms.iter().all(|ms| *ms > 1_400), "a gang does not lead: {slowest_ms:?}");
}

#[test]
fn the_plans_for_planted_bugs_break_the_bounds_only_with_those_bugs() {
    for (options, plan) in plans("planted") {
        let (sound, _) = options.split_once("--plant").unwrap();
        for (options, should_hold) in [(&*options, false), (sound, true)] {
            let (have_held, output) = sim(options, ["--plan", &plan]);
            assert_eq!(
                have_held, should_hold,
                "septet-lab sim {options} --plan '{plan}'\n{output}"
            );
        }
    }
}

/// The gang is the chair and its deputy.
#[test]
fn each_move_of_a_hostile_leader_delays_updates_and_keeps_to_the_bounds() {
    let p99_ms = |moves: &str| {
        let plan = format!("gang=6,7 updates=40 seconds=2{moves}");
        let (have_held, output) = sim("--seed 1 --delay-ms 50", ["--plan", &plan]);
        assert!(have_held, "{plan}\n{output}");
        let figures: Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
        figures["saved_p99_ms"].as_u64().unwrap()
    };
    let usual_ms = p99_ms("");
    assert!(p99_ms("; dangle phase=resharing,after") < usual_ms + 50, "no handover has begun");
    for step in ["dangle", "dangle 90 to=5", "omit 2", "shun", "drag 150"] {
        assert!(p99_ms(&format!("; {step}")) >= usual_ms + 50, "{step} does no harm");
    }
}

/// One figure of a plan that keeps to the bounds, and in which sites are handed over.
fn figure_at_handovers(name: &str, options: &str, plan: &str) -> u64 {
    let (have_held, output) = sim(options, ["--plan", plan]);
    let figures: Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    assert!(have_held && figures["handovers"].as_u64() > Some(0), "{plan}\n{output}");
    figures[name].as_u64().unwrap()
}

/// The gang's own ticket opens the resharing, and its fast links hurry that.
#[test]
fn no_successor_comes_into_force_before_all_have_its_grants() {
    let options = "--seed 102 --delay-ms 100 --recover-every 2";
    for wait_ms in [0, 200, 600] {
        let moves = "hide-grant; ticket 100 by=second; shortcut to=2,3,4,5,6,7";
        let plan = format!("gang=2,5 updates=40 seconds=5 wait={wait_ms}; {moves}");
        assert!(figure_at_handovers("untouched_query_max_ms", options, &plan) < 60, "{plan}");
    }
}

/// The search found it. With two sites that abstain, one honest site's quit ends a term.
#[test]
fn a_registrar_beyond_its_rate_and_two_sites_that_do_not_lead_unseat_no_honest_chair() {
    let options = "--seed 1 --delays ../../deploy/world.csv --window-kib 2100";
    let plan = "gang=3,5 updates=20 seconds=8 wait=1969; nullify 255 kind=nullification to=1,3,4,6,7 \
        leader=own,ally; ticket 1363 by=first to=4,6; drop \
        kind=notarize,finalization,updates,notice,hello leader=chair from=2732; drop \
        kind=finalize,finalization,updates,notice,hello by=second to=1,2,4,5,6,7; delay 333 \
        kind=finalize,nullification,finalization by=second to=1,2,4,6,7 leader=before-gang; drop \
        kind=nullification by=second to=next; abstain by=first leader=honest; shun 498; drag \
        573; pad 30 by=first";
    assert_eq!(figure_at_handovers("lost_views", options, plan), 0);
}

#[test]
fn a_replaced_replica_fetches_at_once_the_versions_that_its_last_queries_wait_for() {
    let options = "--seed 105 --delay-ms 100 --window-kib 1300 --recover-every 4";
    let plan = "gang=2,5 updates=20 seconds=6 wait=1327 also=bad-chunks; \
        shortcut by=second to=1,2,3,4,6; drop kind=finalization,shares to=1; register 10";
    assert!(figure_at_handovers("query_max_ms", options, plan) < 700);
}

#[test]
fn a_plan_replays_as_it_ran_in_the_search() {
    let (options, dir) = ("--seed 3 --delay-ms 50", tempfile::tempdir().unwrap());
    let plan = "gang=2,3 updates=10 seconds=2 wait=70; censor; delay 90 kind=block to=1,next";
    let file = dir.path().join("plans.txt");
    fs::write(&file, format!("# A comment.\n{plan}\n")).unwrap();
    let (_, found) = sim(&format!("{options} --search 0"), ["--from", file.to_str().unwrap()]);
    let (_, replayed) = sim(options, ["--plan", plan]);
    let figures: Value = serde_json::from_str(replayed.lines().last().unwrap()).unwrap();
    let [slowest, median, query] =
        ["saved_max_ms", "saved_p50_ms", "query_max_ms"].map(|name| &figures[name]);
    let expected =
        format!("slowest {slowest} ms, at a handover 0, median {median}, query {query},");
    assert!(found.contains(&expected) && found.contains(plan), "{found}\n{replayed}");
}
