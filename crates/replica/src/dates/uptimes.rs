//! Brings the uptimes of the sites that do not lead onto the log.
//!
//! Each site signs a [report](UptimeReport) four times a second, and sends it to all. As often, a leader puts
//! the newest of each into a block that it makes anyway. It does so sooner if something waits for them.
//!
//! Rule: a leader censors if the log goes on under it without this site's reports. It could otherwise
//! stop every timeout of the ledger, or keep a step of the clocks from being refuted.

use super::Dates;
use crate::net::links::Outbox;
use commonware_utils::sync::Mutex;
use septet_follower::runtime::Runtime;
use septet_ledger::{Block, Notice, Progress, Site, Statement, UptimeReport};
use septet_protocol::wire::Gossip;
use std::{collections::BTreeMap, time::Duration};

const PERIOD_MS: u64 = 250;
/// The steady time trails by no more under an honest leader: a period at the site, one at the leader, and the way.
const TRAILING_MS: u64 = 3 * PERIOD_MS;
/// A leader has this long to carry a report, and [`Timing::exchange`](septet_protocol::Timing).
/// That leaves room for the loss of the first two.
const PATIENCE_MS: u64 = 1_000;
/// After a jump of the date each site must be heard again. The answers can cause two more jumps.
const ROUNDS_OF_AN_INQUIRY: u64 = 3;

/// What one run of a replica knows of the reports.
#[derive(Default)]
pub struct Uptimes {
    /// Each peer's newest, until this replica has put it into a block.
    waiting: Mutex<BTreeMap<Site, Notice>>,
    /// The uptime at which it last did that.
    carried_ms: Mutex<u64>,
    tenure: Mutex<Tenure>,
}

/// What the leader of the last accepted blocks owes this site. Times are on its uptime.
#[derive(Default)]
struct Tenure {
    leader: Site,
    /// When this replica accepted the last of them.
    accepted_ms: u64,
    /// The oldest report that it has been sent and that the log awaits.
    owed: Option<UptimeReport>,
    /// The height of the first block that it proposed too late to lack that report.
    due_height: Option<u64>,
    /// Since when updates have waited for the sites' uptimes.
    held_since_ms: Option<u64>,
}

impl Uptimes {
    /// Execution checks its signature.
    pub fn hear(&self, site: Site, notice: Notice) {
        if notice.site == site && notice.is_uptime() {
            self.waiting.lock().insert(site, notice);
        }
    }
}

impl Tenure {
    /// Drops a report that the log has, or that a jump of its dates has made void.
    fn settle(&mut self, site: Site, head: &Progress) {
        if self.owed.take_if(|report| !head.clock.awaits(site, report)).is_some() {
            self.due_height = None;
        }
    }

    /// Notes an accepted `block`, and tells whether its leader censors. `head` is the last executed one.
    fn judge(&mut self, block: &Block, head: &Progress, [now_ms, allowed_ms]: [u64; 2]) -> bool {
        // After a gap this site may have been cut off, or its reports may have had a wrong date.
        if self.leader != block.leader || self.accepted_ms + allowed_ms / 2 < now_ms {
            *self = Self { leader: block.leader, ..Self::default() };
        }
        self.accepted_ms = now_ms;
        if self.owed.is_some_and(|report| report.uptime_ms + allowed_ms <= now_ms) {
            self.due_height.get_or_insert(block.height);
        }
        // A leader may leave out just the two sites that could refute a step. So all judge it by this.
        let is_held = head.clock.reckoning.awaits_uptimes(head.time_ms);
        self.held_since_ms = is_held.then(|| self.held_since_ms.unwrap_or(now_ms));
        self.due_height.is_some_and(|height| height <= head.height)
            || self.held_since_ms.is_some_and(|ms| ms + ROUNDS_OF_AN_INQUIRY * allowed_ms <= now_ms)
    }
}

impl Dates {
    /// Adds the reports that wait here to this replica's own block, once in a period. It does so at once
    /// if the serial is about to tick, or if a site has been rebooted.
    ///
    /// Rule: while a jump is in question they go together. One by one, a liar that feigns reboots could
    /// void each before the next.
    pub fn add_uptimes(&self, block: &mut Block) {
        let clock = self.chain.head.with(|head| head.progress.clock);
        let is_tick_near = (self.chain.sealed.get())
            .is_some_and(|version| version.state().ticks_by(clock.steady_ms + TRAILING_MS));
        let awaited = |notice: &Notice| match &notice.statement {
            Statement::Uptime(report) => Some(**report).filter(|it| clock.awaits(notice.site, it)),
            _ => None,
        };
        let (now_ms, mut carried_ms) = (self.node.uptime_ms(), self.uptimes.carried_ms.lock());
        let mut waiting = self.uptimes.waiting.lock();
        let is_urgent = !clock.reckoning.is_inquiring()
            && waiting.values().filter_map(awaited).any(|it| is_tick_near || it.is_of_new_boot());
        if now_ms < *carried_ms + PERIOD_MS && !is_urgent {
            return;
        }
        *carried_ms = now_ms;
        let reports = std::mem::take(&mut *waiting).into_values();
        let room = Block::MAX_NOTICES.saturating_sub(block.notices.len());
        block.notices.extend(reports.filter(|it| awaited(it).is_some()).take(room));
    }

