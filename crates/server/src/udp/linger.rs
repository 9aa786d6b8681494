//! When a thread waits a moment for more queries before it reads again.
//!
//! Being woken costs more than several answers, and below saturation a thread would be woken for
//! nearly every query. `journal/query-speed.md` has the measurements.

use std::time::Duration;

use crate::sys::BATCH;

/// A wait that gathers fewer queries than this was not worth its delay.
const WORTHWHILE_QUERIES: usize = 3;
/// After such a wait there is none for this many times its length. So a quiet site, or a client
/// that asks one question after another, is hardly delayed at all.
const REST_FACTOR: u32 = 25;

pub struct Linger {
    length: Duration,
    has_just_waited: bool,
    rests_until: Duration,
}

impl Linger {
    pub fn new(length: Duration) -> Linger {
        Linger { length, has_just_waited: false, rests_until: Duration::ZERO }
    }

    /// How long to wait, having answered a batch of `count` that was read at `now`.
    pub fn after(&mut self, count: usize, now: Duration) -> Duration {
        if self.has_just_waited && count < WORTHWHILE_QUERIES {
            self.rests_until = now + REST_FACTOR * self.length;
        }
        // Behind a full batch more are waiting already.
        self.has_just_waited = count < BATCH && now >= self.rests_until;
        if self.has_just_waited { self.length } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_waits_only_while_that_gathers_queries_and_never_behind_a_full_batch() {
        let mut linger = Linger::new(Duration::from_micros(200));
        let mut wait_us =
            |count, now_us| linger.after(count, Duration::from_micros(now_us)).as_micros();
        assert_eq!([wait_us(1, 0), wait_us(9, 300), wait_us(BATCH, 600)], [200, 200, 0]);
        assert_eq!([wait_us(1, 700), wait_us(1, 1000), wait_us(9, 5999)], [200, 0, 0]);
        assert_eq!(wait_us(1, 6000), 200);
    }
}
