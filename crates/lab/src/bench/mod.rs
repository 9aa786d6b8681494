//! `septet-lab bench`: starts a cluster, loads it with updates and queries, and checks its answers.
//!
//! Both loads are open loops, and every latency counts from when the request was due. So a cluster
//! that stalls cannot slow the load down, and hide the stall. [`Report`] defines each figure.
//! [`larkspur`] is one such run at a registry's full size, and [`ask`] loads any name server.

pub mod ask;
mod audit;
pub mod client;
pub mod elsewhere;
pub mod larkspur;
mod options;
mod proxies;
pub mod recovery;
mod registrars;
mod report;
mod resolvers;
pub mod rivals;
mod run;
mod schedule;
mod survey;
mod tally;
mod usage;

pub use options::Options;
pub use report::{Report, UNSAVED_MS};

use crate::{
    cluster::{Cluster, Guard, PATIENCE, Process},
    delay::CLIENTS_SITE,
    model::Checker,
};
use anyhow::{Context, Result};
use client::{Client, Orders};
use run::{Replica, Run};
use std::{
    collections::BTreeSet,
    path::Path,
    sync::{atomic::Ordering::Relaxed, mpsc},
    thread::{self, ScopedJoinHandle},
    time::{Duration, Instant},
};
use tokio::{
    runtime::Runtime,
    signal::unix::{SignalKind, signal},
};
use usage::Usage;

/// When the full check falls this far behind, samples are judged by their code alone.
const WAITING_SAMPLES: usize = 10_000;
const FAVOURED_NICENESS: i32 = -10;
const SECOND_NS: u64 = 1_000_000_000;
const MAX_SECONDS_BETWEEN_NOTES: u32 = 10;

/// Runs the benchmark, with progress on standard error.
pub fn run(options: Options) -> Result<Report> {
    Ok(measure(options, false, |_, _| {})?.0)
}

/// With `restart`, wardens start their dead replicas again. `each_second` sees the load's seconds.
fn measure(
    options: Options,
    restart: bool,
    each_second: impl FnMut(&Cluster, u32),
) -> Result<(Report, Run)> {
    options.check()?;
    septet_server::make_room_for_files()?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;

    eprintln!("starting {} sites on a zone of {} delegations", options.sites, options.size);
    let began = Instant::now();
    let cluster = start_cluster(&options, restart, &runtime)?;
    let setup = began.elapsed();
    for site in cluster.sites().rev().take(options.dead.into()) {
        eprintln!("killing the replica of site {site}");
        cluster.kill(site);
    }

    let away = Duration::from_millis(options.guard_delay_ms.unwrap_or(0).into());
    let guard = options.guard.as_ref().map(|m| Guard::start_away(&cluster, away, &["--mode", m]));
    let guard = guard.transpose()?;
    let run = Run::on(&options, &cluster, guard.as_ref());
    let mut usage = load(&options, &cluster, &run, each_second)?;
    usage.guard_cpu = guard.and_then(|guard| guard.process().cpu_time());
    eprintln!("looking for every saved update at every live replica");
    let missing = missing_updates(&cluster, &run)?;
    usage.read_disk(&cluster);
    usage.read_status(&cluster);
    let report = Report::new(options, &run, &usage, missing, setup);
    if report.wrong_answers + report.unsaved > 0 {
        eprint!("{}", cluster.log_tails());
    }
    Ok((report, run))
}

fn start_cluster(options: &Options, restart: bool, runtime: &Runtime) -> Result<Cluster> {
    if let Some(folder) = &options.elsewhere.cluster {
        return Cluster::elsewhere(folder);
    }
    let dir = tempfile::Builder::new().prefix("septet-bench-").tempdir()?;
    remove_when_interrupted(dir.path(), runtime)?;
    let builder = Cluster::builder();
    if restart { builder } else { builder.no_restart() }
        .lab()
        .zone(&options.zone())
        .annex(options.rivals.names(), options.rivals.registrars() + options.colluders())
        .sites(options.sites)
        .workers(options.workers)
        .mirrors(options.mirrors.unwrap_or(0))
        .args([match &options.delays {
            Some(file) => format!("--delays={}", std::path::absolute(file)?.display()),
            None => format!("--delay-ms={}", options.delay_ms),
        }])
        .args(options.clock.map(|clock| format!("--clock={}", clock.name())))
        .args(options.refresh.iter().flat_map(|period| ["--refresh", period]))
        .args(options.serial_period.iter().flat_map(|period| ["--serial-period", period]))
        .args(options.algorithm.iter().flat_map(|number| ["--algorithm", number]))
        .args(options.hostile.iter().map(|role| format!("--hostile={role}")))
        .args(["--attack-from", "cue"])
        .args(&options.up_args)
        .patience(PATIENCE + Duration::from_millis(5) * options.size)
        .verbose()
        .start_in(dir)
}

/// The cluster's processes end with this one, but its folder would stay, and may hold gigabytes.
fn remove_when_interrupted(dir: &Path, runtime: &Runtime) -> Result<()> {
    let _inside = runtime.enter();
    for kind in [SignalKind::interrupt(), SignalKind::terminate()] {
        let (mut signals, dir) = (signal(kind)?, dir.to_owned());
        runtime.spawn(async move {
            if signals.recv().await.is_some() {
                crate::cluster::abandon(&dir);
                std::process::exit(128 + kind.as_raw_value());
            }
        });
    }
    Ok(())
}

