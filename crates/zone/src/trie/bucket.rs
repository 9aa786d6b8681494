//! A few neighbouring entries side by side, so that a lookup touches little memory.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::hash::Scheme;
use super::{ENTRY_OVERHEAD_BYTES, Hash, Key, hash};

/// A bucket no larger than this hashes its leaves when they are wanted, for a proof or a change.
/// That takes a microsecond or two, and their hashes would be a twelfth of a zone's memory.
const MAX_REHASHED_BYTES: usize = 3 << 10;
/// In a row of a patched bucket, this is added to the offset of a value that lies in the segment.
const IN_SEGMENT: usize = 1 << 15;

/// The bytes of a [segment](super::segment). The alignment keeps the pointer, which lookups read,
/// out of the cache line of the count of references, which every change writes.
#[repr(align(64))]
pub(super) struct Mapping(pub Bytes);

/// An entry on its way into a bucket.
#[derive(Clone, Copy)]
pub(super) struct Entry<'a> {
    pub key: &'a Key,
    pub value: &'a [u8],
    /// Known if the entry comes from a bucket that keeps it.
    pub hash: Option<&'a Hash>,
    /// The segment in which the value lies, if any.
    mapping: Option<&'a Arc<Mapping>>,
}

impl<'a> Entry<'a> {
    pub fn new(key: &'a Key, value: &'a [u8]) -> Entry<'a> {
        Entry { key, value, hash: None, mapping: None }
    }

    fn offset_in(&self, mapping: &Arc<Mapping>) -> Option<usize> {
        self.mapping.filter(|own| Arc::ptr_eq(own, mapping))?;
        Some(self.value.as_ptr().addr() - mapping.0.as_ptr().addr())
    }
}

/// A key, and the offset in the bucket at which its value ends. In a patched bucket the offset's
/// place is taken by the start and the length of the value, in two bytes each.
type Row = [u8; ENTRY_OVERHEAD_BYTES];

/// At least one entry, in order: all rows, and then the values. Their number, `len`, is kept beside
/// the pointer, so that the rows can be fetched without waiting for it.
#[derive(Clone)]
pub(super) enum Bucket {
    /// The leaves' hashes may follow the values.
    Heap { bytes: Arc<[u8]>, len: u8, keeps_hashes: bool },
    /// The `size` bytes from `start` on in a segment.
    Mapped { mapping: Arc<Mapping>, start: u32, size: u32, len: u8 },
    /// Values that have not changed stay in the segment, not far after `start`. So a change takes a
    /// sixth of the memory that a copy of the bucket would.
    Patched { bytes: Arc<[u8]>, mapping: Arc<Mapping>, start: u32, size: u16, len: u8 },
}

impl Bucket {
    pub fn new(entries: &[Entry], scheme: Scheme) -> Bucket {
        let value_bytes: usize = entries.iter().map(|entry| entry.value.len()).sum();
        let size = entries.len() * size_of::<Row>() + value_bytes;
        Bucket::patched(entries, size).unwrap_or_else(|| Bucket::copied(entries, size, scheme))
    }

    fn copied(entries: &[Entry], size: usize, scheme: Scheme) -> Bucket {
        let keeps_hashes = size > MAX_REHASHED_BYTES;
        let hashes = if keeps_hashes { hash::leaves(entries, scheme) } else { Vec::new() };
        let mut bytes = zeros(size + size_of_val(&hashes[..]));
        let out = Arc::get_mut(&mut bytes).expect("it is new");
        lay_out(entries.iter().copied(), out);
        out[size..].copy_from_slice(hashes.as_flattened());
        Bucket::Heap { bytes, len: entries.len() as u8, keeps_hashes }
    }

    /// The same entries, for a trie with another `scheme`.
    pub fn rehashed(&self, scheme: Scheme) -> Bucket {
        let Bucket::Heap { keeps_hashes: true, .. } = self else { return self.clone() };
        let entries = self.entries(0..self.len()).map(|entry| Entry { hash: None, ..entry });
        Bucket::copied(&Vec::from_iter(entries), self.size_bytes(), scheme)
    }

