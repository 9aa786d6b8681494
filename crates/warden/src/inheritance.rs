//! What passes from one incarnation to the next, and what must not.
//!
//! A new one gets an empty data folder, and reads the old one's stored versions itself. Votes and
//! blocks never pass, and secrets are overwritten. The old one may be hostile, and may have put
//! anything in its folders: so no link is followed, only plain files are opened, and all work is
//! bounded.

use crate::{Folder, files, litter::Litter};
use anyhow::{Context, Result};
use nix::{
    dir::Dir,
    fcntl::{OFlag, open, openat},
    sys::stat::Mode,
};
use std::{
    ffi::{OsStr, OsString},
    fs::{self, File},
    io::{self, ErrorKind, Read},
    os::{
        fd::OwnedFd,
        unix::{ffi::OsStrExt, fs::MetadataExt},
    },
    path::{Path, PathBuf},
};

/// The folders of a replica's stored versions.
const VERSIONS: [&str; 2] = ["images", "steps"];
const MAX_FILES: usize = 256;
/// No secret comes near this.
const MAX_SECRET_BYTES: u64 = 1 << 20;

const UNFOLLOWED: OFlag = OFlag::O_NOFOLLOW.union(OFlag::O_CLOEXEC).union(OFlag::O_NONBLOCK);

/// The site's data folders other than that of `number`, newest first.
pub(crate) fn sources(folder: &Folder, number: u64) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder.data_dir()).into_iter().flatten().flatten();
    let numbers = entries.filter_map(|entry| entry.file_name().to_str()?.parse::<u64>().ok());
    let mut others: Vec<u64> = numbers.filter(|other| *other != number).collect();
    others.sort_unstable();
    others.into_iter().rev().map(|other| folder.data_of(other)).collect()
}

fn open_versions(data: &Path, access: OFlag) -> Vec<(PathBuf, File)> {
    let Ok(data) = open_folder(data) else { return Vec::new() };
    let files_of = |folder: &'static str| {
        let opened = openat(&data, folder, UNFOLLOWED | OFlag::O_DIRECTORY, Mode::empty());
        let files = opened.map(|dir| plain_files(&dir, access)).unwrap_or_default();
        files.into_iter().map(move |(name, file)| (Path::new(folder).join(name), file))
    };
    VERSIONS.into_iter().flat_map(files_of).collect()
}

fn open_folder(path: &Path) -> nix::Result<OwnedFd> {
    open(path, UNFOLLOWED | OFlag::O_DIRECTORY, Mode::empty())
}

/// A file with a second name is left out: it could be any file, the site key included.
fn plain_files(folder: &OwnedFd, access: OFlag) -> Vec<(OsString, File)> {
    let Ok(mut listing) = Dir::openat(folder, ".", UNFOLLOWED, Mode::empty()) else {
        return Vec::new();
    };
    let open_plain = |entry: nix::dir::Entry| {
        let name = entry.file_name();
        let file = File::from(openat(folder, name, access | UNFOLLOWED, Mode::empty()).ok()?);
        let is_plain = file.metadata().is_ok_and(|about| about.is_file() && about.nlink() <= 1);
        is_plain.then(|| (OsStr::from_bytes(name.to_bytes()).to_owned(), file))
    };
    listing.iter().take(MAX_FILES).flatten().filter_map(open_plain).collect()
}

/// Erases all incarnations before `number`, secrets first.
pub(crate) fn erase_before(folder: &Folder, number: u64, litter: &mut Litter) -> Result<()> {
    let is_older = |path: &PathBuf| {
        let of = path.file_stem().and_then(|stem| stem.to_str()?.parse::<u64>().ok());
        of.is_some_and(|of| of < number)
    };
    let older =
        |dir| fs::read_dir(dir).into_iter().flatten().flatten().map(|e| e.path()).filter(is_older);
    let secrets = older(folder.secrets_dir()).map(|secrets| erase_secrets(&secrets));
    let outcomes: Vec<_> =
        secrets.chain(older(folder.data_dir()).map(|data| remove_data(&data, litter))).collect();
    outcomes.into_iter().collect()
}

