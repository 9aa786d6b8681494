//! What earlier releases have stored opens whole, and what their clients send is still answered.
//!
//! The README of each folder in `fixtures/` describes its files.

mod exchanges;
mod files;
mod first_release;
mod folders;
mod second_release;
mod third_release;

use crate::harness::{Machine, Running, repository, wait_for};
use septet_ledger::Level;
use serde_json::Value;
use std::{
    collections::BTreeSet,
    fs::{self, File},
    os::unix::fs::MetadataExt,
};

/// Site i serves DNS on this port + i.
const PORT: u16 = 5700;

/// A machine with all the fixtures, and the cluster's folder `name` as `c`.
fn unpack(name: &str) -> Machine {
    unpack_of("9c93cd50", name, "")
}

/// The same for another commit. If `members` are named, it has only those.
fn unpack_of(commit: &str, name: &str, members: &str) -> Machine {
    unpack_archive(&format!("{commit}/stored.tar.xz"), name, members)
}

fn unpack_archive(archive: &str, name: &str, members: &str) -> Machine {
    let archive = repository().join("fixtures").join(archive);
    let machine = Machine::new();
    machine.shell(&format!("tar -xf '{}' {members}; mv {name} c", archive.display()));
    machine
}

/// The genesis file fixes the ports, so the tests that run its sites in one network take turns.
fn take_ports() -> File {
    // Ports belong to the network namespace, so this does not follow TMPDIR.
    let network = fs::metadata("/proc/self/ns/net").unwrap().ino();
    let path = format!("/tmp/septet-ports-{PORT}-{network}.lock");
    let lock = File::open(&path).or_else(|_| File::create(&path)).unwrap();
    lock.lock().unwrap();
    lock
}

/// Runs the sites at today's date, and waits until they have raised the level and renewed the zone's
/// signatures.
fn resume(machine: &Machine) -> Running {
    let up = machine.up("--dir c --refresh off --confirm-date");
    wait_for("the live level, and no other warning than that of a rollover", || {
        let status = status(machine, "");
        eprintln!("advice: {}", status["advice"]);
        let is_settled = status["advice"].as_array()?.iter().all(|it| is_of_rollover(machine, it));
        (is_settled && status["level"] == Level::NEWEST.0).then_some(())
    });
    up
}

/// Only the fixtures that have a rollover may get this advice. Those of commit 9c93cd50 have none.
fn is_of_rollover(machine: &Machine, advice: &Value) -> bool {
    let says = |words| advice.as_str().unwrap().contains(words);
    !machine.path("exports/odd.zone").exists() && (says("retire-key") || says("be given the DS"))
}

fn status(machine: &Machine, options: &str) -> Value {
    let command = format!("status --cluster c/cluster.json --json {options}");
    serde_json::from_str(&machine.succeed(&command)).unwrap()
}

/// Has two of the old operators' keys approve `file`.
fn approve(machine: &Machine, file: &str) {
    for key in machine.shell("ls c/operators/*.secret").lines().take(2) {
        machine.succeed(&format!(
            "operator approve {file} --genesis c/genesis.json --yes --key {key}"
        ));
    }
}

/// What a script for the upgrade to release 0.2.0 runs. It still succeeds.
fn raise_level(machine: &Machine) {
    machine.succeed("operator propose --genesis c/genesis.json raise-level 8");
    approve(machine, "proposal.json");
    machine
        .succeed("operator submit proposal.json --genesis c/genesis.json --cluster c/cluster.json");
}

/// The export of the cluster in `dir`, and its owners file, as one set of lines without the zone's keys.
fn exported(machine: &Machine, dir: &str) -> BTreeSet<String> {
    let zone = machine.succeed(&format!("export --cluster {dir}/cluster.json --owners owners"));
    without_keys(&(zone + &machine.read("owners")))
}

fn without_keys(text: &str) -> BTreeSet<String> {
    let is_of_a_key = |line: &String| line.contains("DNSKEY ") || line.contains(" CDS ");
    content(text).into_iter().filter(|line| !is_of_a_key(line)).collect()
}

/// A site that could not read its folder would have been replaced, or have fetched the zone.
fn assert_no_folder_was_rejected(machine: &Machine, incarnations: &[u64]) {
    let of_sites = || {
        let rows = status(machine, "")["replicas"].as_array().unwrap().clone();
        Vec::from_iter(rows.iter().map(|row| row["incarnation"].as_u64().unwrap_or(0)))
    };
    let found = wait_for("the recovery of site 1 to end", || {
        Some(of_sites()).filter(|it| it[0] >= incarnations[0])
    });
    assert_eq!(found, incarnations);
    let complaints = "grep -E 'damaged|not to be believed|remembers more' c/*/site.log || true";
    assert_eq!(machine.shell(complaints), "");
}

fn register(machine: &Machine, name: &str) {
    let added =
        machine.update("c", "r2", "", &format!("update add {name} 60 NS ns.example.\nsend\n"));
    assert_eq!(added.code, Some(0), "{added:?}");
}

/// The lines of a zone file or an owners file, without those that signing changes.
fn content(text: &str) -> BTreeSet<String> {
    let lines = text.lines().filter(|line| !line.starts_with([';', '#', '$', '_']));
    let lines = lines.map(|line| Vec::from_iter(line.split_whitespace()));
    let is_kept =
        |words: &Vec<&str>| !matches!(words[..], [] | [_, _, _, "RRSIG" | "NSEC3" | "SOA", ..]);
    lines.filter(is_kept).map(|words| words.join(" ")).collect()
}
