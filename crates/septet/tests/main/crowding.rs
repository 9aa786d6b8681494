//! A replica that is broken into keeps its candidate and the scout from the peers. The tests act for it.

use crate::{
    harness::{Machine, Ports, signal, wait_for, wait_for_answer},
    liars::process_of,
};
use nix::sys::signal::Signal;
use septet_protocol::wire::Request;
use septet_warden::{Folder, Handout};
use std::{
    io::{ErrorKind, Read, Write},
    net::{SocketAddr, TcpStream},
    thread,
    time::{Duration, Instant},
};

/// More than the seven sites at this machine's address have together.
const CONNECTIONS: usize = 172;
/// Sent ahead on each connection. A peer waits half a second before it answers one.
const REQUESTS: usize = 600;
/// The recovery is overdue after each 60 s, and a scout needs 25 s.
const PATIENCE: Duration = Duration::from_secs(280);

/// The connections to one peer.
struct Crowd {
    port: SocketAddr,
    connections: Vec<TcpStream>,
}

impl Crowd {
    /// Replaces those that the peer has closed. True if there were any.
    fn renew(&mut self, requests: &[u8]) -> bool {
        let before = self.connections.len();
        self.connections.retain_mut(|stream| match stream.read(&mut [0; 4096]) {
            Ok(count) => count > 0,
            Err(error) => error.kind() == ErrorKind::WouldBlock,
        });
        let left = self.connections.len();
        for _ in left..CONNECTIONS {
            let Ok(mut stream) = TcpStream::connect(self.port) else { continue };
            let _closed = stream.write_all(requests);
            stream.set_nonblocking(true).unwrap();
            self.connections.push(stream);
        }
        left < before
    }
}

/// It takes all of its site's places at the transfer ports.
/// Its files break into it again at each restart. Its connections stay open when it ends, as they do
/// if the network loses their resets. It takes up to 90 s, mostly idle.
#[test]
fn a_replica_that_takes_its_sites_places_at_all_peers_is_replaced() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let mut up = machine.up(&format!("--dir c --workers 1 --refresh off --port {}", ports.base));
    up.stop(Signal::SIGTERM);
    let run = |site, refresh| {
        let warden = machine.spawn(&format!("site run --dir c/site-{site} --refresh {refresh}"));
        (warden, ports.base + site)
    };
    let peers = [2, 3, 4, 5, 6, 7].map(|site| run(site, "off"));
    for (_, port) in &peers {
        wait_for_answer("127.0.0.1", *port, "quill. SOA", "NOERROR");
    }
    let handout = Handout::load(&Folder::new(machine.path("c/site-1"))).unwrap();
    let request = Request::Steps { after: 1 << 60, wait: true };
    let request = borsh::to_vec(&(handout.cluster().unwrap().greeting(), request)).unwrap();
    let requests = [&(request.len() as u32).to_be_bytes()[..], &request].concat().repeat(REQUESTS);
    let crowd_at = |port| Crowd { port, connections: Vec::new() };
    let mut crowds =
        Vec::from_iter(handout.cards().skip(1).map(|card| crowd_at(card.transfer_address(1))));
    let mut renew = || crowds.iter_mut().filter_map(|it| it.renew(&requests).then_some(())).count();
    wait_for("the peers to run out of places", || (renew() == peers.len()).then_some(()));

    let ((warden, _), began) = (run(1, "60s"), Instant::now());
    wait_for("its replica", || process_of(warden.pid(), 1));
    let _recovery = machine.spawn("site recover 1 --dir c");
    while machine.path("c/site-1/secrets/1").exists() {
        assert!(began.elapsed() < PATIENCE, "{}", machine.read("c/site-1/site.log"));
        process_of(warden.pid(), 1).inspect(|_| _ = renew());
        thread::sleep(Duration::from_millis(50));
    }
}

