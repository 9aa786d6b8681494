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

mod consensus;
mod control;
mod dates;
mod execute;
pub mod files;
mod hooks;
mod inside;
mod mempool;
mod net;
mod node;
mod outage;
pub mod process;
mod publish;
mod recovery;
pub mod secrets;
mod signing;
mod unfit;
mod vote_gate;
mod votes;

pub use dates::Confirmation;
pub use hooks::VoterHooks;
pub use inside::{Conduct, Inside};
pub use node::{Config, Replica};
pub use recovery::remains;
pub use unfit::Unfit;
pub use votes::Scheme;
