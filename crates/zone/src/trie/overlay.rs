//! Edits over a trie that is some versions behind.
//!
//! Execution runs ahead of signing. It reads and writes here, while the trie underneath is replaced
//! as versions get their signatures. What a reader sees does not depend on when that happens.
//!
//! Each speculation works on a clone, so clones share all that is committed. One sorted index covers
//! all commits, so that a lookup costs hardly more behind a backlog of them. A commit copies that index
//! in a few large pieces, and a rebase leaves it alone.

use std::borrow::Cow;
use std::cell::Cell;
use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds};
use std::sync::{Arc, OnceLock};
use std::{iter, mem};

use bytes::Bytes;

use super::bucket::as_numbers;
use super::key_filter::KeyFilter;
use super::watch::{Reads, Watch};
use super::{Changes, Key, Prefix, Trie};

/// A search for a neighbour passes over at most so many rows, and then asks [`Overlay::floors`].
const MAX_PASSED_ROWS: usize = 16;

thread_local!(static READS: Cell<u64> = const { Cell::new(0) });

/// A trie, and the edits that it does not hold yet.
#[derive(Clone, Debug, Default)]
pub struct Overlay {
    base: Trie,
    /// Oldest first.
    commits: Vec<Commit>,
    /// The number of the first of those. It wraps around.
    first: u32,
    /// Where the latest committed value of each key is, in the order of the keys. Rows of commits
    /// that the base holds are *dead*.
    index: Arc<Vec<Row>>,
    /// At most so many rows are dead.
    dead_rows: usize,
    /// Has at least the keys of the index, which behind large blocks fits in no cache.
    indexed: Arc<KeyFilter>,
    /// See [`Self::floors`].
    floors: Arc<OnceLock<Vec<Option<Key>>>>,
    /// The puts since the last commit.
    open: BTreeMap<FastKey, Option<Bytes>>,
    /// A bit for each first byte among their keys. Most reads of the books are of a kind that is seldom written.
    open_starts: [u64; 4],
    /// Rule: each read of `open` is noted here.
    watch: Watch,
}

#[derive(Clone, Debug)]
struct Commit {
    height: u64,
    values: Arc<[Option<Bytes>]>,
}

#[derive(Clone, Copy, Debug)]
struct Row {
    key: FastKey,
    commit: u32,
    value: u32,
}

/// Sorts as the key does, without a call of `memcmp` for each comparison.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FastKey(pub Key);

impl Ord for FastKey {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        as_numbers(&self.0).cmp(&as_numbers(&other.0))
    }
}

impl PartialOrd for FastKey {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// A key and its value, or `None` if it is deleted.
type Edit<'a> = (&'a Key, Option<&'a [u8]>);

impl Overlay {
    /// An overlay with no edits.
    pub fn new(base: Trie) -> Overlay {
        Overlay { base, ..Overlay::default() }
    }

    /// How many entries and rows this thread has looked up or passed over, in all overlays. Tests
    /// bound an update's work by it.
    pub fn reads_so_far() -> u64 {
        READS.get()
    }

    /// A copy that notes what is read of it.
    pub fn watched(&self) -> Overlay {
        Overlay { watch: Watch::on(), ..self.clone() }
    }

    /// What has been read of that copy since the last call.
    pub fn take_reads(&self) -> Reads {
        self.watch.take()
    }

    /// Whether the `reads` of a copy that was made since the last commit may give other results now.
    pub fn has_outdated(&self, reads: &Reads) -> bool {
        reads.touch(|key| self.opened(key).is_some())
    }

    /// As [`Trie::get`].
    pub fn get(&self, key: &Key) -> Option<&[u8]> {
        self.edited(key).unwrap_or_else(|| self.base.get(key))
    }

    /// As [`Trie::read`].
    pub fn read(&self, key: &Key) -> Option<Cow<'_, [u8]>> {
        self.edited(key).map_or_else(|| self.base.read(key), |value| value.map(Cow::Borrowed))
    }

    /// As [`Trie::contains`].
    pub fn contains(&self, key: &Key) -> bool {
        self.edited(key).map_or_else(|| self.base.contains(key), |value| value.is_some())
    }

    fn opened(&self, key: &Key) -> Option<&Option<Bytes>> {
        (self.open_starts[usize::from(key[0] / 64)] >> (key[0] % 64) & 1 == 1).then_some(())?;
        self.open.get(&FastKey(*key))
    }

    /// None if the base has the answer.
    fn edited(&self, key: &Key) -> Option<Option<&[u8]>> {
        READS.set(READS.get() + 1);
        self.watch.note(key);
        if let Some(value) = self.opened(key) {
            return Some(value.as_deref());
        }
        self.indexed.may_hold(key).then_some(())?;
        let row = self.index.get(self.rows_before(key)).filter(|row| row.key.0 == *key)?;
        Some(self.edit(row)?.1)
    }

