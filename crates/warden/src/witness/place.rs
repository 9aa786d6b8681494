//! All that is ever done on a witness's volume. Any of it may hang, so only [a helper](super::helper) does it.

use super::{Record, seat::SeatWatch, slots, volume};
use crate::{Folder, files};
use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

/// Where one site's record is kept. Several sites, of any clusters, may share the folder.
#[derive(Clone)]
pub(super) struct Place {
    pub path: PathBuf,
    pub site: Folder,
    /// A trial has no other volume to use, and is restored by copying its folder.
    pub is_trial: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Request {
    /// Fails if the witness may be restored with the site, or takes no writes.
    Check,
    /// Fails if its volume is unfit for a machine that may be paused, or for one that never is.
    CheckVolume { may_be_paused: bool },
    /// As [`slots::exchange`].
    Exchange { expects: Option<Record>, new: Option<Record> },
    /// The same, but fails if the witness may be restored with the site.
    Update { expects: Option<Record>, new: Option<Record> },
}

impl Request {
    pub const READ: Self = Self::Exchange { expects: None, new: None };

    /// The record that it may write.
    pub fn new_record(&self) -> Option<&Record> {
        match self {
            Self::Exchange { new, .. } | Self::Update { new, .. } => new.as_ref(),
            Self::Check | Self::CheckVolume { .. } => None,
        }
    }
}

impl Place {
    /// For a site that has no cluster yet.
    pub fn of_new(dir: &Path, site: &Folder, is_trial: bool) -> Self {
        Self { path: dir.join("site"), site: site.clone(), is_trial }
    }

    /// Returns what the file held, if the request reads it. A write begins only after `announce`.
    pub fn carry_out(
        &self,
        request: Request,
        seat: &mut SeatWatch,
        announce: impl FnOnce() -> io::Result<()>,
    ) -> Result<Option<Record>> {
        if let Request::Check | Request::Update { .. } = request {
            self.check_place()?;
        }
        if !self.is_trial {
            self.check_seat(seat)?;
        }
        match request {
            Request::Check => {
                slots::exchange(&self.path, None, None, announce)?;
                let probe = self.path.with_extension(format!("probe-{}", std::process::id()));
                files::write(&probe, [0])?;
                fs::remove_file(probe)?;
            }
            Request::CheckVolume { may_be_paused } => self.check_volume(may_be_paused)?,
            Request::Exchange { expects, new } | Request::Update { expects, new } => {
                return slots::exchange(&self.path, expects.as_ref(), new.as_ref(), announce);
            }
        }
        Ok(None)
    }

    /// Rule: the folder under the volume is not even read, since a file there is restored with the machine.
    fn check_seat(&self, seat: &mut SeatWatch) -> Result<()> {
        ensure!(
            !seat.is_volume_away(&volume::nearest(self.dir())),
            "the volume of the witness {} is not mounted: mount it or an empty one. If no snapshot \
             holds what is there now, delete {} and restart the warden",
            self.dir().display(),
            self.site.witness_seat().path().display()
        );
        Ok(())
    }

    pub fn dir(&self) -> &Path {
        self.path.parent().unwrap_or(&self.path)
    }

    fn check_place(&self) -> Result<()> {
        let name = self.dir().display();
        let missing = || format!("the witness {name} is missing: mount or create that folder");
        let dir = self.dir().canonicalize().with_context(missing)?;
        let holds_it = |own: &PathBuf| own.canonicalize().is_ok_and(|own| dir.starts_with(own));
        ensure!(
            !self.own_folders().iter().any(holds_it),
            "the witness {name} lies in the site's own folder, and would be restored with it: \
             name a folder on another volume"
        );
        if self.is_trial { Ok(()) } else { self.check_device(&dir) }
    }

    /// A volume that is not mounted looks like this, so it is checked before each write.
    fn check_device(&self, dir: &Path) -> Result<()> {
        let device = |path: &Path| fs::metadata(path).ok().map(|it| it.dev());
        ensure!(
            self.own_folders().iter().all(|own| device(own) != device(dir)),
            "the witness {} is on one of the site's own file systems, so a snapshot would restore \
             both: mount another volume there",
            self.dir().display()
        );
        Ok(())
    }

    /// A folder that has not been made yet will lie where the one above it does.
    fn check_volume(&self, may_be_paused: bool) -> Result<()> {
        let dir = volume::nearest(self.dir());
        self.check_device(&dir)?;
        match volume::flaw(&dir, &self.own_folders(), may_be_paused) {
            Some(flaw) => bail!("the witness {} {flaw}. See docs/witness.md", self.dir().display()),
            None => Ok(()),
        }
    }

    fn own_folders(&self) -> [PathBuf; 4] {
        let site = &self.site;
        [site.path().into(), site.data_dir(), site.secrets_dir(), site.warden_dir()]
    }
}
