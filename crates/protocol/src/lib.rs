//! What sites send each other, and the decisions that need no task, socket or clock.
//!
//! | Module | Has |
//! |---|---|
//! | [`wire`] | the messages on links and on transfer ports |
//! | [`timing`] | every timeout, derived from the delays between the sites |
//! | [`timetable`] | how long a message can wait for another, and share its packet |
//! | [`pacemaker`] | when a replica quits a leader's term |
//! | [`leases`] | the read leases, which let a site answer queries without asking its peers |
//! | [`outage`] | the pledges, which decide what a site may serve when no site has a lease |
//! | [`publication`] | the view that queries see, and the updates that may be acknowledged, by those two |
//! | [`mirror`] | what a mirror asks its replica, and what it may then serve |
//!
//! A state machine here takes events and the time as arguments, so tests step it in memory.

mod format;
mod ids;
pub mod leases;
pub mod mirror;
pub mod outage;
pub mod pacemaker;
pub mod pauses;
pub mod publication;
pub mod rejoin;
mod round_trips;
mod served;
pub mod timetable;
pub mod timing;
pub mod wire;

pub use format::encode;
pub use ids::{Identity, Peer, Table, Tag};
pub use round_trips::{RoundTrips, bound_ms};
pub use served::{are_of_one_history, secondaries, served, served_unsealed, status_of_view};
pub use timing::Timing;
