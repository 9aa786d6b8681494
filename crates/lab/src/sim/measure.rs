//! Measures how long updates and queries take in simulated time, with only the faults that are
//! asked for, and with every link at exactly its delay.
//!
//! The measured updates are an open loop: each is sent when it is due, and replaces the DS of one
//! delegation. The usual writers and all checks run beside them.

use super::{
    check::Violation,
    clients,
    faults::{self, take_over},
    machine::{Crash, USUAL_FLUSH},
    retimed, retirement,
    script::Script,
    workload::{self, Question},
    world::{TICK, World},
};
use crate::{dns::Reply, hostile::Plan, zone::dice};
use anyhow::{Context, Result};
use commonware_macros::select;
use domain::base::iana::Rcode;
use futures::{
    FutureExt, StreamExt,
    future::join_all,
    stream::{self, FuturesUnordered},
};
use rand::RngExt;
use septet_ledger::{Site, operators::Action};
use serde::{Deserialize, Serialize};
use std::{
    cell::RefCell, collections::BTreeMap, num::NonZeroU32, ops::Range, str::FromStr, time::Duration,
};

/// An update that is not saved after this long counts as unsaved.
const PATIENCE: Duration = Duration::from_secs(10);
const SLOW_FLUSH: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(1);
const PAUSE: Duration = Duration::from_secs(2);
const DELEGATIONS: usize = 400;
/// Enough for each of some hundred uneven registrars to have its share of them.
const UNEVEN_DELEGATIONS: usize = 10_000;
/// Among so many, the writers' new names seldom fall beside the one that is denied. In a zone of 400
/// that happens two times in a minute, give or take two, and hides what the serial costs.
const DENYING_DELEGATIONS: usize = 4_000;
const REGISTRARS: u16 = 20;

