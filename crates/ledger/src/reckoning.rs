//! The date by dead reckoning: where the wall clocks would be if they had never jumped.
//!
//! A step of the clocks and a power cut both show as a jump of the log's date against the uptimes,
//! and the log cannot tell them apart. So it keeps both dates, and follows only the smooth part of
//! the wall clocks' movement. `journal/bug-26-valid-update-refused.md` has the reasons.

use crate::MAX_CLOCK_SKEW_MS;
use borsh::{BorshDeserialize, BorshSerialize};

/// A move of the date against the uptimes is a jump if it is larger than this. Two leaders' dates
/// may differ by twice the skew, and the steady time trails by a few blocks.
const MAX_JITTER_MS: u64 = 3 * MAX_CLOCK_SKEW_MS;
/// A jump forward is taken for a power cut once the wall clocks have kept to it for this long.
const PROBATION_MS: u64 = 7 * 86_400_000;
/// Uptimes may run fast by one part in this many, about as much as the leases allow for.
const UPTIME_ERROR: u64 = 64;
/// The reckoned date makes up for lost time by one part in this many of the steady time.
const CATCH_UP: u64 = 16;

/// What the uptimes say of the date. Rule: neither date here goes back, except on the word of people.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Reckoning {
    /// The log's date without its jumps. Nothing that has expired by it is executed.
    pub date_ms: u64,
    /// The date that has surely been reached: the last that people gave, carried on a little slower
    /// than the uptimes. No wall clock moves it, and only what has expired by it is refused for that.
    pub earliest_ms: u64,
    /// How far the log's date has jumped ahead of the reckoned one. It is zero while they agree.
    pub lead_ms: i64,
    /// The steady time of the last jump.
    jumped_at_ms: u64,
}

impl Reckoning {
    /// For a block whose date is true, to within the skew that voters allow.
    pub(crate) fn at(date_ms: u64) -> Self {
        Self { date_ms, earliest_ms: date_ms.saturating_sub(MAX_CLOCK_SKEW_MS), ..Self::default() }
    }

    /// The time that has surely passed between two readings of an uptime.
    pub(crate) fn passed_ms([before_ms, now_ms]: [u64; 2]) -> u64 {
        let surely = |ms| ms - ms / UPTIME_ERROR;
        u64::saturating_sub(surely(now_ms), surely(before_ms))
    }

    /// Moves on to a block of `log_ms`, with which the steady time went from `before_ms` to `now_ms`.
    /// By their own uptimes, f + 1 sites have `reached_ms`, unless so many have not led yet.
    ///
    /// Rule: the steady time alone never pushes the reckoned date on. It may be taking in time late
    /// that the wall clocks have already shown, and hostile leaders can choose that moment.
    pub(crate) fn advance(
        &mut self,
        [before_ms, now_ms]: [u64; 2],
        reached_ms: Option<u64>,
        log_ms: u64,
    ) {
        let passed_ms = Self::passed_ms([before_ms, now_ms]);
        self.earliest_ms += passed_ms;

        let least_ms = self.date_ms.max(reached_ms.unwrap_or(self.date_ms + passed_ms));
        let catch_up_ms = now_ms / CATCH_UP - before_ms / CATCH_UP;
        let most_ms = least_ms.max(self.date_ms + passed_ms) + catch_up_ms;
        let lead_ms = log_ms as i64 - least_ms as i64;
        if lead_ms.unsigned_abs() <= MAX_JITTER_MS {
            self.lead_ms = 0;
        } else if lead_ms.abs_diff(self.lead_ms) > MAX_JITTER_MS {
            (self.lead_ms, self.jumped_at_ms) = (lead_ms, now_ms);
        }
        self.date_ms = log_ms.saturating_add_signed(-self.lead_ms).clamp(least_ms, most_ms);
        if self.lead_ms > 0 && self.jumped_at_ms + PROBATION_MS <= now_ms {
            (self.date_ms, self.lead_ms) = (self.date_ms.max(log_ms), 0);
        }
    }
}
