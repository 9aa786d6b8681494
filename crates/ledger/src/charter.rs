//! Ties the zone key to the genesis file.
//!
//! The key is made after that file is written. A replica that slept through key generation, or
//! that starts clean years later, needs some reason to trust the key on a seal that it is shown.
//! The charter is that reason, and needs no trust in a disk or in any one peer.
//!
//! Rule: the founders sign it with their voting keys of the first key period, which are erased with
//! that period's shares. Their identities last longer, so an attacker who moves could collect them.

use crate::{Cluster, Notice, Site, Statement};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::ZoneKey;
use std::collections::BTreeMap;

/// The zone key, with the signatures of the founding members who saw it made.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Charter {
    /// The zone key.
    pub key: ZoneKey,
    /// The signatures of their [`Statement::Witness`] notices.
    pub witnesses: BTreeMap<Site, [u8; 64]>,
}

impl Charter {
    /// Whether it has all the witnesses that it needs. It takes 2f + 1 where f + 1 would do, which
    /// leaves a margin for founders that never lived to erase their keys.
    pub fn is_complete(&self, cluster: &Cluster) -> bool {
        self.witnesses.len() >= cluster.quorum()
    }

    /// The zone key, if this charter from a stranger proves it.
    pub fn verify(&self, cluster: &Cluster) -> Option<ZoneKey> {
        let genuine = |(&site, &signature): (&Site, &[u8; 64])| {
            let notice = Notice { site, statement: Statement::Witness(self.key), signature };
            let founder = cluster.genesis.sites.iter().find(|card| card.id == site);
            founder.is_some_and(|card| notice.is_signed_by(cluster, &card.member.voting_key))
        };
        let is_signed = self.is_complete(cluster) && self.witnesses.iter().all(genuine);
        (is_signed && cluster.may_have(&self.key)).then_some(self.key)
    }
}
