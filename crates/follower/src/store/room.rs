//! Keeps an image from filling the disk, which the site's other replica needs for its votes.

use septet_ledger::{State, Status};
use septet_zone::trie::{Prefix, Trie};
use std::{path::PathBuf, sync::Arc};

/// An image leaves at least this much of the disk to the journals.
const MARGIN_BYTES: u64 = 4 << 20;
/// A disk with fewer free inodes counts as full.
const MARGIN_INODES: u64 = 32;
/// The segments and their branches, with what differs from them and those that are being replaced.
const SEGMENTED_PERCENT: u64 = 115;

/// In the chain of an error that only a larger disk can mend.
#[derive(Debug, thiserror::Error)]
#[error("the disk is too small: a copy of the zone needs {0} MB more than is free")]
pub struct NoRoom(pub(super) u64);

/// Tells how many bytes are free on the disk of the data folder.
#[derive(Clone)]
pub struct Room(pub(super) Arc<dyn Fn() -> u64 + Send + Sync>);

impl Room {
    /// For a disk whose size is unknown. Only a failed write shows that it is full.
    pub fn unknown() -> Self {
        Self(Arc::new(|| u64::MAX))
    }

    /// Asks the file system that holds `folder`.
    pub fn of(folder: PathBuf) -> Self {
        Self(Arc::new(move || {
            let disk = rustix::fs::statvfs(&folder).ok().filter(|disk| disk.f_blocks > 0);
            disk.map_or(u64::MAX, |disk| match disk.f_files > 0 && disk.f_favail < MARGIN_INODES {
                true => 0,
                false => disk.f_bavail.saturating_mul(disk.f_frsize),
            })
        }))
    }

    /// How much can still be written.
    pub fn free_bytes(&self) -> u64 {
        (self.0)()
    }

    /// Fails unless `bytes` can be written, and leave a margin.
    pub fn check(&self, bytes: u64) -> Result<(), NoRoom> {
        match bytes.saturating_add(MARGIN_BYTES).saturating_sub(self.free_bytes()) {
            0 => Ok(()),
            missing => Err(NoRoom(missing.div_ceil(1_000_000))),
        }
    }
}

/// About the size of an image of `tries`.
pub fn image_bytes(tries: [&Trie; 2]) -> u64 {
    tries.iter().map(|trie| trie.chunk_bytes(Prefix::ALL) as u64).sum()
}

/// About what `state` takes on a disk and in a transfer.
pub fn state_bytes(state: &State) -> u64 {
    state.zone.stored_bytes() + state.books.size_bytes()
}

/// About the most memory that a replica needs for `state`. An imported zone counts only once it is
/// signed or has segments, since until then it lies packed and is far smaller than its size.
pub fn peak_memory_bytes(State { zone, books, progress, .. }: &State) -> u64 {
    if !progress.renewal.whole && !zone.has_segments() {
        return books.size_bytes();
    }
    let percent = if zone.has_segments() { SEGMENTED_PERCENT } else { Status::PEAK_MEMORY_PERCENT };
    (zone.resident_bytes() * percent + books.size_bytes() * Status::PEAK_MEMORY_PERCENT) / 100
}
