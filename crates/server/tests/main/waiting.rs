//! The waiting room and the graceful stop, over both transports.

use std::collections::BTreeSet;
use std::io::Write;
use std::net::Shutdown;
use std::sync::{Arc, Barrier};
use std::thread;
use std::time::Duration;

use domain::base::iana::{Rcode, Rtype};
use septet_server::{Edge, Limits, Options, Sockets, View, uptime};
use septet_zone::answer::{Query, Transport};
use septet_zone::proof::{Ask, Body, Evidence, Wants};

use crate::fixture::*;
use crate::views::*;

fn serving(view: View, limits: Limits) -> (Fixture, [Box<dyn Client>; 2]) {
    serving_on(bind_in_order(), view, limits)
}

fn serving_on(sockets: Sockets, view: View, limits: Limits) -> (Fixture, [Box<dyn Client>; 2]) {
    let server = Fixture::empty(sockets, limits);
    server.exposed.publish(view);
    let address = server.address;
    (server, [Box::new(Udp::to(address)), Box::new(Tcp::to(address))])
}

/// Returns once the server has read `message`, and has answered a later one before it.
fn leave_waiting(client: &dyn Client, message: &[u8]) {
    client.send(message);
    let mut unknown_opcode = still(999);
    unknown_opcode[2] = 2 << 3;
    assert_eq!(id_and_rcode(&client.ask(&unknown_opcode)), (999, Rcode::NOTIMP));
}

#[test]
fn a_fenced_query_is_overtaken_and_then_gets_the_new_version() {
    let (server, clients) = serving(between(1, 2), patient());
    for client in &clients {
        client.send(&moving(1));
        assert_eq!(id_and_rcode(&client.ask(&still(2))), (2, Rcode::NOERROR));
    }
    let half_closed = Tcp::to(server.address);
    leave_waiting(&half_closed, &moving(3));
    half_closed.0.shutdown(Shutdown::Write).unwrap();
    server.exposed.publish(between(2, 3));
    clients.iter().for_each(|client| assert_eq!(moved(&client.receive()), (1, 2, false)));
    assert_eq!(moved(&half_closed.receive()), (3, 2, false));
    half_closed.expect_closed();
}

#[test]
fn leases_that_have_run_out_on_arrival_answer_every_query_that_came_before() {
    let (server, clients) = serving_on(bind("127.0.0.1:0"), without_lease(), patient());
    let (exposed, view) = (server.exposed.clone(), without_lease());
    server.runtime.spawn(async move {
        loop {
            tokio::time::sleep(Duration::from_millis(2)).await;
            exposed.publish(View { lease_until: uptime(), ..view.clone() });
        }
    });
    for client in clients {
        for _ in 0..50 {
            (0..50).for_each(|id| client.send(&moving(id)));
            let replies: BTreeSet<_> = (0..50).map(|_| moved(&client.receive())).collect();
            assert_eq!(replies, (0..50).map(|id| (id, 1, false)).collect());
        }
    }
}

#[test]
fn a_wait_ends_in_a_refusal_at_the_time_limit_or_when_the_replica_is_cut_off() {
    let wait_limit = Duration::from_millis(50);
    let (server, clients) = serving(View { wait_limit, ..between(1, 2) }, patient());
    for client in &clients {
        let sent = uptime();
        assert_eq!(refused(&client.ask(&moving(1))), 1);
        assert!(uptime() - sent >= wait_limit);
    }
    server.exposed.publish(without_lease());
    clients.iter().for_each(|client| leave_waiting(&**client, &moving(2)));
    server.exposed.publish(View { cut_off: true, ..without_lease() });
    clients.iter().for_each(|client| assert_eq!(refused(&client.receive()), 2));
    server.exposed.publish(View { cut_off: true, awaits_pledges: true, ..without_lease() });
    clients.iter().for_each(|client| leave_waiting(&**client, &moving(3)));
    server.exposed.publish(in_outage());
    clients.iter().for_each(|client| assert_eq!(moved(&client.receive()), (3, 1, true)));
}

