//! The SOAs that a site has seen on its way to a state, for denials while the serial is in doubt.

use crate::{Cluster, Site, Version};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::{SignedSerial, trie::Changes};
use std::sync::Arc;

/// Twice the most sites. So one for each site is left from before or after a leap of the serial.
const KEPT: usize = 20;

/// The oldest first. Sites differ in them, and no seal covers them: one counts only if it
/// [fits](SignedSerial::fits). Images and testimonies store this encoding.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct RecentSoas(Arc<Vec<SignedSerial>>);

impl RecentSoas {
    /// The SOA in these leaves, if the apex is among them.
    pub(crate) fn of<'a>(leaves: impl IntoIterator<Item = &'a [u8]>) -> Self {
        Self(Vec::from_iter(leaves.into_iter().find_map(SignedSerial::of)).into())
    }

    /// With the SOA in these changes to the zone, which need not be verified.
    pub fn after(&self, changes: &Changes) -> Self {
        self.followed_by(&Self::of(changes.values().flatten().map(|leaf| &leaf[..])))
    }

    /// With `later` ones.
    pub fn followed_by(&self, later: &Self) -> Self {
        let mut all = Vec::from_iter(later.newest_first().chain(self.newest_first()));
        all.dedup_by_key(|soa| soa.serial);
        all.truncate(KEPT);
        all.reverse();
        Self(all.into())
    }

    /// All of them.
    pub fn newest_first(&self) -> impl Iterator<Item = SignedSerial> {
        self.0.iter().rev().take(KEPT).copied()
    }
}

impl Cluster {
    /// Rule: each serial belongs to one site, whose number it equals modulo the number of sites.
    pub fn is_serial_of(&self, site: Site, serial: u32) -> bool {
        let sites = self.genesis.sites.len() as u32;
        serial % sites == u32::from(site) % sites
    }
}

impl Version {
    /// The newest SOA that `site`, and no other, may show while it doubts this version's serial.
    pub fn soa_of_site(&self, cluster: &Cluster, site: Site) -> Option<SignedSerial> {
        self.state().recent_soas.newest_first().find(|soa| {
            cluster.is_serial_of(site, soa.serial)
                && self.seal().claim.serial.wrapping_sub(soa.serial).cast_signed() >= 0
                && cluster.apex(&self.state().zone).is_some_and(|it| soa.fits(it, &self.key()))
        })
    }
}
