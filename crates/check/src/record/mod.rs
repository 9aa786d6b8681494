//! The clients: an open-loop load of updates and questions, then an audit of all that was written.
//! They judge nothing.

mod bulk;
mod net;
mod registrar;
mod resolver;
mod stamps;

use std::fs::File;
use std::io::{BufWriter, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU16, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::cluster::Cluster;
use crate::dns::workload::{Names, RegistrarKey};
use crate::history::{Header, Lag, Line, Micros, Server, unix_us};

/// Beyond this many updates without an outcome, the registrars wait.
const UNDECIDED_MAX: usize = 400;
/// A rescue takes long, and meanwhile each is sent to the sites of every cluster twice a second.
const UNDECIDED_IN_RESCUE_MAX: usize = 50;
const LINES_QUEUED_MAX: usize = 65_536;
const LAG_PROBE_US: Micros = 10_000;
const LAG_NOTED_FROM_US: Micros = 50_000;

/// The size of the load.
#[derive(Args, Clone)]
pub struct Load {
    /// Decides the workload, and the faults
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Updates a second. Each saved one is followed at once by two questions
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..))]
    pub updates: u32,
    /// Further questions a second, each put to every server
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    pub questions: u32,
    /// How many delegations the registrars fight over
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    pub hot_names: u16,
    /// Further updates a second, pipelined over TCP. Each 500 take one more registrar's key
    #[arg(long, default_value_t = 0)]
    pub bulk: u32,
    /// Another key than the cluster's signs the zone, or will: with algorithm 13, or in a rollover
    #[arg(long)]
    pub other_keys: bool,
}

impl Load {
    /// How many keys the bulk updates take.
    pub fn bulk_registrars(&self) -> u32 {
        self.bulk.div_ceil(bulk::RATE_EACH)
    }
}

/// What to record.
#[derive(Args)]
pub struct Options {
    /// The cluster's description
    #[arg(long, value_name = "FILE")]
    pub cluster: PathBuf,
    /// Registrars' .private files, each beside its .key [default: those in the cluster file]
    #[arg(long, value_name = "FILE", num_args = 1..)]
    pub keys: Vec<PathBuf>,
    /// Also ask this guard, which must run in `fresh` mode
    #[arg(long, value_name = "ADDR:PORT")]
    pub guard: Vec<SocketAddr>,
    /// The sites of clusters that a scene will found
    #[arg(skip)]
    pub successors: Vec<(u8, SocketAddr)>,
    /// How many staged names a scene will change
    #[arg(skip)]
    pub staged_names: u16,
    /// Where to write the history
    #[arg(long, value_name = "FILE")]
    pub history: PathBuf,
    /// How long the load lasts. SIGINT or SIGTERM ends it sooner. The audit follows either way
    #[arg(long, default_value_t = 60)]
    pub seconds: u64,
    #[command(flatten)]
    #[expect(missing_docs, reason = "clap would show it as the command's description")]
    pub load: Load,
}

/// What all clients share.
struct Clients {
    began: Instant,
    names: Names,
    quorum: usize,
    servers: Vec<(Server, SocketAddr)>,
    keys: Vec<RegistrarKey>,
    /// This key and all later ones send only bulk updates.
    first_bulk_key: usize,
    /// For each hot name, the update last saved there and its registrar. It steers the load.
    holders: Mutex<Vec<Option<(u64, usize)>>>,
    updates_begun: AtomicU64,
    query_id: AtomicU16,
    load_ended: watch::Sender<bool>,
    lines: mpsc::SyncSender<Line>,
}

impl Clients {
    fn now_us(&self) -> Micros {
        self.began.elapsed().as_micros() as Micros
    }

    /// Where updates go.
    fn sites(&self) -> impl Iterator<Item = (u8, SocketAddr)> {
        self.servers.iter().filter_map(|&(server, address)| match server {
            Server::Replica(site) => Some((site, address)),
            _ => None,
        })
    }

    fn write(&self, line: Line) {
        // If the writer has failed, its error ends the recording.
        let _ = self.lines.send(line);
    }
}

/// The `record` command.
pub fn command(options: &Options) -> Result<()> {
    record(options, async {
        let mut terminate = signal(SignalKind::terminate()).expect("the runtime takes signals");
        tokio::select! {
            _ = terminate.recv() => {}
            _ = tokio::signal::ctrl_c() => {}
        }
    })
}

/// Records until the time is up or `stop` is ready.
pub fn record(options: &Options, stop: impl Future<Output = ()>) -> Result<()> {
    let (_, files_max) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, files_max, files_max)?;
    let _stamping = stamps::keep_enabled()?;
    let file = File::create(&options.history)
        .with_context(|| format!("cannot create {}", options.history.display()))?;
    let (lines, queued) = mpsc::sync_channel(LINES_QUEUED_MAX);
    let clients = Arc::new(prepare(options, lines)?);
    let writer = thread::spawn(move || write_lines(file, &queued));
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    runtime.block_on(async move {
        let watching = tokio::spawn(watch_lag(clients.clone()));
        let load_ended_us = offer_load(&clients, options, stop).await;
        watching.abort();
        resolver::audit(&clients, &options.load).await;
        clients.write(Line::End { load_ended_us });
    });
    writer.join().map_err(|_| anyhow!("the writer panicked"))?.context("writing the history")
}

