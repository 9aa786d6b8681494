//! The `septet` command, run as an operator would run it.

mod confinement;
mod deploy;
mod formats;
mod guide;
mod harness;
mod monitoring;
mod panic;
mod status;
mod up;
mod warden;
