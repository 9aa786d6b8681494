//! What a site puts on the log. Each notice is signed, so a leader can carry it but not forge it.

use crate::{Cluster, Level, Member, PeriodKeys, Site, UptimeReport};
use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::{Signer, SigningKey};
use septet_threshold::{Dealing, any};
use septet_zone::{Seal, ZoneKey, trie::Hash};
use serde::{Deserialize, Serialize};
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
    Ticket(Candidacy),
    /// An incarnation logs a pair of keys for a later resharing.
    PeriodKeys {
        /// Which of the site's incarnations.
        identity: [u8; 32],
        /// How many pairs it has logged before. That makes a replay void.
        index: u64,
        /// The pair.
        keys: PeriodKeys,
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
        /// The dealing's digest, which covers the whole resharing. So an acknowledgment that was
        /// given on a false log counts for nothing on the true one.
        digest: Hash,
    },
    /// A founding member saw key generation end with this key. It signs this with its voting key.
    Witness(ZoneKey),
    /// As [`Self::Dealing`], in a resharing that has later keys.
    Dealings {
        /// The open resharing's number.
        resharing: u64,
        /// The summands of the cluster key.
        dealing: Arc<Dealing>,
        /// Those of each later key, in order.
        later: Vec<any::Dealing>,
    },
    /// See [`Notice::raise`].
    Raise(Level),
    /// A site that does not lead says what its clocks show. Only the log's clock reads it.
    Uptime(Box<UptimeReport>),
    /// The incarnation in force wants the serial to tick before its period has passed.
    Tick(crate::TickRequest),
}

/// A new incarnation's keys, and its own word that they are for this site.
///
/// No key may stand for two sites. Without that word a hostile warden could copy the identity from
/// another site's ticket into its own, and so keep that site from recovering.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Candidacy {
    /// The keys.
    pub member: Member,
    /// By the identity among them.
    #[serde(with = "hex")]
    pub consent: [u8; 64],
    /// The newest seal that it has stored. It dates the ticket, and only the ledger can verify it.
    #[serde(with = "crate::encoded")]
    pub seal: Box<Seal>,
}

impl Candidacy {
    /// `identity` is the secret half of the member's.
    pub fn sign(
        cluster: &Hash,
        site: Site,
        member: Member,
        identity: &SigningKey,
        seal: &Seal,
    ) -> Self {
        let consent = identity.sign(&Self::signed_bytes(cluster, site, &member)).to_bytes();
        Self { member, consent, seal: seal.clone().into() }
    }

    /// Whether the keys are sound, and their holder means them for `site`.
    pub fn is_valid(&self, cluster: &Hash, site: Site) -> bool {
        let message = Self::signed_bytes(cluster, site, &self.member);
        self.member.is_valid() && crate::verifies(&self.member.identity, &message, &self.consent)
    }

    fn signed_bytes(cluster: &Hash, site: Site, member: &Member) -> Hash {
        crate::digest("septet 1 candidacy", &(cluster, site, member))
    }
}

impl Statement {
    /// What the signature of a [`Notice`] covers.
    pub fn signed_bytes(&self, cluster: &Hash, site: Site) -> Hash {
        crate::digest("septet 1 notice", &(cluster, site, self))
    }

    /// Whether it deals, for one key or for several.
    pub fn is_dealing(&self) -> bool {
        matches!(self, Self::Dealing { .. } | Self::Dealings { .. })
    }

    /// An honest replica has at most one statement of each topic outstanding.
    pub fn topic(&self) -> (u8, Site) {
        match self {
            Self::Ticket(_) => (0, 0),
            Self::PeriodKeys { identity, .. } => (1, identity[0]),
            Self::Dealing { .. } | Self::Dealings { .. } => (2, 0),
            Self::Acknowledgment { dealer, .. } => (3, *dealer),
            Self::Witness(_) => (4, 0),
            Self::Raise(_) => (5, 0),
            Self::Uptime(_) => (6, 0),
            Self::Tick(_) => (7, 0),
        }
    }
}

impl Notice {
    /// Signs `statement` for `site` of the cluster whose genesis digest is `cluster`.
    pub fn sign(cluster: &Hash, site: Site, statement: Statement, key: &SigningKey) -> Self {
        let signature = key.sign(&statement.signed_bytes(cluster, site)).to_bytes();
        Self { site, statement, signature }
    }

    /// Whether it only reports its site's clocks, and so changes nothing that would have to be signed.
    pub fn is_uptime(&self) -> bool {
        matches!(self.statement, Statement::Uptime(_))
    }

    /// Whether `key` signed it for this cluster.
    pub fn is_signed_by(&self, cluster: &Cluster, key: &[u8; 32]) -> bool {
        let message = self.statement.signed_bytes(&cluster.id, self.site);
        crate::verifies(key, &message, &self.signature)
    }
}
