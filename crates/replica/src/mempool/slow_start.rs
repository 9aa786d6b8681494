//! After a standstill, the backlog enters the log no faster than the signers have just proven they can work.
//!
//! A long outage leaves thousands of updates waiting, and every site without a lease until the next seal.
//! Full blocks would put that seal behind seconds of work, and then keep each fence up for longer than a
//! query may wait. So the work in flight begins small, as on a TCP connection that has been idle, and
//! grows by itself for as long as versions are signed in their usual time (journal/bug-70-dark-under-overload.md).

use std::time::Duration;

/// Even an idle log has a version every 2 s, and hostile leaders can delay that by less than the rest.
const STANDSTILL: Duration = Duration::from_secs(5);
const LENGTH: Duration = Duration::from_secs(20);

/// All times are uptimes.
#[derive(Default)]
pub struct SlowStart {
    published_at: Option<Duration>,
    resumed_at: Option<Duration>,
}

impl SlowStart {
    /// A version has been published. It takes `usual_time` to sign one.
    pub fn note_published(&mut self, usual_time: Duration, now: Duration) {
        if self.stands_still(usual_time, now) {
            self.resumed_at = Some(now);
        }
        self.published_at = Some(now);
    }

    fn stands_still(&self, usual_time: Duration, now: Duration) -> bool {
        self.published_at.is_some_and(|at| at + STANDSTILL + usual_time <= now)
    }

    fn has_stood_within(&self, time: Duration, usual_time: Duration, now: Duration) -> bool {
        self.stands_still(usual_time, now) || self.resumed_at.is_some_and(|at| now < at + time)
    }

    /// The cost that may be in flight, if it is limited. That is at least a quarter of a core's work.
    pub fn limit_us(&self, proven_us: u64, usual_time: Duration, now: Duration) -> Option<u64> {
        let least_us = usual_time.as_micros() as u64 / 4;
        self.has_stood_within(LENGTH, usual_time, now).then_some(proven_us.max(least_us))
    }

    /// Whether an honest leader may be limited, which has seen the standstill end a little later.
    pub fn may_limit_others(&self, usual_time: Duration, now: Duration) -> bool {
        self.has_stood_within(LENGTH + STANDSTILL, usual_time, now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_standstill_limits_the_work_and_only_for_a_while() {
        let (mut start, usual) = (SlowStart::default(), Duration::from_millis(200));
        let mut limits = Vec::new();
        for (second, proven_us) in
            [(100, 0), (104, 0), (164, 0), (165, 70_000), (170, 0), (175, 0), (180, 0), (184, 0)]
        {
            let now = Duration::from_secs(second);
            limits.push(start.limit_us(proven_us, usual, now).unwrap_or(0));
            start.note_published(usual, now);
        }
        assert_eq!(limits, [0, 0, 50_000, 70_000, 50_000, 50_000, 50_000, 0]);
        assert!(start.may_limit_others(usual, Duration::from_secs(185)));
    }
}
