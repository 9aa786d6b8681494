//! Bytes that go back to the system the moment they are dropped.
//!
//! The allocator keeps what is freed for a while, and does not make small objects of it. An import
//! would so need room for the records and the trie together (`journal/streaming.md`).

use std::ops::Deref;

use memmap2::MmapMut;

/// Fewer are not worth a system call.
const MIN_MAPPED_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct Buffer {
    small: Vec<u8>,
    /// Once it exists it has all bytes. Its pages beyond their end take no memory.
    mapped: Option<(MmapMut, usize)>,
}

impl Buffer {
    pub fn push(&mut self, bytes: &[u8]) {
        let length = self.len() + bytes.len();
        if length > self.mapped.as_ref().map_or(MIN_MAPPED_BYTES, |(map, _)| map.len()) {
            let mut larger = MmapMut::map_anon(2 * length).expect("the zone fits into memory");
            larger[..self.len()].copy_from_slice(self);
            *self = Self { small: Vec::new(), mapped: Some((larger, self.len())) };
        }
        match &mut self.mapped {
            Some((map, end)) => map[std::mem::replace(end, length)..length].copy_from_slice(bytes),
            None => self.small.extend_from_slice(bytes),
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.mapped.as_ref().map_or(&self.small, |(map, end)| &map[..*end])
    }
}
