//! Finds the versions that change an NSEC3 record which keeps changing.
//!
//! The hash space is cut into about as many ranges as the zone has names, and each range has a token
//! bucket. Ranges count, and not owner names, because the record that covers a hash can get a new
//! owner with every change. Honest updates are spread evenly by the hash, and empty no bucket.

use crate::Timing;
use septet_zone::Fact;
use std::time::Duration;

/// So many changes in one range are fenced before its bucket is empty.
const BURST: u32 = 4;
/// That is 4 MiB.
const MAX_RANGES: usize = 1 << 20;

pub struct Contention {
    /// A bucket gains one token in so many seconds.
    refill_s: u32,
    /// For each range, the uptime in seconds at which its bucket is full again.
    full_at_s: Vec<u32>,
}

impl Contention {
    pub fn new(timing: Timing) -> Self {
        Self { refill_s: timing.nsec3_fence_period.as_secs() as u32, full_at_s: vec![0] }
    }

    /// The ranges only ever get narrower, or a zone whose size swings would keep filling the buckets.
    pub fn fit(&mut self, names: usize) {
        let ranges = names.next_power_of_two().min(MAX_RANGES);
        if ranges > self.full_at_s.len() {
            self.full_at_s = vec![0; ranges];
        }
    }

    /// Takes a token from each range in which a version changes NSEC3 records, and says whether
    /// one had none. A range that is changed without pause therefore never gets one back.
    pub fn note(&mut self, touched: &[Fact], now: Duration) -> bool {
        let (now_s, count) = (now.as_secs() as u32, self.full_at_s.len() as u64);
        let range = |fact: &Fact| match *fact {
            Fact::Nsec3([a, b, c, d, ..]) => {
                Some(((u64::from(u32::from_be_bytes([a, b, c, d])) * count) >> 32) as usize)
            }
            Fact::Records(_) => None,
        };
        // Facts come in the order of their keys.
        let mut ranges: Vec<_> = touched.iter().filter_map(range).collect();
        ranges.dedup();
        let (mut is_contended, empty_s) = (false, now_s + BURST * self.refill_s);
        for range in ranges {
            let full_at_s = self.full_at_s[range].max(now_s) + self.refill_s;
            is_contended |= full_at_s > empty_s;
            self.full_at_s[range] = full_at_s.min(empty_s);
        }
        is_contended
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_zone::nsec3;

    fn in_zone_of(names: usize) -> Contention {
        let mut contention = Contention::new(Timing::new(&Default::default()));
        contention.fit(names);
        contention
    }

    #[test]
    fn a_record_that_keeps_changing_is_contended_under_any_owner_until_it_has_rested() {
        let mut contention = in_zone_of(20_000);
        let mut change = |owner, at_s| {
            let facts = [Fact::Nsec3(std::array::from_fn(|k| if k < 2 { 7 } else { owner }))];
            contention.note(&facts, Duration::from_secs(at_s))
        };
        let fenced = Vec::from_iter((0..100).filter(|&k| !change(k, k.into())));
        assert_eq!(fenced, [0, 1, 2, 3]);
        assert_eq!([120, 120, 120].map(|at_s| change(0, at_s)), [false, true, true]);
    }

    /// Each of 20 versions a second adds 15 names, and so changes 30 records.
    #[test]
    fn a_registrys_usual_load_is_not_contended() {
        let mut contention = in_zone_of(100_000);
        let is_contended = |version: &u32| {
            let fact = |k: u32| Fact::Nsec3(nsec3::hash(&(version * 30 + k).to_be_bytes()));
            let mut facts = Vec::from_iter((0..30).map(fact));
            facts.sort_unstable();
            contention.note(&facts, Duration::from_millis(50) * *version)
        };
        assert_eq!((0..2_000).filter(is_contended).count(), 0);
    }
}
