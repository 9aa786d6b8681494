//! The log's clocks, which are a function of its blocks.
//!
//! A block carries its leader's date and uptime. The *date* is whatever a quorum's wall clocks say,
//! so it can be wrong and can go back. From the uptimes comes a *steady time*, which no step of a
//! wall clock moves. It drives every timeout, and it limits how far the date may stray.
//! `journal/wrong-dates.md` has the reasons.

use crate::{Block, Settings, Site};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::Validity;

/// How far a block's date may lie from that of a replica that votes for it.
pub const MAX_CLOCK_SKEW_MS: u64 = 10_000;
/// How far the log's date may lie from the expected date without the word of a person.
pub const MAX_DATE_STEP_MS: u64 = 86_400_000;

/// An RRSIG starts this long before it is made: the largest step, and an hour for slow validators.
const BACKDATE_MS: u64 = MAX_DATE_STEP_MS + 3_600_000;
/// The expected date is slewed towards the log's date by one part in this many of the steady time.
/// That absorbs the time for which all machines were switched off, which no uptime shows.
const EXPECTED_SLEW: u64 = 16;
/// The same for a signing time that is ahead of the date. It covers the error of a quartz.
const SIGNING_SLEW: u64 = 1024;
/// Uptimes may run fast by one part in this many, about as much as the leases allow for.
const UPTIME_ERROR: u64 = 64;
const MAX_SITES: usize = 10;

/// What the log knows of time, besides the date of its last block. Dates are in ms since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Clock {
    /// Only rises, at the pace of the sites' uptimes. Rule: every timeout of the ledger runs on it.
    pub steady_ms: u64,
    /// The date that uptime allows. It is zero until the first block.
    pub expected_ms: u64,
    /// The date that has surely been reached: the last on which the wall clocks and the uptimes
    /// agreed, carried on a little slower than f + 1 sites' uptimes, and never past the log's date.
    pub earliest_ms: u64,
    /// The date from which a signature's lifetime counts, and by which signatures are renewed. It
    /// is never before the log's date, and only an order takes it back.
    pub signing_ms: u64,
    /// The date to which the administrators' confirmations last moved the log, or zero.
    pub confirmed_ms: u64,
    /// By site, for those that have led.
    readings: [Option<Reading>; MAX_SITES],
}

/// What one site's last block said of its uptime.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct Reading {
    /// None if the next reading is not to be compared with this one.
    uptime_ms: Option<u64>,
    /// The steady time by this site's word alone.
    steady_ms: u64,
    /// The earliest date by this site's word alone. The steady time cannot carry that date on: it
    /// takes one outage in by several leaps, and the date may have been agreed between them.
    earliest_ms: u64,
}

/// Where a date lies, seen from the expected date.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DateRange {
    /// More than a day before. Only an order of the operators takes the log there.
    TooEarly,
    /// Within a day. The log follows a quorum's dates there.
    Plausible,
    /// More than a day after. A site votes for it only if its administrator has confirmed it.
    TooLate,
}

impl Clock {
    /// The clock of a cluster before its first block.
    pub(crate) fn starting_at(steady_ms: u64) -> Self {
        Self { steady_ms, ..Self::default() }
    }

    /// Judges the date of a block that is to come. The first block may have any.
    pub fn range_of(&self, date_ms: u64) -> DateRange {
        if self.expected_ms == 0 || date_ms.abs_diff(self.expected_ms) <= MAX_DATE_STEP_MS {
            DateRange::Plausible
        } else if date_ms < self.expected_ms {
            DateRange::TooEarly
        } else {
            DateRange::TooLate
        }
    }

    /// Whether the uptimes bear `date_ms` out. If not, the clocks have been stepped or all machines
    /// have been switched off, and the log cannot tell which.
    pub(crate) fn agrees_with(&self, date_ms: u64) -> bool {
        date_ms.abs_diff(self.expected_ms) <= MAX_CLOCK_SKEW_MS
    }

    /// Moves on to a finalized `block`, whose parent has the date `parent_ms`.
    pub(crate) fn advance(&mut self, block: &Block, parent_ms: u64, faults: usize) {
        let date_ms = block.time_ms;
        if self.expected_ms == 0 {
            self.set_date(date_ms);
        } else if self.range_of(date_ms) == DateRange::TooLate {
            self.steady_ms += date_ms - self.expected_ms;
            self.confirmed_ms = date_ms;
            self.set_date(date_ms);
        } else {
            self.read_uptime(block);
            let by_date = self.steady_ms + date_ms.saturating_sub(parent_ms);
            let steady_ms = self.reached(faults, |it| it.steady_ms).unwrap_or(by_date);
            // No true gap is as long, since voters would have refused the date.
            let elapsed_ms = steady_ms.saturating_sub(self.steady_ms).min(2 * MAX_DATE_STEP_MS);
            self.pass(elapsed_ms, date_ms);
            self.update_earliest(date_ms, faults);
        }
    }

