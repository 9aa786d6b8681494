//! Which messages of local clients become updates, and how many.

use super::{ALL, stage::*};
use crate::{
    cluster, name, origin,
    signing::{Answer, SAVED, Voice, framed, zone_key},
    submit::{growing, receive, sign},
};
use bytes::Bytes;
use domain::{
    base::{
        Message, MessageBuilder, Rtype,
        iana::{Class, Opcode, Rcode},
    },
    rdata::{Ns, tsig::Time48},
    tsig::{Algorithm, ClientTransaction, Key},
};
use septet_client::{
    RegistrarKey, RollbackDetector,
    guard::{Config, Guard, Mode, TsigKey},
};
use septet_ledger::update::acknowledgment;
use std::{
    collections::HashSet,
    path::Path,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{io::AsyncWriteExt, net::UdpSocket};

/// Has all sites sign what `judge` says of each update. Gives the number of different ones so far.
pub fn decide(stage: &Stage, judge: fn(&Bytes) -> Answer) -> impl Fn() -> usize + use<> {
    let seen = Arc::new(Mutex::new(HashSet::new()));
    for site in ALL {
        let seen = seen.clone();
        stage.play(site, move |_, message| {
            let is_update = message[2] == 0x28;
            let update = acknowledgment::asked_for(&Bytes::copy_from_slice(message));
            let update = update.filter(|_| is_update)?;
            seen.lock().unwrap().insert(update.clone());
            Some(Voice::new(site, &FIRST, 1).reply(message, judge(&update)).split_off(2))
        });
    }
    move || seen.lock().unwrap().len()
}

/// An unsigned update that adds (with class IN) or deletes (with NONE) a name server.
pub fn update(id: u16, owner: &str, class: Class) -> MessageWithoutTsig {
    let mut message = MessageBuilder::new_vec().question();
    message.header_mut().set_id(id);
    message.header_mut().set_opcode(Opcode::UPDATE);
    message.push((origin(), Rtype::SOA)).unwrap();
    let mut message = message.authority();
    message.push((name(owner), class, 0, Ns::new(name("ns.example.")))).unwrap();
    message.additional()
}

type MessageWithoutTsig = domain::base::message_builder::AdditionalBuilder<Vec<u8>>;

pub fn keyed_guard(stage: &Stage, key: &Path, tsig_key: Option<TsigKey>) -> Guard {
    let key = Some(RegistrarKey::load(key).unwrap());
    Guard::start(Config { key, tsig_key, ..config(stage.ports().collect(), Mode::Fresh) }).unwrap()
}

/// The guard's file, and the client's key.
pub fn tsig_key(folder: &Path) -> (std::path::PathBuf, Key) {
    let file = folder.join("tsig");
    let text = format!("key local {{ algorithm hmac-sha256; secret {}; }};", "A".repeat(44));
    std::fs::write(&file, text).unwrap();
    (file, Key::new(Algorithm::Sha256, &[0; 33], "local".parse().unwrap(), None, None).unwrap())
}

async fn send(socket: &UdpSocket, guard: &Guard, message: &[u8]) -> Rcode {
    let mut reply = [0; 1232];
    socket.send_to(message, guard.address()).await.unwrap();
    socket.recv(&mut reply).await.unwrap();
    Message::from_octets(&reply[..]).unwrap().header().rcode()
}

#[tokio::test]
async fn a_copy_of_a_tsig_message_is_the_same_update_at_a_guard_that_has_forgotten_it() {
    let (stage, folder) = (Stage::new(&ALL), tempfile::tempdir().unwrap());
    let updates = decide(&stage, |_| SAVED);
    let key = RegistrarKey::generate(name("r1.")).save(&folder).unwrap();
    let (tsig_file, tsig) = tsig_key(folder.path());
    let signed_at_s = u64::from(Time48::now());
    let signed = |late_s| {
        let mut message = update(7, "ink.quill.", Class::IN);
        let time = Time48::from_u64(signed_at_s + late_s);
        ClientTransaction::request(&tsig, &mut message, time).unwrap();
        message.finish()
    };
    // The TSIG does not cover the ID in the header.
    let under_another_id = [&[9, 9], &signed(0)[2..]].concat();
    for (message, count) in [(signed(0), 1), (signed(0), 1), (under_another_id, 1), (signed(1), 2)]
    {
        let guard = keyed_guard(&stage, &key, TsigKey::load(&tsig_file).ok());
        let rcode = exchange(&guard, &message).await.header().rcode();
        assert_eq!((rcode, updates()), (Rcode::NOERROR, count));
    }
}

#[tokio::test]
async fn a_message_id_that_is_used_again_makes_a_new_update() {
    let (stage, folder) = (Stage::new(&ALL), tempfile::tempdir().unwrap());
    let updates = decide(&stage, |_| SAVED);
    let key = RegistrarKey::generate(name("r1.")).save(&folder).unwrap();
    let guard = keyed_guard(&stage, &key, None);
    let mut stream = connect(&guard, 1).await;
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    for (id, class) in [(7, Class::IN), (8, Class::NONE), (7, Class::IN), (7, Class::IN)] {
        let (message, before) = (update(id, "ink.quill.", class).finish(), updates());
        let rcode = exchange_on(&mut stream, &message).await.header().rcode();
        assert_eq!((rcode, updates()), (Rcode::NOERROR, before + 1));
    }
    for class in [Class::IN, Class::NONE, Class::IN] {
        let (message, before) = (update(7, "pen.quill.", class).finish(), updates());
        assert_eq!(
            (send(&socket, &guard, &message).await, updates()),
            (Rcode::NOERROR, before + 1)
        );
    }
}

#[tokio::test]
async fn a_datagram_that_may_be_a_retransmission_or_not_is_neither_signed_nor_acknowledged() {
    let (stage, folder) = (Stage::new(&ALL), tempfile::tempdir().unwrap());
    let updates = decide(&stage, |_| SAVED);
    let key = RegistrarKey::generate(name("r1.")).save(&folder).unwrap();
    let guard = keyed_guard(&stage, &key, None);
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    for (id, owner, class, expected) in [
        (7, "ink.quill.", Class::IN, (Rcode::NOERROR, 1)),
        (8, "pen.quill.", Class::IN, (Rcode::NOERROR, 2)),
        // The name may have been changed in another way.
        (7, "ink.quill.", Class::IN, (Rcode::SERVFAIL, 2)),
        (9, "INK.quill.", Class::NONE, (Rcode::NOERROR, 3)),
        (7, "ink.quill.", Class::IN, (Rcode::SERVFAIL, 3)),
    ] {
        let rcode = send(&socket, &guard, &update(id, owner, class).finish()).await;
        assert_eq!((rcode, updates()), expected);
    }
}

#[tokio::test]
async fn a_second_try_from_another_port_is_not_a_second_update() {
    let (stage, folder) = (Stage::new(&ALL), tempfile::tempdir().unwrap());
    let updates = decide(&stage, |_| SAVED);
    let key = RegistrarKey::generate(name("r1.")).save(&folder).unwrap();
    let (guard, message) = (keyed_guard(&stage, &key, None), update(7, "ink.quill.", Class::IN));
    for (host, expected) in [(1, Rcode::NOERROR), (2, Rcode::SERVFAIL)] {
        let reply = exchange_on(&mut connect(&guard, host).await, message.as_slice()).await;
        assert_eq!((reply.header().rcode(), updates()), (expected, 1));
    }
}

#[tokio::test]
async fn a_retransmission_to_a_guard_that_has_restarted_is_not_a_second_update() {
    let (stage, folder) = (Stage::new(&ALL), tempfile::tempdir().unwrap());
    let updates = decide(&stage, |_| SAVED);
    let key = RegistrarKey::generate(name("r1.")).save(&folder).unwrap();
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    for (id, expected) in
        [(7, (Rcode::NOERROR, 1)), (7, (Rcode::SERVFAIL, 1)), (8, (Rcode::NOERROR, 2))]
    {
        let (rollbacks, _) =
            RollbackDetector::open(folder.path(), &cluster(stage.ports()), &zone_key());
        let (key, config) =
            (RegistrarKey::load(&key).ok(), config(stage.ports().collect(), Mode::Fresh));
        let guard = Guard::start(Config { key, rollbacks, ..config }).unwrap();
        let rcode = send(&socket, &guard, update(id, "ink.quill.", Class::IN).as_slice()).await;
        assert_eq!((rcode, updates()), expected);
    }
}

#[tokio::test]
async fn a_retransmission_shares_an_outcome_that_is_still_open() {
    let (mut stage, folder) = (Stage::new(&[1]), tempfile::tempdir().unwrap());
    let updates = decide(&stage, |_| SAVED);
    let key = RegistrarKey::generate(name("r1.")).save(&folder).unwrap();
    let (guard, message) = (keyed_guard(&stage, &key, None), update(7, "ink.quill.", Class::IN));
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    for message in [message.as_slice(), message.as_slice()] {
        socket.send_to(message, guard.address()).await.unwrap();
    }
    // The guard reads its datagrams in order.
    assert_eq!(send(&socket, &guard, &question("elsewhere.", Rtype::NS)).await, Rcode::REFUSED);
    (2..=3).for_each(|site| stage.run(site, (site, 1)));
    for mut reply in [[0; 512]; 2] {
        socket.recv(&mut reply).await.unwrap();
        assert_eq!((reply[3], updates()), (0, 1));
    }
}

fn has_label(update: &[u8], label: &[u8; 4]) -> bool {
    update.windows(4).any(|it| it == label)
}

const UNDECIDED: Answer = (Rcode::SERVFAIL, 0, "no quorum");

/// Sends one update of each kind after an outcome that has told `room_bytes`, if any. Gives how many the
/// sites are shown before one of another registrar, and before they decide any.
async fn shown_at_a_quota(room_bytes: Option<i64>) -> usize {
    let (stage, folder) = (Stage::new(&ALL), tempfile::tempdir().unwrap());
    let (seen, may_decide) =
        (Arc::new(Mutex::new(HashSet::new())), Arc::new(AtomicBool::new(false)));
    for site in ALL {
        let (seen, may_decide) = (seen.clone(), may_decide.clone());
        let room_bytes = room_bytes.filter(|_| site > 2).unwrap_or(i64::MAX);
        stage.play(site, move |_, message| {
            let update = acknowledgment::asked_for(&Bytes::copy_from_slice(message));
            let update = update.filter(|_| message[2] == 0x28)?;
            let is_aside = has_label(&update, b"\x03nib") || has_label(&update, b"\x03n99");
            seen.lock().unwrap().extend((!is_aside).then_some(update));
            let answer = if is_aside || may_decide.load(Relaxed) { SAVED } else { UNDECIDED };
            let voice = Voice { room_bytes, ..Voice::new(site, &FIRST, 1) };
            Some(voice.reply(message, answer).split_off(2))
        });
    }
    let key = RegistrarKey::generate(name("r1.")).save(&folder).unwrap();
    let (tsig_file, tsig) = tsig_key(folder.path());
    let with_tsig = |mut message: MessageWithoutTsig| {
        ClientTransaction::request(&tsig, &mut message, Time48::now()).unwrap();
        message.finish()
    };
    let guard = keyed_guard(&stage, &key, TsigKey::load(&tsig_file).ok());
    let mut stream = connect(&guard, 1).await;
    // The address gets connections of its own, on which the marker waits for no other update.
    exchange_on(&mut stream, growing("r2.", 99).bytes()).await;
    if room_bytes.is_some() {
        let opener = with_tsig(update(1, "nib.quill.", Class::IN));
        assert_eq!(exchange_on(&mut stream, &opener).await.header().rcode(), Rcode::NOERROR);
    }
    let messages = [
        with_tsig(update(2, "ink.quill.", Class::NONE)),
        with_tsig(update(3, "pen.quill.", Class::IN)),
        growing("r1.", 1).bytes().to_vec(),
    ];
    stream.write_all(&messages.map(|it| framed(&it)).concat()).await.unwrap();
    let marker = exchange_on(&mut stream, growing("r2.", 99).bytes()).await;
    assert_eq!(marker.header().rcode(), Rcode::NOERROR);
    let expected = if room_bytes == Some(1 << 29) { 3 } else { 1 };
    until("the first are shown", async || seen.lock().unwrap().len() >= expected).await;
    let shown = seen.lock().unwrap().len();
    may_decide.store(true, Relaxed);
    for _ in 0..3 {
        assert_eq!(receive(&mut stream).await.unwrap()[3] & 0xf, 0);
    }
    shown
}

#[tokio::test]
async fn no_site_is_shown_two_open_updates_of_a_connection_that_may_not_both_fit_their_quota() {
    assert_eq!(shown_at_a_quota(None).await, 1, "a hostile site has the first updates");
    assert_eq!(shown_at_a_quota(Some(1_000)).await, 1, "a hostile site has both");
    assert_eq!(shown_at_a_quota(Some(1 << 29)).await, 3);
}

/// After a first update, which tells that the quota has room, nothing has an outcome until a site has
/// seen the last.
#[tokio::test]
async fn no_site_is_shown_an_update_while_an_earlier_one_of_its_name_and_connection_is_open() {
    let (stage, folder) = (Stage::new(&ALL), tempfile::tempdir().unwrap());
    static HAS_SEEN_LAST: AtomicBool = AtomicBool::new(false);
    static MAY_DECIDE: AtomicBool = AtomicBool::new(false);
    let updates = decide(&stage, |update| {
        HAS_SEEN_LAST.fetch_or(has_label(update, b"\x03pen"), Relaxed);
        if has_label(update, b"\x03nib") || MAY_DECIDE.load(Relaxed) { SAVED } else { UNDECIDED }
    });
    let key = RegistrarKey::generate(name("r1.")).save(&folder).unwrap();
    let guard = keyed_guard(&stage, &key, None);
    let mut stream = connect(&guard, 1).await;
    exchange_on(&mut stream, update(9, "nib.quill.", Class::IN).as_slice()).await;
    let messages =
        [("ink.quill.", Class::IN), ("ink.quill.", Class::NONE), ("pen.quill.", Class::IN)];
    for ((owner, class), id) in messages.into_iter().zip(1..) {
        let message = update(id, owner, class).finish();
        stream.write_u16(message.len() as u16).await.unwrap();
        stream.write_all(&message).await.unwrap();
    }
    until("a site has the last update", async || HAS_SEEN_LAST.load(Relaxed)).await;
    until("a site has the first update", async || updates() > 2).await;
    assert_eq!(updates(), 1 + 2, "a hostile site has both updates");
    MAY_DECIDE.store(true, Relaxed);
    for _ in messages {
        assert_eq!(receive(&mut stream).await.unwrap()[3] & 0xf, 0);
    }
    assert_eq!(updates(), 1 + 3);
}

/// The first has expired, and so gets SERVFAIL before the guard has read the second.
#[tokio::test]
async fn no_update_passes_one_of_its_connection_that_has_no_outcome_and_a_new_connection_is_free() {
    let stage = Stage::new(&ALL);
    let (updates, guard) = (
        decide(&stage, |_| SAVED),
        start_guard(stage.ports().collect(), Mode::Fresh, in_memory(&stage)),
    );
    let (expired, later) = (sign(Duration::ZERO), sign(Duration::from_secs(60)));
    let ask = async |stream: &mut tokio::net::TcpStream, update: &[u8]| {
        stream.write_all(&[&(update.len() as u16).to_be_bytes(), update].concat()).await.unwrap();
        receive(stream).await.unwrap()[3] & 0xf
    };
    let mut stream = connect(&guard, 1).await;
    assert_eq!(ask(&mut stream, expired.bytes()).await, 2);
    assert_eq!((ask(&mut stream, later.bytes()).await, updates()), (2, 0), "it has passed");
    let end = tokio::time::timeout(Duration::from_secs(5), receive(&mut stream));
    assert_eq!(end.await, Ok(None));
    assert_eq!(ask(&mut connect(&guard, 1).await, later.bytes()).await, 0);
}

#[tokio::test]
async fn an_update_that_is_signed_for_a_few_seconds_is_relayed() {
    let stage = Stage::new(&ALL);
    let _updates = decide(&stage, |_| SAVED);
    let guard = stage.guard(Mode::Fresh, &ALL).await;
    let reply = exchange(&guard, sign(Duration::from_secs(9)).bytes()).await;
    assert_eq!(reply.header().rcode(), Rcode::NOERROR);
}

/// A site that has kept a history which was given up has higher seals than the cluster.
#[tokio::test]
async fn a_seal_in_an_acknowledgment_does_not_decide_whose_answers_count() {
    let stage = Stage::new(&ALL);
    let guard = stage.guard(Mode::Fresh, &ALL).await;
    stage.play(1, |_, message| {
        let voice = Voice::new(1, &[2; 7], 1_000);
        (message[2] == 0x28).then(|| voice.reply(message, SAVED).split_off(2))
    });
    // The others sign nothing, so the guard is sure to read that one.
    let update = septet_client::Update::new(&origin()).sign(
        &RegistrarKey::generate(name("r1.")),
        std::time::SystemTime::now(),
        Duration::from_secs(30),
    );
    assert_eq!(exchange(&guard, update.bytes()).await.header().rcode(), Rcode::SERVFAIL);
    assert_eq!(ink(&guard).await, Seen::Fresh(10));
}

/// The guard holds the deletion back, so it has not signed that when the addition comes again.
#[tokio::test]
async fn a_repeated_message_does_not_share_the_outcome_of_one_from_before_a_held_update() {
    let (stage, folder) = (Stage::new(&ALL), tempfile::tempdir().unwrap());
    let updates = decide(&stage, |_| SAVED);
    let key = RegistrarKey::generate(name("r1.")).save(&folder).unwrap();
    let guard = keyed_guard(&stage, &key, None);
    let messages = [Class::IN, Class::NONE, Class::IN];
    let frames = messages.map(|class| framed(update(7, "ink.quill.", class).as_slice()));
    let (mut stream, mut saved) = (connect(&guard, 1).await, 0);
    stream.write_all(&frames.concat()).await.unwrap();
    for _ in messages {
        saved += usize::from(receive(&mut stream).await.unwrap()[3] & 0xf == 0);
    }
    assert_eq!(saved, updates(), "the name is deleted, and its second addition is acknowledged");
    assert!(saved >= 2);
}

/// Bug 682.
#[tokio::test]
async fn a_refusal_keeps_the_code_that_the_sites_have_signed() {
    let (stage, folder) = (Stage::new(&ALL), tempfile::tempdir().unwrap());
    let _updates = decide(&stage, |_| (Rcode::REFUSED, 49_162, "locked"));
    let key = RegistrarKey::generate(name("r1.")).save(&folder).unwrap();
    let mut message = update(7, "ink.quill.", Class::IN);
    message.opt(|_| Ok(())).unwrap();
    let reply = exchange(&keyed_guard(&stage, &key, None), message.as_slice()).await;
    assert_eq!(reply.opt().unwrap().opt().extended_error().unwrap().code().to_int(), 49_162);
}

/// Bug 1541. It is the sites that keep a stock client from making these bytes twice.
#[tokio::test]
async fn a_saved_update_is_acknowledged_again_after_a_later_one_of_its_name() {
    let stage = Stage::new(&ALL);
    let (_updates, guard) = (decide(&stage, |_| SAVED), stage.guard(Mode::Fresh, &ALL).await);
    let (key, now) = (RegistrarKey::generate(name("r1.")), std::time::SystemTime::now());
    let [add, delete] = ["add ink.quill. 60 NS ns.example.", "delete ink.quill."].map(|line| {
        let script = septet_client::script::parse(&format!("{line}\nsend"), &origin());
        script.unwrap()[0].sign(&key, now, septet_client::DEFAULT_LIFETIME)
    });
    let (mut stream, updates) = (connect(&guard, 1).await, [&add, &delete, &add]);
    stream.write_all(&updates.map(|it| framed(it.bytes())).concat()).await.unwrap();
    for _ in updates {
        assert_eq!(receive(&mut stream).await.unwrap()[3] & 0xf, 0, "while it is open");
    }
    for update in updates {
        assert_eq!(exchange(&guard, update.bytes()).await.header().rcode(), Rcode::NOERROR);
    }
}

/// Bug 1541. The first signatures are of different rosters.
#[tokio::test]
async fn a_guard_that_asks_for_signatures_again_sends_the_same_message() {
    let (stage, messages) = (Stage::new(&ALL), Arc::new(Mutex::new(HashSet::new())));
    for site in ALL {
        let (has_signed, messages) = (AtomicBool::new(false), messages.clone());
        stage.play(site, move |_, message| {
            (message[2] == 0x28).then_some(())?;
            messages.lock().unwrap().insert(message.to_vec());
            let number = if has_signed.swap(true, Relaxed) { 9 } else { site + 1 };
            Some(Voice::new(site, &[number; 7], number.into()).reply(message, SAVED).split_off(2))
        });
    }
    let guard = stage.guard(Mode::Fresh, &ALL).await;
    let reply = exchange(&guard, sign(septet_client::DEFAULT_LIFETIME).bytes()).await;
    assert_eq!((reply.header().rcode(), messages.lock().unwrap().len()), (Rcode::NOERROR, 1));
}

#[tokio::test]
async fn a_tsig_retransmission_gets_its_outcome_behind_a_later_update_of_its_name() {
    let (mut stage, folder) = (Stage::new(&[1]), tempfile::tempdir().unwrap());
    let updates = decide(&stage, |_| SAVED);
    let key = RegistrarKey::generate(name("r1.")).save(&folder).unwrap();
    let ((tsig_file, tsig), now) = (tsig_key(folder.path()), Time48::now());
    let guard = keyed_guard(&stage, &key, TsigKey::load(&tsig_file).ok());
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let messages = [(7, Class::IN), (8, Class::NONE), (7, Class::IN)].map(|(id, class)| {
        let mut message = update(id, "ink.quill.", class);
        ClientTransaction::request(&tsig, &mut message, now).unwrap();
        message.finish()
    });
    for message in &messages {
        socket.send_to(message, guard.address()).await.unwrap();
    }
    // The guard reads its datagrams in order.
    assert_eq!(send(&socket, &guard, &question("elsewhere.", Rtype::NS)).await, Rcode::REFUSED);
    (2..=3).for_each(|site| stage.run(site, (site, 1)));
    for mut reply in [[0; 512]; 3] {
        socket.recv(&mut reply).await.unwrap();
        assert_eq!(reply[3], 0);
    }
    assert_eq!((send(&socket, &guard, &messages[0]).await, updates()), (Rcode::NOERROR, 2));
}
