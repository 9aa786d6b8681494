//! Moving a trie in pieces, from sources that may lie.
//!
//! The receiver knows only a root. It asks for an [`Outline`], which it checks against that root,
//! and so learns the true hash of each part. A part whose hash it already has in some old trie it
//! takes from there. For an oversized part it asks for another outline, and for any other the
//! chunk, which it checks by itself, so that each lie is pinned on the source that told it.
//!
//! A receiver that has an older form of a part sends a short digest of each entry with its request,
//! as rsync does, and gets a patch. What it makes of that it checks like a chunk.

use std::collections::{BinaryHeap, HashSet};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::bucket::Entry;
use super::hash::{self, read_at_most};
use super::node::{Node, Tree};
use super::span::Span;
use super::{Changes, Hash, Key, Path, Prefix, Salt, Trie, prefix};

/// A smaller zone is kept unpacked, which is faster.
pub const MIN_PACKED_BYTES: u64 = 64 << 20;

/// A prefix cut into parts, each with its hash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outline {
    within: Prefix,
    #[borsh(deserialize_with = "read_at_most::<{ Outline::MAX_PARTS }, _>")]
    parts: Vec<Part>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Part {
    prefix: Prefix,
    hash: Hash,
    oversized: bool,
}

impl Outline {
    /// The most parts in one outline. Each takes 54 bytes.
    pub const MAX_PARTS: usize = 4096;

    /// Whether this is an outline of `within`, in a trie where that prefix has `hash`. If so, the
    /// hash of every part is true.
    pub fn describes(&self, within: Prefix, hash: &Hash) -> bool {
        self.within == within && self.hash() == Some(*hash)
    }

    /// The hash that the parts add up to, or `None` if they do not tile the outline's prefix.
    /// A hash does not say where in a trie it belongs: check a stranger's outline with
    /// [`Outline::describes`].
    pub fn hash(&self) -> Option<Hash> {
        // This would have the receiver ask the same question for ever.
        if self.is_oversized(self.within) {
            return None;
        }
        let mut parts = self.parts.as_slice();
        let hash = add_up(self.within, &mut parts)?;
        parts.is_empty().then_some(hash)
    }

    /// The parts in order, the empty ones included.
    pub fn parts(&self) -> impl ExactSizeIterator<Item = (Prefix, Hash)> {
        self.parts.iter().map(|part| (part.prefix, part.hash))
    }

    /// Whether the source had no room to cut this part as small as was asked, so that it needs an
    /// outline of its own. No hash covers this. If it is a lie, the part's true chunk may be too
    /// large to send, and the receiver should then ask for its outline all the same.
    pub fn is_oversized(&self, part: Prefix) -> bool {
        let found = self.parts.binary_search_by_key(&part, |part| part.prefix);
        found.is_ok_and(|index| self.parts[index].oversized)
    }
}

/// Takes the parts that tile `prefix` off the front of `parts`. Only a prefix with several entries
/// is ever cut, so every cut is an inner hash: a liar who cuts elsewhere gets another sum.
fn add_up(prefix: Prefix, parts: &mut &[Part]) -> Option<Hash> {
    if parts.first()?.prefix == prefix {
        return parts.split_off_first().map(|part| part.hash);
    }
    let [left, right] = prefix.halves()?;
    Some(hash::inner(&add_up(left, parts)?, &add_up(right, parts)?))
}

/// The hash of a prefix with several entries, from those of its halves.
pub fn inner_hash(left: &Hash, right: &Hash) -> Hash {
    hash::inner(left, right)
}

impl Path {
    /// As [`Trie::prove_part`], for a trie of which the caller knows the hashes.
    pub fn of_part(prefix: Prefix, mut hash_of: impl FnMut(Prefix) -> Hash) -> Path {
        let beside = |depth| {
            let halves = Prefix::new(&prefix.first(), depth).halves().expect("it is no whole key");
            hash_of(halves[1 - prefix::bit(&prefix.first(), depth)])
        };
        Path::new((0..prefix.bits()).map(beside).collect())
    }
}

/// Why some bytes are not a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChunkError {
    /// It ends inside an entry.
    #[error("the chunk ends inside an entry")]
    Truncated,
    /// A key is not greater than the one before it.
    #[error("the chunk's keys are out of order")]
    OutOfOrder,
    /// A key does not start with the prefix.
    #[error("the chunk has a key outside its prefix")]
    OutsidePrefix,
}

/// The entries under one prefix, hashed and ready to be grafted.
#[derive(Clone, Debug)]
pub struct Subtree {
    prefix: Prefix,
    /// What it has outside the prefix is ignored.
    donor: Trie,
}

