//! The line that ends a run. Versions are compared by these fields: add, but never change.

use super::{
    Options, Run, SECOND_NS, resolvers::Regard, rivals::Deeds, tally::Tally, usage::Usage,
};
use crate::model::Change;
use hdrhistogram::Histogram;
use septet_ledger::Traffic;
use serde::Serialize;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::atomic::Ordering::Relaxed,
    time::Duration,
};

/// The latency of an update that was not saved. JSON has no infinity.
pub const UNSAVED_MS: f64 = 1e9;

/// The time that defences get, before `late_p99_ms` begins to count.
const SETTLING_NS: u64 = 30 * SECOND_NS;

/// The results of one run. Every latency counts from when the request was due.
#[derive(Debug, Serialize)]
pub struct Report {
    /// The median time until enough sites had acknowledged an update. See [`UNSAVED_MS`].
    pub saved_p50_ms: f64,
    /// Its 99th percentile.
    pub saved_p99_ms: f64,
    /// Its maximum.
    pub saved_max_ms: f64,
    /// The highest 99th percentile of any one registrar.
    pub worst_registrar_p99_ms: f64,
    /// Updates that were saved.
    pub saved: u64,
    /// Updates that were refused, or not saved within ten seconds.
    pub unsaved: u64,
    /// Updates that were refused, though all are valid.
    pub refused: u64,
    /// Saved updates that some live replica did not show at the end. These are wrong answers too.
    pub missing_updates: u64,
    /// Saved updates, over the length of the load or the time until the last was saved.
    pub updates_per_s: f64,
    /// Answers from all replicas together, over the length of the load.
    pub queries_per_s: f64,
    /// The median time to an answer, of the queries that got one.
    pub query_p50_ms: f64,
    /// Its 99th percentile.
    pub query_p99_ms: f64,
    /// The same without the queries that may wait at a fence.
    pub still_query_p99_ms: f64,
    /// The same for those alone: for the SOA, or for a name in the midst of its update.
    pub fenced_query_p99_ms: f64,
    /// The times of each kind of answer.
    #[serde(flatten)]
    pub kinds: super::tally::Kinds,
    /// How late queries were sent. If this is most of `query_p99_ms`, the load was short of CPU.
    pub send_lag_p99_ms: f64,
    /// Queries with no answer within two seconds, failed ones included.
    pub query_loss_percent: f64,
    /// Replies that were SERVFAIL, REFUSED or truncated.
    pub failed_queries: u64,
    /// Answers whose records, signatures and proofs were checked, and not only code and name.
    pub checked_answers: u64,
    /// Answers that show no state that was ever sent, or that do not validate.
    pub wrong_answers: u64,
    /// Answers found to lack an update that was saved before the query was sent.
    pub stale_answers: u64,
    /// Answers with Extended DNS Error 3.
    pub marked_answers: u64,
    /// Answers, over all the CPU time of the replicas, that for updates included. With mirrors it is
    /// over theirs.
    pub answers_per_cpu_s: f64,
    /// User and system time of all honest replicas together, during the load.
    pub replica_cpu_s: f64,
    /// The same for the benchmark and its clients.
    pub load_cpu_s: f64,
    /// The CPU time of one honest replica for each update that was saved during the load. Queries
    /// count too, so use few.
    pub cpu_us_per_update: f64,
    /// The CPU time of the measured registrars for each update that they sent. They sign beforehand.
    pub client_cpu_us_per_update: f64,
    /// The messages that all honest replicas received from peers, without the links' framing, for
    /// each saved update. It is too low if replicas were replaced or killed.
    pub site_bytes_per_update: f64,
    /// The CPU time of the honest sites' mirrors together, if there are any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mirror_cpu_s: Option<f64>,
    /// The CPU time of the guard, if there is one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub guard_cpu_s: Option<f64>,
    /// The highest peak of any replica since its start, in units of 2^20 bytes.
    pub peak_rss_mb: f64,
    /// The largest site's folder at the end, in the same units.
    pub disk_mb: f64,
    /// From nothing to `ready`: writing and importing the zone, making the key, and signing.
    pub setup_s: f64,
    /// The sites that some honest replica has caught lying.
    pub named_liars: Vec<u8>,
    /// The sites that are without their turns as leader at the end.
    pub not_leading: Vec<u8>,
    /// The 99th percentile of the updates that were due after the first 30 s, if any were.
    pub late_p99_ms: f64,
    /// With `--cluster`: the 99th percentile of the updates that were due in each second.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub each_second_p99_ms: Option<Vec<u32>>,
    /// Updates saved a second in the second half of the load, whenever they were due.
    pub late_updates_per_s: f64,
    /// What the sites said of the updates that were given up, and of how many.
    pub given_up: BTreeMap<String, u64>,
    /// An update's mean time in each stage at one replica, in the order of `/metrics`.
    pub stages_ms: [f64; 9],
    /// What rivals got done.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rivals: Option<Deeds>,
    /// The 99th percentile of the updates that were due while they were at work.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rivalled_p99_ms: Option<f64>,
    /// The 99th percentile of the valid updates of the registrars in a storm.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub racers_p99_ms: Option<f64>,
    /// What was asked for.
    pub options: Options,
}

