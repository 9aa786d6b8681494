//! A [`Mirror`] as a process, behind the sockets that its warden holds. It is here because it shares a
//! stand-in's runtime, HTTP port and pipes, and uses nothing else of a replica.

use super::{bulk_threads, client_threads, diskless, http, peer_ports::PeerPorts, warden};
use anyhow::{Context as _, Result};
use commonware_macros::select;
use septet_ledger::handover::{Order, Report};
use septet_mirror::Mirror;
use septet_protocol::encode;
use septet_server::{
    Entrance, Grace, Hatch, NoUpdates, Options, Serials, Server, Settings, Sockets,
};
use std::{
    fs::File,
    io::{BufReader, BufWriter},
    net::Ipv4Addr,
    sync::{Arc, Weak},
    thread,
    time::{Duration, Instant},
};

/// How often it looks whether it has something to tell its warden.
const LOOK_AGAIN: Duration = Duration::from_millis(100);

/// If a new process neither serves nor fetches for so long, its site does not serve. Its predecessor then
/// refuses queries too, and nothing is lost by taking over.
const SITE_IS_DOWN: Duration = Duration::from_secs(15);

/// These are in the books, which a mirror lacks. Its status leaves them out, since a default would be false.
const UNKNOWN_FIELDS: [&str; 7] = [
    "level",
    "max_level",
    "serial_period_ms",
    "key_period",
    "frozen",
    "braked_keys",
    "mass_changing_keys",
];

/// What the warden gives a mirror.
pub struct MirrorSetup {
    /// It has not been run.
    pub mirror: Mirror,
    /// For queries.
    pub dns: Sockets,
    /// How they are served.
    pub settings: Settings,
    /// For status, metrics and health.
    pub http: Hatch,
    /// Brings the zone of its predecessor.
    pub inheritance: Option<File>,
    /// Takes its own to its successor.
    pub bequest: Option<File>,
}

/// Runs the mirror until its warden retires it or is gone.
pub fn run_mirror(setup: MirrorSetup) -> Result<()> {
    let MirrorSetup { mirror, dns, settings, http, inheritance, mut bequest } = setup;
    bulk_threads(true).build_global().context("cannot start threads")?;
    septet_server::totals::start()?;
    let (mirror, no_ports) = (Arc::new(mirror), PeerPorts::bind(Ipv4Addr::LOCALHOST.into(), &[])?);
    let (linking, inheriting) = (mirror.clone(), Arc::new(()));
    let mut told = Told { inheriting: Arc::downgrade(&inheriting), ..Told::default() };
    diskless::run_on_thread("link", no_ports, async move |ctx| {
        inheritance
            .into_iter()
            .for_each(|pipe| inherit(&linking, BufReader::new(pipe), inheriting.clone()));
        drop(inheriting);
        linking.run(ctx).await;
    })?;
    let (mut orders, mut doors, mut server) = (warden::orders(), Some((dns, http, settings)), None);
    client_threads().context("cannot start the threads for clients")?.block_on(async {
        loop {
            let order = select! {
                order = orders.recv() => order.unwrap_or(Order::Retire),
                _ = tokio::time::sleep(LOOK_AGAIN) => {
                    told.update(&mirror);
                    continue;
                },
            };
            match order {
                Order::Serve if server.is_none() => {
                    server = doors.take().map(|doors| serve(&mirror, doors)).transpose()?;
                    warden::report(Report::Serving);
                }
                Order::Recovery(_) => {
                    let (mirror, pipe) = (mirror.clone(), bequest.take());
                    thread::spawn(move || pipe.map(|it| mirror.bequeath(BufWriter::new(it))));
                }
                Order::Retire => {
                    let grace = told.query_wait.max(mirror.node.timing.query_wait);
                    if let Some(server) = server {
                        server.stop(Grace::of(grace)).await;
                    }
                    septet_server::totals::finish();
                    std::process::exit(0);
                }
                _ => {}
            }
        }
    })
}

/// Takes the leaves from `pipe`. The journal behind them is read while the mirror runs, up to where its own begins.
fn inherit(mirror: &Arc<Mirror>, mut pipe: BufReader<File>, inheriting: Arc<()>) {
    match (mirror.inherit(&mut pipe), mirror.journal.clone()) {
        (Err(error), _) => tracing::warn!(
            "it fetches the whole zone, since its predecessor's is of no use: {error}"
        ),
        (Ok(_), None) => {}
        (Ok(head), Some(journal)) => {
            let (mirror, mut progress) = (mirror.clone(), Progress::default());
            thread::spawn(move || {
                let outcome = journal.take_over_until(pipe, head, || progress.is_over(&mirror));
                let (bytes, span) = journal.extent();
                tracing::info!(bytes, ?span, ?outcome, "it has taken over the journal for IXFR");
                drop(inheriting);
            });
        }
    }
}

