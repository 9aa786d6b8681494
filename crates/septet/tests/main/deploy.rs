//! Founding a cluster, with a folder and a loopback address in place of each machine.

use crate::harness::{Machine, Ports, wait_for, wait_for_answer};
use nix::sys::signal::Signal;
use serde_json::Value;
use std::fs;

pub const ZONE: &str = "\
$ORIGIN quill.
$TTL 3600
@     SOA ns.example.net. hostmaster.example.net. 7 1800 900 604800 900
@     NS  ns.example.net.
oak   NS  ns.example.net.
pine  NS  ns.example.net.
";
const OWNERS: &str = "oak.quill. registry\npine.quill. acme\n";

const FAR_HOST: &str = "192.0.2.4";

const INIT: &str = "--dir site --administrator dee.administrator";
pub const JOIN: &str = "site join --dir site --genesis genesis.json --zone quill.zone";

fn host(id: usize) -> String {
    format!("127.0.7.{id}")
}

/// The only way in which anything passes from one machine to another.
fn send(from: &Machine, name: &str, to: &Machine, new_name: &str) {
    to.write(new_name, &from.read(name));
}

pub fn init(id: usize, port: u16) -> Machine {
    init_at(Machine::new(), id, &host(id), port)
}

fn init_at(site: Machine, id: usize, host: &str, port: u16) -> Machine {
    let ports =
        format!("--dns-port {} --http-port {} --peer-port {}", port + 1, port + 2, port + 3);
    let administrator = Machine::new();
    administrator.succeed("operator keygen dee --administrator");
    send(&administrator, "dee.administrator", &site, "dee.administrator");
    site.succeed(&format!("site init {id} {INIT} --no-witness --host {host} {ports}"));
    site
}

/// Returns the names of the public and of the private file.
fn keygen(registrar: &Machine, name: &str) -> (String, String) {
    let printed = registrar.succeed(&format!("registrar keygen {name}"));
    let file = |ending| printed.split_whitespace().find(|word| word.ends_with(ending)).unwrap();
    (file(".key").into(), file(".private").into())
}

/// The founder's machine with all its files, its command, and the name of acme's private key.
fn founder_of(sites: &[Machine], acme: &Machine) -> (Machine, String, String) {
    let founder = Machine::new();
    let (registry_key, _) = keygen(&founder, "registry");
    let (acme_key, acme_private) = keygen(acme, "acme");
    send(acme, &acme_key, &founder, &acme_key);
    for (site, id) in sites.iter().zip(1..) {
        send(site, "site/card.json", &founder, &format!("card-{id}.json"));
    }
    for name in ["ann", "bo", "cy"] {
        let (operator, file) = (Machine::new(), format!("{name}.operator"));
        operator.succeed(&format!("operator keygen {name}"));
        send(&operator, &file, &founder, &file);
    }
    founder.write("quill.zone", &closed(ZONE));
    founder.write("owners.txt", &closed(OWNERS));
    let genesis = format!(
        "genesis --origin quill. --zone quill.zone --owners owners.txt --site-delay 25ms \
         --cards card-3.json card-1.json card-4.json card-2.json \
         --operators ann.operator bo.operator cy.operator \
         --registrars {registry_key} {acme_key}"
    );
    (founder, genesis, acme_private)
}

fn closed(text: &str) -> String {
    format!("{text}; septet: end of {} lines\n", text.lines().count())
}

/// Steps 2 and 3, after which every site holds the founder's files. Returns what `genesis`
/// printed, and the name of the private key of acme, which owns pine.quill.
pub fn found(sites: &[Machine], acme: &Machine) -> (String, String) {
    let (founder, genesis, acme_private) = founder_of(sites, acme);
    let printed = founder.succeed(&genesis);
    for site in sites {
        for name in ["genesis.json", "quill.zone", "owners.txt"] {
            send(&founder, name, site, name);
        }
    }
    (printed, acme_private)
}

