//! The folder of `septet up`. It may hold other files too, which are never touched.
//!
//! A set-up first checks that none of the names that it needs is taken, then writes
//! `up.unfinished`, and last renames that to `up.json`. So whatever has such a name beside
//! `up.unfinished` was made by a set-up that never ran a replica, and is safe to delete.

use crate::paths;
use anyhow::{Context, Result, ensure};
use septet_ledger::Site;
use septet_warden::{
    Folder,
    files::{self, Lock},
};
use serde::{Deserialize, Serialize};
use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};

const MAX_SITES: Site = 10;
/// Beside the sites' folders, so that a copy of one of those leaves its witness out.
pub(super) const WITNESSES: &str = "witnesses";

/// Where `septet up` keeps site `id`.
pub(crate) fn site_folder(dir: &Path, id: Site) -> Folder {
    Folder::new(dir.join(format!("site-{id}")))
}

/// What `septet up` remembers from one run to the next.
#[derive(Serialize, Deserialize)]
pub(super) struct Memory {
    pub port: u16,
    /// For each site.
    #[serde(default)]
    pub mirrors: u16,
    /// In the order of the genesis, and relative to the folder.
    pub private_key_files: Vec<PathBuf>,
}

/// The folder, locked against any other `septet up`.
pub(super) struct Dir {
    path: PathBuf,
    _lock: Lock,
}

impl Dir {
    pub fn open(path: &Path) -> Result<Self> {
        let name = path.display();
        paths::create_dir(path)?;
        let if_taken = format!("{name} is in use: stop what runs there, or choose another --dir");
        Ok(Self { path: path.into(), _lock: Lock::take(path, &if_taken)? })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn site(&self, id: Site) -> Folder {
        site_folder(&self.path, id)
    }

    pub fn genesis_file(&self) -> PathBuf {
        self.path.join("genesis.json")
    }

    pub fn cluster_file(&self) -> PathBuf {
        self.path.join("cluster.json")
    }

    pub fn registrars_dir(&self) -> PathBuf {
        self.path.join("registrars")
    }

    pub fn operators_dir(&self) -> PathBuf {
        self.path.join("operators")
    }

    pub fn administrators_dir(&self) -> PathBuf {
        self.path.join("administrators")
    }

    /// `path`, which one of the methods above led to, as cluster.json gives it.
    pub fn relative(&self, path: &Path) -> PathBuf {
        path.strip_prefix(&self.path).unwrap_or(path).into()
    }

    fn memory_file(&self) -> PathBuf {
        self.path.join("up.json")
    }

    fn unfinished_file(&self) -> PathBuf {
        self.path.join("up.unfinished")
    }

    /// `None` unless a set-up was finished here.
    pub fn recall(&self) -> Result<Option<Memory>> {
        let path = self.memory_file();
        path.exists().then(|| files::read_json(&path)).transpose()
    }

    pub fn remember(&self, memory: &Memory) -> Result<()> {
        files::write_json(&self.memory_file(), memory)
    }

    /// Clears what an unfinished set-up left, and refuses to go near anything else.
    pub fn make_room(&self) -> Result<()> {
        let sites = (1..=MAX_SITES).map(|id| self.site(id).path().into());
        let others = [
            self.genesis_file(),
            self.cluster_file(),
            self.registrars_dir(),
            self.operators_dir(),
            self.administrators_dir(),
            self.path.join(WITNESSES),
        ];
        let is_ours = self.unfinished_file().exists();
        // The marker may have come with a copy of another folder.
        let has_run = (1..=MAX_SITES).any(|id| self.site(id).zone_key_file().exists());
        let name = self.path.display();
        ensure!(!has_run, "{name} holds sites that have run, but no up.json: choose another --dir");
        for path in sites.chain(others).filter(|path| path.symlink_metadata().is_ok()) {
            let name = path.display();
            ensure!(is_ours, "{name} was not made by `septet up`: choose another --dir");
            remove(&path)?;
        }
        remove(&self.unfinished_file())
    }

    pub fn begin_set_up(&self) -> Result<()> {
        self.make_room()?;
        files::write(&self.unfinished_file(), "")
    }

    pub fn finish_set_up(&self, memory: &Memory) -> Result<()> {
        let finished = self.memory_file();
        files::write_json(&self.unfinished_file(), memory)?;
        fs::rename(self.unfinished_file(), &finished)
            .and_then(|()| files::sync_entry(&finished))
            .with_context(|| format!("cannot write {}", finished.display()))
    }
}

fn remove(path: &Path) -> Result<()> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot remove {}", path.display())),
    }
}
