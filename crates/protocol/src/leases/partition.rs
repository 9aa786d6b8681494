//! Decides when a holder is cut off, so that its queries no longer wait.
//!
//! It is cut off when its lease has not grown for as long as a query may wait. That time is counted
//! in renewals, so a replica that wakes from a pause asks first. None of this bears on what is
//! safe: only the lease lets an answer go unmarked.

use crate::Timing;
use std::time::Duration;

pub struct PartitionDetector {
    max_renewals_in_vain: u32,
    renewals_per_lease: u32,
    /// Since `lease_until` last grew.
    renewals_in_vain: u32,
    lease_until: Duration,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Connected,
    CutOff,
    /// Grants have been coming again since this time, but only for asks made long before.
    Returning(Duration),
}

impl PartitionDetector {
    pub fn new(timing: &Timing) -> Self {
        Self {
            max_renewals_in_vain: timing.query_wait.div_duration_f64(timing.renewal).ceil() as u32,
            renewals_per_lease: timing.longest_lease().div_duration_f64(timing.renewal).ceil()
                as u32,
            renewals_in_vain: 0,
            lease_until: Duration::ZERO,
            state: State::Connected,
        }
    }

    pub fn retime(&mut self, timing: &Timing) {
        let Self { max_renewals_in_vain, renewals_per_lease, .. } = Self::new(timing);
        *self = Self { max_renewals_in_vain, renewals_per_lease, ..*self };
    }

    pub fn count_renewal(&mut self) {
        self.renewals_in_vain = self.renewals_in_vain.saturating_add(1);
    }

    pub fn observe(&mut self, lease_until: Duration, now: Duration) {
        if lease_until > self.lease_until {
            (self.lease_until, self.renewals_in_vain) = (lease_until, 0);
        }
        self.state = match self.state {
            _ if self.renewals_in_vain > self.max_renewals_in_vain => State::CutOff,
            State::CutOff if lease_until < now => State::Returning(now),
            // Holding queries again any sooner would open a second gap when a partition heals.
            State::Returning(since) if lease_until < since => self.state,
            _ => State::Connected,
        };
    }

    /// Whether the lease has not grown for its own length.
    pub fn has_lapsed(&self) -> bool {
        self.renewals_in_vain > self.renewals_per_lease
    }

    pub fn is_cut_off(&self) -> bool {
        self.state != State::Connected
    }
}
