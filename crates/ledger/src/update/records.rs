//! A set of records, grouped into RRsets, with the four edits of RFC 2136 section 2.5.
//!
//! Names and RDATA are borrowed from the zone and from the update, in wire form and lower case.

use bytes::Bytes;
use domain::base::iana::Rtype;
use septet_zone::{Leaf, Name, rules::record_bytes};
use std::ops::Range;

pub(crate) use septet_zone::leaf::RecordView as Record;

/// Sorted by [`Record::key`], with no key twice.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Records<'a>(Vec<Record<'a>>);

impl<'a> Records<'a> {
    /// Those at the leaves' names, and their glue.
    pub fn of(leaves: impl IntoIterator<Item = Leaf<'a>>) -> Self {
        let mut all = Vec::with_capacity(8);
        for leaf in leaves {
            for rrset in leaf.rrsets() {
                let (name, rtype, ttl) = (leaf.name(), rrset.rtype, rrset.ttl);
                all.extend(rrset.rdatas().map(|rdata| Record { name, rtype, ttl, rdata }));
            }
            let glue = leaf.glue();
            all.extend(glue.map(|it| Record {
                name: it.name,
                rtype: it.rtype,
                ttl: it.ttl,
                rdata: it.rdata,
            }));
        }
        all.sort_unstable_by_key(Record::key);
        Self(all)
    }

    pub fn as_slice(&self) -> &[Record<'a>] {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Their size in a message without compression.
    pub fn bytes(&self) -> usize {
        self.iter().map(|record| record_bytes(record.name, record.rdata)).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Record<'a>> + Clone {
        self.0.iter()
    }

    /// None of them is empty.
    pub fn rrsets(&self) -> impl Iterator<Item = &[Record<'a>]> {
        self.0.chunk_by(|a, b| (a.rtype, a.name) == (b.rtype, b.name))
    }

    /// Empty if there is no such RRset.
    pub fn rrset(&self, name: &[u8], rtype: Rtype) -> &[Record<'a>] {
        &self.0[self.range(name, Some(rtype))]
    }

    pub fn has_name(&self, name: &[u8]) -> bool {
        !self.range(name, None).is_empty()
    }

    /// Whatever its TTL.
    pub fn contains(&self, record: &Record) -> bool {
        self.search(record).is_ok()
    }

    /// All records of an RRset have one TTL (RFC 2181 section 5.2): that of the last one added.
    pub fn add(&mut self, record: Record<'a>) {
        let rrset = self.range(record.name, Some(record.rtype));
        self.0[rrset].iter_mut().for_each(|other| other.ttl = record.ttl);
        if let Err(at) = self.search(&record) {
            self.0.insert(at, record);
        }
    }

    pub fn delete(&mut self, record: &Record) {
        if let Ok(at) = self.search(record) {
            self.0.remove(at);
        }
    }

    /// Deletes the RRset of `rtype` at `name`, or all RRsets there.
    pub fn delete_all(&mut self, name: &[u8], rtype: Option<Rtype>) {
        self.0.drain(self.range(name, rtype));
    }

    /// A copy that borrows nothing.
    pub fn to_owned(&self, cut: &Name) -> Vec<septet_zone::Record> {
        let copy = |&Record { name, rtype, ttl, rdata }: &Record| {
            let name = if name == cut.as_slice() { cut.clone() } else { to_name(name) };
            septet_zone::Record { name, rtype, ttl, rdata: Bytes::copy_from_slice(rdata) }
        };
        self.iter().map(copy).collect()
    }

    fn search(&self, record: &Record) -> Result<usize, usize> {
        self.0.binary_search_by(|other| other.key().cmp(&record.key()))
    }

    fn range(&self, name: &[u8], rtype: Option<Rtype>) -> Range<usize> {
        let order = |it: &Record| (it.name, rtype.and(Some(it.rtype))).cmp(&(name, rtype));
        self.0.partition_point(|it| order(it).is_lt())
            ..self.0.partition_point(|it| order(it).is_le())
    }
}

pub(super) fn to_name(wire: &[u8]) -> Name {
    Name::from_octets(Bytes::copy_from_slice(wire)).expect("names are checked when they are read")
}
