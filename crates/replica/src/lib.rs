//! One replica: order, execute, sign, seal, store, expose.
//!
//! An update passes through the stages once, in this order:
//!
//! | Module     | Does |
//! |------------|------|
//! | `intake`   | checks it, holds it for a leader, and keeps its sender waiting |
//! | `order`    | agrees on a block that contains it |
//! | `execute` | executes the block, and takes the version through signing and sealing |
//! | `sign`     | runs the two rounds of each batch |
//! | `store`    | writes the sealed version to disk |
//! | `fresh`    | serves it once no peer can answer without it, and lets `intake` acknowledge |
//!
//! Beside them, `reshare` plays this replica's part in making and refreshing the key, and
//! `transfer` fetches what it has missed. `fitness` finds out a disk that has gone back, and
//! `succession` brings a new incarnation into the roster. [`outage`] decides what may be served
//! without a lease.
//!
//! All of this takes time, randomness, network and disk from a [`Runtime`]. [`process`] puts it on
//! a real one, behind real DNS sockets.

mod clock;
mod consensus;
mod dates;
mod execute;
pub mod files;
mod forks;
mod hooks;
mod inside;
mod mempool;
mod meter;
mod net;
mod node;
mod outage;
mod pass_through;
mod problems;
pub mod process;
mod publish;
mod recovery;
pub mod secrets;
mod shared;
mod signing;
mod store;
mod sync;
mod unfit;
mod vote_gate;
mod votes;
mod watched;

pub use clock::Date;
pub use dates::Confirmation;
pub use hooks::{Conduct, Honest};
pub use inside::Inside;
pub use node::{Config, Replica};
pub use publish::Uptime;
pub use recovery::remains;
pub use store::{DataFolder, ReadOnlyFile, Room, StoreLimits, store_imported, stored_version};
pub use unfit::Unfit;
pub use votes::Scheme;

use commonware_runtime::{Clock, Metrics, Network, Resolver, Spawner, Storage};
use rand_core::CryptoRng;

/// The world as a replica sees it: the operating system, or a seeded simulation.
pub trait Runtime: Spawner + Clock + CryptoRng + Network + Resolver + Storage + Metrics {}

impl<E: Spawner + Clock + CryptoRng + Network + Resolver + Storage + Metrics> Runtime for E {}
