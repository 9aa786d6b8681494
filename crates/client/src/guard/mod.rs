//! The guard: a name server for one zone that holds no data, and trusts no single replica.
//!
//! `udp` or `tcp` takes a query. `inquiry` decides whom to ask, over the TLS connections of `line`, and
//! when it has heard enough. `hearing` checks each reply, and `sites` keeps the score. `gateway`
//! passes updates on. `docs/guard.md` states what all this guarantees.

mod arrival;
mod denials;
mod ear;
mod errands;
mod gateway;
mod hearing;
mod inquiry;
mod line;
mod marked;
mod metrics;
mod older_sites;
mod relay;
mod signed;
mod signers;
mod sites;
mod tcp;
mod told;
mod transfer;
mod tsig;
mod udp;
mod worker;

pub use sites::{Excuse, Lie};
pub use tsig::TsigKey;

use crate::{Cluster, RECENT, RegistrarKey, Rollback, RollbackDetector, trust::Trust};
use denials::PassedSoa;
use gateway::Gateway;
use septet_ledger::Site;
use septet_server::Sockets;
use septet_zone::{answer::Transport, proof::Verifier};
use signed::Signed;
use sites::Sites;
use std::{
    io,
    net::SocketAddr,
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};
use tokio::sync::watch;
use worker::Worker;

/// A guard that is killed forgets the seals of this last stretch of time.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// What it takes for an answer to go out unmarked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// The word of f+1 sites. The answer then includes every saved update.
    Fresh,
    /// The word of one site, for a version that f+1 sites have found new enough within this time.
    /// It counts as [`RECENT`] at most.
    Nearest(Duration),
}

/// How to run a guard.
pub struct Config {
    /// Only the origin, the key, and each replica's host and ports are used.
    pub cluster: Cluster,
    /// For UDP and TCP. Port 0 picks a free one.
    pub listen: SocketAddr,
    /// See [`Mode`].
    pub mode: Mode,
    /// Whether to pass on marked data though f+1 sites do not know of an outage.
    pub serve_stale: bool,
    /// Threads. Each has a connection of its own to every site.
    pub workers: usize,
    /// Signs the updates of local clients.
    pub key: Option<RegistrarKey>,
    /// What those clients must sign with.
    pub tsig_key: Option<TsigKey>,
    /// Without that, whether it signs for any client on loopback, and so for every user of the machine.
    pub plain_updates: bool,
    /// Remembers the newest seal. The guard saves it each second, and when it is dropped.
    pub rollbacks: RollbackDetector,
}

/// Where a message came from, and when.
#[derive(Clone, Copy)]
struct Sender {
    address: SocketAddr,
    /// None over UDP. An address does not identify a connection, since the next may have the same port.
    connection: Option<u64>,
    /// See [`arrival`].
    earliest_arrival: Duration,
}

impl Sender {
    fn transport(&self) -> Transport {
        self.connection.map_or(Transport::Udp, |_| Transport::Tcp)
    }
}

/// What the workers share.
struct Core {
    mode: Mode,
    serve_stale: bool,
    /// How long a site may hold a question. Zero if the cluster file does not say.
    query_wait: Duration,
    trust: Trust,
    verifier: Verifier,
    sites: Sites,
    gateway: Gateway,
    tsig_key: TsigKey,
    transfers: transfer::Transfers,
    rollbacks: RollbackDetector,
    passed_soa: PassedSoa,
    marked: marked::MarkedAnswers,
    /// How many [new rosters](RollbackDetector::new_rosters) no answer waits for any more.
    saved_rosters: std::sync::atomic::AtomicU64,
}

impl Core {
    /// Saves the newest seal until `stop` is closed, and logs each change for the worse.
    fn remember_seals(&self, stop: &mpsc::Receiver<()>) {
        let (mut was_saved, mut was_rolled_back) = (true, false);
        loop {
            let is_last = stop.recv_timeout(SAVE_INTERVAL) != Err(mpsc::RecvTimeoutError::Timeout);
            let (rollback, saved) = (self.rollbacks.rollback(), self.rollbacks.save());
            if let Some(error) = saved.as_ref().err().filter(|_| was_saved) {
                tracing::warn!("cannot remember the newest seal: {error}");
            }
            if let Some(rollback) = rollback.as_ref().filter(|_| !was_rolled_back) {
                tracing::error!("{rollback} Until then all queries get SERVFAIL.");
            }
            (was_saved, was_rolled_back) = (saved.is_ok(), rollback.is_some());
            if is_last {
                return;
            }
        }
    }

    fn max_age(&self) -> Duration {
        match self.mode {
            Mode::Fresh => RECENT,
            Mode::Nearest(max_age) => max_age.min(RECENT),
        }
    }
}

/// A running guard. Dropping it stops it.
pub struct Guard {
    core: Arc<Core>,
    workers: Vec<Arc<Worker>>,
    address: SocketAddr,
    _stop: watch::Sender<()>,
    /// The thread that saves the newest seal, and what keeps it going.
    saver: Option<(thread::JoinHandle<()>, mpsc::Sender<()>)>,
}

