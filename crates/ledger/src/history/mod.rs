//! What the [chain](crate::chain) says of single names: their last changes, and whether they have any.

mod last_changes;

pub use last_changes::{LastChanges, LastChangesProof, Since};

use crate::{
    State, books,
    chain::{Archive, Author, Chain, Change, Dated, NO_ARCHIVE},
    legacy::history::Pages,
    undelegated::Entry,
};
use septet_zone::{
    Leaf, Name, Owner,
    marks::{Holder, Holds},
    nsec3,
    trie::{Overlay, Trie},
};
use serde::{Deserialize, Serialize};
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
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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

/// What one replica knows of one name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// Nothing is left out from this Unix time on. Zero if nothing has been forgotten yet.
    pub since_s: u32,
    /// Oldest first.
    pub events: Vec<Event>,
}

/// Its number, its Unix time, who made it, what it was, and of which name.
type Found = (u64, u32, Author, Change, Name);

impl History {
    /// As [`Self::with_archive`], as far as the books have the changes.
    pub fn of(state: &State, name: &Name) -> Self {
        Self::with_archive(state, name, NO_ARCHIVE)
    }

    /// The last [`CHANGES`] within the chain's window. Glue counts as the name that it lies in.
    pub fn with_archive(state: &State, name: &Name, archive: Archive) -> Self {
        let names = name.iter_suffixes().filter(|it| it == name || may_have_had_glue(state, it));
        let (mut found, mut since_s) = newest_first(state, &Vec::from_iter(names), archive);
        if let Some(dropped) = found.get(CHANGES) {
            since_s = dropped.1 + 1;
        }
        found.truncate(CHANGES);
        let registrars = Registrars::of(&state.books);
        let tell = |(number, time_s, author, change, of): Found| {
            let what = registrars.tell_change(change);
            let what = if of == *name { what } else { format!("{} {what}", of.fmt_with_dot()) };
            Event { number, time_s, by: registrars.tell_author(author), what }
        };
        Self { since_s, events: found.into_iter().rev().map(tell).collect() }
    }
}

/// Over [`CHANGES`] changes of these `names`, or else all from the Unix time on that it gives.
fn newest_first(state: &State, names: &[Name], archive: Archive) -> (Vec<Found>, u32) {
    let (chain, mut found) = (Chain::of(&state.books), Vec::<Found>::new());
    // A name that is only ever confirmed may be in thousands.
    let mut volumes_left = 2 * CHANGES;
    for volume in chain.volumes() {
        let is_wanted =
            found.len() <= CHANGES && volumes_left > 0 && volume.number >= chain.head.window.0;
        let changes = is_wanted.then(|| chain.changes(&volume, Some(names), archive));
        let Some(changes) = changes.flatten() else { return (found, volume.latest_s + 1) };
        volumes_left -= usize::from(!changes.is_empty());
        for Dated { number, time_ms, entry, .. } in changes.into_iter().rev() {
            // The parts of one entry get numbers of their own.
            let parts = entry.what.into_iter().enumerate().rev();
            found.extend(parts.filter_map(|(part, change)| {
                let number = number * entry.what.len() as u64 + part as u64;
                Some((number, (time_ms / 1000) as u32, entry.by, change?, entry.name.clone()))
            }));
        }
        drop_repeated_confirmations(&mut found);
    }
    let all = Pages::new(&state.books, &state.books);
    let mut pages = Vec::from_iter(names.iter().filter_map(|it| Some((all.of(it)?, it))));
    // Within one second, the changes of the page that was written last come last.
    pages.sort_by_key(|it| it.0.place);
    let entries = pages.iter().flat_map(|(page, of)| page.entries.iter().map(move |it| (*it, *of)));
    let mut entries = Vec::from_iter(entries);
    entries.sort_by_key(|((time_s, ..), _)| *time_s);
    let numbers = pages.iter().map(|it| it.0.dropped).sum::<u64>()..;
    let old = numbers.zip(entries).map(|(at, ((s, by, what), of))| (at, s, by, what, of.clone()));
    found.extend(Vec::from_iter(old).into_iter().rev());
    drop_repeated_confirmations(&mut found);
    (found, pages.iter().map(|it| it.0.since_s).max().unwrap_or(all.since_s()))
}

/// Repeated updates push no change out.
fn drop_repeated_confirmations(found: &mut Vec<Found>) {
    found.dedup_by(|a, b| a.4 == b.4 && [a.3, b.3] == [Change::Confirmed; 2]);
}

/// Whether `name` is a delegation, is a registrar's, or is gone. Below any other, names have changes of
/// their own.
fn may_have_had_glue(state: &State, name: &Name) -> bool {
    let name = name.as_slice().to_ascii_lowercase();
    let leaf = state.zone.read(&nsec3::hash(&name));
    let leaf = leaf.as_deref().map(Leaf::new);
    match Entry::read(&Overlay::new(state.books.clone()), &name) {
        Entry { owner: Some(owner), marks, .. } => owner != Owner::REGISTRY || marks.holds.any(),
        Entry { below, .. } => leaf.map_or(below == 0, |it| it.is_delegation()),
    }
}
