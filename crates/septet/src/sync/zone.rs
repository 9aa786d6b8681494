//! A zone as a set of registered names, whether it comes from the cluster or from files.

use domain::base::iana::Rtype;
use rayon::prelude::*;
use septet_zone::{
    Draft, Leaf, Name, Owner, Place, Record, Trie,
    marks::{Holds, Marked, Marks},
    trie::Key,
    undelegated::Undelegated,
};
use std::collections::{BTreeSet, HashMap, HashSet};

/// What an update can change of one name.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Domain {
    /// Its registrar. Empty for a name that is free.
    pub owner: String,
    /// Sorted. Without NS records they are orphan glue.
    pub records: Vec<Record>,
    pub holds: Holds,
}

impl Domain {
    pub fn has_ns(&self) -> bool {
        self.records.iter().any(|record| record.rtype == Rtype::NS)
    }

    pub fn is_in_dns(&self) -> bool {
        self.has_ns() && !self.holds.any()
    }
}

pub(super) struct Zone {
    trie: Trie,
    pub draft: Draft,
    pub undelegated: HashMap<Name, Undelegated>,
    pub marked: HashMap<Name, Marked>,
}

impl Zone {
    pub fn new(
        origin: &Name,
        trie: Trie,
        undelegated: Vec<Undelegated>,
        marked: Vec<Marked>,
    ) -> Self {
        Self {
            draft: Draft::new(origin.clone(), trie.clone()),
            trie,
            undelegated: undelegated.into_iter().map(|it| (it.name.clone(), it)).collect(),
            marked: marked.into_iter().map(|it| (it.name.clone(), it)).collect(),
        }
    }

    pub fn marks(&self, name: &Name) -> Marks {
        self.marked.get(name).map(|it| it.marks).unwrap_or_default()
    }

    /// None unless just this name is registered.
    pub fn owner(&self, name: &Name) -> Option<Owner> {
        let cut = self.draft.leaf(name.as_slice()).filter(Leaf::is_delegation);
        cut.map(|leaf| leaf.owner()).or_else(|| Some(self.undelegated.get(name)?.owner))
    }

    /// The records of the delegation at just this name, in the DNS or on hold, in their order.
    pub fn delegation(&self, name: &Name) -> Vec<Record> {
        sorted(match self.draft.find(name) {
            Place::Delegation { cut, delegation } if cut == *name => delegation.records,
            _ => self.marked.get(name).map(|it| it.records.clone()).unwrap_or_default(),
        })
    }

    /// The records of `hosts` that lie in no delegation, in their order.
    pub fn orphan_glue(&self, hosts: Option<&BTreeSet<Name>>) -> Vec<Record> {
        let records = hosts.into_iter().flatten().flat_map(|host| match self.draft.find(host) {
            Place::Registry(records) => records,
            _ => Vec::new(),
        });
        sorted(records.collect())
    }

    /// The owner of each delegation, in the DNS or on hold.
    pub fn owners(&self) -> impl Iterator<Item = Owner> {
        let cuts = self.trie.iter().map(|(_, leaf)| Leaf::new(leaf)).filter(Leaf::is_delegation);
        let held = self.marked.values().filter(|it| it.marks.holds.any());
        cuts.map(|leaf| leaf.owner()).chain(held.filter_map(|it| self.owner(&it.name)))
    }

    /// The name servers in use that lie in the zone, in no delegation, and have no records.
    pub fn absent_servers(&self) -> HashSet<Name> {
        let servers = self.draft.leaves().flat_map(|leaf| {
            let all = leaf.rrset(Rtype::NS).into_iter().flat_map(|it| it.rdatas());
            all.filter(|it| it.ends_with(self.draft.origin().as_slice()))
        });
        let names = HashSet::<&[u8]>::from_iter(servers).into_iter();
        let is_absent = |name: &Name| {
            name.ends_with(self.draft.origin())
                && self.draft.leaf(name.as_slice()).is_none_or(|it| it.is_empty_non_terminal())
                && !name
                    .iter_suffixes()
                    .any(|it| self.draft.leaf(it.as_slice()).is_some_and(|it| it.is_delegation()))
        };
        names.flat_map(|it| Name::from_octets(it.to_vec().into())).filter(is_absent).collect()
    }

    /// The names at which the two zones have other records, or delegations of which `is_moved`.
    /// Both tries are in the same order, so this reads each once and decodes nothing.
    pub fn differences(
        &self,
        other: &Self,
        is_moved: impl Fn(Owner, Owner) -> bool + Sync,
    ) -> Vec<Name> {
        let in_part = |first: u8| {
            let start: Key = std::array::from_fn(|at| if at == 0 { first } else { 0 });
            let [mut ours, mut theirs] = [self, other].map(|zone| {
                zone.trie.iter_from(&start).take_while(move |(key, _)| key[0] == first).peekable()
            });
            let mut names = Vec::new();
            while let Some(key) = ours.peek().into_iter().chain(theirs.peek()).map(|it| it.0).min()
            {
                let [a, b] = [&mut ours, &mut theirs]
                    .map(|leaves| leaves.next_if(|it| it.0 == key).map(|it| Leaf::new(it.1)));
                let cuts = a.zip(b).filter(|(a, b)| a.is_delegation() && b.is_delegation());
                if a.into_iter().flat_map(content).ne(b.into_iter().flat_map(content))
                    || cuts.is_some_and(|(a, b)| is_moved(a.owner(), b.owner()))
                {
                    names.extend(
                        a.or(b).and_then(|it| Name::from_octets(it.name().to_vec().into()).ok()),
                    );
                }
            }
            names
        };
        (0..=u8::MAX).into_par_iter().flat_map_iter(in_part).collect()
    }
}

/// A leaf's records, without what the cluster itself keeps up: its keys, its seal and the serial.
fn content(leaf: Leaf<'_>) -> impl Iterator<Item = (&[u8], Rtype, u32, [&[u8]; 2])> {
    const OF_SIGNER: [Rtype; 4] = [Rtype::DNSKEY, Rtype::NSEC3PARAM, Rtype::CDS, Rtype::CDNSKEY];
    /// The serial, and the four numbers behind it.
    const SOA_END_BYTES: usize = 20;
    let rrsets = leaf.rrsets().filter(move |it| !leaf.is_seal() && !OF_SIGNER.contains(&it.rtype));
    let own = rrsets.flat_map(move |it| {
        it.rdatas().map(move |rdata| {
            let is_soa = it.rtype == Rtype::SOA;
            let (start, end) = rdata.split_at(rdata.len() - if is_soa { SOA_END_BYTES } else { 0 });
            (
                leaf.name(),
                it.rtype,
                it.ttl,
                [start, end.get(size_of::<u32>()..).unwrap_or_default()],
            )
        })
    });
    own.chain(leaf.glue().map(|it| (it.name, it.rtype, it.ttl, [it.rdata, &[]])))
}

pub(super) fn is_glue(record: &Record) -> bool {
    matches!(record.rtype, Rtype::A | Rtype::AAAA)
}

pub(super) fn sorted(mut records: Vec<Record>) -> Vec<Record> {
    records.sort();
    records
}
