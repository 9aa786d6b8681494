//! The facts about a cluster that never change.

use crate::{Genesis, InvalidGenesis, Level, Period, Protocol};
use septet_threshold::Group;
use septet_zone::{Name, ZoneKey, trie::Hash};
use std::sync::{Arc, OnceLock};

/// A checked genesis file, and what follows from it.
#[derive(Debug)]
pub struct Cluster {
    /// The file.
    pub genesis: Genesis,
    /// Its digest.
    pub id: Hash,
    /// The zone's name.
    pub origin: Name,
    /// The number of sites, and the quorums that follow from it.
    pub group: Group,
    /// The highest level that this process knows. Only tests make it other than [`Level::NEWEST`].
    pub max_level: Level,
    /// What this process speaks. Only tests make it other than [`Protocol::SPOKEN`].
    pub protocol: Protocol,
    /// The key period with which a re-founded cluster starts.
    pub(crate) first_period: Option<Arc<Period>>,
    /// The zone key, once it is known.
    pinned: OnceLock<ZoneKey>,
}

impl Cluster {
    /// Checks `genesis`.
    pub fn new(genesis: Genesis) -> Result<Self, InvalidGenesis> {
        genesis.check()?;
        let origin = crate::books::parse_name(&genesis.origin)
            .ok_or_else(|| InvalidGenesis(format!("{} is no domain name", genesis.origin)))?;
        let group = Group::new(genesis.sites.len() as u8).expect("checked above");
        let first_period = genesis.first_period()?.map(Arc::new);
        let pinned = genesis.heritage.as_ref().map_or_else(OnceLock::new, |it| it.key().into());
        let (id, max_level, protocol) = (genesis.digest(), Level::NEWEST, Protocol::SPOKEN);
        Ok(Self { id, origin, group, max_level, protocol, first_period, pinned, genesis })
    }

    /// Rule: from the first call on, no charter for another key is believed. That is a
    /// second line of defence, against copies of the founders' secrets that were never erased.
    pub fn pin(&self, key: ZoneKey) {
        self.pinned.get_or_init(|| key);
    }

    pub(crate) fn pinned_key(&self) -> Option<&ZoneKey> {
        self.pinned.get()
    }

    pub(crate) fn may_have(&self, key: &ZoneKey) -> bool {
        self.pinned.get().is_none_or(|pinned| pinned == key)
    }

    /// The number of sites that may be hostile: f.
    pub fn faults(&self) -> usize {
        self.group.faults().into()
    }

    /// The number of sites that must agree: 2f + 1.
    pub fn quorum(&self) -> usize {
        self.group.quorum().into()
    }

    /// The leaf of the origin in `zone`.
    pub fn apex<'a>(&self, zone: &'a septet_zone::Trie) -> Option<&'a [u8]> {
        zone.get(&septet_zone::nsec3::hash(self.origin.as_slice()))
    }
}
