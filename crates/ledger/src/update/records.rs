//! A set of records, grouped into RRsets, with the four edits of RFC 2136 section 2.5.

use super::allowance::record_bytes;
use bytes::Bytes;
use domain::base::iana::Rtype;
use septet_zone::{Name, Record};
use std::collections::{BTreeMap, BTreeSet};

/// Keyed by the bytes of the lower-case name: DNS's own order of names is slow for deep ones.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Records(BTreeMap<(Bytes, Rtype), Rrset>);

/// Never empty.
#[derive(Clone, PartialEq)]
pub(super) struct Rrset {
    pub name: Name,
    pub rtype: Rtype,
    pub ttl: u32,
    pub rdatas: BTreeSet<Bytes>,
}

impl Records {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Their size in a message without compression.
    pub fn bytes(&self) -> usize {
        let of = |rrset: &Rrset| -> usize {
            rrset.rdatas.iter().map(|rdata| record_bytes(&rrset.name, rdata)).sum()
        };
        self.rrsets().map(of).sum()
    }

    pub fn rrsets(&self) -> impl Iterator<Item = &Rrset> {
        self.0.values()
    }

    pub fn rrset(&self, name: &Name, rtype: Rtype) -> Option<&Rrset> {
        self.0.get(&key(name, rtype))
    }

    pub fn rrsets_at(&self, name: &Name) -> impl Iterator<Item = &Rrset> {
        let all_types = key(name, Rtype::from_int(0))..=key(name, Rtype::from_int(u16::MAX));
        self.0.range(all_types).map(|(_, rrset)| rrset)
    }

    /// All records of an RRset have one TTL (RFC 2181 section 5.2): that of the last one added.
    pub fn add(&mut self, Record { name, rtype, ttl, rdata }: Record) {
        let entry = self.0.entry(key(&name, rtype));
        let rrset = entry.or_insert(Rrset { name, rtype, ttl, rdatas: BTreeSet::new() });
        rrset.ttl = ttl;
        rrset.rdatas.insert(rdata);
    }

    pub fn delete(&mut self, record: &Record) {
        if let Some(rrset) = self.0.get_mut(&key(&record.name, record.rtype)) {
            rrset.rdatas.remove(&record.rdata);
            if rrset.rdatas.is_empty() {
                self.delete_rrset(&record.name, record.rtype);
            }
        }
    }

    pub fn delete_rrset(&mut self, name: &Name, rtype: Rtype) {
        self.0.remove(&key(name, rtype));
    }

    pub fn delete_name(&mut self, name: &Name) {
        let rtypes: Vec<Rtype> = self.rrsets_at(name).map(|rrset| rrset.rtype).collect();
        rtypes.into_iter().for_each(|rtype| self.delete_rrset(name, rtype));
    }
}

impl Rrset {
    pub fn records(&self) -> impl Iterator<Item = Record> {
        self.rdatas.iter().map(|rdata| Record {
            name: self.name.clone(),
            rtype: self.rtype,
            ttl: self.ttl,
            rdata: rdata.clone(),
        })
    }
}

impl FromIterator<Record> for Records {
    fn from_iter<I: IntoIterator<Item = Record>>(records: I) -> Self {
        let mut all = Self::default();
        records.into_iter().for_each(|record| all.add(record));
        all
    }
}

fn key(name: &Name, rtype: Rtype) -> (Bytes, Rtype) {
    (name.as_octets().clone(), rtype)
}
