//! `septet-lab larkspur`: the load of the registry that Septet was made for, on a bad day.
//!
//! It is one run of `bench`, in which every replica is replaced twice, two are hostile throughout,
//! and one is killed. Seven sites bear two faults. So the replica that is killed is a hostile one,
//! and every promise applies throughout. With `--kill honest` there are three faults until it is
//! back, and those seconds are reported apart.

mod page;
mod plot;
mod summary;
mod watch;

use super::Report;
use crate::hostile::Role;
use anyhow::{Context, Result, ensure};
use clap::{ValueEnum, value_parser};
use std::{fs, path::PathBuf, thread};
use watch::Watch;

const SITES: u8 = 7;
// The load, and what it takes to run it on one machine.
const FULL_SIZE: u32 = 4_000_000;
const FULL_QPS: u32 = 120_000;
const FULL_UPDATES: u32 = 300;
const FULL_REGISTRARS: u32 = 400;
const FULL_RESOLVERS: u32 = 2_000;
const FULL_CORES: f64 = 32.0;
const FULL_MEMORY_BYTES: f64 = 32e9;

/// What to change of the full run.
#[derive(clap::Args)]
pub struct Options {
    /// How long the load lasts. Each replica is replaced once in half of that
    #[arg(long, value_name = "N", default_value_t = 1_200, value_parser = value_parser!(u32).range(10..))]
    seconds: u32,
    /// The share of the full zone and load, up to 1 [default: what this machine can bear]
    #[arg(long, value_name = "SHARE")]
    scale: Option<f64>,
    /// Delegations, whatever the scale
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    size: Option<u32>,
    /// As for `septet-lab up`, in place of the usual two
    #[arg(long, value_name = "ID=BEHAVIOUR[,BEHAVIOUR]")]
    #[arg(default_values = ["6=bad-shares,equivocate,false-ack", "7=censor,replay,slow-leader"])]
    hostile: Vec<Role>,
    /// Whose replica is killed. Its warden starts it again
    #[arg(long, value_name = "WHOSE", default_value = "hostile")]
    kill: Victim,
    /// Processes for the registrars [default: one each]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    registrar_processes: Option<u32>,
    /// Processes for the resolvers, up to one each [default: one for 50,000 queries a second]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    resolver_processes: Option<u32>,
    /// Delay between any two sites, one way. Clients have none
    #[arg(long, value_name = "ONE_WAY", default_value_t = 0)]
    delay_ms: u32,
    /// As for `bench`
    #[arg(long)]
    clock: Option<crate::clock::Clock>,
    /// As for `bench`
    #[arg(long)]
    favour_queries: bool,
    /// Query threads for each replica [default: 2 at full scale]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    workers: Option<u32>,
    /// Decides the zone, the updates and the queries
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// The folder for report.html, which stands alone, and for its table and plots as files
    #[arg(long, value_name = "DIR", default_value = "larkspur-report")]
    out: PathBuf,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Victim {
    /// Two faults at any time, so every promise applies
    Hostile,
    /// A third fault. The seconds until it is back are reported apart
    Honest,
}

/// Runs it, and writes the report.
pub fn run(options: Options) -> Result<Report> {
    let (share, setting) = share(options.scale)?;
    let bench = options.bench(share);
    let out = &options.out;
    fs::create_dir_all(out).with_context(|| format!("cannot make {}", out.display()))?;
    eprintln!("{setting}\n{}", summary::load(&bench));

    let mut watch = Watch::new(&bench, options.kill);
    let (report, run) = super::measure(bench, true, |cluster, at| watch.look(cluster, at))?;
    let table = summary::table(&report, &run, &watch);
    page::write(out, &[setting, summary::load(&report.options)], &table, &run, &watch)
        .with_context(|| format!("cannot write the report to {}", out.display()))?;
    eprintln!(
        "\n{}\nThe plots are in {}",
        page::markdown(&table),
        out.join("report.html").display()
    );
    Ok(report)
}

/// How much of the full run is made, and a sentence that says so.
fn share(given: Option<f64>) -> Result<(f64, String)> {
    ensure!(given.is_none_or(|share| share > 0.0 && share <= 1.0), "--scale lies between 0 and 1");
    let cores = thread::available_parallelism()?.get() as f64;
    let memory_bytes = available_bytes().context("cannot read /proc/meminfo")?;
    // Ordering and signing take their first few cores whatever the load.
    let by_cores = (cores / FULL_CORES).powf(1.5);
    let share = given.unwrap_or(by_cores.min(memory_bytes / FULL_MEMORY_BYTES).min(1.0));
    let machine = format!("This machine has {cores} cores and {:.0} GB free", memory_bytes / 1e9);
    let (percent, full_gb) = (share * 100.0, FULL_MEMORY_BYTES / 1e9);
    let sentence = match share {
        1.0 => format!("{machine}, and runs all sites and all clients."),
        _ => format!(
            "{machine}. The run is SCALED DOWN to {percent:.1}% of the full one, \
             which needs {FULL_CORES} cores and {full_gb} GB."
        ),
    };
    Ok((share, sentence))
}

/// Within the limit of the container, if there is one.
fn available_bytes() -> Option<f64> {
    let text = fs::read_to_string("/proc/meminfo").ok()?;
    let line = text.lines().find_map(|line| line.strip_prefix("MemAvailable:"))?;
    let free = line.trim().strip_suffix(" kB")?.parse::<f64>().ok()? * 1024.0;
    let limit = fs::read_to_string("/sys/fs/cgroup/memory.max").unwrap_or_default();
    Some(limit.trim().parse().map_or(free, |limit| free.min(limit)))
}

impl Options {
    fn bench(&self, share: f64) -> super::Options {
        let part = |full: u32| (f64::from(full) * share).ceil() as u32;
        let registrars = part(FULL_REGISTRARS);
        super::Options {
            makeup: Default::default(),
            mirrors: None,
            size: self.size.unwrap_or(part(FULL_SIZE)),
            seconds: self.seconds,
            updates: part(FULL_UPDATES),
            qps: part(FULL_QPS),
            seed: self.seed,
            sites: SITES,
            registrars,
            resolvers: part(FULL_RESOLVERS),
            workers: self.workers.unwrap_or(part(2)),
            delay_ms: self.delay_ms,
            delays: None,
            home: None,
            clock: self.clock,
            serial_period: None,
            algorithm: None,
            refresh: Some(format!("{}s", self.seconds / 2)),
            dead: 0,
            kill_at: Vec::new(),
            checks: part(2_000).max(100),
            hostile: self.hostile.clone(),
            guard: None,
            nsupdate_every: None,
            guard_delay_ms: None,
            ask_hostile: true,
            asked: None,
            registrar_processes: self.registrar_processes.or(Some(registrars)),
            resolver_processes: self.resolver_processes,
            elsewhere: Default::default(),
            rivals: Default::default(),
            favour_queries: self.favour_queries,
            up_args: Vec::new(),
        }
    }
}