/// Runs both loads to their end.
fn load(
    options: &Options,
    cluster: &Cluster,
    run: &Run,
    mut each_second: impl FnMut(&Cluster, u32),
) -> Result<Usage> {
    let checker = Checker::new(&run.model, &cluster.first_dnskey()?)?;
    let delays = options.delays.as_ref().map(|_| cluster.genesis().settings.delays);
    let home = options.home.unwrap_or(CLIENTS_SITE);
    let one_way = |site| delays.map_or(Duration::ZERO, |it| it.one_way(home, site));
    let mut delaying = Vec::new();
    let file = cluster.file_by_proxies(one_way, |path, to| {
        let orders = Orders::Delay(proxies::Orders::new(&path, to));
        Client::spawn_all([orders].into_iter()).map(|it| delaying.extend(it))
    })?;
    let updates = registrars::orders(run, cluster, &file, options)?;
    let mut updating = Client::spawn_all(updates.into_iter().map(Orders::Update))?;
    let mut asking = Client::spawn_all(options.demand().orders(run).map(Orders::Ask))?;
    let mut vying =
        Client::spawn_all(options.rivals.orders(run, cluster).into_iter().map(Orders::Vie))?;
    let pids = [&updating, &asking, &vying, &delaying].into_iter().flatten().map(Client::pid);
    let pids = Vec::from_iter(pids);
    eprintln!("loading it for {} s, from {} processes", options.seconds, pids.len());
    for client in asking.iter().filter(|_| options.favour_queries) {
        favour(client.pid()).context("--favour-queries cannot raise a priority: run it as root")?;
    }
    let mut usage = Usage::start(cluster, options.plan().gang(), &pids);
    usage.registrars = updating.iter().filter_map(|it| Process::find(it.pid())).collect();
    options.elsewhere.await_begin()?;
    run.start(updating.iter_mut().chain(&mut asking).chain(&mut vying))?;
    cluster.attack(&options.plan().to_string());

    let (sampler, samples) = mpsc::sync_channel(WAITING_SAMPLES);
    thread::scope(|scope| {
        scope.spawn(|| audit::judge_samples(run, checker, samples));
        let mut threads = Vec::new();
        for client in updating {
            threads.push(scope.spawn(|| client.listen(|news| registrars::hear(run, news))));
        }
        for client in vying {
            threads.push(scope.spawn(|| client.listen(|news| rivals::hear(run, news))));
        }
        for (client, sampler) in asking.into_iter().zip(std::iter::repeat(sampler)) {
            let listen = move || client.listen(|news| resolvers::hear(run, &sampler, news));
            threads.push(scope.spawn(listen));
        }
        for second in 0..=options.seconds {
            run.clock().sleep_until(u64::from(second) * SECOND_NS);
            usage.read(cluster);
            conduct(options, cluster, run, second);
            each_second(cluster, second);
        }
        threads.into_iter().try_for_each(join)
    })?;
    Ok(usage)
}

fn favour(thread: u32) -> rustix::io::Result<()> {
    let thread = rustix::process::Pid::from_raw(thread as i32);
    rustix::process::setpriority_process(thread, FAVOURED_NICENESS)
}

/// Kills what is to be killed in this second, and shows progress.
fn conduct(options: &Options, cluster: &Cluster, run: &Run, second: u32) {
    for victim in run.replicas.iter().filter(|replica| replica.kill_at_s == Some(second)) {
        eprintln!("killing the replica of site {}", victim.site);
        cluster.kill(victim.site);
    }
    // Each second, since replicas come and go. So a thread may be gone by now.
    let sites = cluster.sites().filter(|_| options.favour_queries);
    for replica in sites.filter_map(|site| cluster.replica(site)) {
        replica.threads_named("udp-").for_each(|thread| _ = favour(thread));
    }
    let between_notes = options.seconds.div_ceil(20).min(MAX_SECONDS_BETWEEN_NOTES);
    if second > 0 && second.is_multiple_of(between_notes) {
        let tally::Findings { saved, checked, stale, wrong, .. } = &run.findings;
        let [saved, checked, stale, wrong] =
            [saved, checked, stale, wrong].map(|n| n.load(Relaxed));
        let due = run.model.changes().partition_point(|change| change.due_ns <= run.now_ns());
        eprintln!(
            "{second:4} of {} s: {saved} of {due} updates saved; \
             {checked} answers checked in full; {stale} stale, {wrong} wrong",
            options.seconds
        );
    }
}

/// Counts the saved updates that some live replica does not show.
fn missing_updates(cluster: &Cluster, run: &Run) -> Result<usize> {
    let owing = Vec::from_iter((0..run.replicas.len()).filter(|&at| run.replicas[at].is_owing()));
    let dnskey = cluster.first_dnskey()?;
    let unseen = &survey::unseen(run, &dnskey, &owing)?;
    thread::scope(|scope| {
        let mut threads = Vec::new();
        for replica in owing {
            let checker = Checker::new(&run.model, &dnskey)?;
            threads
                .push(scope.spawn(move || audit::missing_updates(run, checker, replica, unseen)));
        }
        Ok(threads.into_iter().flat_map(join).collect::<BTreeSet<_>>().len())
    })
}

fn join<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
