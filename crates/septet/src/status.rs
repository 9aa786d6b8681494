//! `septet status`: what each replica says of itself.

use crate::process::say;
use anyhow::{Result, ensure};
use septet_client::{Cluster, ReplicaEntry};
use septet_ledger::{Phase, Site, Status};
use serde::Serialize;
use std::{collections::BTreeMap, fmt::Display, net::SocketAddr, path::PathBuf};

/// Which cluster to ask.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The cluster's cluster.json
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// Print JSON, not a table
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Summary {
    origin: String,
    serial: Option<u32>,
    key_period: Option<u64>,
    replicas: Vec<Row>,
}

#[derive(Serialize)]
struct Row {
    id: Site,
    address: SocketAddr,
    state: &'static str,
    serial: Option<u32>,
    incarnation: Option<u64>,
    height: Option<u64>,
    key_period: Option<u64>,
    progress: Option<f64>,
    earliest_expiry_s: Option<u64>,
    lies: BTreeMap<Site, u64>,
}

/// Runs the command. It fails only if no replica answers.
pub fn run(options: Options) -> Result<()> {
    let cluster = Cluster::load(&options.cluster)?;
    let reports = septet_client::status(&cluster);
    let summary = Summary::new(&cluster, &reports);
    say(if options.json { serde_json::to_string_pretty(&summary)? } else { summary.table() });
    ensure!(reports.iter().any(Option::is_some), "no replica answers: is the cluster running?");
    Ok(())
}

impl Summary {
    fn new(cluster: &Cluster, reports: &[Option<Status>]) -> Self {
        let rows = cluster.replicas.iter().zip(reports);
        let reports = || reports.iter().flatten();
        // Serials wrap around, so they are ranked by height.
        let versions = reports().filter_map(|report| Some((report.height, report.serial?)));
        Self {
            origin: cluster.origin.fmt_with_dot().to_string(),
            serial: reached(versions, cluster.threshold()).map(|(_, serial)| serial),
            key_period: reached(reports().map(|report| report.key_period), cluster.threshold()),
            replicas: rows.map(|(replica, report)| Row::new(replica, report.as_ref())).collect(),
        }
    }

    fn table(&self) -> String {
        let serving = self.replicas.iter().filter(|row| row.state == SERVING).count();
        let headline = format!(
            "{}  serial {}, key period {}, {serving} of {} sites serving",
            self.origin,
            or_dash(self.serial),
            or_dash(self.key_period),
            self.replicas.len()
        );
        let heading = ["site", "address", "state", "serial", "height", "incarnation"];
        let mut rows = vec![heading.map(String::from)];
        rows.extend(self.replicas.iter().map(Row::cells));
        let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
        let mut lines = vec![headline, String::new()];
        for row in &rows {
            let cells = row.iter().enumerate().map(|(i, cell)| format!("{cell:0$}  ", width(i)));
            lines.push(cells.collect::<String>().trim_end().into());
        }
        for Row { id, lies, .. } in &self.replicas {
            let accuse = |(liar, count)| format!("site {id} says that site {liar} lied: {count}");
            lines.extend(lies.iter().map(accuse));
        }
        lines.join("\n")
    }
}

/// The highest value that `threshold` sites have reached, which liars alone cannot raise.
/// If fewer answer, the lowest.
fn reached<T: Ord>(values: impl Iterator<Item = T>, threshold: usize) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    values.sort();
    values.into_iter().rev().take(threshold).min()
}

const SERVING: &str = "serving";

impl Row {
    fn new(replica: &ReplicaEntry, report: Option<&Status>) -> Self {
        let state = match report.map(|report| report.state) {
            None => "down",
            Some(Phase::Starting) => "starting",
            Some(Phase::MakingKey) => "making-key",
            Some(Phase::Signing) => "signing",
            Some(Phase::CatchingUp) => "catching-up",
            Some(Phase::Serving) => SERVING,
            Some(Phase::CutOff) => "cut off",
        };
        Self {
            id: replica.id,
            address: replica.dns_address(),
            state,
            serial: report.and_then(|report| report.serial),
            incarnation: report.map(|report| report.incarnation),
            height: report.map(|report| report.height),
            key_period: report.map(|report| report.key_period),
            progress: report.and_then(|report| report.progress),
            earliest_expiry_s: report.and_then(|report| report.earliest_expiry_s),
            lies: report.map(|report| report.lies.clone()).unwrap_or_default(),
        }
    }

    fn cells(&self) -> [String; 6] {
        let percent = self.progress.map(|done| format!(" {:.0}%", 100.0 * done.clamp(0.0, 1.0)));
        [
            self.id.to_string(),
            self.address.to_string(),
            format!("{}{}", self.state, percent.unwrap_or_default()),
            or_dash(self.serial),
            or_dash(self.height),
            or_dash(self.incarnation),
        ]
    }
}

fn or_dash(value: Option<impl Display>) -> String {
    value.map_or_else(|| "-".into(), |value| value.to_string())
}
