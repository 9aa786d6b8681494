//! Remembers who has voted for the blocks of recent views, and so is known to have them.

use commonware_consensus::types::Participant;
use septet_ledger::Terms;
use septet_zone::trie::Hash;
use std::{collections::BTreeMap, ops::Range};

/// Simplex reports no vote that is more than two windows ahead of its own view.
const REMEMBERED_VIEWS: usize = 3 * Terms::STABLE.window as usize;

#[derive(Default)]
pub struct Votes(BTreeMap<u64, BTreeMap<Participant, Hash>>);

impl Votes {
    pub fn note(&mut self, view: u64, voter: Participant, block: Hash) {
        self.0.entry(view).or_default().insert(voter, block);
        if self.0.len() > REMEMBERED_VIEWS {
            self.0.pop_first();
        }
    }

    /// Those of these `views` in which a block has had a vote.
    pub fn views_in(&self, views: Range<u64>) -> Vec<u64> {
        self.0.range(views).map(|(view, _)| *view).collect()
    }

    /// Whether `voter` may lack the block. A view that is forgotten is too old to matter.
    pub fn is_missing(&self, view: u64, voter: Participant, block: &Hash) -> bool {
        match self.0.get(&view) {
            Some(votes) => votes.get(&voter) != Some(block),
            None => self.0.first_key_value().is_none_or(|(oldest, _)| *oldest < view),
        }
    }
}
