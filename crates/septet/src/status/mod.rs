//! `septet status`: the whole cluster on one screen, and an exit status for a monitor.

mod brake;
mod clocks;
mod dates;
mod disks;
pub mod distances;
mod keys;
mod mirrors;
pub mod outage;
pub mod releases;
mod screen;
pub mod summary;
mod survey;

use crate::{
    process::{note, say},
    text::list,
};
use anyhow::{Result, ensure};
use septet_client::{Cluster, Rollback};
use septet_ledger::{SealedPauses, Site};
use std::{path::PathBuf, process::ExitCode};
use summary::{Health, Summary};
use survey::Survey;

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
    #[command(flatten)]
    rollback: crate::rollback::Options,
}

/// Runs the command.
pub fn run(options: Options) -> Result<ExitCode> {
    let mut cluster = match Cluster::load(&options.cluster) {
        Ok(cluster) => cluster,
        Err(error) => {
            note(format_args!("error: {error}"));
            return Ok(UNKNOWN.into());
        }
    };
    // A guard may add to this memory. What it adds after the sites were asked, they can rightly lack.
    let (earlier, opened) = options.rollback.open(&cluster);
    let (Survey { asked_s, reports, seals, without_dns, .. }, moved) =
        Survey::following_moves(&mut cluster);
    let (rollback, mut remarks) =
        check_for_rollback(&options.rollback, &cluster, (earlier.stored_height(), opened), seals);
    if !moved.is_empty() {
        let advice = format!(
            "{} is out of date, since sites {} have moved to the addresses above: write it anew with \
             `septet cluster-file`, and send it to registrars and guards.",
            options.cluster.display(),
            list(&moved)
        );
        remarks.push((Health::Warning, advice));
    }
    let mut summary = Summary::new(&cluster, &reports, &without_dns, asked_s, rollback, remarks);
    if summary.braked_keys > 0 {
        summary.advice.extend(brake::details(&septet_client::operators::braked(&cluster)));
    }
    if summary.mass_changing_keys > 0 {
        let keys = septet_client::operators::mass_changers(&cluster);
        summary.advice.extend(brake::mass_change_details(&keys));
    }
    if !options.json {
        say(&summary);
        return Ok((summary.health as u8).into());
    }
    say(serde_json::to_string_pretty(&summary)?);
    ensure!(reports.iter().any(Option::is_some), "no replica answers: is the cluster running?");
    Ok(ExitCode::SUCCESS)
}

/// Compares the sites' seals with the one that an earlier run remembered, and remembers the newest.
/// Also gives what there is to say about that memory itself.
fn check_for_rollback(
    options: &crate::rollback::Options,
    cluster: &Cluster,
    (asked_at_height, first_opened): (u64, Result<()>),
    seals: Vec<(Site, SealedPauses)>,
) -> (Option<Rollback>, Vec<(Health, String)>) {
    let (detector, opened) = options.open(cluster);
    for (site, sealed) in seals {
        detector.observe_reply(site, &sealed, Some(asked_at_height), true);
    }
    let mut remarks = Vec::from_iter(options.accept(&detector).map(|text| (Health::Ok, text)));
    // A monitor's user often has no home to write to, and that is no fault of the cluster.
    let saved = detector.save();
    let health = if saved.is_ok() || options.is_chosen() { Health::Warning } else { Health::Ok };
    if let Err(error) = saved.map_err(Into::into).and(first_opened).and(opened) {
        let advice = "Check that file, or choose another folder with --state-dir.";
        remarks.insert(0, (health, format!("A rollback could be missed: {error}. {advice}")));
    }
    (detector.rollback(), remarks)
}
