//! The registrar's client: builds and signs updates, and sends them until their outcome is known.
//!
//! No single replica is trusted. An update counts as saved, or as refused, only when f+1 sites
//! have signed the same, so that at least one of them is honest. Their keys are those that the
//! zone key has sealed within [`RECENT`], so the network is not trusted either, but this machine's
//! clock must be about right. The signatures make a [`Receipt`], which anyone can check offline.
//! `examples/register.rs` is a whole program.
//!
//! ```no_run
//! use septet_client::{Client, Cluster, DEFAULT_LIFETIME, Outcome, RegistrarKey, Update, script};
//! use std::time::{Duration, Instant, SystemTime};
//!
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! let cluster = Cluster::load("cluster.json")?;
//! let key = RegistrarKey::load("Kr1.+015+31294.private")?;
//! let client = Client::new(&cluster);
//!
//! let signed = Update::new(&cluster.origin)
//!     .require_no_name(&"ink.quill.".parse()?)
//!     .add(&script::record("ink.quill. 3600 NS ns.example.net.")?)
//!     .sign(&key, SystemTime::now(), DEFAULT_LIFETIME);
//! match client.submit(&signed, Instant::now() + Duration::from_secs(30)).await {
//!     Outcome::Saved { sites } => println!("saved, say sites {sites:?}"),
//!     Outcome::Refused { rcode, .. } => println!("refused: {rcode}"),
//!     Outcome::Unknown { .. } => println!("submit the same signed update again"),
//! }
//! # Ok(()) }
//! ```

mod changes;
mod channel;
mod client;
mod cluster;
mod congestion;
mod current;
mod export;
mod floor;
pub mod guard;
mod http;
mod key;
mod link;
mod names;
pub mod operators;
mod pipeline;
pub mod primary;
mod receipt;
mod rollback;
pub mod salvage;
pub mod script;
mod series;
mod signed;
mod state_files;
mod tally;
#[cfg(feature = "testing")]
pub mod testing;
mod trust;
mod update;
mod window;

pub use changes::{archive, current_changes, last_changes, recent_changes};
pub use client::Client;
pub use cluster::{Cluster, MirrorEntry, RegistrarEntry, ReplicaEntry};
pub use current::current_status;
pub use export::{
    ExportError, Exported, Fetched, REGISTRY_AS_OWNER, Wanted, export, export_with_owners, fetch,
    fetch_into,
};
pub use http::{seals, status, status_of};
pub use key::RegistrarKey;
pub use names::NameReader;
pub use pipeline::{Finished, Pipeline};
pub use receipt::{InvalidReceipt, Receipt};
pub use rollback::{Rollback, RollbackDetector};
pub use signed::{Report, Reporters, signed_status};
pub use tally::Outcome;
pub use trust::RECENT;
pub use update::{DEFAULT_LIFETIME, SignedUpdate, Update};

use std::path::{Path, PathBuf};

/// A file that cannot be read or written, or that does not hold what it should.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct FileError {
    path: PathBuf,
    problem: String,
}

impl FileError {
    fn new(path: &Path, problem: impl ToString) -> Self {
        Self { path: path.into(), problem: problem.to_string() }
    }
}
