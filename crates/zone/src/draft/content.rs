//! The content of a leaf, apart from its signatures: how records become one, and when two are
//! the same.

use std::cmp::Ordering::Equal;
use std::mem;

use bytes::Bytes;
use domain::base::{ToName, iana::Rtype};

use crate::leaf::{Rrset, edit};
use crate::trie::Key;
use crate::{Fact, Leaf, Name, Node, Owner, Record};

/// The serial is the first of the five numbers that end an SOA's rdata.
pub(crate) const SERIAL_FROM_END_BYTES: usize = 20;

pub(crate) fn is_address(rtype: Rtype) -> bool {
    matches!(rtype, Rtype::A | Rtype::AAAA)
}

pub(crate) fn lower_case(name: &Name) -> Name {
    // No label's length is as high as the code of a letter.
    match name.as_slice().iter().any(u8::is_ascii_uppercase) {
        true => name.to_canonical_name(),
        false => name.clone(),
    }
}

/// The one unlinked node that holds these records, whatever their order. Duplicates merge, and
/// an RRset takes its lowest TTL (RFC 2181 section 5.2).
pub(crate) fn node_with(name: Name, owner: Owner, mut records: Vec<Record>) -> Node {
    let has = |rtype| records.iter().any(|record| record.rtype == rtype);
    let is_cut = has(Rtype::NS) && !has(Rtype::SOA);
    let mut node = Node { owner, ..Node::new(name) };
    // The order of `Record`, with a short cut past DNS's slow comparison of names.
    let by_name = |a: &Name, b: &Name| if a.as_slice() == b.as_slice() { Equal } else { a.cmp(b) };
    records.sort_unstable_by(|a, b| {
        by_name(&a.name, &b.name).then_with(|| (a.rtype, &a.rdata).cmp(&(b.rtype, &b.rdata)))
    });
    for rrset in
        records.chunk_by_mut(|a, b| a.rtype == b.rtype && by_name(&a.name, &b.name).is_eq())
    {
        let ttl = rrset.iter().map(|record| record.ttl).min().expect("no chunk is empty");
        let mut rdatas: Vec<_> = rrset.iter_mut().map(|it| mem::take(&mut it.rdata)).collect();
        rdatas.dedup();
        let Record { ref name, rtype, .. } = rrset[0];
        if is_cut && is_address(rtype) {
            let record = |rdata| Record { name: name.clone(), rtype, ttl, rdata };
            node.glue.extend(rdatas.into_iter().map(record));
        } else {
            node.rrsets.push(Rrset { rtype, ttl, rdatas, signature: None });
        }
    }
    node
}

/// All records of a node, sorted, without those that signing adds.
pub(super) fn records_of(node: Node) -> Vec<Record> {
    let mut records = node.glue;
    for Rrset { rtype, ttl, rdatas, .. } in node.rrsets {
        let record = |rdata| Record { name: node.name.clone(), rtype, ttl, rdata };
        records.extend(rdatas.into_iter().map(record));
    }
    records.sort_unstable();
    records
}

/// Decodes a leaf and forgets its signatures.
pub(super) fn unsigned_node(value: &[u8]) -> Node {
    let mut node = Node::decode(value);
    node.nsec3_signature = None;
    node.rrsets.iter_mut().for_each(|rrset| rrset.signature = None);
    node
}

/// The facts in which two states of the leaf at `key` differ.
pub(super) fn changed_facts(
    key: Key,
    old: Option<&[u8]>,
    new: Option<&[u8]>,
) -> impl Iterator<Item = Fact> + use<> {
    // As in a renewal, equal bytes change no fact.
    let [old, new] = if old == new { [None; 2] } else { [old, new] };
    let [before, after] = [old, new].map(|value| value.map(Leaf::new));
    let records = match (before, after) {
        (Some(apex), _) if apex.rrset(Rtype::SOA).is_some() => {
            old.map(records_in) != new.map(records_in)
        }
        (Some(before), Some(after)) => !before.has_records_of(&after),
        _ => old.is_some() || new.is_some(),
    };
    let nsec3 = before.map(|leaf| leaf.link()) != after.map(|leaf| leaf.link());
    [records.then_some(Fact::Records(key)), nsec3.then_some(Fact::Nsec3(key))].into_iter().flatten()
}

/// A leaf's encoding with only that left which [`Fact::Records`] is about.
///
/// The count of children is in no answer. If it counted, each new name would touch the apex, which
/// nearly every negative answer reads.
pub(crate) fn records_in(value: &[u8]) -> Bytes {
    // A proof has only a part of a large leaf, and that part's flags must be worked out anew.
    if !Leaf::is_large(value) {
        let mut bytes = Vec::with_capacity(value.len());
        edit::put_with_signatures(&mut bytes, &Leaf::new(value), |_| None);
        edit::set_children(&mut bytes, 0);
        edit::set_next(&mut bytes, &Key::default());
        let soa = Leaf::new(&bytes).rrset(Rtype::SOA).and_then(|soa| soa.rdatas().next());
        if let Some(end) = soa.map(|rdata| rdata.as_ptr_range().end.addr() - bytes.as_ptr().addr())
        {
            bytes[end - SERIAL_FROM_END_BYTES..][..4].fill(0);
        }
        return bytes.into();
    }
    let mut node = unsigned_node(value);
    (node.children, node.next) = (0, Key::default());
    change_serial(&mut node, |_| 0);
    node.encode()
}

pub(crate) fn soa_serial(rdata: &[u8]) -> u32 {
    let numbers = rdata.last_chunk::<SERIAL_FROM_END_BYTES>();
    numbers.map_or(0, |&[a, b, c, d, ..]| u32::from_be_bytes([a, b, c, d]))
}

/// Does nothing to a node without an SOA.
pub(crate) fn change_serial(node: &mut Node, change: impl Fn(u32) -> u32) {
    let soa = node.rrsets.iter_mut().filter(|rrset| rrset.rtype == Rtype::SOA);
    for rdata in soa.flat_map(|rrset| &mut rrset.rdatas) {
        let mut changed = rdata.to_vec();
        let serial = change(soa_serial(rdata)).to_be_bytes();
        changed[rdata.len() - SERIAL_FROM_END_BYTES..][..4].copy_from_slice(&serial);
        *rdata = changed.into();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_records_in_a_leaf_are_the_same_whether_it_is_edited_or_decoded() {
        let text = "$TTL 60\n@ SOA a.x. b.x. 77 1 2 3 4\n@ NS a.x.\n@ TXT t\na.b TXT t\nd NS ns.d\nns.d A 192.0.2.1\n";
        let signer = crate::testing::LocalSigner::new(Default::default());
        for (_, value) in signer.sign_zone(&"quill.".parse().unwrap(), text).iter() {
            let mut node = Node { children: 0, next: Key::default(), ..unsigned_node(value) };
            change_serial(&mut node, |_| 0);
            assert_eq!(records_in(value), node.encode());
        }
    }
}