fn prepare(options: &Options, lines: mpsc::SyncSender<Line>) -> Result<Clients> {
    let cluster = Cluster::read(&options.cluster)?;
    let mut key_files = options.keys.clone();
    if key_files.is_empty() {
        let folder = options.cluster.parent().unwrap_or(Path::new("."));
        key_files
            .extend(cluster.registrars.iter().map(|it| folder.join(&it.sig0_private_key_file)));
    }
    ensure!(!key_files.is_empty(), "the cluster file names no registrar: give --keys");
    let first_bulk_key = key_files.len().saturating_sub(options.load.bulk_registrars() as usize);
    ensure!(first_bulk_key > 0, "there are too few keys for --bulk");
    let mut servers = Vec::new();
    for replica in &cluster.replicas {
        servers.push((Server::Replica(replica.id), replica.address()?));
    }
    for (at, mirror) in cluster.mirrors.iter().enumerate() {
        let number = cluster.mirrors[..=at].iter().filter(|it| it.id == mirror.id).count();
        servers.push((Server::Mirror(mirror.id, number.try_into()?), mirror.address()?));
    }
    servers.extend(options.successors.iter().map(|&(site, at)| (Server::Replica(site), at)));
    servers.extend((1..).map(Server::Guard).zip(options.guard.iter().copied()));

    let (began, unix_us) = (Instant::now(), unix_us());
    let header = Header {
        unix_us,
        origin: cluster.origin,
        dnskey: cluster.dnskey,
        other_keys: options.load.other_keys,
        tag: format!("check{:08x}", (unix_us / 1000) as u32),
        servers: servers.iter().map(|(server, _)| *server).collect(),
    };
    let clients = Clients {
        began,
        names: Names::of(&header),
        quorum: header.quorum(),
        servers,
        keys: key_files.iter().map(|file| RegistrarKey::read(file)).collect::<Result<_>>()?,
        first_bulk_key,
        holders: Mutex::new(vec![None; options.load.hot_names.into()]),
        updates_begun: AtomicU64::new(0),
        query_id: AtomicU16::new(0),
        load_ended: watch::Sender::new(false),
        lines,
    };
    clients.write(Line::Header(header));
    Ok(clients)
}

fn write_lines(file: File, lines: &mpsc::Receiver<Line>) -> Result<()> {
    let mut out = BufWriter::new(file);
    for line in lines {
        serde_json::to_writer(&mut out, &line)?;
        out.write_all(b"\n")?;
        if matches!(line, Line::End { .. }) {
            break;
        }
    }
    Ok(out.flush()?)
}

/// Runs among the clients, and waits for its turn as they do.
async fn watch_lag(clients: Arc<Clients>) {
    loop {
        let due_us = clients.now_us() + LAG_PROBE_US;
        sleep(Duration::from_micros(LAG_PROBE_US as u64)).await;
        let late_us = clients.now_us() - due_us;
        if late_us >= LAG_NOTED_FROM_US {
            clients.write(Line::Lag(Lag { due_us, late_us }));
        }
    }
}

/// Returns, once every client has finished, the time at which no more were started.
async fn offer_load(
    clients: &Arc<Clients>,
    options: &Options,
    stop: impl Future<Output = ()>,
) -> Micros {
    let load = &options.load;
    let [mut update_due, mut question_due] = [load.updates, load.questions].map(|per_second| {
        let mut due = interval(Duration::from_secs(1) / per_second);
        due.set_missed_tick_behavior(MissedTickBehavior::Burst);
        due
    });
    let [mut update_rng, mut question_rng] = [load.seed, !load.seed].map(ChaCha8Rng::seed_from_u64);
    let places =
        if options.successors.is_empty() { UNDECIDED_MAX } else { UNDECIDED_IN_RESCUE_MAX };
    let undecided = Arc::new(Semaphore::new(places));
    let mut tasks = JoinSet::new();
    for key in clients.first_bulk_key..clients.keys.len() {
        tasks.spawn(bulk::send(clients.clone(), key, load.bulk / load.bulk_registrars()));
    }
    let time_up = sleep(Duration::from_secs(options.seconds));
    tokio::pin!(stop, time_up);
    loop {
        tokio::select! {
            () = &mut stop => break,
            () = &mut time_up => break,
            Some(done) = tasks.join_next() => done.expect("a client panicked"),
            _ = update_due.tick() => if let Ok(place) = undecided.clone().try_acquire_owned() {
                let id = clients.updates_begun.fetch_add(1, Ordering::Relaxed);
                let rng = ChaCha8Rng::from_rng(&mut update_rng);
                tasks.spawn(registrar::update(clients.clone(), id, rng, place));
            },
            _ = question_due.tick() => {
                let rng = ChaCha8Rng::from_rng(&mut question_rng);
                tasks.spawn(resolver::ask_anything(clients.clone(), load.hot_names, rng));
                if options.staged_names > 0 {
                    let rng = ChaCha8Rng::from_rng(&mut question_rng);
                    tasks.spawn(resolver::ask_staged(clients.clone(), options.staged_names, rng));
                }
            }
        }
    }
    let ended_us = clients.now_us();
    clients.load_ended.send_replace(true);
    tasks.join_all().await;
    ended_us
}
