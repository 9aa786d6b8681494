//! An independent check of Septet's promises, as listed in `promise-list.md`.
//!
//! It was written from the documents, without reading or linking the implementation. Its three
//! parts meet only in files, so that each can run without the others:
//!
//! - [`record`] plays registrars and resolvers, and writes a [`history`];
//! - [`faults`] breaks a local cluster on a seeded schedule, and lists what it did;
//! - [`judge`] holds a history and a list of faults against the promises.
//!
//! [`run`] does all three on a new local cluster. There, one of the [`scenes`] from the runbooks
//! can take the place of the faults.

pub mod cluster;
mod dns;
pub mod faults;
pub mod history;
pub mod judge;
pub mod record;
pub mod run;
pub mod scenes;
