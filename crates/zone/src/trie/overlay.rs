//! Edits over a trie that is some versions behind.
//!
//! Execution runs ahead of signing. It reads and writes here, while the trie underneath is replaced
//! as versions get their signatures. What a reader sees does not depend on when that happens.
//!
//! Each speculation works on a clone, so clones share all that is committed. One sorted index covers
//! all commits, so that a lookup costs hardly more behind a backlog of them.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;
use std::{iter, mem};

use bytes::Bytes;

use super::bucket::as_numbers;
use super::key_filter::KeyFilter;
use super::{Changes, Key, PREFETCH_KEYS, Trie};

/// A trie, and the edits that it does not hold yet.
#[derive(Clone, Debug, Default)]
pub struct Overlay {
    base: Trie,
    /// Oldest first.
    commits: Vec<Commit>,
    /// Where the latest committed value of each key is, in the order of the keys.
    index: Arc<Vec<Row>>,
    /// Has at least the keys of the index, which behind large blocks fits in no cache.
    indexed: Arc<KeyFilter>,
    /// The puts since the last commit.
    open: BTreeMap<FastKey, Option<Bytes>>,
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
struct FastKey(Key);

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

    /// As [`Trie::get`].
    pub fn get(&self, key: &Key) -> Option<&[u8]> {
        if let Some(value) = self.open.get(&FastKey(*key)) {
            return value.as_deref();
        }
        if !self.indexed.may_hold(key) {
            return self.base.get(key);
        }
        match self.index.get(self.rows_before(key)).filter(|row| row.key.0 == *key) {
            Some(row) => self.edit(row).1,
            None => self.base.get(key),
        }
    }

    /// As [`Trie::prefetch`].
    pub fn prefetch(&self, keys: &[Key]) {
        self.base.prefetch(keys);
    }

    /// For a loop over `keys` that has come to place `at`: prefetches each group at its first key.
    pub fn prefetch_from(&self, keys: &[Key], at: usize) {
        if at.is_multiple_of(PREFETCH_KEYS) && keys.len() > PREFETCH_KEYS {
            self.prefetch(&keys[at..]);
        }
    }

    /// As [`Trie::before`].
    pub fn before(&self, key: &Key) -> Option<(&Key, &[u8])> {
        let rows = &self.index[..self.rows_before(key)];
        self.last_within(Bound::Excluded(FastKey(*key)), rows, self.base.before(key))
    }

    /// As [`Trie::last`].
    pub fn last(&self) -> Option<(&Key, &[u8])> {
        self.last_within(Bound::Unbounded, &self.index, self.base.last())
    }

    /// The last entry up to `end`, given the index up to there, and the base's last entry.
    fn last_within<'a>(
        &'a self,
        end: Bound<FastKey>,
        rows: &'a [Row],
        mut unedited: Option<(&'a Key, &'a [u8])>,
    ) -> Option<(&'a Key, &'a [u8])> {
        let open = self.open.range((Bound::Unbounded, end)).rev().map(as_edit);
        let committed = rows.iter().rev().map(|row| self.edit(row));
        for (key, value) in merge(open, committed, |a, b| order(b, a)) {
            match (unedited, value) {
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
        let open = self.open.range(FastKey(*from)..).map(as_edit);
        let committed = self.index[self.rows_before(from)..].iter().map(|row| self.edit(row));
        let base = self.base.iter_from(from).map(|(key, value)| (key, Some(value)));
        let all = merge(merge(open, committed, order), base, order);
        all.filter_map(|(key, value)| Some((key, value?)))
    }

    /// Sets the value of `key`. `None` deletes.
    pub fn put(&mut self, key: Key, value: Option<Bytes>) {
        self.open.insert(FastKey(key), value);
    }

    /// The puts since the last commit, also those that changed nothing. They stay visible.
    /// `height` is no lower than that of the last commit.
    pub fn commit(&mut self, height: u64) -> Changes {
        let (open, commit) = (mem::take(&mut self.open), self.commits.len() as u32);
        let rows = open.keys().zip(0..).map(|(&key, value)| Row { key, commit, value });
        let mut index = Vec::with_capacity(open.len() + self.index.len());
        index.extend(merge(rows, self.index.iter().copied(), |a, b| a.key.cmp(&b.key)));
        self.indexed = Arc::new(KeyFilter::of(index.iter().map(|row| &row.key.0)));
        self.index = Arc::new(index);
        self.commits.push(Commit { height, values: open.values().cloned().collect() });
        open.into_iter().map(|(key, value)| (key.0, value)).collect()
    }

    /// Moves onto `base`, which holds all commits up to `height`, and forgets those.
    pub fn rebase(&mut self, base: Trie, height: u64) {
        self.base = base;
        let held = self.commits.partition_point(|commit| commit.height <= height);
        if held > 0 {
            self.commits.drain(..held);
            Arc::make_mut(&mut self.index).retain_mut(|row| {
                row.commit.checked_sub(held as u32).inspect(|left| row.commit = *left).is_some()
            });
        }
    }

    fn rows_before(&self, key: &Key) -> usize {
        self.index.partition_point(|row| row.key < FastKey(*key))
    }

    fn edit<'a>(&'a self, row: &'a Row) -> Edit<'a> {
        (&row.key.0, self.commits[row.commit as usize].values[row.value as usize].as_deref())
    }
}

fn as_edit<'a>((key, value): (&'a FastKey, &'a Option<Bytes>)) -> Edit<'a> {
    (&key.0, value.as_deref())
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
