//! Where a large zone goes while it is fetched, so that it is never on the heap as a whole.

use septet_ledger::Summary;
use septet_zone::trie::{Path, Prefix, Trie};
use std::{
    ops::RangeInclusive,
    time::{Duration, SystemTime},
};

/// Turns the finished parts of a fetch into segments. After a failure it has kept the reason, and
/// the fetch ends.
pub trait Spool: Send + Sync {
    /// A smaller zone stays on the heap.
    fn min_zone_bytes(&self) -> u64;

    /// The sizes of a part, as a chunk, that is worth a segment.
    fn part_bytes(&self) -> RangeInclusive<usize>;

    /// What a fetch starts from, if the store has this `zone` and goes on writing segments of its own.
    /// Nothing during one of its rounds, whose segments the fetch would write a second time.
    fn beside_store(&self, zone: &Trie) -> Option<Trie>;

    /// `zone`, with the sound segments that an earlier fetch has left in place of its own entries.
    fn recall(&self, summary: &Summary, zone: Trie) -> Trie;

    /// Whether a part that has `waited` so long is to be written now. The caller then does so.
    fn may_begin(&self, now: SystemTime, waited: Duration) -> bool;

    /// Adds a segment to `zone`, which under `prefix` is the version of `summary`, as `path` shows.
    fn write(&self, summary: &Summary, zone: &Trie, prefix: Prefix, path: Path);

    /// Whether the last attempt has written all that it fetched. If not, this fails unless a
    /// predecessor's segments can spare the next attempt the room. Either way it may then be used again.
    fn check(&self) -> anyhow::Result<bool>;

    /// See the trait.
    fn has_failed(&self) -> bool;
}
