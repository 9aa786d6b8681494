//! Who changed which name, and when: the newest [`RETAINED`] changes, in the books.
//!
//! There it outlives every incarnation, and all replicas tell the same. Entries are numbered, and
//! each new one pushes the oldest out, so its size is bounded whatever the rate of updates.

use crate::{State, books};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::{
    Name, Owner,
    trie::{Hash, Key, Overlay},
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// How many changes are kept, of all names together.
pub const RETAINED: u64 = 250_000;
/// The most that are told of one name.
const MAX_TOLD: usize = 1_000;

/// Who made a change.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum Author {
    Registrar(Owner),
    /// By the proposal with this id.
    Operators(Hash),
}

/// What happened to a delegation, or to a name of the registry's own.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Change {
    Created,
    Changed,
    Deleted,
    MovedTo(Owner),
}

impl Change {
    pub(crate) fn between(existed: bool, exists: bool) -> Self {
        match (existed, exists) {
            (_, false) => Self::Deleted,
            (false, true) => Self::Created,
            (true, true) => Self::Changed,
        }
    }
}

/// A hash in place of the name gives all entries one size. It comes first, for a fast search.
type Entry = (NameHash, u32, Author, Change);
type NameHash = [u8; 16];

fn hash(name: &Name) -> NameHash {
    let hash = crate::digest("septet 1 history", &name.as_slice().to_ascii_lowercase());
    *hash.first_chunk().expect("a hash has 32 bytes")
}

fn key(number: u64) -> Key {
    let mut key = books::HISTORY;
    key[1..9].copy_from_slice(&number.to_be_bytes());
    key
}

fn number(key: &Key) -> Option<u64> {
    let number = key[1..].first_chunk().copied().map(u64::from_be_bytes);
    number.filter(|_| key[0] == books::HISTORY[0])
}

pub(crate) fn note(books: &mut Overlay, time_ms: u64, by: Author, name: &Name, change: Change) {
    let last = books.before(&key(u64::MAX)).and_then(|(key, _)| number(key));
    let next = last.map_or(0, |last| last + 1);
    let entry: Entry = (hash(name), (time_ms / 1000) as u32, by, change);
    books.put(key(next), Some(books::encode(&entry)));
    if let Some(oldest) = next.checked_sub(RETAINED) {
        books.put(key(oldest), None);
    }
}

/// One change, as it is told.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Event {
    /// Counts the changes of all names.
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

impl History {
    /// Reads all that is retained.
    pub fn of(state: &State, name: &Name) -> Self {
        let entries = || {
            let entries = state.books.iter_from(&books::HISTORY);
            entries.map_while(|(key, value)| Some((number(key)?, value)))
        };
        let wanted = hash(name);
        let mut found: Vec<_> = entries().filter(|(_, value)| value.starts_with(&wanted)).collect();
        let untold = found.drain(..found.len().saturating_sub(MAX_TOLD)).next_back();
        let edge = untold.or(entries().next().filter(|(number, _)| *number > 0));

        let accounts = books::accounts(state.books.iter_from(&books::REGISTRARS));
        let names: BTreeMap<_, _> = accounts.map(|a| (a.owner.0, a.registrar.name)).collect();
        let name_of = |owner: Owner| names.get(&owner.0).map_or("the registry", String::as_str);
        let tell = |(number, value)| {
            let (_, time_s, author, change): Entry = books::decode(value);
            let by = match author {
                Author::Registrar(owner) => name_of(owner).into(),
                Author::Operators(id) => format!("the operators ({})", hex::encode(&id[..8])),
            };
            let what = match change {
                Change::Created => "created".into(),
                Change::Changed => "changed".into(),
                Change::Deleted => "deleted".into(),
                Change::MovedTo(owner) => format!("moved to {}", name_of(owner)),
            };
            Event { number, time_s, by, what }
        };
        let since_s = edge.map_or(0, |(_, value)| books::decode::<Entry>(value).1 + 1);
        Self { since_s, events: found.into_iter().map(tell).collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_zone::Trie;

    #[test]
    fn each_change_past_the_retention_pushes_the_oldest_out() {
        let (mut books, name) = (Overlay::new(Trie::default()), "a.quill.".parse().unwrap());
        for _ in 0..RETAINED + 10 {
            note(&mut books, 0, Author::Registrar(Owner(1)), &name, Change::Changed);
        }
        let kept = Trie::default().apply(&books.commit(1));
        assert_eq!(kept.len() as u64, RETAINED);
        assert_eq!(number(kept.iter().next().unwrap().0), Some(10));
    }
}
