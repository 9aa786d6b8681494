//! A few neighbouring entries in one allocation, so that a lookup touches little memory.

use std::ops::Range;
use std::sync::Arc;

use super::{ENTRY_OVERHEAD_BYTES, Hash, Key, hash};

/// A bucket no larger than this hashes its leaves when they are wanted, for a proof or a change.
/// That takes a microsecond or two, and their hashes would be a twelfth of a zone's memory.
const MAX_REHASHED_BYTES: usize = 3 << 10;

/// An entry on its way into a bucket.
#[derive(Clone, Copy)]
pub(super) struct Entry<'a> {
    pub key: &'a Key,
    pub value: &'a [u8],
    /// Known if the entry comes from a bucket that keeps it.
    pub hash: Option<&'a Hash>,
}

impl Entry<'_> {
    pub fn leaf_hash(&self) -> Hash {
        self.hash.copied().unwrap_or_else(|| hash::leaf(self.key, self.value))
    }
}

/// A key, and the offset in the bucket at which its value ends.
type Row = [u8; ENTRY_OVERHEAD_BYTES];

/// At least one entry, in order: all rows, then all values, then perhaps all leaf hashes.
#[derive(Clone)]
pub(super) struct Bucket {
    bytes: Arc<[u8]>,
    /// Kept beside the pointer, so that the rows can be fetched without waiting for it.
    len: u8,
    keeps_hashes: bool,
}

impl Bucket {
    pub fn new(entries: &[Entry]) -> Bucket {
        let value_bytes: usize = entries.iter().map(|entry| entry.value.len()).sum();
        let mut end = entries.len() * size_of::<Row>();
        let keeps_hashes = end + value_bytes > MAX_REHASHED_BYTES;
        let hashed = if keeps_hashes { entries } else { &[] };
        let length = end + value_bytes + size_of::<Hash>() * hashed.len();
        let mut bytes: Arc<[u8]> = std::iter::repeat_n(0, length).collect();
        let out = Arc::get_mut(&mut bytes).expect("it is new");
        for (index, entry) in entries.iter().enumerate() {
            out[end..][..entry.value.len()].copy_from_slice(entry.value);
            end += entry.value.len();
            let row: &mut Row = &mut out.as_chunks_mut().0[index];
            let (key, offset) = row.split_at_mut(size_of::<Key>());
            key.copy_from_slice(entry.key);
            let end = u32::try_from(end).expect("a value is far below 4 GiB");
            offset.copy_from_slice(&end.to_le_bytes());
        }
        for (place, hash) in out[end..].as_chunks_mut().0.iter_mut().zip(hash::leaves(hashed)) {
            *place = hash;
        }
        Bucket { bytes, len: entries.len() as u8, keeps_hashes }
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// How many branches share it.
    pub fn references(&self) -> usize {
        Arc::strong_count(&self.bytes)
    }

    pub fn len(&self) -> usize {
        usize::from(self.len)
    }

    /// The length of the entries as a chunk. It reads nothing behind the pointer.
    pub fn size_bytes(&self) -> usize {
        self.bytes.len() - usize::from(self.keeps_hashes) * self.len() * size_of::<Hash>()
    }

    pub fn key(&self, index: usize) -> &Key {
        key_of(&self.rows()[index])
    }

    pub fn pair(&self, index: usize) -> (&Key, &[u8]) {
        let rows = self.rows();
        let start = index.checked_sub(1).map_or(size_of_val(rows), |before| end_of(&rows[before]));
        (key_of(&rows[index]), &self.bytes[start..end_of(&rows[index])])
    }

    pub fn entry(&self, index: usize) -> Entry<'_> {
        let (key, value) = self.pair(index);
        Entry { key, value, hash: self.bytes[self.size_bytes()..].as_chunks().0.get(index) }
    }

    pub fn entries(&self, range: Range<usize>) -> impl Iterator<Item = Entry<'_>> {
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

    pub fn rows(&self) -> &[Row] {
        &self.bytes.as_chunks().0[..self.len()]
    }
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
            let entries = keys.each_ref().map(|key| Entry { key, value: &value, hash: None });
            let bucket = Bucket::new(&entries);
            assert_eq!(bucket.size_bytes(), 2 * (ENTRY_OVERHEAD_BYTES + value_bytes));
            assert_eq!(bucket.bytes.len(), bucket.size_bytes() + kept_bytes);
            assert_eq!(bucket.entry(1).leaf_hash(), hash::leaf(&keys[1], &value));
        }
    }
}
