//! A whole state in one file: the chunks of both tries, and then its seal.

use super::{
    pace::Pace,
    prune::{self, StoredFile},
    records::{Reader, Writer},
    room::{Room, image_bytes},
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_runtime::{Blob, Clock, ReadOptions, Storage};
use rayon::{
    iter::Either::{Left, Right},
    prelude::*,
};
use septet_ledger::RecentSoas;
use septet_protocol::{Table, encode};
use septet_zone::{
    Seal,
    trie::{Prefix, Subtree, Trie},
};

pub const PARTITION: &str = prune::IMAGES;
const CHUNK_BYTES: usize = 256 << 10;
/// The disk gets an image in pieces of this size. One flush of a whole image would hold up the
/// votes and versions behind it for a third of a second.
pub const FLUSH_BYTES: usize = 4 << 20;
/// Several times the size of the last record.
const MAX_END_BYTES: u64 = 1024;

#[derive(BorshSerialize, BorshDeserialize)]
enum Record {
    Chunk(Table, Prefix, Bytes),
    /// The imported zone has no seal, and neither has an unfinished transfer.
    End(Option<Seal>),
    /// Before the end, if there are any. A release that does not know it passes over it.
    Soas(RecentSoas),
}

/// Writes a new image beside the others. Its name is its height if that is free, but only for
/// people to read.
pub async fn write(
    ctx: &(impl Storage + Clock),
    tries: [&Trie; 2],
    sealed: Option<&(Seal, RecentSoas)>,
    pace: &Pace,
    room: &Room,
) -> anyhow::Result<StoredFile> {
    room.check(image_bytes(tries))?;
    let height = sealed.map_or(0, |(seal, _)| seal.claim.height);
    let mut file = Writer::create(ctx, PARTITION, height).await?;
    let written = fill(ctx, &mut file, tries, sealed, pace, room).await;
    let (number, size) = (file.number, file.size);
    drop(file);
    if written.is_err() {
        prune::unfinished_image(ctx, number).await;
    }
    written.map(|()| StoredFile { partition: PARTITION, number, size, height, flaw: None })
}

async fn fill(
    clock: &impl Clock,
    file: &mut Writer<impl Blob>,
    tries: [&Trie; 2],
    sealed: Option<&(Seal, RecentSoas)>,
    pace: &Pace,
    room: &Room,
) -> anyhow::Result<()> {
    let (mut batch, mut batch_bytes) = (Vec::new(), 0);
    for (table, trie) in Table::BOTH.into_iter().zip(tries) {
        let mut prefixes = vec![Prefix::ALL];
        while let Some(prefix) = prefixes.pop() {
            if let Some(outline) = crate::sync::outline_if_large(trie, prefix, CHUNK_BYTES) {
                prefixes.extend(outline.parts().map(|part| part.0));
                continue;
            }
            let record = encode(&Record::Chunk(table, prefix, trie.chunk(prefix).into()));
            batch_bytes += record.len();
            batch.push(record);
            if batch_bytes >= FLUSH_BYTES {
                // The site's other replica may be writing an image too.
                room.check(batch_bytes as u64)?;
                pace.step(clock, file.append(&std::mem::take(&mut batch))).await?;
                batch_bytes = 0;
            }
        }
    }
    batch.extend(sealed.map(|(_, soas)| encode(&Record::Soas(soas.clone()))));
    // The end is written apart, so that it cannot reach the disk before the rest.
    file.append(&batch).await?;
    file.append([&encode(&Record::End(sealed.map(|it| it.0.clone())))]).await
}

/// An image's file, and what its last record alleges.
pub struct Image<B> {
    pub file: Reader<B>,
    /// Whether its writer got to the end.
    pub is_finished: bool,
    pub seal: Option<Seal>,
}

impl<B: Blob> Image<B> {
    /// Reads only the last record.
    pub async fn open(file: Reader<B>) -> anyhow::Result<Self> {
        let last = file.last_record(MAX_END_BYTES).await?;
        Ok(match last.and_then(|record| borsh::from_slice(&record).ok()) {
            Some(Record::End(seal)) => Self { file, is_finished: true, seal },
            _ => Self { file, is_finished: false, seal: None },
        })
    }

    pub fn height(&self) -> u64 {
        self.seal.as_ref().map_or(0, |seal| seal.claim.height)
    }

    /// Reads what it can. Only a seal can tell whether that is all.
    pub async fn read(&mut self) -> anyhow::Result<([Trie; 2], RecentSoas)> {
        let (mut tries, mut soas) = <([Trie; 2], RecentSoas)>::default();
        // The page cache will do: the last record is written only once these are flushed.
        while let Some(records) = self.file.read(ReadOptions::default()).await? {
            let decode = |(_, record): &(u64, Bytes)| match borsh::from_slice(record).ok()? {
                Record::Chunk(table, prefix, chunk) => {
                    Some(Left((table, Subtree::decode(prefix, &chunk).ok()?)))
                }
                Record::Soas(soas) => Some(Right(soas)),
                Record::End(_) => None,
            };
            for part in records.par_iter().filter_map(decode).collect::<Vec<_>>() {
                match part {
                    Left((table, it)) => tries[table as usize] = tries[table as usize].graft(it),
                    Right(stored) => soas = stored,
                }
            }
        }
        Ok((tries, soas))
    }
}
