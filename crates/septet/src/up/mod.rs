//! `septet up`: a whole cluster on one machine, each site with its own processes and folder.
//!
//! It is only a convenience over the commands that set up separate machines. It holds no site's
//! keys, and takes no part in what the sites do.

mod dir;
mod mirrors;
mod ports;
mod probe;
mod sample;
mod set_up;
mod wardens;
mod welcome;

pub(crate) use dir::site_folder;

use crate::{
    cluster_file, genesis, import,
    process::{note, say},
    progress::Progress,
    site::{ConfirmDate, Refresh},
};
use anyhow::{Context, Result, ensure};
use dir::{Dir, Memory};
use ports::{HOST, Ports};
use probe::Probe;
use septet_client::{Cluster, RegistrarEntry, ReplicaEntry};
use septet_ledger::{CannotVote, Genesis, MirrorCard, Site, Status};
use septet_warden::{Config, files, retry_while_replica_dies};
use septet_zone::Name;
use signal_hook::consts::{SIGINT, SIGTERM};
use std::{
    env,
    num::NonZeroUsize,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Duration,
};
use wardens::Wardens;

pub(crate) const DEFAULT_DIR: &str = "septet-cluster";

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What to run. A cluster that is resumed keeps its zone, registrars, sites and timing.
#[derive(Debug, clap::Args)]
#[group(id = "up")]
pub struct Options {
    /// The cluster's folder. If it already holds a cluster, that is resumed
    #[arg(long, default_value = DEFAULT_DIR)]
    pub dir: PathBuf,
    /// The zone file to import [default: a small sample]
    #[arg(long, value_name = "FILE")]
    zone: Option<PathBuf>,
    /// The zone's name [default: quill.]
    #[arg(long, value_name = "NAME", value_parser = import::parse_name)]
    origin: Option<Name>,
    /// Lines of `name registrar`. Names that are not listed belong to r1
    #[arg(long, value_name = "FILE")]
    owners: Option<PathBuf>,
    /// Make keys for r1 to rN, besides any other registrar in --owners [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=100_000))]
    registrars: Option<u32>,
    /// In place of --registrars: a backup's file `registrars`. They keep their roles and limits, and
    /// get new keys
    #[arg(long, value_name = "FILE", conflicts_with = "registrars")]
    restore_registrars: Option<PathBuf>,
    /// 4, 7 or 10 sites, of which 1, 2 or 3 may fail [default: 7]
    #[arg(long, value_name = "N", value_parser = parse_sites)]
    sites: Option<Site>,
    /// The first of 100 ports. Site i serves DNS on PORT + i [default: as last time, or 5300]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=i64::from(Ports::MAX_BASE)))]
    port: Option<u16>,
    /// How often each replica is replaced with a clean one, or `off`
    #[arg(long, value_name = "TIME", default_value_t)]
    refresh: Refresh,
    /// Query threads for each replica and mirror [default: half of its share of the cores]
    #[arg(long, value_name = "N")]
    workers: Option<NonZeroUsize>,
    /// Mirrors for each site, which serve DNS from PORT + 100 on [default: as last time, or 0]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(..=i64::from(MirrorCard::MAX_PER_SITE)))]
    mirrors: Option<u16>,
    /// Leave a replica that dies down, until `septet site start`
    #[arg(long)]
    no_restart: bool,
    /// A site that is cut off serves what it has, marked, though it may be stale. Kept in site.toml
    #[arg(long)]
    serve_stale: bool,
    /// The `timekeeper` and the `never_paused` that the lab gives all sites and mirrors, in place of theirs.
    #[arg(skip)]
    pub clock: Option<(Option<septet_server::outside::NamedClock>, Option<bool>)>,
    #[command(flatten)]
    confirm_date: ConfirmDate,
    /// The cluster's settings
    #[command(flatten)]
    pub timing: genesis::Timing,
}

fn parse_sites(text: &str) -> Result<Site> {
    text.parse().ok().filter(|n| [4, 7, 10].contains(n)).context("a cluster has 4, 7 or 10 sites")
}

