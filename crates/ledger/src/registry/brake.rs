//! The brake: a sliding window over how many more delegations a key has taken out of the DNS than it
//! has put in.
//!
//! A key's running total is part of its [`Usage`](crate::Usage), which each of its updates rewrites
//! anyway. Once a minute that total is copied to a log, so the window costs a block no further write.

use crate::books::{self, BRAKE_LIMITS, BRAKE_LOGS, BRAKE_REFUSALS, REDIRECTION_LOGS};
use crate::{census, reckoning::MAX_JITTER_MS};
use borsh::{
    BorshDeserialize, BorshSerialize,
    io::{self, Read, Write},
};
use septet_zone::{
    Owner,
    trie::{Key, Overlay},
};
use serde::{Deserialize, Serialize};

/// The window is the present minute of steady time, and so many before it.
const WINDOW_MINUTES: u64 = 60;
const STANDARD_DELETIONS: u64 = 10_000;
/// In a large zone the standard limit is one in so many delegations.
const STANDARD_SHARE: u64 = 1_000;

/// How many more delegations a key may remove in an hour than it creates.
#[derive(
    Clone, Copy, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum DeletionLimit {
    /// Any number. A cluster that was founded below level 7 has this until it is ordered otherwise.
    Off,
    /// 10,000, or 0.1% of the zone if that is more.
    Standard,
    /// Exactly so many.
    PerHour(u32),
}

impl DeletionLimit {
    /// Where the limit of `owner` is, or with none that of all who have none of their own.
    pub(crate) fn key(owner: Option<Owner>) -> Key {
        books::owner_key(BRAKE_LIMITS, owner.unwrap_or(Owner::REGISTRY))
    }

    pub(crate) fn of<'a>(books: impl Fn(&Key) -> Option<&'a [u8]>, owner: Option<Owner>) -> Self {
        let entry = books(&Self::key(owner)).or_else(|| books(&Self::key(None)));
        entry.map_or(Self::Off, books::decode)
    }

    /// What it comes to in the zone of these books.
    pub(crate) fn per_hour<'a>(self, books: impl Fn(&Key) -> Option<&'a [u8]>) -> Option<u64> {
        match self {
            Self::Off => None,
            Self::Standard => {
                Some(STANDARD_DELETIONS.max(census::delegations(books)? / STANDARD_SHARE))
            }
            Self::PerHour(limit) => Some(limit.into()),
        }
    }
}

/// One key's running total.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tally {
    /// For deletions: all that it has ever removed, less all that it has created.
    total: i64,
    /// The first minute for which the log has no total yet.
    unlogged_minute: u64,
}

/// Minutes in which a key's total has changed, oldest first, each with the total at its start.
type Log = Vec<(u64, i64)>;
/// The kind of a log in the books, and whose it is.
type Place = (Key, Owner);
/// The minute in which the brake last refused a key, and the limit at that time.
type LastRefusal = (u64, DeletionLimit);

pub(super) fn minute(steady_ms: u64) -> u64 {
    steady_ms / 60_000
}

pub(super) fn is_within_the_hour(earlier_minute: u64, steady_ms: u64) -> bool {
    earlier_minute + WINDOW_MINUTES >= minute(steady_ms)
}

fn window<'a>(
    books: impl Fn(&Key) -> Option<&'a [u8]>,
    (kind, owner): Place,
    steady_ms: u64,
) -> Log {
    let mut log: Log = books(&books::owner_key(kind, owner)).map(books::decode).unwrap_or_default();
    log.retain(|(logged, _)| is_within_the_hour(*logged, steady_ms));
    log
}

