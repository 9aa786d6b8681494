//! The report's files: one page that holds everything, and its parts for use elsewhere.

use super::{plot::Plot, summary::Row, watch::Watch};
use crate::bench::{
    Run, SECOND_NS,
    report::{percentile, quantile_ms, saved_ms},
    tally::Tally,
};
use std::{fs, io, path::Path};

/// A longer run is plotted in steps of several seconds.
const MAX_POINTS: usize = 400;
/// Where an unsaved update is drawn.
const PATIENCE_MS: f64 = 1e4;

pub fn write(
    dir: &Path,
    setting: &[String],
    table: &[Row],
    run: &Run,
    watch: &Watch,
) -> io::Result<()> {
    let mut page = "<!doctype html><meta charset='utf-8'><title>The Larkspur run</title>\n\
        <style>body{font-family:sans-serif;max-width:900px;margin:2em auto}\
        td{padding:.2em 1em .2em 0;border-bottom:1px solid #ddd}svg{margin-top:2em}</style>\n\
        <h1>The Larkspur run</h1>\n"
        .to_owned();
    page.extend(setting.iter().map(|paragraph| format!("<p>{paragraph}</p>\n")));
    page += "<p>Every time counts from when the request was due.</p>\n<table>\n";
    page.extend(table.iter().map(|row| format!("<tr><td>{}\n", row.join("<td>"))));
    page += "</table>\n";
    for (name, plot) in plots(run, watch) {
        let svg = plot.svg((run.span_ns / SECOND_NS) as f64, watch);
        fs::write(dir.join(name).with_extension("svg"), &svg)?;
        page += &svg;
    }
    fs::write(dir.join("table.md"), format!("{}\n\n{}", setting.join(" "), markdown(table)))?;
    fs::write(dir.join("report.html"), page)
}

pub fn markdown(table: &[Row]) -> String {
    let rows = table.iter().map(|row| format!("| {} |\n", row.join(" | ")));
    "| | Measured | Target |\n|---|---|---|\n".to_owned() + &rows.collect::<String>()
}

/// What happened in some seconds.
struct Step {
    queries: Tally,
    /// Of the updates that were due.
    saved_ms: Vec<f64>,
    /// Updates that were saved, whenever they were due.
    saved: f64,
    seconds: f64,
}

fn steps(run: &Run, step_s: usize) -> Vec<Step> {
    let step = |part: &[Tally]| Step {
        queries: Tally::sum(part),
        saved_ms: Vec::new(),
        saved: 0.0,
        seconds: part.len() as f64,
    };
    let mut steps: Vec<_> = run.timeline().chunks(step_s).map(step).collect();
    let place = |time_ns| (time_ns / SECOND_NS) as usize / step_s;
    for change in run.model.changes() {
        steps[place(change.due_ns)].saved_ms.push(saved_ms(change).min(PATIENCE_MS));
        if let Some(step) = change.saved_ns().and_then(|ns| steps.get_mut(place(ns))) {
            step.saved += 1.0;
        }
    }
    steps
}

fn plots(run: &Run, watch: &Watch) -> [(&'static str, Plot); 5] {
    let step_s = ((run.span_ns / SECOND_NS) as usize).div_ceil(MAX_POINTS);
    let steps = steps(run, step_s);
    let line = |name: &str, value: &dyn Fn(&Step) -> f64| {
        let point =
            |(i, step): (usize, &Step)| ((i * step_s) as f64 + step.seconds / 2.0, value(step));
        (name.to_owned(), steps.iter().enumerate().map(point).collect())
    };
    let saving = [("median", 50), ("p99", 99), ("maximum", 100)]
        .map(|(name, percent)| line(name, &|step| percentile(&step.saved_ms, percent)));
    let asking = vec![
        line("median", &|step| quantile_ms(&step.queries.still_ns, 0.5)),
        line("p99", &|step| quantile_ms(&step.queries.still_ns, 0.99)),
        line("p99 at a fence", &|step| quantile_ms(&step.queries.fenced_ns, 0.99)),
        line("p99 of the load's own lag", &|step| quantile_ms(&step.queries.lag_ns, 0.99)),
    ];
    let rate = |name, count: fn(&Tally) -> u64| {
        line(name, &|step| count(&step.queries) as f64 / step.seconds)
    };
    let answers = vec![
        rate("answered by honest replicas", |tally| tally.counts.answered),
        rate("by hostile ones", |tally| tally.counts.hostile),
        rate("marked", |tally| tally.counts.marked),
        rate("lost", |tally| tally.counts.due - tally.counts.answered),
    ];
    let updates = vec![
        line("saved", &|step| step.saved / step.seconds),
        line("sent", &|step| step.saved_ms.len() as f64 / step.seconds),
    ];
    let memory = (1..).zip(&watch.memory_bytes).map(|(site, bytes): (u8, _)| {
        let gb = bytes.iter().map(|bytes| bytes.unwrap_or(0) as f64 / 1e9);
        (format!("site {site}"), (0..).map(f64::from).zip(gb).collect())
    });
    let plot = |title, logarithmic, lines| Plot { title, logarithmic, lines };
    [
        ("update-time", plot("Time to save an update, ms", true, saving.into())),
        ("query-time", plot("Time to answer at honest replicas, ms", true, asking)),
        ("updates", plot("Updates a second", false, updates)),
        ("queries", plot("Queries a second", false, answers)),
        ("memory", plot("Resident memory of each serving replica, GB", false, memory.collect())),
    ]
}
