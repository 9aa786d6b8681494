//! Keeps the active replica down for a while, so that it cannot starve its successor.
//!
//! The two share memory, threads, the disk and more. A restart frees what a hostile replica has
//! taken, but the new process reads the files of the old, and may take it all again at once. So if
//! candidates keep failing or find no room, the active replica stays down until one has taken over.
//!
//! The cause may be an innocent one, and the site's vote may be needed. So a suspension begins only
//! when a scout sees the log move at a quorum of other sites, or at f + 1 if the recovery is overdue.
//! It ends when the log stands still. There is at most one until the recovery is next overdue, or a
//! scout has seen the log move for long. But one that runs out while a candidate is using the room that
//! it has made may be repeated a few times.
//!
//! The two processes may also keep the scouts from working. An overdue recovery then has a
//! *quarantine*: a suspension in which the candidate stays down too, until a scout has seen either.

use super::{
    Action, Machine,
    recovery::{Candidate, HANDOVER_TIMEOUT_IF_STOPPED, Recovery, SUSPICIOUS_FAILURES},
};
use std::time::Duration;

/// A suspended replica waits for a candidate to load for one part in so many of a refresh period.
const LOADING_RATIO: u32 = 4;
/// A candidate may get so many further suspensions, if it loses its room at the end of each.
const MAX_LAPSED_LOANS: u8 = 3;
/// A connection keeps its port for a minute after its process has ended. A scout then needs up to 40 s.
const MAX_QUARANTINE: Duration = Duration::from_secs(120);

/// Whether the cluster can do without this site. No replica has a say in that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Vote {
    /// No scout can work on this machine: it says nothing, or finds no local port for its calls.
    /// Neither an outage nor a site that is cut off looks like that.
    Unknown,
    /// No scout watches yet, or it sees none of the following, as in an outage.
    Undecided,
    /// A quorum of other sites show new seals.
    Spare,
    /// The log moves, and fewer other sites than that take part.
    Needed,
    /// The log has stood still for long, although enough other sites answer to make a quorum with this one.
    Missed,
}

/// There is one at most until the recovery is next overdue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Quarantine {
    Unused,
    UnderWay,
    Over,
}

impl Machine {
    /// Whether the active replica is kept down for its successor's sake.
    pub fn is_suspended(&self) -> bool {
        self.suspension_left().is_some()
    }

    /// How much longer it is kept down at most, if it is.
    pub fn suspension_left(&self) -> Option<Duration> {
        self.recovery?.suspension.filter(|left| !left.is_zero())
    }

    /// Whether the active replica may be why its candidates get nowhere.
    pub fn is_starved(&self) -> bool {
        let keep_failing = self.recovery.is_some_and(|it| it.failures >= SUSPICIOUS_FAILURES);
        match self.candidate.filter(|new| new.replica.is_loaded()) {
            Some(new) => new.lacks_room,
            None => {
                keep_failing
                    || (self.has_loan_lapsed() && self.candidate.is_some_and(|new| new.lacks_room))
            }
        }
    }

    /// Such a candidate has its copy of the zone. Without room it does not stand in, and may never catch up.
    pub(super) fn has_loan_lapsed(&self) -> bool {
        self.candidate.is_some_and(|new| new.lapsed_loans > 0)
    }

    pub(super) fn on_no_room(&mut self) {
        self.candidate
            .iter_mut()
            .for_each(|new| (new.lacks_room, new.has_lacked_room) = (true, true));
        self.suspend_if_starved();
    }

    /// The kernel would kill the larger process, which is the one that serves and votes. The
    /// candidate fails in its place, and that is no reason to distrust the disk.
    pub(super) fn on_memory_runs_out(&mut self) {
        let is_fresh = |new: Candidate| new.is_fresh && new.replica.run.is_some();
        if self.candidate.is_some_and(is_fresh)
            && self.active.is_loaded()
            && self.serving == Some(self.active.number)
        {
            self.give_up("the machine lacks the memory for two replicas");
            self.suspend_if_starved();
        }
    }

    /// What it has last heard from a scout.
    pub fn vote(&self) -> Vote {
        self.vote
    }

    pub(super) fn on_vote(&mut self, vote: Vote) {
        if std::mem::replace(&mut self.vote, vote) != vote {
            self.quarantine_if_due();
            self.suspend_if_starved();
        }
    }

    /// Rule: until a recovery is overdue, the warden ends no replica that may be voting, unless a
    /// scout has seen that the log does not depend on that. In an outage it may at any moment.
    pub(super) fn may_vote_be_needed(&self) -> bool {
        !matches!(self.vote, Vote::Spare | Vote::Missed) && self.active.is_loaded()
    }

