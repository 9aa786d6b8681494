//! The state machines, stepped in memory, and the encodings of messages.

mod denials;
mod early_pledges;
mod encodings;
mod freshness;
mod lease_timing;
mod mirrors;
mod moved_site;
mod outages;
mod pacemaker;
mod publication;
