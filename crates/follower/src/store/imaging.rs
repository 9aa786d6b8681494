//! Decides when the store writes segments and images, and runs that work beside the traffic.

use super::{
    Next, STEPS, Store,
    image::{self, Sealed},
    pace::Pace,
    prune,
    room::NoRoom,
    segments::{BYTES_PER_WRITER, Layout, Occasion, Round, Segments},
    tries_of,
};
use crate::{
    node::Node,
    problems::Problems,
    runtime::{Reader, Runtime},
};
use commonware_runtime::Handle;
use septet_ledger::{ProblemKind, State, Version};
use septet_zone::trie::{Prefix, Trie};
use std::{collections::BTreeSet, sync::Arc, time::Duration};

/// With segments, an image is due when the journal has one part in so many of the zone's size, and a
/// quarter of the last image's.
const SEGMENTED_JOURNAL_RATIO: u64 = 128;
/// A replica that has mapped a segment would not notice otherwise that its file is gone.
const GLANCE_INTERVAL_MS: u64 = 2_000;
/// A journal that is full again sooner than this after an image shows a peak of updates.
const PEAK_INTERVAL: Duration = Duration::from_secs(60);
/// It may then grow to so many times the zone's size, so that a small zone's needs stay small.
const PEAK_JOURNAL_ZONES: u64 = 8;
/// It does so only if the disk has room for so many such journals, and for two images.
const PEAK_ROOM_RATIO: u64 = 4;
/// No update waits for the cores during the first signing, and one writer could not keep up with it.
const FIRST_BYTES_PER_WRITER: u64 = 64 << 20;
/// Its journal grows to one part in so many of the zone's size, or to a segment of the journal.
const FIRST_JOURNAL_RATIO: u64 = 32;

impl<E: Runtime> Store<E> {
    /// Whether the first signing must wait for the segments or the image that are being written. All
    /// that it has signed since the last of those lies in the journal, and on the heap.
    pub(super) fn holds_signing_back(&self, newest: &Version) -> bool {
        let most = newest.state().zone.size_bytes() / FIRST_JOURNAL_RATIO;
        !newest.seal().claim.whole
            && self.imaging.is_some()
            && self.journal.size_bytes() > most.max(self.limits.segment_bytes)
    }

    /// The first signing rewrites every leaf once, so a small zone needs only an image at its end. One
    /// that is barely large enough for segments would get them just before that, and then again.
    fn awaits_first_signing(&self, version: &Version) -> bool {
        let is_small = version.state().zone.size_bytes() / 2 < self.limits.min_segmented_bytes;
        !version.seal().claim.whole && (is_small || self.segments_for(version).is_none())
    }

    pub(super) fn max_journal_bytes(&self, version: &Version) -> u64 {
        let State { zone, books, .. } = version.state();
        self.limits.min_journal_bytes.max((zone.size_bytes() + books.size_bytes()) / 4)
    }

    /// Whether the journal is over this `limit`, and cannot wait.
    ///
    /// Images and segments write several times the journal's bytes, and so would take the disk and the
    /// cores just when updates need them. A longer journal costs only a longer start.
    fn is_over(&self, limit: u64, version: &Version) -> bool {
        let (bytes, zone_bytes) = (self.journal.size_bytes(), version.state().zone.size_bytes());
        let most = self.limits.peak_journal_bytes.min(PEAK_JOURNAL_ZONES * zone_bytes);
        let is_recent =
            |at| self.ctx.current().duration_since(at).is_ok_and(|it| it < PEAK_INTERVAL);
        let has_room = || {
            self.room.check(PEAK_ROOM_RATIO * most + 2 * self.least_image_bytes(version)).is_ok()
        };
        let is_peak = version.seal().claim.whole && self.imaged_at.is_some_and(is_recent);
        bytes > limit && !(is_peak && bytes <= most && has_room())
    }

    pub(super) fn check_room(&self, version: &Version) -> Result<(), NoRoom> {
        self.room.check(self.least_image_bytes(version))
    }

