//! Follows who votes, in one epoch. That shows what leases do not: a site can send those while its
//! disk hangs, or while it hears nobody.

use septet_ledger::Site;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Attendance {
    /// The view of the first vote that this replica has seen. It knows nothing of earlier ones.
    first_view: Option<u64>,
    /// The latest view in which each site has voted at all, and in which it has voted to nullify.
    voted: BTreeMap<Site, u64>,
    nullified: BTreeMap<Site, u64>,
}

impl Attendance {
    /// Notes a vote. Returns in how many views before it `site` has cast none.
    pub fn note(&mut self, site: Site, view: u64, nullifies: bool) -> u64 {
        if nullifies {
            let latest = self.nullified.entry(site).or_default();
            *latest = view.max(*latest);
        }
        let latest = self.voted.entry(site).or_insert(*self.first_view.get_or_insert(view));
        let before = std::mem::replace(latest, view.max(*latest));
        view.saturating_sub(before + 1)
    }

    /// How many sites have given `view` up, or a later one.
    pub fn given_up(&self, view: u64) -> usize {
        self.nullified.values().filter(|latest| **latest >= view).count()
    }
}
