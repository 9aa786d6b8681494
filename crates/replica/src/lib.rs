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

mod admission;
mod budget;
mod clock;
mod conduct;
mod consensus;
mod date_quorum;
mod dates;
mod disk_failure;
mod execute;
pub mod files;
mod fitness;
mod forks;
mod inbox;
mod inside;
mod lane;
mod link_pair;
mod links;
mod mempool;
mod meter;
mod metered;
mod notary;
pub mod outage;
mod pass_through;
mod problems;
pub mod process;
mod publish;
pub mod remains;
mod replica;
mod reshare;
mod round_trips;
pub mod secrets;
mod served;
mod shared;
mod sign;
mod store;
mod succession;
mod sync;
mod timing;
mod watchdog;
mod watched;

pub use clock::Date;
pub use conduct::{Conduct, Honest};
pub use dates::Confirmation;
pub use fitness::Unfit;
pub use inside::Inside;
pub use lane::Lane;
pub use links::Peer;
pub use publish::{Policy, Uptime, leases};
pub use replica::{Config, Replica};
pub use round_trips::bound_ms;
pub use served::served;
pub use store::{DataFolder, ReadOnlyFile, Room, StoreLimits, store_imported, stored_version};
pub use timing::Timing;

/// What replicas send each other, in borsh. Only a [`Conduct`] has use for it.
pub mod wire {
    pub use crate::{
        consensus::{BlockMessage, Scheme},
        mempool::Gossip,
        sign::{BatchId, Message as SigningMessage},
        sync::{Reply, Request, Table},
    };
}

use commonware_runtime::{Clock, Metrics, Network, Resolver, Spawner, Storage};
use rand_core::CryptoRng;

/// The world as a replica sees it: the operating system, or a seeded simulation.
pub trait Runtime: Spawner + Clock + CryptoRng + Network + Resolver + Storage + Metrics {}

impl<E: Spawner + Clock + CryptoRng + Network + Resolver + Storage + Metrics> Runtime for E {}

fn encode(value: &impl borsh::BorshSerialize) -> bytes::Bytes {
    borsh::to_vec(value).expect("a vector takes any input").into()
}
