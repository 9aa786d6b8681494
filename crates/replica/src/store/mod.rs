//! Keeps sealed versions on disk: an image of one, and a journal of the steps since.
//!
//! Storing a version is one append and one flush. When the journal has grown to a fixed part of
//! the state, a new image is written beside the traffic, and all before it is dropped, both at
//! a [`Pace`] that leaves the disk to the traffic.

pub mod image;
mod journal;
mod pace;
mod records;
#[cfg(test)]
mod tests;

pub use journal::Journal;

use crate::{Runtime, meter::Stage, served::served, shared::Shared, transfer::History};
use anyhow::Context as _;
use bytes::Bytes;
use commonware_macros::select;
use commonware_runtime::{Clock, Handle, Storage};
use pace::Pace;
use septet_ledger::{Cluster, State, Step, Version};
use septet_server::{Serials, Served};
use septet_zone::{
    Seal,
    trie::{Changes, Trie},
};
use std::sync::Arc;
use tokio::sync::mpsc;

/// Versions that may wait for the disk before the pipeline does.
pub const MAX_QUEUED_VERSIONS: usize = 1024;
const STEPS: &str = "steps";
/// At start, steps are merged up to this many changes and applied at once, on several cores.
/// Each change holds some 3 kB twice meanwhile, and the allocator gives little of that back.
const REPLAY_CHANGES: usize = 8192;

/// When the store begins a new segment or image. Only tests and the simulator change the defaults.
#[derive(Clone, Copy, Debug)]
pub struct StoreLimits {
    /// A segment of the journal is closed once it has this size.
    pub segment_bytes: u64,
    /// The journal may grow to this, or to a quarter of the state if that is more.
    pub min_journal_bytes: u64,
}

impl Default for StoreLimits {
    fn default() -> Self {
        Self { segment_bytes: 64 << 20, min_journal_bytes: 4 << 20 }
    }
}

pub struct ToStore {
    pub version: Arc<Version>,
    /// The encoded step to it, unless it was fetched whole.
    pub step: Option<Bytes>,
}

/// What a replica finds on its disk.
pub enum Found {
    Genesis(State),
    Sealed(Arc<Version>),
    /// Nothing that can be believed. Parts of it may still spare a transfer some work.
    Remains([Trie; 2]),
}

pub struct Store<E: Runtime> {
    ctx: E,
    journal: Journal<E>,
    limits: StoreLimits,
    /// What earlier runs had left in the journal, until the first image is begun.
    inherited_bytes: u64,
    /// Writes an image, and removes what that makes needless.
    imaging: Option<(Handle<anyhow::Result<()>>, Pace)>,
}

/// Writes the zone from which a founding incarnation starts.
pub async fn store_imported(storage: &(impl Storage + Clock), zone: &Trie) -> anyhow::Result<()> {
    image::write(storage, [zone, &Trie::default()], None).await
}

/// The sealed version that a replica would load from this storage. It may tidy the storage.
pub async fn stored_version(
    ctx: impl Runtime,
    cluster: &Cluster,
) -> anyhow::Result<Option<Arc<Version>>> {
    let (history, serials) = Default::default();
    match Store::open(ctx, cluster, &history, (&serials, 0), StoreLimits::default()).await?.1 {
        Found::Sealed(version) => Ok(Some(version)),
        Found::Genesis(_) | Found::Remains(_) => Ok(None),
    }
}

impl<E: Runtime> Store<E> {
    /// Reads the disk, and shows the latest steps to `history` and `serials`.
    pub async fn open(
        ctx: E,
        cluster: &Cluster,
        history: &History,
        (serials, date_ms): (&Serials, u64),
        limits: StoreLimits,
    ) -> anyhow::Result<(Self, Found)> {
        let image::Image { height, tries, seal, .. } = image::read_newest(&ctx).await?;
        let mut replay = Replay { height, tries, seal, changes: Default::default() };
        if height == 0 {
            // The image of the imported zone lacks the books that follow from genesis.
            replay.tries[1] = State::books_at_genesis(cluster, &replay.tries[1]);
        }
        let read = |record: Bytes| {
            let step: Step = borsh::from_slice(&record).ok()?;
            let height = step.seal.claim.height;
            if step.after == replay.height {
                history.push_step(step.after, &record);
                let (claim, leaves) = (&step.seal.claim, step.zone.len());
                let is_wanted = serials.wants(claim.time_ms, date_ms)
                    && replay.seal.as_ref().is_none_or(|seal| seal.claim.serial != claim.serial);
                replay.take(step);
                if let Some(first) = is_wanted.then(|| replay.served(cluster)).flatten() {
                    serials.push(first, leaves);
                }
            }
            Some(height)
        };
        let journal =
            Journal::open(ctx.child("journal"), STEPS, limits.segment_bytes, read).await?;
        let found = replay.finish(cluster);
        match &found {
            Found::Sealed(version) => history.push_version(version),
            Found::Genesis(_) | Found::Remains(_) => history.clear(),
        }
        Ok((
            Self { ctx, inherited_bytes: journal.size_bytes(), journal, limits, imaging: None },
            found,
        ))
    }

    /// Replaces an image that was not to be believed with what a transfer has made of it so far.
    pub fn keep_remains(&self, [zone, books]: [Trie; 2]) -> impl Future<Output = ()> + use<E> {
        let write = move |ctx| async move { image::write(&ctx, [&zone, &books], None).await };
        let written = self.ctx.child("remains").dedicated().spawn(write);
        // A disk that fails here fails again when the version is stored.
        async move { drop(written.await) }
    }

