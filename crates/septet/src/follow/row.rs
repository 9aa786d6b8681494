//! What a copy of the zone has at one name, and the key under which it lies.

use borsh::{BorshDeserialize, BorshSerialize};
use domain::base::iana::Rtype;
use septet_zone::{Name, Owner, Record, marks::Marks, names};
use std::ops::Range;

/// What each signer keeps up by itself. BIND notes how far it has signed in the last.
const OF_SIGNER: [Rtype; 10] = [
    Rtype::SOA,
    Rtype::RRSIG,
    Rtype::NSEC,
    Rtype::NSEC3,
    Rtype::NSEC3PARAM,
    Rtype::DNSKEY,
    Rtype::CDS,
    Rtype::CDNSKEY,
    Rtype::ZONEMD,
    Rtype::from_int(65_534),
];

/// Neither copy has such records.
pub(super) fn is_of_signer(rtype: Rtype) -> bool {
    OF_SIGNER.contains(&rtype)
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Row {
    /// Each record's type, data and own TTL, sorted. Those of a held name are here too.
    records: Vec<(u16, Vec<u8>, u32)>,
    /// In the cluster's copy, if just this name is registered.
    pub owner: Option<Owner>,
    pub marks: Marks,
}

impl Row {
    pub fn has_ns(&self) -> bool {
        self.records.iter().any(|it| it.0 == Rtype::NS.to_int())
    }

    pub fn has_records(&self) -> bool {
        !self.records.is_empty()
    }

    /// Whether the `cluster` serves something else than this row of the primary's.
    pub fn differs_from(&self, cluster: &Self) -> bool {
        self.served().ne(cluster.served()) || cluster.marks.holds.any() && self.has_ns()
    }

    pub fn records(self, name: Name) -> impl Iterator<Item = Record> {
        let record = |(rtype, rdata, ttl): (_, &[u8], _)| Record {
            name: name.clone(),
            rtype: Rtype::from_int(rtype),
            ttl,
            rdata: rdata.to_vec().into(),
        };
        Vec::from_iter(self.served().map(record)).into_iter()
    }

    /// Its records, each with the lowest TTL of its RRset, as in an import (RFC 2181 section 5.2).
    fn served(&self) -> impl Iterator<Item = (u16, &[u8], u32)> {
        self.records.chunk_by(|a, b| a.0 == b.0).flat_map(|rrset| {
            let ttl = rrset.iter().fold(u32::MAX, |ttl, it| ttl.min(it.2));
            rrset.iter().map(move |it| (it.0, &it.1[..], ttl))
        })
    }

    pub fn add(&mut self, rtype: Rtype, ttl: u32, rdata: &[u8]) {
        if is_of_signer(rtype) {
            return;
        }
        match self.find(rtype, rdata) {
            Ok(at) => self.records[at].2 = ttl,
            Err(at) => self.records.insert(at, (rtype.to_int(), rdata.into(), ttl)),
        }
    }

    /// False if it was not there.
    pub fn delete(&mut self, rtype: Rtype, rdata: &[u8]) -> bool {
        self.find(rtype, rdata).map(|at| self.records.remove(at)).is_ok()
    }

    pub fn delete_rrset(&mut self, rtype: Rtype) {
        self.records.retain(|it| it.0 != rtype.to_int());
    }

    fn find(&self, rtype: Rtype, rdata: &[u8]) -> Result<usize, usize> {
        self.records.binary_search_by(|it| (it.0, &it.1[..]).cmp(&(rtype.to_int(), rdata)))
    }
}

const END_OF_LABEL: u8 = 0;
/// Comes before a byte that is no greater than itself.
const ESCAPE: u8 = 1;

/// The labels of a lower-case name, from the root down. So keys are in canonical order (RFC 4034
/// section 6.1), in which most primaries send a zone, and a delegation lies beside its glue.
pub(super) fn key_of(name: &[u8]) -> Vec<u8> {
    let mut key = Vec::with_capacity(name.len());
    for rest in Vec::from_iter(names::suffixes(name)).into_iter().rev() {
        for &byte in &rest[1..=usize::from(rest[0])] {
            key.extend((byte <= ESCAPE).then_some(ESCAPE));
            key.push(byte);
        }
        key.push(END_OF_LABEL);
    }
    key
}

pub(super) fn name_of(key: &[u8]) -> Name {
    let (mut bytes, mut labels, mut label) = (key.iter(), Vec::new(), vec![0]);
    while let Some(&byte) = bytes.next() {
        match byte {
            END_OF_LABEL => {
                label[0] = (label.len() - 1) as u8;
                labels.push(std::mem::replace(&mut label, vec![0]));
            }
            ESCAPE => label.extend(bytes.next()),
            _ => label.push(byte),
        }
    }
    labels.reverse();
    Name::from_octets(labels.concat().into()).expect("each key was made of a name")
}

/// The keys of `name` and of all names below it.
pub(super) fn subtree(name: &Name) -> Range<Vec<u8>> {
    let start = key_of(name.as_slice());
    let end = [&start[..start.len() - 1], &[END_OF_LABEL + 1]].concat();
    start..end
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 2016.
    #[test]
    fn an_rrset_with_unequal_ttls_has_the_lowest_that_is_left() {
        let ttls = |row: &Row| Vec::from_iter(row.clone().records(Name::root()).map(|it| it.ttl));
        let (mut primary, mut cluster) = <(Row, Row)>::default();
        for (host, ttl) in [(1, 200), (2, 100), (3, 300)] {
            primary.add(Rtype::A, ttl, &[192, 0, 2, host]);
            cluster.add(Rtype::A, 100, &[192, 0, 2, host]);
        }
        assert_eq!((ttls(&primary), primary.differs_from(&cluster)), (vec![100; 3], false));
        primary.add(Rtype::NS, 900, &[0]);
        primary.delete(Rtype::A, &[192, 0, 2, 2]);
        assert_eq!(ttls(&primary), [200, 200, 900]);
    }

    #[test]
    fn a_subtree_has_just_the_names_below_whatever_their_bytes() {
        let names = ["a", "b.a", r"\000.a", r"a\000", r"a\000b", r"a\001", "a-b", "b"]
            .map(|it| format!("{it}.quill.").parse::<Name>().unwrap());
        let keys = names.each_ref().map(|it| key_of(it.as_slice()));
        assert_eq!(keys.each_ref().map(|it| name_of(it)), names);
        for top in &names {
            let inside = keys.each_ref().map(|it| subtree(top).contains(it));
            assert_eq!(inside, names.each_ref().map(|it| it.ends_with(top)), "{top}");
        }
    }
}
