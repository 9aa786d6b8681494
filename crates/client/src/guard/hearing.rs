//! Checks one reply by itself, and tells a lie from lag.

use super::{Core, Excuse, Lie, line::Heard};
use crate::{
    RECENT,
    trust::{Vouched, age},
};
use septet_ledger::{Pauses, SealedPauses, update::acknowledgment::SealedRoster};
use septet_zone::{
    Seal,
    answer::Query,
    proof::{Body, Evidence, Proof, ProofError, Proven, Wants, Witness},
};
use std::time::{Duration, SystemTime};

/// What is of use in a reply.
#[derive(Default)]
pub(super) struct Testimony {
    /// The site's word that this is fresh.
    pub word: Option<Witness>,
    /// Sealed data, fresh or not, at or above the height asked for.
    pub proof: Option<Proven>,
}

impl Core {
    /// None if there was no reply, or it is to be discarded.
    pub(super) fn hear(&self, heard: &Heard, query: &Query) -> Option<Testimony> {
        self.weigh(heard, heard.reply.as_ref()?, query).unwrap_or_else(|lie| {
            self.sites.blame(heard.site, lie);
            None
        })
    }

    fn weigh(&self, heard: &Heard, reply: &[u8], query: &Query) -> Result<Option<Testimony>, Lie> {
        let excused = |excuse, testimony| {
            self.sites.excuse(heard.site, excuse);
            Ok(testimony)
        };
        let Evidence { marked, body } = match Evidence::parse(reply) {
            Err(ProofError::Declined { .. }) => return excused(Excuse::Declined, None),
            evidence => evidence.map_err(|_| Lie::Malformed)?,
        };
        let (word, proof) = match (body, heard.ask.wants) {
            (Body::Digest(witness), Wants::Digest) => (witness, None),
            (Body::ProofAndPauses(proof, entry), Wants::ProofAndPauses) => {
                let metadata_root = proof.books_root;
                let proven = self.verify(*proof, query)?;
                let pauses = Pauses::proven_by(&entry, &metadata_root).ok_or(Lie::BadProof)?;
                let sealed = SealedPauses { seal: proven.seal().clone(), pauses };
                if !self.rollbacks.observe(heard.site, sealed) {
                    return excused(Excuse::OtherHistory, None);
                }
                self.learn_roster(&proven)?;
                let height = proven.seal().claim.height;
                (Witness { height, digest: proven.digest() }, Some(proven))
            }
            _ => return Err(Lie::Malformed),
        };
        // The line finds out why a key is not in force, and closes.
        let roster = self.trust.newest();
        let Some(roster) = roster.filter(|roster| roster.names(heard.site, &heard.voting_key))
        else {
            return Ok(None);
        };
        let (is_low, seal) = (word.height < heard.ask.min_height, proof.as_ref().map(Proven::seal));
        if !marked && (is_low || seal.is_some_and(|seal| is_replayed(seal, &roster))) {
            return Err(Lie::OldSeal);
        }
        if marked || seal.is_some_and(|seal| age(seal, SystemTime::now()) > self.max_age()) {
            let proof = proof.filter(|_| !is_low && word.height >= self.rollbacks.stored_height());
            return excused(Excuse::Stale, Some(Testimony { word: None, proof }));
        }
        self.sites.set_height(heard.site, word.height);
        Ok(Some(Testimony { word: Some(word), proof }))
    }

    fn verify(&self, proof: Proof, query: &Query) -> Result<Proven, Lie> {
        proof.verify(&self.verifier, query).map_err(|error| match error {
            ProofError::BadSeal => Lie::BadSeal,
            ProofError::Malformed => Lie::Malformed,
            _ => Lie::BadProof,
        })
    }

    /// A sealed roster is news from whomever it comes.
    fn learn_roster(&self, proven: &Proven) -> Result<(), Lie> {
        let voting_keys = proven.roster().ok_or(Lie::BadProof)?;
        if self.trust.wants(proven.seal()) {
            let seal = proven.seal().clone();
            self.trust.offer(&SealedRoster { seal, voting_keys: voting_keys.to_vec() });
        }
        Ok(())
    }
}

/// Seals are compared with each other, so a cluster that has stopped, or a wrong clock here,
/// accuses nobody. Nor does a leap of the log's date, after which every earlier seal looks old.
fn is_replayed(seal: &Seal, newest: &Vouched) -> bool {
    let behind_ms = newest.sealed.seal.claim.time_ms.saturating_sub(seal.claim.time_ms);
    Duration::from_millis(behind_ms) > RECENT
        && newest.leapt_at.is_none_or(|at| at.elapsed() > RECENT)
}
