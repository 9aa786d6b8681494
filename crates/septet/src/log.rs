//! `septet log`: the changes of names, with their old and new records, as a seal proves them.

use crate::{
    older_sites,
    process::{log_to_stderr, note},
    show::warn_of_later_changes,
    stamp::no_proof,
    text::{date, for_terminal, record_text},
    update::UNKNOWN,
    values,
};
use anyhow::{Context, Result};
use septet_client::Cluster;
use septet_ledger::{
    Level,
    chain::{Author, Change, Dated, Entry, Side},
    history::Registrars,
};
use septet_zone::{Name, marks::Holder};
use serde_json::{Value, json};
use std::{
    io::{ErrorKind, Write, stdout},
    path::PathBuf,
    process::ExitCode,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

/// Which changes, of which cluster.
#[derive(Debug, clap::Args)]
#[command(after_help = "\
Exit status:
  0  all such changes since level 9 are listed
  1  it failed
  2  some changes may be missing, and a warning says which")]
pub struct Options {
    /// Only those of this delegation with its glue, of this host, or of this name of the registry's own
    name: Option<String>,
    /// The cluster's cluster.json
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// Only those that this registrar's keys have made
    #[arg(long, value_name = "REGISTRAR", value_parser = crate::registrar::parse_name)]
    by: Option<String>,
    /// Only those from then on: a date such as 2027-01-31T12:00:00Z, or an age such as 2h
    #[arg(long, value_name = "TIME", value_parser = values::since)]
    since: Option<SystemTime>,
    /// Print one JSON object on a line for each change
    #[arg(long)]
    json: bool,
}

/// Runs the command.
pub fn run(Options { name, cluster, by, since, json }: Options) -> Result<ExitCode> {
    log_to_stderr();
    let cluster = Cluster::load(cluster)?;
    let name = name.map(|it| values::name_in(&it, &cluster.origin)).transpose()?;
    let (proven, is_current) =
        septet_client::current_changes(&cluster).with_context(|| no_proof(&cluster))?;
    let (chain, registrars) = (&proven.chain, &proven.registrars);
    let named = |by: String| {
        let unknown = format!("no registrar has the name {by}");
        older_sites::told(registrars.named(&by), &cluster, Level::V9, &unknown)
    };
    let by = by.map(named).transpose()?.map(Author::Registrar);
    let since_ms = since.and_then(|it| it.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    let since_ms = since_ms.as_millis() as u64;
    let names = name.as_ref().map(|it| Vec::from_iter(it.iter_suffixes()));
    let volumes = Vec::from_iter(chain.volumes());
    let archive = septet_client::archive(&cluster);
    // The dates need not rise, so a date only names the place in the chain from which all is listed.
    let first = since.map_or(0, |_| chain.first_since(since_ms, &archive));
    let is_wanted = |Dated { number, entry, .. }: &Dated| {
        *number >= first
            && by.is_none_or(|by| by == entry.by)
            && name.as_ref().is_none_or(|name| concerns(entry, name))
    };

    let (mut count, mut status, mut previous_s) = (0, ExitCode::SUCCESS, None);
    if !is_current {
        warn_of_later_changes(&proven.claim);
        status = UNKNOWN.into();
    }
    // The volumes that the books no longer name are a gap like any other.
    let forgotten_s = chain.forgotten_until_s().filter(|it| u64::from(*it) >= since_ms / 1000);
    let mut gap: Option<(Option<u32>, u32)> = forgotten_s.map(|until_s| (None, until_s));
    for volume in volumes.iter().rev() {
        let has_any = volume.changes.end > first || volume == chain.open_volume();
        match has_any.then(|| chain.changes(volume, names.as_deref(), &archive)) {
            Some(None) => gap = Some((gap.map_or(previous_s, |it| it.0), volume.latest_s)),
            changes => {
                if let Some((from_s, to_s)) = gap.take() {
                    let from = from_s.map(|it| format!("from {} ", date(it.into())));
                    let (from, to) = (from.unwrap_or_default(), date(to_s.into()));
                    note(format_args!("warning: no site gives the changes {from}until {to}"));
                    status = UNKNOWN.into();
                }
                for change in changes.into_iter().flatten().flatten().filter(is_wanted) {
                    let tell = if json { as_json } else { as_text };
                    match stdout().write_all(for_terminal(tell(&change, registrars)).as_bytes()) {
                        // The rest may be gigabytes.
                        Err(error) if error.kind() == ErrorKind::BrokenPipe => return Ok(status),
                        written => written.context("cannot write the changes")?,
                    }
                    count += 1;
                }
            }
        }
        previous_s = Some(volume.latest_s);
    }
    let start = match (chain.forgotten_until_s(), volumes.last()) {
        (Some(until_s), _) => format!(" (those until {} are forgotten)", date(until_s.into())),
        (None, Some(first)) if first.changes.start > 0 => " since the raise to level 9".into(),
        _ => String::new(),
    };
    if count == 0 {
        older_sites::refuse(&cluster, Level::V9)?;
    }
    note(format_args!("changes{start}: {count}"));
    Ok(status)
}

/// Whether it is a change of `name`, or of its addresses within a delegation.
fn concerns(Entry { name: changed, before, after, .. }: &Entry, name: &Name) -> bool {
    changed == name || before.records.iter().chain(&after.records).any(|it| it.name == *name)
}

fn what(entry: &Entry, registrars: &Registrars) -> Vec<String> {
    entry.what.iter().flatten().map(|change| registrars.tell_change(*change)).collect()
}

fn as_text(Dated { time_ms, entry, .. }: &Dated, registrars: &Registrars) -> String {
    let (name, by) = (entry.name.fmt_with_dot(), registrars.tell_author(entry.by));
    let what = what(entry, registrars).join(", ");
    let mut text = format!("{}  {name} {what} by {by}", date(time_ms / 1000));
    let sides = [('-', &entry.before, &entry.after), ('+', &entry.after, &entry.before)];
    for (sign, side, other) in sides {
        if let Some(owner) = side.owner.filter(|_| side.owner != other.owner) {
            text += &format!("\n  {sign} owner {}", registrars.name_of(owner));
        }
        for holder in side.marks.holds.iter().filter(|it| !other.marks.holds.has(*it)) {
            text += &format!("\n  {sign} hold by {}", holder.as_str());
        }
        for record in side.records.iter().filter(|it| !other.records.contains(it)) {
            text += &format!("\n  {sign} {}", record_text(record));
        }
    }
    text
}

fn as_json(Dated { number, height, time_ms, entry }: &Dated, registrars: &Registrars) -> String {
    let side = |Side { owner, marks, records }: &Side| match entry.what[0] {
        Some(Change::Confirmed) => Value::Null,
        _ => json!({
            "owner": owner.map(|it| registrars.name_of(it)),
            "holds": Vec::from_iter(marks.holds.iter().map(Holder::as_str)),
            "locked": marks.is_locked,
            "reserved": marks.is_reserved,
            "records": Vec::from_iter(records.iter().map(record_text)),
        }),
    };
    let time = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(*time_ms));
    let by = match entry.by {
        Author::Registrar(owner) => {
            json!({ "registrar": registrars.name_of(owner), "key": entry.key_number })
        }
        Author::Operators(id) => json!({ "order": hex::encode(id) }),
    };
    json!({
        "number": number,
        "height": height,
        "time": time.to_string(),
        "name": entry.name.fmt_with_dot().to_string(),
        "by": by,
        "what": what(entry, registrars),
        "before": side(&entry.before),
        "after": side(&entry.after),
    })
    .to_string()
}
