//! Finds the newest version that verifies in a data folder, without writing to it.
//!
//! The replica's own folder and another incarnation's are read alike. The order of images and
//! steps comes from the seals in them, and never from a file's name.

use super::{
    STEPS,
    image::{self, Image},
    leap,
    prune::StoredFile,
    records::{FROM_DISK, Flaw, Reader},
    segments::Segments,
    source::DataFolder,
};
use crate::sync::History;
use commonware_runtime::{Blob, Storage};
use rayon::prelude::*;
use septet_ledger::{Cluster, RecentSoas, State, Step, UnknownLevel, Unsound, Version, salt_in};
use septet_protocol::served;
use septet_server::Serials;
use septet_zone::{
    Seal,
    trie::{Changes, Trie},
};
use std::{cmp::Reverse, mem::take, sync::Arc};

/// Steps are merged up to this many changes and applied at once, on several cores.
/// Each change holds some 3 kB twice meanwhile, and the allocator gives little of that back.
const REPLAY_CHANGES: usize = 8192;
/// How many of a folder's images are tried, newest first.
const MAX_IMAGES: usize = 4;
/// Each gap in a journal costs a verification. Beyond so many, steps are taken as they come.
const MAX_GAPS: usize = 64;
/// How often a folder is read whose owner replaces its image meanwhile.
const MAX_READINGS: usize = 3;

/// What a data folder holds.
#[allow(clippy::large_enum_variant, reason = "there is one for each start")]
pub enum Found {
    /// Nothing that can be believed. Parts of it may still spare a transfer some work.
    Remains([Trie; 2]),
    /// The imported zone, which has no seal yet.
    Genesis(State),
    /// A version that has been verified.
    Sealed(Arc<Version>),
}

impl Found {
    /// That of the version, or else zero.
    pub fn height(&self) -> u64 {
        if let Self::Sealed(version) = self { version.height() } else { 0 }
    }

    /// Greater is better.
    pub(super) fn rank(&self) -> (u8, u64) {
        match self {
            Self::Remains([zone, _]) => (0, zone.size_bytes()),
            Self::Genesis(_) => (1, 0),
            Self::Sealed(version) => (2, version.height()),
        }
    }

    fn keep_better(&mut self, other: Self) {
        if other.rank() > self.rank() {
            *self = other;
        }
    }
}

/// A version that was read from the own folder while the process before was still writing there.
#[derive(Clone)]
pub struct Preloaded {
    /// The image from which it was loaded: see [`Image::identity`].
    image: image::Identity,
    /// It has been verified.
    pub version: Arc<Version>,
}

/// The outcome of reading one folder.
pub struct Loaded {
    pub found: Found,
    /// Whether an image and all steps after it verified, so that nothing newer is in the folder.
    pub is_complete: bool,
    /// The image from which the complete version was loaded, if it is in the own folder and has just been read.
    pub base: Option<StoredFile>,
    /// The same image, in any folder.
    origin: Option<image::Identity>,
    /// The own folder's images and segments.
    pub files: Vec<StoredFile>,
    /// The zone's segments that an image lists, and that are damaged or missing.
    pub lost_segments: Vec<u64>,
    /// The height of each state that did not verify, and why.
    unsound: Vec<(u64, Unsound)>,
}

fn warn_of(unsound: &[(u64, Unsound)], folder: &str) {
    for (height, why) in unsound {
        tracing::warn!(height, folder, "a stored state is not to be believed: {why}");
    }
}

/// Reads folders.
#[derive(Clone, Copy)]
pub struct Loader<'a> {
    /// The cluster whose seals count.
    pub cluster: &'a Cluster,
    /// Gets the latest steps, for peers that are behind.
    pub history: Option<&'a History>,
    /// Gets the latest versions, for the secondaries. The number is the date in milliseconds.
    pub serials: Option<(&'a Serials, u64)>,
    /// Those of the site, for images that list any.
    pub segments: Option<&'a Arc<Segments>>,
    /// Spares the reading of its image and the work of the steps up to it, if the folder still has those.
    pub preloaded: Option<&'a Preloaded>,
}

