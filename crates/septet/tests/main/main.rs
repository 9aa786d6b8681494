//! The `septet` command, run as an operator would run it.

mod deploy;
mod harness;
mod panic;
mod up;
mod warden;
