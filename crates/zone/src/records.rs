//! A sealed version as plain records, for zone files and for secondaries.

use std::collections::BTreeSet;

use bytes::Bytes;
use domain::base::iana::Rtype;

use crate::leaf::{Rrset, Signer};
use crate::seal::{SEAL_LABEL, SEAL_TTL_S};
use crate::trie::{Key, Prefix};
use crate::{Name, Node, Record, Snapshot, nsec3};

/// Turns the leaves of one version into records, signatures and the NSEC3 chain included.
pub struct Records<'a> {
    snapshot: &'a Snapshot,
    signer: Signer,
    soa: Record,
    nsec3_ttl: u32,
}

impl<'a> Records<'a> {
    /// None if the zone has no SOA at its origin.
    pub fn new(snapshot: &'a Snapshot) -> Option<Self> {
        let origin = snapshot.origin();
        let apex = Node::decode(snapshot.trie().get(&nsec3::hash(origin.as_slice()))?);
        let soa = apex.rrset(Rtype::SOA)?;
        let soa = record(origin, soa.ttl, Rtype::SOA, soa.rdatas.first()?.clone());
        let signer = Signer::new(origin.clone(), snapshot.key());
        Some(Records { snapshot, signer, nsec3_ttl: nsec3::negative_ttl(soa.ttl, &soa.rdata), soa })
    }

    /// The zone's SOA.
    pub fn soa(&self) -> &Record {
        &self.soa
    }

    /// The SOA's signatures.
    pub fn soa_signatures(&self) -> impl Iterator<Item = Record> + use<> {
        let covers_soa = |it: &Record| it.rdata.starts_with(&Rtype::SOA.to_int().to_be_bytes());
        let apex = self.at(&nsec3::hash(self.snapshot.origin().as_slice()));
        apex.into_iter().filter(move |it| it.rtype == Rtype::RRSIG && covers_soa(it))
    }

    /// The records of an AXFR, which begins and ends with the SOA.
    pub fn transfer(&self) -> impl Iterator<Item = Record> {
        [self.soa.clone()].into_iter().chain(self.all_but_soa()).chain([self.soa.clone()])
    }

    /// Every record but the SOA.
    pub fn all_but_soa(&self) -> impl Iterator<Item = Record> {
        let records = self.snapshot.trie().scan(Prefix::ALL).flat_map(|(_, it)| self.of_leaf(&it));
        records.filter(|record| record.rtype != Rtype::SOA)
    }

    /// The records that `other`, a version of the same zone, does not have. The SOA is left out.
    pub fn missing_from(&self, other: &Self) -> impl Iterator<Item = Record> {
        // The seal's records are not in its leaf, so they differ where the leaves do not.
        let seal = nsec3::hash(&[SEAL_LABEL, self.snapshot.origin().as_slice()].concat());
        let changed = self.snapshot.trie().diff(other.snapshot.trie()).map(|(key, _)| key);
        let keys = changed.filter(move |key| *key != seal).chain([seal]);
        keys.flat_map(|key| &self.at(&key) - &other.at(&key))
            .filter(|record| record.rtype != Rtype::SOA)
    }

    fn at(&self, key: &Key) -> BTreeSet<Record> {
        self.snapshot.trie().read(key).into_iter().flat_map(|value| self.of_leaf(&value)).collect()
    }

    /// The SOA comes first, and the NSEC3 record last.
    pub(crate) fn of_leaf(&self, value: &[u8]) -> Vec<Record> {
        let mut node = Node::decode(value);
        let mut out = self.of_node(&mut node);
        self.push_link(&mut out, &node);
        out
    }

    /// Those of a leaf, but for its [link](Self::link).
    pub(crate) fn at_name(&self, value: &[u8]) -> Vec<Record> {
        self.of_node(&mut Node::decode(value))
    }

    /// A leaf's NSEC3 record, and its signatures.
    pub(crate) fn link(&self, value: &[u8]) -> Vec<Record> {
        let mut out = Vec::new();
        self.push_link(&mut out, &Node::decode(value));
        out
    }

    fn push_link(&self, out: &mut Vec<Record>, node: &Node) {
        self.push_rrset(out, &node.nsec3_name(self.snapshot.origin()), &node.nsec3(self.nsec3_ttl));
    }

    fn of_node(&self, node: &mut Node) -> Vec<Record> {
        let (origin, seal, mut out) = (self.snapshot.origin(), self.snapshot.seal(), Vec::new());
        node.rrsets.sort_by_key(|rrset| rrset.rtype != Rtype::SOA);
        for rrset in &node.rrsets {
            self.push_rrset(&mut out, &node.name, rrset);
        }
        if node.is_seal && node.rrsets.is_empty() {
            let rrsig = seal.rrsig_rdata(origin, self.snapshot.key());
            out.push(record(&node.name, SEAL_TTL_S, Rtype::TXT, seal.txt_rdata().into()));
            out.push(record(&node.name, SEAL_TTL_S, Rtype::RRSIG, rrsig.into()));
        }
        out.extend_from_slice(&node.glue);
        out
    }

    fn push_rrset(&self, out: &mut Vec<Record>, name: &Name, rrset: &Rrset) {
        let Rrset { rtype, ttl, .. } = *rrset;
        out.extend(rrset.rdatas.iter().map(|rdata| record(name, ttl, rtype, rdata.clone())));
        let rrsigs = self.signer.rrsigs(name, rrset);
        out.extend(rrsigs.map(|rdata| record(name, ttl, Rtype::RRSIG, rdata)));
    }
}

fn record(name: &Name, ttl: u32, rtype: Rtype, rdata: Bytes) -> Record {
    Record { name: name.clone(), rtype, ttl, rdata }
}
