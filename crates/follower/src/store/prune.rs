//! The one place where images and segments are deleted.
//!
//! Rule: a file is deleted only for a flushed image that is at least as new as all in that file.
//! So a replica never deletes its newest sealed version. The heights are those of the seals in the
//! files, and a file that could not be read is never judged: the run ends first.

use super::{
    pace::Pace,
    records::{self, Flaw, Reader},
    segments::Segments,
};
use anyhow::Context as _;
use commonware_runtime::{Blob, Clock, Storage};
use std::collections::BTreeSet;

/// The folder of the images.
pub const IMAGES: &str = "images";
/// The most that is freed at once. A disk that discards a gigabyte does nothing else meanwhile.
pub const FREE_BYTES: u64 = 4 << 20;

/// An image or a closed segment in the replica's own folder.
#[derive(Clone, Debug)]
pub struct StoredFile {
    pub partition: &'static str,
    pub number: u64,
    pub size: u64,
    /// The greatest height of any record in it. Zero for an image without a seal.
    pub height: u64,
    pub flaw: Option<Flaw>,
}

impl StoredFile {
    /// Nothing, if the file is another incarnation's.
    pub fn of(partition: &'static str, file: &Reader<impl Blob>, height: u64) -> Option<Self> {
        Some(Self { partition, number: file.number?, size: file.size, height, flaw: file.flaw() })
    }

    pub fn name(&self) -> String {
        records::name_of(self.partition, self.number)
    }

    /// An image without a seal stands in only for other images without one.
    fn supersedes(&self, other: &Self) -> bool {
        let is_image = other.partition == IMAGES;
        other.height <= self.height
            && (self.height > 0 || is_image)
            && !(is_image && other.number == self.number)
    }
}

/// Deletes those of `files` that `image` supersedes, and gives the others. `image` is flushed, and
/// if it has a seal then it was written from a verified version, or one was loaded from it.
pub async fn superseded_by(
    ctx: &(impl Storage + Clock),
    image: &StoredFile,
    files: Vec<StoredFile>,
    pace: &Pace,
) -> Vec<StoredFile> {
    let (needless, mut kept): (Vec<_>, _) = files.into_iter().partition(|f| image.supersedes(f));
    for file in needless {
        if let Err(error) = delete_gradually(ctx, file.partition, file.number, pace).await {
            tracing::warn!("{error:#}");
            kept.push(file);
        }
    }
    kept
}

/// Removes the incarnation's links to the zone's segments, but for the `listed` ones and a fetch's.
///
/// Rule: the caller's flushed image lists those, and is the only image in the folder.
pub async fn unlisted_segments(
    clock: &impl Clock,
    segments: &Segments,
    listed: &BTreeSet<u64>,
    pace: &Pace,
) {
    let remove = async {
        let (names, arrived) = (segments.files.list()?, segments.arrived_names());
        for name in names.into_iter().filter(|it| !listed.contains(it) && !arrived.contains(it)) {
            pace.step(clock, async { segments.files.remove(name) }).await?;
        }
        std::io::Result::Ok(())
    };
    if segments.files.can_write()
        && let Err(error) = remove.await
    {
        tracing::warn!("cannot remove an old segment: {error}");
    }
}

/// Deletes the images without a seal, in a folder from which no state could be loaded, and gives the
/// other files. They are checkpoints of a transfer or were never finished.
pub async fn leftovers(
    ctx: &(impl Storage + Clock),
    mut files: Vec<StoredFile>,
) -> Vec<StoredFile> {
    let is_leftover = |file: &mut StoredFile| file.partition == IMAGES && file.height == 0;
    for file in Vec::from_iter(files.extract_if(.., is_leftover)) {
        unfinished_image(ctx, file.number).await;
    }
    files
}

/// Deletes an image that has never counted as stored.
pub async fn unfinished_image(ctx: &(impl Storage + Clock), number: u64) {
    let deleted = delete_gradually(ctx, IMAGES, number, &Pace::hurried()).await;
    deleted.unwrap_or_else(|error| tracing::warn!("{error:#}"));
}

/// Removes a file that may be large, from its end. A crash leaves it as if it had been torn.
async fn delete_gradually(
    ctx: &(impl Storage + Clock),
    partition: &str,
    number: u64,
    pace: &Pace,
) -> anyhow::Result<()> {
    // A file that cannot be opened or shrunk goes whole.
    if let Ok((blob, mut size)) = records::open(ctx, partition, number).await {
        while size > FREE_BYTES {
            size -= FREE_BYTES;
            let shrink = async { blob.resize(size).await.and(blob.sync().await) };
            if pace.step(ctx, shrink).await.is_err() {
                break;
            }
        }
    }
    pace.step(ctx, unlink(ctx, partition, number)).await
}

/// Other modules use this only for the journal of blocks, which holds no version.
pub async fn unlink(storage: &impl Storage, partition: &str, number: u64) -> anyhow::Result<()> {
    let removed = storage.remove(partition, Some(&number.to_be_bytes())).await;
    removed.with_context(|| format!("cannot remove {}", records::name_of(partition, number)))
}
