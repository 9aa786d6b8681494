//! Runs the commands of docs/deploy.md as they stand.

use crate::{
    deploy::ZONE,
    harness::{Machine, dig, repository, wait_for_answer},
    hosts::{SERVICE_UID, boot_all, build_package, follow_guide, run_again_in_namespaces},
};
use std::{env, fs};

const NET_BIND_SERVICE_ONLY: &str = "CapEff:\t0000000000000400";

#[test]
fn an_upgrade_of_the_package_leaves_a_sites_folder_as_it_is() {
    let machine = Machine::new();
    let script = std::fs::read_to_string(repository().join("packaging/debian/postinst")).unwrap();
    let stand_ins = "id() { echo 1; }; systemctl() { :; }; install() { echo \"$@\"; }\n";
    machine.write("postinst", &(stand_ins.to_owned() + &script.replace("/var/lib/", "./")));
    let made = machine.shell("mkdir septet; touch septet/site.toml; sh postinst configure 0.1.0");
    assert_eq!(made, "-d -o septet -g 1 -m 700 ./septet-mirror\n");
}

#[test]
fn the_package_has_the_units_alerts_manuals_completions_and_licences() {
    let machine = Machine::new();
    machine.shell(&format!(
        "dpkg-deb --raw-extract {} .; gunzip -r usr/share/man",
        build_package(&machine)
    ));
    for (path, text) in [
        ("DEBIAN/control", "libc6"),
        ("etc/needrestart/conf.d/septet.conf", "override_rc"),
        ("usr/lib/systemd/system/septet-mirror.service", "ExecStart=septet mirror run"),
        ("usr/share/septet/alerts.yml", "SeptetSiteNotRecovered"),
        ("usr/share/man/man1/septet-site-join.1", "founding.tar"),
        ("usr/share/bash-completion/completions/septet", "--bundle"),
        ("usr/share/man/man1/septet-lab-demo.1", "Unbound"),
        ("usr/share/doc/septet/journal/README.md", "decision"),
        ("usr/share/doc/septet/crates/check/promise-list.md", "saved"),
        ("usr/share/doc/septet/README.md", "(`LICENSE-MIT` in the source)"),
        ("usr/share/doc/septet/copyright", "curve25519-dalek"),
    ] {
        assert!(machine.read(path).contains(text), "{path}");
    }
    assert!(machine.shell("usr/bin/septet-lab --help").contains("bench"));
}

#[test]
fn seven_empty_machines_come_to_a_ds_record_and_are_upgraded() {
    if env::var_os(SERVICE_UID).is_none() {
        return run_again_in_namespaces();
    }
    let hosts = boot_all(7);
    follow_guide(&hosts, ZONE);

    let [sites @ .., _, _, _, _, _, founder, resolver] = &hosts[..] else { unreachable!() };
    let ds = founder.home.read("quill.ds");
    let digest = ds.split_whitespace().last().unwrap().to_uppercase();
    for site in sites {
        assert!(dig(&site.address(), 53, "+nosplit quill. CDS").contains(&digest), "{ds}");
        wait_for_answer(&site.address(), 53, "acme.quill. NS", "ns.example.net.");
        let replica = "/proc/$(cat /var/lib/septet/replica.pid)";
        let about = site.run(&format!("cmp {replica}/exe septet-new; cat {replica}/status"));
        let uid = format!("Uid:\t{}\t", env::var(SERVICE_UID).unwrap());
        assert!(about.contains(&uid) && about.contains(NET_BIND_SERVICE_ONLY), "{about}");
    }
    assert!(resolver.run("dig @127.0.0.7 acme.quill. NS").contains("ns.example.net."));

    // Advice in messages and in the manual gives these commands without --dir.
    let checked = sites[0].run("septet site confirm-disk 1; septet site check 2>&1");
    let is_run_by_root = env::var(SERVICE_UID).unwrap() == "0";
    assert_eq!(checked.contains("other than root"), is_run_by_root, "{checked}");
    let refused = founder.run("septet export --cluster cluster.json 2>&1 || true");
    assert!(refused.contains("export_to"), "{refused}");
}

/// What `systemd-analyze verify` says of a shipped `unit`. At the level `debug` it lists all settings.
fn analysis(unit: &str, log_level: &str) -> String {
    let text = fs::read_to_string(repository().join("deploy").join(unit)).unwrap();
    let here = |line: &str| match line.starts_with("Exec") {
        true => line.replacen("septet", env!("CARGO_BIN_EXE_septet"), 1),
        false => line.into(),
    };
    let machine = Machine::new();
    machine.write(unit, &String::from_iter(text.split_inclusive('\n').map(here)));
    machine.shell(&format!("SYSTEMD_LOG_LEVEL={log_level} systemd-analyze verify ./{unit} 2>&1"))
}

#[test]
fn systemd_accepts_the_units() {
    for unit in
        ["septet.service", "septet-follow.service", "septet-guard.service", "septet-mirror.service"]
    {
        let complaints = analysis(unit, "info");
        assert!(!complaints.contains(unit), "{complaints}");
    }
}

/// Bug 698. Only the warden can do without a volume, and follow one that returns.
#[test]
fn systemd_neither_requires_nor_binds_a_volume_of_the_site() {
    let settings = analysis("septet.service", "debug");
    let uses = Vec::from_iter(settings.lines().filter(|it| it.contains("/var/lib/septet")));
    assert!(matches!(uses[..], [only] if only.contains("site run --dir")), "{uses:?}");
    assert!(settings.lines().any(|it| it.trim() == "ReadWritePaths: /var/lib"));
}
