//! Keeps Simplex's journal of one epoch in a single append-only file.
//!
//! Simplex wants a file for each view, and keeps it open until a later view is finalized. That
//! would cost three flushes for each new file, and views that are never finalized would use up the
//! descriptors. So its files are [`Section`]s in memory, and flushing one appends all of it to the
//! real file as one record. A crash therefore never shows Simplex half a write.
//!
//! **Rule:** a vote is on disk before it is sent, with all that Simplex wrote before it. So is the first
//! entry of any later view, since marks and witnesses go by the last view on disk.
//!
//! **Rule:** a vote is also with the site's witness before it is sent, even one of an earlier run.
//!
//! Simplex also asks for a flush after each certificate. That is deferred to the next vote's flush.
//! A certificate commits this replica to nothing, so a crash that loses it is like one just before it came.
//! That is not so for a handover's: a replica notes the new roster on disk, and must be able to prove it.
//!
//! **Rule:** each real file begins with a record of all sections, and the older files go once that
//! is on disk. Each run begins a new file, so no record follows a torn one, and no vote is sent
//! again that an earlier run left only in the page cache.

mod files;
mod section;
#[cfg(test)]
pub(super) mod tests;

pub use files::FILE_BYTES;
pub use section::{Section, Sections};

use super::{Alarm, Scheme, UnsentVote};
use crate::Unfit;
use borsh::{BorshDeserialize, BorshSerialize};
use commonware_consensus::simplex::types::Artifact;
use commonware_cryptography::{certificate::Verifier, sha256::Digest};
use commonware_macros::select;
use commonware_runtime::{Clock, Spawner, Storage, buffer::paged::CacheRef};
use commonware_storage::journal::segmented::variable;
use commonware_utils::{NZU16, NZUsize, sync::Mutex};
use files::Files;
use futures::{FutureExt as _, Stream, StreamExt as _, future::BoxFuture};
use septet_follower::{
    runtime::{Runtime, Watched},
    store::{FROM_DISK, Flaw, Reader},
};
use septet_ledger::JournalPlace;
use septet_protocol::encode;
use std::{collections::BTreeMap, num::NonZeroUsize, time::Duration};

/// How long a certificate waits for a vote's flush. Even in an idle cluster one comes sooner.
const MAX_DEFERRAL: Duration = Duration::from_millis(250);
/// The same once a version is sealed. Peers that were restored [start from](super::Finalizations)
/// its finalization.
const MAX_DEFERRAL_AFTER_SEAL: Duration = Duration::from_millis(15);

/// Of Simplex's own buffers. It keeps one for each view, so they are small.
pub const BUFFER_BYTES: NonZeroUsize = NZUsize!(1 << 10);

/// Simplex pads each section to whole pages, so they are small too.
pub fn page_cache() -> CacheRef {
    CacheRef::new(NZU16!(244), NZUsize!(16))
}

/// What Simplex has written, by view.
type Contents = BTreeMap<u64, Vec<u8>>;

#[derive(BorshSerialize, BorshDeserialize)]
struct Record {
    /// Simplex has pruned the views before this one.
    oldest_view: u64,
    /// Each replaces what earlier records have for its view.
    sections: Contents,
}

/// The folder of an epoch's journal, within the data folder.
pub fn journal_of(epoch: u64) -> String {
    format!("votes-{epoch}")
}

/// What an epoch's journal holds on disk.
pub struct StoredVotes {
    folder: String,
    contents: Contents,
    file_numbers: Vec<u64>,
    end: JournalPlace,
    /// The name of a file that is damaged, or else of one that is torn.
    flawed: Option<(String, Flaw)>,
}

