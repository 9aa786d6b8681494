//! An append-only log of records that each belong to a height, in segments that can be dropped.

use super::records::{self, Records};
use bytes::Bytes;
use commonware_runtime::Storage;
use std::collections::BTreeMap;

pub struct Journal<E: Storage> {
    storage: E,
    folder: &'static str,
    segment_bytes: u64,
    /// By number: the greatest height in each segment, and its size. The last one is `open`.
    segments: BTreeMap<u64, (u64, u64)>,
    open: Records<E::Blob>,
}

impl<E: Storage> Journal<E> {
    /// Shows every sound record to `read`, which gives its height. New records go to a new
    /// segment, so none ever follows a torn one.
    pub async fn open(
        storage: E,
        folder: &'static str,
        segment_bytes: u64,
        mut read: impl FnMut(Bytes) -> Option<u64>,
    ) -> anyhow::Result<Self> {
        let mut segments = BTreeMap::new();
        for number in records::list(&storage, folder).await? {
            let (mut segment, mut height) = (Records::open(&storage, folder, number).await?, 0);
            segment.sync().await?;
            while let Some(records) = segment.read().await? {
                height = records.into_iter().filter_map(&mut read).fold(height, u64::max);
            }
            segments.insert(number, (height, segment.size()));
        }
        let number = segments.last_key_value().map_or(0, |(last, _)| last + 1);
        let open = Records::open(&storage, folder, number).await?;
        segments.insert(number, (0, 0));
        Ok(Self { storage, folder, segment_bytes, segments, open })
    }

    /// When this returns, the records are on disk.
    pub async fn append(&mut self, records: &[(u64, Bytes)]) -> anyhow::Result<()> {
        self.open.append(records.iter().map(|record| &record.1)).await?;
        let mut last = self.segments.last_entry().expect("one is open");
        let height = records.iter().map(|record| record.0).fold(last.get().0, u64::max);
        last.insert((height, self.open.size()));
        if self.open.size() >= self.segment_bytes {
            self.begin_segment().await?;
        }
        Ok(())
    }

    pub async fn begin_segment(&mut self) -> anyhow::Result<()> {
        let number = self.segments.last_key_value().expect("one is open").0 + 1;
        self.open = Records::open(&self.storage, self.folder, number).await?;
        self.segments.insert(number, (0, 0));
        Ok(())
    }

    /// Drops the closed segments that hold nothing above `height`.
    pub async fn forget(&mut self, height: u64) -> anyhow::Result<()> {
        for number in self.disown(height) {
            records::remove(&self.storage, self.folder, number).await?;
        }
        Ok(())
    }

    /// As [`Self::forget`], but gives the numbers of their files, for the caller to remove.
    pub fn disown(&mut self, height: u64) -> Vec<u64> {
        let open = *self.segments.last_key_value().expect("one is open").0;
        self.segments.extract_if(..open, |_, s| s.0 <= height).map(|(number, _)| number).collect()
    }

    pub fn size_bytes(&self) -> u64 {
        self.segments.values().map(|segment| segment.1).sum()
    }
}