/// Makes `c/site-1` to `c/site-4` without witnesses, and joins them to a cluster that is no trial, although
/// only site 4 is beyond loopback. Returns the command by which acme sends updates.
pub fn join_beyond_loopback(machine: &Machine, port: u16) -> String {
    let host = |id| if id == 4 { FAR_HOST.into() } else { host(id) };
    let apart = || Machine::with_env("SEPTET_ALLOW_TMPFS", "1");
    let sites = Vec::from_iter((1..=4).map(|id| init_at(apart(), id, &host(id), port)));
    let (_, key) = found(&sites, machine);
    for (site, id) in sites.iter().zip(1..) {
        site.succeed(&format!("{JOIN} --owners owners.txt"));
        machine.shell(&format!("mkdir -p c; cp -a {} c/site-{id}", site.path("site").display()));
    }
    for name in ["genesis.json", "quill.zone", "owners.txt"] {
        send(&sites[0], name, machine, name);
    }
    format!("update --cluster cluster.json --key {key}")
}

/// Runs site 4 of that cluster until it is founded, which takes the other three. Needs a network of its own.
pub fn run_far_site_until_founded(machine: &Machine) {
    machine.shell(&format!("ip address add {FAR_HOST} dev lo"));
    let mut warden = machine.spawn("site run --dir c/site-4");
    machine.succeed("cluster-file --genesis genesis.json");
    wait_for("all sites to serve", || {
        let status = machine.run("status --cluster cluster.json --json", "").stdout;
        let status: Value = serde_json::from_str(&status).ok()?;
        (0..4).all(|index| status["replicas"][index]["state"] == "serving").then_some(())
    });
    warden.stop(Signal::SIGTERM);
}

/// Bug 374.
#[test]
fn only_a_trial_is_founded_on_files_that_may_be_cut_at_the_end_of_a_line() {
    let founder_at = |network: &str, has_folders: bool| {
        let machine = || Machine::with_env("SEPTET_ALLOW_TMPFS", "1");
        let sites = (1..=4).map(|id| init_at(machine(), id, &format!("{network}.{id}"), 5300));
        let sites = Vec::from_iter(sites);
        let (founder, mut genesis, _) = founder_of(&sites, &Machine::new());
        for (site, id) in sites.iter().zip(1..).filter(|_| has_folders) {
            founder.shell(&format!("cp -a {} site-{id}", site.path("site").display()));
            genesis = genesis.replace(&format!("card-{id}.json"), &format!("site-{id}/card.json"));
        }
        move |zone: &str, owners: &str, options: &str| {
            founder.write("quill.zone", zone);
            founder.write("owners.txt", owners);
            let output = founder.run(&format!("{genesis} {options}"), "");
            let is_written = fs::remove_file(founder.path("genesis.json")).is_ok();
            assert_eq!(output.code == Some(0), is_written, "{output:?}");
            if is_written { Ok(()) } else { Err(output.stderr) }
        }
    };
    let (found, [zone, owners]) = (founder_at("192.0.2", true), [ZONE, OWNERS].map(closed));
    for (end, _) in zone.match_indices('\n') {
        assert_eq!(found(&zone[..=end], &owners, "").is_ok(), end + 1 == zone.len(), "{end}");
    }
    for (end, _) in owners.match_indices('\n') {
        assert_eq!(found(&zone, &owners[..=end], "").is_ok(), end + 1 == owners.len(), "{end}");
    }
    assert!(found(ZONE, &owners, "").unwrap_err().contains("add --zone-records 4"));
    assert!(found(&zone, OWNERS, "").unwrap_err().contains("add --owners-lines 2"));
    assert_eq!(found(ZONE, OWNERS, "--zone-records 4 --owners-lines 2"), Ok(()));
    assert!(found(ZONE, OWNERS, "--zone-records 5 --owners-lines 2").is_err());
    assert!(found(&zone, &owners, "--owners-lines 3").is_err());
    assert!(found(ZONE.trim_end(), &owners, "--zone-records 4").is_err());

    for (network, has_folders, is_trial) in
        [("127.0.7", false, true), ("10.9.0", true, true), ("10.9.0", false, false)]
    {
        assert_eq!(founder_at(network, has_folders)(ZONE, OWNERS, "").is_ok(), is_trial);
    }
}

