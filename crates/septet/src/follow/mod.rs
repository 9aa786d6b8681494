//! `septet follow`: keeps the cluster equal to a hidden primary.
//!
//! The `store` has a copy of each side. `transfer` keeps up the primary's, and `chain` the cluster's. For
//! each name that changes in either, `plan` finds what is due. That waits in the `backlog`, passes the
//! `gate`, and is sent as an update that requires the name to be just as the copy has it.
//! `journal/follow.md` has the reasons.

mod backlog;
mod chain;
mod gate;
mod metrics;
mod notify;
mod plan;
mod row;
mod service;
mod spool;
mod store;
#[cfg(feature = "testing")]
pub mod testing;
#[cfg(test)]
mod tests;
mod transfer;

use crate::{
    metrics_port::serve_metrics,
    process::log_to_stderr,
    stamp::no_proof,
    sync::{limits, plan::Sender},
};
use anyhow::{Context, Result, ensure};
use gate::Gate;
use metrics::Metrics;
use plan::Planner;
use septet_client::{Client, Cluster, RegistrarKey, guard::TsigKey, operators, primary::Primary};
use septet_ledger::{Role, history::Registrars};
use septet_zone::Owner;
use service::{Event, Service};
use signal_hook::consts::{SIGINT, SIGTERM};
use std::{
    net::SocketAddr,
    path::PathBuf,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
};
use store::Store;

/// Whom to follow, and how far to trust it.
#[derive(Debug, clap::Args)]
#[command(after_help = "\
It prints `ready` once all that it can change matches, and runs until SIGINT or SIGTERM.
The names that it cannot change are in the file `skipped` in the state folder.")]
pub struct Options {
    /// The cluster's cluster.json
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// The K*.private file of a back end
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The name server that has the zone as it should be, signed or not
    #[arg(long, value_name = "ADDR[:PORT]", value_parser = septet_server::read_address::<53>)]
    primary: SocketAddr,
    /// A folder for its copies of the zone
    #[arg(long, value_name = "DIR")]
    state: PathBuf,
    /// Take NOTIFY here, over UDP and TCP. The primary is also polled
    #[arg(long, value_name = "ADDR:PORT")]
    listen: Option<SocketAddr>,
    /// The key that it shares with the primary, as `tsig-keygen` writes it. Needed beyond loopback
    #[arg(long, value_name = "FILE")]
    tsig_key: Option<PathBuf>,
    /// Stop if more than this share of the zone would change within an hour. 100 is no limit
    #[arg(long, value_name = "PERCENT", value_parser = limits::parse_percent, default_value_t = limits::DEFAULT_PERCENT)]
    max_change: f64,
    /// A shell command that gets the changes on standard input. Stop if it fails
    #[arg(long, value_name = "COMMAND")]
    check: Option<String>,
    // Lets the primary undo what other keys have saved. It is off because an emergency change would be
    // gone within seconds. Turn it on if nothing else may change delegations. See journal/follow.md.
    /// Make the primary the only truth: also change the names that other keys have changed
    #[arg(long)]
    primary_wins: bool,
    /// Serve /metrics here
    #[arg(long, value_name = "ADDR:PORT")]
    metrics: Option<SocketAddr>,
}

/// Runs until SIGINT or SIGTERM.
pub fn run(options: Options) -> Result<()> {
    septet_warden::Stderr::never_block();
    log_to_stderr();
    for address in [options.primary].into_iter().chain(options.listen) {
        ensure!(
            options.tsig_key.is_some() || address.ip().to_canonical().is_loopback(),
            "{address} is beyond loopback, so --tsig-key is needed: without TSIG, anyone on the path could change the zone"
        );
    }
    let (cluster, key) = (Cluster::load(&options.cluster)?, RegistrarKey::load(&options.key)?);
    let tsig = options.tsig_key.map(TsigKey::load).transpose()?.unwrap_or_default();
    let (origin, mut store) =
        (cluster.origin.clone(), Store::open(&options.state, &cluster.origin)?);

    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let _inside = runtime.enter();
    let metrics = Arc::new(Mutex::new(Metrics::default()));
    if let Some(address) = options.metrics {
        let metrics = metrics.clone();
        serve_metrics(address, move || metrics.lock().expect("a panic ends the process").page())?;
    }
    // The backlog bounds the outcomes, and there is one reading and one NOTIFY at most.
    let ((events, arrivals), is_notified) = (mpsc::channel(), Arc::new(AtomicBool::new(false)));
    if let Some(address) = options.listen {
        let (events, is_notified) = (events.clone(), is_notified.clone());
        let wake = Box::new(move || {
            if !is_notified.swap(true, Ordering::Relaxed) {
                let _has_ended = events.send(Event::Notify);
            }
        });
        let listener = notify::Listener { origin: origin.clone(), keys: tsig.keys().into(), wake };
        runtime.block_on(listener.start(address))?;
    }

    let (sender, own, registrars) = identify(&cluster, &key)?;
    if store.progress.position.is_none() {
        chain::fetch(&cluster, &mut store)?;
    }
    // A database that was closed need not be checked at the next start. A second signal ends it at once.
    let is_ending = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, is_ending.clone())?;
        signal_hook::flag::register(signal, is_ending.clone())?;
    }
    let service = Service {
        client: Client::new(&cluster).unordered(),
        cluster,
        key: Arc::new(key),
        own,
        primary: Primary { address: options.primary, origin, key: tsig.keys().first().cloned() },
        store,
        planner: Planner { sender, registrars, primary_wins: options.primary_wins },
        gate: Gate { max_percent: options.max_change, check: options.check },
        report: options.state.join("skipped"),
        metrics,
        events,
        is_notified,
        is_ending,
    };
    service.run(arrivals)
}

/// Whose `key` it is, with that registrar's number, and the names of all.
fn identify(cluster: &Cluster, key: &RegistrarKey) -> Result<(Sender, Owner, Registrars)> {
    let signer = key.name().clone();
    let registrars =
        septet_client::recent_changes(cluster).with_context(|| no_proof(cluster))?.registrars;
    let standing = operators::standing(cluster, &signer).with_context(|| {
        format!(
            "too few sites know a key with the name {}: see `septet status`",
            signer.fmt_with_dot()
        )
    })?;
    let name = &standing.registrar;
    let advice = format!("The operators can order `set-role {name} backend`");
    ensure!(standing.role != Role::DsOnly, "this key can change only DS records. {advice}");
    if standing.role != Role::Backend {
        tracing::warn!(
            "this key is no back end's, so other registrars' names are skipped. {advice}"
        );
    }
    let own =
        registrars.named(name).with_context(|| format!("{name} is not yet in a sealed version"))?;
    Ok((Sender { standing, signer }, own, registrars))
}
