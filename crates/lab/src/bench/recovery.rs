//! `septet-lab recovery`: what a recovery takes, and what it costs the clients.
//!
//! It is one run of `bench`, cut into slots. At the start of a slot the next honest site is
//! recovered, cold or warm, or none is. So slots with and without a recovery can take turns on one
//! cluster, and share whatever else the machine is doing.

use super::{
    Run, SECOND_NS,
    report::{loss_percent, percentile, quantile_ms, ratio, saved_ms},
    tally::Tally,
};
use crate::{
    Rtype,
    cluster::{Cluster, poll},
    dns,
    outside::Secondary,
};
use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use septet_ledger::Site;
use serde::Serialize;
use std::{
    collections::BTreeMap,
    fs,
    net::SocketAddr,
    ops::Range,
    str::FromStr,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

/// The load runs for this long before the first slot.
const WARM_UP_S: u32 = 5;
const KNOT_PATIENCE: Duration = Duration::from_secs(1_800);

/// Those of `bench`, of which the slots decide `--seconds` and `--refresh`.
#[derive(clap::Args)]
pub struct Options {
    /// One after another, each `cold`, `warm` or `none`, and its length
    #[arg(long, value_name = "KIND:SECONDS", value_delimiter = ',')]
    #[arg(default_value = "cold:85,none:85,warm:85")]
    slots: Vec<Slot>,
    /// Recover this site each time [default: each honest site in turn]
    #[arg(long, value_name = "ID")]
    site: Option<Site>,
    /// Before the load, time an empty Knot secondary of a site, and then one of that Knot
    #[arg(long)]
    knot: bool,
    /// A line for every site.toml, such as 'stop_first = true'. May be repeated
    #[arg(long, value_name = "LINE")]
    setting: Vec<String>,
    #[command(flatten)]
    bench: super::Options,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
enum Kind {
    None,
    Warm,
    Cold,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
struct Slot {
    kind: Kind,
    seconds: u32,
}

impl FromStr for Slot {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let slot = text.split_once(':').and_then(|(kind, seconds)| {
            let seconds = seconds.parse::<u16>().ok().filter(|seconds| *seconds > 0)?.into();
            Some(Self { kind: Kind::from_str(kind, false).ok()?, seconds })
        });
        slot.ok_or("write it like cold:85, warm:85 or none:85")
    }
}

/// The line that ends a run.
#[derive(Serialize)]
pub struct Report {
    /// From its start to its first answer: with a site as its primary, and with a Knot.
    knot_first_answer_s: Option<[f64; 2]>,
    recoveries: Vec<Recovery>,
    /// Slots of the same kind and length are taken together.
    slots: Vec<Service>,
    /// The load as a whole.
    pub bench: super::Report,
}

#[derive(Serialize)]
struct Recovery {
    kind: Kind,
    site: Site,
    /// All of `septet site recover`: until the new one answers, and the old one is erased.
    took_s: f64,
    /// All that the new incarnation had from transfer ports: chunks, steps and lies.
    transferred_bytes: u64,
    state_bytes: u64,
    liars: Vec<Site>,
    passed_over: Vec<Site>,
}

/// What the clients got. Fields that [`super::Report`] has too mean the same.
#[derive(Serialize)]
struct Service {
    #[serde(flatten)]
    slot: Slot,
    saved_p50_ms: f64,
    saved_p99_ms: f64,
    saved_max_ms: f64,
    each_saved_p99_ms: Vec<f64>,
    query_p99_ms: f64,
    query_loss_percent: f64,
}

/// Runs it, with progress and each recovery's log on standard error.
pub fn run(Options { slots, site, knot, setting, mut bench }: Options) -> Result<Report> {
    let mut schedule = Vec::new();
    bench.seconds = WARM_UP_S;
    for slot in slots {
        schedule.push((slot, bench.seconds..bench.seconds + slot.seconds));
        bench.seconds += slot.seconds;
    }
    bench.refresh = Some("off".into());
    ensure!(bench.dead == 0 && bench.guard.is_none(), "--dead and --guard are for `bench` alone");
    ensure!(site.is_none_or(|site| (1..=bench.sites).contains(&site)), "there is no such --site");
    bench.check()?;
    septet_server::make_room_for_files()?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;

    let began = Instant::now();
    let mut cluster = super::start_cluster(&bench, true, &runtime)?;
    let setup = began.elapsed();
    configure(&mut cluster, &setting)?;
    let knot_first_answer_s = knot.then(|| time_knot(&cluster)).transpose()?;

    let run = Run::on(&bench, &cluster, None);
    let gang = bench.plan().gang();
    let (tell, due) = mpsc::channel();
    let (mut usage, recoveries) = thread::scope(|scope| {
        let (cluster, schedule) = (&cluster, &schedule);
        let honest = cluster.sites().filter(|site| !gang.contains(site));
        let sites = honest.cycle().map(|next| site.unwrap_or(next));
        let recover_all = || due.into_iter().zip(sites).map(|(k, s)| recover(cluster, s, k));
        let recovering = scope.spawn(|| recover_all().collect::<Result<Vec<_>>>());
        let usage = super::load(&bench, cluster, &run, move |_, second| {
            let starting = schedule.iter().find(|(_, seconds)| seconds.start == second);
            if let Some((slot, _)) = starting.filter(|(slot, _)| slot.kind != Kind::None) {
                let _ = tell.send(slot.kind);
            }
        });
        anyhow::Ok((usage?, super::join(recovering)?))
    })?;
    let missing = super::missing_updates(&cluster, &run)?;
    usage.read_disk(&cluster);
    usage.read_status(&cluster);

    let mut alike = BTreeMap::<_, Vec<_>>::new();
    schedule.into_iter().for_each(|(slot, seconds)| alike.entry(slot).or_default().push(seconds));
    let slots = alike.into_iter().map(|(slot, spans)| service(&run, slot, &spans)).collect();
    let bench = super::Report::new(bench, &run, &usage, missing, setup);
    Ok(Report { knot_first_answer_s, recoveries, slots, bench })
}

/// Wardens read their settings only when they start.
fn configure(cluster: &mut Cluster, settings: &[String]) -> Result<()> {
    if settings.is_empty() {
        return Ok(());
    }
    let key = |line: &str| line.split('=').next().map(|key| key.trim().to_owned());
    for site in cluster.sites() {
        let file = cluster.site_dir(site).join("site.toml");
        let text = fs::read_to_string(&file)?;
        let others = text.lines().filter(|line| settings.iter().all(|new| key(new) != key(line)));
        let lines: Vec<_> = settings.iter().map(String::as_str).chain(others).collect();
        fs::write(&file, lines.join("\n"))?;
    }
    cluster.terminate();
    cluster.up_again();
    Ok(())
}

/// The second figure owes nothing to the speed of Septet's own AXFR.
fn time_knot(cluster: &Cluster) -> Result<[f64; 2]> {
    let origin = cluster.description().origin.to_string();
    let follow = |primary: SocketAddr| {
        let began = Instant::now();
        let knot = Secondary::knot_without_key(&origin, primary);
        let ask = || dns::ask(knot.address(), &origin, Rtype::SOA, Duration::from_millis(100));
        poll(KNOT_PATIENCE, || ask().ok()?.serial()).context("Knot never answered")?;
        let took_s = seconds_since(began);
        eprintln!("an empty Knot secondary of {primary} answered after {took_s} s");
        anyhow::Ok((knot, took_s))
    };
    let (first, from_site_s) = follow(cluster.dns_address(1))?;
    Ok([from_site_s, follow(first.address())?.1])
}

fn recover(cluster: &Cluster, site: Site, kind: Kind) -> Result<Recovery> {
    let (logged_bytes, began) = (cluster.log(site).len(), Instant::now());
    let mut command = cluster.site_command("recover", site);
    let output = command.args((kind == Kind::Cold).then_some("--cold")).output()?;
    let took_s = seconds_since(began);
    eprint!("{}", cluster.log(site).get(logged_bytes..).unwrap_or_default());
    if !output.status.success() {
        bail!("site {site} was not recovered: {}", String::from_utf8_lossy(&output.stderr));
    }
    let status = || cluster.status().into_iter().flatten().find(|status| status.id == site);
    let status = poll(crate::cluster::PATIENCE, status).context("the new replica has no status")?;
    let recovery = Recovery {
        kind,
        site,
        took_s,
        transferred_bytes: status.transferred_bytes,
        state_bytes: status.state_bytes,
        liars: status.lies.into_keys().chain(status.suspicions.into_keys()).collect(),
        passed_over: status.passed_over.into_keys().collect(),
    };
    eprintln!("{}", serde_json::to_string(&recovery)?);
    Ok(recovery)
}

fn service(run: &Run, slot: Slot, spans: &[Range<u32>]) -> Service {
    let latencies_ms = |seconds: &Range<u32>| {
        let changes = run.model.changes().iter();
        let due = changes.filter(|change| seconds.contains(&((change.due_ns / SECOND_NS) as u32)));
        due.map(saved_ms).collect::<Vec<_>>()
    };
    let each: Vec<_> = spans.iter().map(latencies_ms).collect();
    let (all, timeline) = (each.concat(), run.timeline());
    let tally = Tally::sum(spans.iter().cloned().flatten().map(|at| &timeline[at as usize]));
    Service {
        slot,
        saved_p50_ms: percentile(&all, 50),
        saved_p99_ms: percentile(&all, 99),
        saved_max_ms: percentile(&all, 100),
        each_saved_p99_ms: each.iter().map(|one| percentile(one, 99)).collect(),
        query_p99_ms: quantile_ms(&tally.all_ns(), 0.99),
        query_loss_percent: loss_percent(&tally),
    }
}

fn seconds_since(then: Instant) -> f64 {
    ratio(then.elapsed().as_millis() as u64, 1e3)
}
