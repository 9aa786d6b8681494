//! The warden: the small supervisor of one site.
//!
//! It keeps the site key, opens the site's public sockets, and runs the replica as a child that
//! serves them. It never reads from those sockets, so nothing that a stranger sends reaches it.
//! Once a refresh period it replaces the replica with a clean one.
//!
//! Its decisions are in [`machine`], which does no I/O. The `driver` carries them out.

pub mod access;
mod archive;
mod check;
mod clock;
mod config;
pub mod control;
mod driver;
mod fault_points;
pub mod files;
mod firewall;
mod handout;
mod listeners;
mod log;
pub mod machine;
mod mirror_dir;
pub mod notes;
mod routes;
mod sandbox;
mod segments;
mod site_dir;
mod site_key;
mod stderr;
pub mod systemd;
pub mod tether;
pub mod token;
mod token_bucket;
mod toml_error;
mod trial;
mod volumes;
pub mod witness;

pub use check::check;
pub use clock::ClockSettings;
pub use config::{Config, Pin};
pub use driver::{Options, mirror::run_mirror, run};
pub use handout::Handout;
pub use listeners::{Listeners, retry_while_processes_die, retry_while_replica_dies};
pub use log::{Log, LogFormat};
pub use mirror_dir::{MirrorConfig, MirrorFolder, MirrorHandout, Mirrors};
pub use routes::check as check_routes;
pub use sandbox::{
    Gap, confine, confine_to, confine_to_network, confine_to_reading, confine_with_calls,
    limits::{limit_mirrors_resources, limit_resources, limit_scouts_resources, memory_bytes},
    obstacle_to_segments,
};
pub use segments::Keeper;
pub use site_dir::Folder;
pub use site_key::SiteKey;
pub use stderr::Stderr;
pub use volumes::{check as check_volumes, check_durable};
