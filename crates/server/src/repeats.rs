//! Finds the repeats of a saved update that may be meant as new ones.
//!
//! `nsupdate` makes the same bytes twice if it makes the same change within a second, and draws the same
//! message ID. They take effect once. That does harm only if the change was undone in between, by an
//! update that the same key has signed in that same second. Rule: such a repeat is not told NOERROR.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hash, RandomState};
use std::time::Duration;

use septet_zone::{Name, Validity};

use crate::sequencer::paths::paths;

/// Why such a repeat gets SERVFAIL.
pub const OVERTAKEN: &str = "the same bytes were saved before a later update of that name, and \
                             take no effect again: to repeat the change, sign it anew";

/// `nsupdate` gives up after 12 s. Whoever still sends the bytes after this means the first update.
const KEPT: Duration = Duration::from_secs(15);
/// Of each generation. That is about 9 MB.
const MAX_ENTRIES: usize = 200_000;

/// The updates of stock clients that one server has lately seen.
#[derive(Default)]
pub struct Repeats {
    hasher: RandomState,
    /// The newer generation first. An update's hash leads to its number, and when it was noted. The hash of a
    /// signer, a validity and a name leads to those of the last update that had all three.
    generations: [HashMap<u64, (u64, Duration)>; 2],
    turned_at: Duration,
    count: u64,
}

impl Repeats {
    /// Notes a genuine update, unless its `id` is known. It overtakes only those that were noted before
    /// it `came_at` this server.
    pub fn note(
        &mut self,
        id: impl Hash,
        message: &[u8],
        signed: (&Name, Validity),
        [came_at, now]: [Duration; 2],
    ) {
        if now > self.turned_at + KEPT || self.generations[0].len() >= MAX_ENTRIES {
            self.generations[1] = std::mem::take(&mut self.generations[0]);
            self.turned_at = now;
        }
        let update = self.hasher.hash_one(id);
        if self.find(update).is_none() {
            self.count += 1;
            for name in self.names(message, signed) {
                let last_at = self.find(name).map_or(came_at, |it| came_at.max(it.1));
                self.generations[0].insert(name, (self.count, last_at));
            }
            self.generations[0].insert(update, (self.count, now));
        }
    }

    /// Whether this update was noted, and a later one has the same signer, validity and name.
    pub fn is_overtaken(
        &self,
        id: impl Hash,
        message: &[u8],
        signed: (&Name, Validity),
        now: Duration,
    ) -> bool {
        self.find(self.hasher.hash_one(id)).is_some_and(|(number, noted_at)| {
            let names = self.names(message, signed).into_iter();
            now < noted_at + KEPT
                && names.filter_map(|it| self.find(it)).any(|it| it.0 > number && it.1 >= noted_at)
        })
    }

    fn names(&self, message: &[u8], (signer, validity): (&Name, Validity)) -> Vec<u64> {
        let signed = (signer.as_slice(), validity.inception, validity.expiration);
        let (paths, ..) = paths(&self.hasher, message).unwrap_or_default();
        paths.iter().map(|path| self.hasher.hash_one((signed, path[0]))).collect()
    }

    fn find(&self, hash: u64) -> Option<(u64, Duration)> {
        self.generations.iter().find_map(|it| it.get(&hash).copied())
    }
}
