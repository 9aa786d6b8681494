//! An Ed25519 key that exists only as shares: any f+1 of 3f+1 sites sign, and f learn nothing.
//!
//! The crate knows no DNS, does no I/O and reads no clock. It has two protocols:
//!
//! - A [`Resharing`] makes the key, with no dealer, and later refreshes its shares. Its public
//!   result is a [`Sharing`]. Each site keeps its [`Summands`], and loads a [`Share`] from them.
//! - A [`Batch`] signs a list of messages in two rounds. A signature depends only on the message
//!   and the sharing, so every site gets the same bytes, and there is no nonce to store.
//!
//! [`frost`] signs with the same shares when fewer than 2f+1 sites are left.
//!
//! # What keeps the key secret
//!
//! If two honest sites answer round 2 for one nonce under different nonce points, f liars can
//! solve for the key. One wrong point from an (f+1)-th site, even an honest one, is enough to
//! bring that about. The code cites these rules by number, and each has a test that shows the
//! attack.
//!
//! 1. Clear the cofactor after interpolating. Parity checks do not exclude torsion.
//! 2. Authenticate each row with its sender, its sharing and every message of the batch, under
//!    keys that change with the sharing.
//! 3. Check stored summands against the logged points at every load, and check that the share
//!    points interpolate to the key.
//! 4. Hash the sharing and the exact bytes signed into the nonce.
//! 5. Draw new seeds in every resharing, and erase the old ones: all the seeds of a key period,
//!    with any one of its signatures, are the key.
//! 6. Send round 2 only for committed data. Round 1 is safe for any input.
//!
//! Signing follows Arctic (Komlo and Goldberg, ePrint 2024/466). Its composition with resharing
//! has had no review by an outside cryptographer.

mod error;
pub mod frost;
mod group;
mod hash;
mod poly;
mod reshare;
mod share;
mod sharing;
mod sign;
mod stack;

pub use error::{Error, Flaw};
pub use group::Group;
pub use reshare::{Ciphertext, Dealing, OneTimeKey, OneTimeSecret, Piece, Resharing};
pub use share::{Share, Summands};
pub use sharing::Sharing;
pub use sign::{Batch, Committed, Packet, Round};
pub use stack::with_clean_stack;
