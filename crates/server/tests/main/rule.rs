//! The rule for one query, stepped by hand.

use std::time::Duration;

use domain::base::iana::{Rcode, Rtype};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use septet_server::{Fences, Outage, Response, Unsealed, View, Wait};
use septet_zone::answer::Transport;
use septet_zone::proof::Wants;
use septet_zone::{Fact, Name, nsec3};

use crate::fixture::id_and_rcode;
use crate::views::*;

const ARRIVED: Duration = Duration::from_secs(100);
const INSTANT: Duration = Duration::from_nanos(1);

/// None if it waits. Checks on the way that [`View::ends`] overlooks nothing.
fn step(view: &View, query: &[u8], wait: &mut Wait, now: Duration) -> Option<Vec<u8>> {
    step_over(Transport::Udp, view, query, wait, now)
}

fn step_over(
    by: Transport,
    view: &View,
    query: &[u8],
    wait: &mut Wait,
    now: Duration,
) -> Option<Vec<u8>> {
    let (mut buffer, before) = (vec![0; 1 << 16], *wait);
    let reply = match view.respond(query, by, wait, now, &mut buffer) {
        Response::Reply(length) => Some(buffer[..length].to_vec()),
        _ => None,
    };
    let moved_on = reply.is_some() || wait.lacks_lease() != before.lacks_lease();
    assert_eq!(view.ends(&before, now), moved_on);
    reply
}

fn at_once(view: &View, query: &[u8]) -> Option<Vec<u8>> {
    step(view, query, &mut Wait::new(ARRIVED), ARRIVED)
}

/// As a client that follows a truncated reply to TCP.
fn whole(view: &View, query: &[u8]) -> Option<Vec<u8>> {
    let over_tcp = || step_over(Transport::Tcp, view, query, &mut Wait::new(ARRIVED), ARRIVED);
    at_once(view, query).and_then(|reply| if reply[2] & 2 == 0 { Some(reply) } else { over_tcp() })
}

fn with_zoneversion(mut query: Vec<u8>) -> Vec<u8> {
    *query.last_mut().unwrap() = 4;
    query.extend([0, 19, 0, 0]);
    query
}

#[test]
fn only_what_a_fenced_version_changes_waits() {
    let versioned = with_zoneversion(still(1));
    let (never, always) = (false, true);
    let cases = [
        (still(1), never),
        (query(1, "quill.", Rtype::DNSKEY), never),
        (query(1, "elsewhere.", Rtype::SOA), never),
        (query(1, "nothing.quill.", Rtype::A), always),
        (query(1, "still.quill.", Rtype::DS), always),
        (moving(1), always),
        (query(1, "neighbour.quill.", Rtype::NS), always),
        (query(1, "www.born.quill.", Rtype::A), always),
        (query(1, "QUILL.", Rtype::SOA), always),
        (query(1, "_seal.quill.", Rtype::TXT), always),
        (query(1, "_seal.quill.", Rtype::ANY), always),
        (versioned, always),
    ];
    let (behind, level) = (between(1, 2), between(2, 2));
    for (i, (plain, waits)) in cases.into_iter().enumerate() {
        for query in [asking(Wants::Proof, 0, &plain), asking(Wants::Digest, 0, &plain), plain] {
            let reply = whole(&behind, &query);
            assert_eq!(reply.is_none(), waits, "case {i}");
            assert!(!reply.is_some_and(|reply| is_marked(&reply)));
            assert!(whole(&level, &query).is_some());
        }
    }
    assert!(at_once(&View { fences: Fences::everything(), ..behind }, &still(1)).is_none());
}

