//! `septet export`: the signed zone, checked against its seal.

use crate::{
    backup::Registrars,
    process::{log_to_stderr, note},
    progress::Progress,
    scratch::ScratchFiles,
    staging::{Fill, Staging},
};
use anyhow::{Context, Result};
use septet_client::{Cluster, ExportError, Fetched, Wanted};
use septet_warden::files;
use septet_zone::{import::spill::Scratch as _, trie::Download};
use std::{
    fs::File,
    io::{self, BufWriter, IsTerminal, Write},
    os::fd::AsFd,
    path::{Path, PathBuf},
    process::ExitCode,
};

/// The files in the folder of a backup.
const ZONE: &str = "zone";
const OWNERS: &str = "owners";
const REGISTRARS: &str = "registrars";
/// What ends the name of an export that is not proven to be current, and its exit status.
const UNPROVEN: &str = "unproven";
const UNPROVEN_STATUS: u8 = 2;

/// Which cluster to ask, and where to write.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The cluster's cluster.json
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// Write DIR/zone, DIR/owners and DIR/registrars, and print nothing. The last backup in DIR is replaced in one step
    #[arg(long, value_name = "DIR", conflicts_with = "owners")]
    backup: Option<PathBuf>,
    /// Also write who holds each delegation, as `genesis --owners` reads it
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
///
/// Rule: only a whole and current version takes the place of an earlier export.
pub fn run(options: Options) -> Result<ExitCode> {
    log_to_stderr();
    let Options { cluster, backup, owners, zonemd } = options;
    let cluster = Cluster::load(&cluster)?;
    if let Some(folder) = &backup {
        let fit =
            Staging::beside(folder).and_then(|it| it.check_holds_only(&[ZONE, OWNERS, REGISTRARS]));
        fit.with_context(|| cannot_write(folder))?;
    }
    let (is_backup, path, mut progress) = (backup.is_some(), backup.or(owners), Progress::new());
    let show = move |done| progress.show("fetching the zone", Some(done));
    let wanted = Wanted { owners: path.is_some(), at_once: false };
    let before = septet_client::recent_changes(&cluster).map(|it| (it.stamp(), it.claim.height));
    let mut zone = fetch(&cluster, wanted, show)?;
    // A version that nobody vouches for may be older than the stamp, or of another history.
    let height = zone.snapshot.seal().claim.height;
    zone.snapshot.stamp = before.filter(|it| zone.is_fresh && it.1 <= height).map(|it| it.0);

    let named = path.clone();
    let path = if zone.is_fresh { path } else { path.as_deref().map(unproven).transpose()? };
    if !is_backup {
        print_zone(&zone, zonemd).context("cannot write the zone")?;
    }
    if let (Some(path), Some(named)) = (&path, &named) {
        // An unproven export is for the same readers.
        let staging = || Staging::beside(path).map(|it| it.like(named));
        let owners = |file: &File| zone.write_owners(BufWriter::new(file));
        let written = if is_backup {
            staging().and_then(|it| write_backup(&zone, zonemd, it))
        } else if is_stream(path) {
            File::create(path).and_then(|it| owners(&it))
        } else {
            staging().and_then(|it| it.replace_file(&owners))
        };
        written.with_context(|| cannot_write(path))?;
    }
    if !zone.snapshot.seal().claim.is_exact() {
        note(
            "warning: the cluster has stopped between two ticks of its serial, so this zone has \
             changes that other copies with the same serial lack",
        );
    }
    if zone.is_fresh {
        if zone.snapshot.stamp.is_none() {
            note(
                "warning: no site has given a stamp, so `septet sync` changes nothing with this \
                 export unless it gets --undo-later-changes",
            );
        }
        return Ok(ExitCode::SUCCESS);
    }
    let place = path.map_or(String::new(), |it| format!(". See {}", it.display()));
    note(format_args!(
        "warning: too few sites vouch that this version is the newest, so it may lack saved \
         updates{place}"
    ));
    Ok(UNPROVEN_STATUS.into())
}

/// As [`septet_client::fetch`], but a large zone lies in scratch files.
pub(crate) fn fetch(
    cluster: &Cluster,
    wanted: Wanted,
    progress: impl FnMut(f64) + Send + 'static,
) -> Result<Fetched, ExportError> {
    let scratch = ScratchFiles::default();
    let download = Download::with_progress(progress).keeping(Box::new(move |it| scratch.keep(it)));
    septet_client::fetch_into(cluster, wanted, download)
}

/// Puts a folder with all files in the place of the last backup.
pub(crate) fn write_backup(zone: &Fetched, zonemd: bool, staging: Staging) -> io::Result<()> {
    let owners = |file: &File| zone.write_owners(BufWriter::new(file));
    let records = |file: &File| write_zone(zone, zonemd, file);
    let text = Registrars::of(zone).as_ref().map(files::json_text).transpose()?;
    let registrars = text.map(|text| move |mut file: &File| file.write_all(text.as_bytes()));
    if registrars.is_none() {
        note(
            "warning: the site that sent the zone runs an earlier release, so this backup lacks \
             the registrars' keys, roles and limits",
        );
    }
    staging.replace_folder([
        (ZONE, Some(&records)),
        (OWNERS, Some(&owners)),
        (REGISTRARS, registrars.as_ref().map(|it| it as Fill)),
    ])
}

pub(crate) fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

/// Whether it is a pipe or a device, which holds no earlier export.
fn is_stream(path: &Path) -> bool {
    path.metadata().is_ok_and(|it| !it.is_file() && !it.is_dir())
}

fn unproven(path: &Path) -> io::Result<PathBuf> {
    Ok(match path.file_name() {
        _ if is_stream(path) => path.into(),
        Some(_) => path.with_added_extension(UNPROVEN),
        None => path.canonicalize()?.with_added_extension(UNPROVEN),
    })
}

/// A file behind standard output is flushed, since some disks report only then that they are full.
fn print_zone(zone: &Fetched, zonemd: bool) -> io::Result<()> {
    let out = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    write_zone(zone, zonemd, &out)?;
    if out.metadata()?.is_file() { out.sync_all() } else { Ok(()) }
}

fn write_zone(zone: &Fetched, zonemd: bool, file: &File) -> io::Result<()> {
    let out = BufWriter::with_capacity(1 << 20, file);
    let mut progress = (!file.is_terminal()).then(Progress::new);
    let show =
        move |done| progress.iter_mut().for_each(|it| it.show("writing the zone", Some(done)));
    match zonemd {
        true => septet_zone::export_with_zonemd(&zone.snapshot, out, show),
        false => septet_zone::export_with_progress(&zone.snapshot, out, show),
    }
}
