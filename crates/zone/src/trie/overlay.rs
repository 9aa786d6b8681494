//! Edits over a trie that is some versions behind.
//!
//! Execution runs ahead of signing. It reads and writes here, while the trie underneath is replaced
//! as versions get their signatures. What a reader sees does not depend on when that happens.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;

use super::{Changes, Key, Trie};

/// A trie, and the edits that it does not hold yet.
#[derive(Clone, Debug, Default)]
pub struct Overlay {
    base: Trie,
    /// The latest edit of each key.
    edits: BTreeMap<Key, Edit>,
    /// The keys that were put since the last commit, each once.
    uncommitted: Vec<Key>,
}

#[derive(Clone, Debug)]
struct Edit {
    value: Option<Bytes>,
    /// That of the commit that took it, once one has.
    height: Option<u64>,
}

impl Overlay {
    /// An overlay with no edits.
    pub fn new(base: Trie) -> Overlay {
        Overlay { base, ..Overlay::default() }
    }

    /// As [`Trie::get`].
    pub fn get(&self, key: &Key) -> Option<&[u8]> {
        match self.edits.get(key) {
            Some(edit) => edit.value.as_deref(),
            None => self.base.get(key),
        }
    }

    /// As [`Trie::before`].
    pub fn before(&self, key: &Key) -> Option<(&Key, &[u8])> {
        self.last_within(Bound::Excluded(key), self.base.before(key))
    }

    /// As [`Trie::last`].
    pub fn last(&self) -> Option<(&Key, &[u8])> {
        self.last_within(Bound::Unbounded, self.base.last())
    }

    /// The last entry up to `end`, given the base's.
    fn last_within<'a>(
        &'a self,
        end: Bound<&Key>,
        mut unedited: Option<(&'a Key, &'a [u8])>,
    ) -> Option<(&'a Key, &'a [u8])> {
        for (key, edit) in self.edits.range::<Key, _>((Bound::Unbounded, end)).rev() {
            match (unedited, &edit.value) {
                (Some((later, _)), _) if later > key => break,
                (_, Some(value)) => return Some((key, value)),
                (Some((deleted, _)), None) if deleted == key => unedited = self.base.before(key),
                (_, None) => {}
            }
        }
        unedited
    }

    /// As [`Trie::iter_from`].
    pub fn iter_from<'a>(
        &'a self,
        from: &Key,
    ) -> impl Iterator<Item = (&'a Key, &'a [u8])> + use<'a> {
        let mut base = self.base.iter_from(from).peekable();
        let mut edits = self.edits.range(*from..).peekable();
        std::iter::from_fn(move || {
            while let Some((key, edit)) =
                edits.next_if(|(key, _)| base.peek().is_none_or(|(next, _)| key <= next))
            {
                base.next_if(|(replaced, _)| *replaced == key);
                if let Some(value) = &edit.value {
                    return Some((key, value.as_ref()));
                }
            }
            base.next()
        })
    }

    /// Sets the value of `key`. `None` deletes.
    pub fn put(&mut self, key: Key, value: Option<Bytes>) {
        let replaced = self.edits.insert(key, Edit { value, height: None });
        if replaced.is_none_or(|edit| edit.height.is_some()) {
            self.uncommitted.push(key);
        }
    }

    /// The puts since the last commit, also those that changed nothing. They stay visible.
    pub fn commit(&mut self, height: u64) -> Changes {
        let changes = self.uncommitted.drain(..).filter_map(|key| {
            let edit = self.edits.get_mut(&key)?;
            edit.height = Some(height);
            Some((key, edit.value.clone()))
        });
        changes.collect()
    }

    /// Moves onto `base`, which holds all commits up to `height`, and forgets those.
    pub fn rebase(&mut self, base: Trie, height: u64) {
        self.base = base;
        self.edits.retain(|_, edit| edit.height.is_none_or(|committed| committed > height));
    }
}
