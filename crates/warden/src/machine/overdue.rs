//! Deals with a recovery that takes too long.
//!
//! Both processes are restarted first, which is all that a lack of quorum may cost. But each reads
//! its own files again, and may be broken into again by them. So a *scout*, which reads no file,
//! watches whether the sites seal new versions. If they do, the cause lies at this site: the
//! candidate gives way to a clean one, and the active replica is suspended for it.
//!
//! A large zone is no reason for any of that. So each time limit grows by the time to get the zone.

use super::{Action, Machine, Vote, recovery::Candidate, suspension::Quarantine};
use std::time::Duration;

/// A recovery is overdue after a refresh period, within these bounds, and again after each such
/// time. If a process was still loading, the next time is twice as long, but while the vote
/// is spare both are restarted after each period all the same.
const MIN_OVERDUE: Duration = Duration::from_secs(60);
const MAX_OVERDUE: Duration = Duration::from_secs(600);
const MAX_OVERDUE_DOUBLINGS: u8 = 3;
/// From the site's turn, when the active replica has had its period, it has one part in so many.
const TURN_RATIO: u32 = 4;
/// Each parked candidate keeps a copy of the zone, and the cause may be one that no candidate mends.
pub const MAX_PARKED: usize = 2;

impl Machine {
    pub(super) fn bounded_period(&self) -> Duration {
        self.policy.refresh.unwrap_or(MAX_OVERDUE).clamp(MIN_OVERDUE, MAX_OVERDUE)
    }

    pub(super) fn overdue_after(&self, doublings: u8) -> Duration {
        self.bounded_period() * (1 << doublings) + self.loading_time()
    }

    pub(super) fn loading_time(&self) -> Duration {
        self.recovery.map_or(Duration::ZERO, |recovery| recovery.loading_time)
    }

    /// Rule: the time only grows during a recovery, so hostile sites cannot cut it short again by
    /// claiming a small zone while few others answer, nor add to it twice.
    pub(super) fn set_loading_time(&mut self, time: Duration) {
        let Some(recovery) = &mut self.recovery else { return };
        recovery.overdue_in += time.saturating_sub(recovery.loading_time);
        recovery.loading_time = time.max(recovery.loading_time);
    }

    /// Rule: an overdue process is restarted from the checked binary, whatever it does or reports.
    /// A vote that seems needed does not spare it, since two silent sites can make it seem so.
    pub(super) fn on_overdue(&mut self) {
        self.end_suspension();
        let Some(mut recovery) = self.recovery else { return };
        let is_loading = self.replicas().any(|it| it.run.is_some() && !it.is_loaded());
        let doublings = recovery.doublings.unwrap_or_default();
        let doublings = if is_loading { MAX_OVERDUE_DOUBLINGS.min(doublings + 1) } else { 0 };
        (recovery.doublings, recovery.overdue_in) =
            (Some(doublings), self.overdue_after(doublings));
        recovery.period_in = is_loading.then(|| self.overdue_after(0));
        if self.cannot_start {
            self.recovery = Some(recovery);
            return;
        }
        (recovery.suspension, recovery.quarantine) = (None, Quarantine::Unused);
        self.recovery = Some(recovery);
        self.actions.push(Action::Scout);
        let may_look = !recovery.has_looked && self.folders.after(self.active.number).count() > 1;
        if let Some(new) = &mut self.candidate {
            // A warm one may be reading files without end, which the active replica has laid out.
            let is_reading = new.replica.run.is_some_and(|run| !run.has_read_disk);
            let (replica, hangs) = (new.replica, is_reading && new.is_fresh && !new.is_cold);
            // A cold one may be waiting for a version that only this site's disk has.
            // Or a parked incarnation is in force, and only the disk can show that.
            let has_no_source = new.replica.run.is_some_and(|run| run.has_no_source);
            let looks = new.only_looks() || (has_no_source && may_look && new.is_fresh);
            new.is_cold = new.request.is_cold && !looks;
            // A candidate that has the zone answers until the active replica is back or fails.
            new.replica.run.iter_mut().for_each(|run| run.is_overdue = true);
            if !replica.is_loaded() && (replica.exits > 0 || hangs) {
                self.give_up_failing(false);
            } else if !replica.is_loaded() || replica.is_overdue() {
                self.end(Action::Retire, replica.number);
            }
        }
        self.quarantine_if_due();
        self.suspend_if_starved();
        self.restart_overdue();
    }

    /// Rule: a replica that the cluster can do without gains no time by a slow loading, its own or
    /// its candidate's. Nor does that candidate, whose next process goes on from its last checkpoint.
    pub(super) fn elapse_in_period(&mut self, time: Duration) {
        let Some(left) = self.recovery.and_then(|it| it.period_in) else { return };
        let next = if left > time { left - time } else { self.overdue_after(0) };
        self.recovery.iter_mut().for_each(|recovery| recovery.period_in = Some(next));
        if left > time || self.vote != Vote::Spare || self.cannot_start {
            return;
        }
        if let Some(new) = self.candidate.filter(|new| !new.replica.is_loaded()) {
            self.end(Action::Retire, new.replica.number);
        }
        self.restart_overdue();
    }

    fn restart_overdue(&mut self) {
        let (limit, is_suspended) =
            (self.short_time_limit() + self.policy.lag, self.is_suspended());
        match self.must_wait() {
            _ if is_suspended => {}
            Some(departure) => _ = departure.overdue_limit.get_or_insert(limit),
            None => self.restart_active(),
        }
    }

    fn short_time_limit(&self) -> Duration {
        MIN_OVERDUE.max(self.bounded_period() / TURN_RATIO) + self.loading_time()
    }

    pub(super) fn shorten_time_limit(&mut self) {
        let limit = self.short_time_limit();
        self.recovery.iter_mut().for_each(|it| it.overdue_in = limit.min(it.overdue_in));
    }

    /// Rule: with a quorum in reach, neither process can hold the recovery up, whatever it has left
    /// in its files. A candidate that may have a ticket is parked, and so loses nothing.
    pub(super) fn on_log_moves(&mut self, has_room: bool) {
        if !self.is_overdue() || self.cannot_start {
            return;
        }
        if let Some(departure) = self.must_wait() {
            departure.log_moves = Some(has_room);
            return;
        }
        self.end_suspension();
        let may_park = has_room && self.folders.after(self.active.number).count() <= MAX_PARKED;
        let may_go =
            |new: &Candidate| new.is_fresh || may_park || self.is_named(new.replica.number);
        if let Some(new) = self.candidate.filter(may_go) {
            self.give_up("it is overdue, although the log moves");
            if self.is_named(new.replica.number) {
                self.replace_active(new.replica.number);
            }
        }
        self.recovery.iter_mut().for_each(|recovery| recovery.suspension = None);
        self.suspend_active_once();
    }
}
