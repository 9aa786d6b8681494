//! Finds the versions that change an NSEC3 record which keeps changing.
//!
//! The hash space is cut into about as many ranges as the zone has names, and each range has a token
//! bucket. A name takes a token from its own range when it comes, goes or changes its types. Honest
//! names are spread evenly by the hash, and empty no bucket. Names that are ground to change one
//! NSEC3 record all lie in the few ranges that it spans, whichever of them owns it at the moment.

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
        if ranges == 2 * self.full_at_s.len() {
            // A zone that grows gives a place that keeps changing no new burst.
            self.full_at_s = self.full_at_s.iter().flat_map(|at_s| [*at_s; 2]).collect();
        } else if ranges > self.full_at_s.len() {
            self.full_at_s = vec![0; ranges];
        }
    }

    /// Takes a token from each range in which a version changes the NSEC3 chain, and says whether
    /// one had none. A range that is changed without pause therefore never gets one back.
    pub fn note(&mut self, touched: &[Fact], now: Duration) -> bool {
        let (now_s, count) = (now.as_secs() as u32, self.full_at_s.len() as u64);
        // Facts come in the order of their keys, and such a name has both of its facts changed.
        let range = |pair: &[Fact]| match *pair {
            [Fact::Records(name), Fact::Nsec3(key @ [a, b, c, d, ..])] if name == key => {
                Some(((u64::from(u32::from_be_bytes([a, b, c, d])) * count) >> 32) as usize)
            }
            _ => None,
        };
        let mut ranges: Vec<_> = touched.windows(2).filter_map(range).collect();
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
    use septet_zone::{nsec3, trie::Key};

    fn in_zone_of(names: usize) -> Contention {
        let mut contention = Contention::new(Timing::new(&Default::default()));
        contention.fit(names);
        contention
    }

    fn adds(contention: &mut Contention, mut names: Vec<Key>, at: Duration) -> bool {
        names.sort_unstable();
        let facts = names.into_iter().flat_map(|key| [Fact::Records(key), Fact::Nsec3(key)]);
        contention.note(&Vec::from_iter(facts), at)
    }

    #[test]
    fn a_place_stays_contended_when_the_zone_doubles() {
        let mut contention = in_zone_of(512);
        let add = |it: &mut Contention| adds(it, vec![[0x77; 20]], Duration::ZERO);
        assert_eq!([(); 5].map(|()| add(&mut contention)), [false, false, false, false, true]);
        contention.fit(513);
        assert!(add(&mut contention));
    }

    #[test]
    fn a_place_in_the_chain_that_keeps_changing_is_contended_until_it_has_rested() {
        let mut contention = in_zone_of(20_000);
        let mut add = |name, at_s| {
            let hash = std::array::from_fn(|k| if k < 2 { 7 } else { name });
            adds(&mut contention, vec![hash], Duration::from_secs(at_s))
        };
        let fenced = Vec::from_iter((0..100).filter(|&k| !add(k, k.into())));
        assert_eq!(fenced, [0, 1, 2, 3]);
        assert_eq!([120, 120, 120].map(|at_s| add(0, at_s)), [false, true, true]);
    }

    /// Each of 20 versions a second adds 15 names.
    #[test]
    fn even_in_a_small_zone_a_registrys_usual_load_is_seldom_contended() {
        let mut contention = in_zone_of(20_000);
        let is_contended = |version: &u32| {
            let names = (0..15).map(|k: u32| nsec3::hash(&(version * 15 + k).to_be_bytes()));
            adds(&mut contention, names.collect(), Duration::from_millis(50) * *version)
        };
        assert!((0..4_000).filter(is_contended).count() <= 8);
    }
}
