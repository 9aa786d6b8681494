//! Decides when to ask for a lease: by the clock, and in between for queries that wait.

use super::{TICK, leases::Leases};
use crate::Timing;
use std::time::Duration;

/// Queries that wait for a lease share an ask with all that come within this time.
const ASK_GAP: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Asking {
    /// Some query waits, or will soon.
    pub is_wanted: bool,
    /// A candidate that answers nothing holds no lease, and so delays nobody.
    is_needed: bool,
    heartbeat: Duration,
    asked_at: Duration,
    routine_at: Duration,
}

impl Asking {
    pub fn new(timing: Timing) -> Self {
        Self { heartbeat: timing.heartbeat, ..Self::default() }
    }

    /// True if it was time for a routine message.
    pub fn ask_if_due(&mut self, leases: &mut Leases, is_in_force: bool, now: Duration) -> bool {
        self.is_needed |= self.is_wanted || is_in_force;
        self.is_wanted |=
            self.is_needed && leases.is_running_low(now) && now >= self.asked_at + TICK;
        let is_routine = now >= self.routine_at;
        if self.is_needed && (is_routine || (self.is_wanted && now >= self.asked_at + ASK_GAP)) {
            // The first ask starts the count of those in vain.
            leases.ask(now, is_routine && !self.asked_at.is_zero());
            (self.asked_at, self.is_wanted) = (now, false);
        } else if is_routine {
            leases.keep_alive(now);
        }
        if is_routine {
            self.routine_at = now + self.heartbeat;
        }
        is_routine
    }

    /// How long until it should be called again.
    pub fn rest(&self, now: Duration) -> Duration {
        self.routine_at.saturating_sub(now).min(if self.is_wanted { ASK_GAP } else { TICK })
    }
}