impl Subtree {
    /// Decodes and hashes a chunk from anywhere. The caller bounds its length: it takes little more
    /// than that in memory, but up to about 70 times as much if a liar made its keys collide.
    pub fn decode(prefix: Prefix, chunk: &[u8], salt: Option<Salt>) -> Result<Subtree, ChunkError> {
        let node = Node::build(0, &entries(prefix, chunk)?, salt.as_ref());
        Ok(Subtree { prefix, donor: Trie::of(Tree::of(node, 0, salt.as_ref()), salt) })
    }

    /// Takes a [part](Trie::part) from anywhere, if it has the `wanted` prefix and hash, and comes from a
    /// source that cuts at `chunk_bytes`. That of a large zone stays packed, in `bytes`.
    pub fn receive(
        (prefix, wanted): (Prefix, Hash),
        bytes: Bytes,
        salt: Option<Salt>,
        chunk_bytes: usize,
    ) -> Option<Subtree> {
        if salt.is_none() {
            return Subtree::receive_chunk((prefix, wanted), &bytes, None, chunk_bytes);
        }
        // An entry that cannot be split takes five bytes more than in a chunk.
        let is_within = bytes.len() <= 2 * chunk_bytes || bytes.starts_with(&[1, 0, 0, 0]);
        let part = Subtree::unpack(prefix, is_within.then_some(bytes)?, salt)?;
        let part = (part.hash() == wanted).then_some(part)?;
        // Keys are hashes, so a part tells the size of the zone.
        let zone_bytes = part.donor.size_bytes() << prefix.bits().min(32);
        match zone_bytes < MIN_PACKED_BYTES {
            true => Subtree::decode(prefix, &part.donor.chunk(prefix), salt).ok(),
            false => Some(part),
        }
    }

    /// The same for a [chunk](Trie::chunk).
    pub(super) fn receive_chunk(
        (prefix, wanted): (Prefix, Hash),
        chunk: &[u8],
        salt: Option<Salt>,
        chunk_bytes: usize,
    ) -> Option<Subtree> {
        let chunk = Subtree::is_within(chunk_bytes, chunk).then_some(chunk)?;
        Subtree::decode(prefix, chunk, salt).ok().filter(|part| part.hash() == wanted)
    }

    /// Whether a source that cuts parts at `chunk_bytes` may have sent `chunk`.
    pub fn is_within(chunk_bytes: usize, mut chunk: &[u8]) -> bool {
        chunk.len() <= chunk_bytes || take_entry(&mut chunk).is_some() && chunk.is_empty()
    }

    /// Where it belongs.
    pub fn prefix(&self) -> Prefix {
        self.prefix
    }

    /// What it was hashed with. A true [hash](Self::hash) of leaves shows that this is genuine.
    pub fn salt(&self) -> Option<Salt> {
        self.donor.salt
    }

    /// What [`Trie::hash_of`] gives for its prefix once it is grafted.
    pub fn hash(&self) -> Hash {
        self.donor.hash_of(self.prefix)
    }
}

fn entries(prefix: Prefix, mut chunk: &[u8]) -> Result<Vec<Entry<'_>>, ChunkError> {
    let mut entries: Vec<Entry> = Vec::new();
    while !chunk.is_empty() {
        let entry = take_entry(&mut chunk).ok_or(ChunkError::Truncated)?;
        if entries.last().is_some_and(|last| last.key >= entry.key) {
            return Err(ChunkError::OutOfOrder);
        }
        if !prefix.contains(entry.key) {
            return Err(ChunkError::OutsidePrefix);
        }
        entries.push(entry);
    }
    Ok(entries)
}

/// It is keyed with the hash of the part that is wanted, so nobody can prepare entries that collide.
fn digest(wanted: &Hash, (key, value): (&Key, &[u8])) -> u64 {
    let hash = blake3::Hasher::new_keyed(wanted).update(key).update(value).finalize();
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

fn put_entry(chunk: &mut Vec<u8>, (key, value): (&Key, &[u8])) {
    chunk.extend(key);
    chunk.extend((value.len() as u32).to_le_bytes());
    chunk.extend(value);
}

pub(super) fn take_entry<'a>(chunk: &mut &'a [u8]) -> Option<Entry<'a>> {
    let (key, rest): (&Key, _) = chunk.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let (value, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    *chunk = rest;
    Some(Entry::new(key, value))
}

impl Trie {
    /// Cuts `within` into parts whose chunks have at most `chunk_bytes` or a single entry, as far
    /// as [`Outline::MAX_PARTS`] allows.
    pub fn outline(&self, within: Prefix, chunk_bytes: usize) -> Outline {
        let spans = self.cut(within, chunk_bytes, Outline::MAX_PARTS);
        let parts = spans.into_iter().map(|(prefix, span)| Part {
            prefix,
            hash: self.hash(span),
            oversized: span.has_several() && span.size().bytes > chunk_bytes,
        });
        Outline { within, parts: parts.collect() }
    }

