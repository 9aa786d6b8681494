//! Finds the waiting updates that have one id. A registrar can sign the same update in many ways.

use foldhash::fast::RandomState;
use septet_ledger::update::UpdateId;
use std::collections::{BTreeSet, HashMap};

/// Their numbers of arrival.
#[derive(Default)]
pub struct Copies {
    /// Never iterated, since its order would differ between two runs of one seed.
    one: HashMap<UpdateId, u64, RandomState>,
    /// Usually empty.
    others: BTreeSet<(UpdateId, u64)>,
}

impl Copies {
    pub fn insert(&mut self, id: UpdateId, arrival: u64) {
        if *self.one.entry(id).or_insert(arrival) != arrival {
            self.others.insert((id, arrival));
        }
    }

    pub fn remove(&mut self, id: UpdateId, arrival: u64) {
        if !self.others.remove(&(id, arrival)) {
            self.one.remove(&id);
        }
    }

    pub fn of(&self, id: UpdateId) -> impl Iterator<Item = u64> {
        let others = self.others.range((id, 0)..=(id, u64::MAX)).map(|(_, arrival)| arrival);
        self.one.get(&id).into_iter().chain(others).copied()
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.one.is_empty() && self.others.is_empty()
    }
}
