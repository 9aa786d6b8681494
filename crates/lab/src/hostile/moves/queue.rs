//! What a hostile leader remembers of the updates that its replica wants to propose. The replica offers
//! each again in every block, until one has it.

use bytes::Bytes;
use septet_ledger::update::Request;
use septet_zone::Name;
use std::{collections::BTreeMap, time::Duration};

#[derive(Default)]
pub struct Queue {
    /// When each was first offered, and its signer.
    offered: BTreeMap<Bytes, (Duration, Bytes)>,
    /// How many each signer has had.
    counts: BTreeMap<Bytes, u64>,
}

impl Queue {
    pub fn note(&mut self, updates: &[Bytes], origin: &Name, now: Duration) {
        for update in updates {
            if !self.offered.contains_key(update)
                && let Ok(request) = Request::parse(update.clone(), origin)
            {
                let signer = request.signer().as_octets().clone();
                *self.counts.entry(signer.clone()).or_default() += 1;
                self.offered.insert(update.clone(), (now, signer));
            }
        }
    }

    /// Whether `update` was first offered after `time`.
    pub fn came_after(&self, update: &Bytes, time: Duration) -> bool {
        self.offered.get(update).is_some_and(|(at, _)| *at > time)
    }

    pub fn is_of_busiest(&self, update: &Bytes) -> bool {
        let busiest = self.counts.iter().max_by_key(|(_, count)| **count).map(|(signer, _)| signer);
        self.offered.get(update).is_some_and(|(_, signer)| Some(signer) == busiest)
    }
}

/// Whether `update` is among one in `count`. Accomplices agree on that without a word.
pub fn is_one_in(count: u32, update: &Bytes) -> bool {
    // It ends with its signature's scalar, whose last byte has few bits.
    let drawn = update.iter().rev().skip(1).take(4).fold(0, |all, it| all << 8 | u32::from(*it));
    drawn.is_multiple_of(count.max(1))
}
