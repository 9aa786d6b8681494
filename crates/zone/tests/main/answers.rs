//! Which records an answer holds, and whether they prove what they must.

use std::cell::RefCell;

use domain::base::ToName;
use domain::base::iana::{OptRcode, Rtype};
use domain::base::rdata::ComposeRecordData;
use domain::rdata::Nsec3;
use domain::utils::base32;
use septet_zone::answer::{Answerer, Leaves, Query, Reply, Transport};
use septet_zone::trie::Key;
use septet_zone::{Name, Seal, Snapshot, nsec3};

use crate::asking::*;
use crate::zones::name;

#[test]
fn each_kind_of_question_gets_its_records() {
    let zone = snapshot("quill.", "");
    let no_data = "NOERROR QR AA [|quill/SOA RRSIG NSEC3 RRSIG|]";
    let secure = "NOERROR QR [|secure/NS secure/DS RRSIG|ns/A ns/AAAA]";
    let plain_referral = "NOERROR QR [|plain/NS plain/NS NSEC3 RRSIG|]";
    let three = "sibling/NS sibling/NS sibling/NS NSEC3 RRSIG";
    let cases = [
        ("quill.", Rtype::SOA, "NOERROR QR AA [quill/SOA RRSIG||]"),
        ("quill.", Rtype::DNSKEY, "NOERROR QR AA [quill/DNSKEY RRSIG||]"),
        ("quill.", Rtype::NSEC3PARAM, "NOERROR QR AA [quill/NSEC3PARAM RRSIG||]"),
        ("quill.", Rtype::NS, "NOERROR QR AA [quill/NS RRSIG||a/A RRSIG]"),
        ("quill.", Rtype::MX, "NOERROR QR AA [quill/MX quill/MX RRSIG||mail/A RRSIG]"),
        ("quill.", Rtype::DS, no_data),
        ("mail.quill.", Rtype::ANY, "NOERROR QR AA [mail/A RRSIG||]"),
        ("mail.quill.", Rtype::RRSIG, "NOERROR QR AA [RRSIG||]"),
        ("mail.quill.", Rtype::AAAA, no_data),
        ("co.deep.quill.", Rtype::ANY, no_data),
        ("_seal.quill.", Rtype::TXT, "NOERROR QR AA [_seal/TXT RRSIG||]"),
        ("_seal.quill.", Rtype::A, no_data),
        ("secure.quill.", Rtype::DS, "NOERROR QR AA [secure/DS RRSIG||]"),
        ("secure.quill.", Rtype::NS, secure),
        ("secure.quill.", Rtype::RRSIG, secure),
        ("ns.secure.quill.", Rtype::A, secure),
        ("ns.secure.quill.", Rtype::DS, secure),
        ("plain.quill.", Rtype::DS, no_data),
        ("a.b.c.plain.quill.", Rtype::ANY, plain_referral),
        ("x.shop.co.deep.quill.", Rtype::A, "NOERROR QR [|shop/NS NSEC3 RRSIG|]"),
        ("sibling.quill.", Rtype::A, &format!("NOERROR QR [|{three}|a/A RRSIG spare/A]")),
        ("quill.", Rtype::AXFR, "REFUSED QR [||]"),
        ("quill.", Rtype::IXFR, "REFUSED QR [||]"),
        ("example.", Rtype::A, "REFUSED QR [||]"),
        (".", Rtype::NS, "REFUSED QR [||]"),
        // Its bytes end as the origin's do, but not at a label.
        ("x\\005quill.", Rtype::A, "REFUSED QR [||]"),
    ];
    for (qname, qtype, expected) in cases {
        let answer = ask(&zone, &dnssec(qname, qtype));
        assert_eq!(answer.outline(), expected, "{qname} {qtype}");
        if qtype != Rtype::RRSIG {
            check_signatures(&zone, &answer);
        }
    }
}