    /// As [`Trie::prefetch`].
    pub fn prefetch(&self, keys: &[Key]) {
        self.base.prefetch(keys);
    }

    /// Makes [`Self::get`] faster for these keys, and not the search for their neighbours.
    pub fn prefetch_values(&self, keys: &[Key]) {
        self.base.prefetch_for(keys, false);
    }

    /// As [`Trie::key_before`]. It costs no more behind a long run of committed deletions.
    pub fn key_before(&self, end: Option<&Key>) -> Option<Key> {
        let mut found = self.committed_before(end);
        let end = end.map_or(Bound::Unbounded, |end| Bound::Excluded(FastKey(*end)));
        for (key, value) in self.open_within((Bound::Unbounded, end)).rev() {
            match (found.cmp(&Some(*key)), value) {
                (Ordering::Greater, _) => break,
                (_, Some(_)) => return Some(*key),
                (Ordering::Equal, None) => found = self.committed_before(Some(key)),
                (Ordering::Less, None) => {}
            }
        }
        found
    }

    /// The same, as of the last commit.
    fn committed_before(&self, end: Option<&Key>) -> Option<Key> {
        let rows = end.map_or(self.index.len(), |end| self.rows_before(end));
        let mut found = self.base.key_before(end);
        for (at, row) in self.index[..rows].iter().enumerate().rev() {
            match self.edit(row) {
                _ if found.map(FastKey) > Some(row.key) => break,
                _ if rows - at > MAX_PASSED_ROWS => return self.floors()[at],
                Some((key, Some(_))) => return Some(*key),
                Some((key, None)) if found == Some(*key) => found = self.base.key_before(Some(key)),
                _ => {}
            }
        }
        found
    }

    /// For each row, the greatest key up to its own that has a value. It is worked out in one pass, when
    /// the first search after a commit or a rebase needs it.
    fn floors(&self) -> &[Option<Key>] {
        self.floors.get_or_init(|| {
            let (mut last_key, mut floor) = (None, None);
            let next = |row @ &Row { key: FastKey(key), .. }| {
                if self.edit(row).map_or_else(|| self.base.contains(&key), |it| it.1.is_some()) {
                    floor = Some(key);
                } else {
                    floor = self
                        .base
                        .key_before(Some(&key))
                        .filter(|it| Some(*it) > last_key)
                        .or(floor);
                }
                last_key = Some(key);
                floor
            };
            self.index.iter().map(next).collect()
        })
    }

