//! Keeps down the incarnations that a recovery has failed to replace.
//!
//! A thief can leave files that hold up every successor: a full disk, or the seals of a lost history.
//! The warden must not delete those, since they may be the only copy of saved updates. But it need not
//! run them. So it *bars* the old incarnations: they keep all their files, and get no process.
//!
//! Rule: only scouts decide that, and the cause does not matter, so no report can put it off.
//!
//! Rule: the bar is lifted when the log stands still. Clean candidates go on meanwhile, so an innocent
//! cause that ends needs no operator.

use super::{Action, Machine, Vote};

/// The bar comes when a recovery has been overdue so often while a quorum of other sites sealed.
const MAX_WASTED_ROUNDS: u8 = 3;

impl Machine {
    /// Whether incarnation `number` gets no process for now.
    pub fn is_barred(&self, number: u64) -> bool {
        self.recovery.is_some_and(|recovery| Some(number) <= recovery.barred_up_to)
    }

    /// A candidate that is not fresh by now could not be parked, and is barred too.
    pub(super) fn count_wasted_round(&mut self) {
        if let Some(recovery) = self.recovery.as_mut().filter(|it| it.departure.log_moves.is_some())
        {
            recovery.departure.is_round_wasted = true;
            return;
        }
        let counts = self.vote == Vote::Spare && !self.cannot_start;
        let last = self
            .candidate
            .filter(|new| !new.is_fresh)
            .map_or(self.active, |new| new.replica)
            .number;
        let Some(recovery) = self.recovery.as_mut().filter(|it| it.is_overdue() && counts) else {
            return;
        };
        recovery.wasted_rounds = MAX_WASTED_ROUNDS.min(recovery.wasted_rounds + 1);
        if recovery.wasted_rounds == MAX_WASTED_ROUNDS {
            tracing::warn!(
                "incarnation {} could not be replaced, and stays down while the other sites can do \
                 without it; `septet site start` runs it again",
                self.active.number
            );
            recovery.barred_up_to = Some(last);
        }
    }

    pub(super) fn enforce_bar(&mut self) {
        let Some(last) = self.recovery.and_then(|it| it.barred_up_to) else { return };
        let barred = Vec::from_iter(self.replicas().map(|it| it.number).filter(|it| *it <= last));
        barred.into_iter().for_each(|number| self.end(Action::Retire, number));
        self.replicas_mut().filter(|it| it.number <= last).for_each(|it| it.stay_down());
    }

    pub(super) fn lift_bar(&mut self) {
        let Some(last) = self.recovery.as_mut().and_then(|it| it.barred_up_to.take()) else {
            return;
        };
        self.replicas_mut().filter(|it| it.number <= last).for_each(|it| it.revive());
    }
}
