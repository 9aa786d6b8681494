//! What commit 82180db4 has stored. `fixtures/82180db4/README.md` describes the files.

use super::{
    PORT, assert_no_folder_was_rejected, exported, resume,
    second_release::{kept, restore_and_verify, settle, unpack_cluster, upgrade},
    status, take_ports, unpack_archive, unpack_of,
};
use crate::harness::{Machine, wait_for_answer};
use std::collections::BTreeSet;

fn unpack(name: &str) -> Machine {
    unpack_cluster("82180db4", name)
}

/// The sites still list, first, the changes that they listed then.
fn assert_history_is_kept(machine: &Machine, name: &str) {
    let then = machine.read("exports/changes");
    let now = machine.succeed(&format!("log {name} --cluster c/cluster.json --json"));
    assert!(then.contains("r1") && now.starts_with(&then), "{now}");
}

#[test]
fn sites_that_were_killed_have_the_updates_beyond_their_last_seal() {
    let (_ports, machine) = (take_ports(), unpack("killed"));
    upgrade(&machine, "killed", &[1, 2, 1, 1], kept(&machine));
}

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
fn a_cluster_that_was_upgraded_from_0_2_0_goes_on() {
    let (_ports, machine) = (take_ports(), unpack("raised"));
    upgrade(&machine, "raised", &[1, 2, 1, 1], BTreeSet::new());
}

#[test]
fn packed_segments_and_the_archive_of_changes_open_whole() {
    let _ports = take_ports();
    let machine = unpack_archive("82180db4/segmented.tar.xz", "segmented", "");
    let lines = upgrade(&machine, "segmented", &[1, 2, 1, 1], BTreeSet::new());
    let bulk = lines.iter().filter(|line| line.starts_with("big") && line.contains(" NS "));
    assert_eq!(bulk.count(), 8_999 * 40 - 1_500);
    let _up = resume(&machine);
    assert_history_is_kept(&machine, "big100.quill.");
}

#[test]
fn stopped_sites_go_on_with_their_history_and_their_guard() {
    let members = "stopped exports guard-at-stop";
    let (_ports, machine) = (take_ports(), unpack_of("82180db4", "stopped", members));
    let _up = resume(&machine);
    assert_no_folder_was_rejected(&machine, &[1, 2, 1, 1]);
    assert_eq!(exported(&machine, "c"), kept(&machine));
    assert_history_is_kept(&machine, "");

    let guard = format!("guard --cluster c/cluster.json --listen 127.0.0.1:{PORT}");
    let _guard = machine.spawn(&format!("{guard} --state-dir guard-at-stop"));
    wait_for_answer("127.0.0.1", PORT, "ink.quill. DS", "ABABABAB");
    assert!(status(&machine, "--state-dir guard-at-stop")["rollback"].is_null());
}

#[test]
fn a_rescue_that_was_begun_goes_on() {
    settle(&unpack("withdrawn"));
}

#[test]
fn its_export_is_restored_whole_and_its_receipts_hold() {
    restore_and_verify(&unpack("stopped"));
}
