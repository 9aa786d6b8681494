//! The trie in memory: branches that each decide several bits of the key, over buckets.
//!
//! Entries that fit in a bucket are always in one, so the shape depends on the content alone.
//! `depth` is everywhere the number of key bits that were decided above a node.
//! `journal/zone-structure.md` has the measurements behind the constants.

use std::iter::Sum;
use std::sync::Arc;

use rayon::prelude::*;

use super::arena::Arena;
use super::bucket::{Bucket, Entry};
use super::hash::Scheme;
use super::{EMPTY_HASH, ENTRY_OVERHEAD_BYTES, Hash, Key, Prefix, rehash};

/// The bits that one branch decides. It divides 8.
pub(super) const STRIDE_BITS: usize = 4;
pub(super) const FAN_OUT: usize = 1 << STRIDE_BITS;
pub(super) const MAX_BUCKET_ENTRIES: usize = 32;
/// Bounds what a change copies of its neighbours. A larger value gets a bucket to itself.
pub(super) const MAX_BUCKET_BYTES: usize = 16 << 10;
/// Less work than this, such as a batch of the first signing, stays on its thread. The allocator
/// reuses memory best where the thread that took it also frees it.
const MIN_PARALLEL_ENTRIES: usize = 4096;
/// The same for changes all over the trie, as in a block of updates. Each copies a bucket and a path.
const MIN_SPREAD_ENTRIES: usize = 1024;
/// From this many changes, each child of a branch is hashed as soon as it is made, while it is still
/// in the processor's cache. Fewer are hashed together, to make larger batches.
const MIN_HASHED_APART_ENTRIES: usize = 512;

/// A key and its new value, if any. Lists of them are sorted, and name no key twice.
pub(super) type Change<'a> = (&'a Key, Option<&'a [u8]>);

/// A bucket, and the index of one of its entries.
pub(super) type Place<'a> = (&'a Bucket, usize);

/// How much lies under a node.
#[derive(Clone, Copy, Default)]
pub(super) struct Size {
    pub entries: usize,
    /// As a chunk.
    pub bytes: usize,
}

impl Size {
    pub fn of_entry(entry: &Entry) -> Size {
        Size { entries: 1, bytes: ENTRY_OVERHEAD_BYTES + entry.value.len() }
    }

    pub fn fits_bucket(self) -> bool {
        self.entries <= 1 || (self.entries <= MAX_BUCKET_ENTRIES && self.bytes <= MAX_BUCKET_BYTES)
    }
}

impl Sum for Size {
    fn sum<I: Iterator<Item = Size>>(sizes: I) -> Size {
        sizes.fold(Size::default(), |a, b| Size {
            entries: a.entries + b.entries,
            bytes: a.bytes + b.bytes,
        })
    }
}

#[derive(Clone, Default)]
pub(super) enum Node {
    #[default]
    Empty,
    Bucket(Bucket),
    Branch(Arc<Branch>),
}

/// A node with its hash. A branch keeps the two apart, as lookups want only the first.
#[derive(Clone, Default)]
pub(super) struct Tree {
    pub node: Node,
    pub hash: Hash,
}

/// A new node, and its hash if that is known. If not, it may have stale hashes.
pub(super) struct Child {
    pub node: Node,
    pub hash: Option<Hash>,
}

impl From<Node> for Child {
    fn from(node: Node) -> Child {
        Child { node, hash: None }
    }
}

/// `STRIDE_BITS` levels of the binary tree that defines the hash.
#[derive(Clone)]
pub(super) struct Branch {
    pub children: [Node; FAN_OUT],
    /// In the order of a heap: place 1 is the whole branch, place `p` has the halves `2p` and
    /// `2p + 1`, and child `c` is at `FAN_OUT + c`.
    pub hashes: [Hash; 2 * FAN_OUT],
    /// The places whose hashes are still to be calculated. A [`Tree`] has none.
    pub stale: [bool; 2 * FAN_OUT],
    size: Size,
}

/// The child of a branch at `depth` that `key` belongs to.
pub(super) fn slot(key: &Key, depth: usize) -> usize {
    usize::from(key[depth / 8]) >> (8 - STRIDE_BITS - depth % 8) & (FAN_OUT - 1)
}

impl Node {
    pub fn size(&self) -> Size {
        match self {
            Node::Empty => Size::default(),
            Node::Bucket(bucket) => Size { entries: bucket.len(), bytes: bucket.size_bytes() },
            Node::Branch(branch) => branch.size,
        }
    }

    pub fn loose_bytes(&self) -> usize {
        match self {
            Node::Bucket(Bucket::Heap { bytes, .. } | Bucket::Patched { bytes, .. }) => bytes.len(),
            Node::Empty | Node::Bucket(_) => 0,
            Node::Branch(branch) => branch.children.iter().map(Node::loose_bytes).sum(),
        }
    }

