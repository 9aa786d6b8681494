//! The mirrors' machines and processes.

use super::judge::{Record, Slip};
use crate::sim::outside;
use crate::{
    sim::{
        machine::{Host, Life, Machine, Network},
        process::Process,
        world::World,
    },
    zone::dice,
};
use commonware_macros::select;
use commonware_runtime::{Clock, Handle, Spawner, Supervisor};
use ed25519_dalek::{Signer, SigningKey};
use futures::future::join;
use septet_follower::{Hooks, Node, runtime::Clocked};
use septet_ledger::{Attestation, ClockWay, MirrorCard, Site};
use septet_mirror::{Mirror, feed_address};
use septet_server::View;
use std::{
    cell::{Cell, OnceCell, RefCell},
    convert::Infallible,
    net::SocketAddr,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, SystemTime},
};

/// The mirror of a site is on the machine with its number plus this. The hostile one is on this one.
const FIRST_MACHINE: Site = 100;
const HOSTILE_MIRRORS_SITE: Site = 1;
const WARDENS_DELAY: Duration = Duration::from_millis(200);
const RACK_DELAY: Duration = Duration::from_micros(300);

/// Empty in a run without mirrors.
#[derive(Default)]
pub struct Rack {
    /// The hostile one, and then one for each site.
    slots: OnceCell<Vec<Slot>>,
    pub(super) slip: Cell<Option<Slip>>,
    starts: Cell<u64>,
}

/// One mirror, across its runs.
pub(super) struct Slot {
    pub site: Site,
    pub machine: Arc<Machine>,
    pub record: RefCell<Record>,
    pub published: Arc<Published>,
    key: SigningKey,
    site_key: SigningKey,
    run: RefCell<Option<Run>>,
}

/// Wakes the queries that wait for a view.
#[derive(Default)]
pub(super) struct Published(pub tokio::sync::Notify);

impl Hooks for Published {
    fn publish(&self, view: View) -> View {
        self.0.notify_waiters();
        view
    }
}

struct Run {
    mirror: Arc<Mirror>,
    life: Arc<Life>,
    task: Handle<()>,
}

fn first_port(site: Site) -> SocketAddr {
    (Network::host_of(site), 5330).into()
}

impl Rack {
    /// Before any replica starts.
    pub(super) fn install(&self, world: &World, slip: Option<Slip>) {
        let slot = |index: Site| {
            let number = FIRST_MACHINE + index;
            for ends in world.sites().flat_map(|site| [(number, site), (site, number)]) {
                world.network.link(ends.0, ends.1, |link| link.delay = RACK_DELAY);
            }
            let dice = dice(world.seed, b'm', number.into());
            Slot {
                site: if index == 0 { HOSTILE_MIRRORS_SITE } else { index },
                machine: Machine::new(number, world.time.clone(), world.network.clone(), dice)
                    .into(),
                key: SigningKey::from_bytes(&[number; 32]),
                record: RefCell::default(),
                published: Arc::default(),
                site_key: world.warden(index.max(HOSTILE_MIRRORS_SITE)).key.clone(),
                run: RefCell::default(),
            }
        };
        self.slip.set(slip);
        for slot in self.slots.get_or_init(|| (0..=world.script.sites).map(slot).collect()) {
            slot.restart(world, slot.site);
        }
    }

    pub(super) fn of(&self, site: Site) -> Option<&Slot> {
        self.slots.get()?.get(usize::from(site))
    }

    pub(super) fn hostile(&self) -> Option<&Slot> {
        self.of(0)
    }

    pub(super) fn honest(&self) -> impl Iterator<Item = &Slot> {
        self.slots.get().into_iter().flatten().skip(1)
    }

    /// Has a replica serve the mirrors. It admits those of other sites too, as a hostile one might.
    /// These mirrors know no date, so they depend on the responses to their challenges.
    pub fn attach(&self, process: &Process, cluster: [u8; 32], site: Site) {
        let Some(slots) = self.slots.get() else { return };
        let card = |slot: &Slot| MirrorCard {
            name: slot.machine.site.to_string(),
            host: Network::host_of(slot.machine.site),
            key: slot.key.verifying_key().to_bytes(),
        };
        let cards = Vec::from_iter(slots.iter().map(card));
        let site_key = slots[usize::from(site)].site_key.clone();
        process.spawn("feed", move |replica, host| async move {
            let (machine, incarnation) = (host.life.machine.clone(), host.life.incarnation);
            let address = feed_address(first_port(machine.site), incarnation);
            let ctx = Clocked::steady(host, Arc::new(move || machine.uptime()));
            let (feed, clock) = (Arc::new(replica.feed(&cards, || {})), ctx.child("warden"));
            let sign = |it: &[u8; 32]| Ok::<_, Infallible>(site_key.sign(it).to_bytes());
            let responding = async {
                loop {
                    if let Some((subject, _)) = feed.challenged() {
                        let Ok(signed) = Attestation::new((&cluster, site), subject, sign);
                        feed.respond(signed);
                    }
                    clock.sleep(WARDENS_DELAY).await;
                }
            };
            select! {
                ended = feed.clone().run(ctx, address) => ended.expect("its port is free"),
                () = responding => {},
            }
        });
    }
}

impl Slot {
    pub fn running(&self) -> (Arc<Mirror>, Arc<Life>) {
        let run = self.run.borrow();
        let Run { mirror, life, .. } = run.as_ref().expect("it has been started");
        (mirror.clone(), life.clone())
    }

    /// Kills its process, and starts an empty one whose calls go to the site `reached`.
    pub fn restart(&self, world: &World, reached: Site) {
        if let Some(Run { life, task, .. }) = self.run.take() {
            life.has_ended.store(true, Relaxed);
            task.abort();
        }
        let (clock, cluster) = (self.machine.clone(), world.setup.cluster_at(self.site).clone());
        let no_date = Arc::new(|| SystemTime::UNIX_EPOCH);
        let node = Node::new(cluster, self.site, Arc::new(move || clock.uptime()), no_date);
        let mut node = node.expect("its site exists");
        node.hooks = self.published.clone();
        let mirror = Mirror::new(node, &self.key, first_port(reached));
        let (mirror, life) = (Arc::new(mirror), Life::new(self.machine.clone(), 1));
        world.rack.starts.update(|starts| starts + 1);
        let inner = world.context.child("mirror").with_attribute("run", world.rack.starts.get());
        let (host, its_own) = (Host { inner, life: life.clone() }, mirror.clone());
        // Half of them have a clock of each kind, whatever their sites have.
        let kind = world.setup.outside(self.site + self.site / 2);
        let published = self.published.clone();
        let task = host.spawn(move |host| async move {
            let Some(kind) = kind else { return its_own.run(host).await };
            its_own.node.clock_way.get_or_init(|| ClockWay::Timekeeper);
            let (exposed, wake) = (its_own.exposed.clone(), || published.0.notify_waiters());
            join(outside::run(kind, host.child("clock"), exposed, wake), its_own.run(host)).await;
        });
        self.run.replace(Some(Run { mirror, life, task }));
    }
}
