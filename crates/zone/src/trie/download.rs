//! Taking an [image](super::image) from sources that may lie or break off, while the trie changes.
//!
//! The receiver checks an image's table against a root that it trusts, and then each chunk against
//! the table. It keeps what has passed. To the next source it sends a [`Summary`] of that, and gets an
//! image of that source's version without the parts that it has.

use std::io::{self, Read, Write};

use super::image::{self, Flaw, Keep, Row};
use super::span::Span;
use super::{EMPTY_HASH, Hash, Prefix, Subtree, Trie, hash};

/// Too short a hash could only make an honest source leave out a part that is needed.
const DIGEST_BYTES: usize = 8;
/// A summary has at most two million parts, in 16 MB.
const MAX_DEPTH: usize = 21;
/// A row for each part of a summary, and room for those that are cut further.
const MAX_ROWS: usize = 3 << (MAX_DEPTH - 1);
/// Rows that share a long prefix have an empty one for each of its bits. Hashed keys leave hardly any, and
/// someone who searches for large entries with like keys gets fewer than this.
const GAPS_PER_ROW: usize = 12;
/// For the books, whose keys are no hashes.
const SPARE_GAPS: usize = 1 << 20;

/// The start of the hash of each prefix of one length, in their order.
pub struct Summary(Vec<u8>);

impl Summary {
    /// The size of the longest.
    pub const MAX_BYTES: usize = DIGEST_BYTES << MAX_DEPTH;

    /// None unless there is one digest for each prefix of some length.
    pub fn from_bytes(bytes: Vec<u8>) -> Option<Self> {
        let is_in_range = (DIGEST_BYTES..=Self::MAX_BYTES).contains(&bytes.len());
        (is_in_range && bytes.len().is_power_of_two()).then_some(Self(bytes))
    }

    /// See [`Self::from_bytes`].
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl Trie {
    fn summarize(&self, span: Span, depth: usize, digests: &mut Vec<u8>) {
        match depth {
            0 => digests.extend(&self.hash(span)[..DIGEST_BYTES]),
            _ => span.halves().into_iter().for_each(|it| self.summarize(it, depth - 1, digests)),
        }
    }

    /// Writes an image in which the parts that the receiver `has` are rows without a chunk.
    pub fn write_rest_to(&self, has: &Summary, writer: impl Write) -> io::Result<()> {
        let mut own = Vec::with_capacity(has.0.len());
        self.summarize(
            self.span(Prefix::ALL),
            (has.0.len() / DIGEST_BYTES).ilog2() as usize,
            &mut own,
        );
        let mut rows = Vec::new();
        self.list_rest(Prefix::ALL, [&own, &has.0], &mut rows);
        self.write_rows(&rows, writer)
    }

    /// `own` and `theirs` are the digests within `prefix`.
    fn list_rest(&self, prefix: Prefix, [own, theirs]: [&[u8]; 2], rows: &mut Vec<Row>) {
        let span = self.span(prefix);
        let mut pairs = own.chunks(DIGEST_BYTES).zip(theirs.chunks(DIGEST_BYTES));
        if own == theirs {
            rows.push(Row { prefix, hash: self.hash(span), length_bytes: 0 });
        } else if !span.has_several() || pairs.all(|(own, theirs)| own != theirs) {
            rows.extend(self.rows(prefix));
        } else {
            let [left, right] = prefix.halves().expect("a summary is far less deep than a key");
            let middle = own.len() / 2;
            self.list_rest(left, [&own[..middle], &theirs[..middle]], rows);
            self.list_rest(right, [&own[middle..], &theirs[middle..]], rows);
        }
    }
}

/// Why an image was not taken to its end.
#[derive(Debug, thiserror::Error)]
pub enum DownloadError {
    /// It broke off, or is no image.
    #[error(transparent)]
    Read(#[from] io::Error),
    /// The source has lied.
    #[error("its zone does not match its seal")]
    Mismatch,
    /// The source is not to blame.
    #[error(transparent)]
    Keep(io::Error),
}

/// What has been received so far. Each part is of some genuine version.
#[derive(Default)]
pub struct Download {
    held: Trie,
    /// How many parts the summary is to have, as a power of two.
    depth: usize,
    received_bytes: u64,
    progress: Option<Box<dyn FnMut(f64) + Send>>,
    keep: Option<Keep>,
}

impl Download {
    /// One that tells `progress`, at each sound chunk, which fraction of all keys lies before it.
    pub fn with_progress(progress: impl FnMut(f64) + Send + 'static) -> Self {
        Self { progress: Some(Box::new(progress)), ..Self::default() }
    }

    /// One that lets `keep` take a large zone off the heap, but for about 11 bytes a name.
    #[must_use]
    pub fn keeping(self, keep: Keep) -> Self {
        Self { keep: Some(keep), ..self }
    }

    /// The size of all chunks that have been found sound.
    pub fn received_bytes(&self) -> u64 {
        self.received_bytes
    }

    /// What to tell the next source in at most `max_bytes`, if there is anything to tell.
    pub fn summary(&self, max_bytes: usize) -> Option<Summary> {
        let depth = self.depth.min((max_bytes / DIGEST_BYTES).checked_ilog2()? as usize);
        let mut digests = Vec::new();
        self.held.summarize(self.held.span(Prefix::ALL), depth, &mut digests);
        (!self.held.is_empty()).then_some(Summary(digests))
    }

