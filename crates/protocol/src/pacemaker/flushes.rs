//! Allows for slow disks, by what the sites say of their own flushes.
//!
//! The back-off would learn of them only after three honest chairs had lost their places, and again
//! whenever it had faded.
//!
//! **Rule:** a vote counts with the time of the quickest quorum, and a proposal with that of the quickest
//! f + 1 sites. So f sites cannot lengthen a deadline, and a slow chair makes way for a quick one.

use super::faults_of;
use septet_ledger::Site;
use std::{collections::BTreeMap, time::Duration};

/// A site that is not heard for so long does not count.
const HEARD_FOR: Duration = Duration::from_secs(1);
/// Only the back-off allows for slower disks.
const LONGEST: Duration = Duration::from_secs(1);

/// For each site, when it last said how long a flush of its disk and then one of its witness take.
#[derive(Default)]
pub struct Flushes(BTreeMap<Site, (Duration, Duration)>);

impl Flushes {
    pub fn note(&mut self, site: Site, time: Duration, now: Duration) {
        self.0.insert(site, (now, time.min(LONGEST)));
    }

    /// What a proposal and two rounds of votes may take beyond the `slack`. Each flush may wait for another.
    pub fn allowance(&self, sites: usize, slack: Duration, now: Duration) -> Duration {
        let heard = self.0.values().filter(|(at, _)| now < *at + HEARD_FOR);
        let (mut times, faults) = (Vec::from_iter(heard.map(|it| it.1)), faults_of(sites));
        times.sort_unstable();
        let Some(vote) = times.get(sites - faults - 1) else { return Duration::ZERO };
        (2 * (times[faults] + 2 * *vote)).saturating_sub(slack)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn allowance_ms(times_ms: &[u64]) -> u128 {
        let (mut flushes, now) = (Flushes::default(), Duration::from_secs(9));
        (1..=7).for_each(|site| flushes.note(site, Duration::ZERO, Duration::ZERO));
        for (site, ms) in (1..).zip(times_ms) {
            flushes.note(site, Duration::from_millis(*ms), now);
        }
        flushes.allowance(7, Duration::from_millis(60), now).as_millis()
    }

    #[test]
    fn only_a_disk_that_every_quorum_needs_lengthens_a_deadline() {
        assert_eq!(allowance_ms(&[10, 10, 10, 10, 10, 9_999, 9_999]), 0);
        assert_eq!(allowance_ms(&[10, 10, 10, 10, 10, 9_999]), 0);
        assert_eq!(allowance_ms(&[10, 10, 10, 10, 400]), 1_560);
        assert_eq!(allowance_ms(&[10, 10, 10, 10, 400, 400, 400]), 1_560);
        assert_eq!(allowance_ms(&[40; 7]), 180);
        assert_eq!(allowance_ms(&[400; 4]), 0);
    }
}
