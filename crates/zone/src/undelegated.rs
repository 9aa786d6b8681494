//! Names that have an owner and no delegation.
//!
//! Every leaf of a served zone is a link of the NSEC3 chain, so such a name has no leaf, and the
//! ledger keeps it. Its glue stays in the zone as ordinary signed addresses: *orphan glue*.
//!
//! An import hands these names to the ledger as extra entries of its trie, which the zone's digest
//! in the genesis file then covers. The first blocks take them out, before the zone is signed.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use domain::base::iana::Rtype;

use crate::draft::is_address;
use crate::trie::{Changes, Key, Prefix};
use crate::{Draft, Leaf, Name, Node, Owner, Record, Trie};

/// The keys of the extra entries start so. No name has such a hash.
const ENTRY_PREFIX: [u8; 12] = [0; 12];
/// The entries from this one on are for holds, locks and reservations.
const FIRST_OTHER_INDEX: u64 = 1 << 63;
/// This last one says that the import is a restore.
const RESTORE_INDEX: u64 = u64::MAX;
/// Two entries of the books, without the name in one of them.
const BYTES_PER_LABEL: usize = 96;

/// Such a name lists no more hosts than this, which no delegation has room for.
pub const MAX_HOSTS: usize = 8192;

/// In an owners file, this word after a registrar says that the name is its own without a delegation.
pub const KEYWORD: &str = "undelegated";

/// A name with an owner and no delegation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Undelegated {
    /// In lower case.
    pub name: Name,
    /// Who may delegate it.
    pub owner: Owner,
    /// The names at or below it that have records. A trie that is keyed by hash cannot list them.
    pub hosts: BTreeSet<Name>,
}

/// An imported `zone` with an extra entry for each of `names`.
pub fn attach(zone: &Trie, names: &[Undelegated]) -> Trie {
    let entry = |(Undelegated { name, owner, hosts }, index): (&Undelegated, u64)| {
        let stub = |host: &Name| Record {
            name: host.clone(),
            rtype: Rtype::A,
            ttl: 0,
            rdata: Bytes::new(),
        };
        let node = Node {
            owner: *owner,
            glue: hosts.iter().map(stub).collect(),
            ..Node::new(name.clone())
        };
        (entry_key(index), Some(node.encode()))
    };
    zone.apply(&names.iter().zip(0..).map(entry).collect::<Changes>())
}

/// The same with further entries, which the ledger reads. Each must look like a leaf.
pub(crate) fn attach_others(zone: &Trie, leaves: impl Iterator<Item = Bytes>) -> Trie {
    let entry = |(leaf, index)| (entry_key(index), Some(leaf));
    zone.apply(&leaves.zip(FIRST_OTHER_INDEX..).map(entry).collect::<Changes>())
}

/// The same with the entry that says that an earlier cluster has served this zone, whose apex is `origin`.
pub fn attach_restore(zone: &Trie, origin: &Name) -> Trie {
    let entry = (entry_key(RESTORE_INDEX), Some(Node::new(origin.clone()).encode()));
    zone.apply(&Changes::from_iter([entry]))
}

fn entry_key(index: u64) -> Key {
    let mut key = Key::default();
    key[ENTRY_PREFIX.len()..].copy_from_slice(&index.to_be_bytes());
    key
}

/// An extra entry of an import.
pub enum Attached {
    /// From [`attach`].
    Undelegated(Undelegated),
    /// From [`marks::attach`](crate::marks::attach), for [`Marked::decode`](crate::marks::Marked::decode).
    Marked(Bytes),
    /// From [`attach_restore`].
    Restore,
}

/// Where the extra entries lie. Unlike all other keys of a zone, theirs are no hashes.
pub fn entries_prefix() -> Prefix {
    Prefix::new(&entry_key(0), 8 * ENTRY_PREFIX.len())
}

