//! What a site tells of the zone's keys: plainly for the status, and with a proof for the DS.

use super::{Stage, ZoneKeys};
use crate::{Cluster, Summary, Version, books};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::{KeyId, Name, proof::ProvenLeaf};
use serde::{Deserialize, Serialize};

/// The keys in a site's status. Sites at one step of a rollover report the same.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct KeysReport {
    /// Those that sign, the older first.
    pub keys: Vec<KeyReport>,
    /// A new key has been ordered, and is not made yet.
    pub is_making_key: bool,
    /// How many keys of other signers are published.
    pub foreign_keys: usize,
}

/// One key that signs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyReport {
    /// As in its RRSIGs.
    pub tag: u16,
    /// 13 or 15.
    pub algorithm: u8,
    /// The name of its [`Stage`].
    pub state: KeyState,
    /// The log's steady time at which that ends by itself.
    pub until_ms: Option<u64>,
    /// Its DS record, as a line of a zone file.
    pub ds: String,
}

/// See [`Stage`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs)]
pub enum KeyState {
    Signing,
    Published,
    Active,
    Retiring,
    Withdrawn,
}

impl ZoneKeys {
    /// Them, for the status of the zone `origin`.
    pub fn report(&self, origin: &Name) -> KeysReport {
        let keys = self.signing.iter().map(|key| {
            let state = match key.stage {
                Stage::Signing { .. } => KeyState::Signing,
                Stage::Published { .. } | Stage::Recalled => KeyState::Published,
                Stage::Active => KeyState::Active,
                Stage::Retiring { .. } => KeyState::Retiring,
                Stage::Withdrawn { .. } => KeyState::Withdrawn,
            };
            let (KeyId { algorithm, tag }, ds) = (key.public.id(), key.public.ds_text(origin));
            KeyReport { tag, algorithm, state, until_ms: key.stage.until_ms(), ds }
        });
        KeysReport {
            keys: keys.collect(),
            is_making_key: self.wanted.is_some(),
            foreign_keys: self.foreign.len(),
        }
    }

    /// How much of the zone a new key has signed, from 0 to 1, until that is all of it.
    pub fn signed_fraction(&self) -> Option<f64> {
        let Stage::Signing { cursor: [high, low, ..] } = self.signing.last()?.stage else {
            return None;
        };
        Some(f64::from(u16::from_be_bytes([high, low])) / 65_536.0)
    }
}

/// The zone's keys, and their Merkle path to a seal. No site need be trusted for it, but it may be old.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct KeysProof {
    /// The seal, and the cluster key.
    pub summary: Summary,
    entry: Option<ProvenLeaf>,
}

impl KeysProof {
    /// That of `version`.
    pub fn of(version: &Version) -> Self {
        let entry = ProvenLeaf::of(&version.state().books, &books::ZONE_KEYS);
        Self { summary: version.summary(), entry }
    }

    /// The height of its version, and the keys that sign there, if `cluster` has sealed them.
    pub fn verify(&self, cluster: &Cluster) -> Option<(u64, ZoneKeys)> {
        let Summary { charter, seal, roots: [_, books_root] } = &self.summary;
        self.summary.verify(cluster).ok()?;
        let keys = match &self.entry {
            Some(entry) if entry.path.root(&books::ZONE_KEYS, &entry.value) == *books_root => {
                borsh::from_slice(&entry.value).ok()?
            }
            None if !seal.claim.has_later_keys => ZoneKeys::only(&charter.key),
            _ => return None,
        };
        Some((seal.claim.height, keys))
    }
}
