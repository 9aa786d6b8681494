//! Writes and flushes a record in one visit to a thread of the pool.
//!
//! The runtime's own files take a visit for each, and waking a thread costs as much as the write.
//! They can also do both with `RWF_DSYNC`, but tools that watch or fail flushes look for `fdatasync`.

use commonware_runtime::{Blob, Error, Handle, IoBufs, IoBufsMut, ReadOptions, WriteOptions};
use rustix::fs::{Advice, fadvise};
use std::{
    fs::File,
    os::unix::fs::FileExt as _,
    path::{Path, PathBuf},
    sync::Arc,
};

/// One of the runtime's files. All but a write with [`WriteOptions::SYNC`] is passed through.
pub struct Flushing<B> {
    inner: B,
    /// Absent if the file had contents, and so is only read, or could not be opened again.
    direct: Option<Arc<Direct>>,
}

struct Direct {
    file: File,
    /// Of the runtime's header, behind which offsets count.
    header_bytes: u64,
    partition: String,
    name: String,
}

impl<B> Flushing<B> {
    /// The runtime of `folder` has just opened `inner`, and found `size` bytes in it.
    pub async fn new(
        inner: B,
        size: u64,
        folder: Option<&Path>,
        partition: &str,
        name: &[u8],
    ) -> Self {
        let Some(folder) = folder.filter(|_| size == 0) else {
            return Self { inner, direct: None };
        };
        let (partition, name) = (partition.to_owned(), hex::encode(name));
        let path = PathBuf::from_iter([folder, partition.as_ref(), name.as_ref()]);
        let opened = tokio::task::spawn_blocking(move || {
            let file = File::options().write(true).open(path).ok()?;
            let header_bytes = file.metadata().ok()?.len();
            Some(Arc::new(Direct { file, header_bytes, partition, name }))
        });
        Self { inner, direct: opened.await.ok().flatten() }
    }
}

impl Direct {
    fn write_and_flush(&self, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        self.file.write_all_at(bytes, self.header_bytes + offset)?;
        self.file.sync_data().map_err(|error| {
            Error::BlobSyncFailed(self.partition.clone(), self.name.clone(), error.into())
        })
    }
}

impl<B: Blob> Blob for Flushing<B> {
    async fn write_at(
        &self,
        offset: u64,
        bufs: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let Some(direct) = self.direct.clone().filter(|_| options.contains(WriteOptions::SYNC))
        else {
            return self.inner.write_at(offset, bufs, options).await;
        };
        let bytes = bufs.into().coalesce();
        let work = move || {
            let outcome = direct.write_and_flush(offset, bytes.as_ref());
            if options.contains(WriteOptions::DONT_CACHE) {
                // For the whole file, since the kernel keeps a large page that reaches beyond the range.
                let _only_advice = fadvise(&direct.file, 0, None, Advice::DontNeed);
            }
            outcome
        };
        tokio::task::spawn_blocking(work).await.map_err(|_| Error::WriteFailed)?
    }

    async fn read_at_buf(
        &self,
        offset: u64,
        len: usize,
        bufs: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.inner.read_at_buf(offset, len, bufs, options).await
    }

    async fn read_at(&self, offset: u64, len: usize, how: ReadOptions) -> Result<IoBufsMut, Error> {
        self.inner.read_at(offset, len, how).await
    }

    async fn resize(&self, len: u64) -> Result<(), Error> {
        self.inner.resize(len).await
    }

    async fn sync(&self) -> Result<(), Error> {
        self.inner.sync().await
    }

    async fn start_sync(&self) -> Handle<()> {
        self.inner.start_sync().await
    }
}
