//! The two hash functions that the parent module defines, and proofs made of them.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use septet_simd::hash::{Message, keyed, keyed_each};

use super::bucket::Entry;
use super::prefix::bit;
use super::{Hash, KEY_BITS, Key, Prefix, memo};
use crate::leaf::{self, Leaf, Salt};

/// The hash of no entries.
pub const EMPTY_HASH: Hash = [0; 32];

pub(crate) const LEAF_HASH_KEY: &[u8; 32] = b"septet trie format 1: leaf hash.";
const INNER: &[u8; 32] = b"septet trie format 1: inner hash";

/// How a trie hashes its entries: as leaves of a zone with this salt, or else as plain bytes.
pub(super) type Scheme<'a> = Option<&'a Salt>;

pub(super) fn leaf(key: &Key, value: &[u8]) -> Hash {
    keyed(LEAF_HASH_KEY, [key, value])
}

pub(super) fn inner(left: &Hash, right: &Hash) -> Hash {
    keyed(INNER, [[*left, *right].as_flattened(), &[]])
}

/// The hash of each entry. One that is no leaf, as in a liar's chunk, is hashed as plain bytes.
pub(super) fn leaves(entries: &[Entry], scheme: Scheme) -> Vec<Hash> {
    let unknown = || entries.iter().filter(|entry| entry.hash.is_none());
    let hashes = match scheme {
        _ if unknown().next().is_none() => Vec::new(),
        None => {
            let messages: Vec<Message> = unknown().map(|entry| [entry.key, entry.value]).collect();
            keyed_each(LEAF_HASH_KEY, &messages)
        }
        Some(salt) => {
            let mut leaves = Vec::with_capacity(entries.len());
            leaves.extend(unknown().map_while(|it| Some((it.key, Leaf::checked(it.value)?))));
            let mut hashes = leaf::hash::each(salt, &leaves);
            hashes.extend(unknown().skip(leaves.len()).map(|it| match Leaf::checked(it.value) {
                Some(sound) => leaf::hash::each(salt, &[(it.key, sound)])[0],
                None => leaf(it.key, it.value),
            }));
            hashes
        }
    };
    if hashes.len() == entries.len() {
        return hashes;
    }
    let mut hashes = hashes.into_iter();
    let hash = |entry: &Entry| entry.hash.copied().or_else(|| hashes.next()).expect("one for each");
    entries.iter().map(hash).collect()
}

/// As [`inner`], for many at once.
pub(super) fn inners(pairs: &[[Hash; 2]]) -> Vec<Hash> {
    let messages: Vec<Message> = pairs.iter().map(|pair| [pair.as_flattened(), &[]]).collect();
    keyed_each(INNER, &messages)
}

/// The proof of one entry: the hashes beside the way from the root down to it, the highest first.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Path {
    #[borsh(deserialize_with = "read_siblings")]
    siblings: Vec<Hash>,
}

impl Path {
    pub(super) fn new(siblings: Vec<Hash>) -> Path {
        Path { siblings }
    }

    /// The root that this path leads to. If it is that of a trie without a salt, then that trie holds this entry.
    pub fn root(&self, key: &Key, value: &[u8]) -> Hash {
        self.root_above(key, leaf(key, value))
    }

    /// The root to which the [proof of a part](super::Trie::prove_part) leads from its `hash`.
    pub fn root_of_part(&self, prefix: Prefix, hash: Hash) -> Option<Hash> {
        (self.siblings.len() == prefix.bits()).then(|| climb(hash, &prefix.first(), &self.siblings))
    }

    /// The hashes that cover all other entries whose keys share the first `bits` with this one.
    pub fn below(&self, bits: usize) -> &[Hash] {
        self.siblings.get(bits..).unwrap_or_default()
    }

    /// As [`Self::root`], for an entry whose hash is known.
    pub(crate) fn root_above(&self, key: &Key, leaf_hash: Hash) -> Hash {
        climb(leaf_hash, key, &self.siblings)
    }
}

/// The root above `hash`, which is that of the first bits of `key`, one for each of the `siblings`.
pub(super) fn climb(hash: Hash, key: &Key, siblings: &[Hash]) -> Hash {
    let parent = |[left, right]: [Hash; 2]| inner(&left, &right);
    siblings.iter().enumerate().rev().fold(hash, |hash, (depth, &sibling)| {
        let children = if bit(key, depth) == 0 { [hash, sibling] } else { [sibling, hash] };
        if depth < memo::DEPTH { memo::recall(children, parent) } else { parent(children) }
    })
}

/// As [`read_at_most`], in one piece.
fn read_siblings(reader: &mut impl Read) -> io::Result<Vec<Hash>> {
    let mut siblings = vec![EMPTY_HASH; read_count::<KEY_BITS>(reader)? as usize];
    reader.read_exact(siblings.as_flattened_mut()).map(|()| siblings)
}

fn read_count<const LIMIT: usize>(reader: &mut impl Read) -> io::Result<u32> {
    let count = u32::deserialize_reader(reader)?;
    if count as usize > LIMIT {
        let message = format!("a list of {count} items, where the limit is {LIMIT}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(count)
}

/// Reads borsh's encoding of a `Vec`, and refuses one of more than `LIMIT` items.
pub(crate) fn read_at_most<const LIMIT: usize, T: BorshDeserialize>(
    reader: &mut impl Read,
) -> io::Result<Vec<T>> {
    let count = read_count::<LIMIT>(reader)?;
    // Room for any usual list, and no more than that on a stranger's word.
    let mut items = Vec::with_capacity(count.min(64) as usize);
    for _ in 0..count {
        items.push(T::deserialize_reader(reader)?);
    }
    Ok(items)
}
