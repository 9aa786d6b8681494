//! A seeded schedule of faults for a local cluster, and the list of faults that the judge reads.

pub mod disasters;
pub mod machines;
pub(crate) mod sites;
mod watch;

use std::fs;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use nix::sys::signal::{Signal, kill};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::cluster::tolerated;
use crate::history::unix_us;
use sites::{Means, Sites};

/// Long enough for the judge to count the cluster as healthy again.
const CALM: Duration = Duration::from_secs(7);
/// Long enough for an update's SERVFAIL to be overdue.
const OUTAGE: Duration = Duration::from_secs(18);

/// Something that was done to some sites.
#[derive(Clone, Serialize, Deserialize)]
pub struct Fault {
    /// In words, for the report.
    pub what: String,
    /// What the judge may expect of those sites meanwhile.
    pub effect: Effect,
    /// The sites.
    pub sites: Vec<u8>,
    /// When it began, by the recorder's wall clock.
    pub from_unix_ms: i64,
    /// When it was undone.
    pub to_unix_ms: i64,
    /// Paused sites whose warden started another replica, and when that was seen. From then on
    /// they are only impaired.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaced_unix_ms: Vec<(u8, i64)>,
    /// Those of the sites at which the warden started a candidate meanwhile. It may answer, but cannot vote.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub candidates: Vec<u8>,
    /// Whether the sites have 10 s after it to save updates again, as promised after a disaster.
    #[serde(default)]
    pub disaster: bool,
    /// How far the sites' clocks were ahead, if the effect is a wrong date.
    #[serde(default)]
    pub date_step_s: i64,
    /// A command's effect on staged names: the value of each afterwards, if it is in the DNS.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub staged: Vec<(u16, Option<u64>)>,
}

impl Fault {
    /// A fault that begins now.
    pub fn begin(what: &str, effect: Effect, sites: &[u8]) -> Self {
        eprintln!("{what} {sites:?}");
        let now_ms = unix_us() / 1000;
        Self {
            what: what.into(),
            effect,
            sites: sites.into(),
            from_unix_ms: now_ms,
            to_unix_ms: now_ms,
            replaced_unix_ms: Vec::new(),
            candidates: Vec::new(),
            disaster: false,
            date_step_s: 0,
            staged: Vec::new(),
        }
    }

    pub(crate) fn end(self) -> Self {
        Self { to_unix_ms: unix_us() / 1000, ..self }
    }
}

/// What a fault does to its sites.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Effect {
    /// They certainly neither vote nor answer.
    Down,
    /// They reach none of the other sites, but clients reach them.
    CutOff,
    /// They count as faulty, and may or may not work.
    Impaired,
    /// They count as faulty, and must go on answering. They restart when their disks work again.
    DiskFailing,
    /// They count as faulty, and must go on answering.
    WrongDate,
    /// Their mirrors need not answer, and nobody else may notice.
    MirrorsDown,
    /// They have withdrawn, or their cluster has a successor. Only a scene has this and the next three.
    LeftOver,
    /// They may serve a rescue's renewal, which has new signatures under an old serial.
    Renewed,
    /// So much is lost that no site need answer.
    Dark,
    /// No cache has the first key's DS any more, so that key may leave the zone.
    KeyRetired,
    /// Nobody may notice.
    None,
}

/// One step of a schedule.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Kind {
    /// SIGKILL for up to f sites
    Kill,
    /// SIGSTOP for up to f sites
    Pause,
    /// `site stop` for up to f sites
    Stop,
    /// Many pauses of about one lease time
    Flicker,
    /// One site wakes just as f others are killed
    Relay,
    /// SIGKILL for all sites at once
    KillAll,
    /// More than f sites are gone, and one of the rest restarts
    Outage,
    /// `site recover`, while up to f others are stopped
    Recover,
    /// A site comes back with an empty data folder
    Wipe,
    /// A site comes back with an older copy of its data folder
    RollBack,
    /// Up to f sites are cut off. This and the next two need `septet-lab up --partitions`
    Isolate,
    /// Up to f sites only hear, or are only heard
    OneWay,
    /// The sites fall into two halves, each too small
    Split,
    /// Some sites' mirrors are paused, briefly and for long, and then killed. This needs `--mirrors`
    Mirrors,
}

