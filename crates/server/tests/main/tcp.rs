//! Pipelining, and the bounds on connections.

use std::collections::BTreeSet;
use std::io::{ErrorKind, Write};
use std::net::Shutdown;
use std::time::Duration;

use domain::base::iana::Rcode;
use septet_server::Limits;
use septet_zone::proof::Wants;

use crate::fixture::*;
use crate::views::{asking, between, still};

#[test]
fn queries_overtake_thousands_of_updates_and_a_half_closed_client_gets_every_verdict() {
    const UPDATES: u16 = 10_000;
    let server = Fixture::new(patient());
    let client = Tcp::to(server.address);
    (0..UPDATES).for_each(|id| client.send(&update(id)));
    assert_eq!(id_and_rcode(&client.ask(&soa_query(UPDATES))), (UPDATES, Rcode::NOERROR));
    client.0.shutdown(Shutdown::Write).unwrap();

    let mut waiting: Vec<_> = (0..UPDATES).map(|_| server.next_update()).collect();
    waiting.pop().unwrap().decide(Rcode::REFUSED);
    assert_eq!(id_and_rcode(&client.receive()), (UPDATES - 1, Rcode::REFUSED));
    waiting.into_iter().for_each(|update| update.decide(Rcode::NOERROR));
    let ids: BTreeSet<_> = (1..UPDATES).map(|_| id_and_rcode(&client.receive()).0).collect();
    assert_eq!(ids, (0..UPDATES - 1).collect());
    client.expect_closed();
}

fn deleting(id: u16) -> Vec<u8> {
    let mut message = update(id);
    message[9] = 1;
    [&message, &b"\x03ink\xc0\x0c\0\xff\0\xff\0\0\0\0\0\0"[..]].concat()
}

#[test]
fn an_update_that_is_decided_or_sent_to_all_sites_waits_for_none_and_holds_none_up() {
    let server = Fixture::new(patient());
    let client = Tcp::to(server.address);
    client.send(&deleting(1));
    server.next_update().decide(Rcode::SERVFAIL);
    assert_eq!(id_and_rcode(&client.receive()), (1, Rcode::SERVFAIL));
    for id in [SENT_TO_ALL, DECIDED] {
        client.send(&deleting(id));
        server.next_update().decide(Rcode::NOERROR);
        assert_eq!(id_and_rcode(&client.receive()), (id, Rcode::NOERROR));
    }
}

/// The client sent the second before the first's SERVFAIL reached it, but the second comes later.
#[test]
fn no_update_passes_one_of_its_connection_that_has_no_outcome_and_a_new_connection_is_free() {
    let server = Fixture::new(patient());
    let client = Tcp::to(server.address);
    client.send(&deleting(1));
    server.next_update().decide(Rcode::SERVFAIL);
    assert_eq!(id_and_rcode(&client.receive()), (1, Rcode::SERVFAIL));
    assert_eq!(id_and_rcode(&client.ask(&deleting(2))), (2, Rcode::SERVFAIL));
    client.expect_closed();

    let client = Tcp::to(server.address);
    client.send(&deleting(2));
    server.next_update().decide(Rcode::NOERROR);
    assert_eq!(id_and_rcode(&client.receive()), (2, Rcode::NOERROR));
}

#[test]
fn a_client_that_closes_long_after_its_update_is_not_waited_for() {
    let server = Fixture::new(patient());
    let client = Tcp::to(server.address);
    client.send(&update(1));
    let _undecided = server.next_update();
    // The client's own patience, which is what the server goes by.
    std::thread::sleep(Duration::from_secs(1));
    client.0.shutdown(Shutdown::Write).unwrap();
    client.expect_closed();
}

#[test]
fn messages_may_be_cut_anywhere() {
    let server = Fixture::new(patient());
    let client = Tcp::to(server.address);
    let bytes = framed(&soa_query(2));
    for cut in 1..bytes.len() {
        // The first reply shows that the server has seen the part behind the first query.
        (&client.0).write_all(&[&framed(&soa_query(1)), &bytes[..cut]].concat()).unwrap();
        assert_eq!(id_and_rcode(&client.receive()), (1, Rcode::NOERROR));
        (&client.0).write_all(&bytes[cut..]).unwrap();
        assert_eq!(id_and_rcode(&client.receive()), (2, Rcode::NOERROR));
    }
    let largest = [soa_query(3), vec![0; 65_535 - soa_query(3).len()]].concat();
    assert_eq!(id_and_rcode(&client.ask(&largest)), (3, Rcode::FORMERR));
}

#[test]
fn a_client_that_does_not_read_is_paused_and_loses_nothing() {
    let server = Fixture::new(patient());
    let client = Tcp::to(server.address);
    // 30 MB of replies, more than the kernel will hold.
    let queries: Vec<u8> = (0..3000).flat_map(|id| framed(&large_query(id))).collect();
    std::thread::scope(|scope| {
        scope.spawn(|| (&client.0).write_all(&queries).unwrap());
        client.0.peek(&mut [0]).unwrap();
        assert_eq!(serial(&Tcp::to(server.address).ask(&soa_query(1))), 1);
        for id in 0..3000 {
            let reply = client.receive();
            assert_eq!((id_and_rcode(&reply).0, reply.len() > 10_000), (id, true));
        }
    });
}