/// The load and the faults. Each fault lasts to the end, unless its length is given.
#[derive(clap::Args, Clone, Debug)]
#[group(id = "trial", requires = "timed")]
pub struct Trial {
    /// Updates a second, from 20 registrars
    #[arg(long, value_name = "PER_S", default_value_t = 300)]
    pub updates: u32,
    /// In their place, so many unevenly busy ones, whose updates cost what those of `bench` do
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=3_000))]
    pub registrars: Option<u16>,
    /// The size of the zone, in place of the least that the load needs. --window-kib then holds from the start
    #[arg(long, value_name = "N", requires = "measure", value_parser = clap::value_parser!(u32).range(2..))]
    pub delegations: Option<u32>,
    /// Order a rollover just before the load
    #[arg(long, requires = "measure")]
    pub rolling: bool,
    /// How long the load lasts
    #[arg(long, value_name = "S", default_value_t = 10)]
    pub seconds: u32,
    /// Updates a second by which one more registrar changes the NSEC3 records in others' answers
    #[arg(long, value_name = "PER_S", requires = "measure")]
    pub neighbour: Option<NonZeroU32>,
    /// Attempts a second by which the registrars race for a few names, each for a second
    #[arg(long, value_name = "PER_S", default_value_t = 0, requires = "measure")]
    pub attempts: u32,
    /// The registrars ask for signed acknowledgments, as Septet's client does
    #[arg(long, requires = "measure")]
    pub receipts: bool,
    /// Also ask all sites for a name that does not exist, to see how many denials wait
    #[arg(long)]
    pub denials: bool,
    /// Recover one site this often, in turn among those that have no fault
    #[arg(long, value_name = "S", value_parser = seconds)]
    pub recover_every: Option<Duration>,
    /// Kill a site's processes this many seconds into the load. May be repeated
    #[arg(long, value_name = "ID@S")]
    pub kill: Vec<Strike>,
    /// As --kill, and put back its data folder as it was when the load began. May be repeated
    #[arg(long, value_name = "ID@S")]
    pub old_disk: Vec<Strike>,
    /// These sites have failed as the chair before the load begins
    #[arg(skip)]
    pub benched: Vec<Site>,
    /// Pause a site's machine, for two seconds only. May be repeated
    #[arg(long, value_name = "ID@S")]
    pub pause: Vec<Strike>,
    /// Cut a site off from the other sites. May be repeated
    #[arg(long, value_name = "ID@S")]
    pub cut_off: Vec<Strike>,
    /// Make each flush of a site's disk take 0.5 to 1 s. May be repeated
    #[arg(long, value_name = "ID@S")]
    pub slow_disk: Vec<Strike>,
    /// Make those flushes take only so much longer than usual
    #[arg(long, value_name = "MS", requires = "slow_disk")]
    pub flush_ms: Option<u64>,
    /// Make the flushes of those sites' witnesses as slow
    #[arg(long)]
    pub slow_witnesses: bool,
    /// Each kill, pause, cut and slow disk ends after this long
    #[arg(long, value_name = "S", value_parser = seconds)]
    pub back_after: Option<Duration>,
    /// The open connections carry nothing more from one site to another. May be repeated
    #[arg(long, value_name = "FROM-TO@S")]
    pub stall: Vec<Stall>,
    /// Nothing gets through from one site to another. May be repeated
    #[arg(long, value_name = "FROM-TO@S")]
    pub cut_link: Vec<Stall>,
    /// Lose this share of the packets between sites. TCP sends each again after two round trips
    #[arg(long, value_name = "PERCENT", default_value_t = 0.0, value_parser = percent)]
    pub loss: f64,
    /// From 5 s before the load the links take this long one way, whatever the cluster's setting
    #[arg(long, value_name = "ONE_WAY", requires = "measure")]
    pub route_ms: Option<u64>,
    /// The operators then order that delay as the cluster's table
    #[arg(long, requires = "route_ms")]
    pub set_delays: bool,
    /// What a connection between sites carries in one delay, in KiB [default: 256]
    #[arg(long, value_name = "KIB", value_parser = clap::value_parser!(u32).range(1..))]
    pub window_kib: Option<u32>,
    /// The site beside which the registrars are [default: 2 with --delays, or else beside all]
    #[arg(long, value_name = "ID")]
    pub client_at: Option<Site>,
    /// This site reads none of the measured updates from their senders. May be repeated
    #[arg(long, value_name = "ID", requires = "measure")]
    pub deaf: Vec<Site>,
    /// The hostile sites hold the key of the busiest of the --registrars, or else of one that sends all updates
    #[arg(long, requires = "measure")]
    pub victims_key: bool,
    /// Count no acknowledgment of a hostile site, which could as well withhold it
    #[arg(skip)]
    pub only_honest_count: bool,
    /// From this long into the load, the sites have too few cores: they run in turn
    #[arg(long, value_name = "S", requires = "measure", value_parser = seconds)]
    pub starve_after: Option<Duration>,
    /// How long each such turn lasts
    #[arg(long, value_name = "MS", default_value = "20", requires = "starve_after", value_parser = clap::value_parser!(u64).range(1..))]
    pub slice_ms: u64,
}

/// Where and when a fault strikes.
#[derive(Clone, Copy, Debug)]
pub struct Strike {
    /// Where.
    pub site: Site,
    /// From the start of the load.
    pub after: Duration,
}

impl FromStr for Strike {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (site, after) = text.split_once('@').context("write it like 6@2.5")?;
        Ok(Self { site: site.parse()?, after: seconds(after)? })
    }
}

/// When the connections between two sites stall or are cut, in one direction.
#[derive(Clone, Copy, Debug)]
pub struct Stall {
    from: Site,
    to: Strike,
}

impl FromStr for Stall {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (from, to) = text.split_once('-').context("write it like 3-1@2.5")?;
        Ok(Self { from: from.parse()?, to: to.parse()? })
    }
}

fn seconds(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}

fn percent(text: &str) -> Result<f64> {
    Some(text.parse()?).filter(|it| (0.0..=50.0).contains(it)).context("it must be 0 to 50")
}

impl Default for Trial {
    fn default() -> Self {
        let (recover_every, kill, cut_off, slow_disk, stall, loss, client_at) = Default::default();
        let (updates, seconds, window_kib, only_honest_count) = (300, 10, None, false);
        Self {
            updates,
            seconds,
            registrars: None,
            delegations: None,
            rolling: false,
            neighbour: None,
            attempts: 0,
            receipts: false,
            denials: false,
            recover_every,
            kill,
            old_disk: Vec::new(),
            benched: Vec::new(),
            pause: Vec::new(),
            cut_off,
            slow_disk,
            flush_ms: None,
            slow_witnesses: false,
            back_after: None,
            stall,
            cut_link: Vec::new(),
            loss,
            route_ms: None,
            starve_after: None,
            slice_ms: 20,
            set_delays: false,
            window_kib,
            client_at,
            deaf: Vec::new(),
            victims_key: false,
            only_honest_count,
        }
    }
}

