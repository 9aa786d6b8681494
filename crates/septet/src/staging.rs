//! Replacing a file or a folder of the user's in one step, so that a failure or a kill leaves the old one.

use nix::fcntl::{AT_FDCWD, RenameFlags, renameat2};
use septet_warden::{access, files::sync_entry};
use std::{
    ffi::OsString,
    fs::{self, File, Permissions},
    io::{self, ErrorKind},
    os::unix::{ffi::OsStrExt, fs::PermissionsExt},
    path::{Path, PathBuf},
};
use tempfile::TempDir;

/// A hidden folder beside `target`, in which its successor is made. Dropping it deletes that folder.
pub(crate) struct Staging {
    target: PathBuf,
    /// The successor gets the access that this has.
    model: PathBuf,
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
        let folder = tempfile::Builder::new()
            .prefix(&prefix)
            .permissions(Permissions::from_mode(0o700))
            .tempdir_in(parent)?;
        let lock = File::open(&folder)?;
        let _unsupported = lock.try_lock();
        Ok(Self { model: target.clone(), target, folder, _lock: lock })
    }

    /// Gives the successor the access of `model`, if that exists, and not that of the target.
    pub fn like(self, model: &Path) -> Self {
        if model.exists() { Self { model: model.into(), ..self } } else { self }
    }

    /// Makes the target a file with what `fill` writes.
    pub fn replace_file(self, fill: Fill) -> io::Result<()> {
        let new = self.folder.path().join("new");
        write(&new, &self.model, fill)?;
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

    /// Makes the target a folder with those of these files that have a content.
    pub fn replace_folder<const N: usize>(
        self,
        files: [(&str, Option<Fill>); N],
    ) -> io::Result<()> {
        let (new, target) = (self.folder.path().join("new"), &self.target);
        fs::create_dir(&new)?;
        let folder = File::open(&new)?;
        access::inherit(&folder, &self.model)?;
        let mut model = self.model.join(files[0].0);
        for (name, fill) in files {
            // A file that the old folder lacks is for the readers of the one before it.
            if self.model.join(name).exists() {
                model = self.model.join(name);
            }
            fill.map_or(Ok(()), |fill| write(&new.join(name), &model, fill))?;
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
    access::inherit(&file, old)?;
    fill(&file)?;
    file.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;
    use access::testing::{access_to, admit};

    #[test]
    fn a_backup_keeps_its_acls_and_gains_none_from_the_folders_above() {
        let parent = tempfile::tempdir().unwrap();
        let fill: Fill = &|_| Ok(());
        let save = |name: &str, model: &str| {
            let staging = Staging::beside(&parent.path().join(name)).unwrap();
            let staging = staging.like(&parent.path().join(model));
            staging.replace_folder([("zone", Some(fill)), ("owners", Some(fill))]).unwrap();
        };
        let paths = |name: &str| ["", "zone", "owners"].map(|it| parent.path().join(name).join(it));
        let access = |name| paths(name).map(|it| access_to(&it));
        ["plain", "shared"].iter().for_each(|it| save(it, it));
        let [folder, zone, _] = paths("shared");
        admit(&folder, 2001, false);
        admit(&folder, 2002, true);
        admit(&zone, 2003, false);
        let _only_root = std::os::unix::fs::chown(&zone, Some(2004), Some(3000));
        admit(parent.path(), 2005, true);
        for name in ["plain", "shared"] {
            let before = access(name);
            save(name, name);
            save("unproven", name);
            Staging::beside(&paths(name)[1]).unwrap().replace_file(fill).unwrap();
            assert_eq!([access(name), access("unproven")], [before.clone(), before]);
        }
    }
}
