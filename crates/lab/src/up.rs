//! `septet-lab up`: the same cluster as `septet up`, whose replicas have the lab's [`Conduct`].

use crate::{
    clock::Clock,
    cue,
    delay::{self, Cuts},
    hostile::{self, Attack, Hostile, Plan, Role},
    poison::Poison,
};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::ValueEnum;
use futures::future::BoxFuture;
use septet_follower::{Honest, Hooks};
use septet_ledger::{Block, Delays, Genesis, Site};
use septet_protocol::{
    Peer,
    wire::{BatchId, Lane, Reply},
};
use septet_replica::{Conduct, Inside, VoterHooks};
use septet_server::outside::NamedClock;
use septet_server::{Edge, View};
use septet_threshold::any::Share;
use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

/// In the cluster's folder.
const TIMEKEEPER_FILE: &str = "timekeeper";

/// Those of `septet up`, and the lab's.
#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    up: septet::up::Options,
    /// Delay between any two sites, one way. A new cluster's --site-delay is raised to it, unless
    /// that is given too. In place of this, the delays of --delays are played
    #[arg(long, value_name = "ONE_WAY", default_value_t = 0, conflicts_with = "delays")]
    delay_ms: u32,
    /// How the sites rule out a pause of their machines. Kept in site.toml [default: as last time, or shared]
    #[arg(long)]
    clock: Option<Clock>,
    /// Put a site in an attacker's hands, also across its recoveries. May be repeated
    #[arg(long, value_name = "ID=BEHAVIOUR[,BEHAVIOUR]", long_help = behaviours())]
    hostile: Vec<Role>,
    /// When the attack begins
    #[arg(long, value_name = "MOMENT", default_value = "ready")]
    attack_from: Moment,
    /// Cut the links that DIR/partition lists, such as `1>2 2>1`, for as long as it lists them
    #[arg(long)]
    partitions: bool,
    /// Answer unmarked with no regard to fences or leases, to see what they prevent
    #[arg(long)]
    no_fences: bool,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Moment {
    /// Before the key is made. A site that answers no queries then keeps `up` from being ready
    Start,
    /// When all sites serve the zone
    Ready,
    /// When a plan is written to DIR/attack, such as `6=replay 7=silent`. It may be changed later
    Cue,
}

fn behaviours() -> String {
    let line = |value: clap::builder::PossibleValue| {
        format!("\n  {:15} {}", value.get_name(), value.get_help().cloned().unwrap_or_default())
    };
    let lines = Attack::value_variants().iter().filter_map(Attack::to_possible_value).map(line);
    "Put a site in an attacker's hands, also across its recoveries. May be repeated, and all such \
     sites collude. The behaviours:\n"
        .to_owned()
        + &lines.collect::<String>()
}

/// Runs a cluster until SIGINT or SIGTERM.
pub fn run(options: Options) -> Result<()> {
    let Options { mut up, delay_ms, clock, hostile, attack_from, partitions, no_fences } = options;
    let keeper_file = up.dir.join(TIMEKEEPER_FILE);
    let timekeeper = start_timekeeper(clock, &keeper_file)?.map(NamedClock::Server);
    up.clock = clock.map(|it| (timekeeper, timekeeper.is_none().then_some(it.never_paused())));
    let delay = Duration::from_millis(delay_ms.into());
    let played = up.timing.delays.unwrap_or(Delays::uniform(delay));
    if delay > Delays::default().longest() && !up.dir.join("genesis.json").exists() {
        up.timing.site_delay.get_or_insert(delay);
    }
    let (dir, plan, cuts) = (std::path::absolute(&up.dir)?, Plan(hostile), Cuts::default());
    let attack_file = dir.join(cue::ATTACK);
    let plan_from = |moment| if attack_from == moment { plan.to_string() } else { String::new() };

    let replica_args = |genesis: &Genesis, site: Site| {
        if site == 1 {
            let exists = |site: &Site| genesis.sites.iter().any(|card| card.id == *site);
            ensure!(plan.gang().iter().all(exists), "--hostile names a site that does not exist");
            cue::give(&attack_file, &plan_from(Moment::Start))?;
            cue::give(&keeper_file, &timekeeper.map(|it| it.to_string()).unwrap_or_default())?;
            if partitions {
                heed_partitions(&dir.join(cue::PARTITION), cuts.clone())?;
            }
        }
        let mut args = vec![format!("--site={site}")];
        if !played.longest().is_zero() || partitions {
            start_proxies(genesis, site, &played, &cuts)?;
            args.push("--detour".into());
        }
        if plan.gang().contains(&site) {
            args.push(format!("--attack={}", attack_file.display()));
        }
        args.push(format!("--poison={}-{site}", dir.join(cue::POISON).display()));
        args.extend(no_fences.then(|| "--no-fences".into()));
        Ok(args)
    };
    septet::up::run(up, &replica_args, &|| match attack_from {
        Moment::Ready => Ok(cue::give(&attack_file, &plan.to_string())?),
        Moment::Start | Moment::Cue => Ok(()),
    })
}

/// Starts one if `clock` says so, or if the last run has left its address in `file`.
fn start_timekeeper(clock: Option<Clock>, file: &Path) -> Result<Option<SocketAddr>> {
    let address = match clock {
        Some(clock) => (clock == Clock::Timekeeper).then_some(([127, 0, 0, 1], 0).into()),
        None => std::fs::read_to_string(file).ok().and_then(|it| it.trim().parse().ok()),
    };
    let started = address.map(crate::timekeeper::start).transpose();
    started.context("cannot start the timekeeper: give --clock timekeeper for a new port")
}

