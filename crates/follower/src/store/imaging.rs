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

impl<E: Runtime> Store<E> {
    pub(super) fn max_journal_bytes(&self, version: &Version) -> u64 {
        let State { zone, books, .. } = version.state();
        self.limits.min_journal_bytes.max((zone.size_bytes() + books.size_bytes()) / 4)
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

    fn segments_for(&self, version: &Version) -> Option<&Arc<Segments>> {
        let is_large = version.state().zone.size_bytes() >= self.limits.min_segmented_bytes;
        self.segments.as_ref().filter(|it| is_large && it.files.can_write())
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
        let is_first_due = || is_first && self.check_room(&version).is_ok();
        let is_due = match version.seal().claim.whole {
            true => is_first_due() || self.is_damaged || self.has_grown(&version),
            false => is_glance_due,
        };
        if !is_due {
            return;
        }
        self.lacks_segments = false;
        let pace = Pace::restful();
        let round = Round {
            segments,
            cluster: node.cluster.clone(),
            stored,
            max_bytes: self.limits.zone_segment_bytes,
            bytes_per_writer: BYTES_PER_WRITER,
            room: self.room.clone(),
            pace: pace.clone(),
        };
        let later = if version.seal().claim.whole { Occasion::Grown } else { occasion };
        let run = move |ctx| async move {
            let wants_image = round.run(&ctx, occasion).await?;
            Ok(if wants_image { Next::Image } else { Next::Segments(later) })
        };
        self.imaging = Some((self.ctx.child("segments").dedicated().spawn(run), pace));
        self.next = Next::Image;
    }

    fn has_grown(&self, version: &Version) -> bool {
        let files = self.files.lock();
        let image = files.iter().rfind(|file| file.partition != STEPS).map_or(0, |file| file.size);
        let image = image.max(self.least_image_bytes(version));
        let limit = (version.state().zone.size_bytes() / SEGMENTED_JOURNAL_RATIO).max(image / 4);
        self.journal.size_bytes() > limit.max(self.limits.min_journal_bytes)
    }

    pub(super) fn image_if_due(&mut self, version: &Version, problems: &Problems) {
        let limit = self.max_journal_bytes(version);
        let is_due = self.journal.size_bytes() > limit || self.is_damaged;
        // The first signing rewrites every leaf once, so one image at its end is enough.
        if !version.seal().claim.whole || !(is_due || self.next == Next::Image) {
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
                let pace = if is_overdue { Pace::hurried() } else { Pace::restful() };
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
