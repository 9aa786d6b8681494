//! Scenes from the runbooks, played under load, in which absent sites return at an awkward step.
//!
//! The check plays the operators, with the commands that the runbooks give. Nobody is hostile.

mod fleet;
mod network;
mod orders;
mod registry;
mod relay;
mod rescue;
mod restore;
mod rollover;
mod sync;
mod upgrade;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use nix::sys::signal::Signal;
use rand::SeedableRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::faults::{self, Effect, Fault};
use crate::history::{FOUNDING, unix_us};
use fleet::Fleet;
pub use network::{FIRST_PORT, enter_namespaces};

const SITES: [u8; 7] = [1, 2, 3, 4, 5, 6, 7];
/// Long enough for sites to start, to find others absent, and then to be asked for some seconds.
const WATCH: Duration = Duration::from_secs(7);
const WHOLE_AGAIN_WITHIN: Duration = Duration::from_secs(90);
/// What has not ended with the scene lasts through the audit.
const FOR_GOOD_MS: i64 = 3_600_000;

/// What the operators do.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Scene {
    /// Three or four survivors withdraw, renew the signatures and found the cluster again
    Rescue,
    /// The same, but new sites take over the survivors' peer ports
    RescueInPlace,
    /// The new cluster is lost too, and the survivors found another
    SecondFounding,
    /// Two sites are off. The others save updates, and then some are restored and the rest absent
    Restore,
    /// Three survivors' replicas are restarted, and then their machines
    Reboot,
    /// Four sites are upgraded from --old-binaries, and then three
    Upgrade,
    /// The key is rolled to one of the algorithm in --roll-key, and the old one is retired
    Rollover,
    /// The same, but the new key is retired
    CancelledRollover,
    /// The table of delays grows and shrinks, and another signer's key comes and goes
    Orders,
    /// Names are held, transferred, locked and released, and a key meets the brake
    Registry,
    /// `septet sync` creates, changes and deletes thousands of names, and is killed again and again
    Sync,
}

/// How the absent sites are absent.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Absence {
    /// All their processes are killed
    Lost,
    /// All their processes are paused, and their ports are silent. This needs root and nft
    Paused,
    /// They reach only each other, and no client reaches them. This needs root and nft
    CutOff,
    /// They are killed, and return with folders from some seconds earlier
    Restored,
}

/// The step after which they return.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, ValueEnum)]
#[expect(missing_docs, reason = "each is named for its step of a runbook")]
pub enum Step {
    FirstWithdrawal,
    SecondWithdrawal,
    LastWithdrawal,
    Settle,
    Renew,
    Deal,
    Join,
    Serve,
    Erase,
    EndSurvivors,
    Restore,
    Start,
    Outage,
    StopFour,
    StartFour,
    StartAll,
    RollKey,
    Published,
    Active,
    RetireKey,
    Withdrawn,
    KeyGone,
    LongDelays,
    ForeignKey,
    ShortDelays,
    NoForeignKey,
    Hold,
    Transfer,
    Lock,
    Brake,
    Release,
    Create,
    Change,
    Delete,
}

/// Which scene, and how it goes. The seed decides what is not given.
#[derive(Args, Clone)]
#[group(skip)]
pub struct Options {
    /// Play this in place of the --kinds, on seven sites. It needs `unshare` and `ip`
    #[arg(long, group = "own_wardens", conflicts_with_all = ["hostile", "kinds", "port"])]
    pub scene: Option<Scene>,
    /// How the scene's absent sites are absent
    #[arg(long, requires = "scene")]
    absence: Option<Absence>,
    /// The step after which they return
    #[arg(long, value_name = "STEP", requires = "scene")]
    after: Option<Step>,
    /// How many sites return in a rescue, are restored in a restore, or else leave as the absent ones return
    #[arg(long, requires = "scene", value_parser = clap::value_parser!(u8).range(0..=7))]
    count: Option<u8>,
    /// Give each site a witness, which no restore touches
    #[arg(long, requires = "scene")]
    witnesses: bool,
    /// A rescue begins after this step of the rollover in --roll-key, and the new cluster ends it
    #[arg(long, value_name = "STEP", requires_all = ["scene", "roll_key"])]
    rolled: Option<Step>,
    /// The folder of the earlier release, which founds the cluster and runs the guard
    #[arg(long, value_name = "DIR", requires = "scene", required_if_eq("scene", "upgrade"))]
    pub old_binaries: Option<PathBuf>,
}

