//! The real files of a vote journal. One takes records, and is replaced about once a second.
//!
//! Making a file and removing one take three flushes together. So the next file is made a little
//! ahead, and the last is removed afterwards, both while the votes go on.

use bytes::Bytes;
use commonware_runtime::{Clock, Handle, Spawner, Storage};
use septet_follower::store::{Writer, unlink};
use std::time::{Duration, SystemTime};

/// A file is replaced when it has grown by this much. A view takes about 2 kB.
pub const FILE_BYTES: u64 = 256 << 10;
/// It is also replaced at this age. A backup that is unpacked over the folder then does not
/// overwrite the newest votes, and a folder that was deleted is soon noticed.
const FILE_AGE: Duration = Duration::from_secs(1);
/// The next file is made so long before that. One that has waited for twice as long is not used.
const AHEAD: Duration = Duration::from_millis(125);
/// Only many unfinalized views make a file begin with more than this, which is too much to copy so often.
const MAX_AGING_BYTES: u64 = 1 << 20;

pub struct Files<S: Storage> {
    storage: S,
    folder: String,
    file_bytes: u64,
    /// In rising order, without those that are being removed.
    numbers: Vec<u64>,
    /// Absent during a write, so that no record follows one that has failed.
    open: Option<OpenFile<S::Blob>>,
    /// When the next file was asked for, and the task that makes it.
    next: Option<(SystemTime, Task<Writer<S::Blob>>)>,
    removal: Option<Task<()>>,
}

type Task<T> = Handle<anyhow::Result<T>>;

impl<S: Storage> Drop for Files<S> {
    fn drop(&mut self) {
        self.next.iter().for_each(|(_, making)| making.abort());
        self.removal.iter().for_each(Handle::abort);
    }
}

/// The file that takes records, and when it is replaced.
struct OpenFile<B> {
    writer: Writer<B>,
    records: u64,
    limit_bytes: u64,
    expires_at: Option<SystemTime>,
}

impl<B> OpenFile<B> {
    fn is_spent(&self, more_bytes: u64, at: SystemTime) -> bool {
        self.writer.size + more_bytes >= self.limit_bytes
            || self.expires_at.is_some_and(|expiry| expiry <= at)
    }
}

impl<S: Storage + Clock + Spawner> Files<S> {
    /// Continues after the files with these `numbers`, in files that grow by about `file_bytes`.
    pub fn new(storage: S, folder: String, numbers: Vec<u64>, file_bytes: u64) -> Self {
        Self { storage, folder, file_bytes, numbers, open: None, next: None, removal: None }
    }

    /// Whether the next record must [begin](Self::begin) a file.
    pub fn is_spent(&self) -> bool {
        self.open.as_ref().is_none_or(|file| file.is_spent(0, self.storage.current()))
    }

    /// The number of the open file, and how many records it has.
    pub fn end(&self) -> (u64, u64) {
        self.open.as_ref().map_or((0, 0), |file| (file.writer.number, file.records))
    }

    /// Adds `record` to the open file, and flushes it.
    pub async fn append(&mut self, record: &Bytes) -> anyhow::Result<()> {
        let Some(mut file) = self.open.take() else {
            anyhow::bail!("an earlier write to {} has failed", self.folder)
        };
        file.writer.append([record]).await?;
        file.records += 1;
        let now = self.storage.current();
        if self.next.is_none() && file.is_spent(self.file_bytes / 8, now + AHEAD) {
            self.next = Some((now, self.make()));
        }
        self.open = Some(file);
        Ok(())
    }

    /// Flushes `record` to a new file, and then starts to remove all others.
    pub async fn begin(&mut self, record: &Bytes) -> anyhow::Result<()> {
        self.open = None;
        let (now, mut ready) = (self.storage.current(), None);
        if let Some((asked_at, making)) = self.next.take() {
            ready = Some(self.adopt(making).await?).filter(|_| now < asked_at + 2 * AHEAD);
        }
        let mut writer = match ready {
            Some(writer) => writer,
            None => self.adopt(self.make()).await?,
        };
        writer.append([record]).await?;

        self.finish_removal().await?;
        let older = Vec::from_iter(self.numbers.extract_if(.., |number| *number != writer.number));
        let folder = self.folder.clone();
        self.removal = Some(self.storage.child("remove").spawn(|storage| async move {
            for number in older {
                unlink(&storage, &folder, number).await?;
            }
            Ok(())
        }));
        // The cost of copying stays in proportion, however many views are unfinalized.
        let limit_bytes = writer.size + writer.size.max(self.file_bytes);
        let expires_at =
            (writer.size <= MAX_AGING_BYTES).then(|| self.storage.current() + FILE_AGE);
        self.open = Some(OpenFile { writer, records: 1, limit_bytes, expires_at });
        Ok(())
    }

    /// Waits until the files before the open one are gone.
    pub async fn finish_removal(&mut self) -> anyhow::Result<()> {
        let Some(removal) = self.removal.take() else { return Ok(()) };
        removal.await?
    }

    fn make(&self) -> Task<Writer<S::Blob>> {
        let number = self.numbers.last().map_or(0, |last| last.saturating_add(1));
        let (ctx, folder) = (self.storage.child("make"), self.folder.clone());
        ctx.spawn(move |storage| async move { Writer::create(&storage, &folder, number).await })
    }

    async fn adopt(&mut self, making: Task<Writer<S::Blob>>) -> anyhow::Result<Writer<S::Blob>> {
        let writer = making.await??;
        self.numbers.push(writer.number);
        Ok(writer)
    }
}
