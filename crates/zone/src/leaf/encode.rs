//! Writes a leaf from its parts, wherever those lie.

use bytes::BufMut;
use domain::base::{Name, Rtype};

use super::{FLAG_DELEGATION, FLAG_LARGE, FLAG_SEAL, Owner, RecordView, Signatures};
use crate::draft::is_address;
use crate::trie::Key;
use crate::{nsec3, proof};

/// Room for a delegation with a DS and four servers.
const USUAL_BYTES: usize = 384;

/// The fields of a [`Node`](super::Node) that are no records.
#[derive(Default)]
pub(super) struct Head<'a> {
    pub name: &'a [u8],
    pub owner: Owner,
    pub children: u32,
    pub is_seal: bool,
    pub next: Key,
    pub nsec3_signature: Option<&'a Signatures>,
}

/// The type, the TTL, the signature and the rdatas.
type Rrset<'a, Rdatas> = (Rtype, u32, Option<&'a Signatures>, Rdatas);

/// The unlinked and unsigned leaf of a delegation. Its `records` are in the order of [`RecordView::key`],
/// and none is there twice.
pub(crate) fn delegation(cut: &[u8], owner: Owner, records: &[RecordView]) -> Vec<u8> {
    let rrsets = records.chunk_by(|a, b| a.rtype == b.rtype && a.name == b.name);
    // RFC 2181 section 5.2.
    let ttl = |rrset: &[RecordView]| rrset.iter().map(|it| it.ttl).min().expect("none is empty");
    let mut glue = Vec::new();
    for rrset in rrsets.clone().filter(|it| is_address(it[0].rtype)) {
        let ttl = ttl(rrset);
        glue.extend(rrset.iter().map(|it| RecordView { ttl, ..*it }));
    }
    glue.sort_by_cached_key(|it| Name::from_slice(it.name).expect("a record has a name"));
    let own = rrsets.filter(|it| !is_address(it[0].rtype));
    let own = own.map(|rrset| (rrset[0].rtype, ttl(rrset), None, rrset.iter().map(|it| it.rdata)));
    leaf(Head { name: cut, owner, ..Head::default() }, own, glue.iter().copied())
}

/// The `rrsets` and the `glue` are in the order that a [`Node`](super::Node) has them in.
pub(super) fn leaf<'a, Rdatas: Iterator<Item = &'a [u8]> + Clone>(
    head: Head<'a>,
    rrsets: impl Iterator<Item = Rrset<'a, Rdatas>> + Clone,
    glue: impl ExactSizeIterator<Item = RecordView<'a>> + Clone,
) -> Vec<u8> {
    let types = rrsets.clone().map(|it| it.0);
    let own = rrsets.clone().flat_map(|it| it.3.map(move |rdata| (head.name, it.0, rdata)));
    let all = own.clone().chain(glue.clone().map(|it| it.key()));
    let is_large = glue.len() > 0 && proof::check_size(true, all).is_err();

    let mut out = Vec::with_capacity(USUAL_BYTES);
    let flag = |set: bool, flag: u8| if set { flag } else { 0 };
    out.put_u8(
        flag(is_delegation(types.clone()), FLAG_DELEGATION)
            | flag(head.is_seal, FLAG_SEAL)
            | flag(is_large, FLAG_LARGE),
    );
    out.put_u32(head.owner.0);
    out.put_u32(head.children);
    put_name(&mut out, head.name);
    put_rdata(&mut out, &link(&head.next, types.clone(), head.is_seal));
    put_signature(&mut out, head.nsec3_signature);
    out.put_u16(types.count().try_into().expect("there are only so many types"));
    for (rtype, ttl, signature, rdatas) in rrsets {
        out.put_u16(rtype.to_int());
        out.put_u32(ttl);
        put_signature(&mut out, signature);
        out.put_u32(rdatas.clone().map(|rdata| 2 + rdata.len() as u32).sum());
        rdatas.for_each(|rdata| put_rdata(&mut out, rdata));
    }
    let servers = own.take_while(|_| is_large).filter(|it| it.1 == Rtype::NS);
    let servers = Vec::from_iter(servers.map(|it| it.2));
    let is_early = |it: &RecordView| !is_large || servers.contains(&it.name);
    let late = glue.clone().filter(|record| !is_early(record));
    for record in glue.filter(is_early).chain(late) {
        put_name(&mut out, record.name);
        out.put_u16(record.rtype.to_int());
        out.put_u32(record.ttl);
        put_rdata(&mut out, record.rdata);
    }
    out
}

/// Whether a name with RRsets of these `types` is a zone cut.
pub(super) fn is_delegation(mut types: impl Iterator<Item = Rtype> + Clone) -> bool {
    types.clone().any(|it| it == Rtype::NS) && types.all(|it| it != Rtype::SOA)
}

/// The next hash and the bitmap of such a name.
pub(super) fn link(
    next: &Key,
    types: impl Iterator<Item = Rtype> + Clone,
    is_seal: bool,
) -> Vec<u8> {
    let is_bare_seal = is_seal && types.clone().next().is_none();
    let types = types.chain(is_bare_seal.then_some(Rtype::TXT));
    // Only a delegation has nothing but NS records, and those are not signed.
    let rrsig = types.clone().any(|it| it != Rtype::NS).then_some(Rtype::RRSIG);
    [next, nsec3::bitmap(types.chain(rrsig)).as_slice()].concat()
}

fn put_name(out: &mut Vec<u8>, name: &[u8]) {
    out.put_u8(name.len() as u8);
    out.put_slice(name);
}

#[inline]
fn put_rdata(out: &mut Vec<u8>, rdata: &[u8]) {
    out.put_u16(rdata.len().try_into().expect("rdata has at most 65,535 bytes"));
    out.put_slice(rdata);
}

#[inline]
pub(super) fn put_signature(out: &mut Vec<u8>, signature: Option<&Signatures>) {
    match signature {
        Some(signature) => out.put_slice(signature.encoded()),
        None => out.put_u8(0),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Leaf, Record, draft::node_with};

    #[test]
    fn a_delegation_has_the_same_leaf_from_borrowed_records_as_from_a_node() {
        let name = |text: &str| text.parse::<crate::Name>().unwrap();
        let record = |owner: &str, rtype, ttl, rdata: &[u8]| Record {
            name: name(owner),
            rtype,
            ttl,
            rdata: rdata.to_vec().into(),
        };
        for (hosts, is_large) in [(0, false), (12, false), (600, true)] {
            let mut records = vec![
                record("d.x.", Rtype::NS, 60, name("h7.d.x.").as_slice()),
                record("d.x.", Rtype::NS, 30, name("a.y.").as_slice()),
                record("d.x.", Rtype::DS, 60, &[1; 36]),
            ];
            // By their bytes these names have another order than in DNS.
            for host in (0..hosts).flat_map(|k| [format!("h{k}.d.x."), format!("z.h{k}.d.x.")]) {
                records.extend([1, 2].map(|k| record(&host, Rtype::A, k.into(), &[k; 4])));
                records.push(record(&host, Rtype::AAAA, 60, &[1; 16]));
            }
            let mut views = Vec::from_iter(records.iter().map(Record::view));
            views.sort_by_key(RecordView::key);
            let leaf = delegation(name("d.x.").as_slice(), Owner(3), &views);
            assert_eq!(Leaf::is_large(&leaf), is_large);
            assert_eq!(leaf, node_with(name("d.x."), Owner(3), records).to_vec());
        }
    }
}
