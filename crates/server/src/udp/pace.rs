//! What a thread does between two batches: go on, call for help, linger, or wait to be woken.
//!
//! Below saturation a thread would be woken for nearly every query. So a busy lead lingers: it
//! sleeps for a moment, and then takes all that has come. `journal/query-crew.md` has the
//! measurements.

use std::time::Duration;

use crate::sys::BATCH;

/// While a batch of this many is answered, enough others come for one more.
const BUSY_QUERIES: usize = 8;
/// One or two full batches are only what gathered while the lead lingered.
const BEHIND_BATCHES: u32 = 3;
/// A linger that gathers fewer queries than this was not worth its delay.
const WORTHWHILE_QUERIES: usize = 3;
/// After such a one there is none for this many times its length. So a quiet site, or a client
/// that asks one question after another, is hardly delayed at all.
const REST_FACTOR: u32 = 25;

/// What a thread does after a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    /// Read again at once.
    Read,
    /// Call a helper before answering this batch, and then read again.
    Call,
    /// Sleep, and then read.
    Linger(Duration),
    /// Until a query wakes the lead, or a call wakes a helper.
    Wait,
}

/// Chooses that for one thread, by the sizes of its batches.
pub struct Pace {
    linger: Duration,
    busy_queries: usize,
    last: Next,
    rests_until: Duration,
    full_batches: u32,
}

impl Pace {
    /// With a `linger` of zero it never does.
    pub fn new(linger: Duration) -> Pace {
        Pace {
            linger,
            busy_queries: BUSY_QUERIES,
            last: Next::Wait,
            rests_until: Duration::ZERO,
            full_batches: 0,
        }
    }

    /// One that reads on only after a full batch, for a thread to which each batch is costly.
    pub fn thrifty(linger: Duration) -> Pace {
        Pace { busy_queries: BATCH, ..Pace::new(linger) }
    }

    /// What follows a batch of `count` that was read at `now`.
    pub fn after(&mut self, count: usize, now: Duration) -> Next {
        if matches!(self.last, Next::Linger(_)) && count < WORTHWHILE_QUERIES {
            self.rests_until = now + REST_FACTOR * self.linger;
        }
        self.full_batches = if count == BATCH { self.full_batches + 1 } else { 0 };
        let is_idle = count == 0 && self.last == Next::Wait;
        self.last = if self.full_batches == BEHIND_BATCHES {
            self.full_batches = 0;
            Next::Call
        } else if count >= self.busy_queries {
            Next::Read
        } else if !is_idle && now >= self.rests_until && !self.linger.is_zero() {
            Next::Linger(self.linger)
        } else {
            Next::Wait
        };
        self.last
    }
}

#[cfg(test)]
mod tests {
    use super::Next::{Call, Read, Wait};
    use super::*;

    const LENGTH: Duration = Duration::from_micros(200);
    const LINGER: Next = Next::Linger(LENGTH);

    /// Each batch is a count, and a time in microseconds.
    fn follow<const N: usize>(linger: Duration, batches: [(usize, u64); N]) -> [Next; N] {
        let mut pace = Pace::new(linger);
        batches.map(|(count, now_us)| pace.after(count, Duration::from_micros(now_us)))
    }

    #[test]
    fn it_lingers_only_while_that_gathers_queries() {
        let batches = [(0, 0), (1, 0), (5, 300), (BATCH, 600), (0, 700), (1, 1000), (5, 5999)];
        assert_eq!(follow(LENGTH, batches), [Wait, LINGER, LINGER, Read, LINGER, Wait, Wait]);
        assert_eq!(follow(LENGTH, [(1, 0), (1, 1000), (1, 6000)]), [LINGER, Wait, LINGER]);
        assert_eq!(follow(Duration::ZERO, [(5, 0), (BUSY_QUERIES, 0)]), [Wait, Read]);
    }

    #[test]
    fn it_calls_for_help_for_as_long_as_it_stays_behind() {
        let [full, less] = [(BATCH, 0), (BATCH - 1, 0)];
        assert_eq!(follow(LENGTH, [full; 6]), [Read, Read, Call, Read, Read, Call]);
        assert_eq!(follow(LENGTH, [full, full, less, full, full]), [Read; 5]);
    }
}
