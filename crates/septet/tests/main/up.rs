//! `septet up`, and the commands that it suggests.

use crate::harness::{Machine, Ports, descendants, dig, parent, signal, wait_until_dead};
use nix::sys::signal::Signal;
use serde_json::Value;
use std::{
    net::{TcpListener, UdpSocket},
    process::Command,
};

const ADD_INK: &str = "update add ink.quill. 3600 NS ns.ink.example.\nsend\n";

#[test]
fn seven_sites_serve_the_sample_and_resume_with_what_was_saved() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let mut up = machine.up(&format!("--dir c --port {} --refresh 10m", ports.base));
    let cluster = machine.json("c/cluster.json");
    assert_eq!(cluster["origin"], "quill.");
    for (replica, id) in cluster["replicas"].as_array().unwrap().iter().zip(1..) {
        assert_eq!(replica["dns_port"], ports.base + id);
        assert!(dig("127.0.0.1", ports.base + id, "alder.quill. DS").contains("12345 15 2"));
        let path = |field: &str| format!("c/{}", replica[field].as_str().unwrap());
        let replica = machine.pid_in(&path("pid_file")).unwrap();
        assert_eq!(parent(replica).and_then(parent), Some(up.pid()));
        assert!(["data_dir", "secrets_dir"].iter().all(|f| machine.path(path(f)).is_dir()));
    }
    machine.fail("up --dir c", "c is in use");

    let welcome = up.stdout();
    let suggestions: Vec<_> = welcome.lines().filter(|line| line.starts_with("  ")).collect();
    let mut shell = Command::new("sh");
    let tried = shell.arg("-ec").arg(suggestions.join("\n")).current_dir(machine.path("")).output();
    let tried = tried.unwrap();
    assert!(tried.status.success(), "{tried:?}");
    assert!(String::from_utf8_lossy(&tried.stdout).contains("saved: acknowledged"), "{tried:?}");
    machine.succeed("site start 1 --dir c");

    let saved = machine.update("c", "r2", "", ADD_INK);
    assert!(saved.code == Some(0) && saved.stdout.starts_with("saved"), "{saved:?}");
    let status = machine.succeed("status --cluster c/cluster.json --json");
    let status: Value = serde_json::from_str(&status).unwrap();
    assert!(status["serial"].as_u64() > Some(1) && status["key_period"] == 1, "{status}");
    assert_eq!(status["replicas"][6]["incarnation"], 1);

    let family = descendants(up.pid());
    assert_eq!(family.len(), 21);
    assert!(up.stop(Signal::SIGINT).success());
    assert!(family.iter().all(|pid| parent(*pid).is_none()));
    machine.fail("status --cluster c/cluster.json --json", "no replica answers");
    machine.fail("up --dir c --sites 4", "holds a cluster with another");

    let _up = machine.up("--dir c");
    assert_eq!(machine.json("c/cluster.json"), cluster);
    let script = "prereq yxrrset ink.quill. NS\nupdate add ink.quill. 3600 NS b.example.\nsend\n";
    let saved = machine.update("c", "r2", "", script);
    assert_eq!(saved.code, Some(0), "{saved:?}");
    let zone = machine.succeed("export --cluster c/cluster.json --owners owners");
    assert!(zone.contains("ns.ink.example."));
    let owners = machine.read("owners");
    assert!(["ink.quill. r2", "alder.quill. r1"].iter().all(|it| owners.contains(it)), "{owners}");
}