/// What a start would load from this folder alone, if that is a sealed version.
pub async fn stored_version(
    storage: &impl Storage,
    cluster: &Cluster,
    segments: Option<&Arc<Segments>>,
) -> anyhow::Result<Option<Arc<Version>>> {
    let loaded = Loader { segments, ..Loader::new(cluster) }.own(storage).await?;
    Ok(if let Found::Sealed(version) = loaded.found { Some(version) } else { None })
}

/// The newest sealed version in other incarnations' `folders`.
pub async fn foreign_version<B: Blob>(
    folders: &[impl DataFolder],
    cluster: &Cluster,
    segments: Option<&Arc<Segments>>,
) -> anyhow::Result<Option<Arc<Version>>> {
    let (loader, mut found) =
        (Loader { segments, ..Loader::new(cluster) }, Found::Remains(<_>::default()));
    for folder in folders {
        found.keep_better(loader.foreign::<B>(folder).await?);
    }
    Ok(if let Found::Sealed(version) = found { Some(version) } else { None })
}

impl<'a> Loader<'a> {
    /// One that only finds the version, and only in images that list no segments.
    pub fn new(cluster: &'a Cluster) -> Self {
        Self { cluster, history: None, serials: None, segments: None, preloaded: None }
    }

    /// Reads the replica's own `folder` while another process runs in it. Nothing, unless all of it verifies.
    pub async fn preload<B: Blob>(
        self,
        folder: &dyn DataFolder,
    ) -> anyhow::Result<Option<Preloaded>> {
        let images = Reader::<B>::foreign_files(folder, image::PARTITION);
        Ok(match self.read(images, Reader::foreign_files(folder, STEPS)).await? {
            Loaded { found: Found::Sealed(version), origin: Some(image), .. } => {
                Some(Preloaded { image, version })
            }
            _ => None,
        })
    }

    /// Reads the replica's own folder.
    pub async fn own(self, storage: &impl Storage) -> anyhow::Result<Loaded> {
        let images = Reader::own_files(storage, image::PARTITION).await?;
        let loaded = self.read(images, Reader::own_files(storage, STEPS).await?).await?;
        warn_of(&loaded.unsound, "its own");
        Ok(loaded)
    }

    /// Reads another incarnation's folder. Its steps are not passed on to peers: only their result
    /// is verified, and a peer would blame this site for a false one.
    ///
    /// An owner that finishes an image shrinks the files before it, also while they are read here.
    /// So what does not verify is reported only if the images have stayed as they were.
    pub async fn foreign<B: Blob>(self, folder: &dyn DataFolder) -> anyhow::Result<Found> {
        let (loader, mut found) =
            (Self { history: None, preloaded: None, ..self }, Found::Remains(<_>::default()));
        let (mut seen, mut unsound) = (Vec::new(), Vec::new());
        for reading in 0..=MAX_READINGS {
            let images = Reader::<B>::foreign_files(folder, image::PARTITION);
            let listing: Vec<_> = images.iter().map(|it| (it.name.clone(), it.size)).collect();
            if std::mem::replace(&mut seen, listing) == seen {
                warn_of(&unsound, &folder.name());
                break;
            }
            if reading == MAX_READINGS {
                tracing::warn!(
                    folder = folder.name(),
                    "its images have changed during each reading"
                );
                break;
            }
            let loaded = loader.read(images, Reader::foreign_files(folder, STEPS)).await?;
            found.keep_better(loaded.found);
            if loaded.is_complete {
                break;
            }
            unsound = loaded.unsound;
        }
        Ok(found)
    }