    /// What `version` has beyond the size of its segments.
    fn least_image_bytes(&self, version: &Version) -> u64 {
        let State { zone, books, .. } = version.state();
        let segments =
            self.segments_for(version).map(|_| zone.usable_segments()).unwrap_or_default();
        let held: u64 = segments.iter().map(|segment| segment.entries().size_bytes()).sum();
        zone.size_bytes().saturating_sub(held) + books.size_bytes()
    }

    pub(super) fn segments_for(&self, version: &Version) -> Option<&Arc<Segments>> {
        self.segments.as_ref().filter(|_| self.would_segment(&version.state().zone))
    }

    /// Whether it keeps a zone of this size in segments.
    pub fn would_segment(&self, zone: &Trie) -> bool {
        zone.size_bytes() >= self.limits.min_segmented_bytes
            && self.segments.as_ref().is_some_and(|it| it.files.can_write())
    }

    /// Ends when the segments of `version` are to be looked at again. In an outage no new version
    /// prompts that, and no peer could make up for a lost one.
    pub(super) fn next_glance(
        &self,
        version: Option<&Version>,
    ) -> impl Future<Output = ()> + use<E> {
        let clock = version.and_then(|it| self.segments_for(it)).map(|_| self.ctx.child("glance"));
        async move {
            match clock {
                Some(clock) => clock.sleep(Duration::from_millis(GLANCE_INTERVAL_MS)).await,
                None => std::future::pending().await,
            }
        }
    }

    /// Begins a round of segments, after which an image is due unless the round was needless.
    pub(super) fn segments_if_due(&mut self, node: &Node, stored: Reader<Option<Arc<Version>>>) {
        self.adopt_if_offered(node, stored.clone());
        let (None, Next::Segments(occasion)) = (&self.imaging, self.next) else { return };
        // A candidate leaves the disk and the memory to the replica that it is to replace.
        let is_in_force = |it: &Arc<Version>| node.is_in(&it.state().affairs.roster);
        let Some(version) = stored.get().filter(is_in_force) else { return };
        let Some(segments) = self.segments_for(&version).cloned() else { return };
        let is_glance_due = node.uptime_ms() >= self.next_glance_ms;
        if is_glance_due {
            self.next_glance_ms = node.uptime_ms() + GLANCE_INTERVAL_MS;
            let (used, present) = (version.state().zone.segments(), segments.files.glance());
            if present.is_some_and(|names| used.iter().any(|it| !names.contains(&it.name()))) {
                node.problems.raise(ProblemKind::DamagedFile, "a segment has been deleted");
                self.is_damaged = true;
            }
        }
        // There is one such round, and its room may come only when the predecessor's files are freed.
        let is_first = occasion == Occasion::Loaded || self.lacks_segments;
        // Before the zone is whole, the round needs less room than the image that it spares.
        let is_whole = version.seal().claim.whole;
        let is_first_due = is_first && (!is_whole || self.check_room(&version).is_ok());
        let is_due = is_first_due || self.is_damaged || self.has_grown(&version);
        if !is_due || self.awaits_first_signing(&version) {
            return;
        }
        self.lacks_segments = false;
        let pace = if is_whole { Pace::restful() } else { Pace::hurried() };
        let round = Round {
            segments,
            cluster: node.cluster.clone(),
            stored,
            max_bytes: self.limits.zone_segment_bytes,
            bytes_per_writer: if is_whole { BYTES_PER_WRITER } else { FIRST_BYTES_PER_WRITER },
            room: self.room.clone(),
            pace: pace.clone(),
        };
        let run = move |ctx| async move {
            let wants_image = round.run(&ctx, occasion).await?;
            Ok(if wants_image { Next::Image } else { Next::Segments(Occasion::Grown) })
        };
        self.imaging = Some((self.ctx.child("segments").dedicated().spawn(run), pace));
        self.next = Next::Image;
    }

