//! The books' entries for [names that have an owner and no delegation](septet_zone::undelegated), and
//! for those that are [held, locked or reserved](septet_zone::marks).
//!
//! Rule: only its owner can delegate a name without a delegation, and nobody a name above it or above
//! a reserved one. So each name above those has an entry too, which only counts.

use crate::{books, census, legacy};
use borsh::{BorshDeserialize, BorshSerialize};
use domain::base::iana::Rtype;
use septet_zone::{
    Delegation, Draft, Leaf, Name, Owner, Place, Record, Replacement,
    leaf::Glue,
    marks::{Holds, Marked, Marks},
    names::{path, suffixes},
    trie::{Key, Overlay, Prefix, Trie},
    undelegated::{Attached, MAX_HOSTS, Undelegated},
};
use std::collections::BTreeSet;

/// RFC 1035 section 2.3.4.
pub(crate) const MAX_NAME_BYTES: usize = 255;

/// What the books have for one name. Names are in wire form and lower case.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Entry {
    pub name: Vec<u8>,
    /// None if the name is delegated, or is nobody's.
    pub owner: Option<Owner>,
    /// The names at or below it that have records, but for those that had them before it got this
    /// entry by losing its own. Only a pass over the whole zone could find those.
    ///
    /// Rule: it has only those that could become this name's glue: see
    /// [`Self::should_list`]. Every update below the name reads this list.
    pub hosts: BTreeSet<Vec<u8>>,
    /// How many names below it are reserved, or have an owner and no delegation.
    pub below: u32,
    pub marks: Marks,
}

pub(crate) fn key(name: &[u8]) -> Key {
    books::name_key(books::UNDELEGATED, name)
}

pub(crate) fn to_name(wire: &[u8]) -> Name {
    Name::from_octets(wire.to_vec().into()).expect("the books hold only valid names")
}

impl Entry {
    pub fn read(books: &Overlay, name: &[u8]) -> Self {
        books.get(&key(name)).map(books::decode).unwrap_or_default()
    }

    /// All entries, with their keys.
    pub fn all(books: &Overlay) -> impl Iterator<Item = (Key, Self)> {
        let all = books.iter_from(&books::UNDELEGATED);
        all.take_while(|(key, _)| key[0] == books::UNDELEGATED[0])
            .map(|(key, value)| (*key, books::decode(value)))
    }

    pub fn change(books: &mut Overlay, name: &Name, change: impl FnOnce(&mut Self)) {
        let mut entry = Self { name: name.as_slice().into(), ..Self::read(books, name.as_slice()) };
        change(&mut entry);
        let stays = entry.owner.is_some() || entry.below > 0 || entry.marks.any();
        books.put(key(name.as_slice()), stays.then(|| books::encode(&entry)));
    }

    /// As [`Self::change`], and keeps the counts in the entries above it.
    fn change_and_count(
        books: &mut Overlay,
        name: &Name,
        origin: &Name,
        change: impl FnOnce(&mut Self),
    ) {
        let counts = |entry: &Self| i32::from(entry.owner.is_some() || entry.marks.is_reserved);
        let mut rise = 0;
        Self::change(books, name, |entry| {
            rise -= counts(entry);
            change(entry);
            rise += counts(entry);
        });
        for above in upwards(name, origin).skip(1).filter(|_| rise != 0) {
            Self::change(books, &above, |it| it.below = it.below.saturating_add_signed(rise));
        }
    }

    /// Whether a delegation of this name would take in all that lies below it.
    pub fn is_delegable(&self, zone: &Draft) -> bool {
        self.below == 0 && self.lists_all(zone)
    }

    /// Whether [`Self::hosts`] leaves nothing out.
    pub fn lists_all(&self, zone: &Draft) -> bool {
        let is_known = |it: Leaf| it.is_empty_non_terminal() || self.hosts.contains(it.name());
        self.has_no_other_branch(zone)
            && self.ways_to_hosts().into_iter().filter_map(|it| zone.leaf(it)).all(is_known)
    }