/// The block of version 2 was fenced early, and its view has been nullified.
#[test]
fn a_query_waits_no_longer_for_a_fence_that_has_ended_under_a_lease() {
    let (mut wait, mut buffer, ended) = (Wait::new(ARRIVED), [0; 1232], between(1, 1));
    assert!(step(&between(1, 2), &moving(1), &mut wait, ARRIVED).is_none());
    // A restarted replica's view, as a mirror may get it.
    let unleased = View { lease_until: Duration::ZERO, ..ended.clone() };
    assert!(step(&unleased, &moving(1), &mut wait, ARRIVED).is_none());
    assert!(ended.ends(&wait, ARRIVED));
    let response = ended.respond(&moving(1), Transport::Udp, &mut wait, ARRIVED, &mut buffer);
    let Response::Reply(length) = response else { panic!("{response:?}") };
    assert_eq!(at_once(&ended, &moving(1)).unwrap(), buffer[..length]);
}

/// Only version 2 changes what the query reads. The fence of version 3 may stay for long.
#[test]
fn a_query_waits_only_for_the_version_that_changes_its_answer() {
    let others = View { fences: Fences::default().keeping_serial(true), ..between(2, 3) };
    for query in [moving(1), query(1, "still.quill.", Rtype::DS)] {
        let mut wait = Wait::new(ARRIVED);
        assert!(step(&between(1, 3), &query, &mut wait, ARRIVED).is_none());
        assert!(step(&between(2, 3), &query, &mut wait, ARRIVED).is_none());
        let unleased = View { lease_until: Duration::ZERO, ..others.clone() };
        assert!(step(&unleased, &query, &mut wait, ARRIVED).is_none());
        assert_eq!(step(&others, &query, &mut wait, ARRIVED), at_once(&between(2, 2), &query));
    }
}

#[test]
fn a_query_that_came_before_a_block_can_have_been_published_does_not_wait_for_it() {
    let undecided = |spared_until| View {
        undecided: Some(septet_server::Undecided { above: 1, spared_until }),
        ..between(1, 2)
    };
    let current = |current_until| View { current_until, ..between(1, 2) };
    for spared in [undecided, current] {
        let (mut wait, just_before) = (Wait::new(ARRIVED), ARRIVED - Duration::from_nanos(1));
        assert!(step(&spared(just_before), &moving(1), &mut wait, ARRIVED).is_none());
        let reply = step(&spared(ARRIVED), &moving(1), &mut wait, ARRIVED);
        assert_eq!(reply, at_once(&between(1, 1), &moving(1)));
    }
}

#[test]
fn while_the_serial_stays_a_denial_waits_only_for_its_own_facts() {
    let view = View { fences: between(1, 2).fences.keeping_serial(true), ..between(1, 2) };
    let cases = [("still.quill.", Rtype::DS), ("born.quill.", Rtype::A)];
    for (plain, waits) in cases.map(|it| query(1, it.0, it.1)).into_iter().zip([false, true]) {
        assert_eq!(whole(&view, &asking(Wants::Digest, 0, &plain)).is_none(), waits);
        assert_eq!(whole(&view, &plain).is_none(), waits);
    }
}

#[test]
fn a_plain_query_for_the_soa_waits_only_as_a_denial_does() {
    let soa = query(1, "quill.", Rtype::SOA);
    let view = View { fences: between(1, 2).fences.keeping_serial(true), ..between(1, 2) };
    assert_eq!(at_once(&view, &soa), at_once(&between(1, 1), &soa));
    assert!(whole(&view, &asking(Wants::Digest, 0, &soa)).is_none());
    assert!(whole(&view, &with_zoneversion(soa.clone())).is_none());

    // A tick, or an order that changes another field of the SOA.
    let apex = Fact::Records(nsec3::hash("quill.".parse::<Name>().unwrap().as_slice()));
    for fences in [Fences::of([]), Fences::of([&apex]).keeping_serial(true)] {
        let (before, mut wait) = (View { fences, ..between(1, 2) }, Wait::new(ARRIVED));
        assert!(step(&before, &soa, &mut wait, ARRIVED).is_none());
        let unsealed = Some(Unsealed { served: version(2), fences: Fences::default() });
        let reply = step(&View { unsealed, ..before }, &soa, &mut wait, ARRIVED);
        assert_eq!(reply, at_once(&between(2, 2), &soa));
    }
}

