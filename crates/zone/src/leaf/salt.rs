//! The secret that keeps strangers from testing guesses against a leaf's hash.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

/// One for a whole zone. Only those who may have all its leaves get it.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Salt(pub [u8; 32]);

impl fmt::Debug for Salt {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Salt(..)")
    }
}
