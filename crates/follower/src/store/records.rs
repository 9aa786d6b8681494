//! A file of records, each with its length and checksum.
//!
//! A crash can tear the last records, and a disk can damage any. Either way the reader skips what
//! it cannot check. Nothing is believed for being on disk: seals and digests decide that.
//!
//! A record may be compressed with LZ4, and then has the complement of its checksum.
//!
//! Files are numbered within their partition. A number only keeps a file apart from the others,
//! and says nothing about its contents. A file is written by one run only, and never overwritten.

use super::source::{DataFolder, ReadOnlyFile};
use anyhow::{Context as _, bail};
use bytes::{Buf, BufMut, Bytes};
use commonware_runtime::{Blob, BlobVersion, Error, ReadOptions, Storage, WriteOptions};
use std::{io::ErrorKind, ops::Range};

/// The format of all files of records, and of what is in them.
const FORMAT: BlobVersion = BlobVersion::new(1);
const CHECKSUM_BYTES: usize = 12;
const HEADER_BYTES: usize = 4 + CHECKSUM_BYTES;
const READ_BYTES: u64 = 4 << 20;
/// Another incarnation's file is read no further than a record of this size.
const MAX_FOREIGN_RECORD_BYTES: u64 = 64 << 20;
/// The sizes of the records that may be compressed. A smaller one would save no block of the disk.
const COMPRESSED_BYTES: Range<usize> = 16 << 10..16 << 20;
/// None shrinks by more than this, so a false file takes its reader little more memory than a true one.
const MAX_COMPRESSION: usize = 4;

/// Rule: after a failed flush the page cache can show data that will never reach the disk, even to
/// the next process. What may be the last write to a file is therefore read past the cache.
pub const FROM_DISK: ReadOptions = ReadOptions::DONT_CACHE;

/// A file's path within the data folder.
pub fn name_of(partition: &str, number: u64) -> String {
    format!("{partition}/{number:016x}")
}

/// The numbers of a partition's files, in rising order.
pub async fn list(storage: &impl Storage, partition: &str) -> anyhow::Result<Vec<u64>> {
    let names = match storage.scan(partition).await {
        Err(Error::PartitionMissing(_)) => Vec::new(),
        names => names.with_context(|| format!("cannot list {partition}"))?,
    };
    let number = |name: Vec<u8>| Some(u64::from_be_bytes(name.try_into().ok()?));
    let mut numbers: Vec<u64> = names.into_iter().filter_map(number).collect();
    numbers.sort_unstable();
    Ok(numbers)
}

/// Opens a file or makes it, and gives its size in bytes.
pub async fn open<S: Storage>(
    storage: &S,
    partition: &str,
    number: u64,
) -> Result<(S::Blob, u64), Error> {
    let opened = storage.open_versioned(partition, &number.to_be_bytes(), FORMAT..=FORMAT).await;
    opened.map(|(blob, size, _)| (blob, size))
}

/// Records as they lie in a file.
#[derive(Default)]
pub(super) struct Batch(Vec<u8>);

impl Batch {
    pub fn with_capacity(bytes: usize) -> Self {
        Self(Vec::with_capacity(bytes))
    }

    pub fn push(&mut self, record: &[u8]) -> anyhow::Result<()> {
        self.push_with(record, checksum(record))
    }

    /// Compresses the record, if that pays.
    pub fn push_compressed(&mut self, record: &[u8]) -> anyhow::Result<()> {
        let short = COMPRESSED_BYTES.contains(&record.len()).then(|| compress(record));
        match short.filter(|short| may_compress(record.len(), short)) {
            Some(short) => self.push_with(&short, checksum(&short).map(|byte| !byte)),
            None => self.push(record),
        }
    }

    fn push_with(&mut self, bytes: &[u8], checksum: [u8; CHECKSUM_BYTES]) -> anyhow::Result<()> {
        self.0.put_u32(bytes.len().try_into().context("a record is over 4 GB")?);
        self.0.put_slice(&checksum);
        self.0.put_slice(bytes);
        Ok(())
    }

    pub fn size_bytes(&self) -> usize {
        self.0.len()
    }
}

/// A new file, open for appending.
pub struct Writer<B> {
    blob: B,
    name: String,
    /// The file's number in its folder.
    pub number: u64,
    /// The file's size in bytes.
    pub size: u64,
}

impl<B: Blob> Writer<B> {
    /// Makes a file under the first number from `wanted` on that is free.
    pub async fn create(
        storage: &impl Storage<Blob = B>,
        partition: &str,
        wanted: u64,
    ) -> anyhow::Result<Self> {
        let (taken, mut number) = (list(storage, partition).await?, wanted);
        while taken.binary_search(&number).is_ok() {
            number = number.wrapping_add(1);
        }
        let name = name_of(partition, number);
        let opened = open(storage, partition, number).await;
        let (blob, size) =
            opened.with_context(|| format!("cannot make {name}: is the disk full?"))?;
        Ok(Self { blob, name, number, size })
    }

