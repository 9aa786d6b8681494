//! The versions that secondaries were given, from which an IXFR can start.
//!
//! Many versions have the same serial and differ in their seals, and an IXFR must delete exactly
//! the seal that the secondary has. So one stands for its serial: the first to have had it, or
//! failing that the first given out.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use super::Serials;
use crate::Served;

const MAX_VERSIONS: usize = 64;

pub struct History {
    /// The oldest first.
    versions: Mutex<VecDeque<Arc<Served>>>,
    max_leaves: usize,
    serials: Arc<Serials>,
}

impl History {
    pub fn new(max_leaves: usize, serials: Arc<Serials>) -> History {
        History { versions: Mutex::default(), max_leaves, serials }
    }

    /// The version from which an IXFR leads `to` one that has been [pinned](Self::pin).
    pub fn find(&self, serial: u32, to: &Served) -> Option<Arc<Served>> {
        let given = self.versions().iter().find(|kept| kept.serial() == serial).cloned();
        given.or_else(|| self.serials.find(serial, to))
    }

    /// The version to give out for the serial of `exposed`.
    pub fn pin(&self, exposed: &Arc<Served>) -> Arc<Served> {
        let mut versions = self.versions();
        versions.retain(|kept| self.serials.are_of_one_history(kept, exposed));
        if let Some(kept) = versions.iter().find(|kept| kept.serial() == exposed.serial()) {
            return kept.clone();
        }
        if versions.len() == MAX_VERSIONS {
            versions.pop_front();
        }
        // After a rollback, a serial may have stood for another zone.
        let has_its_zone =
            |it: &Arc<Served>| it.snapshot.trie().root() == exposed.snapshot.trie().root();
        let first = self.serials.find(exposed.serial(), exposed).filter(has_its_zone);
        let first = first.unwrap_or_else(|| exposed.clone());
        versions.push_back(first.clone());
        first
    }

    /// A kept version costs the memory of all that has changed since. This forgets those that
    /// cost too much, and is too slow for a thread that answers.
    pub fn trim(&self, exposed: &Served) {
        let oldest = || self.versions().front().cloned();
        while let Some(oldest) = oldest() {
            let mut changed = oldest.snapshot.trie().diff(exposed.snapshot.trie());
            if changed.nth(self.max_leaves).is_none() {
                return;
            }
            self.versions().retain(|kept| !Arc::ptr_eq(kept, &oldest));
        }
    }

    fn versions(&self) -> MutexGuard<'_, VecDeque<Arc<Served>>> {
        self.versions.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
