//! Who changed which name, and when: the last [`CHANGES`] changes of each of the last [`NAMES`]
//! names to have changed.
//!
//! It is in the books, where it outlives every incarnation and all replicas tell the same. Each
//! name has a page, and a place in a queue that says which page goes when there are too many. So
//! its size is bounded whatever the rate of updates, and a busy name pushes no other out.

use crate::{State, Version, books, undelegated::Entry};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::{
    Claim, Leaf, Name, Owner, Seal, ZoneKey,
    marks::{Holder, Holds},
    nsec3, seal,
    stamp::Stamp,
    trie::{Excerpt, Hash, Key, Overlay, Prefix, Trie},
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// How many names have a page.
pub const NAMES: u32 = 250_000;
/// How many changes a page holds.
pub const CHANGES: usize = 16;
/// How many [`IdleDeletions`] are kept for each registrar.
const IDLE_DELETIONS: usize = 64;
/// The [`Event::what`] of a name that had no records before.
const CREATED: &str = "created";

/// Who made a change.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum Author {
    Registrar(Owner),
    /// By the proposal whose id starts so.
    Operators([u8; 8]),
}

/// What happened to a delegation, or to a name of the registry's own.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Change {
    Created,
    Changed,
    Deleted,
    MovedTo(Owner),
    /// The holds that it then had.
    Holds(Holds),
    Locked(bool),
    Reserved(bool),
    /// An update or an order found it as it should be. From level 8 on this is noted, since older files may differ.
    Confirmed,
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
struct Page {
    place: u64,
    /// How many changes have dropped off it.
    dropped: u64,
    /// It lacks no change at or after this Unix time.
    since_s: u32,
    entries: Vec<(u32, Author, Change)>,
}

impl Page {
    fn blank(totals: &Totals) -> Self {
        Self { place: 0, dropped: 0, since_s: totals.since_s, entries: Vec::new() }
    }
}

/// A change's place in the queue, and its Unix time.
type Moment = (u64, u32);

/// One registrar's last deletions at names that were free. They have changed nothing, but older files
/// may have those names. With pages, which cost it no quota, it could push all others out.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct IdleDeletions {
    /// The oldest first, each name by its [`short_key`].
    names: Vec<([u8; 8], Moment)>,
    /// That of the last to have dropped off.
    dropped: Option<Moment>,
}

fn short_key(page: Key) -> [u8; 8] {
    *page.last_chunk().expect("a key is longer")
}

fn page_key(name: &Name) -> Key {
    page_key_of(&nsec3::hash(&name.as_slice().to_ascii_lowercase()))
}

