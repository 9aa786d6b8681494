//! Lengthens the deadlines, so that a cluster that is slower than its settings is not stuck.
//!
//! The rule: a term gets twice the overrun that f + 1 different leaders have shown in the last lap
//! of terms. Hostile leaders alone are too few to raise that. A term that this replica quits counts as having
//! overrun at least all that it was given, so the addition doubles until a term succeeds, and grows
//! faster if terms really take longer. It fades while a chair's blocks are finalized.

use super::faults_of;
use crate::{Timing, timing::MAX_OVERRUN};
use septet_ledger::Site;
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

const WORTH_A_WARNING: Duration = Duration::from_millis(500);

/// Overruns fade exponentially with this time constant while blocks are on time without them.
const FADING: Duration = Duration::from_secs(2);
/// They fade while blocks are late too, or a hostile chair could keep the long deadlines for good.
const FADING_WHILE_LATE: Duration = Duration::from_secs(15);

/// What the last lap of terms has shown. It outlasts epochs.
pub struct Backoff {
    sites: usize,
    overruns: VecDeque<(Site, Duration)>,
}

impl Backoff {
    pub fn new(sites: usize) -> Self {
        Self { sites, overruns: VecDeque::new() }
    }

    /// A term of `leader` has ended, so long after the time that the settings allow.
    pub fn record(&mut self, leader: Site, overrun: Duration) {
        let before = self.extra();
        self.overruns.truncate(self.sites - 1);
        self.overruns.push_front((leader, overrun.min(MAX_OVERRUN)));
        self.log_change(before);
    }

    fn log_change(&self, before: Duration) {
        match (before < WORTH_A_WARNING, self.extra() < WORTH_A_WARNING) {
            (true, false) => {
                tracing::warn!("ordering timeouts are now longer: the sites are slower than set")
            }
            (false, true) => tracing::info!("ordering timeouts are short again"),
            _ => {}
        }
    }

    /// Terms fail for a cause that more time would not cure, such as dates that differ. Long
    /// deadlines would only delay the first update after it has passed.
    pub fn limit(&mut self, most: Duration) {
        for (_, overrun) in &mut self.overruns {
            *overrun = most.min(*overrun);
        }
    }

    /// A chair's block is final, `since` its last one was.
    pub fn relax(&mut self, since: Duration, is_on_time: bool, timing: &Timing) {
        let before = self.extra();
        let fading = if is_on_time { FADING } else { FADING_WHILE_LATE };
        let kept = (-since.div_duration_f64(fading)).exp();
        for (_, overrun) in &mut self.overruns {
            *overrun =
                Some(overrun.mul_f64(kept)).filter(|it| it.as_millis() > 0).unwrap_or_default();
        }
        if is_on_time {
            self.limit(timing.overrun_once_on_time());
        }
        self.log_change(before);
    }

    /// What is added to the deadlines of the next term.
    pub fn extra(&self) -> Duration {
        let latest: BTreeMap<Site, Duration> = self.overruns.iter().rev().copied().collect();
        let mut overruns = Vec::from_iter(latest.into_values());
        overruns.sort_unstable();
        2 * overruns.into_iter().nth_back(faults_of(self.sites)).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLACK: Duration = Duration::from_millis(60);

    /// Plays a lap in which the leaders up to `failing` time out, and the others are on time.
    fn lap(backoff: &mut Backoff, failing: Site) -> Duration {
        for leader in 1..=7 {
            let overrun = if leader <= failing { backoff.extra() + SLACK } else { Duration::ZERO };
            backoff.record(leader, overrun);
        }
        backoff.extra()
    }

    #[test]
    fn two_leaders_cannot_lengthen_the_timeouts_however_often_they_lead() {
        let mut backoff = Backoff::new(7);
        (0..20).for_each(|view| backoff.record(1 + view % 2, MAX_OVERRUN));
        assert!(backoff.extra().is_zero());
    }

    #[test]
    fn timeouts_grow_while_all_fail_and_are_short_again_after_one_good_lap() {
        let mut backoff = Backoff::new(7);
        let extras_ms = [7; 5].map(|failing| lap(&mut backoff, failing).as_millis());
        assert_eq!(extras_ms, [360, 1_800, 12_000, 12_000, 12_000]);
        backoff.limit(SLACK);
        assert_eq!(backoff.extra(), 2 * SLACK);
        assert!(lap(&mut backoff, 2).is_zero());
    }
}
