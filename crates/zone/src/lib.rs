//! Leaves, the trie, answers and proofs.

pub mod answer;
pub mod key;
pub mod leaf;
pub mod nsec3;
pub mod seal;
pub mod trie;

pub use answer::Snapshot;
pub use key::{Validity, ZoneKey};
pub use leaf::{Leaf, Node, Owner, Record};
pub use seal::{Claim, Seal};
pub use trie::Trie;

/// An absolute domain name, in lower case inside the zone.
pub type Name = domain::base::Name<bytes::Bytes>;
