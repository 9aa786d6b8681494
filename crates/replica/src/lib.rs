//! One replica: a [follower](septet_follower) that also votes and signs.
//!
//! An update passes through the stages once, in this order:
//!
//! | Module | Does |
//! |---|---|
//! | `mempool` | checks it, holds it for a leader, and keeps its sender waiting |
//! | `consensus` | agrees on a block that contains it |
//! | `execute` | executes the block, and takes the version through signing and sealing |
//! | `signing` | runs the two rounds of each batch, and reshares the key |
//! | the follower's `store` | writes the sealed version to disk |
//! | `publish` | serves it once no peer can answer without it, and lets `mempool` acknowledge |
//!
//! The other modules support those:
//!
//! | Module | Does |
//! |---|---|
//! | `net` | carries messages over authenticated links |
//! | [`secrets`] | keeps the incarnation's keys, and erases them |
//! | `votes` | signs votes, and keeps them on disk |
//! | `dates` | judges the dates of blocks |
//! | `vote_gate` | says whether the replica may vote, and why not |
//! | `outage` | gives and collects pledges while the replica has no lease |
//! | `control` | answers the peers' requests for anything but versions |
//! | `recovery` | brings a new incarnation into the roster |
//! | `hooks`, `inside` | let the lab inject faults |
//! | `node` | builds all of them, and gives each what it reads and writes |
//!
//! They take time, randomness, network and disk from a [`Runtime`](septet_follower::runtime::Runtime).
//! [`process`] puts them on the operating system's, behind real DNS sockets.

mod attempt;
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

pub use attempt::ExecutionFailed;
pub use dates::Confirmation;
pub use hooks::VoterHooks;
pub use inside::{Conduct, Inside};
pub use net::frame;
pub use node::{Config, Replica};
pub use recovery::remains;
pub use unfit::Unfit;
pub use vote_gate::fitness::witness::Recalled;
pub use votes::Scheme;