    /// Whether every name below it is one of its hosts, or lies above one.
    pub fn has_no_other_branch(&self, zone: &Draft) -> bool {
        let leaves =
            Vec::from_iter(self.ways_to_hosts().into_iter().filter_map(|it| zone.leaf(it)));
        let children: usize = leaves.iter().map(|leaf| zone.children(leaf) as usize).sum();
        children == leaves.len().saturating_sub(1)
    }

    /// Takes the hosts off its list that it [should not list](Self::should_list). Gives those on the
    /// ways to the others that it has overlooked.
    pub fn trim_hosts(mut self, books: &mut Overlay, zone: &Draft) -> Vec<Vec<u8>> {
        let hosts = self.hosts.iter().filter(|host| self.should_list(books, zone, host));
        let hosts = BTreeSet::from_iter(hosts.take(self.max_hosts()).cloned());
        if hosts != self.hosts {
            Self::change(books, &to_name(&self.name), |it| it.hosts = hosts.clone());
            self.hosts = hosts;
        }
        let unlisted = self.ways_to_hosts().into_iter().filter(|it| !self.hosts.contains(*it));
        unlisted.filter(|it| self.should_list(books, zone, it)).map(Vec::from).collect()
    }

    /// The name, its hosts, and the names between them.
    fn ways_to_hosts(&self) -> BTreeSet<&[u8]> {
        let hosts = self.hosts.iter().chain(self.owner.map(|_| &self.name));
        hosts.flat_map(|host| suffixes(host).take_while(|it| it.len() >= self.name.len())).collect()
    }

    /// Whether `host` has records, and is neither a delegation nor in a lower name that has an owner.
    fn should_list(&self, books: &Overlay, zone: &Draft, host: &[u8]) -> bool {
        let mut lower = suffixes(host).take_while(|it| it.len() > self.name.len());
        zone.leaf(host).is_some_and(|it| !it.is_empty_non_terminal() && !it.is_delegation())
            && (self.below == 0 || lower.all(|it| Self::read(books, it).owner.is_none()))
    }

    /// A registrar must be able to name each of its hosts. The import and updates limit their number.
    fn max_hosts(&self) -> usize {
        let is_open = self.owner == Some(Owner::REGISTRY) && !self.marks.holds.any();
        if is_open { MAX_HOSTS } else { usize::MAX }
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
pub(crate) fn upwards<'a>(name: &'a Name, origin: &Name) -> impl Iterator<Item = Name> + use<'a> {
    name.iter_suffixes().take(name.label_count().saturating_sub(origin.label_count()))
}

/// Whether `name`, or one above it, has an owner and no delegation.
pub(crate) fn is_covered(books: &Overlay, name: &Name, origin: &Name) -> bool {
    upwards(name, origin).any(|it| Entry::read(books, it.as_slice()).owner.is_some())
}

/// Gives a name without a delegation an owner, or with none forgets it.
pub(crate) fn set_owner(books: &mut Overlay, name: &Name, origin: &Name, owner: Option<Owner>) {
    Entry::change_and_count(books, name, origin, |entry| {
        entry.owner = owner;
        entry.hosts.retain(|_| owner.is_some());
    });
}

/// The holds among `marks` must be those that [`set_held`] has set.
pub(crate) fn set_marks(books: &mut Overlay, name: &Name, origin: &Name, marks: Marks) {
    Entry::change_and_count(books, name, origin, |entry| entry.marks = marks);
}

/// The [encoded](Delegation::encode) delegation of a held name.
pub(crate) fn held<'a>(books: &'a Overlay, name: &[u8]) -> Option<&'a [u8]> {
    books.get(&books::name_key(books::HELD, name))
}

/// Keeps the holds and the delegation of a name that is out of the DNS, or with none forgets them.
pub(crate) fn set_held(
    books: &mut Overlay,
    name: &Name,
    origin: &Name,
    held: Option<(Holds, Delegation)>,
) {
    let rise = i32::from(held.is_some()) - i32::from(self::held(books, name.as_slice()).is_some());
    if rise != 0 && !legacy::names::is_unmended(books) {
        count_held(books, name, origin, rise);
    }
    let (holds, delegation) = held.unzip();
    Entry::change(books, name, |entry| entry.marks.holds = holds.unwrap_or_default());
    books.put(books::name_key(books::HELD, name.as_slice()), delegation.map(|it| it.encode(name)));
}

