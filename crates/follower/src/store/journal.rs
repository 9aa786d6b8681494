//! An append-only log of records that each belong to a height, in segments that can be dropped.

use super::{
    prune::{self, StoredFile},
    records::{Batch, FROM_DISK, Flaw, Reader, Writer},
};
use bytes::Bytes;
use commonware_runtime::{Handle, Spawner, Storage, WriteOptions};
use futures::FutureExt as _;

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
    /// Large records are compressed. Set it only once a version of the live level is stored, since an
    /// earlier release would take them for damage.
    pub compresses: bool,
    /// The task of [`Self::tend`], which gives the next segment if it has made one.
    chore: Option<Chore<E::Blob>>,
}

struct Chore<B: Send + 'static>(Handle<anyhow::Result<Option<Writer<B>>>>);

impl<B: Send + 'static> Drop for Chore<B> {
    fn drop(&mut self) {
        self.0.abort();
    }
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
        Self {
            storage,
            partition,
            segment_bytes,
            closed,
            open: None,
            next_number,
            compresses: false,
            chore: None,
        }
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
        let (mut batch, push) =
            (Batch::default(), if self.compresses { Batch::push_compressed } else { Batch::push });
        records.iter().try_for_each(|record| push(&mut batch, &record.1))?;
        writer.append_batch(batch, WriteOptions::default()).await?;
        if writer.size >= self.segment_bytes && self.chore.is_none() {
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

    /// Gives up the closed segments that hold nothing above `height`. The caller removes them.
    pub(super) fn disown(&mut self, height: u64) -> Vec<StoredFile> {
        self.closed.extract_if(.., |file| file.height <= height).collect()
    }

    /// The size of its segments.
    pub fn size_bytes(&self) -> u64 {
        let open_bytes = self.open.as_ref().map_or(0, |(writer, _)| writer.size);
        open_bytes + self.closed.iter().map(|file| file.size).sum::<u64>()
    }
}

impl<E: Storage + Spawner> Journal<E> {
    /// Drops the closed segments that hold nothing above `height`, and makes the next one before the open
    /// one is full. Those take several flushes, so they go on beside the appends, and fail a later call.
    pub fn tend(&mut self, height: u64) -> anyhow::Result<()> {
        if let Some(chore) = &mut self.chore {
            let Some(outcome) = (&mut chore.0).now_or_never() else { return Ok(()) };
            self.chore = None;
            if let Some(next) = outcome?? {
                self.close_segment();
                (self.next_number, self.open) = (next.number.wrapping_add(1), Some((next, 0)));
            }
        }
        let is_filling =
            self.open.as_ref().is_some_and(|it| 4 * it.0.size >= 3 * self.segment_bytes);
        let (old, partition, number) = (self.disown(height), self.partition, self.next_number);
        if is_filling || !old.is_empty() {
            let chore = self.storage.child("tend").spawn(move |storage| async move {
                for file in old {
                    prune::unlink(&storage, partition, file.number).await?;
                }
                match is_filling {
                    true => Writer::create(&storage, partition, number).await.map(Some),
                    false => Ok(None),
                }
            });
            self.chore = Some(Chore(chore));
        }
        Ok(())
    }
}