impl Trial {
    pub(super) fn struck_sites(&self) -> impl Iterator<Item = Site> {
        let strikes = [&self.kill, &self.old_disk, &self.pause, &self.cut_off, &self.slow_disk];
        strikes.into_iter().flatten().map(|strike| strike.site)
    }
}

/// What a run has measured, in simulated time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Figures {
    /// From send to the acknowledgment that saves an update, which is the third of seven.
    pub saved_p50_ms: u64,
    /// The 99th percentile of the same.
    pub saved_p99_ms: u64,
    /// The slowest.
    pub saved_max_ms: u64,
    /// The slowest of those that met no handover. One that is not saved counts for 10 s.
    pub between_handovers_max_ms: u64,
    /// The same for those that were on their way while some honest site stored a handover.
    pub at_handover_max_ms: u64,
    /// When the slowest was sent, by the times in the log.
    pub slowest_sent_at_ms: u64,
    /// Updates that were saved.
    pub saved: u64,
    /// Updates that were refused, or not saved within 10 s.
    pub unsaved: u64,
    /// The longest that an attempt in a race waited for three final verdicts, up to 10 s.
    #[serde(default)]
    pub attempt_max_ms: u64,
    /// Queries that were answered by honest sites with no fault.
    pub queries: u64,
    /// The longest that one of those waited.
    pub query_max_ms: u64,
    /// The same among the queries for a delegation that no update changes.
    pub untouched_query_max_ms: u64,
    /// How many of those waited at all, in thousandths.
    #[serde(default)]
    pub untouched_waited_permille: u64,
    /// The same for the denials of one name, which are asked for only with `denials` or a neighbour.
    #[serde(default)]
    pub denials_waited_permille: u64,
    /// The median and the 99th percentile among the queries that waited for a name that is changing.
    #[serde(default)]
    pub name_wait_ms: [u64; 2],
    /// The same for the denials of one name.
    #[serde(default)]
    pub denial_wait_ms: [u64; 2],
    /// The same for the SOA.
    #[serde(default)]
    pub soa_wait_ms: [u64; 2],
    /// The lowest limit that one of those sites had on a query's wait.
    pub lowest_wait_limit_ms: Option<u64>,
    /// How many of the answers were marked, or SERVFAIL.
    pub marked: u64,
    /// The same among the queries for a delegation that no update changes.
    #[serde(default)]
    pub untouched_marked: u64,
    /// How often an honest proposal passed over the view of an honest leader with no fault.
    pub lost_views: u64,
    /// Recoveries that put a new replica in force.
    pub handovers: u64,
    /// When the zone was first signed and served.
    #[serde(default)]
    pub founded_ms: u64,
    /// How many delegations a new key signed in each second of the load.
    #[serde(default)]
    pub rolled_per_s: u64,
}

/// What has been noted since the load began.
#[derive(Default)]
pub struct Meter {
    figures: Figures,
    saved_ms: Vec<u64>,
    untouched: Waits,
    denials: Waits,
    names: Waits,
    soa: Waits,
    /// The sites whose answers count. There are none before the load.
    sound: Vec<Site>,
    /// When one of them last stored a new epoch.
    epoch_began_at: Option<Duration>,
}

#[derive(Default)]
struct Waits {
    all_ms: Vec<u64>,
    waited: u64,
}

impl Waits {
    /// Returns how many have waited so far, in thousandths and rounded up.
    fn note(&mut self, wait_ms: u64) -> u64 {
        self.all_ms.push(wait_ms);
        self.waited += u64::from(wait_ms > 0);
        (1000 * self.waited).div_ceil(self.all_ms.len() as u64)
    }

    /// Of those that have waited at all.
    fn percentiles(mut self) -> [u64; 2] {
        self.all_ms.retain(|ms| *ms > 0);
        median_and_p99(self.all_ms)
    }
}

fn median_and_p99(mut all: Vec<u64>) -> [u64; 2] {
    all.sort_unstable();
    [50, 99].map(|percent| all.get(all.len() * percent / 100).copied().unwrap_or(0))
}