/// Runs a cluster until SIGINT or SIGTERM. `replica_args` adds to each site's replica command,
/// and `on_ready` is called just before `ready` is printed.
pub fn run(
    options: Options,
    replica_args: &dyn Fn(&Genesis, Site) -> Result<Vec<String>>,
    on_ready: &dyn Fn() -> Result<()>,
) -> Result<()> {
    let stop = Stop::on_signals()?;
    let confirmation = options.confirm_date.replica_arg()?;
    let program = env::current_exe().context("cannot find this executable")?;
    let dir = Dir::open(&options.dir)?;
    let (genesis, memory) = match dir.recall()? {
        Some(memory) => resume(&dir, &options, memory)?,
        None => set_up::run(&dir, &options, &program)?,
    };
    let mirrors = mirrors::plan(&dir, genesis.sites.len() as Site, memory.mirrors, memory.port)?;
    configure(&dir, &genesis, memory.port, &mirrors, &options)?;
    let mut cluster = describe(&dir, &genesis, memory)?;
    cluster.mirrors = mirrors.iter().map(|it| it.entry.clone()).collect();

    stop.be_orderly();
    let mut wardens =
        Wardens::new(program, options.refresh, options.no_restart, genesis.sites.len());
    for card in &genesis.sites {
        let args = replica_args(&genesis, card.id)?.into_iter().chain(confirmation.clone());
        wardens.start(card.id, dir.site(card.id), args.collect())?;
    }
    mirrors.iter().try_for_each(|it| wardens.start_mirror(&it.name, &it.folder))?;
    let founded = septet_ledger::Cluster::new(genesis.clone())?;
    wait_until_ready(&dir, &founded, &mut cluster, &mut wardens, &stop)?;
    if !stop.is_asked() {
        on_ready()?;
        say(welcome::text(&dir, &cluster));
    }
    while !stop.is_asked() {
        wardens.revive()?;
        thread::sleep(POLL_INTERVAL);
    }
    drop(wardens);
    note(format_args!("stopped; the cluster stays in {}", dir.path().display()));
    Ok(())
}

fn resume(dir: &Dir, options: &Options, memory: Memory) -> Result<(Genesis, Memory)> {
    let genesis = genesis::load(&dir.genesis_file())?;
    let (name, origin, sites) = (dir.path().display(), &genesis.origin, genesis.sites.len());
    ensure!(
        options.origin.as_ref().is_none_or(|given| given.fmt_with_dot().to_string() == *origin)
            && options.sites.is_none_or(|given| usize::from(given) == sites)
            && options.timing.algorithm.is_none_or(
                |it| it == genesis.algorithm.unwrap_or(septet_ledger::keys::Algorithm::Ed25519)
            )
            && options.timing.serial_period.is_none_or(|it| it == genesis.serial_period)
            && options.timing.applied_to(genesis.settings) == genesis.settings,
        "{name} holds a cluster with another origin, number of sites or timing (see its \
         genesis.json): leave those options out to resume it, or choose another --dir"
    );
    note(format_args!("resuming {origin} with {sites} sites, from {name}"));
    let files = [&options.zone, &options.owners, &options.restore_registrars];
    if files.iter().any(|it| it.is_some()) || options.registrars.is_some() {
        note("--zone, --owners and the options for registrars count only for a new cluster");
    }

    let mirrors = options.mirrors.unwrap_or(memory.mirrors);
    let memory = Memory { port: options.port.unwrap_or(memory.port), mirrors, ..memory };
    for card in &genesis.sites {
        let folder = dir.site(card.id);
        drop(folder.lock()?);
        let ports = Ports { first_peer: card.peer_port, ..Ports::of(card.id, memory.port) };
        retry_while_replica_dies(&folder, || ports.check_free())?;
    }
    let first_peer = genesis.sites[0].peer_port;
    if first_peer != Ports::of(1, memory.port).first_peer {
        note(format_args!("the sites' own links keep their ports, from {first_peer} on"));
    }
    dir.remember(&memory)?;
    Ok((genesis, memory))
}

fn configure(
    dir: &Dir,
    genesis: &Genesis,
    port: u16,
    mirrors: &[mirrors::Planned],
    options: &Options,
) -> Result<()> {
    // The other half is for ordering and signing.
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let share = NonZeroUsize::new(cores / genesis.sites.len() / 2).unwrap_or(NonZeroUsize::MIN);
    for card in &genesis.sites {
        let (folder, ports) = (dir.site(card.id), Ports::of(card.id, port));
        let before = Config::load(&folder)?;
        let lacks_witness = before.witness.is_none();
        if lacks_witness {
            files::create_private_dir(&dir.path().join(dir::WITNESSES))?;
        }
        let (timekeeper, never_paused) =
            options.clock.unwrap_or((before.timekeeper, before.never_paused));
        let mut config = Config {
            witness: before.witness.or_else(|| Some(["..", dir::WITNESSES].iter().collect())),
            dns_listen: ports::dns_addresses(ports.dns),
            dns_redirected: ports.dns != card.dns_port,
            http_listen: (HOST, ports.http).into(),
            workers: options.workers.or(Some(share)),
            serve_stale: options.serve_stale || before.serve_stale,
            timekeeper,
            never_paused,
            ..before
        };
        mirrors::admit(mirrors, genesis, ports, config.workers, &mut config)?;
        if lacks_witness {
            // All sites get theirs at once, so none could be recovered.
            let cluster = septet_ledger::Cluster::new(genesis.clone())?;
            let witness = septet_warden::witness::WitnessFile::of(&folder, &config, &cluster)?;
            witness.map_or(Ok(()), |it| it.adopt(&folder))?;
        }
        config.save(&folder)?;
    }
    Ok(())
}