impl Report {
    pub(super) fn new(
        options: Options,
        run: &Run,
        usage: &Usage,
        missing_updates: usize,
        setup: Duration,
    ) -> Self {
        let (findings, changes) = (&run.findings, run.model.changes());
        let by_registrar = latencies_by_registrar(run);
        let all = by_registrar.values().flatten().copied().collect::<Vec<_>>();
        let worst = by_registrar.values().map(|own| percentile(own, 99)).fold(0.0, f64::max);
        let saved = findings.saved.load(Relaxed);
        let saving_ns = changes.iter().filter_map(|c| c.saved_ns()).fold(run.span_ns, u64::max);
        let tally = Tally::sum(&run.timeline());
        let (answered, all_ns) = (tally.counts.answered, tally.all_ns());
        let rivals = *findings.rivals.lock().expect("a panic ends the process");
        let racers_ms = findings.racers_ms.lock().expect("a panic ends the process");
        let second_half = run.span_ns / 2..run.span_ns;
        let late =
            changes.iter().filter_map(|c| c.saved_ns().filter(|ns| second_half.contains(ns)));
        let in_time = changes.iter().filter(|c| c.saved_ns().is_some_and(|ns| ns < run.span_ns));
        let honest = run.replicas.iter().filter(|it| it.target.regard == Regard::Honest);
        let honest = BTreeSet::from_iter(honest.map(|it| it.site)).len();
        let answering_cpu = usage.mirror_cpu().unwrap_or(usage.replica_cpu());
        let us_each =
            |cpu: Duration, count: usize| ratio(cpu.as_micros() as u64, count as f64).round();
        let Traffic { timed, stage_seconds, .. } = usage.traffic;
        Self {
            saved_p50_ms: percentile(&all, 50),
            saved_p99_ms: percentile(&all, 99),
            saved_max_ms: percentile(&all, 100),
            worst_registrar_p99_ms: worst,
            saved,
            unsaved: changes.len() as u64 - saved,
            refused: findings.refused.load(Relaxed),
            missing_updates: missing_updates as u64,
            updates_per_s: ratio(saved, saving_ns as f64 / 1e9),
            queries_per_s: ratio(answered, options.seconds.into()),
            query_p50_ms: quantile_ms(&all_ns, 0.5),
            query_p99_ms: quantile_ms(&all_ns, 0.99),
            kinds: tally.kinds(),
            still_query_p99_ms: quantile_ms(&tally.still_ns, 0.99),
            fenced_query_p99_ms: quantile_ms(&tally.fenced_ns, 0.99),
            send_lag_p99_ms: quantile_ms(&tally.lag_ns, 0.99),
            query_loss_percent: loss_percent(&tally),
            failed_queries: tally.counts.failed,
            checked_answers: findings.checked.load(Relaxed),
            wrong_answers: findings.wrong.load(Relaxed),
            stale_answers: findings.stale.load(Relaxed),
            marked_answers: tally.counts.marked,
            answers_per_cpu_s: ratio(answered, answering_cpu.as_secs_f64()).round(),
            replica_cpu_s: seconds(usage.replica_cpu()),
            load_cpu_s: seconds(usage.own_cpu()),
            cpu_us_per_update: us_each(usage.replica_cpu(), honest * in_time.count()),
            client_cpu_us_per_update: us_each(usage.registrar_cpu(), changes.len()),
            site_bytes_per_update: ratio(usage.received_bytes.iter().sum(), saved as f64).round(),
            mirror_cpu_s: usage.mirror_cpu().map(seconds),
            guard_cpu_s: usage.guard_cpu.map(seconds),
            peak_rss_mb: ratio(usage.peak_rss_bytes, f64::from(1 << 20)),
            disk_mb: ratio(usage.disk_bytes, f64::from(1 << 20)),
            setup_s: seconds(setup),
            named_liars: usage.liars.iter().copied().collect(),
            not_leading: usage.not_leading.clone(),
            late_p99_ms: p99_ms(changes, SETTLING_NS..run.span_ns),
            each_second_p99_ms: options.elsewhere.cluster.as_ref().map(|_| {
                let starts_ns = (0..run.span_ns).step_by(SECOND_NS as usize);
                starts_ns.map(|ns| p99_ms(changes, ns..ns + SECOND_NS) as u32).collect()
            }),
            late_updates_per_s: ratio(2 * late.count() as u64, options.seconds.into()),
            given_up: findings.given_up.lock().expect("a panic ends the process").clone(),
            stages_ms: stage_seconds.map(|seconds| ratio((seconds * 1e3) as u64, timed as f64)),
            rivals,
            rivalled_p99_ms: rivals.map(|deeds| p99_ms(changes, 0..deeds.ended_ms * 1_000_000)),
            racers_p99_ms: options.rivals.storm_valid.map(|_| percentile(&racers_ms, 99)),
            options,
        }
    }
}

