//! A few neighbouring entries side by side, so that a lookup touches little memory.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use super::arena::Arena;
use super::hash::Scheme;
use super::packed::{Mapping, Tag, tag_in, tag_of};
use super::prefix::bit;
use super::{ENTRY_OVERHEAD_BYTES, Hash, Key, hash};

/// A bucket no larger than this hashes its leaves when they are wanted, for a proof or a change.
/// That takes a microsecond or two, and their hashes would be a twelfth of a zone's memory.
const MAX_REHASHED_BYTES: usize = 3 << 10;
/// In a row of a patched bucket, this is added to the number of a record that lies in the segment.
const IN_SEGMENT: usize = 1 << 15;

/// A packed segment, and the index of one of its records.
pub(super) type Origin<'a> = (&'a Arc<Mapping>, usize);

/// An entry on its way into a bucket.
#[derive(Clone, Copy)]
pub(super) struct Entry<'a> {
    pub key: &'a Key,
    pub value: &'a [u8],
    /// Known if the entry comes from a bucket that keeps it.
    pub hash: Option<&'a Hash>,
    /// Where it lies, if that is a packed segment.
    origin: Option<Origin<'a>>,
}

impl<'a> Entry<'a> {
    pub fn new(key: &'a Key, value: &'a [u8]) -> Entry<'a> {
        Entry { key, value, hash: None, origin: None }
    }

    fn index_in(&self, mapping: &Arc<Mapping>) -> Option<usize> {
        self.origin.filter(|(own, _)| Arc::ptr_eq(own, mapping)).map(|(_, index)| index)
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
    /// The `size` bytes from `start` on in a segment that is not packed.
    Mapped { mapping: Arc<Mapping>, start: u32, size: u32, len: u8 },
    /// It has no rows of its own, but the records from `first` on in a packed segment.
    Packed { mapping: Arc<Mapping>, first: u32, size: u32, len: u8 },
    /// Values that have not changed stay in a packed segment, not far after the record `first`. So a
    /// change takes a sixth of the memory that a copy of the bucket would.
    Patched { bytes: Arc<[u8]>, mapping: Arc<Mapping>, first: u32, size: u16, len: u8 },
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
        let arena = Arena::default();
        let entries =
            self.entries(0..self.len(), &arena).map(|entry| Entry { hash: None, ..entry });
        Bucket::copied(&Vec::from_iter(entries), self.size_bytes(), scheme)
    }

    fn patched(entries: &[Entry], size: usize) -> Option<Bucket> {
        let (mapping, first) =
            entries.iter().find_map(|it| it.origin).filter(|_| size < IN_SEGMENT)?;
        let borrowed = |entry: &Entry| {
            entry.index_in(mapping)?.checked_sub(first).filter(|number| *number < IN_SEGMENT)
        };
        let own = entries.iter().filter(|entry| borrowed(entry).is_none());
        let mut end = entries.len() * size_of::<Row>();
        let mut bytes = zeros(end + own.map(|entry| entry.value.len()).sum::<usize>());
        let out = Arc::get_mut(&mut bytes).expect("it is new");
        for (index, entry) in entries.iter().enumerate() {
            let length = entry.value.len();
            let offset = borrowed(entry).map(|number| IN_SEGMENT + number).unwrap_or_else(|| {
                out[end..][..length].copy_from_slice(entry.value);
                end += length;
                end - length
            });
            out.as_chunks_mut().0[index] = row(entry.key, length << 16 | offset);
        }
        let (mapping, first, size) = (mapping.clone(), first as u32, size as u16);
        Some(Bucket::Patched { bytes, mapping, first, size, len: entries.len() as u8 })
    }

    /// The bucket that [`Self::write_to`] has put at `offset`, if its keys rise and its values lie
    /// one after another within the segment.
    pub fn mapped(mapping: &Arc<Mapping>, offset: usize) -> Option<Bucket> {
        u32::try_from(mapping.bytes.len()).ok()?;
        let (&len, rest) = mapping.bytes.get(offset..)?.split_first()?;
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
        let start = out.len();
        out.resize(start + self.size_bytes(), 0);
        lay_out(self.entries(0..self.len(), &Arena::default()), &mut out[start..]);
    }

    /// The rows, and all that follows them in the same place.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Bucket::Heap { bytes, .. } | Bucket::Patched { bytes, .. } => bytes,
            Bucket::Mapped { mapping, start, size, .. } => {
                &mapping.bytes[*start as usize..][..*size as usize]
            }
            Bucket::Packed { mapping, first, .. } => {
                mapping.rows()[*first as usize..][..self.len()].as_flattened()
            }
        }
    }

    /// What a search reads.
    pub fn row_bytes(&self) -> &[u8] {
        if let Bucket::Packed { .. } = self { self.as_bytes() } else { self.rows().as_flattened() }
    }

    #[inline]
    pub fn len(&self) -> usize {
        use Bucket::*;
        let (Heap { len, .. } | Mapped { len, .. } | Packed { len, .. } | Patched { len, .. }) =
            self;
        usize::from(*len)
    }

    /// The length of the entries as a chunk. It reads nothing behind a pointer.
    pub fn size_bytes(&self) -> usize {
        match self {
            Bucket::Heap { bytes, keeps_hashes, .. } => {
                bytes.len() - usize::from(*keeps_hashes) * self.len() * size_of::<Hash>()
            }
            Bucket::Mapped { size, .. } | Bucket::Packed { size, .. } => *size as usize,
            Bucket::Patched { size, .. } => usize::from(*size),
        }
    }

    pub fn key(&self, index: usize) -> Key {
        match self {
            Bucket::Packed { mapping, first, .. } => mapping.key(*first as usize + index),
            _ => *key_of(&self.rows()[index]),
        }
    }

    /// A key that has the first `bits` of an entry's. That seldom needs a hash.
    #[inline]
    pub fn key_up_to(&self, index: usize, bits: usize) -> Key {
        match self {
            Bucket::Packed { mapping, first, .. } if bits <= 8 * size_of::<Tag>() => {
                let mut key = Key::default();
                key[..size_of::<Tag>()].copy_from_slice(mapping.tag(*first as usize + index));
                key
            }
            _ => self.key(index),
        }
    }

    /// Bit number `depth` of an entry's key.
    #[inline]
    pub fn bit(&self, index: usize, depth: usize) -> usize {
        bit(&self.key_up_to(index, depth + 1), depth)
    }

    /// None unless the entry lies in a packed segment.
    #[inline]
    pub fn origin(&self, index: usize) -> Option<Origin<'_>> {
        match self {
            Bucket::Heap { .. } | Bucket::Mapped { .. } => None,
            Bucket::Packed { mapping, first, .. } => Some((mapping, *first as usize + index)),
            Bucket::Patched { mapping, first, .. } => {
                let number = (end_of(self.rows().get(index)?) & 0xffff).checked_sub(IN_SEGMENT)?;
                Some((mapping, *first as usize + number))
            }
        }
    }

    /// An entry without an [origin](Self::origin).
    #[inline]
    pub fn own(&self, index: usize) -> (&Key, &[u8]) {
        let (bytes, rows) = (self.as_bytes(), self.rows());
        let (key, number) = (key_of(&rows[index]), end_of(&rows[index]));
        if let Bucket::Patched { .. } = self {
            return (key, &bytes[number & 0xffff..][..number >> 16]);
        }
        let start = index.checked_sub(1).map_or(size_of_val(rows), |it| end_of(&rows[it]));
        (key, &bytes[start..number])
    }

    /// The key of the record that follows an entry's in its segment.
    #[inline]
    fn key_after(&self, index: usize, (mapping, record): Origin) -> Key {
        let has_row = matches!(self, Bucket::Patched { .. })
            && self.origin(index + 1).is_some_and(|(_, next)| next == record + 1);
        if has_row { self.key(index + 1) } else { mapping.key(record + 1) }
    }

    pub fn value(&self, index: usize) -> Cow<'_, [u8]> {
        let Some(origin @ (mapping, record)) = self.origin(index) else {
            return self.own(index).1.into();
        };
        match mapping.whole(record) {
            Some((_, value)) => value.into(),
            None => mapping.unpack(record, &[], &self.key_after(index, origin)).into(),
        }
    }

    /// An entry, of which no copy is kept. To unpack it takes the key of the `next` record, which spares
    /// the next call that hash.
    #[inline]
    pub fn read<'a>(
        &'a self,
        index: usize,
        next: &mut Option<(Origin<'a>, Key)>,
    ) -> (Key, Cow<'a, [u8]>) {
        let lend = |(key, value): (&Key, &'a [u8])| (*key, value.into());
        let Some(origin @ (mapping, record)) = self.origin(index) else {
            return lend(self.own(index));
        };
        mapping.whole(record).map(lend).unwrap_or_else(|| {
            let known = next.filter(|((of, at), _)| Arc::ptr_eq(of, mapping) && *at == record);
            let key = known.map_or_else(|| self.key(index), |(_, key)| key);
            let (_, after) = next.insert(((mapping, record + 1), self.key_after(index, origin)));
            (key, mapping.unpack(record, &[], after).into())
        })
    }

    /// An entry, whose `key` may be known. If it has to be unpacked, that becomes the next one's.
    #[inline]
    pub fn pair<'a>(
        &'a self,
        index: usize,
        key: &mut Option<Key>,
        arena: &'a Arena,
    ) -> (&'a Key, &'a [u8]) {
        let Some(origin @ (mapping, record)) = self.origin(index) else { return self.own(index) };
        let known = key.take().filter(|_| matches!(self, Bucket::Packed { .. }));
        mapping.whole(record).unwrap_or_else(|| {
            let own = known.unwrap_or_else(|| self.key(index));
            let next = key.insert(self.key_after(index, origin));
            arena.keep(mapping.unpack(record, &own, next)).split_first_chunk().expect("a key")
        })
    }

    pub fn entries<'a>(
        &'a self,
        range: Range<usize>,
        arena: &'a Arena,
    ) -> impl ExactSizeIterator<Item = Entry<'a>> {
        let (hashes, mut next_key) = (self.hashes(), None);
        range.map(move |index| {
            let (key, value) = self.pair(index, &mut next_key, arena);
            Entry { key, value, hash: hashes.get(index), origin: self.origin(index) }
        })
    }

    /// Writes the entries that lie in a packed segment, for [`Self::entries_with`], and takes their room off
    /// the front of `out`. Each is its [row](row) and its value.
    pub fn unpack(&self, out: &mut &mut [u8]) {
        let mut known = None;
        for index in (0..self.len()).filter(|_| self.unpacked_bytes() > 0) {
            let known_key = known.take().filter(|_| matches!(self, Bucket::Packed { .. }));
            let Some(origin @ (mapping, record)) = self.origin(index) else { continue };
            let key = known_key.unwrap_or_else(|| self.key(index));
            let next = || *known.insert(self.key_after(index, origin));
            let length = mapping.unpack_into(record, next, &mut out[size_of::<Row>()..]);
            let own = out.split_off_mut(..size_of::<Row>() + length).expect("it was written");
            own[..size_of::<Row>()].copy_from_slice(&row(&key, length));
        }
    }

    /// The most that [`Self::unpack`] writes.
    pub fn unpacked_bytes(&self) -> usize {
        match self {
            Bucket::Heap { .. } | Bucket::Mapped { .. } => 0,
            Bucket::Packed { .. } | Bucket::Patched { .. } => self.size_bytes(),
        }
    }

    /// All its entries. It takes those that it has [`unpacked`](Self::unpack) off the front.
    pub fn entries_with<'a>(&'a self, unpacked: &mut &'a [u8]) -> impl Iterator<Item = Entry<'a>> {
        let hashes = self.hashes();
        (0..self.len()).map(move |index| {
            let origin = self.origin(index);
            let take = |_| {
                let row = unpacked.split_off(..size_of::<Row>())?.try_into().ok()?;
                Some((key_of(row), unpacked.split_off(..end_of(row))?))
            };
            let (key, value) = origin.and_then(take).unwrap_or_else(|| self.own(index));
            Entry { key, value, hash: hashes.get(index), origin }
        })
    }

    /// Those of its leaves, if it keeps them.
    fn hashes(&self) -> &[Hash] {
        match self {
            Bucket::Heap { bytes, .. } => bytes[self.size_bytes()..].as_chunks().0,
            _ => &[],
        }
    }

    /// How many keys are less than `key`, and whether the next one is `key`.
    pub fn search(&self, key: &Key) -> (usize, bool) {
        let (less, may_be_equal) = self.search_roughly(key);
        if !(may_be_equal && matches!(self, Bucket::Packed { .. })) {
            return (less, may_be_equal);
        }
        let later = (less..self.len()).map(|index| (index, self.key(index)));
        let mut later = later.skip_while(|(_, own)| as_numbers(own) < as_numbers(key));
        later.next().map_or((self.len(), false), |(index, own)| (index, own == *key))
    }

    /// The same, but a packed bucket goes by the first bytes of the keys, and so reads only its rows.
    pub fn search_roughly(&self, key: &Key) -> (usize, bool) {
        // Not a binary search: these loads do not depend on each other, so their cache misses
        // overlap, and there is no branch to mispredict.
        if let Bucket::Packed { .. } = self {
            let (rows, wanted) = (self.as_bytes().as_chunks().0, u32::from_be_bytes(*tag_of(key)));
            let less = rows.iter().filter(|row| u32::from_be_bytes(*tag_in(row)) < wanted).count();
            return (less, rows.get(less).is_some_and(|row| tag_in(row) == tag_of(key)));
        }
        let (rows, wanted) = (self.rows(), as_numbers(key));
        let less = rows.iter().filter(|row| as_numbers(key_of(row)).0 < wanted.0).count();
        let less =
            less + rows[less..].iter().take_while(|r| as_numbers(key_of(r)) < wanted).count();
        (less, rows.get(less).is_some_and(|row| key_of(row) == key))
    }

    /// Of any bucket that is not packed.
    #[inline]
    fn rows(&self) -> &[Row] {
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
            let (bucket, arena) = (Bucket::new(&entries, None), Arena::default());
            let last = Vec::from_iter(bucket.entries(1..2, &arena));
            assert_eq!(bucket.size_bytes(), 2 * (ENTRY_OVERHEAD_BYTES + value_bytes));
            assert_eq!(bucket.as_bytes().len(), bucket.size_bytes() + kept_bytes);
            assert_eq!(hash::leaves(&last, None), [hash::leaf(&keys[1], &value)]);
        }
    }
}
