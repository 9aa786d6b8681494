//! The date by dead reckoning: where the wall clocks would be if they had never been stepped.
//!
//! A step forward and a power cut both show as a jump of the log's date. They differ in that machines
//! run through a step. So each site keeps an *own date*: that of its blocks, without the steps which
//! its uptime has shown. A jump counts as time that has passed, but for as much as the own dates of
//! f + 1 sites fall short of it. `journal/bug-27-expired-takes-effect.md` has the reasons.

use crate::{MAX_CLOCK_SKEW_MS, Site, clock::MAX_SITES};
use borsh::{BorshDeserialize, BorshSerialize};

/// A move of the date against the uptimes is a jump if it is larger than this. Two leaders' dates
/// may differ by twice the skew, and the steady time trails by a few blocks.
pub(crate) const MAX_JITTER_MS: u64 = 3 * MAX_CLOCK_SKEW_MS;
/// A jump forward is beyond doubt once the wall clocks have kept to it for this long.
const PROBATION_MS: u64 = 7 * 86_400_000;
/// Uptimes may run fast or slow by one part in this many, about as much as the leases allow for.
const UPTIME_ERROR: u64 = 64;
/// The reckoned date makes up for lost time by one part in this many of the steady time.
const CATCH_UP: u64 = 16;

/// What the uptimes say of the date. Rule: neither date here goes back, except on the word of people.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Reckoning {
    /// The log's date without its steps. Nothing that has expired by it is executed.
    pub date_ms: u64,
    /// The date that has surely been reached: the last that people gave, carried on a little slower
    /// than the uptimes. No wall clock moves it, and no signature starts after it.
    pub earliest_ms: u64,
    /// How far steps have put the log's date ahead of the reckoned one. It is zero while they agree.
    pub lead_ms: i64,
    /// The part of the reckoned date that came from power cuts which are still on probation.
    unproven_ms: u64,
    /// The steady time of the last jump.
    jumped_at_ms: u64,
    /// The date of the last block.
    last_ms: u64,
    inquiry: Option<JumpCheck>,
}

/// Finds out how much of a jump of the log's date is time that has passed. It ends when f + 1 sites
/// have refuted all that is beyond what n - f bear out.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct JumpCheck {
    /// The latest date of a block, or of f + 1 witnesses, that was not refuted by the last jump. It is
    /// carried on through any step back.
    peak_ms: u64,
    /// As much of it as was taken for a step before.
    step_ms: u64,
    /// How far each site's own date fell short of the peak, if it has led since the last jump.
    shortfalls_ms: [Option<u64>; MAX_SITES],
    /// The shortfall that f + 1 sites have shown, and so an honest one.
    refuted_ms: u64,
}

/// What one block tells of the date.
pub(crate) struct Evidence {
    pub leader: Site,
    /// Its date.
    pub log_ms: u64,
    /// Its leader's own date by its uptime alone, at the earliest and at the latest, if that machine
    /// has run since it last led.
    pub carried_ms: Option<[u64; 2]>,
    /// What f + 1 sites have reached by their own uptimes, if so many have led.
    pub reached_ms: Option<u64>,
    /// The own date that f + 1 sites have reached.
    pub own_ms: Option<u64>,
    /// The steady time before it, and after it.
    pub steady_ms: [u64; 2],
}

impl Reckoning {
    /// For a block whose date is true, to within the skew that voters allow.
    pub(crate) fn at(date_ms: u64) -> Self {
        let earliest_ms = date_ms.saturating_sub(MAX_CLOCK_SKEW_MS);
        Self { date_ms, earliest_ms, last_ms: date_ms, ..Self::default() }
    }

    /// The time that has surely passed between two readings of an uptime.
    pub(crate) fn passed_ms([before_ms, now_ms]: [u64; 2]) -> u64 {
        let surely = |ms| ms - ms / UPTIME_ERROR;
        u64::saturating_sub(surely(now_ms), surely(before_ms))
    }

    /// The date that the slowest uptime shows, when another has carried `from_ms` on to `date_ms`.
    pub(crate) fn by_slowest_uptime([from_ms, date_ms]: [u64; 2]) -> u64 {
        date_ms - date_ms.saturating_sub(from_ms) / (UPTIME_ERROR / 2)
    }

    /// The earliest and the latest that it can be, when an uptime has gone on by `elapsed_ms` since
    /// `date_ms`.
    pub(crate) fn carry(date_ms: u64, elapsed_ms: u64) -> [u64; 2] {
        let error_ms = elapsed_ms / (UPTIME_ERROR - 1) + MAX_JITTER_MS;
        [Self::passed_ms([0, elapsed_ms]), elapsed_ms.saturating_add(error_ms)]
            .map(|ms| date_ms.saturating_add(ms))
    }

