//! The keys that sign the zone.
//!
//! The *cluster key* is made at the founding and signs every seal. It is also zone key 0, until a
//! rollover replaces it. Each *later* zone key is shared beside it, in the same resharings.

mod caches;
mod foreign;
mod inherit;
mod later;
mod report;
mod rollover;
mod shares;
mod stopwatch;

pub(crate) use caches::Caches;
pub use later::{LaterKey, OpenKey, Trailing};
pub use report::{KeyReport, KeyState, KeysProof, KeysReport};
pub use rollover::{Algorithm, Key, KeyObjection, Stage, ZoneKeys};
pub use shares::Shares;
pub(crate) use stopwatch::{Stopwatch, WaitSeen};

/// Counts a cluster's zone keys. None is used twice.
pub type KeyNumber = u32;
/// The number of the cluster key.
pub const CLUSTER_KEY: KeyNumber = 0;