#[test]
fn only_ordinary_answers_come_from_a_version_that_is_not_yet_sealed() {
    let ahead = |height, fenced| View {
        unsealed: Some(Unsealed {
            served: version(height),
            fences: between(height, fenced).fences,
        }),
        ..between(1, fenced)
    };
    assert_eq!(moved(&at_once(&ahead(2, 2), &moving(1)).unwrap()), (1, 2, false));
    let mut wait = Wait::new(ARRIVED);
    assert!(step(&ahead(2, 3), &moving(1), &mut wait, ARRIVED).is_none());
    assert_eq!(moved(&step(&ahead(3, 4), &moving(1), &mut wait, ARRIVED).unwrap()), (1, 3, false));

    let proof = asking(Wants::Proof, 0, &moving(1));
    let versioned = with_zoneversion(query(1, "quill.", Rtype::SOA));
    for query in [versioned, query(1, "_seal.quill.", Rtype::TXT), proof] {
        for first in [between(1, 2), ahead(2, 2)] {
            let mut wait = Wait::new(ARRIVED);
            let mut next = |view| step_over(Transport::Tcp, view, &query, &mut wait, ARRIVED);
            let (unsealed, sealed) = (ahead(2, 2), between(2, 3));
            assert!(next(&first).is_none() && next(&unsealed).is_none());
            assert_eq!(next(&sealed), whole(&between(2, 2), &query));
        }
    }
}

/// A registrar can change the NSEC3 record of any name, by registering one that hashes just after it.
#[test]
fn a_new_next_hash_holds_up_only_the_answers_that_depend_on_it() {
    let version = version(1);
    let leaf_at = |name: &str| {
        let (trie, hash) =
            (version.snapshot.trie(), nsec3::hash(name.parse::<Name>().unwrap().as_slice()));
        *trie.at_or_before(&hash).or(trie.last()).unwrap().0
    };
    let waits = |relinked: &str, name: &str, dnssec_ok: bool| {
        let view = View { fences: Fences::of(&[Fact::Nsec3(leaf_at(relinked))]), ..between(1, 2) };
        let mut plain = query(1, name, Rtype::A);
        *plain.iter_mut().nth_back(3).unwrap() = u8::from(dnssec_ok) << 7;
        let waits = whole(&view, &plain).is_none();
        assert_eq!(whole(&view, &asking(Wants::Digest, 0, &plain)).is_none(), waits);
        waits
    };
    for shared in ["quill.", "*.quill."] {
        assert!(!waits(shared, "www.still.quill.", true));
        assert!(waits(shared, "nothing.quill.", true), "the record could deny a saved name");
    }
    assert!(waits("still.quill.", "still.quill.", true));
    assert!(!waits("still.quill.", "still.quill.", false));
    assert!(waits("nothing.quill.", "nothing.quill.", true));
}

#[test]
fn a_query_waits_for_what_the_covering_view_had_fenced_and_no_more() {
    let (mut wait, later) = (Wait::new(ARRIVED), ARRIVED + Duration::from_secs(1));
    let mut next = |view: View| step(&view, &moving(1), &mut wait, later).map(|r| moved(&r));
    assert_eq!(next(View { lease_until: ARRIVED - INSTANT, ..between(1, 1) }), None);
    // A grant of zero length, which has run out by the time that it comes.
    assert_eq!(next(View { lease_until: ARRIVED, ..between(1, 3) }), None);
    assert_eq!(next(between(2, 4)), None);
    let lapsed = View { lease_until: Duration::ZERO, cut_off: true, ..between(3, 5) };
    assert_eq!(next(lapsed), Some((1, 3, false)));
}

#[test]
fn what_only_tcp_can_carry_does_not_wait_over_udp_too() {
    let large = query(1, "large.quill.", Rtype::TXT);
    for view in [without_lease(), View { fences: Fences::everything(), ..between(1, 2) }] {
        for query in [asking(Wants::Proof, 0, &still(1)), large.clone()] {
            let (mut buffer, wait) = (vec![0; 1 << 16], &mut Wait::new(ARRIVED));
            let mut over = |transport| view.respond(&query, transport, wait, ARRIVED, &mut buffer);
            assert_eq!(over(Transport::Tcp), Response::Wait);
            assert!(matches!(over(Transport::Udp), Response::Reply(_)));
            // TC and no other flag, no code, the question, and no record but OPT.
            assert_eq!(buffer[2..12], [0x82, 0, 0, 1, 0, 0, 0, 0, 0, 1]);
        }
    }
}

