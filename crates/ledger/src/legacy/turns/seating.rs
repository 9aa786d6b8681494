//! The order of leaders that suits a table of delays (`journal/leader-order.md`).
//!
//! An update waits for the view that it has just missed, and then for its own. So two remote leaders in a
//! row make the slowest updates. The order is found by hill climbing, on a model of Simplex with no
//! fault. It is part of execution, so all arithmetic is exact and every tie is broken the same way.

use super::rotation::lap;
use crate::{Delays, Level, Site, legacy};

/// How the sites of an uneven table take turns.
pub(crate) struct Seating {
    /// Indexed from 0. Round trips stand for one-way delays, since the scale does not matter.
    round_trips_ms: Vec<Vec<u32>>,
}

impl Seating {
    /// None where the sites lead by their numbers, because all are equally far apart.
    pub fn of(delays: &Delays, level: Level) -> Option<Self> {
        let is_even = delays.shortest_round_trip() == 2 * delays.longest();
        let sites =
            delays.sites().filter(|_| !is_even && !legacy::blocks::leads_by_numbers(level))?;
        let row = |a| (1..=sites).map(|b| delays.round_trip(a, b).as_millis() as u32).collect();
        Some(Self { round_trips_ms: (1..=sites).map(row).collect() })
    }

    /// The remotest site, if it is a quarter farther from the others than the median one. It leaves most
    /// of its turns to a substitute. Four sites can spare no leader.
    pub fn resting(&self) -> Option<Site> {
        let totals = self.round_trips_ms.iter().map(|row| row.iter().sum::<u32>());
        let mut totals = Vec::from_iter(totals.zip(1..));
        totals.sort_unstable();
        let (&(most, site), (median, _)) = (totals.last()?, totals[totals.len() / 2]);
        (totals.len() > 4 && 4 * most > 5 * median).then_some(site)
    }

    /// Each site once.
    pub fn order(&self) -> Vec<Site> {
        let (sites, resting) = (self.round_trips_ms.len(), Vec::from_iter(self.resting()));
        let rated = |order: Vec<Site>| (self.cost(&lap(&order, &resting)), order);
        let mut best = rated((1..=sites as Site).collect());
        loop {
            let swapped = (1..sites).flat_map(|a| (0..a).map(move |b| (a, b))).map(|(a, b)| {
                let mut order = best.1.clone();
                order.swap(a, b);
                rated(order)
            });
            match swapped.min().filter(|it| it.0 < best.0) {
                Some(better) => best = better,
                None => return best.1,
            }
        }
    }

    /// The longest wait of a client that is beside one site, summed over the sites.
    fn cost(&self, lap: &[Site]) -> u32 {
        let (delays, sites) = (&self.round_trips_ms, self.round_trips_ms.len());
        let faults = (sites - 1) / 3;
        let (mut entered, mut longest, mut before) = (vec![0; sites], vec![0; sites], (0, 0));
        for (view, leader) in lap.iter().chain(lap).map(|site| usize::from(site - 1)).enumerate() {
            let proposed = entered[leader];
            let voted =
                entered.iter().zip(&delays[leader]).map(|(at, way)| (proposed + way).max(*at));
            entered = self.heard_from(sites - faults, &Vec::from_iter(voted));
            let finalized = self.heard_from(sites - faults, &entered);
            let released = self.heard_from(sites, &finalized);
            let saved = self.heard_from(faults + 1, &released);
            // The first lap only brings the sites into step.
            for client in (0..sites).filter(|_| view >= sites) {
                let wait = saved[client] + delays[client][before.0] - before.1;
                longest[client] = wait.max(longest[client]);
            }
            before = (leader, proposed);
        }
        longest.iter().sum()
    }

    /// When each site has the messages of `count` sites, which were `sent` at these times.
    fn heard_from(&self, count: usize, sent: &[u32]) -> Vec<u32> {
        let at_site = |ways: &Vec<u32>| {
            let mut arrivals = Vec::from_iter(sent.iter().zip(ways).map(|(at, way)| at + way));
            *arrivals.select_nth_unstable(count - 1).1
        };
        self.round_trips_ms.iter().map(at_site).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stored blocks depend on this result.
    #[test]
    fn on_the_map_remote_leaders_are_kept_apart() {
        let map = include_str!("../../../../../deploy/world.csv").parse().unwrap();
        let seating = Seating::of(&map, Level::NEWEST).unwrap();
        assert_eq!((seating.order(), seating.resting()), (vec![7, 2, 1, 5, 4, 6, 3], Some(6)));
        assert!(Seating::of(&Delays::from_fn(7, |_, _| 9), Level::NEWEST).is_none());
    }
}
