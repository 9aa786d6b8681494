//! Remembers what became of each update, so that none takes effect twice.
//!
//! An outcome is forgotten once the update's lifetime has passed by both the date and the steady
//! time. The date can go back, so expiry alone does not keep a replay out. Rule: each registrar has
//! a *replay floor*, the latest expiry among its forgotten outcomes, and no update that expires at
//! or before it is executed.

use crate::{
    MAX_CLOCK_SKEW_MS, Outcome, Progress, State, Usage,
    books::{self, FORGETTING, OUTCOMES, REPLAY_FLOORS},
    update::Request,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::{
    Owner,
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
    /// The steady time, in seconds, at which the update's lifetime has passed. So an update that
    /// is refused as expired is remembered for long enough to tell its sender.
    keep_until_s: u32,
}

fn floor_key(owner: Owner) -> Key {
    books::owner_key(REPLAY_FLOORS, owner)
}

pub(crate) fn floor(books: &Overlay, owner: Owner) -> Option<u32> {
    books.get(&floor_key(owner)).map(books::decode)
}

/// Whether `request` has an outcome or may have had one, given its registrar's `floor`.
pub(crate) fn is_replay(books: &Overlay, floor: Option<u32>, request: &Request) -> bool {
    floor >= Some(request.validity().expiration)
        || books.get(&books::outcome_key(request)).is_some()
}

/// The caller counts it in the [`Usage`] of `owner`.
pub(crate) fn remember(
    books: &mut Overlay,
    progress: &Progress,
    (owner, request): (Owner, &Request),
    outcome: Outcome,
) {
    let (validity, date_s) = (request.validity(), progress.time_ms / 1000);
    let (inception, expiration) = (u64::from(validity.inception), u64::from(validity.expiration));
    // If the update has expired, it may be the log's date that is wrong.
    let from_s = if date_s > expiration { inception } else { inception.max(date_s) };
    let left_s = expiration.saturating_sub(from_s).min(MAX_UPDATE_LIFETIME_S);
    let keep_until_s = (progress.clock.steady_ms / 1000 + left_s) as u32;
    let entry = Entry { outcome, owner, keep_until_s };
    books.put(books::outcome_key(request), Some(books::encode(&entry)));
}

/// Forgets some of the outcomes whose time has passed, in a version that has `added` so many.
///
/// An update that came too late is expired by the date at once, and is still kept for its lifetime.
/// Each search goes on where the last one stopped, so that such outcomes hide no others.
pub(crate) fn forget_expired(books: &mut Overlay, progress: &Progress, added: usize) {
    let start: Option<Key> = books.get(&FORGETTING).map(books::decode);
    let end = books::expiring_from(OUTCOMES, (progress.clock.earliest_ms / 1000) as u32);
    let mut by_date = books.iter_from(&start.unwrap_or(OUTCOMES)).take_while(|it| *it.0 < end);
    let expired: Vec<(Key, Owner)> = (by_date.by_ref().take(SEARCHED_PER_VERSION + 2 * added))
        .map(|(key, value)| (*key, books::decode::<Entry>(value)))
        .filter(|(_, entry)| u64::from(entry.keep_until_s) <= progress.clock.steady_ms / 1000)
        .map(|(key, entry)| (key, entry.owner))
        .collect();
    let next = by_date.next().map(|(key, _)| *key);
    drop(by_date);
    if next != start {
        books.put(FORGETTING, next.as_ref().map(books::encode));
    }
    // The keys rise with their expiry, so each registrar's last one stays here.
    let mut forgotten = BTreeMap::<u32, (u32, u32)>::new();
    for (key, owner) in expired {
        books.put(key, None);
        let (count, expiration) = forgotten.entry(owner.0).or_default();
        *count += 1;
        *expiration = u32::from_be_bytes([key[1], key[2], key[3], key[4]]);
    }
    for (owner, (count, expiration)) in forgotten {
        Usage::change(books, Owner(owner), |usage| usage.outcomes -= count);
        if floor(books, Owner(owner)) < Some(expiration) {
            books.put(floor_key(Owner(owner)), Some(books::encode(&expiration)));
        }
    }
}

/// Brings a floor that a wrong date has left in the future down to `date_s`. That is safe only
/// when `owner` gets a new key, which has signed none of the forgotten updates.
pub(crate) fn lower_floor(books: &mut Overlay, owner: Owner, date_s: u32) {
    if floor(books, owner) > Some(date_s) {
        books.put(floor_key(owner), Some(books::encode(&date_s)));
    }
}

impl Request {
    /// Whether its signature outlives [`MAX_UPDATE_LIFETIME_S`] from `date_ms`.
    pub fn is_too_long_lived(&self, date_ms: u64) -> bool {
        u64::from(self.validity().expiration) > date_ms / 1000 + MAX_UPDATE_LIFETIME_S
    }
}

impl Progress {
    /// The latest inception of an update that is executed now.
    pub(crate) fn latest_inception_s(&self) -> u64 {
        (self.time_ms.max(self.clock.expected_ms) + MAX_CLOCK_SKEW_MS) / 1000
    }

    /// Whether `request` is outside its validity by the log's date, and the log has a reason to
    /// doubt that date. It is neither executed nor refused, so it can be saved after the step.
    pub fn doubts_validity_of(&self, request: &Request) -> bool {
        let (validity, clock) = (request.validity(), &self.clock);
        let [inception, expiration] = [validity.inception, validity.expiration].map(u64::from);
        // Uptimes miss the time for which machines were off, so they set no limit on the true date.
        let may_have_begun = !clock.agrees_with(self.time_ms)
            || inception <= (clock.signing_ms + MAX_CLOCK_SKEW_MS) / 1000;
        (clock.earliest_ms / 1000..self.time_ms / 1000).contains(&expiration)
            || (self.latest_inception_s() < inception && may_have_begun)
    }
}

impl State {
    /// What became of `request`, if it has been executed and has not been forgotten since.
    pub fn outcome(&self, request: &Request) -> Option<Outcome> {
        let entry = self.books.get(&books::outcome_key(request));
        entry.map(|entry| books::decode::<Entry>(entry).outcome)
    }

    /// Whether `request` expires at or before its registrar's replay floor. It may have taken
    /// effect, and it never will again.
    pub fn is_below_replay_floor(&self, request: &Request) -> bool {
        let floor = |owner| self.books.get(&floor_key(owner)).map(books::decode::<u32>);
        self.account(request.signer()).and_then(|account| floor(account.owner))
            >= Some(request.validity().expiration)
    }
}
