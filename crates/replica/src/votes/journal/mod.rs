//! Keeps Simplex's journal of one epoch in a single append-only file.
//!
//! Simplex wants a file for each view, and keeps it open until a later view is finalized. That
//! would cost three flushes for each new file, and views that are never finalized would use up the
//! descriptors. So its files are [`Section`]s in memory, and flushing one appends all of it to the
//! real file as one record. A crash therefore never shows Simplex half a write.
//!
//! **Rule:** a section is on disk when its flush returns. Simplex sends a vote only after that.
//!
//! **Rule:** each real file begins with a record of all sections, and the older files go once that
//! is on disk. Each run begins a new file, so no record follows a torn one, and no vote is sent
//! again that an earlier run left only in the page cache.

mod section;
#[cfg(test)]
pub(super) mod tests;

pub use section::{Section, Sections};

use super::{Alarm, Scheme};
use crate::Unfit;
use borsh::{BorshDeserialize, BorshSerialize};
use commonware_consensus::simplex::types::Artifact;
use commonware_cryptography::{certificate::Verifier, sha256::Digest};
use commonware_runtime::{Clock, Storage, buffer::paged::CacheRef};
use commonware_storage::journal::segmented::variable;
use commonware_utils::{NZU16, NZUsize, sync::Mutex};
use septet_follower::{
    runtime::Runtime,
    store::{FROM_DISK, Flaw, Reader, Writer, unlink},
};
use septet_protocol::encode;
use std::{
    collections::BTreeMap,
    num::NonZeroUsize,
    time::{Duration, SystemTime},
};

/// A file is replaced when it has grown by this much. A view takes a few kB.
pub const FILE_BYTES: u64 = 64 << 10;
/// It is also replaced at this age. A backup that is unpacked over the folder then does not
/// overwrite the newest votes, and a folder that was deleted is soon noticed.
const FILE_AGE: Duration = Duration::from_secs(1);
/// Only many unfinalized views make a file begin with more than this, which is too much to copy so often.
const MAX_AGING_BYTES: u64 = 1 << 20;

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
    /// The name of a file that is damaged, or else of one that is torn.
    flawed: Option<(String, Flaw)>,
}

impl StoredVotes {
    /// Reads all that is sound, and changes nothing.
    pub async fn read(storage: &impl Storage, epoch: u64) -> anyhow::Result<Self> {
        let (contents, file_numbers, flawed) = Default::default();
        let mut stored = Self { folder: journal_of(epoch), contents, file_numbers, flawed };
        for mut file in Reader::own_files(storage, &stored.folder).await? {
            while let Some(records) = file.read(FROM_DISK).await? {
                for (_, bytes) in records {
                    let Record { oldest_view, sections } =
                        borsh::from_slice(&bytes).map_err(|_| damage_to(&file.name))?;
                    stored.contents.extend(sections);
                    stored.contents = stored.contents.split_off(&oldest_view);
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
    storage: S,
    folder: String,
    file_bytes: u64,
    contents: Mutex<Contents>,
    files: tokio::sync::Mutex<Files<S::Blob>>,
    /// Is told of each view whose section has reached the disk.
    on_flushed: Box<dyn Fn(u64) + Send + Sync>,
}

struct Files<B> {
    numbers: Vec<u64>,
    open: Option<OpenFile<B>>,
}

/// The file that takes records, and when it is replaced.
struct OpenFile<B> {
    writer: Writer<B>,
    limit_bytes: u64,
    expires_at: Option<SystemTime>,
}

impl<B> OpenFile<B> {
    fn is_spent(&self, now: SystemTime) -> bool {
        self.writer.size >= self.limit_bytes || self.expires_at.is_some_and(|at| at <= now)
    }
}

impl<S: Storage + Clock> VoteJournal<S> {
    /// Continues after `stored`, in files that grow by about `file_bytes`. It has written nothing yet.
    fn new(
        storage: S,
        stored: StoredVotes,
        file_bytes: u64,
        on_flushed: impl Fn(u64) + Send + Sync + 'static,
    ) -> Self {
        let StoredVotes { folder, contents, file_numbers, .. } = stored;
        let files = tokio::sync::Mutex::new(Files { numbers: file_numbers, open: None });
        let (contents, on_flushed) = (Mutex::new(contents), Box::new(on_flushed));
        Self { storage, folder, file_bytes, contents, files, on_flushed }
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
        }
        Ok(journal)
    }

    /// When this returns, the section of `view` is on disk.
    async fn flush(&self, view: u64) -> anyhow::Result<()> {
        let Files { numbers, open } = &mut *self.files.lock().await;
        match open.as_mut().filter(|file| !file.is_spent(self.storage.current())) {
            Some(file) => file.writer.append([&self.record(view..=view)]).await?,
            None => {
                let number = numbers.last().map_or(0, |last| last.saturating_add(1));
                let mut file = Writer::create(&self.storage, &self.folder, number).await?;
                file.append([&self.record(0..=u64::MAX)]).await?;
                for old in std::mem::replace(numbers, vec![file.number]) {
                    unlink(&self.storage, &self.folder, old).await?;
                }
                // The cost of copying stays in proportion, however many views are unfinalized.
                let limit_bytes = file.size + file.size.max(self.file_bytes);
                let expires_at =
                    (file.size <= MAX_AGING_BYTES).then(|| self.storage.current() + FILE_AGE);
                *open = Some(OpenFile { writer: file, limit_bytes, expires_at });
            }
        }
        (self.on_flushed)(view);
        Ok(())
    }

    fn record(&self, views: std::ops::RangeInclusive<u64>) -> bytes::Bytes {
        let contents = self.contents.lock();
        let sections = contents.range(views).map(|(view, bytes)| (*view, bytes.clone())).collect();
        encode(&Record { oldest_view: contents.keys().next().copied().unwrap_or(0), sections })
    }
}