    fn patched(entries: &[Entry], size: usize) -> Option<Bucket> {
        let mapping = entries.iter().find_map(|it| it.mapping).filter(|_| size < IN_SEGMENT)?;
        let start = entries.iter().find_map(|entry| entry.offset_in(mapping))?;
        let borrowed = |entry: &Entry| {
            entry.offset_in(mapping)?.checked_sub(start).filter(|offset| *offset < IN_SEGMENT)
        };
        let own = entries.iter().filter(|entry| borrowed(entry).is_none());
        let mut end = entries.len() * size_of::<Row>();
        let mut bytes = zeros(end + own.map(|entry| entry.value.len()).sum::<usize>());
        let out = Arc::get_mut(&mut bytes).expect("it is new");
        for (index, entry) in entries.iter().enumerate() {
            let length = entry.value.len();
            let offset = borrowed(entry).map(|offset| IN_SEGMENT + offset).unwrap_or_else(|| {
                out[end..][..length].copy_from_slice(entry.value);
                end += length;
                end - length
            });
            out.as_chunks_mut().0[index] = row(entry.key, length << 16 | offset);
        }
        let (mapping, start, size) = (mapping.clone(), start as u32, size as u16);
        Some(Bucket::Patched { bytes, mapping, start, size, len: entries.len() as u8 })
    }

    /// The bucket that [`Self::write_to`] has put at `offset`, if its keys rise and its values lie
    /// one after another within the segment.
    pub fn mapped(mapping: &Arc<Mapping>, offset: usize) -> Option<Bucket> {
        u32::try_from(mapping.0.len()).ok()?;
        let (&len, rest) = mapping.0.get(offset..)?.split_first()?;
        let rows: &[Row] = rest.as_chunks().0.get(..usize::from(len))?;
        let size = end_of(rows.last()?);
        let is_sound = size <= rest.len()
            && end_of(&rows[0]) >= size_of_val(rows)
            && rows.is_sorted_by(|a, b| {
                as_numbers(key_of(a)) < as_numbers(key_of(b)) && end_of(a) <= end_of(b)
            });
        let (start, size) = (offset as u32 + 1, size as u32);
        is_sound.then(|| Bucket::Mapped { mapping: mapping.clone(), start, size, len })
    }

    /// Appends the number of entries, the rows and the values.
    pub fn write_to(&self, out: &mut Vec<u8>) {
        out.push(self.len() as u8);
        if let Bucket::Patched { .. } = self {
            let start = out.len();
            out.resize(start + self.size_bytes(), 0);
            lay_out(self.entries(0..self.len()), &mut out[start..]);
        } else {
            out.extend_from_slice(&self.as_bytes()[..self.size_bytes()]);
        }
    }

