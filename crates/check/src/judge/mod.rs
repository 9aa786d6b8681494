//! Holds a history against the promises. `docs/promises.md` gives the argument for each check.
//!
//! Safety is judged at every moment, however many sites are down. The list of faults only says
//! when the promises of time apply, which dates a seal may have, and where evidence is required.

mod answers;
mod chain;
mod disasters;
mod fates;
mod hot_names;
mod report;
mod serials;
mod timing;
mod windows;

use anyhow::Result;
use clap::Args;

use crate::faults::Fault;
use crate::history::{History, Micros};
pub use report::{Check, Report};

/// The time of what never happened.
const NEVER: Micros = Micros::MAX;
/// These two are what SECURITY.md gives for the default delay between sites.
const DEFAULT_LEASE_MS: u32 = 160;
const DEFAULT_QUERY_WAIT_MS: u32 = 500;

/// What the judge must know of the cluster.
#[derive(Args)]
pub struct Terms {
    /// The sites that were hostile
    #[arg(long, value_name = "ID,..", value_delimiter = ',')]
    pub hostile: Vec<u8>,
    /// The cluster's longest lease
    #[arg(long, default_value_t = DEFAULT_LEASE_MS)]
    pub lease_ms: u32,
    /// The longest that the cluster lets a query wait
    #[arg(long, default_value_t = DEFAULT_QUERY_WAIT_MS)]
    pub query_wait_ms: u32,
}

impl Default for Terms {
    fn default() -> Self {
        Self {
            hostile: Vec::new(),
            lease_ms: DEFAULT_LEASE_MS,
            query_wait_ms: DEFAULT_QUERY_WAIT_MS,
        }
    }
}

/// Runs every check.
pub fn judge(history: &History, faults: &[Fault], terms: &Terms) -> Result<Report> {
    let mut report = Report::default();
    let answers = answers::validate(history, terms, &mut report)?;
    let fates = fates::establish(history, &answers, terms, &mut report);
    fates::check_receipts(history, &fates, &answers, &mut report);
    hot_names::check(&fates, &answers, &mut report);
    let windows = windows::Windows::new(history, faults, terms);
    serials::check(history, &fates, &answers, &windows, &mut report);
    disasters::check(history, &fates, &answers, &windows, &mut report);
    timing::check(history, &fates, &answers, &windows, &mut report);
    windows.require_evidence(&fates, &answers, &mut report);
    report.require_evidence();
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
