//! Files that are kept apart from the sites.

use super::{content, unpack, unpack_of};
use crate::harness::{Machine, Ports};
use septet_ledger::{Cluster, Roster, operators::Mandate};
use septet_warden::files;

#[test]
fn receipts_still_prove_their_outcomes() {
    let machine = unpack("stopped");
    let receipts = machine.shell("ls receipts/*");
    let proven = machine.succeed(&format!("receipt verify --cluster c/cluster.json {receipts}"));
    assert!(proven.contains("valid: saved") && proven.contains("add new.quill."), "{proven}");
    assert!(proven.contains("valid: refused") && proven.contains("delete ink.quill."), "{proven}");
}

#[test]
fn proposals_keep_their_approvals() {
    assert_approved(&unpack("stopped"), "proposals/*");
    assert_approved(&unpack_of("304cc859", "stopped", "stopped unsubmitted"), "unsubmitted/*");
    assert_approved(&unpack_of("82180db4", "stopped", "stopped unsubmitted"), "unsubmitted/*");
}

fn assert_approved(machine: &Machine, proposals: &str) {
    let genesis = files::read_genesis(&machine.path("c/genesis.json")).unwrap();
    let (roster, cluster) = (Roster::at_genesis(&genesis), Cluster::new(genesis).unwrap());
    for file in machine.shell(&format!("ls {proposals}")).lines() {
        let mandate: Mandate = files::read_json(&machine.path(file)).unwrap();
        assert_eq!(mandate.check_approvals(&cluster, &roster), Ok(()), "{file}");
    }
}

fn restore(export: &str) {
    let (machine, ports) = (unpack("stopped"), Ports::claim());
    let [zone, owners] = ["zone", "owners"].map(|kind| format!("exports/{export}.{kind}"));
    let _up = machine
        .up(&format!("--dir new --sites 4 --zone {zone} --owners {owners} --port {}", ports.base));
    let restored = machine.succeed("export --cluster new/cluster.json --owners owners");
    let [restored, kept] = [restored, machine.read(&zone)].map(|zone| content(&zone));
    let is_of_the_key = |line: &&String| line.contains("DNSKEY ") || line.contains(" CDS ");
    assert_eq!(restored.symmetric_difference(&kept).find(|line| !is_of_the_key(line)), None);
    assert!(content(&machine.read("owners")).is_superset(&content(&machine.read(&owners))));
}

#[test]
fn an_export_is_restored_whole() {
    restore("plain");
}

#[test]
fn it_founds_more_than_a_trial_unless_it_was_sorted() {
    let machine = unpack("stopped");
    let genesis = machine.json("c/genesis.json");
    for (mut card, id) in genesis["sites"].as_array().unwrap().iter().cloned().zip(1..) {
        card["host"] = format!("192.0.2.{id}").into();
        machine.write(&format!("card-{id}.json"), &card.to_string());
    }
    let files = machine.shell(
        "sort exports/plain.zone > sorted; \
         echo --cards card-* --registrars c/registrars/*.key --operators c/operators/*.operator",
    );
    let line = format!("genesis --origin quill. --owners exports/plain.owners {}", files.trim());
    machine.fail(&format!("{line} --zone sorted"), "does not prove that it is whole");
    machine.succeed(&format!("{line} --zone exports/plain.zone"));
}

#[test]
fn so_is_one_with_records_that_could_no_longer_be_ordered() {
    restore("odd");
}
