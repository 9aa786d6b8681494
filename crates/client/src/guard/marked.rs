//! What marked answers have shown. Only liars may have their versions, so those raise no floor for all
//! names, or two liars could end the guard's answers for the rest of an outage.
//!
//! Rule: once a marked answer about a name has come from some version, an earlier version gives only
//! the same answer. If the names are forgotten, as at a restart, it gives none at all.

use super::relay::lock;
use crate::RollbackDetector;
use septet_zone::{
    Name,
    answer::{Query, Shows},
    proof::Proven,
};
use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
    sync::Mutex,
};

/// Two for each name, in about 9 MB.
const MAX_ENTRIES: usize = 400_000;

pub(super) struct MarkedAnswers {
    origin: Name,
    hasher: RandomState,
    heights: Mutex<Heights>,
}

struct Heights {
    /// The highest version that has shown each name, and each answer, by their hashes.
    shown: HashMap<u64, u64>,
    /// The highest of those that have been forgotten.
    forgotten: u64,
}

impl MarkedAnswers {
    pub fn open(origin: Name, rollbacks: &RollbackDetector) -> Self {
        let heights = Heights { shown: HashMap::new(), forgotten: rollbacks.marked_floor.height() };
        Self { origin, hasher: RandomState::new(), heights: heights.into() }
    }

    /// To be called before `proof` goes out, as the version at `height`.
    pub fn note(&self, query: &Query, proof: &Proven, height: u64, rollbacks: &RollbackDetector) {
        let exposed = rollbacks.exposed_floor.height().max(rollbacks.stored_height());
        if height <= exposed || proof.shows() == Shows::Version {
            return;
        }
        let heights = &mut *lock(&self.heights);
        let highest = rollbacks.marked_floor.height();
        if highest <= exposed || heights.shown.len() >= MAX_ENTRIES {
            *heights = Heights { shown: HashMap::new(), forgotten: highest };
        }
        for hash in self.hashes(query, proof) {
            heights.shown.entry(hash).and_modify(|it| *it = height.max(*it)).or_insert(height);
        }
        rollbacks.marked_floor.raise(height);
    }

    /// Whether `proof` may lack a change that has been shown.
    pub fn goes_back(&self, query: &Query, proof: &Proven, rollbacks: &RollbackDetector) -> bool {
        let height = proof.seal().claim.height;
        height < rollbacks.marked_floor.height() && proof.shows() != Shows::Version && {
            let Heights { shown, forgotten } = &*lock(&self.heights);
            let [name, answer] = self.hashes(query, proof).map(|it| *shown.get(&it).unwrap_or(&0));
            height.max(answer) < name.max(*forgotten)
        }
    }

    /// Those of the name, cut down to one label below the origin, and of what is said of it.
    fn hashes(&self, query: &Query, proof: &Proven) -> [u64; 2] {
        let mut top = query.name();
        while let Some(parent) = top.get(1 + usize::from(top[0])..)
            && parent.len() > self.origin.len()
        {
            top = parent;
        }
        let answer = match proof.shows() {
            // Its digest changes with the name's neighbours.
            Shows::Denial => {
                let name = Name::from_octets(query.name().to_vec().into()).ok();
                let exists = name.is_some_and(|name| proof.leaf(&name).is_some());
                self.hasher.hash_one((1, query.name(), query.qtype(), exists))
            }
            _ => self.hasher.hash_one((2, proof.digest())),
        };
        [self.hasher.hash_one((0, top)), answer]
    }
}
