//! Which releases can talk to each other.
//!
//! A release speaks a range of protocols, and says so in every handshake. Two sites use the newest
//! that they share, and have no connection if they share none. So a message that cannot be decoded
//! is a lie, and never a sign of another release.
//!
//! **Rule:** a release that changes what passes between sites adds a protocol, and still speaks that
//! of the release before it. A cluster can then be upgraded one site at a time.

use crate::Cluster;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::fmt;

/// A range of protocol numbers.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Protocols {
    /// The first.
    pub oldest: u16,
    /// The last.
    pub newest: u16,
}

/// A peer with which this site has no protocol in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it runs another release, which speaks {theirs}, while this one speaks {ours}")]
pub struct OtherRelease {
    /// What this site speaks.
    pub ours: Protocols,
    /// What the peer speaks.
    pub theirs: Protocols,
}

impl Protocols {
    /// Those of this release.
    pub const SPOKEN: Self = Self { oldest: 7, newest: 7 };
    /// That of commit 9c93cd50, which names none. No later release speaks it.
    pub const UNNAMED: Self = Self { oldest: 6, newest: 6 };

    /// The protocol to use with a peer that speaks `theirs`.
    pub fn agree(self, theirs: Self) -> Result<u16, OtherRelease> {
        let newest = self.newest.min(theirs.newest);
        let is_shared = newest >= self.oldest.max(theirs.oldest);
        is_shared.then_some(newest).ok_or(OtherRelease { ours: self, theirs })
    }
}

/// What a report without any means.
impl Default for Protocols {
    fn default() -> Self {
        Self::UNNAMED
    }
}

impl fmt::Display for Protocols {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self { oldest, newest } if oldest == newest => write!(f, "protocol {newest}"),
            Self { oldest, newest } => write!(f, "protocols {oldest} to {newest}"),
        }
    }
}

/// Begins each request to a transfer port: 24 bytes of the cluster's id, the next four inverted,
/// and the caller's [`Protocols`].
///
/// Commit 9c93cd50 sends the whole id there, and closes a connection on anything else.
pub type Greeting = [u8; 32];

/// Why a transfer port does not answer a [`Greeting`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message says what it means")]
pub enum Unwelcome {
    #[error("it belongs to another cluster")]
    OtherCluster,
    #[error(transparent)]
    OtherRelease(#[from] OtherRelease),
}

impl Cluster {
    /// That of this process.
    pub fn greeting(&self) -> Greeting {
        self.greeting_in(self.protocols)
    }

    /// The same on a link that has `protocols` of its own.
    pub fn greeting_in(&self, protocols: Protocols) -> Greeting {
        let mut greeting = self.id;
        greeting[24..28].iter_mut().for_each(|byte| *byte = !*byte);
        borsh::to_writer(&mut greeting[28..], &protocols).expect("they take four bytes");
        greeting
    }

    /// The protocol in which to answer a caller that has sent `greeting`.
    pub fn welcome(&self, greeting: &Greeting) -> Result<u16, Unwelcome> {
        self.welcome_in(self.protocols, greeting)
    }

    /// The same on a link that has `protocols` of its own.
    pub fn welcome_in(&self, protocols: Protocols, greeting: &Greeting) -> Result<u16, Unwelcome> {
        let theirs = if *greeting == self.id {
            Protocols::UNNAMED
        } else if greeting[..28] == self.greeting()[..28] {
            borsh::from_slice(&greeting[28..]).expect("any four bytes are a range")
        } else {
            return Err(Unwelcome::OtherCluster);
        };
        Ok(protocols.agree(theirs)?)
    }
}
