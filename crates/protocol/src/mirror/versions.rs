//! The versions that a link has carried. Both ends keep the same ones, by the same calls.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_server::Served;
use septet_zone::trie::Hash;
use std::{collections::BTreeMap, sync::Arc};

/// Besides those that the view names. A view names each unsealed version again when it is sealed.
const MAX_UNNAMED: usize = 64;

/// Names a version on a link. They sort by height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct VersionId {
    height: u64,
    pub is_sealed: bool,
    root: Hash,
}

impl VersionId {
    pub fn of(version: &Served, is_sealed: bool) -> Self {
        Self { height: version.height(), is_sealed, root: version.snapshot.seal().claim.root }
    }
}

#[derive(Default)]
pub struct Versions(pub BTreeMap<VersionId, Arc<Served>>);

impl Versions {
    /// With the sealed version from which a link starts.
    pub fn starting_from(first: Arc<Served>) -> Self {
        Self([(VersionId::of(&first, true), first)].into())
    }

    pub fn add(&mut self, version: &Arc<Served>, is_sealed: bool) -> VersionId {
        let id = VersionId::of(version, is_sealed);
        self.0.insert(id, version.clone());
        id
    }

    /// The one that is likely to differ least from `wanted`.
    pub fn nearest(&self, wanted: VersionId) -> (VersionId, Arc<Served>) {
        let nearest = self.0.iter().min_by_key(|(id, _)| id.height.abs_diff(wanted.height));
        nearest.map(|(id, version)| (*id, version.clone())).expect("one is always kept")
    }

    /// Drops those that no view after one with the `named` versions is likely to name.
    pub fn trim(&mut self, named: &[VersionId]) {
        let Some(lowest) = named.iter().min() else { return };
        let excess = self.0.keys().nth_back(MAX_UNNAMED).copied();
        self.0.retain(|id, _| named.contains(id) || (id > lowest && Some(*id) > excess));
    }
}
