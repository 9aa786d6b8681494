//! The layout of a salted zone's [segment](super::segment), in which a delegation takes about 110 bytes.
//!
//! ```text
//! segment = count:u32 shapes_bytes:u32 servers_bytes:u32 row* shapes servers record*
//! row     = the first 4 bytes of the key, and where the record ends, from the first record: u32
//! shapes  = (length:varint bytes)*             in increasing order, each used by some record
//! servers = the same
//! record  = (1 + offset in shapes):varint (offset in servers):varint own     a leaf in pieces
//!         | 0x00 key value                                                    any other entry
//! ```
//!
//! Numbers are little-endian. A leaf is in [pieces](crate::leaf::pack) just if it can be split, has its
//! name's hash as its key, and links to the next record. Nothing refers to another segment.

use std::borrow::Cow;
use std::collections::HashMap;
use std::ops::Range;

use bytes::{BufMut, Bytes};

use super::Key;
use super::bucket::{Entry, as_numbers};
use crate::leaf::pack::{MAX_PACKED_BYTES, Pieces, put_varint, varint};

const HEAD_BYTES: usize = 12;
const CHECKED: &str = "each record was checked when the segment was decoded";

/// So many entries are checked and then hashed, while they are in the processor's cache. It is a
/// multiple of the lanes in which hashes are made.
const BATCH_ENTRIES: usize = 64;

/// The first bytes of a key.
pub(super) type Tag = [u8; 4];
type Row = [u8; 8];

/// The bytes of a segment, and if it is packed, where its sections begin. The alignment keeps these,
/// which lookups read, out of the cache line of the count of references, which every change writes.
#[repr(align(64))]
pub(super) struct Mapping {
    pub bytes: Bytes,
    shapes: u32,
    servers: u32,
    records: u32,
}

enum Record<'a> {
    Whole(&'a Key, &'a [u8]),
    /// The offsets of its shape and its servers, and its own piece.
    Split([usize; 2], &'a [u8]),
}

/// Appends the layout of `entries`, whose keys rise.
pub fn write<'a>(entries: impl Iterator<Item = (Key, Cow<'a, [u8]>)>, out: &mut Vec<u8>) {
    let (mut entries, mut pieces) = (entries.peekable(), Pieces::default());
    let (mut tables, mut drafts) = (<[HashMap<Vec<u8>, usize>; 2]>::default(), Vec::new());
    let mut own = Vec::new();
    while let Some((key, value)) = entries.next() {
        let (start, next) = (own.len(), entries.peek().map(|(key, _)| key));
        let numbers = match split(&mut pieces, &key, &value, next) {
            Some(pieces) => {
                own.put_slice(pieces.own);
                Some([
                    number_in(&mut tables[0], pieces.shape),
                    number_in(&mut tables[1], pieces.servers),
                ])
            }
            None => {
                [&[0][..], &key, &value].into_iter().for_each(|it| own.put_slice(it));
                None
            }
        };
        drafts.push((*tag_of(&key), numbers, start..own.len()));
    }
    let [(shapes, shape_offsets), (servers, server_offsets)] = tables.map(lay_out);
    let number = |it: usize| u32::try_from(it).expect("a segment is far below 4 GiB").to_le_bytes();
    out.put_slice([drafts.len(), shapes.len(), servers.len()].map(number).as_flattened());
    let mut records = Vec::with_capacity(own.len() + 4 * drafts.len());
    for (tag, numbers, place) in drafts {
        if let Some([shape, servers]) = numbers {
            put_varint(&mut records, 1 + shape_offsets[shape]);
            put_varint(&mut records, server_offsets[servers]);
        }
        records.put_slice(&own[place]);
        out.put_slice([tag, number(records.len())].as_flattened());
    }
    out.reserve_exact(shapes.len() + servers.len() + records.len());
    [shapes, servers, records].iter().for_each(|section| out.put_slice(section));
}

fn split<'a>(
    room: &'a mut Pieces<Vec<u8>>,
    key: &Key,
    value: &[u8],
    next: Option<&Key>,
) -> Option<Pieces<&'a [u8]>> {
    room.split(value, next?).filter(|it| Pieces::key(it.shape, it.own) == Some(*key))
}

fn number_in(table: &mut HashMap<Vec<u8>, usize>, piece: &[u8]) -> usize {
    let count = table.len();
    table.get(piece).copied().unwrap_or_else(|| *table.entry(piece.to_vec()).or_insert(count))
}

