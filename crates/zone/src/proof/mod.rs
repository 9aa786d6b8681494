//! Answers that prove themselves: the leaves behind them, with Merkle paths up to a seal.
//!
//! 1. A client sends [`Ask::query`].
//! 2. A replica finds the leaves that its answer would read, a [`Reading`], and sends those.
//! 3. The client takes them out of the reply with [`Evidence::parse`], and has [`Proof::verify`]
//!    check them against the zone key alone.
//! 4. [`Proven::answer`] builds the answer, with the code that a replica would have used.
//!
//! In a salted zone a proof shows only those parts of its leaves that the answer reads. Whole leaves
//! are shown only by a cluster that has not yet been raised to level 9.
//!
//! A proof shows what a version held, and not that it is the newest. For that a client compares
//! [`Proven::digest`] with the [`Attestation`] of other sites. `docs/proofs.md` has the format.

mod abridged;
mod reading;
pub(crate) mod redacted;
mod size;
mod verify;
mod wire;

pub use self::reading::Reading;
pub use self::size::{Unprovable, check_large_delegation, check_size};
pub use self::verify::{Proven, Told, Verifier};
pub use self::wire::{
    Ask, Attestation, Body, Evidence, FOLLOW_UP_CODE, OPTION_CODE, OUTAGE_WITHOUT_SERIAL, Proof,
    ProvenLeaf, Wants,
};
use crate::trie::Hash;

/// An Ed25519 public key, by which a replica is known.
pub type VotingKey = [u8; 32];

/// What a seal says of the roster whose voting keys these are, by site.
pub fn roster_digest(voting_keys: &[VotingKey]) -> Hash {
    let mut hasher = blake3::Hasher::new_derive_key("septet 1 roster");
    hasher.update(&(voting_keys.len() as u32).to_le_bytes()).update(voting_keys.as_flattened());
    hasher.finalize().into()
}

/// Why a reply is no use. No honest replica causes any of these but the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// It has an error code, such as SERVFAIL while catching up, or was truncated.
    #[error("the reply has no proof (rcode {rcode}, truncated: {truncated}); ask another site")]
    Declined {
        /// The low four bits of the reply's code.
        rcode: u8,
        /// Whether asking over TCP would help.
        truncated: bool,
    },
    /// It does not follow the format, or exceeds a limit.
    #[error("the reply is malformed")]
    Malformed,
    /// The seal is forged, of another zone, or of a version that is never served.
    #[error("the seal is not the zone key's seal of a whole zone")]
    BadSeal,
    /// A leaf is forged, or of another version.
    #[error("a leaf's path does not lead to the sealed root")]
    BadPath,
    /// The voting keys are not those of the seal.
    #[error("the roster is not the sealed one")]
    BadRoster,
    /// A name that the answer depends on has neither its leaf nor one that denies it.
    #[error("a leaf that the answer needs is missing")]
    Omission,
}
