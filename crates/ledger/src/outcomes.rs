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

use crate::{
    Account, MAX_CLOCK_SKEW_MS, Outcome, Progress, Spans, State, Usage,
    books::{self, FORGETTING, OUTCOMES, REPLAY_FLOORS},
    quota::{Budget, Pool},
    update::Request,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::{
    Owner, Validity,
    trie::{Key, Overlay},
};
use std::collections::BTreeMap;

/// An update whose signature outlives this is not executed yet, since its outcome would have to
/// be remembered for as long.
pub const MAX_UPDATE_LIFETIME_S: u64 = 86_400;
/// A version looks at so many expired outcomes, and at two more for each that it adds. A registrar
/// can have all of its outcomes expire in one second, and no version may be slow for that.
const SEARCHED_PER_VERSION: usize = 1024;

#[derive(BorshSerialize, BorshDeserialize)]
struct Entry {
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

/// Whether `request` has an outcome or may have had one, given its registrar's `floors`.
pub(crate) fn is_replay(books: &Overlay, floors: &Floors, request: &Request) -> bool {
    floors.cover(request.validity().expiration) || books.get(&books::outcome_key(request)).is_some()
}

/// The caller counts it in the [`Usage`] of `account`, whose present key has signed `request`.
pub(crate) fn remember(
    books: &mut Overlay,
    progress: &Progress,
    (account, request): (&Account, &Request),
    outcome: Outcome,
) {
    let (validity, date_s) = (request.validity(), progress.time_ms / 1000);
    let (inception, expiration) = (u64::from(validity.inception), u64::from(validity.expiration));
    let left_s = expiration.saturating_sub(inception.max(date_s));
    let keep_until_s = (progress.clock.steady_ms / 1000 + left_s) as u32;
    let key_number = account.earlier_keys.len() as u32;
    let entry = Entry { outcome, owner: account.owner, key_number, keep_until_s };
    books.put(books::outcome_key(request), Some(books::encode(&entry)));
}

/// Forgets some of the outcomes whose time has passed, in a version that has `added` so many.
///
/// That takes the date, the steady time and the settled date. After a power cut the last of these
/// trails for days, and a registrar that has used half of its quota does not wait for it.
///
/// Each search goes on where the last one stopped, so that outcomes which must stay hide no others.
pub(crate) fn forget_expired(books: &mut Overlay, progress: &Progress, added: usize) {
    let start: Option<Key> = books.get(&FORGETTING).map(books::decode);
    let expiring_from = |date_ms: u64| books::expiring_from(OUTCOMES, (date_ms / 1000) as u32);
    let [end, settled] =
        [progress.time_ms, progress.clock.reckoning.settled_ms()].map(expiring_from);
    let (pool, mut crowded) = (Pool::of(|key| books.get(key)), BTreeMap::new());
    let mut is_crowded = |owner: Owner| {
        let look_up = || Budget::of(|key| books.get(key), owner).is_short_of_outcomes(&pool);
        *crowded.entry(owner.0).or_insert_with(look_up)
    };
    let mut by_date = books.iter_from(&start.unwrap_or(OUTCOMES)).take_while(|it| *it.0 < end);
    let expired: Vec<(Key, Owner)> = (by_date.by_ref().take(SEARCHED_PER_VERSION + 2 * added))
        .map(|(key, value)| (*key, books::decode::<Entry>(value)))
        .filter(|(_, entry)| u64::from(entry.keep_until_s) <= progress.clock.steady_ms / 1000)
        .map(|(key, entry)| (key, entry.owner))
        .filter(|(key, owner)| *key < settled || is_crowded(*owner))
        .collect();
    let next = by_date.next().map(|(key, _)| *key);
    drop(by_date);
    if next != start {
        books.put(FORGETTING, next.as_ref().map(books::encode));
    }
    let mut forgotten = BTreeMap::<u32, Vec<u32>>::new();
    for (key, owner) in expired {
        books.put(key, None);
        let expiration = u32::from_be_bytes([key[1], key[2], key[3], key[4]]);
        forgotten.entry(owner.0).or_default().push(expiration);
    }
    let settled_s = (progress.clock.reckoning.settled_ms() / 1000) as u32;
    for (owner, expirations) in forgotten {
        Usage::change(books, Owner(owner), |usage| usage.outcomes -= expirations.len() as u32);
        Floors::change(books, Owner(owner), |floors| {
            expirations.iter().for_each(|expiration| floors.raise(*expiration, settled_s));
        });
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
        let entry = self.books.get(&books::outcome_key(request));
        entry.map(|entry| books::decode::<Entry>(entry).outcome)
    }

    /// The account of the registrar that `request` names as its signer.
    pub fn account_of(&self, request: &Request) -> Option<Account> {
        self.books.get(request.account_key()).map(books::decode)
    }

    /// The [outcome](Self::outcome) of `request`, and the key whose signature that is for. The same
    /// update under another of its registrar's keys shares its id, and may have been refused.
    pub fn outcome_and_key(&self, request: &Request) -> Option<(Outcome, [u8; 32])> {
        let entry: Entry = books::decode(self.books.get(&books::outcome_key(request))?);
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
