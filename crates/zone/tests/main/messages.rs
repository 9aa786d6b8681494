//! Headers, EDNS and malformed messages: the checks of RFC 8906 §8, and random damage.

use std::collections::BTreeSet;

use domain::base::iana::{OptRcode, Rtype};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use septet_zone::answer::{Query, Reply, Transport};

use crate::asking::*;

fn soa() -> Vec<u8> {
    plain("quill.", Rtype::SOA)
}

fn with_byte(mut query: Vec<u8>, at: usize, byte: u8) -> Vec<u8> {
    query[at] = byte;
    query
}

#[test]
fn only_rd_and_cd_are_copied_from_the_header() {
    let zone = snapshot("quill.", "");
    let answer = ask(&zone, &with_byte(with_byte(soa(), 2, 0x07), 3, 0xff));
    assert_eq!(answer.message.as_slice()[..4], [0, 7, 0x85, 0x10]);
    assert!(answer.message.opt().is_none());
}

#[test]
fn only_do_is_copied_from_the_opt_record() {
    let zone = snapshot("quill.", "");
    for (flags, echoed) in [(0xff, 0x80), (0x7f, 0)] {
        let query = with_opt(soa(), 0, [0, 0, flags, 0xff], &[0, 100, 0, 2, 1, 2]);
        let answer = ask(&zone, &query);
        assert!(answer.outline().starts_with("NOERROR QR AA [quill/SOA"));
        assert!(answer.message.as_slice().ends_with(&[0, 0, 41, 4, 208, 0, 0, echoed, 0, 0, 0]));
        let options: Vec<_> = Query::parse(&query).unwrap().edns().unwrap().options().collect();
        assert_eq!(options, [(100, &[1, 2][..])]);
    }
}

#[test]
fn what_cannot_be_answered_gets_its_error() {
    let zone = snapshot("quill.", "");
    let edns = || with_opt(soa(), 1232, [0; 4], &[]);
    let header = |flags, questions| vec![0, 7, flags, 0, 0, questions, 0, 0, 0, 0, 0, 0];
    let question = |name: &[u8]| [&header(0, 1), name, &[0, 1, 0, 1]].concat();
    let (formerr, notimp) = (OptRcode::FORMERR, OptRcode::NOTIMP);
    let cases = [
        ("version 1", with_opt(soa(), 1232, [0, 1, 0, 0], &[]), OptRcode::BADVERS, true),
        ("class CH", with_byte(edns(), 22, 3), OptRcode::REFUSED, true),
        ("opcode 15", header(15 << 3, 0), notimp, false),
        ("NOTIFY", with_byte(edns(), 2, 4 << 3), notimp, true),
        ("no question", with_opt(header(0, 0), 1232, [0; 4], &[]), formerr, true),
        ("two questions", [&header(0, 2), &soa()[12..], &soa()[12..]].concat(), formerr, false),
        ("cut short", soa()[..22].to_vec(), formerr, false),
        ("trailing byte", [edns(), vec![0]].concat(), formerr, true),
        ("pointer loop", question(&[0xc0, 12]), formerr, false),
        ("long label", question(&[&[64; 65][..], &[0]].concat()), formerr, false),
        ("long name", question(&[&[1; 252][..], &[2, 1, 1, 0]].concat()), formerr, false),
        ("longest name", question(&[&[1; 254][..], &[0]].concat()), OptRcode::REFUSED, false),
        ("two OPT", with_opt(edns(), 1232, [0; 4], &[]), formerr, true),
        ("OPT as answer", with_byte(with_byte(edns(), 11, 0), 7, 1), formerr, false),
        ("option too long", with_opt(soa(), 1232, [0; 4], &[0, 1, 0, 9]), formerr, true),
    ];
    for (case, query, rcode, has_opt) in cases {
        let answer = ask(&zone, &query);
        assert_eq!(answer.outline(), format!("{rcode} QR [||]"), "{case}");
        assert_eq!(answer.message.opt().map(|opt| opt.version()), has_opt.then_some(0), "{case}");
        assert_eq!(answer.message.as_slice()[2] & 0x78, query[2] & 0x78, "{case}");
    }
    assert!(Query::parse(&soa()[..11]).is_none());
    assert!(Query::parse(&with_byte(soa(), 2, 0x80)).is_none());
}

#[test]
fn an_extended_error_never_makes_a_reply_too_large() {
    let zone = snapshot("quill.", "");
    let text = "é".repeat(300);
    let mark = |query: Vec<u8>| {
        let (query, mut buffer) = (Query::parse(&query).unwrap(), [0; 1232]);
        let mut reply = Reply::new(&query, Transport::Udp, &mut buffer);
        zone.answer(&mut reply);
        reply.set_extended_error(3, &text);
        let length = reply.finish();
        Answer::parse(&buffer[..length])
    };
    assert_eq!(mark(soa()).extended_error(), None);
    let roomy = mark(dnssec("quill.", Rtype::SOA));
    assert_eq!((roomy.sections[0].len(), roomy.extended_error()), (2, Some((3, 224))));

    let longest = format!("{}quill.", "x.".repeat(124));
    let tight = mark(with_opt(plain(&longest, Rtype::A), 512, [0; 4], &[]));
    assert!(tight.length() <= 512 && tight.message.header().tc());
    assert_eq!(tight.extended_error(), Some((3, 224)));
}

#[test]
fn damaged_queries_get_a_well_formed_reply_or_silence() {
    let zones = [snapshot("quill.", ""), snapshot(".", "")];
    let mut rng = StdRng::seed_from_u64(1);
    let mut rcodes = BTreeSet::new();
    let long = format!("{}deep.quill.", "x.".repeat(121));
    let names = ["quill.", "sibling.quill.", "x.shop.co.deep.", "_seal.quill.", ".", &long];
    for _ in 0..200_000 {
        let qtype = Rtype::from_int([1, 2, 15, 43, 46, 255][rng.random_range(0..6)]);
        let question = plain(names[rng.random_range(0..names.len())], qtype);
        let mut query = with_opt(question, rng.random_range(0..1500), DO, &[0, 10, 0, 1, 0]);
        for _ in 0..rng.random_range(0..4) {
            damage(&mut rng, &mut query);
        }
        let Some(answer) = exchange(&zones[rng.random_range(0..2)], Transport::Udp, &query) else {
            assert!(query.len() < 12 || query[2] & 0x80 != 0);
            continue;
        };
        assert_eq!(answer.message.as_slice()[..2], query[..2]);
        let allowed = Query::parse(&query).unwrap().edns().map_or(0, |edns| edns.udp_bytes);
        assert!(answer.length() <= usize::from(allowed.clamp(512, 1232)));
        rcodes.insert(answer.rcode().to_int());
    }
    // All but SERVFAIL.
    assert_eq!(rcodes, BTreeSet::from([0, 1, 3, 4, 5, 16]));
}

fn damage(rng: &mut StdRng, query: &mut Vec<u8>) {
    let at = rng.random_range(0..query.len());
    match rng.random_range(0..6) {
        0 => query.truncate(at + 1),
        1 => query.insert(at, rng.random()),
        2 => query.extend_from_within(at..),
        3 => query[at] = [0, 1, 41, 63, 64, 0xc0, 0xff][rng.random_range(0..7)],
        4 => query[at] ^= 1 << rng.random_range(0..8),
        _ => query[at] = rng.random(),
    }
}
