//! `septet-lab bench`: starts a cluster, loads it with updates and queries, and checks its answers.
//!
//! Both loads are open loops, and every latency counts from when the request was due. So a cluster
//! that stalls cannot slow the load down, and hide the stall. [`Report`] defines each figure.

mod audit;
mod options;
mod registrars;
mod report;
mod resolvers;
mod tally;
mod usage;

pub use options::Options;
pub use report::{Report, UNSAVED_MS};

use crate::{
    cluster::{Cluster, Guard, PATIENCE},
    model::{Checker, Exchange, Model, Verdict},
};
use anyhow::Result;
use nix::sys::{
    resource::{Resource, getrlimit, setrlimit},
    socket::SockaddrIn,
};
use registrars::Registrars;
use resolvers::{Resolvers, Sample, Share};
use septet_ledger::Site;
use std::{
    collections::BTreeSet,
    path::Path,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{self, SyncSender},
    },
    thread::{self, ScopedJoinHandle},
    time::{Duration, Instant},
};
use tally::{Findings, Tally};
use tokio::{
    runtime::Runtime,
    signal::unix::{SignalKind, signal},
};
use usage::Usage;

/// What one thread sends and checks with time to spare. On loopback it also pays for delivery.
const QUERIES_PER_THREAD_S: u64 = 70_000;
/// When the full check falls this far behind, samples are judged by their code alone.
const WAITING_SAMPLES: usize = 10_000;
const SECOND_NS: u64 = 1_000_000_000;

/// What the threads of a run share.
struct Run {
    model: Model,
    /// Those that are honest, and alive when the load starts.
    replicas: Vec<Replica>,
    findings: Findings,
    span_ns: u64,
    /// The first reading of the clock starts the run.
    start: OnceLock<Instant>,
}

struct Replica {
    site: Site,
    address: SockaddrIn,
    /// Where its share of the load goes: to itself, or to the guard.
    front: SockaddrIn,
    killed: AtomicBool,
}

impl Replica {
    fn is_live(&self) -> bool {
        !self.killed.load(Relaxed)
    }
}

impl Run {
    fn new(options: &Options, cluster: &Cluster, guard: Option<&Guard>) -> Self {
        let span_ns = u64::from(options.seconds) * SECOND_NS;
        let gang = options.plan().gang();
        let replica = |site| {
            let address = SockaddrIn::new(127, 0, 0, 1, cluster.dns_address(site).port());
            let front =
                guard.map_or(address, |g| SockaddrIn::new(127, 0, 0, 1, g.address().port()));
            Replica { site, address, front, killed: AtomicBool::new(false) }
        };
        Self {
            model: Model::new(options.zone(), options.updates * options.seconds, span_ns),
            replicas: (1..=options.sites - options.dead)
                .filter(|site| !gang.contains(site))
                .map(replica)
                .collect(),
            findings: Findings::default(),
            span_ns,
            start: OnceLock::new(),
        }
    }

    fn instant(&self, time_ns: u64) -> Instant {
        *self.start.get_or_init(Instant::now) + Duration::from_nanos(time_ns)
    }

    fn now_ns(&self) -> u64 {
        self.instant(0).elapsed().as_nanos() as u64
    }

    fn sleep_until(&self, time_ns: u64) {
        thread::sleep(Duration::from_nanos(time_ns.saturating_sub(self.now_ns())));
    }

    fn note(&self, replica: usize, exchange: &Exchange, verdict: Verdict) {
        match verdict {
            Verdict::Right => {}
            Verdict::Stale => drop(self.findings.stale.fetch_add(1, Relaxed)),
            Verdict::Wrong(problem) => {
                let (name, rtype) =
                    (exchange.question.name(self.model.zone()), exchange.question.rtype);
                self.findings
                    .note_wrong(&self.replicas[replica], &format!("{name} {rtype}: {problem}"));
            }
        }
    }
}

/// Runs the benchmark, with progress on standard error.
pub fn run(options: Options) -> Result<Report> {
    options.check()?;
    let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files)?;
    let threads = 2 + options.updates as usize / 2_000;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;

    eprintln!("starting {} sites on a zone of {} delegations", options.sites, options.size);
    let began = Instant::now();
    let cluster = start_cluster(&options, &runtime)?;
    let setup = began.elapsed();
    for site in cluster.sites().rev().take(options.dead.into()) {
        eprintln!("killing the replica of site {site}");
        cluster.kill(site);
    }

    let away = Duration::from_millis(options.guard_delay_ms.unwrap_or(0).into());
    let guard = options.guard.as_ref().map(|m| Guard::start_away(&cluster, away, &["--mode", m]));
    let guard = guard.transpose()?;
    let run = Arc::new(Run::new(&options, &cluster, guard.as_ref()));
    let (tally, mut usage) = load(&options, &cluster, &run, &runtime)?;
    usage.guard_cpu = guard.and_then(|guard| guard.process().cpu_time());
    eprintln!("looking for every saved update at every live replica");
    let missing = missing_updates(&cluster, &run)?;
    usage.read_disk(&cluster);
    usage.read_lies(&cluster);
    let report = Report::new(options, &run, &tally, &usage, missing, setup);
    if report.wrong_answers + report.unsaved > 0 {
        eprint!("{}", cluster.log_tails());
    }
    Ok(report)
}

