//! What commit 9c93cd50 has stored opens whole, and what its clients send is still answered.
//!
//! `fixtures/9c93cd50/README.md` describes the files.

mod exchanges;
mod files;
mod first_release;
mod folders;

use crate::harness::{Machine, Running, repository, wait_for};
use serde_json::Value;
use std::{collections::BTreeSet, fs::File};

/// Site i serves DNS on this port + i.
const PORT: u16 = 5700;

/// A machine with all the fixtures, and the cluster's folder `name` as `c`.
fn unpack(name: &str) -> Machine {
    unpack_of("9c93cd50", name, "")
}

/// The same for another commit. If `members` are named, it has only those.
fn unpack_of(commit: &str, name: &str, members: &str) -> Machine {
    let archive = repository().join(format!("fixtures/{commit}/stored.tar.xz"));
    let machine = Machine::new();
    machine.shell(&format!("tar -xf '{}' {members}; mv {name} c", archive.display()));
    machine
}

/// The genesis file fixes the ports, so the tests that run its sites take turns.
fn take_ports() -> File {
    // Ports belong to the machine, so this does not follow TMPDIR.
    let path = format!("/tmp/septet-ports-{PORT}.lock");
    let lock = File::open(&path).or_else(|_| File::create(&path)).unwrap();
    lock.lock().unwrap();
    lock
}

/// Runs the sites at today's date, and waits until they have renewed the zone's signatures.
fn resume(machine: &Machine) -> Running {
    let up = machine.up("--dir c --refresh off --confirm-date");
    let is_settled = |line: &Value| {
        line.as_str().unwrap().contains("raise-level") || is_of_rollover(machine, line)
    };
    wait_for("no other warning than those of the level and of a rollover", || {
        let status = status(machine, "");
        status["advice"].as_array().unwrap().iter().all(is_settled).then_some(())
    });
    up
}

/// Only the fixtures that have a rollover may get this advice.
fn is_of_rollover(machine: &Machine, advice: &Value) -> bool {
    machine.path("rolling.saved").exists() && advice.as_str().unwrap().contains("retire-key")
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

fn raise_level(machine: &Machine) {
    machine.succeed("operator propose --genesis c/genesis.json raise-level 8");
    approve(machine, "proposal.json");
    machine
        .succeed("operator submit proposal.json --genesis c/genesis.json --cluster c/cluster.json");
    wait_for("the warning to end", || {
        let status = status(machine, "");
        let awaits_parent =
            matches!(&status["advice"].as_array()?[..], [only] if is_of_rollover(machine, only));
        (status["level"] == 8 && (status["health"] == "ok" || awaits_parent)).then_some(())
    });
}

/// The lines of a zone file or an owners file, without those that signing changes.
fn content(text: &str) -> BTreeSet<String> {
    let lines = text.lines().filter(|line| !line.starts_with([';', '#', '$', '_']));
    let lines = lines.map(|line| Vec::from_iter(line.split_whitespace()));
    let is_kept =
        |words: &Vec<&str>| !matches!(words[..], [] | [_, _, _, "RRSIG" | "NSEC3" | "SOA", ..]);
    lines.filter(is_kept).map(|words| words.join(" ")).collect()
}