/// A table, and the offset of each piece by its number.
fn lay_out(table: HashMap<Vec<u8>, usize>) -> (Vec<u8>, Vec<usize>) {
    let (mut offsets, mut pieces, mut out) =
        (vec![0; table.len()], Vec::from_iter(table), Vec::new());
    pieces.sort_unstable();
    for (piece, number) in pieces {
        offsets[number] = out.len();
        put_varint(&mut out, piece.len());
        out.put_slice(&piece);
    }
    (out, offsets)
}

pub(super) fn tag_of(key: &Key) -> &Tag {
    key.first_chunk().expect("a key has 20 bytes")
}

impl Mapping {
    /// That of a segment which is not packed.
    pub fn plain(bytes: Bytes) -> Mapping {
        Mapping { bytes, shapes: 0, servers: 0, records: 0 }
    }

    /// None unless `bytes`, from anywhere, are just what [`write`] makes of some entries. It shows
    /// those to `take` in order, some at a time.
    pub fn packed(bytes: Bytes, take: impl FnMut(&[Entry])) -> Option<Mapping> {
        let length = u32::try_from(bytes.len()).ok()?;
        let number = |at: usize| Some(u32::from_le_bytes(*bytes.get(4 * at..)?.first_chunk()?));
        let shapes =
            number(0)?.checked_mul(size_of::<Row>() as u32)?.checked_add(HEAD_BYTES as u32)?;
        let servers = shapes.checked_add(number(1)?)?;
        let records = servers.checked_add(number(2)?).filter(|it| *it <= length)?;
        let mapping = Mapping { bytes, shapes, servers, records };
        let is_full = mapping.rows().last().map_or(0, end_of) == (length - records) as usize;
        mapping.check(take).filter(|()| is_full)?;
        Some(mapping)
    }

    fn check(&self, mut take: impl FnMut(&[Entry])) -> Option<()> {
        let mut marks = [marks_of(self.table(0))?, marks_of(self.table(1))?];
        let (count, mut room) = (self.rows().len(), Pieces::default());
        let (mut keys, mut values, mut ends) = (Vec::new(), Vec::new(), Vec::new());
        let mut joined = [0; MAX_PACKED_BYTES];
        for first in (0..count).step_by(BATCH_ENTRIES) {
            let batch = first..count.min(first + BATCH_ENTRIES);
            // These hashes do not wait for each other.
            keys.drain(..keys.len().saturating_sub(1));
            for index in first + keys.len()..count.min(batch.end + 1) {
                keys.push(self.try_key(index).filter(|key| self.tag(index) == tag_of(key))?);
            }
            keys.is_sorted_by(|a, b| as_numbers(a) < as_numbers(b)).then_some(())?;
            for (at, index) in batch.enumerate() {
                let (start, next) = (values.len(), keys.get(at + 1));
                match self.record(index)? {
                    Record::Whole(key, value) => {
                        split(&mut room, key, value, next).is_none().then_some(())?;
                        values.put_slice(value);
                    }
                    Record::Split(offsets @ [shape, servers], own) => {
                        let (pieces, [shapes, all_servers]) =
                            (self.pieces(offsets, own)?, &mut marks);
                        let marks = [shapes.get_mut(shape)?, all_servers.get_mut(servers)?];
                        let length = pieces.join(next?, &mut joined)?;
                        values.put_slice(&joined[..length]);
                        let (value, least) = (&values[start..], Mark::min(*marks[0], *marks[1]));
                        let mark = if pieces.is_plain(value) { Mark::Plain } else { Mark::Used };
                        if mark.min(least) != Mark::Plain {
                            (least != Mark::Inside && room.split(value, next?)? == pieces)
                                .then_some(())?;
                            marks.into_iter().for_each(|it| *it = mark.max(*it));
                        }
                    }
                }
                ends.push(start..values.len());
            }
            let entries = keys.iter().zip(ends.drain(..));
            take(&Vec::from_iter(entries.map(|(key, place)| Entry::new(key, &values[place]))));
            values.clear();
        }
        marks.iter().all(|table| !table.contains(&Mark::Unused)).then_some(())
    }

    #[inline]
    pub fn rows(&self) -> &[Row] {
        self.bytes[HEAD_BYTES..self.shapes as usize].as_chunks().0
    }

    #[inline]
    pub fn tag(&self, index: usize) -> &Tag {
        tag_in(&self.rows()[index])
    }

    #[inline]
    pub fn key(&self, index: usize) -> Key {
        self.try_key(index).expect(CHECKED)
    }

