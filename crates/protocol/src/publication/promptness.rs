//! Decides whether the sites and their links are well enough for blocks to be fenced before they are final.
//!
//! Queries may wait for such a block until it is decided. That takes a bounded time only if a quorum's
//! disks and links keep to the table. Otherwise leases [allow for lost packets](crate::leases::Leases::allow_for_loss). None of this bears on what is safe.
//!
//! **Rule:** every site tells all others which peers it has lately found late. The f sites that explain the
//! most are blamed, each for what it says and what is said of it, so hostile sites alone decide nothing. The sites
//! cease to be prompt when as many late links are left as one more silent site would cause, and are so again
//! when fewer than half of that are left. Sound links stall now and then too, and packet loss shows only in how many do.

use septet_ledger::Site;
use std::{collections::BTreeMap, time::Duration};

/// At 1% loss, some link between five sites stalls several times in this time.
const MEMORY: Duration = Duration::from_millis(1_500);

/// A set of sites, with a bit for each number.
pub type Sites = u16;

#[derive(Default)]
pub struct Promptness {
    /// Until when each peer counts as late.
    late_until: BTreeMap<Site, Duration>,
}

impl Promptness {
    /// Takes the peers that are `late` just now, and gives those that have lately been.
    pub fn observe(&mut self, late: impl Iterator<Item = Site>, now: Duration) -> Sites {
        self.late_until.extend(late.map(|site| (site, now + MEMORY)));
        self.late_until.retain(|_, until| now < *until);
        set_of(self.late_until.keys().copied())
    }
}

pub fn set_of(sites: impl IntoIterator<Item = Site>) -> Sites {
    sites.into_iter().fold(0, |set, site| set | Sites::checked_shl(1, site.into()).unwrap_or(0))
}

/// The fewest late links that are left once so many more `faults` are `blamed`. Each of the `reports` has one
/// site and the peers that it finds late.
pub fn unexplained(reports: &[(Site, Sites)], blamed: Sites, faults: usize) -> usize {
    let others = reports.iter().filter(|(by, _)| set_of([*by]) & blamed == 0);
    let Some(faults) = faults.checked_sub(1) else {
        return others.map(|(_, late)| (late & !blamed).count_ones() as usize).sum();
    };
    others.map(|(by, _)| unexplained(reports, blamed | set_of([*by]), faults)).min().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_counts_as_late_for_a_while() {
        let mut promptness = Promptness::default();
        let late =
            [(0, None), (1, Some(2)), (2, Some(3)), (3, None), (4, None)].map(|(second, late)| {
                promptness.observe(late.into_iter(), Duration::from_secs(second))
            });
        assert_eq!(late, [0, set_of([2]), set_of([2, 3]), set_of([3]), 0]);
    }

    #[test]
    fn two_faults_explain_all_that_two_sites_do_or_say_and_no_third_link() {
        let blamed_by_all = (1..=5).map(|site| (site, set_of([6, 7])));
        let mut reports = Vec::from_iter(blamed_by_all.chain([(6, Sites::MAX), (7, Sites::MAX)]));
        assert_eq!(unexplained(&reports, 0, 2), 0);
        reports[0].1 |= set_of([2, 3]);
        assert_eq!(unexplained(&reports, 0, 2), 2);
    }
}