pub(crate) fn count_held(books: &mut Overlay, name: &Name, origin: &Name, rise: i32) {
    for above in upwards(name, origin).skip(1) {
        census::add(books, books::name_key(books::HELD_BELOW, above.as_slice()), rise);
    }
}

/// Whether a name below `name` is held.
pub(crate) fn has_held_below(books: &Overlay, name: &[u8]) -> bool {
    books.get(&books::name_key(books::HELD_BELOW, name)).is_some()
}

/// Whether the zone serves the addresses of `host`, if that lies in a held name.
pub(crate) fn is_served(books: &Overlay, zone: &Draft, host: &[u8]) -> bool {
    census::is_used(books, host)
        || census::servers(zone.apex()).any(|server| server == host)
            && !legacy::names::is_unmended(books)
}

/// The delegation of the held name that `host` is at or below.
pub(crate) fn held_above<'a>(books: &'a Overlay, host: &[u8], origin: &Name) -> Option<&'a [u8]> {
    let labels = suffixes(host).count().saturating_sub(origin.label_count());
    for name in path(host, suffixes(host).nth(labels)?) {
        match Entry::read(books, name) {
            entry if entry.marks.holds.any() => return held(books, name),
            Entry { below: 0, .. } => break,
            _ => {}
        }
    }
    None
}

/// As [`Draft::set_delegation`], and keeps the census.
pub(crate) fn set_delegation(
    books: &mut Overlay,
    zone: &mut Draft,
    cut: &Name,
    new: Option<Delegation>,
) {
    replace(books, zone, cut, zone.prepare(cut, new));
}

/// The same for [`Draft::replace`].
///
/// Rule: a held name's glue is served for as long as a delegation in the DNS uses it. So that does not
/// depend on the order of updates, and no other address below a held name becomes a signed answer.
pub(crate) fn replace(books: &mut Overlay, zone: &mut Draft, cut: &Name, new: Replacement) {
    let hosts = census::count(books, zone.origin(), cut, zone.leaves_of(&new));
    zone.replace(new);
    hosts.iter().for_each(|host| serve_held_glue(books, zone, host));
}

/// If `host` lies in a held name, puts its addresses into the zone or takes them out.
pub(crate) fn serve_held_glue(books: &mut Overlay, zone: &mut Draft, host: &[u8]) {
    let Some(held) = held_above(books, host, zone.origin()) else { return };
    let (name, is_served) = (to_name(host), is_served(books, zone, host));
    let glue = Leaf::new(held).glue().filter(|glue| is_served && glue.name == host);
    let record = |Glue { rtype, ttl, rdata, .. }| Record {
        name: name.clone(),
        rtype,
        ttl,
        rdata: rdata.to_vec().into(),
    };
    zone.set_records(&name, glue.map(record).collect());
    note_host(books, zone, &name);
}