    /// The key and the value of a record that is not in pieces.
    #[inline]
    pub fn whole(&self, index: usize) -> Option<(&Key, &[u8])> {
        match self.record(index).expect(CHECKED) {
            Record::Whole(key, value) => Some((key, value)),
            Record::Split(..) => None,
        }
    }

    /// `head`, and then the value of any other record. `next` is the key of the record after it.
    #[inline]
    pub fn unpack(&self, index: usize, head: &[u8], next: &Key) -> Vec<u8> {
        let mut value = [0; MAX_PACKED_BYTES];
        let length = self.unpack_into(index, || *next, &mut value);
        [head, &value[..length]].concat()
    }

    /// Writes the value of any record to the start of `out`, which has room, and gives its length.
    #[inline]
    pub fn unpack_into(&self, index: usize, next: impl FnOnce() -> Key, out: &mut [u8]) -> usize {
        match self.record(index).expect(CHECKED) {
            Record::Whole(_, value) => {
                out[..value.len()].copy_from_slice(value);
                value.len()
            }
            Record::Split(offsets, own) => {
                self.pieces(offsets, own).and_then(|it| it.join(&next(), out)).expect(CHECKED)
            }
        }
    }

    /// The bytes of some records, and about those of the next one's name.
    pub fn records_to_prefetch(&self, range: Range<usize>) -> &[u8] {
        let (start, end) = (self.start_of(range.start), self.start_of(range.end) + 24);
        &self.bytes[start..end.min(self.bytes.len())]
    }

    /// About the bytes of a record's servers, without reading them.
    pub fn servers_to_prefetch(&self, index: usize) -> &[u8] {
        let Some(Record::Split([_, offset], _)) = self.record(index) else { return &[] };
        let rest = &self.table(1)[offset..];
        &rest[..rest.len().min(40)]
    }

    #[inline]
    fn try_key(&self, index: usize) -> Option<Key> {
        match self.record(index)? {
            Record::Whole(key, _) => Some(*key),
            Record::Split([shape, _], own) => Pieces::key(self.piece(0, shape)?, own),
        }
    }

    #[inline(always)]
    fn start_of(&self, index: usize) -> usize {
        self.records as usize + index.checked_sub(1).map_or(0, |it| end_of(&self.rows()[it]))
    }

    #[inline(always)]
    fn record(&self, index: usize) -> Option<Record<'_>> {
        let mut rest = self.bytes.get(self.start_of(index)..self.start_of(index + 1))?;
        Some(match varint(&mut rest)?.checked_sub(1) {
            None => rest.split_first_chunk().map(|(key, value)| Record::Whole(key, value))?,
            Some(shape) => Record::Split([shape, varint(&mut rest)?], rest),
        })
    }

    #[inline(always)]
    fn pieces<'a>(
        &'a self,
        [shape, servers]: [usize; 2],
        own: &'a [u8],
    ) -> Option<Pieces<&'a [u8]>> {
        Some(Pieces { shape: self.piece(0, shape)?, servers: self.piece(1, servers)?, own })
    }

    #[inline(always)]
    fn piece(&self, table: usize, offset: usize) -> Option<&[u8]> {
        take_piece(&mut self.table(table).get(offset..)?)
    }

    /// The shapes, or the servers.
    #[inline(always)]
    fn table(&self, table: usize) -> &[u8] {
        let bounds = [self.shapes, self.servers, self.records];
        &self.bytes[bounds[table] as usize..bounds[table + 1] as usize]
    }
}

/// What a check knows of one byte of a table. All but the first are the start of a piece.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Mark {
    Inside,
    Unused,
    Used,
    /// A [plain](Pieces::is_plain) leaf has been split into it, and so no other need be.
    Plain,
}

/// None unless the table's pieces rise.
fn marks_of(table: &[u8]) -> Option<Vec<Mark>> {
    let (mut starts, mut rest, mut last) = (vec![Mark::Inside; table.len()], table, None);
    while !rest.is_empty() {
        starts[table.len() - rest.len()] = Mark::Unused;
        last = Some(take_piece(&mut rest).filter(|piece| Some(*piece) > last)?);
    }
    Some(starts)
}

#[inline]
fn take_piece<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = varint(rest)?;
    rest.split_off(..length)
}

#[inline]
pub(super) fn tag_in(row: &Row) -> &Tag {
    row.first_chunk().expect("a row starts with a tag")
}

#[inline]
fn end_of(row: &Row) -> usize {
    u32::from_le_bytes(*row.last_chunk().expect("a row ends with an offset")) as usize
}
