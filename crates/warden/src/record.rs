//! What the warden must remember of its recoveries, across a power loss too.
//!
//! Which incarnation is in force is kept apart ([`Folder::incarnation`]). Writing that is what
//! commits a handover: a candidate whose number is not above it is done with.

use crate::{Folder, files};
use anyhow::Result;
use septet_ledger::Candidacy;
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use tracing::warn;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Record {
    /// The Unix time from which the schedule counts.
    pub first_seal_ms: Option<u64>,
    /// The newest incarnation that was begun.
    pub candidate: Option<Candidate>,
}

/// An incarnation that is not yet in force.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Candidate {
    pub number: u64,
    /// It takes nothing from this site's disk.
    pub cold: bool,
    /// Rule: these are on disk before their ticket is signed, so that no number gets two.
    pub keys: Option<Candidacy>,
}

impl Record {
    /// A lost record costs only time, since a candidate learns from the log which numbers are used.
    pub fn load(folder: &Folder) -> Self {
        let path = file(folder);
        let record = path.exists().then(|| files::read_json(&path)).transpose();
        record.inspect_err(|error| warn!("{error:#}")).ok().flatten().unwrap_or_default()
    }

    pub fn save(&self, folder: &Folder) -> Result<()> {
        files::write_json(&file(folder), self)
    }
}

fn file(folder: &Folder) -> PathBuf {
    folder.warden_dir().join("recovery.json")
}
