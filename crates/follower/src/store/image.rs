//! A state in one file: the chunks of both tries, and then its seal. For a part of the zone that has
//! a [segment](super::segments), the file holds only what differs from that.

use super::{
    pace::Pace,
    prune::{self, StoredFile},
    records::{Batch, Reader, Writer},
    room::Room,
    segments::{Layout, Listing, Segments},
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_runtime::{Blob, Clock, ReadOptions, Storage, WriteOptions};
use futures::future::join;
use rayon::{
    iter::Either::{Left, Right},
    prelude::*,
};
use septet_ledger::{Charter, Cluster, RecentSoas, Version, handover::MIN_SEGMENTED_BYTES};
use septet_protocol::{Table, encode};
use septet_zone::{
    Salt, Seal,
    trie::{Changes, Prefix, Subtree, Trie},
};
use std::sync::Arc;

pub const PARTITION: &str = prune::IMAGES;
const CHUNK_BYTES: usize = 256 << 10;
/// The entries of a packed record have at most this size as a chunk, and a third of it in the file.
const PACKED_BYTES: usize = 2 << 20;
/// The disk gets an image in pieces of this size. One flush of a whole image would hold up the
/// votes and versions behind it for a third of a second.
pub const FLUSH_BYTES: usize = 4 << 20;
/// The segments and the salt are among so many first records.
const HEAD_RECORDS: usize = 2;
/// Several times the size of the last record.
const MAX_END_BYTES: u64 = 1024;

#[derive(BorshSerialize, BorshDeserialize)]
enum Record {
    Chunk(Table, Prefix, Bytes),
    /// The imported zone has no seal, and neither has an unfinished transfer.
    End(Option<Seal>),
    /// Before the end, if there are any. A release that does not know it passes over it.
    Soas(RecentSoas),
    /// The first record, if there is one.
    Segments(Listing),
    /// What differs from the segment with this prefix.
    Changes(Prefix, Changes),
    /// That of the zone, if it has one. It comes before all but the segments.
    Salt(Salt),
    /// In place of a chunk, for a large zone without a seal. The trie keeps its entries in these bytes.
    Packed(Prefix, Bytes),
}

/// What the image of a sealed version holds beside its tries.
pub struct Sealed {
    seal: Seal,
    soas: RecentSoas,
    charter: Charter,
    /// Segments will take the image's place, so it is kept out of the page cache, which they need.
    is_interim: bool,
}

impl Sealed {
    pub fn of(version: &Version, is_interim: bool) -> Self {
        let (summary, soas) = (version.summary(), version.state().recent_soas.clone());
        Self { seal: summary.seal, soas, charter: summary.charter, is_interim }
    }
}

/// Writes a new image beside the others. Its name is its height if that is free, but only for
/// people to read.
pub async fn write(
    ctx: &(impl Storage + Clock),
    tries: [&Trie; 2],
    layout: &Layout,
    sealed: Option<Sealed>,
    pace: &Pace,
    room: &Room,
) -> anyhow::Result<StoredFile> {
    room.check(layout.changed_bytes() + tries[1].size_bytes())?;
    let height = sealed.as_ref().map_or(0, |sealed| sealed.seal.claim.height);
    let mut file = Writer::create(ctx, PARTITION, height).await?;
    let written = fill(ctx, &mut file, tries, layout, sealed, pace, room).await;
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
    layout: &Layout,
    sealed: Option<Sealed>,
    pace: &Pace,
    room: &Room,
) -> anyhow::Result<()> {
    let listing =
        sealed.as_ref().map(|it| Listing { charter: it.charter.clone(), names: layout.names() });
    let listing = listing.filter(|it| !it.names.is_empty()).map(Record::Segments);
    let is_interim = sealed.as_ref().is_some_and(|it| it.is_interim);
    let how = if is_interim { WriteOptions::DONT_CACHE } else { WriteOptions::default() };
    let is_packed = sealed.is_none() && tries[0].size_bytes() >= MIN_SEGMENTED_BYTES;
    let (seal, soas) = sealed.map(|it| (it.seal, Record::Soas(it.soas))).unzip();
    let head = listing.into_iter().chain(tries[0].salt().map(Record::Salt));
    let mut records = head.chain(contents(tries, layout, is_packed)).chain(soas);
    let mut batch = filled(Batch::default(), &mut records)?;
    while batch.size_bytes() >= FLUSH_BYTES {
        // The site's other replica may be writing an image too.
        room.check(batch.size_bytes() as u64)?;
        // Another thread does the write, and this one makes the next batch meanwhile.
        let next =
            async { filled(Batch::with_capacity(FLUSH_BYTES + 2 * CHUNK_BYTES), &mut records) };
        let (written, next) = pace.step(clock, join(file.append_batch(batch, how), next)).await;
        batch = written.and(next)?;
    }
    // The end is written apart, so that it cannot reach the disk before the rest.
    file.append_batch(batch, how).await?;
    file.append([&encode(&Record::End(seal))]).await
}

/// Adds `records` until the batch has [`FLUSH_BYTES`], or none is left.
fn filled(mut batch: Batch, records: &mut impl Iterator<Item = Record>) -> anyhow::Result<Batch> {
    while batch.size_bytes() < FLUSH_BYTES
        && let Some(record) = records.next()
    {
        batch.push(&encode(&record))?;
    }
    Ok(batch)
}

fn contents<'a>(
    [zone, books]: [&'a Trie; 2],
    layout: &'a Layout,
    is_packed: bool,
) -> Box<dyn Iterator<Item = Record> + Send + 'a> {
    let books = chunks(Table::Books, books, Prefix::ALL);
    if is_packed {
        return Box::new(packed(zone).chain(books));
    }
    let zone = layout.0.iter().flat_map(|part| match part.changes(zone) {
        Some(changes) => Left(std::iter::once(Record::Changes(part.prefix, changes))),
        None => Right(chunks(Table::Zone, zone, part.prefix)),
    });
    Box::new(zone.chain(books))
}