    /// The place of `key`.
    pub fn find(&self, key: &Key) -> Option<Place<'_>> {
        let (mut node, mut depth) = (self, 0);
        while let Node::Branch(branch) = node {
            node = &branch.children[slot(key, depth)];
            depth += STRIDE_BITS;
        }
        let Node::Bucket(bucket) = node else { return None };
        let (index, found) = bucket.search(key);
        found.then_some((bucket, index))
    }

    /// The hash of the entry of `key`, if that has a bucket to itself below a branch.
    pub fn hash_of_lone(&self, depth: usize, key: &Key) -> Option<Hash> {
        let Node::Branch(branch) = self else { return None };
        let slot = slot(key, depth);
        match &branch.children[slot] {
            Node::Bucket(bucket) if bucket.len() == 1 && bucket.search(key).1 => {
                Some(branch.hashes[FAN_OUT + slot])
            }
            child => child.hash_of_lone(depth + STRIDE_BITS, key),
        }
    }

    /// The last entry before `key`, or at it if `INCLUSIVE`, and whether it is at it.
    pub fn floor<const INCLUSIVE: bool>(
        &self,
        depth: usize,
        key: &Key,
    ) -> Option<(Place<'_>, bool)> {
        match self {
            Node::Empty => None,
            Node::Bucket(bucket) => {
                let (less, found) = bucket.search(key);
                let index = (less + usize::from(INCLUSIVE && found)).checked_sub(1)?;
                Some(((bucket, index), INCLUSIVE && found))
            }
            Node::Branch(branch) => {
                let slot = slot(key, depth);
                let below = branch.children[slot].floor::<INCLUSIVE>(depth + STRIDE_BITS, key);
                below.or_else(|| {
                    Some((branch.children[..slot].iter().rev().find_map(Node::last)?, false))
                })
            }
        }
    }

    pub fn last(&self) -> Option<Place<'_>> {
        match self {
            Node::Empty => None,
            Node::Bucket(bucket) => Some((bucket, bucket.len() - 1)),
            Node::Branch(branch) => branch.children.iter().rev().find_map(Node::last),
        }
    }

    /// `entries` are sorted, distinct, and agree in their first `depth` bits. The result has stale
    /// hashes, until [`Tree::of`] takes it.
    pub fn build(depth: usize, entries: &[Entry], scheme: Scheme) -> Node {
        if entries.is_empty() {
            return Node::Empty;
        }
        let few = entries.len() <= MAX_BUCKET_ENTRIES;
        if few && entries.iter().map(Size::of_entry).sum::<Size>().fits_bucket() {
            return Node::Bucket(Bucket::new(entries, scheme));
        }
        let build = |_, entries: &_| Node::build(depth + STRIDE_BITS, entries, scheme).into();
        Branch::EMPTY.with(depth, per_slot(entries, depth, scheme, |it| it.key, build), scheme)
    }

    /// The same entries under another `scheme`, hashed on all cores.
    pub fn rehashed(&self, depth: usize, scheme: Scheme) -> Node {
        let branch = match self {
            Node::Empty => return Node::Empty,
            Node::Bucket(bucket) => return Node::Bucket(bucket.rehashed(scheme)),
            Node::Branch(branch) => branch,
        };
        let child = |at: usize| (at, branch.children[at].rehashed(depth + STRIDE_BITS, scheme));
        let children: Vec<_> = match branch.size.entries >= MIN_PARALLEL_ENTRIES {
            true => (0..FAN_OUT).into_par_iter().map(child).collect(),
            false => (0..FAN_OUT).map(child).collect(),
        };
        let mut node = Branch::EMPTY.with(depth, children, scheme);
        rehash::branch(&mut node, depth, scheme);
        node
    }

    /// The entries of a node that is not a branch.
    fn entries<'a>(&'a self, arena: &'a Arena) -> impl Iterator<Item = Entry<'a>> {
        let bucket = if let Node::Bucket(bucket) = self { Some(bucket) } else { None };
        bucket.into_iter().flat_map(|bucket| bucket.entries(0..bucket.len(), arena))
    }

    /// The number of entries, but 2 for any branch: all that hashing asks, at no cache miss.
    fn weight(&self) -> usize {
        match self {
            Node::Empty => 0,
            Node::Bucket(bucket) => bucket.len(),
            Node::Branch(_) => 2,
        }
    }

    /// The child that this node has at `slot`, or would have if it were a branch.
    fn child(&self, depth: usize, at: usize, scheme: Scheme) -> Tree {
        if let Node::Branch(branch) = self {
            return Tree { node: branch.children[at].clone(), hash: branch.hashes[FAN_OUT + at] };
        }
        let arena = Arena::default();
        let entries: Vec<Entry> =
            self.entries(&arena).filter(|e| slot(e.key, depth) == at).collect();
        Tree::of(Node::build(depth + STRIDE_BITS, &entries, scheme), depth + STRIDE_BITS, scheme)
    }
}

