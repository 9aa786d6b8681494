//! Stops the timeouts of consensus while no quorum of sites agrees on the date.
//!
//! No block can be finalized then, and Simplex prunes its journal only when one is. Each view that
//! timed out would leave a file, an open descriptor and a block at every site, for as long as the
//! dates are wrong or unconfirmed. Full disks would then keep the log from ever moving again.
//!
//! So each site tells the others its date, and one that has refused a block for its date waits until
//! a quorum agrees. A hostile site can keep the timeouts running with a lie, but cannot stop them
//! while a quorum of honest sites agrees.

use crate::{
    Runtime,
    links::Outbox,
    mempool::{Gossip, Intake},
    shared::Shared,
    watched::Watched,
};
use borsh::{BorshDeserialize, BorshSerialize};
use commonware_utils::sync::Mutex;
use septet_ledger::{MAX_CLOCK_SKEW_MS, Site};
use std::{collections::BTreeMap, time::Duration};

const PERIOD: Duration = Duration::from_millis(250);
/// A site whose last report is older counts as down.
const REPORT_LIFETIME_MS: u64 = 5_000;
/// Allows for the time that a report was on its way.
const TOLERANCE_MS: u64 = MAX_CLOCK_SKEW_MS + 2_000;

/// Which blocks a site would vote for.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum DateReport {
    /// Those near this date, in milliseconds since 1970.
    Date(u64),
    /// None: its date is too far from the log's.
    Refused,
    /// It holds an order that takes the log's date back, and waits for its turn to propose that.
    HoldsOrder,
}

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

    /// Whether any site could propose a block whose date `quorum` sites accept.
    fn exists(&self, quorum: usize, uptime_ms: u64) -> bool {
        let mut dates_ms = Vec::new();
        for (report, at_ms) in self.reports.lock().values() {
            match (report, uptime_ms.saturating_sub(*at_ms)) {
                (DateReport::Refused, _) | (_, REPORT_LIFETIME_MS..) => {}
                (DateReport::HoldsOrder, _) => return true,
                (DateReport::Date(ms), age_ms) => dates_ms.push(ms.saturating_add(age_ms)),
            }
        }
        let voters = |ms: u64| dates_ms.iter().filter(move |it| it.abs_diff(ms) <= TOLERANCE_MS);
        dates_ms.iter().any(|leaders_ms| voters(*leaders_ms).count() >= quorum)
    }
}

/// Never ends.
pub async fn run(ctx: impl Runtime, shared: &Shared, intake: &Intake, gossip: &Outbox<Gossip>) {
    shared.caught_up.until(|is_caught_up| *is_caught_up).await;
    let quorum = &shared.dates.quorum;
    loop {
        let (now_ms, report) = (shared.uptime_ms(), shared.date_report(&intake.mandates()));
        if shared.is_in_force() {
            quorum.hear(shared.site, report, now_ms);
            gossip.broadcast(&Gossip::Date(report));
        }
        let height = shared.head.with(|head| head.progress.height);
        let is_lacking = *quorum.refused_at.lock() == Some(height)
            && !quorum.exists(shared.cluster.quorum(), now_ms);
        if is_lacking != quorum.is_lacking.get() {
            quorum.is_lacking.set(is_lacking);
            match is_lacking {
                true => tracing::warn!("ordering waits until a quorum agrees on the date"),
                false => tracing::info!("ordering no longer waits for the date"),
            }
        }
        ctx.sleep(PERIOD).await;
    }
}

#[cfg(test)]
mod tests {
    use super::{DateReport::*, *};

    #[test]
    fn five_sites_must_be_near_one_leader_unless_an_order_waits() {
        let exists = |reports: &[DateReport], age_ms| {
            let quorum = DateQuorum::default();
            (1..).zip(reports).for_each(|(site, report)| quorum.hear(site, *report, 0));
            quorum.exists(5, age_ms)
        };
        let dates = |seconds: &[u64]| Vec::from_iter(seconds.iter().map(|s| Date(s * 1000)));
        assert!(exists(&[dates(&[0, 0, 10, 20, 20]), vec![Refused, Date(u64::MAX)]].concat(), 9));
        assert!(!exists(&dates(&[0, 0, 0, 0, 15, 15, 15]), 0));
        assert!(!exists(&[dates(&[0; 4]), vec![Refused; 3]].concat(), 0));
        assert!(!exists(&dates(&[0; 7]), REPORT_LIFETIME_MS));
        assert!(exists(&[Refused, HoldsOrder], 0));
    }
}
