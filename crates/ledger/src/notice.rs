//! What a site puts on the log. Each notice is signed, so a leader can carry it but not forge it.

use crate::{Cluster, Member, Site};
use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use septet_threshold::Dealing;
use septet_zone::{ZoneKey, trie::Hash};
use std::sync::Arc;

/// A signed statement of one site.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Notice {
    /// Who says it.
    pub site: Site,
    /// What it says.
    pub statement: Statement,
    /// By the key that [`crate::Affairs::expects`] names for it.
    pub signature: [u8; 64],
}

/// The steps of key generation, refresh and recovery (DESIGN.md, sections 4 and 6).
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Statement {
    /// The warden names the site's next incarnation.
    Ticket(Member),
    /// A member's one-time key has been used, and this is its next one.
    OneTimeKey {
        /// The used key. Naming it makes a replay void.
        replaces: [u8; 32],
        /// The new key.
        key: [u8; 32],
    },
    /// A member splits its share, or at key generation a random value.
    Dealing {
        /// The open resharing's number.
        resharing: u64,
        /// Its summands.
        dealing: Arc<Dealing>,
    },
    /// A member of the next roster has checked the dealing that the log holds from `dealer`.
    Acknowledgment {
        /// The open resharing's number.
        resharing: u64,
        /// Whose dealing.
        dealer: Site,
    },
    /// A founding member saw key generation end with this key.
    Witness(ZoneKey),
}

impl Statement {
    fn signed_bytes(&self, cluster: &Hash, site: Site) -> Hash {
        crate::digest("septet 1 notice", &(cluster, site, self))
    }

    /// An honest site has at most one statement of each topic outstanding.
    pub fn topic(&self) -> (u8, Site) {
        match self {
            Self::Ticket(_) => (0, 0),
            Self::OneTimeKey { .. } => (1, 0),
            Self::Dealing { .. } => (2, 0),
            Self::Acknowledgment { dealer, .. } => (3, *dealer),
            Self::Witness(_) => (4, 0),
        }
    }
}

impl Notice {
    /// Signs `statement` for `site` of the cluster whose genesis digest is `cluster`.
    pub fn sign(cluster: &Hash, site: Site, statement: Statement, key: &SigningKey) -> Self {
        let signature = key.sign(&statement.signed_bytes(cluster, site)).to_bytes();
        Self { site, statement, signature }
    }

    /// Whether `key` signed it for this cluster.
    pub fn is_signed_by(&self, cluster: &Cluster, key: &[u8; 32]) -> bool {
        let message = self.statement.signed_bytes(&cluster.id, self.site);
        let signature = Signature::from_bytes(&self.signature);
        VerifyingKey::from_bytes(key)
            .is_ok_and(|key| key.verify_strict(&message, &signature).is_ok())
    }
}
