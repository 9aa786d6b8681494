//! The first version of each recent serial, which is the same at every replica.
//!
//! A secondary is given that version, so a replica that has just taken over can send it an IXFR
//! without having been told what its predecessor sent.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use septet_zone::{Snapshot, trie::Changes};

use super::journal::Journal;
use crate::Served;
use crate::settings::Secondaries;

/// How far a secondary that is notified may trail. Knot takes 5 s to change a large zone.
const KEPT_MS: u64 = 30_000;

/// A leaf counts towards `ixfr_leaves` once more for each so many of its bytes.
const LEAF_BYTES: usize = 1024;

/// As how many ordinary leaves a changed one counts.
pub(super) fn weight_of(value: Option<&[u8]>) -> usize {
    1 + value.map_or(0, <[u8]>::len) / LEAF_BYTES
}

/// Filled by the replica, from before it serves. The default keeps nothing.
#[derive(Default)]
pub struct Serials {
    max_leaves: usize,
    recent: Mutex<Recent>,
    /// At a mirror, in place of `recent`.
    journal: Option<Arc<Journal>>,
}

#[derive(Default)]
struct Recent {
    /// The oldest first, each with the number of leaves that it changed.
    firsts: VecDeque<(Arc<Served>, usize)>,
    leaves: usize,
    /// Those that have changed since the last tick of the serial.
    pending_leaves: usize,
}

impl Serials {
    /// Keeps nothing unless some secondary is notified: no other follows closely enough.
    pub fn new(settings: &Secondaries) -> Serials {
        let max_leaves = if settings.notify.is_empty() { 0 } else { settings.ixfr_leaves };
        Serials { max_leaves, ..Serials::default() }
    }

    /// Those of a mirror's `journal`.
    pub fn of(journal: Option<Arc<Journal>>) -> Serials {
        Serials { journal, ..Serials::default() }
    }

    /// Whether it keeps any.
    pub fn is_on(&self) -> bool {
        self.max_leaves > 0
    }

    /// Whether a version of that time is worth keeping now.
    pub fn wants(&self, time_ms: u64, now_ms: u64) -> bool {
        self.is_on() && now_ms.saturating_sub(time_ms) <= KEPT_MS
    }

    /// As how many ordinary leaves these `changes` count.
    pub fn leaves_in(changes: &Changes) -> usize {
        changes.values().map(|value| weight_of(value.as_deref())).sum()
    }

    /// Takes a version whose seal is verified, and which changed [so many leaves](Self::leaves_in). Rule: only an exact one
    /// is kept, since no secondary has the changes of another.
    pub fn push(&self, first: Arc<Served>, leaves: usize) {
        let time_ms = |served: &Served| served.snapshot.seal().claim.time_ms;
        let (now_ms, mut recent) = (time_ms(&first), self.recent());
        recent.pending_leaves += leaves;
        if !first.snapshot.seal().claim.is_exact() {
            return;
        }
        let leaves = std::mem::take(&mut recent.pending_leaves);
        recent.firsts.push_back((first, leaves));
        recent.leaves += leaves;
        // A serial ages from when the next one began.
        while let Some((second, _)) = recent.firsts.get(1)
            && (recent.leaves > self.max_leaves || !self.wants(time_ms(second), now_ms))
        {
            recent.leaves -= recent.firsts.pop_front().map_or(0, |(_, leaves)| leaves);
        }
    }

    /// Lets go of replaced segments. With a serial period, versions are kept for far longer than [`KEPT_MS`].
    pub(crate) fn trim(&self, exposed: &Served) {
        let now_ms = exposed.snapshot.seal().claim.time_ms;
        let is_old = |it: &&Arc<Served>| !self.wants(it.snapshot.seal().claim.time_ms, now_ms);
        let old = Vec::from_iter(
            self.recent().firsts.iter().map(|it| &it.0).take(2).filter(is_old).cloned(),
        );
        for old in old {
            let Served { snapshot, books_root, roster, pauses } = &*old;
            let Some(zone) = snapshot.trie().moved() else { continue };
            let snapshot = Snapshot::new(
                snapshot.origin().clone(),
                *snapshot.key(),
                zone,
                snapshot.seal().clone(),
            );
            let (books_root, roster, pauses) = (*books_root, roster.clone(), pauses.clone());
            if let Some(kept) = self.recent().firsts.iter_mut().find(|it| Arc::ptr_eq(&it.0, &old))
            {
                kept.0 = Arc::new(Served { snapshot, books_root, roster, pauses });
            }
        }
        // Each is freed outside the lock, for which the next version waits.
        let pop = || {
            let mut recent = self.recent();
            let first = recent.firsts.pop_front_if(|it| it.0.snapshot.trie().is_over_budget());
            first.inspect(|(_, leaves)| recent.leaves -= leaves)
        };
        std::iter::from_fn(pop).for_each(drop);
    }

    /// Only a mirror's process can outlive a rollback.
    pub(crate) fn are_of_one_history(&self, one: &Served, other: &Served) -> bool {
        self.journal.as_ref().is_none_or(|it| (it.are_of_one_history)(one, other))
    }

    /// The first version with `serial` in the history of `exposed`.
    pub fn find(&self, serial: u32, exposed: &Served) -> Option<Arc<Served>> {
        if let Some(journal) = &self.journal {
            return journal.find(serial).filter(|it| self.are_of_one_history(it, exposed));
        }
        let recent = self.recent();
        recent.firsts.iter().map(|(first, _)| first).rfind(|it| it.serial() == serial).cloned()
    }

    fn recent(&self) -> MutexGuard<'_, Recent> {
        self.recent.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
