//! The state machines, stepped in memory, and the encodings of messages.

mod freshness;
mod lease_timing;
mod moved_site;
mod outages;