impl Tree {
    /// Calculates the stale hashes under `node`.
    pub fn of(mut node: Node, depth: usize, scheme: Scheme) -> Tree {
        Tree { hash: rehash::node(&mut node, depth, scheme), node }
    }

    /// The entries of `donor` under `prefix`, and our own elsewhere.
    pub fn graft(&self, depth: usize, prefix: Prefix, donor: &Tree, scheme: Scheme) -> Tree {
        if depth >= prefix.bits() || self.hash == donor.hash {
            return donor.clone();
        }
        let first = slot(&prefix.first(), depth);
        let taken = first..first + (1 << (depth + STRIDE_BITS).saturating_sub(prefix.bits()));
        let child = |slot| {
            let own = self.node.child(depth, slot, scheme);
            if !taken.contains(&slot) {
                return own.node;
            }
            own.graft(depth + STRIDE_BITS, prefix, &donor.node.child(depth, slot, scheme), scheme)
                .node
        };
        let node = match &self.node {
            Node::Branch(branch) => {
                branch.with(depth, taken.clone().map(|s| (s, child(s))), scheme)
            }
            _ => Branch::EMPTY.with(depth, (0..FAN_OUT).map(|s| (s, child(s))), scheme),
        };
        Tree::of(node, depth, scheme)
    }
}

impl Branch {
    pub const EMPTY: Branch = Branch {
        children: [const { Node::Empty }; FAN_OUT],
        hashes: [EMPTY_HASH; 2 * FAN_OUT],
        stale: [false; 2 * FAN_OUT],
        size: Size { entries: 0, bytes: 0 },
    };

    /// The children under a place of the heap.
    pub fn children_at(&self, place: usize) -> &[Node] {
        let width = FAN_OUT >> place.ilog2();
        &self.children[place * width - FAN_OUT..][..width]
    }

    /// Whether more than one entry lies under a place of the heap.
    pub fn has_several(&self, place: usize) -> bool {
        let mut weight = 0;
        self.children_at(place).iter().any(|child| {
            weight += child.weight();
            weight > 1
        })
    }

    /// A copy with some children replaced, which becomes a bucket if it fits in one.
    pub fn with(
        &self,
        depth: usize,
        children: impl IntoIterator<Item = (usize, impl Into<Child>)>,
        scheme: Scheme,
    ) -> Node {
        let mut copy = Arc::new(self.clone());
        let branch = Arc::get_mut(&mut copy).expect("it is new");
        for (slot, child) in children {
            let Child { node: child, hash } = child.into();
            let (added, removed) = (child.size(), branch.children[slot].size());
            branch.size.entries = branch.size.entries + added.entries - removed.entries;
            branch.size.bytes = branch.size.bytes + added.bytes - removed.bytes;
            branch.children[slot] = child;
            branch.hashes[FAN_OUT + slot] = hash.unwrap_or_default();
            branch.stale[FAN_OUT + slot] = hash.is_none();
            (1..=STRIDE_BITS).for_each(|up| branch.stale[(FAN_OUT + slot) >> up] = true);
        }
        if branch.size.fits_bucket() {
            // Then so does each child, and none is a branch.
            let arena = Arena::default();
            let entries = Vec::from_iter(branch.children.iter().flat_map(|it| it.entries(&arena)));
            return Node::build(depth, &entries, scheme);
        }
        Node::Branch(copy)
    }
}

/// Each slot of a branch at `depth` that some of the sorted `items` belong to, with those.
pub(super) fn slots<T>(
    mut items: &[T],
    depth: usize,
    key_of: impl Fn(&T) -> &Key,
) -> impl Iterator<Item = (usize, &[T])> {
    std::iter::from_fn(move || {
        let first = slot(key_of(items.first()?), depth);
        let count = items.partition_point(|item| slot(key_of(item), depth) == first);
        Some((first, items.split_off(..count)?))
    })
}

/// Makes a child for each of those [`slots`].
pub(super) fn per_slot<T: Sync>(
    items: &[T],
    depth: usize,
    scheme: Scheme,
    key_of: impl Fn(&T) -> &Key,
    make: impl Fn(usize, &[T]) -> Child + Sync,
) -> Vec<(usize, Child)> {
    let count = items.len();
    let is_spread = count >= MIN_SPREAD_ENTRIES
        && depth <= 2 * STRIDE_BITS
        && [0, count - 1].map(|at| slot(key_of(&items[at]), depth)) == [0, FAN_OUT - 1];
    let groups = slots(items, depth, key_of);
    let make = |(slot, group)| {
        let mut child = make(slot, group);
        if count >= MIN_HASHED_APART_ENTRIES {
            rehash::branch(&mut child.node, depth + STRIDE_BITS, scheme);
        }
        (slot, child)
    };
    if count >= MIN_PARALLEL_ENTRIES || is_spread {
        groups.collect::<Vec<_>>().into_par_iter().map(make).collect()
    } else {
        groups.map(make).collect()
    }
}
