//! The state machines, stepped in memory, and the encodings of messages.

mod denials;
mod encodings;
mod freshness;
mod lease_timing;
mod mirrors;
mod moved_site;
mod outages;
mod pacemaker;
