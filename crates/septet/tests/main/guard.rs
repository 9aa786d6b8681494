//! A guard by itself, with no site in reach.

use crate::harness::{Machine, Ports, dig, signal, stop_all_threads, wait_for};
use nix::sys::signal::Signal;
use septet_client::{DEFAULT_LIFETIME, RegistrarKey};
use septet_server::Sockets;
use serde_json::json;
use std::{
    io::{Read, Write},
    iter,
    net::{SocketAddr, TcpStream, UdpSocket},
    time::{Duration, SystemTime},
};

/// For the root's NS, which a guard refuses without asking any site.
const QUERY: &[u8] = b"\0\0\0\0\0\x01\0\0\0\0\0\0\0\0\x02\0\x01";

fn machine_with_cluster_file() -> (Machine, Ports) {
    let (machine, ports) = (Machine::new(), Ports::claim());
    let site = |id| json!({ "id": id, "host": "127.0.0.1", "dns_port": ports.base + 1 + id, "http_port": ports.base + 10 + id });
    let dnskey = "quill. 3600 IN DNSKEY 257 3 15 6kpsY+KcUgq+9VB7Ey7F+ZVHdq6+vnuSQh7qaRRG0iw=";
    let replicas = [1, 2, 3, 4].map(site);
    let cluster = json!({ "origin": "quill.", "dnskey": dnskey, "replicas": replicas });
    machine.write("cluster.json", &cluster.to_string());
    (machine, ports)
}

/// How many queries this kernel keeps in one socket of a server.
fn room_of_one_socket() -> usize {
    let socket = Sockets::bind(&[([127, 0, 0, 1], 0).into()], 1).unwrap().udp.remove(0);
    let (client, address) = (UdpSocket::bind("127.0.0.1:0").unwrap(), socket.local_addr().unwrap());
    (0..40_000).for_each(|_| _ = client.send_to(QUERY, address).unwrap());
    socket.set_nonblocking(true).unwrap();
    iter::from_fn(|| socket.recv(&mut [0]).ok()).count()
}

/// Bug 492. The kernel shares the clients out at random. Any socket gets a quarter, and has room for half.
#[test]
fn a_guard_that_is_held_up_keeps_more_queries_than_one_socket_can() {
    const CLIENTS: usize = 400;
    let (machine, ports) = machine_with_cluster_file();
    let address = SocketAddr::from(([127, 0, 0, 1], ports.base + 98));
    let guard =
        machine.spawn(&format!("guard --cluster cluster.json --workers 4 --listen {address}"));
    wait_for("the guard", || guard.stdout().starts_with("ready").then_some(()));
    let clients = [(); CLIENTS].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let each = (2 * room_of_one_socket() / CLIENTS).max(1);
    let senders = || clients.iter().cycle().take(CLIENTS * each);

    stop_all_threads(guard.pid());
    senders().for_each(|client| _ = client.send_to(QUERY, address).unwrap());
    signal(guard.pid(), Signal::SIGCONT);
    for client in senders() {
        client.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        client.recv(&mut [0]).expect("a query was lost");
    }
}

#[test]
fn silent_connections_at_a_guards_metrics_port_take_no_descriptors_from_its_clients() {
    let (machine, ports) = machine_with_cluster_file();
    let (port, metrics) = (ports.base + 98, ports.base + 99);
    let line = format!(
        "guard --cluster cluster.json --workers 1 --listen 127.0.0.1:{port} \
         --metrics 127.0.0.1:{metrics}"
    );
    let guard = machine.spawn_under("/usr/bin/prlimit --nofile=100", &line);
    wait_for("the guard", || guard.stdout().starts_with("ready").then_some(()));
    let _silent = [(); 120].map(|()| TcpStream::connect(("127.0.0.1", metrics)).unwrap());
    // The first question may be accepted before all of those are.
    for _ in 0..3 {
        let reply = dig("127.0.0.1", port, "+tcp +time=20 elsewhere. NS");
        assert!(reply.contains("status: "), "{reply}");
    }
}

/// Bug 668. With no site in reach, the reply says until when the update could be saved.
#[test]
fn a_paused_guard_dates_a_plain_update_by_its_arrival() {
    const UPDATE: &[u8] =
        b"\x28\0\0\x01\0\0\0\0\0\x01\x05quill\0\0\x06\0\x01\0\0\x29\x04\xd0\0\0\0\0\0\0";
    let (machine, ports) = machine_with_cluster_file();
    let address = SocketAddr::from(([127, 0, 0, 1], ports.base + 98));
    let key = RegistrarKey::generate("r1.".parse().unwrap()).save(machine.path("")).unwrap();
    let options = format!("--listen {address} --plain-updates --key {}", key.display());
    let guard = machine.spawn(&format!("guard --cluster cluster.json {options}"));
    wait_for("the guard", || guard.stdout().starts_with("ready").then_some(()));

    stop_all_threads(guard.pid());
    let (udp, mut tcp) =
        (UdpSocket::bind("127.0.0.1:0").unwrap(), TcpStream::connect(address).unwrap());
    udp.send_to(&[&[0, 1], UPDATE].concat(), address).unwrap();
    tcp.write_all(&[&[0, 2 + UPDATE.len() as u8, 0, 2], UPDATE].concat()).unwrap();
    let latest = SystemTime::now() + DEFAULT_LIFETIME + Duration::from_secs(1);
    std::thread::sleep(Duration::from_secs(6));
    signal(guard.pid(), Signal::SIGCONT);
    let mut replies = [[0; 512]; 2];
    assert!(udp.recv(&mut replies[0]).unwrap() > 0 && tcp.read(&mut replies[1]).unwrap() > 0);
    for reply in replies.iter().map(|it| String::from_utf8_lossy(it)) {
        let (_, until) = reply.split_once("takes it in until ").expect(&reply);
        assert!(humantime::parse_rfc3339(&until[..20]).unwrap() <= latest, "{until}");
    }
}