/// Bug 2212. The thirteen hosts lie below two names of 51 labels in turn, and the last has no leaf.
#[test]
fn a_referral_looks_up_the_labels_that_its_hosts_share_only_once() {
    let cut = |k: usize| format!("c{k:02}.{}b{}", "a.".repeat(50), k % 2);
    let cuts = (0..12).map(|k| format!("{0} NS x.example.\nh.{0} A 192.0.2.1\n", cut(k)));
    let servers = (0..13).map(|k| format!("wide NS h.{}\n", cut(k)));
    let zone = snapshot("quill.", &String::from_iter(cuts.chain(servers)));
    let noting = Noting(&zone, RefCell::default());
    let reply = answer_from(zone.answerer(), &noting, &dnssec("wide.quill.", Rtype::NS));
    assert_eq!(Answer::parse(&reply).outline().matches("h/A").count(), 12);
    let lookups = noting.1.into_inner().len();
    assert!(lookups < 2 * 52 + 3 * 13, "{lookups} lookups");
}

#[test]
fn signatures_and_proofs_come_only_when_asked_for() {
    let zone = snapshot("quill.", "");
    for (qname, qtype, expected) in [
        ("secure.quill.", Rtype::A, "NOERROR QR [|secure/NS|ns/A ns/AAAA]"),
        ("secure.quill.", Rtype::DS, "NOERROR QR AA [secure/DS||]"),
        ("plain.quill.", Rtype::A, "NOERROR QR [|plain/NS plain/NS|]"),
        ("plain.quill.", Rtype::DS, "NOERROR QR AA [|quill/SOA|]"),
        ("mail.quill.", Rtype::RRSIG, "NOERROR QR AA [RRSIG||]"),
        ("absent.quill.", Rtype::A, "NXDOMAIN QR AA [|quill/SOA|]"),
    ] {
        for query in [plain(qname, qtype), with_opt(plain(qname, qtype), 1232, [0; 4], &[])] {
            assert_eq!(ask(&zone, &query).outline(), expected, "{qname} {qtype}");
        }
    }
}

#[test]
fn nxdomain_is_proved_at_any_depth_below_any_origin() {
    let mut proof_sizes = std::collections::BTreeSet::new();
    for origin in [".", "quill.", "a.b.example."] {
        let zone = snapshot(origin, "");
        let within = |prefix: &str| format!("{prefix}{}", origin.trim_start_matches('.'));
        for above in ["", "deep.", "co.deep.", "a.nic.", "_seal."] {
            let encloser = if above.is_empty() { origin.to_string() } else { within(above) };
            let nsec3_owner = base32::encode_string_hex(&hash(&encloser));
            for label in (0..100).map(|i| format!("n{i}")).chain([nsec3_owner, "*".into()]) {
                let next_closer = within(&format!("{label}.{above}"));
                for qname in [next_closer.clone(), format!("x.Y.{next_closer}")] {
                    let answer = ask(&zone, &dnssec(&qname, Rtype::NSEC3));
                    assert_eq!(answer.rcode(), OptRcode::NXDOMAIN, "{qname}");
                    check_signatures(&zone, &answer);
                    let links = links(&answer);
                    assert!(links.iter().any(|(owner, _)| *owner == hash(&encloser)));
                    assert!(is_covered(&links, &next_closer), "{qname}");
                    assert!(is_covered(&links, &within(&format!("*.{above}"))), "{qname}");
                    proof_sizes.insert(links.len());
                }
            }
        }
    }
    assert!(proof_sizes.contains(&2) && proof_sizes.contains(&3), "{proof_sizes:?}");
}

#[test]
fn a_denial_lists_the_types_that_exist() {
    let zone = snapshot("quill.", "");
    for (qname, types) in [
        ("quill.", "NS SOA MX RRSIG DNSKEY NSEC3PARAM CDS CDNSKEY"),
        ("plain.quill.", "NS"),
        ("deep.quill.", ""),
        ("_seal.quill.", "TXT RRSIG"),
    ] {
        let answer = ask(&zone, &dnssec(qname, Rtype::DS));
        let [(owner, link)] = &links(&answer)[..] else { panic!("{}", answer.outline()) };
        assert_eq!((*owner, link.types().to_string()), (hash(qname), types.to_string()));
        // The SOA has a TTL of 3600 and a minimum of 900 (RFC 9077).
        assert!(answer.sections[1].iter().all(|record| record.ttl().as_secs() == 900));
    }
}