    /// Reads an image and not a byte more. No chunk is read unless its root `is_trusted`.
    pub fn read_from(
        &mut self,
        mut reader: impl Read,
        is_trusted: impl FnOnce(&Hash) -> bool,
    ) -> Result<Trie, DownloadError> {
        let (form, rows) = image::read_table::<MAX_ROWS>(&mut reader)?;
        let mut rest = rows.as_slice();
        let root = add_up(Prefix::ALL, &mut rest, &mut within_budget(&rows));
        let root = root.filter(|_| rest.is_empty());
        if !root.as_ref().is_some_and(is_trusted) {
            return Err(DownloadError::Mismatch);
        }
        add_up(Prefix::ALL, &mut rows.as_slice(), &mut |empty| {
            self.held = self.held.graft(Trie::default().subtree(empty));
            Some(())
        });
        let mut keep = self.keep.take();
        let outcome = image::read_chunks(&mut reader, &rows, form, keep.as_mut(), |part, bytes| {
            // Only a sound chunk shows that the salt is genuine.
            self.held = self.held.with_salt(form.salt);
            self.hold(part);
            self.received_bytes += bytes as u64;
        });
        self.keep = keep;
        outcome.map_err(|flaw| match flaw {
            Flaw::Read(error) => DownloadError::Read(error),
            Flaw::Unsound(_) => DownloadError::Mismatch,
            Flaw::Keep(error) => DownloadError::Keep(error),
        })?;
        (Some(self.held.root()) == root).then(|| self.held.clone()).ok_or(DownloadError::Mismatch)
    }

    /// Keys are hashes, so a part tells how many there are in all. The summary gets one digest for
    /// every two to four, and so a change costs the next source about as many entries.
    fn hold(&mut self, part: Subtree) {
        let prefix = part.prefix();
        if let Some(progress) = &mut self.progress {
            progress(f64::from(prefix.first()[0]) / 256.0);
        }
        self.held = self.held.graft(part);
        let entries = self.held.span(prefix).size().entries;
        if entries > 1 {
            self.depth = MAX_DEPTH.min(prefix.bits() + entries.ilog2() as usize - 1);
        }
    }
}

/// Counts the empty prefixes between `rows`, each of which costs a hash, and fails at one too many.
fn within_budget(rows: &[Row]) -> impl FnMut(Prefix) -> Option<()> + use<> {
    let mut left = SPARE_GAPS + GAPS_PER_ROW * rows.len();
    move |_| left.checked_sub(1).map(|less| left = less)
}

/// The hash of `prefix` by the rows within it, which it takes off the front of `rows`. Whatever no
/// row covers is empty, and is given to `note_empty`, which may end the work.
fn add_up(
    prefix: Prefix,
    rows: &mut &[Row],
    note_empty: &mut impl FnMut(Prefix) -> Option<()>,
) -> Option<Hash> {
    match rows.first().filter(|row| prefix.contains(&row.prefix.first())) {
        None => note_empty(prefix).map(|()| EMPTY_HASH),
        Some(row) if row.prefix == prefix => rows.split_off_first().map(|row| row.hash),
        Some(_) => {
            let [left, right] = prefix.halves()?;
            let left = add_up(left, rows, note_empty)?;
            Some(hash::inner(&left, &add_up(right, rows, note_empty)?))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{image::CHUNK_BYTES, *};

    /// Such as a provider's leaf, or a digest in the books.
    #[test]
    fn an_entry_may_be_larger_than_a_chunk_and_several_may_not() {
        let sizes = [10, 4 * CHUNK_BYTES, 10];
        let trie = Trie::from_sorted((0..).zip(sizes).map(|(key, it)| ([key; 20], vec![7; it])));
        let taken = |rows: &[Row]| {
            let mut image = Vec::new();
            trie.write_rows(rows, &mut image).unwrap();
            Download::default().read_from(&image[..], |_| true).ok().map(|it| it.root())
        };
        assert_eq!(taken(&Vec::from_iter(trie.rows(Prefix::ALL))), Some(trie.root()));
        let length_bytes = trie.chunk_bytes(Prefix::ALL) as u64;
        assert_eq!(taken(&[Row { prefix: Prefix::ALL, hash: trie.root(), length_bytes }]), None);
    }

    /// Bug H6. A row with a whole key as its prefix takes a hash for each bit. An honest table is nearly full.
    #[test]
    fn a_false_table_costs_a_few_hashes_for_each_row() {
        let rows = Vec::from_iter((0..1u32 << 18).map(|number| {
            let mut key = [0; 20];
            key[..4].copy_from_slice(&(number << 14).to_be_bytes());
            Row { prefix: Prefix::new(&key, crate::trie::KEY_BITS), hash: [1; 32], length_bytes: 1 }
        }));
        let (mut hashes, mut budget) = (0, within_budget(&rows));
        add_up(Prefix::ALL, &mut rows.as_slice(), &mut |it| budget(it).map(|()| hashes += 1));
        assert!(hashes <= 16 * rows.len(), "a false table is costly: {hashes} hashes");
    }

    #[test]
    fn large_entries_whose_keys_differ_only_in_the_last_bit_are_taken() {
        let key = |pair, last| std::array::from_fn(|at| if at < 19 { pair } else { last });
        let keys = (0..8).flat_map(|pair| [key(pair, 0), key(pair, 1)]);
        let trie = Trie::from_sorted(keys.map(|key| (key, vec![7; CHUNK_BYTES])));
        let mut image = Vec::new();
        trie.write_rows(&Vec::from_iter(trie.rows(Prefix::ALL)), &mut image).unwrap();
        let taken = Download::default().read_from(&image[..], |root| *root == trie.root());
        assert_eq!(taken.unwrap().root(), trie.root());
    }
}
