//! What the clients of a run count.

use super::{
    Replica,
    report::{quantile_ms, ratio},
    rivals::Deeds,
};
use crate::model::{Question, Subject};
use borsh::{BorshDeserialize, BorshSerialize};
use domain::base::iana::{Rcode, Rtype};
use hdrhistogram::Histogram;
use std::{
    array::from_fn,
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
    /// Until the answer, for referrals, DS, denials and the SOA. Names in the midst of an update are left out.
    kinds_ns: [Histogram<u64>; 4],
}

/// How long each kind of answer took, without those about a name in the midst of its update.
#[derive(Debug, serde::Serialize)]
pub struct Kinds {
    referral_p50_ms: f64,
    referral_p99_ms: f64,
    ds_p50_ms: f64,
    ds_p99_ms: f64,
    denial_p50_ms: f64,
    denial_p99_ms: f64,
    denials_over_5_ms_percent: f64,
    soa_p50_ms: f64,
    soa_p99_ms: f64,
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
pub(super) type Packed = (Counts, Vec<Vec<(u64, u64)>>);

impl Default for Tally {
    fn default() -> Self {
        let empty = || Histogram::new_with_bounds(256, 1 << 33, 2).expect("the bounds are valid");
        let ([still_ns, fenced_ns, lag_ns], kinds_ns) =
            (from_fn(|_| empty()), from_fn(|_| empty()));
        Self { counts: Counts::default(), still_ns, fenced_ns, lag_ns, kinds_ns }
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

    pub fn note_latency(
        &mut self,
        latency_ns: u64,
        may_wait: bool,
        (question, rcode): (&Question, Rcode),
    ) {
        let histogram = if may_wait { &mut self.fenced_ns } else { &mut self.still_ns };
        histogram.saturating_record(latency_ns);
        let [referral, ds, denial, soa] = &mut self.kinds_ns;
        let kind = match (question.subject, question.rtype) {
            (Subject::Apex, Rtype::SOA) => soa,
            (Subject::Apex, _) => return,
            _ if may_wait => return,
            _ if rcode == Rcode::NXDOMAIN => denial,
            (_, Rtype::DS) => ds,
            _ => referral,
        };
        kind.saturating_record(latency_ns);
    }

    pub fn kinds(&self) -> Kinds {
        let [referral, ds, denial, soa] = &self.kinds_ns;
        let slow = denial.count_between(5_000_000, denial.high());
        Kinds {
            referral_p50_ms: quantile_ms(referral, 0.5),
            referral_p99_ms: quantile_ms(referral, 0.99),
            ds_p50_ms: quantile_ms(ds, 0.5),
            ds_p99_ms: quantile_ms(ds, 0.99),
            denial_p50_ms: quantile_ms(denial, 0.5),
            denial_p99_ms: quantile_ms(denial, 0.99),
            denials_over_5_ms_percent: ratio(100 * slow, denial.len() as f64),
            soa_p50_ms: quantile_ms(soa, 0.5),
            soa_p99_ms: quantile_ms(soa, 0.99),
        }
    }

    fn histograms(&self) -> impl Iterator<Item = &Histogram<u64>> {
        [&self.still_ns, &self.fenced_ns, &self.lag_ns].into_iter().chain(&self.kinds_ns)
    }

    fn histograms_mut(&mut self) -> impl Iterator<Item = &mut Histogram<u64>> {
        let Self { still_ns, fenced_ns, lag_ns, kinds_ns, .. } = self;
        [still_ns, fenced_ns, lag_ns].into_iter().chain(kinds_ns)
    }

    pub fn add(&mut self, other: &Self) {
        let (sum, part) = (&mut self.counts, other.counts);
        sum.due += part.due;
        sum.answered += part.answered;
        sum.failed += part.failed;
        sum.marked += part.marked;
        sum.bytes += part.bytes;
        sum.hostile += part.hostile;
        self.histograms_mut().zip(other.histograms()).for_each(|(sum, part)| *sum += part);
    }

    pub fn pack(&self) -> Packed {
        let pairs = |histogram: &Histogram<u64>| {
            histogram.iter_recorded().map(|v| (v.value_iterated_to(), v.count_at_value())).collect()
        };
        (self.counts, self.histograms().map(pairs).collect())
    }

    pub fn unpack((counts, pairs): Packed) -> Self {
        let mut tally = Self { counts, ..Self::default() };
        for (histogram, pairs) in tally.histograms_mut().zip(pairs) {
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
