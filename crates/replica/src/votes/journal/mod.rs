//! Keeps Simplex's journal of one epoch in a single append-only file.
//!
//! Simplex wants a file for each view, and keeps it open until a later view is finalized. That
//! would cost three flushes for each new file, and views that are never finalized would use up the
//! descriptors. So its files are [`Section`]s in memory, and flushing one appends all of it to the
//! real file as one record. A crash therefore never shows Simplex half a write.
//!
//! **Rule:** a vote is on disk before it is sent, with all that Simplex wrote before it.
//!
//! **Rule:** a vote is also with the site's witness before it is sent, even one of an earlier run.
//!
//! Simplex asks for a flush after each entry, and that returns at once.
//! The [outlet](super::Outlet) holds each vote until it is [saved](VoteJournal::save), and one record
//! takes all that was written while the last was flushed. A certificate commits this replica to nothing,
//! so it waits for the next vote's flush. That is not so for a handover's: a replica notes the new roster
//! on disk, and must be able to prove it.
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

use super::{Alarm, Scheme, unsent::Unsent};
use crate::Unfit;
use borsh::{BorshDeserialize, BorshSerialize};
use commonware_consensus::simplex::types::Artifact;
use commonware_cryptography::{certificate::Verifier, sha256::Digest};
use commonware_macros::select;
use commonware_runtime::{Clock, Spawner, Storage, buffer::paged::CacheRef};
use commonware_storage::journal::segmented::variable;
use commonware_utils::{NZU16, NZUsize, sync::Mutex};
use files::Files;
use futures::{
    Stream, StreamExt as _,
    future::{BoxFuture, ready},
};
use septet_follower::{
    runtime::{Runtime, Watched},
    store::{FROM_DISK, Flaw, Reader},
};
use septet_ledger::JournalPlace;
use septet_protocol::encode;
use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroUsize,
    sync::Arc,
    time::Duration,
};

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

/// The digests of one file's records. It follows the first record of the next file, in the same bytes, so
/// that the witness's place can be found when that file has gone. Releases before 0.4.0 wrote none.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Trail {
    file: u64,
    digests: Vec<u32>,
}

impl Trail {
    fn places(&self, epoch: u64) -> impl Iterator<Item = JournalPlace> {
        let place =
            move |(records, &digest)| JournalPlace { epoch, file: self.file, records, digest };
        (1..).zip(&self.digests).map(place)
    }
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
    epoch: u64,
    /// Where each sound record of the last file is, and each of the file before it.
    places: Vec<JournalPlace>,
    /// The name of a file that is damaged, or else of one that is torn.
    flawed: Option<(String, Flaw)>,
}