/// Which faults, and for how long.
#[derive(Args, Clone)]
pub struct Schedule {
    /// Each of these comes once, in an order that the seed decides [default: all]
    #[arg(long, value_delimiter = ',')]
    pub kinds: Vec<Kind>,
    /// How many times to go through the kinds
    #[arg(long, default_value_t = 1)]
    pub passes: u32,
}

/// The options of the `faults` command.
#[derive(Args)]
pub struct Options {
    /// The cluster's folder
    #[arg(long)]
    pub dir: PathBuf,
    /// The `septet` executable
    #[arg(long, value_name = "FILE", default_value = "septet")]
    pub septet: PathBuf,
    /// Where to list the faults
    #[arg(long, value_name = "FILE")]
    pub faults: PathBuf,
    /// Decides the order, the victims and the lengths
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Sites that are hostile already. They count against f, and are never the first victims
    #[arg(long, value_name = "ID,..", value_delimiter = ',')]
    pub hostile: Vec<u8>,
    #[command(flatten)]
    #[expect(missing_docs, reason = "clap would show it as the command's description")]
    pub schedule: Schedule,
}

/// Reads a list of faults.
pub fn read(file: &Path) -> Result<Vec<Fault>> {
    let context = || format!("cannot read {}", file.display());
    let text = fs::read_to_string(file).with_context(context)?;
    let faults = serde_json::Deserializer::from_str(&text).into_iter();
    faults.collect::<Result<_, _>>().with_context(context)
}

/// Runs the schedule. The list is written even if a step fails.
pub fn command(options: &Options) -> Result<()> {
    let mut injector = Injector {
        sites: Sites::of(&options.dir, &options.septet)?,
        rng: ChaCha8Rng::seed_from_u64(options.seed),
        hostile: &options.hostile,
        done: Vec::new(),
    };
    let outcome = injector.run(&options.schedule);
    write(&options.faults, &injector.done).and(outcome)
}

pub(crate) fn write(file: &Path, faults: &[Fault]) -> Result<()> {
    let mut text = String::new();
    for fault in faults {
        text += &(serde_json::to_string(fault)? + "\n");
    }
    fs::write(file, text).context("cannot write the list of faults")
}

struct Injector<'a> {
    sites: Sites,
    rng: ChaCha8Rng,
    hostile: &'a [u8],
    done: Vec<Fault>,
}

