//! What a site knows of its mirrors. None of it is on the log.

use crate::{Cluster, Roster, Site};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{net::IpAddr, num::NonZeroU8, time::Duration};

/// A mirror that a site admits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MirrorCard {
    /// For logs and the status.
    pub name: String,
    /// The address from which it calls the replica.
    pub host: IpAddr,
    /// Its Ed25519 key.
    #[serde(with = "hex")]
    pub key: [u8; 32],
}

impl MirrorCard {
    /// With more, a site's status would be longer than clients accept.
    pub const MAX_PER_SITE: u16 = 256;

    /// Fails unless `name` can stand as it is in TOML, in a log and in NSID.
    pub fn check_name(name: &str) -> Result<(), String> {
        let is_plain = name.bytes().all(|it| it.is_ascii_alphanumeric() || b".-".contains(&it));
        let problem = || {
            format!(
                "{name:?} is no name for a mirror: use 1 to 64 letters, digits, dots and hyphens"
            )
        };
        (is_plain && (1..=64).contains(&name.len())).then_some(()).ok_or_else(problem)
    }
}

/// A site key's word that a process which the log does not name answers for the site: a stand-in, a
/// candidate whose ticket cannot get onto the log, or a site that has withdrawn. Only mirrors heed it.
#[derive(
    Clone, Copy, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct Warrant {
    /// The Ed25519 key that the process proves to its mirrors.
    #[serde(with = "hex")]
    pub key: [u8; 32],
    /// It is void once a later incarnation of the site is in force.
    pub last_incarnation: u64,
    /// By the site key.
    #[serde(with = "hex")]
    pub signature: [u8; 64],
}

impl Warrant {
    /// One for `site` of the cluster with this id, whose site key can `sign` a digest.
    pub fn new<E>(
        (cluster, site): (&[u8; 32], Site),
        key: [u8; 32],
        last_incarnation: u64,
        sign: impl FnOnce(&[u8; 32]) -> Result<[u8; 64], E>,
    ) -> Result<Self, E> {
        let blank = Self { key, last_incarnation, signature: [0; 64] };
        Ok(Self { signature: sign(&blank.signed_bytes(cluster, site))?, ..blank })
    }

    /// Whether it counts for `site` under `roster`.
    pub fn holds(&self, cluster: &Cluster, site: Site, roster: &Roster) -> bool {
        let message = self.signed_bytes(&cluster.id, site);
        roster.card(site).is_some_and(|it| {
            it.member.incarnation <= self.last_incarnation
                && crate::verifies(&it.site_key, &message, &self.signature)
        })
    }

    fn signed_bytes(&self, cluster: &[u8; 32], site: Site) -> [u8; 32] {
        let parts = [&cluster[..], &[site], &self.key, &self.last_incarnation.to_le_bytes()];
        blake3::derive_key("septet 1 warrant", &parts.concat())
    }
}

/// A site key's word that a process answered for the site after it had got its mirrors' challenges.
#[derive(
    Clone, Copy, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct Attestation {
    /// The digest of those challenges, and of the process's identity.
    #[serde(with = "hex")]
    pub subject: [u8; 32],
    /// By the site key.
    #[serde(with = "hex")]
    pub signature: [u8; 64],
}

impl Attestation {
    /// One for `site` of the cluster with this id, whose site key can `sign` a digest.
    pub fn new<E>(
        (cluster, site): (&[u8; 32], Site),
        subject: [u8; 32],
        sign: impl FnOnce(&[u8; 32]) -> Result<[u8; 64], E>,
    ) -> Result<Self, E> {
        Ok(Self { subject, signature: sign(&Self::signed_bytes(cluster, site, &subject))? })
    }

    /// Whether the key that `site` has in `roster` has signed it.
    pub fn is_signed(&self, cluster: &Cluster, site: Site, roster: &Roster) -> bool {
        let message = Self::signed_bytes(&cluster.id, site, &self.subject);
        roster.card(site).is_some_and(|it| crate::verifies(&it.site_key, &message, &self.signature))
    }

    fn signed_bytes(cluster: &[u8; 32], site: Site, subject: &[u8; 32]) -> [u8; 32] {
        blake3::derive_key("septet 1 attestation", &[&cluster[..], &[site], subject].concat())
    }
}

/// What a replica says of one of its mirrors.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct MirrorStatus {
    /// As on its card.
    pub name: String,
    /// The time since it last told this process that it serves, if it ever has. It does ten times a second.
    pub silent_ms: Option<u64>,
    /// The serial that the replica served then.
    pub serial: Option<u32>,
    /// As [`Status::rate_limited`](crate::Status::rate_limited), by what it said then.
    pub rate_limited: u32,
    /// Its outside clock is down, or has missed a pause.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub clock_failing: bool,
    /// As [`Status::failing_secondaries`](crate::Status::failing_secondaries).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub failing_secondaries: Option<NonZeroU8>,
}

impl MirrorStatus {
    /// What a mirror has said holds for this long. It speaks ten times a second.
    pub const REPORT_LIFETIME: Duration = Duration::from_secs(2);

    /// False if it is taken to be down, or to refuse queries.
    pub fn is_heard(&self) -> bool {
        self.silent_ms.is_some_and(|ms| Duration::from_millis(ms) < Self::REPORT_LIFETIME)
    }
}

/// The last transfer to one stock secondary. A status is public, so it has no address.
#[derive(
    Clone, Debug, Default, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(default)]
pub struct SecondaryStatus {
    /// The mirror that is its primary, unless the reporter itself is.
    pub mirror: Option<String>,
    /// The place of its entry in that primary's `allow`, from 1.
    pub entry: u32,
    /// The serial that it was sent.
    pub serial: u32,
    /// The time since then.
    pub age_s: u64,
}
