//! What a process does if the disk has no room for it or takes no writes, or if a volume is missing.
//!
//! Somebody must answer meanwhile. So it loads the zone from whatever data folders the site has, and
//! takes the queries when it is told to. It has no lease, so it refuses them unless its peers pledge
//! an [outage](crate::outage). It writes nothing and has no keys that the log knows. It ends as soon as the disk
//! is fit again. Meanwhile it is a [`Standby`], and keeps up with its peers' versions in memory.

use super::{Setup, UPDATE_GRACE, client_threads, diskless::start_standby, http, warden};
use crate::{Confirmation, dates::date_believed_alone};
use anyhow::{Context as _, Result, bail};
use commonware_macros::select;
use commonware_runtime::{Storage, tokio as runtime};
use commonware_utils::sync::Mutex;
use rustix::{fs::OFlags, io::Errno};
use septet_follower::{
    Node, Standby,
    standby::ExpiryClock,
    store::{self, DataFolder, FolderOnDisk, Room},
};
use septet_ledger::{
    Block, CannotVote, Cluster, Site, Status, Version,
    handover::{Order, Report, SEGMENTS},
};
use septet_protocol::timing::as_ms;
use septet_server::{Grace, NoUpdates, Options, since_boot, uptime};
use septet_zone::Claim;
use std::{
    fs::File,
    io::Write as _,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// The secrets may lie on a small disk of their own.
const SECRETS_BYTES: u64 = 256 << 10;

/// Fails unless the disks of the data and of the secrets have room for a copy of so many `bytes`.
pub fn check_room([data, secrets]: &[PathBuf; 2], bytes: u64) -> Result<()> {
    Room::of(data.clone()).check(bytes)?;
    anyhow::ensure!(
        Room::of(secrets.clone()).free_bytes() >= SECRETS_BYTES,
        "{} is full",
        secrets.display()
    );
    Ok(())
}

/// Whether the disk under `folder` fails a write in a way that no other process can bring about.
/// The file has no name, so a crash leaves nothing behind and nothing can be in its way.
fn is_failing(folder: &Path) -> bool {
    let mut options = File::options();
    let file = options.write(true).custom_flags(OFlags::TMPFILE.bits().cast_signed()).open(folder);
    let written = file.and_then(|mut file| file.write_all(&[0]).and(file.sync_all()));
    let errno = written.err().and_then(|error| Errno::from_io_error(&error));
    matches!(errno, Some(Errno::IO | Errno::ROFS | Errno::FBIG))
}

fn disks(setup: &Setup) -> [PathBuf; 2] {
    [setup.data_dir.clone(), setup.secrets_dir.clone()]
}

/// What this process would write of `version`: all but the segments that it can share.
fn image_bytes(setup: &Setup, version: &Version) -> u64 {
    let (zone, books) = (&version.state().zone, &version.state().books);
    let shared = if setup.segments.is_some() { zone.usable_segments() } else { Vec::new() };
    let shared_bytes = shared.iter().map(|segment| segment.entries().size_bytes()).sum();
    store::image_bytes([zone, books]).saturating_sub(shared_bytes).max(books.size_bytes())
}

fn file_bytes(folder: &FolderOnDisk) -> u64 {
    let files = ["images", "steps"].into_iter().flat_map(|name| folder.open_files(name));
    files.map(|(_, file)| file.size()).fold(0, u64::saturating_add)
}

/// The version that a new incarnation would inherit, if it could not store it.
pub fn version_without_room(setup: &Setup) -> Result<Option<Arc<Version>>> {
    let sources: Vec<_> = setup.sources.iter().cloned().map(FolderOnDisk).collect();
    let own = FolderOnDisk(setup.data_dir.join(setup.incarnation.to_string()));
    let most_bytes = sources.iter().map(file_bytes).max().unwrap_or(0);
    // Those files say nothing of the size of segments that it would have to copy.
    let must_copy = setup.segments.is_none()
        && std::fs::read_dir(setup.data_dir.join(SEGMENTS))
            .is_ok_and(|mut links| links.next().is_some());
    let surely_fits = !must_copy && check_room(&disks(setup), most_bytes).is_ok();
    if !setup.is_new || file_bytes(&own) > 0 || surely_fits {
        return Ok(None);
    }
    let is_too_large =
        |it: &Arc<Version>| check_room(&disks(setup), image_bytes(setup, it)).is_err();
    Ok(newest(setup)?.filter(is_too_large))
}

/// The newest version in its own data folder and the site's others.
fn newest(setup: &Setup) -> Result<Option<Arc<Version>>> {
    let own = setup.data_dir.join(setup.incarnation.to_string());
    newest_version(&setup.cluster, [&setup.sources[..], &[own]].concat())
}

/// The newest version of the whole zone in these data folders of one site, which are only read.
pub fn newest_version(cluster: &Cluster, folders: Vec<PathBuf>) -> Result<Option<Arc<Version>>> {
    let segments = folders.first().and_then(|it| it.parent()).map(store::Segments::read_only);
    let sources: Vec<_> = folders.into_iter().map(FolderOnDisk).collect();
    let load = store::foreign_version::<<runtime::Context as Storage>::Blob>(
        &sources,
        cluster,
        segments.as_ref(),
    );
    Ok(futures::executor::block_on(load)?.filter(|version| version.seal().claim.whole))
}

/// Stands in until the disk has room for `version`.
pub fn until_there_is_room(setup: Setup, version: Arc<Version>) -> Result<()> {
    let (disks, bytes) = (disks(&setup), image_bytes(&setup, &version));
    if let Err(error) = check_room(&disks, bytes) {
        tracing::warn!("{error:#}; until there is room, this incarnation only stands in");
    }
    [Report::Loaded, Report::NoRoom].into_iter().for_each(warden::report);
    run(setup, Some(version), || check_room(&disks, bytes).is_err())?;
    bail!("the disk was too small, and has room again")
}

/// Returns `failure`, which it met in opening its folders. If a disk is to blame, it first stands in
/// until that takes writes. Candidates that ended at once would make the warden suspect the old
/// replica of starving them, and keep down the only process that answers.
pub fn while_disk_fails(setup: Setup, failure: anyhow::Error) -> Result<()> {
    let own = disks(&setup).map(|disk| disk.join(setup.incarnation.to_string()));
    let is_unfit = || own.iter().any(|folder| is_failing(folder));
    if is_unfit() {
        tracing::warn!("{failure:#}; until the disk takes writes, this incarnation only stands in");
        warden::report(Report::WaitsForDisk);
        let version = newest(&setup)?.inspect(|_| warden::report(Report::Loaded));
        run(setup, version, is_unfit)?;
    }
    Err(failure)
}

/// Stands in for as long as the warden lets it.
pub fn until_ended(setup: Setup) -> Result<()> {
    let version = newest(&setup).inspect_err(|error| tracing::warn!("{error:#}")).ok().flatten();
    let version = version.inspect(|_| warden::report(Report::Loaded));
    run(setup, version, || true)
}

/// The time by which `site` judges whether a signature has expired, while it hears no peer's date.
fn expiry_clock(site: Site, words: [Option<Confirmation>; 2]) -> ExpiryClock {
    let boot_id = super::boot_id().unwrap_or_default();
    Box::new(move |version, held| {
        let (claim, time_ms) = (version.seal().claim, as_ms(SystemTime::now()));
        let uptime_ms = since_boot().as_millis() as u64;
        let own = Block { leader: site, time_ms, uptime_ms, boot_id, ..Block::default() };
        let believed_ms = date_believed_alone(&version.state().progress.clock, &own, words);
        Claim { time_ms: believed_ms.max(claim.time_ms + held.as_millis() as u64), ..claim }
            .time_s()
    })
}

/// Answers from `version`, when it is told to, until it is retired or the disk is fit again.
fn run(setup: Setup, version: Option<Arc<Version>>, is_unfit: impl Fn() -> bool) -> Result<()> {
    let Setup { site, incarnation, stands_in, .. } = setup;
    let reason = if stands_in { CannotVote::FoldersAway } else { CannotVote::DiskFailing };
    let status = Status { incarnation, cannot_vote: Some(reason), ..Status::default() };
    let (status, cluster) = (Arc::new(Mutex::new(status)), Arc::new(setup.cluster));
    let mut node = Node::new(cluster.clone(), site, Arc::new(uptime), Arc::new(SystemTime::now))?;
    (node.incarnation, node.hooks) = (incarnation, setup.conduct);
    let standby = Arc::new(Standby::new(
        node,
        setup.policy,
        expiry_clock(site, [setup.confirmation, setup.synchronized]),
    ));
    let follower = &standby.follower;
    follower.use_cards(&setup.replaced);
    for folder in setup.sources.iter().chain([&setup.data_dir.join(incarnation.to_string())]) {
        follower.transfers.recall_seals(super::superseded::Stored::read(folder).seals());
    }
    follower.transfers.ask_predecessors(setup.predecessors.map(|it| it.sites).unwrap_or_default());
    follower.transfers.allowance.limit(setup.transfer_bytes_per_s, super::lower_priority);
    let mut is_loaded = version.is_some_and(|version| follower.adopt(&version));
    start_standby(standby.clone(), setup.peer_ports, setup.listen)?;
    let key = ed25519_dalek::SigningKey::from_bytes(&rand::random());
    let feed = setup.mirrors.map(|(port, admitted)| port.start_for(&standby, &key, &admitted));
    let feed = feed.transpose()?;
    let mut settings = setup.dns_settings;
    settings.nsid.get_or_insert_with(|| format!("site-{site}"));
    let (mut orders, mut server) = (warden::orders(), None);
    let mut doors = Some((setup.dns, setup.http, settings));
    client_threads().context("cannot start the threads for clients")?.block_on(async {
        while is_unfit() {
            if follower.chain.sealed.height() > 0 && !std::mem::replace(&mut is_loaded, true) {
                warden::report(Report::Loaded);
            }
            let order = select! {
                order = orders.recv() => order.unwrap_or(Order::Retire),
                _ = tokio::time::sleep(PROBE_INTERVAL) => continue,
            };
            match order {
                Order::Serve => {
                    let Some((dns, hatch, settings)) = doors.take() else { continue };
                    let (exposed, cluster) = (standby.exposed.clone(), cluster.clone());
                    let (standby, status, feed) = (standby.clone(), status.clone(), feed.clone());
                    tokio::spawn(super::feed::ask_for_warrants(feed.clone()));
                    let sites = standby.clone();
                    let status = move || {
                        let mut status = standby.status(status.lock().clone());
                        feed.iter().for_each(|it| it.report(&mut status));
                        status
                    };
                    let port = septet_server::Entrance::of_hatch(hatch)?;
                    tokio::spawn(http::serve_status(
                        port,
                        settings.listed(),
                        cluster,
                        status,
                        None,
                    ));
                    let is_site = Some(Box::new(move |host| sites.is_site(host)) as _);
                    let options = Options { settings, is_site, ..Options::default() };
                    let updates = Arc::new(NoUpdates(
                        "this site's disk is full, failing or missing, and it takes no updates",
                    ));
                    server = Some(septet_server::serve_with(options, dns, exposed, updates)?);
                    warden::report(Report::Serving);
                }
                Order::Warrant(warrant) => feed.iter().for_each(|it| it.show(warrant)),
                Order::Attestation(signed) => feed.iter().for_each(|it| it.respond(signed)),
                Order::Problems(problems) => status.lock().problems = problems,
                Order::Recovery(progress) => status.lock().recovery = progress,
                Order::Retire => {
                    if let Some(server) = server {
                        server.stop(Grace::of(UPDATE_GRACE)).await;
                    }
                    septet_server::totals::finish();
                    std::process::exit(0);
                }
                Order::Ticket(_)
                | Order::Alone
                | Order::Cue(_)
                | Order::SendVote(_)
                | Order::Notice(_)
                | Order::ConfirmDisk
                | Order::DistrustClock
                | Order::PledgeForGood => {}
            }
        }
        // What it has not read by then waits in the sockets for the incarnation's next process.
        if let Some(server) = server {
            server.stop(Grace::of(UPDATE_GRACE)).await;
        }
        Ok(())
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_ledger::testing::Log;

    #[test]
    fn signatures_expire_by_a_date_that_is_within_a_day_of_the_logs_or_is_confirmed() {
        const HOUR_MS: u64 = 3_600_000;
        let hours_believed = |hours: u64, is_confirmed: bool| {
            let (date_ms, uptime_ms) = (as_ms(SystemTime::now()), since_boot().as_millis() as u64);
            let mut log = Log::new(1, 1);
            log.time_ms = date_ms - hours * HOUR_MS;
            log.make_key();
            log.append(|block| block.sign_more = true);
            let version = Arc::new(log.versions.pop().unwrap().0);
            let confirmation = is_confirmed.then_some(Confirmation { date_ms, uptime_ms });
            let expiry_time_s = expiry_clock(7, [confirmation, None])(&version, Duration::ZERO);
            let since_s = expiry_time_s - version.seal().claim.time_s();
            (since_s + 1_800) / 3_600
        };
        assert_eq!([(20, false), (720, true)].map(|it| hours_believed(it.0, it.1)), [20, 720]);
        assert_eq!(hours_believed(720, false), 0, "a wrong date must not darken the zone");
    }
}
