//! What someone without a key can take from a guard's other clients.

use super::{ALL, stage::*};
use crate::{
    name, origin,
    signing::{SAVED, Voice, framed},
    submit::{listen, receive, sign},
};
use bytes::Bytes;
use domain::base::{Rtype, iana::Rcode};
use septet_client::{
    DEFAULT_LIFETIME, RegistrarKey, Update,
    guard::{Guard, Mode},
};
use std::time::{Duration, SystemTime};
use tokio::{
    io::AsyncWriteExt,
    net::{TcpStream, UdpSocket},
    time::{sleep, timeout},
};

#[tokio::test]
async fn idle_connections_neither_lock_the_port_nor_displace_another_address() {
    let stage = Stage::new(&ALL);
    let guard = stage.guard(Mode::Fresh, &ALL).await;
    let (mut earlier, mut idle) = (connect(&guard, 1).await, Vec::new());
    for _ in 0..200 {
        idle.push(connect(&guard, 2).await);
    }
    let (mut later, query) = (connect(&guard, 1).await, question("ink.quill.", Rtype::NS));
    for stream in [&mut later, &mut earlier] {
        // An idle connection is closed after ten seconds.
        let reply = timeout(Duration::from_secs(8), exchange_on(stream, &query)).await;
        assert_eq!(reply.expect("the port is locked").header().rcode(), Rcode::NOERROR);
    }
}

/// As a replica does, it rests after each forgery on a connection.
/// The updates of `pair.` are saved only two at a time.
async fn serve(site: u8, mut stream: TcpStream) -> Option<()> {
    let mut single = None;
    loop {
        let message: Bytes = receive(&mut stream).await.filter(|it| it.get(2) == Some(&0x28))?;
        if message.windows(5).any(|bytes| bytes == b"\x04pair") {
            let Some(first) = single.take() else {
                single = Some(message);
                continue;
            };
            stream.write_all(&Voice::new(site, &FIRST, 1).reply(&first, SAVED)).await.ok()?;
        }
        let is_forged = message.windows(6).any(|bytes| bytes == b"forger");
        let answer = if is_forged { (Rcode::NOTAUTH, 18, "") } else { SAVED };
        stream.write_all(&Voice::new(site, &FIRST, 1).reply(&message, answer)).await.ok()?;
        if is_forged {
            sleep(Duration::from_millis(200)).await;
        }
    }
}

async fn relaying_guard() -> Guard {
    let mut ports = Vec::new();
    for site in ALL {
        let (listener, port) = listen().await;
        ports.push(port);
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(serve(site, stream));
            }
        });
    }
    Guard::start(config(ports, Mode::Fresh)).unwrap()
}

fn signed_by(signer: &str) -> Vec<u8> {
    let key = RegistrarKey::generate(name(signer));
    Update::new(&origin()).sign(&key, SystemTime::now(), DEFAULT_LIFETIME).bytes().to_vec()
}

#[tokio::test]
async fn forgeries_do_not_hold_up_the_updates_of_another_address() {
    let (guard, forger) = (relaying_guard().await, RegistrarKey::generate(name("forger.")));
    let stranger = UdpSocket::bind("127.0.0.2:0").await.unwrap();
    for _ in 0..100 {
        let forgery = Update::new(&origin()).sign(&forger, SystemTime::now(), DEFAULT_LIFETIME);
        stranger.send_to(forgery.bytes(), guard.address()).await.unwrap();
    }
    // The sites would take 20 s over those. An update that waits behind them gets SERVFAIL after 8.
    let updates = [(); 40].map(|()| sign(DEFAULT_LIFETIME));
    let replies = futures::future::join_all(updates.iter().map(|it| exchange(&guard, it.bytes())));
    for reply in replies.await {
        assert_eq!(reply.header().rcode(), Rcode::NOERROR);
    }
}

/// Whether a registrar on TCP can have two updates under way, once 16 addresses have replayed one.
async fn has_room_after_replays(over_tcp: bool) -> bool {
    let (guard, genuine) = (relaying_guard().await, signed_by("r1."));
    let replay = async |host| {
        if over_tcp {
            exchange_on(&mut connect(&guard, host).await, &genuine).await;
        } else {
            let socket = UdpSocket::bind(format!("127.0.0.{host}:0")).await.unwrap();
            socket.send_to(&genuine, guard.address()).await.unwrap();
            socket.recv(&mut [0; 512]).await.unwrap();
        }
    };
    // The second round finds the connections made, and leaves none of them idle.
    for _ in 0..2 {
        futures::future::join_all((2..18).map(&replay)).await;
    }
    let mut stream = connect(&guard, 1).await;
    assert_eq!(exchange_on(&mut stream, &signed_by("r2.")).await.header().rcode(), Rcode::NOERROR);
    stream.write_all(&framed(&signed_by("pair."))).await.unwrap();
    exchange_on(&mut stream, &signed_by("pair.")).await.header().rcode() == Rcode::NOERROR
}

#[tokio::test]
async fn replays_from_invented_addresses_leave_room_for_a_registrar_on_tcp() {
    assert!(has_room_after_replays(false).await);
}

#[tokio::test]
#[should_panic(expected = "the registrar has one update relayed at a time")]
async fn known_bug_45_replays_from_16_true_addresses_take_a_guards_connections() {
    assert!(has_room_after_replays(true).await, "the registrar has one update relayed at a time");
}

#[tokio::test]
#[should_panic(expected = "the update has waited for every forgery")]
async fn known_bug_45_forgeries_hold_up_the_updates_of_their_own_address() {
    let (guard, socket) = (relaying_guard().await, UdpSocket::bind("127.0.0.1:0").await.unwrap());
    let mut reply = [0; 512];
    for signer in ["forger."; 8].into_iter().chain(["r1."]) {
        socket.send_to(&signed_by(signer), guard.address()).await.unwrap();
    }
    for _ in 0..8 {
        socket.recv(&mut reply).await.unwrap();
        if reply[3] == 0 {
            return;
        }
    }
    panic!("the update has waited for every forgery");
}
