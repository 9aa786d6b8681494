//! Counts what passes through the stages, and times each update on its way.
//!
//! An update is timed where a client handed it in, on one clock, so its stages add up to the time
//! that the client waited. Nothing here steers the replica.

use crate::runtime::Uptime;
use commonware_utils::sync::Mutex;
use prometheus_client::metrics::counter::Counter;
use septet_ledger::Traffic;
use std::{collections::BTreeMap, time::Duration};

/// Versions that are timed at once. A replica without a quorum exposes none, and forgets the rest.
const MAX_JOURNEYS: usize = 256;

/// Of each version's updates, the log shows when so many came.
const TRACED_ARRIVALS: usize = 12;

/// The parts of an update's time, in order.
#[derive(Clone, Copy)]
pub enum Stage {
    /// Until this replica has proposed or accepted a block that holds it.
    Waiting,
    /// Until that block is finalized.
    Ordering,
    /// Until the pipeline has room for it.
    Queued,
    /// Until the ledger has applied the block.
    Executing,
    /// Both rounds, for the version's records.
    Signing,
    /// Until the versions before it are signed, and its signatures are in the trie.
    Assembling,
    /// Both rounds, for the seal.
    Sealing,
    /// Until the sealed version is flushed.
    Storing,
    /// Until a quorum has released the version, and it is exposed.
    Releasing,
}

/// The name of each [`Stage`] in the metrics.
pub const STAGES: [&str; 9] = [
    "waiting",
    "ordering",
    "queued",
    "executing",
    "signing",
    "assembling",
    "sealing",
    "storing",
    "releasing",
];

/// One process's counters.
pub struct Meter {
    clock: Uptime,
    journeys: Mutex<BTreeMap<u64, Journey>>,
    traffic: Mutex<Traffic>,
    /// The seconds that updates have spent in each [`Stage`].
    stages: [Histogram; STAGES.len()],
    /// The seconds that they have spent in all.
    total: Histogram,
    /// Blocks that it has executed.
    pub blocks: Counter,
    /// Updates in those blocks.
    pub updates: Counter,
    /// Versions that it has sealed or fetched.
    pub versions: Counter,
    /// Signatures of records that it has helped to make.
    pub signatures: Counter,
    /// Bytes that it has read from its links.
    pub peer_bytes: Counter,
}

/// Times, as plain counters that a warden can add up: their sum in nanoseconds, and then the buckets,
/// which double from a quarter of a millisecond to eight seconds. The last has no limit.
#[derive(Default)]
pub struct Histogram([Counter; Histogram::COUNTERS]);

impl Histogram {
    /// The sum, and the buckets.
    pub const COUNTERS: usize = 18;

    fn limits_s() -> impl Iterator<Item = f64> {
        (0..Self::COUNTERS - 2).map(|k| 0.000_25 * f64::from(1 << k))
    }

    fn observe(&self, time: Duration) {
        self.0[0].inc_by(time.as_nanos() as u64);
        self.0[1 + Self::limits_s().take_while(|limit| *limit < time.as_secs_f64()).count()].inc();
    }

    /// The sum in seconds, and each bucket's limit and count. No `counters` make their sum overflow.
    pub fn read(counters: &[u64]) -> (f64, Vec<(f64, u64)>) {
        let counts = counters[1..].iter().map(|count| count % (1 << f64::MANTISSA_DIGITS));
        (counters[0] as f64 / 1e9, Self::limits_s().chain([f64::MAX]).zip(counts).collect())
    }
}

/// One version's way through the stages.
struct Journey {
    /// When each of its updates came from a client.
    arrivals: Vec<Duration>,
    /// Zero for a stage that a fetched version made needless.
    ends: [Duration; STAGES.len()],
}

impl Meter {
    /// All counters begin at zero.
    pub fn new(clock: Uptime) -> Self {
        let [blocks, updates, versions, signatures, peer_bytes] = Default::default();
        let (journeys, traffic) = Default::default();
        let (stages, total) = Default::default();
        Self {
            clock,
            journeys,
            traffic,
            stages,
            total,
            blocks,
            updates,
            versions,
            signatures,
            peer_bytes,
        }
    }

    /// The uptime.
    pub fn now(&self) -> Duration {
        (self.clock)()
    }

    /// The blocks, updates, versions and signatures, then the [`Histogram`] of the whole time, and then
    /// that of each stage.
    pub fn counters(&self) -> Vec<u64> {
        let times = [&self.total].into_iter().chain(&self.stages).flat_map(|it| &it.0);
        let work = [&self.blocks, &self.updates, &self.versions, &self.signatures];
        work.into_iter().chain(times).map(Counter::get).collect()
    }

    /// All but the queries, which the server counts.
    pub fn traffic(&self) -> Traffic {
        let (updates, peer_bytes) = (self.updates.get(), self.peer_bytes.get());
        Traffic { updates, peer_bytes, ..self.traffic.lock().clone() }
    }

    /// A version has been executed. `before` are the ends of the three stages before that.
    pub fn executed(&self, height: u64, arrivals: Vec<Duration>, before: [Duration; 3]) {
        let mut ends = [Duration::ZERO; STAGES.len()];
        ends[Stage::Waiting as usize] = before[0];
        ends[Stage::Ordering as usize] = before[1];
        ends[Stage::Queued as usize] = before[2];
        ends[Stage::Executing as usize] = self.now();
        let mut journeys = self.journeys.lock();
        if !arrivals.is_empty() && journeys.len() < MAX_JOURNEYS {
            journeys.insert(height, Journey { arrivals, ends });
        }
    }

    /// The version at `height` has finished `stage`.
    pub fn passed(&self, stage: Stage, height: u64) {
        if let Some(journey) = self.journeys.lock().get_mut(&height) {
            journey.ends[stage as usize] = self.now();
        }
    }

    /// All versions up to `height` are exposed.
    pub fn exposed(&self, height: u64) {
        let mut journeys = self.journeys.lock();
        let later = journeys.split_off(&(height + 1));
        let done = std::mem::replace(&mut *journeys, later);
        drop(journeys);
        let mut traffic = self.traffic.lock();
        for (height, Journey { arrivals, mut ends }) in done {
            ends[Stage::Releasing as usize] = self.now();
            // `experiments/machines/phases` reads this line.
            let sample = arrivals.iter().step_by(arrivals.len().div_ceil(TRACED_ARRIVALS));
            tracing::trace!(
                height,
                updates = arrivals.len(),
                arrivals_us = ?Vec::from_iter(sample.map(Duration::as_micros)),
                ends_us = ?ends.map(|at| at.as_micros())
            );
            for arrival in arrivals {
                let mut start = arrival;
                for (stage, end) in ends.iter().enumerate() {
                    let time = end.saturating_sub(start);
                    self.stages[stage].observe(time);
                    traffic.stage_seconds[stage] += time.as_secs_f64();
                    start = start.max(*end);
                }
                traffic.timed += 1;
                self.total.observe(start - arrival);
            }
        }
    }
}
