//! The site's other data folders, from which a new incarnation inherits a version.
//!
//! Such a folder may belong to a replica that is writing and pruning it meanwhile, or to a hostile
//! one. So it is only read, and nothing in it is believed until it verifies against a seal.

use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags};
use std::{
    ffi::CStr,
    fs::File,
    io,
    os::{fd::OwnedFd, unix::fs::FileExt},
    path::PathBuf,
};

/// An honest folder has a segment for each 64 MB of journal and each restart, and two images.
const MAX_FILES: usize = 256;
/// The runtime puts a header of one page before the contents of each file.
const RUNTIME_HEADER_BYTES: u64 = 4096;
/// Without `NONBLOCK`, opening a FIFO or a file under a lease would wait for its owner.
pub(super) const READ_ONLY: OFlags =
    OFlags::RDONLY.union(OFlags::NOFOLLOW).union(OFlags::NONBLOCK).union(OFlags::CLOEXEC);

/// Another incarnation's data folder.
pub trait DataFolder: Send + Sync + 'static {
    /// What the log calls it.
    fn name(&self) -> String;
    /// Opens the files of one partition, such as `images`, and gives each with its name. Files that
    /// cannot be opened are left out.
    fn open_files(&self, partition: &str) -> Vec<(String, Box<dyn ReadOnlyFile>)>;
}

/// A file of a [`DataFolder`], with the sizes and offsets that the runtime would give it.
pub trait ReadOnlyFile: Send + Sync + 'static {
    /// Its size in bytes when it was opened.
    fn size(&self) -> u64;
    /// Fills `buffer`, or fails.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
}

/// A data folder in the file system. No link in it is followed, and only plain files are opened.
pub struct FolderOnDisk(pub PathBuf);

impl FolderOnDisk {
    fn try_open_files(&self, partition: &str) -> io::Result<Vec<(String, Box<dyn ReadOnlyFile>)>> {
        let root = rustix::fs::open(&self.0, READ_ONLY | OFlags::DIRECTORY, Mode::empty())?;
        let dir =
            rustix::fs::openat(root, partition, READ_ONLY | OFlags::DIRECTORY, Mode::empty())?;
        let entries = Dir::read_from(&dir)?.take(MAX_FILES).map_while(Result::ok);
        let open = |entry: rustix::fs::DirEntry| {
            let file: Box<dyn ReadOnlyFile> = Box::new(PlainFile::open(&dir, entry.file_name())?);
            Some((entry.file_name().to_bytes().escape_ascii().to_string(), file))
        };
        Ok(entries.filter_map(open).collect())
    }
}

impl DataFolder for FolderOnDisk {
    fn name(&self) -> String {
        self.0.display().to_string()
    }

    fn open_files(&self, partition: &str) -> Vec<(String, Box<dyn ReadOnlyFile>)> {
        self.try_open_files(partition).unwrap_or_default()
    }
}

struct PlainFile {
    file: File,
    size: u64,
}

impl PlainFile {
    /// The type is checked before opening, since opening a device can have effects, and again
    /// afterwards, since the entry may have been swapped.
    fn open(dir: &OwnedFd, name: &CStr) -> Option<Self> {
        let before = rustix::fs::statat(dir, name, AtFlags::SYMLINK_NOFOLLOW).ok()?;
        if FileType::from_raw_mode(before.st_mode) != FileType::RegularFile {
            return None;
        }
        let file = File::from(rustix::fs::openat(dir, name, READ_ONLY, Mode::empty()).ok()?);
        let after = file.metadata().ok().filter(|about| about.is_file())?;
        Some(Self { file, size: after.len().saturating_sub(RUNTIME_HEADER_BYTES) })
    }
}

impl ReadOnlyFile for PlainFile {
    fn size(&self) -> u64 {
        self.size
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(buffer, RUNTIME_HEADER_BYTES + offset)
    }
}
