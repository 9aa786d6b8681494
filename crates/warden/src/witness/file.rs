//! The copy of a [`Record`] in the folder that site.toml names as `witness`.

use super::{
    Record,
    helper::Helper,
    place::{Place, Request},
};
use crate::{Config, Folder};
use anyhow::Result;
use septet_ledger::Cluster;
use sha2::{Digest, Sha256};
use std::path::Path;
use tracing::warn;

/// One site's record on disk. No method waits for its volume for more than a few seconds.
#[derive(Clone)]
pub struct WitnessFile {
    place: Place,
    may_be_paused: bool,
    is_in_this_process: bool,
}

impl WitnessFile {
    /// That of the site in `folder`, if it has one.
    pub fn of(folder: &Folder, config: &Config, cluster: &Cluster) -> Result<Option<Self>> {
        let Some(dir) = config.witness.as_ref().map(|it| folder.path().join(it)) else {
            return Ok(None);
        };
        // A machine that replaces the site may be given the same volume, and counts from 1 again.
        let owner = Sha256::digest([cluster.id, folder.public_key()?].concat());
        let path = dir.join(format!("site-{}-{}", config.id, hex::encode(&owner[..8])));
        let place =
            Place { path, site: folder.clone(), is_trial: config.is_trial(&cluster.genesis.sites) };
        let may_be_paused = config.may_be_paused(&cluster.genesis.sites);
        Ok(Some(Self { place, may_be_paused, is_in_this_process: false }))
    }

    /// Fails if a witness in `dir` could not vouch for a site in `folder` that is yet to run.
    /// A trial may keep it anywhere.
    pub fn check_new(
        dir: &Path,
        folder: &Folder,
        is_trial: bool,
        may_be_paused: bool,
    ) -> Result<()> {
        let place = Place::of_new(dir, folder, is_trial);
        Self { place, may_be_paused, is_in_this_process: false }.check_fitness()
    }

    /// Notes the volume of such a witness, which may not be mounted when the site first runs.
    pub fn note_new(dir: &Path, folder: &Folder, is_trial: bool) -> Result<()> {
        let mut helper = Helper::new(Place::of_new(dir, folder, is_trial), false);
        if !is_trial {
            helper.ask(&Request::CheckVolume { may_be_paused: false })?;
            helper.note_seat();
        }
        Ok(())
    }

    /// For a site that has run without a witness until now. Its active incarnation goes on voting,
    /// unless the witness has a record already.
    pub fn adopt(&self, folder: &Folder) -> Result<()> {
        let active = folder.incarnation()?;
        self.helper().change(|record| {
            if *record == Record::default() {
                record.note_in_force(active);
            }
        })
    }

    /// For a site that joins a founding. Rule: its first start needs this record, which no image of its disk
    /// holds. Images from before that start could otherwise begin the cluster again, beside empty volumes.
    pub fn admit_founder(&self, folder: &Folder) -> Result<()> {
        if self.place.is_trial {
            return Ok(());
        }
        self.adopt(folder)?;
        folder.founder_witnessed().try_write("")
    }

    /// For programs other than `septet`, which cannot start its helper.
    pub fn in_this_process(self) -> Self {
        Self { is_in_this_process: true, ..self }
    }

    /// For messages.
    pub fn path(&self) -> &Path {
        &self.place.path
    }

    /// The record. It is empty if the file is missing, damaged or too slow to read, and confirms no
    /// disk if its volume is unfit.
    pub fn recall(&self) -> Record {
        let read = self.helper().ask(&Request::READ).inspect_err(|error| warn!("{error:#}"));
        let Ok(Some(record)) = read else { return Record::default() };
        match self.check_fitness().inspect_err(|error| warn!("{error:#}")) {
            Ok(()) => record,
            Err(_) => record.without_confirmations(),
        }
    }

    /// Fails if it could not confirm a disk: it may have been restored with the site, or have
    /// missed votes because it takes no writes.
    pub(crate) fn check(&self) -> Result<()> {
        self.helper().ask(&Request::Check).map(drop)
    }

    /// Fails if its volume is unfit, also in a trial.
    pub(crate) fn check_volume(&self) -> Result<()> {
        self.helper().ask(&Request::CheckVolume { may_be_paused: self.may_be_paused }).map(drop)
    }

    /// Fails if its volume is unfit, unless the site is a trial.
    pub(crate) fn check_fitness(&self) -> Result<()> {
        self.fitness_request().map_or(Ok(()), |request| self.helper().ask(&request).map(drop))
    }

    pub(super) fn fitness_request(&self) -> Option<Request> {
        (!self.place.is_trial).then_some(Request::CheckVolume { may_be_paused: self.may_be_paused })
    }

    pub(super) fn helper(&self) -> Helper {
        Helper::new(self.place.clone(), self.is_in_this_process)
    }
}