impl Meter {
    pub fn answered(&mut self, site: Site, question: Question, reply: &[u8], wait: Duration) {
        if !self.sound.contains(&site) {
            return;
        }
        let (figures, ms) = (&mut self.figures, wait.as_millis() as u64);
        let is_marked = Reply::parse(reply).is_ok_and(|r| r.marked || r.rcode == Rcode::SERVFAIL);
        tracing::debug!(site, ms, is_marked, ?question, "a measured query is answered");
        figures.queries += 1;
        figures.marked += u64::from(is_marked);
        figures.query_max_ms = figures.query_max_ms.max(ms);
        match question {
            Question::Untouched => {
                figures.untouched_marked += u64::from(is_marked);
                figures.untouched_query_max_ms = figures.untouched_query_max_ms.max(ms);
                figures.untouched_waited_permille = self.untouched.note(ms);
            }
            Question::Absent => figures.denials_waited_permille = self.denials.note(ms),
            Question::Count(_) | Question::Name(..) => _ = self.names.note(ms),
            Question::Serial => _ = self.soa.note(ms),
            _ => {}
        }
    }

    /// `site` has been asked while it lets queries wait for this long.
    pub fn note_wait_limit(&mut self, site: Site, limit: Duration) {
        if self.sound.contains(&site) {
            let (lowest, ms) = (&mut self.figures.lowest_wait_limit_ms, limit.as_millis() as u64);
            *lowest = Some(lowest.map_or(ms, |lowest| lowest.min(ms)));
        }
    }

    pub fn skipped(&mut self, leader: Site) {
        self.figures.lost_views += u64::from(self.sound.contains(&leader));
    }

    fn saved(&mut self, sent_at: Duration, now: Duration) {
        let (figures, ms) = (&mut self.figures, (now - sent_at).as_millis() as u64);
        tracing::debug!(?sent_at, ms, "a measured update is saved");
        (figures.saved, figures.unsaved) = (figures.saved + 1, figures.unsaved - 1);
        if ms > figures.saved_max_ms {
            (figures.saved_max_ms, figures.slowest_sent_at_ms) = (ms, sent_at.as_millis() as u64);
        }
        self.saved_ms.push(ms);
    }

    fn waited(&mut self, sent_at: Duration, wait: Duration) {
        let slowest_ms = match self.epoch_began_at >= Some(sent_at) {
            true => &mut self.figures.at_handover_max_ms,
            false => &mut self.figures.between_handovers_max_ms,
        };
        *slowest_ms = (wait.as_millis() as u64).max(*slowest_ms);
    }

    pub fn figures(self) -> Figures {
        let [saved_p50_ms, saved_p99_ms] = median_and_p99(self.saved_ms);
        let [name_wait_ms, denial_wait_ms, soa_wait_ms] =
            [self.names, self.denials, self.soa].map(Waits::percentiles);
        Figures {
            saved_p50_ms,
            saved_p99_ms,
            name_wait_ms,
            denial_wait_ms,
            soa_wait_ms,
            ..self.figures
        }
    }
}

pub(super) fn script(trial: &Trial) -> Script {
    let (poll, max_thinking) = (Duration::from_millis(50), Duration::from_millis(500));
    let (delegations, bulk_registrars) =
        trial.registrars.map_or((DELEGATIONS, REGISTRARS), |count| (UNEVEN_DELEGATIONS, count));
    let delegations =
        if trial.denials { delegations.max(DENYING_DELEGATIONS) } else { delegations };
    let delegations = trial.delegations.map_or(delegations, |it| it as usize);
    let is_uneven = trial.registrars.is_some();
    let has_one_registrar = trial.victims_key && !is_uneven;
    let bulk_registrars = if has_one_registrar { 0 } else { bulk_registrars };
    let quiet = Script {
        has_intruder: !has_one_registrar,
        is_uneven,
        neighbour: trial.neighbour,
        asks_for_receipts: trial.receipts,
        ..Script::quiet(7)
    };
    Script { delegations, bulk_registrars, skew_ms: 0, poll, max_thinking, ..quiet }
}

