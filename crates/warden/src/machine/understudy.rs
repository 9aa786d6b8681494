//! Has the active incarnation's next process load the zone before a restart, so that the site's vote
//! and its pledge are missed only for a moment. That process is the *understudy*.
//!
//! Rule: no restart waits for an understudy. It only changes which process has the queries meanwhile.
//!
//! Rule: it ends whenever the active process does, except for such a restart. So a thief that has
//! broken into it gains no more than by breaking into the next process through the same files.

use super::{Action, Machine};
use std::time::Duration;

/// It begins this long before a restart is due, and earlier by the time to load the zone.
const LEAD: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Understudy {
    /// There is none, or it is still loading.
    NotReady,
    Ready,
    /// The active process has been told to end, and the queries wait in the sockets for this one.
    Cued,
}

impl Machine {
    /// Whether the driver is to start an understudy, if it has none and there is memory for one.
    pub fn wants_understudy(&self) -> bool {
        let Some(recovery) = self.recovery else { return false };
        let handover_in =
            recovery.handover_in.filter(|it| !it.is_zero() && !self.may_vote_be_needed());
        let limits = [Some(recovery.overdue_in), recovery.period_in, handover_in];
        let is_due = limits.into_iter().flatten().any(|it| it <= LEAD + recovery.loading_time)
            || recovery.departure.overdue_limit.is_some()
            || recovery.departure.for_handover;
        is_due && self.keeps_understudy() && !self.policy.stop_first && !self.cannot_start
    }

    /// Whether the understudy of incarnation `number` outlasts the step that has given these `actions`.
    /// If not, the driver ends it first, since it has the site's sockets and that incarnation's folders.
    pub fn spares_understudy(&self, number: u64, actions: &[Action]) -> bool {
        let cue = Action::Start { number, is_new: false, is_cold: false, serve: true };
        number == self.active.number && (self.keeps_understudy() || actions.contains(&cue))
    }

    /// Whether the active incarnation may have one now.
    pub fn keeps_understudy(&self) -> bool {
        let Self { active, .. } = self;
        match self.understudy {
            Understudy::Cued => active.run.is_none() && active.is_coming(),
            _ => {
                self.recovery.is_some() && active.is_loaded() && self.serving == Some(active.number)
            }
        }
    }

    pub(super) fn on_understudy(&mut self, is_ready: bool) {
        self.understudy = if is_ready { Understudy::Ready } else { Understudy::NotReady };
    }

    pub(super) fn is_understudy_cued(&self) -> bool {
        self.understudy == Understudy::Cued && self.keeps_understudy()
    }

    /// Ends the active process for an understudy that is ready, and says whether there is one. The
    /// candidate is restarted afterwards, as it is when it has had the sockets.
    pub(super) fn cue_understudy(&mut self) -> bool {
        let is_ready = self.understudy == Understudy::Ready && self.keeps_understudy();
        if is_ready {
            self.understudy = Understudy::Cued;
            self.end(Action::Retire, self.active.number);
            let candidate = self.candidate.as_mut().and_then(|new| new.replica.run.as_mut());
            candidate.into_iter().for_each(|run| run.restarts_next = run.is_loaded);
        }
        is_ready
    }

    pub(super) fn forget_ended_understudy(&mut self) {
        if !self.keeps_understudy() {
            self.understudy = Understudy::NotReady;
        }
    }
}
