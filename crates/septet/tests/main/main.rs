//! The `septet` command, run as an operator would run it.

mod boot;
mod confinement;
mod crowding;
mod deploy;
mod export;
mod formats;
mod guard;
mod guide;
mod harness;
mod liars;
mod long_stop;
mod monitoring;
mod old_release;
mod panic;
mod restore;
mod rollback;
mod starvation;
mod status;
mod up;
mod volumes;
mod warden;
