//! A file of records, each with its length and checksum.
//!
//! A crash can tear the last records, and a disk can damage any. Either way the reader skips what
//! it cannot check. Nothing is believed for being on disk: seals and digests decide that.

use super::pace::Pace;
use anyhow::{Context as _, bail};
use bytes::{Buf, BufMut, Bytes};
use commonware_runtime::{Blob, BlobVersion, Clock, Error, ReadOptions, Storage, WriteOptions};

/// The format of all files of records, and of what is in them.
const FORMAT: BlobVersion = BlobVersion::new(1);
const CHECKSUM_BYTES: usize = 12;
const HEADER_BYTES: usize = 4 + CHECKSUM_BYTES;
const READ_BYTES: u64 = 4 << 20;
/// The most that is freed at once. A disk that discards a gigabyte does nothing else meanwhile.
pub const FREE_BYTES: u64 = 4 << 20;

/// Files are numbered within their folder.
pub struct Records<B> {
    blob: B,
    /// For messages.
    name: String,
    size: u64,
    read: u64,
}

pub async fn list(storage: &impl Storage, folder: &str) -> anyhow::Result<Vec<u64>> {
    let names = match storage.scan(folder).await {
        Err(Error::PartitionMissing(_)) => Vec::new(),
        names => names.with_context(|| format!("cannot list {folder}"))?,
    };
    let number = |name: Vec<u8>| Some(u64::from_be_bytes(name.try_into().ok()?));
    let mut numbers: Vec<u64> = names.into_iter().filter_map(number).collect();
    numbers.sort_unstable();
    Ok(numbers)
}

pub async fn remove(storage: &impl Storage, folder: &str, number: u64) -> anyhow::Result<()> {
    let removed = storage.remove(folder, Some(&number.to_be_bytes())).await;
    removed.with_context(|| format!("cannot remove {folder}/{number:016x}"))
}

/// Removes a file that may be large, from its end. A crash leaves it as if it had been torn.
pub async fn wear_away(
    ctx: &(impl Storage + Clock),
    folder: &str,
    number: u64,
    pace: &Pace,
) -> anyhow::Result<()> {
    // One that cannot be read, say of another format, goes whole.
    if let Ok(mut file) = Records::open(ctx, folder, number).await {
        while file.size > FREE_BYTES {
            pace.step(ctx, file.shrink()).await?;
        }
    }
    pace.step(ctx, remove(ctx, folder, number)).await
}

impl<B: Blob> Records<B> {
    /// Opens a file, or makes it. One whose very header is damaged is made anew.
    pub async fn open(
        storage: &impl Storage<Blob = B>,
        folder: &str,
        number: u64,
    ) -> anyhow::Result<Self> {
        let (name, id) = (format!("{folder}/{number:016x}"), number.to_be_bytes());
        let opened = match storage.open_versioned(folder, &id, FORMAT..=FORMAT).await {
            Err(Error::BlobVersionMismatch { found, .. }) => {
                bail!("{name} is in format {found}: run the release that wrote it")
            }
            Err(error @ (Error::BlobCorrupt(..) | Error::BlobLayoutMismatch { .. })) => {
                tracing::warn!(%error, "{name} is damaged, and is dropped");
                remove(storage, folder, number).await?;
                storage.open_versioned(folder, &id, FORMAT..=FORMAT).await
            }
            opened => opened,
        };
        let (blob, size, _) =
            opened.with_context(|| format!("cannot open {name}: is the disk full?"))?;
        Ok(Self { blob, name, size, read: 0 })
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// When this returns, the records are on disk.
    pub async fn append(
        &mut self,
        records: impl IntoIterator<Item = &Bytes>,
    ) -> anyhow::Result<()> {
        let mut buffer = Vec::new();
        for record in records {
            buffer.put_u32(record.len().try_into().context("a record is over 4 GB")?);
            buffer.put_slice(&checksum(record));
            buffer.put_slice(record);
        }
        let end = self.size + buffer.len() as u64;
        let written = self.blob.write_at(self.size, buffer, WriteOptions::default()).await;
        written.with_context(|| format!("cannot write to {}: is the disk full?", self.name))?;
        self.size = end;
        self.sync().await
    }

    async fn shrink(&mut self) -> anyhow::Result<()> {
        self.size -= FREE_BYTES;
        self.blob
            .resize(self.size)
            .await
            .with_context(|| format!("cannot shrink {}", self.name))?;
        self.sync().await
    }

    /// Also for what a killed process wrote, which may have reached only the page cache.
    pub async fn sync(&self) -> anyhow::Result<()> {
        self.blob.sync().await.with_context(|| format!("cannot write {} to the disk", self.name))
    }

    /// The sound records among the next few megabytes, until the end of the file.
    pub async fn read(&mut self) -> anyhow::Result<Option<Vec<Bytes>>> {
        let left = self.size - self.read;
        if left < HEADER_BYTES as u64 {
            return Ok(None);
        }
        let first_bytes = HEADER_BYTES as u64 + u64::from(self.fetch(4).await?.get_u32());
        if first_bytes > left || first_bytes == HEADER_BYTES as u64 {
            return Ok(None);
        }
        let mut window = self.fetch(first_bytes.max(READ_BYTES).min(left)).await?;
        let mut records = Vec::new();
        while let Some(length) =
            window.first_chunk().map(|field| u32::from_be_bytes(*field) as usize)
            && window.len() >= HEADER_BYTES + length
        {
            let (header, record) = (window.split_to(HEADER_BYTES), window.split_to(length));
            self.read += (HEADER_BYTES + length) as u64;
            if header[4..] == checksum(&record) {
                records.push(record);
            }
        }
        Ok(Some(records))
    }

    async fn fetch(&self, bytes: u64) -> anyhow::Result<Bytes> {
        let read = self.blob.read_at(self.read, bytes as usize, ReadOptions::default()).await;
        Ok(read.with_context(|| format!("cannot read {}", self.name))?.coalesce().freeze().into())
    }
}

fn checksum(record: &[u8]) -> [u8; CHECKSUM_BYTES] {
    *blake3::hash(record).as_bytes().first_chunk().expect("a hash has 32 bytes")
}
