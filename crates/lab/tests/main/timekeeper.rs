//! Real sites whose timekeeper is a stock chronyd. It runs with `-x`, and so never sets this machine's clock.

use septet_lab::{
    Rcode, Rtype,
    cluster::{Cluster, wait_until},
};
use septet_ledger::{ClockStatus, ClockWay, Phase};
use std::{
    fs,
    net::{SocketAddr, UdpSocket},
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

/// Between any two sites.
const ROUND_TRIP: Duration = Duration::from_millis(100);

struct Chronyd(Child);

impl Chronyd {
    /// It has no source of time, and says in each reply that it is not synchronized.
    fn start(cluster: &Cluster, address: SocketAddr, more: &str) -> Self {
        let (host, port, dir) = (address.ip(), address.port(), cluster.dir().display());
        let settings = format!(
            "port {port}\nbindaddress {host}\nallow 127.0.0.0/8\ncmdport 0\nbindcmdaddress /\n\
             pidfile {dir}/chronyd.pid\n{more}"
        );
        let user = nix::unistd::User::from_uid(nix::unistd::geteuid()).unwrap().unwrap().name;
        let mut command = Command::new("chronyd");
        command.args(["-x", "-d", "-4", "-U", "-u", &user]).args(settings.lines());
        Self(command.stderr(Stdio::null()).spawn().expect("chronyd is on the path"))
    }
}

impl Drop for Chronyd {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

fn clock(cluster: &Cluster) -> ClockStatus {
    cluster.status()[0].as_ref().and_then(|it| it.clock).unwrap_or_default()
}

/// A site reports on its clock at once, and refuses queries for some round trips more.
fn wait_until_started(cluster: &Cluster) {
    let serves = || cluster.status()[0].as_ref().is_some_and(|it| it.state == Phase::Serving);
    wait_until("site 1 serves", serves);
}

/// Saves a name, and gives the shortest of some answers that show it.
fn time_to_answer(cluster: &Cluster, label: &str) -> Duration {
    let name = format!("{label}.quill.");
    cluster.save("r1", &format!("update add {name} 60 NS ns.example.\n"));
    let time = |_| {
        let asked_at = Instant::now();
        assert_eq!(cluster.first_reply(1, &name, Rtype::NS).rcode, Rcode::NOERROR);
        asked_at.elapsed()
    };
    (0..5).map(time).min().unwrap()
}

fn output_of(command: &mut Command) -> String {
    let output = command.output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[test]
fn a_site_answers_by_a_stock_timekeeper_and_by_its_peers_while_that_is_down() {
    let mut cluster = Cluster::builder().sites(4).lab().args(["--delay-ms", "50"]).start();
    cluster.terminate();
    let address = UdpSocket::bind("127.0.123.1:0").unwrap().local_addr().unwrap();
    let start = |cluster: &Cluster, more| Chronyd::start(cluster, address, more);
    let (file, chronyd) = (cluster.site_dir(1).join("site.toml"), start(&cluster, ""));
    let settings = fs::read_to_string(&file).unwrap();
    fs::write(&file, format!("timekeeper = '{address}'\n{settings}")).unwrap();
    cluster.up_again();
    let check =
        || output_of(cluster.septet().args(["site", "check", "--dir"]).arg(cluster.site_dir(1)));
    let status = || output_of(cluster.septet().args(["status", "--cluster"]).arg(cluster.file()));

    wait_until("it reads the timekeeper", || !clock(&cluster).asks_peers());
    assert_eq!(clock(&cluster).way, ClockWay::Timekeeper);
    wait_until_started(&cluster);
    assert!(time_to_answer(&cluster, "first") < ROUND_TRIP);
    assert!(check().contains("the site rules out a pause by its timekeeper"), "{}", check());
    assert!(status().contains("Site 1 rules out a pause by its timekeeper"), "{}", status());

    drop(chronyd);
    assert!(time_to_answer(&cluster, "second") >= ROUND_TRIP);
    wait_until("it says so", || clock(&cluster).is_failing);
    assert!(status().contains("Answers are slow at site 1: its timekeeper"), "{}", status());
    assert!(check().contains(&format!("{address} does not reply")), "{}", check());

    let limited = start(&cluster, "ratelimit");
    wait_until("the check names the limit", || check().contains("turn its rate limit off"));
    drop(limited);

    let _chronyd = start(&cluster, "");
    wait_until("it reads the timekeeper again", || !clock(&cluster).asks_peers());
    assert!(time_to_answer(&cluster, "third") < ROUND_TRIP);

    cluster.stop(1);
    fs::write(cluster.site_dir(1).join("missed-pause"), "").unwrap();
    cluster.start(1);
    wait_until("it recalls a missed pause", || clock(&cluster).has_missed_a_pause);
    wait_until_started(&cluster);
    assert!(time_to_answer(&cluster, "fourth") >= ROUND_TRIP);
}

#[test]
fn the_labs_own_timekeeper_serves_sites_and_mirrors_also_after_a_restart() {
    let mut cluster =
        Cluster::builder().sites(4).mirrors(1).lab().args(["--clock", "timekeeper"]).start();
    let entry = cluster.description().mirrors[0].clone();
    for label in ["first", "second"] {
        wait_until("site 1 reads it", || !clock(&cluster).asks_peers());
        assert_eq!(clock(&cluster).way, ClockWay::Timekeeper);
        let page = format!("http://{}:{}/status", entry.host, entry.http_port.unwrap());
        let status = || output_of(Command::new("curl").args(["-s", "--noproxy", "*", &page]));
        wait_until("its mirror reads it", || {
            let status =
                serde_json::from_str::<septet_ledger::Status>(&status()).unwrap_or_default();
            status.has_lease
                && status.clock.is_some_and(|it| it.way == ClockWay::Timekeeper && !it.is_failing)
        });
        time_to_answer(&cluster, label);
        let (mirror, name) = ((entry.host, entry.dns_port).into(), format!("{label}.quill."));
        let reply = septet_lab::dns::ask(mirror, &name, Rtype::NS, 20 * ROUND_TRIP).unwrap();
        assert_eq!(reply.rcode, Rcode::NOERROR);
        if label == "first" {
            cluster.terminate();
            cluster.up_again();
        }
    }
}

#[test]
fn no_address_of_this_machine_passes_as_a_timekeeper() {
    if !septet_lab::outside::is_in_own_network() {
        return;
    }
    let addresses = ["10.7.0.1/24", "10.7.0.9/24", "fd07::1/64 nodad", "fd07::9/64 nodad"];
    let added = addresses.map(|it| format!("ip address add {it} dev near\n")).concat();
    let script = format!(
        "ip link add near type veth peer name far; ip link set near up; ip link set far up
         {added} ip route add local 10.8.0.0/24 dev lo
         ip route add local fd08::/64 dev lo; ip route add local fd09::/64 dev near"
    );
    assert!(Command::new("sh").args(["-ec", &script]).status().unwrap().success());
    let passes = |it: &str| {
        septet_server::outside::Way::check_timekeeper(it.parse().unwrap(), false).is_ok()
    };
    // keepalived's users often let programs bind any address.
    for binds_any in ["0", "1"] {
        for family in ["ipv4", "ipv6"] {
            fs::write(format!("/proc/sys/net/{family}/ip_nonlocal_bind"), binds_any).unwrap();
        }
        for own in ["10.7.0.1", "10.7.0.9", "::ffff:10.7.0.9", "10.8.0.5", "fd07::1", "fd07::9"] {
            assert!(!passes(own), "{own}");
        }
        for routed_here in ["fd08::5", "fd09::5"] {
            assert!(!passes(routed_here), "{routed_here}");
        }
        for other in ["10.7.0.2", "::ffff:10.7.0.2", "192.0.2.1", "fd07::2"] {
            assert!(passes(other), "{other}");
        }
    }
}
