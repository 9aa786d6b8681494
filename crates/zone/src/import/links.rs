//! Sorts new leaves by their hashes, links them into the NSEC3 chain, and makes the trie.
//!
//! The leaves wait in a part for the first bits of their keys. Each part is packed as soon as it is
//! sorted, and the trie has its entries where the [`Scratch`] keeps those bytes.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::BufMut;

use super::spill::{Batch, PART_BITS, Scratch, Spill};
use crate::leaf::edit::set_next;
use crate::trie::{self, Changes, Key, Prefix, Subtree, Trie};
use crate::{Leaf, nsec3};

/// The parts of a small zone are packed together, up to about so many leaves.
const PACKED_LEAVES: usize = 1 << 15;

/// Each leaf in a part is its length in four bytes, and its value.
pub(super) struct Unlinked<'a> {
    scratch: &'a dyn Scratch,
    spill: Spill<'a>,
    count: AtomicUsize,
}

/// The sorted leaves of one prefix. The last is not linked yet.
struct Packed {
    ends: [Key; 2],
    leaves: Subtree,
}

impl<'a> Unlinked<'a> {
    pub fn new(scratch: &'a dyn Scratch) -> Self {
        Self { scratch, spill: Spill::new(scratch), count: AtomicUsize::new(0) }
    }

    pub fn extend(&self, leaves: impl Iterator<Item = (Key, Vec<u8>)>) -> io::Result<()> {
        let (mut batch, mut count) = (Batch::new(), 0);
        for (key, leaf) in leaves {
            let part = batch.entry(part_at(&key)).or_default();
            part.put_u32_le(leaf.len() as u32);
            part.put_slice(&leaf);
            count += 1;
        }
        self.count.fetch_add(count, Relaxed);
        self.spill.add(batch)
    }

    pub fn into_trie(self) -> io::Result<Trie> {
        let wanted = self.count.load(Relaxed).div_ceil(PACKED_LEAVES).next_power_of_two();
        let prefixes = Vec::from_iter(Prefix::all_of(PART_BITS.min(wanted.ilog2() as usize)));
        let parts = self.spill.in_waves("linking the names", &prefixes, |it| self.pack(*it))?;
        let (ends, parts): (Vec<_>, Vec<_>) =
            parts.into_iter().flatten().map(|it| (it.ends, it.leaves)).unzip();
        let trie = parts.into_iter().fold(Trie::default(), |trie, part| trie.graft(part));
        let link = |([_, last], [next, _]): (&[Key; 2], &[Key; 2])| {
            let mut leaf = trie.read(last).expect("it has been grafted").into_owned();
            set_next(&mut leaf, next);
            (*last, Some(leaf.into()))
        };
        Ok(trie.apply(&Changes::from_iter(ends.iter().zip(ends.iter().cycle().skip(1)).map(link))))
    }

    fn pack(&self, prefix: Prefix) -> io::Result<Option<Packed>> {
        let parts = (part_at(&prefix.first())..).take(1 << (PART_BITS - prefix.bits()));
        let mut parts = parts.map(|it| self.spill.take(it)).collect::<io::Result<Vec<_>>>()?;
        let mut leaves = Vec::new();
        for mut rest in parts.iter_mut().map(Vec::as_mut_slice) {
            while let Some((length, tail)) = rest.split_first_chunk_mut() {
                let leaf;
                (leaf, rest) = tail.split_at_mut(u32::from_le_bytes(*length) as usize);
                leaves.push((nsec3::hash(Leaf::new(leaf).name()), leaf));
            }
        }
        leaves.sort_unstable_by_key(|(key, _)| (u64::from_be_bytes(first_bytes(key)), *key));
        let Some(ends) = leaves.first().zip(leaves.last()).map(|(a, z)| [a.0, z.0]) else {
            return Ok(None);
        };
        for at in 1..leaves.len() {
            let next = leaves[at].0;
            set_next(leaves[at - 1].1, &next);
        }
        let mut bytes = Vec::new();
        trie::pack(leaves.iter().map(|(key, leaf)| (*key, leaf[..].into())), &mut bytes);
        let leaves = Subtree::unpack(prefix, self.scratch.keep(bytes)?, None);
        let leaves =
            leaves.ok_or_else(|| io::Error::other("a part was damaged, or hashes collide"))?;
        Ok(Some(Packed { ends, leaves }))
    }
}

fn part_at(key: &Key) -> u16 {
    u16::from_be_bytes(first_bytes(key)) >> (16 - PART_BITS)
}

fn first_bytes<const N: usize>(key: &Key) -> [u8; N] {
    *key.first_chunk().expect("a key has 20 bytes")
}
