//! The first half of an external distribution sort: bytes go into one of many parts, and each part is
//! later read by itself.
//!
//! The parts fill together in memory. When they have a *run*'s size, they are compressed and handed to
//! the caller's [`Scratch`]. So a small zone never leaves the heap.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::{io, mem};

use bytes::Bytes;
use rayon::prelude::*;

use crate::names::labels;

/// With so many bits, a part of a zone of 160 million delegations has about 20 MB.
pub(super) const PART_BITS: usize = 10;
/// So many parts for each core are read between two reports of progress, and no more at once.
const WAVE_PARTS: usize = 4;

/// Where an import keeps what would not fit on the heap, and to whom it reports.
pub trait Scratch: Sync {
    /// The same bytes, which may now lie in a mapped file.
    fn keep(&self, bytes: Vec<u8>) -> io::Result<Bytes>;

    /// Says what is going on, and which fraction of it is done.
    fn show(&self, _what: &str, _done: Option<f64>) {}

    /// How much text one thread parses at a time. A run has 32 times as much.
    fn piece_bytes(&self) -> usize {
        4 << 20
    }
}

/// Keeps everything on the heap.
pub struct InMemory;

impl Scratch for InMemory {
    fn keep(&self, bytes: Vec<u8>) -> io::Result<Bytes> {
        Ok(bytes.into())
    }
}

/// The part of a name, from its labels below the apex in wire form. It is that of all names below it too.
pub fn part_of(below_apex: &[u8]) -> u16 {
    (crc32fast::hash(labels(below_apex).last().unwrap_or_default()) >> (32 - PART_BITS)) as u16
}

/// What one thread has for some parts.
pub type Batch = BTreeMap<u16, Vec<u8>>;

/// See the module.
pub struct Spill<'a> {
    scratch: &'a dyn Scratch,
    parts: Mutex<Parts>,
}

#[derive(Default)]
struct Parts {
    /// Each part's compressed pieces of all runs, and what has come since.
    all: BTreeMap<u16, (Vec<Bytes>, Vec<u8>)>,
    open_bytes: usize,
}

impl<'a> Spill<'a> {
    /// An empty one.
    pub fn new(scratch: &'a dyn Scratch) -> Self {
        Self { scratch, parts: Mutex::default() }
    }

    /// Appends to the parts. The batches of one thread stay in their order.
    pub fn add(&self, batch: Batch) -> io::Result<()> {
        let mut parts = self.lock();
        for (part, bytes) in batch {
            parts.open_bytes += bytes.len();
            parts.all.entry(part).or_default().1.extend_from_slice(&bytes);
        }
        if parts.open_bytes < 32 * self.scratch.piece_bytes() {
            return Ok(());
        }
        parts.open_bytes = 0;
        let open = parts.all.iter_mut().filter(|(_, (_, open))| !open.is_empty());
        let (numbers, open): (Vec<u16>, Vec<_>) =
            open.map(|(part, (_, open))| (*part, mem::take(open))).unzip();
        drop(parts);
        let pieces = open.into_par_iter().map(|it| lz4_flex::compress_prepend_size(&it));
        let pieces: Vec<_> = pieces.collect();
        let (mut run, mut parts) = (self.scratch.keep(pieces.concat())?, self.lock());
        for (part, piece) in numbers.into_iter().zip(pieces) {
            parts.all.entry(part).or_default().0.push(run.split_to(piece.len()));
        }
        Ok(())
    }

    /// Those that have any bytes, in order.
    pub fn parts(&self) -> Vec<u16> {
        self.lock().all.keys().copied().collect()
    }

    /// Takes out all bytes of a part. A run is freed with the last of its parts.
    pub fn take(&self, part: u16) -> io::Result<Vec<u8>> {
        let (pieces, open) = self.lock().all.remove(&part).unwrap_or_default();
        let pieces = pieces.iter().map(|it| lz4_flex::decompress_size_prepended(it));
        let mut pieces = pieces.collect::<Result<Vec<_>, _>>().map_err(io::Error::other)?;
        pieces.push(open);
        Ok(pieces.concat())
    }

    /// Has `work` go through `items` on all cores, a few at a time, and shows that as `what`.
    pub fn in_waves<I: Sync, T: Send>(
        &self,
        what: &str,
        items: &[I],
        work: impl Fn(&I) -> io::Result<T> + Sync,
    ) -> io::Result<Vec<T>> {
        let mut results = Vec::with_capacity(items.len());
        for wave in items.chunks(WAVE_PARTS * rayon::current_num_threads()) {
            self.scratch.show(what, Some(results.len() as f64 / items.len() as f64));
            results.extend(wave.par_iter().map(&work).collect::<io::Result<Vec<_>>>()?);
        }
        Ok(results)
    }

    fn lock(&self) -> MutexGuard<'_, Parts> {
        self.parts.lock().expect("no thread panics with it")
    }
}
