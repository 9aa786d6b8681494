//! What honest replicas tell their leases of each round. Early fences are safe only if all of it is true.

use anyhow::{Result, ensure};
use septet_protocol::{leases::Ballot, wire::Round};
use septet_zone::trie::Hash;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Ballots {
    notarized: BTreeMap<Round, Hash>,
    are_finalized: BTreeMap<Round, bool>,
}

impl Ballots {
    pub fn note(&mut self, ballot: Ballot) -> Result<()> {
        match ballot {
            Ballot::Certified(round, digest) => {
                let is_alone = *self.notarized.entry(round).or_insert(digest) == digest;
                ensure!(is_alone, "it takes a second block of round {round:?} for notarized");
            }
            Ballot::Nullified(round) | Ballot::Finalized(round) => {
                let is_finalized = matches!(ballot, Ballot::Finalized(_));
                let agrees =
                    *self.are_finalized.entry(round).or_insert(is_finalized) == is_finalized;
                ensure!(agrees, "round {round:?} is taken for both finalized and nullified");
            }
            Ballot::Accepted(..) | Ballot::Voted(_) | Ballot::Failed { .. } => {}
        }
        Ok(())
    }
}
