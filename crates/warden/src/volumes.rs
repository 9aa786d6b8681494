//! Tells a volume that is not mounted from a disk that has been lost.
//!
//! Rule: if `data/` or `secrets/` has been seen to be a mount point, the warden starts no
//! process while it is not one. It would otherwise begin an incarnation in the folder underneath. That
//! one could take over, erase the real one's secrets, and then have its own files hidden by the mount.

use crate::{Folder, files};
use anyhow::{Result, ensure};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use std::{
    path::{Path, PathBuf},
    thread,
    time::Duration,
};
use tracing::warn;

const PROBE_INTERVAL: Duration = Duration::from_millis(200);

/// Each folder that may have a volume of its own, with the empty file that says that it has.
fn marked_folders(folder: &Folder) -> [(PathBuf, PathBuf); 2] {
    [(folder.data_dir(), "data-is-a-volume"), (folder.secrets_dir(), "secrets-is-a-volume")]
        .map(|(dir, mark)| (dir, folder.warden_dir().join(mark)))
}

/// Whether `dir` lies on another mount than the site's folder. Device numbers would miss a bind mount.
fn is_volume(folder: &Folder, dir: &Path) -> bool {
    let mount = |path| statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID);
    matches!((mount(folder.path()), mount(dir)), (Ok(a), Ok(b)) if a.stx_mnt_id != b.stx_mnt_id)
}

/// Fails if a volume that the site has had is missing.
pub fn check(folder: &Folder) -> Result<()> {
    for (dir, mark) in marked_folders(folder) {
        ensure!(
            !mark.exists() || is_volume(folder, &dir),
            "no volume is mounted at {}: mount it, or if it is gone for good, delete {}",
            dir.display(),
            mark.display()
        );
    }
    Ok(())
}

/// Returns once no volume is missing.
pub(crate) fn wait(folder: &Folder) {
    if let Err(missing) = check(folder) {
        warn!("the warden waits, since {missing}");
    }
    while check(folder).is_err() {
        thread::sleep(PROBE_INTERVAL);
    }
}

/// Marks the volumes that are there. One may be mounted while the warden runs.
pub(crate) fn note(folder: &Folder) {
    for (dir, mark) in marked_folders(folder) {
        if is_volume(folder, &dir) && !mark.exists() {
            files::write(&mark, "").unwrap_or_else(|error| warn!("{error:#}"));
        }
    }
}