    /// How much of `date_ms` a leader bears out. One that has rebooted cannot know what it missed,
    /// and so takes the whole of an open jump for its own date.
    pub(crate) fn borne_out_ms(&self, date_ms: u64, carried_ms: Option<[u64; 2]>) -> u64 {
        match carried_ms {
            // However long a stall is, a step that was refuted before it stays so.
            Some([earliest_ms, latest_ms]) if latest_ms < date_ms || self.lead_ms > 0 => {
                earliest_ms
            }
            Some([earliest_ms, _]) => earliest_ms.max(date_ms),
            None => date_ms.max(self.inquiry.map_or(0, |it| it.peak_ms)),
        }
    }

    /// The most that a site's own date can be after a block of `log_ms`, unless that is in question.
    pub(crate) fn most_own_ms(&self, log_ms: u64) -> Option<u64> {
        let unstepped_ms = log_ms.saturating_add_signed(-self.lead_ms);
        self.inquiry.is_none().then_some(self.date_ms.max(unstepped_ms))
    }

    /// The reckoned date, or as much of a jump as f + 1 sites have not refuted yet.
    pub(crate) fn presumed_ms(&self) -> u64 {
        self.date_ms.max(self.inquiry.map_or(0, |it| it.peak_ms - it.refuted_ms))
    }

    /// The date of the last block.
    pub(crate) fn last_ms(&self) -> u64 {
        self.last_ms
    }

    /// The date by which the last block judged expiry.
    pub(crate) fn latest_ms(&self) -> u64 {
        self.presumed_ms().max(self.last_ms)
    }

    /// Presumes `peak_ms`, and asks all sites anew.
    pub(crate) fn presume(&mut self, peak_ms: u64) {
        self.inquiry = Some(JumpCheck { peak_ms, step_ms: self.step_ms(), ..JumpCheck::default() });
    }

    /// The step forward that was refuted, and that an inquiry may have brought up again.
    fn step_ms(&self) -> u64 {
        let again_ms = self.inquiry.map_or(0, |it| it.step_ms.saturating_sub(it.refuted_ms));
        (self.lead_ms.max(0) as u64).max(again_ms.min(self.latest_ms() - self.last_ms))
    }

    /// Whether a jump is in question, so that every site's uptime may be needed.
    pub fn is_inquiring(&self) -> bool {
        self.inquiry.is_some()
    }

    /// Whether a jump that is still in question holds up the updates of a block of `log_ms`.
    pub fn awaits_uptimes(&self, log_ms: u64) -> bool {
        self.presumed_ms() > self.date_ms.max(log_ms + MAX_JITTER_MS)
    }

    /// As [`Self::presumed_ms`], but a step that was refuted stays out of it. One leader that feigns a
    /// reboot brings that step into the presumed date again.
    pub(crate) fn counted_ms(&self) -> u64 {
        self.date_ms.max(self.presumed_ms().saturating_sub(self.step_ms()))
    }

    /// The reckoned date without the last week's power cuts, from which the clocks may have come
    /// back ahead. Whatever no order could undo goes by this one: the start of a key, and a floor.
    pub(crate) fn settled_ms(&self) -> u64 {
        self.date_ms - self.unproven_ms
    }

    /// Moves on to a block. Tells whether that has a jump believed, or a part of one.
    ///
    /// Rule: the steady time alone never pushes the reckoned date on. It may be taking in time late
    /// that the wall clocks have already shown, and hostile leaders can choose that moment.
    pub(crate) fn advance(&mut self, evidence: &Evidence, faults: usize) -> bool {
        let Evidence { log_ms, reached_ms, steady_ms: [before_ms, now_ms], .. } = *evidence;
        let passed_ms = Self::passed_ms([before_ms, now_ms]);
        self.earliest_ms += passed_ms;

        let mut least_ms = self.date_ms.max(reached_ms.unwrap_or(self.date_ms + passed_ms));
        let catch_up_ms = now_ms / CATCH_UP - before_ms / CATCH_UP;
        let most_ms = least_ms.max(self.date_ms + passed_ms) + catch_up_ms;
        // A power cut that ends a step forward may leave the date less far ahead than it was.
        let ahead_ms = log_ms as i64 - least_ms as i64;
        let has_jumped = ahead_ms.abs_diff(self.lead_ms) > MAX_JITTER_MS
            && ahead_ms > self.lead_ms.min(MAX_JITTER_MS as i64);
        let cut_ms = self.inquire(evidence, has_jumped, least_ms, faults);
        if let Some(cut_ms) = cut_ms.filter(|ms| *ms > MAX_JITTER_MS) {
            (self.unproven_ms, self.jumped_at_ms) = (self.unproven_ms + cut_ms, now_ms);
        }
        least_ms += cut_ms.unwrap_or(0);

        // A stall looks like a jump until the uptimes are in. Measuring the lead anew for each would
        // let two leaders gain the skew each time.
        let lead_ms = log_ms as i64 - least_ms as i64;
        let is_open = self.inquiry.is_some() && lead_ms > self.lead_ms;
        if lead_ms.unsigned_abs() <= MAX_JITTER_MS {
            self.lead_ms = 0;
        } else if lead_ms.abs_diff(self.lead_ms) > MAX_JITTER_MS && !is_open {
            (self.lead_ms, self.jumped_at_ms) = (lead_ms, now_ms);
        }
        let is_smooth = lead_ms.abs_diff(self.lead_ms) <= MAX_JITTER_MS;
        let smooth_ms = if is_smooth { log_ms.saturating_add_signed(-self.lead_ms) } else { 0 };
        self.date_ms = smooth_ms.min(most_ms).max(least_ms);
        if self.lead_ms >= 0 && is_smooth && self.jumped_at_ms + PROBATION_MS <= now_ms {
            self.date_ms += self.lead_ms as u64;
            (self.lead_ms, self.unproven_ms) = (0, 0);
        }
        cut_ms.is_some()
    }

