//! Blocks are fenced before they are final only between sites at uneven distances that have a serial
//! period, so these runs of the simulator have a table of delays. See journal/early-fences.md.

use serde_json::Value;
use std::process::Command;

const MAP: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/world.csv");
/// The map, shrunk to within the default delay, for which the seeds' faults are timed.
const SMALL_MAP: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/plans/small-world.csv");
/// Promise D8 on the map.
const MAX_WAIT_MS: u64 = 8 * 164 + 300;
const STEADY: &str = "--measure --denials --updates 10 --seconds 4";
const CLOCKS: [&str; 2] = ["shared", "peers"];

/// Whether every promise held, and what was printed.
fn sim(delays: &str, options: &str, plan: Option<&str>) -> (bool, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_septet-lab"));
    command.args(["sim", "--delays", delays]).args(options.split_whitespace());
    let output = command.args(plan.into_iter().flat_map(|it| ["--plan", it])).output().unwrap();
    assert!(!output.stdout.is_empty(), "{}", String::from_utf8_lossy(&output.stderr));
    (output.status.success(), String::from_utf8(output.stdout).unwrap())
}

/// Those of a run on the map in which no query is refused or waits too long.
fn figures(options: &str, plan: Option<&str>) -> Value {
    figures_of_seed(1, options, plan)
}

fn figures_of_seed(seed: u64, options: &str, plan: Option<&str>) -> Value {
    let (have_held, output) = sim(MAP, &format!("--seed {seed} --log off {options}"), plan);
    let figures: Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    let is_prompt = figures["query_max_ms"].as_u64().unwrap() <= MAX_WAIT_MS;
    assert!(
        figures["marked"] == 0 && is_prompt,
        "queries are refused or late: {options}\n{output}"
    );
    // Lost packets can make an update late beside two dead sites, with early fences or without.
    assert!(
        have_held || (options.contains("--loss") && output.contains("P5 is broken: an update"))
    );
    figures
}

fn under_attack(clock: &str, plan: &str) -> Value {
    let figures = figures(&format!("--denials --bounds 2600 3400 --clock {clock}"), Some(plan));
    assert!(figures["unsaved"] == 0, "{figures}");
    figures
}

#[test]
fn seeds_keep_every_promise_between_sites_at_uneven_distances() {
    let [new, ..] = septet_testing::new_seeds();
    for seeds in ["0..6".into(), format!("{new}..{}", new + 2)] {
        let options = format!("--seeds {seeds} --serial-period 2s");
        let (have_held, output) = sim(SMALL_MAP, &options, None);
        assert!(have_held, "{options}\n{output}");
    }
}

/// These bugs change nothing unless blocks are fenced early.
#[test]
fn a_site_that_passes_its_early_fences_or_misreads_the_votes_is_caught() {
    let cut = format!("{STEADY} --cut-off 4@1 --back-after 1");
    let rivals = "gang=1,2 updates=10 seconds=3; equivocate to=5,6";
    for (bug, options, plan) in [
        ("no-early-fence", STEADY, None),
        ("all-spared", STEADY, None),
        ("given-up-is-nullified", &cut, None),
        ("accepted-is-notarized", "", Some(rivals)),
    ] {
        let (_, output) = sim(MAP, &format!("--seed 1 --log off {options} --plant {bug}"), plan);
        assert!(["P2 is", "P3 is"].iter().any(|it| output.contains(it)), "{bug}\n{output}");
    }
}

#[test]
fn early_fences_hold_up_no_unchanged_name_and_no_query_for_the_soa() {
    let figures = figures(STEADY, None);
    assert!(figures["untouched_query_max_ms"] == 0 && figures["soa_wait_ms"][1] == 0, "{figures}");
}

/// The hostile chair has its block notarized when most honest sites have quit. Its deputy wastes its
/// own view, and both then hold their leases in silence.
const UNDECIDED: &str = "gang=2,6 updates=40 seconds=3; drop by=first to=7 from=600; \
    drop kind=nullify,finalize,finalization,nonces,shares from=1100; drop kind=block by=second; \
    abstain leader=honest; hide-grant; hide-fence from=1200";

#[test]
fn a_block_that_hostile_leaders_leave_undecided_holds_up_only_its_own_names() {
    let [shared, peers] = CLOCKS.map(|clock| under_attack(clock, UNDECIDED));
    assert!(shared["saved_max_ms"].as_u64() > Some(1_400), "the attack has failed: {shared}");
    // One round trip, and the waits for a renewal at both its ends.
    for figures in [shared, peers] {
        assert!(figures["untouched_query_max_ms"].as_u64() <= Some(328 + 110), "{figures}");
    }
}

/// No site is down or hostile, and ordering all but stands still.
#[test]
fn three_slow_disks_delay_only_updates() {
    for (flush_ms, clock) in [(200, "peers"), (900, "shared"), (900, "peers")] {
        let disks = "--slow-disk 1@1 --slow-disk 3@1 --slow-disk 4@1";
        let options = format!("--measure --denials --updates 20 --seconds 6 {disks}");
        let figures = figures(&format!("{options} --flush-ms {flush_ms} --clock {clock}"), None);
        assert!(figures["query_max_ms"].as_u64() < Some(800), "{figures}");
    }
}

const LOSSY: &str = "--measure --denials --updates 40 --kill 1@1 --kill 2@1 --loss 1";

#[test]
fn lost_packets_beside_two_dead_sites_get_no_query_refused() {
    let figures = figures(LOSSY, None);
    // Three quarters waited while leases did not allow for lost packets.
    assert!(figures["untouched_waited_permille"].as_u64() < Some(500), "{figures}");
}

/// Each query then needs an answer from every other survivor. Half of them waited for over 650 ms while
/// renewals went over only one connection.
#[test]
fn lost_packets_seldom_hold_up_a_query_at_sites_that_ask_their_peers() {
    let (_, output) = sim(MAP, &format!("--seed 1 --log off {LOSSY} --clock peers"), None);
    let figures: Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    assert!(figures["name_wait_ms"][0].as_u64().unwrap() < 480, "{figures}");
}

/// At 1% about one seed in twenty shows it, so this takes more.
/// Which seeds show it changes with every schedule. The first that does ends the test.
#[test]
#[should_panic(expected = "queries are refused or late")]
fn known_bug_22_nor_do_they_at_sites_that_ask_their_peers() {
    for seed in 1..=20 {
        let options = format!("{} --clock peers", LOSSY.replace("--loss 1", "--loss 6"));
        figures_of_seed(seed, &options, None);
    }
}

/// At 1% hardly any seed shows it, with early fences or without.
#[test]
#[should_panic(expected = "queries are refused or late")]
fn known_bug_22_nor_do_more_of_them_at_sites_that_have_a_timekeeper() {
    for seed in 1..=20 {
        let options = format!("{} --clock timekeeper", LOSSY.replace("--loss 1", "--loss 6"));
        figures_of_seed(seed, &options, None);
    }
}

#[test]
fn lies_about_early_fences_beside_two_blocks_in_a_view_cost_no_lease_and_no_fresh_answer() {
    for moves in ["fake-early; equivocate to=3,5,7", "hide-early; orphan to=5,7"] {
        let figures = under_attack("shared", &format!("gang=2,6 updates=20 seconds=4; {moves}"));
        assert!(figures["untouched_query_max_ms"] == 0, "{moves}: {figures}");
    }
}
