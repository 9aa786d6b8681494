//! The newest versions that a process has, and how they compare with its peers'.

use crate::{
    node::Node,
    runtime::{Reader, Writer},
};
use septet_ledger::{
    Affairs, PausesProof, Problem, ProblemKind, Progress, SealedPauses, State, Tenure, Version,
};
use septet_zone::Claim;
use std::sync::Arc;

/// How far the process has come. Any stage may read this, and none can write through it.
pub struct Chain {
    node: Arc<Node>,
    /// After the last executed block.
    pub head: Reader<Head>,
    /// The newest version with a seal.
    pub sealed: Milestone,
    /// The newest version on its disk.
    pub stored: Milestone,
    /// It has asked its peers for their seals, and those in reach have answered.
    pub has_surveyed: Reader<bool>,
    /// It has what its peers had when it started.
    pub caught_up: Reader<bool>,
    /// How far a transfer has come, while it has no version or f + 1 sites offer a newer one.
    pub fetched: Reader<Option<f64>>,
    /// The highest verified seal that a peer has shown it.
    peers_seal: Reader<Option<SealedPauses>>,
}

/// Writes [`Chain::head`] and [`Chain::sealed`].
///
/// Rule: one task has it at a time. That is first the one that loads, and then the one that takes
/// new versions in: a replica's pipeline, or else [one that only follows](crate::Follower::follow_in_memory).
#[allow(missing_docs)]
pub struct Tip {
    pub head: Writer<Head>,
    pub sealed: Writer<Option<Arc<Version>>>,
}

/// Writes the fields of [`Chain`] that [`sync`](crate::sync) finds out.
#[derive(Default)]
#[allow(missing_docs)]
pub struct SyncProgress {
    pub has_surveyed: Writer<bool>,
    pub caught_up: Writer<bool>,
    pub fetched: Writer<Option<f64>>,
    pub peers_seal: Writer<Option<SealedPauses>>,
}

/// How things stand after a block, whether or not it has a seal yet.
#[derive(Clone)]
pub struct Head {
    /// The block's place in the log.
    pub progress: Progress,
    /// The roster, the key period and the leaders.
    pub affairs: Affairs,
    /// The height of the last block that made a version.
    pub version_height: u64,
}

impl Head {
    /// After the block that made `state`.
    pub fn of(state: &State) -> Self {
        let (progress, affairs) = (state.progress, state.affairs.clone());
        Self { progress, affairs, version_height: state.height() }
    }
}

/// The newest version to have passed some stage. Before the first seal there is none.
pub type Milestone = Reader<Option<Arc<Version>>>;

fn height_of(version: &Option<Arc<Version>>) -> u64 {
    version.as_ref().map_or(0, |version| version.height())
}

impl Milestone {
    /// Zero if there is no version.
    pub fn height(&self) -> u64 {
        self.with(height_of)
    }

    /// Waits for a version above `height`.
    pub async fn after(&self, height: u64) -> Arc<Version> {
        self.wait(|version| version.clone().filter(|version| version.height() > height)).await
    }
}

impl Chain {
    pub(crate) fn new(node: Arc<Node>, tip: &Tip, stored: Milestone, sync: &SyncProgress) -> Self {
        Self {
            node,
            head: tip.head.reader(),
            sealed: tip.sealed.reader(),
            stored,
            has_surveyed: sync.has_surveyed.reader(),
            caught_up: sync.caught_up.reader(),
            fetched: sync.fetched.reader(),
            peers_seal: sync.peers_seal.reader(),
        }
    }

    /// Whether it has yet to catch up after its start, or is fetching a version that f + 1 sites have.
    pub fn is_catching_up(&self) -> bool {
        !self.caught_up.get() || self.fetched.get().is_some()
    }

    /// The problem to report if the newest stored roster has no place for this machine.
    pub fn replaced(&self) -> Option<Problem> {
        let stored = self.stored.get().filter(|_| self.caught_up.get())?;
        let tenure = stored.state().affairs.roster.tenure(&self.node.card().site_key);
        let text =
            format!("another machine stands for site {}: this one can be stopped", self.node.site);
        (tenure == Tenure::Absent).then_some(Problem { kind: ProblemKind::Replaced, text })
    }

    /// The consensus epoch that follows the stored version.
    pub fn stored_epoch(&self) -> u64 {
        self.stored.get().map_or(0, |version| version.state().progress.epoch)
    }

    /// Whether the roster at the head names this incarnation.
    pub fn is_in_force(&self) -> bool {
        self.head.with(|head| self.node.is_in(&head.affairs.roster))
    }

    /// Whether the log has a later incarnation of its site. A ticket counts, since the successor may
    /// be in force before this replica has executed the handover.
    pub fn has_successor(&self) -> bool {
        let affairs = self.head.with(|head| head.affairs.clone());
        affairs
            .incarnations()
            .any(|(site, it)| site == self.node.site && it.incarnation > self.node.incarnation)
    }

    /// The highest seal that a peer has shown, if that is above its own.
    ///
    /// Rule: a seal of another history says nothing of this one, which may have forked since it was shown.
    pub fn seal_ahead(&self) -> Option<Claim> {
        let own = self.sealed.height();
        let theirs =
            self.peers_seal.with(|seal| seal.as_ref().filter(|it| it.height() > own).cloned())?;
        self.agrees_with(&theirs).then_some(theirs.seal.claim)
    }

    /// Whether `theirs` can be in one history with this replica's newest version, if it has any.
    pub fn agrees_with(&self, theirs: &SealedPauses) -> bool {
        self.sealed.get().is_none_or(|own| SealedPauses::of(&own).agrees_with(theirs))
    }

    /// Whether `proof` shows a genuine seal of another history.
    pub fn is_fork(&self, proof: PausesProof) -> bool {
        let key = self.sealed.get().map(|own| own.key());
        let theirs = key.and_then(|key| proof.verify(&self.node.cluster.origin, &key));
        theirs.is_some_and(|theirs| !self.agrees_with(&theirs))
    }
}
