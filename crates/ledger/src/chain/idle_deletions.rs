//! Deletions at names that were free.
//!
//! They have changed nothing, but older files may have those names. They cost a registrar no quota, so
//! in the chain they could push all others out. Each registrar has a short list of its own instead.

use super::volume::Moment;
use crate::books::{self, IDLE_DELETIONS};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::{
    Name, Owner, nsec3,
    trie::{Key, Overlay},
};

/// How many are kept for each registrar.
const KEPT: usize = 64;

/// One registrar's last ones.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct IdleDeletions {
    /// The oldest first, each name by its [`short_key`].
    pub names: Vec<([u8; 8], Moment)>,
    /// That of the last to have dropped off.
    pub dropped: Option<Moment>,
}

pub(crate) fn short_key(name: &[u8]) -> [u8; 8] {
    *nsec3::hash(&name.to_ascii_lowercase())[11..].first_chunk().expect("a key has 20 bytes")
}

impl IdleDeletions {
    pub fn of<'a>(books: impl Fn(&Key) -> Option<&'a [u8]>, by: Owner) -> Self {
        books(&books::owner_key(IDLE_DELETIONS, by)).map(books::decode).unwrap_or_default()
    }

    pub fn add(books: &mut Overlay, by: Owner, names: &[Name], at: Moment) {
        let mut list = Self::of(|key| books.get(key), by);
        for name in names.iter().map(|it| short_key(it.as_slice())) {
            list.names.retain(|it| it.0 != name);
            list.names.push((name, at));
            if list.names.len() > KEPT {
                list.dropped = Some(list.names.remove(0).1);
            }
        }
        books.put(books::owner_key(IDLE_DELETIONS, by), Some(books::encode(&list)));
    }

    /// Whether one after the first `count` changes may have been at `name`.
    pub fn may_have(self, name: &[u8], count: u64) -> bool {
        let name = short_key(name);
        let known = self.names.into_iter().filter(|it| it.0 == name).map(|it| it.1);
        known.chain(self.dropped).any(|(number, _)| number >= count)
    }
}
