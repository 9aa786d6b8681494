//! What the threads of a run count.

use super::Replica;
use hdrhistogram::Histogram;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// More would bury the first.
const PROBLEMS_SHOWN: u64 = 10;

/// What became of the queries of one thread, or of several.
pub(super) struct Tally {
    pub replicas: Vec<Queries>,
    pub marked: u64,
    /// From when a query was due to its answer.
    pub latency_ns: Histogram<u64>,
    /// From when a query was due to when it was sent.
    pub lag_ns: Histogram<u64>,
}

/// The queries for one replica.
#[derive(Clone, Copy, Default)]
pub(super) struct Queries {
    pub due: u64,
    pub answered: u64,
    /// SERVFAIL, REFUSED or truncated.
    pub failed: u64,
}

impl Tally {
    pub fn new(replicas: usize) -> Self {
        let latency_ns = Histogram::new_with_bounds(1, u64::MAX, 3).expect("the bounds are valid");
        let lag_ns = latency_ns.clone();
        Self { replicas: vec![Queries::default(); replicas], marked: 0, latency_ns, lag_ns }
    }

    pub fn note_answer(&mut self, replica: usize, latency_ns: u64, marked: bool) {
        self.replicas[replica].answered += 1;
        self.marked += u64::from(marked);
        self.latency_ns.saturating_record(latency_ns);
    }

    pub fn awaits_replies(&self) -> bool {
        self.replicas.iter().any(|queries| queries.answered + queries.failed < queries.due)
    }

    pub fn add(&mut self, other: Self) {
        for (sum, part) in self.replicas.iter_mut().zip(other.replicas) {
            sum.due += part.due;
            sum.answered += part.answered;
            sum.failed += part.failed;
        }
        self.marked += other.marked;
        self.latency_ns += other.latency_ns;
        self.lag_ns += other.lag_ns;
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
