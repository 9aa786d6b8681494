//! Remembers what became of each update, so that none takes effect twice.
//!
//! Rule: an update is executed only if it has expired neither by the log's date nor by the
//! [presumed](crate::Clock::presumed_ms) one. It is never refused for its time, since every date that
//! the log knows may be wrong. It gets no outcome, and can be sent again.
//!
//! Rule: each registrar has a *replay floor*, the latest expiry among its forgotten outcomes. No
//! update that expires at or before it is executed or refused, since it may have been saved.
//!
//! Rule: the floor also covers all that expired before a saved update was signed. So
//! whatever the clocks do, an update that its sender has given up cannot undo a later one.

pub(crate) mod page;

use crate::{
    Account, MAX_CLOCK_SKEW_MS, Outcome, Progress, Spans, State, Usage,
    books::{self, FORGETTING_PAGES, OUTCOME_PAGES, REPLAY_FLOORS},
    index::Index,
    legacy,
    quota::{Budget, Pool},
    update::{Predecessor, Refusal, Request},
};
use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::fast::RandomState;
use septet_zone::{
    Owner, Validity,
    trie::{Key, Overlay},
};
use std::collections::{BTreeMap, HashMap};

/// An update whose signature outlives this is not executed yet, since its outcome would have to
/// be remembered for as long.
pub const MAX_UPDATE_LIFETIME_S: u64 = 86_400;
/// A version looks at so many expired outcomes, and at two more for each that it adds. A registrar
/// can have all of its outcomes expire in one second, and no version may be slow for that.
const SEARCHED_PER_VERSION: usize = 1024;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Entry {
    outcome: Outcome,
    owner: Owner,
    /// How many keys its registrar had had before the one that signed the update.
    key_number: u32,
    /// The steady time, in seconds, at which the update's lifetime has passed. So no jump of the
    /// date has an outcome forgotten before its sender is told.
    keep_until_s: u32,
}

/// One registrar's replay floors, as Unix times.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Floors {
    /// For its present key.
    present_s: u32,
    /// The expiries of that key's outcomes that were forgotten ahead of the settled date. Updates
    /// that expire before or between these are not kept out for them.
    ahead: Spans,
    /// For all keys that it has had. Rule: this one never goes down.
    all_s: u32,
}

impl Floors {
    pub fn of<'a>(books: impl Fn(&Key) -> Option<&'a [u8]>, owner: Owner) -> Self {
        books(&books::owner_key(REPLAY_FLOORS, owner)).map(books::decode).unwrap_or_default()
    }

    /// Whether an update of the present key that expires at `expiration` may have been forgotten.
    fn cover(&self, expiration: u32) -> bool {
        expiration <= self.present_s || self.ahead.touch(expiration, expiration)
    }

    /// Takes in an outcome that is forgotten while the settled date is `settled_s`.
    fn raise(&mut self, expiration: u32, settled_s: u32) {
        while let Some(last) = self.ahead.take_before(settled_s) {
            self.present_s = self.present_s.max(last);
        }
        if expiration < settled_s {
            self.present_s = self.present_s.max(expiration);
        } else if !self.cover(expiration) {
            self.ahead = self.ahead.with(expiration, expiration);
        }
        self.all_s = self.all_s.max(expiration);
    }

    /// Takes in an update of `owner` that has been saved at `date_s`.
    pub fn pass(&mut self, books: &mut Overlay, owner: Owner, saved: &Request, date_s: u64) {
        let expired_s = saved.signed_at_s(date_s as u32).saturating_sub(1);
        if expired_s > self.present_s {
            (self.present_s, self.all_s) = (expired_s, self.all_s.max(expired_s));
            books.put(books::owner_key(REPLAY_FLOORS, owner), Some(books::encode(self)));
        }
    }

    fn change(books: &mut Overlay, owner: Owner, change: impl FnOnce(&mut Self)) {
        let mut floors = Self::of(|key| books.get(key), owner);
        change(&mut floors);
        books.put(books::owner_key(REPLAY_FLOORS, owner), Some(books::encode(&floors)));
    }
}

/// What the books have of `request`.
fn find<'a>(
    books: impl Fn(&Key) -> Option<&'a [u8]>,
    index: &Index,
    request: &Request,
) -> Option<Entry> {
    let found = find_in_pages(&books, index, request.validity().expiration, page::id_of(request));
    found.or_else(|| legacy::outcomes::find(books, request))
}

fn find_in_pages<'a>(
    books: impl Fn(&Key) -> Option<&'a [u8]>,
    index: &Index,
    expiry: u32,
    id: page::Id,
) -> Option<Entry> {
    let in_page = |height| page::find(books(&page::key(expiry, height))?, &id);
    index.pages_of(expiry, page::start_of(&id)).find_map(in_page)
}

/// The outcomes of one block, and those before it.
pub(crate) struct Outcomes<'a> {
    index: &'a Index,
    /// By their expiries and ids.
    new: HashMap<(u32, page::Id), Entry, RandomState>,
}

