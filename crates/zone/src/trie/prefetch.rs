//! Bringing the entries of several lookups into the processor's cache together.
//!
//! One lookup is a chain of reads that each wait for memory. The reads of different lookups do not
//! depend on each other, so if all take each step together, their waits overlap.

use std::hint::black_box;
use std::ops::Range;
use std::sync::Arc;

use super::bucket::Bucket;
use super::node::{Branch, Change, Node, STRIDE_BITS, slot};
use super::{KEY_BITS, Key, Trie};

/// More than a processor has reads in flight.
pub const PREFETCH_KEYS: usize = 32;
/// All that so many changes copy fits in a core's own cache.
pub(super) const PREFETCH_CHANGES: usize = 64;
const CACHE_LINE_BYTES: usize = 64;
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
        let mut nodes = [&self.tree.node; PREFETCH_KEYS];
        for depth in (0..KEY_BITS).step_by(STRIDE_BITS) {
            let mut moved = false;
            for (node, key) in nodes.iter_mut().zip(keys) {
                if let Node::Branch(branch) = node {
                    (*node, moved) = (&branch.children[slot(key, depth)], true);
                }
            }
            if !moved {
                break;
            }
        }
        let buckets = || {
            nodes.iter().zip(keys).filter_map(|(node, key)| match node {
                Node::Bucket(bucket) => Some((bucket, key)),
                _ => None,
            })
        };
        touch(buckets().map(|(bucket, _)| bucket.row_bytes()));
        let mut places = [None; PREFETCH_KEYS];
        for (place, (bucket, key)) in places.iter_mut().zip(buckets()) {
            let (less, found) = bucket.search_roughly(key);
            let index = (less + usize::from(found)).checked_sub(1);
            *place = index.filter(|_| found || wants_neighbours).map(|index| (bucket, index));
        }
        let places = places.iter().flatten();
        let own = places.clone().filter(|(bucket, index)| bucket.origin(*index).is_none());
        let values = own.map(|(bucket, index)| bucket.own(*index).1);
        touch(values.map(|value| &value[..value.len().min(MAX_VALUE_BYTES)]));
        prefetch_records(places.map(|&(bucket, index)| (bucket, index..index + 1)));
    }
}

/// Makes it faster to unpack these entries of each bucket.
pub(super) fn prefetch_records<'a>(all: impl Iterator<Item = (&'a Bucket, Range<usize>)> + Clone) {
    let in_segments =
        all.filter(|it| matches!(it.0, Bucket::Packed { .. } | Bucket::Patched { .. }));
    let origins = in_segments.flat_map(|(bucket, range)| range.filter_map(|at| bucket.origin(at)));
    let records = origins.clone().map(|(mapping, index)| mapping.record_to_prefetch(index));
    touch(records.map(|record| &record[..record.len().min(MAX_VALUE_BYTES)]));
    touch(origins.map(|(mapping, index)| mapping.servers_to_prefetch(index)));
}

impl Node {
    /// Makes it faster to apply the `changes`, unless there are more than [`PREFETCH_CHANGES`].
    pub(super) fn prefetch_for_copying(&self, mut depth: usize, changes: &[Change]) {
        if changes.len() > PREFETCH_CHANGES {
            return;
        }
        let mut paths: Vec<(&Node, &Key)> = changes.iter().map(|change| (self, change.0)).collect();
        while !paths.is_empty() {
            let nodes = || paths.chunk_by(|a, b| std::ptr::eq(a.0, b.0)).map(|same| same[0].0);
            touch(nodes().map(|node| match node {
                Node::Empty => &[],
                Node::Bucket(bucket) => bucket.as_bytes(),
                Node::Branch(branch) => branch.hashes.as_flattened(),
            }));
            prefetch_records(nodes().filter_map(|node| match node {
                Node::Bucket(bucket) => Some((bucket, 0..bucket.len())),
                _ => None,
            }));
            for node in nodes() {
                if let Node::Branch(branch) = node {
                    branch.prefetch_children();
                }
            }
            paths.retain_mut(|(node, key)| {
                let Node::Branch(branch) = node else { return false };
                *node = &branch.children[slot(key, depth)];
                true
            });
            depth += STRIDE_BITS;
        }
    }
}

impl Branch {
    /// Copying or freeing a branch changes each child's count of references. That is atomic, so
    /// each change would wait for memory by itself.
    fn prefetch_children(&self) {
        let references = self.children.iter().map(|child| match child {
            Node::Empty => 0,
            Node::Bucket(bucket) => bucket.references(),
            Node::Branch(branch) => Arc::strong_count(branch),
        });
        black_box(references.sum::<usize>());
    }
}

impl Drop for Branch {
    fn drop(&mut self) {
        self.prefetch_children();
    }
}

/// Reads a byte of each cache line. The instruction that is made for this would need `unsafe`.
fn touch<'a>(slices: impl Iterator<Item = &'a [u8]>) {
    let mut sum = 0;
    for bytes in slices {
        sum ^= bytes.last().unwrap_or(&0);
        sum = bytes.iter().step_by(CACHE_LINE_BYTES).fold(sum, |sum, byte| sum ^ byte);
    }
    black_box(sum);
}
