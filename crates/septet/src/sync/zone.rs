//! A zone as a set of registered names, whether it comes from the cluster or from files.

use domain::base::iana::Rtype;
use rayon::prelude::*;
use septet_zone::{
    Draft, Leaf, Name, Owner, Place, Record, Trie,
    marks::{Holds, Marked, Marks},
    nsec3,
    trie::Prefix,
    undelegated::Undelegated,
};
use std::collections::{BTreeSet, HashMap, HashSet};

/// What an update can change of one name.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Domain {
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

    /// How many delegations there are, in the DNS or on hold, and how many of them are `own`'s.
    pub fn count_delegations(&self, own: Option<Owner>) -> (usize, usize) {
        let count = |(all, owned), owner| (all + 1, owned + usize::from(Some(owner) == own));
        let parts = self.draft.read_in_parts(|leaves| {
            leaves.filter(Leaf::is_delegation).map(|leaf| leaf.owner()).fold((0, 0), count)
        });
        let in_dns = parts.into_iter().fold((0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
        let held = self.marked.values().filter(|it| it.marks.holds.any());
        held.filter_map(|it| self.owner(&it.name)).fold(in_dns, count)
    }

    /// The name servers in use that lie in the zone, in no delegation, and have no records.
    pub fn absent_servers(&self) -> HashSet<Name> {
        let (origin, read) =
            (self.draft.origin(), |name: &Name| self.trie.read(&nsec3::hash(name.as_slice())));
        let is_absent = |name: &Name| {
            let mut below_apex = name.iter_suffixes().take_while(|it| it != origin);
            name.ends_with(origin)
                && !below_apex.any(|it| read(&it).is_some_and(|it| Leaf::new(&it).is_delegation()))
                && read(name).is_none_or(|it| Leaf::new(&it).is_empty_non_terminal())
        };
        let parts = self.draft.read_in_parts(|leaves| {
            let servers =
                leaves.filter_map(|leaf| leaf.rrset(Rtype::NS)).flat_map(|it| it.rdatas());
            let names =
                HashSet::<&[u8]>::from_iter(servers.filter(|it| it.ends_with(origin.as_slice())));
            let names = names.into_iter().flat_map(|it| Name::from_octets(it.to_vec().into()));
            Vec::from_iter(names.filter(is_absent))
        });
        parts.into_iter().flatten().collect()
    }

    /// The names at which the two zones have other records, or delegations of which `is_moved`.
    /// Both tries are in the same order, so this merges them, and keeps no leaf.
    pub fn differences(
        &self,
        other: &Self,
        is_moved: impl Fn(Owner, Owner) -> bool + Sync,
    ) -> Vec<Name> {
        let in_part = |part| {
            let [mut ours, mut theirs] = [self, other].map(|zone| zone.trie.scan(part).peekable());
            let mut names = Vec::new();
            while let Some(key) = ours.peek().into_iter().chain(theirs.peek()).map(|it| it.0).min()
            {
                let entries =
                    [&mut ours, &mut theirs].map(|leaves| leaves.next_if(|it| it.0 == key));
                let [a, b] = entries.each_ref().map(|it| it.as_ref().map(|it| Leaf::new(&it.1)));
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
        Vec::from_iter(Prefix::all_of(8)).into_par_iter().flat_map_iter(in_part).collect()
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

pub(crate) fn is_glue(record: &Record) -> bool {
    matches!(record.rtype, Rtype::A | Rtype::AAAA)
}

pub(crate) fn sorted(mut records: Vec<Record>) -> Vec<Record> {
    records.sort();
    records
}
