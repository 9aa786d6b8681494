//! The pledges that a replica has given, and the releases that they hold back.

use crate::leases::{Ceiling, with_drift};
use std::{collections::BTreeMap, time::Duration};

/// Both sides go through one of these, so that no release can pass a pledge that is being given.
#[derive(Default)]
pub struct Pledges {
    /// The most that the leases have been allowed to release.
    admitted: Ceiling,
    /// Until when nothing above each height may be released.
    holds: BTreeMap<u64, Duration>,
    /// Its site has withdrawn, so no hold ends.
    pub are_for_good: bool,
    /// Nothing above this is released, since a later version's lineup is not on disk yet.
    pub last_noted: Option<u64>,
}

impl Pledges {
    /// Promises to release nothing beyond the blocks that are `listed`, for `length`. False if it
    /// may have done so already.
    pub fn give(&mut self, listed: Ceiling, length: Duration, now: Duration) -> bool {
        self.holds.retain(|_, until| self.are_for_good || *until > now);
        let is_true = listed.height >= self.admitted.height && listed.round >= self.admitted.round;
        if is_true {
            self.holds.insert(listed.height, now + with_drift(length));
        }
        is_true
    }

    /// How much of what is `fenced` may be released. Rule: no further round, while anything is held back.
    pub fn admit(&mut self, fenced: Ceiling, now: Duration) -> Ceiling {
        self.holds.retain(|_, until| self.are_for_good || *until > now);
        let hold = self.holds.keys().copied().chain(self.last_noted).min();
        let height = hold.map_or(fenced.height, |hold| hold.min(fenced.height));
        self.admitted.height = self.admitted.height.max(height);
        if hold.is_none() {
            self.admitted.round = self.admitted.round.max(fenced.round);
        }
        Ceiling { height, round: self.admitted.round }
    }
}
