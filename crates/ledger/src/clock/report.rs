//! The uptimes of the sites that do not lead. Each signs a report, and the leader carries it.
//!
//! The clock reads a report as it would read an empty block of that site. But a block is made after
//! its parent, while a leader can keep a report back and choose its moment. So a report says what
//! its site had seen of the log's clock. `journal/uptime-reports.md` has the reasons.
//!
//! Rule: a report counts only if the log's dates have not jumped since its site saw them, and it
//! counts on from what that site saw. So one from before a stall cannot refute the stall, and the
//! time for which it was kept back is not counted twice.

use super::{Clock, Footing, MAX_CLOCK_SKEW_MS};
use crate::{
    Block, ClockEvidence, Level, Notice, Site, State, Statement,
    keys::{Stopwatch, WaitSeen},
    reckoning::MAX_JITTER_MS,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;

/// What a site would say of its clocks in a block of its own.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct UptimeReport {
    /// As [`Block::time_ms`].
    pub time_ms: u64,
    /// As [`Block::uptime_ms`].
    pub uptime_ms: u64,
    /// As [`Block::boot_id`].
    pub boot_id: u32,
    /// As [`Block::witness`].
    pub witness: Option<ClockEvidence>,
    seen: Seen,
    pub(crate) wait: Option<WaitSeen>,
}

/// The log's clock as a site saw it, no later than the uptime in its report.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct Seen {
    /// The boot and the uptime of that site's last reading.
    reading: Option<(u32, u64)>,
    given_ms: u64,
    /// The date of the last block, the date by which it judged expiry, and the reckoned date. The
    /// second includes all that the log has refuted, so a refutation is no jump in it.
    dates_ms: [u64; 3],
    steady_ms: u64,
}

impl UptimeReport {
    /// The same, from a site whose newest sealed version has `state`. A rollover's wait goes by that.
    pub fn beside(self, state: &State) -> Self {
        Self { wait: Stopwatch::seen_in(state), ..self }
    }

    /// Whether the log's last reading of its site was of another boot. That site can refute no step until the log has this one.
    pub fn is_of_new_boot(&self) -> bool {
        self.seen.reading.is_some_and(|(boot_id, _)| boot_id != self.boot_id)
    }

    fn as_block(&self, leader: Site, time_ms: u64) -> Block {
        let Self { uptime_ms, boot_id, witness, .. } = *self;
        Block { leader, time_ms, uptime_ms, boot_id, witness, ..Block::default() }
    }
}

impl Clock {
    /// The report of a site that would make the block `own`. It must have had this clock before it
    /// read the uptime in that block.
    pub fn report(&self, own: &Block) -> UptimeReport {
        let Block { time_ms, uptime_ms, boot_id, witness, .. } = *own;
        let seen = self.seen_by(own.leader);
        UptimeReport { time_ms, uptime_ms, boot_id, witness, seen, wait: None }
    }

    fn seen_by(&self, site: Site) -> Seen {
        let Self { given_ms, refuted_ms, steady_ms, reckoning, .. } = *self;
        let reading = self.reading(site).map(|it| (it.boot_id, it.uptime_ms));
        let dates_ms = [reckoning.last_ms(), reckoning.latest_ms() + refuted_ms, reckoning.date_ms];
        Seen { reading, given_ms, dates_ms, steady_ms }
    }

    /// Whether the log still has use for this `report` of `site`: it has no later word of that site,
    /// and its dates have not jumped.
    pub fn awaits(&self, site: Site, report: &UptimeReport) -> bool {
        let (then, now) = (report.seen, self.seen_by(site));
        // Several may be on their way at once. The first of a boot makes all from before it void.
        let is_next = match (then.reading, now.reading) {
            (_, Some(last)) if last == (report.boot_id, report.uptime_ms) => false,
            (Some((seen_boot, seen_ms)), Some((boot, last_ms))) if then.reading != now.reading => {
                [seen_boot, boot] == [report.boot_id; 2]
                    && (seen_ms..report.uptime_ms).contains(&last_ms)
            }
            (seen, last) => seen == last,
        };
        is_next
            && then.given_ms == now.given_ms
            && then.dates_ms.iter().zip(now.dates_ms).all(|(a, b)| a.abs_diff(b) <= MAX_JITTER_MS)
    }

    /// Reads the reports in `block`, after [`Self::advance`] has read its leader's uptime. Gives those
    /// that counted. A block has room for one of each other site.
    pub(crate) fn read_reports<'a>(
        &mut self,
        block: &'a Block,
        (faults, level): (usize, Level),
        is_genuine: impl Fn(&Notice) -> bool,
    ) -> Vec<(Site, &'a UptimeReport)> {
        let (mut sites, mut said) = (BTreeSet::from([block.leader]), Vec::new());
        for notice in &block.notices {
            if let Statement::Uptime(report) = &notice.statement
                && sites.insert(notice.site)
            {
                said.push((notice, &**report, report.as_block(notice.site, block.time_ms)));
            }
        }
        // A reboot voids earlier words against a jump. Liars that feign one must not come between them.
        said.sort_by_key(|(.., own)| self.carried_ms(own).is_some());
        let mut counted = Vec::new();
        for (notice, report, own) in said {
            // A site with another date would get no votes for a block of its own.
            if report.time_ms.abs_diff(block.time_ms) <= MAX_CLOCK_SKEW_MS
                && self.awaits(notice.site, report)
                && is_genuine(notice)
            {
                let ([.., seen_ms], now) = (report.seen.dates_ms, self.footing());
                let footing = Footing {
                    steady_ms: report.seen.steady_ms.min(now.steady_ms),
                    date_ms: seen_ms.min(now.date_ms),
                };
                self.hear(&own, footing, faults, level);
                counted.push((notice.site, report));
            }
        }
        counted
    }

    /// How far the uptime in `own` is beyond the last that the log has of this boot of its site.
    pub fn unreported_ms(&self, own: &Block) -> Option<u64> {
        self.reading(own.leader).and_then(|last| last.elapsed_ms(own))
    }
}
