//! The warden: the small supervisor of one site.
//!
//! It keeps the site key, opens the site's public sockets, and runs the replica as a child that
//! serves them. It never reads from those sockets, so nothing that a stranger sends reaches it.
//! Once a refresh period it replaces the replica with a clean one.

mod binary;
mod check;
mod child;
mod config;
mod confine;
pub mod control;
pub mod files;
mod folder;
mod inheritance;
mod listeners;
mod litter;
mod log;
pub mod machine;
mod record;
mod schedule;
mod site_key;
mod supervisor;
pub mod systemd;
pub mod tether;

pub use check::check;
pub use config::{Config, Pin};
pub use confine::{Confinement, confine, confine_to, confine_to_reading};
pub use folder::Folder;
pub use listeners::{Listeners, retry_while_replica_dies};
pub use log::{Log, LogFormat};
pub use site_key::SiteKey;
pub use supervisor::{Options, run};