/// All of cluster.json but the key.
fn describe(dir: &Dir, genesis: &Genesis, memory: Memory) -> Result<Cluster> {
    let mut cluster = cluster_file::without_key(genesis)?;
    for replica in &mut cluster.replicas {
        let (folder, ports) = (dir.site(replica.id), Ports::of(replica.id, memory.port));
        *replica = ReplicaEntry {
            pid_file: Some(dir.relative(&folder.pid_file())),
            data_dir: Some(dir.relative(&folder.data_dir())),
            secrets_dir: Some(dir.relative(&folder.secrets_dir())),
            ..ReplicaEntry::remote(replica.id, HOST, ports.dns, ports.http)
        };
    }
    for (registrar, file) in genesis.registrars.iter().zip(memory.private_key_files) {
        cluster.registrars.push(RegistrarEntry {
            name: registrar.name.clone(),
            sig0_name: registrar.sig0_name.clone(),
            sig0_private_key_file: Some(file),
        });
    }
    Ok(cluster)
}

/// Writes cluster.json as soon as there is a key, so that `septet status` works while a large
/// zone is being signed. Returns once every site and mirror answers, or when asked to stop.
fn wait_until_ready(
    dir: &Dir,
    founded: &septet_ledger::Cluster,
    cluster: &mut Cluster,
    wardens: &mut Wardens,
    stop: &Stop,
) -> Result<()> {
    let replicas = cluster.replicas.iter().map(|it| (it.id, it.dns_address()));
    let servers = replicas.chain(cluster.mirrors.iter().map(|it| (it.site, it.dns_address())));
    let probe = |(site, address)| Ok((site, Probe::new(address, &cluster.origin)?));
    let mut silent = servers.map(probe).collect::<Result<Vec<_>>>()?;
    let mut progress = Progress::new();
    while !stop.is_asked() {
        // Ctrl-C reaches the wardens too.
        wardens.check().or_else(|error| if stop.is_asked() { Ok(()) } else { Err(error) })?;
        let reports = septet_client::status(cluster);
        check_room(dir, &reports, founded.faults())?;
        if cluster.dnskey.is_empty() && cluster_file::learn_key(founded, cluster).is_some() {
            files::write_json(&dir.cluster_file(), cluster)?;
        }
        if !cluster.dnskey.is_empty() {
            // Each probe that fails may take a while, and there may be many mirrors.
            let answering = silent.iter().take_while(|(_, probe)| probe.is_answered()).count();
            silent.drain(..answering);
        }
        let Some(&(id, _)) = silent.first() else { break };
        progress.show_site(id, reports[usize::from(id) - 1].as_ref());
        thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// Fails if full disks have stopped the first signing. Sites that have a zone go on serving it.
fn check_room(dir: &Dir, reports: &[Option<Status>], faults: usize) -> Result<()> {
    let reports = || reports.iter().flatten();
    let stopped = reports().filter(|it| it.cannot_vote == Some(CannotVote::DiskFailing));
    ensure!(
        stopped.count() <= faults || reports().any(|it| it.earliest_expiry_s.is_some()),
        "the disk of {} is too full to sign the zone, or fails. Make room for five times the \
         signed zone at each site (see docs/sizing.md), and run this again to resume",
        dir.path().display()
    );
    Ok(())
}

/// SIGINT and SIGTERM. They end a set-up on the spot, which is safe (see [`dir`]).
struct Stop {
    asked: Arc<AtomicBool>,
    abrupt: Arc<AtomicBool>,
}

impl Stop {
    fn on_signals() -> Result<Self> {
        let stop = Self { asked: Arc::default(), abrupt: Arc::new(AtomicBool::new(true)) };
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register_conditional_shutdown(signal, 0, stop.abrupt.clone())?;
            signal_hook::flag::register(signal, stop.asked.clone())?;
        }
        Ok(stop)
    }

    fn be_orderly(&self) {
        self.abrupt.store(false, Ordering::SeqCst);
    }

    fn is_asked(&self) -> bool {
        self.asked.load(Ordering::SeqCst)
    }
}
