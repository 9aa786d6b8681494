//! A whole trie as a stream of bytes, for a disk or an export.
//!
//! ```text
//! "septtrie"  format: u32  in format 2, the salt: 32 bytes  rows: u32
//! for each chunk:  prefix: 21 bytes  hash: 32 bytes  length: u64
//! BLAKE3 of all the above
//! the chunks, in that order
//! ```
//!
//! Numbers are little-endian. The table comes first so that chunks can be checked side by side. An
//! image can show damage but not forgery: compare the root with a seal.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::hash::read_at_most;
use super::{Hash, Prefix, Salt, Subtree, Trie};

const MAGIC: [u8; 8] = *b"septtrie";
const PLAIN_FORMAT: u32 = 1;
const SALTED_FORMAT: u32 = 2;
pub(super) const CHUNK_BYTES: usize = 256 << 10;
/// Room for more than 100 GB.
const MAX_ROWS: usize = 1 << 20;
/// How much is read ahead of the threads that decode it.
const READ_AHEAD_BYTES: u64 = 32 << 20;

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
        let table = encode_table(self.salt, rows)?;
        writer.write_all(&table)?;
        writer.write_all(blake3::hash(&table).as_bytes())?;
        let mut with_chunk = rows.iter().filter(|row| row.length_bytes > 0);
        with_chunk.try_for_each(|row| writer.write_all(&self.chunk(row.prefix)))
    }

    /// Reads an image and not a byte more, and hashes it anew on all cores.
    pub fn read_from(mut reader: impl Read) -> io::Result<Trie> {
        let (salt, rows) = read_table::<MAX_ROWS>(&mut reader)?;
        let mut trie = Trie::default().with_salt(salt);
        for wave in waves(&rows) {
            for (row, subtree) in wave.iter().zip(read_chunks(&mut reader, wave, salt)?) {
                let damaged = || invalid(format!("the image's chunk {} is damaged", row.prefix));
                trie = trie.graft(subtree.ok_or_else(damaged)?);
            }
        }
        Ok(trie)
    }
}

fn encode_table(salt: Option<Salt>, rows: &[Row]) -> io::Result<Vec<u8>> {
    match salt {
        None => borsh::to_vec(&(MAGIC, PLAIN_FORMAT, rows)),
        Some(salt) => borsh::to_vec(&(MAGIC, SALTED_FORMAT, salt, rows)),
    }
}

pub(super) fn read_table<const LIMIT: usize>(
    reader: &mut impl Read,
) -> io::Result<(Option<Salt>, Vec<Row>)> {
    let (magic, format) = <([u8; 8], u32)>::deserialize_reader(reader)?;
    if magic != MAGIC {
        return Err(invalid("this is not the image of a trie".into()));
    }
    let salt = match format {
        PLAIN_FORMAT => None,
        SALTED_FORMAT => Some(Salt::deserialize_reader(reader)?),
        _ => {
            return Err(invalid(format!(
                "the image has format {format}, and this program reads up to {SALTED_FORMAT}: use the release that wrote it"
            )));
        }
    };
    let rows = read_at_most::<LIMIT, Row>(reader)?;
    if blake3::hash(&encode_table(salt, &rows)?) != Hash::deserialize_reader(reader)? {
        return Err(invalid("the image's table of chunks is damaged".into()));
    }
    Ok((salt, rows))
}

/// Groups the rows so that no group but for its last chunk exceeds `READ_AHEAD_BYTES`.
fn waves(rows: &[Row]) -> impl Iterator<Item = &[Row]> {
    let mut bytes = 0_u64;
    rows.split_inclusive(move |row| {
        bytes = bytes.saturating_add(row.length_bytes);
        bytes >= READ_AHEAD_BYTES && std::mem::take(&mut bytes) > 0
    })
}

/// Reads on this thread while others decode. A chunk that is unsound is `None`.
fn read_chunks(
    reader: &mut impl Read,
    rows: &[Row],
    salt: Option<Salt>,
) -> io::Result<Vec<Option<Subtree>>> {
    let mut subtrees = vec![None; rows.len()];
    rayon::in_place_scope(|scope| {
        for (row, subtree) in rows.iter().zip(&mut subtrees) {
            let chunk = read_chunk(reader, row)?;
            scope.spawn(move |_| {
                let decoded = Subtree::decode(row.prefix, &chunk, salt).ok();
                *subtree = decoded.filter(|subtree| subtree.hash() == row.hash);
            });
        }
        io::Result::Ok(())
    })?;
    Ok(subtrees)
}

pub(super) fn read_chunk(reader: &mut impl Read, row: &Row) -> io::Result<Vec<u8>> {
    // The length may be a lie, so memory is taken only as the bytes arrive.
    let mut chunk = Vec::with_capacity(row.length_bytes.min(CHUNK_BYTES as u64) as usize);
    if reader.take(row.length_bytes).read_to_end(&mut chunk)? as u64 != row.length_bytes {
        let message = format!("the image ends inside its chunk {}", row.prefix);
        return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message));
    }
    Ok(chunk)
}

fn invalid(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}
