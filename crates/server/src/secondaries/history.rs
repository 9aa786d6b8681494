//! The versions that secondaries were given, from which an IXFR can start.
//!
//! Many versions have the same serial and differ in their seals, and an IXFR must delete exactly
//! the seal that the secondary has. So one stands for its serial: the first to have had it, or
//! failing that the first given out.
//!
//! Rule: they are kept as the leaves that have changed since. A whole version would also keep every
//! segment that it lies in, on the disk too.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use septet_zone::trie::Changes;

use super::Serials;
use super::journal::Entry;
use super::serials::weight_of;
use crate::Served;

const MAX_VERSIONS: usize = 64;

/// All of it is too slow for a thread that answers.
pub struct History {
    given: Mutex<Given>,
    max_leaves: usize,
    serials: Arc<Serials>,
}

#[derive(Default)]
struct Given {
    /// The version that was seen last, unless none is kept.
    head: Option<Arc<Served>>,
    /// The oldest first, each with the changes that lead to it from the next, or from the head.
    versions: VecDeque<(Entry, Changes)>,
}

impl Given {
    fn position(&self, serial: u32) -> Option<usize> {
        self.versions.iter().position(|(entry, _)| entry.seal.claim.serial == serial)
    }

    fn rebuild(&self, serial: u32) -> Option<Arc<Served>> {
        let (at, mut undo) = (self.position(serial)?, Changes::new());
        self.versions.range(at..).rev().for_each(|(_, changes)| undo.extend(changes.clone()));
        self.versions[at].0.rebuild(self.head.as_ref()?, &undo)
    }

    /// Makes `new` the head, and forgets the oldest versions until the rest have at most `max_leaves`.
    fn follow(&mut self, new: &Arc<Served>, max_leaves: usize) {
        if let (Some(head), Some((_, undo))) = (self.head.take(), self.versions.back_mut()) {
            let mut leaves = Serials::leaves_in(undo);
            for (key, [old, now]) in head.snapshot.trie().diff(new.snapshot.trie()) {
                let kept = undo.entry(key).or_insert_with(|| {
                    leaves += weight_of(old.as_deref());
                    old.as_deref().map(Bytes::copy_from_slice)
                });
                if kept.as_deref() == now.as_deref() {
                    leaves -= weight_of(now.as_deref());
                    undo.remove(&key);
                } else if leaves > max_leaves {
                    break;
                }
            }
        }
        let mut leaves = 0;
        let newest = self.versions.iter().rev().take_while(|(_, undo)| {
            leaves += Serials::leaves_in(undo);
            leaves <= max_leaves
        });
        self.versions.drain(..self.versions.len() - newest.count());
        self.head = (!self.versions.is_empty()).then(|| new.clone());
    }
}

impl History {
    pub fn new(max_leaves: usize, serials: Arc<Serials>) -> History {
        History { given: Mutex::default(), max_leaves, serials }
    }

    /// The version from which an IXFR leads `to` one that has been [pinned](Self::pin).
    pub fn find(&self, serial: u32, to: &Served) -> Option<Arc<Served>> {
        let given = self.given().rebuild(serial);
        given.or_else(|| self.serials.find(serial, to))
    }

    /// The version to give out for the serial of `exposed`.
    pub fn pin(&self, exposed: Arc<Served>) -> Arc<Served> {
        let (mut given, serial) = (self.given_up_to(&exposed), exposed.serial());
        // After a rollback, a serial may have stood for another zone.
        let has_its_zone =
            |it: &Arc<Served>| it.snapshot.trie().root() == exposed.snapshot.trie().root();
        if given.position(serial).is_some() {
            match given.rebuild(serial).filter(has_its_zone) {
                Some(kept) => return kept,
                None => given.versions.clear(),
            }
        }
        if given.versions.len() == MAX_VERSIONS {
            given.versions.pop_front();
        }
        let first = self.serials.find(serial, &exposed).filter(has_its_zone);
        let first = first.unwrap_or_else(|| exposed.clone());
        given.versions.push_back((Entry::new(&first, &first), Changes::new()));
        given.head = Some(exposed);
        first
    }

    /// Lets go of the version that it has seen last, and of all that costs too much.
    pub fn trim(&self, exposed: &Arc<Served>) {
        drop(self.given_up_to(exposed));
        self.serials.trim(exposed);
    }

    fn given_up_to(&self, new: &Arc<Served>) -> MutexGuard<'_, Given> {
        let mut given = self.given();
        if given.head.as_ref().is_some_and(|head| !self.serials.are_of_one_history(head, new)) {
            given.versions.clear();
        }
        given.follow(new, self.max_leaves);
        given
    }

    fn given(&self) -> MutexGuard<'_, Given> {
        self.given.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
