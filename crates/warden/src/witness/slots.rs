//! How a witness's record is stored: in two files, which are both flushed before a vote leaves.
//!
//! The *main file* has the format of release 0.1.0, since a restored snapshot may bring that program
//! back. It lacks the place of the last vote. The *slots file* has the whole record, in two slots
//! that are overwritten in turn. It is written second, and release 0.1.0 leaves it behind.
//!
//! Rule: the slots stay in their blocks, and are read past the page cache. A machine that is restored
//! with its memory would otherwise find just what it last wrote.
//!
//! Rule: if any part is damaged, the rest confirms no disk, since that part may have been the newest.

use super::Record;
use crate::files;
use anyhow::{Context, Result};
use rustix::fs::{Advice, OFlags, fadvise, fcntl_setfl};
use sha2::{Digest, Sha256};
use std::{
    fs::{self, File},
    io::{self, ErrorKind, Read},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

const MAIN_FORMAT: u8 = 1;
const SLOT_FORMAT: u8 = 2;
/// Direct I/O takes whole blocks, at addresses that are multiples of their size.
const BLOCK_BYTES: usize = 4 << 10;
/// Holds a record with as many watermarks as it may have, each of the greatest length.
pub(super) const SLOT_BYTES: usize = 16 << 10;

#[repr(align(4096))]
struct Buffer([u8; 2 * SLOT_BYTES]);

/// One of the two files, as it was read.
struct Stored {
    file: File,
    bytes: Vec<u8>,
    /// Its newest whole record, and how many writes of slots have led to that.
    newest: Option<(u64, Record)>,
    is_whole: bool,
}

/// The slots file that belongs to the main file at `path`.
pub(super) fn beside(path: &Path) -> PathBuf {
    path.with_added_extension("slots")
}

/// Returns the record of the witness whose main file is at `path`, if it has any. If that is what the
/// caller `expects`, a `new` one is flushed in its place.
pub(super) fn exchange(
    path: &Path,
    expects: Option<&Record>,
    new: Option<&Record>,
) -> Result<Option<Record>> {
    let (main, slots_path) = (open(path, new.is_some())?, beside(path));
    // A write of a warden that was killed may still be under way. Not every network share has locks.
    let _ = new.and(main.as_ref()).map(File::lock);
    let main = main.map(|file| read(file, path)).transpose()?;
    // Operators delete the main file to go on from a restored disk.
    let slots = if main.is_some() { open(&slots_path, new.is_some())? } else { None };
    let slots = slots.map(|file| read(file, &slots_path)).transpose()?;

    let both = || main.iter().chain(&slots);
    let merged = both().filter_map(|it| Some(it.newest.clone()?.1)).reduce(Record::completed_by);
    let is_whole = both().all(|it| it.is_whole);
    let found = if is_whole { merged } else { merged.map(Record::without_confirmations) };
    if let Some(new) = new.filter(|_| found.as_ref() == expects) {
        if main.is_none() {
            let _replaced_below = fs::remove_file(&slots_path);
        }
        write_main(path, main.as_ref(), new)?;
        write_slot(&slots_path, slots.as_ref(), new)?;
    }
    Ok(found)
}

/// For a warden that finds the files. The main file is written first, so slots that are ahead of a
/// whole one have outlived its deletion, after which release 0.1.0 has run.
pub(super) fn remove_if_left_over(path: &Path) -> Result<()> {
    let record_in = |path: &Path| -> Result<_> {
        let stored = open(path, false)?.map(|file| read(file, path)).transpose()?;
        Ok(stored.and_then(|it| Record::decode_short(&it.newest?.1.encode_short())))
    };
    if let Some((mut main, slots)) = record_in(path)?.zip(record_in(&beside(path))?)
        && main.catch_up_with(slots)
    {
        fs::remove_file(beside(path))?;
    }
    Ok(())
}

fn write_main(path: &Path, old: Option<&Stored>, record: &Record) -> Result<()> {
    let bytes = with_checksum([vec![MAIN_FORMAT], record.encode_short()].concat());
    match old.filter(|old| old.bytes.len() == bytes.len()) {
        Some(old) if old.bytes == bytes => Ok(()),
        Some(old) => {
            // It is no whole block, as direct I/O would need.
            fcntl_setfl(&old.file, OFlags::empty())?;
            overwrite(&old.file, path, &bytes, 0)
        }
        None => files::write(path, bytes),
    }
}

fn write_slot(path: &Path, old: Option<&Stored>, record: &Record) -> Result<()> {
    let old = old.and_then(|old| Some((&old.file, old.newest.as_ref()?.0)));
    let (count, mut buffer) = (old.map_or(0, |it| it.1) + 1, Buffer([0; _]));
    let slot = with_checksum(borsh::to_vec(&(SLOT_FORMAT, count, borsh::to_vec(record)?))?);
    buffer.0.chunks_mut(SLOT_BYTES).for_each(|it| it[..slot.len()].copy_from_slice(&slot));
    let Some((file, _)) = old else { return files::write(path, buffer.0) };
    let blocks = &buffer.0[..slot.len().next_multiple_of(BLOCK_BYTES)];
    overwrite(file, path, blocks, count % 2 * SLOT_BYTES as u64)
}

fn overwrite(file: &File, path: &Path, bytes: &[u8], start: u64) -> Result<()> {
    let written = file.write_all_at(bytes, start).and_then(|()| file.sync_data());
    written.with_context(|| format!("cannot write {}", path.display()))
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

fn read(mut file: File, path: &Path) -> Result<Stored> {
    let mut buffer = Buffer([0; _]);
    let length =
        file.read(&mut buffer.0).with_context(|| format!("cannot read {}", path.display()))?;
    let bytes = buffer.0[..length].to_vec();
    if let Some([MAIN_FORMAT, record @ ..]) = without_checksum(&bytes) {
        let newest = Record::decode_short(record).map(|record| (0, record));
        return Ok(Stored { file, bytes, is_whole: newest.is_some(), newest });
    }
    let slots = Vec::from_iter(bytes.chunks(SLOT_BYTES).filter_map(|slot| decode(slot).ok()));
    let mut newest = None;
    if let Some((format, count, record)) = slots.iter().max() {
        files::check_format(path, Some(format), SLOT_FORMAT.into())?;
        newest = borsh::from_slice(record).ok().map(|record| (*count, record));
    }
    Ok(Stored { file, bytes, is_whole: newest.is_some() && slots.len() == 2, newest })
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
