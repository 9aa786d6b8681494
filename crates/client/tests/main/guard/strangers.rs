//! What someone without a key can take from a guard's other clients.

use super::{ALL, stage::*};
use crate::{
    name, origin,
    signing::{SAVED, Voice},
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
async fn serve(site: u8, mut stream: TcpStream) -> Option<()> {
    loop {
        let message: Bytes = receive(&mut stream).await.filter(|it| it.get(2) == Some(&0x28))?;
        let is_forged = message.windows(6).any(|bytes| bytes == b"forger");
        let answer = if is_forged { (Rcode::NOTAUTH, 18, "") } else { SAVED };
        stream.write_all(&Voice::new(site, &FIRST, 1).reply(&message, answer)).await.ok()?;
        if is_forged {
            sleep(Duration::from_millis(200)).await;
        }
    }
}

#[tokio::test]
async fn forgeries_do_not_hold_up_the_updates_of_another_address() {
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
    let config = config(ports, Mode::Fresh);
    let (guard, forger) = (Guard::start(config).unwrap(), RegistrarKey::generate(name("forger.")));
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
