//! Proofs of a delegation that holds more glue for other delegations than a proof has room for.
//!
//! Such a leaf is [large](Leaf::is_large), and has its own records first. A leaf's hash is BLAKE3,
//! which is a Merkle tree itself. So a proof carries the first 16 KiB of the hash's input, and for
//! the rest only the hashes of the subtrees beside that. Other delegations' glue is optional in a
//! referral (RFC 9471 section 3.2), and a proven answer does without what a large leaf has of it.

use blake3::hazmat::{HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};

use crate::Leaf;
use crate::trie::{Hash, Key, LEAF_HASH_KEY};

const FIRST_SUBTREE_BYTES: usize = 16 << 10;
/// The key comes first in the hash's input.
const SHOWN_BYTES: usize = FIRST_SUBTREE_BYTES - size_of::<Key>();

/// What a proof shows of the leaf `value`, unless it shows all.
pub(super) fn abridge(value: &[u8]) -> Option<Vec<u8>> {
    let (head, mut rest) = split(value)?;
    let (mut shown, mut offset) = (head.to_vec(), FIRST_SUBTREE_BYTES);
    // Each subtree but the last is as long as all before it.
    while let Some(subtree) = rest.chunks(offset).next() {
        shown.extend(hasher().set_input_offset(offset as u64).update(subtree).finalize_non_root());
        (rest, offset) = (&rest[subtree.len()..], 2 * offset);
    }
    Some(shown)
}

/// The hash of the whole leaf, if `shown`, which may be any bytes, has the form of an abridged one.
pub(super) fn leaf_hash(key: &Key, shown: &[u8]) -> Option<Hash> {
    let (head, rest) = split(shown)?;
    let ([between @ .., last], []) = rest.as_chunks() else { return None };
    let mode = Mode::KeyedHash(LEAF_HASH_KEY);
    let first = hasher().update(key).update(head).finalize_non_root();
    let left =
        between.iter().fold(first, |left, right| merge_subtrees_non_root(&left, right, mode));
    Some(merge_subtrees_root(&left, last, mode).into())
}

fn split(value: &[u8]) -> Option<(&[u8], &[u8])> {
    (value.len() > SHOWN_BYTES && Leaf::is_large(value)).then(|| value.split_at(SHOWN_BYTES))
}

fn hasher() -> blake3::Hasher {
    blake3::Hasher::new_keyed(LEAF_HASH_KEY)
}