    async fn read<B: Blob>(
        self,
        image_files: Vec<Reader<B>>,
        segment_files: Vec<Reader<B>>,
    ) -> anyhow::Result<Loaded> {
        let mut images = Vec::new();
        for file in image_files {
            images.push(Image::open(file).await?);
        }
        images.sort_by_key(|image| Reverse((image.height(), image.is_finished, image.file.size)));
        let segment = |file| Segment { file, height: 0, next_after: None };
        let mut segments: Vec<_> = segment_files.into_iter().map(segment).collect();

        let (mut found, mut base) = (Found::Remains(<_>::default()), None);
        let mut unsound = Vec::new();
        let resumed = self.resume(images.first(), &mut segments).await?;
        let is_resumed = resumed.is_some();
        if let Some(version) = resumed {
            (found, base) = (version, Some(0));
        }
        // With no image at all the steps are read all the same, for the heights in each segment.
        for index in (0..images.len().clamp(1, MAX_IMAGES)).filter(|_| !is_resumed) {
            let ((tries, soas), seal) = match images.get_mut(index) {
                Some(image) => (image.read(self.cluster, self.segments).await?, image.seal.clone()),
                None => Default::default(),
            };
            let mut replay = Replay::new(self, tries, seal, soas);
            replay.run(&mut segments).await?;
            let (result, is_complete) = replay.finish(&mut unsound)?;
            let is_best = result.rank() >= found.rank();
            found.keep_better(result);
            if is_complete && is_best {
                base = Some(index);
                break;
            }
        }
        if base.is_none() {
            self.history.inspect(|history| history.clear());
        }

        let describe = |image: &Image<B>| {
            let file = StoredFile::of(image::PARTITION, &image.file, image.height())?;
            Some(StoredFile {
                flaw: file.flaw.or((!image.is_finished).then_some(Flaw::Torn)),
                ..file
            })
        };
        let segments = segments.iter().filter_map(|it| StoredFile::of(STEPS, &it.file, it.height));
        Ok(Loaded {
            found,
            unsound,
            lost_segments: images.iter().flat_map(|it| it.lost_segments.clone()).collect(),
            is_complete: base.is_some(),
            base: base.filter(|_| !is_resumed).and_then(|index| describe(images.get(index)?)),
            origin: base.and_then(|index| Some(images.get(index)?.identity())),
            files: images.iter().filter_map(describe).chain(segments).collect(),
        })
    }

    /// Goes on from the preloaded version, if that came from the `newest` image.
    ///
    /// Rule: it counts as stored only if every step up to it is read again. It was read from the page
    /// cache, and the flush of its last steps may have failed since.
    async fn resume<B: Blob>(
        self,
        newest: Option<&Image<B>>,
        segments: &mut [Segment<B>],
    ) -> anyhow::Result<Option<Found>> {
        let is_same = |(it, image): &(&Preloaded, &Image<B>)| it.image == image.identity();
        let Some((Preloaded { version, .. }, image)) = self.preloaded.zip(newest).filter(is_same)
        else {
            return Ok(None);
        };
        let (state, seal) = (version.state(), Some(version.seal().clone()));
        let mut replay = Replay::new(self, super::tries_of(state), seal, state.recent_soas.clone());
        (replay.height, replay.applied_up_to) = (image.height(), version.height());
        replay.run(segments).await?;
        if replay.gaps > 0 || replay.height < version.height() {
            return Ok(None);
        }
        let (found, is_complete) = replay.finish(&mut Vec::new())?;
        Ok(is_complete.then_some(found))
    }
}

struct Segment<B> {
    file: Reader<B>,
    /// The greatest height that has been read from it.
    height: u64,
    /// The height that its next step follows, or zero if that is unknown. Nothing at its end.
    next_after: Option<u64>,
}

