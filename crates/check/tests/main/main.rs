//! The check on real clusters, and the proof that it can fail.
//!
//! These tests run `septet` and `septet-lab` from the same folder as `septet-check`: build the
//! workspace first. They report the promises of time, but do not fail for them.

mod planted;

use std::path::Path;
use std::process::Command;
use std::sync::Mutex;

use septet_check::faults;
use septet_check::history::{History, Question, Round};
use septet_check::judge::{Check, Report, Terms, judge};

/// Runs the whole check, and says whether it passed. One at a time, as each wants the cores.
fn run(dir: &Path, arguments: &str) -> bool {
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock();
    let mut command = Command::new(env!("CARGO_BIN_EXE_septet-check"));
    command.args(["run", "--timing-advisory", "--updates", "25", "--questions", "50", "--dir"]);
    let output = command.arg(dir).args(arguments.split(' ')).output().unwrap();
    println!("{}", String::from_utf8_lossy(&[output.stderr, output.stdout].concat()));
    assert!(matches!(output.status.code(), Some(0 | 1)), "the check could not run");
    output.status.success()
}

fn judged(dir: &Path, terms: &Terms) -> Report {
    let history = History::read(&dir.join("history.jsonl")).unwrap();
    judge(&history, &faults::read(&dir.join("faults.jsonl")).unwrap(), terms).unwrap()
}

const FAULTS: &str = "--seed 1 --guard --kinds isolate,flicker,relay,kill-all";

/// Returns the settings of site 1.
fn expect_promises_to_hold(options: &str) -> String {
    let dir = tempfile::tempdir().unwrap();
    let passed = run(dir.path(), &format!("{options} -- --refresh off"));
    assert!(passed, "the history and the sites' logs are in {}", dir.keep().display());
    std::fs::read_to_string(dir.path().join("cluster/site-1/site.toml")).unwrap()
}

#[test]
fn the_promises_hold_while_sites_fail_under_load() {
    assert!(expect_promises_to_hold(FAULTS).contains("\nnever_paused = false"));
}

#[test]
fn so_they_do_at_sites_that_share_a_clock() {
    assert!(
        !expect_promises_to_hold(&format!("{FAULTS} --clock shared")).contains("\nnever_paused")
    );
}

#[test]
fn nothing_saved_is_lost_when_all_sites_crash_in_handovers_and_two_lose_their_disks() {
    let dir = tempfile::tempdir().unwrap();
    let passed = run(dir.path(), "--seed 1 --disasters lost-disks");
    assert!(passed, "the history and the sites' logs are in {}", dir.keep().display());
}

/// Nothing can tell this from a power cut, as `docs/limits.md` says.
#[test]
fn a_scene_finds_the_updates_that_are_lost_when_all_sites_are_restored_without_witnesses() {
    let dir = tempfile::tempdir().unwrap();
    assert!(!run(dir.path(), "--seed 1 --scene restore --count 7 --refresh off"));
    let report = judged(dir.path(), &Terms { scene: true, ..Terms::default() });
    assert!(report.violations(Check::Survives) > 0 && report.violations(Check::Fresh) > 0);
    assert_eq!(report.violations(Check::Valid), 0);

    // A restored site excuses nothing once the cluster is whole again.
    let history = History::read(&dir.path().join("history.jsonl")).unwrap();
    let ended_ms = (history.header.unix_us + history.load_ended_us) / 1000;
    let faults = faults::read(&dir.path().join("faults.jsonl")).unwrap();
    assert!(faults.iter().any(|it| it.what == "restore"));
    assert!(faults.iter().all(|it| it.to_unix_ms < ended_ms));
}

#[test]
fn every_cached_set_of_keys_accepts_the_answers_of_a_rollover_and_a_false_ecdsa_signature_is_found()
{
    let dir = tempfile::tempdir().unwrap();
    let passed =
        run(dir.path(), "--seed 1 --other-keys --roll-key 13 --kinds kill -- --refresh off");
    assert!(passed, "the history and the sites' logs are in {}", dir.keep().display());

    let mut history = History::read(&dir.path().join("history.jsonl")).unwrap();
    let is_last_soa = |it: &&mut Round| it.question == Question::Soa && it.audit;
    let message = &mut history.rounds.iter_mut().find(is_last_soa).unwrap().replies[0].message;
    // An RRSIG begins with the type, the algorithm and the count of labels.
    let rrsig_at = message.windows(4).position(|it| it == [0, 6, 13, 1]).unwrap();
    message[rrsig_at + 50] ^= 1;
    assert!(judge(&history, &[], &Terms::default()).unwrap().violations(Check::Valid) > 0);
}

#[test]
fn the_same_check_finds_stale_answers_when_fences_are_off() {
    let dir = tempfile::tempdir().unwrap();
    assert!(!run(dir.path(), &format!("{FAULTS} -- --refresh off --no-fences")));
    let report = judged(dir.path(), &Terms::default());
    assert!(report.violations(Check::Fresh) > 0);
    assert_eq!(report.violations(Check::Valid) + report.violations(Check::OneContent), 0);
}
