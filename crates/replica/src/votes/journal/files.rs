//! The real files of a vote journal. One takes records, and is replaced about once a second.
//!
//! Making a file and removing one take three flushes together. So the next file is made a little
//! ahead, and the last is removed afterwards, both while the votes go on. On a slow disk the open
//! file stays in use until both are done.

use bytes::Bytes;
use commonware_runtime::{Clock, Handle, Spawner, Storage};
use commonware_utils::sync::Mutex;
use septet_follower::store::{Writer, unlink};
use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

/// A file is replaced when it has grown by this much. A view takes about 2 kB.
pub const FILE_BYTES: u64 = 256 << 10;
/// It is also replaced at this age. A backup that is unpacked over the folder then does not
/// overwrite the newest votes, and a folder that was deleted is soon noticed.
const FILE_AGE: Duration = Duration::from_secs(1);
/// The next file is made so long before that. It is not used after the disk was idle for twice as long.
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
    /// The task that makes the next file.
    next: Option<Task<Writer<S::Blob>>>,
    removal: Option<Task<()>>,
    chores: Arc<Mutex<Chores>>,
    /// How long the last append took.
    flush_time: Duration,
}

/// How many of those two tasks run, and when one of them or a flush last ended.
struct Chores {
    running: usize,
    active_at: SystemTime,
}

type Task<T> = Handle<anyhow::Result<T>>;

impl<S: Storage> Drop for Files<S> {
    fn drop(&mut self) {
        self.next.iter().for_each(Handle::abort);
        self.removal.iter().for_each(Handle::abort);
    }
}

/// The file that takes records, and when it is replaced.
struct OpenFile<B> {
    writer: Writer<B>,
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
        let chores = Arc::new(Mutex::new(Chores { running: 0, active_at: storage.current() }));
        Self {
            storage,
            folder,
            file_bytes,
            numbers,
            open: None,
            next: None,
            removal: None,
            chores,
            flush_time: Duration::ZERO,
        }
    }

    /// Whether the next record must [begin](Self::begin) a file.
    pub fn is_spent(&self) -> bool {
        let is_ready = self.chores.lock().running == 0;
        let overtime = if self.next.is_some() { Duration::ZERO } else { self.patience() };
        self.open.as_ref().is_none_or(|file| is_ready && file.is_spent(0, self.now() - overtime))
    }

    /// On a slow disk, so much may pass between two flushes without a standstill.
    fn patience(&self) -> Duration {
        8 * self.flush_time.saturating_sub(AHEAD / 8).min(FILE_AGE)
    }

    pub fn now(&self) -> SystemTime {
        self.storage.current()
    }

    /// The number of the open file.
    pub fn number(&self) -> u64 {
        self.open.as_ref().map_or(0, |file| file.writer.number)
    }

    /// Adds `record` to the open file, and flushes it.
    pub async fn append(&mut self, record: &Bytes) -> anyhow::Result<()> {
        let Some(mut file) = self.open.take() else {
            anyhow::bail!("an earlier write to {} has failed", self.folder)
        };
        let began = self.now();
        file.writer.append([record]).await?;
        let now = self.now();
        self.flush_time = now.duration_since(began).unwrap_or_default();
        self.chores.lock().active_at = now;
        if self.next.is_none() && file.is_spent(self.file_bytes / 8, now + AHEAD) {
            self.next = Some(self.make());
        }
        self.open = Some(file);
        Ok(())
    }

    /// Flushes `record` to a new file, and then starts to remove all others.
    pub async fn begin(&mut self, record: &Bytes) -> anyhow::Result<()> {
        self.open = None;
        let (is_fresh, mut ready) =
            (self.now() < self.chores.lock().active_at + 2 * AHEAD + self.patience(), None);
        if let Some(making) = self.next.take() {
            ready = Some(self.adopt(making).await?).filter(|_| is_fresh);
        }
        let mut writer = match ready {
            Some(writer) => writer,
            None => self.adopt(self.make()).await?,
        };
        writer.append([record]).await?;

        self.finish_removal().await?;
        let older = Vec::from_iter(self.numbers.extract_if(.., |number| *number != writer.number));
        let folder = self.folder.clone();
        self.removal = Some(self.start("remove", |storage| async move {
            for number in older {
                unlink(&storage, &folder, number).await?;
            }
            Ok(())
        }));
        // The cost of copying stays in proportion, however many views are unfinalized.
        let limit_bytes = writer.size + writer.size.max(self.file_bytes);
        let expires_at =
            (writer.size <= MAX_AGING_BYTES).then(|| self.storage.current() + FILE_AGE);
        self.open = Some(OpenFile { writer, limit_bytes, expires_at });
        Ok(())
    }

    /// Waits until the files before the open one are gone.
    pub async fn finish_removal(&mut self) -> anyhow::Result<()> {
        let Some(removal) = self.removal.take() else { return Ok(()) };
        removal.await?
    }

    fn make(&self) -> Task<Writer<S::Blob>> {
        let number = self.numbers.last().map_or(0, |last| last.saturating_add(1));
        let folder = self.folder.clone();
        self.start(
            "make",
            move |storage| async move { Writer::create(&storage, &folder, number).await },
        )
    }

    fn start<T: Send + 'static, Chore: Future<Output = anyhow::Result<T>> + Send>(
        &self,
        name: &'static str,
        chore: impl FnOnce(S) -> Chore + Send + 'static,
    ) -> Task<T> {
        let chores = self.chores.clone();
        chores.lock().running += 1;
        self.storage.child(name).spawn(|storage| async move {
            let outcome = chore(storage.child("disk")).await;
            let mut chores = chores.lock();
            (chores.running, chores.active_at) = (chores.running - 1, storage.current());
            outcome
        })
    }

    async fn adopt(&mut self, making: Task<Writer<S::Blob>>) -> anyhow::Result<Writer<S::Blob>> {
        let writer = making.await??;
        self.numbers.push(writer.number);
        Ok(writer)
    }
}
