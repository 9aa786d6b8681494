//! A live replica's sockets: IPv6, truncation, pipelining, and rubbish.

use super::{ORIGIN, ZONE, content, ds, export, key, served, settle, sign};
use domain::base::Header;
use rand::{RngExt, seq::IndexedRandom};
use septet_lab::{
    Rcode, Rtype,
    cluster::{Cluster, PATIENCE},
    dns::{self, Reply},
    outside::run,
    zone::{Dice, dice},
};
use std::{
    collections::BTreeMap,
    io::{Read, Write},
    net::{Ipv6Addr, Shutdown, TcpStream, UdpSocket},
    process::Command,
};

#[test]
fn a_replica_speaks_dns_on_every_socket_and_survives_rubbish() {
    let cluster = Cluster::builder().zone_text(ORIGIN, ZONE).sites(4).no_restart().start();
    updates_and_queries_work_over_ipv6(&cluster);
    dig_falls_back_to_tcp_for_a_large_referral(&cluster);
    one_connection_carries_queries_and_updates_at_once(&cluster);
    a_cut_off_message_gets_formerr(&cluster);
    rubbish_changes_nothing(&cluster);
}

fn query(id: u16, name: &str, rtype: Rtype) -> Vec<u8> {
    let mut query = Vec::new();
    dns::push_query(&mut query, id, name, rtype, true);
    query
}

fn framed(message: &[u8]) -> Vec<u8> {
    [&(message.len() as u16).to_be_bytes(), message].concat()
}

fn updates_and_queries_work_over_ipv6(cluster: &Cluster) {
    let server = (Ipv6Addr::LOCALHOST, cluster.dns_address(3).port()).into();
    for (exchange, name) in [dns::over_udp, dns::over_tcp].iter().zip(["udp.quill.", "tcp.quill."])
    {
        let update = sign(&key(cluster, "r1"), &format!("update add {name} 300 NS ns.example."));
        let reply = exchange(server, update.bytes(), PATIENCE).unwrap();
        assert_eq!(Header::for_message_slice(&reply).rcode(), Rcode::NOERROR);
        let reply = exchange(server, &query(1, name, Rtype::NS), PATIENCE).unwrap();
        assert_eq!(Reply::parse(&reply).unwrap().records(Rtype::NS).count(), 1);
    }
}

/// RFC 9471: all glue below the cut, or TC.
fn dig_falls_back_to_tcp_for_a_large_referral(cluster: &Cluster) {
    let server = |i| {
        let glue = (1..=4).map(|j| format!("update add ns{i}.big.quill. 300 AAAA 2001:db8::{j}\n"));
        format!("update add big.quill. 300 NS ns{i}.big.quill.\n{}", glue.collect::<String>())
    };
    cluster.save("r1", &(1..=13).map(server).collect::<String>());
    settle(cluster);
    let port = cluster.dns_address(1).port().to_string();
    let args = ["@::1", "-p", &port, "+norec", "+dnssec", "+timeout=60", "wWw.BiG.quill.", "A"];
    let text = run(Command::new("dig").args(args), "").text;
    assert!(
        text.contains("Truncated, retrying in TCP") && text.contains(";wWw.BiG.quill."),
        "{text}"
    );
    assert_eq!(text.matches("2001:db8::").count(), 52, "{text}");
}