impl Injector<'_> {
    fn run(&mut self, schedule: &Schedule) -> Result<()> {
        let all = schedule.kinds.is_empty();
        let mut kinds = if all { Kind::value_variants() } else { &schedule.kinds }.to_vec();
        kinds.retain(|&kind| !all || kind != Kind::Mirrors || self.sites.has_mirrors());
        sleep(CALM / 2);
        for _ in 0..schedule.passes {
            kinds.shuffle(&mut self.rng);
            for &kind in &kinds {
                self.step(kind).with_context(|| format!("during the fault {kind:?}"))?;
                sleep(CALM);
            }
        }
        Ok(())
    }

    fn step(&mut self, kind: Kind) -> Result<()> {
        let mut order = self.sites.ids();
        order.shuffle(&mut self.rng);
        order.sort_by_key(|site| self.hostile.contains(site));
        let most = tolerated(order.len());
        let spare = most.saturating_sub(self.hostile.len());
        // Mostly as many as are allowed. Beside f hostile sites, one: that tests safety alone.
        let count = if self.rng.random_ratio(3, 4) { spare.max(1) } else { 1 };
        let (few, last) = (&order[..count], order[order.len() - 1]);
        let hold = Duration::from_millis(self.rng.random_range(4000..6000));
        let wait = |_: &mut Self| {
            sleep(hold);
            Ok(())
        };
        match kind {
            Kind::Kill => self.without(few, Means::Kill, wait),
            Kind::Pause => self.without(few, Means::Pause, wait),
            Kind::Stop => self.without(few, Means::Stop, wait),
            Kind::KillAll => self.without(&order, Means::Kill, wait),
            Kind::Flicker => self.flicker(few, hold),
            Kind::Isolate => self.partition("isolate", few, (true, true), hold),
            Kind::OneWay => {
                let mute = self.rng.random();
                self.partition(if mute { "mute" } else { "deafen" }, few, (mute, !mute), hold)
            }
            Kind::Split => self.partition("split", &order[..=most], (true, true), hold),
            Kind::Mirrors => {
                let count = self.rng.random_range(1..=order.len());
                self.upset_mirrors(&order[..count], hold)
            }
            Kind::Relay => {
                self.without(&[last], Means::Pause, wait)?;
                self.without(few, Means::Kill, wait)
            }
            Kind::Outage => {
                let gone = self.rng.random_range(most + 1..order.len());
                self.outage(&order[..gone], last)
            }
            Kind::Recover => self.recover(last, &order[..count.min(spare)]),
            // A site that forgets its votes is faulty, and promises nothing beside f others.
            Kind::Wipe | Kind::RollBack if spare == 0 => Ok(()),
            Kind::Wipe => self.swap_disk(order[0], None),
            Kind::RollBack => {
                let copy = self.noted("copy the disk", Effect::Impaired, &order[..1], |this| {
                    let copy = this.sites.copy_data(order[0]);
                    sleep(hold);
                    copy
                })?;
                self.swap_disk(order[0], Some(&copy))
            }
        }
    }

    fn noted<T>(
        &mut self,
        what: &str,
        effect: Effect,
        sites: &[u8],
        action: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let fault = Fault::begin(what, effect, sites);
        let outcome = action(self);
        self.done.push(fault.end());
        outcome
    }

    fn without(
        &mut self,
        victims: &[u8],
        means: Means,
        meanwhile: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let mut watch = None;
        let outcome = self.noted(means.verb(), Effect::Down, victims, |this| {
            this.sites.take_down(victims, means)?;
            if let Means::Pause | Means::Kill = means {
                let of = |file| this.sites.watch(victims, file);
                watch = Some((of("replica.pid")?, of("candidate.pid")?));
            }
            meanwhile(this)
        });
        if let (Some((replicas, candidates)), Some(fault)) = (watch, self.done.last_mut()) {
            fault.replaced_unix_ms = replicas.end();
            fault.candidates = candidates.end().into_iter().map(|it| it.0).collect();
        }
        outcome.and(self.sites.bring_back(victims, means))
    }

    fn flicker(&mut self, victims: &[u8], hold: Duration) -> Result<()> {
        let lengths: Vec<u64> = (0..64).map(|_| self.rng.random_range(100..900)).collect();
        self.noted("flicker", Effect::Impaired, victims, |this| {
            let end = Instant::now() + hold;
            for pair in lengths.chunks(2).take_while(|_| Instant::now() < end) {
                this.sites.take_down(victims, Means::Pause)?;
                sleep(Duration::from_millis(pair[0]));
                this.sites.bring_back(victims, Means::Pause)?;
                sleep(Duration::from_millis(pair[1] / 2));
            }
            Ok(())
        })
    }

    fn upset_mirrors(&mut self, sites: &[u8], hold: Duration) -> Result<()> {
        let brief = [(); 6].map(|()| Duration::from_millis(self.rng.random_range(50..600)));
        self.noted("pause and kill the mirrors of", Effect::MirrorsDown, sites, |this| {
            for pause in brief.into_iter().chain([hold]) {
                let paused = this.sites.signal_mirrors(sites, Signal::SIGSTOP)?;
                sleep(pause);
                paused.into_iter().for_each(|pid| _ = kill(pid, Signal::SIGCONT));
                sleep(pause / 2);
            }
            this.sites.signal_mirrors(sites, Signal::SIGKILL).map(drop)
        })
    }

    fn partition(
        &mut self,
        what: &str,
        side: &[u8],
        cut: (bool, bool),
        hold: Duration,
    ) -> Result<()> {
        let (outward, inward) = cut;
        let mut links = Vec::new();
        for other in self.sites.ids().into_iter().filter(|site| !side.contains(site)) {
            links.extend(side.iter().filter(|_| outward).map(|&site| (site, other)));
            links.extend(side.iter().filter(|_| inward).map(|&site| (other, site)));
        }
        let effect = if outward && inward { Effect::CutOff } else { Effect::Impaired };
        self.noted(what, effect, side, |this| {
            this.sites.cut(&links)?;
            sleep(hold);
            this.sites.cut(&[])
        })
    }

    fn outage(&mut self, gone: &[u8], survivor: u8) -> Result<()> {
        let means = [Means::Kill, Means::Pause, Means::Stop][self.rng.random_range(0..3)];
        self.without(gone, means, |this| {
            sleep(OUTAGE);
            this.without(&[survivor], Means::Kill, |_| {
                sleep(Duration::from_secs(2));
                Ok(())
            })?;
            sleep(CALM);
            Ok(())
        })
    }

    fn recover(&mut self, site: u8, silent: &[u8]) -> Result<()> {
        let cold = self.rng.random();
        let recover = |this: &mut Self| {
            this.noted(
                if cold { "recover --cold" } else { "recover" },
                Effect::None,
                &[site],
                |it| {
                    it.sites.recover(site, cold)?;
                    sleep(Duration::from_secs(2));
                    Ok(())
                },
            )
        };
        if silent.is_empty() { recover(self) } else { self.without(silent, Means::Stop, recover) }
    }

    fn swap_disk(&mut self, site: u8, older: Option<&Path>) -> Result<()> {
        let what = if older.is_some() { "roll back" } else { "wipe" };
        self.noted(what, Effect::Impaired, &[site], |this| {
            this.sites.take_down(&[site], Means::Stop)?;
            this.sites.replace_data(site, older)?;
            this.sites.bring_back(&[site], Means::Stop)?;
            sleep(CALM);
            Ok(())
        })?;
        // It is judged as a sound site from here on. But the documents set no time for its repair,
        // and until then it cannot help the others through a further fault.
        self.sites.wait_until_sound(site)
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_pause_lists_only_the_site_where_another_replica_runs() {
        let dir = tempfile::tempdir().unwrap();
        let file = |site: u8, name: &str| dir.path().join(site.to_string()).join(name);
        let name = |site, role, pid: u32| fs::write(file(site, role), pid.to_string()).unwrap();
        let replicas = [1, 2, 3, 4, 5].map(|id| {
            fs::create_dir(file(id, "")).unwrap();
            let pid_file = file(id, "replica.pid");
            serde_json::json!({"id": id, "host": "::1", "dns_port": 53, "pid_file": pid_file})
        });
        let cluster = serde_json::json!({"origin": ".", "dnskey": "", "replicas": replicas});
        fs::write(dir.path().join("cluster.json"), cluster.to_string()).unwrap();
        let mut processes = [(); 6].map(|()| Command::new("sleep").arg("60").spawn().unwrap());
        (1..=5).zip(&processes).for_each(|(site, it)| name(site, "replica.pid", it.id()));
        name(4, "candidate.pid", processes[5].id());

        let sites = Sites::of(dir.path(), Path::new("false")).unwrap();
        let rng = ChaCha8Rng::seed_from_u64(1);
        let mut injector = Injector { sites, rng, hostile: &[], done: Vec::new() };
        let mut not_before_ms = 0;
        let mut ended = Command::new("true").spawn().unwrap();
        ended.wait().unwrap();
        // Site 1 names a process that has ended, 2 has no replica, 3 stays paused and gains a
        // candidate, and 4's paused one takes over.
        let outcome = injector.without(&[1, 2, 3, 4, 5], Means::Pause, |_| {
            name(1, "replica.pid", ended.id());
            fs::remove_file(file(2, "replica.pid"))?;
            name(3, "candidate.pid", std::process::id());
            fs::rename(file(4, "candidate.pid"), file(4, "replica.pid"))?;
            not_before_ms = unix_us() / 1000;
            name(5, "replica.pid", std::process::id());
            Ok(())
        });
        processes.iter_mut().for_each(|it| drop(it.kill().and_then(|()| it.wait())));
        outcome.unwrap();
        let replaced = &injector.done[0].replaced_unix_ms;
        assert!(matches!(replaced[..], [(5, at_ms)] if at_ms >= not_before_ms), "{replaced:?}");
        assert_eq!(injector.done[0].candidates, [3]);
    }
}
