//! Rules for the files in a state folder, which several programs and users may share.

use crate::FileError;
use std::{
    fs::{File, OpenOptions, Permissions},
    io::{self, ErrorKind::*},
    os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown},
    path::Path,
};

/// Opens a file that is to be locked, and makes it if it is missing.
///
/// Rule: whoever can open a file can hold its lock for ever, so only those may who can write to its folder.
pub fn open_to_lock(path: &Path, options: &OpenOptions) -> io::Result<File> {
    let folder = path.parent().unwrap_or(path).metadata()?;
    let file = match options.clone().write(true).create_new(true).mode(0o600).open(path) {
        Err(error) if error.kind() == AlreadyExists => return options.open(path),
        made => made?,
    };
    // Root may be running `septet status` in a guard's folder. Other users can give only the group.
    let _only_root = fchown(&file, Some(folder.uid()), None);
    let has_group = fchown(&file, None, Some(folder.gid())).is_ok();
    let writers = folder.mode() & if has_group { 0o022 } else { 0o002 } | 0o200;
    // Whatever the umask, since a user who cannot open it can save nothing.
    let _unsupported = file.set_permissions(Permissions::from_mode(writers | writers << 1));
    Ok(file)
}

/// The `error` in reading `path`, if the disk has failed. The file may then hold anything. A user who has
/// no folder, or may not read it, has never stored anything there.
pub fn fault(path: &Path, error: &io::Error) -> Option<FileError> {
    let is_fault =
        !matches!(error.kind(), NotFound | NotADirectory | PermissionDenied | InvalidData);
    is_fault.then(|| FileError::new(path, error))
}

/// What was `read` from `path`. Any error but a [`fault`] counts as no content.
pub fn or_empty<T>(path: &Path, read: io::Result<Vec<T>>) -> Result<Vec<T>, FileError> {
    read.or_else(|error| fault(path, &error).map_or(Ok(Vec::new()), Err))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_who_can_write_to_the_folder_can_open_a_lock_and_nobody_else() {
        for (folder_mode, mode) in [(0o755, 0o600), (0o775, 0o660), (0o777, 0o666)] {
            let folder = tempfile::tempdir().unwrap();
            std::fs::set_permissions(&folder, Permissions::from_mode(folder_mode)).unwrap();
            let lock = open_to_lock(&folder.path().join("lock"), &File::options()).unwrap();
            assert_eq!(lock.metadata().unwrap().mode() & 0o777, mode);
        }
    }
}