/// RFC 7766, section 6.2.1.1. All is sent, in pieces that ignore the frames, before any is read.
fn one_connection_carries_queries_and_updates_at_once(cluster: &Cluster) {
    let (r1, mut bytes, mut due) = (key(cluster, "r1"), Vec::new(), BTreeMap::new());
    let add = |i| sign(&r1, &format!("update add pipe{i}.quill. 300 NS ns.example."));
    for update in (0..30).map(add) {
        let id = Header::for_message_slice(update.bytes()).id();
        let (found, absent) = (id.wrapping_add(20_000), id.wrapping_add(40_000));
        bytes.extend(framed(update.bytes()));
        bytes.extend(framed(&query(found, "signed.quill.", Rtype::DS)));
        bytes.extend(framed(&query(absent, "absent.quill.", Rtype::A)));
        due.extend([(id, Rcode::NOERROR), (found, Rcode::NOERROR), (absent, Rcode::NXDOMAIN)]);
    }
    let mut stream = TcpStream::connect(cluster.dns_address(2)).unwrap();
    stream.set_nodelay(true).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    bytes.chunks(37).for_each(|piece| stream.write_all(piece).unwrap());
    while !due.is_empty() {
        let mut length = [0; 2];
        stream.read_exact(&mut length).unwrap();
        let mut reply = vec![0; u16::from_be_bytes(length).into()];
        stream.read_exact(&mut reply).unwrap();
        let header = Header::for_message_slice(&reply);
        assert_eq!(due.remove(&header.id()), Some(header.rcode()));
    }
    assert!((0..30).all(|i| served(cluster, &format!("pipe{i}.quill."), Rtype::NS).len() == 1));
}

/// A query, and an update whose signature is already spoilt.
fn samples(cluster: &Cluster) -> [Vec<u8>; 2] {
    let lines = format!("prereq yxdomain plain.quill.\nupdate add plain.quill. 300 DS {}", ds(1));
    let mut update = sign(&key(cluster, "r1"), &lines).bytes().to_vec();
    update.iter_mut().rev().take(16).for_each(|byte| *byte = !*byte);
    [query(1, "www.signed.quill.", Rtype::A), update]
}

fn a_cut_off_message_gets_formerr(cluster: &Cluster) {
    for message in samples(cluster) {
        for length in dns::HEADER_BYTES..message.len() {
            let reply = dns::over_udp(cluster.dns_address(1), &message[..length], PATIENCE);
            let rcode = Header::for_message_slice(&reply.unwrap()).rcode();
            assert_eq!(rcode, Rcode::FORMERR, "{}", hex::encode(&message[..length]));
        }
    }
}

fn mangle(message: &[u8], dice: &mut Dice) -> Vec<u8> {
    let mut bytes = message.to_vec();
    for _ in 0..dice.random_range(1..5) {
        let at = dice.random_range(0..bytes.len());
        match dice.random_range(0..5) {
            0 => bytes.truncate(at + 1),
            1 => bytes.insert(at, dice.random()),
            2 => bytes[at] = *[0, 0x3f, 0x40, 0xff].choose(dice).unwrap(),
            // A compression pointer to itself.
            3 => drop(bytes.splice(at..=at, [0xc0, at as u8])),
            _ => bytes[at] = dice.random(),
        }
    }
    bytes
}

fn rubbish_changes_nothing(cluster: &Cluster) {
    settle(cluster);
    let (before, replica) = (content(&export(cluster)), cluster.replica(1));
    let (server, samples, dice) = (cluster.dns_address(1), samples(cluster), &mut dice(1, b'w', 0));
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for _ in 0..200 {
        let mut stream = TcpStream::connect(server).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        for sample in samples.iter().cycle().take(50) {
            let message = mangle(sample, dice);
            socket.send_to(&message, server).unwrap();
            // The replica may hang up on rubbish.
            let _ = stream.write_all(&framed(&message));
        }
        let _ = stream.write_all(&[0xff, 0xff, 0]).and_then(|()| stream.shutdown(Shutdown::Write));
        let _ = stream.read_to_end(&mut Vec::new());
        assert_eq!(cluster.query(1, ORIGIN, Rtype::SOA).rcode, Rcode::NOERROR);
    }
    // Ordering then needs the replica that got the rubbish.
    cluster.kill(4);
    cluster.save("r1", "update add pipe0.quill. 300 NS ns.example.");
    settle(cluster);
    assert_eq!((content(&export(cluster)), cluster.replica(1)), (before, replica));
    assert!(!cluster.log(1).contains("panic"));
}
