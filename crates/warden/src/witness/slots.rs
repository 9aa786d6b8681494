//! How a witness's record is stored: in one file, with two slots that are overwritten in turn. So a
//! vote costs one flush, and a torn write leaves the record before it.
//!
//! Rule: the slots stay in their blocks, and are read past the page cache. A machine that is restored
//! with its memory would otherwise find just what it last wrote.
//!
//! Rule: if any part is damaged, the rest confirms no disk, since that part may have been the newest.

use super::{Record, old_files};
use crate::{
    fault_points::{self, Step},
    files,
};
use anyhow::{Context, Result};
use rustix::fs::{Advice, OFlags, fadvise, fcntl_setfl};
use sha2::{Digest, Sha256};
use std::{
    fs::{self, File},
    io::{self, ErrorKind, Read},
    os::unix::fs::FileExt,
    path::Path,
};

const SLOT_FORMAT: u8 = 2;
/// Direct I/O takes whole blocks, at addresses that are multiples of their size.
const BLOCK_BYTES: usize = 4 << 10;
/// Holds a record with as many watermarks as it may have, each of the greatest length.
pub(super) const SLOT_BYTES: usize = 16 << 10;

#[repr(align(4096))]
struct Buffer([u8; 2 * SLOT_BYTES]);

/// A file, as it was read.
struct Stored {
    file: File,
    /// Its newest whole record.
    record: Option<Record>,
    /// How many writes of slots have led to that, if it is in a slot.
    count: Option<u64>,
    is_whole: bool,
}

/// Returns the record of the witness at `path`, if it has any. If that is what the caller `expects`, a
/// `new` one is flushed in its place, once `announce` has succeeded.
pub(super) fn exchange(
    path: &Path,
    expects: Option<&Record>,
    new: Option<&Record>,
    announce: impl FnOnce() -> io::Result<()>,
) -> Result<Option<Record>> {
    let (own, second_path) = (open(path, new.is_some())?, old_files::second_file(path));
    // A write of a warden that was killed may still be under way. Not every network share has locks.
    let _ = new.and(own.as_ref()).map(File::lock);
    let own = own.map(|file| read(file, path)).transpose()?;
    let second = open(&second_path, false)?.map(|file| read(file, &second_path)).transpose()?;

    let both = || own.iter().chain(&second);
    let merged = both().filter_map(|it| it.record.clone()).reduce(old_files::merge);
    let is_whole = own.is_some() && both().all(|it| it.is_whole);
    let found = if is_whole { merged } else { merged.map(Record::without_confirmations) };
    if let Some(new) = new.filter(|_| found.as_ref() == expects) {
        announce()?;
        write(path, own.as_ref(), new)?;
        if second.is_some() {
            let failed = || format!("cannot remove {}", second_path.display());
            fs::remove_file(&second_path).with_context(failed)?;
        }
    }
    Ok(found)
}

/// A file without a whole slot is replaced in one step, so no crash leaves it without a record.
fn write(path: &Path, old: Option<&Stored>, record: &Record) -> Result<()> {
    let old = old.and_then(|old| Some((&old.file, old.count?)));
    let (count, mut buffer) = (old.map_or(0, |it| it.1) + 1, Buffer([0; _]));
    let slot = with_checksum(borsh::to_vec(&(SLOT_FORMAT, count, borsh::to_vec(record)?))?);
    buffer.0.chunks_mut(SLOT_BYTES).for_each(|it| it[..slot.len()].copy_from_slice(&slot));
    let Some((file, _)) = old else { return files::write(path, buffer.0) };
    let blocks = &buffer.0[..slot.len().next_multiple_of(BLOCK_BYTES)];
    fault_points::before(Step::Write, path)
        .and_then(|()| file.write_all_at(blocks, count % 2 * SLOT_BYTES as u64))
        .and_then(|()| fault_points::before(Step::Flush, path))
        .and_then(|()| file.sync_data())
        .with_context(|| format!("cannot write {}", path.display()))
}

fn open(path: &Path, is_for_writing: bool) -> Result<Option<File>> {
    let file = match File::options().read(true).write(is_for_writing).open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file.with_context(|| format!("cannot open {}", path.display()))?,
    };
    // Where this fails and it matters, the volume counts as unfit.
    if fcntl_setfl(&file, OFlags::DIRECT).is_err() {
        let _ = fadvise(&file, 0, None, Advice::DontNeed);
    }
    Ok(Some(file))
}

fn read(mut file: File, path: &Path) -> Result<Stored> {
    let mut buffer = Buffer([0; _]);
    let length = fault_points::before(Step::Read, path)
        .and_then(|()| file.read(&mut buffer.0))
        .with_context(|| format!("cannot read {}", path.display()))?;
    let bytes = &buffer.0[..length];
    if let Some(record) = without_checksum(bytes).and_then(old_files::decode_short) {
        return Ok(Stored { file, record: Some(record), count: None, is_whole: true });
    }
    let slots = Vec::from_iter(bytes.chunks(SLOT_BYTES).filter_map(|slot| decode(slot).ok()));
    let mut newest = None;
    if let Some((format, count, record)) = slots.iter().max() {
        files::check_format(path, Some(format), SLOT_FORMAT.into())?;
        newest = borsh::from_slice(record).ok().map(|record| (*count, record));
    }
    let (count, record) = newest.unzip();
    Ok(Stored { file, record, count, is_whole: count.is_some() && slots.len() == 2 })
}

/// The format, the count of writes and the encoded record.
fn decode(slot: &[u8]) -> io::Result<(u8, u64, Vec<u8>)> {
    let mut rest = slot;
    let content = borsh::BorshDeserialize::deserialize(&mut rest)?;
    let whole = slot.get(..slot.len() - rest.len() + 32).and_then(without_checksum);
    whole.map(|_| content).ok_or(ErrorKind::InvalidData.into())
}

fn with_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(Sha256::digest(&bytes));
    bytes
}

fn without_checksum(bytes: &[u8]) -> Option<&[u8]> {
    let (content, checksum) = bytes.split_last_chunk::<32>()?;
    (Sha256::digest(content)[..] == checksum[..]).then_some(content)
}
