//! `septet history`: who changed a name, and when.

use crate::{
    older_sites,
    process::{note, say},
    show::warn_of_later_changes,
    stamp::no_proof,
    text::date,
    update::UNKNOWN,
};
use anyhow::{Context, Result};
use septet_client::Cluster;
use septet_ledger::{Level, history::CHANGES};
use std::{path::PathBuf, process::ExitCode};

/// Which name, of which cluster.
#[derive(Debug, clap::Args)]
#[command(after_help = "\
Exit status:
  0  these are the name's last changes
  1  it failed
  2  some changes may be missing, and a warning says which")]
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
    let (proven, is_current) =
        septet_client::current_changes(&cluster).with_context(|| no_proof(&cluster))?;
    if proven.registrars.is_empty() {
        older_sites::refuse(&cluster, Level::V9)?;
    }
    let history = proven.history(&cluster.origin, &name, &septet_client::archive(&cluster));
    for event in &history.events {
        say(format_args!("{}  {} by {}", date(event.time_s.into()), event.what, event.by));
    }
    let since = match history.since_s {
        0 => "the zone was imported".into(),
        since_s if history.events.len() == CHANGES => {
            format!("{} (`septet log` has earlier ones)", date(since_s.into()))
        }
        since_s => format!("{} (earlier ones may be forgotten)", date(since_s.into())),
    };
    note(format_args!("changes of {name} since {since}: {}", history.events.len()));
    if let Some(until_s) = history.lacks_until_s {
        let until = date(until_s.into());
        note(format_args!("warning: no site gives some of the changes until {until}"));
    }
    if !is_current {
        warn_of_later_changes(&proven.claim);
    }
    let is_whole = is_current && history.lacks_until_s.is_none();
    Ok(if is_whole { ExitCode::SUCCESS } else { UNKNOWN.into() })
}
