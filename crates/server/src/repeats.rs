//! Keeps a stock client from making the same bytes twice (Rule 3.6).
//!
//! `nsupdate` makes the same bytes if it makes the same change within a second, and draws the same
//! message ID. They take effect once. That does harm only if the change was undone in between, by an
//! update that the same key has signed in that same second. So the reply to such an update waits until
//! the second is over, and whatever the client signs next has other dates.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hash, RandomState};
use std::time::Duration;

use crate::sequencer::paths::{Path, cut, paths};

/// After this, the second in which an update was signed is over, even by a clock that runs 5% slow.
pub const REPEAT_WAIT: Duration = Duration::from_millis(1_050);

/// That is about 12 MB.
const MAX_ENTRIES: usize = 200_000;

/// An update of a client that may repeat itself.
#[derive(Clone, Copy)]
pub struct Repeatable<'a, S> {
    /// The same for all its copies.
    pub id: u64,
    /// Stands for its key, and for the second in which it was signed.
    pub second: S,
    /// The DNS message.
    pub message: &'a [u8],
}

/// The names of such updates, for as long as their second may last.
#[derive(Default)]
pub struct Repeats {
    hasher: RandomState,
    /// For the hash of a second and a [`Reach`]: the last two updates that had it, the later one first.
    /// Each is an ID, and the time at which its second is surely over.
    last: HashMap<u64, [(u64, Duration); 2]>,
    swept_at: Duration,
    /// An update has found no room, and its second may last until then.
    full_until: Duration,
}

/// How an update's name lies to a path.
#[derive(Clone, Copy, Hash)]
enum Reach {
    At,
    Below,
}

impl Repeats {
    /// Notes a genuine update that has got its outcome.
    pub fn note(&mut self, update: Repeatable<impl Hash>, now: Duration) {
        if now >= self.swept_at + REPEAT_WAIT {
            self.swept_at = now;
            self.last.retain(|_, [(_, over_at), _]| *over_at > now);
        }
        if self.last.len() >= MAX_ENTRIES {
            self.full_until = now + REPEAT_WAIT;
            return;
        }
        for key in self.keys(&update, [Reach::Below, Reach::At]) {
            let last = self.last.entry(key).or_default();
            if last[0].0 != update.id {
                *last = [(update.id, now + REPEAT_WAIT), last[0]];
            }
        }
    }

    /// Until when its sender could sign the bytes of another update that it overlaps. That may be past.
    pub fn possible_until(&self, update: Repeatable<impl Hash>) -> Duration {
        let at_or_above = self.keys(&update, [Reach::At; 2]);
        let below = self.paths(update.message).map(|it| self.key(&update, it, Reach::Below));
        let noted = at_or_above.into_iter().chain(below).filter_map(|key| self.last.get(&key));
        let others = noted.flatten().filter(|(id, _)| *id != update.id);
        others.map(|(_, over_at)| *over_at).fold(self.full_until, Duration::max)
    }

    /// One for each path above a name of `update`, with the first reach, and for each name, with the second.
    fn keys(&self, update: &Repeatable<impl Hash>, [above, own]: [Reach; 2]) -> Vec<u64> {
        let mut keys = Vec::new();
        for path in self.paths(update.message) {
            let depth = path.iter().take_while(|label| **label != 0).count();
            keys.extend((0..depth).map(|depth| self.key(update, cut(path, depth, 0), above)));
            keys.push(self.key(update, path, own));
        }
        keys
    }

    fn key(&self, update: &Repeatable<impl Hash>, path: Path, reach: Reach) -> u64 {
        self.hasher.hash_one((&update.second, path, reach))
    }

    fn paths(&self, message: &[u8]) -> impl Iterator<Item = Path> {
        paths(&self.hasher, message).unwrap_or_default().0.into_iter()
    }
}
