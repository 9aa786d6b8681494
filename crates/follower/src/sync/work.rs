//! Which parts of a version are still wanted, and which source is asked for which.

use super::{
    Table,
    frontier::{Arriving, Frontier},
};
use septet_ledger::{Site, Summary};
use septet_zone::{
    Salt,
    trie::{EMPTY_HASH, Hash, Outline, Prefix, Subtree, Trie},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

/// Nothing more is asked for while so many parts wait to become segments.
const MAX_BACKLOG: usize = 32;
/// In a fetch of less, repeated parts cost too little to matter.
const SMALL_FETCH_BYTES: u64 = 4 << 20;

pub type Place = (Table, Prefix);

pub struct Work {
    pub tries: [Trie; 2],
    /// Where the tries still differ from the version.
    parts: BTreeMap<Place, Part>,
    /// Those still in use, and how many chunks each has sent.
    pub sources: BTreeMap<Site, u64>,
    faults: usize,
    pub fetched_bytes: u64,
    orders: u64,
    /// The orders for a part on which another source was working.
    repeats: u64,
    zone_root: Hash,
    pub frontier: Frontier,
    /// No further part will be added to the frontier.
    pub has_ended: bool,
}

/// A part for one source to send. Orders are numbered as they are given.
#[derive(Clone, Copy)]
pub struct Order {
    pub number: u64,
    pub place: Place,
    pub hash: Hash,
}

struct Part {
    hash: Hash,
    asked: BTreeSet<Site>,
    last_order: u64,
    outlines: Vec<(Site, Outline)>,
}

impl Work {
    pub fn new(tries: [Trie; 2], summary: &Summary, faults: usize) -> Self {
        let mut work = Self {
            frontier: Frontier::of(&tries[0]),
            zone_root: summary.roots[0],
            has_ended: false,
            tries,
            parts: BTreeMap::new(),
            sources: BTreeMap::new(),
            faults,
            fetched_bytes: 0,
            orders: 0,
            repeats: 0,
        };
        for (table, root) in Table::BOTH.into_iter().zip(summary.roots) {
            work.want((table, Prefix::ALL), root);
        }
        work
    }

    fn want(&mut self, place @ (table, prefix): Place, hash: Hash) {
        let trie = &mut self.tries[table as usize];
        if hash == EMPTY_HASH {
            *trie = trie.graft(Trie::default().subtree(prefix));
        } else if trie.hash_of(prefix) != hash {
            let (asked, last_order, outlines) = Default::default();
            self.parts.insert(place, Part { hash, asked, last_order, outlines });
        }
    }

    /// A part for `site`, if it is still in use. Only when none is idle is it given what another
    /// source is working on, and then only what was last ordered before the order `overtaken_by`.
    pub fn next_for(&mut self, site: Site, overtaken_by: u64) -> Option<Order> {
        self.sources.get(&site).filter(|_| self.frontier.finished.len() < MAX_BACKLOG)?;
        let open = || self.parts.iter().filter(|(_, part)| !part.asked.contains(&site));
        // A part is idle also while its outline awaits agreement.
        let idle = open().find(|(_, part)| part.asked.len() <= part.outlines.len());
        // Of f + 1 sources that are working on a part, one is honest, so a further copy only costs bytes.
        let may_repeat = |part: &Part| part.asked.len() <= part.outlines.len() + self.faults;
        let oldest = || open().filter(|it| may_repeat(it.1)).min_by_key(|it| it.1.last_order);
        let place = *idle.or_else(|| oldest().filter(|it| it.1.last_order < overtaken_by))?.0;
        self.repeats += u64::from(idle.is_none());
        let part = self.parts.get_mut(&place)?;
        self.orders += 1;
        part.asked.insert(site);
        part.last_order = self.orders;
        Some(Order { number: self.orders, place, hash: part.hash })
    }

    /// Whether the repeats are over a fifth of the other orders.
    pub fn has_repeated_much(&self) -> bool {
        self.fetched_bytes > SMALL_FETCH_BYTES && self.repeats > self.orders / 6
    }

    /// True if it was still in use.
    pub fn drop_source(&mut self, site: Site) -> bool {
        let was_used = self.sources.remove(&site).is_some();
        for part in self.parts.values_mut() {
            part.asked.remove(&site);
        }
        for place in self.parts.keys().copied().collect::<Vec<_>>() {
            self.descend_if_agreed(place);
        }
        was_used
    }

    pub fn take_chunk(&mut self, place: Place, site: Site, subtree: Subtree, bytes: usize) {
        self.sources.entry(site).and_modify(|sent| *sent += 1);
        self.fetched_bytes += bytes as u64;
        if self.parts.remove(&place).is_some() {
            self.adopt(subtree.salt(), place.0);
            let trie = &mut self.tries[place.0 as usize];
            *trie = trie.graft(subtree);
        }
    }

    /// Takes the `salt` of a sound chunk. Under it, many of the parts may turn out to be in place.
    fn adopt(&mut self, salt: Option<Salt>, table: Table) {
        let trie = &mut self.tries[table as usize];
        if trie.salt() != salt {
            *trie = trie.with_salt(salt);
            self.parts.retain(|place, part| place.0 != table || trie.hash_of(place.1) != part.hash);
            self.frontier = Frontier::of(&self.tries[0]);
        }
    }

    /// Adds to the frontier's finished parts those that have one of these `sizes`.
    pub fn find_finished(&mut self, sizes: RangeInclusive<usize>) {
        let mut frontier = std::mem::take(&mut self.frontier);
        frontier.advance(self, self.zone_root, sizes);
        self.frontier = frontier;
    }

    pub fn is_done(&self) -> bool {
        self.parts.is_empty()
    }

    /// How much of the zone is in place.
    pub fn fraction(&self) -> f64 {
        let zone = self.parts.keys().filter(|place| place.0 == Table::Zone);
        1.0 - zone.map(|place| 0.5f64.powi(place.1.bits() as i32)).sum::<f64>()
    }

    pub fn take_outline(&mut self, place: Place, site: Site, outline: Outline) {
        self.fetched_bytes += borsh::object_length(&outline).unwrap_or(0) as u64;
        self.parts.entry(place).and_modify(|part| part.outlines.push((site, outline)));
        self.descend_if_agreed(place);
    }

    /// Any outline that checks is true, but a liar's could cut a part into needless crumbs. So
    /// one is taken when f + 1 sources agree on it, or else the shortest that there is.
    fn descend_if_agreed(&mut self, place: Place) {
        let Some(Part { outlines, .. }) = self.parts.get(&place) else { return };
        let alike = |a: &Outline| outlines.iter().filter(|b| a.parts().eq(b.1.parts())).count();
        let all_heard = self.sources.keys().all(|site| outlines.iter().any(|o| o.0 == *site));
        let good = outlines.iter().map(|o| &o.1).filter(|o| all_heard || alike(o) > self.faults);
        if let Some(outline) = good.min_by_key(|outline| outline.parts().len()) {
            let parts: Vec<_> = outline.parts().collect();
            self.parts.remove(&place);
            for (prefix, hash) in parts {
                self.want((place.0, prefix), hash);
            }
        }
    }
}

impl Arriving for Work {
    fn zone(&self) -> &Trie {
        &self.tries[0]
    }

    fn wanted_at(&self, prefix: Prefix) -> Option<(Prefix, Hash)> {
        let place = (Table::Zone, prefix);
        let beside = [self.parts.range(..place).next_back(), self.parts.range(place..).next()];
        let mut beside = beside.into_iter().flatten().filter(|(it, _)| it.0 == Table::Zone);
        beside.find(|(it, _)| it.1.overlaps(&prefix)).map(|(it, part)| (it.1, part.hash))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_ledger::testing::Log;

    #[test]
    fn f_sources_that_stall_leave_each_part_to_one_more() {
        let summary = Log::serving(1, 5).versions.last().unwrap().0.summary();
        let mut work = Work::new(Default::default(), &summary, 2);
        work.sources.extend((1..=6).map(|site| (site, 0)));
        let orders =
            |work: &mut Work, site| std::iter::from_fn(|| work.next_for(site, u64::MAX)).count();
        assert_eq!([1, 2, 3, 4].map(|site| orders(&mut work, site)), [2, 2, 2, 0]);
        work.drop_source(3);
        assert_eq!([4, 5].map(|site| orders(&mut work, site)), [2, 0]);
    }
}