/// H33.
#[test]
fn a_follow_up_waits_only_for_its_height_and_is_marked_by_a_site_that_is_cut_off() {
    let (server, _) = serving(View { lease_until: Duration::ZERO, ..between(1, 3) }, patient());
    let (tcp, query) = (Tcp::to(server.address), moving(0));
    let follow_up = |min_height| {
        Ask { wants: Wants::Digest, min_height }.follow_up(1, &Query::parse(&query).unwrap())
    };
    let height_and_mark = |reply: Vec<u8>| match Evidence::parse(&reply).unwrap() {
        Evidence { body: Body::Digest(word), marked, .. } => (word.height, marked),
        other => panic!("{other:?}"),
    };
    assert_eq!(height_and_mark(tcp.ask(&follow_up(1))), (1, false));
    leave_waiting(&tcp, &follow_up(2));
    server.exposed.publish(View { lease_until: Duration::ZERO, ..between(2, 3) });
    assert_eq!(height_and_mark(tcp.receive()), (2, false));
    server.exposed.publish(View { lease_until: Duration::ZERO, cut_off: true, ..between(2, 3) });
    assert_eq!(height_and_mark(tcp.ask(&follow_up(2))), (2, true));
}

/// Bug 2175.
#[test]
fn a_proof_that_waits_says_which_seal_it_wants_and_no_other_query_does() {
    use futures::FutureExt;
    let (server, _) = serving(between(1, 2), patient());
    let tcp = Tcp::to(server.address);
    let is_wanted_above =
        |height| server.exposed.seal_is_wanted_above(height).now_or_never().is_some();
    leave_waiting(&tcp, &moving(1));
    assert!(!is_wanted_above(0));
    leave_waiting(&tcp, &asking(Wants::Digest, u64::MAX, &moving(2)));
    assert_eq!([1, 2].map(is_wanted_above), [true, false]);
}

#[test]
fn a_full_room_falls_back_and_far_heights_do_not_fill_it() {
    let limits = Limits { waiting_query_bytes: 8 * (256 + moving(0).len()), ..patient() };
    let (server, clients) = serving(View::default(), limits);
    for client in &clients {
        let far = asking(Wants::Digest, u64::MAX, &still(100));
        server.exposed.publish(between(1, 2));
        leave_waiting(&**client, &far);
        assert!(is_marked(&client.ask(&far)));
        (0..8).for_each(|id| leave_waiting(&**client, &moving(id)));
        assert_eq!(refused(&client.ask(&moving(8))), 8);
        server.exposed.publish(between(2, 3));
        (0..8).for_each(|_| assert!(matches!(moved(&client.receive()), (0..8, 2, false))));
        // Their seats are free again.
        (0..8).for_each(|id| leave_waiting(&**client, &moving(id)));
    }
}

#[test]
fn the_default_room_holds_a_lease_time_of_a_busy_replica() {
    let (server, [udp, tcp]) = serving(without_lease(), patient());
    for client in [&udp, &tcp] {
        for id in 0..=u16::MAX {
            // In steps that a socket's buffer holds.
            match id % 64 {
                63 => leave_waiting(&**client, &moving(id)),
                _ => client.send(&moving(id)),
            }
        }
    }
    server.exposed.publish(between(2, 2));
    let replies: BTreeSet<_> = (0..=u16::MAX).map(|_| moved(&tcp.receive())).collect();
    assert_eq!(replies, (0..=u16::MAX).map(|id| (id, 2, false)).collect());
    assert!(matches!(moved(&udp.receive()), (_, 2, false)));
}

#[test]
fn more_udp_queries_than_could_be_answered_in_time_are_dropped_and_not_refused() {
    let (_server, [udp, _]) = serving(between(1, 2), patient());
    let (denied, before) = (query(1, "nothing.quill.", Rtype::A), septet_server::counts().shed);
    for _ in 0..2_000 {
        (0..59).for_each(|_| udp.send(&denied));
        leave_waiting(&*udp, &denied);
    }
    assert_eq!(id_and_rcode(&udp.ask(&still(2))), (2, Rcode::NOERROR));
    assert!((39_900..=40_000).contains(&(septet_server::counts().shed - before)));
}

#[test]
fn large_replies_to_waiting_queries_are_made_as_the_client_reads_them() {
    let (server, [_, tcp]) = serving(without_lease(), patient());
    (0..3000).for_each(|id| leave_waiting(&*tcp, &query(id, "large.quill.", Rtype::TXT)));
    server.exposed.publish(between(1, 1));
    (0..3000).for_each(|_| assert!(tcp.receive().len() > 10_000));
}

