//! Rules for the files in a state folder, which several programs and users may share.

use crate::FileError;
use std::{
    fs::{File, OpenOptions},
    io::{self, ErrorKind::*},
    os::unix::fs::{MetadataExt, OpenOptionsExt, fchown},
    path::Path,
};

/// Opens a file that is to be locked, and makes it if it is missing.
///
/// Rule: whoever can open a file can hold its lock for ever, so only those may who can write to its folder.
pub fn open_to_lock(path: &Path, options: &OpenOptions) -> io::Result<File> {
    let folder = path.parent().unwrap_or(path).metadata()?;
    let writers = folder.mode() & 0o022 | 0o200;
    match options.clone().write(true).create_new(true).mode(writers | writers << 1).open(path) {
        Err(error) if error.kind() == AlreadyExists => options.open(path),
        // Root may be running `septet status` in a guard's folder.
        made => made.inspect(|file| drop(fchown(file, Some(folder.uid()), Some(folder.gid())))),
    }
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
