//! Tells a volume that is not mounted from a disk that has been lost, or that was given up.
//!
//! Rule: if `data/` or `secrets/` has been seen to be a mount point, the warden begins no
//! incarnation in the folder underneath. That one could take over, erase the real one's secrets,
//! and then have its own files hidden by the mount.
//!
//! At each start the warden writes a new random label onto the volume and into its own folder. Files
//! that were moved off the volume have that label with them, and an older copy does not.

use crate::{Folder, files};
use anyhow::{Result, ensure};
use rustix::{
    fs::{Access, AtFlags, CWD, StatVfsMountFlags, StatxFlags, accessat, statfs, statvfs, statx},
    io::Errno,
};
use std::{
    env, fs,
    path::{Path, PathBuf},
};
use tracing::info;

/// The name of the label on the volume.
const LABEL: &str = "volume-label";

/// With less room, a disk counts as full: that for versions, and those for keys and notes.
const MIN_DATA_ROOM_BYTES: u64 = 4 << 20;
const MIN_ROOM_BYTES: u64 = 64 << 10;

/// How statfs(2) names tmpfs and ramfs.
const MEMORY_FILE_SYSTEMS: [u32; 2] = [0x0102_1994, 0x8584_58f6];
/// If this is set, a site may keep its files there.
const ALLOW_MEMORY_VARIABLE: &str = "SEPTET_ALLOW_TMPFS";

/// Each folder that may have a volume of its own, with the file that says that it has.
fn marked_folders(folder: &Folder) -> [(PathBuf, PathBuf); 2] {
    [(folder.data_dir(), "data-is-a-volume"), (folder.secrets_dir(), "secrets-is-a-volume")]
        .map(|(dir, mark)| (dir, folder.warden_dir().join(mark)))
}

/// Whether `dir` lies on another mount than `parent`. Device numbers would miss a bind mount.
pub(crate) fn is_volume(parent: &Path, dir: &Path) -> bool {
    let mount = |path| statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID);
    matches!((mount(parent), mount(dir)), (Ok(a), Ok(b)) if a.stx_mnt_id != b.stx_mnt_id)
}

fn has_label(dir: &Path, mark: &Path) -> bool {
    matches!((fs::read(dir.join(LABEL)), fs::read(mark)), (Ok(a), Ok(b)) if a == b)
}

/// Fails if a volume that the site has had is missing, and its files are too.
pub fn check(folder: &Folder) -> Result<()> {
    for (dir, mark) in marked_folders(folder) {
        let noted = || folder.notes().at(mark.clone()).read().known();
        ensure!(
            is_volume(folder.path(), &dir) || has_label(&dir, &mark) || noted()?.is_none(),
            "no volume is mounted at {}: mount it, or if it is gone for good, delete {}",
            dir.display(),
            mark.display()
        );
    }
    Ok(())
}

/// Fails if a folder is not this user's to write, as on a fresh volume.
pub(crate) fn check_access(folder: &Folder) -> Result<()> {
    for (dir, _) in marked_folders(folder) {
        ensure!(
            accessat(CWD, &dir, Access::WRITE_OK, AtFlags::EACCESS) != Err(Errno::ACCESS),
            "the site's user may not write {0}: run `chown --reference {1} {0}` and `chmod 700 {0}`",
            files::quoted(&dir),
            files::quoted(folder.path())
        );
    }
    Ok(())
}

/// Fails if the site could store nothing in one of its folders.
pub(crate) fn check_room(folder: &Folder) -> Result<()> {
    let folders = [
        (folder.data_dir(), MIN_DATA_ROOM_BYTES),
        (folder.secrets_dir(), MIN_ROOM_BYTES),
        (folder.warden_dir(), MIN_ROOM_BYTES),
    ];
    for (dir, needed_bytes) in folders {
        let (Ok(disk), name) = (statvfs(&dir), dir.display()) else { continue };
        ensure!(
            !disk.f_flag.contains(StatVfsMountFlags::RDONLY),
            "{name} is on a read-only file system: check its disk, and mount it for writing"
        );
        // Some file systems do not count their files.
        ensure!(
            disk.f_bavail.saturating_mul(disk.f_frsize) >= needed_bytes
                && (disk.f_favail > 0 || disk.f_files == 0),
            "the disk of {name} is full: make room, but delete nothing in the site's folder"
        );
    }
    Ok(())
}

/// Marks and labels the volumes that are there, and forgets those whose files have been moved off.
pub(crate) fn note(folder: &Folder) {
    for (dir, mark) in marked_folders(folder) {
        let (path, is_mounted) = (dir.join(LABEL), || is_volume(folder.path(), &dir));
        if is_mounted() {
            let label = format!("{:016x}\n", rand::random::<u64>());
            // Had the volume gone just then, the label would vouch for the folder underneath.
            let is_labelled = files::write(&path, &label).is_ok()
                && files::read(&path).is_ok_and(|found| found == label)
                && is_mounted();
            // A volume that is full or read-only is marked all the same.
            let mark = folder.notes().at(mark);
            if is_labelled { mark.write(&label) } else { mark.set(true) }
        } else if has_label(&dir, &mark) && !is_mounted() {
            folder.notes().at(mark).set(false);
            info!("{} holds the files of its volume, which is taken to be given up", dir.display());
        }
    }
}

/// Whether the site's administrator has called it a trial, whose files may lie in memory.
pub(crate) fn allows_memory() -> bool {
    env::var_os(ALLOW_MEMORY_VARIABLE).is_some_and(|value| value == "1")
}

/// Fails if a folder lies in memory, unless the site is part of a trial or its administrator wants that.
pub fn check_durable(folder: &Folder, is_trial: bool) -> Result<()> {
    if is_trial || allows_memory() {
        return Ok(());
    }
    match in_memory(folder).first() {
        Some(risk) => anyhow::bail!("{risk}, or for a trial set {ALLOW_MEMORY_VARIABLE}=1"),
        None => Ok(()),
    }
}

/// A warning for each folder that lies in memory.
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