#[test]
fn a_server_that_stops_finishes_what_it_has_read_and_leaves_the_rest_to_its_heir() {
    let sockets = bind_in_order();
    let inherited = sockets.try_clone().unwrap();
    let mut old = Fixture::empty(sockets, patient());
    old.exposed.publish(between(1, 2));
    let (udp, tcp, idle) = (Udp::to(old.address), Tcp::to(old.address), Tcp::to(old.address));
    idle.ask(&still(1));
    let updates = [&udp as &dyn Client, &tcp].map(|client| {
        leave_waiting(client, &moving(1));
        client.send(&update(2));
        old.next_update()
    });
    // One write, so that the reply shows that the server has the start of the second message.
    let split = framed(&still(4));
    (&tcp.0).write_all(&[&framed(&still(3)), &split[..5]].concat()).unwrap();
    tcp.receive();

    let stopping = old.stop(10 * PATIENCE);
    idle.expect_closed();
    (&tcp.0).write_all(&split[5..]).unwrap();
    assert_eq!(id_and_rcode(&tcp.receive()).0, 4);
    let heir = Fixture::empty(inherited, patient());
    heir.exposed.publish(between(3, 3));
    assert_eq!(moved(&Tcp::to(old.address).ask(&moving(5))), (5, 3, false));

    old.exposed.publish(between(2, 2));
    assert_eq!([moved(&udp.receive()), moved(&tcp.receive())], [(1, 2, false); 2]);
    assert!(!stopping.is_finished());
    updates.into_iter().for_each(|update| update.decide(Rcode::NOERROR));
    for reply in [udp.receive(), tcp.receive()] {
        assert_eq!(id_and_rcode(&reply), (2, Rcode::NOERROR));
    }
    tcp.expect_closed();
    wait_until("the server has stopped", || stopping.is_finished());
    assert_eq!(moved(&udp.ask(&moving(6))), (6, 3, false));
}

#[test]
fn what_does_not_finish_before_the_server_stops_still_gets_a_reply() {
    let (mut server, clients) = serving(between(1, 2), patient());
    let _undecided = clients.each_ref().map(|client| {
        leave_waiting(&**client, &moving(1));
        client.send(&update(2));
        server.next_update()
    });
    let stopping = server.stop(Duration::from_millis(20));
    for client in &clients {
        let mut replies = [client.receive(), client.receive()];
        replies.sort();
        assert_eq!(refused(&replies[0]), 1);
        assert_eq!(id_and_rcode(&replies[1]), (2, Rcode::SERVFAIL));
    }
    wait_until("the server has stopped", || stopping.is_finished());
}

/// Bug 272. The first reply is the one that `nsupdate` takes.
#[test]
fn an_update_over_udp_that_outlasts_a_handover_gets_its_outcome_from_the_heir() {
    let sockets = bind_in_order();
    let inherited = sockets.try_clone().unwrap();
    let mut old = Fixture::empty(sockets, patient());
    let client = Udp::to(old.address);
    client.send(&update(2));
    let (_undecided, limit) = (old.next_update(), Duration::from_millis(1));
    let stopping =
        old.stop_with(septet_server::Grace { updates: limit, queries: limit, has_heir: true });
    wait_until("the server has stopped", || stopping.is_finished());
    let heir = Fixture::empty(inherited, patient());
    client.send(&update(2));
    heir.next_update().decide(Rcode::NOERROR);
    assert_eq!(id_and_rcode(&client.receive()), (2, Rcode::NOERROR));
}

/// The first reply to a client whose `updates` on one connection outlast a handover, unless it was handed back.
fn reply_at_a_handover(updates: u16) -> Option<Rcode> {
    let (warden, hand_back) = septet_server::HandedBack::pair().unwrap();
    let (limits, hand_back) = (patient(), Some(hand_back));
    let options = Options { limits, hand_back, ..Default::default() };
    let mut old = Fixture::with(options, bind_in_order());
    let mut client = Tcp::to(old.address);
    let submit = |id| {
        client.send(&update(id));
        old.next_update()
    };
    let (_undecided, limit) = (Vec::from_iter((1..=updates).map(submit)), Duration::from_millis(1));
    let stopping =
        old.stop_with(septet_server::Grace { updates: limit, queries: limit, has_heir: true });
    wait_until("the server has stopped", || stopping.is_finished());
    drop(warden);
    let mut start = [0; 14];
    std::io::Read::read_exact(&mut client.0, &mut start).ok()?;
    Some(Rcode::masked_from_int(start[5]))
}

#[test]
fn an_update_that_is_alone_on_its_connection_is_left_to_the_heir() {
    assert_eq!(reply_at_a_handover(1), None);
}

#[test]
fn so_are_several() {
    assert_eq!(reply_at_a_handover(2), None);
    assert_eq!(reply_at_a_handover(1_000), None);
}

