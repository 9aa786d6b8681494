//! Votes and certificates: how they are signed, how this replica keeps its own on disk, and which
//! finalizations it knows. Consensus writes these, and the vote gate checks them.

mod alarm;
mod floor;
pub mod journal;
mod outlet;
mod scheme;
mod unsent;
mod verified;

pub use alarm::Alarm;
pub use floor::{Finalization, Finalizations, Reminder};
#[cfg(test)]
pub use journal::tests::store_vote_to_finalize;
pub use journal::{StoredVotes, journal_of};
pub use outlet::{Channel, Outlet};
pub use scheme::Scheme;
