//! Blocks that have been executed speculatively, because they are likely to become final.
//!
//! They form a tree that grows from the ledger's last block. A hostile leader can have its block
//! notarized and not finalized, so that it becomes final only together with a later one. That later
//! one is executed on top of it, or round 1 of its signing would begin a network delay late.

use crate::mempool::Held;
use septet_ledger::{Finalized, Progress, Rehearsal, State};
use septet_zone::trie::Hash;

/// Each holds a copy of the ledger's unsigned edits. Two hostile leaders in a row need three.
const MAX_SPECULATIONS: usize = 6;

pub struct Speculation {
    pub parent: Hash,
    pub result: Rehearsal,
}

/// Parents come before their children.
#[derive(Default)]
pub struct Speculations(Vec<Speculation>);

impl Speculations {
    /// Whether `held` is new here, and follows the ledger's `last` block or one of these.
    pub fn can_add(&self, held: &Held, last: &Progress) -> bool {
        let mut tips = self.0.iter().map(|it| it.result.progress()).chain([last]);
        self.0.len() < MAX_SPECULATIONS
            && self.of(&held.digest).is_none()
            && tips.any(|tip| (held.block.parent, held.block.epoch) == (tip.digest, tip.epoch))
    }

    pub fn of(&self, digest: &Hash) -> Option<&Rehearsal> {
        self.0.iter().map(|it| &it.result).find(|it| it.progress().digest == *digest)
    }

    pub fn add(&mut self, speculation: Speculation) {
        self.0.push(speculation);
    }

    /// Takes out the one that has become final, and drops all that do not descend from it.
    pub fn finalize(&mut self, finalized: &Finalized, digest: Hash) -> Option<Speculation> {
        let own = self.0.extract_if(.., |it| it.result.is_of(finalized)).next();
        let mut lineage = vec![digest];
        self.0.retain(|it| {
            let descends = lineage.contains(&it.parent);
            lineage.extend(descends.then_some(it.result.progress().digest));
            descends
        });
        own
    }

    /// Without this, a ledger that always comes from a speculation would never drop an edit.
    pub fn rebase(&mut self, signed: &State) {
        self.0.iter_mut().for_each(|it| it.result.rebase(signed));
    }
}
