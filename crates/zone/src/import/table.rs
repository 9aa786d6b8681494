//! The records of a zone file, packed into tables and sorted by name.
//!
//! Records may come in any order, so no leaf is known before the file ends. There is a table for each
//! [part](super::spill), and only a few are in memory at a time.
//!
//! ```text
//! table = run*
//! run   = length:1 path row* 0x00
//! row   = 0x01 line:8 type:2 ttl:4 length:2 rdata
//! ```

use std::ops::Range;

use bytes::BufMut;
use domain::base::iana::Rtype;
use rayon::slice::ParallelSliceMut;

use super::spill::{Batch, part_of};
use crate::names::labels;

const END_OF_RUN: u8 = 0;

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

/// Records that follow each other in the file and have one name.
pub(super) struct Run(Range<usize>);

/// The bytes of tables that are being filled. A name just below the apex is in one with all names below it.
#[derive(Default)]
pub(super) struct Tables {
    pub apex: Vec<u8>,
    pub below: Batch,
    /// That of the record that was pushed last.
    pub last_owner: Option<Vec<u8>>,
}

impl Tables {
    /// `owner` is the labels below the apex, in wire form.
    pub fn push(&mut self, owner: &[u8], row: Row) {
        let table = match owner {
            [] => &mut self.apex,
            _ => self.below.entry(part_of(owner)).or_default(),
        };
        if self.last_owner.as_deref() == Some(owner) {
            table.pop();
        } else {
            table.put_u8(owner.len() as u8);
            push_reversed(owner, table);
            owner.clone_into(self.last_owner.get_or_insert_default());
        }
        table.put_u8(1);
        table.put_u64_le(row.line);
        table.put_u16_le(row.rtype.to_int());
        table.put_u32_le(row.ttl);
        table.put_u16_le(row.rdata.len() as u16);
        table.put_slice(row.rdata);
        table.put_u8(END_OF_RUN);
    }
}

pub(super) struct Table {
    pub bytes: Vec<u8>,
}

impl Table {
    /// Its runs, sorted so that each name comes right before all the names below it.
    pub fn sorted_runs(&self) -> Vec<Run> {
        let (mut runs, mut start) = (Vec::new(), 0);
        while let Some(length) = self.bytes.get(start) {
            let mut rest = &self.bytes[start + 1 + usize::from(*length)..];
            while take_row(&mut rest).is_some() {}
            let end = self.bytes.len() - rest.len();
            runs.push(Run(std::mem::replace(&mut start, end)..end));
        }
        runs.par_sort_unstable_by(|a, b| (self.path(a), a.0.start).cmp(&(self.path(b), b.0.start)));
        runs
    }

    /// The labels from the apex down to the run's name. An ancestor's path is a prefix of it.
    pub fn path(&self, run: &Run) -> &[u8] {
        &self.bytes[run.0.start + 1..][..usize::from(self.bytes[run.0.start])]
    }

    pub fn rows(&self, run: &Run) -> impl Iterator<Item = Row<'_>> {
        let mut rest = &self.bytes[run.0.start + 1 + self.path(run).len()..run.0.end];
        std::iter::from_fn(move || take_row(&mut rest))
    }
}

fn take_row<'a>(rest: &mut &'a [u8]) -> Option<Row<'a>> {
    rest.split_off_first().filter(|tag| **tag != END_OF_RUN)?;
    let line = u64::from_le_bytes(take(rest)?);
    let rtype = Rtype::from_int(u16::from_le_bytes(take(rest)?));
    let ttl = u32::from_le_bytes(take(rest)?);
    let len = u16::from_le_bytes(take(rest)?);
    Some(Row { line, rtype, ttl, rdata: rest.split_off(..usize::from(len))? })
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}
