//! Finds the parts of a zone that have arrived whole, and proves each against the version's root
//! while the rest is still missing.

use septet_zone::trie::{Hash, Path, Prefix, Trie, inner_hash};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::{Bound, RangeInclusive},
};

/// A segment is written anew if its part has grown by one part in so many, as in the first signing.
const GROWTH_RATIO: u64 = 8;

/// The zone as it arrives.
pub trait Arriving {
    /// It is the version's wherever nothing is wanted.
    fn zone(&self) -> &Trie;
    /// A wanted part that overlaps `prefix`, and its hash.
    fn wanted_at(&self, prefix: Prefix) -> Option<(Prefix, Hash)>;
}

#[derive(Default)]
pub struct Frontier {
    /// Parts that are not known to be finished, or too large for a segment.
    open: BTreeSet<Prefix>,
    /// The segments with which the fetch began, and the size of each as a chunk.
    segments: BTreeMap<Prefix, u64>,
    /// Of the version, for prefixes that were unfinished.
    hashes: BTreeMap<Prefix, Hash>,
    /// Those that wait to be written.
    pub finished: VecDeque<(Prefix, Path)>,
}

impl Frontier {
    pub fn of(zone: &Trie) -> Self {
        let segments = zone.usable_segments();
        let segments = segments.iter().map(|it| (it.prefix(), it.entries().size_bytes())).collect();
        Self { open: [Prefix::ALL].into(), segments, ..Self::default() }
    }

    /// Cuts the zone as a round of the store would, but around the segments that it has.
    pub fn advance(&mut self, fetch: &impl Arriving, root: Hash, sizes: RangeInclusive<usize>) {
        let (zone, mut from) = (fetch.zone(), Bound::Unbounded);
        while let Some(&prefix) = self.open.range((from, Bound::Unbounded)).next() {
            from = Bound::Excluded(prefix);
            let bytes = zone.chunk_bytes(prefix);
            if let Some(&held) = self.segments.get(&prefix) {
                if fetch.wanted_at(prefix).is_some() {
                    continue;
                }
                if bytes as u64 <= held + held / GROWTH_RATIO {
                    self.open.remove(&prefix);
                    continue;
                }
                self.segments.remove(&prefix);
            }
            let inner = self.segments.range(prefix..).next();
            let has_inner = inner.is_some_and(|(it, _)| prefix.contains(&it.first()));
            let is_cut = has_inner || (bytes > *sizes.end() && zone.has_several(prefix));
            if let Some(halves) = prefix.halves().filter(|_| is_cut) {
                self.open.remove(&prefix);
                self.open.extend(halves);
            } else if fetch.wanted_at(prefix).is_none() {
                self.open.remove(&prefix);
                if bytes >= *sizes.start() {
                    let path = Path::of_part(prefix, |it| self.hash_of(fetch, it, prefix.bits()));
                    // A lone entry has no inner hashes above it.
                    let is_proof = path.root_of_part(prefix, zone.hash_of(prefix)) == Some(root);
                    self.finished.extend(is_proof.then_some((prefix, path)));
                }
            }
        }
    }

    /// Remembers those of up to `kept_bits`. A part is cut only where it has an inner hash.
    fn hash_of(&mut self, fetch: &impl Arriving, prefix: Prefix, kept_bits: usize) -> Hash {
        if let Some(hash) = self.hashes.get(&prefix) {
            return *hash;
        }
        let hash = match (fetch.wanted_at(prefix), prefix.halves()) {
            (None, _) => return fetch.zone().hash_of(prefix),
            (Some((part, _)), Some(halves)) if part.bits() > prefix.bits() => {
                let [left, right] = halves.map(|half| self.hash_of(fetch, half, kept_bits));
                inner_hash(&left, &right)
            }
            (Some((_, hash)), _) => return hash,
        };
        self.hashes.extend((prefix.bits() <= kept_bits).then_some((prefix, hash)));
        hash
    }
}
