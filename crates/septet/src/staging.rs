//! Replacing a file or a folder of the user's in one step, so that a failure or a kill leaves the old one.

use nix::fcntl::{AT_FDCWD, RenameFlags, renameat2};
use septet_warden::files::sync_entry;
use std::{
    ffi::OsString,
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::{
        ffi::OsStrExt,
        fs::{MetadataExt, fchown},
    },
    path::{Path, PathBuf},
};
use tempfile::TempDir;

/// A hidden folder beside `target`, in which its successor is made. Dropping it deletes that folder.
pub(crate) struct Staging {
    target: PathBuf,
    folder: TempDir,
    /// Tells the folder from one that a killed process has left.
    _lock: File,
}

impl Staging {
    pub fn beside(target: &Path) -> io::Result<Self> {
        let target = resolve(target)?;
        let (parent, name) =
            target.parent().zip(target.file_name()).ok_or(ErrorKind::InvalidFilename)?;
        let prefix = OsString::from_iter([".".as_ref(), name, ".septet-partial-".as_ref()]);
        for entry in fs::read_dir(parent)?.flatten() {
            if entry.file_name().as_bytes().starts_with(prefix.as_bytes())
                && entry.file_type()?.is_dir()
                && File::open(entry.path()).is_ok_and(|it| it.try_lock().is_ok())
            {
                let _another_users = fs::remove_dir_all(entry.path());
            }
        }
        let folder = tempfile::Builder::new().prefix(&prefix).tempdir_in(parent)?;
        let lock = File::open(&folder)?;
        let _unsupported = lock.try_lock();
        Ok(Self { target, folder, _lock: lock })
    }

    /// Makes the target a file with what `fill` writes.
    pub fn replace_file(self, fill: Fill) -> io::Result<()> {
        let new = self.folder.path().join("new");
        write(&new, &self.target, fill)?;
        fs::rename(new, &self.target)?;
        sync_entry(&self.target)
    }

    /// Fails if the target holds anything but these files, since that would be deleted with it.
    pub fn check_holds_only(&self, names: &[&str]) -> io::Result<()> {
        let entries = match fs::read_dir(&self.target) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            entries => entries?,
        };
        for entry in entries {
            let entry = entry?;
            if !(entry.file_type()?.is_file() && names.iter().any(|it| entry.file_name() == *it)) {
                let name = entry.file_name();
                let problem = format!("it also holds {name:?}: a backup needs a folder of its own");
                return Err(io::Error::other(problem));
            }
        }
        Ok(())
    }

    /// Makes the target a folder with these files.
    pub fn replace_folder<const N: usize>(self, files: [(&str, Fill); N]) -> io::Result<()> {
        let (new, target) = (self.folder.path().join("new"), &self.target);
        fs::create_dir(&new)?;
        let folder = File::open(&new)?;
        inherit_access(&folder, target);
        for (name, fill) in files {
            write(&new.join(name), &target.join(name), fill)?;
        }
        folder.sync_all()?;
        self.check_holds_only(&files.map(|(name, _)| name))?;
        // A plain renaming succeeds only if there is nothing to replace.
        if fs::rename(&new, target).is_err()
            && let Err(error) =
                renameat2(AT_FDCWD, &new, AT_FDCWD, target, RenameFlags::RENAME_EXCHANGE)
        {
            return Err(io::Error::other(format!(
                "it cannot be replaced in one step ({error}). If it is a mount point, name a folder \
                 inside it. On NFS, name a new folder for each backup"
            )));
        }
        sync_entry(target)
    }
}

/// Writes a file's content.
pub(crate) type Fill<'a> = &'a dyn Fn(&File) -> io::Result<()>;

/// Follows links, also to what does not exist yet.
fn resolve(path: &Path) -> io::Result<PathBuf> {
    let path = PathBuf::from_iter(std::path::absolute(path)?.components());
    match path.canonicalize() {
        Err(error) if error.kind() == ErrorKind::NotFound => match path.read_link() {
            Ok(next) => resolve(&path.with_file_name(next)),
            Err(_) => Ok(path),
        },
        resolved => resolved,
    }
}

fn write(new: &Path, old: &Path, fill: Fill) -> io::Result<()> {
    let file = File::create_new(new)?;
    inherit_access(&file, old);
    fill(&file)?;
    file.sync_all()
}

fn inherit_access(new: &File, old: &Path) {
    if let Ok(old) = old.metadata() {
        let _only_root = fchown(new, Some(old.uid()), None);
        let _only_members = fchown(new, None, Some(old.gid()));
        let _unsupported = new.set_permissions(old.permissions());
    }
}
