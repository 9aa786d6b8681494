//! Transfers that no stock primary sends on request. The lab's tests have a real one, and a cluster.

use super::{
    store::{Side, Store},
    transfer::refresh,
};
use domain::{
    base::{
        Message, MessageBuilder, Serial, Ttl,
        iana::{Rcode, Rtype},
    },
    rdata::{Ns, Soa},
};
use septet_client::primary::Primary;
use septet_server::tsig::{self, Key};
use septet_zone::{Name, answer::Query};
use std::{
    io::{Read, Write},
    net::TcpListener,
    sync::{Arc, atomic::AtomicBool, mpsc},
    thread,
    time::{Duration, Instant},
};

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

fn key() -> Arc<Key> {
    Arc::new(Key::new("k.", "hmac-sha256", "c2VjcmV0", 1).unwrap())
}

fn listen() -> (TcpListener, Primary) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    (listener, Primary { address, origin: name("quill."), key: Some(key()) })
}

/// The first label of each name in the primary's copy.
fn names_in(store: &mut Store) -> String {
    let rows = store.edit(|it| it.subtree(Side::Primary, it.origin, 99)).unwrap().0;
    String::from_iter(rows.iter().map(|it| it.0.first().to_string()))
}

/// Answers one request with messages that `|` parts. A number is an SOA's serial, and a letter a
/// delegation. `!` leaves the TSIG out, and `?` changes a byte under it.
fn answer(listener: &TcpListener, ixfr: &str, axfr: &str) -> Option<()> {
    let (mut socket, mut length) = (listener.accept().ok()?.0, [0; 2]);
    socket.read_exact(&mut length).ok()?;
    let mut bytes = vec![0; u16::from_be_bytes(length).into()];
    socket.read_exact(&mut bytes).ok()?;
    let query = Query::parse(&bytes)?;
    let mut signer = tsig::check(&[key()], &bytes, &query).ok()??.signer;
    let script = match query.qtype() {
        Rtype::SOA => ixfr.split(' ').next()?,
        Rtype::IXFR => ixfr,
        _ => axfr,
    };
    for words in script.split('|') {
        let request = Message::from_octets(&bytes[..]).unwrap();
        let mut reply = MessageBuilder::new_vec().start_answer(&request, Rcode::NOERROR).unwrap();
        for word in words.split_whitespace().filter(|it| !"!?".contains(it)) {
            let ttl = Ttl::HOUR;
            let soa = |serial| Soa::new(name("a."), name("b."), Serial(serial), ttl, ttl, ttl, ttl);
            match word.parse() {
                Ok(serial) => reply.push((name("quill."), ttl, soa(serial))),
                Err(_) => reply.push((name(&format!("{word}.quill.")), ttl, Ns::new(name("ns.")))),
            }
            .unwrap();
        }
        let mut reply = reply.finish();
        if !words.contains('!') {
            signer.sign(&mut reply);
        }
        reply[13] ^= u8::from(words.contains('?'));
        let _has_left =
            socket.write_all(&[&(reply.len() as u16).to_be_bytes(), &reply[..]].concat());
    }
    Some(())
}

#[test]
fn only_a_whole_signed_and_later_transfer_changes_the_copy() {
    let (dir, origin) = (tempfile::tempdir().unwrap(), name("quill."));
    let mut store = Store::open(dir.path(), &origin).unwrap();
    store
        .edit(|it| it.change(Side::Cluster, &name("a.quill."), |row| row.add(Rtype::NS, 0, &[0])))
        .unwrap();
    for (ixfr, axfr, setback, copy) in [
        ("5", "5 a b | c 5", "", "abc"),
        ("6 a", "", "closed the connection", "abc"),
        ("7 5 a 6 | 6 b 7", "", "closed the connection", "abc"),
        ("6 5 a 6 | 6 !", "", "has no TSIG", "abc"),
        ("6 5 a 6 | 6 ?", "", "another key", "abc"),
        ("6 6", "", "no delegations", "abc"),
        ("6 5 a b c 6 6", "", "no delegations", "abc"),
        ("7 5 a 6 d | 6 b 7 7", "", "", "cd"),
        // Differences that do not fit the copy, or have a gap, give way to the whole zone.
        ("8 7 z 8 8", "8 c e 8", "", "ce"),
        ("11 8 c 9 10 11 11", "11 e f 11", "", "ef"),
        ("10", "10 f 10", "gone back from 11 to 10", "ef"),
        // That is another history, in which serial 11 has other records.
        ("11", "11 f 11", "gone back, and has only come to 11 again", "ef"),
        ("12 11 12 g 12", "12 f g 12", "", "fg"),
        ("13 12 13 h 13", "", "", "fgh"),
    ] {
        let (listener, primary) = listen();
        thread::spawn(move || while answer(&listener, ixfr, axfr).is_some() {});
        let whole_at = &mut Some(Instant::now());
        let outcome = refresh(&primary, &mut store, whole_at, &AtomicBool::new(false)).unwrap();
        let told = outcome.err().map(|it| it.to_string()).unwrap_or_default();
        assert!(told.contains(setback) && told.is_empty() == setback.is_empty(), "{ixfr}: {told}");

        drop(store);
        store = Store::open(dir.path(), &origin).unwrap();
        assert_eq!(names_in(&mut store), copy, "{ixfr}");
    }
}

