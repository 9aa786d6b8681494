//! The `septet` command, with a module for each subcommand.
//!
//! It is a library so that another executable can run the same cluster. [`up`] and the warden
//! start their children from the current executable, as `site ...`, `mirror ...` and `replica ...`, so
//! that executable must route those subcommands to [`site::run`], [`mirror::run`] and [`replica::run`].

mod backup;
pub mod cluster_file;
pub mod discretion;
pub mod export;
pub mod follow;
mod founding_bundle;
pub mod genesis;
pub mod guard;
pub mod help;
pub mod history;
mod import;
mod listings;
pub mod log;
mod marked;
mod metrics_port;
pub mod mirror;
mod older_sites;
pub mod operator;
mod owners;
mod paths;
pub mod process;
mod progress;
pub mod receipt;
pub mod registrar;
pub mod replica;
pub mod rescue;
mod rollback;
mod roster;
mod scout;
mod scratch;
pub mod show;
mod silence;
pub mod site;
mod staging;
pub mod stamp;
pub mod status;
pub mod sync;
mod text;
mod undelegated;
pub mod undo;
pub mod up;
pub mod update;
mod values;
pub mod wait_for_clock;
mod wholeness;
