//! Decides when a held-up recovery may restart or suspend a replica that has loaded the zone.
//!
//! One cause, such as an outage or full disks, holds up the recoveries of all sites. If their wardens
//! acted together, too few replicas would be left to vote or to pledge. So they take turns, by
//! carrier sense with a fixed back-off, and their scouts do the sensing.
//!
//! Rule: such a replica *departs* only after the cluster has had room for that throughout the site's
//! lag. For the last [`NOTICE`] of that time it shows itself to other sites' scouts as gone already.
//! So of two wardens at least one sees the other, however their timers fall, and the lags break a tie.
//!
//! Rule: an overdue restart waits only for a limited time, whatever any scout or site says.

use super::{Machine, Policy};
use std::time::Duration;

/// A scout sees a change at another site within this time, also between continents.
pub const NOTICE: Duration = Duration::from_secs(3);
const LAG_STEP: Duration = Duration::from_millis(1_500);

impl Policy {
    /// The lag of `site`.
    pub fn lag_of(site: septet_ledger::Site) -> Duration {
        NOTICE + LAG_STEP * u32::from(site.saturating_sub(1))
    }
}

/// What waits for the site's turn to depart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Departure {
    /// The handover has taken too long.
    pub for_handover: bool,
    /// The replica may be starving its candidates.
    pub for_starvation: bool,
    /// A routine candidate is due under `stop_first`.
    pub for_memory: bool,
    /// The recovery is overdue, and the restart waits for this much longer at most.
    pub overdue_limit: Option<Duration>,
    /// What [`Event::LogMoves`](super::Event::LogMoves) has said of the room on the disk.
    pub log_moves: Option<bool>,
    /// That event counts towards the bar.
    pub is_round_wasted: bool,
    /// For how long the cluster has had room, without a break.
    clear_for: Duration,
}

impl Departure {
    fn is_wanted(&self) -> bool {
        self.for_handover
            || self.for_starvation
            || self.for_memory
            || self.overdue_limit.is_some()
            || self.log_moves.is_some()
    }
}

impl Machine {
    /// Whether the active replica is to show itself to other sites' scouts as gone.
    pub fn gives_notice(&self) -> bool {
        !self.is_crowded && self.wanted().is_some_and(|it| it.clear_for + NOTICE >= self.policy.lag)
    }

    /// What it has last heard in [`Event::Crowded`](super::Event::Crowded).
    pub fn is_crowded(&self) -> bool {
        self.is_crowded
    }

    fn wanted(&self) -> Option<Departure> {
        Some(self.recovery?.departure).filter(Departure::is_wanted)
    }

    /// If the active replica may not depart now, gives the place to note why it should.
    pub(super) fn must_wait(&mut self) -> Option<&mut Departure> {
        let departure = &mut self.recovery.as_mut()?.departure;
        let has_turn = !self.is_crowded && departure.clear_for >= self.policy.lag;
        (self.active.is_loaded() && !has_turn).then_some(departure)
    }

    pub(super) fn departure_timeouts(&self) -> impl Iterator<Item = Duration> {
        let turn_in = |it: Departure| self.policy.lag.saturating_sub(it.clear_for);
        let turn_in = self.wanted().filter(|_| !self.is_crowded).map(turn_in);
        let notice_in = turn_in.map(|it| it.saturating_sub(NOTICE));
        [turn_in, notice_in, self.wanted().and_then(|it| it.overdue_limit)].into_iter().flatten()
    }

    pub(super) fn elapse_before_departure(&mut self, time: Duration) {
        let Some(recovery) = self.recovery.as_mut().filter(|it| it.departure.is_wanted()) else {
            return;
        };
        let Departure { clear_for, overdue_limit, .. } = &mut recovery.departure;
        *clear_for += time;
        *overdue_limit = overdue_limit.map(|left| left.saturating_sub(time));
    }

    /// Each cause is judged again when the turn has come. The first that ends the replica settles all.
    pub(super) fn depart_if_due(&mut self) {
        let Some(mut due) = self.wanted() else { return };
        due.for_starvation &= self.calls_for_suspension();
        due.for_memory &= self.is_about_to_stop_for_turn() && !self.may_vote_be_needed();
        // A process that has ended by itself needs no restart. It escapes no suspension that way.
        if !self.active.is_loaded() {
            (due.for_handover, due.overdue_limit) = (false, None);
        }
        if self.is_crowded || !due.is_wanted() {
            due.clear_for = Duration::ZERO;
        }
        self.set_departure(due);
        let has_turn = self.must_wait().is_none();
        if !has_turn && due.overdue_limit != Some(Duration::ZERO) {
            return;
        }
        if let Some(has_room) = due.log_moves.filter(|_| has_turn) {
            self.on_log_moves(has_room);
            self.set_departure(Departure::default());
            if due.is_round_wasted {
                self.count_wasted_round();
            }
        }
        if self.wanted().is_some_and(|it| it.for_starvation) {
            self.suspend_if_starved();
        }
        if self.wanted().is_some_and(|it| it.overdue_limit.is_some()) && !self.cannot_start {
            self.restart_active();
        }
        if self.wanted().is_some_and(|it| it.for_handover) {
            self.restart_active_once();
        }
        if self.wanted().is_some_and(|it| it.for_memory) {
            self.begin_candidate_if_due();
        }
        self.set_departure(Departure::default());
    }

    pub(super) fn set_departure(&mut self, departure: Departure) {
        self.recovery.iter_mut().for_each(|recovery| recovery.departure = departure);
    }
}
