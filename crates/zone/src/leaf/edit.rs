//! Changing the few parts of a leaf that change often, without decoding the rest.

use bytes::{BufMut, Bytes};
use domain::base::Rtype;

use super::node::{put_rdata, put_signature};
use super::{Leaf, Signatures};
use crate::trie::Key;

/// After the flags and the owner.
const CHILDREN_OFFSET: usize = 5;
const NAME_OFFSET: usize = CHILDREN_OFFSET + size_of::<u32>();
/// What a signature adds to a leaf that had none.
const SIGNATURE_BYTES: usize = 72;

pub(crate) fn set_children(value: &mut [u8], children: u32) {
    value[CHILDREN_OFFSET..NAME_OFFSET].copy_from_slice(&children.to_be_bytes());
}

pub(crate) fn set_next(value: &mut [u8], next: &Key) {
    let offset = link_offset(value) + size_of::<u16>();
    value[offset..][..next.len()].copy_from_slice(next);
}

/// A copy of a leaf in which each RRset, and the NSEC3 record, has what `signature` gives for it.
pub(crate) fn with_signatures(
    value: &[u8],
    signature: impl Fn(Rtype) -> Option<Signatures>,
) -> Bytes {
    let leaf = Leaf::new(value);
    let count = leaf.rrsets().count();
    let mut out = Vec::with_capacity(value.len() + (1 + count) * SIGNATURE_BYTES);
    out.put_slice(&value[..link_offset(value)]);
    put_rdata(&mut out, leaf.link());
    put_signature(&mut out, &signature(Rtype::NSEC3));
    out.put_u16(count as u16);
    for rrset in leaf.rrsets() {
        out.put_u16(rrset.rtype.to_int());
        out.put_u32(rrset.ttl);
        put_signature(&mut out, &signature(rrset.rtype));
        out.put_u32(rrset.encoded_rdatas().len() as u32);
        out.put_slice(rrset.encoded_rdatas());
    }
    out.put_slice(leaf.encoded_glue());
    out.into()
}

fn link_offset(value: &[u8]) -> usize {
    NAME_OFFSET + 1 + usize::from(value[NAME_OFFSET])
}
