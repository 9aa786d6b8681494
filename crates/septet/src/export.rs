//! `septet export`: the signed zone, checked against its seal.

use crate::{
    process::{log_to_stderr, note},
    progress::Progress,
};
use anyhow::{Context, Result};
use septet_client::{Cluster, Wanted};
use std::{
    fs::File,
    io::{self, BufWriter, IsTerminal},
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
    // Lets others check a published copy, and `diff` compare two. It is off because it takes about
    // twice as long, and a check of all signatures faults the unsigned record. See journal/zonemd.md.
    /// Sort the records in canonical order, and add their digest as a ZONEMD record (RFC 8976).
    /// That record is not signed: check it with `ldns-verify-zone -ZZZ`
    #[arg(long)]
    zonemd: bool,
}

/// Runs the command.
pub fn run(options: Options) -> Result<()> {
    log_to_stderr();
    let cluster = Cluster::load(&options.cluster)?;
    let mut progress = Progress::new();
    let show = move |done| progress.show("fetching the zone", Some(done));
    let exported = septet_client::fetch(
        &cluster,
        Wanted { owners: options.owners.is_some(), at_once: false },
        show,
    )?;

    let out = BufWriter::with_capacity(1 << 20, io::stdout());
    let mut progress = (!io::stdout().is_terminal()).then(Progress::new);
    let show =
        move |done| progress.iter_mut().for_each(|it| it.show("writing the zone", Some(done)));
    let written = match options.zonemd {
        true => septet_zone::export_with_zonemd(&exported.snapshot, out, show),
        false => septet_zone::export_with_progress(&exported.snapshot, out, show),
    };
    written.context("cannot write the zone")?;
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
    options.owners.map_or(Ok(()), |path| {
        let written = File::create(&path).and_then(|it| exported.write_owners(BufWriter::new(it)));
        written.with_context(|| format!("cannot write {}", path.display()))
    })
}
