//! Keeps a stock client from making the same bytes twice (Rule 3.6).
//!
//! `nsupdate` makes the same bytes if it makes the same change within a second, and draws the same
//! message ID. They have one outcome. That does harm only if the outcome was overtaken in between, by an
//! update that the same key has signed in that same second. So the reply to such an update waits until
//! the second is over, and whatever the client signs next has other dates.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use crate::sequencer::paths::{Path, ancestors, paths};

/// After this, the second in which an update was signed is over, even by a clock that runs 5% slow.
pub const REPEAT_WAIT: Duration = Duration::from_millis(1_050);

/// That is about 3 MB, and more than a registrar's share of ordinary updates needs. All keys together
/// have no more entries than the cluster can execute in two seconds.
const MAX_ENTRIES_PER_KEY: usize = 100_000;

/// An update of a client that may repeat itself.
#[derive(Clone, Copy)]
pub struct Repeatable<'a> {
    /// The same for all its copies.
    pub id: [u8; 32],
    /// The name of its key.
    pub key: &'a [u8],
    /// Stands for the second in which it was signed.
    pub second: u32,
    /// The DNS message.
    pub message: &'a [u8],
}

/// The names of such updates, for as long as their second may last.
#[derive(Default)]
pub struct Repeats {
    hasher: RandomState,
    /// Rule: each key has a table and a bound of its own, so that it can delay only its own replies.
    by_key: HashMap<Box<[u8]>, Table>,
    swept_at: Duration,
}

#[derive(Default)]
struct Table {
    /// For the hash of each [`Entry`]: when its second is surely over.
    over_at: HashMap<u64, Duration>,
    /// An update has found no room, and its second may last until then.
    full_until: Duration,
}

#[derive(Hash)]
enum Entry {
    /// An update of this second has had this name.
    At(u32, Path),
    /// It has had a name below this one.
    Below(u32, Path),
    /// This update has followed one that it overlaps.
    Follower([u8; 32]),
}

impl Repeats {
    /// Notes a genuine update that has got its outcome, in the order of the log.
    pub fn note(&mut self, update: Repeatable, now: Duration) {
        self.sweep(now);
        let Self { hasher, by_key, .. } = self;
        let (table, over_at) = (by_key.entry(update.key.into()).or_default(), now + REPEAT_WAIT);
        if table.over_at.len() >= MAX_ENTRIES_PER_KEY {
            table.full_until = over_at;
            return;
        }
        let at = |path| hasher.hash_one(Entry::At(update.second, path));
        let below = |path| hasher.hash_one(Entry::Below(update.second, path));
        let (mut overlapping, mut own) = (Vec::new(), Vec::new());
        for path in paths(hasher, update.message).unwrap_or_default().0 {
            let above = ancestors(path);
            overlapping.extend(above.clone().map(at).chain([at(path), below(path)]));
            own.extend(above.map(below).chain([at(path)]));
        }
        let earlier = overlapping.iter().filter_map(|it| table.over_at.get(it)).max().copied();
        let follower = earlier.map(|until| (hasher.hash_one(Entry::Follower(update.id)), until));
        table.over_at.extend(own.into_iter().map(|it| (it, over_at)).chain(follower));
    }

    /// Until when its sender could sign the bytes of an earlier update that it overlaps. That may be past.
    pub fn possible_until(&self, update: Repeatable) -> Duration {
        let Some(table) = self.by_key.get(update.key) else { return Duration::ZERO };
        let until = table.over_at.get(&self.hasher.hash_one(Entry::Follower(update.id)));
        table.full_until.max(until.copied().unwrap_or_default())
    }

    fn sweep(&mut self, now: Duration) {
        if now >= self.swept_at + REPEAT_WAIT {
            self.swept_at = now;
            self.by_key.retain(|_, table| {
                table.over_at.retain(|_, over_at| *over_at > now);
                table.over_at.shrink_to(2 * table.over_at.len());
                !table.over_at.is_empty() || table.full_until > now
            });
        }
    }
}
