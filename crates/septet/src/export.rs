//! `septet export`: the signed zone, checked against its seal.

use crate::process::note;
use anyhow::{Context, Result};
use septet_client::Cluster;
use std::{
    io::{self, BufWriter, Write},
    path::PathBuf,
};

/// Which cluster to ask.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The cluster's cluster.json
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
}

/// Runs the command.
pub fn run(options: Options) -> Result<()> {
    let cluster = Cluster::load(&options.cluster)?;
    let mut out = BufWriter::with_capacity(1 << 20, io::stdout());
    if !septet_client::export(&cluster, &mut out)?.is_fresh {
        note(
            "warning: too few sites vouch that this version is the newest, so it may lack saved updates",
        );
    }
    out.flush().context("cannot write the zone")
}
