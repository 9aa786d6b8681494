//! A signed zone: how it is kept, changed, answered from and proved. No I/O, and no clock.
//!
//! The zone is a [`trie`] with a [`leaf`] for each name, under its [`nsec3`] hash.
//!
//! 1. [`import()`] makes the first version from a zone file.
//! 2. A [`Draft`] edits it, and lists what the zone [`key`] must sign.
//! 3. A [`seal`] vouches for the result, and with it makes a [`Snapshot`].
//! 4. From that come each [`answer`], its [`proof`], and the [`Records`] of an [`export()`].

pub mod answer;
pub mod draft;
mod dump;
mod export;
mod fact;
pub mod frame;
pub mod import;
pub mod key;
pub mod leaf;
pub mod loadable;
pub mod marks;
pub mod names;
pub mod nsec3;
pub mod proof;
mod public_key;
mod records;
mod revision;
pub mod rules;
pub mod seal;
mod signed_serial;
pub mod stamp;
#[cfg(feature = "testing")]
pub mod testing;
pub mod trie;
pub mod undelegated;
mod zonemd;

pub use answer::Snapshot;
pub use draft::{
    CLUSTER_KEY_PREFIX, Delegation, Draft, Neighbour, Place, Replacement, Unsigned, differences,
    is_in_pool, touched,
};
pub use export::{export, export_owners, export_with_progress, rdata_text};
pub use fact::Fact;
pub use import::{ImportError, Imported, Note, import};
pub use key::{Validity, ZoneKey};
pub use leaf::{Leaf, Node, Owner, Record, Salt};
pub use public_key::{DNSKEY_TTL_S, KeyId, PublicKey};
pub use records::Records;
pub use revision::{Pending, Revision};
pub use seal::{Claim, Seal};
pub use signed_serial::SignedSerial;
pub use trie::Trie;
pub use zonemd::export_with_zonemd;

/// An absolute domain name, in lower case inside the zone.
pub type Name = domain::base::Name<bytes::Bytes>;
