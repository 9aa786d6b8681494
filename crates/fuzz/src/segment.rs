//! Packed segments.

use bytes::Bytes;
use septet_zone::{
    Leaf, Owner, Trie, import, nsec3,
    testing::SALT,
    trie::{Prefix, Segment},
};
use std::collections::BTreeMap;

use crate::{SEPARATOR, audit, origin, parts, zone::VARIED};

fn write(trie: &Trie) -> Vec<u8> {
    let mut bytes = Vec::new();
    trie.write_segment(Prefix::ALL, &mut bytes);
    bytes
}

fn decode(bytes: &[u8]) -> Option<Trie> {
    let segment = Segment::decode(0, Prefix::ALL, Bytes::copy_from_slice(bytes), Some(SALT))?;
    Some(segment.entries().clone())
}

/// A segment that is accepted is the one layout of its entries. And the input's parts, as leaves that
/// are linked to each other, come back from a segment as they went in.
pub fn run(input: &[u8]) -> bool {
    let key = |value| nsec3::hash(Leaf::checked(value).map_or(value, |leaf| leaf.name()));
    let values = BTreeMap::from_iter(parts(input).map(|value| (key(value), value)));
    let linked = values.iter().zip(values.keys().cycle().skip(1)).map(|((key, value), next)| {
        let mut linked = value.to_vec();
        if let Some(leaf) = Leaf::checked(value) {
            let at = leaf.link().as_ptr().addr() - value.as_ptr().addr();
            linked[at..][..next.len()].copy_from_slice(next);
        }
        (*key, linked)
    });
    let trie = Trie::from_sorted(linked).with_salt(Some(SALT));
    let back = decode(&write(&trie)).expect("a segment that was just written");
    assert!(back.iter().eq(trie.iter()) && back.root() == trie.root());

    let decoded = decode(input).inspect(|trie| {
        let on_heap = Trie::from_sorted(trie.scan(Prefix::ALL)).with_salt(Some(SALT));
        assert_eq!((&write(&on_heap)[..], on_heap.root()), (input, trie.root()));
    });
    decoded.is_some() || back.unpacked_entries() > 0
}

pub fn seeds() -> Vec<Vec<u8>> {
    let zone = import(&origin(), "varied", VARIED.as_bytes(), |_| Owner(1)).unwrap().trie;
    let zone = audit::sign(&zone, &audit::KEY);
    let cuts = zone.iter().filter(|(_, leaf)| Leaf::new(leaf).is_delegation());
    let leaves = Vec::from_iter(cuts.map(|(_, leaf)| leaf)).join(SEPARATOR);
    vec![write(&zone.with_salt(Some(SALT))), leaves]
}
