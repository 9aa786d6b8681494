//! An immutable, ordered map from 160-bit keys to bytes, with a Merkle hash over all of it.
//!
//! One structure gives lookup, denial (the predecessor), proofs and transfer. A new version shares
//! all that did not change with the old one, so readers need no lock and a copy costs nothing.
//!
//! # The hash
//!
//! The hash depends on the entries alone, not on their history or their layout in memory. Read a
//! key as 160 bits, the most significant bit of its first byte first. The entries whose keys start
//! with the bits `p` have the hash
//!
//! ```text
//! hash(p) = 32 zero bytes                                   if there is none
//!         = BLAKE3-keyed(LEAF,  key ‖ value)                if there is one
//!         = BLAKE3-keyed(INNER, hash(p ‖ 0) ‖ hash(p ‖ 1))  otherwise, even if one half is empty
//!
//! LEAF  = "septet trie format 1: leaf hash."    (32 bytes of ASCII)
//! INNER = "septet trie format 1: inner hash"
//! ```
//!
//! and the root is the hash of the empty prefix. The two BLAKE3 keys keep a leaf from passing for
//! an inner node. Whoever grinds keys can make a path longer, but never longer than 160 steps.
//!
//! A zone's trie has a [`Salt`] from level 9 on. The hash of one entry is then that of a
//! [leaf in parts](crate::leaf), so that a proof need not show all of it.

mod arena;
mod bucket;
mod change;
mod diff;
mod download;
mod excerpt;
mod hash;
mod image;
mod iter;
mod key_filter;
mod memo;
mod node;
mod overlay;
mod packed;
mod prefetch;
mod prefix;
mod rehash;
mod segment;
mod span;
mod transfer;
mod watch;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;

use crate::leaf::Salt;

pub use arena::Arena;
pub use download::{Download, DownloadError, Summary};
pub use excerpt::Excerpt;
use hash::Scheme;
pub use hash::{EMPTY_HASH, Path};
pub(crate) use hash::{LEAF_HASH_KEY, read_at_most};
pub use image::Keep;
use iter::Places;
pub use memo::remember_hashes;
use node::{Change, Place, Tree};
pub(crate) use overlay::FastKey;
pub use overlay::Overlay;
pub use packed::write as pack;
pub use prefetch::PREFETCH_KEYS;
pub use prefix::Prefix;
use segment::Catalog;
pub use segment::{Reader, Segment};
use span::Span;
pub use transfer::{ChunkError, MIN_PACKED_BYTES, Outline, Subtree, inner_hash};
pub use watch::Reads;
pub(crate) use watch::Watch;

/// An NSEC3 hash, or any other 160 bits. Keys need not be evenly spread.
pub type Key = [u8; 20];
/// A BLAKE3 hash.
pub type Hash = [u8; 32];
/// New values for some keys. `None` deletes.
pub type Changes = BTreeMap<Key, Option<Bytes>>;

const KEY_BITS: usize = 8 * size_of::<Key>();
/// What an entry takes in a chunk besides its value: the key and a length.
const ENTRY_OVERHEAD_BYTES: usize = size_of::<Key>() + size_of::<u32>();
/// How many entries [`Trie::from_sorted`] holds twice at a time.
const BUILD_BATCH_ENTRIES: usize = 1 << 16;

/// One version of the map. Values are opaque, and meant to be at most about a megabyte.
///
/// An entry that lies in a packed [`Segment`] is unpacked before it is lent out, and that copy lasts as
/// long as the `Trie` that lent it. A clone has no such copies. So whoever reads much from one version
/// uses [`Self::scan`], an [`Arena`] of its own, or a clone that it soon drops.
#[derive(Clone, Default)]
pub struct Trie {
    tree: Tree,
    salt: Option<Salt>,
    catalog: Arc<Catalog>,
    /// It has moved into the segments that were added to the catalog before this number.
    moves: u64,
    unpacked: Arena,
}

impl Trie {
    fn of(tree: Tree, salt: Option<Salt>) -> Trie {
        Trie { tree, salt, ..Trie::default() }
    }

    /// That of its hashes, and of all versions that are made from it.
    pub fn salt(&self) -> Option<Salt> {
        self.salt
    }

