//! Sorts new leaves by their hashes, links them into the NSEC3 chain, and makes the trie.
//!
//! The leaves wait in a bucket for each first byte of their keys. Each bucket is freed as it goes
//! into the trie, so the zone is never in memory twice.

use std::sync::Mutex;

use super::buffer::Buffer;
use crate::leaf::edit::set_next;
use crate::trie::{Key, Trie};

/// Each leaf in a bucket is its key, its length in four bytes, and its value.
pub(super) struct Unlinked([Mutex<Buffer>; 256]);

impl Unlinked {
    pub fn new() -> Self {
        Self(std::array::from_fn(|_| Mutex::default()))
    }

    pub fn push(&self, key: &Key, leaf: &[u8]) {
        let parts = [key, &(leaf.len() as u32).to_le_bytes()[..], leaf];
        let mut bucket = self.0[usize::from(key[0])].lock().expect("no thread panics with it");
        parts.iter().for_each(|part| bucket.push(part));
    }

    pub fn into_trie(self) -> Trie {
        let buckets =
            self.0.into_iter().map(|it| it.into_inner().expect("no thread panics with it"));
        let mut leaves = buckets.flat_map(sorted).peekable();
        let first = leaves.peek().map(|(key, _)| *key).unwrap_or_default();
        Trie::from_sorted(std::iter::from_fn(|| {
            let (key, mut leaf) = leaves.next()?;
            set_next(&mut leaf, leaves.peek().map_or(&first, |(next, _)| next));
            Some((key, leaf))
        }))
    }
}

fn sorted(bucket: Buffer) -> Vec<(Key, Vec<u8>)> {
    let (mut leaves, mut rest) = (Vec::new(), &bucket[..]);
    while !rest.is_empty() {
        leaves.push(borsh::BorshDeserialize::deserialize(&mut rest).expect("`push` wrote it"));
    }
    leaves.sort_unstable();
    leaves
}
