//! Decides whether this replica may vote, and says why not.
//!
//! Consensus asks the [`VoteGate`], and nothing else:
//!
//! | When | It calls |
//! |---|---|
//! | before its first vote | [`VoteGate::opened`] |
//! | before each epoch | [`VoteGate::rejoined_in`] |
//! | before each vote | [`VoteGate::accepts_date`] and [`VoteGate::wait_after_leap`] |
//! | between a vote's flush and its sending | [`VoteGate::wait_for_witness`] |
//!
//! [`VoteGate::objection`] gives the reason for people. Two kinds of task close and open the gate:
//! [`fitness`] finds out a disk that has gone back, and [`disk`] one that hangs or was emptied.

pub mod disk;
pub mod fitness;
mod flush_times;
mod keeper;

pub use keeper::EpochKeeper;

use crate::{dates::Dates, secrets::PeersMarks, votes::Finalizations};
use commonware_utils::sync::Mutex;
use fitness::{
    rejoin::{Candidate, Rejoining, Straggler},
    witness::Witnessed,
};
use septet_follower::{
    Chain, Follower, Node, Peers,
    runtime::{Reader, Watched, Writer},
    sync::{Role, Transfers},
};
use septet_ledger::{Block, CannotVote, PausesProof, Roster, Site, Terms};
use septet_protocol::{rejoin::Standstill, wire::Round};
use std::{
    ops::Deref,
    sync::{Arc, OnceLock},
};

/// No machine is restored faster, and a running replica looks at the date ten times as often.
const LEAP_MS: u64 = 5_000;

/// All that can keep a replica from voting.
pub struct VoteGate {
    node: Arc<Node>,
    chain: Arc<Chain>,
    peers: Arc<Peers>,
    transfers: Arc<Transfers>,
    dates: Arc<Dates>,
    finalizations: Arc<Finalizations>,
    peers_marks: Arc<PeersMarks>,
    /// The height of the highest block that it has kept.
    highest_block: Reader<u64>,
    /// Its disk holds all that it is known to have held, as far as its peers have answered in time.
    disk_is_sound: Writer<bool>,
    /// A quorum has borne that out, and no peer has proven a history that its votes might undo.
    may_vote: Watched<bool>,
    /// The date at which it last knew of no mark against it.
    vouched_at_ms: Watched<Option<u64>>,
    rejoining: Mutex<Rejoining>,
    pub candidate: Mutex<Candidate>,
    pub straggler: Arc<Straggler>,
    /// The sites that an understudy had asked in vain for seconds, up to its cue. It does not wait for those again.
    pub absent_at_start: OnceLock<Vec<Site>>,
    pub witnessed: Arc<Witnessed>,
    /// The latest epoch and view of which this run has flushed anything to its vote journal.
    pub(crate) journaled_view: Watched<Round>,
    flush_times: Mutex<flush_times::FlushTimes>,
    has_voted: Writer<bool>,
    has_rejoined: Writer<bool>,
    disk_fault: Writer<Option<CannotVote>>,
    has_lost_files: Writer<bool>,
    forked_seal: Writer<Option<PausesProof>>,
}

impl VoteGate {
    /// It is closed until [`fitness`] has checked the disk.
    pub fn new(
        follower: &Follower,
        dates: Arc<Dates>,
        finalizations: Arc<Finalizations>,
        peers_marks: Arc<PeersMarks>,
        highest_block: Reader<u64>,
        is_new_incarnation: bool,
    ) -> Self {
        Self {
            node: follower.node.clone(),
            chain: follower.chain.clone(),
            peers: follower.peers.clone(),
            transfers: follower.transfers.clone(),
            dates,
            finalizations,
            peers_marks,
            highest_block,
            disk_is_sound: Default::default(),
            may_vote: Default::default(),
            vouched_at_ms: Default::default(),
            rejoining: Default::default(),
            candidate: Default::default(),
            straggler: Arc::default(),
            absent_at_start: OnceLock::new(),
            witnessed: Arc::new(Witnessed::new(is_new_incarnation)),
            journaled_view: Default::default(),
            flush_times: Default::default(),
            has_voted: Default::default(),
            has_rejoined: Default::default(),
            disk_fault: Default::default(),
            has_lost_files: Default::default(),
            forked_seal: Default::default(),
        }
    }

    /// Why this replica takes no part in consensus at the moment, if it takes none. `roster` is the
    /// latest that it knows to be final.
    pub fn objection(&self, roster: &Roster) -> Option<CannotVote> {
        let unchecked = (!self.may_vote.get()).then_some(CannotVote::CatchingUp);
        match self.disk_fault.get() {
            _ if self.peers.is_forked() => Some(CannotVote::Forked),
            Some(fault) => Some(fault),
            _ if self.chain.is_catching_up() => Some(CannotVote::CatchingUp),
            _ if !self.node.is_in(roster) => Some(CannotVote::NotInRoster),
            _ => self.witness_objection().or_else(|| self.dates.date_objection()).or(unchecked),
        }
    }

    /// Rule: a replica catches up with the peers in reach, and has its disk checked, before it votes.
    pub async fn opened(&self) {
        self.checked().await;
        self.known_to_witness().await;
    }

    async fn checked(&self) {
        self.chain.caught_up.until(|caught_up| *caught_up).await;
        self.may_vote.until(|may_vote| *may_vote).await;
    }

    /// See [`Rejoining::view_in`].
    pub fn rejoined_in(
        &self,
        epoch: u64,
        anchor: Option<Round>,
    ) -> anyhow::Result<Option<Standstill>> {
        self.rejoining.lock().view_in(epoch, anchor)
    }

