//! Finds an update's outcome and a name's last change, which the books keep in the order of time.
//!
//! Rule: the index says nothing that the books do not. It is not replicated, is made anew from books that
//! are loaded or fetched, and gives the same answers however it came about.
//!
//! It is a log-structured merge of sorted runs that never change. So a copy shares all of it, and a
//! version pays only for what it adds.

use crate::{
    books::{self, CHAIN_DIGESTS, CHAIN_LINKS, OUTCOME_PAGES},
    chain::{Chain, Head, Link, NO_ARCHIVE, NameKey},
    outcomes::page,
};
use septet_zone::trie::{Changes, Key, Overlay, Trie};
use std::{collections::BTreeMap, sync::Arc};

/// No version waits for a longer merge than this.
const MAX_RUN_ROWS: usize = 1 << 17;
/// Seconds are grouped, so that a version copies a few short lists and not one long one.
const GROUP_BITS: u32 = 6;

/// A key and a value.
type Row = (u64, u64);

#[derive(Clone)]
struct Run {
    rows: Arc<[Row]>,
    highest_value: u64,
}

/// Until they reach the limit, each is over twice as long as the next.
#[derive(Clone, Default)]
struct Runs(Vec<Run>);

impl Runs {
    /// Of rows that are the `same`, a merge keeps that with the highest value.
    fn add(&mut self, mut rows: Vec<Row>, same: fn(&Row, &Row) -> bool) {
        rows.sort_unstable();
        let fits =
            |run: &Run, len| run.rows.len() <= 2 * len && run.rows.len() + len <= MAX_RUN_ROWS;
        while let Some(run) = self.0.pop_if(|run| fits(run, rows.len())) {
            rows.extend_from_slice(&run.rows);
        }
        // This sort finds the runs, and merges them.
        rows.sort();
        rows.dedup_by(|later, kept| same(later, kept).then(|| *kept = *later).is_some());
        if let Some(highest_value) = rows.iter().map(|row| row.1).max() {
            self.0.push(Run { rows: rows.into(), highest_value });
        }
    }

    /// The values of `key` that are at least `least`.
    fn values(&self, key: u64, least: u64) -> impl Iterator<Item = u64> {
        let runs = self.0.iter().rev().filter(move |run| run.highest_value >= least);
        runs.flat_map(move |Run { rows, .. }| {
            let from = &rows[rows_before(rows, (key, least))..];
            from.iter().take_while(move |row| row.0 == key).map(|row| row.1)
        })
    }

    fn len(&self) -> usize {
        self.0.iter().map(|run| run.rows.len()).sum()
    }
}

/// Keys are hashes, so the search begins where an even spread would put `wanted`. That reads two or three
/// cache lines, and for keys that were ground at most twice as many as a binary search.
fn rows_before(rows: &[Row], wanted: Row) -> usize {
    let guess = ((u128::from(wanted.0) * rows.len() as u128) >> 64) as usize;
    let (mut start, mut end, mut step) = (guess, guess, 8);
    while start > 0 && rows[start - 1] >= wanted {
        (start, end, step) = (start.saturating_sub(step), start, 2 * step);
    }
    while rows.get(end).is_some_and(|row| *row < wanted) {
        (start, end, step) = (end, rows.len().min(end + step), 2 * step);
    }
    start + rows[start..end].partition_point(|row| *row < wanted)
}

/// The outcomes that expire in one second.
#[derive(Clone, Default)]
struct Second {
    /// For each, the start of its id and the height of its page. Forgotten ones may be among them.
    pages: Runs,
    remembered: usize,
}

type Group = BTreeMap<u32, Arc<Second>>;

/// See the module.
#[derive(Clone, Default)]
pub struct Index {
    outcomes: Arc<BTreeMap<u32, Arc<Group>>>,
    /// For each name, the number of its last change in the chain's window.
    changes: Arc<Runs>,
}

impl Index {
    /// That of `books`.
    pub(crate) fn of(books: &Trie) -> Self {
        let mut index = Self::default();
        let pages = books.iter_from(&OUTCOME_PAGES).take_while(|it| it.0[0] == OUTCOME_PAGES[0]);
        for pages in Vec::from_iter(pages).chunk_by(|a, b| page::expiry(a.0) == page::expiry(b.0)) {
            index.set_second(page::expiry(pages[0].0), Second::of(pages.iter().copied()));
        }
        let chain = Chain::of(books);
        let window = chain.volumes().take_while(|it| it.number >= chain.head.window.0);
        for volume in Vec::from_iter(window).into_iter().rev() {
            let rows = chain.last_changes(&volume, NO_ARCHIVE).expect("the window is whole");
            index.add_changes(rows.into_iter().map(|(name, at)| (name, at.0)).collect());
        }
        index
    }