#[test]
#[should_panic(expected = "a trial takes a cut file")]
fn known_bug_374_nor_is_a_trial() {
    let sites = Vec::from_iter((1..=4).map(|id| init(id, 5300)));
    let (founder, genesis, _) = founder_of(&sites, &Machine::new());
    founder.write("quill.zone", &ZONE[..ZONE.find("pine").unwrap()]);
    assert_ne!(founder.run(&genesis, "").code, Some(0), "a trial takes a cut file");
}

#[test]
fn a_check_fails_while_another_program_has_a_port_of_a_site_that_is_down() {
    let ports = Ports::claim();
    let sites: Vec<_> = (1..=4).map(|id| init(id, ports.base)).collect();
    found(&sites, &Machine::new());
    let joined = sites[0].run(&format!("{JOIN} --owners owners.txt"), "");
    assert!(joined.stderr.contains("this zone's own name servers: 2, such as"), "{joined:?}");
    let (check, at) =
        ("site check --dir site", |offset| format!("{}:{}", host(1), ports.base + offset));
    for address in [1, 2, 6].map(at) {
        let _taken = std::net::TcpListener::bind(&address).unwrap();
        sites[0].fail(check, &format!("another program listens on {address}"));
    }
    let taken = std::net::UdpSocket::bind(at(1)).unwrap();
    sites[0].fail(check, "another program listens");
    drop(taken);
    sites[0].succeed(check);
}

#[test]
fn four_machines_that_share_only_public_files_save_an_update() {
    let (ports, acme) = (Ports::claim(), Machine::new());
    let sites: Vec<_> = (1..=4).map(|id| init(id, ports.base)).collect();
    let (printed, acme_key) = found(&sites, &acme);
    let fingerprint = printed.lines().find(|line| line.contains("fingerprint")).unwrap();
    for site in &sites {
        assert!(site.succeed(&format!("{JOIN} --owners owners.txt")).contains(fingerprint));
    }
    let mut wardens: Vec<_> = sites.iter().map(|site| site.spawn("site run --dir site")).collect();

    // Nobody holds any approver's key, since their machines are gone.
    assert_eq!(sites[0].succeed("cluster-file --genesis genesis.json"), "");
    sites[0].succeed("operator propose thaw");
    for name in ["ann", "bo"] {
        sites[0].succeed(&format!("operator keygen {name}"));
        sites[0].succeed(&format!("operator approve proposal.json --key {name}.secret --yes"));
    }
    sites[0].fail("cluster-file --genesis genesis.json --ds proposal.json", "is withheld");
    sites[3].succeed("cluster-file --genesis genesis.json");
    assert_eq!(sites[3].read("cluster.json"), sites[0].read("cluster.json"));
    send(&sites[0], "cluster.json", &acme, "cluster.json");
    assert!(!acme.read("cluster.json").contains("_dir"));
    wait_for("all sites to serve", || {
        let status = acme.succeed("status --cluster cluster.json --json");
        let status: Value = serde_json::from_str(&status).unwrap();
        (0..4).all(|index| status["replicas"][index]["state"] == "serving").then_some(())
    });

    let update = format!("update --cluster cluster.json --key {acme_key}");
    let saved = acme.run(&update, "update add pine.quill. 3600 NS ns.acme.example.\nsend\n");
    assert_eq!(saved.code, Some(0), "{saved:?}");
    let refused = acme.run(&update, "update add oak.quill. 3600 NS ns.acme.example.\nsend\n");
    assert_eq!(refused.code, Some(1), "{refused:?}");
    assert!(refused.stdout.starts_with("refused: REFUSED"), "{refused:?}");
    for id in 1..=4 {
        wait_for_answer(&host(id), ports.base + 1, "pine.quill. NS", "ns.acme.example.");
    }

    sites[1].fail("site stop 1 --dir site", "holds site 2, not site 1");
    sites[1].succeed("site stop 2 --dir site");
    assert_eq!(sites[1].pid_in("site/replica.pid"), None);
    assert!(wardens.iter_mut().all(|warden| warden.stop(Signal::SIGTERM).success()));
}