/// An image, with the steps after it that have been read so far.
struct Replay<'a> {
    loader: Loader<'a>,
    height: u64,
    /// The tries have the steps up to this height already.
    applied_up_to: u64,
    tries: [Trie; 2],
    seal: Option<Seal>,
    changes: [Changes; 2],
    soas: RecentSoas,
    /// The last tick of the serial and the steps after it, which are not merged yet. Only the next
    /// tick shows whether a secondary may still have that one.
    held: Vec<Step>,
    /// Their changes, and one more for each.
    held_changes: usize,
    /// The newest state on the way that verified. Only the last gets its index, in [`Self::finish`].
    verified: Option<Found>,
    /// The state before that, and the changes between them. They are freed beside the next changes.
    outdated: (Option<Found>, [Changes; 2]),
    gaps: usize,
    /// A genuine folder changes the zone's salt once at most, and a false one must not cost more.
    has_changed_salt: bool,
    /// Whether this release can read every genuine state on the way.
    level: Result<(), UnknownLevel>,
}

impl<'a> Replay<'a> {
    fn new(loader: Loader<'a>, tries: [Trie; 2], seal: Option<Seal>, soas: RecentSoas) -> Self {
        loader.history.inspect(|history| history.clear());
        let height = seal.as_ref().map_or(0, |seal| seal.claim.height);
        let changes = Default::default();
        let mut replay = Self {
            loader,
            height,
            applied_up_to: 0,
            tries,
            seal,
            changes,
            soas,
            held: Vec::new(),
            held_changes: 0,
            verified: None,
            outdated: Default::default(),
            gaps: 0,
            has_changed_salt: false,
            level: Ok(()),
        };
        let _ = replay.verify();
        replay
    }

    /// Merges the segments by height. They may overlap, and be listed in any order.
    ///
    /// A gap that no segment fills is crossed. Steps hold whole values, so those after it bring the
    /// tries closer to the peers', and they restore an image that has lost only its seal.
    async fn run(&mut self, segments: &mut [Segment<impl Blob>]) -> anyhow::Result<()> {
        for segment in segments.iter_mut() {
            (segment.file.offset, segment.next_after) = (0, Some(0));
        }
        loop {
            let unfinished = segments.iter_mut().filter(|segment| segment.next_after.is_some());
            let Some(segment) = unfinished.min_by_key(|segment| segment.next_after) else {
                return Ok(());
            };
            let after = segment.next_after.take().unwrap_or_default();
            if after > self.height {
                self.release(false);
                let _ = self.verify();
                self.loader.history.inspect(|history| history.clear());
                (self.height, self.gaps) = (after, self.gaps + 1);
            }
            self.read_to_next_gap(segment).await?;
        }
    }

    async fn read_to_next_gap(&mut self, segment: &mut Segment<impl Blob>) -> anyhow::Result<()> {
        while let Some(records) = segment.file.read(FROM_DISK).await? {
            let steps: Vec<_> = records.par_iter().map(|it| leap::decode(&it.1)).collect();
            for ((offset, record), step) in records.into_iter().zip(steps) {
                let Some((step, is_leap)) = step else { continue };
                segment.height = segment.height.max(step.seal.claim.height);
                if step.after > self.height && self.gaps < MAX_GAPS {
                    (segment.file.offset, segment.next_after) = (offset, Some(step.after));
                    return Ok(());
                }
                if step.seal.claim.height > self.height {
                    self.loader.history.inspect(|history| match is_leap {
                        true => history.clear(),
                        false => history.push_step(step.after, &record),
                    });
                    self.take(step);
                }
            }
        }
        Ok(())
    }

    fn take(&mut self, step: Step) {
        self.height = step.seal.claim.height;
        if self.height <= self.applied_up_to {
            return;
        }
        let claim = step.seal.claim;
        let last = self.held.last().map(|it| &it.seal).or(self.seal.as_ref());
        let is_tick =
            claim.is_exact() && last.is_none_or(|it| it.claim.revision() != claim.revision());
        match self.loader.serials.filter(|(all, _)| all.is_on()) {
            // A serial ages from when the next one began.
            Some((all, now_ms)) if is_tick => {
                self.release(all.wants(claim.time_ms, now_ms));
                self.hold(step);
            }
            _ if self.held.is_empty() => self.merge(step, false),
            _ => self.hold(step),
        }
    }

