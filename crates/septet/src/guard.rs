//! `septet guard`: serves the zone to local resolvers, from replicas that it does not trust.

use crate::{
    metrics_port::serve_metrics,
    process::{log_to_stderr, say},
};
use anyhow::{Context, Result, ensure};
use septet_client::{
    Cluster, RECENT, RegistrarKey,
    guard::{self, Config, Guard, TsigKey},
};
use std::{net::SocketAddr, num::NonZeroUsize, path::PathBuf, sync::Arc, thread, time::Duration};
use tokio::signal::unix::{SignalKind, signal};

/// Each holds a connection at every site, so more must be asked for.
const DEFAULT_MAX_WORKERS: usize = 4;

/// What it takes for an answer to go out unmarked.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Mode {
    /// The word of enough sites that one is honest: answers include every saved update
    Fresh,
    /// One site's proof: a hostile one can hold back updates for --max-age
    Nearest,
}

/// Where to listen, and whom to ask.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The cluster's cluster.json
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// Where to take queries and updates, over UDP and TCP
    #[arg(long, value_name = "ADDR:PORT", value_parser = septet_server::read_address::<53>)]
    listen: SocketAddr,
    /// What it takes for an answer to go out unmarked
    #[arg(long, value_enum, default_value_t = Mode::Fresh)]
    mode: Mode,
    /// For how long a hostile site can hide an update in `nearest` mode
    #[arg(long, value_name = "TIME", default_value = "5s", value_parser = crate::values::duration)]
    max_age: Duration,
    /// Pass on marked data though too few sites know of an outage. It may lack saved updates
    #[arg(long)]
    serve_stale: bool,
    /// A registrar's K*.private file, to sign the updates of clients that have --tsig-key
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// Sign those updates that bear this TSIG key, from any address, and allow AXFR with it
    #[arg(long, value_name = "FILE", requires = "key")]
    tsig_key: Option<PathBuf>,
    /// Sign updates without a TSIG, from loopback. Every user of this machine can then act as the registrar
    #[arg(long, requires = "key", conflicts_with = "tsig_key")]
    plain_updates: bool,
    /// Serve /metrics here, with each site's lies
    #[arg(long, value_name = "ADDR:PORT")]
    metrics: Option<SocketAddr>,
    /// Query threads [default: one for each core, up to 4]
    #[arg(long, value_name = "N")]
    workers: Option<NonZeroUsize>,
    #[command(flatten)]
    rollback: crate::rollback::Options,
}

/// Runs until SIGINT or SIGTERM.
pub fn run(options: Options) -> Result<()> {
    ensure!(options.max_age <= RECENT, "--max-age can be {RECENT:?} at most");
    septet_warden::Stderr::never_block();
    log_to_stderr();
    septet_server::make_room_for_files().context("cannot raise the limit on open files")?;
    let cores = thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let cluster = Cluster::load(&options.cluster)?;
    let (rollbacks, opened) = options.rollback.open(&cluster);
    if let Err(error) = opened {
        tracing::warn!("no seal is remembered, so an earlier rollback would be missed: {error}");
    }
    if let Some(outcome) = options.rollback.accept(&rollbacks) {
        tracing::warn!("{outcome}");
    }
    if options.key.is_some() && options.tsig_key.is_none() && !options.plain_updates {
        tracing::warn!(
            "--key signs nothing without --tsig-key or --plain-updates: see docs/guard.md"
        );
    }
    let config = Config {
        cluster,
        rollbacks,
        listen: options.listen,
        mode: match options.mode {
            Mode::Fresh => guard::Mode::Fresh,
            Mode::Nearest => guard::Mode::Nearest(options.max_age),
        },
        serve_stale: options.serve_stale,
        workers: options.workers.map_or(cores.min(DEFAULT_MAX_WORKERS), NonZeroUsize::get),
        key: options.key.map(RegistrarKey::load).transpose()?,
        tsig_key: options.tsig_key.map(TsigKey::load).transpose()?,
        plain_updates: options.plain_updates,
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(serve(config, options.metrics))
}

async fn serve(config: Config, metrics: Option<SocketAddr>) -> Result<()> {
    let mut interrupted = signal(SignalKind::interrupt())?;
    let mut terminated = signal(SignalKind::terminate())?;
    let (origin, sites) = (config.cluster.origin.clone(), config.cluster.replicas.len());
    let guard = Arc::new(Guard::start(config)?);
    if let Some(address) = metrics {
        let guard = guard.clone();
        serve_metrics(address, move || guard.metrics())?;
    }
    guard.ready().await;
    let (origin, address, in_reach) =
        (origin.fmt_with_dot(), guard.address(), guard.in_reach().len());
    say(format_args!("ready: guarding {origin} on {address} with {in_reach} of {sites} sites"));
    septet_warden::systemd::ready(&format!("guarding {origin} on {address}"));
    tokio::select! {
        _ = interrupted.recv() => Ok(()),
        _ = terminated.recv() => Ok(()),
    }
}