    /// Replaces all that is on disk with `version`.
    pub async fn replace(&mut self, version: &Arc<Version>) -> anyhow::Result<()> {
        if let Some((imaging, pace)) = self.imaging.take() {
            pace.hurry();
            imaging.await??;
        }
        self.journal.begin_segment().await?;
        let needless = self.journal.disown(u64::MAX);
        self.write_image(version.clone(), needless, Pace::hurried()).await?
    }

    /// Stores versions in order. Those that came during one flush share the next.
    pub async fn run(
        mut self,
        shared: &Shared,
        mut queue: mpsc::Receiver<ToStore>,
    ) -> anyhow::Result<()> {
        loop {
            let imaged = async {
                match &mut self.imaging {
                    Some((imaging, _)) => imaging.await,
                    None => std::future::pending().await,
                }
            };
            let mut batch = Vec::new();
            select! {
                outcome = imaged => {
                    self.imaging = None;
                    outcome??;
                },
                _ = queue.recv_many(&mut batch, MAX_QUEUED_VERSIONS) => {
                    let newest = batch.last().context("the pipeline has stopped")?.version.clone();
                    let heights: Vec<_> = batch.iter().map(|next| next.version.height()).collect();
                    self.store(batch).await?;
                    heights.into_iter().for_each(|h| shared.meter.passed(Stage::Storing, h));
                    shared.stored.set(Some(newest.clone()));
                    self.image_if_due(newest).await?;
                },
            }
        }
    }

    async fn store(&mut self, batch: Vec<ToStore>) -> anyhow::Result<()> {
        let mut steps = Vec::new();
        for ToStore { version, step } in batch {
            match step {
                Some(step) => steps.push((version.height(), step)),
                None => {
                    steps.clear();
                    self.replace(&version).await?;
                }
            }
        }
        self.journal.append(&steps).await
    }

    async fn image_if_due(&mut self, version: Arc<Version>) -> anyhow::Result<()> {
        let state = version.state();
        let state_bytes = state.zone.size_bytes() + state.books.size_bytes();
        let limit = self.limits.min_journal_bytes.max(state_bytes / 4);
        // The first signing rewrites every leaf once, so one image at its end is enough.
        if !version.seal().claim.whole || self.journal.size_bytes() <= limit {
            return Ok(());
        }
        match &self.imaging {
            // The next one is due already, and rests would let the journal grow without bound.
            Some((_, pace)) => pace.hurry(),
            None => {
                self.journal.begin_segment().await?;
                // If the last run did not get through with rests, this one may not either.
                let is_overdue = std::mem::take(&mut self.inherited_bytes) > limit;
                let pace = if is_overdue { Pace::hurried() } else { Pace::restful() };
                let needless = self.journal.disown(version.height());
                self.imaging = Some((self.write_image(version, needless, pace.clone()), pace));
            }
        }
        Ok(())
    }

    /// Once it is on disk, the other images and the `needless` segments of the journal go.
    fn write_image(
        &self,
        version: Arc<Version>,
        needless: Vec<u64>,
        pace: Pace,
    ) -> Handle<anyhow::Result<()>> {
        self.ctx.child("image").dedicated().spawn(move |ctx| async move {
            let tries = [&version.state().zone, &version.state().books];
            let height = image::write_beside(&ctx, tries, Some(version.seal()), &pace).await?;
            tracing::debug!(height, "wrote an image");
            // It keeps in memory all that has changed since.
            drop(version);
            image::keep_only(&ctx, height, &pace).await?;
            for segment in needless {
                records::wear_away(&ctx, STEPS, segment, &pace).await?;
            }
            tracing::debug!(height, "removed all before the image");
            Ok(())
        })
    }
}

/// An image, with the steps after it that have been read so far.
struct Replay {
    height: u64,
    tries: [Trie; 2],
    seal: Option<Seal>,
    changes: [Changes; 2],
}

impl Replay {
    fn take(&mut self, step: Step) {
        self.height = step.seal.claim.height;
        self.seal = Some(step.seal);
        self.changes[0].extend(step.zone);
        self.changes[1].extend(step.books);
        if self.changes[0].len() + self.changes[1].len() > REPLAY_CHANGES {
            self.apply();
        }
    }

    fn apply(&mut self) {
        for (trie, changes) in self.tries.iter_mut().zip(&mut self.changes) {
            *trie = trie.apply(&std::mem::take(changes));
        }
    }

    /// The version so far. The disk is no more believed about this one than about the last.
    fn served(&mut self, cluster: &Cluster) -> Option<Arc<Served>> {
        self.apply();
        served(cluster, &Version::verify(cluster, self.tries.clone(), self.seal.clone()?).ok()?)
    }

    fn finish(mut self, cluster: &Cluster) -> Found {
        self.apply();
        let found = match self.seal {
            None => State::at_start(cluster, self.tries.clone()).map(Found::Genesis),
            Some(seal) => {
                Version::verify(cluster, self.tries.clone(), seal).map(|v| Found::Sealed(v.into()))
            }
        };
        found.unwrap_or_else(|unsound| {
            if !self.tries[0].is_empty() {
                tracing::warn!("the state on this disk is not to be believed: {unsound}");
            }
            Found::Remains(self.tries)
        })
    }
}
