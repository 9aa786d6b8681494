//! Before an image, writes anew the segments that differ most from the zone.
//!
//! What differs is written by every image and every recovery, and a candidate needs memory of its own
//! for it. The less may differ, the more often each segment is written.

use super::{
    layout::{Layout, Part},
    sealed::{Segments, smallest_bytes},
};
use crate::{
    runtime::Reader,
    store::{pace::Pace, room::Room},
};
use commonware_runtime::Clock;
use septet_ledger::{Cluster, Version};
use septet_zone::trie::Prefix;
use std::{
    cmp::Reverse,
    sync::Arc,
    thread::{self, ScopedJoinHandle},
    time::Duration,
};

/// A round ends when each part has a segment, and no more of the zone than this differs from them.
const GOAL_PER_MILLE: u64 = 25;
/// A replica that has just loaded the zone begins a round only if more than this differs.
const TOLERATED_PER_MILLE: u64 = 33;
/// Those are shares of at most so much. What differs takes several times its size on the heap of both
/// replicas, and most of a recovery's time.
const MAX_COUNTED_BYTES: u64 = 10 << 30;
/// A round writes at most so many times what an image would hold without it. Until that image is
/// written, the disk and any candidate also hold the segments that were replaced.
const MAX_IMAGE_RATIO: u64 = 3;
/// Unless hurried, segments are replaced no faster than this. Under a heavy load more then differs.
const REPLACED_BYTES_PER_S: f64 = 32e6;
/// About 20 s of one thread's work.
pub const BYTES_PER_WRITER: u64 = 2 << 30;
const MAX_WRITERS: u64 = 8;

/// Why a round begins.
#[derive(Clone, Copy, PartialEq)]
pub enum Occasion {
    /// A whole version has been loaded, inherited or fetched.
    Loaded,
    /// The journal has grown.
    Grown,
}

/// One round of rewriting.
pub struct Round {
    pub segments: Arc<Segments>,
    pub cluster: Arc<Cluster>,
    /// Each segment is made from the version that is the newest then, so the round keeps no old one
    /// in memory, and the next version has few changes to carry over.
    pub stored: Reader<Option<Arc<Version>>>,
    pub max_bytes: usize,
    /// Parts that have no segment are written by one thread for each so many bytes. A recovery that
    /// begins before they are done has to copy the zone, and begins them anew.
    pub bytes_per_writer: u64,
    pub room: Room,
    pub pace: Pace,
}

impl Round {
    /// Returns whether an image should follow.
    ///
    /// The first round of a new cluster writes the imported zone, unsigned. Later ones replace those
    /// segments as the first signing passes them.
    pub async fn run(self, clock: &impl Clock, occasion: Occasion) -> anyhow::Result<bool> {
        let _running = self.segments.rounds.clone();
        let Some(version) = self.stored.get() else { return Ok(false) };
        let zone = &version.state().zone;
        let zone_bytes = zone.size_bytes().min(MAX_COUNTED_BYTES);
        let books_bytes = version.state().books.size_bytes();
        let layout = Layout::of(zone, Prefix::ALL, self.segments.durable(zone)?, self.max_bytes);
        let is_whole = version.seal().claim.whole;
        drop(version);
        let mut changed = layout.changed_bytes();
        if occasion == Occasion::Loaded && changed * 1000 <= zone_bytes * TOLERATED_PER_MILLE {
            return Ok(false);
        }
        let (most, mut written) = (MAX_IMAGE_RATIO * (changed + books_bytes), 0);
        // Without their segments, which would stay mapped.
        let bare = |part: Part| (part.segment.is_some(), Part { segment: None, ..part });
        let mut parts = Vec::from_iter(layout.0.into_iter().map(bare));
        parts.sort_by_key(|(_, part)| Reverse((part.changed_bytes << 16) / part.size_bytes.max(1)));
        let at_once = changed.div_ceil(self.bytes_per_writer).clamp(1, MAX_WRITERS) as usize;
        for group in parts.chunk_by(|a, b| !a.0 && !b.0).flat_map(|it| it.chunks(at_once)) {
            let sum = |of: fn(&Part) -> usize| group.iter().map(|it| of(&it.1) as u64).sum::<u64>();
            let (has_segment, size_bytes) = (group[0].0, sum(|part| part.size_bytes));
            let left = changed - sum(|part| part.changed_bytes);
            // The image of an imported zone is packed, and is there already.
            let image_bytes = books_bytes + if is_whole { left } else { 0 };
            let has_room = self.room.check(size_bytes + image_bytes).is_ok();
            let is_enough = changed * 1000 <= zone_bytes * GOAL_PER_MILLE || written >= most;
            if (has_segment && is_enough) || !has_room || self.pace.is_stopped() {
                break;
            }
            self.pace.step(clock, async { self.write_each(group) }).await?;
            (changed, written) = (left, written + size_bytes);
            if has_segment {
                let rest = Duration::from_secs_f64(size_bytes as f64 / REPLACED_BYTES_PER_S);
                self.pace.rest(clock, rest).await;
            } else if is_whole || occasion == Occasion::Loaded {
                // In between, the leaves that are signed next take the same memory.
                self.segments.files.expect_free_heap();
            }
        }
        tracing::debug!(written, changed, zone_bytes, books_bytes, "wrote segments");
        Ok(written > 0 || occasion == Occasion::Grown)
    }

    fn write_each(&self, group: &[(bool, Part)]) -> anyhow::Result<()> {
        let write = |(_, part): &(bool, Part)| self.write(part.prefix);
        // Not on the shared pool, where the next version's assembly would wait for the disk.
        thread::scope(|scope| {
            let others = Vec::from_iter(group[1..].iter().map(|it| scope.spawn(move || write(it))));
            let join = |it: ScopedJoinHandle<_>| it.join().expect("a panic ends the process");
            write(&group[0]).and(others.into_iter().try_for_each(join))
        })
    }

    /// A part that has grown too large becomes several segments.
    fn write(&self, prefix: Prefix) -> anyhow::Result<()> {
        let Some(version) = self.stored.get() else { return Ok(()) };
        let parts = Layout::of(&version.state().zone, prefix, Vec::new(), self.max_bytes).0;
        let mut large = parts.iter().filter(|it| it.size_bytes >= smallest_bytes(self.max_bytes));
        large.try_for_each(|part| self.segments.write(&self.cluster, &version, part.prefix))
    }
}