#[test]
fn a_denial_waits_over_udp_only_if_it_will_fit() {
    let (behind, level) = (between(1, 2), between(2, 2));
    for limit in 512..=1232_u16 {
        let mut denied = query(1, "nothing.quill.", Rtype::A);
        let end = denied.len();
        denied[end - 8..end - 6].copy_from_slice(&limit.to_be_bytes());
        denied[end - 4] = 0x80;
        let is_truncated = at_once(&level, &denied).unwrap()[2] & 2 != 0;
        let wait = &mut Wait::new(ARRIVED);
        let response = behind.respond(&denied, Transport::Udp, wait, ARRIVED, &mut [0; 1232]);
        assert_eq!(response != Response::Wait, is_truncated, "{limit} bytes");
    }
}

#[test]
fn a_minimum_height_is_waited_for() {
    let (query, mut wait) = (asking(Wants::Digest, 3, &still(1)), Wait::new(ARRIVED));
    assert!(step(&between(1, 1), &query, &mut wait, ARRIVED).is_none());
    assert!(step(&between(2, 2), &query, &mut wait, ARRIVED).is_none());
    assert!(!is_marked(&step(&between(3, 4), &query, &mut wait, ARRIVED).unwrap()));
}

#[test]
fn what_cannot_be_vouched_for_is_refused_and_only_a_guard_gets_it_marked() {
    let waiting = View { fallback: Some(version(2)), ..between(1, 3) };
    let (mut wait, limit) = (Wait::new(ARRIVED), ARRIVED + waiting.wait_limit);
    assert!(step(&waiting, &moving(1), &mut wait, limit - INSTANT).is_none());
    refused(&step(&waiting, &moving(1), &mut wait, limit).unwrap());

    let cut_off = View { cut_off: true, ..without_lease() };
    let fenced_for_good = View { cut_off: true, ..between(1, 2) };
    let proof = asking(Wants::Proof, 0, &moving(1));
    for view in [&cut_off, &fenced_for_good] {
        refused(&at_once(view, &moving(1)).unwrap());
        let without_edns = at_once(view, &bare(1, "moving.quill.", Rtype::NS)).unwrap();
        assert_eq!(id_and_rcode(&without_edns).1, Rcode::SERVFAIL);
        assert_eq!(reason(&whole(view, &proof).unwrap()), Some((3, Vec::new())));
    }
    let stalled = View { awaits_grants: true, ..cut_off.clone() };
    assert!(
        at_once(&stalled, &still(1)).is_none(),
        "on a slow network each query waits for grants"
    );
    refused(&at_once(&View { awaits_grants: true, ..fenced_for_good }, &moving(1)).unwrap());
    let at = |now_s| whole(&View { newest_seal_s: Some(now_s), ..cut_off.clone() }, &proof);
    assert!(is_marked(&at(2000).unwrap()));
    refused(&at(2001).expect("the seal has expired"));
    refused(&at_once(&View { is_catching_up: true, ..cut_off.clone() }, &proof).unwrap());
    refused(&at_once(&View { fallback: None, ..cut_off }, &proof).unwrap());
}

