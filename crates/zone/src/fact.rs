//! What an answer says, in parts that change apart.
//!
//! A query waits for an update that is on its way only if that changes a fact in its answer. So a new
//! name does not hold up its neighbour's referral, unless that shows the neighbour's NSEC3 record.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::trie::Key;

/// One thing that an answer can say of the zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Fact {
    /// The records of the name with this hash, or that there is no such name. Their signatures and
    /// the SOA's serial are no part of it.
    Records(Key),
    /// The NSEC3 record of the name with this hash: the next hash, and the types.
    Nsec3(Key),
}

impl Fact {
    /// The hash of its name.
    #[inline]
    pub fn key(&self) -> &Key {
        let (Self::Records(key) | Self::Nsec3(key)) = self;
        key
    }
}
