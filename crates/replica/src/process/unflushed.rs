//! Discards what failed flushes have left in the data folder, before anything reads it.
//!
//! Rule: a replica starts from what a reboot would show it. After a failed flush Linux shows
//! something else, in two ways, and to every later process:
//!
//! - The page cache keeps data that will never be written. A vote file whose header is only there
//!   would take further votes, and be damaged after the next reboot.
//! - ext4 can leave the unwritten blocks unreadable, so that every start would fail on them.

use anyhow::Context as _;
use fiemap::{Fiemap, FiemapExtentFlags};
use rustix::fs::{Advice, fadvise, syncfs};
use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
};

/// Fails if the disk still takes no writes. A file that cannot be mended is left to its reader.
pub fn discard(data: &Path) -> anyhow::Result<()> {
    // The first call may report an old failure, which the runtime would take for a new one.
    let flushed = File::open(data).and_then(|dir| Ok(syncfs(&dir).or_else(|_| syncfs(&dir))?));
    flushed.with_context(|| format!("cannot flush {}", data.display()))?;

    let entries = |dir: &Path| fs::read_dir(dir).into_iter().flatten().flatten();
    for partition in entries(data) {
        // An image is large, is never written again, and ends in a record that is read from the disk.
        let keeps_cache = partition.file_name() == "images";
        for path in entries(&partition.path()).map(|entry| entry.path()) {
            match discard_in(&path, keeps_cache) {
                // The runtime would panic, which is reported as a bug.
                Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => {
                    return Err(error)
                        .with_context(|| format!("cannot write to {}", data.display()));
                }
                Err(error) => tracing::warn!("cannot check {}: {error}", path.display()),
                Ok(()) => {}
            }
        }
    }
    Ok(())
}

fn discard_in(path: &Path, keeps_cache: bool) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let unallocated = first_unallocated_offset(&file);
    if unallocated.is_some() || !keeps_cache {
        fadvise(&file, 0, None, Advice::DontNeed)?;
    }
    // Rule: a read error alone proves no loss, since a flushed record may be behind it. Files are
    // only appended to, and never after a failure, so none lies at or after an unallocated block.
    if let Some(offset) = unallocated.filter(|offset| file.read_at(&mut [0], *offset).is_err()) {
        tracing::warn!(offset, "{} ends in blocks that a flush failed to write", path.display());
        file.set_len(offset)?;
    }
    // This also takes the report of that failure, which would go to the file's next flush.
    file.sync_all().or_else(|_| file.sync_all())
}

/// Where the first block lies that has no place on the disk yet, if the file system tells.
fn first_unallocated_offset(file: &File) -> Option<u64> {
    let mut extents = Fiemap::new(file).map_while(Result::ok);
    let delayed = extents.find(|extent| extent.fe_flags.contains(FiemapExtentFlags::DELALLOC));
    delayed.map(|extent| extent.fe_logical)
}
