//! A [`Mirror`] as a process, behind the sockets that its warden holds. It is here because it shares a
//! stand-in's runtime, HTTP port and pipes, and uses nothing else of a replica.

use super::{client_threads, diskless, http, peer_ports::PeerPorts, start_bulk_threads, warden};
use anyhow::{Context as _, Result};
use commonware_macros::select;
use septet_ledger::{
    Phase,
    handover::{Order, Report},
};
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
    time::Duration,
};

/// How often it looks whether it has something to tell its warden.
const LOOK_AGAIN: Duration = Duration::from_millis(100);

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
    start_bulk_threads(true)?;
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
                        server.stop(Grace { updates: grace, queries: grace }).await;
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
fn inherit(mirror: &Mirror, mut pipe: BufReader<File>, inheriting: Arc<()>) {
    if let Err(error) = mirror.inherit(&mut pipe) {
        tracing::warn!("it fetches the whole zone, since its predecessor's is of no use: {error}");
    } else if let Some(journal) = mirror.journal.clone() {
        thread::spawn(move || {
            let (outcome, (bytes, span)) = (journal.take_over(pipe), journal.extent());
            tracing::info!(bytes, ?span, ?outcome, "it has taken over the journal for IXFR");
            drop(inheriting);
        });
    }
}

fn serve(
    mirror: &Arc<Mirror>,
    (dns, hatch, settings): (Sockets, Hatch, Settings),
) -> Result<Server> {
    let (own, cluster) = (mirror.clone(), mirror.node.cluster.clone());
    let port = Entrance::of_hatch(hatch)?;
    tokio::spawn(http::serve_status(port, settings.listed(), cluster, move || own.status(), None));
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
    has_caught_up: bool,
    roster_height: u64,
    /// The longest that its replica has allowed, by the table of delays in force.
    query_wait: Duration,
}

impl Told {
    fn update(&mut self, mirror: &Mirror) {
        let status = mirror.status();
        let can_serve = status.state == Phase::Serving || status.is_in_outage;
        if can_serve && self.inheriting.strong_count() == 0 && !self.has_caught_up {
            self.has_caught_up = true;
            warden::report(Report::Loaded);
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
