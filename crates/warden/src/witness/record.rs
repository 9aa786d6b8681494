//! What a witness remembers. There is no I/O here, so the simulator runs the same code.
//!
//! Rule: a replica's word counts only against its own incarnation, whose files it could destroy
//! anyway. What counts against another needs a seal. So a thief can leave nothing to its successor.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::{Cluster, DiskState, Watermark};
use std::collections::BTreeMap;

/// The incarnation in force, and the candidates that a warden may have parked or be running.
const MAX_WATERMARKS: usize = 6;
/// A replica that is being ended makes fewer files of votes.
const FILES_OUT_OF_REACH: u64 = 1_000;
/// The incarnation that the genesis names.
pub(crate) const FOUNDER: u64 = 1;

/// How far each incarnation of one site has come.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    /// The last incarnation that a seal has shown in force.
    pub(super) in_force: u64,
    /// Of that one and of later ones.
    pub(super) watermarks: BTreeMap<u64, Watermark>,
    /// How many steps of a rescue the site has taken. The first is its withdrawal.
    pub(crate) rescue_steps: u64,
}

impl Record {
    /// Takes a [report](septet_ledger::handover::Report::Vote) from the process that runs incarnation
    /// `number`. A founder has no watermark until the first version, and the genesis shows it in force.
    pub fn hear(&mut self, number: u64, watermark: Option<Watermark>) {
        match watermark {
            Some(watermark) => self.note(number, watermark),
            None if (number, self.in_force) == (FOUNDER, 0) => self.in_force = FOUNDER,
            None => {}
        }
    }

    /// Whether incarnation `number` has ever run with this witness. If not, its votes may be on any disk.
    pub fn knows(&self, number: u64) -> bool {
        self.in_force == number || self.watermarks.contains_key(&number)
    }

    /// As [`Self::note_in_force`], for a warden that has seen that seal. Rule: a witness that knows
    /// neither this incarnation nor an earlier one does not come to know it so, since its disk may be old.
    pub fn note_handover(&mut self, number: u64) {
        if self.in_force > 0 || self.watermarks.range(..=number).next().is_some() {
            self.note_in_force(number);
        }
    }

    /// Takes the word of the process that runs incarnation `number`.
    pub fn note(&mut self, number: u64, new: Watermark) {
        // After a restore, a candidate gets the number of an incarnation that the disk has forgotten.
        let outweighs = |old: &Watermark| old.has_votes() && !new.has_votes();
        if self.has_replaced(number) || self.watermark(number).is_some_and(outweighs) {
            return;
        }
        self.watermarks.insert(number, new);
        if self.watermarks.len() > MAX_WATERMARKS {
            let candidates = self.watermarks.iter().skip(1);
            let least = candidates.map(|(number, it)| (it.has_votes(), *number)).min();
            least.map(|(_, number)| self.watermarks.remove(&number));
        }
    }

    /// A seal has shown incarnation `number` in force, and the site's own disk says so already.
    pub fn note_in_force(&mut self, number: u64) {
        // The numbers go back only with the whole cluster, and the higher ones will be used again.
        let last = if number < self.in_force { number } else { u64::MAX };
        self.watermarks.retain(|kept, _| (number..=last).contains(kept));
        self.in_force = number;
    }

    /// Whether only an old disk can want incarnation `number` to run.
    pub fn has_replaced(&self, number: u64) -> bool {
        number < self.in_force
    }

    /// What the disk of incarnation `number` must reach.
    pub fn watermark(&self, number: u64) -> Option<&Watermark> {
        self.watermarks.get(&number)
    }

    /// Those of incarnation `number` and of its successors.
    pub fn watermarks_from(&self, number: u64) -> impl Iterator<Item = &Watermark> {
        self.watermarks.range(number..).map(|(_, watermark)| watermark)
    }

    /// The height of a version that the incarnation in force has stored, as a seal proves.
    pub fn proven_height(&self, cluster: &Cluster) -> u64 {
        self.watermarks.values().next().and_then(|it| it.proven_height(cluster)).unwrap_or(0)
    }

    /// For one that may be out of date. It can still show that a disk is old.
    pub fn without_confirmations(mut self) -> Self {
        let confirmed = self.watermarks.values_mut().filter(|it| it.disk == DiskState::Confirmed);
        confirmed.for_each(|it| it.disk = DiskState::Unconfirmed);
        self
    }

    /// If the file is `found` with later votes than this warden has last `written` there, and than it has
    /// `read` there, the machine was restored with its memory. Rule: the disk must then not pass for the one
    /// that has those votes, even if its replica has since written as many others. True if that concerns
    /// any incarnation.
    pub(crate) fn disown_votes(&mut self, written: &Self, read: &Self, found: &Self) -> bool {
        let mut has_disowned = false;
        for (number, own) in &mut self.watermarks {
            let votes =
                |record: &Self| record.watermark(*number).map(|it| (it.round, it.last_vote));
            let Some((written, found)) = votes(written).zip(votes(found)) else { continue };
            if written < found && votes(read) < Some(found) {
                (own.round, own.disk) = (own.round.max(found.0), DiskState::Unconfirmed);
                own.last_vote = own.last_vote.max(found.1);
                own.last_vote.file = own.last_vote.file.saturating_add(FILES_OUT_OF_REACH);
                has_disowned = true;
            }
        }
        has_disowned
    }

    /// Takes from `other` whatever has come further. True if anything has.
    pub(crate) fn catch_up_with(&mut self, other: Self) -> bool {
        let before = self.clone();
        self.note_in_force(self.in_force.max(other.in_force));
        self.rescue_steps = self.rescue_steps.max(other.rescue_steps);
        for (number, theirs) in other.without_confirmations().watermarks {
            let own = self.watermark(number).map(|it| (it.round, it.last_vote));
            if (theirs.round, theirs.last_vote) > own.unwrap_or_default() {
                self.note(number, theirs);
            }
        }
        *self != before
    }
}
