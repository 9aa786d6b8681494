//! Tests of whole clusters, and of the lab itself.

mod bench;
mod checker;
mod delay;
mod faults;
mod harness;
mod interop;
