//! Keeps sealed versions on disk: an image of one, and a journal of the steps since.
//!
//! Storing a version is one append and one flush, and another for its [`Seals`]. When the journal has grown to a fixed part of
//! the state, a new image is written beside the traffic, and all before it is dropped, both at
//! a [`Pace`] that leaves the disk to the traffic. [`load`] does all reading, and [`prune`] all
//! deleting. A large zone lies in [`segments`], so its images are small, and are written more often.

mod image;
mod imaging;
mod journal;
mod leap;
mod load;
mod pace;
mod prune;
mod records;
mod room;
mod seals;
mod segments;
mod sharing;
mod source;
#[cfg(test)]
mod tests;

pub use journal::Journal;
pub use load::{Found, Loader, Preloaded, foreign_version, stored_version};
pub use prune::unlink;
pub use records::FROM_DISK;
pub use records::open as open_records;
pub use records::{Flaw, Reader, Writer};
pub use room::{NoRoom, Room, image_bytes, peak_memory_bytes, state_bytes};
pub use seals::Seals;
pub use segments::{SegmentFiles, SegmentFolder, Segments};
pub use source::{DataFolder, FolderOnDisk, ReadOnlyFile};

use crate::{
    meter::Stage,
    node::Node,
    problems::Problems,
    runtime::{self, Runtime},
};
use anyhow::Context as _;
use bytes::Bytes;
use commonware_macros::select;
use commonware_runtime::{Clock, Handle, Storage};
use commonware_utils::sync::Mutex;
use load::Loaded;
use pace::Pace;
use prune::StoredFile;
use segments::{Layout, Occasion};
use septet_ledger::{
    ProblemKind, State, Version,
    chain::Chain,
    handover::{MIN_SEGMENTED_BYTES, segment_file_name},
};
use septet_server::Exposed;
use septet_zone::trie::Trie;
use std::{sync::Arc, time::SystemTime};
use tokio::sync::mpsc;

/// Versions that may wait for the disk before the pipeline does.
pub const MAX_QUEUED_VERSIONS: usize = 1024;
/// The same during the first signing, whose versions have megabytes.
pub const MAX_QUEUED_BATCHES: usize = 32;
const STEPS: &str = "steps";
/// The folder in which [`probe`] writes.
pub const PROBE: &str = "probe";

/// When the store begins a new segment or image. Only tests and the simulator change the defaults.
#[derive(Clone, Copy, Debug)]
pub struct StoreLimits {
    /// A segment of the journal is closed at this size.
    pub segment_bytes: u64,
    /// The journal may grow to this, or to a quarter of the state if that is more.
    pub min_journal_bytes: u64,
    /// In the minute after an image it may grow up to this, if the disk has ample room.
    pub peak_journal_bytes: u64,
    /// A peer that fetches a stored version gets it in chunks of at most this size.
    pub chunk_bytes: usize,
    /// A zone of this size is kept in segments.
    pub min_segmented_bytes: u64,
    /// The most that one of those holds.
    pub zone_segment_bytes: usize,
}

impl Default for StoreLimits {
    fn default() -> Self {
        Self {
            segment_bytes: 64 << 20,
            min_journal_bytes: 4 << 20,
            peak_journal_bytes: 160 << 20,
            chunk_bytes: crate::sync::CHUNK_BYTES,
            min_segmented_bytes: MIN_SEGMENTED_BYTES,
            zone_segment_bytes: 16 << 20,
        }
    }
}

/// One entry of the store's queue.
pub struct ToStore {
    /// The sealed version.
    pub version: Arc<Version>,
    /// The encoded step to it, unless it was fetched whole.
    pub step: Option<Bytes>,
}

/// Rounds of segments and images take turns.
#[derive(Clone, Copy, PartialEq)]
enum Next {
    Segments(Occasion),
    Image,
}

