//! The format of a witness's file: two slots, which are overwritten in turn.
//!
//! A write takes one flush, and one that is torn leaves the other slot whole.
//!
//! Rule: the file stays in its blocks, and is read past the page cache. A machine that is restored
//! with its memory would otherwise find just what it last wrote.

use super::Record;
use crate::files;
use anyhow::{Context, Result};
use rustix::fs::{Advice, OFlags, fadvise, fcntl_setfl};
use sha2::{Digest, Sha256};
use std::{
    fs::File,
    io::{self, ErrorKind, Read},
    os::unix::fs::FileExt,
    path::Path,
};

const FORMAT: u8 = 2;
/// Direct I/O takes whole blocks, at addresses that are multiples of their size.
const BLOCK_BYTES: usize = 4 << 10;
/// Holds a record with as many watermarks as it may have, each of the greatest length.
pub(super) const SLOT_BYTES: usize = 16 << 10;

#[repr(align(4096))]
struct Buffer([u8; 2 * SLOT_BYTES]);

/// Returns the newest whole record in the file at `path`, if it has any. If that is what the caller
/// `expects`, a `new` one is flushed in its place.
pub(super) fn exchange(
    path: &Path,
    expects: Option<&Record>,
    new: Option<&Record>,
) -> Result<Option<Record>> {
    let file = open(path, new.is_some())?;
    // A write of a warden that was killed may still be under way. Not every network share has locks.
    let _ = new.and(file.as_ref()).map(File::lock);
    let (count, found) = file.as_ref().map_or(Ok(None), |file| newest(file, path))?.unzip();
    let Some(new) = new.filter(|_| found.as_ref() == expects) else { return Ok(found) };
    let (count, mut buffer) = (count.unwrap_or(0) + 1, Buffer([0; _]));
    let mut slot = borsh::to_vec(&(FORMAT, count, borsh::to_vec(new)?))?;
    slot.extend(Sha256::digest(&slot));
    let start = (count % 2) as usize * SLOT_BYTES;
    buffer.0[start..][..slot.len()].copy_from_slice(&slot);
    match file.filter(|_| count > 1) {
        Some(file) => {
            let blocks = &buffer.0[start..][..slot.len().next_multiple_of(BLOCK_BYTES)];
            let written = file.write_all_at(blocks, start as u64).and_then(|()| file.sync_data());
            written.with_context(|| format!("cannot write {}", path.display()))?;
        }
        None => files::write(path, buffer.0)?,
    }
    Ok(found)
}

fn open(path: &Path, is_for_writing: bool) -> Result<Option<File>> {
    let file = match File::options().read(true).write(is_for_writing).open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file.with_context(|| format!("cannot open {}", path.display()))?,
    };
    if fcntl_setfl(&file, OFlags::DIRECT).is_err() {
        let _ = fadvise(&file, 0, None, Advice::DontNeed);
    }
    Ok(Some(file))
}

/// The record, and how many writes have led to it. That is 0 in a file of release 0.1.0.
fn newest(mut file: &File, path: &Path) -> Result<Option<(u64, Record)>> {
    let mut buffer = Buffer([0; _]);
    let length =
        file.read(&mut buffer.0).with_context(|| format!("cannot read {}", path.display()))?;
    let bytes = &buffer.0[..length];
    if let Some([1, record @ ..]) = without_checksum(bytes) {
        return Ok(Record::decode_short(record).map(|record| (0, record)));
    }
    let slots = bytes.chunks(SLOT_BYTES).filter_map(|slot| decode(slot).ok());
    let Some((format, count, record)) = slots.max() else { return Ok(None) };
    files::check_format(path, Some(format), FORMAT.into())?;
    Ok(borsh::from_slice(&record).ok().map(|record| (count, record)))
}

/// The format, the count of writes and the encoded record.
fn decode(slot: &[u8]) -> io::Result<(u8, u64, Vec<u8>)> {
    let mut rest = slot;
    let content = borsh::BorshDeserialize::deserialize(&mut rest)?;
    let whole = slot.get(..slot.len() - rest.len() + 32).and_then(without_checksum);
    whole.map(|_| content).ok_or(ErrorKind::InvalidData.into())
}

fn without_checksum(bytes: &[u8]) -> Option<&[u8]> {
    let (content, checksum) = bytes.split_last_chunk::<32>()?;
    (Sha256::digest(content)[..] == checksum[..]).then_some(content)
}
