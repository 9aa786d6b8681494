//! What release 0.1.0 has stored. `fixtures/b0f4b3d2/README.md` describes the files.

use super::{
    PORT, assert_no_folder_was_rejected, content, exported, resume, status, take_ports, unpack_of,
    without_keys,
};
use crate::harness::{Machine, Ports, wait_for_answer};
use std::collections::BTreeSet;

fn unpack(name: &str) -> Machine {
    unpack_of("b0f4b3d2", name, &format!("{name} {name}.saved exports receipts guard"))
}

fn kept(machine: &Machine) -> BTreeSet<String> {
    without_keys(&machine.shell("cat exports/rolling.zone exports/rolling.owners"))
}

#[test]
fn sites_that_were_killed_in_a_rollover_keep_every_update_hold_and_key() {
    let (_ports, machine) = (take_ports(), unpack("rolling"));
    let _up = resume(&machine);
    assert_no_folder_was_rejected(&machine, &[1, 2, 1, 1]);
    let (mut expected, saved) = (kept(&machine), machine.read("rolling.saved"));
    expected.extend(saved.lines().map(|name| format!("{name} 60 IN NS ns.example.net.")));
    assert_eq!(expected.difference(&exported(&machine, "c")).next(), None);

    machine.succeed("site recover 3 --dir c --cold");
    assert_eq!(expected.difference(&exported(&machine, "c")).next(), None);
    let keys = |zone: String| {
        Vec::from_iter(content(&zone).into_iter().filter(|it| it.contains(" DNSKEY ")))
    };
    let now = keys(machine.succeed("export --cluster c/cluster.json"));
    assert_eq!((now.len(), now), (2, keys(machine.read("exports/rolling.zone"))));

    assert_eq!(machine.update("c", "r1", "", "release held.quill.\nsend\n").code, Some(0));
    let guard =
        format!("guard --cluster c/cluster.json --listen 127.0.0.1:{PORT} --state-dir guard");
    let _guard = machine.spawn(&guard);
    wait_for_answer("127.0.0.1", PORT, "ink.quill. DS", "ABABABAB");
    assert!(status(&machine, "--state-dir guard")["rollback"].is_null());
}

#[test]
fn a_zone_in_segments_opens_whole() {
    let (_ports, machine) = (take_ports(), unpack("segmented"));
    let _up = resume(&machine);
    assert_no_folder_was_rejected(&machine, &[1, 2, 1, 1]);
    let lines = exported(&machine, "c");
    let bulk = lines.iter().filter(|line| line.starts_with("big") && line.contains(" NS "));
    assert_eq!(bulk.count(), 8_999 * 40);
    assert!(lines.contains("new.quill. 60 IN NS ns.example.net."));
}

#[test]
fn its_export_is_restored_whole_and_its_receipt_holds() {
    let (machine, ports) = (unpack("rolling"), Ports::claim());
    let files = "--zone exports/rolling.zone --owners exports/rolling.owners";
    let _up = machine.up(&format!("--dir new --sites 4 {files} --port {}", ports.base));
    assert_eq!(exported(&machine, "new"), kept(&machine));
    let receipt = machine.shell("ls receipts/*");
    let proven = machine.succeed(&format!("receipt verify --cluster c/cluster.json {receipt}"));
    assert!(proven.contains("valid: saved"), "{proven}");
}