#[test]
fn the_seal_can_be_read_back_from_its_answer() {
    let zone = snapshot("quill.", "");
    let answer = ask(&zone, &dnssec("_seal.quill.", Rtype::TXT));
    let [txt, rrsig] = [0, 1].map(|i| rdata(&answer.sections[0][i]));
    assert_eq!(Seal::parse(&txt, &rrsig).as_ref(), Some(zone.seal()));
}

#[test]
fn glue_below_the_cut_fits_or_truncates_and_other_glue_is_left_out() {
    let hosts = |i| format!("own NS n{i}.own\nguest NS n{i}.own\nn{i}.own AAAA 2001:db8::{i}\n");
    let zone = snapshot("quill.", &(0..13).map(hosts).collect::<String>());
    let whole = exchange(&zone, Transport::Tcp, &plain("own.quill.", Rtype::A)).unwrap();
    assert_eq!(whole.sections.each_ref().map(Vec::len), [0, 13, 13]);
    assert_eq!(ask(&zone, &plain("own.quill.", Rtype::A)).outline(), "NOERROR QR TC [||]");

    let exact_bytes = whole.length() as u16 + 11;
    let within = |bytes| ask(&zone, &with_opt(plain("own.quill.", Rtype::A), bytes, [0; 4], &[]));
    assert_eq!(within(exact_bytes).outline(), whole.outline());
    assert!(within(exact_bytes - 1).message.header().tc());
    assert!(within(exact_bytes - 1).message.opt().is_some());

    let guest = ask(&zone, &plain("guest.quill.", Rtype::A));
    assert!(!guest.message.header().tc() && guest.length() <= 512);
    assert!((1..13).contains(&guest.sections[2].len()), "{}", guest.outline());
}

#[test]
fn large_answers_need_tcp_and_stay_readable_beyond_the_reach_of_pointers() {
    let text = (0..6).map(|i| format!("text TXT {i:0250}\n"));
    let servers = (0..320).map(|i| format!("wide NS {i:040}.example.\n"));
    let glue = "wide NS zzz.wide\nzzz.wide A 192.0.2.9\n";
    let zone = snapshot("quill.", &(text.chain(servers).collect::<String>() + glue));
    let query = dnssec("text.quill.", Rtype::TXT);
    assert_eq!(ask(&zone, &query).outline(), "NOERROR QR AA TC [||]");
    assert_eq!(exchange(&zone, Transport::Tcp, &query).unwrap().sections[0].len(), 7);

    let wide = exchange(&zone, Transport::Tcp, &dnssec("wide.quill.", Rtype::A)).unwrap();
    assert!(wide.length() > 1 << 14);
    assert!(wide.outline().ends_with("wide/NS NSEC3 RRSIG|zzz/A]"));
    check_signatures(&zone, &wide);
}

#[test]
fn names_are_compressed_and_the_question_keeps_its_case() {
    let query = plain("wWw.PlAiN.QuiLL.", Rtype::A);
    let answer = ask(&snapshot("quill.", ""), &query);
    assert_eq!(answer.message.as_slice()[12..query.len()], query[12..]);
    let servers: Vec<String> = answer.sections[1].iter().map(|ns| ns.data().to_string()).collect();
    assert_eq!(servers, ["ns1.hoster.example.", "ns2.hoster.example."]);
    // Each owner is a pointer, and the second server is one label and a pointer.
    assert_eq!(answer.length(), query.len() + (12 + 20) + (12 + 6));
}

/// Passes on a snapshot's leaves, and keeps them.
struct Noting<'a>(&'a Snapshot, RefCell<Vec<(Key, Key, Vec<u8>)>>);

impl Leaves for Noting<'_> {
    fn at_or_covering(&self, hash: &Key) -> Option<(&Key, &[u8])> {
        let (key, leaf) = self.0.trie().at_or_covering(hash)?;
        self.1.borrow_mut().push((*hash, *key, leaf.to_vec()));
        Some((key, leaf))
    }
}

struct Handful(Vec<(Key, Key, Vec<u8>)>);

