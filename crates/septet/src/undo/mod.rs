//! `septet undo`: takes back one registrar's changes since some time.
//!
//! The chain of changes gives each name's `trail`, and a proof gives the name as it is now. The difference
//! is sent as `sync` sends it, so each update requires that nothing has touched its name since that chain.

mod start;
mod trail;

use crate::{
    older_sites,
    process::{log_to_stderr, say},
    progress::Progress,
    show::NO_PROOF_OF_NAMES,
    stamp::no_proof,
    sync::{
        CHANGED_LATER,
        change::Change,
        plan::{Obstacle, Sender, in_rounds},
        send::{self, Outcomes, fits},
        watch::Watch,
        zone::Domain,
    },
    text::date,
    update::{REFUSED, SAVED, UNKNOWN},
    values,
};
use anyhow::{Context, Result, bail, ensure};
use septet_client::{Cluster, NameReader, RegistrarKey, operators};
use septet_ledger::{
    Level, Role,
    chain::{Author, Dated, Parts, Volume},
    history::{LastChanges, Registrars, Since},
    names_proof::{Found, MAX_NAMES},
};
use septet_zone::{Claim, Name, Owner};
use start::Dates;
use std::{
    collections::BTreeMap,
    path::PathBuf,
    process::ExitCode,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};
use trail::{Trail, is_of_lone_host};

const UPDATE_TIMEOUT: Duration = Duration::from_secs(60);

/// Whose changes, and who takes them back.
#[derive(Debug, clap::Args)]
#[command(after_help = "\
Exit status:
  0  all those changes are taken back, or with --dry-run they can be
  1  some are not, and each name has its line; or nothing was sent
  2  the outcome of an update is unknown
  3  all are taken back but those that others have changed since, which are listed

It is safe to run it again with the same date or number.")]
pub struct Options {
    /// The registrar whose keys have made the changes
    #[arg(long, value_name = "REGISTRAR", value_parser = crate::registrar::parse_name)]
    by: String,
    /// The first of them: a date such as 2027-01-31T12:00:00Z
    #[arg(long, value_name = "DATE", value_parser = parse_since, required_unless_present = "from")]
    since: Option<SystemTime>,
    /// The same by its number in `septet log --json`, if the sites' clocks have gone back
    #[arg(long, value_name = "NUMBER", conflicts_with = "since")]
    from: Option<u64>,
    /// The cluster's cluster.json
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// The K*.private file of a back end, or of a registrar for its own names
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Print each change, and send nothing
    #[arg(long)]
    dry_run: bool,
}

/// An age would mean a later date at each run, and what the registrar had done before that would pass
/// for rightful.
fn parse_since(text: &str) -> Result<SystemTime> {
    let since_s = values::since(text)?.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    values::date(text).ok().with_context(|| {
        format!("an age moves on between runs. Give each of them --since {}", date(since_s))
    })
}

#[derive(Default)]
struct Plan {
    changes: Vec<Change>,
    /// How many names keep something because others have changed them, and how many cannot be changed.
    left: usize,
    skipped: usize,
}

/// Runs the command, and returns its exit status.
pub fn run(options: Options) -> Result<ExitCode> {
    log_to_stderr();
    let (cluster, key) = (Cluster::load(&options.cluster)?, RegistrarKey::load(&options.key)?);
    let began = Instant::now();
    let (Plan { changes, left, skipped }, proven) =
        make_plan(&options, &cluster, key.name()).context("nothing was sent")?;
    let count = changes.len();
    if options.dry_run {
        changes.iter().for_each(say);
    }
    say(format_args!(
        "{count} names to restore, {left} changed by others since, {skipped} skipped"
    ));
    let mut outcomes = Outcomes { saved: count, ..Outcomes::default() };
    if !options.dry_run && count > 0 {
        let watch = Watch::start(&cluster, (proven.stamp().changes, proven.claim), began.elapsed());
        outcomes = send::send(&cluster, key, in_rounds(changes), watch, UPDATE_TIMEOUT)?;
        for name in &outcomes.overtaken {
            say(format_args!("left {}: it has changed during this run", name.fmt_with_dot()));
        }
        say(format_args!("{} of {count} updates saved", outcomes.saved));
    }
    let status = match () {
        () if outcomes.unknown > 0 => UNKNOWN,
        () if skipped > 0 || outcomes.saved + outcomes.overtaken.len() < count => REFUSED,
        () if left + outcomes.overtaken.len() > 0 => CHANGED_LATER,
        () => SAVED,
    };
    Ok(status.into())
}