/// Writes the versions of one data folder.
pub struct Store<E: Runtime> {
    ctx: E,
    limits: StoreLimits,
    room: Room,
    /// The version at which the journal ends, unless a damaged file may hold steps beyond it.
    newest: Option<Arc<Version>>,
    /// No state can be loaded from this folder.
    has_only_remains: bool,
    journal: Journal<E>,
    /// The images, and the segments that the journal has given up for deletion.
    files: Arc<Mutex<Vec<StoredFile>>>,
    /// What earlier runs had left in the journal, until the first image is begun.
    inherited_bytes: u64,
    /// A file was found damaged, and the next image will make up for it.
    is_damaged: bool,
    /// The zone has got its salt or become whole, and no round has since replaced the earlier segments.
    lacks_segments: bool,
    segments: Option<Arc<Segments>>,
    /// Writes segments, or writes an image and removes what that makes needless.
    imaging: Option<(Handle<anyhow::Result<Next>>, Pace)>,
    /// What follows that, if the zone is kept in segments.
    next: Next,
    /// When it began its last image.
    imaged_at: Option<SystemTime>,
    /// The uptime at which it next looks whether those are all there.
    next_glance_ms: u64,
    /// The same for those of a successor, and whether it found any the last time.
    next_offer_ms: u64,
    has_adopted: bool,
    /// Only a real process has a warden that reads them.
    pub seals: Option<Seals>,
    /// The same for the archive of changes. It gets the chain of each stored version that closes a volume.
    pub closings: Option<mpsc::Sender<Chain>>,
}

/// Writes the zone from which a founding incarnation starts.
pub async fn store_imported(storage: &(impl Storage + Clock), zone: &Trie) -> anyhow::Result<()> {
    store_unsealed(storage, [zone, &Trie::default()]).await
}

/// As [`store_imported`], with the books that a re-founded cluster carries over.
pub async fn store_unsealed(ctx: &(impl Storage + Clock), tries: [&Trie; 2]) -> anyhow::Result<()> {
    let layout = Layout::whole(tries[0]);
    image::write(ctx, tries, &layout, None, &Pace::hurried(), &Room::unknown()).await.map(drop)
}

/// Whether the disk takes and flushes as large a write as the store makes for an image.
pub async fn probe(storage: &impl Storage) -> anyhow::Result<()> {
    let write = async {
        let mut file = records::Writer::create(storage, PROBE, 0).await?;
        file.append([&vec![1; image::FLUSH_BYTES].into()]).await
    };
    write.await.and(storage.remove(PROBE, None).await.context("cannot remove the probe"))
}

/// Makes, flushes and removes a small file, for a caller that times that.
pub async fn probe_small(storage: &impl Storage) -> anyhow::Result<()> {
    const PARTITION: &str = "small-probe";
    let write = async {
        let mut file = records::Writer::create(storage, PARTITION, 0).await?;
        file.append([&vec![1].into()]).await
    };
    write.await.and(storage.remove(PARTITION, None).await.context("cannot remove the probe"))
}

/// Whether no image is left in the folder. One that has ever held a version always has one.
pub async fn is_gone(storage: &impl Storage) -> bool {
    records::list(storage, image::PARTITION).await.is_ok_and(|images| images.is_empty())
}

