//! Notices when versions are fenced and none gets exposed.
//!
//! Leases can outlast signing: hostile sites may grant and not sign. Each query for a fenced leaf
//! would then wait its full time for a marked answer. A cluster that is only slow is not stalled,
//! since most of its queries still get their version in time.

use crate::{Timing, outage::Conclusion};
use septet_server::{Denials, Outage, View};
use std::time::Duration;

pub struct Stall {
    timing: Timing,
    limit: Duration,
    /// Counts only the time for which this replica has run: a pause is no stall.
    waited: Duration,
    looked_at: Duration,
    exposed: u64,
    was_waiting: bool,
    steady_at: Duration,
    /// Until then it has lately served in an outage.
    outage_past_at: Duration,
    has_vouched: bool,
}

impl Stall {
    pub fn new(timing: Timing) -> Self {
        let (waited, looked_at, exposed, was_waiting, steady_at, outage_past_at) =
            Default::default();
        Self {
            timing,
            limit: timing.query_wait,
            waited,
            looked_at,
            exposed,
            was_waiting,
            steady_at,
            outage_past_at,
            has_vouched: false,
        }
    }

    /// Where the network is slow, queries wait longer, and so must this.
    pub fn allow(&mut self, query_wait: Duration) {
        self.limit = query_wait;
    }

    /// Whether it has waited for the next version for longer than hostile sites alone can make it.
    pub fn observe(&mut self, fenced: u64, exposed: u64, now: Duration) -> bool {
        let elapsed = now.saturating_sub(self.looked_at).min(self.timing.renewal * 2);
        let is_stuck = self.was_waiting && exposed == self.exposed;
        self.waited = if is_stuck { self.waited + elapsed } else { Duration::ZERO };
        (self.looked_at, self.exposed, self.was_waiting) = (now, exposed, fenced > exposed);
        self.waited >= self.limit
    }

    /// Whether it has lately been cut off, as of the last observation.
    pub fn is_unsteady(&mut self, is_cut_off: bool) -> bool {
        if is_cut_off {
            self.steady_at = self.looked_at + self.timing.unsteady;
        }
        self.looked_at < self.steady_at
    }

    /// Lets `view` refuse denials for want of an SOA only until this process has first vouched for its
    /// answers. A site that has been giving denials goes on doing so.
    pub fn keep_giving_denials(&mut self, view: &mut View) {
        let has_lease = view.has_lease(self.looked_at);
        self.has_vouched |= has_lease && !view.cut_off && view.outage.is_none();
        if self.has_vouched {
            Conclusion::keep_giving_denials(view);
        }
    }

    /// Whether it is cut off, and has yet to serve in an outage. Queries then wait for their full time:
    /// a resolver that is refused sooner has tried all survivors before any of them answers.
    pub fn awaits_outage(&mut self, view: &View) -> bool {
        let is_served = |it: &Outage| it.denials != Denials::Wait { then_refuse: true };
        if view.outage.as_ref().is_some_and(is_served) {
            self.outage_past_at = self.looked_at + self.timing.unsteady;
        }
        view.cut_off && self.looked_at >= self.outage_past_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_standstill_is_a_stall() {
        let first_stall = |heights: fn(u64) -> (u64, u64)| {
            let timing = Timing::new(&Default::default());
            let mut stall = Stall::new(timing);
            (0..100).find(|&tick| {
                let (fenced, exposed) = heights(tick);
                stall.observe(fenced, exposed, timing.query_wait / 10 * tick as u32)
            })
        };
        assert_eq!(first_stall(|tick| (tick, tick.min(20))), Some(31));
        assert_eq!(first_stall(|tick| (tick, tick / 5)), None);
        assert_eq!(first_stall(|_| (7, 7)), None);
    }

    #[test]
    fn denials_are_refused_only_until_it_has_first_vouched() {
        let log = septet_ledger::testing::Log::serving(1, 0);
        let exposed = crate::served(&log.cluster, &log.versions.last().unwrap().0);
        let denials = Denials::Wait { then_refuse: true };
        let outage = exposed.clone().map(|it| Outage { denials, ..Outage::lasting(it) });
        let leased = View { exposed, lease_until: Duration::MAX, ..View::default() };
        let stalled = View { outage, cut_off: true, ..leased.clone() };
        let mut stall = Stall::new(Timing::new(&Default::default()));
        let refuses_and_waits_long = [stalled.clone(), leased, stalled].map(|mut view| {
            stall.keep_giving_denials(&mut view);
            (
                view.outage.as_ref().is_some_and(|it| it.denials == denials),
                stall.awaits_outage(&view),
            )
        });
        assert_eq!(refuses_and_waits_long, [(true, true), (false, false), (false, false)]);
    }

    #[test]
    fn a_replica_is_unsteady_for_a_while_after_it_was_cut_off() {
        let mut stall = Stall::new(Timing::new(&Default::default()));
        let unsteady =
            [(0, false), (1, true), (4, false), (5, false)].map(|(second, is_cut_off)| {
                stall.observe(0, 0, Duration::from_secs(second));
                stall.is_unsteady(is_cut_off)
            });
        assert_eq!(unsteady, [false, true, true, false]);
    }
}
