//! Tells a volume that is not mounted from a disk that has been lost.
//!
//! Rule: if `data/` or `secrets/` has been seen to be a mount point, the warden starts no
//! process while it is not one. It would otherwise begin an incarnation in the folder underneath. That
//! one could take over, erase the real one's secrets, and then have its own files hidden by the mount.

use crate::{Folder, files};
use anyhow::{Result, ensure};
use rustix::fs::{AtFlags, CWD, StatxFlags, statfs, statx};
use std::{
    path::{Path, PathBuf},
    thread,
    time::Duration,
};
use tracing::warn;

const PROBE_INTERVAL: Duration = Duration::from_millis(200);

/// How statfs(2) names tmpfs and ramfs.
const MEMORY_FILE_SYSTEMS: [u32; 2] = [0x0102_1994, 0x8584_58f6];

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

/// A warning for each folder that lies in memory. It is no error, since a trial may want that.
pub(crate) fn in_memory(folder: &Folder) -> Vec<String> {
    let warning = |(dir, _): (PathBuf, _)| {
        // A folder that has not been made yet will lie where the site's does.
        let kind = statfs(&dir).or_else(|_| statfs(folder.path())).ok()?.f_type;
        MEMORY_FILE_SYSTEMS.contains(&(kind as u32)).then(|| {
            format!(
                "{} lies in memory, so an outage of all sites can lose the key and saved updates: \
                 move it to a disk",
                dir.display()
            )
        })
    };
    marked_folders(folder).into_iter().filter_map(warning).collect()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_folder_in_memory_raises_a_warning() {
        let dir = tempfile::tempdir_in("/dev/shm").unwrap();
        let folder = Folder::new(dir.path());
        assert_eq!(in_memory(&folder).len(), 2);
        std::os::unix::fs::symlink("/proc", folder.data_dir()).unwrap();
        assert!(matches!(&in_memory(&folder)[..], [it] if it.contains("secrets lies in memory")));
    }
}
