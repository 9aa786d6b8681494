//! A stranger floods every site from 1,000 addresses, and registrars and guards try to get through.

pub mod attack;
mod clients;

use crate::{
    cluster::{Cluster, executable, poll},
    zone::Zone,
};
use anyhow::{Context, Result};
use attack::Tactic;
use clap::ValueEnum;
use clients::{Clients, is_fresh};
use serde::Serialize;
use std::{
    fs,
    io::Write,
    process::{Child, Command, Stdio},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

/// An attempt that takes longer has failed.
const LIMIT: Duration = Duration::from_secs(5);
/// For the attacker to fill what it can.
const HEAD_START: Duration = Duration::from_secs(3);
/// Between two updates of the connected registrar, or two queries to the connected guard.
const GAP: Duration = Duration::from_millis(50);

/// What to try.
#[derive(clap::Args)]
pub struct Options {
    /// One run for each. All, unless given
    #[arg(long)]
    tactic: Vec<Tactic>,
    /// 4, 7 or 10. Each takes about three cores with its attacker
    #[arg(long, default_value_t = 4)]
    sites: u8,
    /// The attacker's connections to each site. The default is more than a replica keeps open
    #[arg(long, default_value_t = 8_000)]
    connections: u32,
    /// How many new clients of each kind come, one after another
    #[arg(long, default_value_t = 3)]
    newcomers: u32,
    /// Recover site 1 during the flood, before the new clients come
    #[arg(long)]
    recover: bool,
    /// List the registrars and guards in each site's `priority_clients`
    #[arg(long)]
    listed: bool,
    /// Attack only site 1, and hide so many others from the clients that they cannot do without it.
    /// On a small machine the victim then has the cores that a real site would have
    #[arg(long)]
    one_victim: bool,
}

/// How one kind of client fared.
#[derive(Debug, Default, Serialize)]
struct Attempts {
    tried: usize,
    /// The updates that were not saved, or the queries that got no unmarked answer.
    failed: usize,
    /// The longest of the others.
    worst_ms: u128,
}

impl FromIterator<Option<Duration>> for Attempts {
    fn from_iter<I: IntoIterator<Item = Option<Duration>>>(times: I) -> Self {
        times.into_iter().fold(Self::default(), |sum, time| Self {
            tried: sum.tried + 1,
            failed: sum.failed + usize::from(time.is_none()),
            worst_ms: sum.worst_ms.max(time.unwrap_or_default().as_millis()),
        })
    }
}

/// The result of one run.
#[derive(Debug, Serialize)]
struct Report {
    tactic: String,
    /// For each site. It is below 100 if the attacker is made to wait, or is short of CPU.
    mbit_s: u64,
    peak_rss_mb: u64,
    recovery: Attempts,
    connected_registrar: Attempts,
    connected_guard: Attempts,
    new_guard: Attempts,
    new_registrar: Attempts,
    nsupdate_tcp: Attempts,
    nsupdate_udp: Attempts,
}

/// The attacking processes. They end when this is dropped.
struct Flood(Vec<Child>, Instant);

impl Flood {
    fn start(cluster: &Cluster, tactic: Tactic, options: &Options) -> Result<Self> {
        let (victims, threads) = if options.one_victim { (1..=1, 3) } else { (cluster.sites(), 1) };
        let attack = |site: u8| {
            let mut command = Command::new(executable("septet-lab")?);
            command.arg("attack").arg(cluster.dir()).args([site.to_string(), name_of(tactic)]);
            command.args([options.connections, threads].map(|number| number.to_string()));
            Ok(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?)
        };
        Ok(Self(victims.map(attack).collect::<Result<_>>()?, Instant::now()))
    }

    /// Returns the Mbit/s that a site was sent, on average.
    fn stop(mut self) -> Result<u64> {
        self.0.iter_mut().for_each(|child| child.stdin = None);
        let (site_us, mut bytes) = (self.0.len() as u64 * self.1.elapsed().as_micros() as u64, 0);
        for child in self.0 {
            let said = String::from_utf8(child.wait_with_output()?.stdout)?;
            bytes += said.trim().parse::<u64>().context("an attacker has failed")?;
        }
        Ok(8 * bytes / site_us)
    }
}

fn name_of(tactic: Tactic) -> String {
    tactic.to_possible_value().expect("none is hidden").get_name().to_owned()
}

/// Prints one line of JSON for each tactic.
pub fn run(options: Options) -> Result<()> {
    let all = Tactic::value_variants();
    for tactic in if options.tactic.is_empty() { all } else { &options.tactic } {
        println!("{}", serde_json::to_string(&measure(&options, *tactic)?)?);
    }
    Ok(())
}

fn measure(options: &Options, tactic: Tactic) -> Result<Report> {
    let zone = Zone { registrars: 2, ..Zone::new(200) };
    let mut cluster = Cluster::builder().zone(&zone).sites(options.sites).try_start()?;
    if options.listed {
        list_clients(&mut cluster)?;
    }
    let (cluster, clients) =
        (&cluster, &Clients { cluster: &cluster, one_victim: options.one_victim });
    let (guard, is_over) = (clients.start_guard()?, &AtomicBool::new(false));
    let flood = Flood::start(cluster, tactic, options)?;
    thread::scope(|scope| {
        let registrar = scope.spawn(|| clients.keep_updating(is_over));
        let asker = scope.spawn(|| {
            let times = std::iter::repeat_with(|| timed(|| Ok(is_fresh(&guard))));
            times.inspect(|_| thread::sleep(GAP)).take_while(|_| !is_over.load(Relaxed)).collect()
        });
        thread::sleep(HEAD_START);
        let recovery = options.recover.then(|| timed(|| recover(cluster))).into_iter().collect();
        if options.recover {
            thread::sleep(HEAD_START);
        }
        let newcomers: [fn(&Clients) -> Result<bool>; 4] = [
            |it| it.new_guard(),
            |it| it.new_registrar(),
            |it| it.nsupdate(true),
            |it| it.nsupdate(false),
        ];
        let newcomers = newcomers.map(|attempt| {
            scope
                .spawn(move || (0..options.newcomers).map(|_| timed(|| attempt(clients))).collect())
        });
        let [new_guard, new_registrar, nsupdate_tcp, nsupdate_udp] =
            newcomers.map(|thread| thread.join().expect("a client does not panic"));
        is_over.store(true, Relaxed);
        let peaks = cluster.sites().filter_map(|site| cluster.replica(site)?.peak_rss_bytes());
        Ok(Report {
            tactic: name_of(tactic),
            peak_rss_mb: peaks.max().unwrap_or(0) >> 20,
            recovery,
            connected_registrar: registrar.join().expect("a client does not panic")?,
            connected_guard: asker.join().expect("a client does not panic"),
            mbit_s: flood.stop()?,
            new_guard,
            new_registrar,
            nsupdate_tcp,
            nsupdate_udp,
        })
    })
}

/// The networks are those of the delay proxy's clients, and of `nsupdate`.
fn list_clients(cluster: &mut Cluster) -> Result<()> {
    cluster.terminate();
    for site in cluster.sites() {
        let path = cluster.site_dir(site).join("site.toml");
        let mut file = fs::File::options().append(true).open(path)?;
        writeln!(file, "[dns]\npriority_clients = [\"127.0.2.128/25\", \"127.32.0.0/16\"]")?;
    }
    cluster.up_again();
    Ok(())
}

/// None if `attempt` fails.
fn timed(attempt: impl FnOnce() -> Result<bool>) -> Option<Duration> {
    let began = Instant::now();
    attempt().inspect_err(|error| eprintln!("{error:#}")).ok()?.then(|| began.elapsed())
}

fn recover(cluster: &Cluster) -> Result<bool> {
    let mut child = cluster.site_command("recover", 1).stdout(Stdio::null()).spawn()?;
    poll(6 * LIMIT, || child.try_wait().ok()?).map_or_else(|| child.kill(), |_| Ok(()))?;
    Ok(child.wait()?.success())
}
