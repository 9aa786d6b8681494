//! `septet sync`: makes the cluster match a zone file and an owners file.
//!
//! It fetches the cluster's `zone` while it reads the `files`. The `plan` has one `change` for each
//! name that differs, and has not changed since the files' `age`.
//! If that is within the `limits`, `send` makes an update of each. Nothing is kept
//! between runs, so after any failure it is simply run again.

mod age;
pub(crate) mod change;
mod files;
pub(crate) mod limits;
pub(crate) mod plan;
pub(crate) mod send;
#[cfg(test)]
mod tests;
pub(crate) mod watch;
mod within_rules;
pub(crate) mod zone;

use crate::{
    process::{log_to_stderr, note, say},
    progress::Progress,
    stamp::no_proof,
    update::{REFUSED, SAVED, UNKNOWN},
};
use age::Later;
use anyhow::{Context, Result, ensure};
use files::Files;
use plan::{Obstacle, Plan, Sender};
use send::Outcomes;
use septet_client::{Cluster, Fetched, RegistrarKey, Wanted, operators};
use septet_ledger::{Standing, Status};
use septet_zone::{Claim, Name};
use std::{
    collections::{BTreeMap, HashSet},
    path::PathBuf,
    process::ExitCode,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};
use watch::Watch;

pub(crate) const WANTED: Wanted = Wanted { owners: true, at_once: true };
/// A warning lists so many names.
const EXAMPLES: usize = 5;
/// The exit status if all names that still differ may have changed since the files were written.
pub(crate) const CHANGED_LATER: u8 = 3;

/// What to match, and who sends.
#[derive(Debug, clap::Args)]
#[command(after_help = "\
Exit status:
  0  the names now match the files, or with --dry-run they can be made to
  1  some do not, and each has its line; or nothing was sent
  2  the outcome of an update is unknown
  3  all match but those that may have changed since the files' data was read, which are listed

It is always safe to run it again.")]
pub struct Options {
    /// The cluster's cluster.json
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// The K*.private file of a back end, or of a registrar for its own names
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The zone as it should be, signed or not
    #[arg(long, value_name = "FILE")]
    zone: PathBuf,
    /// Lines of `name registrar`. A name that is not listed keeps its owner, or goes to the key's
    #[arg(long, value_name = "FILE")]
    owners: Option<PathBuf>,
    /// Print each change, and send nothing
    #[arg(long)]
    dry_run: bool,
    /// Send nothing if more than this share of the zone would change. The default is 5, and 100 is
    /// no limit
    #[arg(long, value_name = "PERCENT", value_parser = limits::parse_percent)]
    max_change: Option<f64>,
    /// Just so many records and holds are to be removed. Files that prove that they are whole do not
    /// need this
    #[arg(long, value_name = "COUNT")]
    removals: Option<usize>,
    /// Leave alone the names that changed so long before the stamp, since a database's dump can lag.
    /// The default is 5m, and 0s for an export's own stamp
    #[arg(long, value_name = "TIME", value_parser = crate::values::duration)]
    lag: Option<Duration>,
    /// Also change the names that have changed since the files' data was read, and so undo saved updates
    #[arg(long)]
    undo_later_changes: bool,
    // Lets a zone file end holds. It is off because a database that has not heard of a hold against
    // abuse would undo it each night. Turn it on if all holds come from there. See journal/sync.md.
    /// Release the held names that the zone file delegates
    #[arg(long)]
    release: bool,
    // Frees the names that have expired on hold. It is off because every zone file lacks the held
    // names. Turn it on if the owners file lists all registered names. See journal/sync.md.
    /// Delete the held names that neither file has
    #[arg(long, requires = "owners")]
    delete_held: bool,
    /// How long to wait for the outcome of each update
    #[arg(long, value_name = "TIME", default_value = "60s", value_parser = crate::values::duration)]
    timeout: Duration,
}