/// Tells when a new process has all that it can get from its site.
#[derive(Default)]
struct Progress {
    idle_since: Option<Instant>,
}

impl Progress {
    fn is_over(&mut self, mirror: &Mirror) -> bool {
        let since = self.idle_since.unwrap_or_else(Instant::now);
        self.idle_since = (!mirror.is_fetching()).then_some(since);
        mirror.serves() || self.idle_since.is_some_and(|since| since.elapsed() > SITE_IS_DOWN)
    }
}

fn serve(
    mirror: &Arc<Mirror>,
    (dns, hatch, settings): (Sockets, Hatch, Settings),
) -> Result<Server> {
    let (own, cluster) = (mirror.clone(), mirror.node.cluster.clone());
    let port = Entrance::of_hatch(hatch)?;
    tokio::spawn(http::serve_status_without(
        &UNKNOWN_FIELDS,
        port,
        settings.listed(),
        cluster,
        move || own.status(),
        None,
    ));
    let updates = Arc::new(NoUpdates("this is a mirror: send updates to the sites' replicas"));
    let serials = Serials::of(mirror.journal.clone()).into();
    let options = Options { settings, serials, ..Options::default() };
    Ok(septet_server::serve_with(options, dns, mirror.exposed.clone(), updates)?)
}

/// What the warden knows.
#[derive(Default)]
struct Told {
    /// Lasts until all has been read from the predecessor.
    inheriting: Weak<()>,
    progress: Progress,
    has_caught_up: bool,
    has_served: bool,
    is_in_first_fetch: bool,
    is_transferring: bool,
    has_missed_a_pause: bool,
    roster_height: u64,
    /// The longest that its replica has allowed, by the table of delays in force.
    query_wait: Duration,
}

impl Told {
    fn update(&mut self, mirror: &Mirror) {
        if self.progress.is_over(mirror)
            && self.inheriting.strong_count() == 0
            && !self.has_caught_up
        {
            self.has_caught_up = true;
            let exposed = mirror.exposed.view().exposed.clone();
            warden::report(Report::StateBytes(
                exposed.map_or(0, |it| it.snapshot.trie().size_bytes()),
            ));
            warden::report(Report::Loaded);
        }
        self.has_served = self.has_served || mirror.serves();
        let fetches =
            !self.has_served && self.inheriting.strong_count() == 0 && mirror.is_fetching();
        if std::mem::replace(&mut self.is_in_first_fetch, fetches) != fetches {
            warden::report(Report::FirstFetch(fetches));
        }
        let transfers = septet_server::is_transferring();
        if std::mem::replace(&mut self.is_transferring, transfers) != transfers {
            warden::report(Report::Transferring(transfers));
        }
        if mirror.exposed.has_missed_a_pause() && !self.has_missed_a_pause {
            self.has_missed_a_pause = true;
            warden::report(Report::MissedPause);
        }
        let query_wait = mirror.exposed.view().wait_limit;
        if query_wait > self.query_wait {
            self.query_wait = query_wait;
            warden::report(Report::QueryWait(query_wait));
        }
        if let Some(roster) = mirror.roster().filter(|it| it.height() != self.roster_height) {
            self.roster_height = roster.height();
            warden::report(Report::Moved(encode(&roster).into()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::SystemTime;

    /// Bug 1140.
    #[test]
    fn the_time_for_reading_a_predecessors_zone_does_not_count_as_its_site_being_down() {
        let cluster = septet_ledger::testing::Log::new(1, 0).cluster;
        let (uptime, date) = (Arc::new(septet_server::uptime), Arc::new(SystemTime::now));
        let node = septet_follower::Node::new(cluster, 1, uptime, date).unwrap();
        let mirror = Mirror::new(node, &[1; 32].into(), (Ipv4Addr::LOCALHOST, 1).into());
        let mut progress = Progress { idle_since: Instant::now().checked_sub(2 * SITE_IS_DOWN) };
        assert!(!progress.is_over(&mirror));
    }
}