#[test]
fn a_primary_that_was_out_of_sight_may_have_another_history_so_its_whole_zone_is_taken() {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, mut whole_at) = (Store::open(dir.path(), &name("quill.")).unwrap(), None);
    for (is_restarted, ixfr, axfr, copy) in [
        (false, "5", "5 a 5", "a"),
        (false, "6 5 6 b 6", "", "ab"),
        (false, "", "", "ab"),
        (false, "7 6 7 d 7", "7 a c d 7", "acd"),
        (false, "8 7 8 e 8", "", "acde"),
        (true, "8", "8 a f 8", "af"),
        (false, "8", "8 z 8", "af"),
    ] {
        let (listener, primary) = listen();
        thread::spawn(move || while answer(&listener, ixfr, axfr).is_some() {});
        whole_at.take_if(|_| is_restarted);
        let outcome = refresh(&primary, &mut store, &mut whole_at, &AtomicBool::new(false));
        assert_eq!(outcome.unwrap().is_ok(), !ixfr.is_empty(), "{ixfr}");
        assert_eq!(names_in(&mut store), copy, "{ixfr}");
    }
}

#[test]
fn a_transfer_is_read_to_its_end_while_the_store_stands_still() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = Store::open(dir.path(), &name("quill.")).unwrap();
    // These 16 MB are more than the sockets' buffers take.
    let long = "x".repeat(63);
    let axfr =
        format!("5 {} z 5", (format!("{long}.{long}.{long} ").repeat(250) + "|").repeat(300));
    let ((listener, primary), (sent, has_sent), pause) = (listen(), mpsc::channel(), store.block());
    thread::spawn(move || {
        sent.send(answer(&listener, "5", "").and_then(|()| answer(&listener, "5", &axfr)))
    });
    let follower = thread::spawn(move || {
        refresh(&primary, &mut store, &mut None, &AtomicBool::new(false)).unwrap().unwrap();
        names_in(&mut store)
    });
    assert_eq!(has_sent.recv_timeout(Duration::from_secs(60)), Ok(Some(())));
    drop(pause);
    assert_eq!(follower.join().unwrap(), long + "z");
}

#[test]
fn a_damaged_record_in_the_state_folder_is_never_read() {
    let (dir, origin) = (tempfile::tempdir().unwrap(), name("quill."));
    let (cut, host) = (name("a.quill."), name("unmistakable.example."));
    let add = |row: &mut super::row::Row| row.add(Rtype::NS, 0, host.as_slice());
    let mut store = Store::open(dir.path(), &origin).unwrap();
    store.edit(|it| it.change(Side::Primary, &cut, add)).unwrap();
    drop(store);

    let file = dir.path().join("copies.redb");
    let mut bytes = std::fs::read(&file).unwrap();
    let at = bytes.windows(host.len()).position(|it| it == host.as_slice()).unwrap();
    bytes[at + 1] ^= 1;
    std::fs::write(&file, bytes).unwrap();
    let error = Store::open(dir.path(), &origin).err().expect("the folder is refused");
    assert!(format!("{error:#}").contains("start with an empty folder"), "{error:#}");
}
