//! `septet show`: a name's records, owner, holds and lock, as a seal proves them.

use crate::{
    older_sites,
    process::{note, say},
    text::{date, record_text},
    update::UNKNOWN,
};
use anyhow::Result;
use domain::base::iana::Rtype;
use septet_client::{Cluster, NameReader};
use septet_ledger::{
    Level,
    names_proof::{Found, Proven},
};
use septet_zone::{Claim, marks::Holder};
use serde_json::json;
use std::{path::PathBuf, process::ExitCode};

pub(crate) const NO_PROOF_OF_NAMES: &str = "no site proves what the names have";

/// Which name, of which cluster.
#[derive(Debug, clap::Args)]
#[command(after_help = "\
Exit status:
  0  this is the name's present state, also if it is free
  1  it failed
  2  this may lack the latest changes, and a warning says so")]
pub struct Options {
    /// A name in the zone. One inside a delegation stands for that delegation
    name: String,
    /// The cluster's cluster.json
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

/// Runs the command.
pub fn run(Options { name, cluster, json }: Options) -> Result<ExitCode> {
    let cluster = Cluster::load(cluster)?;
    let name = crate::values::name_in(&name, &cluster.origin)?;
    let proven = NameReader::new(&cluster).current(&name);
    let (Proven { claim, registrars, names }, is_current) =
        older_sites::heard(proven, &cluster, Level::V10, NO_PROOF_OF_NAMES)?;
    let found @ Found { name, owner, marks, records } = &names[0];
    let (name, owner) = (name.fmt_with_dot().to_string(), owner.map(|it| registrars.name_of(it)));
    let holds = Vec::from_iter(marks.holds.iter().map(Holder::as_str));
    let (state, time) = (state(found), date(claim.time_ms / 1000));
    if json {
        say(json!({
            "name": name,
            "state": state,
            "owner": owner,
            "holds": holds,
            "locked": marks.is_locked,
            "reserved": marks.is_reserved,
            "records": Vec::from_iter(records.iter().map(record_text)),
            "serial": claim.serial,
            "height": claim.height,
            "current": is_current,
        }));
    } else {
        let yes_or_no = |it| if it { "yes" } else { "no" };
        let holds = if holds.is_empty() { "none".into() } else { holds.join(", ") };
        say(format_args!(
            "name      {name}\nstate     {state}\nowner     {}",
            owner.unwrap_or("none")
        ));
        say(format_args!("holds     {holds}\nlocked    {}", yes_or_no(marks.is_locked)));
        say(format_args!("reserved  {}", yes_or_no(marks.is_reserved)));
        say(format_args!("sealed    {time}, with serial {}", claim.serial));
        records.iter().map(record_text).for_each(say);
    }
    if !is_current {
        warn_of_later_changes(&claim);
        return Ok(UNKNOWN.into());
    }
    Ok(ExitCode::SUCCESS)
}

/// For a version that too few sites vouch for as current.
pub(crate) fn warn_of_later_changes(claim: &Claim) {
    let time = date(claim.time_ms / 1000);
    note(format_args!(
        "warning: too few sites vouch that no change after {time} is missing: see `septet status`"
    ));
}

fn state(Found { owner, marks, records, .. }: &Found) -> &'static str {
    match owner {
        _ if marks.holds.any() => "held",
        Some(_) if records.iter().any(|it| it.rtype == Rtype::NS) => "delegated",
        Some(_) => "undelegated",
        None if records.is_empty() => "unregistered",
        None => "registry",
    }
}