    /// When this returns, the records are on disk.
    pub async fn append(
        &mut self,
        records: impl IntoIterator<Item = &Bytes>,
    ) -> anyhow::Result<()> {
        let mut batch = Batch::default();
        records.into_iter().try_for_each(|record| batch.push(record))?;
        self.append_batch(batch, WriteOptions::default()).await
    }

    /// As [`Self::append`].
    pub(super) async fn append_batch(
        &mut self,
        Batch(buffer): Batch,
        how: WriteOptions,
    ) -> anyhow::Result<()> {
        let end = self.size + buffer.len() as u64;
        match self.blob.write_at(self.size, buffer, how | WriteOptions::SYNC).await {
            Err(error @ Error::BlobSyncFailed(..)) if !is_for_lack_of_room(&error) => {
                return Err(error).context(format!("cannot flush {}", self.name));
            }
            written => written
                .with_context(|| format!("cannot write to {}: is the disk full?", self.name))?,
        }
        self.size = end;
        Ok(())
    }
}

fn is_for_lack_of_room(error: &Error) -> bool {
    matches!(error, Error::BlobSyncFailed(.., cause) if cause.kind() == ErrorKind::StorageFull)
}

enum Contents<B> {
    /// A read error is the replica's error: the file may hold its newest version.
    Own(B),
    /// A read error ends the file: its owner may have shrunk it.
    Foreign(Box<dyn ReadOnlyFile>),
    /// The runtime cannot open the file.
    Absent,
}

/// What is wrong with a file, as far as it has been read.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// It ends in bytes that are no record. A crash does that too.
    Torn,
    /// Its header is bad, or a sound record follows a bad one.
    Damaged,
}

/// Reads one file, and never changes it.
pub struct Reader<B> {
    contents: Contents<B>,
    /// The file's name, for messages.
    pub name: String,
    /// The file's number, if it is in the replica's own folder.
    pub number: Option<u64>,
    /// The file's size in bytes.
    pub size: u64,
    /// Where the next read begins.
    pub offset: u64,
    first_bad_offset: Option<u64>,
    last_good_offset: u64,
    has_bad_header: bool,
}

impl<B: Blob> Reader<B> {
    fn new(contents: Contents<B>, name: String, number: Option<u64>, size: u64) -> Self {
        let (offset, first_bad_offset, last_good_offset, has_bad_header) = Default::default();
        Self {
            contents,
            name,
            number,
            size,
            offset,
            first_bad_offset,
            last_good_offset,
            has_bad_header,
        }
    }

    /// Opens every file of one of the replica's own partitions. This works on a full disk.
    pub async fn own_files(
        storage: &impl Storage<Blob = B>,
        partition: &str,
    ) -> anyhow::Result<Vec<Self>> {
        let mut files = Vec::new();
        for number in list(storage, partition).await? {
            let name = name_of(partition, number);
            let new = |contents, size| Self::new(contents, name.clone(), Some(number), size);
            files.push(match open(storage, partition, number).await {
                Ok((blob, size)) => new(Contents::Own(blob), size),
                Err(Error::BlobVersionMismatch { found, .. }) => {
                    bail!("{name} is in format {found}: run the release that wrote it")
                }
                Err(Error::BlobCorrupt(..) | Error::BlobLayoutMismatch { .. }) => {
                    Self { has_bad_header: true, ..new(Contents::Absent, 0) }
                }
                // The file never got its header, and the runtime has failed again to write one.
                Err(Error::WriteFailed | Error::BlobResizeFailed(..)) => new(Contents::Absent, 0),
                Err(error) => return Err(error).context(format!("cannot open {name}")),
            });
        }
        Ok(files)
    }

    /// Opens the files of one partition of another incarnation's folder.
    pub fn foreign_files(folder: &dyn DataFolder, partition: &str) -> Vec<Self> {
        let mut files = folder.open_files(partition);
        files.sort_by(|a, b| a.0.cmp(&b.0));
        let reader = |(name, file): (String, Box<dyn ReadOnlyFile>)| {
            let (name, size) = (format!("{}/{partition}/{name}", folder.name()), file.size());
            Self::new(Contents::Foreign(file), name, None, size)
        };
        files.into_iter().map(reader).collect()
    }

    /// What has been found wrong with the file so far.
    pub fn flaw(&self) -> Option<Flaw> {
        match self.first_bad_offset {
            _ if self.has_bad_header => Some(Flaw::Damaged),
            Some(bad) if bad < self.last_good_offset => Some(Flaw::Damaged),
            bad => bad.map(|_| Flaw::Torn),
        }
    }