impl<E: Runtime> Store<E> {
    /// Reads the replica's own folder, which is known to have held a version at `stored_before`.
    /// It needs no room on the disk.
    pub async fn open(
        ctx: E,
        limits: StoreLimits,
        room: Room,
        loader: Loader<'_>,
        stored_before: u64,
        problems: &Problems,
    ) -> anyhow::Result<(Self, Found)> {
        let Loaded { found, is_complete, base, files, lost_segments, .. } =
            loader.own(&ctx).await?;
        // A crash tears only what was never flushed, so a tear that has cost something is damage.
        let has_lost = found.height() < stored_before || (!is_complete && stored_before > 0);
        let is_base = |file: &StoredFile| base.as_ref().is_some_and(|it| it.name() == file.name());
        let (mut files, damaged): (Vec<_>, Vec<_>) = files.into_iter().partition(|file| {
            file.flaw.is_none_or(|flaw| flaw == Flaw::Torn && !has_lost && !is_base(file))
        });
        // A power cut can also spare a later step of the last write, and leave a hole before it.
        let has_all_flushed = (1..=found.height()).contains(&stored_before);
        let has_only_a_hole = |file: &StoredFile| {
            file.partition == STEPS && file.height > found.height() && has_all_flushed
        };
        for file in damaged.iter().filter(|file| !has_only_a_hole(file)) {
            problems.raise(ProblemKind::DamagedFile, format!("{} is damaged", file.name()));
        }
        if let Some(name) = lost_segments.first().copied().map(segment_file_name) {
            let text =
                format!("the segment {name} is damaged or missing, {} in all", lost_segments.len());
            problems.raise(ProblemKind::DamagedFile, text);
        }
        // Otherwise each crash while writing an image would leave less room for the next attempt.
        if let Some(base) = base.as_ref().filter(|_| !has_lost) {
            files = prune::superseded_by(&ctx, base, files, &Pace::hurried()).await;
            let images = files.iter().chain(&damaged).filter(|file| file.partition != STEPS);
            if let (1, Some(segments), Found::Sealed(version)) =
                (images.count(), loader.segments, &found)
            {
                let listed = version.state().zone.segments().iter().map(|it| it.name()).collect();
                prune::unlisted_segments(&ctx, segments, &listed, &Pace::hurried()).await;
            }
        }
        let is_damaged = !damaged.is_empty() || !lost_segments.is_empty();
        let (segments, images) =
            files.into_iter().chain(damaged).partition(|f| f.partition == STEPS);
        let journal = Journal::resume(ctx.child("journal"), STEPS, limits.segment_bytes, segments);
        let (files, inherited_bytes) = (Arc::new(Mutex::new(images)), journal.size_bytes());
        let newest = match &found {
            Found::Sealed(version) if is_complete => Some(version.clone()),
            _ => None,
        };
        let has_only_remains = matches!(found, Found::Remains(_));
        let store = Self {
            ctx,
            limits,
            room,
            newest,
            has_only_remains,
            journal,
            files,
            inherited_bytes,
            is_damaged,
            lacks_segments: false,
            segments: loader.segments.cloned(),
            imaging: None,
            next: Next::Segments(Occasion::Loaded),
            imaged_at: None,
            next_glance_ms: 0,
            next_offer_ms: 0,
            has_adopted: false,
            seals: None,
            closings: None,
        };
        Ok((store, found))
    }

    /// Takes the best that the site's other folders hold, if that is better than `own`.
    ///
    /// Rule: an inherited version counts as stored only once it is flushed in this folder. It is
    /// written anew from the verified tries, so no name or stray byte comes with it.
    ///
    /// Rule: a replica that has a sealed version starts even if there is no room for a better one.
    pub async fn inherit(
        &mut self,
        own: Found,
        sources: &[Arc<dyn DataFolder>],
        loader: Loader<'_>,
    ) -> anyhow::Result<Found> {
        let fallback = if let Found::Sealed(version) = &own { Some(version.clone()) } else { None };
        let (mut best, mut origin) = (own, None);
        for source in sources {
            let found = loader.foreign::<E::Blob>(&**source).await?;
            if found.rank() > best.rank() {
                (best, origin) = (found, Some(source.name()));
            }
        }
        let Some(from) = origin else { return Ok(best) };
        loader.history.inspect(|history| history.clear());
        match &best {
            Found::Sealed(version) => match (self.advance_to(version).await, fallback) {
                (Err(error), Some(own)) if error.is::<NoRoom>() => {
                    tracing::warn!(from, "it goes on from its own, older version: {error:#}");
                    return Ok(Found::Sealed(own));
                }
                (outcome, _) => outcome?,
            },
            Found::Genesis(state) => {
                self.write_image(tries_of(state), None, Pace::hurried()).await??;
                self.has_only_remains = false;
            }
            Found::Remains(_) => return Ok(best),
        }
        tracing::info!(height = best.height(), from, "inherited a version");
        Ok(best)
    }

