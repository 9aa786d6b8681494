//! Finds the outcomes that a stock client may have asked for twice (Rule 3.6).
//!
//! [`Repeats`](crate::Repeats) keeps one `nsupdate` script from undoing a change and making its bytes
//! again within a second. But any other program can undo it, and is not made to wait. The same bytes may
//! then be a retransmission or a new wish, and the stored outcome is true only of the first.
//!
//! **Rule:** an outcome is *overtaken* if a change of one of its names is saved within a second after it.
//! Bytes that come after that change are told that their outcome is unknown, which is true of both.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use crate::REPEAT_WAIT;
use crate::sequencer::paths::{Path, ancestors, changed_paths, paths};

/// `nsupdate` gives up after twelve seconds. Bytes that come later are a resend, and get their outcome.
pub const OVERTAKEN_FOR: Duration = Duration::from_secs(15);

/// The reason given with SERVFAIL for such an outcome.
pub const OVERTAKEN: &str = "these bytes have had their outcome, and their names have changed since: \
                             look the names up, and sign again if need be";

/// When a block was executed.
#[derive(Clone, Copy)]
pub struct Moment {
    /// On the uptime.
    pub now: Duration,
    /// By the block's date.
    pub date: Duration,
}

impl Moment {
    /// Either clock will do, since a replica can stall between two blocks, and a leader can date one ahead.
    fn is_within_a_second_of(self, earlier: Self) -> bool {
        self.now < earlier.now + REPEAT_WAIT
            || (self.date < earlier.date + REPEAT_WAIT && self.now < earlier.now + OVERTAKEN_FOR)
    }
}

/// It holds no more than the cluster has executed lately, so no key can fill it for another.
#[derive(Default)]
pub struct Overtaken {
    hasher: RandomState,
    /// The updates that a change can still overtake, each by a hash of its id.
    young: HashMap<Mark, Vec<(u64, Moment)>>,
    /// When each was overtaken, on the uptime.
    since: HashMap<u64, Duration>,
    swept_at: Duration,
}

#[derive(PartialEq, Eq, Hash)]
enum Mark {
    /// The update has this name.
    At(Path),
    /// It has a name below this one.
    Below(Path),
}

impl Overtaken {
    /// Whether any change need be noted. Call it once for each block.
    pub fn is_watching(&mut self, moment: Moment) -> bool {
        if moment.now >= self.swept_at + REPEAT_WAIT {
            self.swept_at = moment.now;
            self.young.retain(|_, updates| {
                updates.retain(|(_, executed)| moment.is_within_a_second_of(*executed));
                !updates.is_empty()
            });
            self.since.retain(|_, since| moment.now < *since + OVERTAKEN_FOR);
            self.young.shrink_to(2 * self.young.len());
            self.since.shrink_to(2 * self.since.len());
        }
        !self.young.is_empty()
    }

    /// Notes the outcome of an update that may be made twice.
    pub fn watch(&mut self, id: [u8; 32], message: &[u8], moment: Moment) {
        let update = self.hasher.hash_one(id);
        for path in paths(&self.hasher, message).unwrap_or_default().0 {
            // No update changes the apex.
            for mark in ancestors(path).skip(1).map(Mark::Below).chain([Mark::At(path)]) {
                let updates = self.young.entry(mark).or_default();
                if updates.last().is_none_or(|(last, _)| *last != update) {
                    updates.push((update, moment));
                }
            }
        }
    }

    /// Notes any update that has been saved, in the order of the log.
    pub fn note_saved(&mut self, message: &[u8], moment: Moment) {
        for path in changed_paths(&self.hasher, message) {
            for mark in ancestors(path).chain([path]).map(Mark::At).chain([Mark::Below(path)]) {
                let updates = self.young.remove(&mark);
                self.overtake(updates.into_iter().flatten(), moment);
            }
        }
    }

    /// Notes an order of the operators, which may have changed any name.
    pub fn note_order(&mut self, moment: Moment) {
        let young = std::mem::take(&mut self.young);
        self.overtake(young.into_values().flatten(), moment);
    }

    /// Whether the outcome of this update had lately been overtaken when it was asked for.
    pub fn has(&self, id: [u8; 32], asked_at: Duration) -> bool {
        let since = self.since.get(&self.hasher.hash_one(id));
        since.is_some_and(|since| *since < asked_at && asked_at < *since + OVERTAKEN_FOR)
    }

    fn overtake(&mut self, updates: impl Iterator<Item = (u64, Moment)>, moment: Moment) {
        for (update, _) in updates.filter(|(_, executed)| moment.is_within_a_second_of(*executed)) {
            self.since.entry(update).or_insert(moment.now);
        }
    }
}