/// Bug 520.
#[test]
fn a_registrars_updates_are_read_while_megabytes_of_its_verdicts_wait_for_a_long_path() {
    const UPDATES: u16 = 7_000;
    let server = Fixture::new(patient());
    let client = Tcp::to(server.address);
    for first in (0..UPDATES).step_by(1_000) {
        (first..first + 1_000).for_each(|id| client.send(&with_edns(update(id))));
        (0..1_000).for_each(|_| server.next_update().acknowledge());
    }
    let replies = Vec::from_iter((0..UPDATES).map(|_| client.receive()));
    assert!(replies.iter().all(|reply| reply.len() > 400));
    let ids = BTreeSet::from_iter(replies.iter().map(|reply| id_and_rcode(reply).0));
    assert_eq!(ids, (0..UPDATES).collect());
}

#[test]
fn an_idle_connection_is_closed_unless_it_awaits_a_verdict() {
    let server = Fixture::new(Limits { tcp_idle: Duration::from_secs(2), ..patient() });
    let registrar = Tcp::to(server.address);
    registrar.send(&update(1));
    let submitted = server.next_update();

    // Bytes that never complete a message do not keep it open.
    let dripping = Tcp::to(server.address);
    wait_until("the dripping client is dropped", || match (&dripping.0).write(&[0xff]) {
        Ok(_) => false,
        Err(error) => matches!(error.kind(), ErrorKind::BrokenPipe | ErrorKind::ConnectionReset),
    });

    submitted.decide(Rcode::NOERROR);
    assert_eq!(id_and_rcode(&registrar.receive()), (1, Rcode::NOERROR));
    registrar.expect_closed();
}

#[test]
fn a_newcomer_takes_the_place_of_the_idlest_connection() {
    let server = Fixture::new(Limits { tcp_connections: 3, ..patient() });
    let [registrar, busy, idle] = [(); 3].map(|()| Tcp::to(server.address));
    registrar.send(&update(1));
    let submitted = server.next_update();
    idle.ask(&soa_query(2));
    busy.ask(&soa_query(3));

    assert_eq!(serial(&Tcp::to(server.address).ask(&soa_query(4))), 1);
    idle.expect_closed();
    assert_eq!(serial(&busy.ask(&soa_query(5))), 1);
    submitted.decide(Rcode::NOERROR);
    assert_eq!(id_and_rcode(&registrar.receive()), (1, Rcode::NOERROR));
}

#[test]
fn waiting_for_a_far_height_does_not_keep_a_connection_open_at_a_guards_cost() {
    let server = Fixture::new(Limits { tcp_connections: 3, ..patient() });
    server.exposed.publish(between(1, 1));
    let [guard, strangers @ ..] = [(); 3].map(|()| Tcp::to(server.address));
    for stranger in &strangers {
        stranger.send(&asking(Wants::Proof, u64::MAX, &still(1)));
        // This reply shows that the query before it is waiting.
        stranger.ask(&still(2));
    }
    guard.ask(&still(1));
    Tcp::to(server.address).ask(&still(2));
    assert_eq!(id_and_rcode(&guard.ask(&still(3))), (3, Rcode::NOERROR));
}

#[test]
fn a_late_reply_does_not_make_a_connection_look_busier_than_a_guards() {
    let server = Fixture::new(Limits { tcp_connections: 2, ..patient() });
    server.exposed.publish(between(1, 1));
    let [guard, stranger] = [(); 2].map(|()| Tcp::to(server.address));
    stranger.send(&asking(Wants::Digest, 2, &still(1)));
    stranger.ask(&still(2));
    guard.ask(&still(1));
    server.exposed.publish(between(2, 2));
    assert_eq!(id_and_rcode(&stranger.receive()).0, 1);
    Tcp::to(server.address).ask(&still(2));
    assert_eq!(id_and_rcode(&guard.ask(&still(3))), (3, Rcode::NOERROR));
}

/// That is how a registrar's client tells a slow site from a dead connection.
#[test]
fn a_query_with_no_question_is_answered_while_an_update_waits() {
    let server = Fixture::empty(bind("127.0.0.1:0"), patient());
    let tcp = Tcp::to(server.address);
    tcp.send(&update(1));
    let _undecided = server.next_update();
    assert_eq!(tcp.ask(&[0; 12])[..3], [0, 0, 0x80]);
}

#[test]
fn updates_join_batches_in_their_order_from_a_genuine_one_until_a_forgery() {
    let mut fixture = Fixture::new(patient());
    let tcp = Tcp::to(fixture.address);
    let send = |ids: std::ops::Range<u16>| {
        ids.clone().for_each(|id| tcp.send(&update(SENT_TO_ALL + id)));
        let submitted = Vec::from_iter(ids.clone().map(|_| fixture.next_update()));
        assert!(submitted.iter().map(|it| id_and_rcode(&it.message).0 - SENT_TO_ALL).eq(ids));
        submitted
    };
    let mut open = send(0..90);
    assert!(open.iter().enumerate().all(|(at, it)| it.is_in_batch == (at > 0)));
    open.remove(50).decide(Rcode::NOTAUTH);
    assert_eq!(id_and_rcode(&tcp.receive()), (SENT_TO_ALL + 50, Rcode::NOTAUTH));
    open.extend(send(90..91));
    assert!(!open[89].is_in_batch);

    let _stopping = fixture.stop(Duration::ZERO);
    assert!(open.iter().all(|_| id_and_rcode(&tcp.receive()).1 == Rcode::SERVFAIL));
    tcp.expect_closed();
}