impl StoredVotes {
    /// Reads all that is sound, and changes nothing.
    pub async fn read(storage: &impl Storage, epoch: u64) -> anyhow::Result<Self> {
        let (contents, file_numbers, places, flawed) = Default::default();
        let mut stored =
            Self { folder: journal_of(epoch), contents, file_numbers, epoch, places, flawed };
        for mut file in Reader::own_files(storage, &stored.folder).await? {
            let mut end =
                JournalPlace { epoch, file: file.number.unwrap_or(0), ..Default::default() };
            while let Some(records) = file.read(FROM_DISK).await? {
                for (_, bytes) in records {
                    let (Record { oldest_view, sections }, trail) =
                        decode(&bytes).map_err(|_| damage_to(&file.name))?;
                    if end.records == 0 {
                        stored.places = trail.places(epoch).collect();
                    }
                    stored.contents.extend(sections);
                    stored.contents = stored.contents.split_off(&oldest_view);
                    end = after(end, &bytes);
                    stored.places.push(end);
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
        self.places
            .last()
            .copied()
            .unwrap_or(JournalPlace { epoch: self.epoch, ..Default::default() })
    }

    /// How far it reaches for a witness that names `place`: not beyond that, if it has gone on by other records.
    pub fn end_for(&self, place: &JournalPlace) -> JournalPlace {
        let bound = JournalPlace { digest: u32::MAX, ..*place };
        let last = self.places.iter().rfind(|it| it.epoch == place.epoch && **it <= bound);
        last.filter(|it| place.digest != 0 && *it != place).copied().unwrap_or(self.end())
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
        let journal = VoteJournal::new(ctx.child("files"), self, FILE_BYTES, Arc::new(()));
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

fn decode(mut bytes: &[u8]) -> std::io::Result<(Record, Trail)> {
    let record = Record::deserialize(&mut bytes)?;
    Ok((record, if bytes.is_empty() { Trail::default() } else { borsh::from_slice(bytes)? }))
}

/// The place of a `record` that follows `last` in its file.
fn after(last: JournalPlace, record: &[u8]) -> JournalPlace {
    let hash = blake3::Hasher::new().update(&last.digest.to_le_bytes()).update(record).finalize();
    let digest = u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"));
    JournalPlace { records: last.records + 1, digest: digest.max(1), ..last }
}

fn damage_to(file: &str) -> anyhow::Error {
    anyhow::anyhow!("its vote journal is damaged: {file} has records that cannot be read")
        .context(Unfit)
}

/// What a journal tells and asks the rest of its replica. `()` has no witness.
pub trait Keeper: Send + Sync {
    fn note_flush_begins(&self) {}

    /// A flush has taken this `time`, and the journal now ends in `last_view`.
    fn note_flush(&self, _last_view: u64, _time: Duration) {}

    /// Whether a finalization's flush may be put off.
    fn may_defer(&self) -> bool {
        true
    }

    /// Returns when the witness knows that the journal has got to `place`.
    fn witness(&self, _place: JournalPlace) -> BoxFuture<'_, ()> {
        Box::pin(ready(()))
    }
}

impl Keeper for () {}

/// The journal of one engine.
pub struct VoteJournal<S: Storage> {
    contents: Mutex<Contents>,
    flushes: Watched<Flushes>,
    files: tokio::sync::Mutex<Files<S>>,
    unsent: Unsent,
    keeper: Arc<dyn Keeper>,
    /// Where the votes of earlier runs end.
    opened_at: JournalPlace,
}

#[derive(Default)]
struct Flushes {
    /// Each section as it was when Simplex last asked for its flush. It may be writing to one meanwhile.
    whole: Contents,
    /// Simplex has removed the earlier ones. Each stays until its votes have left.
    pruned_below: u64,
    /// Each section as it is on disk. One that a flush may drop leaves before that begins.
    on_disk: Contents,
    /// The engine has been ended, so the files may go at any moment.
    is_closed: bool,
    /// The views of those that wait for a flush.
    deferred: BTreeSet<u64>,
    begun: u64,
    ended: u64,
    /// Where the last record of this run is.
    end: JournalPlace,
    /// That of the last file to have a record.
    trail: Trail,
}

impl<S: Storage + Clock + Spawner> VoteJournal<S> {
    /// Continues after `stored`, in files that grow by about `file_bytes`. It has written nothing yet.
    fn new(storage: S, stored: StoredVotes, file_bytes: u64, keeper: Arc<dyn Keeper>) -> Self {
        let opened_at = stored.end();
        let StoredVotes { folder, contents, file_numbers, places, .. } = stored;
        let digests = places.iter().filter(|it| it.file == opened_at.file).map(|it| it.digest);
        let trail = Trail { file: opened_at.file, digests: digests.collect() };
        let files = Files::new(storage, folder, file_numbers, file_bytes).into();
        let flushes =
            Watched::new(Flushes { whole: contents.clone(), trail, ..Flushes::default() });
        let (contents, unsent) = (Mutex::new(contents), Unsent::default());
        Self { contents, flushes, files, unsent, keeper, opened_at }
    }

    /// Opens the journal of `epoch` for voting. Fails with [`Unfit`] if it may have lost votes.
    pub async fn open(
        storage: S,
        epoch: u64,
        file_bytes: u64,
        keeper: Arc<dyn Keeper>,
    ) -> anyhow::Result<Self> {
        let stored = StoredVotes::read(&storage, epoch).await?;
        if let Some((name, Flaw::Damaged)) = &stored.flawed {
            return Err(damage_to(name));
        }
        let last_view = stored.last_view();
        let journal = Self::new(storage, stored, file_bytes, keeper);
        if let Some(view) = last_view {
            journal.defer(view);
            journal.flush().await?;
            journal.files.lock().await.finish_removal().await?;
        }
        Ok(journal)
    }

    /// Simplex has ended a write to the section of `view`.
    async fn end_write(&self, view: u64) {
        self.defer(view);
        self.unsent.until_engine_may_go_on(view).await;
    }

    fn defer(&self, view: u64) {
        let Some(section) = self.contents.lock().get(&view).cloned() else { return };
        self.flushes.update(|it| {
            it.whole.insert(view, section);
            it.deferred.insert(view);
        });
    }

    /// Simplex removes its oldest views first, and the next record says how far it has got.
    fn remove(&self, view: u64) {
        self.contents.lock().remove(&view);
        self.flushes.with(|it| it.pruned_below = it.pruned_below.max(view + 1));
    }

    /// Returns when the votes that Simplex has written are on disk and with the witness.
    ///
    /// **Rule:** the witness hears of them only after their flush, or a power cut would look like a restore.
    async fn save(&self, alarm: &Alarm) {
        self.keeper.witness(alarm.guard(self.flush()).await).await;
    }

    /// Whether `signature` lies in the flushed section of `view`. The end of one of Simplex's pages may
    /// cut through one half of it, and either half is unique to it.
    fn holds(&self, view: u64, signature: &[u8; 64]) -> bool {
        self.flushes.with(|it| {
            let section = it.on_disk.get(&view).filter(|_| !it.is_closed);
            let has = |half| section.is_some_and(|it| memchr::memmem::find(it, half).is_some());
            signature.chunks(32).any(has)
        })
    }

    /// When this returns, all that was deferred at the call is on disk, at that place or before.
    async fn flush(&self) -> anyhow::Result<JournalPlace> {
        let needed = self.flushes.with(|it| it.begun + u64::from(!it.deferred.is_empty()));
        // The lock is fair, so the calls that a flush has served return before the next begins.
        let mut files = self.files.lock().await;
        if let Some(end) = self.flushes.with(|it| (it.ended >= needed).then_some(it.end)) {
            return Ok(end);
        }
        let (is_spent, began) = (files.is_spent(), files.now());
        let oldest_unsent = self.unsent.votes(|_| true).first().map_or(u64::MAX, |vote| vote.0);
        let (record, last_view, number) = self.flushes.update(|it| {
            let oldest_kept = it.pruned_below.min(oldest_unsent);
            it.whole = it.whole.split_off(&oldest_kept);
            it.on_disk = it.on_disk.split_off(&oldest_kept);
            it.begun += 1;
            let deferred = std::mem::take(&mut it.deferred);
            let wanted = it.whole.iter().filter(|(view, _)| is_spent || deferred.contains(view));
            let sections = Contents::from_iter(wanted.map(|(view, bytes)| (*view, bytes.clone())));
            let mut views = it.whole.keys().copied();
            let oldest_view = views.next().unwrap_or(0);
            let last_view = views.next_back().unwrap_or(oldest_view);
            (Record { oldest_view, sections }, last_view, it.begun)
        });
        self.keeper.note_flush_begins();
        let bytes = match is_spent {
            true => encode(&(&record, self.flushes.with(|it| std::mem::take(&mut it.trail)))),
            false => encode(&record),
        };
        let last = match is_spent {
            true => {
                files.begin(&bytes).await?;
                JournalPlace { file: files.number(), records: 0, digest: 0, ..self.opened_at }
            }
            false => {
                files.append(&bytes).await?;
                self.flushes.with(|it| it.end)
            }
        };
        let end = after(last, &bytes);
        self.flushes.with(|it| {
            (it.ended, it.end) = (number, end);
            it.trail.file = end.file;
            it.trail.digests.push(end.digest);
            it.on_disk.extend(record.sections);
        });
        self.keeper.note_flush(last_view, files.now().duration_since(began).unwrap_or_default());
        Ok(end)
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
            self.flush().await?;
        }
    }
}
