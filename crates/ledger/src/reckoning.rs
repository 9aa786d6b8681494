//! The date by dead reckoning: where the wall clocks would be if they had never been stepped.
//!
//! A step forward and a power cut both show as a jump of the log's date. They differ in that machines
//! run through a step. So a jump counts as time that has passed, unless the uptimes of f + 1 sites
//! refute it. `journal/bug-27-expired-takes-effect.md` has the reasons.

use crate::{MAX_CLOCK_SKEW_MS, Site};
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
    inquiry: Option<Inquiry>,
}

/// Finds out whether the log's date has jumped because time has passed. It ends when n - f sites have
/// led, and either f + 1 have refuted that, or so many no longer can.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Inquiry {
    /// The latest date of a block since it began, carried on through any step back.
    peak_ms: u64,
    /// That of the last block.
    last_ms: u64,
    /// The sites that have led since the last jump, one bit for each.
    heard: u16,
    /// Those of them whose uptimes refute the jump.
    refuters: u16,
    /// Those that have rebooted. They cannot know what they missed, whatever they say later.
    rebooted: u16,
    /// The sites whose uptimes bore out the date of their last block, even before the last jump.
    agreed: u16,
    is_refuted: bool,
}

/// What one block tells of the date.
pub(crate) struct Evidence {
    pub leader: Site,
    /// Its date.
    pub log_ms: u64,
    /// The latest date that its leader's uptime allows, if that machine has run since it last led:
    /// counted from that site's reading, and from the date of its block then.
    pub latest_ms: Option<[u64; 2]>,
    /// What f + 1 sites have reached by their own uptimes, if so many have led.
    pub reached_ms: Option<u64>,
    /// The steady time before it, and after it.
    pub steady_ms: [u64; 2],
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

    /// The latest that it can be, when an uptime has gone on by `elapsed_ms` since `date_ms`.
    pub(crate) fn latest_after(date_ms: u64, elapsed_ms: u64) -> u64 {
        let error_ms = elapsed_ms / (UPTIME_ERROR - 1) + MAX_JITTER_MS;
        date_ms.saturating_add(elapsed_ms).saturating_add(error_ms)
    }

    /// The reckoned date, or that of a jump which f + 1 sites have not refuted yet.
    pub(crate) fn presumed_ms(&self) -> u64 {
        let open = self.inquiry.filter(|it| !it.is_refuted);
        self.date_ms.max(open.map_or(0, |it| it.peak_ms))
    }

    /// Whether a jump that is still in question holds up the updates of a block of `log_ms`.
    pub(crate) fn awaits_uptimes(&self, log_ms: u64) -> bool {
        self.presumed_ms() > self.date_ms.max(log_ms + MAX_JITTER_MS)
    }

    /// As [`Self::presumed_ms`], but a step that was refuted stays out of it. One leader that feigns a
    /// reboot brings that step into the presumed date again.
    pub(crate) fn counted_ms(&self) -> u64 {
        self.date_ms.max(self.presumed_ms().saturating_add_signed(-self.lead_ms.max(0)))
    }

    /// The reckoned date without the last week's power cuts, from which the clocks may have come
    /// back ahead. Whatever no order could undo goes by this one: the start of a key, and a floor.
    pub(crate) fn settled_ms(&self) -> u64 {
        self.date_ms - self.unproven_ms
    }

    /// Moves on to a block. If that has a jump believed, it gives the sites that have led since
    /// without refuting it.
    ///
    /// Rule: the steady time alone never pushes the reckoned date on. It may be taking in time late
    /// that the wall clocks have already shown, and hostile leaders can choose that moment.
    pub(crate) fn advance(&mut self, evidence: &Evidence, faults: usize) -> u16 {
        let Evidence { log_ms, reached_ms, steady_ms: [before_ms, now_ms], .. } = *evidence;
        let passed_ms = Self::passed_ms([before_ms, now_ms]);
        self.earliest_ms += passed_ms;

        let mut least_ms = self.date_ms.max(reached_ms.unwrap_or(self.date_ms + passed_ms));
        let catch_up_ms = now_ms / CATCH_UP - before_ms / CATCH_UP;
        let most_ms = least_ms.max(self.date_ms + passed_ms) + catch_up_ms;
        let has_jumped = log_ms as i64 - least_ms as i64 > self.lead_ms + MAX_JITTER_MS as i64;
        let believers = self.inquire(evidence, has_jumped, faults).map_or(0, |believed| {
            let cut_ms = believed.peak_ms.saturating_sub(least_ms);
            if cut_ms > MAX_JITTER_MS {
                (self.unproven_ms, self.jumped_at_ms) = (self.unproven_ms + cut_ms, now_ms);
            }
            least_ms += cut_ms;
            believed.heard & !believed.refuters
        });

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
        believers
    }

    /// Hears the leader. Gives the inquiry if it has ended, and the jump was not refuted.
    fn inquire(&mut self, evidence: &Evidence, has_jumped: bool, faults: usize) -> Option<Inquiry> {
        let Evidence { leader, log_ms, latest_ms, steady_ms, .. } = *evidence;
        // A power cut that ends a step forward need not show as a jump.
        if has_jumped || (self.lead_ms > 0 && latest_ms.is_none()) {
            self.inquiry.get_or_insert_default();
        }
        let (inquiry, site) = (self.inquiry.as_mut()?, 1u16.checked_shl(leader.into())?);
        if log_ms > inquiry.last_ms + MAX_JITTER_MS {
            (inquiry.heard, inquiry.refuters) = (0, 0);
        }
        // Two liars can keep it open for as long as an honest site does not lead. A leap of the
        // steady time is left out, since it may be the very stall that the peak has shown.
        let passed_ms = Self::passed_ms(steady_ms);
        if log_ms + MAX_JITTER_MS < inquiry.peak_ms && passed_ms <= MAX_JITTER_MS {
            inquiry.peak_ms += passed_ms;
        }
        (inquiry.peak_ms, inquiry.last_ms) = (inquiry.peak_ms.max(log_ms), log_ms);
        inquiry.heard |= site;
        // A site that has borne out one block's date counts on from that. Its reading may lack some
        // of the stall, and would refute it at the next turn.
        let has_agreed = inquiry.agreed & site != 0;
        let latest_ms =
            latest_ms.map(|[read_ms, led_ms]| read_ms.max(if has_agreed { led_ms } else { 0 }));
        inquiry.agreed &= !site;
        // However long a stall is, a step that was refuted before it stays so.
        match latest_ms.map(|latest_ms| latest_ms < inquiry.peak_ms || self.lead_ms > 0) {
            Some(true) => inquiry.refuters |= site,
            Some(false) => inquiry.agreed |= site,
            None => inquiry.rebooted |= site,
        }
        inquiry.refuters &= !inquiry.rebooted;

        let [heard, refuters] =
            [inquiry.heard, inquiry.refuters].map(|it| it.count_ones() as usize);
        inquiry.is_refuted = refuters > faults;
        let has_ended = heard - if inquiry.is_refuted { 0 } else { refuters } > 2 * faults;
        self.inquiry.take_if(|_| has_ended).filter(|it| !it.is_refuted)
    }
}
