//! What `site init` makes of a timekeeper, and of the settings of a machine that it replaces.

use crate::harness::{Machine, Ports, dig, wait_for};
use septet_warden::Config;

fn init(machine: &Machine, options: &str) -> (bool, String) {
    let init = "site init 1 --administrator dee.administrator --no-witness";
    let mut init = machine.spawn(&format!("{init} {options}"));
    (init.wait().success(), init.stderr())
}

#[test]
fn a_timekeeper_on_the_same_machine_is_refused_and_each_way_is_named() {
    let machine = Machine::new();
    machine.succeed("operator keygen dee --administrator");
    for (timekeeper, why) in [
        ("127.0.0.1:123", "paused with it"),
        ("[::ffff:127.0.0.1]:123", "paused with it"),
        ("0.0.0.0:123", "one server"),
    ] {
        let (is_made, said) =
            init(&machine, &format!("--dir a --host 192.0.2.1 --timekeeper {timekeeper}"));
        assert!(!is_made && said.contains(why), "{said}");
    }
    let (is_made, said) = init(&machine, "--dir a --host 192.0.2.1 --never-paused");
    assert!(is_made && said.contains("counts on never being paused"), "{said}");
}

#[test]
fn a_new_machine_keeps_the_old_ones_settings_and_names_those_that_it_does_not() {
    let machine = Machine::new();
    machine.succeed("operator keygen dee --administrator");
    let silent = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let timekeeper = silent.local_addr().unwrap();
    machine.write(
        "old.toml",
        &format!(
            "format = 1
id = 1
dns_listen = ['192.0.2.1:53', '127.0.0.53:53', '192.0.2.53:53']
http_listen = '192.0.2.1:5380'
peer_listen = '192.0.2.1'
timekeeper = '{timekeeper}'
never_paused = true
stop_first = true
dns = {{ nsid = 'kept' }}
mirrors = {{ listen = '192.0.2.1:5330' }}"
        ),
    );
    let (is_made, said) = init(&machine, "--dir a --host 127.0.0.1 --settings old.toml");
    for part in ["never_paused = true", "192.0.2.53:53", "127.0.0.1:5330", "does not reply"] {
        assert!(is_made && said.contains(part), "{part}: {said}");
    }
    let config = Config::read(&machine.path("a/site.toml")).unwrap();
    let timekeeper = septet_server::outside::NamedClock::Server(timekeeper);
    assert_eq!((config.timekeeper, config.never_paused), (Some(timekeeper), None));
    assert_eq!((config.stop_first, config.dns.nsid.as_deref()), (true, Some("kept")));
    assert_eq!(config.dns_listen, ["127.0.0.1:53", "127.0.0.53:53"].map(|it| it.parse().unwrap()));
}

/// Site 1 was killed as a recovery began, and site 2 has lost its identity.
#[test]
fn new_settings_are_not_blamed_for_a_folder_that_cannot_run() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let mut up = machine.up(&format!("--dir c --sites 4 --port {} --refresh off", ports.base));
    let is_proven =
        |site| machine.path(format!("c/site-{site}/warden/last-good-settings")).exists();
    wait_for("their last good settings", || (is_proven(1) && is_proven(2)).then_some(()));
    up.stop(nix::sys::signal::SIGTERM);
    let _sound = [3, 4].map(|site| machine.spawn(&format!("site run --dir c/site-{site}")));
    let harms = [(1, "mkdir -m 700 secrets/2 data/2"), (2, "rm secrets/1/identity")];
    let wardens = harms.map(|(site, harm)| {
        machine.shell(&format!("cd c/site-{site}; {harm}"));
        let folder = septet_warden::Folder::new(machine.path(format!("c/site-{site}")));
        let mut config = Config::load(&folder).unwrap();
        config.dns.nsid = Some("renamed".into());
        config.save(&folder).unwrap();
        (site, machine.spawn(&format!("site run --dir c/site-{site}")))
    });
    for (site, warden) in &wardens {
        wait_for("a successor on the new settings", || {
            let log = warden.stderr();
            assert!(!log.contains("settings-rejected"), "{log}");
            let reply = dig("127.0.0.1", ports.base + site, "+nsid quill. SOA");
            (log.contains("recovery: handed over") && reply.contains("renamed")).then_some(())
        });
    }
}