fn make_plan(options: &Options, cluster: &Cluster, signer: &Name) -> Result<(Plan, LastChanges)> {
    let (proven, is_current) =
        septet_client::current_changes(cluster).with_context(|| no_proof(cluster))?;
    ensure!(
        is_current,
        "too few sites vouch that their changes are the newest: see `septet status`"
    );
    let standing = operators::standing(cluster, signer)
        .context("too few sites know this key: see `septet status`")?;
    let sender = Sender { standing, signer: signer.clone() };
    let by = proven.registrars.named(&options.by);
    let unknown = format!("no registrar has the name {}", options.by);
    let by = older_sites::told(by, cluster, Level::V9, &unknown)?;
    let since = options.since.map(|it| it.duration_since(UNIX_EPOCH).unwrap_or_default());
    let since = (options.from.unwrap_or(u64::MAX), since.map(|it| it.as_millis() as u64));
    let trails = read_trails(cluster, &proven, by, since)?;

    let (mut plan, mut reader, mut progress) =
        (Plan::default(), NameReader::new(cluster), Progress::new());
    let (names, count) = (Vec::from_iter(trails.keys().cloned()), proven.stamp().changes);
    let is_new =
        |it: &Claim| it.height >= proven.claim.height && it.time_ms >= proven.claim.time_ms;
    for (done, batch) in names.chunks(MAX_NAMES).enumerate() {
        progress.show("reading the names", Some((done * MAX_NAMES) as f64 / names.len() as f64));
        let now =
            older_sites::heard(reader.read(batch, is_new), cluster, Level::V10, NO_PROOF_OF_NAMES)?;
        for (name, found) in batch.iter().zip(&now.names) {
            let (trail, shown) = (&trails[name], name.fmt_with_dot());
            // A name inside another is free, and can come back only if that one goes.
            let cover = (found.name != *name).then_some(found);
            let free =
                Found { name: name.clone(), owner: None, marks: <_>::default(), records: vec![] };
            let found = cover.map_or(found, |_| &free);
            let (undone, is_all) = trail.undo(found);
            let goes =
                |it: &Found| trails.get(&it.name).is_some_and(|t| t.undo(it).0.owner.is_none());
            if let Some(cover) = cover.filter(|it| undone != free && !goes(it)) {
                plan.left += 1;
                progress.suspend(|| {
                    say(format_args!("left {shown}: it now lies in {}", cover.name.fmt_with_dot()))
                });
                continue;
            }
            if let Some(why) = owners_deletion(trail, [found, &undone], by, &proven) {
                plan.left += 1;
                progress.suspend(|| say(format_args!("left {shown}: {why}")));
                continue;
            }
            if let Some(other) = trail.other.as_ref().filter(|_| !is_all) {
                plan.left += 1;
                let what = if undone == *found { "" } else { " in part" };
                progress.suspend(|| {
                    say(format_args!("left {shown}{what}: {other} has changed it since"))
                });
            }
            if undone != *found {
                match change_of([found, &undone], count, &now.registrars, &sender, &cluster.origin)
                {
                    Ok((change, rest)) => {
                        plan.changes.extend(Some(change).filter(|it| it.old != it.new));
                        if let Some(why) = rest {
                            plan.skipped += 1;
                            progress.suspend(|| say(format_args!("skipped {shown}: {why}")));
                        }
                    }
                    Err(why) => {
                        plan.skipped += 1;
                        progress.suspend(|| say(format_args!("skipped {shown}: {why}")));
                    }
                }
            }
        }
    }
    Ok((plan, proven))
}

/// Why the name stays if the owner that it is to get back may have deleted it too. That deletion has
/// found the name free, so the chain lacks it.
fn owners_deletion(
    trail: &Trail,
    [now, undone]: [&Found; 2],
    by: Owner,
    proven: &LastChanges,
) -> Option<String> {
    let owner = undone.owner.filter(|it| *it != by && undone != now)?;
    let since = Since { changes: trail.deleted_at? + 1, time_s: u64::MAX };
    let mut names = [&undone.name].into_iter().chain(undone.records.iter().map(|it| &it.name));
    let found = names.find_map(|it| match proven.has_deleted_while_free(owner, it, since) {
        Some(has) => has.then_some("has"),
        None => Some("may have"),
    })?;
    Some(format!("{} {found} deleted it since", proven.registrars.name_of(owner)))
}

/// False also if the sites do not tell the role of the registrar with this `name`.
fn is_ds_only(cluster: &Cluster, name: &str) -> bool {
    let signer = crate::import::parse_name(name).ok();
    let standing = signer.and_then(|it| operators::standing(cluster, &it));
    standing.is_some_and(|it| it.registrar == name && it.role == Role::DsOnly)
}

