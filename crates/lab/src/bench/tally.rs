//! What the clients of a run count.

use super::{Replica, rivals::Deeds};
use borsh::{BorshDeserialize, BorshSerialize};
use hdrhistogram::Histogram;
use std::{
    collections::BTreeMap,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

/// More would bury the first.
const PROBLEMS_SHOWN: u64 = 10;

/// What became of some queries. Latencies are from when a query was due, to within 1%.
#[derive(Clone)]
pub(super) struct Tally {
    pub counts: Counts,
    /// Until the answer, for queries that no fence concerns.
    pub still_ns: Histogram<u64>,
    /// The same for those that may wait at one.
    pub fenced_ns: Histogram<u64>,
    /// Until the query was sent.
    pub lag_ns: Histogram<u64>,
}

/// All but `hostile` are of honest replicas.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Counts {
    pub due: u64,
    pub answered: u64,
    /// SERVFAIL, REFUSED or truncated.
    pub failed: u64,
    pub marked: u64,
    pub bytes: u64,
    pub hostile: u64,
}

/// A tally on its way between processes: each histogram as values and their counts.
pub(super) type Packed = (Counts, [Vec<(u64, u64)>; 3]);

impl Default for Tally {
    fn default() -> Self {
        let empty = || Histogram::new_with_bounds(256, 1 << 33, 2).expect("the bounds are valid");
        Self { counts: Counts::default(), still_ns: empty(), fenced_ns: empty(), lag_ns: empty() }
    }
}

impl Tally {
    pub fn sum<'a>(parts: impl IntoIterator<Item = &'a Tally>) -> Tally {
        let mut sum = Tally::default();
        parts.into_iter().for_each(|part| sum.add(part));
        sum
    }

    pub fn all_ns(&self) -> Histogram<u64> {
        self.still_ns.clone() + &self.fenced_ns
    }

    pub fn note_latency(&mut self, latency_ns: u64, may_wait: bool) {
        let histogram = if may_wait { &mut self.fenced_ns } else { &mut self.still_ns };
        histogram.saturating_record(latency_ns);
    }

    pub fn add(&mut self, other: &Self) {
        let (sum, part) = (&mut self.counts, other.counts);
        sum.due += part.due;
        sum.answered += part.answered;
        sum.failed += part.failed;
        sum.marked += part.marked;
        sum.bytes += part.bytes;
        sum.hostile += part.hostile;
        self.still_ns += &other.still_ns;
        self.fenced_ns += &other.fenced_ns;
        self.lag_ns += &other.lag_ns;
    }

    pub fn pack(&self) -> Packed {
        let pairs = |histogram: &Histogram<u64>| {
            histogram.iter_recorded().map(|v| (v.value_iterated_to(), v.count_at_value())).collect()
        };
        (self.counts, [&self.still_ns, &self.fenced_ns, &self.lag_ns].map(pairs))
    }

    pub fn unpack((counts, pairs): Packed) -> Self {
        let mut tally = Self { counts, ..Self::default() };
        let histograms = [&mut tally.still_ns, &mut tally.fenced_ns, &mut tally.lag_ns];
        for (histogram, pairs) in histograms.into_iter().zip(pairs) {
            pairs.into_iter().for_each(|(value, n)| histogram.saturating_record_n(value, n));
        }
        tally
    }
}

/// What the checks have found so far.
#[derive(Default)]
pub(super) struct Findings {
    pub checked: AtomicU64,
    pub stale: AtomicU64,
    pub wrong: AtomicU64,
    pub saved: AtomicU64,
    pub refused: AtomicU64,
    /// Updates that were given up, by what the sites said of them.
    pub given_up: Mutex<BTreeMap<String, u64>>,
    pub rivals: Mutex<Option<Deeds>>,
    /// The latency of each valid update of the registrars in a storm.
    pub racers_ms: Mutex<Vec<f64>>,
}

impl Findings {
    pub fn note_wrong(&self, replica: &Replica, problem: &str) {
        if self.wrong.fetch_add(1, Relaxed) < PROBLEMS_SHOWN {
            eprintln!("wrong answer from site {}: {problem}", replica.site);
        }
    }

    pub fn note_refused(&self, script: &str, reason: &str) {
        if self.refused.fetch_add(1, Relaxed) < PROBLEMS_SHOWN {
            eprint!("a valid update was refused with {reason}:\n{script}");
        }
    }
}