impl Options {
    /// A rollover waits for signatures to expire, so they must be short. Those of algorithm 13 must
    /// still outlast a rescue. None if the scene rolls no key.
    pub fn signature_lifetime(&self) -> Option<&str> {
        match self.scene? {
            Scene::Rollover | Scene::CancelledRollover => Some("30s"),
            _ => self.rolled.map(|_| "120s"),
        }
    }
}

impl Scene {
    /// The sites that it may found, with their addresses for queries.
    pub fn successors(self) -> Vec<(u8, SocketAddr)> {
        let foundings = match self {
            Self::Rescue | Self::RescueInPlace => 1,
            Self::SecondFounding => 2,
            _ => 0,
        };
        let address = |site| (site, ([127, 0, 0, 1], network::ports(site).dns).into());
        (1..=foundings).flat_map(sites_of).map(address).collect()
    }

    /// How many of the first registrars it keeps from the load, and how many staged names they have.
    pub fn own_registrars_and_names(self) -> (u32, u16) {
        match self {
            Self::Registry => (3, registry::NAMES),
            Self::Sync => (2, sync::NAMES),
            _ => (0, 0),
        }
    }

    fn steps(self) -> Vec<Step> {
        let range = match self {
            Self::Rescue => Step::FirstWithdrawal..=Step::EndSurvivors,
            Self::RescueInPlace | Self::SecondFounding => Step::Renew..=Step::EndSurvivors,
            Self::Restore => Step::Restore..=Step::Outage,
            Self::Reboot => Step::Start..=Step::Outage,
            Self::Upgrade => Step::StopFour..=Step::StartAll,
            Self::Rollover | Self::CancelledRollover => Step::RollKey..=Step::KeyGone,
            Self::Orders => Step::LongDelays..=Step::NoForeignKey,
            Self::Registry => Step::Hold..=Step::Release,
            Self::Sync => Step::Create..=Step::Delete,
        };
        Step::value_variants().iter().copied().filter(|step| range.contains(step)).collect()
    }
}

fn sites_of(founding: u8) -> [u8; 7] {
    SITES.map(|id| founding * FOUNDING + id)
}

/// A running cluster, and the list of what has been done to it.
pub struct Stage {
    fleet: Fleet,
    scene: Scene,
    absence: Absence,
    after: Step,
    count: Option<usize>,
    witnesses: bool,
    /// That of the key to roll to.
    algorithm: Option<u8>,
    rolled: Option<Step>,
    newest_septet: PathBuf,
    rng: ChaCha8Rng,
    /// The first cluster's sites, in the order in which they get their parts.
    cast: [u8; 7],
    out_of_reach: Vec<u8>,
    open: Vec<Fault>,
    done: Vec<Fault>,
}

