//! The figures of a run, each beside its target.

use super::watch::Watch;
use crate::bench::{
    Options, Report, Run, SECOND_NS, UNSAVED_MS,
    report::{loss_percent, percentile, quantile_ms, saved_ms},
    tally::Tally,
};
use std::collections::BTreeMap;

/// What was measured, its value, and its target with the verdict.
pub type Row = [String; 3];

/// Memory is flat if the last quarter's peak is at most this much above the second quarter's.
const FLAT_PERCENT: f64 = 10.0;

pub fn load(options: &Options) -> String {
    let Options { size, sites, qps, resolvers, registrars, updates, seconds, delay_ms, .. } =
        options;
    format!(
        "{size} delegations at {sites} sites, {delay_ms} ms apart, for {seconds} s. Each site gets \
         {qps} queries a second, from {resolvers} resolvers in all. {registrars} registrars send \
         {updates} updates a second. Each replica is replaced every {}. Hostile: {}.{}",
        options.refresh.as_deref().unwrap_or_default(),
        options.plan(),
        if options.favour_queries { " Query threads and resolvers have priority." } else { "" },
    )
}

pub fn table(report: &Report, run: &Run, watch: &Watch) -> Vec<Row> {
    let (apart, timeline) = (watch.beyond_promises(), run.timeline());
    let is_apart = |second: u64| apart.contains(&(second as u32));
    let tally = |wanted| {
        let seconds = (0..).zip(&timeline).filter(|(second, _)| is_apart(*second) == wanted);
        Tally::sum(seconds.map(|(_, tally)| tally))
    };
    let (mut by_registrar, mut apart_ms) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for change in run.model.changes() {
        let ended_s = change.saved_ns().unwrap_or(change.due_ns) / SECOND_NS;
        match (change.due_ns / SECOND_NS..=ended_s).any(is_apart) {
            true => &mut apart_ms,
            false => by_registrar.entry(run.model.zone().owner(change.index)).or_default(),
        }
        .push(saved_ms(change));
    }

    let mut rows = updates(&by_registrar, report.options.delay_ms);
    rows.extend(queries(&tally(false), report));
    rows.extend(sites(watch, report));
    if !apart.is_empty() {
        let title = format!("Seconds {} to {}, with three faults", apart.start, apart.end);
        let (slowest, lost) = (time(percentile(&apart_ms, 100)), loss_percent(&tally(true)));
        let value = format!("slowest update {slowest}; {lost}% of queries lost");
        rows.push([title, value, "left out of the times and losses above".into()]);
    }
    rows
}

fn updates(by_registrar: &BTreeMap<u32, Vec<f64>>, delay_ms: u32) -> Vec<Row> {
    let all: Vec<_> = by_registrar.values().flatten().copied().collect();
    let each = by_registrar.iter().map(|(number, own)| (percentile(own, 99), number, own.len()));
    let (worst_ms, worst, count) = each.max_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or((0.0, &0, 0));
    let (p99, max) = (percentile(&all, 99), percentile(&all, 100));
    let saved = all.iter().filter(|&&ms| ms < UNSAVED_MS).count();
    let limit_ms = if delay_ms == 0 { 100.0 } else { f64::from(16 * delay_ms).max(100.0) };
    vec![
        judged("Time to save, p99", time(p99), &format!("under {limit_ms} ms"), p99 < limit_ms),
        judged("Time to save, maximum", time(max), "at most 2 s", max <= 2e3),
        plain(
            "The worst registrar's p99",
            format!("{} (r{worst}, {count} updates)", time(worst_ms)),
        ),
        plain("Time to save, median", time(percentile(&all, 50))),
        judged("Updates saved", format!("{saved} of {}", all.len()), "all", saved == all.len()),
    ]
}

fn queries(tally: &Tally, report: &Report) -> Vec<Row> {
    let Report { wrong_answers, stale_answers, checked_answers, .. } = report;
    let (counts, loss) = (tally.counts, loss_percent(tally));
    let (p99, fenced) = (quantile_ms(&tally.still_ns, 0.99), tally.fenced_ns.len());
    let answers =
        format!("{} for code and name, {checked_answers} of them in full", counts.answered);
    vec![
        judged("Wrong answers", wrong_answers.to_string(), "none", *wrong_answers == 0),
        judged("Stale answers", stale_answers.to_string(), "none", *stale_answers == 0),
        plain("Marked answers", counts.marked.to_string()),
        plain("Answers checked", answers),
        judged("Queries lost at honest replicas", format!("{loss}%"), "under 0.1%", loss < 0.1),
        judged("Query time, p99", time(p99), "under 2 ms", p99 < 2.0),
        plain("Query time, median", time(quantile_ms(&tally.still_ns, 0.5))),
        plain(
            "Queries that may wait at a fence, p99",
            format!("{} ({fenced} queries)", time(quantile_ms(&tally.fenced_ns, 0.99))),
        ),
        plain(
            "The load's own lag, p99 (part of the above)",
            time(quantile_ms(&tally.lag_ns, 0.99)),
        ),
        plain("Answers per CPU-second, all work counted", report.answers_per_cpu_s.to_string()),
    ]
}

fn sites(watch: &Watch, report: &Report) -> Vec<Row> {
    let honest = (1..).zip(&watch.memory_bytes).filter(|(site, _)| !watch.gang.contains(site));
    let peak_gb = |quarter: usize| {
        let parts =
            honest.clone().flat_map(|(_, all)| all.chunks(all.len().div_ceil(4)).nth(quarter));
        parts.flatten().flatten().max().map_or(0.0, |&bytes| bytes as f64 / 1e9)
    };
    let (early, late) = (peak_gb(1), peak_gb(3));
    let peak = report.peak_rss_mb * f64::from(1 << 20) / 1e9;
    let replaced = (1..=report.options.sites).map(|site| {
        watch.recoveries.iter().filter(|r| r.site == site && r.took_over).count().to_string()
    });
    let kill = watch.kill.as_ref().map_or("none".into(), |kill| {
        let kind = if watch.gang.contains(&kill.site) { "hostile" } else { "honest" };
        let back = kill.away.map_or("never".into(), |away| format!("after {away:.1?}"));
        format!("{kind} site {} at {} s; answered unmarked again {back}", kill.site, kill.at_s)
    });
    vec![
        judged(
            "An honest replica's peak memory",
            format!("{peak:.2} GB"),
            "at most 2.1 GB",
            peak <= 2.1,
        ),
        judged(
            "Its most in the second and last quarter",
            format!("{early:.2} GB, {late:.2} GB"),
            &format!("flat within {FLAT_PERCENT}%"),
            late <= early * (1.0 + FLAT_PERCENT / 100.0),
        ),
        plain("Replacements finished, by site", replaced.collect::<Vec<_>>().join(", ")),
        plain("The kill", kill),
        plain("Sites caught lying", format!("{:?}", report.named_liars)),
        plain("From nothing to a signed zone", format!("{:.0} s", report.setup_s)),
    ]
}

fn time(ms: f64) -> String {
    match ms {
        UNSAVED_MS => "unsaved".into(),
        ..10.0 => format!("{ms:.2} ms"),
        _ => format!("{ms:.0} ms"),
    }
}

fn plain(title: &str, value: String) -> Row {
    [title.into(), value, String::new()]
}

fn judged(title: &str, value: String, target: &str, met: bool) -> Row {
    [title.into(), value, format!("{target}: {}", if met { "met" } else { "MISSED" })]
}
