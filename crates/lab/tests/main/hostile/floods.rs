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
    // A flood may be the path's doing, so it only makes a suspect. Each round ends with messages
    // that are too long, which make a liar, but a site that is shunned does not get them through.
    wait_until("both are named or suspected", || {
        let statuses = siege.statuses(&siege.honest()).into_iter();
        let caught = statuses.flat_map(|it| it.lies.into_keys().chain(it.suspicions.into_keys()));
        BTreeSet::from_iter(caught).is_superset(&siege.gang.into())
    });
    assert_memory_is_bounded(&siege.cluster, &siege.honest());
    siege.assert_withstood();
}

#[test]
fn garbled_messages_blocks_and_requests_are_borne() {
    let siege = Siege::by(CHAIRS, "garble");
    siege.has_done("garbled a message", 4096).has_led("proposed a garbled block", 8);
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

pub struct StopOnDrop<'a>(pub &'a AtomicBool);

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

#[test]
fn a_stranger_with_many_addresses_displaces_no_client_and_ties_up_no_peer_port() {
    /// The links allow 1,024 handshakes at once.
    const CONNECTIONS: u32 = 1_300;
    septet_server::make_room_for_files().unwrap();
    let cluster = Cluster::builder().zone(&Zone::new(200)).sites(4).no_restart().start();
    let connect = |number: u32, to: SocketAddr| -> io::Result<TcpStream> {
        let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None)?;
        let from = std::net::Ipv4Addr::from_bits(0x7f40_0001 + (number << 8));
        socket.bind(&SocketAddr::from((from, 0)).into())?;
        socket.set_read_timeout(Some(PATIENCE))?;
        socket.connect(&to.into()).map(|()| socket.into())
    };
    let flood = |to| Vec::from_iter((0..CONNECTIONS).map(|it| connect(1 + it % 500, to)));

    let http = cluster.description().replicas[0].http_address();
    let is_answered = |mut stream: &TcpStream| {
        let asked = stream.write_all(b"HEAD /healthz HTTP/1.1\r\nHost: x\r\n\r\n");
        asked.and_then(|()| stream.read(&mut [0; 1024])).is_ok_and(|bytes| bytes > 0)
    };
    let (monitor, strangers) = (connect(0, http).unwrap(), flood(http));
    assert!(is_answered(&connect(501, http).unwrap()), "a newcomer is not served");
    assert!(is_answered(&monitor), "the oldest and idlest connection was displaced");
    drop(strangers);

    // A link's listener speaks only after its caller, so one that can be read from was turned away.
    let strangers = flood(cluster.genesis().sites[0].link_address(1));
    let is_open = |stream: &&TcpStream| {
        let peeked = stream.set_nonblocking(true).and_then(|()| stream.peek(&mut [0]));
        peeked.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    };
    let last = connect(0, cluster.genesis().sites[0].link_address(1));
    let _turned_away = last.and_then(|mut last| last.read(&mut [0]));
    let open = strangers.iter().flatten().filter(is_open).count();
    assert!(open < 512, "strangers hold {open} handshakes");
}
