//! A key that exists only as shares: 2f+1 of 3f+1 sites sign, and f learn nothing.
//!
//! The crate knows no DNS, does no I/O and reads no clock. It has two protocols:
//!
//! - A [`Resharing`] makes the key, with no dealer, and later refreshes its shares. Its public
//!   result is a [`Sharing`]. Each site keeps its [`Summands`], and loads a [`Share`] from them.
//! - A [`Batch`] signs a list of messages in two rounds. A signature depends only on the message
//!   and the sharing, so every site gets the same bytes, and there is no nonce to store.
//!
//! Those names are for Ed25519. [`p256`] has the same for ECDSA, and [`generic`] and [`any`] for either.
//! [`frost`] signs with f+1 shares of an Ed25519 key, when fewer than 2f+1 sites are left.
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
//! 7. Shift a new P-256 key by a hash of its dealings. Otherwise the last dealer can choose its
//!    part so that it owns a signature on a message of its choice.
//! 8. Give each key a resharing of its own, whose digest covers the key's number and curve.
//! 9. Derive the masks of an ECDSA share from r too, and not only from the message.
//! 10. Make each sharing of zero from f outputs of every seed.
//! 11. Calculate each ECDSA share twice, from separate copies of the share, seeds, digest and r.
//! 12. Verify an ECDSA signature against the whole point R, and give out the low s.
//!
//! Ed25519 follows Arctic (Komlo and Goldberg, ePrint 2024/466). No outside cryptographer has
//! reviewed its composition with resharing, or any part of the ECDSA.

pub mod any;
mod curve;
mod ed25519;
mod error;
pub mod frost;
mod group;
mod hash;
pub mod p256;
mod poly;
mod reshare;
mod share;
mod sharing;
mod sign;
mod stack;

pub use ed25519::Ed25519;
pub use error::{Error, Flaw};
pub use group::Group;
pub use reshare::{Ciphertext, OneTimeKey, OneTimeSecret};
pub use sign::{Committed, Packet, Round};
pub use stack::with_clean_stack;

/// The types that depend on the curve, for code that works with either.
pub mod generic {
    pub use crate::curve::Curve;
    pub use crate::reshare::{Dealing, Piece, Resharing};
    pub use crate::share::{Share, Summands};
    pub use crate::sharing::Sharing;
    pub use crate::sign::{Batch, Scheme};
}

/// Gives each of the [`generic`] types a name for one curve.
macro_rules! aliases {
    ($curve:ty) => {
        crate::aliases!($curve: Batch Dealing Piece Resharing Share Sharing Summands);
    };
    ($curve:ty: $($name:ident)*) => {$(
        #[doc = concat!("[`", stringify!($name), "`](crate::generic::", stringify!($name), ")")]
        #[doc = concat!("on [`", stringify!($curve), "`].")]
        pub type $name = crate::generic::$name<$curve>;
    )*};
}
use aliases;

aliases!(Ed25519);
