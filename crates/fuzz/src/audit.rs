//! What holds for every signed zone and every reply, however they came about.

use domain::base::{Message, ParsedName, Rtype};
use domain::rdata::AllRecordData;
use septet_zone::leaf::{Signatures, Signer};
use septet_zone::trie::Key;
use septet_zone::{Claim, Draft, Node, Owner, Seal, Snapshot, Trie, Unsigned, Validity, ZoneKey};
use septet_zone::{export, import, nsec3};

use crate::origin;

pub const KEY: ZoneKey = ZoneKey([9; 32]);
pub const VALIDITY: Validity = Validity { inception: 1_000, expiration: 2_000 };

/// Stands for a signature. It shows as well what was signed, at a hundredth of the cost.
fn stamp(message: &[u8]) -> [u8; 64] {
    let mut stamp = [0; 64];
    blake3::Hasher::new().update(message).finalize_xof().fill(&mut stamp);
    stamp
}

pub fn stamps(unsigned: &Unsigned) -> Vec<[u8; 64]> {
    unsigned.messages().iter().map(|message| stamp(message)).collect()
}

/// Ends the draft's next version.
pub fn finish(draft: &mut Draft, previous: &Trie, key: &ZoneKey, height: u64) -> Trie {
    let unsigned = draft.finish(height, key, VALIDITY, height > 0);
    previous.apply(&unsigned.signed(previous, &stamps(&unsigned)))
}

/// The first version of an imported zone.
pub fn sign(zone: &Trie, key: &ZoneKey) -> Trie {
    sign_with_ttl(zone, key, septet_zone::DNSKEY_TTL_S)
}

/// The keys' TTL is the signer's choice, and no part of an import.
fn sign_with_ttl(zone: &Trie, key: &ZoneKey, keys_ttl_s: u32) -> Trie {
    let mut draft = Draft::new(origin(), zone.clone());
    draft.publish_key(key);
    draft.set_keys_ttl(keys_ttl_s);
    draft.renew(&[0; 20], None, usize::MAX);
    finish(&mut draft, zone, key, 0)
}

/// Every signature is that of the data beside it, and an import of the zone's export builds the
/// same leaves: the same records, chain, empty non-terminals and counts.
pub fn zone(zone: &Trie, key: &ZoneKey) {
    signatures(zone, key);
    let seal = Seal { claim: Claim::default(), signature: [0; 64] };
    let mut text = Vec::new();
    export(&Snapshot::new(origin(), *key, zone.clone(), seal), &mut text).unwrap();
    let imported = import(&origin(), "export", &text[..], |_| Owner(1));
    let text = String::from_utf8(text).unwrap();
    let imported = imported.unwrap_or_else(|error| panic!("{error}\n{text}"));
    let rebuilt =
        sign_with_ttl(&imported.trie, key, Draft::new(origin(), zone.clone()).keys_ttl_s());
    assert_eq!(zone.len(), rebuilt.len(), "{text}");
    for (ours, theirs) in zone.iter().map(content).zip(rebuilt.iter().map(content)) {
        assert_eq!(ours, theirs, "{text}");
    }
}

fn signatures(zone: &Trie, key: &ZoneKey) {
    let (origin, nodes) = (origin(), zone.iter().map(|(_, leaf)| Node::decode(leaf)));
    let (signer, nodes) = (Signer::new(origin.clone(), key), nodes.collect::<Vec<_>>());
    let soa = nodes.iter().find_map(|node| node.rrset(Rtype::SOA)).unwrap();
    let negative_ttl = nsec3::negative_ttl(soa.ttl, &soa.rdatas[0]);
    for node in &nodes {
        let (link_name, link) = (node.nsec3_name(&origin), node.nsec3(negative_ttl));
        let signed = node.rrsets.iter().filter(|rrset| node.signs(rrset.rtype));
        for (name, rrset) in signed.map(|rrset| (&node.name, rrset)).chain([(&link_name, &link)]) {
            let signature = rrset.signature.expect("it is signed");
            let message = signer.message(name, rrset, signature.validity());
            assert_eq!(
                signature,
                Signatures::by_cluster_key(signature.validity(), &stamp(&message)),
                "{name} {}",
                rrset.rtype
            );
        }
    }
}

/// A leaf, but for what a zone file does not say.
fn content((key, leaf): (&Key, &[u8])) -> Node {
    let mut node = Node { owner: Owner(0), nsec3_signature: None, ..Node::decode(leaf) };
    assert_eq!(node.key(), *key);
    node.rrsets.iter_mut().for_each(|rrset| rrset.signature = None);
    node
}

/// Another implementation reads all of it.
pub fn reply(reply: &[u8]) {
    let message = Message::from_octets(reply).unwrap();
    assert!(message.header().qr());
    assert!(message.question().all(|question| question.is_ok()));
    let mut section = message.answer().unwrap();
    loop {
        for record in &mut section {
            record.unwrap().to_any_record::<AllRecordData<_, ParsedName<_>>>().unwrap();
        }
        let end = section.pos();
        match section.next_section().unwrap() {
            Some(next) => section = next,
            None => return assert_eq!(end, reply.len()),
        }
    }
}

/// Checks that the zone has of each held name exactly the glue that others use, and that the books count
/// the delegations rightly.
pub fn holds(state: &septet_ledger::State) {
    let leaves = Vec::from_iter(state.zone.iter().map(|(_, leaf)| leaf));
    let count = leaves.iter().filter(|leaf| Node::decode(leaf).is_delegation()).count();
    assert_eq!(state.delegations(), Some(count as u64));
    let all = Vec::from_iter(
        leaves.into_iter().flat_map(|leaf| septet_zone::Delegation::decode(leaf).records),
    );
    let is_used = |host: &[u8]| {
        all.iter().any(|it| it.rtype == Rtype::NS && it.rdata == host && it.name != origin())
    };
    let marked = septet_ledger::undelegated::marked_in(&state.books);
    for held in marked.iter().filter(|it| it.marks.holds.any()) {
        assert!(held.records.iter().any(|record| record.rtype == Rtype::NS));
        let mut served = Vec::from_iter(all.iter().filter(|it| it.name.ends_with(&held.name)));
        served.sort();
        let glue = held.records.iter().filter(|it| matches!(it.rtype, Rtype::A | Rtype::AAAA));
        assert_eq!(served, Vec::from_iter(glue.filter(|it| is_used(it.name.as_slice()))));
    }
}
