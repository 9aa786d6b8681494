//! When recoveries are due: once a period, each site in a slot of its own, from the first seal on.
//!
//! Rule: no replica can put off its replacement. Its word on the first seal can only bring the
//! first recovery forward. Without that word, one is begun a period after the warden's start.

use septet_ledger::Site;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

pub(crate) struct Schedule {
    period: Option<Duration>,
    /// This site's slot, counted from the first seal.
    offset: Duration,
    /// On a clock that nobody can set.
    due: Option<Instant>,
}

impl Schedule {
    pub fn new(period: Option<Duration>, site: Site, sites: usize) -> Self {
        let offset = period.unwrap_or_default() * u32::from(site) / sites as u32;
        Self { period, offset, due: None }
    }

    pub fn period(&self) -> Option<Duration> {
        self.period
    }

    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    /// Moves on to the site's next slot.
    pub fn plan(&mut self, first_seal_ms: Option<u64>) {
        self.due = self.wait(first_seal_ms, unix_ms()).map(|wait| Instant::now() + wait);
    }

    /// As [`Self::plan`], but never to a later time than before.
    pub fn bring_forward(&mut self, first_seal_ms: u64) {
        let before = self.due;
        self.plan(Some(first_seal_ms));
        self.due = self.due.min(before);
    }

    /// Never more than a period, whatever has been done to the wall clock.
    fn wait(&self, first_seal_ms: Option<u64>, now_ms: u64) -> Option<Duration> {
        let period_ms = self.period?.as_millis().max(1) as i128;
        let Some(first_seal_ms) = first_seal_ms else { return self.period };
        let slot_ms = i128::from(first_seal_ms) + self.offset.as_millis() as i128;
        let since_slot_ms = (i128::from(now_ms) - slot_ms).rem_euclid(period_ms);
        Some(Duration::from_millis((period_ms - since_slot_ms) as u64))
    }
}

pub(crate) fn unix_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sites_take_turns_and_none_waits_longer_than_a_period() {
        let wait_s = |site, first_seal_s: Option<u64>, now_s: u64| {
            let schedule = Schedule::new(Some(Duration::from_secs(70)), site, 7);
            schedule.wait(first_seal_s.map(|s| s * 1000), now_s * 1000).unwrap().as_secs()
        };
        assert_eq!([1, 2, 7].map(|site| wait_s(site, Some(500), 500)), [10, 20, 70]);
        assert_eq!([1, 2, 7].map(|site| wait_s(site, Some(500), 510)), [70, 10, 60]);
        assert_eq!(wait_s(1, None, 500), 70);
        assert!(wait_s(1, Some(9_000_000), 500) <= 70);
        assert_eq!(Schedule::new(None, 1, 7).wait(Some(0), 0), None);
    }
}