/// The site's first replica has never reported a seal, and leaves its candidates no version. The test
/// stands for its threads, which take all cores: no peer answers the site unless it is paused.
#[test]
fn a_replica_that_keeps_its_site_from_hearing_any_peer_is_paused_for_the_scout() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let mut up = machine.up(&format!("--dir c --sites 4 --refresh off --port {}", ports.base));
    up.stop(Signal::SIGTERM);
    machine.shell("cd c/site-1; rm -rf warden/first-seal data/1/*; mkfifo data/1/stamp");
    let wardens =
        [2, 3, 4].map(|site| machine.spawn(&format!("site run --dir c/site-{site} --refresh off")));
    for site in 2..=4 {
        wait_for_answer("127.0.0.1", ports.base + site, "quill. SOA", "NOERROR");
    }
    let peers = wardens.each_ref().map(|warden| process_of(warden.pid(), 1).unwrap());
    let tell_peers = |what| peers.into_iter().for_each(|pid| signal(pid, what));
    tell_peers(Signal::SIGSTOP);

    let warden = machine.spawn("site run --dir c/site-1 --refresh 5s");
    let hostile = wait_for("its replica", || process_of(warden.pid(), 1));
    let is_paused = || machine.read(&format!("/proc/{hostile}/status")).contains("T (stopped)");
    wait_for("the warden to learn of the first seal", || {
        tell_peers(if is_paused() { Signal::SIGCONT } else { Signal::SIGSTOP });
        machine.path("c/site-1/warden/first-seal").exists().then_some(())
    });
    tell_peers(Signal::SIGCONT);
    wait_for("its replacement", || (!machine.path("c/site-1/secrets/1").exists()).then_some(()));
}

/// A firewall's plain `reject`, in a network namespace of its own. No site runs there.
#[test]
fn site_check_names_the_idle_ports_that_a_firewall_rejects() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    machine.up(&format!("--dir c --sites 4 --port {}", ports.base)).stop(Signal::SIGTERM);
    let peer = Folder::new(machine.path("c/site-1")).genesis().unwrap().sites[1].clone();
    let idle = [peer.link_address(2), peer.transfer_address(2)];
    let [link, transfer] = idle.map(|address| address.port());
    let script = format!(
        "ip link set lo up; nft add table inet t
        nft add chain inet t c '{{ type filter hook input priority 0; }}'
        nft add rule inet t c tcp dport '{{ {link}, {transfer} }}' reject; exec \"$@\""
    );
    machine.write("net.sh", &script);
    let wrappers = "unshare --map-root-user --net sh -e net.sh";
    let mut check = machine.spawn_under(wrappers, "site check --dir c/site-1");
    check.wait();
    let said = check.stdout() + &check.stderr();
    assert!(idle.iter().all(|it| said.contains(&format!("a firewall blocks {it}"))), "{said}");
    assert_eq!(said.matches("a firewall blocks").count(), 2, "{said}");
}

/// In a network namespace of its own, all local ports are reserved, as if a thief had used them up.
#[test]
fn a_scout_tells_a_machine_without_local_ports_from_a_site_that_is_cut_off() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let mut up = machine.up(&format!("--dir c --sites 4 --refresh off --port {}", ports.base));
    up.stop(Signal::SIGTERM);
    machine
        .write("handout", &Handout::load(&Folder::new(machine.path("c/site-1"))).unwrap().line());
    let reserve = "echo 1-65535 >/proc/sys/net/ipv4/ip_local_reserved_ports";
    for (thief, finding) in [(":", "log-stands"), (reserve, "obstructed")] {
        machine.write("net.sh", &format!("ip link set lo up; {thief}; exec \"$@\" <handout"));
        let wrappers = "unshare --map-root-user --net sh -e net.sh";
        let line = "replica --scout --watch --dir c/site-1 --incarnation 0";
        let scout = machine.spawn_under(wrappers, line);
        wait_for(finding, || scout.stdout().contains(finding).then_some(()));
        assert_eq!(scout.stdout().contains("obstructed"), thief == reserve);
    }
}
