//! The books' entries for [names that have an owner and no delegation](septet_zone::undelegated).
//! There are none below level 7.
//!
//! Rule: only its owner can delegate such a name, and nobody a name above it. So each name above
//! one has an entry too, which only counts.

use crate::books;
use borsh::{BorshDeserialize, BorshSerialize};
use domain::base::iana::Rtype;
use septet_zone::{
    Delegation, Draft, Name, Owner, Place, Record,
    trie::{Excerpt, Hash, Key, Overlay, Prefix, Trie},
    undelegated::{Undelegated, above_orphan_glue},
};
use std::collections::BTreeSet;

/// What the books have for one name. Names are in wire form and lower case.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Entry {
    name: Vec<u8>,
    /// None if the name is only above others.
    pub owner: Option<Owner>,
    /// The names at or below it that have records, but for those that had them before it got this
    /// entry by losing its own. Only a pass over the whole zone could find those.
    pub hosts: BTreeSet<Vec<u8>>,
    /// How many names below it have an owner and no delegation.
    pub below: u32,
}

fn key(name: &[u8]) -> Key {
    let mut key = books::UNDELEGATED;
    key[1..].copy_from_slice(&blake3::hash(name).as_bytes()[..19]);
    key
}

fn to_name(wire: &[u8]) -> Name {
    Name::from_octets(wire.to_vec().into()).expect("the books hold only valid names")
}

impl Entry {
    pub fn read(books: &Overlay, name: &[u8]) -> Self {
        books.get(&key(name)).map(books::decode).unwrap_or_default()
    }

    fn change(books: &mut Overlay, name: &Name, change: impl FnOnce(&mut Self)) {
        let mut entry = Self { name: name.as_slice().into(), ..Self::read(books, name.as_slice()) };
        change(&mut entry);
        let stays = entry.owner.is_some() || entry.below > 0;
        books.put(key(name.as_slice()), stays.then(|| books::encode(&entry)));
    }

    /// Whether [`Self::hosts`] leaves nothing out. Only then can the name be delegated.
    pub fn lists_all(&self, zone: &Draft) -> bool {
        let hosts = Vec::from_iter(
            self.hosts.iter().chain(self.owner.map(|_| &self.name)).map(|it| to_name(it)),
        );
        let names = hosts.iter().flat_map(Name::iter_suffixes);
        let names = BTreeSet::from_iter(names.filter(|it| it.len() >= self.name.len()));
        let leaves = Vec::from_iter(names.iter().filter_map(|it| zone.leaf(it.as_slice())));
        let children: usize = leaves.iter().map(|leaf| leaf.children() as usize).sum();
        children == leaves.len().saturating_sub(1)
    }

    /// The records of its hosts.
    pub fn records(&self, zone: &Draft) -> Vec<Record> {
        let records = |host: &Vec<u8>| match zone.find(&to_name(host)) {
            Place::Registry(records) => records,
            Place::Delegation { delegation, .. } => delegation.records,
            Place::EmptyNonTerminal | Place::Absent => Vec::new(),
        };
        self.hosts.iter().flat_map(records).collect()
    }
}

/// `name`, and the names between it and the apex.
fn upwards<'a>(name: &'a Name, origin: &Name) -> impl Iterator<Item = Name> + use<'a> {
    name.iter_suffixes().take(name.label_count().saturating_sub(origin.label_count()))
}

/// Whether `name`, or one above it, has an owner and no delegation.
pub(crate) fn is_covered(books: &Overlay, name: &Name, origin: &Name) -> bool {
    upwards(name, origin).any(|it| Entry::read(books, it.as_slice()).owner.is_some())
}

/// Gives a name without a delegation an owner, or with none forgets it.
pub(crate) fn set_owner(books: &mut Overlay, name: &Name, origin: &Name, owner: Option<Owner>) {
    let had_owner = Entry::read(books, name.as_slice()).owner.is_some();
    Entry::change(books, name, |entry| {
        entry.owner = owner;
        entry.hosts.retain(|_| owner.is_some());
    });
    for above in upwards(name, origin).skip(1).filter(|_| had_owner != owner.is_some()) {
        Entry::change(books, &above, |it| {
            it.below = if had_owner { it.below - 1 } else { it.below + 1 }
        });
    }
}

