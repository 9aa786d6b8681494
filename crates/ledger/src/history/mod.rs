//! What the [chain](crate::chain) says of single names: their last changes, and whether they have any.

mod last_changes;
mod steps;

pub use last_changes::{LastChanges, LastChangesProof, Since};
pub use steps::Steps;

use crate::{
    books,
    chain::{Archive, Author, Chain, Change, Dated, Entry, Side},
    legacy::history::Pages,
};
use domain::base::iana::Rtype;
use septet_zone::{
    Name, Owner,
    marks::{Holder, Holds},
    trie::{Overlay, Trie},
};
use std::collections::BTreeMap;

/// How many changes of a name a [`History`] has.
pub const CHANGES: usize = 16;

/// Notes that the zone may have had changes before this history began.
pub(crate) fn note_earlier_life(books: &mut Overlay) {
    books.put(books::EARLIER_LIFE, Some(books::encode(&true)));
}

/// The registrars' names, with which changes are told.
pub struct Registrars(BTreeMap<Owner, String>);

impl Registrars {
    pub(crate) fn of(books: &Trie) -> Self {
        let accounts = books::accounts(books.iter_from(&books::REGISTRARS));
        Self(accounts.map(|it| (it.owner, it.registrar.name)).collect())
    }

    /// True also for the proof of a site of release 0.2.0, which names none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The number of the one with this `name`.
    pub fn named(&self, name: &str) -> Option<Owner> {
        self.0.iter().find(|it| it.1 == name).map(|it| *it.0)
    }

    /// The name of `owner`.
    pub fn name_of(&self, owner: Owner) -> &str {
        self.0.get(&owner).map_or("the registry", String::as_str)
    }

    /// The same as an update names it.
    pub fn word_for(&self, owner: Owner) -> &str {
        if owner == Owner::REGISTRY {
            crate::update::REGISTRY_AS_OWNER
        } else {
            self.name_of(owner)
        }
    }

    /// The registrar, or the operators and their proposal.
    pub fn tell_author(&self, author: Author) -> String {
        match author {
            Author::Registrar(owner) => self.name_of(owner).into(),
            Author::Operators(id) => format!("the operators ({})", hex::encode(id)),
        }
    }

    /// What happened.
    pub fn tell_change(&self, change: Change) -> String {
        match change {
            Change::Created => "created".into(),
            Change::Changed => "changed".into(),
            Change::Deleted => "deleted".into(),
            Change::MovedTo(owner) => format!("moved to {}", self.name_of(owner)),
            Change::Holds(Holds::NONE) => "released".into(),
            Change::Holds(holds) => {
                format!("held ({})", Vec::from_iter(holds.iter().map(Holder::as_str)).join(", "))
            }
            Change::Locked(true) => "locked".into(),
            Change::Locked(false) => "unlocked".into(),
            Change::Reserved(true) => "reserved".into(),
            Change::Reserved(false) => "unreserved".into(),
            Change::Confirmed => "confirmed".into(),
        }
    }
}

/// One change, as it is told.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Event {
    /// Rises with each change of its name.
    pub number: u64,
    /// The Unix time of its block.
    pub time_s: u32,
    /// The registrar, or the operators and their proposal.
    pub by: String,
    /// What happened.
    pub what: String,
}

/// The last [`CHANGES`] of one name. Glue counts as the name that it lies in.
#[derive(Clone, Debug, Default)]
pub struct History {
    /// It covers the changes from this Unix time on, or with zero all.
    pub since_s: u32,
    /// The latest Unix time of a volume that it needs, and that is not to be had.
    pub lacks_until_s: Option<u32>,
    /// Oldest first.
    pub events: Vec<Event>,
}

/// Its number, its Unix time, who made it, what it was, and of which name.
type Found = (u64, u32, Author, Change, Name);

impl History {
    /// As far as the books of `state` have the changes.
    #[cfg(feature = "testing")]
    pub fn of(state: &crate::State, name: &Name) -> Self {
        let books = &state.books;
        let records = (&Chain::of(books), &Pages::new(books, books), &Registrars::of(books));
        let origin = "quill.".parse().expect("it is that of all tests");
        Self::read(records, &origin, name, crate::chain::NO_ARCHIVE)
    }

