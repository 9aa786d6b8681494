//! `septet status`: the whole cluster on one screen, and an exit status for a monitor.

mod screen;
pub mod summary;

use crate::process::{note, now_s, say};
use anyhow::{Result, ensure};
use septet_client::Cluster;
use std::{path::PathBuf, process::ExitCode};
use summary::Summary;

/// What monitoring plugins exit with when they could not check.
const UNKNOWN: u8 = 3;

/// Which cluster to ask.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The cluster's cluster.json
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// Print JSON. The verdict is then in `health`, and the exit status is 0 if any replica answers
    #[arg(long)]
    json: bool,
}

/// Runs the command.
pub fn run(options: Options) -> Result<ExitCode> {
    let cluster = match Cluster::load(&options.cluster) {
        Ok(cluster) => cluster,
        Err(error) => {
            note(format_args!("error: {error}"));
            return Ok(UNKNOWN.into());
        }
    };
    let reports = septet_client::status(&cluster);
    let summary = Summary::new(&cluster, &reports, now_s());
    if !options.json {
        say(&summary);
        return Ok((summary.health as u8).into());
    }
    say(serde_json::to_string_pretty(&summary)?);
    ensure!(reports.iter().any(Option::is_some), "no replica answers: is the cluster running?");
    Ok(ExitCode::SUCCESS)
}
