//! What a warden finds when its machine starts again.

use crate::{
    deploy::{JOIN, found, init},
    harness::{Machine, Ports, signal, wait_for, wait_for_answer},
};
use nix::sys::signal::Signal;
use std::fs;

#[test]
fn no_incarnation_is_begun_under_a_volume_that_is_mounted_late() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    machine.up(&format!("--dir c --sites 4 --port {}", ports.base)).stop(Signal::SIGTERM);
    let (run, alone) = ("site run --dir c/site-1", "unshare --map-root-user --mount");
    let answers = || wait_for_answer("127.0.0.1", ports.base + 1, "quill. SOA", "status: NOERROR");
    for name in ["data", "secrets"] {
        let mount = format!("mount --bind {name} c/site-1/{name}");
        machine.shell(&format!("mv c/site-1/{name} {name}; mkdir c/site-1/{name}"));
        machine.write("mount.sh", &format!("{mount}; exec \"$@\""));
        let mut warden = machine.spawn_under(&format!("{alone} sh -e mount.sh"), run);
        answers();
        warden.stop(Signal::SIGTERM);

        let mut warden = machine.spawn_under(alone, run);
        let has_begun = || machine.path("c/site-1/secrets/2").exists();
        let waits = || warden.stderr().contains("no volume is mounted");
        wait_for("the warden's decision", || (waits() || has_begun()).then_some(()));
        assert!(!has_begun());
        machine.fail("site check --dir c/site-1", "no volume is mounted");
        let pid = warden.pid();
        machine.shell(&format!("nsenter -t {pid} -U -m --wd --preserve-credentials {mount}"));
        answers();
        warden.stop(Signal::SIGTERM);
        assert!(!has_begun());

        machine.shell(&format!("mv -T {name} c/site-1/{name}"));
        fs::remove_file(machine.path(format!("c/site-1/warden/{name}-is-a-volume"))).unwrap();
    }
}

#[test]
fn no_incarnation_is_begun_under_a_volume_that_drops_out_while_the_site_runs() {
    for name in ["data", "secrets"] {
        let (ports, machine) = (Ports::claim(), Machine::new());
        machine.up(&format!("--dir c --sites 4 --port {}", ports.base)).stop(Signal::SIGTERM);
        let answers =
            || wait_for_answer("127.0.0.1", ports.base + 1, "quill. SOA", "status: NOERROR");
        let mount = format!("mount --bind {name} c/site-1/{name}");
        machine.shell(&format!("mv c/site-1/{name} {name}; mkdir c/site-1/{name}"));
        machine.write("mount.sh", &format!("{mount}; exec \"$@\""));
        let wrappers = "unshare --map-root-user --mount sh -e mount.sh";
        let warden = machine.spawn_under(wrappers, "site run --dir c/site-1");
        answers();

        let inside = format!("nsenter -t {} -U -m --wd --preserve-credentials", warden.pid());
        let replica = wait_for("its process id", || machine.pid_in("c/site-1/replica.pid"));
        signal(replica, Signal::SIGSTOP);
        machine.shell(&format!("{inside} umount -l c/site-1/{name}"));
        signal(replica, Signal::SIGKILL);
        let has_begun = || {
            fs::read_dir(machine.path(format!("c/site-1/{name}")))
                .unwrap()
                .any(|entry| entry.unwrap().file_name().to_string_lossy().parse::<u64>().is_ok())
        };
        let waits = || warden.stderr().contains("no volume is mounted");
        wait_for("the warden's decision", || (waits() || has_begun()).then_some(()));
        assert!(!has_begun());

        machine.shell(&format!("{inside} {mount}"));
        wait_for("a new start", || warden.stderr().contains("mounted again").then_some(()));
        answers();
        assert!(!has_begun());
    }
}

#[test]
fn a_candidate_from_before_the_first_seal_does_not_keep_the_only_process_down() {
    let ports = Ports::claim();
    let sites: Vec<_> = (1..=4).map(|id| init(id, ports.base)).collect();
    found(&sites, &Machine::new());
    let site = &sites[0];
    site.succeed(&format!("{JOIN} --owners owners.txt"));
    site.shell("sed -i 's/stop_first = false/stop_first = true/' site/site.toml");
    // The machine has crashed during its turn.
    site.shell("mkdir site/data/2 site/secrets/2");
    septet_replica::secrets::create(&site.path("site/secrets"), 2).unwrap();
    let _warden = site.spawn("site run --dir site");
    let log = || fs::read_to_string(site.path("site/site.log")).unwrap_or_default();
    wait_for("incarnation 1", || log().contains("voting epoch=0").then_some(()));
    assert!(!log().contains("given up"), "{}", log());
}

#[test]
fn a_candidate_without_the_keys_for_a_ticket_gives_way_to_another() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let options = format!("--dir c --sites 4 --port {} --refresh off", ports.base);
    machine.up(&options).stop(Signal::SIGTERM);
    machine.shell("mkdir c/site-1/data/2 c/site-1/secrets/2");
    septet_replica::secrets::create(&machine.path("c/site-1/secrets"), 2).unwrap();
    fs::remove_file(machine.path("c/site-1/secrets/2/one-time-key-0")).unwrap();
    let _up = machine.up(&options);
    let is_done = || machine.read("c/site-1/site.log").contains("recovery: done");
    wait_for("the recovery", || is_done().then_some(()));
}