    /// As [`Trie::iter_from`].
    pub fn iter_from<'a>(
        &'a self,
        from: &Key,
    ) -> impl Iterator<Item = (&'a Key, &'a [u8])> + use<'a> {
        let base = self.base.iter_from(from).map(|(key, value)| (key, Some(value)));
        merge(self.edits_from(from), base, order).filter_map(|(key, value)| Some((key, value?)))
    }

    /// As [`Trie::keys_from`].
    pub fn keys_from<'a>(&'a self, from: &Key) -> impl Iterator<Item = Key> + use<'a> {
        let edits = self.edits_from(from).map(|(key, value)| (FastKey(*key), value.is_some()));
        let base = self.base.keys_from(from).map(|key| (FastKey(key), true));
        merge(edits, base, |a, b| a.0.cmp(&b.0)).filter_map(|(key, exists)| exists.then_some(key.0))
    }

    fn edits_from<'a>(&'a self, from: &Key) -> impl Iterator<Item = Edit<'a>> + use<'a> {
        let committed =
            self.index[self.rows_before(from)..].iter().filter_map(|row| self.edit(row));
        merge(self.open_within(FastKey(*from)..), committed, order)
    }

    /// As [`Trie::parts`].
    pub fn parts(&self, entries: usize) -> Vec<Prefix> {
        self.base.parts(entries)
    }

    /// As [`Trie::scan`].
    pub fn scan(&self, prefix: Prefix) -> impl Iterator<Item = (Key, Cow<'_, [u8]>)> {
        let edits = self.edits_from(&prefix.first());
        let edits = edits.take_while(move |(key, _)| prefix.contains(key));
        let edits = edits.map(|(key, value)| (*key, value.map(Cow::Borrowed)));
        let base = self.base.scan(prefix).map(|(key, value)| (key, Some(value)));
        merge(edits, base, |a, b| a.0.cmp(&b.0)).filter_map(|(key, value)| Some((key, value?)))
    }

    /// Sets the value of `key`. `None` deletes.
    pub fn put(&mut self, key: Key, value: Option<Bytes>) {
        self.open_starts[usize::from(key[0] / 64)] |= 1 << (key[0] % 64);
        self.open.insert(FastKey(key), value);
    }

    /// The puts since the last commit, also those that changed nothing. They stay visible.
    /// `height` is no lower than that of the last commit.
    pub fn commit(&mut self, height: u64) -> Changes {
        let open = Vec::from_iter(self.take_open());
        self.commit_sorted(height, &open);
        open.into_iter().collect()
    }

    /// Takes back the puts since the last commit.
    pub(crate) fn take_open(&mut self) -> impl Iterator<Item = (Key, Option<Bytes>)> + use<> {
        self.open_starts = [0; _];
        mem::take(&mut self.open).into_iter().map(|(key, value)| (key.0, value))
    }

    /// As [`Self::commit`], for `changes` in the order of their keys. There are no other puts.
    pub(crate) fn commit_sorted(&mut self, height: u64, changes: &[(Key, Option<Bytes>)]) {
        let commit = self.first.wrapping_add(self.commits.len() as u32);
        let values = changes.iter().map(|it| it.1.clone()).collect();
        self.commits.push(Commit { height, values });
        let mut index = Vec::with_capacity(changes.len() + self.index.len());
        let mut rest = &self.index[..];
        for (&(key, _), value) in changes.iter().zip(0..) {
            let key = FastKey(key);
            let (earlier, later) = rest.split_at(gallop(rest, &key));
            index.extend_from_slice(earlier);
            index.push(Row { key, commit, value });
            rest = &later[usize::from(later.first().is_some_and(|row| row.key == key))..];
        }
        index.extend_from_slice(rest);
        if 2 * self.dead_rows > index.len() || !self.indexed.has_room_for(index.len()) {
            index.retain(|row| self.commit_of(row).is_some());
            self.indexed = Arc::new(KeyFilter::of(index.iter().map(|row| &row.key.0)));
            self.dead_rows = 0;
        } else {
            Arc::make_mut(&mut self.indexed).add(changes.iter().map(|it| &it.0));
        }
        (self.index, self.floors) = (Arc::new(index), Arc::default());
    }

    /// Moves onto `base`, which holds all commits up to `height`, and forgets those.
    pub fn rebase(&mut self, base: Trie, height: u64) {
        (self.base, self.floors) = (base, Arc::default());
        let held = self.commits.partition_point(|commit| commit.height <= height);
        self.dead_rows += self.commits.drain(..held).map(|it| it.values.len()).sum::<usize>();
        self.first = self.first.wrapping_add(held as u32);
        // Otherwise a walk could pass over any number of dead rows.
        if self.dead_rows > 3 * self.commits.iter().map(|it| it.values.len()).sum::<usize>() {
            let live = self.index.iter().filter(|row| self.commit_of(row).is_some());
            (self.index, self.dead_rows) = (Arc::new(live.copied().collect()), 0);
            self.indexed = Arc::new(KeyFilter::of(self.index.iter().map(|row| &row.key.0)));
        }
    }

    fn open_within(
        &self,
        range: impl RangeBounds<FastKey>,
    ) -> impl DoubleEndedIterator<Item = Edit<'_>> {
        self.watch.note_all();
        self.open.range(range).map(|(key, value)| (&key.0, value.as_deref()))
    }

    fn rows_before(&self, key: &Key) -> usize {
        self.index.partition_point(|row| row.key < FastKey(*key))
    }

    fn commit_of(&self, row: &Row) -> Option<&Commit> {
        self.commits.get(row.commit.wrapping_sub(self.first) as usize)
    }

    /// None for a dead row.
    fn edit<'a>(&'a self, row: &'a Row) -> Option<Edit<'a>> {
        READS.set(READS.get() + 1);
        Some((&row.key.0, self.commit_of(row)?.values[row.value as usize].as_deref()))
    }
}

/// How many `rows` lie before `key`, found in a time that grows with the result.
fn gallop(rows: &[Row], key: &FastKey) -> usize {
    let mut end = 1;
    while rows.get(end).is_some_and(|row| row.key < *key) {
        end *= 2;
    }
    end / 2 + rows[end / 2..end.min(rows.len())].partition_point(|row| row.key < *key)
}

fn order(a: &Edit, b: &Edit) -> Ordering {
    FastKey(*a.0).cmp(&FastKey(*b.0))
}

/// Merges two lists that are sorted by `order`. Of two equal items it keeps the `newer`.
fn merge<T>(
    newer: impl Iterator<Item = T>,
    older: impl Iterator<Item = T>,
    order: impl Fn(&T, &T) -> Ordering,
) -> impl Iterator<Item = T> {
    let (mut newer, mut older) = (newer.peekable(), older.peekable());
    iter::from_fn(move || match (newer.peek(), older.peek()) {
        (Some(new), Some(old)) => match order(new, old) {
            Ordering::Less => newer.next(),
            Ordering::Equal => older.next().and(newer.next()),
            Ordering::Greater => older.next(),
        },
        _ => newer.next().or_else(|| older.next()),
    })
}
