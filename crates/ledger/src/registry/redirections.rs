//! A sliding window over how many names a key has [redirected](crate::update::Plan::redirections).
//!
//! Beyond a standard number that raises an alarm. Beyond a limit that the operators have ordered, the
//! key's redirections are also refused.

use super::brake::{Tally, is_within_the_hour, minute};
use crate::books::{self, REDIRECTION_ALARMS, REDIRECTION_LIMITS, REDIRECTION_LOGS};
use crate::census;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::{
    Owner,
    trie::{Key, Overlay},
};
use serde::{Deserialize, Serialize};

/// How many names a key may redirect in an hour.
#[derive(
    Clone, Copy, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum RedirectionLimit {
    /// Any number, without an alarm.
    Off,
    /// Any number, with an alarm at a mass change. This is the default.
    Alarm,
    /// Exactly so many.
    PerHour(u32),
}

/// The minute in which a key last went beyond its limit or tried to, and the limit at that time.
type LastAlarm = (u64, RedirectionLimit);

/// More is a mass change: 1% of the zone, but from 1,000 to 10,000, or 0.1% if that is more.
fn usual_redirections(delegations: u64) -> u64 {
    (delegations / 100).clamp(1_000, 10_000).max(delegations / 1_000)
}

impl RedirectionLimit {
    /// That of `owner`. The registry's is for all that have none of their own.
    pub(crate) fn of<'a>(books: impl Fn(&Key) -> Option<&'a [u8]>, owner: Owner) -> Self {
        let set_for = |owner| books(&books::owner_key(REDIRECTION_LIMITS, owner));
        set_for(owner).or_else(|| set_for(Owner::REGISTRY)).map_or(Self::Alarm, books::decode)
    }

    pub(crate) fn write(self, books: &mut Overlay, owner: Owner) {
        books.put(books::owner_key(REDIRECTION_LIMITS, owner), Some(books::encode(&self)));
    }

    /// The number beyond which redirections are refused.
    pub(crate) fn per_hour(self) -> Option<u64> {
        if let Self::PerHour(limit) = self { Some(limit.into()) } else { None }
    }
}

/// One key's window during one block, so that the books are read once for all its updates.
pub(crate) struct Gauge {
    owner: Owner,
    steady_ms: u64,
    limit: RedirectionLimit,
    /// How many more redirections raise no alarm.
    left: i64,
    has_raised_alarm: bool,
}

impl Gauge {
    pub fn read(books: &Overlay, tally: &Tally, owner: Owner, steady_ms: u64) -> Self {
        let books = |key: &Key| books.get(key);
        let limit = RedirectionLimit::of(books, owner);
        let most = match limit {
            RedirectionLimit::Off => i64::MAX,
            RedirectionLimit::Alarm => {
                usual_redirections(census::delegations(books).unwrap_or(0)) as i64
            }
            RedirectionLimit::PerHour(limit) => limit.into(),
        };
        let left = most - tally.in_last_hour(books, (REDIRECTION_LOGS, owner), steady_ms);
        Self { owner, steady_ms, limit, left, has_raised_alarm: false }
    }

    /// Whether the limit leaves room for so many `redirections`.
    pub fn has_room_for(&self, redirections: i64) -> bool {
        self.limit.per_hour().is_none() || redirections <= self.left
    }

    /// Whether the limit refuses an update with so many `redirections`. That raises the alarm.
    pub fn refuses(&mut self, books: &mut Overlay, redirections: i64) -> bool {
        let refuses = !self.has_room_for(redirections);
        if refuses {
            self.raise_alarm(books);
        }
        refuses
    }

    /// For an update that takes effect.
    pub fn count(&mut self, books: &mut Overlay, tally: &mut Tally, redirections: i64) {
        tally.add(books, (REDIRECTION_LOGS, self.owner), self.steady_ms, redirections);
        self.left -= redirections;
        if self.left < 0 {
            self.raise_alarm(books);
        }
    }

    fn raise_alarm(&mut self, books: &mut Overlay) {
        if std::mem::replace(&mut self.has_raised_alarm, true) {
            return;
        }
        let alarm: LastAlarm = (minute(self.steady_ms), self.limit);
        let (key, value) =
            (books::owner_key(REDIRECTION_ALARMS, self.owner), books::encode(&alarm));
        if books.get(&key) != Some(&value) {
            books.put(key, Some(value));
        }
    }
}

/// Whether `owner` has raised the alarm within the last hour, and no order has changed its limit since.
pub(crate) fn has_alarm<'a>(
    books: impl Fn(&Key) -> Option<&'a [u8]>,
    owner: Owner,
    steady_ms: u64,
) -> bool {
    let last = books(&books::owner_key(REDIRECTION_ALARMS, owner)).map(books::decode::<LastAlarm>);
    last.is_some_and(|(at, limit)| {
        is_within_the_hour(at, steady_ms) && limit == RedirectionLimit::of(books, owner)
    })
}

/// For after a change of limits. Otherwise the old limit would bring back the old alarm.
pub(crate) fn forget_ended_alarm(books: &mut Overlay, owner: Owner, steady_ms: u64) {
    let key = books::owner_key(REDIRECTION_ALARMS, owner);
    if books.get(&key).is_some() && !has_alarm(|key| books.get(key), owner, steady_ms) {
        books.put(key, None);
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_mass_change_is_measured_by_the_zone() {
        let zones = [9, 200_000, 4_000_000, 160_000_000];
        assert_eq!(zones.map(super::usual_redirections), [1_000, 2_000, 10_000, 160_000]);
    }
}