/// Runs the command, and returns its exit status.
pub fn run(options: Options) -> Result<ExitCode> {
    log_to_stderr();
    let timeout: Duration = options.timeout;
    ensure!(timeout <= crate::update::MAX_TIMEOUT, "--timeout can be 12 hours at most");
    let cluster = Cluster::load(&options.cluster)?;
    let key = RegistrarKey::load(&options.key)?;
    let (plan, files, sender, proven) =
        make_plan(&options, &cluster, key.name()).context("nothing was sent")?;

    let checked = limits::check_size(&plan, &sender.standing, options.max_change)
        .and_then(|()| limits::check_ends(&plan, &files))
        .and_then(|()| limits::check_removals(&plan, &files, options.removals))
        .and_then(|()| limits::check_brake(&plan, &sender.standing));
    if options.dry_run {
        plan.changes().for_each(say);
    }
    if options.dry_run || checked.is_ok() {
        report_what_stays(&plan);
    }
    say(summary(&plan));
    checked.context("nothing was sent")?;
    let count = plan.changes().count();
    let mut obstacles = Vec::from_iter(plan.skipped.iter().map(|it| it.1));
    if options.dry_run || count == 0 {
        return Ok(status(&obstacles).into());
    }

    let watch = proven.map(|(point, at)| Watch::start(&cluster, point, at.elapsed()));
    let Outcomes { saved, overtaken, refused, unknown } =
        send::send(&cluster, key, plan.rounds, watch.unwrap_or_default(), timeout)?;
    let different = still_different(&overtaken, &cluster, &files, &sender);
    for name in &different {
        say(format_args!("skipped {}: {}", name.fmt_with_dot(), Obstacle::ChangedLater));
        obstacles.push(Obstacle::ChangedLater);
    }
    let needless = overtaken.len() - different.len();
    let others = counted([
        ("no longer needed".into(), needless),
        ("changed by others meanwhile".into(), different.len()),
        ("refused".into(), refused),
        ("of unknown outcome".into(), unknown),
        ("not sent".into(), count - saved - overtaken.len() - refused - unknown),
    ]);
    say([vec![format!("{saved} of {count} updates saved")], others].concat().join(", "));
    let status = if saved + overtaken.len() == count { status(&obstacles) } else { REFUSED };
    Ok(if unknown > 0 { UNKNOWN } else { status }.into())
}

/// The exit status of a run that has left only the names with these `obstacles`.
fn status(obstacles: &[Obstacle]) -> u8 {
    match obstacles {
        [] => SAVED,
        _ if obstacles.iter().all(|it| it.is_of_age()) => CHANGED_LATER,
        _ => REFUSED,
    }
}

/// The count of changes and the seal on which a plan rests, and when those were fetched.
type Proven = Option<((u64, Claim), Instant)>;

fn make_plan(
    options: &Options,
    cluster: &Cluster,
    signer: &Name,
) -> Result<(Plan, Files, Sender, Proven)> {
    let (own, signer, (teller, fractions)) =
        (cluster.clone(), signer.clone(), mpsc::sync_channel(1));
    let dry_run = options.dry_run;
    // A mistake in the files is reported without waiting for this thread.
    let fetching = thread::spawn(move || {
        // Silent sites make each question take seconds, so these are asked meanwhile.
        let (cluster, name) = (own.clone(), signer.clone());
        let asking = thread::spawn(move || {
            (septet_client::current_status(&cluster), operators::standing(&cluster, &name))
        });
        let tell = move |done| _ = teller.try_send(done);
        let zone = crate::export::fetch(&own, WANTED, tell)?;
        ensure!(
            zone.is_fresh,
            "too few sites vouch that their zone is the newest: see `septet status`"
        );
        let told = asking.join().expect("a panic has ended the process");
        Ok((sender(&own, &zone, told, &signer, dry_run)?, zone))
    });
    let mut files = Files::read(&cluster.origin, &options.zone, options.owners.as_deref())?;
    files.notes.iter().for_each(note);
    for it in &files.unusable {
        note(format_args!("{}:{}: {}", options.zone.display(), it.line, it.reason));
    }
    files.releases |= options.release;
    files.deletes_held |= options.delete_held;
    let mut progress = Progress::new();
    progress.show("fetching the zone", None);
    fractions.into_iter().for_each(|done| progress.show("fetching the zone", Some(done)));
    progress.show("comparing", None);
    let (sender, zone) = fetching.join().expect("a panic has ended the process")?;
    let (claim, mut proven) = (zone.snapshot.seal().claim, None);
    let later = match options.undo_later_changes {
        true => None,
        false => {
            let changes = septet_client::last_changes(cluster, &claim).with_context(|| {
                format!("{}. If no update has been sent since the files' data was read, add --undo-later-changes", no_proof(cluster))
            })?;
            proven = Some(((changes.stamp().changes, changes.claim), Instant::now()));
            Some(Later::new(changes, &files.ages, options.lag, &septet_client::archive(cluster))?)
        }
    };
    Ok((Plan::new(zone, &files, &sender, later.as_ref()), files, sender, proven))
}

