//! When recoveries are due: once a period, each site in a slot of its own, from the first seal on.

use septet_ledger::Site;
use std::time::Duration;

/// One site's slot.
pub struct Schedule {
    period: Option<Duration>,
    /// Counted from the first seal.
    offset: Duration,
}

impl Schedule {
    /// For `site`, of so many `sites`. Without a `period` no turn ever comes.
    pub fn new(period: Option<Duration>, site: Site, sites: usize) -> Self {
        let offset = period.unwrap_or_default() * u32::from(site) / sites as u32;
        Self { period, offset }
    }

    /// The time until the next turn, given two Unix times. It is never more than a period, whatever
    /// has been done to the date, and whether or not a replica has reported the first seal.
    pub fn next_turn(&self, first_seal_ms: Option<u64>, now_ms: u64) -> Option<Duration> {
        let period_ms = self.period?.as_millis().max(1) as i128;
        let Some(first_seal_ms) = first_seal_ms else { return self.period };
        let slot_ms = i128::from(first_seal_ms) + self.offset.as_millis() as i128;
        let since_slot_ms = (i128::from(now_ms) - slot_ms).rem_euclid(period_ms);
        Some(Duration::from_millis((period_ms - since_slot_ms) as u64))
    }

    /// The time from the first seal to the first turn, if one was due in `pending` anyway.
    ///
    /// Rule: that turn is not put off. Sites that were started together would then take it together,
    /// so each that cannot wait for its slot takes the same share of the time that is left.
    pub fn first_turn(&self, pending: Duration) -> Duration {
        match self.period {
            Some(period) if pending < self.offset => {
                pending.mul_f64(self.offset.div_duration_f64(period))
            }
            _ => self.offset,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_long_first_signing_no_two_turns_begin_together_and_none_is_put_off() {
        let first_turn_s = |site| {
            let schedule = Schedule::new(Some(Duration::from_secs(700)), site, 7);
            schedule.first_turn(Duration::from_secs(210)).as_secs_f64().round() as u64
        };
        assert_eq!([1, 2, 3, 4, 5, 6, 7].map(first_turn_s), [100, 200, 90, 120, 150, 180, 210]);
    }

    #[test]
    fn sites_take_turns_and_none_waits_longer_than_a_period() {
        let wait_s = |site, first_seal_s: Option<u64>, now_s: u64| {
            let schedule = Schedule::new(Some(Duration::from_secs(70)), site, 7);
            schedule.next_turn(first_seal_s.map(|s| s * 1000), now_s * 1000).unwrap().as_secs()
        };
        assert_eq!([1, 2, 7].map(|site| wait_s(site, Some(500), 500)), [10, 20, 70]);
        assert_eq!([1, 2, 7].map(|site| wait_s(site, Some(500), 510)), [70, 10, 60]);
        assert_eq!(wait_s(1, None, 500), 70);
        assert!(wait_s(1, Some(9_000_000), 500) <= 70);
        assert_eq!(Schedule::new(None, 1, 7).next_turn(Some(0), 0), None);
    }
}
