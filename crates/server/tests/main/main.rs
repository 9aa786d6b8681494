//! The server on real sockets. What an answer holds is tested in the zone crate.

mod demand;
mod denials;
mod fixture;
mod forgeries;
mod guarded;
mod outside;
mod public;
mod rule;
mod secondaries;
mod sockets;
mod strangers;
mod tcp;
mod tsig;
mod udp;
mod views;
mod waiting;
