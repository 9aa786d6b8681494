//! Turns a failure of the vote journal's disk into the replica's own error.
//!
//! Simplex panics when it cannot write, and a panic is reported as a bug. So the engine never
//! sees the failure: its write hangs, and with it the vote, until the replica has stopped.

use crate::{Unfit, watched::Watched};
use commonware_runtime::{Blob, Error, Handle, IoBufs, IoBufsMut, ReadOptions, WriteOptions};
use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
};

/// Simplex cuts off what it cannot read. It flushes one file at a time, so a crash tears one, and
/// a second crash perhaps another. More are damage, which may have cost votes that were sent.
const MAX_TORN_FILES: usize = 2;

#[derive(Clone, Default)]
pub struct Alarm {
    failure: Arc<Watched<Option<anyhow::Error>>>,
    torn_files: Arc<AtomicUsize>,
}

impl Alarm {
    /// Returns only if `work` succeeds.
    pub async fn guard<T>(&self, work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        use Error::{BlobCorrupt, BlobLayoutMismatch, BlobVersionMismatch};
        let failure = match work.await {
            Ok(done) => return Ok(done),
            Err(
                error @ (BlobCorrupt(..) | BlobLayoutMismatch { .. } | BlobVersionMismatch { .. }),
            ) => damage(error.into()),
            Err(error) => anyhow::Error::new(error)
                .context("cannot write to the vote journal: is the disk full?"),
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

/// A file of the vote journal, and whether it has been cut short.
pub struct Guarded<B>(pub B, pub Alarm, pub AtomicBool);

impl<B: Blob> Blob for Guarded<B> {
    async fn read_at_buf(
        &self,
        offset: u64,
        len: usize,
        bufs: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.0.read_at_buf(offset, len, bufs, options).await
    }

    async fn read_at(
        &self,
        offset: u64,
        len: usize,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.0.read_at(offset, len, options).await
    }

    async fn write_at(
        &self,
        offset: u64,
        bufs: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        self.1.guard(self.0.write_at(offset, bufs, options)).await
    }

    async fn resize(&self, len: u64) -> Result<(), Error> {
        if !self.2.swap(true, Relaxed) && self.1.torn_files.fetch_add(1, Relaxed) >= MAX_TORN_FILES
        {
            return self.1.raise(damage(anyhow::anyhow!("several of its files are torn"))).await;
        }
        self.1.guard(self.0.resize(len)).await
    }

    async fn sync(&self) -> Result<(), Error> {
        self.1.guard(self.0.sync()).await
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(self.sync().await)
    }
}
