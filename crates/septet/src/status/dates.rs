//! What status says of dates: the sites' against each other, and the log's against this machine's.

use super::{screen::span, summary::Health};
use septet_ledger::{CannotVote, MAX_CLOCK_SKEW_MS, MAX_DATE_STEP_MS, Status};

/// How far the sites or the log may be from this machine's date before it is worth a word.
const TOLERATED_S: u64 = septet_client::RECENT.as_secs();
/// That of the updates of `septet update`.
const SHORT_LIFETIME_S: i64 = 120;

/// The medians of what the sites report, in seconds ahead of this machine's date.
pub(super) struct Dates {
    now_s: u64,
    sites_ahead_s: Option<i64>,
    pub log_ahead_s: Option<i64>,
    /// How far the log's date has jumped ahead of the one that the uptimes give.
    jump_s: i64,
}

impl Dates {
    pub fn new(reports: &[Option<Status>], now_s: u64) -> Self {
        let median = |date_ms: fn(&Status) -> Option<u64>| {
            let mut dates: Vec<u64> = reports.iter().flatten().filter_map(date_ms).collect();
            dates.sort_unstable();
            dates.get(dates.len() / 2).map(|&date_ms| ahead_s(date_ms, now_s))
        };
        let (sites_ahead_s, log_ahead_s) = (median(|it| it.date_ms), median(|it| it.log_date_ms));
        let mut jumps_ms = Vec::from_iter(reports.iter().flatten().map(|it| it.date_jump_ms));
        jumps_ms.sort_unstable();
        let jump_s = jumps_ms.get(jumps_ms.len() / 2).map_or(0, |jump_ms| jump_ms / 1000);
        Self { now_s, sites_ahead_s, log_ahead_s, jump_s }
    }

    /// How far a site's wall clock is ahead of this machine's.
    pub fn skew_s(&self, report: &Status) -> Option<i64> {
        report.date_ms.map(|date_ms| ahead_s(date_ms, self.now_s))
    }

    /// Why a site cannot vote. One that has not seen the log move cannot tell that its date is
    /// wrong, and must not be told to confirm a date that the others do not share.
    pub fn cannot_vote(&self, report: &Status) -> Option<CannotVote> {
        let apart_s =
            self.skew_s(report).zip(self.sites_ahead_s).map(|(own, all)| own.abs_diff(all));
        match apart_s.is_some_and(|apart_s| apart_s > MAX_CLOCK_SKEW_MS / 1000) {
            true => Some(CannotVote::WrongDate),
            false => report.cannot_vote,
        }
    }

    pub fn findings(&self) -> [Option<(Health, String)>; 3] {
        let finding = |off_s: i64, advice: &str| {
            let is_grave = off_s.unsigned_abs() > MAX_DATE_STEP_MS / 1000;
            let health = if is_grave { Health::Critical } else { Health::Warning };
            (health, format!("{advice} See docs/runbooks/wrong-date.md."))
        };
        let sites = self.sites_ahead_s.filter(|off_s| off_s.unsigned_abs() > TOLERATED_S);
        let sites = sites.map(|off_s| {
            let way = if off_s > 0 { "ahead of" } else { "behind" };
            let by = span(off_s.unsigned_abs());
            let advice = "set the wrong clocks right, and confirm no date before that.";
            finding(off_s, &format!("Most sites' clocks are {by} {way} this machine's: {advice}"))
        });
        let log = self.log_ahead_s.filter(|ahead_s| *ahead_s > TOLERATED_S as i64).map(|ahead_s| {
            let advice = match ahead_s as u64 > MAX_DATE_STEP_MS / 1000 {
                true => {
                    "if this machine is right, validators reject the zone. Set the sites' \
                         clocks right, and then run `septet operator propose take-date-back`."
                }
                false => "it goes back by itself once a quorum's clocks are right.",
            };
            let by = span(ahead_s as u64);
            finding(ahead_s, &format!("The log is {by} ahead of this machine's date: {advice}"))
        });
        let jump = self.jump_finding().filter(|_| sites.is_none() && log.is_none());
        [sites, log, jump]
    }

    fn jump_finding(&self) -> Option<(Health, String)> {
        let by = span(self.jump_s.unsigned_abs());
        let cure = "If the date is right, `septet operator propose take-date-back` settles it. \
                    See docs/runbooks/wrong-date.md.";
        let (health, what) = match self.jump_s {
            0 => return None,
            1.. => (
                Health::Ok,
                format!(
                    "jumped {by} ahead of the uptimes, as when clocks are set right, and is in doubt for a week"
                ),
            ),
            _ => (
                if self.jump_s < -SHORT_LIFETIME_S { Health::Critical } else { Health::Warning },
                format!(
                    "gone back by {by}, and no update or order that expires sooner is executed"
                ),
            ),
        };
        Some((health, format!("The log's date has {what}. {cure}")))
    }
}

/// How many of the `sound` sites may fail, whichever they are, and leave a leader for whose date
/// a `quorum` votes. It is negative if there is no such leader now.
pub(super) fn faults_to_spare(sound: &[&Status], quorum: usize) -> i64 {
    let is_near = |a: usize, b: usize| {
        let dates = sound[a].date_ms.zip(sound[b].date_ms);
        dates.is_none_or(|(a_ms, b_ms)| a_ms.abs_diff(b_ms) <= MAX_CLOCK_SKEW_MS)
    };
    let stops = |failed: &u32| {
        let left = || (0..sound.len()).filter(|site| failed >> site & 1 == 0);
        left().all(|leader| left().filter(|voter| is_near(leader, *voter)).count() < quorum)
    };
    let fewest = (0..1 << sound.len()).filter(stops).map(u32::count_ones).min();
    i64::from(fewest.unwrap_or(0)) - 1
}

fn ahead_s(date_ms: u64, now_s: u64) -> i64 {
    (date_ms / 1000) as i64 - now_s as i64
}
