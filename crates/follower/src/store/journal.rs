//! An append-only log of records that each belong to a height, in segments that can be dropped.

use super::{
    prune::{self, StoredFile},
    records::{FROM_DISK, Flaw, Reader, Writer},
};
use bytes::Bytes;
use commonware_runtime::Storage;

/// The segments of one folder, of which only the last is written.
pub struct Journal<E: Storage> {
    storage: E,
    partition: &'static str,
    segment_bytes: u64,
    closed: Vec<StoredFile>,
    /// The segment that takes new records, and the greatest height in it. It is made by the first
    /// append, so that no record follows a torn one, and opening a journal writes nothing.
    open: Option<(Writer<E::Blob>, u64)>,
    next_number: u64,
}

impl<E: Storage> Journal<E> {
    /// Shows every sound record to `read`, which gives its height.
    pub async fn open(
        storage: E,
        partition: &'static str,
        segment_bytes: u64,
        mut read: impl FnMut(Bytes) -> Option<u64>,
    ) -> anyhow::Result<Self> {
        let mut segments = Vec::new();
        for mut segment in Reader::own_files(&storage, partition).await? {
            let mut height = 0;
            while let Some(records) = segment.read(FROM_DISK).await? {
                height = records.into_iter().filter_map(|r| read(r.1)).fold(height, u64::max);
            }
            segments.extend(StoredFile::of(partition, &segment, height));
        }
        Ok(Self::resume(storage, partition, segment_bytes, segments))
    }

    /// Continues after the segments that the caller has read.
    pub(super) fn resume(
        storage: E,
        partition: &'static str,
        segment_bytes: u64,
        closed: Vec<StoredFile>,
    ) -> Self {
        let next_number = closed.iter().map(|file| file.number.wrapping_add(1)).max().unwrap_or(0);
        Self { storage, partition, segment_bytes, closed, open: None, next_number }
    }

    /// The names of the segments that earlier runs left, and that are damaged.
    pub fn damaged_segments(&self) -> impl Iterator<Item = String> {
        self.closed.iter().filter(|file| file.flaw == Some(Flaw::Damaged)).map(StoredFile::name)
    }

    /// When this returns, the records are on disk.
    pub async fn append(&mut self, records: &[(u64, Bytes)]) -> anyhow::Result<()> {
        let Some(newest) = records.iter().map(|record| record.0).max() else { return Ok(()) };
        let (writer, height) = match &mut self.open {
            Some(open) => open,
            empty => {
                let new = Writer::create(&self.storage, self.partition, self.next_number).await?;
                self.next_number = new.number.wrapping_add(1);
                empty.insert((new, 0))
            }
        };
        *height = newest.max(*height);
        writer.append(records.iter().map(|record| &record.1)).await?;
        if writer.size >= self.segment_bytes {
            self.close_segment();
        }
        Ok(())
    }

    /// The next records go to a new segment.
    pub(super) fn close_segment(&mut self) {
        if let Some((Writer { number, size, .. }, height)) = self.open.take() {
            let partition = self.partition;
            self.closed.push(StoredFile { partition, number, size, height, flaw: None });
        }
    }

    /// Drops the closed segments that hold nothing above `height`.
    pub async fn forget(&mut self, height: u64) -> anyhow::Result<()> {
        for file in self.disown(height) {
            prune::unlink(&self.storage, file.partition, file.number).await?;
        }
        Ok(())
    }

    /// As [`Self::forget`], but leaves their removal to the caller.
    pub(super) fn disown(&mut self, height: u64) -> Vec<StoredFile> {
        self.closed.extract_if(.., |file| file.height <= height).collect()
    }

    /// The size of its segments.
    pub fn size_bytes(&self) -> u64 {
        let open_bytes = self.open.as_ref().map_or(0, |(writer, _)| writer.size);
        open_bytes + self.closed.iter().map(|file| file.size).sum::<u64>()
    }
}