fn start_cluster(options: &Options, runtime: &Runtime) -> Result<Cluster> {
    let dir = tempfile::Builder::new().prefix("septet-bench-").tempdir()?;
    remove_when_interrupted(dir.path(), runtime)?;
    Cluster::builder()
        .lab()
        .zone(&options.zone())
        .sites(options.sites)
        .workers(options.workers)
        .no_restart()
        .args(["--delay-ms", &options.delay_ms.to_string()])
        .args(options.refresh.iter().flat_map(|period| ["--refresh", period]))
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
    run: &Arc<Run>,
    runtime: &Runtime,
) -> Result<(Tally, Usage)> {
    let (sampler, samples) = mpsc::sync_channel(WAITING_SAMPLES);
    let checker = Checker::new(&run.model, &cluster.description().dnskey)?;
    let registrars = Registrars::new(cluster, options.registrars, runtime)?;
    let resolvers = resolvers(options, run, sampler)?;
    eprintln!("loading it for {} s", options.seconds);
    let mut usage = Usage::start(cluster, options.plan().gang());
    cluster.attack(&options.plan().to_string());
    thread::scope(|scope| {
        scope.spawn(|| audit::judge_samples(run, checker, samples));
        let asking: Vec<_> =
            resolvers.into_iter().map(|share| scope.spawn(|| share.run())).collect();
        let updating = scope.spawn(|| registrars.run(run, runtime));
        conduct(options, cluster, run, &mut usage);
        join(updating)?;
        let mut tally = Tally::new(run.replicas.len());
        for thread in asking {
            tally.add(join(thread)?);
        }
        Ok((tally, usage))
    })
}

fn resolvers<'a>(
    options: &Options,
    run: &'a Run,
    sampler: SyncSender<Sample>,
) -> Result<Vec<Resolvers<'a>>> {
    let queries_per_s = u64::from(options.qps) * run.replicas.len() as u64;
    let threads = queries_per_s.div_ceil(QUERIES_PER_THREAD_S) as u32;
    let share = |thread| Share {
        thread,
        sockets: options.resolvers.div_ceil(threads) as usize,
        queries_per_s: queries_per_s as f64 / f64::from(threads),
        samples_per_s: f64::from(options.checks) / f64::from(threads),
    };
    (0..threads).map(|thread| Resolvers::new(run, share(thread), sampler.clone())).collect()
}

/// Once a second for the length of the load: kills what is to be killed, and shows progress.
fn conduct(options: &Options, cluster: &Cluster, run: &Run, usage: &mut Usage) {
    let mut victims = run.replicas.iter().rev();
    for second in 0..=options.seconds {
        run.sleep_until(u64::from(second) * SECOND_NS);
        usage.read(cluster);
        let kills = options.kill_at.iter().filter(|&&at| at == second).count();
        for victim in victims.by_ref().take(kills) {
            eprintln!("killing the replica of site {}", victim.site);
            victim.killed.store(true, Relaxed);
            cluster.kill(victim.site);
        }
        if second > 0 && second % options.seconds.div_ceil(20) == 0 {
            let Findings { saved, checked, stale, wrong, .. } = &run.findings;
            let [saved, checked, stale, wrong] =
                [saved, checked, stale, wrong].map(|n| n.load(Relaxed));
            let due = run.model.changes().partition_point(|change| change.due_ns <= run.now_ns());
            eprintln!(
                "{second:4} s: {saved} of {due} updates saved; \
                 {checked} answers checked in full; {stale} stale, {wrong} wrong"
            );
        }
    }
}

/// Counts the saved updates that some live replica does not show.
fn missing_updates(cluster: &Cluster, run: &Run) -> Result<usize> {
    thread::scope(|scope| {
        let mut threads = Vec::new();
        for replica in (0..run.replicas.len()).filter(|&replica| run.replicas[replica].is_live()) {
            let checker = Checker::new(&run.model, &cluster.description().dnskey)?;
            threads.push(scope.spawn(move || audit::missing_updates(run, checker, replica)));
        }
        Ok(threads.into_iter().flat_map(join).collect::<BTreeSet<_>>().len())
    })
}

fn join<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
