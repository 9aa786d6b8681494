//! Collects the changes of one block, and tells execution which names have changed.

use super::{
    Author, Head, Note,
    idle_deletions::IdleDeletions,
    link::{NameKey, name_key},
    volume::Moment,
};
use crate::{
    Progress,
    books::{self, CHAIN_HEAD, HOLD_CHANGES},
    index::Index,
    legacy,
};
use foldhash::fast::RandomState;
use septet_zone::{Name, Owner, trie::Overlay};
use std::collections::HashSet;

/// See the module.
#[derive(Default)]
pub(crate) struct Recorder {
    /// As the last version has left them.
    head: Head,
    index: Index,
    progress: Progress,
    entries: Vec<(NameKey, Vec<u8>)>,
    names: HashSet<NameKey, RandomState>,
    has_idle_deletions: bool,
}

impl Recorder {
    /// For the block at `progress`.
    pub fn new(books: &Overlay, index: &Index, progress: &Progress) -> Self {
        let head = Head::of(|key| books.get(key));
        Self { head, index: index.clone(), progress: *progress, ..Self::default() }
    }

    /// That of the next change.
    fn moment(&self) -> Moment {
        (self.head.changes + self.entries.len() as u64, (self.progress.time_ms / 1000) as u32)
    }

    /// `key_number` counts a registrar's keys before the one that has signed.
    pub fn note(&mut self, books: &mut Overlay, (by, key_number): (Author, u32), note: Note) {
        if legacy::history::takes_note(books, &self.progress, by, &note) {
            return;
        }
        let name = name_key(note.name.as_slice());
        if let Some(holds) = note.new_holds {
            let key = books::name_key(HOLD_CHANGES, note.name.as_slice());
            books.put(key, holds.any().then(|| books::encode(&self.moment())));
        }
        self.names.insert(name);
        self.entries.push((name, note.into_entry(by, key_number)));
    }

    /// Notes that one update `by` a registrar has deleted records at these `names`, which were free.
    pub fn note_idle_deletions(&mut self, books: &mut Overlay, by: Owner, names: &[Name]) {
        if !names.is_empty() {
            let old = legacy::history::take_moment(books, &self.progress);
            self.has_idle_deletions |= old.is_none();
            IdleDeletions::add(books, by, names, old.unwrap_or(self.moment()));
        }
    }

    /// How many changes it has. It can be [taken back](Self::truncate) to that.
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// The caller takes the books back.
    pub fn truncate(&mut self, len: usize) {
        self.entries.truncate(len);
        self.names = self.entries.iter().map(|it| it.0).collect();
    }

    /// Whether this block has noted the lower-case `name`.
    pub fn has_noted(&self, name: &[u8]) -> bool {
        self.names.contains(&name_key(name))
    }

    /// Whether it is certain that the lower-case `name` has had no change after the first `count`, and no
    /// idle deletion by `deleter`.
    pub fn is_untouched_since(
        &self,
        books: &Overlay,
        name: &[u8],
        count: u64,
        deleter: Owner,
    ) -> bool {
        let (key, Head { window, window_start, .. }) = (name_key(name), &self.head);
        let is_known = count >= *window_start
            || window.0 == 0 && legacy::history::is_untouched_since(books, name, count);
        is_known
            && !self.names.contains(&key)
            && !self.index.has_change_since(key, count)
            && !IdleDeletions::of(|key| books.get(key), deleter).may_have(name, count)
    }

    /// Adds its changes to the chain.
    pub fn finish(mut self, books: &mut Overlay) {
        if self.head.drop_links(books) || !self.entries.is_empty() || self.has_idle_deletions {
            self.head.append(books, &self.progress, &self.entries);
            self.head.changes += u64::from(self.has_idle_deletions);
            books.put(CHAIN_HEAD, Some(books::encode(&self.head)));
        }
        legacy::history::drop_oldest_pages(books, self.head.window.0 > 0);
    }
}

/// The number and the time of the change that has given the lower-case `name` the holds that it has.
pub(crate) fn last_change_of_holds(books: &Overlay, name: &[u8]) -> Moment {
    let known = books.get(&books::name_key(HOLD_CHANGES, name)).map(books::decode);
    known.unwrap_or_else(|| legacy::history::last_change_of_holds(books, name))
}
