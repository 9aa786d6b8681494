//! Finds the repeats of a saved update that may be meant as new ones.
//!
//! `nsupdate` makes the same bytes twice if it makes the same change within a second, and draws the same
//! message ID. They take effect once. That does harm only if the change was undone in between, by an
//! update that the same key has signed in that same second. Rule: such a repeat is not told NOERROR.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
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

/// The updates that stock clients have lately brought to one server.
#[derive(Default)]
pub struct Repeats {
    hasher: RandomState,
    /// The newer generation first. An update's hash leads to its number and first arrival. The hash of a
    /// signer, a validity and a name leads to those of the last update that had all three.
    generations: [HashMap<u64, (u64, Duration)>; 2],
    turned_at: Duration,
    count: u64,
}

impl Repeats {
    /// Notes a genuine update. True if it has come before, and has been overtaken since.
    pub fn note(
        &mut self,
        message: &[u8],
        signer: &Name,
        validity: Validity,
        now: Duration,
    ) -> bool {
        if now > self.turned_at + KEPT || self.generations[0].len() >= MAX_ENTRIES {
            self.generations[1] = std::mem::take(&mut self.generations[0]);
            self.turned_at = now;
        }
        let Self { hasher, generations, count, .. } = self;
        let signed = (signer.as_slice(), validity.inception, validity.expiration);
        let (paths, ..) = paths(hasher, message).unwrap_or_default();
        let names = paths.iter().map(|path| hasher.hash_one((signed, path[0])));
        let find = |hash| generations.iter().find_map(|it| it.get(&hash).copied());
        let update = hasher.hash_one(message);
        if let Some((number, came_at)) = find(update) {
            return now < came_at + KEPT && names.filter_map(find).any(|(last, _)| last > number);
        }
        *count += 1;
        generations[0].extend(names.chain([update]).map(|hash| (hash, (*count, now))));
        false
    }
}