impl Drop for Guard {
    fn drop(&mut self) {
        if let Some((thread, stop)) = self.saver.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

impl Guard {
    /// Queries run on threads of their own, and updates on the caller's tokio runtime.
    pub fn start(config: Config) -> io::Result<Self> {
        let Config {
            cluster,
            listen,
            mode,
            serve_stale,
            workers,
            key,
            tsig_key,
            plain_updates,
            rollbacks,
        } = config;
        let no_key = |error| io::Error::other(format!("the cluster file's dnskey: {error}"));
        let trust = Trust::new(cluster.origin.clone(), cluster.zone_key().map_err(no_key)?);
        let unread = |fault: &crate::FileError| {
            io::Error::other(format!(
                "{fault}. What it holds keeps the guard from going back to older answers or \
                 repeating updates. If it cannot be mended, move it away"
            ))
        };
        if let Some(fault) = rollbacks.fault() {
            return Err(unread(fault));
        }
        let signed = Signed::open(rollbacks.path()).map_err(|fault| unread(&fault))?;
        let passed_soa = PassedSoa::open(&rollbacks);
        rollbacks.floor.raise(rollbacks.stored_height());
        let core = Arc::new(Core {
            mode,
            serve_stale,
            query_wait: Duration::from_millis(cluster.query_wait_ms.unwrap_or(0)),
            verifier: Verifier::new(trust.origin.clone(), trust.key),
            sites: Sites::new(&cluster),
            gateway: Gateway::new(&cluster, key, plain_updates && tsig_key.is_none(), signed),
            tsig_key: tsig_key.unwrap_or_default(),
            transfers: transfer::Transfers::new(&cluster),
            marked: marked::MarkedAnswers::open(trust.origin.clone(), &rollbacks),
            trust,
            rollbacks,
            passed_soa,
            saved_rosters: Default::default(),
        });
        let opened = septet_server::uptime();
        let Sockets { udp, tcp, .. } = Sockets::bind(&[listen], workers)?;
        let (address, stop) = (tcp[0].local_addr()?, watch::Sender::new(()));
        let (count, port) = (udp.len(), Arc::new(udp::Port::new(udp)));
        let mut workers = Vec::new();
        while workers.len() < count {
            let mut runtime = tokio::runtime::Builder::new_current_thread();
            let runtime = runtime.enable_all().on_thread_park(udp::linger).build()?;
            let worker = Arc::new(Worker::new(core.clone(), opened));
            let inside = runtime.enter();
            worker.connect();
            runtime.spawn(tcp::serve(worker.clone(), tcp[0].try_clone()?, tcp::capacity(count))?);
            runtime.spawn(port.clone().serve(worker.clone(), workers.len())?);
            drop(inside);
            let mut stopped = stop.subscribe();
            thread::Builder::new().name(format!("guard-{}", workers.len())).spawn(move || {
                septet_zone::trie::remember_hashes();
                drop(runtime.block_on(stopped.changed()));
            })?;
            workers.push(worker);
        }
        let (relaying, mut ended) = (core.clone(), stop.subscribe());
        tokio::spawn(async move {
            tokio::select! {
                () = relaying.gateway.relayed.follow_keys() => {}
                _ = ended.changed() => {}
            }
        });
        let (saving, (running, stopped)) = (core.clone(), mpsc::channel());
        let saver = thread::Builder::new().spawn(move || saving.remember_seals(&stopped))?;
        Ok(Self { core, workers, address, _stop: stop, saver: Some((saver, running)) })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Resolves once every site has been tried. Some, or all, may be out of reach.
    pub async fn ready(&self) {
        for worker in &self.workers {
            worker.has_tried_all().await;
        }
    }

    /// The sites that every worker can ask just now.
    pub fn in_reach(&self) -> Vec<Site> {
        let everywhere = |site: &Site| self.workers.iter().all(|worker| worker.reaches(*site));
        self.core.sites.numbers().filter(everywhere).collect()
    }

    /// Present while the sites lack the history that this guard remembers.
    pub fn rollback(&self) -> Option<Rollback> {
        self.core.rollbacks.rollback()
    }

    /// It shows no serial below that of the version at this height, even after a loss of power.
    pub fn flushed_floor(&self) -> u64 {
        self.core.rollbacks.floor.flushed()
    }

    /// The registrars whose keys it has fetched, to tell their updates from forgeries.
    pub fn known_registrars(&self) -> usize {
        self.core.gateway.relayed.signers.count()
    }

    /// How often `site` has been caught at `lie`.
    pub fn lies(&self, site: Site, lie: Lie) -> u64 {
        self.core.sites.lies(site, lie)
    }

    /// How often a reply of `site` was of no use through no proven fault.
    pub fn excuses(&self, site: Site, excuse: Excuse) -> u64 {
        self.core.sites.excuses(site, excuse)
    }
}
