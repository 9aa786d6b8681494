//! Blocks that have been executed speculatively, because they are likely to become final.
//!
//! They form a tree that grows from the ledger's last block. A leader that does not wait for the last
//! view has dozens of blocks on their way. A hostile one can have its block notarized and not
//! finalized, so that it becomes final only together with a later one. That later one is executed on
//! top of it, or round 1 of its signing would begin a network delay late.

use crate::mempool::Held;
use septet_ledger::{Block, Finalized, Progress, Rehearsal};
use septet_zone::trie::Hash;
use std::collections::{BTreeMap, BTreeSet};

/// A block every 12 ms fills 70 places between continents, while two sites are absent.
const MAX_SPECULATIONS: usize = 128;
/// Two hostile leaders in a row need three full blocks.
const MAX_BYTES: usize = 6 * Block::MAX_BYTES;
/// Each has an index of its own edits and all its ancestors', with about 100 bytes for an update.
const MAX_INDEXED_UPDATES: usize = 500_000;

struct Speculation {
    parent: Hash,
    bytes: usize,
    /// Its own, and those of its ancestors that were not final when it was made.
    indexed_updates: usize,
    updates: usize,
    result: Rehearsal,
}

/// By height and digest, so parents come before their children.
#[derive(Default)]
pub struct Speculations(BTreeMap<(u64, Hash), Speculation>);

impl Speculations {
    /// Whether there is a place for one more.
    pub fn has_room(&self) -> bool {
        let sum = |of: fn(&Speculation) -> usize| self.0.values().map(of).sum::<usize>();
        self.0.len() < MAX_SPECULATIONS
            && sum(|it| it.bytes) + Block::MAX_BYTES <= MAX_BYTES
            && sum(|it| it.indexed_updates) < MAX_INDEXED_UPDATES
    }

    /// Whether `held` is new here, and follows the ledger's `last` block or one of these.
    pub fn can_add(&self, held: &Held, last: &Progress) -> bool {
        let mut tips =
            self.parent_of(&held.block).map(Rehearsal::progress).into_iter().chain([last]);
        self.of(held).is_none()
            && tips.any(|tip| (held.block.parent, held.block.epoch) == (tip.digest, tip.epoch))
    }

    pub fn of(&self, held: &Held) -> Option<&Rehearsal> {
        self.0.get(&(held.block.height, held.digest)).map(|it| &it.result)
    }

    pub fn parent_of(&self, block: &Block) -> Option<&Rehearsal> {
        self.ancestors(block).next().map(|it| &it.result)
    }

    fn ancestors(&self, block: &Block) -> impl Iterator<Item = &Speculation> {
        let mut parent = block.parent;
        (0..block.height)
            .rev()
            .map_while(move |height| self.0.get(&(height, parent)).inspect(|it| parent = it.parent))
    }

    pub fn add(&mut self, held: &Held, result: Rehearsal) {
        let (Held { block, digest, bytes, .. }, updates) = (held, held.block.updates.len());
        let indexed_updates = updates + self.ancestors(block).map(|it| it.updates).sum::<usize>();
        let new =
            Speculation { parent: block.parent, bytes: *bytes, indexed_updates, updates, result };
        self.0.insert((block.height, *digest), new);
    }

    /// Takes out the one that has become final, and drops all that do not descend from it.
    pub fn finalize(&mut self, finalized: &Finalized, digest: Hash) -> Option<Rehearsal> {
        let own = self.0.remove(&(finalized.block().height, digest));
        let mut lineage = BTreeSet::from([digest]);
        self.0.retain(|(_, digest), it| lineage.contains(&it.parent) && lineage.insert(*digest));
        own.map(|it| it.result)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_ledger::{Ledger, testing::Log};
    use std::sync::Arc;

    /// Rehearses a chain of blocks with so many `updates` each, for as long as there is room.
    fn fill(updates: usize) -> (Speculations, Vec<Arc<Held>>) {
        let log = Log::serving(1, 0);
        let ledger = Ledger::new(log.cluster.clone(), log.state());
        let (mut all, mut chain, mut tip) = (Speculations::default(), vec![], *ledger.progress());
        while all.has_room() {
            let Progress { epoch, height, digest: parent, time_ms, .. } = tip;
            let (height, updates) = (height + 1, vec![bytes::Bytes::new(); updates]);
            let block = Block { epoch, height, parent, time_ms, updates, ..Block::default() };
            let held = Held::new(block.into());
            assert!(all.can_add(&held, ledger.progress()));
            let fork = all.parent_of(&held.block).map_or_else(|| ledger.fork(), Rehearsal::fork);
            let result = fork.rehearse(&held.block, held.digest, |_| None);
            tip = *result.progress();
            all.add(&held, result);
            assert!(!all.can_add(&held, ledger.progress()));
            chain.push(held);
        }
        (all, chain)
    }

    #[test]
    fn seventy_blocks_of_a_registrys_peak_have_room_and_few_full_ones() {
        assert_eq!([0, 120, 7_000].map(|updates| fill(updates).1.len()), [128, 91, 12]);
    }

    #[test]
    fn a_final_block_leaves_only_its_descendants() {
        let (mut all, chain) = fill(0);
        let mut finalize = |held: &Held| {
            let finalized = Finalized::by_consensus(held.block.clone(), held.digest);
            (all.finalize(&finalized, held.digest).is_some(), all.0.len())
        };
        let rival = Held::new(Block { view: 9, ..Block::clone(&chain[1].block) }.into());
        assert_eq!([finalize(&chain[0]), finalize(&rival)], [(true, 127), (false, 0)]);
    }
}
