//! `septet history`: who changed a name, and when.

use crate::{
    process::{note, say},
    text::date,
    update::UNKNOWN,
};
use anyhow::{Context, Result};
use septet_client::Cluster;
use std::{path::PathBuf, process::ExitCode};

/// Which name, of which cluster.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// A delegation, or a name of the registry's own. Glue counts as its delegation
    name: String,
    /// The cluster's cluster.json
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
}

/// Runs the command.
pub fn run(Options { name, cluster }: Options) -> Result<ExitCode> {
    let cluster = Cluster::load(cluster)?;
    let name = crate::values::name_in(&name, &cluster.origin)?;
    let (history, is_whole) =
        septet_client::operators::history(&cluster, &name).with_context(|| {
            let needed = cluster.threshold();
            format!("fewer than {needed} sites answer: is this address in their export_to?")
        })?;
    for event in &history.events {
        say(format_args!("{}  {} by {}", date(event.time_s.into()), event.what, event.by));
    }
    let since = match history.since_s {
        0 => "the zone was imported".into(),
        since_s => format!("{} (earlier ones may be forgotten)", date(since_s.into())),
    };
    note(format_args!("changes of {name} since {since}: {}", history.events.len()));
    if !is_whole {
        note(
            "warning: saved changes may be missing, since too few sites that are up to date agree: see `septet status`",
        );
        return Ok(UNKNOWN.into());
    }
    Ok(ExitCode::SUCCESS)
}
