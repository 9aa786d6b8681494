//! Follows a cluster's sealed versions: stores them, fetches them from peers and serves them to peers.
//!
//! A seal proves a version to anyone who has the genesis file, so nothing here needs a secret or
//! trusts a source. A replica is a [`Follower`] that also votes and signs.
//!
//! | Module | Has |
//! |---|---|
//! | [`runtime`] | time, tasks, and the values that tasks share |
//! | [`Node`] | the constants of one process, with its [`meter`] and its list of [`Problems`] |
//! | [`Chain`] | the newest versions that the process has |
//! | [`Peers`] | what it holds against the other sites |
//! | [`sync`] | the transfer of versions, in both directions |
//! | [`store`] | versions on disk |
//! | [`Follower`] | all of those, put together |
//! | [`Standby`] | a follower that answers queries without a lease |
//!
//! It calls the program that runs it through three traits: [`sync::Role`], [`sync::Control`] and [`Hooks`].

mod chain;
mod current_timing;
mod follower;
mod hooks;
pub mod meter;
mod node;
mod peers;
mod problems;
pub mod runtime;
pub mod standby;
pub mod store;
pub mod sync;

pub use chain::{Chain, Head, Milestone, SyncProgress, Tip};
pub use current_timing::CurrentTiming;
pub use follower::{Folders, Follower};
pub use hooks::{Honest, Hooks};
pub use node::Node;
pub use peers::Peers;
pub use problems::Problems;
pub use standby::Standby;