impl StoredVotes {
    /// Reads all that is sound, and changes nothing.
    pub async fn read(storage: &impl Storage, epoch: u64) -> anyhow::Result<Self> {
        let (contents, file_numbers, flawed) = Default::default();
        let end = JournalPlace { epoch, ..Default::default() };
        let mut stored = Self { folder: journal_of(epoch), contents, file_numbers, end, flawed };
        for mut file in Reader::own_files(storage, &stored.folder).await? {
            let mut end = JournalPlace { epoch, file: file.number.unwrap_or(0), records: 0 };
            while let Some(records) = file.read(FROM_DISK).await? {
                for (_, bytes) in records {
                    let Record { oldest_view, sections } =
                        borsh::from_slice(&bytes).map_err(|_| damage_to(&file.name))?;
                    stored.contents.extend(sections);
                    stored.contents = stored.contents.split_off(&oldest_view);
                    end.records += 1;
                    stored.end = end;
                }
            }
            stored.file_numbers.extend(file.number);
            if !matches!(stored.flawed, Some((_, Flaw::Damaged))) {
                stored.flawed = file.flaw().map(|flaw| (file.name, flaw)).or(stored.flawed);
            }
        }
        Ok(stored)
    }

    /// The latest view of which anything is stored.
    pub fn last_view(&self) -> Option<u64> {
        self.contents.keys().next_back().copied()
    }

    /// Whether a file has a flaw that no crash leaves.
    pub fn is_damaged(&self) -> bool {
        matches!(self.flawed, Some((_, Flaw::Damaged)))
    }

    /// Where its last sound record is.
    pub fn end(&self) -> JournalPlace {
        self.end
    }

    /// What to report if votes are known to be missing, and a file has bytes that are no record.
    /// Without that knowledge a torn file is taken for the work of a crash.
    pub fn damage(&self) -> Option<anyhow::Error> {
        self.flawed.as_ref().map(|(name, _)| damage_to(name))
    }

    /// The votes and certificates, as Simplex would replay them.
    pub async fn replay<E: Runtime>(self, ctx: E) -> anyhow::Result<Vec<Artifact<Scheme, Digest>>> {
        let config = variable::Config {
            partition: self.folder.clone(),
            compression: None,
            codec_config: Scheme::certificate_codec_config_unbounded(),
            page_cache: page_cache(),
            write_buffer: BUFFER_BYTES,
        };
        let journal = VoteJournal::new(ctx.child("files"), self, FILE_BYTES, |_| {});
        let sections = Sections::new(ctx, journal, Alarm::default());
        let journal = variable::Journal::init(sections, config).await?;
        let mut replay = journal.replay(0, 0, BUFFER_BYTES, FROM_DISK).await?;
        let mut entries = Vec::new();
        while let Some(item) = replay.next().await {
            let (.., entry) = item?;
            entries.push(entry);
        }
        Ok(entries)
    }
}

fn damage_to(file: &str) -> anyhow::Error {
    anyhow::anyhow!("its vote journal is damaged: {file} has records that cannot be read")
        .context(Unfit)
}

/// The journal of one engine.
pub struct VoteJournal<S: Storage> {
    contents: Mutex<Contents>,
    flushes: Watched<Flushes>,
    files: tokio::sync::Mutex<Files<S>>,
    unsent: UnsentVote,
    /// Is told of each view whose section has reached the disk.
    on_flushed: Box<dyn Fn(u64) + Send + Sync>,
    /// Says whether a certificate's flush may be put off.
    pub may_defer: Box<dyn Fn() -> bool + Send + Sync>,
    /// Where the votes of earlier runs end.
    opened_at: JournalPlace,
    /// Is awaited between a vote's flush and its sending.
    pub before_sending: Box<dyn Fn(JournalPlace) -> BoxFuture<'static, ()> + Send + Sync>,
}

#[derive(Default)]
struct Flushes {
    /// The sections whose flush was deferred, as they were then.
    deferred: Contents,
    begun: u64,
    /// The latest view of which anything is on disk.
    last_view: Option<u64>,
}

