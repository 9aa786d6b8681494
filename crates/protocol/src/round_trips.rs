//! The round trips to the other sites, as the renewals of leases measure them. A hostile site can
//! make its own look as it likes, so leases follow only what f + 1 sites show.

use crate::Timing;
use septet_ledger::{Delays, Settings, Site};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

/// Of 5 s of renewals.
const SAMPLES: usize = 100;
/// A route has grown only if that shows for a second.
const MIN_SAMPLES: usize = 20;

/// The latest samples for each site that is heard.
#[derive(Default)]
pub struct RoundTrips(BTreeMap<Site, VecDeque<Duration>>);

impl RoundTrips {
    /// A site that has no sample in `latest` is forgotten.
    pub fn note(&mut self, latest: impl Iterator<Item = (Site, Duration)>) {
        let mut before = std::mem::take(&mut self.0);
        for (site, round_trip) in latest {
            let mut samples = before.remove(&site).unwrap_or_default();
            samples.truncate(SAMPLES - 1);
            samples.push_front(round_trip);
            self.0.insert(site, samples);
        }
    }

    /// By how much the routes from `me` to f + 1 sites have outgrown the table, unless the slack
    /// covers that.
    pub fn growth(&self, me: Site, timing: &Timing, faults: usize) -> Duration {
        let is_lasting = |(site, _): &(Site, u16)| self.0[site].len() >= MIN_SAMPLES;
        let growth = |(site, ms): (Site, u16)| {
            Duration::from_millis(ms.into()).saturating_sub(timing.delays.round_trip(me, site))
        };
        let mut all = Vec::from_iter(self.medians_ms().into_iter().filter(is_lasting).map(growth));
        all.sort_unstable();
        all.into_iter().nth_back(faults).filter(|it| *it > timing.slack / 2).unwrap_or_default()
    }

    /// The median for each site.
    pub fn medians_ms(&self) -> BTreeMap<Site, u16> {
        let median_ms = |samples: &VecDeque<Duration>| {
            let mut sorted = Vec::from(samples.clone());
            let median = *sorted.select_nth_unstable(samples.len() / 2).1;
            median.as_millis().try_into().unwrap_or(u16::MAX)
        };
        self.0.iter().map(|(site, samples)| (*site, median_ms(samples))).collect()
    }
}

/// [`Timing::bound`] for a cluster with these `settings`, if its sites were `delays` apart.
pub fn bound_ms(settings: &Settings, delays: Delays, faults: usize) -> u64 {
    Timing::new(&Settings { delays, ..*settings }).bound(faults).as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_sites_cannot_make_routes_look_longer_and_nor_can_a_moment() {
        let growth_ms = |slow_sites: Site, samples| {
            let (mut round_trips, ms) = (RoundTrips::default(), Duration::from_millis);
            let of = |site| (site, if site <= slow_sites { ms(320) } else { ms(60) });
            (0..samples).for_each(|_| round_trips.note((1..=6).map(of)));
            round_trips.growth(7, &Timing::new(&Default::default()), 2).as_millis()
        };
        assert_eq!([growth_ms(2, 100), growth_ms(3, 10), growth_ms(3, 100)], [0, 0, 270]);
    }
}