/// Brings the lists of hosts up to date, after `host` has got or lost records.
pub(crate) fn note_host(books: &mut Overlay, zone: &Draft, host: &Name) {
    let has_records = zone.leaf(host.as_slice()).is_some_and(|it| !it.is_empty_non_terminal());
    for name in upwards(host, zone.origin()) {
        if Entry::read(books, name.as_slice()).owner.is_some() {
            Entry::change(books, &name, |entry| {
                entry.hosts.remove(host.as_slice());
                entry.hosts.extend(has_records.then(|| host.as_slice().into()));
            });
        }
    }
}

/// Makes `records` all that is at and below `name`, which has or had an owner and no delegation.
/// With an NS record they are a delegation, and else orphan glue.
pub(crate) fn rewrite(
    books: &mut Overlay,
    zone: &mut Draft,
    name: &Name,
    owner: Owner,
    mut records: Vec<Record>,
) {
    let mut hosts =
        Vec::from_iter(Entry::read(books, name.as_slice()).hosts.iter().map(|it| to_name(it)));
    hosts.push(name.clone());
    hosts.iter().for_each(|host| zone.set_records(host, Vec::new()));
    // Only the entries above it are then left for `note_host`, and mostly there are none.
    set_owner(books, name, zone.origin(), None);
    let mut glue = None;
    if records.iter().any(|record| record.rtype == Rtype::NS) {
        zone.set_delegation(name, Some(Delegation { owner, records }));
    } else {
        records.sort();
        for at_host in records.chunk_by(|a, b| a.name == b.name) {
            zone.set_records(&at_host[0].name, at_host.to_vec());
        }
        glue = Some(BTreeSet::from_iter(records.into_iter().map(|record| record.name)));
    }
    hosts.iter().chain(glue.iter().flatten()).for_each(|host| note_host(books, zone, host));
    add(books, zone.origin(), glue.map(|hosts| Undelegated { name: name.clone(), owner, hosts }));
}

fn add(books: &mut Overlay, origin: &Name, names: impl IntoIterator<Item = Undelegated>) {
    for Undelegated { name, owner, hosts } in names {
        set_owner(books, &name, origin, Some(owner));
        let hosts = hosts.iter().map(|host| host.as_slice().into()).collect();
        Entry::change(books, &name, |entry| entry.hosts = hosts);
    }
}

/// Moves the names that the import has attached to the zone into the books.
pub(crate) fn take_from_import(books: &mut Overlay, zone: &mut Draft) {
    let names = zone.take_undelegated();
    add(books, zone.origin(), names);
}

/// Notes the names above orphan glue when a cluster reaches level 7. That glue has been the
/// registry's, so the names are too. This reads the whole zone, once in a cluster's life.
pub(crate) fn adopt_orphan_glue(books: &mut Overlay, zone: &Draft) {
    add(books, zone.origin(), above_orphan_glue(|| zone.leaves(), Owner::REGISTRY));
}

fn prefix() -> Prefix {
    Prefix::new(&books::UNDELEGATED, 8)
}

/// All such names in `books`, for [`proven_by`].
pub fn prove(books: &Trie) -> Excerpt {
    Excerpt::of(books, prefix())
}

/// All such names in the books that have this root, unless `proof` is false.
pub fn proven_by(proof: &Excerpt, books_root: &Hash) -> Option<Vec<Undelegated>> {
    let read = |(_, value)| {
        let Entry { name, owner, hosts, .. } = books::decode(value);
        let hosts = hosts.iter().map(|host| to_name(host)).collect();
        Some(Undelegated { name: to_name(&name), owner: owner?, hosts })
    };
    Some(proof.verify(books_root, prefix())?.iter().filter_map(read).collect())
}
