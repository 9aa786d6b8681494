//! Decides whether the sites are well enough for blocks to be released before they are final.
//!
//! Queries may wait for such a block until it is decided. That takes a bounded time only if a quorum's
//! disks and links keep to the table. None of this bears on what is safe.

use septet_ledger::Site;
use std::{collections::BTreeMap, time::Duration};

/// Lost packets make a site seem slow only now and then.
const MEMORY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Promptness {
    /// Until when each site counts as slow.
    slow_until: BTreeMap<Site, Duration>,
}

impl Promptness {
    /// Takes the [`paces`](crate::leases::Leases::paces) of the peers that are heard. Returns how many
    /// of them have not lately been slow.
    pub fn observe(&mut self, paces: impl Iterator<Item = (Site, bool)>, now: Duration) -> usize {
        let is_steady = |(site, is_slow): &(Site, bool)| {
            self.slow_until.extend(is_slow.then_some((*site, now + MEMORY)));
            self.slow_until.get(site).is_none_or(|until| *until <= now)
        };
        paces.filter(is_steady).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_is_steady_only_while_it_is_heard_and_some_seconds_after_it_was_slow() {
        let mut promptness = Promptness::default();
        let steps = [(0, 5, 0), (1, 7, 2), (2, 7, 3), (6, 7, 0), (7, 7, 0)];
        let steady = steps.map(|(second, last_heard, slow)| {
            let paces = (2..=last_heard).map(|site| (site, site == slow));
            promptness.observe(paces, Duration::from_secs(second))
        });
        assert_eq!(steady, [4, 5, 4, 5, 6]);
    }
}
