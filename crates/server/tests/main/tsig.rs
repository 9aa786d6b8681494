//! RFC 8945, with requests and MACs that are built here byte by byte.

use std::net::UdpSocket;
use std::time::{Duration, UNIX_EPOCH};

use aws_lc_rs::hmac;
use septet_server::settings::{Notify, RateLimit, Secondaries, Secret, Settings, TsigKey};

use crate::fixture::*;

const ALGORITHM: &[u8] = b"\x0bhmac-sha256\0";
const RECORD_START: &[u8] = b"\x01k\0\0\xfa\0\xff\0\0\0\0";
const COVERED_START: &[u8] = b"\x01k\0\0\xff\0\0\0\0";

fn serving(secondaries: Secondaries) -> Fixture {
    serving_with(secondaries, Settings::default())
}

fn serving_with(secondaries: Secondaries, rest: Settings) -> Fixture {
    let secret = Secret("AAAAAAAAAAAAAAAAAAAAAA==".into());
    let keys = vec![TsigKey { name: "K.".into(), algorithm: "HMAC-SHA256".into(), secret }];
    let secondaries = Secondaries { keys, ..secondaries };
    let fixture = Fixture::set(Settings { secondaries, ..rest });
    fixture.exposed.publish(snapshot(1));
    fixture
}

fn sized(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u16).to_be_bytes(), bytes].concat()
}

fn mac(secret: u8, parts: &[&[u8]]) -> Vec<u8> {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &[secret; 16]), &parts.concat()).as_ref().into()
}

#[derive(Clone, Copy, Debug)]
struct Signing {
    secret: u8,
    late_s: i64,
    algorithm: &'static [u8],
    mac_bytes: usize,
    /// That of the section into which the TSIG is counted.
    count_at: usize,
}

const SOUND: Signing =
    Signing { secret: 0, late_s: 0, algorithm: ALGORITHM, mac_bytes: 32, count_at: 11 };

/// The reply, its TSIG's error if it has one, and whether its MAC is right.
fn exchange(fixture: &Fixture, mut query: Vec<u8>, how: Signing) -> (Vec<u8>, Option<u8>, bool) {
    let time_s = UNIX_EPOCH.elapsed().unwrap().as_secs() as i64 - how.late_s;
    let timers = (time_s << 16 | 300).to_be_bytes();
    let mut ours = mac(how.secret, &[&query, COVERED_START, ALGORITHM, &timers, &[0; 4]]);
    ours.resize(how.mac_bytes, 0);
    let data = [how.algorithm, &timers, &sized(&ours), &query[..2], &[0; 4]].concat();
    query.extend([RECORD_START, &sized(&data)].concat());
    query[how.count_at] += 1;

    let reply = Udp::to(fixture.address).ask(&query);
    let Some(at) = reply.windows(RECORD_START.len()).rposition(|it| it == RECORD_START) else {
        return (reply, None, false);
    };
    let (mut body, data) = (reply[..at].to_vec(), &reply[at + RECORD_START.len() + 2..]);
    let (timers, rest) = data[ALGORITHM.len()..].split_at(8);
    let (theirs, rest) = rest[2..].split_at(rest[1].into());
    body[11] -= 1;
    let right = mac(0, &[&sized(&ours), &body, COVERED_START, ALGORITHM, timers, &rest[2..]]);
    (reply.clone(), Some(rest[3]), theirs == right)
}

#[test]
fn each_fault_of_a_tsig_gets_its_own_error_which_is_signed_if_the_mac_was_good() {
    let fixture = serving(Secondaries::default());
    for (how, expected) in [
        (SOUND, (0, Some(0), true)),
        (Signing { algorithm: b"\x0bHMAC-SHA256\0", ..SOUND }, (0, Some(0), true)),
        (Signing { secret: 1, ..SOUND }, (9, Some(16), false)),
        (Signing { secret: 1, late_s: 600, ..SOUND }, (9, Some(16), false)),
        (Signing { secret: 1, mac_bytes: 16, ..SOUND }, (9, Some(16), false)),
        (Signing { algorithm: b"\x0bhmac-sha512\0", ..SOUND }, (9, Some(17), false)),
        (Signing { late_s: 600, ..SOUND }, (9, Some(18), true)),
        (Signing { late_s: -600, ..SOUND }, (9, Some(18), true)),
        (Signing { mac_bytes: 16, ..SOUND }, (9, Some(22), true)),
        (Signing { mac_bytes: 0, ..SOUND }, (1, None, false)),
        (Signing { mac_bytes: 15, ..SOUND }, (1, None, false)),
        (Signing { mac_bytes: 33, ..SOUND }, (1, None, false)),
        (Signing { count_at: 7, ..SOUND }, (1, None, false)),
    ] {
        let (reply, error, is_signed) = exchange(&fixture, soa_query(1), how);
        assert_eq!((reply[3] & 0xf, error, is_signed), expected, "{how:?}");
    }
}

#[test]
fn every_reply_to_a_good_tsig_is_signed() {
    let (fixture, mut later_edns) = (serving(Secondaries::default()), with_edns(soa_query(1)));
    later_edns[soa_query(1).len() + 6] = 1;
    for (query, rcode) in [(message(1, 2, 6), 4), (update(1), 5), (later_edns, 0), (vec![0; 12], 1)]
    {
        let (reply, error, is_signed) = exchange(&fixture, query, SOUND);
        assert_eq!((reply[3] & 0xf, reply[7], error, is_signed), (rcode, 0, Some(0), true));
    }
}

#[test]
fn a_signed_query_for_the_soa_gets_its_zoneversion_and_its_rrsig() {
    let mut query = [&soa_query(1), &b"\0\0\x29\x04\xd0\0\0\x80\0\0\x04\0\x13\0\0"[..]].concat();
    query[11] = 1;
    let fixture = serving(Secondaries::default());
    let unsigned = Udp::to(fixture.address).ask(&query);
    let (reply, _, is_signed) = exchange(&fixture, query, SOUND);
    assert_eq!(option(&reply, 19).unwrap(), option(&unsigned, 19).unwrap());
    assert_eq!((reply[7], is_signed), (2, true));
}

#[test]
fn a_notify_that_is_answered_with_an_error_is_not_repeated() {
    let secondary = UdpSocket::bind("127.0.0.1:0").unwrap();
    let notify = vec![Notify { to: secondary.local_addr().unwrap(), from: None, key: None }];
    let (_fixture, mut buffer) = (serving(Secondaries { notify, ..Default::default() }), [0; 512]);
    secondary.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let (length, site) = secondary.recv_from(&mut buffer).unwrap();
    (buffer[2], buffer[3]) = (buffer[2] | 0x80, 4);
    secondary.send_to(&buffer[..length], site).unwrap();
    secondary.set_read_timeout(Some(Duration::from_millis(1_500))).unwrap();
    assert!(secondary.recv(&mut buffer).is_err());
}

/// Bug 669.
#[test]
fn the_refusal_of_an_update_keeps_its_code_under_the_rate_limit() {
    let rate_limit =
        RateLimit { per_second: 1, distinct_kb_per_second: Some(0), slip: 1, exempt: vec![] };
    let fixture =
        serving_with(Secondaries::default(), Settings { rate_limit, ..Settings::default() });
    let mut replies = std::iter::repeat_with(|| exchange(&fixture, update(1), SOUND).0);
    assert_eq!(replies.find(|reply| reply[2] & 2 != 0).unwrap()[3] & 0xf, 5);
}
