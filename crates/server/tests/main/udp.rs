//! Queries and updates over UDP.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, mpsc};

use domain::base::iana::Rcode;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use septet_server::{Edge, Options, View};
use septet_zone::answer::Transport;

use crate::fixture::*;

#[test]
fn answers_come_from_the_snapshot_published_last() {
    for address in ["127.0.0.1:0", "[::1]:0"] {
        let server = Fixture::empty(bind(address), patient());
        let (udp, tcp) = (Udp::to(server.address), Tcp::to(server.address));
        assert_eq!(id_and_rcode(&udp.ask(&soa_query(1))), (1, Rcode::SERVFAIL));
        assert_eq!(id_and_rcode(&tcp.ask(&soa_query(1))), (1, Rcode::SERVFAIL));
        for published in 1..20 {
            server.exposed.publish(snapshot(published));
            assert_eq!(serial(&udp.ask(&soa_query(2))), published);
            assert_eq!(serial(&tcp.ask(&soa_query(2))), published);
        }
        let old = Arc::downgrade(&server.exposed.current().unwrap());
        server.exposed.publish(snapshot(20));
        wait_until("nothing that is idle holds the old snapshot", || old.strong_count() == 0);
    }
}

#[test]
fn each_reply_of_a_batch_leaves_from_the_address_that_was_asked() {
    let sockets = bind("0.0.0.0:0");
    let port = sockets.udp[0].local_addr().unwrap().port();
    let clients: Vec<_> =
        (1..=80).map(|i| Udp::to(SocketAddr::from(([127, 0, 0, i], port)))).collect();
    // They wait in the kernel, and so are received in batches.
    for (id, client) in (0..).zip(&clients) {
        client.send(b"short");
        client.send(&soa_query(id));
    }
    let server = Fixture::empty(sockets, patient());
    for (id, client) in (0..).zip(&clients) {
        assert_eq!(id_and_rcode(&client.receive()).0, id);
    }
    clients[9].send(&update(5));
    server.next_update().decide(Rcode::NOERROR);
    assert_eq!(id_and_rcode(&clients[9].receive()), (5, Rcode::NOERROR));
}

#[test]
fn the_ipv6_wildcard_is_served() {
    let server = Fixture::empty(bind("[::]:0"), patient());
    let client = Udp::to(format!("[::1]:{}", server.address.port()).parse().unwrap());
    assert_eq!(id_and_rcode(&client.ask(&soa_query(1))).0, 1);
}

#[test]
fn an_update_is_passed_on_whole_and_its_verdict_comes_back() {
    let server = Fixture::new(patient());
    let client = Udp::to(server.address);
    let large = [update(1), vec![7; 20_000]].concat();
    client.send(&large);
    let submitted = server.next_update();
    assert_eq!(submitted.message, large);
    assert_eq!(id_and_rcode(&client.ask(&soa_query(2))), (2, Rcode::NOERROR));
    submitted.decide(Rcode::REFUSED);
    assert_eq!(client.receive(), [&[0, 1, 0xa8, 5], &update(1)[4..]].concat());

    client.send(&with_edns(update(3)));
    server.next_update().decide(Rcode::REFUSED);
    assert!(client.receive().ends_with(b"\0\x0f\0\x0b\0\x12not yours"));
}

#[test]
fn waiting_updates_keep_no_message_and_take_no_room_from_another_connection() {
    let server = Fixture::new(patient());
    let (hog, other) = (Tcp::to(server.address), Tcp::to(server.address));
    let padded = [update(1), vec![0; 65_000]].concat();
    let wait = |_| {
        hog.send(&padded);
        let mut submitted = server.next_update();
        (std::mem::take(&mut submitted.message), submitted)
    };
    let waiting = Vec::from_iter((0..1_100).map(wait));
    other.send(&update(2));
    server.next_update().decide(Rcode::NOERROR);
    assert_eq!(id_and_rcode(&other.receive()), (2, Rcode::NOERROR));
    // The server is done with a message by the time that it submits the next.
    assert!(waiting[..1_099].iter().all(|(message, _)| message.is_unique()));
}

#[test]
fn garbage_gets_one_reply_or_none_and_stops_nothing() {
    let mut server = Fixture::new(patient());
    server.refuse_updates();
    let (udp, tcp) = (Udp::to(server.address), Tcp::to(server.address));
    let mut rng = StdRng::seed_from_u64(1);
    for id in 0..5000 {
        let mut message = with_edns(if rng.random() { update(id) } else { soa_query(id) });
        for _ in 0..3 {
            let at = rng.random_range(2..message.len());
            message[at] = rng.random();
        }
        message.resize_with(rng.random_range(0..80), || rng.random());
        udp.send(&message);
        tcp.send(&message);
        if message.len() >= 12 && message[2] & 0x80 == 0 {
            assert_eq!(id_and_rcode(&udp.receive()).0, id);
            assert_eq!(id_and_rcode(&tcp.receive()).0, id);
        }
    }
    assert_eq!((serial(&udp.ask(&soa_query(0))), serial(&tcp.ask(&soa_query(0)))), (1, 1));
}

/// Keeps the thread that reads a message with ID 0, until the test lets it go.
struct Trap {
    sprung: mpsc::Sender<()>,
    released: Mutex<mpsc::Receiver<()>>,
}

impl Edge for Trap {
    fn intercept(&self, message: &[u8], _: Transport, _: &Arc<View>) -> Option<Vec<u8>> {
        if message.starts_with(&[0, 0]) {
            self.sprung.send(()).unwrap();
            let _ = self.released.lock().unwrap().recv();
        }
        None
    }
}

#[test]
fn a_socket_is_served_while_any_one_thread_is_held_up() {
    let ((sprung, has_sprung), (release, released)) = (mpsc::channel(), mpsc::channel());
    let edge = Some(Arc::new(Trap { sprung, released: Mutex::new(released) }) as _);
    let server = Fixture::with(Options { edge, ..Options::default() }, bind("127.0.0.1:0"));
    // Dropped before the server, which waits for its threads.
    let release = release;
    // All from one port, and so to one socket.
    let client = Udp::to(server.address);
    for id in 1..10 {
        client.send(&soa_query(0));
        has_sprung.recv_timeout(PATIENCE).unwrap();
        assert_eq!(id_and_rcode(&client.ask(&soa_query(id))).0, id);
        release.send(()).unwrap();
        assert_eq!(id_and_rcode(&client.receive()).0, 0);
    }
}
