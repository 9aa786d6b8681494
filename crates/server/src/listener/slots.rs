//! Which connection is closed when there are too many: the idlest of the source that has the most.
//!
//! So with 5,001 slots to spare, a stranger with 1,000 addresses always has a source with more than
//! a client that keeps five, and displaces only its own. Some connections are not counted, up to a
//! limit for each source: those of a listed address, and those with a registrar's undecided update
//! or a zone transfer.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::Arc;

use tokio::task::{AbortHandle, Id};
use tokio::time::Instant;

use super::Slot;

/// Further ones are counted, so that a hostile registrar or listed host cannot take every slot.
const MAX_UNCOUNTED_PER_SOURCE: usize = 64;

/// A search for a source's idlest connection finds one in so many, so that closing one takes constant time.
const SEARCHED_PER_FOUND: usize = 16;

/// The lowest is closed first.
type Rank = (bool, (bool, Instant));

/// A source's connections, less those that are uncounted for being listed, and when that last
/// changed. Of equals, the source that has been unchanged for longest is the greatest.
type Load = (usize, Reverse<u64>);

pub struct Slots {
    most: usize,
    most_per_source: usize,
    source_of: HashMap<Id, IpAddr>,
    sources: HashMap<IpAddr, Source>,
    by_load: BTreeMap<Load, IpAddr>,
    changes: u64,
}

#[derive(Default)]
struct Source {
    open: HashMap<Id, (Arc<Slot>, AbortHandle)>,
    listed: usize,
    load: Load,
    /// The idlest is the last. One whose rank has changed since is passed over.
    found: Vec<(Rank, Id)>,
}

impl Source {
    fn idlest(&mut self) -> Id {
        let rank = |slot: &Slot| (slot.is_listed, slot.rank());
        while let Some((then, task)) = self.found.pop() {
            if self.open.get(&task).is_some_and(|(slot, _)| rank(slot) == then) {
                return task;
            }
        }
        let mut all = Vec::from_iter(self.open.iter().map(|(task, (slot, _))| (rank(slot), *task)));
        let further = all.len() / SEARCHED_PER_FOUND;
        all.select_nth_unstable_by_key(further, |(rank, _)| *rank);
        let lowest = &mut all[..=further];
        lowest.sort_unstable_by_key(|(rank, _)| *rank);
        // A new connection ranks above an ordinary one that is idle, but below any other.
        let is_ordinary = |((is_listed, (is_busy, _)), _): &(Rank, Id)| !is_listed && !is_busy;
        self.found = lowest[1..].iter().copied().filter(is_ordinary).rev().collect();
        lowest[0].1
    }

    /// It is at most the load. Updates come and go too often to keep this in the index.
    fn counted(&self) -> usize {
        let privileged = self.open.values().filter(|(slot, _)| slot.is_listed || slot.rank().0);
        self.open.len() - privileged.take(MAX_UNCOUNTED_PER_SOURCE).count()
    }
}

impl Slots {
    pub fn new(most: usize, most_per_source: usize) -> Self {
        let (source_of, sources, by_load) = Default::default();
        Self { most, most_per_source, source_of, sources, by_load, changes: 0 }
    }

    pub fn len(&self) -> usize {
        self.source_of.len()
    }

    /// Closes another connection first, if there is no room for this one.
    pub fn insert(&mut self, slot: Arc<Slot>, task: AbortHandle) {
        let address = slot.source;
        if self.sources.get(&address).is_some_and(|it| it.open.len() >= self.most_per_source) {
            self.close_one_of(address);
        } else if self.source_of.len() >= self.most {
            self.close_one();
        }
        self.source_of.insert(task.id(), address);
        self.change(address, |source| {
            source.listed += usize::from(slot.is_listed);
            source.open.insert(task.id(), (slot, task));
        });
    }

    /// Ends the task, unless it has ended or been removed already.
    pub fn remove(&mut self, task: Id) {
        let Some(address) = self.source_of.remove(&task) else { return };
        self.change(address, |source| {
            let (slot, task) = source.open.remove(&task).expect("each task is with its source");
            source.listed -= usize::from(slot.is_listed);
            task.abort();
        });
    }

    pub fn close_one(&mut self) {
        let mut heaviest: Option<(usize, IpAddr)> = None;
        for (&(load, _), &address) in self.by_load.iter().rev() {
            if heaviest.is_some_and(|(most, _)| most >= load) {
                break;
            }
            let counted = self.sources[&address].counted();
            heaviest = heaviest.filter(|(most, _)| *most >= counted).or(Some((counted, address)));
        }
        heaviest.into_iter().for_each(|(_, address)| self.close_one_of(address));
    }

    fn close_one_of(&mut self, address: IpAddr) {
        let task = self.sources.get_mut(&address).expect("it has connections").idlest();
        self.remove(task);
    }

    fn change(&mut self, address: IpAddr, change: impl FnOnce(&mut Source)) {
        let source = self.sources.entry(address).or_default();
        self.by_load.remove(&source.load);
        change(source);
        if source.open.is_empty() {
            self.sources.remove(&address);
            return;
        }
        self.changes += 1;
        let uncounted = source.listed.min(MAX_UNCOUNTED_PER_SOURCE);
        source.load = (source.open.len() - uncounted, Reverse(self.changes));
        self.by_load.insert(source.load, address);
    }
}
