//! What levels 6 to 8 did differently, for the blocks that earlier releases have stored.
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
//! So the live rules are what remains without the lines that name `legacy`.

pub(crate) mod blocks;

use crate::Level;

impl Level {
    /// That of commit 9c93cd50, and the lowest.
    pub const V6: Self = Self(6);
    /// That of release 0.1.0.
    pub const V7: Self = Self(7);
    /// That of release 0.2.0.
    pub const V8: Self = Self(8);
}
