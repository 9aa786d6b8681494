//! What sites tell each other to find out that a disk has lost votes.

use crate::{Identity, encode, ids::Round};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use septet_ledger::{PausesProof, SealedPauses, Version};

/// The vote journal of `epoch` reaches `view`, and a version at `height` is stored.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
#[allow(missing_docs)]
pub struct Mark {
    pub epoch: u64,
    pub view: u64,
    pub height: u64,
}

impl Mark {
    /// All that either of the two says.
    pub fn and(self, other: Self) -> Self {
        Self { height: self.height.max(other.height), ..self.max(other) }
    }
}

/// A mark, as peers keep it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct SignedMark {
    /// What is signed.
    pub mark: Mark,
    /// Tells one run of the signer from another: the date at which it began.
    pub run: u64,
    /// The history in which it was made. It says nothing about a disk that holds another.
    pub history: Option<Box<SealedPauses>>,
    /// The signer's.
    pub identity: Identity,
    signature: [u8; 64],
}

impl SignedMark {
    /// Signs `mark` for the history of the `stored` version.
    pub fn new(mark: Mark, run: u64, stored: Option<&Version>, key: &SigningKey) -> Self {
        let history = stored.map(|version| SealedPauses::of(version).into());
        let signature = key.sign(&Self::message(mark, run, &history)).to_bytes();
        Self { mark, run, history, identity: key.verifying_key().to_bytes(), signature }
    }

    fn message(mark: Mark, run: u64, history: &Option<Box<SealedPauses>>) -> [u8; 32] {
        blake3::derive_key("septet 1 mark", &encode(&(mark, run, history)))
    }

    /// Whether its identity has signed it.
    pub fn is_genuine(&self) -> bool {
        let (message, signature) =
            (Self::message(self.mark, self.run, &self.history), Signature::from(self.signature));
        VerifyingKey::from_bytes(&self.identity)
            .is_ok_and(|key| key.verify_strict(&message, &signature).is_ok())
    }
}

/// A peer's answer to a mark.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Recollection {
    /// The highest mark that the asker has left there.
    pub mark: SignedMark,
    /// The peer's newest seal.
    pub seal: Option<PausesProof>,
    /// The height of the highest block that the peer has kept.
    pub block_height: u64,
    /// The newest that the peer knows.
    pub finalizations: Vec<Bytes>,
}

/// Keeps an old answer from passing for a new one.
pub type Nonce = [u8; 16];

/// Where a site stands.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum VoteStatus {
    /// Its disk has gone back.
    HasLostVotes,
    /// It has voted to nullify this view, and its journal has nothing beyond the votes that run ahead of it.
    HasGivenUp(Round),
}

/// A standing, signed by an incarnation in answer to a nonce.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SignedVoteStatus(pub VoteStatus, pub [u8; 64]);
