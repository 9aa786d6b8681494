//! All records of a zone file, packed into tables and sorted by name.
//!
//! Records may come in any order, so no leaf is known before the file ends. Packed, they take
//! less memory than the text did. There are many tables, so that each can be freed once its leaves are made.

use std::collections::HashMap;
use std::ops::Range;

use domain::base::iana::Rtype;
use rayon::slice::ParallelSliceMut;

use super::buffer::Buffer;

/// The labels of a name in wire form, each with its length byte.
pub(crate) fn labels(mut wire: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || wire.split_off(..1 + usize::from(*wire.first()?)))
}

/// Appends the labels of `wire` to `out`, last first. This turns a name into a path and back.
pub(super) fn push_reversed(wire: &[u8], out: &mut Vec<u8>) {
    let mut end = out.len() + wire.len();
    out.resize(end, 0);
    for label in labels(wire) {
        out[end - label.len()..end].copy_from_slice(label);
        end -= label.len();
    }
}

/// A record without its name.
pub(super) struct Row<'a> {
    pub line: u64,
    pub rtype: Rtype,
    pub ttl: u32,
    pub rdata: &'a [u8],
}

/// Records that follow each other in the file and have one name. In the buffer: the length of
/// the path, the path, the rows.
pub(super) struct Run(Range<usize>);

/// A name just below the apex is in one table with all names below it.
#[derive(Default)]
pub(super) struct Tables {
    pub apex: Table,
    pub below: HashMap<u8, Table>,
    /// That of the record that was pushed last.
    pub last_owner: Vec<u8>,
}

impl Tables {
    /// `owner` is the labels below the apex, in wire form.
    pub fn push(&mut self, owner: &[u8], row: Row) {
        owner.clone_into(&mut self.last_owner);
        self.of_last_owner().push(owner, row);
    }

    pub fn of_last_owner(&mut self) -> &mut Table {
        match labels(&self.last_owner).last() {
            Some(top) => self.below.entry(crc32fast::hash(top) as u8).or_default(),
            None => &mut self.apex,
        }
    }
}

#[derive(Default)]
pub(super) struct Table {
    bytes: Buffer,
    runs: Vec<Run>,
    /// That of the record that was pushed last.
    last_owner: Vec<u8>,
}

impl Table {
    fn push(&mut self, owner: &[u8], row: Row) {
        let start = match self.runs.pop_if(|_| owner == self.last_owner) {
            Some(run) => run.0.start,
            None => self.start_run(owner),
        };
        self.bytes.push(&row.line.to_le_bytes());
        self.bytes.push(&row.rtype.to_int().to_le_bytes());
        self.bytes.push(&row.ttl.to_le_bytes());
        self.bytes.push(&(row.rdata.len() as u16).to_le_bytes());
        self.bytes.push(row.rdata);
        self.runs.push(Run(start..self.bytes.len()));
    }

    fn start_run(&mut self, owner: &[u8]) -> usize {
        let start = self.bytes.len();
        self.last_owner.clear();
        push_reversed(owner, &mut self.last_owner);
        self.bytes.push(&[owner.len() as u8]);
        self.bytes.push(&self.last_owner);
        owner.clone_into(&mut self.last_owner);
        start
    }

    /// Takes out the runs, sorted so that each name comes right before all the names below it.
    pub fn sorted_runs(&mut self) -> Vec<Run> {
        let mut runs = std::mem::take(&mut self.runs);
        runs.par_sort_unstable_by(|a, b| (self.path(a), a.0.start).cmp(&(self.path(b), b.0.start)));
        runs
    }

    /// The labels from the apex down to the run's name. An ancestor's path is a prefix of it.
    pub fn path(&self, run: &Run) -> &[u8] {
        &self.bytes[run.0.start + 1..][..usize::from(self.bytes[run.0.start])]
    }

    pub fn rows(&self, run: &Run) -> impl Iterator<Item = Row<'_>> {
        let mut rest = &self.bytes[run.0.start + 1 + self.path(run).len()..run.0.end];
        std::iter::from_fn(move || {
            let line = u64::from_le_bytes(take(&mut rest)?);
            let rtype = Rtype::from_int(u16::from_le_bytes(take(&mut rest)?));
            let ttl = u32::from_le_bytes(take(&mut rest)?);
            let len = u16::from_le_bytes(take(&mut rest)?);
            Some(Row { line, rtype, ttl, rdata: rest.split_off(..usize::from(len))? })
        })
    }
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}
