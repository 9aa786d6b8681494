//! What the readings of an outside clock prove about the uptime. There is no clock or socket here.
//!
//! The *offset* is the outside clock less the uptime, and a pause raises it. A reading bounds it from
//! above when it began, and from below when it ended.

use std::collections::VecDeque;
use std::time::Duration;

/// Longer than any lease lasts from its ask.
const KEPT: Duration = Duration::from_secs(10);
/// Of readings that end within this time, only the quickest is kept for later.
const SLOT: Duration = Duration::from_millis(1);
/// So many readings before an ask are tried, since one may have been held up.
const TRIED: usize = 8;
/// Two clocks that each run within 1% part by at most this fraction.
const DRIFT_DIVISOR: u32 = 50;

/// The outside clock showed `time` at some moment between two uptimes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Reading {
    /// Read before the clock was asked.
    pub began: Duration,
    /// Since any fixed moment.
    pub time: Duration,
    /// Read after it had replied.
    pub ended: Duration,
}

impl Reading {
    fn length(&self) -> Duration {
        self.ended.saturating_sub(self.began)
    }
}

/// Those of the last seconds.
#[derive(Default)]
pub struct Readings {
    /// In the order in which they ended.
    past: VecDeque<Reading>,
    /// The last to have begun.
    latest: Option<Reading>,
}

impl Readings {
    /// Adds one, and forgets those that are too old.
    pub fn note(&mut self, reading: Reading) {
        if self.latest.is_none_or(|it| it.began <= reading.began) {
            self.latest = Some(reading);
        }
        let slot = |it: &Reading| it.ended.as_nanos() / SLOT.as_nanos();
        match self.past.back_mut() {
            Some(last) if reading.ended < last.ended => {}
            Some(last) if slot(last) == slot(&reading) => {
                *last = std::cmp::min_by_key(*last, reading, Reading::length);
            }
            _ => self.past.push_back(reading),
        }
        while self.past.pop_front_if(|it| it.ended + KEPT < reading.ended).is_some() {}
    }

    /// The uptime up to which queries have had a reading.
    pub fn read_until(&self) -> Duration {
        self.latest.map(|it| it.began).unwrap_or_default()
    }

    /// The most by which the clocks may have parted between the uptime `since` and the latest reading.
    pub fn parted_since(&self, since: Duration) -> Option<Duration> {
        let (latest, before) = (self.latest?, self.past.partition_point(|it| it.ended <= since));
        let drift = |it: &Reading| (since - it.ended) / DRIFT_DIVISOR;
        let tried = self.past.range(before.saturating_sub(TRIED)..before);
        let first = tried.min_by_key(|it| it.length() + drift(it))?;
        Some((latest.time + first.ended).abs_diff(first.time + latest.began) + drift(first))
    }

    /// The last arrival that a lease covers, if it was asked for at `since` or later and lasts `until` then.
    /// That holds only for arrivals up to [`Self::read_until`].
    pub fn shorten(&self, since: Duration, until: Duration) -> Duration {
        let Some(parted) = self.parted_since(since) else { return Duration::ZERO };
        let until = until.saturating_sub(parted);
        // From such an arrival to a later reading, drift could hide part of a pause.
        until.saturating_sub(self.read_until().saturating_sub(until) / DRIFT_DIVISOR)
    }

    /// The middle one of the last few, unless they are over a second old.
    pub fn round_trip(&self, now: Duration) -> Option<Duration> {
        let is_recent = |it: &&Reading| it.ended + Duration::from_secs(1) >= now;
        let recent = self.past.iter().rev().take(TRIED).filter(is_recent);
        let mut lengths = Vec::from_iter(recent.map(Reading::length));
        lengths.sort_unstable();
        lengths.get(lengths.len() / 2).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// What is left of a lease from 100 to 260 ms, after readings that each began, showed and ended so.
    fn left_ms(readings: &[[u32; 3]]) -> u128 {
        let mut all = Readings::default();
        for [began, time, ended] in readings.iter().map(|it| it.map(|ms| ms * MS)) {
            all.note(Reading { began, time: time + Duration::from_secs(9), ended });
        }
        all.shorten(100 * MS, 260 * MS).as_millis()
    }

    #[test]
    fn a_lease_loses_a_pause_a_step_either_way_and_the_time_that_readings_take() {
        let before = [100, 1_100, 100];
        assert_eq!(left_ms(&[before, [200, 1_200, 200]]), 260);
        assert_eq!(left_ms(&[before, [200, 1_230, 200]]), 230);
        assert_eq!(left_ms(&[before, [200, 1_170, 200]]), 230);
        assert_eq!(left_ms(&[before, [200, 5_200, 200]]), 0);
        assert_eq!(left_ms(&[[96, 1_097, 100], [200, 1_202, 209]]), 255);
    }

    #[test]
    fn only_a_reading_that_ended_before_the_ask_counts_and_an_old_one_counts_less() {
        assert_eq!(left_ms(&[[99, 1_100, 101], [200, 1_200, 200]]), 0);
        assert_eq!(left_ms(&[[0, 1_000, 0], [200, 1_200, 200]]), 258);
        let held_up = [50, 1_050, 100];
        assert_eq!(left_ms(&[[0, 1_000, 0], held_up, [200, 1_200, 200]]), 258);
    }

    #[test]
    fn a_reply_from_before_a_pause_that_is_read_after_it_hides_nothing() {
        let late = [150, 1_150, 205];
        assert_eq!(left_ms(&[[100, 1_100, 100], [200, 1_700, 201], late]), 0);
    }

    #[test]
    fn a_clock_that_stands_still_shortens_a_lease() {
        assert_eq!(left_ms(&[[100, 1_100, 100], [170, 1_100, 170]]), 190);
    }
}
