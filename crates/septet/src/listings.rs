//! The lines of an owners file as a sorted table, which takes one byte of the heap for each name.
//!
//! It has the same [parts](septet_zone::import::spill) as the import's records, so a thread that works on
//! one part of the zone reads only one part of the table.

use bytes::{BufMut, Bytes};
use septet_zone::{
    Name, Owner,
    import::spill::{Batch, Scratch, Spill, part_of},
};
use std::{
    collections::BTreeMap,
    io,
    sync::atomic::{AtomicU8, Ordering::Relaxed},
};

/// The owner, the line's number, the two flags, and the length of the labels that follow.
const HEAD_BYTES: usize = 11;
const ASKED_FOR: u8 = 1;
const IN_ZONE_FILE: u8 = 2;

/// What one line says, or all lines of one name.
#[derive(Clone, Copy)]
pub(crate) struct Line<'a> {
    /// The name's labels below the origin, in lower case and wire form.
    pub labels: &'a [u8],
    pub owner: Owner,
    /// That of the first.
    pub number: u32,
    /// The name has this owner even without a delegation.
    pub is_explicit: bool,
    /// Whether it is said to be undelegated (true) or held (false). The last such line counts.
    pub is_undelegated: Option<bool>,
}

impl<'a> Line<'a> {
    pub fn add_to(&self, batch: &mut Batch) {
        self.put(batch.entry(part_of(self.labels)).or_default());
    }

    fn put(&self, out: &mut Vec<u8>) {
        out.put_u32_le(self.owner.0);
        out.put_u32_le(self.number);
        let is_undelegated = self.is_undelegated.map_or(2, u8::from);
        out.extend([self.is_explicit.into(), is_undelegated, self.labels.len() as u8]);
        out.put_slice(self.labels);
    }

    fn take(rest: &mut &'a [u8]) -> Option<Self> {
        let (head, tail) = rest.split_first_chunk::<HEAD_BYTES>()?;
        let (&[owner, number], &[is_explicit, is_undelegated, length]) = head.as_chunks() else {
            return None;
        };
        let labels;
        (labels, *rest) = tail.split_at(length.into());
        Some(Self {
            labels,
            owner: Owner(u32::from_le_bytes(owner)),
            number: u32::from_le_bytes(number),
            is_explicit: is_explicit == 1,
            is_undelegated: (is_undelegated < 2).then_some(is_undelegated == 1),
        })
    }

    pub fn name(&self, origin: &Name) -> Name {
        Name::from_octets([self.labels, origin.as_slice()].concat().into()).expect("it was parsed")
    }
}

/// A listed name, and what the import has found out about it.
pub(crate) struct Listing<'a> {
    pub line: Line<'a>,
    state: &'a AtomicU8,
}

impl Listing<'_> {
    pub fn is_asked_for(&self) -> bool {
        self.state.load(Relaxed) & ASKED_FOR != 0
    }

    pub fn is_in_zone_file(&self) -> bool {
        self.state.load(Relaxed) & IN_ZONE_FILE != 0
    }

    pub fn is_undelegated(&self) -> bool {
        self.line.is_undelegated == Some(true)
    }

    pub fn set_asked_for(&self, is_asked_for: bool) {
        match is_asked_for {
            true => self.state.fetch_or(ASKED_FOR, Relaxed),
            false => self.state.fetch_and(!ASKED_FOR, Relaxed),
        };
    }

    pub fn found_in_zone_file(&self) {
        self.state.store(ASKED_FOR | IN_ZONE_FILE, Relaxed);
    }
}

/// See the module.
#[derive(Default)]
pub(crate) struct Listings(BTreeMap<u16, Part>);

struct Part {
    /// The offset of each line, in four bytes.
    offsets: Bytes,
    /// In the order of their labels.
    lines: Bytes,
    states: Box<[AtomicU8]>,
}

/// The number of a line that gives a name a second owner, and that name's labels.
pub(crate) type Conflict = (u32, Vec<u8>);

impl Listings {
    /// Sorts the `lines` that were [added](Line::add_to) in order. Gives the first conflict too.
    pub fn sort(lines: &Spill, scratch: &dyn Scratch) -> io::Result<(Self, Option<Conflict>)> {
        let numbers = lines.parts();
        let sort = |part: &u16| Part::sort(&lines.take(*part)?, scratch);
        let (parts, conflicts): (Vec<_>, Vec<_>) =
            lines.in_waves("sorting the owners", &numbers, sort)?.into_iter().unzip();
        Ok((Self(numbers.into_iter().zip(parts).collect()), conflicts.into_iter().flatten().min()))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, labels: &[u8]) -> Option<Listing<'_>> {
        let part = self.0.get(&part_of(labels))?;
        let offsets = part.offsets.as_chunks().0;
        let index = offsets.binary_search_by(|it| part.line_at(it).labels.cmp(labels)).ok()?;
        Some(Listing { line: part.line_at(&offsets[index]), state: &part.states[index] })
    }

    pub fn iter(&self) -> impl Iterator<Item = Listing<'_>> {
        self.0.values().flat_map(|part| {
            let lines = part.offsets.as_chunks().0.iter().map(|it| part.line_at(it));
            lines.zip(&part.states).map(|(line, state)| Listing { line, state })
        })
    }
}

impl Part {
    fn sort(mut unsorted: &[u8], scratch: &dyn Scratch) -> io::Result<(Self, Option<Conflict>)> {
        let mut all = Vec::from_iter(std::iter::from_fn(|| Line::take(&mut unsorted)));
        all.sort_unstable_by_key(|it| (it.labels, it.number));
        let (mut offsets, mut lines, mut conflicts) = (Vec::new(), Vec::new(), Vec::new());
        for of_name in all.chunk_by(|a, b| a.labels == b.labels) {
            let first = of_name[0];
            let conflict = of_name.iter().find(|it| it.owner != first.owner);
            conflicts.extend(conflict.map(|it| (it.number, it.labels)));
            offsets.put_u32_le(lines.len().try_into().map_err(io::Error::other)?);
            let is_explicit = of_name.iter().any(|it| it.is_explicit);
            let is_undelegated = of_name.iter().rev().find_map(|it| it.is_undelegated);
            Line { is_explicit, is_undelegated, ..first }.put(&mut lines);
        }
        let (states, length) = (offsets.chunks(4).map(|_| 0.into()).collect(), lines.len());
        let mut lines = scratch.keep([lines, offsets].concat())?;
        let conflict = conflicts.into_iter().min().map(|(number, labels)| (number, labels.into()));
        Ok((Self { offsets: lines.split_off(length), lines, states }, conflict))
    }

    fn line_at(&self, offset: &[u8; 4]) -> Line<'_> {
        Line::take(&mut &self.lines[u32::from_le_bytes(*offset) as usize..]).expect("it was put")
    }
}