/// Brings the lists of hosts up to date, after `host` has got or lost records.
pub(crate) fn note_host(books: &mut Overlay, zone: &Draft, host: &Name) {
    if legacy::names::note_host(books, zone, host) {
        return;
    }
    let leaf = zone.leaf(host.as_slice());
    let has_records = leaf.is_some_and(|it| !it.is_delegation() && !it.is_empty_non_terminal());
    let has_owner = |name: &Name| Entry::read(books, name.as_slice()).owner.is_some();
    if let Some(name) = upwards(host, zone.origin()).find(has_owner) {
        Entry::change(books, &name, |entry| {
            entry.hosts.remove(host.as_slice());
            let has_room = entry.hosts.len() < entry.max_hosts();
            entry.hosts.extend((has_records && has_room).then(|| host.as_slice().into()));
        });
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
    if zone.leaf(name.as_slice()).is_some_and(|leaf| leaf.is_delegation()) {
        set_delegation(books, zone, name, None);
    }
    let is_delegation = records.iter().any(|record| record.rtype == Rtype::NS);
    // A host that stays is replaced below, which spares the names above it. Old data may miscount those.
    let may_stay = !is_delegation && !legacy::names::is_unmended(books);
    let staying =
        BTreeSet::from_iter(records.iter().filter(|_| may_stay).map(|it| it.name.as_slice()));
    let leaving = hosts.iter().filter(|host| !staying.contains(host.as_slice()));
    leaving.for_each(|host| zone.set_records(host, Vec::new()));
    set_owner(books, name, zone.origin(), None);
    let mut glue = None;
    if is_delegation {
        set_delegation(books, zone, name, Some(Delegation { owner, records }));
    } else {
        records.sort();
        for at_host in records.chunk_by(|a, b| a.name == b.name) {
            zone.set_records(&at_host[0].name, at_host.to_vec());
        }
        glue = Some(BTreeSet::from_iter(records.into_iter().map(|record| record.name)));
    }
    legacy::names::note_hosts(books, zone, hosts.iter().chain(glue.iter().flatten()));
    add(books, zone.origin(), glue.map(|hosts| Undelegated { name: name.clone(), owner, hosts }));
}

pub(crate) fn add(
    books: &mut Overlay,
    origin: &Name,
    names: impl IntoIterator<Item = Undelegated>,
) {
    for Undelegated { name, owner, hosts } in names {
        set_owner(books, &name, origin, Some(owner));
        let hosts = hosts.iter().map(|host| host.as_slice().into()).collect();
        Entry::change(books, &name, |entry| entry.hosts = hosts);
    }
}

/// Moves the names that the import has attached to the zone into the books, up to about `max_bytes`.
/// Gives the longest TTL of the records that are held.
pub(crate) fn take_from_import(books: &mut Overlay, zone: &mut Draft, max_bytes: usize) -> u32 {
    let mut longest_s = 0;
    for entry in zone.take_attached(max_bytes) {
        match entry {
            Attached::Undelegated(name) => add(books, zone.origin(), [name]),
            Attached::Restore => crate::history::note_earlier_life(books),
            Attached::Marked(leaf) => {
                let Marked { name, marks, records } = Marked::decode(&leaf);
                longest_s = records.iter().map(|record| record.ttl).fold(longest_s, u32::max);
                let owner = Entry::read(books, name.as_slice()).owner;
                if let Some(owner) = owner.filter(|_| marks.holds.any()) {
                    set_held(
                        books,
                        &name,
                        zone.origin(),
                        Some((marks.holds, Delegation { owner, records })),
                    );
                }
                set_marks(books, &name, zone.origin(), marks);
            }
        }
    }
    longest_s
}

/// The part of the books that [`owned_in`] and [`marked_in`] read.
pub fn prefix() -> Prefix {
    Prefix::new(&books::UNDELEGATED, 7)
}

/// All names with an owner and no delegation in the DNS, held ones too, in genuine `books`.
pub fn owned_in(books: &Trie) -> Vec<Undelegated> {
    let read = |Entry { name, owner, hosts, .. }| {
        let hosts = hosts.iter().map(|host| to_name(host)).collect();
        Some(Undelegated { name: to_name(&name), owner: owner?, hosts })
    };
    entries(books).filter_map(read).collect()
}

/// The same for the names that are held, locked or reserved.
pub fn marked_in(books: &Trie) -> Vec<Marked> {
    let read = |Entry { name, marks, .. }| {
        let held = books.get(&books::name_key(books::HELD, &name));
        let records = held.map(|leaf| Delegation::decode(leaf).records).unwrap_or_default();
        Marked { name: to_name(&name), marks, records }
    };
    entries(books).filter(|entry| entry.marks.any()).map(read).collect()
}

fn entries(books: &Trie) -> impl Iterator<Item = Entry> {
    let entries = books.scan(Prefix::new(&books::UNDELEGATED, 8));
    // Level 7 can reserve a text of 256 octets, which is no name and so restricts none.
    entries
        .map(|(_, value)| books::decode::<Entry>(&value))
        .filter(|it| it.name.len() <= MAX_NAME_BYTES)
}