    pub(crate) fn read(
        (chain, pages, registrars): (&Chain, &Pages, &Registrars),
        origin: &Name,
        name: &Name,
        archive: Archive,
    ) -> Self {
        let above = name.iter_suffixes().skip(1).take_while(|it| it.len() > origin.len());
        let names = Vec::from_iter([name.clone()].into_iter().chain(above));
        let (mut found, mut lacks_until_s) = newest_first(chain, &names, archive);
        let mut since_s = 0;
        if found.len() <= CHANGES {
            lacks_until_s = lacks_until_s.or(chain.forgotten_until_s());
            since_s = add_pages(pages, &names, &mut found);
        }
        if let Some(dropped) = found.get(CHANGES) {
            since_s = dropped.1 + 1;
        }
        found.truncate(CHANGES);
        let tell = |(number, time_s, author, change, of): Found| {
            let what = registrars.tell_change(change);
            let what = if of == *name { what } else { format!("{} {what}", of.fmt_with_dot()) };
            Event { number, time_s, by: registrars.tell_author(author), what }
        };
        Self { since_s, lacks_until_s, events: found.into_iter().rev().map(tell).collect() }
    }
}

/// Over [`CHANGES`] changes of the first of these `names`, or else all. The others lie above it.
/// Also gives the latest Unix time of a volume that it has had to pass over.
fn newest_first(chain: &Chain, names: &[Name], archive: Archive) -> (Vec<Found>, Option<u32>) {
    let (mut found, mut lacks_until_s) = (Vec::<Found>::new(), None);
    for volume in chain.volumes() {
        if found.len() > CHANGES {
            break;
        }
        let changes = chain.changes(&volume, Some(names), archive);
        lacks_until_s = lacks_until_s.or(changes.is_none().then_some(volume.latest_s));
        let changes = changes.into_iter().flatten().filter(|it| bears_on(&it.entry, &names[0]));
        for Dated { number, time_ms, entry, .. } in changes.rev() {
            // The parts of one entry get numbers of their own.
            let parts = entry.what.into_iter().enumerate().rev();
            found.extend(parts.filter_map(|(part, change)| {
                let number = number * entry.what.len() as u64 + part as u64;
                Some((number, (time_ms / 1000) as u32, entry.by, change?, entry.name.clone()))
            }));
        }
        drop_repeated_confirmations(&mut found);
    }
    (found, lacks_until_s)
}

/// Adds the changes from before level 9, and gives the Unix time from which none of those is forgotten.
fn add_pages(all: &Pages, names: &[Name], found: &mut Vec<Found>) -> u32 {
    let mut pages = Vec::from_iter(names.iter().filter_map(|it| Some((all.of(it)?, it))));
    // Within one second, the changes of the page that was written last come last.
    pages.sort_by_key(|it| it.0.place);
    let entries = pages.iter().flat_map(|(page, of)| page.entries.iter().map(move |it| (*it, *of)));
    let mut entries = Vec::from_iter(entries);
    entries.sort_by_key(|((time_s, ..), _)| *time_s);
    let numbers = pages.iter().map(|it| it.0.dropped).sum::<u64>()..;
    let old = numbers.zip(entries).map(|(at, ((s, by, what), of))| (at, s, by, what, of.clone()));
    found.extend(Vec::from_iter(old).into_iter().rev());
    drop_repeated_confirmations(found);
    pages.iter().map(|it| it.0.since_s).max().unwrap_or(all.since_s())
}

/// Repeated updates push no change out.
fn drop_repeated_confirmations(found: &mut Vec<Found>) {
    found.dedup_by(|a, b| a.4 == b.4 && [a.3, b.3] == [Change::Confirmed; 2]);
}

/// For an `entry` of `name`, or of one above it. An order about a name above counts only if
/// its entry shows that the name is registered or delegated, or has a record of `name`.
fn bears_on(Entry { name: changed, by, before, after, .. }: &Entry, name: &Name) -> bool {
    let is_registered = |it: &Side| {
        it.owner.is_some_and(|it| it != Owner::REGISTRY)
            || it.marks.holds.any()
            || it.marks.is_locked
    };
    let mut records = before.records.iter().chain(&after.records);
    changed == name
        || matches!(by, Author::Registrar(_))
        || is_registered(before)
        || is_registered(after)
        || records.any(|it| it.name == *name || [Rtype::NS, Rtype::DS].contains(&it.rtype))
}
