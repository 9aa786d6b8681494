//! Load, faults and checks for Septet. Nothing here is part of the `septet` command.
//!
//! - [`cluster`] starts real processes and harms them, for tests and for [`mod@bench`].
//! - [`zone`] makes a zone of any size, and [`model`] says what may be answered from it.
//! - [`dns`] asks, and [`up`] runs a cluster with [`delay`] between its sites and a kind of [`clock`].
//! - [`hostile`] turns replicas against the rest, and [`cue`] says when.
//! - [`stranger`] floods the public ports from a thousand addresses.
//! - [`outside`] runs programs that we did not write, as judges.
//! - [`sim`] runs a whole cluster from a seed, with faults, and checks every promise.

pub mod bench;
pub mod clock;
pub mod cluster;
pub mod cue;
pub mod delay;
pub mod demo;
pub mod dns;
pub mod hostile;
pub mod model;
pub mod outside;
mod poison;
pub mod sim;
pub mod stranger;
pub mod timekeeper;
pub mod up;
pub mod zone;

pub use domain::base::iana::{Rcode, Rtype};