    /// Takes `date_ms` for the true date, on the word of people.
    pub(crate) fn set_date(&mut self, date_ms: u64) {
        (self.expected_ms, self.earliest_ms, self.signing_ms) = (date_ms, date_ms, date_ms);
        // The date already includes any stop that the next uptimes would show.
        (1..=MAX_SITES as Site).for_each(|site| self.forget_uptime(site));
    }

    /// Rule: what a replaced replica said of its uptime is void, or an attacker who moves from site
    /// to site could collect f + 1 false readings.
    pub(crate) fn forget_uptime(&mut self, site: Site) {
        let Self { steady_ms, earliest_ms, .. } = *self;
        if let Some(Some(reading)) = self.reading_of(site) {
            *reading = Reading { uptime_ms: None, steady_ms, earliest_ms };
        }
    }

    /// That of a signature which is made in a block of `date_ms`. It covers the true date if
    /// either the wall clocks or the uptimes are right.
    pub(crate) fn validity(&self, date_ms: u64, settings: &Settings) -> Validity {
        let inception = validity_at(date_ms.min(self.expected_ms) / 1000, settings).inception;
        Validity { inception, ..validity_at(self.signing_ms / 1000, settings) }
    }

    fn reading_of(&mut self, site: Site) -> Option<&mut Option<Reading>> {
        self.readings.get_mut(usize::from(site).checked_sub(1)?)
    }

    /// Carries the leader's reading on by its uptime.
    fn read_uptime(&mut self, block: &Block) {
        let Self { mut steady_ms, mut earliest_ms, .. } = *self;
        let Some(reading) = self.reading_of(block.leader) else { return };
        if let Some(last @ Reading { uptime_ms: Some(before_ms), .. }) = *reading {
            // Across a reboot the difference is less than the time that has passed, and never more.
            let passed_ms = block.uptime_ms.saturating_sub(before_ms);
            let surely_passed_ms = passed_ms - passed_ms.div_ceil(UPTIME_ERROR);
            steady_ms = steady_ms.max(last.steady_ms.saturating_add(passed_ms));
            earliest_ms = earliest_ms.max(last.earliest_ms.saturating_add(surely_passed_ms));
        }
        *reading = Some(Reading { uptime_ms: Some(block.uptime_ms), steady_ms, earliest_ms });
    }

    /// The `time` that f + 1 sites have reached, if so many have led. One of them is honest, so f
    /// liars can neither hasten it nor hold it up.
    fn reached(&self, faults: usize, time: impl Fn(&Reading) -> u64) -> Option<u64> {
        let mut reached: Vec<u64> = self.readings.iter().flatten().map(time).collect();
        reached.sort_unstable();
        reached.into_iter().nth_back(faults)
    }

    fn update_earliest(&mut self, date_ms: u64, faults: usize) {
        for reading in self.readings.iter_mut().flatten() {
            reading.earliest_ms = reading.earliest_ms.min(date_ms);
        }
        let by_uptimes_ms = self.reached(faults, |it| it.earliest_ms).unwrap_or(0);
        let earliest_ms = match self.agrees_with(date_ms) {
            true => self.expected_ms,
            false => self.earliest_ms.max(by_uptimes_ms),
        };
        self.earliest_ms = earliest_ms.min(date_ms);
    }

    fn pass(&mut self, elapsed_ms: u64, date_ms: u64) {
        let before_ms = self.steady_ms;
        self.steady_ms += elapsed_ms;
        let slew_ms = |rate| self.steady_ms / rate - before_ms / rate;

        let (expected_ms, most_ms) = (self.expected_ms + elapsed_ms, slew_ms(EXPECTED_SLEW));
        self.expected_ms = date_ms.clamp(expected_ms - most_ms, expected_ms + most_ms);

        // Rule: a step back never shortens a signature's life. The signing time goes on without it.
        let latest_ms = date_ms.max(self.expected_ms);
        if date_ms < self.signing_ms {
            let running_ms = self.signing_ms + elapsed_ms - slew_ms(SIGNING_SLEW);
            self.signing_ms = self.signing_ms.max(running_ms.min(latest_ms + MAX_DATE_STEP_MS));
        }
        self.signing_ms = self.signing_ms.max(latest_ms);
    }
}

/// That of a signature made at the Unix time `now_s`.
pub(crate) fn validity_at(now_s: u64, settings: &Settings) -> Validity {
    Validity {
        inception: now_s.saturating_sub(BACKDATE_MS / 1000) as u32,
        expiration: (now_s + u64::from(settings.signature_lifetime_s)) as u32,
    }
}