impl Stage {
    /// Starts the wardens of a cluster that has been founded and stopped.
    pub fn set(
        dir: &Path,
        binaries: &Path,
        options: &Options,
        refresh: &str,
        seed: u64,
        algorithm: Option<u8>,
        may_be_paused: bool,
    ) -> Result<Self> {
        let (scene, mut rng) =
            (options.scene.context("no scene")?, ChaCha8Rng::seed_from_u64(seed));
        let (steps, mut cast) = (scene.steps(), SITES);
        cast.shuffle(&mut rng);
        let after = options.after.or(steps.choose(&mut rng).copied()).context("no step")?;
        ensure!(steps.contains(&after), "the steps of this scene are {steps:?}");
        let absence = options.absence.or(Absence::value_variants().choose(&mut rng).copied());
        let first_septet = options.old_binaries.as_deref().unwrap_or(binaries).join("septet");
        let mut stage = Self {
            fleet: Fleet::new(dir, &first_septet, refresh, may_be_paused)?,
            scene,
            absence: absence.context("no absence")?,
            after,
            count: options.count.map(usize::from),
            witnesses: options.witnesses,
            algorithm,
            rolled: options.rolled,
            newest_septet: binaries.join("septet").canonicalize()?,
            rng,
            cast,
            out_of_reach: Vec::new(),
            open: Vec::new(),
            done: Vec::new(),
        };
        if scene != Scene::Upgrade {
            stage.fleet.septet = stage.newest_septet.clone();
            stage.set_witnesses(&SITES)?;
        }
        stage.fleet.switch_on(&SITES)?;
        stage.fleet.restart_mirrors(&SITES)?;
        stage.wait_until_whole()?;
        Ok(stage)
    }

    /// The list of faults is written even if a step fails.
    pub fn play(&mut self, list: &Path) -> Result<()> {
        eprintln!(
            "{:?}: sites are {:?}, and return after {:?}",
            self.scene, self.absence, self.after
        );
        sleep(WATCH / 2);
        let outcome = match self.scene {
            Scene::Rescue | Scene::RescueInPlace | Scene::SecondFounding => rescue::play(self),
            Scene::Restore => restore::restore(self),
            Scene::Reboot => restore::reboot(self),
            Scene::Upgrade => upgrade::play(self),
            Scene::Rollover | Scene::CancelledRollover => {
                relay::play(self, |stage, step| rollover::take(stage, step, 0))
            }
            Scene::Orders => relay::play(self, orders::take),
            Scene::Registry => registry::play(self),
            Scene::Sync => relay::play(self, sync::take),
        };
        sleep(WATCH);
        let for_good = |fault: Fault| Fault { to_unix_ms: fault.to_unix_ms + FOR_GOOD_MS, ..fault };
        self.done.extend(self.open.drain(..).map(for_good));
        faults::write(list, &self.done).and(outcome)
    }

    fn set_witnesses(&self, sites: &[u8]) -> Result<()> {
        sites.iter().try_for_each(|&site| self.fleet.set_witness(site, self.witnesses))
    }

    /// From then on no restored site counts as absent.
    fn wait_until_whole(&mut self) -> Result<()> {
        let deadline = Instant::now() + WHOLE_AGAIN_WITHIN;
        let is_whole = "status --json --cluster cluster.json | grep -Eq 'faults_to_spare\": ?2'";
        while self.fleet.run(0, is_whole).is_err() {
            if Instant::now() > deadline {
                self.fleet.run(0, "status --cluster cluster.json")?;
                anyhow::bail!("some site is still a fault");
            }
            sleep(Duration::from_millis(200));
        }
        self.end(Effect::Impaired, &SITES);
        Ok(())
    }

    fn begin(&mut self, what: &str, effect: Effect, sites: &[u8]) {
        self.open.push(Fault::begin(what, effect, sites));
    }

    /// Ends this effect at these sites, and leaves it on any others.
    fn end(&mut self, effect: Effect, sites: &[u8]) {
        for fault in self.open.iter_mut().filter(|it| it.effect == effect) {
            let sites: Vec<_> = fault.sites.extract_if(.., |site| sites.contains(site)).collect();
            if !sites.is_empty() {
                self.done.push(Fault { sites, ..fault.clone() }.end());
            }
        }
        self.open.retain(|fault| !fault.sites.is_empty());
    }

    /// Puts a step into the list, for the report.
    fn note(&mut self, what: &str, sites: &[u8]) {
        self.done.push(Fault::begin(what, Effect::None, sites));
    }

    fn switch_off(&mut self, sites: &[u8]) {
        self.begin("switch off", Effect::Down, sites);
        self.fleet.switch_off(sites);
    }