    /// Keeps what a transfer has fetched so far, in place of the last such checkpoint.
    pub fn keep_remains(&self, tries: [Trie; 2]) -> impl Future<Output = ()> + use<E> {
        let written = self.write_image(tries, None, Pace::hurried());
        // A disk that fails here fails again when the version is stored.
        async move { drop(written.await) }
    }

    /// Frees the disk and the memory of the imported zone, which is all that the folder holds. An empty
    /// checkpoint takes its place.
    pub async fn give_up_imported(&mut self) {
        self.keep_remains(Default::default()).await;
        self.has_only_remains = true;
        self.segments.iter().for_each(|it| it.files.expect_free_heap());
    }

    /// Stores a version to which it has no steps. The difference goes into the journal if it fits
    /// there, so that the disk needs no room for another image.
    pub async fn advance_to(&mut self, version: &Arc<Version>) -> anyhow::Result<()> {
        let old =
            self.newest.as_ref().filter(|old| !self.is_damaged && old.height() < version.height());
        // A fetch during the first signing brings segments, which only an image can list.
        let old = old.filter(|old| old.seal().claim.whole || !old.state().zone.has_segments());
        match old.and_then(|old| leap::between(old, version, self.max_journal_bytes(version))) {
            Some(leap) => self.journal.append(&[(version.height(), leap)]).await?,
            None => self.replace(version).await?,
        }
        self.newest = Some(version.clone());
        Ok(())
    }

    /// Stores `version` as an image, in place of all that is no newer.
    async fn replace(&mut self, version: &Version) -> anyhow::Result<()> {
        if let Some((imaging, pace)) = self.imaging.take() {
            // An image would have to hold, unpacked, all that the first round has not yet written.
            if version.seal().claim.whole {
                pace.stop();
            }
            let _superseded = imaging.await?;
        }
        if self.has_only_remains && self.check_room(version).is_err() {
            let files = std::mem::take(&mut *self.files.lock());
            let kept = prune::leftovers(&self.ctx, files).await;
            self.files.lock().extend(kept);
        }
        self.check_room(version)?;
        self.begin_image(version, Pace::hurried()).await??;
        (self.has_only_remains, self.next) = (false, Next::Segments(Occasion::Loaded));
        Ok(())
    }

    /// Stores versions in order. Those that came during one flush share the next.
    pub async fn run(
        mut self,
        node: &Node,
        exposed: &Exposed,
        stored: &runtime::Writer<Option<Arc<Version>>>,
        mut queue: mpsc::Receiver<ToStore>,
    ) -> anyhow::Result<()> {
        let mut stored_at = self.ctx.current();
        loop {
            let glance = self.next_glance(stored.get().as_deref());
            let is_held_back = stored.get().is_some_and(|it| self.holds_signing_back(&it));
            let imaged = async {
                match &mut self.imaging {
                    Some((imaging, _)) => imaging.await,
                    None => std::future::pending().await,
                }
            };
            let mut batch = Vec::new();
            let received = async {
                match is_held_back {
                    true => std::future::pending().await,
                    false => queue.recv_many(&mut batch, MAX_QUEUED_VERSIONS).await,
                }
            };
            select! {
                outcome = imaged => {
                    self.imaging = None;
                    // The journal still holds everything. Another image is due when it has grown
                    // by as much again.
                    match outcome? {
                        Ok(next) => {
                            self.next = next;
                            node.problems.clear(ProblemKind::DiskFull);
                        }
                        Err(error) => node.problems.raise(ProblemKind::DiskFull, format!("{error:#}")),
                    }
                    if let (Next::Image, Some(newest)) = (self.next, stored.get()) {
                        self.image_if_due(&newest, &node.problems);
                    }
                },
                _ = received => {
                    if let Some(before) = stored.get().filter(|_| node.timing.is_far()) {
                        let until = stored_at + node.timing.delay / 2;
                        self.gather(&before, (until, exposed), &mut queue, &mut batch).await;
                    }
                    stored_at = self.ctx.current();
                    let newest = batch.last().context("the pipeline has stopped")?.version.clone();
                    let heights: Vec<_> = batch.iter().map(|next| next.version.height()).collect();
                    let closings = self.closings_in(&batch);
                    self.store(batch).await?;
                    self.note_seal(&newest)?;
                    // Nothing waits for the archive.
                    for (to, chain) in self.closings.iter().cycle().zip(closings) {
                        let _if_it_has_room = to.try_send(chain);
                    }
                    heights.into_iter().for_each(|h| node.meter.passed(Stage::Storing, h));
                    let form = |it: &Version| (it.state().zone.salt(), it.seal().claim.whole);
                    self.lacks_segments |= stored.get().is_some_and(|it| form(&it) != form(&newest));
                    stored.set(Some(newest.clone()));
                    self.segments_if_due(node, stored.reader());
                    self.image_if_due(&newest, &node.problems);
                },
                _ = glance => {
                    self.segments_if_due(node, stored.reader());
                    stored.get().inspect(|newest| self.image_if_due(newest, &node.problems));
                },
            }
        }
    }

