//! Who is in force.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// A site's number, from 1. It is also its x-coordinate in the sharing of the key.
pub type Site = u8;

/// The public keys of one incarnation.
#[derive(
    Clone, Copy, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// Counts the site's incarnations, from 1.
    pub incarnation: u64,
    /// The Ed25519 key of its votes, links and notices.
    #[serde(with = "hex")]
    pub identity: [u8; 32],
    /// The key to which its summands are encrypted.
    #[serde(with = "hex")]
    pub one_time_key: [u8; 32],
}