    /// Whether it may vote for the date of `block`.
    pub fn accepts_date(&self, block: &Block, parent_ms: u64) -> bool {
        self.dates.accepts_date(block, parent_ms)
    }

    /// Returns at once, unless the date has leapt since the replica last knew of no mark against it.
    /// Never returns if a vote to go on from view `parent` would undo what a peer has shown.
    pub async fn wait_after_leap(&self, epoch: u64, parent: u64) {
        if self.has_leapt_since(self.vouched_at_ms.get()) {
            // This wakes the task that asks the peers.
            self.vouched_at_ms.update(|_| {});
            self.vouched_at_ms.until(|at_ms| !self.has_leapt_since(*at_ms)).await;
        }
        if self.finalizations.is_undone(epoch, parent) {
            std::future::pending().await
        }
    }

    fn has_leapt_since(&self, date_ms: Option<u64>) -> bool {
        let most_ms = LEAP_MS + self.node.timing.exchange.as_millis() as u64;
        date_ms.is_some_and(|date_ms| self.node.date_ms().abs_diff(date_ms) > most_ms)
    }

    /// Its vote journal has been flushed with something of `round`.
    pub fn note_journaled(&self, round: Round) {
        self.journaled_view.update(|latest| *latest = round.max(*latest));
    }

    /// Its vote to nullify `round` is on disk.
    pub fn note_given_up(&self, round: Round) {
        let new = self.standstill_in(round);
        let given_up = &mut self.rejoining.lock().given_up;
        *given_up = given_up.filter(|old| old.round > round).or(Some(new));
    }

    /// The terms of an epoch that has ended are not known. A site stands there only if it has not voted ahead.
    fn standstill_in(&self, round: Round) -> Standstill {
        let terms = self
            .chain
            .head
            .with(|head| (head.progress.epoch == round.0).then(|| head.affairs.terms()));
        Standstill { terms: terms.unwrap_or(Terms::ROTATING), round }
    }

    /// From now until its disk has been checked, the replica may lack saved updates.
    pub fn begin_check(&self) {
        self.rejoining.lock().may_lack_saved_updates = true;
    }

    /// See [`Rejoining::end_check`].
    pub fn end_check(&self) {
        self.rejoining.lock().end_check();
    }

    /// All stages have ended because of the disk, and only a restart lets it vote again.
    pub fn close(&self, fault: CannotVote, has_lost_files: bool) {
        self.disk_fault.set(Some(fault));
        self.has_lost_files.set(has_lost_files);
    }

    /// Whether only a rejoin would let this incarnation vote again.
    pub fn has_lost_its_vote(&self) -> bool {
        self.has_lost_files.get() || self.rejoining.lock().is_waiting
    }

    /// What the check of its disk has found so far.
    pub fn rejoining(&self) -> impl Deref<Target = Rejoining> {
        self.rejoining.lock()
    }

    /// It has added to its vote journal since it started.
    pub fn has_voted(&self) -> &Reader<bool> {
        &self.has_voted
    }

    /// It votes again though its disk has gone back.
    pub fn has_rejoined(&self) -> &Reader<bool> {
        &self.has_rejoined
    }

    /// Why its disk keeps it from voting, if it does.
    pub fn disk_fault(&self) -> &Reader<Option<CannotVote>> {
        &self.disk_fault
    }

    /// Its data folder was emptied while it ran, so its version is in memory only.
    pub fn has_lost_files(&self) -> &Reader<bool> {
        &self.has_lost_files
    }

    /// A seal of another history, once more than f sites hold one.
    pub fn forked_seal(&self) -> &Reader<Option<PausesProof>> {
        &self.forked_seal
    }

    /// As if the check had found that it lacks the version of `block`, and no other.
    #[cfg(test)]
    pub fn lack_only(&self, block: septet_zone::trie::Hash) {
        let mut rejoining = self.rejoining.lock();
        (rejoining.may_lack_saved_updates, rejoining.lacks_only) = (true, vec![block]);
    }
}

impl Role for VoteGate {
    fn votes(&self) -> bool {
        self.chain.is_in_force()
            && self.chain.caught_up.get()
            && self.may_vote.get()
            && self.disk_fault.get().is_none()
            && self.witness_objection().is_none()
    }

    fn disk_is_sound(&self) -> Reader<bool> {
        self.disk_is_sound.reader()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_objects_until_every_condition_holds_and_names_the_gravest() {
        let crate::Replica { gate, follower, node, .. } = crate::Replica::for_test(0);
        let mut roster = Roster::clone(&follower.chain.head.get().affairs.roster);
        assert_eq!(gate.objection(&roster), Some(CannotVote::CatchingUp));
        follower.progress.caught_up.set(true);
        assert_eq!(gate.objection(&roster), Some(CannotVote::NotInRoster));
        roster.sites[6].member.identity = node.identity;
        assert_eq!(gate.objection(&roster), Some(CannotVote::CatchingUp));
        gate.may_vote.set(true);
        assert_eq!(gate.objection(&roster), None);
        follower.progress.fetched.set(Some(0.5));
        assert_eq!(gate.objection(&roster), Some(CannotVote::CatchingUp));
        gate.close(CannotVote::DiskFailing, false);
        assert_eq!(gate.objection(&roster), Some(CannotVote::DiskFailing));
        (1..=3).for_each(|site| follower.peers.note_fork(site, Some([site; 32])));
        assert_eq!(gate.objection(&roster), Some(CannotVote::Forked));
    }
}
