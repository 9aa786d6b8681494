//! The SOA of a version that was signed, and never sealed.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Validity;

/// What an SOA has beyond that of an earlier version with the same apex.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaterSoa {
    /// Of its version.
    pub height: u64,
    /// Its serial.
    pub serial: u32,
    /// Of its signature.
    pub validity: Validity,
    /// The zone key's.
    pub signature: [u8; 64],
}