    fn has_grown(&self, version: &Version) -> bool {
        let share = version.state().zone.size_bytes() / SEGMENTED_JOURNAL_RATIO;
        // This is asked for each version, and a large zone has thousands of segments to add up.
        self.is_over(share.max(self.limits.min_journal_bytes), version) && {
            let files = self.files.lock();
            let image = files.iter().rfind(|it| it.partition != STEPS).map_or(0, |it| it.size);
            self.journal.size_bytes() > image.max(self.least_image_bytes(version)) / 4
        }
    }

    pub(super) fn image_if_due(&mut self, version: &Version, problems: &Problems) {
        let limit = self.max_journal_bytes(version);
        let is_due = self.is_over(limit, version) || self.is_damaged;
        let is_whole = version.seal().claim.whole;
        if self.awaits_first_signing(version) || !(is_due || self.next == Next::Image) {
            return;
        }
        match &self.imaging {
            // The next one is due already, and rests would let the journal grow without bound.
            Some((_, pace)) if is_due => pace.hurry(),
            Some(_) => {}
            // During a recovery the room comes back when the old incarnation's data is removed.
            None if self.check_room(version).is_err() => {
                if self.journal.size_bytes() > 2 * limit {
                    let text =
                        "the disk is too small for a new image, so the journal keeps growing";
                    problems.raise(ProblemKind::DiskFull, text);
                }
            }
            None => {
                // If the last run did not get through with rests, this one may not either.
                let is_overdue = std::mem::take(&mut self.inherited_bytes) > limit;
                let pace = if is_overdue || self.has_adopted || !is_whole {
                    Pace::hurried()
                } else {
                    Pace::restful()
                };
                self.imaging = Some((self.begin_image(version, pace.clone()), pace));
            }
        }
    }

    pub(super) fn begin_image(
        &mut self,
        version: &Version,
        pace: Pace,
    ) -> Handle<anyhow::Result<Next>> {
        (self.is_damaged, self.next) = (false, Next::Segments(Occasion::Grown));
        self.imaged_at = Some(self.ctx.current());
        self.journal.close_segment();
        self.files.lock().extend(self.journal.disown(version.height()));
        self.write_image(tries_of(version.state()), Some(version), pace)
    }

    /// Once the image is on disk, the files that it supersedes go. One image is written at a time.
    pub(super) fn write_image(
        &self,
        tries: [Trie; 2],
        version: Option<&Version>,
        pace: Pace,
    ) -> Handle<anyhow::Result<Next>> {
        let (files, room) = (self.files.clone(), self.room.clone());
        let (segments, max_bytes) =
            (version.and(self.segments.clone()), self.limits.zone_segment_bytes);
        let usable = version.and_then(|version| self.segments_for(version)).cloned();
        let is_interim = usable.is_some() && tries[0].usable_segments().is_empty();
        let sealed = version.map(|version| Sealed::of(version, is_interim));
        self.ctx.child("image").dedicated().spawn(move |ctx| async move {
            let zone = &tries[0];
            let layout = match usable.map(|it| it.durable(zone)).transpose()?.unwrap_or_default() {
                none if none.is_empty() => Layout::whole(zone),
                durable => Layout::of(zone, Prefix::ALL, durable, max_bytes),
            };
            let image = image::write(&ctx, tries.each_ref(), &layout, sealed, &pace, &room).await?;
            tracing::debug!(height = image.height, bytes = image.size, "wrote an image");
            let listed = BTreeSet::from_iter(layout.names().into_iter().map(|(_, name)| name));
            if segments.is_some() {
                zone.retain_segments(|it| it.is_decoded() && listed.contains(&it.name()));
            }
            // They keep in memory all that has changed since.
            drop((tries, layout));
            let older = std::mem::take(&mut *files.lock());
            let kept = prune::superseded_by(&ctx, &image, older, &pace).await;
            if let Some(segments) = segments.filter(|_| kept.iter().all(|it| it.partition == STEPS))
            {
                prune::unlisted_segments(&ctx, &segments, &listed, &pace).await;
            }
            tracing::debug!(height = image.height, "removed all before the image");
            files.lock().extend(kept.into_iter().chain([image]));
            Ok(Next::Segments(Occasion::Grown))
        })
    }
}
