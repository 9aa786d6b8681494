//! Keeps hostile leaders in a row from holding queries up with an undecided block.
//!
//! A block's *bystanders* are all sites but its leader and the f - 1 leaders after it. Rule: a version
//! counts as released early only once an honest bystander has executed and fenced it. A bystander can vouch
//! for that itself, and any other replica waits for the word of f + 1. So if the grants of *all* its bystanders have lower floors, nobody has published it.
//!
//! If those f leaders are all hostile, the bystanders are all honest, and say so within a round trip.
//! Otherwise an honest leader comes soon enough to decide the block.

use septet_ledger::{Schedule, Site, Terms};
use std::collections::BTreeMap;

/// More are forgotten, and are then released by their heights.
const MAX_VERSIONS: usize = 256;

/// A set of sites, by those that are not in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bystanders(u64);

impl Bystanders {
    /// Those of a block of `view`. Rule: the schedule is the one after that block, so all sites agree.
    ///
    /// Leaders who have one view each are given up soon enough, so all sites count among theirs.
    pub fn of(view: u64, (schedule, terms): (&Schedule, Terms), faults: usize) -> Self {
        let views = std::iter::successors(Some(view), |view| Some(terms.next_start(*view)));
        Self::all_but(
            views.take(if terms.length > 1 { faults } else { 0 }).map(|view| schedule.leader(view)),
        )
    }

    /// All sites but these.
    pub fn all_but(leaders: impl IntoIterator<Item = Site>) -> Self {
        Self(leaders.into_iter().fold(0, |bits, site| bits | 1 << (site % 64)))
    }

    pub(crate) fn have(self, site: Site) -> bool {
        self.0 & 1 << (site % 64) == 0
    }

    /// How many there are among so many `sites`.
    pub(super) fn count(self, sites: usize) -> usize {
        sites.saturating_sub(self.0.count_ones() as usize)
    }
}

/// Follows how far the executed versions have been executed by their bystanders too.
#[derive(Default)]
pub struct Attestations {
    /// All up to this have, or are released by a quorum.
    pub height: u64,
    /// Each later version, with the one before it.
    versions: BTreeMap<u64, (u64, Bystanders)>,
}

impl Attestations {
    pub fn add(&mut self, [before, version]: [u64; 2], bystanders: Bystanders) {
        if self.versions.len() < MAX_VERSIONS && version > before {
            self.versions.insert(version, (before, bystanders));
        }
    }

    /// Rule: it passes over no version, since a holder asks only the bystanders of the first that it lacks.
    pub fn advance(&mut self, agreed: u64, is_attested: impl Fn(u64, Bystanders) -> bool) {
        self.height = self.height.max(agreed);
        while let Some((&version, &(before, bystanders))) = self.versions.first_key_value()
            && (version <= self.height
                || (before <= self.height && is_attested(version, bystanders)))
        {
            self.versions.pop_first();
            self.height = self.height.max(version);
        }
    }
}
