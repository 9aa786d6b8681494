//! What may have been saved since a site's newest seal.
//!
//! Too few sites cannot sign, and after a crash they may not even know which blocks are final. But
//! each can execute the blocks that it has, on a copy, and see what they would change.

use super::Position;
use crate::consensus::{Blocks, Held};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::{Cluster, Ledger, Rehearsal, Version};
use septet_zone::{Fact, trie::Hash};
use std::{collections::BTreeMap, ops::Range, sync::Arc};

/// Ordering stops 256 blocks ahead of the seals. A replica with far more is catching up.
const MAX_BLOCKS: usize = 512;
/// From 2001 to 2106, in milliseconds. No quorum votes for another date, and execution relies on that.
const DATES_MS: Range<u64> = 1_000_000_000_000..u32::MAX as u64 * 1000;

/// All that one site knows of, beyond a sealed version.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Doubts {
    /// That version, and the epoch after the last block that the site has executed.
    pub position: Position,
    /// The versions that may follow it.
    pub changes: Vec<Change>,
}

/// A version that may be final.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Change {
    /// Its height.
    pub height: u64,
    /// Its serial.
    pub serial: u32,
    /// What it changes.
    pub facts: Vec<Fact>,
}

/// The blocks above a sealed version that may be final, by height and digest.
#[derive(Default)]
pub(super) struct Branches {
    pub blocks: BTreeMap<(u64, Hash), Arc<Held>>,
    /// One of them that the replica does not have.
    pub missing: Option<Hash>,
}

impl Branches {
    /// `head` is the last block that was executed, if it is above `sealed`.
    pub fn of(blocks: &Blocks, sealed: u64, head: Option<Hash>) -> Self {
        let (mut found, mut wanted) = (Self::default(), blocks.certified_above(sealed));
        wanted.extend(head);
        while let Some(digest) = wanted.pop() {
            let Some(held) = blocks.get(&digest).filter(|_| found.blocks.len() < MAX_BLOCKS) else {
                found.missing = Some(digest);
                continue;
            };
            let (height, parent) = (held.block.height, held.block.parent);
            if found.blocks.insert((height, digest), held).is_none() && height > sealed + 1 {
                wanted.push(parent);
            }
        }
        found
    }

    /// Executes those that descend from `sealed`. The others can never be final.
    pub fn changes(&self, cluster: &Arc<Cluster>, sealed: &Version) -> Vec<Change> {
        let root = Ledger::new(cluster.clone(), sealed.state());
        let (mut parents, mut changes) = (Vec::<Rehearsal>::new(), Vec::new());
        // A journal also holds the site's own proposals, which no voter has judged.
        let may_be_final = |held: &&Arc<Held>| {
            DATES_MS.contains(&held.block.time_ms) && held.block.is_within_limits()
        };
        for held in self.blocks.values().filter(may_be_final) {
            let Held { block, digest, .. } = &**held;
            parents.retain(|parent| parent.progress().height + 1 >= block.height);
            let follows =
                |it: &septet_ledger::Progress| (it.digest, it.epoch) == (block.parent, block.epoch);
            let rehearsal = match parents.iter().find(|parent| follows(parent.progress())) {
                Some(parent) => parent.rehearse(block, *digest, |_| None),
                None if follows(root.progress()) => root.rehearse(block, *digest, |_| None),
                None => continue,
            };
            changes.extend(rehearsal.changes().map(|(facts, serial)| Change {
                height: block.height,
                serial,
                facts: facts.to_vec(),
            }));
            parents.push(rehearsal);
        }
        changes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_ledger::{Block, testing::Log};

    #[test]
    fn a_proposal_with_a_date_that_no_quorum_accepts_is_not_executed() {
        let log = Log::serving(1, 0);
        let sealed = &log.versions.last().unwrap().0;
        let last = sealed.state().progress;
        let versions_after = |time_ms| {
            let (epoch, height, parent) = (last.epoch, last.height + 1, last.digest);
            let held = Held::new(
                Block { epoch, height, parent, time_ms, leader: 1, ..Block::default() }.into(),
            );
            let branches =
                Branches { blocks: [((height, held.digest), held)].into(), missing: None };
            branches.changes(&log.cluster, sealed).len()
        };
        assert_eq!([last.time_ms + 60_000, 0, u64::MAX].map(versions_after), [1, 0, 0]);
    }
}