#[test]
fn a_site_joins_only_a_genesis_with_its_own_card_and_the_same_zone() {
    let sites: Vec<_> = (1..=4).map(|id| init(id, 5300)).collect();
    found(&sites, &Machine::new());
    let join = format!("{JOIN} --owners owners.txt");

    sites[0].fail("site run --dir site", "has not joined");
    sites[0].fail(JOIN, "the zone or its owners differ");
    sites[0].succeed(&join);
    sites[0].fail(&join, "has already joined");
    sites[0].fail(&format!("site init 1 {INIT} --host 127.0.0.1"), "is not empty");
    // A secret that was made here would be there for whoever breaks in.
    let unapproved = sites[0].run("site init 1 --dir other --host 127.0.0.1", "");
    assert!(unapproved.code != Some(0) && unapproved.stderr.contains("--administrator"));

    sites[1].write("quill.zone", &ZONE.replace("oak", "elm"));
    sites[1].fail(&join, "the zone or its owners differ");

    // A founder who swapped this key could read the site's part of the zone key.
    let mut genesis = sites[2].json("genesis.json");
    let founders_key = init(3, 5300).json("site/card.json")["member"]["one_time_key"].take();
    genesis["sites"][2]["member"]["one_time_key"] = founders_key;
    sites[2].write("genesis.json", &genesis.to_string());
    sites[2].fail(&join, "does not hold this site's card");
    assert_eq!(fs::read_dir(sites[2].path("site/data")).unwrap().count(), 0);
}

#[test]
fn the_ds_record_takes_whole_endorsements_of_this_genesis_by_enough_of_its_keys() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let _up = machine.up(&format!("--dir c --sites 4 --refresh off --port {}", ports.base));
    let endorse = |genesis: &str, name: &str| {
        machine.succeed(&format!("operator endorse {genesis} --key c/{name}.secret"))
    };
    let lines = ["operators/o1", "operators/o2", "administrators/site-1", "administrators/site-4"]
        .map(|name| endorse("c/genesis.json", name));
    let publish = "cluster-file --genesis c/genesis.json --ds said";
    machine
        .write("said", &format!("\u{feff}Hello,\r\n> {}", lines.join("> ").replace('\n', "\r\n")));
    assert!(machine.succeed(publish).contains(" DS "));

    let mut other = machine.json("c/genesis.json");
    other["zone_digest"] = "00".repeat(32).into();
    machine.write("other.json", &other.to_string());
    for (last, complaint) in [
        (&lines[2][..], "is withheld"),
        (&lines[3][..100], "line 4: the endorsement is not whole"),
        (
            &endorse("other.json", "administrators/site-4"),
            "line 4: the endorsement is of another genesis",
        ),
    ] {
        machine.write("said", &(lines[..3].concat() + last));
        machine.fail(publish, complaint);
    }
    machine.succeed("operator keygen stranger");
    machine.fail("operator endorse c/genesis.json --key stranger.secret", "does not name the key");
}

#[test]
fn files_that_people_pass_on_work_as_windows_saves_them() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let _up = machine.up(&format!("--dir c --sites 4 --refresh off --port {}", ports.base));
    for encoding in ["UTF-8", "UTF-16LE"] {
        machine.shell("rm -f *.json; cp c/*.json c/registrars/Kr1.* c/operators/*.secret .");
        machine.succeed("operator propose thaw");
        machine.shell(&format!(
            r"for file in *.json K* *.secret; do
                (printf '\357\273\277'; sed 's/$/\r/' $file) | iconv -f UTF-8 -t {encoding} > saved
                mv saved $file
            done"
        ));
        machine.succeed("operator approve proposal.json --key o1.secret --yes");
        machine.succeed("operator approve proposal.json --key o2.secret --yes");
        machine.succeed("operator submit proposal.json");
        let update =
            format!("update --cluster cluster.json --key {}", machine.shell("ls *.private"));
        let saved = machine.run(update.trim(), "update add a.quill. 60 NS ns.example.\nsend\n");
        assert_eq!(saved.code, Some(0), "{saved:?}");
    }
}