impl Leaves for Handful {
    fn at_or_covering(&self, hash: &Key) -> Option<(&Key, &[u8])> {
        self.0.iter().find(|noted| noted.0 == *hash).map(|(_, key, leaf)| (key, &leaf[..]))
    }
}

#[test]
fn the_leaves_that_an_answer_read_rebuild_it_and_fewer_give_servfail() {
    let zone = snapshot("quill.", "");
    for qname in ["sibling.quill.", "absent.deep.quill."] {
        let query = dnssec(qname, Rtype::A);
        let noting = Noting(&zone, RefCell::default());
        let original = answer_from(zone.answerer(), &noting, &query);
        let noted = noting.1.into_inner();
        assert_eq!(answer_from(zone.answerer(), &Handful(noted.clone()), &query), original);
        for (missing, ..) in &noted {
            let fewer = Handful(noted.iter().filter(|leaf| leaf.0 != *missing).cloned().collect());
            let reply = answer_from(zone.answerer(), &fewer, &query);
            assert_eq!(Answer::parse(&reply).outline(), "SERVFAIL QR [||]");
        }
    }
}

#[test]
fn a_zone_that_is_still_being_signed_is_not_served() {
    let zone = snapshot("quill.", "");
    let mut seal = zone.seal().clone();
    seal.claim.whole = false;
    let zone = Snapshot::new(zone.origin().clone(), *zone.key(), zone.trie().clone(), seal);
    assert_eq!(ask(&zone, &plain("absent.quill.", Rtype::A)).outline(), "SERVFAIL QR [||]");
}

fn answer_from(answerer: &Answerer, leaves: &impl Leaves, query: &[u8]) -> Vec<u8> {
    let (query, mut buffer) = (Query::parse(query).unwrap(), [0; 1232]);
    let mut reply = Reply::new(&query, Transport::Udp, &mut buffer);
    answerer.answer(leaves, &mut reply);
    let length = reply.finish();
    buffer[..length].to_vec()
}

fn hash(text: &str) -> Key {
    nsec3::hash(&name(text).as_slice().to_ascii_lowercase())
}

/// The NSEC3 records, each with the hash in its owner.
fn links(answer: &Answer) -> Vec<(Key, Nsec3<bytes::Bytes>)> {
    let link = |record: &Parsed| {
        let Rdata::Nsec3(link) = record.data() else { return None };
        let label = record.owner().iter().next().unwrap().to_string();
        Some((base32::decode_hex::<Vec<u8>>(&label).unwrap().try_into().unwrap(), link.clone()))
    };
    answer.sections[1].iter().filter_map(link).collect()
}

fn is_covered(links: &[(Key, Nsec3<bytes::Bytes>)], text: &str) -> bool {
    let hash = hash(text);
    links.iter().any(|(owner, link)| {
        let next = link.next_owner().as_slice();
        let (after_owner, before_next) = (*owner < hash, &hash[..] < next);
        if &owner[..] < next { after_owner && before_next } else { after_owner || before_next }
    })
}

fn rdata(record: &Parsed) -> Vec<u8> {
    let mut rdata = Vec::new();
    record.data().compose_canonical_rdata(&mut rdata).unwrap();
    rdata
}

/// Verifies each RRSIG over the records of its section, as RFC 4035 §5.3 does.
fn check_signatures(zone: &Snapshot, answer: &Answer) {
    for section in &answer.sections {
        for record in section {
            let Rdata::Rrsig(rrsig) = record.data() else { continue };
            let owner: Name = record.owner().to_canonical_name();
            assert_eq!(usize::from(rrsig.labels()), owner.label_count() - 1);
            let mut message = rdata(record);
            let signature = message.split_off(message.len() - 64).try_into().unwrap();
            let covered = |r: &&Parsed| *r.owner() == owner && r.rtype() == rrsig.type_covered();
            for mut covered in section.iter().filter(covered).cloned() {
                covered.set_ttl(rrsig.original_ttl());
                covered.compose_canonical(&mut message).unwrap();
            }
            assert!(zone.key().verify(&message, &signature), "{record}");
        }
    }
}