impl<'a> Outcomes<'a> {
    /// With room for so many `updates`.
    pub fn after(index: &'a Index, updates: usize) -> Self {
        Self { index, new: HashMap::with_capacity_and_hasher(updates, RandomState::default()) }
    }

    /// Whether `request` has got an outcome in this block, or may have had one that is forgotten, given
    /// its registrar's `floors`.
    pub fn bars(&self, floors: &Floors, request: &Request) -> bool {
        let expiry = request.validity().expiration;
        floors.cover(expiry) || self.new.contains_key(&(expiry, page::id_of(request)))
    }

    /// Whether `books` have an outcome of `request`.
    pub fn is_remembered(&self, books: &Overlay, request: &Request) -> bool {
        find(|key| books.get(key), self.index, request).is_some()
    }

    /// Whether that update has got an outcome, and was not out of turn itself.
    pub fn has_had_turn(&self, books: &Overlay, &Predecessor { expiry, id }: &Predecessor) -> bool {
        let earlier = || find_in_pages(|key| books.get(key), self.index, expiry, id);
        let entry = self.new.get(&(expiry, id)).copied().or_else(earlier);
        entry.is_some_and(|it| it.outcome != Err(Refusal::OutOfTurn))
    }

    /// The caller counts it in the [`Usage`] of `account`, whose present key has signed `request`.
    pub fn remember(
        &mut self,
        books: &mut Overlay,
        progress: &Progress,
        (account, request): (&Account, &Request),
        outcome: Outcome,
    ) {
        let (validity, date_s) = (request.validity(), progress.time_ms / 1000);
        let begun_s = u64::from(validity.inception).max(date_s);
        let left_s = u64::from(validity.expiration).saturating_sub(begun_s);
        let keep_until_s = (progress.clock.steady_ms / 1000 + left_s) as u32;
        let key_number = account.earlier_keys.len() as u32;
        let entry = Entry { outcome, owner: account.owner, key_number, keep_until_s };
        if !legacy::outcomes::remembers(books, progress.level, request, &entry) {
            self.new.insert((validity.expiration, page::id_of(request)), entry);
        }
    }

    /// Writes those of the block at `height`.
    pub fn write(self, books: &mut Overlay, height: u64) {
        let mut new = Vec::from_iter(self.new);
        new.sort_unstable_by_key(|it| it.0);
        for same in new.chunk_by(|a, b| a.0.0 == b.0.0) {
            let rows = same.iter().map(|((_, id), entry)| (*id, *entry));
            books.put(page::key(same[0].0.0, height), page::encode(rows));
        }
    }
}

/// Forgets some of the outcomes whose time has passed, in a version that has `added` so many.
///
/// Each search goes on where the last one stopped, so that outcomes which must stay hide no others.
pub(crate) fn forget_expired(books: &mut Overlay, progress: &Progress, added: usize) {
    let mut left = SEARCHED_PER_VERSION + 2 * added;
    legacy::outcomes::forget_expired(books, progress, left);
    let start: Option<Key> = books.get(&FORGETTING_PAGES).map(books::decode);
    let end = books::expiring_from(OUTCOME_PAGES, (progress.time_ms / 1000) as u32);
    let (mut forgetting, mut edits, mut next) = (Forgetting::new(progress), Vec::new(), None);
    for (key, old) in books.iter_from(&start.unwrap_or(OUTCOME_PAGES)).take_while(|it| *it.0 < end)
    {
        if left == 0 {
            next = Some(*key);
            break;
        }
        left = left.saturating_sub(page::len(old));
        let kept =
            page::decode(old).filter(|it| !forgetting.takes(books, page::expiry(key), &it.1));
        let new = page::encode(kept);
        edits.extend((new.as_deref() != Some(old)).then_some((*key, new)));
    }
    if next != start {
        books.put(FORGETTING_PAGES, next.as_ref().map(books::encode));
    }
    edits.into_iter().for_each(|(key, page)| books.put(key, page));
    forgetting.finish(books);
}

/// Picks the expired outcomes that one version forgets, and books them.
pub(crate) struct Forgetting {
    steady_s: u64,
    settled_s: u32,
    crowded: BTreeMap<Owner, bool>,
    /// Their expiries.
    forgotten: BTreeMap<Owner, Vec<u32>>,
}

impl Forgetting {
    pub fn new(Progress { clock, .. }: &Progress) -> Self {
        let (steady_s, settled_s) = (clock.steady_ms / 1000, clock.reckoning.settled_ms() / 1000);
        Self { steady_s, settled_s: settled_s as u32, crowded: [].into(), forgotten: [].into() }
    }

    /// Whether the caller is to remove `entry`, whose `expiry` the date has passed.
    ///
    /// That also takes the steady time and the settled date. After a power cut the last of these
    /// trails for days, and a registrar that has used half of its quota does not wait for it.
    pub fn takes(&mut self, books: &Overlay, expiry: u32, entry: &Entry) -> bool {
        let books = |key: &Key| books.get(key);
        let is_crowded = || Budget::of(books, entry.owner).is_short_of_outcomes(&Pool::of(books));
        let is_due = u64::from(entry.keep_until_s) <= self.steady_s
            && (expiry < self.settled_s
                || *self.crowded.entry(entry.owner).or_insert_with(is_crowded));
        if is_due {
            self.forgotten.entry(entry.owner).or_default().push(expiry);
        }
        is_due
    }