/// It would serve, and could never catch up or recover.
#[test]
fn a_machine_that_calls_from_another_address_than_its_cards_is_refused() {
    let machine = || Machine::with_env("SEPTET_ALLOW_TMPFS", "1");
    let sites =
        Vec::from_iter((1..=4).map(|id| init_at(machine(), id, &format!("192.0.2.{id}"), 5300)));
    found(&sites, &Machine::new());
    let network = "ip link set lo up; ip address add 192.0.2.1/32 dev lo; ip address add 198.51.100.1/32 dev lo
                   ip route add 192.0.2.0/24 dev lo src $1; shift; exec \"$@\"";
    sites[0].write("network.sh", network);
    for line in [&format!("{JOIN} --owners owners.txt"), "site check --dir site"] {
        let calling_from = |source: &str| {
            let wrappers = format!("unshare --map-root-user --net sh -e network.sh {source}");
            let mut command = sites[0].spawn_under(&wrappers, line);
            (command.wait().success(), command.stderr())
        };
        let (is_accepted, said) = calling_from("198.51.100.1");
        assert!(!is_accepted && said.contains("`src 192.0.2.1`"), "{line}: {said}");
        let (is_accepted, said) = calling_from("192.0.2.1");
        assert!(is_accepted, "{line}: {said}");
    }
}

#[test]
fn whoever_answers_at_the_sites_addresses_cannot_name_the_zone_key() {
    let ports = Ports::claim();
    let sites: Vec<_> = (1..=4).map(|id| init(id, ports.base)).collect();
    found(&sites, &Machine::new());
    let dnskey = septet_zone::ZoneKey([9; 32]).dnskey_text(&"quill.".parse().unwrap());
    let status = septet_ledger::Status { dnskey: Some(dnskey), ..Default::default() };
    let status = serde_json::to_string(&status).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for id in 1..=4 {
        let listener = tokio::net::TcpListener::bind((host(id), ports.base + 2));
        let impostor = axum::Router::new().fallback(status.clone());
        runtime.spawn(async { axum::serve(listener.await.unwrap(), impostor).await });
    }
    sites[0].fail("cluster-file --genesis genesis.json --timeout 1s", "4 of 4 sites answer");
    assert!(!sites[0].path("cluster.json").exists());
}

/// A filter on the test's thread plays a kernel without Landlock for all that it starts.
#[test]
fn a_site_does_not_start_without_a_sandbox_unless_its_administrator_allows_that() {
    if !septet_testing::is_in_own_network() {
        return;
    }
    use nix::libc::{ENOSYS, SYS_landlock_create_ruleset};
    use seccompiler::{
        BpfProgram,
        SeccompAction::{Allow, Errno},
        SeccompFilter,
    };
    let (ports, machine) = (Ports::claim(), Machine::with_env("SEPTET_ALLOW_TMPFS", "1"));
    join_beyond_loopback(&machine, ports.base);
    let (calls, cpu) = ([(SYS_landlock_create_ruleset, Vec::new())], std::env::consts::ARCH);
    let filter =
        SeccompFilter::new(calls.into(), Allow, Errno(ENOSYS as u32), cpu.try_into().unwrap());
    seccompiler::apply_filter(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
    machine.fail("site check --dir c/site-1", "allow_no_sandbox");
    machine.fail("site run --dir c/site-1", "allow_no_sandbox");
    machine.shell("sed -i '1i allow_no_sandbox = true' c/site-1/site.toml");
    let _warden = machine.spawn("site run --dir c/site-1");
    crate::harness::wait_for("a replica", || machine.pid_in("c/site-1/replica.pid"));
}
