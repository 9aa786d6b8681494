//! What the readings of an outside clock prove about the uptime. There is no clock or socket here.
//!
//! The *offset* is the outside clock less the uptime, and a pause raises it. A reading bounds it from
//! above when it began, and from below when it ended.
//!
//! A step of the outside clock can hide any part of a pause. So once the offset has moved, its size says
//! nothing, and the readings confirm no lease that was asked for before.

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
/// The clocks agree while the offset moves by no more than this, beyond drift and the readings' own errors.
const TOLERANCE: Duration = Duration::from_millis(2);
/// However long the clock was not read, drift explains no more.
const MAX_DRIFT: Duration = Duration::from_millis(3);
/// A smaller leap is no lost time. A clock that is slewed makes many.
const MIN_LEAP: Duration = Duration::from_millis(100);
/// Nor is one that follows so many others within [`KEPT`]. Lost time holds a site's grants up, and a
/// clock that keeps leaping would end them for good.
const MAX_LEAPS: usize = 2;

/// The outside clock showed `time` at some moment between two uptimes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Reading {
    /// Read before the clock was asked.
    pub began: Duration,
    /// Since any fixed moment.
    pub time: Duration,
    /// Read after it had replied.
    pub ended: Duration,
    /// The clock advances in steps of this length, so `time` may be behind by as much.
    pub resolution: Duration,
}

impl Reading {
    fn length(&self) -> Duration {
        self.ended.saturating_sub(self.began)
    }
}

/// The bounds on the offset that follow from all readings since the clocks last parted, in nanoseconds.
#[derive(Clone, Copy)]
struct Agreement {
    /// When the first and the last of those readings ended.
    since: Duration,
    until: Duration,
    least_ns: i128,
    most_ns: i128,
}

impl Agreement {
    fn of(Reading { began, time, ended, resolution }: Reading) -> Self {
        let (least_ns, most_ns) = (ns(time) - ns(ended), ns(time + resolution) - ns(began));
        Self { since: ended, until: ended, least_ns, most_ns }
    }

    /// It goes on with `reading`, or begins anew.
    fn with(self, reading: Reading) -> Self {
        let (new, until) = (Self::of(reading), self.until.max(reading.ended));
        let drift_ns = ns(((until - self.until) / DRIFT_DIVISOR).min(MAX_DRIFT));
        let least_ns = new.least_ns.max(self.least_ns - drift_ns);
        let most_ns = new.most_ns.min(self.most_ns + drift_ns);
        match least_ns <= most_ns + ns(TOLERANCE) {
            true => Self { until, least_ns, most_ns, ..self },
            false => Self { since: until, until, ..new },
        }
    }
}

fn ns(time: Duration) -> i128 {
    time.as_nanos() as i128
}

/// Those of the last seconds.
#[derive(Default)]
pub struct Readings {
    /// In the order in which they ended.
    past: VecDeque<Reading>,
    /// The last to have begun.
    latest: Option<Reading>,
    agreement: Option<Agreement>,
    lost: Duration,
    /// When the last leaps were read, the earliest first.
    leapt_at: [Option<Duration>; MAX_LEAPS],
}

impl Readings {
    /// Adds one, and forgets those that are too old.
    pub fn note(&mut self, reading: Reading) {
        let agreement = self.agreement.map_or(Agreement::of(reading), |it| it.with(reading));
        if let Some(old) =
            self.agreement.replace(agreement).filter(|it| it.since != agreement.since)
        {
            let leap_ns = u64::try_from(agreement.least_ns - old.most_ns).unwrap_or(0);
            self.note_leap(Duration::from_nanos(leap_ns), agreement.since);
        }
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

    fn note_leap(&mut self, leap: Duration, now: Duration) {
        if leap < MIN_LEAP {
            return;
        }
        if self.leapt_at[0].replace(now).is_none_or(|at| at + KEPT < now) {
            self.lost = self.lost.saturating_add(leap);
        }
        self.leapt_at.rotate_left(1);
    }

    /// The sum of the leaps by which the outside clock has gained, as in a pause or a step forward.
    /// Those of a clock that keeps leaping are left out.
    pub fn lost(&self) -> Duration {
        self.lost
    }

    /// The uptime up to which queries have had a reading.
    pub fn read_until(&self) -> Duration {
        self.latest.map(|it| it.began).unwrap_or_default()
    }

    /// The most by which the clocks may have parted between the uptime `since` and the latest reading.
    pub fn parted_since(&self, since: Duration) -> Option<Duration> {
        self.parted(Duration::ZERO, since)
    }

    /// The same by the readings that ended at `earliest` or later.
    fn parted(&self, earliest: Duration, since: Duration) -> Option<Duration> {
        let (latest, before) = (self.latest?, self.past.partition_point(|it| it.ended <= since));
        let drift = |it: &Reading| (since - it.ended) / DRIFT_DIVISOR;
        let tried = self.past.range(before.saturating_sub(TRIED)..before);
        let first =
            tried.filter(|it| it.ended >= earliest).min_by_key(|it| it.length() + drift(it))?;
        let shown = (latest.time + first.ended).abs_diff(first.time + latest.began);
        Some(shown + latest.resolution + drift(first))
    }

    /// The last arrival that a lease covers, if it was asked for at `since` or later and lasts `until` then.
    /// That holds only for arrivals up to [`Self::read_until`].
    pub fn shorten(&self, since: Duration, until: Duration) -> Duration {
        let parted = self.agreement.and_then(|it| self.parted(it.since, since));
        let Some(parted) = parted else { return Duration::ZERO };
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
            let (time, resolution) = (time + Duration::from_secs(9), Duration::ZERO);
            all.note(Reading { began, time, ended, resolution });
        }
        all.shorten(100 * MS, 260 * MS).as_millis()
    }

