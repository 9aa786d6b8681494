//! Which releases can talk to each other.
//!
//! A release speaks one protocol, and names it in every handshake. Processes that name different ones
//! make no link, and each treats the other as out of reach. So a message that cannot be decoded is a lie,
//! and never a sign of another release.
//!
//! **Rule:** a release takes a new number if it adds a level, or changes what a replica exchanges with
//! its peers, its mirrors or its warden.

use crate::Cluster;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::fmt;

/// The number of a protocol. A report that names none has 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "Named", into = "Named")]
pub struct Protocol(pub u16);

/// How every release names its protocol, in handshakes and in its status. Both numbers are the same.
///
/// Rule: this layout never changes, so that any two releases can tell that they differ.
#[derive(Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
struct Named {
    oldest: u16,
    newest: u16,
}

impl From<Named> for Protocol {
    fn from(named: Named) -> Self {
        Self(named.oldest)
    }
}

impl From<Protocol> for Named {
    fn from(Protocol(number): Protocol) -> Self {
        Self { oldest: number, newest: number }
    }
}

/// A peer that speaks another protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it runs another release, which speaks {theirs}, while this one speaks {ours}")]
pub struct OtherRelease {
    /// What this process speaks.
    pub ours: Protocol,
    /// What the peer speaks.
    pub theirs: Protocol,
}

impl Protocol {
    /// That of this release.
    pub const SPOKEN: Self = Self(10);

    /// How a handshake names it.
    pub fn to_bytes(self) -> [u8; 4] {
        let mut bytes = [0; 4];
        borsh::to_writer(&mut bytes[..], &Named::from(self)).expect("it takes four bytes");
        bytes
    }

    /// Fails unless the peer that has sent `named` speaks this one too.
    pub fn expect_of(self, named: [u8; 4]) -> Result<(), OtherRelease> {
        let theirs = borsh::from_slice::<Named>(&named).expect("any four bytes will do").into();
        (theirs == self).then_some(()).ok_or(OtherRelease { ours: self, theirs })
    }
}

impl fmt::Display for Protocol {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "protocol {}", self.0)
    }
}

/// Begins each request to a transfer port, and each link of a mirror: 24 bytes of the cluster's id, the
/// next four inverted, and the caller's [`Protocol`].
pub type Greeting = [u8; 32];

/// Why a [`Greeting`] is not answered.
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
        let mut greeting = self.id;
        greeting[24..28].iter_mut().for_each(|byte| *byte = !*byte);
        greeting[28..].copy_from_slice(&self.protocol.to_bytes());
        greeting
    }

    /// Whether to answer a caller that has sent `greeting`.
    pub fn welcome(&self, greeting: &Greeting) -> Result<(), Unwelcome> {
        let (cluster, named) = greeting.split_last_chunk().expect("it is longer than that");
        if *greeting == self.id {
            // The bare id names no protocol.
            Err(OtherRelease { ours: self.protocol, theirs: Protocol::default() }.into())
        } else if self.greeting().starts_with(cluster) {
            Ok(self.protocol.expect_of(*named)?)
        } else {
            Err(Unwelcome::OtherCluster)
        }
    }
}