    /// Lets the versions that come `until` that time share the flushes of `batch`. Between far sites a
    /// seal takes several times as long. Handovers, transfers and the denials that guards give wait for the
    /// store, so a new serial or new affairs are stored at once. So is a version that a proof waits for.
    async fn gather(
        &self,
        before: &Version,
        (until, exposed): (SystemTime, &Exposed),
        queue: &mut mpsc::Receiver<ToStore>,
        batch: &mut Vec<ToStore>,
    ) {
        let can_wait = |ToStore { version, step }: &ToStore| {
            step.is_some()
                && before.seal().claim.whole
                && version.seal().claim.serial == before.seal().claim.serial
                && version.state().affairs.is_same(&before.state().affairs)
        };
        while self.ctx.current() < until
            && batch.len() < MAX_QUEUED_VERSIONS
            && batch.iter().all(can_wait)
        {
            select! {
                _ = exposed.seal_is_wanted_above(before.height()) => return,
                next = queue.recv() => match next {
                    Some(next) => batch.push(next),
                    None => return,
                },
                _ = self.ctx.sleep_until(until) => return,
            }
        }
    }

    /// The chains of those versions that close a volume. A burst can push it out of the very next one.
    fn closings_in(&self, batch: &[ToStore]) -> Vec<Chain> {
        let chain = |version: &Arc<Version>| Chain::of(&version.state().books);
        let mut open = self.newest.as_ref().map_or(0, |it| chain(it).open_volume().number);
        let closes = |it: &Chain| std::mem::replace(&mut open, it.open_volume().number) != open;
        batch.iter().map(|it| chain(&it.version)).filter(closes).collect()
    }

    /// To be called once `version` is flushed, and before it counts as stored.
    pub fn note_seal(&mut self, version: &Version) -> anyhow::Result<()> {
        self.seals.as_mut().map_or(Ok(()), |seals| seals.note(version))
    }

    async fn store(&mut self, batch: Vec<ToStore>) -> anyhow::Result<()> {
        let (mut steps, last) = (Vec::new(), batch.last().map(|next| next.version.clone()));
        for ToStore { version, step } in batch {
            match step {
                Some(step) => steps.push((version.height(), step)),
                None => {
                    steps.clear();
                    self.advance_to(&version).await?;
                }
            }
        }
        self.journal.append(&steps).await?;
        // The first signing's journal is the measure of what lies on the heap.
        let progress = last.as_ref().map(|it| &it.state().progress);
        self.journal.compresses = progress.is_some_and(|it| it.renewal.whole && !it.level.is_old());
        if self.newest.is_some() {
            self.newest = last;
        }
        Ok(())
    }
}

fn tries_of(state: &State) -> [Trie; 2] {
    [state.zone.clone(), state.books.clone()]
}