    /// That of the books to which `changes` lead, given those `before` and `after`.
    pub(crate) fn after(&self, changes: &Changes, [before, after]: [&Overlay; 2]) -> Self {
        let mut index = self.clone();
        let of_kind = |kind: Key| changes.range(kind..).take_while(move |it| it.0[0] == kind[0]);
        let pages = Vec::from_iter(of_kind(OUTCOME_PAGES));
        for pages in pages.chunk_by(|a, b| page::expiry(a.0) == page::expiry(b.0)) {
            let expiry = page::expiry(pages[0].0);
            let mut second = index.second(expiry).cloned().unwrap_or_default();
            second.add(pages.iter().filter_map(|(key, new)| Some((*key, &new.as_ref()?[..]))));
            second.remembered -=
                pages.iter().filter_map(|it| before.get(it.0)).map(page::len).sum::<usize>();
            if second.pages.len() > 4 * second.remembered {
                let all = after.iter_from(&books::expiring_from(OUTCOME_PAGES, expiry));
                second = Second::of(all.take_while(|it| it.0[..5] == pages[0].0[..5]));
            }
            index.set_second(expiry, second);
        }

        for (link, _) in of_kind(CHAIN_LINKS).filter_map(|it| it.1.as_deref()).map(Link::decode) {
            index.add_changes(link.touches().collect());
        }
        if of_kind(CHAIN_DIGESTS).next().is_some() {
            // A peer can make one step of several, in which a link has come and gone.
            for (key, digest) in
                of_kind(CHAIN_DIGESTS).filter_map(|it| Some((it.0, it.1.as_ref()?)))
            {
                let volume = Head::volume_of_digest(after, key);
                index.add_changes(
                    volume.read_digest(digest).map(|(name, at)| (name, at.0)).collect(),
                );
            }
            let start = Head::of(|key| after.get(key)).window_start;
            Arc::make_mut(&mut index.changes).0.retain(|run| run.highest_value >= start);
        }
        index
    }

    /// The heights of the pages that may have the outcome with this `expiry`, whose id starts so.
    pub(crate) fn pages_of(&self, expiry: u32, id: u64) -> impl Iterator<Item = u64> {
        self.second(expiry).into_iter().flat_map(move |second| second.pages.values(id, 0))
    }

    /// Whether the chain has a change of `name` after the first `count`, if its window reaches so far.
    pub(crate) fn has_change_since(&self, name: NameKey, count: u64) -> bool {
        self.changes.values(name, count).next().is_some()
    }

    fn second(&self, expiry: u32) -> Option<&Second> {
        Some(self.outcomes.get(&(expiry >> GROUP_BITS))?.get(&expiry)?)
    }

    fn set_second(&mut self, expiry: u32, second: Second) {
        let groups = Arc::make_mut(&mut self.outcomes);
        let group = Arc::make_mut(groups.entry(expiry >> GROUP_BITS).or_default());
        match second.remembered {
            0 => group.remove(&expiry),
            _ => group.insert(expiry, second.into()),
        };
        if group.is_empty() {
            groups.remove(&(expiry >> GROUP_BITS));
        }
    }

    fn add_changes(&mut self, rows: Vec<Row>) {
        Arc::make_mut(&mut self.changes).add(rows, |a, b| a.0 == b.0);
    }

    /// How many rows it has, of outcomes and of changes.
    #[cfg(test)]
    pub(crate) fn rows(&self) -> [usize; 2] {
        let seconds = self.outcomes.values().flat_map(|group| group.values());
        [seconds.map(|it| it.pages.len()).sum(), self.changes.len()]
    }
}

impl Second {
    fn of<'a>(pages: impl Iterator<Item = (&'a Key, &'a [u8])>) -> Self {
        let mut second = Self::default();
        second.add(pages);
        second
    }

    fn add<'a>(&mut self, pages: impl Iterator<Item = (&'a Key, &'a [u8])>) {
        let rows = pages.flat_map(|(key, page)| page::ids(page).map(|id| (id, page::height(key))));
        let rows = Vec::from_iter(rows);
        self.remembered += rows.len();
        self.pages.add(rows, Row::eq);
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_search_finds_its_place_however_the_keys_are_spread() {
        for (count, first, step) in
            [(0, 0, 0), (90, 0, 1), (90, u64::MAX - 99, 1), (90, 7, 0), (90, 9, 1 << 57)]
        {
            let rows = Vec::from_iter((0..count).map(|at| (first + at * step, at)));
            let near = rows.iter().flat_map(|&(key, value)| [(key, value), (key + 1, 0)]);
            for wanted in near.chain([(0, 0), (1 << 63, 0), (u64::MAX, 0)]) {
                assert_eq!(
                    super::rows_before(&rows, wanted),
                    rows.partition_point(|it| *it < wanted)
                );
            }
        }
    }
}