#[test]
fn in_an_outage_all_is_served_that_is_not_in_doubt() {
    let with = |outage| View { outage: Some(outage), ..in_outage() };
    let (sure, in_an_outage) = (Outage::lasting(version(1)), Some((3, b"outage".to_vec())));
    assert_eq!(moved(&at_once(&in_outage(), &moving(1)).unwrap()), (1, 1, true));
    let without_edns = at_once(&in_outage(), &bare(1, "moving.quill.", Rtype::NS)).unwrap();
    assert_eq!(moved(&without_edns), (1, 1, false));
    let large = query(1, "large.quill.", Rtype::TXT);
    for query in [asking(Wants::Proof, 0, &large), large] {
        let truncated = at_once(&in_outage(), &query).unwrap();
        assert!(truncated[2] & 2 != 0 && is_marked(&truncated));
    }

    let doubting = with(Outage { doubts: between(1, 2).fences, ..sure.clone() });
    assert_eq!(reason(&at_once(&doubting, &still(1)).unwrap()), in_an_outage);
    for query in [moving(1), query(1, "born.quill.", Rtype::NS)] {
        refused(&at_once(&doubting, &query).unwrap());
        let digest = asking(Wants::Digest, 0, &query);
        assert_eq!(reason(&at_once(&doubting, &digest).unwrap()), Some((3, Vec::new())));
        assert_eq!(reason(&at_once(&in_outage(), &digest).unwrap()), in_an_outage);
    }

    let unsure = with(Outage { is_serial_sure: false, ..sure.clone() });
    let (soa, denied) = (query(1, "quill.", Rtype::SOA), query(1, "nothing.quill.", Rtype::A));
    refused(&at_once(&unsure, &soa).unwrap());
    assert_eq!(reason(&at_once(&in_outage(), &soa).unwrap()), in_an_outage);
    for (view, soas) in [(&in_outage(), 1), (&unsure, 0)] {
        let reply = at_once(view, &denied).unwrap();
        assert_eq!((id_and_rcode(&reply).1, reply[9]), (Rcode::NXDOMAIN, soas));
    }

    let evidence = at_once(&unsure, &asking(Wants::Digest, 0, &denied)).unwrap();
    assert_eq!(reason(&evidence), Some((3, b"outage without serial".to_vec())));

    let ended = with(Outage { until: ARRIVED - INSTANT, ..sure.clone() });
    refused(&at_once(&ended, &still(1)).unwrap());
    let mut wait = Wait::new(ARRIVED);
    assert!(step(&View { awaits_pledges: true, ..ended }, &still(1), &mut wait, ARRIVED).is_none());
    let renewed = View { awaits_pledges: true, ..with(Outage { until: ARRIVED, ..sure }) };
    assert!(is_marked(&step(&renewed, &still(1), &mut wait, ARRIVED + INSTANT).unwrap()));
}

#[test]
fn no_signature_is_sent_that_has_expired_by_the_newest_seal() {
    let with_do = |mut query: Vec<u8>| {
        let flags = query.len() - 4;
        query[flags] = 0x80;
        query
    };
    let rcode = |view: &View, query: &[u8]| id_and_rcode(&at_once(view, query).unwrap()).1;
    let questions = [still(1), query(1, "quill.", Rtype::SOA), query(1, "none.quill.", Rtype::A)];
    for view in [between(1, 1), in_outage()] {
        // The zone's signatures hold from 1000 to 2000.
        let at = |time_s| View { newest_seal_s: Some(time_s), ..view.clone() };
        for plain in &questions {
            let (signed, usual) = (with_do(plain.clone()), rcode(&view, plain));
            let rcodes = [500, 2000, 2001].map(|time_s| rcode(&at(time_s), &signed));
            assert_eq!(rcodes, [usual, usual, Rcode::SERVFAIL]);
            assert_eq!(rcode(&at(2001), plain), usual);
        }
    }
}

#[test]
fn fences_hold_their_keys_and_no_others() {
    let mut rng = StdRng::seed_from_u64(1);
    for count in [0, 1, 2, 3, 1000] {
        let keys: Vec<[u8; 20]> = (0..count).map(|_| rng.random()).collect();
        let fences = Fences::of(&Vec::from_iter(keys.iter().copied().map(Fact::Records)));
        assert!(!fences.contains(&Fact::Records(rng.random())));
        for mut key in keys {
            assert!(fences.contains(&Fact::Records(key)) && !fences.contains(&Fact::Nsec3(key)));
            key[19] ^= 1;
            assert!(!fences.contains(&Fact::Records(key)));
        }
    }
}
