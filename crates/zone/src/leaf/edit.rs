//! Changing the few parts of a leaf that change often, without decoding the rest.

use bytes::BufMut;
use domain::base::Rtype;

use super::encode::put_signature;
use super::{Leaf, Signatures};
use crate::trie::Key;

/// After the flags and the owner.
const CHILDREN_OFFSET: usize = 5;
const NAME_OFFSET: usize = CHILDREN_OFFSET + size_of::<u32>();

pub(crate) fn set_children(value: &mut [u8], children: u32) {
    value[CHILDREN_OFFSET..NAME_OFFSET].copy_from_slice(&children.to_be_bytes());
}

pub(crate) fn set_next(value: &mut [u8], next: &Key) {
    let offset = link_offset(value) + size_of::<u16>();
    value[offset..][..next.len()].copy_from_slice(next);
}

/// Appends a copy of a leaf in which each RRset, and the NSEC3 record, has what `signature` gives for it.
#[inline]
pub(crate) fn put_with_signatures(
    out: &mut Vec<u8>,
    leaf: &Leaf,
    signature: impl Fn(Rtype) -> Option<Signatures>,
) {
    let value = leaf.bytes();
    out.put_slice(&value[..link_offset(value) + size_of::<u16>() + leaf.link().len()]);
    put_signature(out, signature(Rtype::NSEC3).as_ref());
    out.put_u16(leaf.rrset_count());
    let glue = leaf.for_each_rrset(|rrset| {
        out.put_u16(rrset.rtype.to_int());
        out.put_u32(rrset.ttl);
        put_signature(out, signature(rrset.rtype).as_ref());
        out.put_u32(rrset.encoded_rdatas().len() as u32);
        out.put_slice(rrset.encoded_rdatas());
    });
    out.put_slice(glue);
}

fn link_offset(value: &[u8]) -> usize {
    NAME_OFFSET + 1 + usize::from(value[NAME_OFFSET])
}
