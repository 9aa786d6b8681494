//! Turns a failure of the vote journal's disk into the replica's own error.
//!
//! Simplex panics when it cannot write, and a panic is reported as a bug. So the engine never
//! sees the failure: its write hangs, and with it the vote, until the replica has stopped.

use crate::watched::Watched;
use commonware_runtime::{Blob, Error, Handle, IoBufs, IoBufsMut, ReadOptions, WriteOptions};
use std::sync::Arc;

#[derive(Clone, Default)]
pub struct Alarm(Arc<Watched<Option<Error>>>);

impl Alarm {
    /// Returns only if `work` succeeds.
    pub async fn guard<T>(&self, work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        match work.await {
            Ok(done) => return Ok(done),
            Err(error) => self.0.set(Some(error)),
        }
        std::future::pending().await
    }

    pub async fn raised(&self) -> anyhow::Error {
        anyhow::Error::new(self.0.wait(Option::take).await)
            .context("cannot write to the vote journal: is the disk full?")
    }
}

/// A file of the vote journal.
pub struct Guarded<B>(pub B, pub Alarm);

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
        self.1.guard(self.0.resize(len)).await
    }

    async fn sync(&self) -> Result<(), Error> {
        self.1.guard(self.0.sync()).await
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(self.sync().await)
    }
}