fn p99_ms(changes: &[Change], due_ns: Range<u64>) -> f64 {
    let due = changes.iter().filter(|change| due_ns.contains(&change.due_ns));
    percentile(&Vec::from_iter(due.map(saved_ms)), 99)
}

fn latencies_by_registrar(run: &Run) -> BTreeMap<u32, Vec<f64>> {
    let mut latencies_ms = BTreeMap::<_, Vec<_>>::new();
    for change in run.model.changes() {
        let latency_ms = saved_ms(change);
        latencies_ms.entry(run.model.zone().owner(change.index)).or_default().push(latency_ms);
    }
    latencies_ms
}

pub(super) fn saved_ms(change: &Change) -> f64 {
    change.saved_ns().map_or(UNSAVED_MS, |ns| ratio(ns - change.due_ns, 1e6))
}

pub(super) fn quantile_ms(times_ns: &Histogram<u64>, quantile: f64) -> f64 {
    ratio(times_ns.value_at_quantile(quantile), 1e6)
}

pub(super) fn loss_percent(tally: &Tally) -> f64 {
    ratio((tally.counts.due - tally.counts.answered) * 100, tally.counts.due as f64)
}

/// By nearest rank, and zero for no values.
pub(super) fn percentile(values: &[f64], percent: usize) -> f64 {
    let mut sorted = values.to_vec();
    sorted.sort_by(f64::total_cmp);
    (sorted.len() * percent).div_ceil(100).checked_sub(1).map_or(0.0, |rank| sorted[rank])
}

/// To three decimals, and zero for a quotient that has no value.
pub(super) fn ratio(count: u64, whole: f64) -> f64 {
    if whole > 0.0 { (count as f64 / whole * 1e3).round() / 1e3 } else { 0.0 }
}

fn seconds(time: Duration) -> f64 {
    time.as_millis() as f64 / 1e3
}
