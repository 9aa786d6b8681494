//! Bringing the entries of several lookups into the processor's cache together.
//!
//! One lookup is a chain of reads that each wait for memory. The reads of different lookups do not
//! depend on each other, so if all take each step together, their waits overlap.

use std::hint::black_box;
use std::ops::Range;
use std::sync::Arc;

use septet_simd::prefetch;

use super::bucket::Bucket;
use super::node::{Branch, MAX_BUCKET_BYTES, Node, STRIDE_BITS, slot};
use super::{KEY_BITS, Key, Trie};

/// More than a processor has reads in flight.
pub const PREFETCH_KEYS: usize = 32;
const CACHE_LINE_BYTES: usize = 64;
/// They lie before the value. If that ever changes, only some speed is lost.
const ARC_COUNTS_BYTES: usize = 2 * size_of::<usize>();
/// Of a large value, most is not needed for any one answer.
const MAX_VALUE_BYTES: usize = 512;

impl Trie {
    /// Makes [`Trie::at_or_before`] faster for the first [`PREFETCH_KEYS`] of `keys`, if it is
    /// called soon. It has no other effect.
    pub fn prefetch(&self, keys: &[Key]) {
        self.prefetch_for(keys, true);
    }

    /// The same, but unless it `wants_neighbours` only for [`Trie::get`].
    pub(crate) fn prefetch_for(&self, keys: &[Key], wants_neighbours: bool) {
        let nodes = self.tree.node.descend::<PREFETCH_KEYS>(0, keys.iter());
        let buckets = || {
            nodes.iter().zip(keys).filter_map(|(node, key)| match node {
                Node::Bucket(bucket) => Some((bucket, key)),
                _ => None,
            })
        };
        buckets().for_each(|(bucket, _)| bucket.prefetch_rows());
        let mut places = [None; PREFETCH_KEYS];
        for (place, (bucket, key)) in places.iter_mut().zip(buckets()) {
            let (less, found) = bucket.search_roughly(key);
            let index = (less + usize::from(found)).checked_sub(1);
            *place = index.filter(|_| found || wants_neighbours).map(|index| (bucket, index));
        }
        let places = places.iter().flatten();
        for (bucket, index) in places.clone() {
            let bytes = match bucket.origin(*index) {
                Some((mapping, record)) => mapping.records_to_prefetch(record..record + 1),
                None => bucket.own(*index).1,
            };
            prefetch_bytes(&bytes[..bytes.len().min(MAX_VALUE_BYTES)]);
        }
        places.for_each(|&(bucket, index)| bucket.prefetch_servers(index..index + 1));
    }
}

impl Node {
    /// Where each of the first `COUNT` keys ends up, from this node at `depth`.
    pub(super) fn descend<'k, const COUNT: usize>(
        &self,
        depth: usize,
        keys: impl Iterator<Item = &'k Key> + Clone,
    ) -> [&Node; COUNT] {
        let mut nodes = [self; COUNT];
        for depth in (depth..KEY_BITS).step_by(STRIDE_BITS) {
            let mut moved = false;
            for (node, key) in nodes.iter_mut().zip(keys.clone()) {
                if let Node::Branch(branch) = node {
                    (*node, moved) = (&branch.children[slot(key, depth)], true);
                    prefetch_value(*node);
                }
            }
            if !moved {
                break;
            }
        }
        black_box(nodes)
    }
}

impl Bucket {
    pub(super) fn prefetch_rows(&self) {
        prefetch_bytes(self.row_bytes());
    }

    /// All that it has, but the servers in a packed segment. It reads the rows.
    pub(super) fn prefetch_entries(&self) {
        prefetch_bytes(self.as_bytes());
        let mut origins = (0..self.len()).filter_map(|at| self.origin(at));
        if let Some((mapping, first)) = origins.next() {
            let last = origins.next_back().map_or(first, |it| it.1);
            prefetch_bytes(mapping.records_to_prefetch(first..last + 1));
        }
    }

    /// The rest of what it takes to unpack these entries. It reads their records.
    pub(super) fn prefetch_servers(&self, range: Range<usize>) {
        for (mapping, index) in range.filter_map(|at| self.origin(at)) {
            prefetch_bytes(mapping.servers_to_prefetch(index));
        }
    }
}

impl Branch {
    pub(super) fn prefetch(&self) {
        prefetch_value(self);
    }

    /// Copying or freeing a branch changes each child's count of references. That is atomic, so
    /// each change would wait for memory by itself.
    pub(super) fn prefetch_children(&self) {
        for child in &self.children {
            let shared = match child {
                Node::Bucket(Bucket::Heap { bytes, .. } | Bucket::Patched { bytes, .. }) => {
                    bytes.as_ptr()
                }
                Node::Branch(branch) => Arc::as_ptr(branch).cast(),
                Node::Empty | Node::Bucket(_) => continue,
            };
            prefetch(shared.wrapping_sub(ARC_COUNTS_BYTES));
        }
    }
}

/// It looks two levels ahead, so that the branches which go with it wait for memory together.
impl Drop for Branch {
    fn drop(&mut self) {
        self.prefetch_children();
        let going = self.children.iter().filter_map(|child| match child {
            Node::Branch(branch) if Arc::strong_count(branch) == 1 => Some(branch),
            _ => None,
        });
        going.clone().for_each(|it| prefetch_value(&it.children));
        going.for_each(|it| it.prefetch_children());
    }
}

fn prefetch_value<T>(value: &T) {
    prefetch_lines(std::ptr::from_ref(value).cast(), size_of::<T>());
}

fn prefetch_bytes(bytes: &[u8]) {
    prefetch_lines(bytes.as_ptr(), bytes.len().min(MAX_BUCKET_BYTES));
}

#[inline]
fn prefetch_lines(start: *const u8, length: usize) {
    let before = start.addr() % CACHE_LINE_BYTES;
    for line in 0..(before + length).div_ceil(CACHE_LINE_BYTES) {
        prefetch(start.wrapping_add(line * CACHE_LINE_BYTES));
    }
}