    fn switch_on(&mut self, sites: &[u8]) -> Result<()> {
        self.end(Effect::Down, sites);
        self.fleet.switch_on(sites)
    }

    /// Updates go on for some seconds afterwards, so that the snapshots are old.
    fn take_snapshots(&mut self, sites: &[u8]) -> Result<()> {
        self.begin("take snapshots", Effect::Impaired, sites);
        self.fleet.take_snapshots(sites)?;
        self.end(Effect::Impaired, sites);
        ensure!(self.fleet.saves(sites[0], 30), "no update was saved after the snapshots");
        sleep(WATCH / 2);
        Ok(())
    }

    /// Makes these sites absent, for the first time.
    fn lose(&mut self, sites: &[u8]) -> Result<()> {
        if self.absence != Absence::Restored {
            return self.take_away(sites);
        }
        self.take_snapshots(sites)?;
        self.take_away(sites)?;
        self.restore(sites)
    }

    /// A restored site may be absent although it runs, since the roster may name a later incarnation.
    fn restore(&mut self, sites: &[u8]) -> Result<()> {
        self.begin("restore", Effect::Impaired, sites);
        self.fleet.swap_folders(sites)
    }

    /// `docs/runbooks/unfit-sites.md`, step 1.
    fn undo_restore(&mut self, sites: &[u8]) -> Result<()> {
        self.switch_off(sites);
        self.note("put their own folders back", sites);
        self.fleet.swap_folders(sites)?;
        self.end(Effect::Impaired, sites);
        self.switch_on(sites)
    }

    fn take_away(&mut self, sites: &[u8]) -> Result<()> {
        match self.absence {
            _ if sites.is_empty() => return Ok(()),
            Absence::Lost | Absence::Restored => {
                self.switch_off(sites);
                return Ok(());
            }
            Absence::Paused => {
                self.begin("pause", Effect::Down, sites);
                self.fleet.signal(sites, Signal::SIGSTOP);
            }
            Absence::CutOff => self.begin("cut off", Effect::CutOff, sites),
        }
        self.out_of_reach.extend(sites);
        network::cut_off(&self.out_of_reach)
    }

    fn bring_back(&mut self, sites: &[u8]) -> Result<()> {
        eprintln!("bring back {sites:?}");
        match self.absence {
            Absence::Lost | Absence::Restored => return self.switch_on(sites),
            Absence::Paused => self.end(Effect::Down, sites),
            Absence::CutOff => self.end(Effect::CutOff, sites),
        }
        self.out_of_reach.retain(|site| !sites.contains(site));
        network::cut_off(&self.out_of_reach)?;
        self.fleet.signal(sites, Signal::SIGCONT);
        Ok(())
    }

    /// Proposes, approves and submits an order in this founding's cluster.
    fn order(&self, founding: u8, action: &str, administrators: u8) -> Result<()> {
        let (file, genesis) =
            (format!("order-{}.json", unix_us()), format!("--genesis genesis-{founding}.json"));
        let cluster = format!("{genesis} --cluster cluster-{founding}.json");
        self.fleet.run(0, &format!("operator propose {cluster} --out {file} {action}"))?;
        self.approve(&format!("{file} {genesis}"), administrators)?;
        self.fleet.run(0, &format!("operator submit {file} {cluster}"))
    }

    /// Two operators approve, and so many sites' administrators.
    fn approve(&self, file: &str, administrators: u8) -> Result<()> {
        let operators = (1..=2).map(|number| format!("operators/o{number}"));
        let keys =
            operators.chain((1..=administrators).map(|id| format!("administrators/site-{id}")));
        keys.into_iter().try_for_each(|key| {
            self.fleet.run(0, &format!("operator approve {file} --yes --key {key}.secret"))
        })
    }
}

/// As the commands take it: `1,3,4`.
fn listed(sites: &[u8]) -> String {
    Vec::from_iter(sites.iter().map(u8::to_string)).join(",")
}
