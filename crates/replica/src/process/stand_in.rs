//! What a process does if the disk has no room for it or takes no writes, or if a volume is missing.
//!
//! Somebody must answer meanwhile. So it loads the zone from whatever data folders the site has, and
//! takes the queries when it is told to. It has no lease, so it refuses them unless its peers pledge
//! an [outage](crate::outage). It writes nothing and has no keys. It ends as soon as the disk
//! is fit again. A missing volume may have taken the zone with it, and may stay away for long, so it
//! then keeps a [`Mirror`] of its peers' versions.

use super::{Setup, UPDATE_GRACE, client_threads, http, warden};
use crate::{Confirmation, dates::date_believed_alone};
use anyhow::{Context as _, Result, bail};
use commonware_macros::select;
use commonware_runtime::{Storage, tokio as runtime};
use commonware_utils::sync::Mutex;
use rustix::{fs::OFlags, io::Errno};
use septet_follower::{
    store::{self, DataFolder, FolderOnDisk, Room},
    sync::{self, Mirror},
};
use septet_ledger::{
    Block, CannotVote, Cluster, Phase, Roster, Site, Status, Version,
    handover::{Order, Report},
};
use septet_protocol::{
    Timing,
    outage::{Inquiry, Policy, Witness},
    served,
    timing::as_ms,
    wire::{Reply, Request},
};
use septet_server::{Exposed, Grace, NoUpdates, Options, View, uptime};
use septet_zone::Claim;
use std::{
    fs::File,
    io::Write as _,
    net::TcpStream,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// A mirror rests for this long, and for so many times as long as its last fetch took.
const MIRROR_PAUSE: Duration = Duration::from_secs(2);
const MIRROR_PAUSE_RATIO: u32 = 4;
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

fn image_bytes(version: &Version) -> u64 {
    store::image_bytes([&version.state().zone, &version.state().books])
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
    if !setup.is_new || file_bytes(&own) > 0 || check_room(&disks(setup), most_bytes).is_ok() {
        return Ok(None);
    }
    let is_too_large = |it: &Arc<Version>| check_room(&disks(setup), image_bytes(it)).is_err();
    Ok(newest(setup)?.filter(is_too_large))
}

/// The newest version in its own data folder and the site's others.
fn newest(setup: &Setup) -> Result<Option<Arc<Version>>> {
    let own = setup.data_dir.join(setup.incarnation.to_string());
    newest_version(&setup.cluster, [&setup.sources[..], &[own]].concat())
}

/// The newest version of the whole zone in these data folders, which are only read.
pub fn newest_version(cluster: &Cluster, folders: Vec<PathBuf>) -> Result<Option<Arc<Version>>> {
    let sources: Vec<_> = folders.into_iter().map(FolderOnDisk).collect();
    let load = store::foreign_version::<<runtime::Context as Storage>::Blob>(&sources, cluster);
    Ok(futures::executor::block_on(load)?.filter(|version| version.seal().claim.whole))
}

/// Stands in until the disk has room for `version`.
pub fn until_there_is_room(setup: Setup, version: Arc<Version>) -> Result<()> {
    let (disks, bytes) = (disks(&setup), image_bytes(&version));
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

/// What a process that stands in shows to clients and operators.
struct Shown {
    cluster: Arc<Cluster>,
    timing: Timing,
    policy: Policy,
    exposed: Exposed,
    status: Mutex<Status>,
    /// Its version, and what its peers say.
    known: Mutex<(Option<Arc<Version>>, Inquiry)>,
    /// The uptime at which it got that version.
    got_at: Mutex<Duration>,
    boot_id: u32,
    confirmation: Option<Confirmation>,
}

impl Shown {
    fn new(
        cluster: Arc<Cluster>,
        policy: Policy,
        confirmation: Option<Confirmation>,
        status: Status,
    ) -> Self {
        let (exposed, timing) = (Exposed::default(), Timing::new(&cluster.genesis.settings));
        exposed.publish(View { cut_off: true, ..View::default() });
        let signature_lifetime_s = cluster.genesis.settings.signature_lifetime_s;
        let status = Mutex::new(Status { state: Phase::CutOff, signature_lifetime_s, ..status });
        let founders = Roster::at_genesis(&cluster.genesis);
        let known = Mutex::new((None, Inquiry::new(cluster.clone(), policy, &founders, uptime())));
        let (got_at, boot_id) = (Mutex::default(), super::boot_id().unwrap_or_default());
        Self { cluster, timing, policy, exposed, status, known, got_at, boot_id, confirmation }
    }

    /// The time by which it judges whether a signature of `version` has expired.
    fn expiry_time_s(&self, version: &Version) -> u32 {
        let (claim, now) = (version.seal().claim, uptime());
        let own = Block {
            leader: self.status.lock().id,
            time_ms: as_ms(SystemTime::now()),
            uptime_ms: now.as_millis() as u64,
            boot_id: self.boot_id,
            ..Block::default()
        };
        let believed_ms =
            date_believed_alone(&version.state().progress.clock, &own, self.confirmation);
        let held_ms = now.saturating_sub(*self.got_at.lock()).as_millis() as u64;
        Claim { time_ms: believed_ms.max(claim.time_ms + held_ms), ..claim }.time_s()
    }

    /// Publishes what follows from all that it knows.
    fn conclude(&self) {
        let (Some(version), inquiry) = &mut *self.known.lock() else { return };
        let conclusion = inquiry.conclude(version, version.state().progress.epoch, None, uptime());
        let (newest, expiry_time_s) = (served(&self.cluster, version), self.expiry_time_s(version));
        self.exposed.publish(conclusion.unleased_view(newest, Some(expiry_time_s), &self.timing));
    }

    /// Keeps asking `site` for pledges. Never ends.
    fn inquire(&self, site: Site) {
        let (mut witness, mut connection, mut other_port) = (Witness::default(), None, false);
        loop {
            let version = self.known.lock().0.clone();
            let state = version.as_ref().map(|version| version.state());
            let Some((state, card)) =
                state.and_then(|it| Some((it, it.affairs.roster.card(site)?)))
            else {
                std::thread::sleep(PROBE_INTERVAL);
                continue;
            };
            let (to, asked_at) = (card.member.identity, uptime());
            let question = witness.question(to, state.progress.epoch, rand::random());
            self.known.lock().1.tally.note_question(site, asked_at);
            let address = card.transfer_address(card.member.incarnation ^ u64::from(other_port));
            let dial = || TcpStream::connect_timeout(&address, self.timing.silence).ok();
            let answer = connection.take().or_else(dial).and_then(|mut stream| {
                stream.set_nodelay(true).ok()?;
                let reply =
                    sync::ask_blocking(&mut stream, &self.cluster, Request::Pledge(question));
                let Ok(Reply::Pledge(answer)) = reply else { return None };
                connection = Some(stream);
                Some(answer)
            });
            // A successor listens on the site's other port.
            other_port ^= answer.is_none();
            let successors = state.affairs.incarnations().filter(|it| it.0 == site);
            let successors = successors.map(|it| it.1.identity).filter(|it| *it != to);
            let until = asked_at + self.timing.longest_lease();
            let word = witness.hear(&question, &Vec::from_iter(successors), answer, until);
            let pause = word.pause(&self.timing);
            if let (newest, inquiry) = &mut *self.known.lock()
                && epoch_of(newest) == epoch_of(&version)
            {
                inquiry.tally.hear(site, word, uptime());
            }
            self.conclude();
            std::thread::sleep((asked_at + pause).saturating_sub(uptime()));
        }
    }

    fn show(&self, version: Arc<Version>) {
        let mut known = self.known.lock();
        let before = known.0.replace(version.clone());
        *self.got_at.lock() = uptime();
        // Rule: a replaced incarnation's pledge does not bind its successor.
        if epoch_of(&before) != epoch_of(&known.0) {
            known.1 = Inquiry::new(
                self.cluster.clone(),
                self.policy,
                &version.state().affairs.roster,
                uptime(),
            );
        }
        drop(known);
        self.conclude();
        let (claim, state) = (version.seal().claim, version.state());
        let mut status = self.status.lock();
        (status.serial, status.height) = (Some(claim.serial), claim.height);
        status.key_period = state.affairs.period.as_ref().map_or(0, |period| period.number);
        status.earliest_expiry_s =
            Some(state.progress.renewal.earliest_expiry_s(&self.cluster.genesis.settings));
    }
}

fn epoch_of(version: &Option<Arc<Version>>) -> Option<u64> {
    version.as_ref().map(|version| version.state().progress.epoch)
}

/// Shows each version that `mirror` gets, from a thread of its own.
fn follow(mut mirror: Mirror, shown: Arc<Shown>, mut is_loaded: bool) -> Result<()> {
    let work = move || {
        loop {
            let started = Instant::now();
            if let Some(version) = mirror.newer_version() {
                shown.show(Arc::new(version));
                if !std::mem::replace(&mut is_loaded, true) {
                    warden::report(Report::Loaded);
                }
                std::thread::sleep(started.elapsed() * MIRROR_PAUSE_RATIO);
            }
            std::thread::sleep(MIRROR_PAUSE);
        }
    };
    std::thread::Builder::new().spawn(work).map(drop).context("cannot start a thread")
}

/// Answers from `version`, when it is told to, until it is retired or the disk is fit again.
fn run(setup: Setup, version: Option<Arc<Version>>, is_unfit: impl Fn() -> bool) -> Result<()> {
    let Setup { site, incarnation, stands_in, replaced, .. } = setup;
    let reason = if stands_in { CannotVote::FoldersAway } else { CannotVote::DiskFailing };
    let status = Status { id: site, incarnation, cannot_vote: Some(reason), ..Status::default() };
    let cluster = Arc::new(setup.cluster);
    let shown = Arc::new(Shown::new(cluster.clone(), setup.policy, setup.confirmation, status));
    version.iter().for_each(|version| shown.show(version.clone()));
    for card in &cluster.genesis.sites {
        let (shown, site) = (shown.clone(), card.id);
        std::thread::Builder::new()
            .spawn(move || shown.inquire(site))
            .context("cannot start a thread")?;
    }
    if stands_in {
        let mut peers = if replaced.is_empty() { cluster.genesis.sites.clone() } else { replaced };
        peers.retain(|card| card.id != site);
        let is_loaded = version.is_some();
        let mirror = Mirror::new(cluster, peers, version, setup.transfer_bytes_per_s);
        follow(mirror, shown.clone(), is_loaded)?;
    }
    let mut settings = setup.dns_settings;
    settings.nsid.get_or_insert_with(|| format!("site-{site}"));
    let (mut orders, mut server) = (warden::orders(), None);
    let mut doors = Some((setup.dns, setup.http, settings));
    client_threads().context("cannot start the threads for clients")?.block_on(async {
        while is_unfit() {
            let order = select! {
                order = orders.recv() => order.unwrap_or(Order::Retire),
                _ = tokio::time::sleep(PROBE_INTERVAL) => continue,
            };
            match order {
                Order::Serve => {
                    let Some((dns, hatch, settings)) = doors.take() else { continue };
                    let (exposed, shown) = (shown.exposed.clone(), shown.clone());
                    let cluster = shown.cluster.clone();
                    let status = move || {
                        septet_protocol::status_of_view(
                            &shown.exposed.view(),
                            shown.status.lock().clone(),
                        )
                    };
                    let port = septet_server::Entrance::of_hatch(hatch)?;
                    tokio::spawn(http::serve_status(port, settings.listed(), cluster, status));
                    let options = Options { settings, ..Options::default() };
                    let updates = Arc::new(NoUpdates(
                        "this site's disk is full, failing or missing, and it takes no updates",
                    ));
                    server = Some(septet_server::serve_with(options, dns, exposed, updates)?);
                    warden::report(Report::Serving);
                }
                Order::Problems(problems) => shown.status.lock().problems = problems,
                Order::Recovery(progress) => shown.status.lock().recovery = progress,
                Order::Retire => {
                    if let Some(server) = server {
                        server.stop(Grace { updates: UPDATE_GRACE, queries: UPDATE_GRACE }).await;
                    }
                    std::process::exit(0);
                }
                Order::Ticket(_) | Order::Alone | Order::ConfirmDisk | Order::PledgeForGood => {}
            }
        }
        // What it has not read by then waits in the sockets for the incarnation's next process.
        if let Some(server) = server {
            server.stop(Grace { updates: UPDATE_GRACE, queries: UPDATE_GRACE }).await;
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
            let (date_ms, uptime_ms) = (as_ms(SystemTime::now()), uptime().as_millis() as u64);
            let mut log = Log::new(1, 1);
            log.time_ms = date_ms - hours * HOUR_MS;
            log.make_key();
            log.append(|block| block.sign_more = true);
            let version = Arc::new(log.versions.pop().unwrap().0);
            let confirmation = is_confirmed.then_some(Confirmation { date_ms, uptime_ms });
            let status = Status { id: 7, ..Status::default() };
            let shown = Shown::new(log.cluster, Policy::default(), confirmation, status);
            shown.show(version.clone());
            let since_s =
                shown.exposed.view().newest_seal_s.unwrap() - version.seal().claim.time_s();
            (since_s + 1_800) / 3_600
        };
        assert_eq!([(20, false), (720, true)].map(|it| hours_believed(it.0, it.1)), [20, 720]);
        assert_eq!(hours_believed(720, false), 0, "a wrong date must not darken the zone");
    }
}
