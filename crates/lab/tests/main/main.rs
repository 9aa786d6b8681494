//! Tests of whole clusters, and of the lab itself.

mod aimed;
mod bench;
mod checker;
mod delay;
mod early_fences;
mod faults;
mod guard;
mod harness;
mod hostile;
mod interop;
mod latency;
mod leftovers;
mod mirrors;
mod operators;
mod raise;
mod search;
mod simulation;
mod status;
mod ticks;
mod timekeeper;
mod upgrade;