fn chunks(table: Table, trie: &Trie, within: Prefix) -> impl Iterator<Item = Record> {
    cut(trie, within, CHUNK_BYTES).map(move |it| Record::Chunk(table, it, trie.chunk(it).into()))
}

/// Packs a few parts at a time, on all cores.
fn packed(zone: &Trie) -> impl Iterator<Item = Record> {
    let mut prefixes = cut(zone, Prefix::ALL, PACKED_BYTES);
    let wave = move || {
        let wave = Vec::from_iter(prefixes.by_ref().take(4 * rayon::current_num_threads()));
        let records = wave.par_iter().map(|it| Record::Packed(*it, zone.pack(*it).into()));
        Some(records.collect::<Vec<_>>()).filter(|it| !it.is_empty())
    };
    std::iter::from_fn(wave).flatten()
}

fn cut(trie: &Trie, within: Prefix, max_bytes: usize) -> impl Iterator<Item = Prefix> {
    let mut prefixes = vec![within];
    std::iter::from_fn(move || {
        loop {
            let prefix = prefixes.pop()?;
            match crate::sync::outline_if_large(trie, prefix, max_bytes) {
                Some(outline) => prefixes.extend(outline.parts().map(|part| part.0)),
                None => return Some(prefix),
            }
        }
    })
}

/// Tells an image from all others that one folder has had: its file's name and size, and its seal.
pub type Identity = (String, u64, Option<Seal>);

/// An image's file, and what its last record alleges.
pub struct Image<B> {
    pub file: Reader<B>,
    /// Whether its writer got to the end.
    pub is_finished: bool,
    pub seal: Option<Seal>,
    /// Those that it lists, and that were found damaged or missing.
    pub lost_segments: Vec<u64>,
}

impl<B: Blob> Image<B> {
    /// Reads only the last record.
    pub async fn open(file: Reader<B>) -> anyhow::Result<Self> {
        let last = file.last_record(MAX_END_BYTES).await?;
        let (is_finished, seal) = match last.and_then(|record| borsh::from_slice(&record).ok()) {
            Some(Record::End(seal)) => (true, seal),
            _ => (false, None),
        };
        Ok(Self { file, is_finished, seal, lost_segments: Vec::new() })
    }

    pub fn identity(&self) -> Identity {
        let name = self.file.name.rsplit('/').next().unwrap_or_default();
        (name.into(), self.file.size, self.seal.clone())
    }

    pub fn height(&self) -> u64 {
        self.seal.as_ref().map_or(0, |seal| seal.claim.height)
    }

    /// Reads what it can. Only a seal can tell whether that is all.
    pub async fn read(
        &mut self,
        cluster: &Cluster,
        segments: Option<&Arc<Segments>>,
    ) -> anyhow::Result<([Trie; 2], RecentSoas)> {
        let (mut tries, mut soas) = <([Trie; 2], RecentSoas)>::default();
        let mut unread_head = HEAD_RECORDS;
        // The page cache will do: the last record is written only once these are flushed.
        while let Some(records) = self.file.read(ReadOptions::default()).await? {
            for (offset, record) in records.iter().take(unread_head) {
                match (borsh::from_slice(record), segments) {
                    (Ok(Record::Segments(listing)), Some(segments)) if *offset == 0 => {
                        (tries[0], self.lost_segments) = segments.load(cluster, &listing)?;
                    }
                    (Ok(Record::Salt(salt)), _) => tries[0] = tries[0].with_salt(Some(salt)),
                    _ => {}
                }
                unread_head -= 1;
            }
            let decode = |(_, record): &(u64, Bytes)| match borsh::from_slice(record).ok()? {
                Record::Chunk(table, prefix, chunk) => {
                    let salt = tries[table as usize].salt();
                    Some(Left((table, Subtree::decode(prefix, &chunk, salt).ok()?)))
                }
                Record::Packed(prefix, bytes) => {
                    Some(Left((Table::Zone, Subtree::unpack(prefix, bytes, tries[0].salt())?)))
                }
                Record::Soas(soas) => Some(Right(soas)),
                Record::Changes(prefix, changes) => {
                    Some(Left((Table::Zone, tries[0].only(prefix).apply(&changes).subtree(prefix))))
                }
                Record::End(_) | Record::Segments(_) | Record::Salt(_) => None,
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