    /// The rows, and all that follows them in the same place.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Bucket::Heap { bytes, .. } | Bucket::Patched { bytes, .. } => bytes,
            Bucket::Mapped { mapping, start, size, .. } => {
                &mapping.0[*start as usize..][..*size as usize]
            }
        }
    }

    /// How many branches share what it has on the heap.
    pub fn references(&self) -> usize {
        match self {
            Bucket::Heap { bytes, .. } | Bucket::Patched { bytes, .. } => Arc::strong_count(bytes),
            Bucket::Mapped { .. } => 0,
        }
    }

    #[inline]
    pub fn len(&self) -> usize {
        let (Bucket::Heap { len, .. } | Bucket::Mapped { len, .. } | Bucket::Patched { len, .. }) =
            self;
        usize::from(*len)
    }

    /// The length of the entries as a chunk. It reads nothing behind a pointer.
    pub fn size_bytes(&self) -> usize {
        match self {
            Bucket::Heap { bytes, keeps_hashes, .. } => {
                bytes.len() - usize::from(*keeps_hashes) * self.len() * size_of::<Hash>()
            }
            Bucket::Mapped { size, .. } => *size as usize,
            Bucket::Patched { size, .. } => usize::from(*size),
        }
    }

    pub fn key(&self, index: usize) -> &Key {
        key_of(&self.rows()[index])
    }

    pub fn pair(&self, index: usize) -> (&Key, &[u8]) {
        let entry = self.locate(index);
        (entry.key, entry.value)
    }

    pub fn entry(&self, index: usize) -> Entry<'_> {
        let entry = self.locate(index);
        match self {
            Bucket::Heap { bytes, .. } => {
                Entry { hash: bytes[self.size_bytes()..].as_chunks().0.get(index), ..entry }
            }
            Bucket::Mapped { mapping, .. } => Entry { mapping: Some(mapping), ..entry },
            Bucket::Patched { .. } => entry,
        }
    }

    /// An entry as far as its row tells.
    #[inline]
    fn locate(&self, index: usize) -> Entry<'_> {
        let (bytes, rows) = (self.as_bytes(), self.rows());
        let (key, number) = (key_of(&rows[index]), end_of(&rows[index]));
        let Bucket::Patched { mapping, start, .. } = self else {
            let start = index.checked_sub(1).map_or(size_of_val(rows), |it| end_of(&rows[it]));
            return Entry::new(key, &bytes[start..number]);
        };
        let (length, offset) = (number >> 16, number & 0xffff);
        match offset.checked_sub(IN_SEGMENT) {
            Some(offset) => {
                let value = &mapping.0[*start as usize + offset..][..length];
                Entry { mapping: Some(mapping), ..Entry::new(key, value) }
            }
            None => Entry::new(key, &bytes[offset..][..length]),
        }
    }

    pub fn entries(&self, range: Range<usize>) -> impl ExactSizeIterator<Item = Entry<'_>> {
        range.map(|index| self.entry(index))
    }

    /// How many keys are less than `key`, and whether the next one is `key`.
    pub fn search(&self, key: &Key) -> (usize, bool) {
        // Not a binary search: these loads do not depend on each other, so their cache misses
        // overlap, and there is no branch to mispredict.
        let (rows, wanted) = (self.rows(), as_numbers(key));
        let less = rows.iter().filter(|row| as_numbers(key_of(row)).0 < wanted.0).count();
        let less =
            less + rows[less..].iter().take_while(|r| as_numbers(key_of(r)) < wanted).count();
        (less, rows.get(less).is_some_and(|row| key_of(row) == key))
    }

    #[inline]
    pub fn rows(&self) -> &[Row] {
        &self.as_bytes().as_chunks().0[..self.len()]
    }
}

fn zeros(length: usize) -> Arc<[u8]> {
    std::iter::repeat_n(0, length).collect()
}

/// Fills the start of `out` with the rows and the values.
fn lay_out<'a>(entries: impl ExactSizeIterator<Item = Entry<'a>>, out: &mut [u8]) {
    let mut end = entries.len() * size_of::<Row>();
    for (index, entry) in entries.enumerate() {
        out[end..][..entry.value.len()].copy_from_slice(entry.value);
        end += entry.value.len();
        out.as_chunks_mut().0[index] = row(entry.key, end);
    }
}

fn row(key: &Key, number: usize) -> Row {
    let number = u32::try_from(number).expect("a value is far below 4 GiB");
    let mut row = Row::default();
    let (head, tail) = row.split_at_mut(size_of::<Key>());
    head.copy_from_slice(key);
    tail.copy_from_slice(&number.to_le_bytes());
    row
}

fn key_of(row: &Row) -> &Key {
    row.first_chunk().expect("a row starts with a key")
}

fn end_of(row: &Row) -> usize {
    u32::from_le_bytes(*row.last_chunk().expect("a row ends with an offset")) as usize
}

/// Two numbers that sort as the key does. The first nearly always decides.
#[inline]
pub(super) fn as_numbers(key: &Key) -> (u64, u128) {
    let head = key.first_chunk().expect("a key has 20 bytes");
    let tail = key.last_chunk().expect("a key has 20 bytes");
    (u64::from_be_bytes(*head), u128::from_be_bytes(*tail))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_bucket_keeps_its_leaves_hashes() {
        for (value_bytes, kept_bytes) in [(300, 0), (MAX_REHASHED_BYTES / 2, 64)] {
            let (keys, value) = ([[1; 20], [2; 20]], vec![7; value_bytes]);
            let entries = keys.each_ref().map(|key| Entry::new(key, &value));
            let bucket = Bucket::new(&entries, None);
            assert_eq!(bucket.size_bytes(), 2 * (ENTRY_OVERHEAD_BYTES + value_bytes));
            assert_eq!(bucket.as_bytes().len(), bucket.size_bytes() + kept_bytes);
            assert_eq!(hash::leaves(&[bucket.entry(1)], None), [hash::leaf(&keys[1], &value)]);
        }
    }
}
