//! Shows a [`VoteJournal`] to Simplex as the folder of files that it expects.

use super::VoteJournal;
use crate::votes::{Alarm, unsent::Unsent};
use bytes::Buf;
use commonware_runtime::{
    Blob, BlobVersion, Clock, Error, Handle, IoBufs, IoBufsMut, Metrics, ReadOptions, Spawner,
    Storage, WriteOptions,
};
use futures::{FutureExt as _, StreamExt as _};
use septet_follower::Chain;
use std::{
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

/// A runtime whose only folder, under any name, is the journal. Its files are named by their views.
pub struct Sections<S: Storage> {
    inner: S,
    pub(super) journal: Arc<VoteJournal<S>>,
    alarm: Alarm,
}

impl<S: Storage + Clock + Spawner> Sections<S> {
    /// A failure of the disk raises `alarm`.
    pub fn new(inner: S, journal: VoteJournal<S>, alarm: Alarm) -> Self {
        Self { inner, journal: Arc::new(journal), alarm }
    }

    /// For the engine's [`Scheme`](crate::votes::Scheme) and its [`Outlet`](crate::votes::Outlet).
    pub fn unsent(&self) -> Unsent {
        self.journal.unsent.clone()
    }

    /// See [`VoteJournal::save`].
    pub async fn save(&self) {
        self.journal.save(&self.alarm).await;
    }

    /// Returns only if the journal [holds](Self::holds) this vote, and raises the alarm otherwise.
    pub async fn insist_on(&self, view: u64, signature: &[u8; 64]) {
        let check = async {
            let is_saved = self.holds(view, signature);
            anyhow::ensure!(is_saved, "a vote in view {view} was cast, and is not in the journal");
            Ok(())
        };
        self.alarm.guard(check).await
    }

    /// See [`VoteJournal::holds`].
    pub fn holds(&self, view: u64, signature: &[u8; 64]) -> bool {
        self.journal.holds(view, signature)
    }

    /// From now on it vouches for no vote, so its files may be removed.
    pub fn close(&self) {
        self.journal.flushes.with(|it| it.is_closed = true);
    }

    /// Returns when all that Simplex has written is on disk.
    pub async fn flush(&self) {
        self.alarm.guard(self.journal.flush()).await;
    }

    /// See [`Keeper::may_defer`](super::Keeper::may_defer).
    pub fn may_defer(&self) -> bool {
        self.journal.keeper.may_defer()
    }

    /// Saves the votes, and the certificates that no vote follows in time. It is to run for as long as the engine.
    pub async fn run(&self, chain: &Chain) {
        let next = |height| chain.sealed.after(height).map(|it| Some(((), it.height())));
        let seals = futures::stream::unfold(chain.sealed.height(), next).boxed();
        let overdue = self.alarm.guard(self.journal.flush_overdue(&self.inner, seals));
        futures::join!(overdue, self.journal.unsent.run());
    }
}

impl<S: Storage + Clock + Spawner> Storage for Sections<S> {
    type Blob = Section<S>;

    async fn open_versioned(
        &self,
        _: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        let (view, journal) = (view_of(name), self.journal.clone());
        let size = journal.contents.lock().get(&view).map_or(0, Vec::len);
        let section = Section { journal, view, is_dirty: AtomicBool::new(false) };
        Ok((section, size as u64, *versions.end()))
    }

    async fn remove(&self, _: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let name = name.expect("Simplex never removes its whole journal");
        self.journal.remove(view_of(name));
        Ok(())
    }

    /// Simplex begins with this. It may send the votes that it then finds, without another flush.
    async fn scan(&self, _: &str) -> Result<Vec<Vec<u8>>, Error> {
        if self.journal.opened_at.records > 0 {
            self.journal.keeper.witness(self.journal.opened_at).await;
        }
        Ok(self.journal.contents.lock().keys().map(|view| view.to_be_bytes().into()).collect())
    }
}

septet_follower::pass_through!([S: Storage + Metrics] Supervisor(journal, alarm) for Sections<S>);
septet_follower::pass_through!([S: Storage + Metrics] Metrics for Sections<S>);

fn view_of(name: &[u8]) -> u64 {
    u64::from_be_bytes(name.try_into().expect("Simplex names each file by its view"))
}

/// What Simplex takes for the file of one view.
pub struct Section<S: Storage> {
    journal: Arc<VoteJournal<S>>,
    view: u64,
    is_dirty: AtomicBool,
}

impl<S: Storage> Section<S> {
    fn change(&self, change: impl FnOnce(&mut Vec<u8>)) {
        change(self.journal.contents.lock().entry(self.view).or_default());
        self.is_dirty.store(true, Relaxed);
    }
}

impl<S: Storage + Clock + Spawner> Blob for Section<S> {
    async fn read_at_buf(
        &self,
        offset: u64,
        len: usize,
        _: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.read_at(offset, len, options).await
    }

    async fn read_at(&self, offset: u64, len: usize, _: ReadOptions) -> Result<IoBufsMut, Error> {
        let contents = self.journal.contents.lock();
        let bytes = contents.get(&self.view).map_or(&[][..], |bytes| bytes);
        let wanted = bytes.get(offset as usize..).and_then(|rest| rest.get(..len));
        Ok(Vec::from(wanted.ok_or(Error::BlobInsufficientLength)?).into())
    }

    async fn write_at(
        &self,
        offset: u64,
        bufs: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let mut bufs = bufs.into();
        let range = offset as usize..offset as usize + bufs.remaining();
        self.change(|bytes| {
            bytes.resize(range.end.max(bytes.len()), 0);
            bufs.copy_to_slice(&mut bytes[range]);
        });
        if options.contains(WriteOptions::SYNC) { self.sync().await } else { Ok(()) }
    }

    async fn resize(&self, len: u64) -> Result<(), Error> {
        self.change(|bytes| bytes.resize(len as usize, 0));
        Ok(())
    }

    async fn sync(&self) -> Result<(), Error> {
        if self.is_dirty.swap(false, Relaxed) {
            self.journal.end_write(self.view).await;
        }
        Ok(())
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(self.sync().await)
    }
}
