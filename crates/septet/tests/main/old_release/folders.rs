//! Sites' folders of commit 9c93cd50, however they were left.

use super::{
    PORT, approve, assert_no_folder_was_rejected, content, raise_level, register, resume, status,
    take_ports, unpack,
};
use crate::harness::{Machine, wait_for, wait_for_answer};
use nix::sys::signal::Signal;

/// The zone has all of the first export, and the names that had been acknowledged in `fixture`.
fn assert_whole(machine: &Machine, fixture: &str) {
    let zone = content(&machine.succeed("export --cluster c/cluster.json --owners owners"));
    assert!(zone.is_superset(&content(&machine.read("exports/odd.zone"))));
    assert!(
        content(&machine.read("owners")).is_superset(&content(&machine.read("exports/odd.owners")))
    );
    for name in machine.read(&format!("{fixture}.saved")).lines() {
        assert!(zone.contains(&format!("{name} 60 IN NS ns.example.net.")), "{name} is lost");
    }
}

/// The sites raise the level, take updates, start again and recover.
fn upgrade(fixture: &str, incarnation_of_site_1: u64) {
    let (_ports, machine) = (take_ports(), unpack(fixture));
    let mut up = resume(&machine);
    assert_whole(&machine, fixture);
    register(&machine, "before.quill.");
    assert_no_folder_was_rejected(&machine, &[incarnation_of_site_1, 2, 1, 1]);

    machine.fail("operator propose --genesis c/genesis.json raise-level 11", "level 11");
    raise_level(&machine);
    up.stop(Signal::SIGTERM);
    let _up = resume(&machine);
    machine.succeed("site recover 3 --dir c --cold");
    register(&machine, "after.quill.");
    assert_whole(&machine, fixture);
}

#[test]
fn sites_that_were_stopped_go_on() {
    upgrade("stopped", 1);
}

#[test]
fn sites_that_were_killed_under_load_have_every_saved_update() {
    upgrade("killed", 1);
}

#[test]
fn a_recovery_that_the_old_release_began_is_finished() {
    upgrade("recovering", 2);
}

/// The later steps wait for days, and do not depend on who founded the cluster.
#[test]
fn an_old_cluster_makes_a_key_of_algorithm_13_and_signs_all_with_both() {
    let (_ports, machine) = (take_ports(), unpack("stopped"));
    let _up = resume(&machine);
    let roll = "operator propose --genesis c/genesis.json roll-key --algorithm 13 --out roll.json";
    machine.succeed(roll);
    approve(&machine, "roll.json");
    machine.succeed("operator submit roll.json --genesis c/genesis.json --cluster c/cluster.json");
    let zone = wait_for("the new DNSKEY", || {
        Some(machine.succeed("export --cluster c/cluster.json"))
            .filter(|it| it.contains("257 3 13"))
    });
    let records = Vec::from_iter(zone.lines().map(|line| Vec::from_iter(line.split_whitespace())));
    let with = |rtype, algorithm| {
        records.iter().filter(move |it| it.len() > 6 && (it[3], it[5]) == (rtype, algorithm))
    };
    assert_eq!(with("RRSIG", "13").count(), with("RRSIG", "15").count());
    // This zone has odd records that no stock checker loads, so a validator is asked instead.
    let key = with("DNSKEY", "3").find(|it| it[6] == "13").unwrap()[7];
    let anchor = format!("trust-anchors {{ quill. static-key 257 3 13 \"{key}\"; }};\n");
    std::fs::write(machine.path("anchor"), anchor).unwrap();
    for name in ["ink.quill.", "no-such-name.quill."] {
        let delv = format!("delv @127.0.0.1 -p {} -a anchor +root=quill. {name} DS", PORT + 1);
        assert!(machine.shell(&delv).contains("fully validated"), "{name}");
    }
    assert_whole(&machine, "stopped");
}

#[test]
fn a_guards_state_still_shows_a_rollback() {
    let (_ports, machine) = (take_ports(), unpack("stopped"));
    let _up = resume(&machine);
    let guard = format!("guard --cluster c/cluster.json --listen 127.0.0.1:{PORT}");
    let _guard = machine.spawn(&format!("{guard} --state-dir guard-at-stop"));
    wait_for_answer("127.0.0.1", PORT, "ink.quill. DS", "ABABABAB");
    assert!(status(&machine, "--state-dir guard-at-stop")["rollback"].is_null());
    assert!(!status(&machine, "--state-dir guard-at-end")["rollback"].is_null());
}

#[test]
fn a_rescue_that_the_old_release_began_goes_on() {
    let (_ports, machine) = (take_ports(), unpack("withdrawn"));
    let settled = machine.succeed(
        "rescue settle --dir c/site-2 --honest 1,2 --not-restored 1,2 \
 c/testimony-1 c/testimony-2",
    );
    assert!(settled.contains(machine.read("c/settled.txt").lines().last().unwrap()), "{settled}");
    machine.succeed("rescue propose-renewal --dir c/site-1 --signers 1,2 --out renewal.json");
    approve(&machine, "renewal.json");
    let renew = |site| machine.spawn(&format!("rescue renew --dir c/site-{site} renewal.json"));
    for mut signer in [1, 2].map(renew) {
        assert!(signer.wait().success());
    }
}
