//! What a site knows of its mirrors. None of it is on the log.

use serde::{Deserialize, Serialize};
use std::net::IpAddr;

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

/// What a replica says of one of its mirrors.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct MirrorStatus {
    /// As on its card.
    pub name: String,
    /// The time since it last asked this process, if it ever has. A mirror asks ten times a second or more.
    pub silent_ms: Option<u64>,
    /// The serial that the replica served then.
    pub serial: Option<u32>,
}

/// The last transfer to one stock secondary. A status is public, so it has no address.
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Serialize,
    Deserialize,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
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