impl<S: Storage + Clock + Spawner> VoteJournal<S> {
    /// Continues after `stored`, in files that grow by about `file_bytes`. It has written nothing yet.
    fn new(
        storage: S,
        stored: StoredVotes,
        file_bytes: u64,
        on_flushed: impl Fn(u64) + Send + Sync + 'static,
    ) -> Self {
        let StoredVotes { folder, contents, file_numbers, end: opened_at, .. } = stored;
        let files = Files::new(storage, folder, file_numbers, file_bytes).into();
        let (contents, on_flushed) = (Mutex::new(contents), Box::new(on_flushed));
        let (flushes, unsent) = Default::default();
        let may_defer = Box::new(|| true);
        let before_sending = Box::new(|_| std::future::ready(()).boxed());
        Self { contents, flushes, files, unsent, on_flushed, may_defer, opened_at, before_sending }
    }

    /// Opens the journal of `epoch` for voting. Fails with [`Unfit`] if it may have lost votes.
    pub async fn open(
        storage: S,
        epoch: u64,
        file_bytes: u64,
        on_flushed: impl Fn(u64) + Send + Sync + 'static,
    ) -> anyhow::Result<Self> {
        let stored = StoredVotes::read(&storage, epoch).await?;
        if let Some((name, Flaw::Damaged)) = &stored.flawed {
            return Err(damage_to(name));
        }
        let last_view = stored.last_view();
        let journal = Self::new(storage, stored, file_bytes, on_flushed);
        if let Some(view) = last_view {
            journal.flush(view).await?;
            journal.files.lock().await.finish_removal().await?;
        }
        Ok(journal)
    }

    /// Simplex has ended a write to the section of `view`.
    async fn flush_or_defer(&self, view: u64) -> anyhow::Result<()> {
        if self.unsent.exists()
            || self.flushes.with(|it| it.last_view) < Some(view)
            || !(self.may_defer)()
        {
            let place = self.flush(view).await?;
            if self.unsent.exists() {
                (self.before_sending)(place).await;
            }
            return Ok(());
        }
        let section = self.section(view);
        self.flushes.update(|it| it.deferred.extend(section));
        Ok(())
    }

    /// When this returns, the section of `view` is on disk, and so are all deferred ones.
    async fn flush(&self, view: u64) -> anyhow::Result<JournalPlace> {
        let mut files = self.files.lock().await;
        let mut sections = self.take_deferred();
        if files.is_spent() {
            let all = self.contents.lock().clone();
            files.begin(&self.record(all)).await?;
        } else {
            sections.extend(self.section(view));
            files.append(&self.record(sections)).await?;
        }
        self.flushes.with(|it| it.last_view = it.last_view.max(Some(view)));
        (self.on_flushed)(view);
        let (file, records) = files.end();
        Ok(JournalPlace { file, records, ..self.opened_at })
    }

    /// Flushes the deferred sections that no vote follows in time. Ends only if the disk fails.
    async fn flush_overdue(
        &self,
        clock: &impl Clock,
        mut seals: impl Stream<Item = ()> + Unpin,
    ) -> anyhow::Result<()> {
        loop {
            let begun = self.flushes.wait(|it| (!it.deferred.is_empty()).then_some(it.begun)).await;
            let after_seal = async {
                seals.next().await;
                clock.sleep(MAX_DEFERRAL_AFTER_SEAL).await;
            };
            select! {
                _ = self.flushes.until(|it| it.begun != begun) => continue,
                _ = after_seal => {},
                _ = clock.sleep(MAX_DEFERRAL) => {},
            }
            let mut files = self.files.lock().await;
            let sections = self.take_deferred();
            if !sections.is_empty() {
                files.append(&self.record(sections)).await?;
            }
        }
    }

    fn take_deferred(&self) -> Contents {
        self.flushes.update(|flushes| {
            flushes.begun += 1;
            std::mem::take(&mut flushes.deferred)
        })
    }

    fn section(&self, view: u64) -> Option<(u64, Vec<u8>)> {
        Some((view, self.contents.lock().get(&view)?.clone()))
    }

    fn record(&self, sections: Contents) -> bytes::Bytes {
        let oldest_view = self.contents.lock().keys().next().copied().unwrap_or(0);
        encode(&Record { oldest_view, sections })
    }
}
