//! Holds a history against the promises. `journal/the-check-in-full.md` gives the argument for each check.
//!
//! Safety is judged at every moment, however many sites are down. The list of faults says when the
//! promises of time apply, which dates a seal may have, when a denial may carry an older SOA, which
//! sites a rescue has left over, and where evidence is required.

mod answers;
mod chain;
mod disasters;
mod fates;
mod hot_names;
mod report;
mod rising;
mod scenes;
mod serials;
mod staged;
mod timing;
mod windows;

use anyhow::Result;
use clap::Args;

use crate::faults::Fault;
use crate::history::{History, Micros, Question, SECOND};
pub use report::{Check, Report};

/// The time of what never happened.
const NEVER: Micros = Micros::MAX;
const DEFAULT_DELAY_MS: u32 = 25;
/// These two are what SECURITY.md gives for that delay between sites.
const DEFAULT_LEASE_MS: u32 = 160;
const DEFAULT_QUERY_WAIT_MS: u32 = 500;
const DEFAULT_NEWS_MS: u32 = 2000;

/// What the judge must know of the cluster.
#[derive(Args)]
pub struct Terms {
    /// The sites that were hostile
    #[arg(long, value_name = "ID,..", value_delimiter = ',')]
    pub hostile: Vec<u8>,
    #[command(flatten)]
    #[expect(missing_docs, reason = "clap would show it as the command's description")]
    pub settings: Settings,
    /// How long a site that a rescue has left over may take to learn that an answer is stale
    #[arg(long, default_value_t = DEFAULT_NEWS_MS)]
    pub news_ms: u32,
    /// The longest one-way delay in the cluster's table
    #[arg(long, default_value_t = DEFAULT_DELAY_MS)]
    pub delay_ms: u32,
    /// The history is of `run --scene`, whose only promise of time is that some site answers
    #[arg(long)]
    pub scene: bool,
}

/// What follows from the cluster's settings.
#[derive(Args, Clone, Copy)]
pub struct Settings {
    /// The cluster's longest lease
    #[arg(long, default_value_t = DEFAULT_LEASE_MS)]
    pub lease_ms: u32,
    /// The longest that the cluster lets a query wait
    #[arg(long, default_value_t = DEFAULT_QUERY_WAIT_MS)]
    pub query_wait_ms: u32,
    /// The cluster's --serial-period. `run` founds it with that [default: off, and for `run` the cluster's own default]
    #[arg(long)]
    pub serial_period_ms: Option<u32>,
}

impl Default for Terms {
    fn default() -> Self {
        Self {
            hostile: Vec::new(),
            settings: Settings {
                lease_ms: DEFAULT_LEASE_MS,
                query_wait_ms: DEFAULT_QUERY_WAIT_MS,
                serial_period_ms: None,
            },
            news_ms: DEFAULT_NEWS_MS,
            delay_ms: DEFAULT_DELAY_MS,
            scene: false,
        }
    }
}

impl Terms {
    /// Promise D9: from so long after sites have fallen silent, the others serve.
    fn finding_absent_us(&self) -> Micros {
        (3 * SECOND).max(12_000 * Micros::from(self.delay_ms) + 2 * SECOND)
    }
}

/// Runs every check.
pub fn judge(history: &History, faults: &[Fault], terms: &Terms) -> Result<Report> {
    let mut report = Report::default();
    let windows = windows::Windows::new(history, faults, terms);
    let mut answers = answers::validate(history, &windows, &mut report)?;
    let fates = fates::establish(history, &answers, terms, &mut report);
    rising::check(history, &fates, &answers, &windows, &mut report);
    // Without EDNS a reply has no signature and no mark, so only its serial can be judged.
    answers.retain(|answer| answer.round.question != Question::Plain);
    fates::check_receipts(history, &fates, &answers, &mut report);
    hot_names::check(&fates, &answers, &mut report);
    serials::check(history, &fates, &answers, &windows, &mut report);
    staged::check(&answers, &windows, &mut report);
    if terms.scene {
        scenes::check(history, &fates, &answers, &windows, &mut report);
    } else {
        disasters::check(history, &fates, &answers, &windows, &mut report);
        timing::check(history, &fates, &answers, &windows, &mut report);
        windows.require_evidence(&fates, &answers, &mut report);
    }
    report.require_evidence(!terms.scene);
    Ok(report)
}

/// The greatest value known before a given time.
struct Highest<T>(Vec<(Micros, T)>);

impl<T: Copy + Ord> Highest<T> {
    fn of(events: impl Iterator<Item = (Micros, T)>) -> Self {
        let mut events: Vec<_> = events.collect();
        events.sort_unstable();
        events.dedup_by(|later, kept| later.1 <= kept.1);
        Self(events)
    }

    /// With the time at which it became known.
    fn before(&self, time: Micros) -> Option<(Micros, T)> {
        self.0[..self.0.partition_point(|(known, _)| *known < time)].last().copied()
    }
}

fn seconds(time: Micros) -> String {
    if time == NEVER { "never".into() } else { format!("{:.4} s", time as f64 / 1e6) }
}
