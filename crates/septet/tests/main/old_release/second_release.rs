//! What release 0.2.0 has stored. `fixtures/304cc859/README.md` describes the files.

use super::{
    PORT, assert_no_folder_was_rejected, exported, register, resume, take_ports, unpack_archive,
    unpack_of, without_keys,
};
use crate::harness::{Machine, Ports, wait_for_answer};
use nix::sys::signal::Signal;
use std::collections::BTreeSet;

fn unpack(name: &str) -> Machine {
    unpack_cluster("304cc859", name)
}

pub(super) fn unpack_cluster(release: &str, name: &str) -> Machine {
    unpack_of(release, name, &format!("--wildcards '{name}' '{name}.*' exports receipts"))
}

pub(super) fn kept(machine: &Machine) -> BTreeSet<String> {
    without_keys(&machine.shell("cat exports/stopped.zone exports/stopped.owners"))
}

/// Some names had been acknowledged that are in no sealed step, so only the stored blocks have them.
fn assert_is_beyond_its_seals(machine: &Machine, fixture: &str) {
    let [saved, unsealed] =
        ["saved", "unsealed"].map(|it| machine.read(&format!("{fixture}.{it}")));
    let is_stored_in = |kind: &str, name: &str| {
        let label = name.split('.').next().unwrap();
        let pattern = format!("\\x{:02x}{label}", label.len());
        !machine
            .shell(&format!("LC_ALL=C grep -rlaP '{pattern}' c/site-*/data/*/{kind} || true"))
            .is_empty()
    };
    assert!(!unsealed.is_empty() && saved.lines().rev().any(|name| is_stored_in("steps", name)));
    for name in unsealed.lines() {
        assert!(saved.lines().any(|it| it == name), "{name} was not acknowledged");
        assert!(is_stored_in("blocks", name) && !is_stored_in("steps", name), "{name}");
    }
}

/// The sites raise the level, have `expected` and every acknowledged name, take updates, start again and
/// recover. Gives the last export.
pub(super) fn upgrade(
    machine: &Machine,
    fixture: &str,
    incarnations: &[u64],
    mut expected: BTreeSet<String>,
) -> BTreeSet<String> {
    let saved = machine.read(&format!("{fixture}.saved"));
    expected.extend(saved.lines().map(|name| format!("{name} 60 IN NS ns.example.net.")));
    if !["stopped", "resharing"].contains(&fixture) {
        assert_is_beyond_its_seals(machine, fixture);
    }
    let mut up = resume(machine);
    assert_eq!(expected.difference(&exported(machine, "c")).next(), None);
    if let Some(last) = saved.lines().last() {
        wait_for_answer("127.0.0.1", PORT + 1, &format!("{last} NS"), "ns.example.net.");
    }
    register(machine, "before.quill.");
    assert_no_folder_was_rejected(machine, incarnations);

    up.stop(Signal::SIGTERM);
    let _up = resume(machine);
    machine.succeed("site recover 3 --dir c --cold");
    register(machine, "after.quill.");
    let lines = exported(machine, "c");
    assert_eq!(expected.difference(&lines).next(), None);
    lines
}

#[test]
fn sites_that_were_stopped_go_on() {
    let (_ports, machine) = (take_ports(), unpack("stopped"));
    upgrade(&machine, "stopped", &[1, 2, 1, 1], kept(&machine));
}

#[test]
fn sites_that_were_killed_have_the_updates_beyond_their_last_seal() {
    let (_ports, machine) = (take_ports(), unpack("killed"));
    upgrade(&machine, "killed", &[1, 2, 1, 1], kept(&machine));
}

/// Its candidate had no secrets yet, so another takes its place.
#[test]
fn a_recovery_that_was_under_way_is_finished() {
    let (_ports, machine) = (take_ports(), unpack("recovering"));
    upgrade(&machine, "recovering", &[4, 2, 1, 1], kept(&machine));
}

#[test]
fn so_is_one_whose_candidate_had_its_ticket() {
    let (_ports, machine) = (take_ports(), unpack("resharing"));
    upgrade(&machine, "resharing", &[2, 2, 1, 1], kept(&machine));
}

#[test]
fn seven_sites_that_were_killed_in_a_rollover_go_on() {
    let (_ports, machine) = (take_ports(), unpack("seven"));
    upgrade(&machine, "seven", &[1, 2, 1, 1, 1, 1, 1], BTreeSet::new());
}

#[test]
fn a_cluster_that_an_order_has_raised_to_level_8_goes_on() {
    let (_ports, machine) = (take_ports(), unpack("raised"));
    upgrade(&machine, "raised", &[1, 2, 1, 1], BTreeSet::new());
}

#[test]
fn a_zone_in_segments_opens_whole() {
    let _ports = take_ports();
    let machine = unpack_archive("304cc859/segmented.tar.xz", "segmented", "");
    let lines = upgrade(&machine, "segmented", &[1, 2, 1, 1], BTreeSet::new());
    let bulk = lines.iter().filter(|line| line.starts_with("big") && line.contains(" NS "));
    assert_eq!(bulk.count(), 8_999 * 40);
}

#[test]
fn a_rescue_that_was_begun_goes_on() {
    settle(&unpack("withdrawn"));
}

pub(super) fn settle(machine: &Machine) {
    let settled =
        machine.succeed("rescue settle --dir c/site-2 --honest 1,2 c/testimony-1 c/testimony-2");
    assert!(settled.contains(machine.read("c/settled.txt").lines().last().unwrap()), "{settled}");
}

#[test]
fn its_export_is_restored_whole_and_its_receipts_hold() {
    restore_and_verify(&unpack("stopped"));
}

pub(super) fn restore_and_verify(machine: &Machine) {
    let ports = Ports::claim();
    let files = "--zone exports/stopped.zone --owners exports/stopped.owners";
    let _up = machine.up(&format!("--dir new --sites 4 {files} --port {}", ports.base));
    assert_eq!(exported(machine, "new"), kept(machine));
    let proven = machine.shell("ls receipts/*");
    let verify =
        |receipt| machine.succeed(&format!("receipt verify --cluster c/cluster.json {receipt}"));
    let proven = Vec::from_iter(proven.lines().map(verify));
    let count = |verdict| proven.iter().filter(|it| it.contains(verdict)).count();
    assert_eq!([count("valid: saved"), count("valid: refused")], [2, 1], "{proven:?}");
}
