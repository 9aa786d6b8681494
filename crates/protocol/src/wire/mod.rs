//! The messages between sites, in Borsh.
//!
//! Borsh is positional, so the order of fields and of variants is the format. The messages about
//! [leases](crate::leases::Message) and [pledges](crate::outage::Question) are beside their state machines.

mod link;
mod marks;
mod transfer;

pub use crate::ids::Round;
pub use link::{BatchId, BlockMessage, DateReport, Gossip, Lane, Outline, SigningMessage};
pub use marks::{Mark, Nonce, Recollection, SignedMark, SignedVoteStatus, VoteStatus};
pub use transfer::{Envelope, Reply, Request};