impl Tally {
    /// The part of the total that lies in the window.
    pub fn in_last_hour<'a>(
        &self,
        books: impl Fn(&Key) -> Option<&'a [u8]>,
        log: Place,
        steady_ms: u64,
    ) -> i64 {
        window(books, log, steady_ms).first().map_or(0, |(_, start)| self.total - start)
    }

    pub fn add(&mut self, books: &mut Overlay, (kind, owner): Place, steady_ms: u64, amount: i64) {
        if amount != 0 && minute(steady_ms) >= self.unlogged_minute {
            let mut log = window(|key| books.get(key), (kind, owner), steady_ms);
            log.push((minute(steady_ms), self.total));
            books.put(books::owner_key(kind, owner), Some(books::encode(&log)));
            self.unlogged_minute = minute(steady_ms) + 1;
        }
        self.total += amount;
    }

    /// Counts the `net_deletions` of an update of `owner`'s. If the brake refuses it, that is noted
    /// instead, and the result is false.
    pub fn admit(
        &mut self,
        books: &mut Overlay,
        owner: Owner,
        steady_ms: u64,
        net_deletions: i64,
    ) -> bool {
        if net_deletions > 0 {
            let read = |key: &Key| books.get(key);
            let total = self.in_last_hour(read, (BRAKE_LOGS, owner), steady_ms) + net_deletions;
            let limit = DeletionLimit::of(read, Some(owner));
            if limit.per_hour(read).is_some_and(|limit| total > limit as i64) {
                let refusal: LastRefusal = (minute(steady_ms), limit);
                books.put(books::owner_key(BRAKE_REFUSALS, owner), Some(books::encode(&refusal)));
                return false;
            }
        }
        self.add(books, (BRAKE_LOGS, owner), steady_ms, net_deletions);
        true
    }
}

/// The end of a [`Usage`](crate::Usage). Level 6 has neither tally, and levels 7 and 8 only the first,
/// so whatever is still unused is left off the end.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Tallies {
    pub deletions: Tally,
    pub redirections: Tally,
    /// The part of its growth that is for the leaves of glue.
    pub glue_bytes: i64,
}

impl BorshSerialize for Tallies {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let all = [self.deletions, self.redirections];
        let used = all.iter().rposition(|it| *it != Tally::default()).map_or(0, |at| at + 1);
        match self.glue_bytes {
            0 => all[..used].iter().try_for_each(|it| BorshSerialize::serialize(it, writer)),
            glue_bytes => BorshSerialize::serialize(&(all, glue_bytes), writer),
        }
    }
}

impl BorshDeserialize for Tallies {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self {
            deletions: next(reader)?,
            redirections: next(reader)?,
            glue_bytes: next(reader)?,
        })
    }
}

/// The default, if the input is at its end.
fn next<T: BorshDeserialize + Default>(reader: &mut impl Read) -> io::Result<T> {
    let mut first = [0];
    match reader.read(&mut first)? {
        0 => Ok(T::default()),
        _ => T::deserialize_reader(&mut first.chain(reader)),
    }
}

/// Whether the brake has refused `owner` within the last hour, and no order has changed its limit since.
pub(crate) fn is_on<'a>(
    books: impl Fn(&Key) -> Option<&'a [u8]>,
    owner: Owner,
    steady_ms: u64,
) -> bool {
    let last = books(&books::owner_key(BRAKE_REFUSALS, owner)).map(books::decode::<LastRefusal>);
    last.is_some_and(|(at, limit)| {
        is_within_the_hour(at, steady_ms) && limit == DeletionLimit::of(books, Some(owner))
    })
}

/// Moves what the last minute before a leap of the steady time has logged to the minute after it.
pub(crate) fn allow_for_leap(books: &mut Overlay, steady_ms: [u64; 2]) {
    let [from, to] = steady_ms.map(minute);
    // The blocks since the stall may lie on both sides of a minute's end.
    let first = minute(steady_ms[0].saturating_sub(MAX_JITTER_MS));
    if to == from {
        return;
    }
    let logs = [&BRAKE_LOGS, &REDIRECTION_LOGS]
        .into_iter()
        .flat_map(|kind| books.iter_from(kind).take_while(|(key, _)| key[0] == kind[0]));
    for (key, mut log) in Vec::from_iter(logs.map(|(key, it)| (*key, books::decode::<Log>(it)))) {
        log.iter_mut().filter(|(logged, _)| *logged >= first).for_each(|it| it.0 += to - from);
        books.put(key, Some(books::encode(&log)));
    }
}

/// For after a change of limits. Otherwise the old limit would bring back the old refusal.
pub(crate) fn forget_refusal_unless_on(books: &mut Overlay, owner: Owner, steady_ms: u64) {
    let key = books::owner_key(BRAKE_REFUSALS, owner);
    if books.get(&key).is_some() && !is_on(|key| books.get(key), owner, steady_ms) {
        books.put(key, None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_standard_limit_grows_with_a_zone_of_over_ten_million() {
        let limits = [9, 10_000_999, 20_000_000_u64].map(|delegations| {
            let count = books::encode(&delegations);
            DeletionLimit::Standard.per_hour(|_| Some(&count[..]))
        });
        assert_eq!(limits, [10_000, 10_000, 20_000].map(Some));
    }
}
