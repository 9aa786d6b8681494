//! The pledges that a replica has given, and the releases that they hold back.

use crate::leases::with_drift;
use std::{collections::BTreeMap, time::Duration};

/// Both sides go through one of these, so that no release can pass a pledge that is being given.
#[derive(Default)]
pub struct Pledges {
    /// The most that the leases have been allowed to release.
    admitted: u64,
    /// Until when nothing above each height may be released.
    holds: BTreeMap<u64, Duration>,
    /// Its site has withdrawn, so no hold ends.
    pub are_for_good: bool,
    /// Nothing above this is released, since a later version's lineup is not on disk yet.
    pub last_noted: Option<u64>,
}

impl Pledges {
    /// Promises to release nothing above `height` for `length`. False if it may have done so already.
    pub fn give(&mut self, height: u64, length: Duration, now: Duration) -> bool {
        self.holds.retain(|_, until| self.are_for_good || *until > now);
        if height >= self.admitted {
            self.holds.insert(height, now + with_drift(length));
        }
        height >= self.admitted
    }

    /// How much of what is `fenced` may be released.
    pub fn admit(&mut self, fenced: u64, now: Duration) -> u64 {
        self.holds.retain(|_, until| self.are_for_good || *until > now);
        let ceiling = self.holds.keys().copied().chain(self.last_noted).fold(fenced, u64::min);
        self.admitted = self.admitted.max(ceiling);
        ceiling
    }
}
