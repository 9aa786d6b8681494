//! Keeps leases from the leaders of views that have just failed.
//!
//! Two hostile sites could otherwise spend their turns as leaders, and then hold up the next block for
//! a lease more. While a site is on probation its grants have no length, so its lease runs out beside
//! the views that replace its own. If it is honest, its queries wait for a round trip until the next
//! block is final. None of this bears on what is safe.
//!
//! A hostile chair's empty blocks would free the one before it. So a further failure renews each probation
//! whose time is not up.
//!
//! If a leader has left a block undecided that this replica has released early, queries wait for that
//! block, and any site may be the leader's accomplice. So all are on probation until it is decided.

use crate::ids::Round;
use septet_ledger::Site;
use std::{collections::BTreeMap, time::Duration};

#[derive(Default)]
pub struct Probation {
    /// The round that has failed, and when the site is free although no block has become final.
    /// No site stands for all.
    sites: BTreeMap<Option<Site>, (Round, Duration)>,
    last_final: Round,
    /// When that was first observed.
    final_at: Option<Duration>,
}

impl Probation {
    pub fn begin(&mut self, site: Option<Site>, failed: Round, until: Duration) {
        self.sites.insert(site, (failed, until));
    }

    /// Those who have failed just before `failed` are on probation for that too.
    pub fn renew(&mut self, failed: Round) {
        let sites = self.sites.iter_mut().filter(|(site, _)| site.is_some());
        sites.for_each(|(_, (round, _))| *round = failed.max(*round));
    }

    /// Later grants have that block's version as their floor, so they cannot hold it up.
    pub fn on_final(&mut self, round: Round) {
        if round > self.last_final {
            (self.last_final, self.final_at) = (round, None);
        }
    }

    /// A block is not taken for undecided until none has become final for as long as `patience`.
    pub fn has(&mut self, site: Site, patience: Duration, now: Duration) -> bool {
        let is_overdue = *self.final_at.get_or_insert(now) + patience <= now;
        let entries = [self.sites.get(&Some(site)), self.sites.get(&None).filter(|_| is_overdue)];
        entries
            .into_iter()
            .flatten()
            .any(|(failed, until)| *failed > self.last_final && now < *until)
    }
}
