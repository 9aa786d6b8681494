//! The copy of a [`Record`] in the folder that site.toml names as `witness`.

use super::{
    Record,
    helper::Helper,
    place::{Place, Request},
};
use crate::{Config, Folder, files};
use anyhow::Result;
use septet_ledger::{Cluster, SiteCard};
use sha2::{Digest, Sha256};
use std::path::Path;
use tracing::warn;

/// One site's record on disk. No method waits for its volume for more than a few seconds.
#[derive(Clone)]
pub struct WitnessFile {
    place: Place,
    is_in_this_process: bool,
}

impl WitnessFile {
    /// That of the site in `folder`, if it has one.
    pub fn of(folder: &Folder, config: &Config, cluster: &Cluster) -> Option<Self> {
        let dir = folder.path().join(config.witness.as_ref()?);
        // A machine that replaces the site may be given the same volume, and counts from 1 again.
        let site_key = files::read_json::<SiteCard>(&folder.card_file()).map(|it| it.site_key);
        let owner = Sha256::digest([cluster.id, site_key.unwrap_or_default()].concat());
        let path = dir.join(format!("site-{}-{}", config.id, hex::encode(&owner[..8])));
        let place =
            Place { path, site: folder.clone(), is_trial: config.peer_listen.is_loopback() };
        Some(Self { place, is_in_this_process: false })
    }

    /// For programs other than `septet`, which cannot start its helper.
    pub fn in_this_process(self) -> Self {
        Self { is_in_this_process: true, ..self }
    }

    /// For messages.
    pub fn path(&self) -> &Path {
        &self.place.path
    }

    /// The record. It is empty if the file is missing, damaged or too slow to read.
    pub fn recall(&self) -> Record {
        let read = self.helper().ask(&Request::READ).inspect_err(|error| warn!("{error:#}"));
        read.ok().flatten().unwrap_or_default()
    }

    /// Fails if it could not confirm a disk: it may have been restored with the site, or have
    /// missed votes because it takes no writes.
    pub(crate) fn check(&self) -> Result<()> {
        self.helper().ask(&Request::Check).map(drop)
    }

    /// Fails if it shares a file system with the site.
    pub(crate) fn check_volume(&self) -> Result<()> {
        self.helper().ask(&Request::CheckVolume).map(drop)
    }

    pub(super) fn helper(&self) -> Helper {
        Helper::new(self.place.clone(), self.is_in_this_process)
    }
}
