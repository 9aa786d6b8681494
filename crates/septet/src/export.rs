//! `septet export`: the signed zone, checked against its seal.

use crate::{
    process::{log_to_stderr, note},
    progress::Progress,
};
use anyhow::{Context, Result};
use septet_client::{Cluster, Wanted};
use std::{
    fs,
    io::{self, BufWriter, Write},
    path::PathBuf,
};

/// Which cluster to ask.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The cluster's cluster.json
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// Also write who holds each delegation, as `genesis --owners` reads it. A backup needs both
    #[arg(long, value_name = "FILE")]
    owners: Option<PathBuf>,
}

/// Runs the command.
pub fn run(options: Options) -> Result<()> {
    log_to_stderr();
    let cluster = Cluster::load(&options.cluster)?;
    let mut out = BufWriter::with_capacity(1 << 20, io::stdout());
    let mut owners = options.owners.as_ref().map(|_| Vec::new());
    let mut progress = Progress::new();
    let show = move |done| progress.show("fetching the zone", Some(done));
    let exported = septet_client::fetch(&cluster, Wanted { owners: owners.is_some() }, show)?;
    septet_zone::export(&exported.snapshot, &mut out).context("cannot write the zone")?;
    owners.iter_mut().try_for_each(|out| exported.write_owners(out))?;
    if !exported.snapshot.seal().claim.is_exact() {
        note(
            "warning: the cluster has stopped between two ticks of its serial, so this zone has \
             changes that other copies with the same serial lack",
        );
    }
    if !exported.is_fresh {
        note(
            "warning: too few sites vouch that this version is the newest, so it may lack saved updates",
        );
    }
    // Only now, so that an export that fails leaves the file of the last backup alone.
    if let Some((path, owners)) = options.owners.zip(owners) {
        fs::write(&path, owners).with_context(|| format!("cannot write {}", path.display()))?;
    }
    out.flush().context("cannot write the zone")
}
