//! A whole cluster is put back to a snapshot.

use crate::harness::{Machine, Ports, Running, dig, wait_for, wait_for_answer};
use nix::sys::signal::Signal;
use serde_json::Value;
use std::fs;

fn status(machine: &Machine, options: &str) -> Value {
    let line = format!("status --cluster c/cluster.json --json {options}");
    serde_json::from_str(&machine.succeed(&line)).unwrap()
}

fn guard(machine: &Machine, port: u16, options: &str) -> Running {
    let line = format!("guard --cluster c/cluster.json --listen 127.0.0.1:{port} --state-dir g");
    let guard = machine.spawn(&format!("{line} {options}"));
    wait_for("the guard", || guard.stdout().starts_with("ready").then_some(()));
    guard
}

#[test]
fn status_and_a_guard_find_a_rollback_even_after_the_cluster_has_grown_past_it() {
    let (machine, ports) = (Machine::new(), Ports::claim());
    let (line, port) =
        (format!("--dir c --sites 4 --refresh off --port {}", ports.base), ports.base + 99);
    let mut up = machine.up(&line);
    status(&machine, "");
    up.stop(Signal::SIGTERM);
    machine.shell("cp -a c snapshot");

    // An ordinary restart is no rollback.
    let mut up = machine.up(&line);
    let added = machine.update("c", "r1", "", "update add lost.quill. 60 NS ns.example.\nsend\n");
    assert_eq!(added.code, Some(0), "{added:?}");
    let mut seeing = guard(&machine, port, "");
    wait_for_answer("127.0.0.1", port, "lost.quill. NS", "ns.example.");
    seeing.stop(Signal::SIGTERM);
    let before = status(&machine, "");
    assert!(before["rollback"].is_null(), "{before}");
    let heights = |status: &Value| {
        let rows = status["replicas"].as_array().unwrap().iter();
        Vec::from_iter(rows.map(|row| row["height"].as_u64()))
    };
    up.stop(Signal::SIGKILL);
    drop(up);
    wait_for("the sites to end", || {
        machine
            .run("status --cluster c/cluster.json", "")
            .stdout
            .contains("No replica answers")
            .then_some(())
    });

    machine.shell("rm -r c; mv snapshot c");
    let _up = machine.up(&line);
    let passed = heights(&before).into_iter().flatten().max().map(|height| height + 20);
    let stranger = wait_for("the cluster to grow past the lost version", || {
        let status = status(&machine, "--state-dir stranger");
        (heights(&status).iter().all(|height| *height > passed) && status["health"] == "ok")
            .then_some(status)
    });
    assert!(stranger["rollback"].is_null());

    let found = machine.run("status --cluster c/cluster.json", "");
    assert!(found.code == Some(2) && found.stdout.contains("ROLLED BACK"), "{found:?}");
    let lost = status(&machine, "--accept-rollback 1")["rollback"]["lost_height"].take();
    assert!(found.stdout.contains(&format!("--accept-rollback {lost}.")));
    assert!(status(&machine, &format!("--accept-rollback {lost}"))["rollback"].is_null());
    assert!(status(&machine, "")["rollback"].is_null());

    let mut refusing = guard(&machine, port, "");
    assert!(dig("127.0.0.1", port, "lost.quill. NS").contains("the cluster was rolled back"));
    let lost = wait_for("the guard's report", || {
        Some(refusing.stderr().split_once("--accept-rollback ")?.1.split_once('.')?.0.to_owned())
    });
    refusing.stop(Signal::SIGKILL);
    let _accepting = guard(&machine, port, &format!("--accept-rollback {lost}"));
    wait_for_answer("127.0.0.1", port, "lost.quill. NS", "NXDOMAIN");

    let unwritable = status(&machine, "--state-dir c/cluster.json");
    assert!(unwritable["advice"][0].as_str().unwrap().contains("could be missed"), "{unwritable}");
    let file = fs::read_dir(machine.path("state")).unwrap().next().unwrap().unwrap().path();
    let file = file.with_extension("seal");
    let mut bytes = fs::read(&file).unwrap();
    bytes[40] ^= 1;
    fs::write(&file, bytes).unwrap();
    let damaged = status(&machine, "");
    let advice = damaged["advice"][0].as_str().unwrap();
    assert!(damaged["rollback"].is_null() && advice.contains(file.to_str().unwrap()), "{damaged}");
}

/// The restored warden's next candidate has the number of the incarnation that is put back.
#[test]
fn a_warden_erases_nothing_that_is_put_back_while_it_runs() {
    let (machine, ports) = (Machine::new(), Ports::claim());
    let line = format!("--dir c --sites 4 --refresh off --port {}", ports.base);
    machine.up(&line).stop(Signal::SIGTERM);
    machine.shell("cp -a c snapshot");
    let mut up = machine.up(&line);
    (1..=4).for_each(|site| drop(machine.succeed(&format!("site recover {site} --dir c"))));
    let add = |name: &str| {
        let script = format!("update add {name}.quill. 60 NS ns.example.\nsend\n");
        (machine.update("c", "r1", "", &script).code == Some(0)).then_some(())
    };
    add("kept").unwrap();
    up.stop(Signal::SIGTERM);
    machine.shell("mv c earlier; mv snapshot c");

    let _up = machine.up(&line);
    let put_back = |part: &str| {
        for site in 1..=4 {
            let path = format!("site-{site}/{part}");
            machine.succeed(&format!("site stop {site} --dir c"));
            machine.shell(&format!("mv c/{path} {part}-{site}; mv earlier/{path} c/{path}"));
        }
        (1..=4).for_each(|site| drop(machine.succeed(&format!("site start {site} --dir c"))));
    };
    put_back("secrets");
    for site in 1..=4 {
        let log = || machine.read(&format!("c/site-{site}/site.log"));
        wait_for("a failure", || log().contains("stamp is missing").then_some(()));
    }
    put_back("data");
    assert!((1..=4).all(|site| machine.path(format!("c/site-{site}/secrets/2/identity")).exists()));
    // The witnesses came with the snapshot, so this is the last step of docs/runbooks/rollback.md.
    for site in 1..=4 {
        let log = || machine.read(&format!("c/site-{site}/site.log"));
        wait_for("an empty witness", || log().contains("witness shows no record").then_some(()));
        machine.succeed(&format!("site confirm-disk {site} --dir c"));
    }
    wait_for("an update to be saved", || add("after"));
    wait_for_answer("127.0.0.1", ports.base + 1, "kept.quill. NS", "ns.example.");
}