/// Starts with no link cut. Each partition is confirmed by a copy of its file.
fn heed_partitions(file: &Path, cuts: Cuts) -> Result<()> {
    cue::give(file, "").with_context(|| format!("cannot write {}", file.display()))?;
    let heeded = file.with_extension("heeded");
    cue::watch(file, move |text| {
        let link = |link: &str| {
            let (from, to) = link.split_once('>')?;
            Some((from.parse().ok()?, to.parse().ok()?))
        };
        match text.split_whitespace().map(link).collect::<Option<Vec<_>>>() {
            Some(links) => cuts.set(links),
            None => return eprintln!("the partition is ignored: write it like `1>2 2>1`"),
        }
        let _ = std::fs::write(&heeded, text);
    });
    Ok(())
}

/// For all that `site` may dial.
fn start_proxies(genesis: &Genesis, site: Site, delays: &Delays, cuts: &Cuts) -> Result<()> {
    for peer in &genesis.sites {
        let delay = delays.one_way(site, peer.id);
        let path = delay::Path { link: (site, peer.id), delay, cuts: cuts.clone() };
        for incarnation in [1, 2] {
            delay::carry(path.clone(), peer.link_address(incarnation))?;
            delay::carry(path.clone(), peer.transfer_address(incarnation))?;
        }
    }
    Ok(())
}

/// What `septet-lab up` tells a replica, through its warden.
#[derive(clap::Args)]
pub struct ReplicaOptions {
    #[command(flatten)]
    replica: septet::replica::Options,
    /// Its site
    #[arg(long, default_value_t = 0)]
    site: Site,
    /// Dial through that site's proxies
    #[arg(long)]
    detour: bool,
    /// Play that site's role in the plan that this file holds
    #[arg(long, value_name = "FILE")]
    attack: Option<PathBuf>,
    /// Fail on the blocks that this file describes, if it exists
    #[arg(long, value_name = "FILE")]
    poison: Option<PathBuf>,
    /// Take every exposed version for fresh
    #[arg(long)]
    no_fences: bool,
}

/// Runs a replica until its warden is gone.
pub fn run_replica(options: ReplicaOptions) -> Result<()> {
    let ReplicaOptions { mut replica, site, detour, attack, poison, no_fences } = options;
    replica.unconfined = attack.is_some();
    let inner = attack.map_or(Arc::new(Honest) as _, |file| hostile_on_cue(site, &file));
    let detour = detour.then_some(site);
    let poison = poison.as_deref().map(Poison::read).unwrap_or_default();
    septet::replica::run(replica, Arc::new(LabConduct { inner, detour, poison, no_fences }))
}

fn hostile_on_cue(site: Site, file: &Path) -> Arc<dyn Conduct> {
    let hostile = Hostile::new(site);
    let (follower, cluster_file) = (hostile.clone(), file.with_file_name("cluster.json"));
    cue::watch(file, move |text| match text.parse::<Plan>() {
        Ok(plan) => {
            if [Attack::Stuff, Attack::Smother].iter().any(|it| plan.of(site).contains(it)) {
                match steal_key(&cluster_file) {
                    Ok(key) => follower.collude_with(key),
                    Err(error) => eprintln!("`stuff` has no registrar's key: {error:#}"),
                }
            }
            follower.follow(&plan);
        }
        Err(error) => eprintln!("the plan of attack is ignored: {error:#}"),
    });
    hostile
}

/// The last registrar's key, from the cluster's folder.
fn steal_key(cluster_file: &Path) -> Result<hostile::StolenKey> {
    let registrar = septet_client::Cluster::load(cluster_file)?.registrars.pop();
    let file = registrar.and_then(|it| it.sig0_private_key_file).context("none is listed")?;
    let key = septet_client::RegistrarKey::load(cluster_file.with_file_name("").join(file))?;
    Ok(hostile::StolenKey {
        name: key.name().clone(),
        key: key.secret().clone(),
        may_add_names: true,
    })
}

/// A conduct, honest or not, on the lab's network.
struct LabConduct {
    inner: Arc<dyn Conduct>,
    detour: Option<Site>,
    poison: Poison,
    no_fences: bool,
}

impl Conduct for LabConduct {
    fn run(self: Arc<Self>, inside: Inside) -> Option<BoxFuture<'static, ()>> {
        self.inner.clone().run(inside)
    }

    fn edge(&self) -> Option<Arc<dyn Edge>> {
        self.inner.edge()
    }
}

impl VoterHooks for LabConduct {
    fn diverts(&self) -> bool {
        self.inner.diverts()
    }

    fn divert(&self, lane: Lane, to: Peer, message: Bytes) {
        self.inner.divert(lane, to, message);
    }

    fn heeds_dates(&self) -> bool {
        self.inner.heeds_dates()
    }

    fn propose(&self, block: &mut Block) {
        self.inner.propose(block);
    }

    fn sign(&self, batch: BatchId, share: &Arc<Share>, messages: &[Vec<u8>]) {
        self.poison.meet_batch(messages);
        self.inner.sign(batch, share, messages);
    }
}

impl Hooks for LabConduct {
    fn route(&self, to: SocketAddr) -> SocketAddr {
        self.detour.map_or(to, |site| delay::detour(site, to))
    }

    fn transfer(&self, reply: Reply) -> Option<Reply> {
        self.inner.transfer(reply)
    }

    fn transfer_delay(&self, reply: &Reply) -> Duration {
        self.inner.transfer_delay(reply)
    }

    fn execute(&self, block: &Block) {
        self.poison.meet_block(block);
    }

    fn publish(&self, view: View) -> View {
        self.inner.publish(if self.no_fences { hostile::unfenced(view) } else { view })
    }
}
