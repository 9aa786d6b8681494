//! The steps of the runbooks, as far as running sites can tell: what a rescue does besides is files.

use crate::{
    dns::Reply,
    sim::{
        faults::crash,
        machine::{Crash, Files, Host, Life, Machine, Network},
        process::{Incarnation, Process, Setup},
        tap::Tap,
        workload::{self, Question},
        world::{World, key_maker},
    },
    zone::dice,
};
use anyhow::{Context, Result};
use commonware_runtime::{Handle, Spawner, Supervisor};
use domain::base::iana::Rcode;
use septet_follower::{Node, Standby, store::store_unsealed};
use septet_ledger::{
    Cluster, Site, Version,
    rescue::{Estate, Predecessors, Resigning},
};
use septet_protocol::outage::Holding;
use septet_replica::secrets::{self, Folder, Keyring};
use septet_server::{Exposed, Response, Wait};
use septet_threshold::{Batch, Committed, Share};
use septet_zone::answer::Transport;
use std::{path::Path, sync::Arc, time::Duration};

pub const FOR_GOOD: Duration = Duration::from_secs(3_600);

/// A [`Standby`] in the place of a site's warden and replica. It ends when this is dropped.
pub struct Keyless {
    pub standby: Arc<Standby>,
    pub tap: Arc<Tap>,
    task: Handle<()>,
}

impl Drop for Keyless {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Keyless {
    fn start(world: &World, site: Site, make: impl FnOnce(Node) -> Standby) -> Result<Self> {
        crash(world, site, Crash::Kill, FOR_GOOD);
        let (machine, tap) = (world.warden(site).machine.clone(), Arc::new(Tap::new(site, None)));
        let (clock, calendar) = (machine.clone(), machine.clone());
        let (uptime, date) =
            (Arc::new(move || clock.uptime()), Arc::new(move || calendar.wall_clock()));
        let mut node = Node::new(world.setup.cluster.clone(), site, uptime, date)?;
        (node.incarnation, node.hooks) = (1, tap.clone());
        let standby = Arc::new(make(node));
        let running = standby.clone();
        let task =
            host(world, machine).spawn(move |host| running.run(host, Network::host_of(site)));
        Ok(Self { standby, tap, task })
    }

    /// The site's volumes go, with or without its `version`.
    pub fn stand_in(world: &World, site: Site, version: Option<Arc<Version>>) -> Result<Self> {
        Self::start(world, site, |node| {
            let standby =
                Standby::new(node, world.setup.policy, Box::new(|it, _| it.seal().claim.time_s()));
            version.inspect(|version| _ = standby.follower.adopt(version));
            standby
        })
    }

    /// The site withdraws with its stored version, and has not settled.
    pub fn withdraw(world: &World, site: Site) -> Result<Self> {
        let version = stored(world, site)?;
        let site = Self::start(world, site, |node| {
            Standby::withdrawn(node, world.setup.policy, &version)
        })?;
        site.standby.confirm_no_successor();
        site.hold(version, false);
        Ok(site)
    }

    pub fn hold(&self, version: Arc<Version>, is_of_estate: bool) {
        self.standby.announce(&version);
        let (changed, covered) = (Arc::default(), version.seal().claim.revision());
        self.standby.hold(Some(Holding {
            version,
            changed,
            covered,
            has_settled: is_of_estate,
            is_of_estate,
            accepts_loss: false,
            backs_others: true,
        }));
    }

    pub fn newest(&self) -> Result<Arc<Version>> {
        self.standby.follower.chain.sealed.get().context("it has no version")
    }

    pub fn server(&self) -> Server {
        Server(self.standby.follower.node.site, self.standby.exposed.clone())
    }
}

/// What answers the queries of one site.
pub struct Server(pub Site, pub Exposed);

impl Server {
    pub fn replica(world: &World, site: Site) -> Result<Self> {
        Ok(Self(site, world.warden(site).replica().context("none runs")?.replica.exposed().clone()))
    }

