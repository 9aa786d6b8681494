//! A whole trie as a stream of bytes, for a disk or an export.
//!
//! ```text
//! "septtrie"  format: u32  from format 2 on, the salt: 32 bytes  rows: u32
//! for each chunk:  prefix: 21 bytes  hash: 32 bytes  length: u64
//! BLAKE3 of all the above
//! the chunks, in that order. In format 3 each is packed, and follows the length that it then has: u32
//! ```
//!
//! Numbers are little-endian. The table comes first so that chunks can be checked side by side. An
//! image can show damage but not forgery: compare the root with a seal.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rayon::prelude::*;

use super::hash::read_at_most;
use super::{Hash, Prefix, Salt, Subtree, Trie};

const MAGIC: [u8; 8] = *b"septtrie";
const PLAIN_FORMAT: u32 = 1;
/// Commit 82180db4 wrote it, as in the files of a rescue. It is only read.
const SALTED_FORMAT: u32 = 2;
const PACKED_FORMAT: u32 = 3;
pub(super) const CHUNK_BYTES: usize = 256 << 10;
/// Room for more than 100 GB.
const MAX_ROWS: usize = 1 << 20;
/// How much is read ahead of the threads that decode it.
const READ_AHEAD_BYTES: usize = 32 << 20;
/// A chunk exceeds the usual size only if it has one entry. None comes near this, in the zone or the books.
const MAX_CHUNK_BYTES: u64 = 16 << 20;

/// Gives the same bytes, which may now lie in a mapped file.
pub type Keep = Box<dyn FnMut(Vec<u8>) -> io::Result<Bytes> + Send>;

/// Why the chunks of an image were not read to their end.
pub(super) enum Flaw {
    Read(io::Error),
    Unsound(Prefix),
    Keep(io::Error),
}

/// How the chunks of an image are hashed and encoded.
#[derive(Clone, Copy)]
pub(super) struct Form {
    pub salt: Option<Salt>,
    is_packed: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Row {
    pub prefix: Prefix,
    pub hash: Hash,
    pub length_bytes: u64,
}

impl Trie {
    /// Writes an image, in large pieces: `writer` needs no buffer.
    pub fn write_to(&self, writer: impl Write) -> io::Result<()> {
        self.write_rows(&Vec::from_iter(self.rows(Prefix::ALL)), writer)
    }

    /// The chunks of all that is `within` a prefix.
    pub(super) fn rows(&self, within: Prefix) -> impl Iterator<Item = Row> {
        let parts = self.cut(within, CHUNK_BYTES, MAX_ROWS).into_iter();
        parts
            .map(|(prefix, span)| (prefix, self.hash(span), span.size().bytes as u64))
            .map(|(prefix, hash, length_bytes)| Row { prefix, hash, length_bytes })
            .filter(|row| row.length_bytes > 0)
    }

    pub(super) fn write_rows(&self, rows: &[Row], mut writer: impl Write) -> io::Result<()> {
        let table = encode_table(Form { salt: self.salt, is_packed: self.salt.is_some() }, rows)?;
        writer.write_all(&table)?;
        writer.write_all(blake3::hash(&table).as_bytes())?;
        let mut with_chunk = rows.iter().filter(|row| row.length_bytes > 0);
        with_chunk.try_for_each(|row| {
            let part = self.part(row.prefix);
            let length = self.salt.map(|_| (part.len() as u32).to_le_bytes());
            writer.write_all(&[length.as_slice().as_flattened(), &part].concat())
        })
    }

