//! A stranger with many addresses takes nothing that a guard or a registrar needs.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;

use domain::base::iana::Rcode;
use septet_server::{Limits, Options, Settings};
use septet_zone::proof::Wants;
use socket2::{Domain, Socket, Type};

use crate::fixture::*;
use crate::views::{asking, between, still};

fn connect_from(address: Ipv4Addr, server: &Fixture) -> Tcp {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from((address, 0)).into()).unwrap();
    socket.connect(&server.address.into()).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    Tcp(socket.into())
}

/// Connections that take turns among so many `addresses`. Each has been served.
fn strangers(server: &Fixture, numbers: Range<u8>, addresses: u8) -> Vec<Tcp> {
    let connect = |number| connect_from(Ipv4Addr::new(127, 64, number % addresses, 1), server);
    numbers.map(connect).inspect(|stranger| drop(stranger.ask(&[0; 12]))).collect()
}

#[track_caller]
fn assert_all_are_served(clients: &[Tcp]) {
    clients.iter().for_each(|client| assert_eq!(serial(&client.ask(&soa_query(1))), 1));
}

#[test]
fn busier_and_newer_connections_displace_only_those_of_addresses_that_have_more() {
    let server = Fixture::new(Limits { tcp_connections: 50, ..patient() });
    let guard = [(); 4].map(|()| Tcp::to(server.address));
    assert_all_are_served(&guard);
    let strangers = strangers(&server, 0..200, 10);
    strangers[0].expect_closed();
    assert_all_are_served(&guard);
}

#[test]
fn a_listed_address_keeps_more_connections_than_any_stranger_has() {
    let priority_clients = vec!["127.0.0.1/32".parse().unwrap()];
    let options = Options {
        limits: Limits { tcp_connections: 50, ..patient() },
        settings: Settings { priority_clients, ..Settings::default() },
        ..Options::default()
    };
    let server = Fixture::with(options, bind_in_order());
    server.exposed.publish(snapshot(1));
    let guard = [(); 30].map(|()| Tcp::to(server.address));
    let _strangers = strangers(&server, 0..200, 200);
    assert_all_are_served(&guard);
}

#[test]
fn connections_with_undecided_updates_are_not_counted() {
    let server = Fixture::new(Limits { tcp_connections: 50, ..patient() });
    let registrar = [(); 30].map(|()| Tcp::to(server.address));
    registrar.iter().for_each(|client| client.send(&update(1)));
    let undecided = [(); 30].map(|()| server.next_update());
    let _strangers = strangers(&server, 0..200, 10);
    undecided.into_iter().for_each(|update| update.decide(Rcode::NOERROR));
    registrar.iter().for_each(|it| assert_eq!(id_and_rcode(&it.receive()), (1, Rcode::NOERROR)));
}

#[test]
fn a_guards_query_may_wait_though_a_stranger_has_filled_the_waiting_room() {
    let server = Fixture::new(Limits { waiting_query_bytes: 4 << 20, ..patient() });
    server.exposed.publish(between(1, 1));
    let stranger = strangers(&server, 0..1, 1).remove(0);
    (0..4_000).for_each(|_| stranger.send(&asking(Wants::Digest, u64::MAX, &still(1))));
    stranger.receive();

    let guard = Tcp::to(server.address);
    guard.send(&asking(Wants::Digest, 2, &still(1)));
    assert_eq!(id_and_rcode(&guard.ask(&still(2))).0, 2, "the first query was not let wait");
    server.exposed.publish(between(2, 2));
    assert_eq!(id_and_rcode(&guard.receive()), (1, Rcode::NOERROR));
}
