//! The round trips to the other sites, as the renewals of leases measure them. They are only
//! shown: no timeout follows them, since a hostile site can make its own look as it likes.

use crate::Timing;
use septet_ledger::{Delays, Settings, Site};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

/// Of 5 s of renewals.
const SAMPLES: usize = 100;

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