/// A late update fails the run only at its end, so that the figures show how late it was.
pub(super) async fn run(world: &World, trial: &Trial, plan: &Plan) -> Result<(), Violation> {
    if trial.delegations.is_some() {
        set_windows(world, trial);
    }
    prepare(world).await?;
    if !trial.benched.is_empty() {
        super::seats::bench(world, &trial.benched).await?;
        clients::wait_until_all_is_well(world).await?;
    }
    if trial.rolling {
        retirement::order(world, Action::RollKey { algorithm: None }).await?;
        world.wait_for("the new key", || rolled(world).is_some()).await?;
    }
    let (before, began) = (rolled(world), world.time.now());
    time_load(world, trial, plan).await?;
    let names = before.map_or(0.0, |it| rolled(world).unwrap_or(1.0) - it)
        * world.script.delegations as f64;
    world.meter.borrow_mut().figures.rolled_per_s =
        (names / (world.time.now() - began).as_secs_f64()) as u64;
    world.checkers.borrow_mut().live.deferred_lateness()
}

fn set_windows(world: &World, trial: &Trial) {
    let window_bytes = trial.window_kib.map(|kib| kib as usize * 1024);
    each_link(world, |from, to| world.network.link(from, to, |l| l.window_bytes = window_bytes));
}

fn rolled(world: &World) -> Option<f64> {
    retirement::keys(world)?.signed_fraction()
}

/// Returns when the cluster is ready for the load.
pub(super) async fn prepare(world: &World) -> Result<(), Violation> {
    world.checkers.borrow_mut().live.defers_lateness = true;
    each_link(world, |from, to| world.network.link(from, to, |link| link.is_exact = true));
    clients::wait_until_all_is_well(world).await?;
    world.meter.borrow_mut().figures.founded_ms = world.time.now().as_millis() as u64;
    if super::ticks::are_asked_for(world) {
        // The founding's ticks are no part of a steady load, nor is the last one's way to all sites.
        world.wait_for("the founding's last tick", || !super::ticks::are_asked_for(world)).await?;
        clients::wait_until_all_is_well(world).await?;
    }
    Ok(())
}

/// It leaves the judgment of late updates to its caller.
pub(super) async fn time_load(world: &World, trial: &Trial, plan: &Plan) -> Result<(), Violation> {
    each_link(world, |from, to| world.network.link(from, to, |l| l.loss = trial.loss / 100.0));
    set_windows(world, trial);
    if let Some(delay) = trial.route_ms.map(Duration::from_millis) {
        each_link(world, |from, to| {
            if from != to {
                world.network.link(from, to, |link| link.delay = delay);
            }
        });
        if trial.set_delays {
            // Links that are slower than the table are faulty, until the order is decided.
            let slow_until =
                |end| each_link(world, |a, b| world.network.link(a, b, |it| it.slow_until = end));
            slow_until(world.time.now() + 3 * PATIENCE);
            retimed::order(world, delay.as_millis() as u64).await?;
            slow_until(world.time.now());
        }
        world.time.sleep(Duration::from_secs(5)).await;
    }
    tracing::info!("the load begins");
    plan.0.iter().for_each(|role| take_over(world, role.site, role.attacks.clone()));
    for site in plan.gang().into_iter().filter(|_| trial.victims_key) {
        let victim = trial.registrars.map_or(workload::OWNER, |_| workload::INTRUDER + 1);
        let steal = || workload::stolen_key(victim);
        world.warden(site).processes().for_each(|it| it.tap.hostile.collude_with(steal()));
    }
    let honest = world.sites().filter(|site| !plan.gang().contains(site));
    world.meter.borrow_mut().sound = honest.clone().collect();
    let sound = honest.filter(|site| trial.struck_sites().all(|struck| struck != *site));

    let beside = async {
        let recoveries = recover(world, sound.collect(), trial.recover_every);
        futures::join!(
            strike(world, trial),
            starve(world, trial),
            recoveries,
            count_handovers(world)
        )
    };
    let denials = async {
        match trial.denials || trial.neighbour.is_some() {
            true => clients::ask_steadily(world, Question::Absent).await,
            false => std::future::pending().await,
        }
    };
    select! {
        _ = futures::future::join(load(world, trial), race(world, trial)) => {},
        violation = denials => return Err(violation),
        _ = beside => {},
        violation = clients::ask_steadily(world, Question::Untouched) => return Err(violation),
    }
    Ok(())
}

