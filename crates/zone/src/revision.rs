//! Names one state of the zone, also while the serial rises only once in a period.
//!
//! Rule: whatever compares two zones compares their revisions. Two versions with one serial can
//! differ in any name.

use std::fmt;
use std::num::NonZeroU32;

use borsh::{BorshDeserialize, BorshSerialize};

/// What a seal says of the changes that its serial does not show yet. A version without any is *exact*.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pending {
    /// How many versions have changed the zone since the serial last rose.
    pub versions: NonZeroU32,
    /// The height at which it rose.
    pub since_height: u64,
}

/// In one history, two versions have the same zone if they have the same revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Revision {
    /// That of the SOA.
    pub serial: u32,
    /// See [`Pending::versions`]. It is zero in an exact version.
    pub pending: u32,
}

impl Revision {
    /// That of the first version with this serial.
    pub const fn exact(serial: u32) -> Self {
        Self { serial, pending: 0 }
    }

    /// Serials are compared by RFC 1982.
    pub fn is_after(self, other: Self) -> bool {
        (self.serial.wrapping_sub(other.serial).cast_signed(), self.pending) > (0, other.pending)
    }
}

impl fmt::Display for Revision {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.pending {
            0 => write!(f, "{}", self.serial),
            pending => write!(f, "{}+{pending}", self.serial),
        }
    }
}