/// Rule: it reads every change from the first that may be meant to the last, or fails. One that it
/// missed could be another's. The first has the number `from`, or is the first that is dated at `since_ms` or later.
fn read_trails(
    cluster: &Cluster,
    proven: &LastChanges,
    by: Owner,
    (mut from, since_ms): (u64, Option<u64>),
) -> Result<BTreeMap<Name, Trail>> {
    let (chain, archive) = (&proven.chain, septet_client::archive(cluster));
    let is_recent = |time_s: u32| since_ms.is_some_and(|it| u64::from(time_s) >= it / 1000);
    if let Some(until_s) = chain.forgotten_until_s().filter(|it| is_recent(*it)) {
        bail!("the changes until {} are forgotten: give a later --since", date(until_s.into()));
    }
    let (volumes, mut trails) = (Vec::from_iter(chain.volumes()), BTreeMap::<Name, Trail>::new());
    let read = |volume: &Volume| {
        chain.changes(volume, None, &archive).with_context(|| {
            format!("no site gives the changes just before {}", date(volume.latest_s.into()))
        })
    };
    let oldest = volumes.last().expect("one is open");
    let begins_late = proven.has_earlier_life || oldest.changes.start > 0;
    let numbers = oldest.changes.start..proven.stamp().changes;
    ensure!(
        since_ms.is_some() || numbers.contains(&from),
        "the history has no change {from}: see `septet log --json`"
    );
    if let Some(since_ms) = since_ms
        && begins_late
        && chain.forgotten_until_s().is_none()
        && (oldest.changes.is_empty() || is_recent(oldest.latest_s))
    {
        let first_s = read(oldest)?.first().map_or(proven.claim.time_ms, |it| it.time_ms) / 1000;
        ensure!(
            first_s <= since_ms / 1000,
            "the history has no change before {0}, and lacks those from before a backup or the raise \
             to level 9. Give --since {0} for the later ones. For earlier ones, go back to an export: \
             see docs/runbooks/undo.md",
            date(first_s)
        );
    }
    let first = since_ms.map_or(from, |it| chain.first_since(it, &archive));
    let count = volumes.iter().rposition(|it| it.changes.end > first).unwrap_or(0) + 1;
    let earlier = volumes[count..].iter().map(|it| 1000 * u64::from(it.latest_s));
    let (mut scanners, mut dates) = (BTreeMap::new(), Dates::after(earlier.max().unwrap_or(0)));
    for volume in volumes[..count].iter().rev() {
        for Dated { number, time_ms, entry, .. } in read(volume)? {
            let is_own = entry.by == Author::Registrar(by);
            dates.note(time_ms, is_own.then_some(number));
            if since_ms.is_some_and(|it| time_ms >= it) {
                from = from.min(number);
            }
            if is_own && number >= from {
                trails.entry(entry.name.clone()).or_default().note_own(&entry, number);
                continue;
            }
            for name in entry.name.iter_suffixes().take(if is_of_lone_host(&entry) {
                usize::MAX
            } else {
                1
            }) {
                if let Some(trail) = trails.get_mut(&name) {
                    let author = proven.registrars.tell_author(entry.by);
                    let is_scanner = match entry.by {
                        Author::Registrar(it) if entry.asked == Parts::ALL => {
                            *scanners.entry(it).or_insert_with(|| is_ds_only(cluster, &author))
                        }
                        _ => false,
                    };
                    trail.note_other(&entry, author, is_scanner);
                }
            }
        }
    }
    if let Some(numbers) = since_ms.and_then(|it| dates.in_doubt(it)) {
        bail!(
            "the sites' clocks have gone back, so --since does not tell whether this registrar's \
             changes from number {} to {} are meant. Find the first that is in `septet log --json`, \
             and give its number as --from",
            numbers.start(),
            numbers.end()
        );
    }
    Ok(trails)
}

/// From a name as it is, to what it is to become. `count` changes have been read. Also tells why
/// it falls short, if it does.
fn change_of(
    sides: [&Found; 2],
    count: u64,
    registrars: &Registrars,
    sender: &Sender,
    origin: &Name,
) -> Result<(Change, Option<Obstacle>)> {
    let [old, new] = sides.map(|Found { owner, marks, records, .. }| match owner {
        Some(owner) => Domain {
            owner: registrars.word_for(*owner).into(),
            records: records.clone(),
            holds: marks.holds,
        },
        None => Domain::default(),
    });
    let (new, rest) = sender.within_rules(&old, new, origin);
    let change = Change {
        name: sides[0].name.clone(),
        undelegates: !new.owner.is_empty() && !new.has_ns() && sender.can_undelegate(),
        old,
        new,
        via: None,
        freed_hosts: Vec::new(),
        untouched_since: Some((count, sides[1].owner.unwrap_or(Owner::REGISTRY))),
    };
    sender.obstacle(&change, sides[0].marks, true).map_or(Ok(()), Err)?;
    let update = change.in_one_update(origin, &|it| fits(it, origin, &sender.signer));
    ensure!(update.is_some(), "its change is too large for one update: restore it from an export");
    Ok((change, rest))
}
