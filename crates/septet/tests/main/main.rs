//! The `septet` command, run as an operator would run it.

mod boot;
mod confinement;
mod crowding;
mod deploy;
mod deployed_rescue;
mod export;
mod forged_status;
mod formats;
mod guard;
mod guide;
mod harness;
mod hosts;
mod liars;
mod long_stop;
mod monitoring;
mod old_release;
mod panic;
mod restore;
mod rollback;
mod secrets;
mod starvation;
mod status;
mod up;
mod volumes;
mod warden;
mod witnesses;