/// Erases an incarnation that no roster can ever name.
pub(crate) fn erase(folder: &Folder, number: u64, litter: &mut Litter) -> Result<()> {
    erase_secrets(&folder.secrets_of(number))?;
    remove_data(&folder.data_of(number).with_extension("new"), litter)?;
    remove_data(&folder.data_of(number), litter)
}

/// Frees the room of an incarnation that may yet have to run again. It can fetch its versions.
pub(crate) fn shelve(folder: &Folder, number: u64, litter: &mut Litter) -> Result<()> {
    let data = folder.data_of(number);
    match open_folder(&data) {
        Ok(_) => free_versions(&data, litter, || {
            VERSIONS.iter().try_for_each(|versions| remove(&data.join(versions)))
        }),
        Err(_) => Ok(()),
    }
}

fn remove_data(data: &Path, litter: &mut Litter) -> Result<()> {
    free_versions(data, litter, || remove(data))
}

/// The stored versions in `data` are kept open while `unlink` runs, so that it frees none of them.
fn free_versions(data: &Path, litter: &mut Litter, unlink: impl Fn() -> Result<()>) -> Result<()> {
    let versions = open_versions(data, OFlag::O_WRONLY);
    let unlinked = unlink();
    litter.free(versions.into_iter().map(|(_, file)| file).collect());
    unlinked
}

fn erase_secrets(path: &Path) -> Result<()> {
    let secrets = open_folder(path).map(|dir| plain_files(&dir, OFlag::O_WRONLY));
    let overwrite = |(_, mut file): (OsString, File)| {
        let bytes = file.metadata()?.len().min(MAX_SECRET_BYTES);
        io::copy(&mut io::repeat(0).take(bytes), &mut file)?;
        file.sync_data()
    };
    let overwritten = secrets.unwrap_or_default().into_iter().try_for_each(overwrite);
    remove(path)?;
    overwritten.with_context(|| format!("cannot overwrite the secrets in {}", path.display()))
}

fn remove(path: &Path) -> Result<()> {
    let removed = match fs::symlink_metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        Ok(about) if about.is_dir() => fs::remove_dir_all(path),
        _ => fs::remove_file(path),
    };
    removed
        .and_then(|()| files::sync_entry(path))
        .with_context(|| format!("cannot remove {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::symlink;

    /// A folder in which a hostile replica has laid its traps for `bait`.
    fn trap(dir: &Path, bait: &Path) {
        fs::create_dir_all(dir).unwrap();
        fs::write(dir.join("plain"), "its own").unwrap();
        symlink(bait, dir.join("soft")).unwrap();
        fs::hard_link(bait, dir.join("hard")).unwrap();
        nix::unistd::mkfifo(&dir.join("pipe"), Mode::S_IRWXU).unwrap();
    }

    #[test]
    fn stored_versions_are_shrunk_and_nothing_else_is() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, bait) = (Folder::new(dir.path()), dir.path().join("key"));
        fs::write(&bait, "the site key").unwrap();
        trap(&folder.data_of(1).join("images"), &bait);
        fs::write(folder.data_of(1).join("images/large"), [1; 1 << 16]).unwrap();
        let still_open = File::open(folder.data_of(1).join("images/large")).unwrap();
        still_open.sync_all().unwrap();
        erase_before(&folder, 2, &mut Litter::default()).unwrap();
        assert_eq!(still_open.metadata().unwrap().len(), 0);
        assert_eq!(fs::read(&bait).unwrap(), b"the site key");
        assert!(!folder.data_of(1).exists());
    }

    #[test]
    fn secrets_are_overwritten_and_nothing_else_is() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, bait) = (Folder::new(dir.path()), dir.path().join("key"));
        fs::write(&bait, "the site key").unwrap();
        [1, 2].iter().for_each(|number| trap(&folder.secrets_of(*number), &bait));
        let still_open = File::open(folder.secrets_of(1).join("plain")).unwrap();
        erase_before(&folder, 2, &mut Litter::default()).unwrap();
        assert_eq!(io::read_to_string(still_open).unwrap(), "\0".repeat(7));
        assert_eq!(fs::read(&bait).unwrap(), b"the site key");
        assert!(!folder.secrets_of(1).exists() && folder.secrets_of(2).join("plain").exists());
    }
}