    pub(super) fn is_in_quarantine(&self) -> bool {
        self.recovery.is_some_and(|it| it.quarantine == Quarantine::UnderWay)
    }

    /// Rule: a thief gains nothing by keeping the scouts from working. They then get the whole machine.
    pub(super) fn quarantine_if_due(&mut self) {
        let is_blind = self.vote == Vote::Unknown && !self.cannot_start;
        let is_due = |it: &&mut Recovery| it.is_overdue() && it.quarantine == Quarantine::Unused;
        let Some(recovery) = self.recovery.as_mut().filter(is_due).filter(|_| is_blind) else {
            return;
        };
        tracing::warn!("no scout can work, so both processes stay down until one has");
        (recovery.quarantine, recovery.suspension) = (Quarantine::UnderWay, Some(MAX_QUARANTINE));
        if let Some(new) = self.candidate {
            self.end(Action::Retire, new.replica.number);
        }
        self.end_active();
        self.active.stay_down();
        self.actions.push(Action::Scout);
    }

    pub(super) fn suspend_if_starved(&mut self) {
        if self.calls_for_suspension() {
            match self.must_wait() {
                Some(departure) => departure.for_starvation = true,
                None => self.suspend_active_once(),
            }
        }
    }

    pub(super) fn calls_for_suspension(&self) -> bool {
        let is_first = self.recovery.is_some_and(|it| it.suspension.is_none());
        is_first && self.is_starved() && self.vote == Vote::Spare
    }

    pub(super) fn suspend_active_once(&mut self) {
        let is_loaded = self.candidate.is_some_and(|new| new.replica.is_loaded());
        let time = if is_loaded { HANDOVER_TIMEOUT_IF_STOPPED } else { self.time_to_load() };
        let is_due = |it: &&mut Recovery| it.suspension.is_none() && !self.cannot_start;
        let Some(recovery) = self.recovery.as_mut().filter(is_due) else { return };
        (recovery.suspension, recovery.next_candidate_in) = (Some(time), Duration::ZERO);
        self.end_active();
        self.active.stay_down();
    }

    /// Rule: a replica is kept down only while the other sites can do without it. A hostile one gains
    /// nothing by that: as one of at most f faults, it cannot stop the log by its absence.
    pub(super) fn on_log_stands(&mut self) {
        self.lift_bar();
        if let Some(Recovery { departure, .. }) = &mut self.recovery {
            (departure.log_moves, departure.is_round_wasted) = (None, false);
        }
        if self.stops_first()
            && !(self.active.is_coming() || self.active.is_unfit || self.is_stopped)
        {
            self.restart_active();
        }
        if self.is_suspended() {
            tracing::warn!(
                "the log stands still, so incarnation {} runs again",
                self.active.number
            );
            self.end_suspension();
        }
    }

    pub(super) fn time_to_load(&self) -> Duration {
        self.bounded_period() / LOADING_RATIO + self.loading_time()
    }

    /// A suspension that is under way ends after `time` from now.
    pub(super) fn limit_suspension(&mut self, time: Duration) {
        if self.is_suspended() {
            self.recovery.iter_mut().for_each(|recovery| recovery.suspension = Some(time));
        }
    }

    pub(super) fn end_suspension(&mut self) {
        if let Some(recovery) = self.recovery.as_mut()
            && recovery.quarantine == Quarantine::UnderWay
        {
            recovery.quarantine = Quarantine::Over;
        }
        if self.is_suspended() {
            self.limit_suspension(Duration::ZERO);
            self.active.revive();
        }
    }

    pub(super) fn elapse_in_suspension(&mut self, time: Duration) {
        match self.recovery.and_then(|it| it.suspension) {
            Some(left) if left > time => self.limit_suspension(left - time),
            _ => {
                self.end_suspension();
                self.allow_another_loan();
            }
        }
    }

    /// The reserve is now taken back, which a candidate that is merely slow may not survive.
    fn allow_another_loan(&mut self) {
        let (Some(new), Some(recovery)) = (&mut self.candidate, &mut self.recovery) else { return };
        let has_found_room = new.replica.is_loaded() && new.has_lacked_room && !new.lacks_room;
        if has_found_room && new.lapsed_loans < MAX_LAPSED_LOANS {
            (new.lapsed_loans, recovery.suspension) = (new.lapsed_loans + 1, None);
        }
    }
}