/// Where the page is of the name whose key in the zone is `leaf`.
pub(crate) fn page_key_of(leaf: &Key) -> Key {
    let mut key = books::HISTORY_PAGES;
    key[1..].copy_from_slice(&leaf[..19]);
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
    let (key, time_s) = (page_key(name), (time_ms / 1000) as u32);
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

/// Notes that one update `by` a registrar has deleted records at these `names`, which were free.
pub(crate) fn note_idle_deletions(books: &mut Overlay, time_ms: u64, by: Owner, names: &[Name]) {
    if names.is_empty() {
        return;
    }
    let mut totals = Totals::read(books.get(&books::HISTORY));
    let key = books::owner_key(books::IDLE_DELETIONS, by);
    let mut list: IdleDeletions = books.get(&key).map(books::decode).unwrap_or_default();
    for name in names.iter().map(page_key).map(short_key) {
        list.names.retain(|it| it.0 != name);
        list.names.push((name, (totals.changes, (time_ms / 1000) as u32)));
        if list.names.len() > IDLE_DELETIONS {
            list.dropped = Some(list.names.remove(0).1);
        }
    }
    totals.changes += 1;
    books.put(key, Some(books::encode(&list)));
    books.put(books::HISTORY, Some(books::encode(&totals)));
}

/// Notes that the zone may have had changes before this history began.
pub(crate) fn note_earlier_life(books: &mut Overlay) {
    books.put(books::EARLIER_LIFE, Some(books::encode(&true)));
}

/// The number and the time of the last change of the holds of `name`. If none is retained, any that
/// has dropped off may have been one, so their count stands for it.
pub(crate) fn last_change_of_holds(books: &Overlay, name: &[u8]) -> (u64, u32) {
    let page = books.get(&page_key_of(&nsec3::hash(name))).map(books::decode);
    let Some(Page { dropped, entries, .. }) = page else { return (0, 0) };
    let of_holds = (dropped..).zip(entries).filter(|it| matches!(it.1.2, Change::Holds(_)));
    of_holds.last().map_or((dropped, 0), |(number, (time_s, ..))| (number, time_s))
}

/// Whether it is certain that the lower-case `name` has had no change after the first `count`, and no
/// idle deletion by `deleter`.
pub(crate) fn is_untouched_since(books: &Overlay, name: &[u8], count: u64, deleter: Owner) -> bool {
    let key = page_key_of(&nsec3::hash(name));
    let has_no_change = match books.get(&key).map(books::decode::<Page>) {
        Some(page) => page.place < count,
        None => Totals::read(books.get(&books::HISTORY)).has_all_pages_after(count),
    };
    let list = books.get(&books::owner_key(books::IDLE_DELETIONS, deleter));
    let IdleDeletions { names, dropped } = list.map(books::decode).unwrap_or_default();
    let deletions = names.into_iter().filter(|it| it.0 == short_key(key)).map(|it| it.1);
    has_no_change && deletions.chain(dropped).all(|(place, _)| place < count)
}

/// Drops the oldest pages until [`NAMES`] are left. Each version ends with this.
pub(crate) fn drop_oldest_pages(books: &mut Overlay) {
    let mut totals = Totals::read(books.get(&books::HISTORY));
    let Some(excess @ 1..) = totals.pages.checked_sub(NAMES) else { return };
    let oldest = books.iter_from(&totals.first_place.unwrap_or(books::HISTORY_QUEUE));
    let oldest =
        oldest.take(excess as usize).map(|(place, queued)| (*place, books::decode(queued)));
    for (place, Queued { page, time_s }) in oldest.collect::<Vec<_>>() {
        (totals.first_place, totals.since_s) = (Some(place), time_s + 1);
        books.put(place, None);
        books.put(page, None);
    }
    totals.pages = NAMES;
    books.put(books::HISTORY, Some(books::encode(&totals)));
}

/// One change, as it is told.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Event {
    /// Counts the changes of its name.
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
    /// All that is retained. Glue counts as the name that it lies in.
    pub fn of(state: &State, name: &Name) -> Self {
        let totals = Totals::read(state.books.get(&books::HISTORY));
        let names = name.iter_suffixes().filter(|it| it == name || may_have_had_glue(state, it));
        let read = |it: Name| Some((books::decode(state.books.get(&page_key(&it))?), it));
        let mut pages: Vec<(Page, Name)> = names.filter_map(read).collect();
        // Within one second, the changes of the page that was written last come last.
        pages.sort_by_key(|it| it.0.place);
        let entries =
            pages.iter().flat_map(|(page, of)| page.entries.iter().map(move |it| (*it, of)));
        let mut entries = Vec::from_iter(entries);
        entries.sort_by_key(|((time_s, ..), _)| *time_s);
        let accounts = books::accounts(state.books.iter_from(&books::REGISTRARS));
        let names: BTreeMap<_, _> = accounts.map(|a| (a.owner.0, a.registrar.name)).collect();
        let name_of = |owner: Owner| names.get(&owner.0).map_or("the registry", String::as_str);
        let tell = |(number, ((time_s, author, change), of)): (_, (_, &Name))| {
            let by = match author {
                Author::Registrar(owner) => name_of(owner).into(),
                Author::Operators(id) => format!("the operators ({})", hex::encode(id)),
            };
            let what = match change {
                Change::Created => CREATED.into(),
                Change::Changed => "changed".into(),
                Change::Deleted => "deleted".into(),
                Change::MovedTo(owner) => format!("moved to {}", name_of(owner)),
                Change::Holds(Holds::NONE) => "released".into(),
                Change::Holds(holds) => {
                    format!(
                        "held ({})",
                        Vec::from_iter(holds.iter().map(Holder::as_str)).join(", ")
                    )
                }
                Change::Locked(true) => "locked".into(),
                Change::Locked(false) => "unlocked".into(),
                Change::Reserved(true) => "reserved".into(),
                Change::Reserved(false) => "unreserved".into(),
                Change::Confirmed => "confirmed".into(),
            };
            let what = if of == name { what } else { format!("{} {what}", of.fmt_with_dot()) };
            Event { number, time_s, by, what }
        };
        Self {
            since_s: pages.iter().map(|it| it.0.since_s).max().unwrap_or(totals.since_s),
            events: (pages.iter().map(|it| it.0.dropped).sum::<u64>()..)
                .zip(entries)
                .map(tell)
                .collect(),
        }
    }
}