    pub fn finish(self, books: &mut Overlay) {
        for (owner, expiries) in self.forgotten {
            Usage::change(books, owner, |usage| usage.outcomes -= expiries.len() as u32);
            Floors::change(books, owner, |floors| {
                expiries.iter().for_each(|expiry| floors.raise(*expiry, self.settled_s));
            });
        }
    }
}

/// A key that is new has signed none of the forgotten updates. So for it a floor that a wrong date
/// has left in the future comes down to the settled date.
pub(crate) fn change_key(books: &mut Overlay, progress: &Progress, owner: Owner, is_new: bool) {
    let date_s = (progress.clock.reckoning.settled_ms() / 1000).saturating_sub(1) as u32;
    Floors::change(books, owner, |floors| {
        floors.present_s = if is_new { floors.all_s.min(date_s) } else { floors.all_s };
        floors.ahead = Spans::default();
    });
}

/// Whether an update with this `validity` can be executed only after `date_ms`.
pub fn is_early(validity: Validity, date_ms: u64) -> bool {
    begins_after(validity, date_ms / 1000) || is_too_long_lived(validity, date_ms)
}

fn begins_after(validity: Validity, date_s: u64) -> bool {
    u64::from(validity.inception) > date_s + MAX_CLOCK_SKEW_MS / 1000
}

fn is_too_long_lived(validity: Validity, date_ms: u64) -> bool {
    u64::from(validity.expiration) > date_ms / 1000 + MAX_UPDATE_LIFETIME_S
}

impl Request {
    /// Whether its signature is valid at one of these `dates`.
    pub fn is_valid_within(&self, dates: &Spans) -> bool {
        dates.touch(self.validity().inception, self.validity().expiration)
    }

    /// Whether its signature outlives [`MAX_UPDATE_LIFETIME_S`] from `date_ms`.
    pub fn is_too_long_lived(&self, date_ms: u64) -> bool {
        is_too_long_lived(self.validity(), date_ms)
    }
}

impl Progress {
    /// The later of the log's date and the presumed one, as a Unix time. What has expired by it is
    /// not executed.
    pub fn latest_date_s(&self) -> u64 {
        self.time_ms.max(self.clock.presumed_ms()) / 1000
    }

    /// Whether `request` has expired by the settled date, which no step of the clocks has moved.
    pub fn has_surely_expired(&self, request: &Request) -> bool {
        u64::from(request.validity().expiration) < self.clock.reckoning.settled_ms() / 1000
    }

    /// Whether `request` seems to be outside its validity. It is neither executed nor refused.
    pub fn doubts_validity_of(&self, request: &Request) -> bool {
        let (validity, date_s) = (request.validity(), self.latest_date_s());
        u64::from(validity.expiration) < date_s || begins_after(validity, date_s)
    }
}

impl State {
    /// What became of `request`, if it has been executed and has not been forgotten since.
    pub fn outcome(&self, request: &Request) -> Option<Outcome> {
        find(|key| self.books.get(key), &self.index, request).map(|entry| entry.outcome)
    }

    /// The account of the registrar that `request` names as its signer.
    pub fn account_of(&self, request: &Request) -> Option<Account> {
        self.books.get(request.account_key()).map(books::decode)
    }

    /// The [outcome](Self::outcome) of `request`, and the key whose signature that is for. The same
    /// update under another of its registrar's keys shares its id, and may have been refused.
    pub fn outcome_and_key(&self, request: &Request) -> Option<(Outcome, [u8; 32])> {
        let entry = find(|key| self.books.get(key), &self.index, request)?;
        let Account { earlier_keys, registrar, .. } = self.account_of(request)?;
        let key = earlier_keys.get(entry.key_number as usize).unwrap_or(&registrar.public_key);
        Some((entry.outcome, *key))
    }

    /// Whether `request` expires at or before the replay floor of its registrar's present key. It
    /// may have taken effect, and it never will again.
    pub fn is_below_replay_floor(&self, request: &Request) -> bool {
        self.account_of(request).is_some_and(|it| self.is_below_floor_of(it.owner, request))
    }

    /// The same, if its registrar is known to be `owner`.
    pub fn is_below_floor_of(&self, owner: Owner, request: &Request) -> bool {
        Floors::of(|key| self.books.get(key), owner).cover(request.validity().expiration)
    }

    /// Whether `request` may have had an outcome, under any key that its registrar has had.
    pub fn may_be_forgotten(&self, request: &Request) -> bool {
        let floors =
            self.account_of(request).map(|it| Floors::of(|key| self.books.get(key), it.owner));
        floors.is_some_and(|it| request.validity().expiration <= it.all_s)
    }
}