async fn starve(world: &World, trial: &Trial) {
    let Some(after) = trial.starve_after else { return };
    let end = world.time.now() + Duration::from_secs(trial.seconds.into());
    world.time.sleep(after).await;
    take_turns(world, Duration::from_millis(trial.slice_ms), end).await;
}

/// Each site runs for a `slice` of time, and is paused while the others have theirs.
pub(super) async fn take_turns(world: &World, slice: Duration, end: Duration) {
    for running in world.sites().cycle().take_while(|_| world.time.now() < end) {
        for site in world.sites().filter(|site| *site != running) {
            world.warden(site).machine.condition.lock().paused_until = world.time.now() + slice;
        }
        world.time.sleep(slice).await;
    }
}

pub(super) fn each_link(world: &World, change: impl Fn(Site, Site)) {
    world.sites().for_each(|from| world.sites().for_each(|to| change(from, to)));
}

/// Returns when each update has an outcome.
async fn load(world: &World, trial: &Trial) {
    let (began, dice) = (world.time.now(), &mut dice(world.seed, b'l', 0));
    let length = Duration::from_secs(trial.seconds.into());
    let count = u64::from(trial.updates) * u64::from(trial.seconds);
    let mut due: Vec<_> = (0..count).map(|_| dice.random_range(Duration::ZERO..length)).collect();
    due.sort_unstable();
    let due = stream::iter(due).then(|after| world.time.until(began + after));
    due.enumerate().for_each_concurrent(None, |(number, ())| save(world, trial, number)).await;
    world.time.until(began + length).await;
}

async fn save(world: &World, trial: &Trial, number: usize) {
    let (sent_at, delays) = (world.time.now(), world.setup.cluster.genesis.settings.delays);
    let update = &workload::bulk_update(&world.script, number, world.time.date());
    let client_at = trial.client_at.or(delays.sites().map(|_| crate::delay::CLIENTS_SITE));
    let verdict = |site| async move {
        let way = client_at.map_or(Duration::ZERO, |at| delays.one_way(at, site));
        let (_, rcode, is_honest) = clients::verdict(world, site, update, way).await;
        world.time.sleep(way).await;
        rcode == Rcode::NOERROR && (is_honest || !trial.only_honest_count)
    };
    world.meter.borrow_mut().figures.unsaved += 1;
    let readers = world.sites().filter(|site| !trial.deaf.contains(site));
    let verdicts: FuturesUnordered<_> = readers.map(verdict).collect();
    let needed = world.setup.cluster.faults() + 1;
    let acknowledgments = verdicts.filter(|counts| std::future::ready(*counts));
    let is_saved = select! {
        count = acknowledgments.take(needed).count() => count == needed,
        () = world.time.sleep(PATIENCE) => false,
    };
    let (mut meter, now) = (world.meter.borrow_mut(), world.time.now());
    meter.waited(sent_at, if is_saved { now - sent_at } else { PATIENCE });
    if is_saved {
        meter.saved(sent_at, now);
    }
}

/// Returns when each attempt has an outcome. Its sender asks again after each SERVFAIL.
async fn race(world: &World, trial: &Trial) {
    let attempt = |number| async move {
        let (sent_at, name) = (world.time.now(), number / trial.attempts);
        let update = &workload::attempt(&world.script, name, number, world.time.date());
        let verdict = |site| clients::verdict(world, site, update, Duration::ZERO);
        let verdicts: FuturesUnordered<_> = world.sites().map(verdict).collect();
        select! {
            _ = verdicts.take(world.setup.cluster.faults() + 1).count() => {},
            () = world.time.sleep(PATIENCE) => {},
        }
        let slowest_ms = &mut world.meter.borrow_mut().figures.attempt_max_ms;
        *slowest_ms = ((world.time.now() - sent_at).as_millis() as u64).max(*slowest_ms);
    };
    let began = world.time.now();
    let due = stream::iter(0..trial.attempts * trial.seconds).then(|number| {
        let after = Duration::from_secs(number.into()) / trial.attempts;
        world.time.until(began + after).map(move |()| number)
    });
    due.for_each_concurrent(None, attempt).await;
}