    /// The sound records among the next few megabytes, each with its offset, until the file ends.
    pub async fn read(&mut self, how: ReadOptions) -> anyhow::Result<Option<Vec<(u64, Bytes)>>> {
        let Some(mut window) = self.next_window(how).await? else {
            if self.offset < self.size {
                self.first_bad_offset.get_or_insert(self.offset);
            }
            return Ok(None);
        };
        let (start, mut records) = (self.offset, Vec::new());
        while let Some(bytes) = record_bytes(&window).filter(|bytes| *bytes <= window.len()) {
            match checked(window.split_to(bytes)) {
                Some(record) => {
                    self.last_good_offset = self.last_good_offset.max(self.offset);
                    records.push((self.offset, record));
                }
                None => _ = self.first_bad_offset.get_or_insert(self.offset),
            }
            self.offset += bytes as u64;
        }
        // Another incarnation may have changed the first length between two reads.
        Ok((self.offset > start).then_some(records))
    }

    /// Some megabytes that hold at least the next record.
    async fn next_window(&self, how: ReadOptions) -> anyhow::Result<Option<Bytes>> {
        let left = self.size - self.offset;
        let Some(window) = self.fetch(self.offset, READ_BYTES.min(left), how).await? else {
            return Ok(None);
        };
        let limit = if self.number.is_some() { left } else { left.min(MAX_FOREIGN_RECORD_BYTES) };
        match record_bytes(&window).filter(|bytes| *bytes as u64 <= limit) {
            Some(bytes) if bytes > window.len() => self.fetch(self.offset, bytes as u64, how).await,
            bytes => Ok(bytes.map(|_| window)),
        }
    }

    /// The file's last record, if that is sound and takes at most `max_bytes`.
    pub async fn last_record(&self, max_bytes: u64) -> anyhow::Result<Option<Bytes>> {
        let bytes = max_bytes.min(self.size);
        let tail = self.fetch(self.size - bytes, bytes, FROM_DISK).await?.unwrap_or_default();
        let suffixes = (0..tail.len()).map(|start| tail.slice(start..));
        Ok(suffixes.filter(|rest| record_bytes(rest) == Some(rest.len())).find_map(checked))
    }

    async fn fetch(&self, at: u64, bytes: u64, how: ReadOptions) -> anyhow::Result<Option<Bytes>> {
        match &self.contents {
            Contents::Own(blob) if bytes > 0 => {
                let read = blob.read_at(at, bytes as usize, how).await;
                let read = read.with_context(|| format!("cannot read {}", self.name))?;
                Ok(Some(read.coalesce().freeze().into()))
            }
            Contents::Foreign(file) => {
                let mut buffer = vec![0; bytes as usize];
                Ok(file.read_at(at, &mut buffer).ok().map(|()| buffer.into()))
            }
            Contents::Own(_) | Contents::Absent => Ok(None),
        }
    }
}

/// The size of the record with which `bytes` begin, header included. No record is empty, so zeros
/// end a file.
fn record_bytes(mut bytes: &[u8]) -> Option<usize> {
    bytes
        .try_get_u32()
        .ok()
        .filter(|length| *length > 0)
        .map(|length| HEADER_BYTES + length as usize)
}

/// The record behind its header, if the checksum matches.
fn checked(mut record: Bytes) -> Option<Bytes> {
    let header = record.split_to(HEADER_BYTES);
    let checksum = checksum(&record);
    if header[4..] == checksum.map(|byte| !byte) {
        let length = u32::from_le_bytes(*record.first_chunk()?) as usize;
        may_compress(length, &record).then_some(())?;
        return lz4_flex::decompress_size_prepended(&record).ok().map(Bytes::from);
    }
    (header[4..] == checksum).then_some(record)
}

/// As `lz4_flex::compress_prepend_size`, which gives pages back to the kernel that the next call takes again.
fn compress(record: &[u8]) -> Vec<u8> {
    let mut short = vec![0; 4 + lz4_flex::block::get_maximum_output_size(record.len())];
    short[..4].copy_from_slice(&(record.len() as u32).to_le_bytes());
    let length = lz4_flex::compress_into(record, &mut short[4..]).expect("it has room");
    short.truncate(4 + length);
    short
}

/// Whether a record of this `length` may be stored as `short`.
fn may_compress(length: usize, short: &[u8]) -> bool {
    COMPRESSED_BYTES.contains(&length)
        && (short.len()..MAX_COMPRESSION * short.len()).contains(&length)
}

fn checksum(record: &[u8]) -> [u8; CHECKSUM_BYTES] {
    *blake3::hash(record).as_bytes().first_chunk().expect("a hash has 32 bytes")
}
