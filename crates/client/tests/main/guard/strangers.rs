//! What someone without a key can take from a guard's other clients.

use super::{ALL, stage::*};
use crate::{
    name, origin,
    signing::{SAVED, Voice, framed, now_ms},
    submit::{DEAD, listen, receive, sign},
};
use bytes::Bytes;
use domain::{
    base::{
        MessageBuilder, Rtype,
        iana::{Class, Opcode, Rcode},
    },
    rdata::Ns,
};
use ed25519_dalek::SigningKey;
use septet_client::{
    DEFAULT_LIFETIME, RegistrarKey, Update,
    guard::{Guard, Mode},
};
use septet_zone::Validity;
use std::{
    mem::take,
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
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

/// The stranger is behind the same address translation, or on the same machine.
#[tokio::test]
#[should_panic(expected = "the client's connection was closed")]
async fn known_bug_45_idle_connections_displace_one_of_their_own_address() {
    septet_server::make_room_for_files().unwrap();
    let stage = Stage::new(&[1, 2, 3]);
    let (guard, query) = (stage.guard(Mode::Fresh, &[1, 2, 3]).await, question(".", Rtype::NS));
    let (mut earlier, mut idle) = (connect(&guard, 1).await, Vec::new());
    exchange_on(&mut earlier, &query).await;
    for _ in 0..septet_server::Limits::default().tcp_connections_per_source {
        idle.push(connect(&guard, 1).await);
    }
    exchange_on(idle.last_mut().unwrap(), &query).await;
    let _may_be_reset = earlier.write_all(&framed(&query)).await;
    assert!(receive(&mut earlier).await.is_some(), "the client's connection was closed");
}

/// As a replica does, it rests after each forgery on a connection.
/// The updates of `pair.`, but its opener, are saved only two at a time, and those of `ahead.` get no verdict.
/// Those of `backdater.` date from before its key, and so count as forgeries.
async fn serve(site: u8, mut stream: TcpStream, _open: Arc<()>) -> Option<()> {
    let mut single = None;
    loop {
        let message: Bytes = receive(&mut stream).await.filter(|it| it.get(2) == Some(&0x28))?;
        if has_label(&message, "ahead") {
            continue;
        }
        if has_label(&message, "\x04pair") && !has_label(&message, "opener") {
            let Some(first) = single.take() else {
                single = Some(message);
                continue;
            };
            stream.write_all(&Voice::new(site, &FIRST, 1).reply(&first, SAVED)).await.ok()?;
        }
        let is_forged = ["forger", "removed", "backdater"].iter().any(|it| has_label(&message, it));
        let answer = if is_forged { (Rcode::NOTAUTH, 18, "") } else { SAVED };
        stream.write_all(&Voice::new(site, &FIRST, 1).reply(&message, answer)).await.ok()?;
        if is_forged {
            sleep(Duration::from_millis(200)).await;
        }
    }
}

fn has_label(message: &[u8], label: &str) -> bool {
    message.windows(label.len()).any(|bytes| bytes == label.as_bytes())
}

/// The last is removed once the guard has fetched the keys.
#[rustfmt::skip]
const REGISTRARS: [&str; 21] = [
    "a.", "b.", "c.", "d.", "e.", "f.", "g.", "h.", "i.", "j.", "k.", "l.", "m.", "n.", "o.", "p.",
    "r1.", "r2.", "pair.", "backdater.", "removed.",
];

fn key_of(signer: &str) -> SigningKey {
    SigningKey::from_bytes(blake3::hash(signer.as_bytes()).as_bytes())
}

/// Two sites are hostile, and list the forger's key for every registrar, and many times.
async fn list_keys(site: u8, mut stream: TcpStream, is_first: bool) -> Option<()> {
    let entry = |signer| {
        let key = key_of(if site <= 2 { "forger." } else { signer });
        let mut dates_before_key = [None; 8];
        dates_before_key[0] = (signer == "backdater.").then_some((0_u32, u32::MAX));
        (
            septet_ledger::account_key(&name(signer)),
            key.verifying_key().to_bytes(),
            dates_before_key,
        )
    };
    let listed = REGISTRARS.len() - usize::from(!is_first && site > 2);
    let body = borsh::to_vec(&REGISTRARS.map(entry)[..listed].repeat(3)).unwrap();
    let head = format!("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n", body.len());
    let _request = stream.read(&mut [0; 4096]).await.ok()?;
    stream.write_all(&[head.as_bytes(), &body].concat()).await.ok()
}

/// If it `knows_keys`, it can reach the sites' HTTP ports and has been to them.
async fn relaying_guard(knows_keys: bool) -> Guard {
    counted_guard(knows_keys).await.0
}

/// Also tells how many connections it has open to site 1.
async fn counted_guard(knows_keys: bool) -> (Guard, impl Fn() -> usize) {
    let first = Arc::new(());
    let (mut ports, mut http_ports) = (Vec::new(), Vec::new());
    for site in ALL {
        let ((listener, port), (http, http_port)) = (listen().await, listen().await);
        ports.push(port);
        http_ports.push(if knows_keys { http_port } else { DEAD });
        let open = if site == 1 { first.clone() } else { Arc::new(()) };
        tokio::spawn(async move {
            let mut is_first = true;
            loop {
                tokio::select! {
                    Ok((stream, _)) = listener.accept() => tokio::spawn(serve(site, stream, open.clone())),
                    Ok((stream, _)) = http.accept() => tokio::spawn(list_keys(site, stream, take(&mut is_first))),
                };
            }
        });
    }
    let mut config = config(ports, Mode::Fresh);
    config.cluster.replicas.iter_mut().zip(http_ports).for_each(|(it, port)| it.http_port = port);
    let guard = Guard::start(config).unwrap();
    if knows_keys {
        exchange_on(&mut connect(&guard, 99).await, &signed_by("forger.")).await;
        until("it has the keys", async || guard.known_registrars() == REGISTRARS.len()).await;
    }
    (guard, move || Arc::strong_count(&first) - 2)
}

fn signed_by(signer: &str) -> Vec<u8> {
    signed_as(signer, signer)
}

/// An update in the name of `signer`, with the key of `author`. The name of that is in it.
fn signed_as(signer: &str, author: &str) -> Vec<u8> {
    signed_with(signer, author, 1)
}

/// The first update of `pair.` on a connection, whose outcome tells that its quota has room for two.
fn opener() -> Vec<u8> {
    let update = [
        &b"\0\0\x28\0\0\x01\0\0\0\x01\0\0\x05quill\0\0\x06\0\x01"[..],
        b"\x06opener\xc0\x0c\0\xff\0\xff\0\0\0\0\0\0",
    ];
    let now_s = (now_ms() / 1_000) as u32;
    let validity = Validity { inception: now_s - 60, expiration: now_s + 120 };
    septet_ledger::update::sign(update.concat(), &name("pair."), &key_of("pair."), validity)
}

/// It adds so many records. That of `ahead.` is dated a minute ahead.
fn signed_with(signer: &str, author: &str, records: usize) -> Vec<u8> {
    let mut update = MessageBuilder::new_vec().question();
    update.header_mut().set_opcode(Opcode::UPDATE);
    update.header_mut().set_id(rand::random());
    update.push((origin(), Rtype::SOA)).unwrap();
    let mut update = update.authority();
    let owner = name(&format!("{author}n{}.quill.", rand::random::<u64>()));
    for _ in 0..records {
        update.push((&owner, Class::IN, 60, Ns::new(name("ns.example.")))).unwrap();
    }
    let now_s = (now_ms() / 1_000) as u32 + if author == "ahead." { 120 } else { 0 };
    let validity = Validity { inception: now_s - 60, expiration: now_s + 120 };
    septet_ledger::update::sign(update.finish(), &name(signer), &key_of(author), validity)
}

#[tokio::test]
async fn forgeries_do_not_hold_up_the_updates_of_another_address() {
    let (guard, forger) = (relaying_guard(false).await, RegistrarKey::generate(name("forger.")));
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
async fn has_room_after_replays(over_tcp: bool, knows_keys: bool) -> bool {
    let (guard, genuine) = (relaying_guard(knows_keys).await, signed_by("r1."));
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
    exchange_on(&mut stream, &opener()).await;
    stream.write_all(&framed(&signed_by("pair."))).await.unwrap();
    exchange_on(&mut stream, &signed_by("pair.")).await.header().rcode() == Rcode::NOERROR
}

#[tokio::test]
async fn replays_from_invented_addresses_leave_room_for_a_registrar_on_tcp() {
    assert!(has_room_after_replays(false, false).await);
}

#[tokio::test]
async fn replays_from_16_true_addresses_leave_room_for_a_registrar() {
    let has_room = has_room_after_replays(true, true).await;
    assert!(has_room, "the registrar has one update relayed at a time");
}

#[tokio::test]
async fn forgeries_do_not_hold_up_the_updates_of_their_own_address() {
    an_update_passes(&relaying_guard(true).await, ("r1.", "forger.")).await;
}

#[tokio::test]
#[should_panic(expected = "the update has waited for every forgery")]
async fn known_bug_45_without_the_registrars_keys_forgeries_hold_up_their_own_address() {
    an_update_passes(&relaying_guard(false).await, ("r1.", "forger.")).await;
}

#[tokio::test]
async fn a_key_that_the_sites_have_removed_holds_up_no_registrar() {
    let guard = relaying_guard(true).await;
    assert_eq!(exchange(&guard, &signed_by("removed.")).await.header().rcode(), Rcode::NOTAUTH);
    // It fetches the keys once in ten seconds at most.
    let has_dropped_it = async || guard.known_registrars() < REGISTRARS.len();
    timeout(Duration::from_secs(40), until("it is gone", has_dropped_it))
        .await
        .expect("it is kept");
    an_update_passes(&guard, ("removed.", "removed.")).await;
}

#[tokio::test]
async fn a_registrar_whose_updates_date_from_before_its_key_holds_up_no_other() {
    an_update_passes(&relaying_guard(true).await, ("backdater.", "backdater.")).await;
}

#[tokio::test]
async fn nor_does_it_beside_16_other_registrars() {
    let guard = relaying_guard(true).await;
    // These keep their connections for ten seconds.
    let updates = Vec::from_iter(REGISTRARS[..16].iter().map(|it| signed_by(it)));
    futures::future::join_all(updates.iter().map(|it| exchange(&guard, it))).await;
    an_update_passes(&guard, ("backdater.", "backdater.")).await;
}

#[tokio::test]
async fn a_registrar_without_connections_of_its_own_can_have_two_updates_under_way() {
    let guard = relaying_guard(true).await;
    let updates = Vec::from_iter(REGISTRARS[..16].iter().map(|it| signed_by(it)));
    futures::future::join_all(updates.iter().map(|it| exchange(&guard, it))).await;
    let mut stream = connect(&guard, 1).await;
    exchange_on(&mut stream, &opener()).await;
    stream.write_all(&framed(&signed_by("pair."))).await.unwrap();
    let reply = exchange_on(&mut stream, &signed_by("pair.")).await;
    assert_eq!(reply.header().rcode(), Rcode::NOERROR);
}

/// Each of the forgeries has this signer and author.
async fn an_update_passes(guard: &Guard, forgery: (&str, &str)) {
    let (socket, mut reply) = (UdpSocket::bind("127.0.0.1:0").await.unwrap(), [0; 512]);
    for (signer, author) in [forgery; 8].into_iter().chain([("r1.", "r1.")]) {
        socket.send_to(&signed_as(signer, author), guard.address()).await.unwrap();
    }
    for _ in 0..8 {
        socket.recv(&mut reply).await.unwrap();
        if reply[3] == 0 {
            return;
        }
    }
    panic!("the update has waited for every forgery");
}

async fn send_from(socket: &UdpSocket, guard: &Guard, message: &[u8]) -> u8 {
    let mut reply = [0; 512];
    socket.send_to(message, guard.address()).await.unwrap();
    while socket.recv(&mut reply).await.is_ok() && reply[..2] != message[..2] {}
    reply[3]
}

/// The sites decide only the updates of `r1.`, so all others wait at the guard for its 8 s.
#[tokio::test]
async fn updates_that_wait_take_no_room_from_queries_or_from_another_address() {
    let stage = Stage::new(&ALL);
    for site in ALL {
        stage.play(site, move |_, message| {
            let save = || Voice::new(site, &FIRST, 1).reply(message, SAVED).split_off(2);
            (message[2] == 0x28)
                .then(|| has_label(message, "\x02r1\0").then(save).unwrap_or_default())
        });
    }
    let guard = stage.guard(Mode::Fresh, &ALL).await;
    // Anyone can replay a genuine update, and its address then gets connections of its own.
    let stranger = UdpSocket::bind("127.0.0.2:0").await.unwrap();
    assert_eq!(send_from(&stranger, &guard, &signed_by("r1.")).await, 0);
    let large = (1..).map(|it| signed_with("x.", "x.", 10 * it)).find(|it| it.len() >= 15 << 10);
    let large = large.unwrap();
    for _ in 0..1_100 {
        stranger.send_to(&large, guard.address()).await.unwrap();
        assert_eq!(ink(&guard).await, Seen::Fresh(10), "the updates have taken all the room");
    }
    assert_eq!(exchange(&guard, &signed_by("r1.")).await.header().rcode(), Rcode::NOERROR);
}

/// A replay gets its address connections, an update without a verdict keeps them open, and a
/// forgery takes them from the address.
#[tokio::test]
async fn a_stranger_cannot_make_a_guard_open_ever_more_connections() {
    let (guard, connections) = counted_guard(false).await;
    let (genuine, stranger) = (signed_by("r1."), UdpSocket::bind("127.0.0.2:0").await.unwrap());
    let others = UdpSocket::bind("127.0.0.2:0").await.unwrap();
    for _ in 0..15 {
        send_from(&stranger, &guard, &genuine).await;
        others.send_to(&signed_by("ahead."), guard.address()).await.unwrap();
        send_from(&stranger, &guard, &signed_by("forger.")).await;
    }
    // One is for queries, three are shared among strangers, and one is that address's own.
    assert!(connections() <= 8, "it has {} connections to each site", connections());
}
