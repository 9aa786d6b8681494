//! A map whose keys are numbers of arrival, and most of whose entries leave in about that order.
//!
//! They lie in a ring buffer, so finding one takes no search, and a block's updates are near each other
//! in memory. Those that stay long behind the others move to a tree. See `journal/flat-batches.md`.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Index,
};

/// The ring has at most so many places more than twice its entries.
const SPARE_PLACES: usize = 4_096;

pub struct Arrivals<T> {
    stragglers: BTreeMap<u64, T>,
    ring: VecDeque<Option<T>>,
    /// The number of the ring's first place. Those of the stragglers are lower.
    first: u64,
    in_ring: usize,
}

impl<T> Default for Arrivals<T> {
    fn default() -> Self {
        Self { stragglers: BTreeMap::new(), ring: VecDeque::new(), first: 1, in_ring: 0 }
    }
}

impl<T> Arrivals<T> {
    pub fn len(&self) -> usize {
        self.stragglers.len() + self.in_ring
    }

    /// The number that the next one gets.
    pub fn next(&self) -> u64 {
        self.first + self.ring.len() as u64
    }

    pub fn push(&mut self, value: T) {
        self.ring.push_back(Some(value));
        self.in_ring += 1;
    }

    pub fn get(&self, arrival: &u64) -> Option<&T> {
        match arrival.checked_sub(self.first) {
            Some(place) => self.ring.get(place as usize)?.as_ref(),
            None => self.stragglers.get(arrival),
        }
    }

    pub fn get_mut(&mut self, arrival: &u64) -> Option<&mut T> {
        match arrival.checked_sub(self.first) {
            Some(place) => self.ring.get_mut(place as usize)?.as_mut(),
            None => self.stragglers.get_mut(arrival),
        }
    }

    pub fn remove(&mut self, arrival: &u64) -> Option<T> {
        let Some(place) = arrival.checked_sub(self.first) else {
            return self.stragglers.remove(arrival);
        };
        let value = self.ring.get_mut(place as usize)?.take()?;
        self.in_ring -= 1;
        while self.ring.front().is_some_and(Option::is_none)
            || self.ring.len() > 2 * self.in_ring + SPARE_PLACES
        {
            if let Some(straggler) = self.ring.pop_front().flatten() {
                self.stragglers.insert(self.first, straggler);
                self.in_ring -= 1;
            }
            self.first += 1;
        }
        if self.ring.capacity() > 4 * (self.ring.len() + SPARE_PLACES) {
            self.ring.shrink_to(2 * (self.ring.len() + SPARE_PLACES));
        }
        Some(value)
    }

    /// All from this number on, in their order.
    pub fn since(&self, arrival: u64) -> impl Iterator<Item = (u64, &T)> {
        let start = arrival.clamp(self.first, self.next());
        let ring = (start..).zip(self.ring.range((start - self.first) as usize..));
        let stragglers = self.stragglers.range(arrival..).map(|(at, it)| (*at, it));
        stragglers.chain(ring.filter_map(|(at, it)| Some((at, it.as_ref()?))))
    }

    #[cfg(test)]
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.stragglers.values_mut().chain(self.ring.iter_mut().flatten())
    }
}

impl<T> Index<&u64> for Arrivals<T> {
    type Output = T;

    fn index(&self, arrival: &u64) -> &T {
        self.get(arrival).expect("it has not left")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    #[test]
    fn it_agrees_with_a_tree_and_those_that_stay_keep_no_room_for_those_that_have_left() {
        let (mut arrivals, mut tree) = (Arrivals::default(), BTreeMap::new());
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..100_000 {
            let number = arrivals.next();
            arrivals.push(number);
            tree.insert(number, number);
            for reach in [100, 100, 100, 100, 20_000] {
                let at = (number + 5).saturating_sub(rng.random_range(0..reach));
                assert_eq!(arrivals.get(&at), tree.get(&at));
                assert_eq!((arrivals.remove(&at), arrivals.len()), (tree.remove(&at), tree.len()));
            }
        }
        assert!(arrivals.stragglers.len() > 100 && arrivals.ring.capacity() <= 4 * SPARE_PLACES);
        for from in [0, 50_000, 99_900, 200_000] {
            assert!(arrivals.since(from).eq(tree.range(from..).map(|(at, it)| (*at, it))));
        }
    }
}
