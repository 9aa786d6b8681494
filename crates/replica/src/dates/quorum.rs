//! Stops the timeouts of consensus while no quorum of sites agrees on the date.
//!
//! No block can be finalized then, and Simplex prunes its journal only when one is. Each view that
//! timed out would leave a file, an open descriptor and a block at every site, for as long as the
//! dates are wrong or unconfirmed. Full disks would then keep the log from ever moving again.
//!
//! So each site tells the others its date, and which of their dates it would vote for. One that has
//! refused a block's date, or its own, waits until it is in a quorum that would vote for one leader's. A
//! hostile site can keep the timeouts running with a lie, but cannot stop a quorum of honest sites
//! that agree.
//!
//! Rule: a site never gives views up for a quorum that it is not part of. If all of that quorum vote,
//! they do not need it. If one cannot, say for a disk that hangs, each view would fail.
//!
//! Rule: this module has no tolerance of its own. A report is judged by the rule that judges a block.

use super::Dates;
use crate::net::links::Outbox;
use commonware_utils::sync::Mutex;
use septet_follower::runtime::{Runtime, Watched};
use septet_ledger::{Site, operators::Mandate};
use septet_protocol::wire::{DateReport, Gossip};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

const PERIOD: Duration = Duration::from_millis(250);
/// A site whose last report is older counts as down.
const REPORT_LIFETIME_MS: u64 = 5_000;

/// What one run of a replica knows of its peers' dates.
#[derive(Default)]
pub struct DateQuorum {
    /// Each site's last report, and the uptime at which it came.
    reports: Mutex<BTreeMap<Site, (DateReport, u64)>>,
    /// The height of the log when this replica last refused a block for its date.
    refused_at: Mutex<Option<u64>>,
    /// No view times out while this is set.
    pub is_lacking: Watched<bool>,
}

impl DateQuorum {
    pub fn hear(&self, site: Site, report: DateReport, uptime_ms: u64) {
        self.reports.lock().insert(site, (report, uptime_ms));
    }

    pub fn note_refusal(&self, height: u64) {
        *self.refused_at.lock() = Some(height);
    }

    /// The sites whose reported dates, carried on to `uptime_ms`, pass the test `accepts`.
    pub fn accepted(&self, uptime_ms: u64, accepts: impl Fn(u64) -> bool) -> BTreeSet<Site> {
        let mut reports = self.recent(uptime_ms);
        reports.retain(|_, report| accepts(report.date_ms));
        reports.into_keys().collect()
    }

    /// How many sites would vote for the date of `site`.
    pub fn voters_for(&self, site: Site, uptime_ms: u64) -> usize {
        self.recent(uptime_ms).values().filter(|it| it.accepts.contains(&site)).count()
    }

    /// The sites that accept a date which `quorum` sites accept.
    fn members(&self, quorum: usize, uptime_ms: u64) -> BTreeSet<Site> {
        let mut reports = self.recent(uptime_ms);
        let voters = |leader| reports.values().filter(|it| it.accepts.contains(&leader)).count();
        let can_lead =
            |site: &&Site| reports[site].accepts.contains(site) && voters(**site) >= quorum;
        let leaders: BTreeSet<Site> = reports.keys().filter(can_lead).copied().collect();
        if !reports.values().any(|report| report.holds_order) {
            reports.retain(|_, report| !report.accepts.is_disjoint(&leaders));
        }
        reports.into_keys().collect()
    }

    /// The reports of the sites that are up, with their dates carried on to `uptime_ms`.
    fn recent(&self, uptime_ms: u64) -> BTreeMap<Site, DateReport> {
        let carried_on = |(site, (report, at_ms)): (&Site, &(DateReport, u64))| {
            let age_ms = uptime_ms.saturating_sub(*at_ms);
            let date_ms = report.date_ms.saturating_add(age_ms);
            (age_ms < REPORT_LIFETIME_MS).then(|| (*site, DateReport { date_ms, ..report.clone() }))
        };
        self.reports.lock().iter().filter_map(carried_on).collect()
    }
}

/// Tells the peers its date. `mandates` gives the orders that it holds. Never ends.
pub async fn run(
    ctx: impl Runtime,
    dates: &Dates,
    mandates: impl Fn() -> Vec<Mandate>,
    gossip: &Outbox<Gossip>,
) {
    dates.chain.caught_up.until(|is_caught_up| *is_caught_up).await;
    let (quorum, mut all_waited) = (&dates.quorum, false);
    loop {
        let (now_ms, report) = (dates.node.uptime_ms(), dates.date_report(&mandates()));
        // If all do, none proposes a block that the others could refuse.
        let refuses_own = dates.chain.is_in_force() && !dates.may_follow(report.date_ms, &[]);
        if dates.chain.is_in_force() {
            quorum.hear(dates.node.site, report.clone(), now_ms);
            gossip.broadcast(&Gossip::Date(report));
        }
        let height = dates.chain.head.with(|head| head.progress.height);
        let has_refused = refuses_own || *quorum.refused_at.lock() == Some(height);
        let members = quorum.members(dates.node.cluster.quorum(), now_ms);
        let is_lacking = has_refused && !members.contains(&dates.node.site);
        if is_lacking != quorum.is_lacking.get() {
            quorum.is_lacking.set(is_lacking);
        }
        let all_wait = has_refused && members.is_empty();
        match (std::mem::replace(&mut all_waited, all_wait), all_wait) {
            (false, true) => tracing::warn!("ordering waits until a quorum agrees on the date"),
            (true, false) => tracing::info!("ordering no longer waits for the date"),
            _ => {}
        }
        ctx.sleep(PERIOD).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dates::is_near;

    impl DateQuorum {
        fn exists(&self, quorum: usize, uptime_ms: u64) -> bool {
            !self.members(quorum, uptime_ms).is_empty()
        }
    }

    /// What each site knows once sites with these dates have exchanged two rounds of reports.
    fn exchanged(dates_ms: &[u64]) -> DateQuorum {
        let quorum = DateQuorum::default();
        for (site, &date_ms) in (1..).zip(dates_ms).chain((1..).zip(dates_ms)) {
            let accepts = quorum.accepted(0, |theirs_ms| is_near(theirs_ms, date_ms));
            quorum.hear(site, DateReport { date_ms, accepts, holds_order: false }, 0);
        }
        quorum
    }

    #[test]
    fn dates_that_voters_refuse_make_no_quorum() {
        let spread = |ms: u64| exchanged(&[0, 0, 0, ms, 2 * ms, 2 * ms, 2 * ms]);
        assert!(spread(10_000).exists(5, 0));
        assert!(!spread(10_001).exists(5, 0));
        assert!(!spread(11_800).exists(5, 0));
    }

    #[test]
    fn a_site_with_a_wrong_date_is_no_member_of_the_others_quorum() {
        let quorum = exchanged(&[0, 0, 60_000, 0, 0, 10_000]);
        assert!(quorum.members(5, 0).into_iter().eq([1, 2, 4, 5, 6]));
    }

    #[test]
    fn five_sites_that_are_up_must_accept_one_leader_unless_an_order_waits() {
        let quorum = exchanged(&[0, 0, 0, 0, 0, u64::MAX]);
        assert!(quorum.exists(5, 9));
        assert!(!quorum.exists(5, REPORT_LIFETIME_MS));
        quorum.hear(5, DateReport::default(), 0);
        assert!(!quorum.exists(5, 0));
        quorum.hear(5, DateReport { holds_order: true, ..DateReport::default() }, 0);
        assert!(quorum.exists(5, 0));
    }
}
