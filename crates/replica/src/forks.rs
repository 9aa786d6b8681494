//! Keeps the two histories apart after a whole cluster was rolled back (journal/rollback.md).
//!
//! Rule: a replica takes no version, step, mark or message from another history than its own.
//! Only a cold recovery, which starts with no history, moves a site from one to the other.
//!
//! A peer counts as forked only on the evidence of a seal, and is the only one that is cut off for
//! it. So a hostile site gains nothing by showing a seal of a lost history.

use crate::{
    Runtime,
    shared::Shared,
    sync::{Source, snapshot::part_limit},
};
use futures::{StreamExt, stream::FuturesUnordered};
use septet_ledger::{ForkProof, PausesProof, SealedPauses, Site};
use septet_protocol::{
    Identity,
    wire::{Reply, Request},
};
use std::sync::Arc;

/// A peer has shown a genuine seal of another history.
#[derive(Debug, thiserror::Error)]
#[error("it holds another history")]
pub struct Forked;

impl Shared {
    /// Whether `theirs` can be in one history with this replica's newest version, if it has any.
    pub fn agrees_with(&self, theirs: &SealedPauses) -> bool {
        self.sealed.get().is_none_or(|own| SealedPauses::of(&own).agrees_with(theirs))
    }

    /// Whether `proof` shows a genuine seal of another history.
    pub fn is_fork(&self, proof: PausesProof) -> bool {
        let key = self.sealed.get().map(|own| own.key());
        let theirs = key.and_then(|key| proof.verify(&self.cluster.origin, &key));
        theirs.is_some_and(|theirs| !self.agrees_with(&theirs))
    }

    /// Notes which incarnation of `site` has just shown another history, or that none has.
    pub fn note_fork(&self, site: Site, incarnation: Option<Identity>) {
        let mut forked = self.forked.lock();
        let before = match incarnation {
            Some(identity) => forked.insert(site, identity),
            None => forked.remove(&site),
        };
        // A hostile site could change its answer every time.
        if before.is_none() && incarnation.is_some() {
            self.pass_over(site, "it holds another history: see docs/runbooks/rollback.md");
        }
    }

    /// Whether this incarnation of `site` holds another history. Its cold successor does not.
    pub fn is_forked_peer(&self, site: Site, identity: &Identity) -> bool {
        self.forked.lock().get(&site) == Some(identity)
    }

    /// Whether so many sites hold another history that the rest are no quorum.
    pub fn is_forked(&self) -> bool {
        self.forked.lock().len() > self.cluster.faults()
    }
}

/// Compares `own`, the seal of a version that is not loaded yet, with the peers'. Gives a proof if more
/// than f disagree. The warden must know of a fork even if no process lives to load that version.
pub async fn compare(
    ctx: &impl Runtime,
    shared: &Arc<Shared>,
    own: &PausesProof,
) -> Option<ForkProof> {
    let ask = |site| async move {
        let mut source = Source::new(ctx.child("compare"), shared.clone(), site);
        let reply = source.ask_either_port(|| Request::Newest, part_limit(shared)).await;
        let Ok(Reply::Newest(summary, theirs)) = reply else { return None };
        let proof = ForkProof::between(summary.charter, [own.clone(), *theirs]);
        proof.clone().verify(&shared.cluster).then_some(proof)
    };
    let answers = FuturesUnordered::from_iter(shared.peers().map(ask));
    answers.filter_map(std::future::ready).skip(shared.cluster.faults()).next().await
}

/// The newest versions of two logs that went on after different pauses. The second is the higher.
#[cfg(test)]
pub fn two_histories(delegations: usize) -> [std::sync::Arc<septet_ledger::Version>; 2] {
    [1, 2].map(|versions| {
        let mut log = septet_ledger::testing::Log::serving(1, delegations);
        (0..versions).for_each(|_| drop(log.idle(versions * 5_000)));
        log.versions.pop().unwrap().0.into()
    })
}
