//! Decides whether this replica may vote.

pub mod fitness;