async fn strike(world: &World, trial: &Trial) {
    let end = world.time.now() + Duration::from_secs(trial.seconds.into()) + 2 * PATIENCE;
    let end = || trial.back_after.map_or(end, |length| world.time.now() + length);
    let kill = |site| faults::crash(world, site, Crash::Kill, end());
    let backup = |it: &Strike| (it.site, world.warden(it.site).machine.disk.backup("data"));
    let backups = RefCell::new(BTreeMap::from_iter(trial.old_disk.iter().map(backup)));
    let old_disk = |site| {
        kill(site);
        world.checkers.borrow_mut().deletions.forget(site);
        let warden = world.warden(site);
        warden.incarnation().is_tampered.set(true);
        warden.incarnation().has_lost_votes.set(true);
        warden.machine.disk.restore("data", backups.borrow_mut().remove(&site).flatten());
    };
    let pause = |site| {
        let end = world.time.now() + trial.back_after.unwrap_or(PAUSE);
        world.warden(site).machine.condition.lock().paused_until = end;
    };
    let cut_off = |site| {
        for other in world.sites().filter(|other| *other != site) {
            world.network.link(site, other, |link| link.cut_until = end());
            world.network.link(other, site, |link| link.cut_until = end());
        }
    };
    let set_flush = |site, flush: Range<Duration>| {
        if trial.slow_witnesses {
            world.warden(site).witness.lock().flush = flush.clone();
        }
        world.warden(site).machine.condition.lock().flush = flush;
    };
    let longer = |by| USUAL_FLUSH.start + by..USUAL_FLUSH.end + by;
    let slow_flush = trial.flush_ms.map(Duration::from_millis).map_or(SLOW_FLUSH, longer);
    let slow_disk = |site| set_flush(site, slow_flush.clone());
    let kinds: [(_, _, &dyn Fn(Site)); 5] = [
        ("an old disk is put back", &trial.old_disk, &old_disk),
        ("a machine is paused", &trial.pause, &pause),
        ("processes are killed", &trial.kill, &kill),
        ("a site is cut off", &trial.cut_off, &cut_off),
        ("a disk is slow", &trial.slow_disk, &slow_disk),
    ];
    let strikes = kinds.into_iter().flat_map(|(what, strikes, harm)| {
        strikes.iter().map(move |&Strike { site, after }| async move {
            world.time.sleep(after).await;
            tracing::info!(site, "fault: {what}");
            world.meter.borrow_mut().sound.retain(|sound| *sound != site);
            harm(site);
            world.time.until(end()).await;
            set_flush(site, USUAL_FLUSH);
        })
    });
    let stalls = trial.stall.iter().map(|&Stall { from, to }| {
        world.time.sleep(to.after).map(move |()| {
            tracing::info!(from, to = to.site, "fault: connections stall");
            world.network.stall(from, to.site);
        })
    });
    let cuts = trial.cut_link.iter().map(|&Stall { from, to }| {
        world.time.sleep(to.after).map(move |()| {
            tracing::info!(from, to = to.site, "fault: a link is cut");
            world.network.link(from, to.site, |link| link.cut_until = end());
        })
    });
    futures::join!(join_all(strikes), join_all(stalls), join_all(cuts));
}

/// The seed decides which of `sites` is first. The first recovery begins after half a period.
async fn recover(world: &World, sites: Vec<Site>, period: Option<Duration>) {
    let Some(period) = period.filter(|_| !sites.is_empty()) else { return };
    for site in sites.iter().cycle().skip(world.seed as usize % sites.len()) {
        world.time.sleep(TICK.max(period / 2)).await;
        world.warden(*site).recover(false);
        world.time.sleep(period / 2).await;
    }
}

async fn count_handovers(world: &World) {
    let active = || Vec::from_iter(world.sites().map(|s| world.warden(s).incarnation().number));
    let epoch = |site: &Site| {
        Some(world.warden(*site).answering()?.replica.stored()?.state().progress.epoch)
    };
    let epochs = || Vec::from_iter(world.meter.borrow().sound.iter().map(epoch));
    loop {
        let (before, epochs_before) = (active(), epochs());
        world.time.sleep(TICK).await;
        if epochs() != epochs_before {
            world.meter.borrow_mut().epoch_began_at = Some(world.time.now());
        }
        let changed = active().into_iter().zip(before).filter(|(now, before)| now != before);
        world.meter.borrow_mut().figures.handovers += changed.count() as u64;
    }
}
