//! Floods from peers and from strangers cost bounded memory, and updates go on.

use super::*;
use septet_lab::{cluster::PATIENCE, hostile::forged_update};
use std::{
    fs,
    io::{self, Read, Write},
    net::{SocketAddr, TcpStream, UdpSocket},
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    thread,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

/// A replica of these clusters needs about 60 MB in peace. Without bounds a flood adds gigabytes.
const MAX_RSS_BYTES: u64 = 400 << 20;

pub fn assert_memory_is_bounded(cluster: &Cluster, sites: &[Site]) {
    for site in sites {
        let peak = cluster.replica(*site).and_then(|replica| replica.peak_rss_bytes()).unwrap();
        assert!(peak < MAX_RSS_BYTES, "site {site} has used {} MB", peak >> 20);
    }
}

#[test]
fn a_flood_in_every_lane_and_at_every_transfer_port_is_borne() {
    let siege = Siege::by(NEIGHBOURS, "flood");
    siege.has_done("flooded every lane", 128).has_done("drained a transfer port", 1);
    siege.load.wait_for_rounds(5);
    // It ends each round of its flood with messages that are too long.
    siege.both_are_named();
    assert_memory_is_bounded(&siege.cluster, &siege.honest());
    siege.assert_withstood();
}

#[test]
fn garbled_messages_blocks_and_requests_are_borne() {
    let siege = Siege::by(APART, "garble");
    siege.has_done("garbled a message", 4096).has_done("proposed a garbled block", 8);
    siege.has_done("garbled a request", 64).both_are_named();
    siege.assert_withstood();
}

#[test]
fn badly_signed_updates_crowd_out_no_real_one() {
    const CONNECTIONS_PER_SITE: usize = 8;
    let cluster = Cluster::builder().zone(&Zone::new(200)).sites(4).no_restart().start();
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap();
    let forgery = forged_update(&septet_ledger::Cluster::new(cluster.genesis()).unwrap(), now);
    let (stop, [refused, turned_away]) = (AtomicBool::new(false), [0, 0].map(AtomicU64::new));
    let load = Load::start(&cluster, Weight::Light);

    let count = |rcode| match rcode {
        9 => refused.fetch_add(1, Relaxed),
        _ => turned_away.fetch_add(1, Relaxed),
    };
    thread::scope(|scope| {
        let _stop = StopOnDrop(&stop);
        for address in cluster.sites().map(|site| cluster.dns_address(site)) {
            let (forgery, stop, count) = (&forgery, &stop, &count);
            scope.spawn(move || pour_over_udp(address, forgery, stop));
            for _ in 0..CONNECTIONS_PER_SITE {
                let stream = TcpStream::connect(address).unwrap();
                let replies = stream.try_clone().unwrap();
                scope.spawn(move || pour_over_tcp(stream, forgery, stop));
                scope.spawn(move || read_rcodes(replies, count));
            }
        }
        wait_until("forgeries are being refused", || refused.load(Relaxed) > 1_000);
        load.wait_for_rounds(10);
    });
    assert_eq!(turned_away.into_inner(), 0, "forgeries filled the room for waiting updates");
    assert_memory_is_bounded(&cluster, &cluster.sites().collect::<Vec<_>>());
    load.audit(&cluster);
}

struct StopOnDrop<'a>(&'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

fn pour_over_udp(to: SocketAddr, message: &[u8], stop: &AtomicBool) {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    while !stop.load(Relaxed) {
        (0..50).for_each(|_| drop(socket.send_to(message, to)));
        thread::sleep(Duration::from_millis(10));
    }
}

/// As fast as the site reads.
fn pour_over_tcp(mut stream: TcpStream, message: &[u8], stop: &AtomicBool) {
    let framed = [&(message.len() as u16).to_be_bytes(), message].concat().repeat(256);
    stream.set_write_timeout(Some(Duration::from_millis(100))).unwrap();
    let mut at = 0;
    while !stop.load(Relaxed) {
        at = (at + stream.write(&framed[at..]).unwrap_or(0)) % framed.len();
    }
    let _ = stream.shutdown(std::net::Shutdown::Both);
}

fn read_rcodes(mut stream: TcpStream, count: impl Fn(u8) -> u64) -> io::Result<()> {
    loop {
        let mut length = [0; 2];
        stream.read_exact(&mut length)?;
        let mut reply = vec![0; u16::from_be_bytes(length).into()];
        stream.read_exact(&mut reply)?;
        count(reply[3] & 0xf);
    }
}

#[test]
fn idle_connections_lock_no_port() {
    const CONNECTIONS: usize = 1_500;
    /// All that the limits of the DNS and HTTP ports allow, and a replica's own.
    const MAX_OPEN_FILES: usize = 1_000;
    let files = nix::sys::resource::Resource::RLIMIT_NOFILE;
    let (_, most) = nix::sys::resource::getrlimit(files).unwrap();
    nix::sys::resource::setrlimit(files, most, most).unwrap();
    let cluster = Cluster::builder().zone(&Zone::new(200)).sites(4).no_restart().start();
    // Site 1 is then needed for every update.
    cluster.kill(4);
    let load = Load::start(&cluster, Weight::Light);

    let http = SocketAddr::from(([127, 0, 0, 1], cluster.description().replicas[0].http_port));
    let connect = |to| TcpStream::connect_timeout(&to, PATIENCE).unwrap();
    let idle = [cluster.dns_address(1), http].repeat(CONNECTIONS).into_iter().map(connect);
    let idle: Vec<_> = idle.collect();
    wait_until("a newcomer is served", || cluster.status()[0].is_some());
    load.wait_for_rounds(5);
    let open = fs::read_dir(format!("/proc/{}/fd", cluster.replica(1).unwrap().pid())).unwrap();
    let open = open.count();
    assert!(open < MAX_OPEN_FILES, "site 1 has {open} files open");
    assert_memory_is_bounded(&cluster, &[1]);
    drop(idle);
    load.audit_among(&cluster, &[1, 2, 3]);
}