/// About what the books need for an extra entry. Each name above it may get two entries of its own.
pub(crate) fn bytes_in_books(value: &[u8]) -> usize {
    let names = crate::names::suffixes(Leaf::new(value).name());
    value.len() + names.map(|name| name.len() + BYTES_PER_LABEL).sum::<usize>()
}

pub(crate) fn attached(key: &Key, value: &[u8]) -> Attached {
    if *key == entry_key(RESTORE_INDEX) {
        return Attached::Restore;
    } else if *key >= entry_key(FIRST_OTHER_INDEX) {
        return Attached::Marked(Bytes::copy_from_slice(value));
    }
    let Node { name, owner, glue, .. } = Node::decode(value);
    let hosts = glue.into_iter().map(|stub| stub.name).collect();
    Attached::Undelegated(Undelegated { name, owner, hosts })
}

/// Copies of the leaves that are no delegations.
pub fn own_leaves(zone: &Draft) -> Vec<Vec<u8>> {
    zone.leaves_where(|leaf| !leaf.is_delegation())
}

/// Each name at and below which there are only addresses, with the names that have them.
pub fn hosts_by_name<'a>(leaves: impl Iterator<Item = Leaf<'a>>) -> BTreeMap<Name, BTreeSet<Name>> {
    let has_only_addresses = |leaf: &Leaf| {
        !leaf.is_delegation() && !leaf.is_seal() && leaf.rrsets().all(|it| is_address(it.rtype))
    };
    let mut leaves = Vec::from_iter(leaves.filter(has_only_addresses));
    leaves.sort_by_key(|leaf| leaf.name().len());
    let (mut found, mut children) =
        (BTreeMap::new(), BTreeMap::<Name, (u32, BTreeSet<Name>)>::new());
    for leaf in leaves.into_iter().rev() {
        let name =
            Name::from_octets(Bytes::copy_from_slice(leaf.name())).expect("a leaf has a name");
        let (count, mut hosts) = children.remove(&name).unwrap_or_default();
        if count == leaf.children() {
            hosts.extend(leaf.rrsets().next().map(|_| name.clone()));
            let siblings = children.entry(name.parent().expect("the apex has an SOA")).or_default();
            siblings.0 += 1;
            siblings.1.extend(hosts.iter().cloned());
            found.insert(name, hosts);
        }
    }
    found
}

/// The highest names at and below which there are only addresses, of which a delegation uses one
/// and the apex none. If all of them are below it and used, the name is `registrar`'s. Otherwise it
/// may be a name such as `nic` or `ns`, and is the registry's. No suffix such as `co` is among them.
///
/// `own` is what [`own_leaves`] gives for the `zone`.
pub fn above_orphan_glue(
    zone: &Draft,
    own: &[Vec<u8>],
    registrar: Owner,
    is_suffix: impl Fn(&Name) -> bool,
) -> Vec<Undelegated> {
    let mut all = hosts_by_name(own.iter().map(|it| Leaf::new(it)));
    all.retain(|name, _| !is_suffix(name));
    let is_highest = |name: &Name| name.parent().is_some_and(|parent| !all.contains_key(&parent));
    let of_apex = zone.apex().rrset(Rtype::NS).into_iter().flat_map(|rrset| rrset.rdatas());
    let of_apex = BTreeSet::from_iter(of_apex);
    let serves_apex = |host: &Name| of_apex.contains(host.as_slice());
    let highest = all.iter().filter(|(name, all)| is_highest(name) && !all.iter().any(serves_apex));
    let hosts = highest.clone().flat_map(|(_, hosts)| hosts).map(|it| it.as_slice());
    let used = zone.used_servers(&hosts.collect());
    let judge = |(name, hosts): (&Name, &BTreeSet<Name>)| {
        let count = hosts.iter().filter(|it| used.contains(it.as_slice())).count();
        let is_only_glue = count == hosts.len() && !hosts.contains(name);
        let owner = if is_only_glue { registrar } else { Owner::REGISTRY };
        (count > 0).then(|| Undelegated { name: name.clone(), owner, hosts: hosts.clone() })
    };
    highest.filter_map(judge).collect()
}