    /// Hears the leader. If that ends the inquiry and a jump is believed, it gives how much time has
    /// passed beyond `least_ms`.
    fn inquire(
        &mut self,
        evidence: &Evidence,
        has_jumped: bool,
        least_ms: u64,
        faults: usize,
    ) -> Option<u64> {
        let Evidence { leader, log_ms, carried_ms, own_ms, steady_ms, .. } = *evidence;
        // Rule: when the date jumps either way, no earlier word stands. A stall may hide in the jump,
        // and a power cut may have made the date true that now goes back.
        let has_moved = log_ms.abs_diff(self.last_ms) > MAX_JITTER_MS;
        let would_fall = self.latest_ms() > log_ms.max(self.date_ms) + MAX_JITTER_MS;
        if has_moved && (would_fall || self.inquiry.is_some()) {
            self.presume(self.latest_ms());
        }
        self.last_ms = log_ms;
        // A power cut that ends a step forward need not show as a jump.
        if has_jumped || (self.lead_ms > 0 && carried_ms.is_none()) {
            self.inquiry.get_or_insert_default();
        }
        let mut inquiry = self.inquiry?;
        // Nor does a word against a date that the leader's reboot may have made true since.
        if carried_ms.is_none() {
            let is_against = |ms: &mut u64| inquiry.peak_ms - *ms + MAX_JITTER_MS < log_ms;
            inquiry.shortfalls_ms.iter_mut().for_each(|it| _ = it.take_if(is_against));
        }
        // Two liars can keep it open for as long as an honest site does not lead. A leap of the
        // steady time is left out, since it may be the very stall that the peak has shown.
        let passed_ms = Self::passed_ms(steady_ms);
        if log_ms + MAX_JITTER_MS < inquiry.peak_ms && passed_ms <= MAX_JITTER_MS {
            // A short leap counts only as far as the own dates bear it out. They count no stall twice.
            let most_ms = own_ms.unwrap_or(u64::MAX).saturating_add(MAX_CLOCK_SKEW_MS);
            // None of them covers the time between the two blocks of a step.
            let unseen_ms = if has_moved { MAX_CLOCK_SKEW_MS } else { 0 };
            inquiry.peak_ms +=
                passed_ms.min(most_ms.saturating_sub(inquiry.peak_ms).max(unseen_ms));
        }
        inquiry.peak_ms = inquiry.peak_ms.max(log_ms);
        let shortfall_ms =
            inquiry.peak_ms.saturating_sub(self.borne_out_ms(inquiry.peak_ms, carried_ms));
        *inquiry.shortfalls_ms.get_mut(usize::from(leader).checked_sub(1)?)? = Some(shortfall_ms);

        let mut heard = Vec::from_iter(inquiry.shortfalls_ms.into_iter().flatten());
        heard.sort_unstable();
        inquiry.refuted_ms = heard.iter().nth_back(faults).copied().unwrap_or(0);
        self.inquiry = Some(inquiry);
        let doubted_ms = *heard.get(2 * faults)?;
        let believed_ms = least_ms.max(inquiry.peak_ms - doubted_ms);
        self.inquiry.take_if(|it| it.peak_ms - it.refuted_ms <= believed_ms + MAX_JITTER_MS)?;
        // Of a step, leaders could otherwise have the skew believed each time.
        Some(believed_ms - least_ms).filter(|cut_ms| doubted_ms == 0 || *cut_ms > MAX_JITTER_MS)
    }
}
