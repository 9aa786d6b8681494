//! Keeps leases from the leaders of views that have just failed.
//!
//! Two hostile sites could otherwise spend their turns as leaders, and then hold up the next block for
//! a lease more. While a site is on probation its grants have no length, so its lease runs out beside
//! the views that replace its own. If it is honest, its queries wait for a round trip until the next
//! block is final. None of this bears on what is safe.

use crate::wire::Round;
use septet_ledger::Site;
use std::{collections::BTreeMap, time::Duration};

#[derive(Default)]
pub struct Probation {
    /// The round that has failed, and when the site is free although no block has become final.
    sites: BTreeMap<Site, (Round, Duration)>,
    last_final: Round,
}

impl Probation {
    pub fn begin(&mut self, site: Site, failed: Round, until: Duration) {
        self.sites.insert(site, (failed, until));
    }

    /// Later grants have that block's version as their floor, so they cannot hold it up.
    pub fn on_final(&mut self, round: Round) {
        self.last_final = self.last_final.max(round);
    }

    pub fn has(&self, site: Site, now: Duration) -> bool {
        self.sites
            .get(&site)
            .is_some_and(|(failed, until)| *failed > self.last_final && now < *until)
    }
}