    fn hold(&mut self, step: Step) {
        self.held_changes += 1 + step.zone.len() + step.books.len();
        self.held.push(step);
        if self.held_changes > REPLAY_CHANGES {
            self.release(true);
        }
    }

    /// Merges the steps that were held back. If it `keeps_tick`, the secondaries get the first.
    fn release(&mut self, mut keeps_tick: bool) {
        self.held_changes = 0;
        for step in take(&mut self.held) {
            self.merge(step, take(&mut keeps_tick));
        }
    }

    fn merge(&mut self, step: Step, is_kept: bool) {
        let Loader { cluster, serials, .. } = self.loader;
        if step.after == 0 {
            // The image of the imported zone lacks the books that follow from genesis.
            self.tries[1] = State::books_at_genesis(cluster, &self.tries[1]);
        }
        let (claim, leaves) = (&step.seal.claim, Serials::leaves_in(&step.zone));
        let is_new_zone =
            self.seal.as_ref().is_none_or(|it| it.claim.revision() != claim.revision());
        let serials = serials
            .filter(|(all, now_ms)| is_kept || (is_new_zone && all.wants(claim.time_ms, *now_ms)));
        self.seal = Some(step.seal);
        self.soas = self.soas.after(&step.zone);
        self.changes[0].extend(step.zone);
        self.changes[1].extend(step.books);
        let is_full = self.changes[0].len() + self.changes[1].len() > REPLAY_CHANGES;
        if (is_full || serials.is_some())
            && self.verify().is_ok()
            && let (Some((serials, _)), Some(Found::Sealed(version))) = (serials, &self.verified)
            && let Some(first) = served(cluster, version)
        {
            serials.push(first, leaves);
        }
    }

    /// Applies the merged steps, and keeps the result if it verifies.
    fn verify(&mut self) -> Result<(), Unsound> {
        let (changes, outdated) = (take(&mut self.changes), take(&mut self.outdated));
        let apply = |table: usize| self.tries[table].apply(&changes[table]);
        let (tries, ()) = rayon::join(|| rayon::join(|| apply(0), || apply(1)), || drop(outdated));
        self.tries = tries.into();
        let salt = salt_in(&self.tries[1]).filter(|it| Some(*it) != self.tries[0].salt());
        if salt.is_some() && !std::mem::replace(&mut self.has_changed_salt, true) {
            self.tries[0] = self.tries[0].with_salt(salt);
        }
        let (cluster, tries) = (self.loader.cluster, self.tries.clone());
        let found = match self.seal.clone() {
            Some(seal) => {
                let version = Version::verify_without_index(cluster, tries, seal);
                if let Err(Unsound::Level(unknown)) = version {
                    self.level = Err(unknown);
                }
                Found::Sealed(version?.after_soas(&self.soas).into())
            }
            None => Found::Genesis(State::at_start(cluster, tries)?),
        };
        self.outdated = (self.verified.replace(found), changes);
        Ok(())
    }

    /// Gives the best state, and whether that is the one after the last step. If not, `unsound` gets why.
    ///
    /// Rule: a version of an unknown level is not damage. The start fails before any file is removed.
    fn finish(mut self, unsound: &mut Vec<(u64, Unsound)>) -> Result<(Found, bool), UnknownLevel> {
        self.release(true);
        let outcome = self.verify();
        self.level?;
        if let (Err(why), false) = (outcome, self.tries[0].is_empty()) {
            unsound.push((self.height, why));
        }
        let found = match self.verified {
            Some(Found::Sealed(it)) => Found::Sealed(Arc::unwrap_or_clone(it).indexed().into()),
            other => other.unwrap_or(Found::Remains(self.tries)),
        };
        Ok((found, outcome.is_ok()))
    }
}