/// Leaves out the `names` that now match the files. The same change may have come from the back end, or
/// from a run that was killed just before this one.
fn still_different(names: &[Name], cluster: &Cluster, files: &Files, sender: &Sender) -> Vec<Name> {
    let look_again = || {
        let mut progress = Progress::new();
        let show = move |done| progress.show("fetching the zone again", Some(done));
        let zone = crate::export::fetch(cluster, WANTED, show).ok().filter(|it| it.is_fresh)?;
        Some(Plan::new(zone, files, sender, None))
    };
    let Some(plan) = names.first().and_then(|_| look_again()) else { return names.into() };
    let left = plan.changes().map(|it| &it.name).chain(plan.skipped.iter().map(|it| &it.0));
    let left: HashSet<&Name> = left.collect();
    names.iter().filter(|it| left.contains(it)).cloned().collect()
}

fn sender(
    cluster: &Cluster,
    zone: &Fetched,
    (reports, standing): (Vec<Status>, Option<Standing>),
    signer: &Name,
    dry_run: bool,
) -> Result<Sender> {
    ensure!(
        zone.signers.contains_key(signer),
        "no registrar has a key with the name {}",
        signer.fmt_with_dot()
    );
    let is_frozen = reports.iter().filter(|it| it.frozen).count() >= cluster.threshold();
    ensure!(dry_run || !is_frozen, "the registry's operators have frozen updates");
    let standing = standing.context("too few sites tell this key's role: see `septet status`")?;
    Ok(Sender { standing, signer: signer.clone() })
}

fn report_what_stays(plan: &Plan) {
    for (name, obstacle) in &plan.skipped {
        say(format_args!("skipped {}: {obstacle}", name.fmt_with_dot()));
    }
    for (what, names) in [
        ("the registry's own records", &plan.registry_names),
        ("locks or reservations", &plan.other_marks),
    ] {
        let first =
            Vec::from_iter(names.iter().take(EXAMPLES).map(|it| it.fmt_with_dot().to_string()));
        let more = counted([("more".into(), names.len() - first.len())]);
        if !first.is_empty() {
            let names = [first, more].concat().join(", ");
            note(format_args!(
                "warning: only the operators can change {what}, which differ at {names}"
            ));
        }
    }
}

fn summary(plan: &Plan) -> String {
    let mut kinds = BTreeMap::new();
    plan.changes().for_each(|change| *kinds.entry(change.kind()).or_default() += 1);
    let mut parts = counted(kinds.into_iter().map(|(kind, count)| (format!("to {kind}"), count)));
    parts.extend(parts.is_empty().then(|| "nothing to change".into()));
    parts.extend(counted([
        ("skipped".into(), plan.skipped.len()),
        ("left to other keys".into(), plan.out_of_scope),
    ]));
    format!("{} delegations: {}", plan.delegations, parts.join(", "))
}

/// Leaves out what is zero.
fn counted(counts: impl IntoIterator<Item = (String, usize)>) -> Vec<String> {
    counts
        .into_iter()
        .filter(|it| it.1 > 0)
        .map(|(what, count)| format!("{count} {what}"))
        .collect()
}
