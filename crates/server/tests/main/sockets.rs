//! Binding sockets, and passing them from one server or process to the next.

use std::future::poll_fn;
use std::io::{ErrorKind, Read};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::os::fd::AsRawFd;
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use nix::sys::resource::{Resource, getrlimit};
use nix::sys::socket::{MsgFlags, recv};
use septet_server::{Entrance, Sockets};
use socket2::{Domain, Socket, Type};

use crate::fixture::*;

/// A child holds all sockets of this process until it executes, and so keeps them from closing.
static FORKING: Mutex<()> = Mutex::new(());

#[test]
fn a_port_that_is_served_already_is_refused() {
    let first = bind("127.0.0.1:0");
    let address = first.tcp[0].local_addr().unwrap();
    assert!(first.udp.iter().all(|socket| socket.local_addr().unwrap() == address));
    let error = Sockets::bind(&[address], 1).unwrap_err();
    assert!(error.to_string().contains(&format!("{address}")), "{error}");

    // Even by a program that has only the UDP port, and would share it.
    let sharing = Socket::new(Domain::IPV4, Type::DGRAM, None).unwrap();
    sharing.set_reuse_port(true).unwrap();
    sharing.bind(&std::net::SocketAddr::new(address.ip(), 0).into()).unwrap();
    let address = sharing.local_addr().unwrap().as_socket().unwrap();
    assert_eq!(Sockets::bind(&[address], 2).unwrap_err().kind(), ErrorKind::AddrInUse);
}

#[test]
fn what_arrives_between_two_servers_is_answered_by_the_second() {
    let sockets = bind("127.0.0.1:0");
    let first = Fixture::empty(sockets.try_clone().unwrap(), patient());
    let (address, udp) = (first.address, Udp::to(first.address));
    let connection = Tcp::to(address);
    connection.ask(&soa_query(1));
    udp.ask(&soa_query(1));
    drop(first);
    connection.expect_closed();

    let tcp = Tcp::to(address);
    tcp.send(&soa_query(2));
    udp.send(&soa_query(2));
    let _second = Fixture::empty(sockets, patient());
    assert_eq!((id_and_rcode(&udp.receive()).0, id_and_rcode(&tcp.receive()).0), (2, 2));
}

#[test]
fn no_datagram_is_lost_while_successors_take_the_port() {
    let _alone = FORKING.lock();
    let mut sockets = bind("127.0.0.1:0");
    let mut server = Fixture::empty(sockets.try_clone().unwrap(), patient());
    let (address, stop) = (sockets.tcp[0].local_addr().unwrap(), AtomicBool::new(false));
    let ask = || {
        let began = Instant::now();
        while !stop.load(Relaxed) && began.elapsed() < PATIENCE {
            let udp = Udp::to(address);
            (0..8).for_each(|id| udp.send(&soa_query(id)));
            (0..8).for_each(|_| drop(udp.receive()));
        }
    };
    std::thread::scope(|scope| {
        (0..4).for_each(|_| drop(scope.spawn(ask)));
        for _ in 0..30 {
            let successors = sockets.successors().unwrap();
            let mut new_server = None;
            let start =
                || new_server = Some(Fixture::empty(successors.try_clone().unwrap(), patient()));
            successors.join(&sockets, start).unwrap();
            let old = std::mem::replace(&mut sockets, successors);
            old.await_empty();
            // On a busy machine the old server may need longer than that.
            let flags = MsgFlags::MSG_PEEK | MsgFlags::MSG_DONTWAIT;
            let is_empty = |socket: &UdpSocket| recv(socket.as_raw_fd(), &mut [], flags).is_err();
            wait_until("the old sockets are empty", || old.udp.iter().all(is_empty));
            drop(std::mem::replace(&mut server, new_server.unwrap()));
            sockets.replace(old).unwrap();
        }
        stop.store(true, Relaxed);
    });
}

#[test]
fn the_old_server_gets_all_datagrams_until_the_new_one_has_started() {
    let old = bind("127.0.0.1:0");
    let (server, new) =
        (Fixture::empty(old.try_clone().unwrap(), patient()), old.successors().unwrap());
    let ask = || (0..32).for_each(|id| drop(Udp::to(server.address).ask(&soa_query(id))));
    new.join(&old, ask).unwrap();

    let udp = Udp::to(server.address);
    udp.send(&soa_query(1));
    let flags = MsgFlags::MSG_PEEK | MsgFlags::MSG_DONTWAIT;
    let has_query = |socket: &UdpSocket| recv(socket.as_raw_fd(), &mut [], flags).is_ok();
    wait_until("a new socket has the query", || new.udp.iter().any(has_query));
}

/// Runs itself again as the child.
#[test]
fn a_child_process_serves_the_sockets_that_it_inherits() {
    const HTTP_ADDRESS: &str = "SEPTET_TEST_HTTP_ADDRESS";
    if let Ok(http_address) = std::env::var(HTTP_ADDRESS) {
        let (sockets, http) = Sockets::inherit().unwrap();
        assert!(Sockets::inherit().is_err());
        assert_eq!((sockets.udp.len(), sockets.tcp.len()), (2, 0));
        let _server = Fixture::empty(sockets, patient());
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let entrance = Entrance::of_hatch(http).unwrap();
            let caller = tokio::time::timeout(PATIENCE, poll_fn(|task| entrance.poll_accept(task)));
            let caller = caller.await.expect("no connection came by the hatch").unwrap();
            assert_eq!(caller.local_addr().unwrap().to_string(), http_address);
        });
        std::io::stdin().read_to_end(&mut Vec::new()).unwrap();
        return;
    }
    assert!(Sockets::inherit().is_err());
    let (sockets, http) = (bind("127.0.0.1:0"), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = sockets.tcp[0].local_addr().unwrap();
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.arg("a_child_process_serves").stdin(Stdio::piped()).stdout(Stdio::piped());
    command.env(HTTP_ADDRESS, http.local_addr().unwrap().to_string());
    let mut porter = sockets.pass_to(&http, &mut command).unwrap();
    porter.start().unwrap();
    let child = FORKING.lock().map(|_alone| command.spawn()).unwrap().unwrap();

    assert_eq!(id_and_rcode(&Udp::to(address).ask(&soa_query(1))).0, 1);
    assert_eq!(id_and_rcode(&Tcp::to(address).ask(&soa_query(2))).0, 2);
    let _caller = TcpStream::connect(http.local_addr().unwrap()).unwrap();
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
}

#[test]
fn the_table_of_open_files_need_not_grow_when_clients_come() {
    septet_server::make_room_for_files().unwrap();
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let slots = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
    let (most, _) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    assert!(slots.trim().parse::<u64>().unwrap() >= most.min(8_192), "{slots}");
}