/// Each of them takes 25 bytes, and the heir gets 64 KiB.
#[test]
#[should_panic(expected = "Rcode::SERVFAIL")]
fn known_bug_272_so_are_thousands() {
    assert_eq!(reply_at_a_handover(3_000), None);
}

/// H27. Neither client could be handed to the heir.
#[test]
fn the_replies_that_only_wait_are_given_at_a_handover() {
    let (mut old, clients) = serving(between(1, 2), patient());
    let mut replies = Vec::new();
    for client in &clients {
        for (id, wait_ms) in [(1, 700), (2, 700), (3, 0)] {
            client.send(&update(id));
            old.next_update().save(Duration::from_millis(wait_ms));
        }
        replies.push(id_and_rcode(&client.receive()));
    }
    let limit = Duration::from_millis(1);
    let stopping =
        old.stop_with(septet_server::Grace { updates: limit, queries: limit, has_heir: true });
    for client in &clients {
        replies.extend([(); 2].map(|()| id_and_rcode(&client.receive())));
    }
    replies.sort();
    assert_eq!(replies, [1, 1, 2, 2, 3, 3].map(|id| (id, Rcode::NOERROR)));
    wait_until("the server has stopped", || stopping.is_finished());
}

#[test]
fn a_stopping_server_outstays_its_grace_for_updates_only_while_a_query_waits() {
    let (mut server, clients) = serving(between(1, 2), patient());
    let _undecided = clients.each_ref().map(|client| {
        leave_waiting(&**client, &moving(1));
        client.send(&update(2));
        server.next_update()
    });
    let (updates, began) = (Duration::from_millis(1), uptime());
    let stopping =
        server.stop_with(septet_server::Grace { updates, queries: 10 * PATIENCE, has_heir: false });
    wait_until("the grace for updates is long over", || uptime() > began + 100 * updates);
    server.exposed.publish(between(2, 2));
    for client in &clients {
        assert_eq!(moved(&client.receive()), (1, 2, false));
        assert_eq!(id_and_rcode(&client.receive()), (2, Rcode::SERVFAIL));
    }
    wait_until("the server has stopped", || stopping.is_finished());
}

#[test]
fn no_datagram_is_lost_while_servers_take_turns() {
    let sockets = bind("127.0.0.1:0");
    let start = || {
        let server = Fixture::empty(sockets.try_clone().unwrap(), patient());
        server.exposed.publish(View { wait_limit: Duration::from_millis(1), ..between(1, 2) });
        server
    };
    let mut server = start();
    let udp = Udp::to(server.address);
    let client = thread::spawn(move || {
        for _ in 0..100 {
            (0..20).for_each(|id| udp.send(&if id % 2 == 0 { moving(id) } else { still(id) }));
            let ids: BTreeSet<_> = (0..20).map(|_| id_and_rcode(&udp.receive()).0).collect();
            assert_eq!(ids.len(), 20);
        }
    });
    while !client.is_finished() {
        let mut old = std::mem::replace(&mut server, start());
        let stopping = old.stop(PATIENCE);
        wait_until("the server has stopped", || stopping.is_finished());
    }
    client.join().unwrap();
}

/// Stands for the scheduler: at the message with id 1, the thread that reads loses its core.
struct Preemption(Barrier);

impl Edge for Preemption {
    fn intercept(&self, message: &[u8], _: Transport, _: &Arc<View>) -> Option<Vec<u8>> {
        (id_and_rcode(message).0 == 1).then(|| {
            self.0.wait();
            self.0.wait();
            Vec::new()
        })
    }
}

/// The limit is that of the seconds after an outage. The promise is 500 ms, and 100 ms for the way.
#[test]
#[should_panic(expected = "the reply is late")]
fn known_bug_124_the_time_for_which_a_query_lay_unread_counts_towards_its_wait() {
    let (edge, ms) = (Arc::new(Preemption(Barrier::new(2))), Duration::from_millis);
    let options = Options { edge: Some(edge.clone()), ..Options::default() };
    let server = Fixture::with(options, bind_in_order());
    server.exposed.publish(View { wait_limit: ms(300), ..without_lease() });
    let client = Udp::to(server.address);
    client.send(&still(1));
    edge.0.wait();
    let sent_at = uptime();
    client.send(&still(2));
    thread::sleep(ms(400));
    edge.0.wait();
    assert_eq!(id_and_rcode(&client.receive()), (2, Rcode::SERVFAIL));
    assert!(uptime() - sent_at <= ms(600), "the reply is late");
}
