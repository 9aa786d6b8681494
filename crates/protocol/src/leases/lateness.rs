//! Finds the holders that keep reporting their fences late, and so hold up every release.
//!
//! Each holder has a leaky bucket, which fills at the renewals at which it is late and drains at the
//! others. While it is over half full the holder's grants have no length: its own queries then wait
//! for a round trip, and no update waits for it. It is judged by its reports, with or without a
//! lease. None of this bears on what is safe, or on the longest time that an update can take.

use super::Heights;
use std::{collections::VecDeque, time::Duration};

/// A late renewal outweighs so many punctual ones. So a holder may be late for a fifth of the time,
/// which is more than 1% packet loss causes.
const LATE_WEIGHT: u32 = 4;
/// Twenty late renewals in a row fill the bucket.
const CAPACITY: u32 = 20 * LATE_WEIGHT;

/// When a quorum had fenced each recent version.
#[derive(Default)]
pub struct QuorumFences(VecDeque<(Heights, Duration)>);

impl QuorumFences {
    /// No holder is allowed more time than `longest_allowance`.
    pub fn note(&mut self, height: Heights, longest_allowance: Duration, now: Duration) {
        if self.0.back().is_none_or(|(newest, _)| !newest.reaches(height)) {
            self.0.push_back((height, now));
        }
        while self.0.get(1).is_some_and(|(_, at)| *at + longest_allowance <= now) {
            self.0.pop_front();
        }
    }

    /// Whether a quorum has been ahead of `fenced` for as long as `allowance`.
    pub fn is_overdue(&self, fenced: Heights, allowance: Duration, now: Duration) -> bool {
        self.0.iter().any(|(height, at)| !fenced.reaches(*height) && *at + allowance <= now)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lateness(u32);

impl Lateness {
    pub fn count_renewal(&mut self, is_late: bool) {
        self.0 =
            if is_late { CAPACITY.min(self.0 + LATE_WEIGHT) } else { self.0.saturating_sub(1) };
    }

    pub fn is_excessive(&self) -> bool {
        self.0 > CAPACITY / 2
    }
}
