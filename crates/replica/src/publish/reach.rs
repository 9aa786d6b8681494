//! Decides when a holder is cut off, so that its queries no longer wait.
//!
//! Asks are counted and not timed, so one that wakes from a pause asks first. None of this bears on
//! what is safe: only the lease lets an answer go unmarked.

use super::leases::ASKS_PER_LEASE;
use std::time::Duration;

/// Grants that come and cannot be used mean that this replica is behind. Its lease lasts for the
/// first half of these, and for the second its queries wait. Hostile sites can feign that.
const MAX_UNUSABLE_ASKS: u32 = 2 * ASKS_PER_LEASE;

#[derive(Default)]
pub struct Reach {
    granted: Latest,
    usable: Latest,
    state: State,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    #[default]
    Quorum,
    CutOff,
    /// Grants have been coming again since this time, but only for asks made long before.
    Returning(Duration),
}

/// The latest ask that a quorum has met in some way.
#[derive(Default)]
struct Latest {
    asked_at: Duration,
    /// Routine asks since that last moved.
    asks_in_vain: u32,
}

impl Latest {
    fn observe(&mut self, asked_at: Duration) {
        if asked_at > self.asked_at {
            *self = Self { asked_at, asks_in_vain: 0 };
        }
    }
}

impl Reach {
    /// Counts a routine ask.
    pub fn asked(&mut self) {
        for latest in [&mut self.granted, &mut self.usable] {
            latest.asks_in_vain = latest.asks_in_vain.saturating_add(1);
        }
    }

    /// Takes the times of the latest asks that a quorum has granted at all, and so that the grants
    /// can be used. A short grant counts although an earlier one outlasts it.
    pub fn observe(
        &mut self,
        granted: Duration,
        usable: Duration,
        lease_until: Duration,
        now: Duration,
    ) {
        self.granted.observe(granted);
        self.usable.observe(usable);
        self.state = match self.state {
            _ if self.granted.asks_in_vain >= ASKS_PER_LEASE => State::CutOff,
            _ if self.usable.asks_in_vain >= MAX_UNUSABLE_ASKS => State::CutOff,
            State::CutOff if lease_until < now => State::Returning(now),
            // Holding queries again any sooner would open a second gap when a partition heals.
            State::Returning(since) if lease_until < since => self.state,
            _ => State::Quorum,
        };
    }

    pub fn is_cut_off(&self) -> bool {
        self.state != State::Quorum
    }
}
