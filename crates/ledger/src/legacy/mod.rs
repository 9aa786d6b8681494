//! What levels 6 to 9 did differently, for the blocks that earlier releases have stored.
//!
//! **Rule:** a stored block is executed bit for bit as the release that ordered it would have done.
//! Its updates may have been acknowledged, and another site may have sealed its version.
//!
//! The rest of the crate has the rules of the [live level](Level::NEWEST), and compares no levels.
//! Where an old level differed, it first calls a function of this folder, and passes the level of the
//! block. That function gives the old rule's result, or `None` or `false` if the live rule applies:
//!
//! ```text
//! if let Some(step) = legacy::blocks::serial_step(level) {
//!     return step;
//! }
//! ```
//!
//! So the live rules are what remains without the lines that name `legacy`. The [raise] takes a cluster
//! from an old level to the live one.

pub(crate) mod bar;
pub(crate) mod blocks;
pub(crate) mod history;
pub(crate) mod keys;
mod mend;
pub(crate) mod names;
pub(crate) mod orders;
pub(crate) mod outcomes;
pub(crate) mod raise;
pub(crate) mod turns;
pub(crate) mod updates;
pub(crate) mod work;

use crate::Level;
use borsh::{
    BorshDeserialize, BorshSerialize,
    io::{self, Read, Write},
};

impl Level {
    /// The lowest whose data this release opens.
    pub const OLDEST: Self = Self::V6;
    /// That of commit 9c93cd50.
    pub const V6: Self = Self(6);
    /// That of release 0.1.0.
    pub const V7: Self = Self(7);
    /// That of release 0.2.0.
    pub const V8: Self = Self(8);
    /// That of commit 82180db4.
    pub const V9: Self = Self(9);

    /// Whether a cluster at this level has yet to be raised. An old rule names its levels instead, since
    /// this comes to mean one more with each release.
    pub fn is_old(self) -> bool {
        self < Self::NEWEST
    }

    /// Writes the end of a [`Progress`](crate::Progress), which has no level at level 6.
    ///
    /// Commit 9c93cd50 stops at the extra bytes. It would overlook an entry with a key of its own.
    pub(crate) fn write_last(&self, writer: &mut impl Write) -> io::Result<()> {
        if *self == Self::V6 { Ok(()) } else { BorshSerialize::serialize(self, writer) }
    }

    /// Reads what [`Self::write_last`] wrote. Whatever a later level has put behind it is skipped,
    /// so that every release can read the level of any state.
    pub(crate) fn read_last(reader: &mut impl Read) -> io::Result<Self> {
        let mut rest = Vec::new();
        match reader.read_to_end(&mut rest)? {
            0 => Ok(Self::V6),
            _ => BorshDeserialize::deserialize(&mut &rest[..]),
        }
    }
}

/// What a state or a report without a level means.
impl Default for Level {
    fn default() -> Self {
        Self::V6
    }
}