    fn scheme(&self) -> Scheme<'_> {
        self.salt.as_ref()
    }

    /// The same entries. Unless that is its `salt` already, it hashes them all anew on all cores.
    /// They stay where they lie, but those segments are not [usable](Self::usable_segments) any more.
    #[must_use]
    pub fn with_salt(&self, salt: Option<Salt>) -> Trie {
        if salt == self.salt {
            return self.clone();
        }
        let tree = Tree::of(self.tree.node.rehashed(0, salt.as_ref()), 0, salt.as_ref());
        Trie { tree, salt, ..self.clone() }
    }

    /// Builds a trie on all cores. Entries out of order are only slower, and the last of equal
    /// keys wins.
    pub fn from_sorted<V: AsRef<[u8]>>(entries: impl IntoIterator<Item = (Key, V)>) -> Trie {
        let mut entries = entries.into_iter().fuse();
        let mut tree = Tree::default();
        loop {
            let batch: Vec<(Key, V)> = entries.by_ref().take(BUILD_BATCH_ENTRIES).collect();
            if batch.is_empty() {
                return Trie::of(tree, None);
            }
            let mut changes: Vec<Change> =
                batch.iter().rev().map(|(key, value)| (key, Some(value.as_ref()))).collect();
            changes.sort_by_key(|change| change.0);
            changes.dedup_by_key(|change| change.0);
            tree = tree.apply(&changes, None);
        }
    }

    /// The next version. Deleting a key that is absent does nothing.
    #[must_use]
    pub fn apply(&self, changes: &Changes) -> Trie {
        self.moved_into_new_segments().changed(changes)
    }

    fn changed(self, changes: &Changes) -> Trie {
        let changes: Vec<Change> =
            changes.iter().map(|(key, value)| (key, value.as_deref())).collect();
        Trie { tree: self.tree.apply(&changes, self.scheme()), ..self }
    }

    /// The value of `key`.
    pub fn get(&self, key: &Key) -> Option<&[u8]> {
        let (bucket, index) = self.tree.node.find(key)?;
        Some(bucket.pair(index, &mut Some(*key), &self.unpacked).1)
    }

    /// The same, of which the trie keeps no copy.
    pub fn read(&self, key: &Key) -> Option<Cow<'_, [u8]>> {
        self.tree.node.find(key).map(|(bucket, index)| bucket.value(index))
    }

    /// Whether `key` has a value.
    pub fn contains(&self, key: &Key) -> bool {
        self.tree.node.find(key).is_some()
    }

    /// The entry of `key`, or else the one before it: the name or its denial, in one descent.
    pub fn at_or_before(&self, key: &Key) -> Option<(&Key, &[u8])> {
        self.tree.node.floor::<true>(0, key).map(|(place, _)| self.lend(place))
    }

    /// The same, but the last entry comes before the first. Any copy goes into `arena`.
    #[inline]
    pub(crate) fn in_ring<'a>(
        &'a self,
        key: &Key,
        arena: &'a Arena,
    ) -> Option<(&'a Key, &'a [u8])> {
        let found = self.tree.node.floor::<true>(0, key);
        let ((bucket, index), is_exact) =
            found.or_else(|| Some((self.tree.node.last()?, false)))?;
        Some(bucket.pair(index, &mut is_exact.then_some(*key), arena))
    }

    /// The entry with the greatest key that is less than `key`. It does not wrap around.
    pub fn before(&self, key: &Key) -> Option<(&Key, &[u8])> {
        self.tree.node.floor::<false>(0, key).map(|(place, _)| self.lend(place))
    }

    /// The greatest key that is less than `end`, or with none the greatest of all. It unpacks no value.
    pub fn key_before(&self, end: Option<&Key>) -> Option<Key> {
        let node = &self.tree.node;
        let place = end.map_or_else(|| node.last(), |end| Some(node.floor::<false>(0, end)?.0));
        place.map(|(bucket, index)| bucket.key(index))
    }

    /// The entry with the greatest key.
    pub fn last(&self) -> Option<(&Key, &[u8])> {
        self.tree.node.last().map(|place| self.lend(place))
    }

    /// All entries, in the order of their keys.
    pub fn iter(&self) -> impl Iterator<Item = (&Key, &[u8])> {
        self.iter_from(&Key::default())
    }

    /// The entries from `key` on, its own included.
    pub fn iter_from<'a>(
        &'a self,
        key: &Key,
    ) -> impl Iterator<Item = (&'a Key, &'a [u8])> + use<'a> {
        Places::new(&self.tree.node, key).map(|place| self.lend(place))
    }

    /// The entries under `prefix` in order, of which the trie keeps no copies.
    pub fn scan(&self, prefix: Prefix) -> impl Iterator<Item = (Key, Cow<'_, [u8]>)> {
        let places = Places::new(&self.tree.node, &prefix.first());
        let (places, mut next) = (places.take(self.span(prefix).size().entries), None);
        places.map(move |(bucket, index)| bucket.read(index, &mut next))
    }

    /// The keys from `key` on, its own included. It unpacks no value.
    pub fn keys_from<'a>(&'a self, key: &Key) -> impl Iterator<Item = Key> + use<'a> {
        Places::new(&self.tree.node, key).map(|(bucket, index)| bucket.key(index))
    }

    fn lend<'a>(&'a self, (bucket, index): Place<'a>) -> (&'a Key, &'a [u8]) {
        bucket.pair(index, &mut None, &self.unpacked)
    }

    /// How many unpacked copies it keeps.
    pub fn unpacked_entries(&self) -> usize {
        self.unpacked.count()
    }

    /// The number of entries.
    pub fn len(&self) -> usize {
        self.tree.node.size().entries
    }

    /// Whether there is no entry.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The length of all entries as one chunk. In memory they take a little more.
    pub fn size_bytes(&self) -> u64 {
        self.tree.node.size().bytes as u64
    }

    /// What the entries under `prefix` take on the heap, outside any packed part or segment. It counts
    /// whole buckets.
    pub fn loose_bytes(&self, prefix: Prefix) -> usize {
        self.only(prefix).tree.node.loose_bytes()
    }

    /// The hash of all entries.
    pub fn root(&self) -> Hash {
        self.tree.hash
    }

    /// The hash of the entries under `prefix`.
    pub fn hash_of(&self, prefix: Prefix) -> Hash {
        self.hash(self.span(prefix))
    }

    /// Whether the trie has the [hash](Self::hash_of_large) of such a `value` at hand.
    #[inline]
    pub(crate) fn is_large(value: &[u8]) -> bool {
        value.len() > node::MAX_BUCKET_BYTES
    }

    /// The hash of the entry of `key`, if its value is large and there are other entries. It hashes nothing.
    pub fn hash_of_large(&self, key: &Key) -> Option<Hash> {
        self.tree.node.hash_of_lone(0, key)
    }

    /// The proof that `key` has its value, or `None` if it has none.
    pub fn prove(&self, key: &Key) -> Option<Path> {
        let (bucket, _) = self.tree.node.find(key)?;
        bucket.prefetch_entries();
        bucket.prefetch_servers(0..bucket.len());
        let mut siblings = Vec::with_capacity(32);
        let mut span = self.span(Prefix::ALL);
        while span.has_several() {
            let side = prefix::bit(key, siblings.len());
            let halves = span.halves();
            siblings.push(halves[1 - side]);
            span = halves[side];
        }
        Some(Path::new(rehash::spans(&siblings, self.scheme())))
    }

    /// The proof of [`Self::hash_of`] a prefix whose parent has several entries.
    pub fn prove_part(&self, prefix: Prefix) -> Path {
        Path::of_part(prefix, |beside| self.hash_of(beside))
    }

    /// Whether more than one entry lies under `prefix`.
    pub fn has_several(&self, prefix: Prefix) -> bool {
        self.span(prefix).has_several()
    }

    fn hash(&self, span: Span) -> Hash {
        rehash::span(span, self.scheme())
    }

    fn span(&self, prefix: Prefix) -> Span<'_> {
        let sides = (0..prefix.bits()).map(|depth| prefix::bit(&prefix.first(), depth));
        sides.fold(Span::of(&self.tree.node, 0), |span, side| span.halves()[side])
    }
}

impl fmt::Debug for Trie {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Trie({} entries, root {})", self.len(), hex::encode(self.root()))
    }
}