    #[test]
    fn a_lease_loses_what_the_clocks_part_and_the_time_that_readings_take() {
        let before = [100, 1_100, 100];
        assert_eq!(left_ms(&[before, [200, 1_200, 200]]), 260);
        assert_eq!(left_ms(&[before, [200, 1_203, 200]]), 257);
        assert_eq!(left_ms(&[before, [200, 1_197, 200]]), 257);
        assert_eq!(left_ms(&[[96, 1_097, 100], [200, 1_202, 209]]), 255);
    }

    /// A pause of any length, less a step back, may show as any of these.
    #[test]
    fn a_lease_ends_for_good_once_the_clocks_part_by_a_few_milliseconds() {
        let before = [100, 1_100, 100];
        for time in [1_205, 1_195, 1_230, 1_170, 1_250, 1_150, 5_200] {
            assert_eq!(left_ms(&[before, [200, time, 200]]), 0, "{time}");
            assert_eq!(left_ms(&[before, [200, time, 200], [210, 1_210, 210]]), 0, "{time}");
        }
    }

    #[test]
    fn a_lease_that_is_asked_for_after_a_step_is_whole() {
        assert_eq!(left_ms(&[[99, 500, 99], [100, 1_100, 100], [200, 1_200, 200]]), 260);
        assert_eq!(left_ms(&[[90, 500, 90], [98, 1_100, 100], [200, 1_200, 200]]), 260);
    }

    /// chrony slews by up to a twelfth. Here that just cancels a pause of 12 ms at the end.
    #[test]
    fn a_slewed_clock_confirms_no_lease_however_often_it_is_read() {
        let slewed = |ms: u32| [100 + ms, 1_100 + ms - ms / 12, 100 + ms];
        let readings = (0..144).map(slewed).chain([[244, 1_244, 244]]);
        assert_eq!(left_ms(&Vec::from_iter(readings)), 0);
        let drifting = |ms: u32| [100 + ms, 1_100 + ms - ms / 100, 100 + ms];
        assert_eq!(left_ms(&Vec::from_iter((0..144).map(drifting))), 259);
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
    fn a_pause_is_lost_time_and_a_step_back_gives_none_back() {
        let mut all = Readings::default();
        let lost_ms =
            [[100, 1_100], [200, 1_201], [300, 6_301], [400, 400], [500, 2_500]].map(|it| {
                let [began, time] = it.map(|ms| ms * MS);
                all.note(Reading { began, time, ended: began, resolution: Duration::ZERO });
                all.lost().as_millis()
            });
        assert_eq!(lost_ms, [0, 0, 5_000, 5_000, 7_000]);
    }

    /// Bug 2116. Two servers take turns, or one gains at each reading.
    #[test]
    fn a_clock_that_keeps_leaping_loses_no_more_time_until_it_has_been_steady() {
        let erratic: [fn(u32) -> u32; 2] = [|turn| 2_000 * (turn % 2), |turn| 2_000 * turn];
        for offset_ms in erratic {
            let mut all = Readings::default();
            let mut lost_ms = |turn: u32, offset_ms: u32| {
                let (began, resolution) = (100 * turn * MS, Duration::ZERO);
                all.note(Reading { began, time: began + offset_ms * MS, ended: began, resolution });
                all.lost().as_millis()
            };
            assert_eq!((0..=300).map(|turn| lost_ms(turn, offset_ms(turn))).max(), Some(4_000));
            assert_eq!((301..500).map(|turn| lost_ms(turn, offset_ms(300))).max(), Some(4_000));
            assert_eq!(lost_ms(500, offset_ms(300) + 5_000), 9_000);
        }
    }

    #[test]
    fn a_clock_that_stands_still_confirms_no_lease() {
        assert_eq!(left_ms(&[[100, 1_100, 100], [170, 1_100, 170]]), 0);
    }
}
