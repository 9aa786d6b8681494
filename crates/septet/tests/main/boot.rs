//! What a warden finds when its machine starts again.

use crate::{
    deploy::{JOIN, found, init},
    harness::{Machine, Ports, dig, signal, wait_for, wait_for_answer},
};
use nix::sys::signal::Signal;
use std::fs;

#[test]
fn no_incarnation_is_begun_under_a_volume_that_is_mounted_late() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    // Site 1 will run alone, and its answers show that it has found the zone.
    let options = format!("--dir c --sites 4 --serve-stale --port {}", ports.base);
    machine.up(&options).stop(Signal::SIGTERM);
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
        for command in ["site check", "rescue erase --genesis c/genesis.json --for-good"] {
            machine.fail(&format!("{command} --dir c/site-1"), "no volume is mounted");
        }
        let pid = warden.pid();
        machine.shell(&format!("nsenter -t {pid} -U -m --wd --preserve-credentials {mount}"));
        answers();
        warden.stop(Signal::SIGTERM);
        assert!(!has_begun());
        let withdraw = "rescue withdraw --dir c/site-1 --out testimony --lost 3,4 --for-good";
        machine.fail(withdraw, "no volume is mounted");

        machine.shell(&format!("mv -T {name} c/site-1/{name}"));
        fs::remove_file(machine.path(format!("c/site-1/warden/{name}-is-a-volume"))).unwrap();
    }
}

#[test]
fn no_incarnation_is_begun_under_a_volume_that_drops_out_while_the_site_runs() {
    for name in ["data", "secrets"] {
        let (ports, machine) = (Ports::claim(), Machine::new());
        // Site 1 will run alone, and its answers show that it has found the zone.
        let options = format!("--dir c --sites 4 --serve-stale --port {}", ports.base);
        machine.up(&options).stop(Signal::SIGTERM);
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
fn a_volume_that_is_mounted_under_a_running_warden_is_noted() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    machine.up(&format!("--dir c --sites 4 --port {}", ports.base)).stop(Signal::SIGTERM);
    let run = "site run --dir c/site-1 --stopped";
    let warden = machine.spawn_under("unshare --map-root-user --mount", run);
    wait_for("the warden", || warden.stderr().contains("the warden has started").then_some(()));
    let mount = "mount --bind c/site-1/data c/site-1/data";
    machine
        .shell(&format!("nsenter -t {} -U -m --wd --preserve-credentials {mount}", warden.pid()));
    machine.succeed("site start 1 --dir c");
    assert!(machine.path("c/site-1/warden/data-is-a-volume").exists());
}

#[test]
fn an_address_that_is_taken_off_the_machine_silences_no_other() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let (options, port) = (format!("--dir c --sites 4 --port {}", ports.base), ports.base + 1);
    machine.up(&options).stop(Signal::SIGTERM);
    let more = format!(r#", "192.0.2.1:{port}", "[2001:db8::1]:{port}"]"#);
    let (dns, http) =
        (format!("/^dns_listen/s/]$/{more}/"), "/^http_listen/s/127.0.0.1/192.0.2.1/");
    machine.shell(&format!("sed -i '{dns}; {http}' c/site-1/site.toml"));
    let addresses = |verb| {
        format!("ip addr {verb} 192.0.2.1/32 dev lo; ip addr {verb} 2001:db8::1/128 dev lo nodad")
    };
    let script = format!("ip link set lo up; {}; exec \"$@\"", addresses("add"));
    machine.write("network.sh", &script);
    let network = "unshare --map-root-user --net sh -e network.sh";
    let first = machine.spawn_under(network, "site run --dir c/site-2");
    wait_for("the network", || first.stderr().contains("the warden has started").then_some(()));
    let inside = format!("nsenter -t {} -U -n --preserve-credentials", first.pid());
    let run = |site| machine.spawn_under(&inside, &format!("site run --dir c/site-{site}"));
    let (mut warden, _others) = (run(1), [3, 4].map(run));
    let last_good = || machine.read("c/site-1/warden/last-good-settings");
    wait_for("the new settings", || last_good().contains("192.0.2.1").then_some(()));
    let assert_answers = |host| {
        let dig = format!("{inside} dig @{host} -p {port} +time=10 quill. SOA");
        assert!(machine.shell(&dig).contains("status: "));
    };

    machine.shell(&format!("{inside} sh -ec '{}'", addresses("del")));
    machine.shell("sed -i 's/^serve_stale = .*/serve_stale = true/' c/site-1/site.toml");
    let mut check = machine.spawn_under(&inside, "site check --dir c/site-1");
    assert!(check.wait().success(), "a site that is drained takes no new settings");
    let recovery = machine.spawn("site recover 1 --dir c");
    let has_failed = || warden.stderr().contains("cannot take the site's port");
    let has_ended = || recovery.stdout().contains("has taken over") || has_failed();
    wait_for("the recovery", || has_ended().then_some(()));
    assert!(!has_failed() && warden.stderr().matches("site.toml has changed").count() == 2);
    assert_answers("127.0.0.1");

    warden.stop(Signal::SIGTERM);
    let warden = run(1);
    wait_for("the restart", || warden.stderr().contains("the warden has started").then_some(()));
    assert_answers("127.0.0.1");
    machine.shell(&format!("{inside} sh -ec '{}'", addresses("add")));
    ["192.0.2.1", "2001:db8::1"].into_iter().for_each(assert_answers);
}

#[test]
fn a_survivor_does_not_listen_where_its_warden_would_have_refused_to() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let mut up = machine.up(&format!("--dir c --sites 4 --port {}", ports.base));
    let is_proven = || machine.path("c/site-1/warden/last-good-settings").exists();
    wait_for("settings that have worked", || is_proven().then_some(()));
    up.stop(Signal::SIGTERM);
    let (right, wrong) = (ports.base + 1, ports.base + 99);
    machine.shell(&format!("sed -i '/^dns_listen/s/:{right}/:{wrong}/' c/site-1/site.toml"));
    machine.succeed("rescue withdraw --dir c/site-1 --out testimony --lost 3,4 --for-good");
    machine.shell("sed -i 's/serve_stale = false/serve_stale = true/' c/site-1/site.toml");
    let survivor = machine.spawn("site run --dir c/site-1");
    wait_for("the survivor", || survivor.stderr().contains("only answers queries").then_some(()));
    let printed = dig("127.0.0.1", right, "quill. DNSKEY");
    assert!(printed.contains("status: NOERROR") && printed.contains("ANSWER: 1,"), "{printed}");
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
    // It votes only once a quorum has answered. These two can seal nothing without it.
    let _others = [&sites[1], &sites[2]].map(|other| {
        other.succeed(&format!("{JOIN} --owners owners.txt"));
        other.spawn("site run --dir site")
    });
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
