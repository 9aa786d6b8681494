//! Decides how long a grant each holder gets.
//!
//! Every holder of a grant can delay every update, by fencing late. So a holder runs up a debt
//! for the time that it holds others up, which is forgiven slowly. One that is late now gets no
//! lease: it pays a round trip for each of its own answers, and delays nobody. One that is deep in
//! debt, as an honest but overloaded one may be, gets short leases and must ask often.
//! None of this bears on what is safe.

use crate::timing::Timing;
use septet_ledger::Site;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

/// A holder can delay the cluster for one part in this many of the time, which no p99 shows.
const FORGIVENESS: u32 = 200;
const MAX_RECENT: usize = 256;

pub struct Lateness {
    timing: Timing,
    /// Heights that a quorum has fenced, and since when.
    recent: VecDeque<(u64, Duration)>,
    /// A holder that has not fenced this is late.
    overdue: u64,
    /// By site, since a hostile warden can give its site a new identity whenever it likes.
    debts: BTreeMap<Site, Debt>,
    observed_at: Duration,
}

#[derive(Default)]
struct Debt {
    owed: Duration,
    on_probation: bool,
}

impl Lateness {
    pub fn new(timing: Timing) -> Self {
        let (recent, debts, observed_at) = Default::default();
        Self { timing, recent, overdue: 0, debts, observed_at }
    }

    /// It counts from when a quorum had fenced what `peer` has not. So no holder can keep a
    /// version for more than one lease, by asking just before it is late.
    pub fn lease_for(&self, site: Site, fenced: u64, now: Duration) -> Duration {
        let lacks = self.recent.iter().find(|(height, _)| *height > fenced);
        let behind_for = lacks.map_or(Duration::ZERO, |(_, since)| now.saturating_sub(*since));
        match self.debts.get(&site) {
            _ if fenced < self.overdue => Duration::ZERO,
            Some(debt) if debt.on_probation => self.timing.short_lease,
            _ => self.timing.lease.saturating_sub(behind_for),
        }
    }

    /// `holders` are those with a grant, and what each has fenced.
    pub fn observe(
        &mut self,
        quorum_fenced: u64,
        holders: impl Iterator<Item = (Site, u64)>,
        now: Duration,
    ) {
        // A long silence here is this replica's own pause, and nobody else's fault.
        let elapsed = now.saturating_sub(self.observed_at).min(self.timing.fence_slack);
        self.observed_at = now;
        let late = holders.filter(|(_, fenced)| *fenced < self.overdue).map(|(site, _)| site);
        for site in BTreeSet::from_iter(late) {
            self.debts.entry(site).or_default().owed += elapsed;
        }
        // One crash costs a lease time at most, and is not held against a site.
        let limit = self.timing.lease * 3 / 2;
        self.debts.retain(|_, debt| {
            debt.owed = debt.owed.saturating_sub(elapsed / FORGIVENESS).min(limit);
            debt.on_probation = debt.owed >= limit || (debt.on_probation && debt.owed > limit / 2);
            !debt.owed.is_zero()
        });

        let newest = self.recent.back().map_or(self.overdue, |newest| newest.0);
        if quorum_fenced > newest && self.recent.len() < MAX_RECENT {
            self.recent.push_back((quorum_fenced, now));
        }
        while let Some((height, _)) =
            self.recent.pop_front_if(|r| r.1 + self.timing.fence_slack <= now)
        {
            self.overdue = height;
        }
    }
}
