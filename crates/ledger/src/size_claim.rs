//! How large a site says that the zone is. A warden allows its candidate the time to load that much.
//!
//! Rule: a size counts only if f + 1 sites of one sealed roster have signed for at least as much
//! with their voting keys. One of them is correct, so the zone has once been that large.

use crate::{Cluster, RosterProof, Site, Version};
use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::{Signer, SigningKey};
use septet_zone::trie::Hash;
use std::collections::BTreeMap;

/// One site's signed word, with the roster that has its key.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SizeClaim {
    site: Site,
    bytes: u64,
    signature: [u8; 64],
    roster: RosterProof,
}

impl SizeClaim {
    /// `key` is the voting key that the roster of `version` has for `site`.
    pub fn sign(
        cluster: &Cluster,
        version: &Version,
        site: Site,
        bytes: u64,
        key: &SigningKey,
    ) -> Self {
        let signature = key.sign(&signed_bytes(cluster, site, bytes)).to_bytes();
        Self { site, bytes, signature, roster: RosterProof::of(version) }
    }

    /// Its roster, which is yet to be verified.
    pub fn into_roster(self) -> RosterProof {
        self.roster
    }

    /// The greatest size that `claims` prove, wherever they came from.
    pub fn proven(cluster: &Cluster, claims: &[Self]) -> Option<u64> {
        let mut by_roster = BTreeMap::<Hash, BTreeMap<Site, u64>>::new();
        for claim in claims {
            if let Some(roster) = claim.verify(cluster) {
                by_roster.entry(roster).or_default().insert(claim.site, claim.bytes);
            }
        }
        let reached_by_enough = |by_site: BTreeMap<Site, u64>| {
            let mut sizes = Vec::from_iter(by_site.into_values());
            sizes.sort_unstable();
            sizes.into_iter().nth_back(cluster.faults())
        };
        by_roster.into_values().filter_map(reached_by_enough).max()
    }

    /// The digest of the voting keys among which its signer's is.
    fn verify(&self, cluster: &Cluster) -> Option<Hash> {
        let roster = self.roster.verify(cluster)?;
        let key = &roster.card(self.site)?.member.voting_key;
        let message = signed_bytes(cluster, self.site, self.bytes);
        crate::verifies(key, &message, &self.signature).then(|| roster.digest())
    }
}

fn signed_bytes(cluster: &Cluster, site: Site, bytes: u64) -> Hash {
    crate::digest("septet 1 size", &(cluster.id, site, bytes))
}
