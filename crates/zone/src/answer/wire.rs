//! Writing records into a buffer, with name compression (RFC 1035 §4.1.4).

use domain::base::iana::{Class, Rtype};

/// How many names later ones can point into: the question, and the 13 servers of a large NS set.
const REMEMBERED_NAMES: usize = 16;
const POINTER: u16 = 0xc000;
/// A pointer has 14 bits.
const POINTER_REACH: usize = 1 << 14;

/// A message being written. What falls beyond the buffer is counted and not stored, so that the
/// writer asks once, at the end, whether all of it fitted.
pub(super) struct Wire<'a> {
    buffer: &'a mut [u8],
    length: usize,
    names: [Written<'a>; REMEMBERED_NAMES],
    name_count: usize,
    /// That of the records which are written.
    pub class: Class,
}

/// A name in the message. Its first `spelled_bytes` stand at `offset`, and a pointer has the rest.
#[derive(Clone, Copy, Default)]
struct Written<'a> {
    name: &'a [u8],
    offset: u16,
    spelled_bytes: u16,
}

/// A place to go back to.
#[derive(Clone, Copy)]
pub(super) struct Mark {
    length: usize,
    name_count: usize,
}

impl<'a> Wire<'a> {
    pub fn new(buffer: &'a mut [u8]) -> Self {
        Wire { buffer, length: 0, names: Default::default(), name_count: 0, class: Class::IN }
    }

    pub fn length(&self) -> usize {
        self.length
    }

    pub fn mark(&self) -> Mark {
        Mark { length: self.length, name_count: self.name_count }
    }

    pub fn rewind(&mut self, mark: Mark) {
        (self.length, self.name_count) = (mark.length, mark.name_count);
    }

    #[inline]
    pub fn put(&mut self, bytes: &[u8]) {
        self.put_at(self.length, bytes);
        self.length += bytes.len();
    }

    #[inline]
    pub fn put_u16(&mut self, value: u16) {
        self.put(&value.to_be_bytes());
    }

    #[inline]
    pub fn put_at(&mut self, offset: usize, bytes: &[u8]) {
        if let Some(place) = self.buffer.get_mut(offset..offset + bytes.len()) {
            place.copy_from_slice(bytes);
        }
    }

    /// Writes all of a record that follows its owner. `rdata` writes the rdata.
    #[inline]
    pub fn put_fields(&mut self, rtype: Rtype, ttl: u32, rdata: impl FnOnce(&mut Self)) {
        let mut fields = [0; 10];
        fields[..2].copy_from_slice(&rtype.to_int().to_be_bytes());
        fields[2..4].copy_from_slice(&self.class.to_int().to_be_bytes());
        fields[4..8].copy_from_slice(&ttl.to_be_bytes());
        self.put(&fields);
        let start = self.length;
        rdata(self);
        self.put_at(start - 2, &((self.length - start) as u16).to_be_bytes());
    }

    /// Only the types of RFC 1035 may have compressed names (RFC 3597 §4).
    #[inline]
    pub fn put_rdata(&mut self, rtype: Rtype, mut rdata: &'a [u8]) {
        let (bytes_before, names) = match rtype {
            Rtype::NS => return self.put_name(rdata),
            Rtype::PTR => (0, 1),
            Rtype::SOA => (0, 2),
            Rtype::MX => (2, 1),
            _ => return self.put(rdata),
        };
        self.put(rdata.split_off(..bytes_before).unwrap_or_default());
        for _ in 0..names {
            let Some(name) = name_at(rdata) else { break };
            self.put_name(name);
            rdata = &rdata[name.len()..];
        }
        self.put(rdata);
    }

    /// Writes a lower-case name, with a pointer for its longest ending that is already there.
    pub fn put_name(&mut self, name: &'a [u8]) {
        let (mut ending_bytes, mut offset) = (1, None);
        for written in &self.names[..self.name_count] {
            if let Some(bytes) = shared_ending(written.name, name, ending_bytes)
                && let at = (written.name.len() - bytes) as u16
                && at < written.spelled_bytes
            {
                (ending_bytes, offset) = (bytes, Some(written.offset + at));
            }
        }
        let spelled = offset.map_or(name, |_| &name[..name.len() - ending_bytes]);
        if !spelled.is_empty() {
            self.remember(name, spelled.len());
            self.put(spelled);
        }
        offset.inspect(|offset| self.put_u16(POINTER | offset));
    }

    /// Writes a pointer to the name at `offset`. False if that is too far for one.
    #[inline]
    pub fn put_pointer(&mut self, offset: usize) -> bool {
        let in_reach = offset < POINTER_REACH;
        if in_reach {
            self.put_u16(POINTER | offset as u16);
        }
        in_reach
    }

    /// Notes that the first `spelled_bytes` of `name` are about to be written.
    #[inline]
    pub fn remember(&mut self, name: &'a [u8], spelled_bytes: usize) {
        if self.name_count < REMEMBERED_NAMES && self.length + spelled_bytes <= POINTER_REACH {
            let (offset, spelled_bytes) = (self.length as u16, spelled_bytes as u16);
            self.names[self.name_count] = Written { name, offset, spelled_bytes };
            self.name_count += 1;
        }
    }
}

/// The length of the longest ending of whole labels that two names share, if that is `above` so many bytes.
/// It reads each name at most twice.
#[inline]
pub(super) fn shared_ending<'a>(
    mut one: &'a [u8],
    mut other: &'a [u8],
    above: usize,
) -> Option<usize> {
    let alike = one.iter().rev().zip(other.iter().rev()).take_while(|(a, b)| a == b).count();
    while alike.min(one.len()).min(other.len()) > above {
        if one.len() == other.len() && one.len() <= alike {
            return Some(one.len());
        }
        if one.len() < other.len() {
            std::mem::swap(&mut one, &mut other);
        }
        one = one.get(1 + usize::from(one[0])..)?;
    }
    None
}

/// The uncompressed name that `bytes` start with.
pub(super) fn name_at(bytes: &[u8]) -> Option<&[u8]> {
    let mut at = 0;
    while let length @ 1.. = *bytes.get(at)? {
        at += 1 + usize::from(length);
    }
    Some(&bytes[..=at])
}

/// Whether `name` is at or below `ancestor`. Both are in wire form and in the same case.
#[inline]
pub fn is_within(name: &[u8], ancestor: &[u8]) -> bool {
    let mut at = 0;
    while at + ancestor.len() < name.len() {
        at += 1 + usize::from(name[at]);
    }
    name.get(at..) == Some(ancestor)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its labels hold bytes that could pass for lengths.
    #[test]
    fn a_shared_ending_is_the_longest_one_within_which_both_names_lie() {
        let labels: [&[u8]; 4] = [b"\x01a", b"\x01\x01", b"\x03b\x01a", b"\x02\x01\x01"];
        let name = |number: usize| {
            let picks = (0..number % 4).map(|place| labels[number >> (2 + 2 * place) & 3]);
            [Vec::from_iter(picks).concat(), vec![0]].concat()
        };
        for (one, other) in (0..1 << 16).map(|pair| (name(pair >> 8), name(pair & 255))) {
            let mut endings = (0..one.len() - 1).map(|at| &one[at..]);
            let longest = endings.find(|it| is_within(&one, it) && is_within(&other, it));
            assert_eq!(
                shared_ending(&one, &other, 1),
                longest.map(<[u8]>::len),
                "{one:?} {other:?}"
            );
        }
    }
}