    /// Reads an image and not a byte more, and hashes it anew on all cores.
    pub fn read_from(mut reader: impl Read) -> io::Result<Trie> {
        let (form, rows) = read_table::<MAX_ROWS>(&mut reader)?;
        let mut trie = Trie::default().with_salt(form.salt);
        match read_chunks(&mut reader, &rows, form, None, |part, _| trie = trie.graft(part)) {
            Ok(()) => Ok(trie),
            Err(Flaw::Read(error) | Flaw::Keep(error)) => Err(error),
            Err(Flaw::Unsound(at)) => Err(invalid(format!("the image's chunk {at} is damaged"))),
        }
    }
}

fn encode_table(form: Form, rows: &[Row]) -> io::Result<Vec<u8>> {
    match form.salt {
        None => borsh::to_vec(&(MAGIC, PLAIN_FORMAT, rows)),
        Some(salt) if form.is_packed => borsh::to_vec(&(MAGIC, PACKED_FORMAT, salt, rows)),
        Some(salt) => borsh::to_vec(&(MAGIC, SALTED_FORMAT, salt, rows)),
    }
}

pub(super) fn read_table<const LIMIT: usize>(
    reader: &mut impl Read,
) -> io::Result<(Form, Vec<Row>)> {
    let (magic, format) = <([u8; 8], u32)>::deserialize_reader(reader)?;
    if magic != MAGIC {
        return Err(invalid("this is not the image of a trie".into()));
    }
    let salt = match format {
        PLAIN_FORMAT => None,
        SALTED_FORMAT | PACKED_FORMAT => Some(Salt::deserialize_reader(reader)?),
        _ => {
            return Err(invalid(format!(
                "the image has format {format}, and this program reads up to {PACKED_FORMAT}: use the release that wrote it"
            )));
        }
    };
    let form = Form { salt, is_packed: format == PACKED_FORMAT };
    let rows = read_at_most::<LIMIT, Row>(reader)?;
    if blake3::hash(&encode_table(form, &rows)?) != Hash::deserialize_reader(reader)? {
        return Err(invalid("the image's table of chunks is damaged".into()));
    }
    Ok((form, rows))
}

/// Checks the chunks of `rows` on all cores, and gives the sound ones to `take` in order, each with its
/// length. Packed ones then lie where `keep` has put them, or else on the heap.
///
/// Rule: it reads no further ahead than it has found sound, so a false image costs little memory.
pub(super) fn read_chunks(
    reader: &mut impl Read,
    rows: &[Row],
    Form { salt, is_packed }: Form,
    keep: Option<&mut Keep>,
    mut take: impl FnMut(Subtree, usize),
) -> Result<(), Flaw> {
    let mut rows = rows.iter().filter(|row| row.length_bytes > 0).peekable();
    let (mut keep, mut sound_bytes) = (keep.filter(|_| is_packed), 0);
    while rows.peek().is_some() {
        let (mut wave, mut places, mut outcome) = (Vec::new(), Vec::new(), Ok(()));
        while outcome.is_ok()
            && wave.len() <= sound_bytes.min(READ_AHEAD_BYTES)
            && let Some(row) = rows.next()
        {
            let start = wave.len();
            outcome = read_chunk(reader, row, is_packed, &mut wave);
            places.extend(outcome.is_ok().then_some((row, start..wave.len())));
        }
        let is_kept = keep.is_some();
        let wave = match &mut keep {
            Some(keep) => keep(wave).map_err(Flaw::Keep)?,
            None => wave.into(),
        };
        let check = |(row, place): &(&Row, std::ops::Range<usize>)| {
            let (wanted, bytes) = ((row.prefix, row.hash), wave.slice(place.clone()));
            if !is_packed {
                return Subtree::receive_chunk(wanted, &bytes, salt, CHUNK_BYTES);
            }
            // On the heap, one chunk that is still in use must not hold all of its wave.
            let bytes = if is_kept { bytes } else { Bytes::copy_from_slice(&bytes) };
            Subtree::receive(wanted, bytes, salt, CHUNK_BYTES)
        };
        let parts: Vec<_> = places.par_iter().map(check).collect();
        for ((row, place), part) in places.iter().zip(parts) {
            take(part.ok_or(Flaw::Unsound(row.prefix))?, place.len());
            sound_bytes += place.len();
        }
        outcome?;
    }
    Ok(())
}

fn read_chunk(
    reader: &mut impl Read,
    row: &Row,
    is_packed: bool,
    out: &mut Vec<u8>,
) -> Result<(), Flaw> {
    let length = match is_packed {
        true => u32::deserialize_reader(reader).map_err(Flaw::Read)?.into(),
        false => row.length_bytes,
    };
    if length > MAX_CHUNK_BYTES {
        return Err(Flaw::Unsound(row.prefix));
    }
    // The length may be a lie, so memory is taken only as the bytes arrive.
    if reader.take(length).read_to_end(out).map_err(Flaw::Read)? as u64 != length {
        let message = format!("the image ends inside its chunk {}", row.prefix);
        return Err(Flaw::Read(io::Error::new(io::ErrorKind::UnexpectedEof, message)));
    }
    Ok(())
}

fn invalid(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}