    /// Whether the leader of `block` keeps uptimes off the log. Call it once for each block of another
    /// site that this replica accepts.
    pub fn censors_uptimes(&self, block: &Block) -> bool {
        let (head, mut tenure) =
            (self.chain.head.with(|head| head.progress), self.uptimes.tenure.lock());
        let allowed_ms = PATIENCE_MS + self.node.timing.exchange.as_millis() as u64;
        tenure.settle(self.node.site, &head);
        tenure.judge(block, &head, [self.node.uptime_ms(), allowed_ms])
    }

    /// This site's next report, unless it has just led, or would not propose a block with its date.
    fn uptime_report(&self) -> Option<UptimeReport> {
        let (head, sealed) = (self.chain.head.with(|head| head.progress), self.chain.sealed.get());
        let own = self.own_block(self.node.date_ms());
        let has_led = head.clock.unreported_ms(&own).is_some_and(|ms| ms < PERIOD_MS / 2);
        let may_lead = self.chain.is_in_force() && self.may_follow(own.time_ms, &[]);
        if has_led || !may_lead || head.level.is_old() {
            return None;
        }
        let report = head.clock.report(&own);
        let report = sealed.map_or(report, |version| report.beside(version.state()));
        let mut tenure = self.uptimes.tenure.lock();
        tenure.settle(self.node.site, &head);
        tenure.owed.get_or_insert(report);
        Some(report)
    }
}

/// Sends this site's reports. `sign` signs with its identity. Never ends.
pub async fn run(
    ctx: impl Runtime,
    dates: &Dates,
    sign: impl Fn(Statement) -> Notice,
    gossip: &Outbox<Gossip>,
) {
    dates.chain.caught_up.until(|is_caught_up| *is_caught_up).await;
    loop {
        if let Some(report) = dates.uptime_report() {
            gossip.broadcast(&Gossip::Uptime(sign(Statement::Uptime(report.into())).into()));
        }
        ctx.sleep(Duration::from_millis(PERIOD_MS)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_ledger::testing::Log;

    const ALLOWED_MS: u64 = 2_000;

    /// After how long site 2 finds that site 1 censors, if it does in 30 s. Site 1 makes a block every
    /// 250 ms, and `carry` gives it the reports that all have signed so far, the newest last.
    fn accused_after_ms(mut carry: impl FnMut(&mut Block, &[Notice])) -> Option<u64> {
        let (mut log, mut tenure, mut signed) = (Log::serving(1, 0), Tenure::default(), Vec::new());
        (0..30_000).step_by(250).find(|_| {
            signed.extend((3..=7).chain([2]).map(|site| log.uptime(site)));
            let Statement::Uptime(own) = &signed.last().unwrap().statement else { unreachable!() };
            tenure.owed.get_or_insert(**own);
            log.time_ms += 240;
            log.append(|block| carry(block, &signed));
            let (block, head) = (log.blocks.last().unwrap().block(), log.progress());
            tenure.settle(2, head);
            tenure.judge(block, head, [log.time_ms, ALLOWED_MS])
        })
    }

    /// One report of each site, which was signed so many blocks ago.
    fn of_age(signed: &[Notice], blocks: usize) -> Vec<Notice> {
        signed.rchunks(6).nth(blocks).unwrap_or_default().to_vec()
    }

    #[test]
    fn a_leader_that_carries_reports_within_its_time_is_not_accused() {
        assert_eq!(accused_after_ms(|block, signed| block.notices = of_age(signed, 0)), None);
        assert_eq!(accused_after_ms(|block, signed| block.notices = of_age(signed, 6)), None);
    }

    #[test]
    fn a_leader_that_omits_delays_or_spoils_reports_is_accused() {
        let ways: [fn(&mut Block, &[Notice]); 4] = [
            |block, signed| block.notices = of_age(signed, 0)[..5].to_vec(),
            |block, signed| block.notices = of_age(signed, 10),
            |block, signed| {
                block.notices = of_age(signed, 0);
                block.notices[5].signature[0] ^= 1;
            },
            |block, signed| {
                block.notices = of_age(signed, 0);
                block.time_ms += 9_990;
            },
        ];
        for carry in ways {
            assert_eq!(accused_after_ms(carry), Some(ALLOWED_MS));
        }
    }

    /// Only its own uptime and that of site 2 refute a step forward, which is one too few.
    #[test]
    fn a_leader_under_which_updates_wait_for_uptimes_is_accused_by_all() {
        let (mut log, mut tenure) = (Log::serving(1, 0), Tenure::default());
        log.lead(1..=7, 0);
        log.append(|block| block.time_ms += 3_600_000);
        let accused_after_ms = (0..30_000).step_by(250).find(|_| {
            let own = log.uptime(2);
            log.time_ms += 240;
            log.post([own]);
            let (block, head) = (log.blocks.last().unwrap().block(), log.progress());
            tenure.judge(block, head, [log.time_ms, ALLOWED_MS])
        });
        assert_eq!(accused_after_ms, Some(ROUNDS_OF_AN_INQUIRY * ALLOWED_MS));
    }
}
