//! Denials in an outage that leaves the serial in doubt.

use std::time::Duration;

use domain::base::iana::{Rcode, Rtype};
use domain::base::{Message, ParsedName};
use domain::rdata::Soa;
use septet_server::{Denials, Outage, Response, View, Wait};
use septet_zone::answer::Transport;
use septet_zone::{SignedSerial, Validity, nsec3};

use crate::views::{bare, in_outage, is_marked, query, refused, still, version};

const ARRIVED: Duration = Duration::from_secs(1);

fn soa_of(height: u64) -> SignedSerial {
    let zone = &version(height).snapshot;
    SignedSerial::of(zone.trie().get(&nsec3::hash(zone.origin().as_slice())).unwrap()).unwrap()
}

/// It has version 9.
fn in_doubt(denials: Denials) -> View {
    let outage = Outage { is_serial_sure: false, denials, ..Outage::lasting(version(9)) };
    View { outage: Some(outage), newest_seal_s: Some(1_500), ..in_outage() }
}

fn denied() -> Vec<u8> {
    query(1, "nothing.quill.", Rtype::A)
}

fn step(view: &View, query: &[u8], wait: &mut Wait, now: Duration) -> Option<Vec<u8>> {
    let mut buffer = [0; 1232];
    match view.respond(query, Transport::Udp, wait, now, &mut buffer) {
        Response::Reply(length) => Some(buffer[..length].to_vec()),
        _ => None,
    }
}

fn at_once(view: &View, query: &[u8]) -> Vec<u8> {
    step(view, query, &mut Wait::new(ARRIVED), ARRIVED).expect("it does not wait")
}

fn serial_in(denial: &[u8]) -> Option<u32> {
    let denial = Message::from_octets(denial).unwrap();
    assert_eq!(denial.header().rcode(), Rcode::NXDOMAIN);
    let soa = denial.authority().unwrap().limit_to::<Soa<ParsedName<_>>>().next()?;
    Some(soa.unwrap().data().serial().into_int())
}

#[test]
fn an_older_soa_is_shown_only_in_a_marked_denial() {
    let view = in_doubt(Denials::WithOlderSoa(soa_of(3)));
    let denial = at_once(&view, &denied());
    assert_eq!((serial_in(&denial), is_marked(&denial), view.omits_soa()), (Some(3), true, false));
    assert_eq!(serial_in(&at_once(&view, &bare(1, "nothing.quill.", Rtype::A))), None);
    refused(&at_once(&view, &query(1, "quill.", Rtype::SOA)));
    refused(&at_once(&view, &query(1, "_seal.quill.", Rtype::TXT)));
    let mut for_zone_version = denied();
    for_zone_version.pop();
    for_zone_version.extend([4, 0, 19, 0, 0]);
    refused(&at_once(&view, &for_zone_version));
}

#[test]
fn an_older_soa_is_left_out_unless_its_signature_is_valid() {
    for (inception, expiration) in [(1_000, 1_499), (1_501, 2_000)] {
        let mut soa = soa_of(3);
        soa.signature = septet_zone::leaf::Signatures::by_cluster_key(
            Validity { inception, expiration },
            &[0; 64],
        );
        let view = in_doubt(Denials::WithOlderSoa(soa));
        assert_eq!((serial_in(&at_once(&view, &denied())), view.omits_soa()), (None, true));
    }
}

#[test]
fn only_a_denial_waits_for_its_soa_and_no_longer_than_any_query() {
    for then_refuse in [false, true] {
        let (view, mut wait) = (in_doubt(Denials::Wait { then_refuse }), Wait::new(ARRIVED));
        assert!(is_marked(&at_once(&view, &still(1))));
        assert_eq!(step(&view, &denied(), &mut wait, ARRIVED), None);
        let limit = ARRIVED + view.wait_limit;
        assert!(!view.ends(&wait, limit - Duration::from_millis(1)) && view.ends(&wait, limit));

        for (later, serial) in [(in_outage(), 1), (in_doubt(Denials::WithOlderSoa(soa_of(3))), 3)] {
            assert!(later.ends(&wait, ARRIVED));
            let denial = step(&later, &denied(), &mut { wait }, ARRIVED).unwrap();
            assert_eq!(serial_in(&denial), Some(serial));
        }
        let last = step(&view, &denied(), &mut wait, limit).unwrap();
        match then_refuse {
            true => assert_eq!(refused(&last), 1),
            false => assert_eq!(serial_in(&last), None),
        }
    }
}

#[test]
fn any_bytes_may_be_searched_for_an_soa() {
    let zone = &version(3).snapshot;
    let apex = zone.trie().get(&nsec3::hash(zone.origin().as_slice())).unwrap();
    for at in 0..apex.len() {
        assert!(SignedSerial::of(&apex[..at]).is_none_or(|soa| soa.fits(apex, zone.key())));
        let garbled = [&apex[..at], &[0xff], &apex[at + 1..]].concat();
        let genuine = SignedSerial::of(&garbled).filter(|soa| soa.fits(apex, zone.key()));
        assert!(genuine.is_none_or(|soa| soa.serial == 3));
    }
}
