//! The copy of a [`Record`] in the folder that site.toml names as `witness`.

use super::{Record, helper::Helper, slots};
use crate::{Config, Folder, files};
use anyhow::{Context, Result, ensure};
use septet_ledger::{Cluster, SiteCard};
use sha2::{Digest, Sha256};
use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, PoisonError, mpsc},
    thread,
    time::Duration,
};
use tracing::warn;

/// The longest that anyone waits for the witness's volume to do one thing.
const PATIENCE: Duration = Duration::from_secs(3);

/// Where one site's record is kept. Several sites, of any clusters, may share the folder.
#[derive(Clone)]
pub struct WitnessFile {
    dir: PathBuf,
    path: PathBuf,
    site: Folder,
    /// A site on loopback has no other volume to use, and is restored by copying its folder.
    is_trial: bool,
    helper: Option<Arc<Mutex<Helper>>>,
}

impl WitnessFile {
    /// That of the site in `folder`, if it has one.
    pub fn of(folder: &Folder, config: &Config, cluster: &Cluster) -> Option<Self> {
        let dir = folder.path().join(config.witness.as_ref()?);
        // A machine that replaces the site may be given the same volume, and counts from 1 again.
        let site_key = files::read_json::<SiteCard>(&folder.card_file()).map(|it| it.site_key);
        let owner = Sha256::digest([cluster.id, site_key.unwrap_or_default()].concat());
        let path = dir.join(format!("site-{}-{}", config.id, hex::encode(&owner[..8])));
        Some(Self {
            dir,
            path,
            site: folder.clone(),
            is_trial: config.peer_listen.is_loopback(),
            helper: None,
        })
    }

    /// From now on another process reads and writes it.
    pub(crate) fn with_helper(self) -> Self {
        Self { helper: Some(Arc::default()), ..self }
    }

    /// For messages.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The record. It is empty if the file is missing, damaged or too slow to read.
    pub fn recall(&self) -> Record {
        let read = self.in_time(Self::read).inspect_err(|error| warn!("{error:#}"));
        read.ok().flatten().unwrap_or_default()
    }

    /// Fails if it could not confirm a disk: it may have been restored with the site, or have
    /// missed votes because it takes no writes.
    pub(crate) fn check(&self) -> Result<()> {
        self.in_time(|file| {
            file.check_place()?;
            file.read()?;
            let probe = file.path.with_extension(format!("probe-{}", std::process::id()));
            files::write(&probe, [0])?;
            Ok(fs::remove_file(probe)?)
        })
    }

    pub(super) fn check_place(&self) -> Result<()> {
        let name = self.dir.display();
        let missing = || format!("the witness {name} is missing: mount or create that folder");
        let dir = self.dir.canonicalize().with_context(missing)?;
        let holds_it = |own: &PathBuf| own.canonicalize().is_ok_and(|own| dir.starts_with(own));
        ensure!(
            !self.own_folders().iter().any(holds_it),
            "the witness {name} lies in the site's own folder, and would be restored with it: \
             name a folder on another volume"
        );
        if self.is_trial { Ok(()) } else { self.check_volume() }
    }

    /// Fails if it shares a file system with the site.
    pub(crate) fn check_volume(&self) -> Result<()> {
        let device = |path: &PathBuf| fs::metadata(path).ok().map(|it| it.dev());
        ensure!(
            self.own_folders().iter().all(|own| device(own) != device(&self.dir)),
            "the witness {} is on one of the site's own file systems, so a snapshot would restore \
             both: mount another volume there",
            self.dir.display()
        );
        Ok(())
    }

    fn own_folders(&self) -> [PathBuf; 4] {
        let site = &self.site;
        [site.path().into(), site.data_dir(), site.secrets_dir(), site.warden_dir()]
    }

    /// Nothing, if there is no whole record. This may hang.
    pub(super) fn read(&self) -> Result<Option<Record>> {
        self.exchange(None, None)
    }

    /// Returns what the file held. If that is what was `known`, it now holds any `new` record.
    /// This may hang.
    pub(super) fn update(
        &self,
        known: Option<&Record>,
        new: Option<&Record>,
    ) -> Result<Option<Record>> {
        self.check_place()?;
        self.exchange(known, new)
    }

    /// This may hang.
    pub(super) fn write(&self, record: &Record) -> Result<()> {
        let mut expected = None;
        loop {
            let found = self.exchange(expected.as_ref(), Some(record))?;
            if std::mem::replace(&mut expected, found) == expected {
                return Ok(());
            }
        }
    }

    fn exchange(&self, expects: Option<&Record>, new: Option<&Record>) -> Result<Option<Record>> {
        let Some(helper) = &self.helper else { return slots::exchange(&self.path, expects, new) };
        helper.lock().unwrap_or_else(PoisonError::into_inner).exchange(&self.path, expects, new)
    }

    /// Does `work` as the site's owner, on a thread that is left behind if the volume hangs.
    pub(super) fn in_time<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let ((sender, outcome), file) = (mpsc::channel(), self.clone());
        let as_owner = move || files::AsOwner::of(file.site.path()).and_then(|_owner| work(&file));
        let thread = thread::Builder::new().spawn(move || drop(sender.send(as_owner())))?;
        let hangs = || format!("the witness {} does not respond", self.dir.display());
        let outcome = outcome.recv_timeout(PATIENCE).ok().with_context(hangs)?;
        // The caller may be about to enter a sandbox, which binds no earlier thread.
        let _ = thread.join();
        outcome
    }
}