    /// Halves the largest part until all are small enough or there are `max_parts`.
    pub(super) fn cut(
        &self,
        within: Prefix,
        chunk_bytes: usize,
        max_parts: usize,
    ) -> Vec<(Prefix, Span<'_>)> {
        let mut parts = vec![(within, self.span(within))];
        let mut largest = BinaryHeap::from([(parts[0].1.size().bytes, 0)]);
        while let Some((bytes, index)) = largest.pop()
            && bytes > chunk_bytes
            && parts.len() < max_parts
        {
            let (prefix, span) = parts[index];
            let Some(prefixes) = prefix.halves().filter(|_| span.has_several()) else { continue };
            let spans = span.halves();
            largest.extend([(spans[0].size().bytes, index), (spans[1].size().bytes, parts.len())]);
            parts[index] = (prefixes[0], spans[0]);
            parts.push((prefixes[1], spans[1]));
        }
        parts.sort_unstable_by_key(|part| part.0);
        parts
    }

    /// The length of [`Trie::chunk`], so that a source can refuse a request before serving it.
    pub fn chunk_bytes(&self, prefix: Prefix) -> usize {
        self.span(prefix).size().bytes
    }

    /// The entries under `prefix` in order, each as its key, the length of its value (4 bytes,
    /// little-endian) and the value.
    pub fn chunk(&self, prefix: Prefix) -> Vec<u8> {
        let mut chunk = Vec::with_capacity(self.chunk_bytes(prefix));
        self.scan(prefix).for_each(|(key, value)| put_entry(&mut chunk, (&key, &value)));
        chunk
    }

    /// The form in which the entries under `prefix` travel: packed if the trie has a salt, and else a chunk.
    pub fn part(&self, prefix: Prefix) -> Vec<u8> {
        if self.salt.is_some() { self.pack(prefix) } else { self.chunk(prefix) }
    }

    /// A digest of each entry under `prefix`, with which to ask for the part whose hash is `wanted`.
    pub fn digests(&self, prefix: Prefix, wanted: &Hash) -> impl Iterator<Item = u64> {
        self.scan(prefix).map(|(key, value)| digest(wanted, (&key, &value)))
    }

    /// For a receiver with these `digests`: which of its entries are gone or changed, by position,
    /// and a chunk of the entries that it lacks.
    pub fn patch(&self, prefix: Prefix, digests: &[u64]) -> (Vec<u32>, Vec<u8>) {
        let (hash, mut chunk) = (self.hash_of(prefix), Vec::new());
        let mut unmatched: HashSet<u64> = digests.iter().copied().collect();
        for (key, value) in self.scan(prefix) {
            let entry = (&key, &value[..]);
            if !unmatched.remove(&digest(&hash, entry)) {
                put_entry(&mut chunk, entry);
            }
        }
        let stale = (0..).zip(digests).filter(|(_, digest)| unmatched.contains(digest));
        (stale.map(|(position, _)| position).collect(), chunk)
    }

    /// Its part under `prefix` after a [patch](Self::patch) from anywhere. The result shares the
    /// memory of all buckets that have not changed.
    pub fn patched(
        &self,
        prefix: Prefix,
        stale: &[u32],
        chunk: &[u8],
    ) -> Result<Subtree, ChunkError> {
        let own = (0..).zip(self.scan(prefix));
        let gone = own.filter(|(position, _)| stale.binary_search(position).is_ok());
        let mut changes: Changes = gone.map(|(_, (key, _))| (key, None)).collect();
        let new = entries(prefix, chunk)?.into_iter();
        changes.extend(new.map(|entry| (*entry.key, Some(entry.value.to_vec().into()))));
        Ok(self.clone().changed(&changes).subtree(prefix))
    }

    /// The entries under `prefix`, to be grafted into another trie with no copying or hashing.
    pub fn subtree(&self, prefix: Prefix) -> Subtree {
        Subtree { prefix, donor: self.clone() }
    }

    /// Replaces all that is under the subtree's prefix. The cost does not depend on its size, unless
    /// it has another salt.
    #[must_use]
    pub fn graft(&self, Subtree { prefix, mut donor }: Subtree) -> Trie {
        if donor.salt != self.salt {
            donor = donor.only(prefix).with_salt(self.salt);
        }
        Trie { tree: self.tree.graft(0, prefix, &donor.tree, self.scheme()), ..self.clone() }
    }
}