/// Whether `name` is a delegation, is a registrar's, or is gone. Below any other, names have pages of
/// their own.
fn may_have_had_glue(state: &State, name: &Name) -> bool {
    let name = name.as_slice().to_ascii_lowercase();
    let leaf = state.zone.get(&nsec3::hash(&name)).map(Leaf::new);
    match Entry::read(&Overlay::new(state.books.clone()), &name) {
        Entry { owner: Some(owner), marks, .. } => owner != Owner::REGISTRY || marks.holds.any(),
        Entry { below, .. } => leaf.map_or(below == 0, |it| it.is_delegation()),
    }
}

/// The totals and all pages of a sealed version, from which none can be left out.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct LastChangesProof {
    seal: Seal,
    roots: [Hash; 2],
    excerpts: [Excerpt; 2],
}

fn prefixes() -> [Prefix; 2] {
    [books::HISTORY, books::HISTORY_PAGES].map(|key| Prefix::new(&key, 8))
}

impl LastChangesProof {
    /// That of `version`.
    pub fn of(version: &Version) -> Self {
        let State { zone, books, .. } = version.state();
        let excerpts = prefixes().map(|prefix| Excerpt::of(books, prefix));
        Self { seal: version.seal().clone(), roots: [zone.root(), books.root()], excerpts }
    }

    /// None if it is false.
    pub fn verify(&self, origin: &Name, key: &ZoneKey) -> Option<LastChanges> {
        let (Self { seal, roots: [zone, root], excerpts }, claim) = (self, self.seal.claim);
        (seal.verify(origin, key) && seal::root(zone, root) == claim.root).then_some(())?;
        let [head, pages] = [0, 1].map(|at| excerpts[at].verify(root, prefixes()[at]));
        let (head, cluster) = (head?, Stamp::cluster_of(key));
        let totals = Totals::read(head.get(&books::HISTORY));
        let has_earlier_life = head.get(&books::EARLIER_LIFE).is_some();
        let read = |owner| {
            let list = head.get(&books::owner_key(books::IDLE_DELETIONS, owner))?;
            Some((owner, books::decode(list)))
        };
        let (mut idle_deletions, mut dropped_deletions) =
            (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (by, IdleDeletions { names, dropped }) in
            books::owners_with(&head, books::HISTORY).filter_map(read)
        {
            names
                .into_iter()
                .for_each(|(name, at)| idle_deletions.entry(name).or_default().push(at));
            dropped_deletions.extend(dropped.map(|at| (by, at)));
        }
        Some(LastChanges {
            claim,
            has_earlier_life,
            cluster,
            totals,
            pages: pages?,
            idle_deletions,
            dropped_deletions,
        })
    }
}

/// When each name was last changed, as a seal proves it.
pub struct LastChanges {
    /// That of the seal.
    pub claim: Claim,
    /// The cluster may have begun with a backup, and then lacks the changes that led to it.
    pub has_earlier_life: bool,
    cluster: [u8; 8],
    totals: Totals,
    pages: Trie,
    /// The [`IdleDeletions`] of all registrars.
    idle_deletions: BTreeMap<[u8; 8], Vec<Moment>>,
    dropped_deletions: Vec<(Owner, Moment)>,
}

impl LastChanges {
    /// The point that the history has reached.
    pub fn stamp(&self) -> Stamp {
        Stamp { cluster: self.cluster, changes: self.totals.changes, time_ms: self.claim.time_ms }
    }

