//! P3: a client that matches f + 1 answers never sees the serial fall.
//!
//! One of those is honest. So no honest site may give, marked or not, a serial below one that any had
//! given when the query was sent. The one exception is a marked denial, while more than f sites are
//! absent for its site. That takes a fault besides the hostile sites' own, so only f - 1 of those are
//! assumed. The serial of such a denial therefore counts like any other once two sites have given it.

use crate::sim::world::World;
use anyhow::{Result, ensure};
use septet_ledger::Site;
use std::{collections::BTreeMap, time::Duration};

/// As in `crates/check/README.md`: a site counts as faulty for so long after its fault has ended.
const RETURNING: Duration = Duration::from_secs(5);

/// The serials that had been seen when a query was sent to a site.
#[derive(Clone, Copy)]
pub struct Due {
    matched: u32,
    own: u32,
}

#[derive(Default)]
pub struct Rising {
    /// The highest serial that a matching client may have taken.
    matched: u32,
    /// The highest that each site has given.
    own: BTreeMap<Site, u32>,
    /// The first site to give each serial under the exception, by whether it was below the matched one.
    loners: BTreeMap<(u32, bool), Site>,
    /// When a site last had cause to find another absent.
    missed_at: BTreeMap<(Site, Site), Duration>,
}

impl Rising {
    pub fn due(&self, site: Site) -> Due {
        Due { matched: self.matched, own: self.own.get(&site).copied().unwrap_or(0) }
    }

    /// Notes the faults of `site` and of its links, as the simulator has caused them.
    pub fn look_at(&mut self, site: Site, world: &World) {
        let now = world.time.now();
        let is_well = |from, to| world.reaches(from, to);
        let is_poisoned = world.warden(site).incarnation().is_poisoned.get();
        let is_mute = is_poisoned || may_be_mute(site, world);
        // A candidate that answers asks its own site's replica, as it asks any other.
        let lacks_replica = {
            let warden = world.warden(site);
            warden.answering().is_some() && warden.replica().is_none()
        };
        let misses = |by: &Site| match *by == site {
            // A site that has lost data gives no pledge, not even to itself. A restart loses none.
            true => is_poisoned || lacks_replica || world.warden(site).is_damaged(),
            false => is_mute || !is_well(*by, site) || !is_well(site, *by),
        };
        self.missed_at.extend(world.sites().filter(misses).map(|by| ((by, site), now)));
    }

    pub fn are_many_absent(&self, site: Site, world: &World) -> bool {
        let missed = self.missed_at.range((site, 0)..=(site, Site::MAX));
        let absent = missed.filter(|(_, at)| world.time.now() < **at + RETURNING);
        absent.count() > world.setup.cluster.faults()
    }

    pub fn answered(&mut self, site: Site, serial: u32, is_excepted: bool, due: Due) -> Result<()> {
        let own = self.own.entry(site).or_default();
        *own = serial.max(*own);
        let is_low = serial < due.matched;
        if is_excepted && *self.loners.entry((serial, is_low)).or_insert(site) == site {
            if is_low {
                tracing::info!("a denial has an older SOA");
            }
            return Ok(());
        }
        let due = if is_excepted { due.matched } else { due.matched.max(due.own) };
        ensure!(serial >= due, "it gives serial {serial} after {due} was seen");
        self.matched = self.matched.max(serial);
        Ok(())
    }
}

/// Whether `site` has a fault that can keep it from answering a question for a pledge. A wrong clock
/// and a slow disk cannot.
fn may_be_mute(site: Site, world: &World) -> bool {
    let warden = world.warden(site);
    let serves = warden.replica().is_some_and(|it| it.is_honest() && it.has_served.get());
    let has_lost_votes = warden.incarnation().has_lost_votes.get() || warden.has_lost_its_voter();
    !serves || has_lost_votes || warden.lacks_its_candidate() || !warden.machine.works()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each answer is a site, a serial, and whether the exception covers it.
    fn passes(answers: &[(Site, u32, bool)]) -> bool {
        let mut rising = Rising::default();
        answers.iter().all(|&(site, serial, is_excepted)| {
            rising.answered(site, serial, is_excepted, rising.due(site)).is_ok()
        })
    }

    #[test]
    fn a_serial_falls_only_under_the_exception_and_at_one_site() {
        assert!(passes(&[(1, 9, false), (1, 8, true), (2, 2, true), (1, 8, true), (2, 9, false)]));
        assert!(!passes(&[(1, 9, false), (2, 2, false)]));
        assert!(!passes(&[(1, 9, false), (1, 8, true), (2, 8, true)]));
    }

    #[test]
    fn an_excepted_serial_binds_its_own_site_and_all_once_two_have_given_it() {
        assert!(passes(&[(1, 9, true), (2, 8, false)]));
        assert!(!passes(&[(1, 9, true), (1, 8, false)]));
        assert!(!passes(&[(1, 9, true), (2, 9, true), (3, 8, false)]));
    }
}
