//! What a replica has passed on to its peers so far.

use super::MAX_GOSSIP_BYTES;
use std::collections::{BTreeMap, BTreeSet};

/// What has been passed on of the updates in the fair queue. Each is known by its registrar and
/// its number of arrival.
#[derive(Default)]
pub struct Gossiped {
    /// Those that a client has handed in here, and that have not been passed on.
    pub untold: BTreeSet<(u32, u64)>,
    /// Each registrar's latest update whose sender asks only this site.
    pub last_sent_to_one: BTreeMap<u32, u64>,
    /// The token bucket: the bytes that were missing from it, and when.
    pub owed_bytes: usize,
    pub owed_at_ms: u64,
    /// Nothing is passed on before this time.
    pub quiet_until_ms: u64,
    /// The same, unless it [has news](Self::has_news).
    pub only_news_until_ms: u64,
}

impl Gossiped {
    /// A client has handed in an update that has not been passed on.
    pub fn note_sender(&mut self, owner: u32, arrival: u64, is_sent_to_all: bool) {
        self.untold.insert((owner, arrival));
        if !is_sent_to_all {
            let last = self.last_sent_to_one.entry(owner).or_default();
            *last = arrival.max(*last);
        }
    }

    /// The update has left the fair queue.
    pub fn forget(&mut self, owner: u32, arrival: u64) {
        self.untold.remove(&(owner, arrival));
    }

    /// The first update of `owner` that peers may lack, or that one of those must take along.
    pub fn next_news(&self, owner: u32) -> Option<u64> {
        let last = *self.last_sent_to_one.get(&owner)?;
        self.untold.range((owner, 0)..=(owner, last)).next().map(|(_, arrival)| *arrival)
    }

    /// Whether any registrar has such an update.
    pub fn has_news(&mut self) -> bool {
        let is_untold =
            |owner, last| self.untold.range((owner, 0)..=(owner, last)).next().is_some();
        self.last_sent_to_one.retain(|owner, last| is_untold(*owner, *last));
        !self.last_sent_to_one.is_empty()
    }

    pub fn is_spent(&self) -> bool {
        self.owed_bytes >= MAX_GOSSIP_BYTES
    }
}