#[test]
fn nothing_outlives_a_killed_up_and_it_resumes_on_other_ports() {
    let (ports, other_ports, machine) = (Ports::claim(), Ports::claim(), Machine::new());
    let mut up = machine.up(&format!("--dir c --sites 4 --port {}", ports.base));
    let family = descendants(up.pid());
    let replica = |id| machine.pid_in(&format!("c/site-{id}/replica.pid")).unwrap();
    signal(replica(1), Signal::SIGSTOP);
    signal(parent(replica(2)).unwrap(), Signal::SIGSTOP);
    up.stop(Signal::SIGKILL);

    let _up = machine.up(&format!("--dir c --port {}", other_ports.base));
    wait_until_dead(&family);
    assert_eq!(machine.json("c/cluster.json")["replicas"][0]["dns_port"], other_ports.base + 1);
    assert_eq!(machine.update("c", "r1", "", ADD_INK).code, Some(0));
}

#[test]
fn update_says_saved_refused_or_unknown_by_its_exit_status() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    machine.write("owners", "birch.quill. acme\n");
    let _up = machine.up(&format!("--dir c --sites 4 --owners owners --port {}", ports.base));
    let change_birch = "update add birch.quill. 3600 NS ns.acme.example.\nsend\n";
    assert_eq!(machine.update("c", "acme", "", change_birch).code, Some(0));
    assert_eq!(machine.update("c", "acme", "", "update frob\n").code, Some(1));
    assert_eq!(machine.update("c", "acme", "--frob", change_birch).code, Some(1));

    let mixed = machine.update("c", "r1", "", &format!("{change_birch}{ADD_INK}"));
    assert_eq!(mixed.code, Some(1), "{mixed:?}");
    assert!(mixed.stdout.contains("1 of 2 refused") && mixed.stdout.contains("2 of 2 saved"));

    let parallel =
        machine.update("c", "r1", "--parallel", &format!("\u{feff}{change_birch}{ADD_INK}"));
    assert_eq!(parallel.code, Some(1), "{parallel:?}");
    assert!(parallel.stderr.contains("1 saved, 1 refused, 0 unknown, 0 not sent"), "{parallel:?}");
    for (options, sent) in [("", 0), ("--parallel", 0), ("--stream", 1)] {
        let mistaken = machine.update("c", "r1", options, &format!("{ADD_INK}frob\n{ADD_INK}"));
        assert_eq!((mistaken.code, mistaken.stdout.lines().count()), (Some(1), sent), "{options}");
    }

    machine.succeed("site stop 1 --dir c");
    machine.succeed("site stop 2 --dir c");
    let unknown = machine.update("c", "acme", "--timeout 1s", &change_birch.repeat(2));
    assert_eq!(unknown.code, Some(2), "{unknown:?}");
    assert_eq!(unknown.stdout.lines().count(), 1, "{unknown:?}");
}

#[test]
fn a_taken_port_is_named_before_anything_is_made() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let up = format!("up --dir c --port {}", ports.base);
    let _peer = TcpListener::bind(("127.0.0.1", ports.base + 47)).unwrap();
    machine.fail(&up, &format!("TCP 127.0.0.1:{}", ports.base + 47));
    let _dns = UdpSocket::bind(("127.0.0.1", ports.base + 3)).unwrap();
    machine.fail(&up, &format!("UDP 127.0.0.1:{}", ports.base + 3));
    assert_eq!(machine.path("c").read_dir().unwrap().count(), 0);
}

#[test]
fn a_set_up_that_broke_off_starts_afresh_and_spares_what_it_did_not_make() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let options = format!("--dir c --port {}", ports.base);
    machine.write("c/notes", "mine");
    machine.write("c/site-9/notes", "mine");
    machine.fail(&format!("up {options}"), "c/site-9 was not made by `septet up`");
    assert_eq!(machine.read("c/site-9/notes"), "mine");
    std::fs::remove_dir_all(machine.path("c/site-9")).unwrap();

    // The lifetime is checked only after the sites have made their keys.
    machine.fail(&format!("up {options} --signature-lifetime 1s"), "signature lifetime");
    assert!(machine.path("c/site-7/card.json").exists());
    let _up = machine.up(&format!("{options} --sites 4"));
    assert!(!machine.path("c/site-7").exists());
    assert_eq!(machine.read("c/notes"), "mine");
}
