//! Turns a failure of the vote journal's disk into the replica's own error.
//!
//! Simplex panics when it cannot read or write, and a panic is reported as a bug. So the engine never
//! sees the failure: its write hangs, and with it the vote, until the replica has stopped.

use crate::{Unfit, store::FROM_DISK, watched::Watched};
use commonware_runtime::{Blob, Error, Handle, IoBufs, IoBufsMut, ReadOptions, WriteOptions};
use commonware_utils::sync::Mutex;
use std::{collections::BTreeSet, sync::Arc};

/// Simplex cuts off what it cannot read. It flushes one file at a time, so a crash tears one, and
/// a second crash perhaps another. More are damage, which may have cost votes that were sent.
const MAX_TORN_FILES: usize = 2;

#[derive(Clone, Default)]
pub struct Alarm {
    failure: Arc<Watched<Option<anyhow::Error>>>,
    torn_files: Arc<Mutex<BTreeSet<String>>>,
}

impl Alarm {
    /// Returns only if `work` on the file or folder `path` succeeds, or reads beyond its end.
    pub async fn guard<T>(
        &self,
        path: &str,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        use Error::{BlobCorrupt, BlobLayoutMismatch, BlobVersionMismatch};
        let failure = match work.await {
            outcome @ (Ok(_) | Err(Error::BlobInsufficientLength)) => return outcome,
            Err(
                error @ (BlobCorrupt(..) | BlobLayoutMismatch { .. } | BlobVersionMismatch { .. }),
            ) => damage(anyhow::Error::new(error).context(path.to_owned())),
            Err(error) => anyhow::Error::new(error)
                .context(format!("cannot use {path} of the vote journal: is the disk full?")),
        };
        self.raise(failure).await
    }

    async fn raise<T>(&self, failure: anyhow::Error) -> T {
        self.failure.set(Some(failure));
        std::future::pending().await
    }

    pub async fn raised(self) -> anyhow::Error {
        self.failure.wait(Option::take).await
    }
}

fn damage(finding: anyhow::Error) -> anyhow::Error {
    finding.context("its vote journal is damaged").context(Unfit)
}

/// A file of the vote journal. Simplex reads it only at a start, and then always from the disk:
/// it would send again a vote that a failed flush has left only in the page cache.
pub struct Guarded<B> {
    blob: B,
    path: String,
    alarm: Alarm,
}

impl<B> Guarded<B> {
    pub fn new(blob: B, path: String, alarm: Alarm) -> Self {
        Self { blob, path, alarm }
    }
}

impl<B: Blob> Blob for Guarded<B> {
    async fn read_at_buf(
        &self,
        offset: u64,
        len: usize,
        bufs: impl Into<IoBufsMut> + Send,
        _: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.alarm.guard(&self.path, self.blob.read_at_buf(offset, len, bufs, FROM_DISK)).await
    }

    async fn read_at(&self, offset: u64, len: usize, _: ReadOptions) -> Result<IoBufsMut, Error> {
        self.alarm.guard(&self.path, self.blob.read_at(offset, len, FROM_DISK)).await
    }

    async fn write_at(
        &self,
        offset: u64,
        bufs: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        self.alarm.guard(&self.path, self.blob.write_at(offset, bufs, options)).await
    }

    async fn resize(&self, len: u64) -> Result<(), Error> {
        let torn = {
            let mut torn = self.alarm.torn_files.lock();
            torn.insert(self.path.clone());
            Vec::from_iter(torn.iter().cloned())
        };
        if torn.len() > MAX_TORN_FILES {
            let finding = anyhow::anyhow!("several of its files are torn: {}", torn.join(", "));
            return self.alarm.raise(damage(finding)).await;
        }
        self.alarm.guard(&self.path, self.blob.resize(len)).await
    }

    async fn sync(&self) -> Result<(), Error> {
        self.alarm.guard(&self.path, self.blob.sync()).await
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(self.sync().await)
    }
}
