//! The roster with a proof, for those who hold no state: where the sites are, and who may approve.

use crate::{Cluster, MAX_CLOCK_SKEW_MS, Roster, Summary, Version, books};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::{Name, ZoneKey, seal, trie::Path};

/// A roster, and its Merkle path to a seal. No site need be trusted for it, but it may be old.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RosterProof {
    roster: Roster,
    path: Path,
    /// The seal, and the zone key.
    pub summary: Summary,
}

impl RosterProof {
    /// The proof of the roster of `version`.
    pub fn of(version: &Version) -> Self {
        let state = version.state();
        let path = state.books.prove(&books::ROSTER).expect("sealed books have a roster");
        Self { roster: Roster::clone(&state.affairs.roster), path, summary: version.summary() }
    }

    /// The height of the version that has this roster.
    pub fn height(&self) -> u64 {
        self.summary.seal.claim.height
    }

    /// Whether it may be of a later version than `other`. Either test alone could fail for long: after
    /// a rollback the height has gone back, and after a wrong date the time.
    ///
    /// After both, a seal from the future gives way to one that is current by the caller's `date_ms`.
    pub fn may_follow(&self, other: &Self, date_ms: u64) -> bool {
        let [own_ms, other_ms] = [self, other].map(|it| it.summary.seal.claim.time_ms);
        let is_current = |time_ms: u64| time_ms.abs_diff(date_ms) <= MAX_CLOCK_SKEW_MS;
        let is_from_future = other_ms > date_ms + 2 * MAX_CLOCK_SKEW_MS;
        self.height() > other.height()
            || own_ms > other_ms
            || (is_from_future && is_current(own_ms))
    }

    /// The roster, if `cluster` has sealed it.
    pub fn verify(&self, cluster: &Cluster) -> Option<&Roster> {
        // A re-founded cluster shares its key with its predecessor, but none of its heights.
        let is_own = cluster.genesis.heritage.as_ref().is_none_or(|it| self.height() > it.height);
        let is_sealed = self.is_in_books() && self.summary.verify(cluster).is_ok();
        (is_own && is_sealed).then_some(&self.roster)
    }

    /// The roster, if `key` has sealed it. It may be that of a predecessor with the same key.
    pub fn verify_by_key(&self, origin: &Name, key: &ZoneKey) -> Option<&Roster> {
        let Summary { seal, roots: [zone, books], .. } = &self.summary;
        let is_sealed = seal.claim.root == seal::root(zone, books) && seal.verify(origin, key);
        (self.is_in_books() && is_sealed).then_some(&self.roster)
    }

    fn is_in_books(&self) -> bool {
        self.path.root(&books::ROSTER, &books::encode(&self.roster)) == self.summary.roots[1]
    }
}
