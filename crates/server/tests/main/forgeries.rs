//! Forged updates over UDP, faster than they can be checked.

use std::net::{Ipv4Addr, UdpSocket};
use std::sync::{Arc, Mutex, mpsc};

use bytes::Bytes;
use domain::base::iana::Rcode;
use futures::future::BoxFuture;
use septet_server::{Exposed, Server, Updates, Verdict, serve};
use tokio::runtime::Runtime;

use crate::fixture::*;

const REAL: u16 = 1;
const FORGED: u16 = 2;
const REGISTRAR: Ipv4Addr = Ipv4Addr::new(127, 9, 9, 9);

/// Each check lasts until the test takes its result: the ID of the update.
struct SlowChecks(Mutex<mpsc::SyncSender<u16>>);

impl Updates for SlowChecks {
    fn submit(&self, message: Bytes) -> BoxFuture<'static, Verdict> {
        let (id, _) = id_and_rcode(&message);
        let _ = tokio::task::block_in_place(|| self.0.lock().unwrap().send(id));
        Box::pin(async move {
            if id == REAL {
                tokio::task::yield_now().await;
            }
            let rcode = if id == REAL { Rcode::NOERROR } else { Rcode::NOTAUTH };
            Verdict::of(rcode)
        })
    }
}

struct Flooded {
    checked: mpsc::Receiver<u16>,
    sockets: septet_server::Sockets,
    _server: Server,
    _runtime: Runtime,
}

impl Flooded {
    fn new() -> Self {
        let sockets = septet_server::Sockets::bind(&[([127, 0, 0, 1], 0).into()], 1).unwrap();
        let (runtime, (sender, checked)) = (Runtime::new().unwrap(), mpsc::sync_channel(0));
        let (inside, checks) = (runtime.enter(), Arc::new(SlowChecks(sender.into())));
        let server = serve(sockets.try_clone().unwrap(), Exposed::default(), checks).unwrap();
        drop(inside);
        Self { checked, sockets, _server: server, _runtime: runtime }
    }

    /// Returns once the server has read it, and asserts that it was not turned away with an error.
    fn send(&self, from: Ipv4Addr, message: &[u8]) -> UdpSocket {
        let socket = UdpSocket::bind((from, 0)).unwrap();
        socket.connect(self.sockets.udp[0].local_addr().unwrap()).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        socket.send(message).unwrap();
        socket.send(&soa_query(0)).unwrap();
        let mut reply = [0; 512];
        socket.recv(&mut reply).unwrap();
        assert_eq!(id_and_rcode(&reply).0, 0, "an update got {}", id_and_rcode(&reply).1);
        socket
    }

    /// More than all the memory for waiting updates.
    fn flood(&self, source: impl Fn(u32) -> Ipv4Addr) {
        let forgery = [update(FORGED), vec![0; 16_000]].concat();
        (0..5_000).for_each(|number| drop(self.send(source(number), &forgery)));
    }

    #[track_caller]
    fn assert_registrar_is_served_at_once(&self) {
        let (socket, mut reply) = (self.send(REGISTRAR, &update(REAL)), [0; 512]);
        let mut checks = std::iter::from_fn(|| self.checked.recv_timeout(PATIENCE).ok()).take(3);
        assert!(checks.any(|id| id == REAL), "it waits behind the forgeries");
        wait_until("its verdict has come", || {
            let _ = self.checked.try_recv();
            socket.set_nonblocking(true).and_then(|()| socket.recv(&mut reply)).is_ok()
        });
        assert_eq!(id_and_rcode(&reply), (REAL, Rcode::NOERROR));
    }
}

#[test]
fn a_flood_from_one_network_delays_no_other() {
    let server = Flooded::new();
    server.flood(|number| Ipv4Addr::new(127, 66, 66, 1 + (number % 250) as u8));
    server.assert_registrar_is_served_at_once();
}

#[test]
fn a_flood_from_invented_addresses_delays_no_registrar_that_has_saved_before() {
    let server = Flooded::new();
    server.assert_registrar_is_served_at_once();
    server.flood(|number| Ipv4Addr::from_bits(0x7f40_0001 + (number << 8)));
    server.assert_registrar_is_served_at_once();
}

#[test]
fn a_flood_from_a_thousand_networks_leaves_room_for_a_new_registrar() {
    const NETWORKS: u32 = 1_000;
    let server = Flooded::new();
    let source = |number: u32| Ipv4Addr::from_bits(0x7f40_0001 + ((number % NETWORKS) << 8));
    let forgery = [update(FORGED), vec![0; 4_000]].concat();
    (0..8 * NETWORKS).for_each(|number| drop(server.send(source(number), &forgery)));
    let _socket = server.send(REGISTRAR, &update(REAL));
    let checks = std::iter::from_fn(|| server.checked.recv_timeout(PATIENCE).ok());
    assert!(checks.take(NETWORKS as usize + 3).any(|id| id == REAL), "it was dropped");
}