    /// Nothing, if it refuses or makes the query wait for longer than [allowed](World::answer_allowance).
    pub fn answer(&self, world: &World, question: Question) -> Option<Reply> {
        let (now, mut buffer) = (world.warden(self.0).machine.uptime(), [0; 4096]);
        let arrived = now.saturating_sub(world.answer_allowance());
        let (view, wait) = (self.1.view(), &mut Wait::new(arrived));
        let response = view.respond(&question.query(), Transport::Tcp, wait, now, &mut buffer);
        let Response::Reply(length) = response else { return None };
        Reply::parse(&buffer[..length]).ok().filter(|reply| reply.rcode != Rcode::SERVFAIL)
    }
}

pub fn stored(world: &World, site: Site) -> Result<Arc<Version>> {
    world.warden(site).replica().and_then(|it| it.replica.stored()).context("it has no version")
}

fn host(world: &World, machine: Arc<Machine>) -> Host {
    let inner = world.context.child("rescue").with_attribute("site", machine.site);
    Host { inner, life: Life::new(machine, 1) }
}

fn vault(machine: &Arc<Machine>) -> Result<Folder> {
    Folder::open_on(Arc::new(Files(Life::new(machine.clone(), 1))), Path::new("secrets"), 1)
}

fn estate(world: &World, base: &Version) -> Estate {
    Estate::settle(world.setup.cluster.clone(), base, &Default::default(), |_, _| Vec::new())
        .expect("there is no block")
        .0
}

fn share(world: &World, site: Site, estate: &Estate) -> Result<Arc<Share>> {
    Keyring::open(Arc::new(vault(&world.warden(site).machine)?))?.share(site, estate.period())
}

/// Five shares stand in for the survivors' three, whose signatures nobody could tell from these.
pub fn renew(world: &World, base: &Version) -> Result<Arc<Version>> {
    let (estate, mut keys) = (estate(world, base), key_maker(&mut dice(world.seed, b'R', 0)));
    let shares = (1..=5).map(|site| share(world, site, &estate)).collect::<Result<Vec<_>>>()?;
    let mut sign = |messages: &[Vec<u8>]| {
        let start = |share: &Arc<Share>| Batch::start(share.clone(), messages.to_vec(), &mut keys);
        let mut batches = Vec::from_iter(shares.iter().map(start));
        batches.iter_mut().for_each(|batch| batch.commit(Committed::by_finalized_block()));
        for (to, from) in (0..50).map(|turn| (turn / 5 % 5, turn % 5)).filter(|it| it.0 != it.1) {
            for packet in batches[from].packets_for(to as Site + 1) {
                batches[to].receive(from as Site + 1, packet);
            }
        }
        batches[0].signatures().map(<[_]>::to_vec).context("five shares do not sign")
    };
    let mut resigning = Resigning::new(&estate, 1, world.time.date().as_secs() + 60);
    while resigning.advance(|_, batch| sign(batch))? {}
    let unsealed = resigning.finish();
    let signature = sign(&[unsealed.message(&world.setup.cluster)])?[0];
    Ok(unsealed.seal(signature).0.into())
}

/// Sites 1 to 3 deal to seven new ones, and these start. They have the `addresses` of the
/// machines with those numbers.
pub async fn found(
    world: &World,
    base: &Version,
    addresses: [Site; 7],
) -> Result<(Arc<Cluster>, Vec<Process>)> {
    let (estate, mut keys) = (estate(world, base), key_maker(&mut dice(world.seed, b'F', 0)));
    let machines = addresses.map(|address| {
        let dice = dice(world.seed, b'F', address.into());
        Arc::new(Machine::new(address, world.time.clone(), world.network.clone(), dice))
    });
    let mut cards = world.setup.cluster.genesis.sites.clone();
    for (card, machine) in cards.iter_mut().zip(&machines) {
        card.member = secrets::create_in(&vault(machine)?, 1, &mut keys)?;
        card.host = Network::host_of(machine.site);
        card.site_key = workload::key_of(1_000 + u16::from(card.id)).verifying_key().to_bytes();
    }
    let mut genesis = estate.draft(2, cards, workload::operators());
    let resharing = genesis.first_resharing().context("a draft has a heritage")?;
    let mut heritage = genesis.heritage.clone().context("a draft has a heritage")?;
    for site in 1..=3 {
        let dealing = resharing.deal(site, Some(&*share(world, site, &estate)?), &mut keys)?;
        heritage.dealings.push((site, dealing));
    }
    genesis.heritage = Some(heritage.clone());
    let (cluster, upgraded) = (Arc::new(Cluster::new(genesis)?), Default::default());
    let setup = Setup { next_release: cluster.clone(), cluster, upgraded, ..world.setup };
    let tries = heritage.tries(&setup.cluster, [&estate.state().zone, &estate.state().books]);
    let (tries, mut processes) = (tries.context("it names this estate")?, Vec::new());
    for machine in machines {
        let host = host(world, machine);
        store_unsealed(&host, tries.each_ref()).await?;
        let founder = Incarnation { number: 1, ..Incarnation::default() }.into();
        processes.push(Process::start(
            host,
            &setup,
            founder,
            false,
            false,
            &crate::sim::witness::Witness::new(),
        )?);
    }
    processes.iter().for_each(|process| process.replica.alone());
    Ok((setup.cluster, processes))
}

pub fn call_predecessors(world: &World, base: &Version, heir: &Cluster, new_sites: &[Process]) {
    for process in new_sites {
        let old = Predecessors::of(heir, &base.state().books, &[], world.time.date().as_secs());
        process.replica.expect_predecessors();
        process.spawn("predecessors", |replica, host| async move {
            replica.tell_predecessors(host, old).await
        });
    }
}
