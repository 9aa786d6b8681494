//! What the store needs of the disk that holds the segments, which is the system's or the simulator's.

use bytes::Bytes;
use std::{collections::BTreeSet, io, ops::RangeInclusive};

/// One incarnation's links to the site's segments.
pub trait SegmentFiles: Send + Sync + 'static {
    /// A segment's bytes, which never change afterwards. If only another incarnation has the
    /// segment, this one first gets a link of its own.
    fn open(&self, name: u64) -> io::Result<Bytes>;
    /// The names that are on the disk, if that can be told at once and without a flush.
    fn glance(&self) -> Option<BTreeSet<u64>> {
        None
    }
    /// The names to which some `incarnations` have links, as far as a glance shows.
    fn names_of(&self, incarnations: RangeInclusive<u64>) -> BTreeSet<u64>;
    /// Whether the following methods can work. If not, segments are only read, and images are whole.
    fn can_write(&self) -> bool;
    /// Whether a new segment of this size would be mapped, and not copied.
    fn can_map(&self, _bytes: usize) -> bool {
        true
    }
    /// Entries are about to move from the heap into a new segment.
    fn expect_free_heap(&self) {}
    /// Writes and flushes a new segment, and gives its name.
    fn write(&self, bytes: &[u8]) -> io::Result<u64>;
    /// Flushes the incarnation's links, and gives their names.
    fn list(&self) -> io::Result<Vec<u64>>;
    /// Removes one of them.
    fn remove(&self, name: u64) -> io::Result<()>;
}
