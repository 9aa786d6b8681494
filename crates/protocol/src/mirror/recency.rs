//! How a mirror knows that its roster is not one of long ago.
//!
//! A thief of an old identity who is on the path can keep all later rosters from the mirror. It cannot
//! show a recent seal with its own roster, nor have the site key sign the mirror's nonce.
//!
//! Rule: a mirror answers only for [`TRUST`] after one of those. So it needs the site key only while
//! nothing is sealed, or its clock is wrong.

use crate::Identity;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::Attestation;
use std::time::Duration;

const TRUST: Duration = Duration::from_secs(300);
/// A mirror sends a challenge when its evidence is this old.
const RENEWAL: Duration = Duration::from_secs(30);

/// A mirror's nonce.
pub type Challenge = [u8; 16];

/// The site key's word that a process answered for the site after it had got these challenges.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Response {
    /// Those of all mirrors that were waiting.
    pub challenges: Vec<Challenge>,
    /// Of their [subject](Self::subject).
    pub attestation: Attestation,
}

impl Response {
    /// What the process with this `identity` needs signed.
    pub fn subject(identity: &Identity, challenges: &[Challenge]) -> [u8; 32] {
        blake3::derive_key("septet 1 challenges", &[identity, challenges.as_flattened()].concat())
    }
}

/// The uptime until which some evidence counts.
#[derive(Clone, Copy, Default)]
pub struct Recency(Duration);

impl Recency {
    /// Takes evidence that is `age` old at the uptime `now`.
    pub fn renew(&mut self, now: Duration, age: Duration) {
        self.0 = self.0.max((now + TRUST).saturating_sub(age));
    }

    /// Whether it still counts.
    pub fn holds(self, now: Duration) -> bool {
        now < self.0
    }

    /// Whether it is time for a challenge.
    pub fn is_due(self, now: Duration) -> bool {
        !self.holds(now + TRUST - RENEWAL)
    }
}
