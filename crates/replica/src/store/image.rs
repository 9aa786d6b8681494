//! A whole state in one file, named by its height: the chunks of both tries, and then its seal.

use super::{
    pace::Pace,
    records::{self, Records},
};
use crate::{encode, transfer::Table};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_runtime::{Clock, Storage};
use rayon::prelude::*;
use septet_zone::{
    Seal,
    trie::{Prefix, Subtree, Trie},
};

pub const FOLDER: &str = "images";
const CHUNK_BYTES: usize = 256 << 10;
/// The disk gets an image in pieces of this size. One flush of a whole image would hold up the
/// votes and versions behind it for a third of a second.
const FLUSH_BYTES: usize = 4 << 20;

#[derive(BorshSerialize, BorshDeserialize)]
enum Record {
    Chunk(Table, Prefix, Bytes),
    /// The imported zone has no seal.
    End(Option<Seal>),
}

/// What could be read. Only a seal can tell whether it is all there.
#[derive(Default)]
pub struct Image {
    pub height: u64,
    pub tries: [Trie; 2],
    pub seal: Option<Seal>,
    /// Its writer got to the end.
    finished: bool,
}

/// Replaces all other images, without rests.
pub async fn write(
    storage: &(impl Storage + Clock),
    tries: [&Trie; 2],
    seal: Option<&Seal>,
) -> anyhow::Result<()> {
    let height = write_beside(storage, tries, seal, &Pace::hurried()).await?;
    keep_only(storage, height, &Pace::hurried()).await
}

/// Leaves the images of other heights, and gives this one's.
pub async fn write_beside(
    storage: &(impl Storage + Clock),
    tries: [&Trie; 2],
    seal: Option<&Seal>,
    pace: &Pace,
) -> anyhow::Result<u64> {
    let height = seal.map_or(0, |seal| seal.claim.height);
    if records::list(storage, FOLDER).await?.contains(&height) {
        records::wear_away(storage, FOLDER, height, pace).await?;
    }
    let mut file = Records::open(storage, FOLDER, height).await?;
    let (mut batch, mut batch_bytes) = (Vec::new(), 0);
    for (table, trie) in Table::BOTH.into_iter().zip(tries) {
        let mut prefixes = vec![Prefix::ALL];
        while let Some(prefix) = prefixes.pop() {
            if let Some(outline) = crate::transfer::outline_if_large(trie, prefix, CHUNK_BYTES) {
                prefixes.extend(outline.parts().map(|part| part.0));
                continue;
            }
            let record = encode(&Record::Chunk(table, prefix, trie.chunk(prefix).into()));
            batch_bytes += record.len();
            batch.push(record);
            if batch_bytes >= FLUSH_BYTES {
                pace.step(storage, file.append(&std::mem::take(&mut batch))).await?;
                batch_bytes = 0;
            }
        }
    }
    // The end is written apart, so that it cannot reach the disk before the rest.
    file.append(&batch).await?;
    file.append([&encode(&Record::End(seal.cloned()))]).await?;
    Ok(height)
}

pub async fn keep_only(
    storage: &(impl Storage + Clock),
    height: u64,
    pace: &Pace,
) -> anyhow::Result<()> {
    for other in records::list(storage, FOLDER).await?.into_iter().filter(|h| *h != height) {
        records::wear_away(storage, FOLDER, other, pace).await?;
    }
    Ok(())
}

/// The newest finished image, or else what is left of the oldest.
pub async fn read_newest(storage: &(impl Storage + Clock)) -> anyhow::Result<Image> {
    let mut image = Image::default();
    for height in records::list(storage, FOLDER).await?.into_iter().rev() {
        if !image.finished {
            image = Image { height, ..Image::default() };
            read(storage, &mut image).await?;
        }
    }
    // Or each crash while writing one would leave less room for the next attempt.
    keep_only(storage, image.height, &Pace::hurried()).await?;
    Ok(image)
}

async fn read(storage: &impl Storage, image: &mut Image) -> anyhow::Result<()> {
    let mut file = Records::open(storage, FOLDER, image.height).await?;
    file.sync().await?;
    while let Some(records) = file.read().await? {
        let decode = |record: &Bytes| match borsh::from_slice(record).ok()? {
            Record::Chunk(table, prefix, chunk) => {
                Some(Ok((table, Subtree::decode(prefix, &chunk).ok()?)))
            }
            Record::End(seal) => Some(Err(seal)),
        };
        for decoded in records.par_iter().filter_map(decode).collect::<Vec<_>>() {
            match decoded {
                Ok((table, subtree)) => {
                    image.tries[table as usize] = image.tries[table as usize].graft(subtree)
                }
                Err(seal) => (image.seal, image.finished) = (seal, true),
            }
        }
    }
    Ok(())
}