    /// Whether `name` has changed `since` then. None if the history does not reach back so far.
    pub fn has_changed(&self, name: &Name, since: Since) -> Option<bool> {
        let Some(page) = self.pages.get(&page_key(name)).map(books::decode::<Page>) else {
            let has_dates = u64::from(self.totals.since_s) <= since.time_s;
            return (self.totals.has_all_pages_after(since.changes) && has_dates).then_some(false);
        };
        Some(since.covers((page.place, page.entries.last()?.0)))
    }

    /// The same for a deletion that has found `name` free. Of the deletions that are forgotten, only
    /// those count whose registrar `may_own` the name. So no registrar can put others' names in doubt.
    pub fn was_deleted_while_free(
        &self,
        name: &Name,
        may_own: impl Fn(Owner) -> bool,
        since: Since,
    ) -> Option<bool> {
        let is_known = self
            .idle_deletions
            .get(&short_key(page_key(name)))
            .is_some_and(|it| it.iter().any(|at| since.covers(*at)));
        let is_in_doubt =
            self.dropped_deletions.iter().any(|(by, at)| since.covers(*at) && may_own(*by));
        (is_known || !is_in_doubt).then_some(is_known)
    }
}

/// The later part of a history.
///
/// Rule: the count decides, since the log's dates need not rise. A date only adds changes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Since {
    /// It has all changes after so many.
    pub changes: u64,
    /// It also has those that are dated at or after this Unix time.
    pub time_s: u64,
}

impl Since {
    fn covers(self, (place, at_s): Moment) -> bool {
        place >= self.changes || u64::from(at_s) >= self.time_s
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_name_that_has_been_quiet_longest_goes_first_and_a_busy_one_does_not_grow() {
        let name = |number: u32| format!("d{number}.quill.").parse::<Name>().unwrap();
        let (mut books, by) = (Overlay::new(Trie::default()), Author::Registrar(Owner(1)));
        for number in 1..NAMES + 10 {
            for changed in [0, number] {
                note(&mut books, u64::from(number) * 1000, by, &name(changed), Change::Changed);
            }
        }
        drop_oldest_pages(&mut books);
        // The last page to be dropped is that of d10, whose change was the 20th.
        let is_untouched = |count| is_untouched_since(&books, name(10).as_slice(), count, Owner(1));
        assert_eq!([19, 20].map(is_untouched), [false, true]);
        let kept = Trie::default().apply(&books.commit(1));
        assert_eq!(kept.len() as u32, 1 + 2 * NAMES);
        let page = |number| kept.get(&page_key(&name(number))).map(books::decode::<Page>);
        assert!(page(10).is_none() && page(11).is_some());
        assert_eq!(books::decode::<Totals>(kept.get(&books::HISTORY).unwrap()).since_s, 11);
        assert_eq!(page(0).unwrap().entries.len(), CHANGES);

        // No date shows that a name without a page is unchanged, if the count leaves that open.
        let mut log = crate::testing::Log::new(1, 1);
        log.make_key();
        log.sign_zone();
        let changes = LastChanges {
            claim: log.versions[0].0.seal().claim,
            has_earlier_life: false,
            cluster: [0; 8],
            totals: Totals::read(kept.get(&books::HISTORY)),
            pages: kept.clone(),
            idle_deletions: BTreeMap::new(),
            dropped_deletions: Vec::new(),
        };
        let verdicts = [(19, u64::MAX), (20, 10), (20, 11)].map(|(count, time_s)| {
            changes.has_changed(&name(10), Since { changes: count, time_s })
        });
        assert_eq!(verdicts, [None, None, Some(false)]);
    }
}
