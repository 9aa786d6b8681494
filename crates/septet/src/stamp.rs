//! `septet stamp`: the line that tells `sync` which changes a file cannot know of.

use crate::process::log_to_stderr;
use anyhow::{Context, Result};
use septet_client::Cluster;
use std::{
    io::{self, Write},
    path::PathBuf,
};

/// Why neither a stamp nor what has changed since one can be had.
pub(crate) fn no_proof(cluster: &Cluster) -> String {
    crate::silence::explain("no site proves which names have changed", cluster)
}

/// Which cluster to ask.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The cluster's cluster.json
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
}

/// Runs the command.
pub fn run(options: Options) -> Result<()> {
    log_to_stderr();
    let cluster = Cluster::load(&options.cluster)?;
    let changes = septet_client::recent_changes(&cluster).with_context(|| no_proof(&cluster))?;
    writeln!(io::stdout(), "{}", changes.stamp()).context("cannot write the stamp")
}
