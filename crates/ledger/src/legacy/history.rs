//! Below level 9 the history is the last [`CHANGES`] changes of each of the last [`NAMES`] names to have
//! changed. Each name has a page in the books, and a place in a queue that says which page goes first.
//!
//! The raise leaves the pages where they are, and the [chain](crate::chain) goes on from their count.
//! They tell what came before it, until its window has moved on.

use crate::{
    Level, Progress, books,
    chain::{Author, Change, Moment, Note},
    history::Since,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::{
    Name, nsec3,
    trie::{Key, Overlay, Trie},
};

/// How many names have a page.
const NAMES: u32 = 250_000;
/// How many changes a page holds.
const CHANGES: usize = 16;
/// Once they are no longer needed, each version drops so many pages.
const DRAINED_PER_VERSION: u32 = 64;

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Totals {
    /// All changes ever, which numbers the places in the queue.
    changes: u64,
    /// The queue has no place before this one.
    first_place: Option<Key>,
    pages: u32,
    /// No page that was dropped had a change at or after this Unix time.
    since_s: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Page {
    pub place: u64,
    /// How many changes have dropped off it.
    pub dropped: u64,
    /// It lacks no change at or after this Unix time.
    pub since_s: u32,
    pub entries: Vec<(u32, Author, Change)>,
}

impl Page {
    fn blank(totals: &Totals) -> Self {
        Self { place: 0, dropped: 0, since_s: totals.since_s, entries: Vec::new() }
    }
}

fn page_key(name: &[u8]) -> Key {
    let mut key = books::HISTORY_PAGES;
    key[1..].copy_from_slice(&nsec3::hash(&name.to_ascii_lowercase())[..19]);
    key
}

/// 48 bits last for 400 years at 20,000 changes a second.
fn place_key(place: u64) -> Key {
    let mut key = books::HISTORY_QUEUE;
    key[1..7].copy_from_slice(&place.to_be_bytes()[2..]);
    key
}

/// What a place in the queue holds.
#[derive(BorshSerialize, BorshDeserialize)]
struct Queued {
    page: Key,
    /// The Unix time of the page's last change.
    time_s: u32,
}

impl Totals {
    fn read(entry: Option<&[u8]>) -> Self {
        entry.map(books::decode).unwrap_or_default()
    }

    /// Whether each name that has changed after the first `count` changes still has its page.
    fn has_all_pages_after(&self, count: u64) -> bool {
        self.first_place < Some(place_key(count))
    }
}

pub(crate) fn note(books: &mut Overlay, time_ms: u64, by: Author, name: &Name, change: Change) {
    let mut totals = Totals::read(books.get(&books::HISTORY));
    let (key, time_s) = (page_key(name.as_slice()), (time_ms / 1000) as u32);
    let known: Option<Page> = books.get(&key).map(books::decode);
    match &known {
        Some(page) => books.put(place_key(page.place), None),
        None => totals.pages += 1,
    }
    let mut page = Page { place: totals.changes, ..known.unwrap_or(Page::blank(&totals)) };
    // Repeated updates push no change off the page.
    page.entries.pop_if(|last| [last.2, change] == [Change::Confirmed; 2]);
    page.entries.push((time_s, by, change));
    if page.entries.len() > CHANGES {
        page.since_s = page.entries.remove(0).0 + 1;
        page.dropped += 1;
    }
    books.put(key, Some(books::encode(&page)));
    books.put(place_key(page.place), Some(books::encode(&Queued { page: key, time_s })));
    totals.changes += 1;
    books.put(books::HISTORY, Some(books::encode(&totals)));
}

/// Writes `new` to its page, and says so, below level 9.
pub(crate) fn takes_note(books: &mut Overlay, at: &Progress, by: Author, new: &Note) -> bool {
    let changes = new.what.iter().flatten().filter(|_| at.level < Level::V9);
    changes.for_each(|change| note(books, at.time_ms, by, &new.name, *change));
    at.level < Level::V9
}

/// Counts a change that gets no page, below level 9.
pub(crate) fn take_moment(books: &mut Overlay, at: &Progress) -> Option<Moment> {
    (at.level < Level::V9).then(|| {
        let mut totals = Totals::read(books.get(&books::HISTORY));
        totals.changes += 1;
        books.put(books::HISTORY, Some(books::encode(&totals)));
        (totals.changes - 1, (at.time_ms / 1000) as u32)
    })
}

/// How many changes there have been below level 9.
pub(crate) fn count<'a>(books: impl Fn(&Key) -> Option<&'a [u8]>) -> u64 {
    Totals::read(books(&books::HISTORY)).changes
}

/// The number and the time of the last change of the holds of `name`. If none is retained, any that
/// has dropped off may have been one, so their count stands for it.
pub(crate) fn last_change_of_holds(books: &Overlay, name: &[u8]) -> Moment {
    let page = books.get(&page_key(name)).map(books::decode);
    let Some(Page { dropped, entries, .. }) = page else { return (0, 0) };
    let of_holds = (dropped..).zip(entries).filter(|it| matches!(it.1.2, Change::Holds(_)));
    of_holds.last().map_or((dropped, 0), |(number, (time_s, ..))| (number, time_s))
}

/// Whether it is certain that no change of `name` after the first `count` was made below level 9.
pub(crate) fn is_untouched_since(books: &Overlay, name: &[u8], count: u64) -> bool {
    match books.get(&page_key(name)).map(books::decode::<Page>) {
        Some(page) => page.place < count,
        None => Totals::read(books.get(&books::HISTORY)).has_all_pages_after(count),
    }
}

/// Drops the oldest pages until [`NAMES`] are left, or a few if they are to `drain`. Each version ends
/// with this.
pub(crate) fn drop_oldest_pages(books: &mut Overlay, drain: bool) {
    let mut totals = Totals::read(books.get(&books::HISTORY));
    let kept = if drain { totals.pages.saturating_sub(DRAINED_PER_VERSION) } else { NAMES };
    let Some(excess @ 1..) = totals.pages.checked_sub(kept) else { return };
    let oldest = books.iter_from(&totals.first_place.unwrap_or(books::HISTORY_QUEUE));
    let oldest =
        oldest.take(excess as usize).map(|(place, queued)| (*place, books::decode(queued)));
    for (place, Queued { page, time_s }) in oldest.collect::<Vec<_>>() {
        (totals.first_place, totals.since_s) = (Some(place), time_s + 1);
        books.put(place, None);
        books.put(page, None);
    }
    totals.pages = kept;
    books.put(books::HISTORY, Some(books::encode(&totals)));
}

/// The totals and the pages, for readers.
pub(crate) struct Pages {
    totals: Totals,
    pages: Trie,
}

impl Pages {
    /// From the parts of the books that have each.
    pub fn new(totals: &Trie, pages: &Trie) -> Self {
        Self { totals: Totals::read(totals.get(&books::HISTORY)), pages: pages.clone() }
    }

    pub fn of(&self, name: &Name) -> Option<Page> {
        self.pages.get(&page_key(name.as_slice())).map(books::decode)
    }

    /// No page that was dropped had a change at or after this Unix time.
    pub fn since_s(&self) -> u32 {
        self.totals.since_s
    }

    /// Whether `name` has changed `since` then. None if the pages do not reach back so far.
    pub fn has_changed(&self, name: &Name, since: Since) -> Option<bool> {
        let Some(page) = self.of(name) else {
            let has_dates = u64::from(self.totals.since_s) <= since.time_s;
            return (self.totals.has_all_pages_after(since.changes) && has_dates).then_some(false);
        };
        Some(since.covers((page.place, page.entries.last()?.0)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_zone::Owner;

    #[test]
    fn the_name_that_has_been_quiet_longest_goes_first_and_a_busy_one_does_not_grow() {
        let name = |number: u32| format!("d{number}.quill.").parse::<Name>().unwrap();
        let (mut books, by) = (Overlay::new(Trie::default()), Author::Registrar(Owner(1)));
        for number in 1..NAMES + 10 {
            for changed in [0, number] {
                note(&mut books, u64::from(number) * 1000, by, &name(changed), Change::Changed);
            }
        }
        drop_oldest_pages(&mut books, false);
        // The last page to be dropped is that of d10, whose change was the 20th.
        let is_untouched = |count| is_untouched_since(&books, name(10).as_slice(), count);
        assert_eq!([19, 20].map(is_untouched), [false, true]);
        let kept = Trie::default().apply(&books.commit(1));
        assert_eq!(kept.len() as u32, 1 + 2 * NAMES);
        let pages = Pages::new(&kept, &kept);
        assert!(pages.of(&name(10)).is_none() && pages.of(&name(11)).is_some());
        assert_eq!(pages.of(&name(0)).unwrap().entries.len(), CHANGES);
        // No date shows that a name without a page is unchanged, if the count leaves that open.
        let verdicts = [(19, u64::MAX), (20, 10), (20, 11)]
            .map(|(changes, time_s)| pages.has_changed(&name(10), Since { changes, time_s }));
        assert_eq!(verdicts, [None, None, Some(false)]);

        (0..NAMES.div_ceil(DRAINED_PER_VERSION)).for_each(|_| drop_oldest_pages(&mut books, true));
        assert_eq!(kept.apply(&books.commit(2)).len(), 1);
    }
}
