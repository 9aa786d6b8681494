//! One run of one incarnation: the real replica, behind the server's real decision on each query.

use super::{
    machine::{Files, Host, Life, Network},
    outside::{self, Outside},
    planted::Bug,
    tap::Tap,
    witness::Witness,
};
use crate::clock::Clock;
use anyhow::Result;
use bytes::Bytes;
use commonware_macros::select;
use commonware_runtime::{Handle, Spawner, Supervisor};
use commonware_utils::sync::Mutex;
use domain::base::iana::Rcode;
use futures::FutureExt;
use septet_follower::runtime::Watched;
use septet_follower::store::StoreLimits;
use septet_ledger::{Cluster, DiskState, Member, Notice, Watermark, handover::Report};
use septet_protocol::outage::Policy;
use septet_replica::{Config, Replica, process::open_secrets_on};
use septet_server::{Edge, Response, View, Wait};
use septet_zone::answer::Transport;
use std::{
    cell::{Cell, RefCell},
    path::Path,
    rc::Rc,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

/// How often the server looks for queries that have waited too long.
const LOOK_AGAIN: Duration = Duration::from_millis(10);
const REPLY_BYTES: usize = 4096;

/// What the simulator knows of an incarnation, across its runs.
#[derive(Default)]
pub struct Incarnation {
    pub number: u64,
    /// Its warden has signed a ticket for it, or it is a founder.
    pub has_ticket: Cell<bool>,
    /// The keys in its ticket.
    pub member: Cell<Option<Member>>,
    /// It is a founder, or some replica has stored a roster that names it.
    pub was_in_force: Cell<bool>,
    pub is_compromised: Cell<bool>,
    /// The simulator has changed its disk since it last served.
    pub is_tampered: Cell<bool>,
    /// It may vote twice, even if it does not find itself unfit.
    pub has_lost_votes: Cell<bool>,
    /// Its warden has begun to erase its secrets.
    pub is_erased: Cell<bool>,
    /// A planted bug has dropped its versions, or keeps it from being started again.
    pub is_emptied: Cell<bool>,
    pub is_neglected: Cell<bool>,
    /// A planted bug makes its execution fail, so it may stop once.
    pub is_poisoned: Cell<bool>,
    /// The height of the newest version from which it has acknowledged or answered.
    pub exposed_height: Cell<u64>,
}

impl Incarnation {
    pub fn is_damaged(&self) -> bool {
        self.is_tampered.get() || self.has_lost_votes.get()
    }
}

/// What all replicas of a run are given.
pub struct Setup {
    pub cluster: Arc<Cluster>,
    /// As the sites that have been [upgraded](super::upgrade) know it.
    pub next_release: Arc<Cluster>,
    pub upgraded: RefCell<std::collections::BTreeSet<septet_ledger::Site>>,
    pub policy: Policy,
    pub clock: Clock,
    pub store_limits: StoreLimits,
    pub bug: Option<Bug>,
}

impl Setup {
    pub fn set_clock(&mut self, clock: Clock) {
        (self.clock, self.policy.may_be_paused) = (clock, !clock.never_paused());
    }

    /// What the machine with this `number` reads.
    pub fn outside(&self, number: septet_ledger::Site) -> Option<Outside> {
        (self.clock == Clock::Timekeeper).then_some(match self.bug {
            Some(Bug::FrozenClock) => Outside::Frozen,
            _ if number % 2 == 1 => Outside::Timekeeper,
            _ => Outside::Kernel,
        })
    }

    /// The cluster as the release at `site` knows it.
    pub fn cluster_at(&self, site: septet_ledger::Site) -> &Arc<Cluster> {
        if self.upgraded.borrow().contains(&site) { &self.next_release } else { &self.cluster }
    }
}

pub struct Process {
    pub replica: Arc<Replica>,
    pub tap: Arc<Tap>,
    pub incarnation: Rc<Incarnation>,
    /// It has been seen to serve, or was handed the site.
    pub has_served: Cell<bool>,
    /// The site's witness had a confirmed watermark for it at its start.
    pub was_witnessed: bool,
    /// How many queries it has taken in and not answered.
    pub waiting_queries: Cell<usize>,
    has_surrendered: Arc<AtomicBool>,
    /// Its reports, and at last its error.
    heard: Arc<Mutex<Vec<Result<Report>>>>,
    host: Host,
    tasks: RefCell<Vec<Handle<()>>>,
}

impl Process {
    /// Starts as the real process does. If it `is_new`, it may make its keys. If it
    /// `is_cold`, it is not told of the site's other data folders.
    pub fn start(
        host: Host,
        setup: &Setup,
        incarnation: Rc<Incarnation>,
        is_new: bool,
        is_cold: bool,
        witness: &Witness,
    ) -> Result<Self> {
        let (life, machine) = (&host.life, &host.life.machine);
        let (clock, data) = (machine.clone(), format!("data/{}", life.incarnation));
        // A re-founded cluster's sites may be on machines with other numbers.
        let listen = Network::host_of(machine.site);
        let card = setup.cluster.genesis.sites.iter().find(|card| card.host == listen);
        let site = card.map_or(machine.site, |card| card.id);
        let mut keys = super::world::key_maker(&mut machine.condition.lock().dice);
        let (files, owner) =
            (Arc::new(Files(life.clone())), (&*setup.cluster, site, life.incarnation));
        let (secrets_dir, data_dir) = (Path::new("secrets"), Path::new(&data));
        let vault = open_secrets_on(files, &mut keys, secrets_dir, data_dir, owner, is_new)?;
        let calendar = machine.clone();
        let tap = Arc::new(Tap::new(site, setup.bug));
        tap.folder.get_or_init(|| (machine.clone(), data.clone()));
        let record = witness.lock().record.clone();
        let replica = Arc::new(Replica::new(Config {
            cluster: setup.cluster_at(site).clone(),
            site,
            incarnation: incarnation.number,
            is_new,
            vault,
            sources: if is_cold { Vec::new() } else { life.other_folders() },
            listen,
            conduct: tap.clone(),
            policy: Policy {
                witnessed_height: record.proven_height(&setup.cluster),
                ..setup.policy
            },
            serials: Default::default(),
            uptime: Arc::new(move || clock.uptime()),
            since_boot: None,
            date: Arc::new(move || calendar.wall_clock()),
            store_limits: setup.store_limits,
            room: septet_follower::store::Room::unknown(),
        })?);
        replica.use_segments(super::machine::Links::new(life.clone()));
        replica.note_boot(machine.condition.lock().booted_at.as_millis() as u32);
        let confirmation = machine.condition.lock().confirmation;
        confirmation.into_iter().for_each(|confirmation| replica.confirm_date(confirmation));
        let watermark = record.watermark(incarnation.number);
        replica.expect_witness(septet_replica::Recalled {
            is_lost: false,
            watermark: watermark.cloned(),
            is_unknown: witness.lacks(incarnation.number),
            is_unwritten: witness.has_yet_to_write(incarnation.number),
            is_waived: witness.lock().is_waived,
        });
        life.sync_all(&data)?;
        let (has_served, waiting_queries, has_surrendered, heard, tasks) = Default::default();
        let process = Self {
            replica,
            tap,
            incarnation,
            has_served,
            was_witnessed: watermark.is_some_and(|it| it.disk == DiskState::Confirmed),
            waiting_queries,
            has_surrendered,
            heard,
            host,
            tasks,
        };

        if let Some(kind) = setup.outside(process.life().machine.site) {
            let tap = process.tap.clone();
            process.spawn("clock", move |replica, host| {
                let wake = move || tap.published.notify_waiters();
                outside::run(kind, host, replica.exposed().clone(), wake)
            });
        }
        let heard = process.heard.clone();
        process.spawn("replica", |replica, host| async move {
            let life = host.life.clone();
            let error = replica.run(host).await;
            life.has_ended.store(true, Relaxed);
            heard.lock().push(Err(error));
        });
        let (heard, witness) = (process.heard.clone(), witness.clone());
        process.spawn("standing", |replica, host| async move {
            let (life, waiting) = (host.life.clone(), Watched::new(None));
            let hear = |report| match report {
                Report::Vote(vote, bytes) => {
                    let decode = || Watermark::decode(&bytes).expect("it is well formed");
                    witness.lock().record.hear(life.incarnation, (!bytes.is_empty()).then(decode));
                    waiting.set(Some(vote));
                }
                report => heard.lock().push(Ok(report)),
            };
            let write = async {
                loop {
                    let vote = waiting.wait(Option::take).await;
                    let flush = witness.lock().flush.clone();
                    life.machine.flush_for(flush).await;
                    if witness.write(life.machine.time.now()) {
                        replica.send_vote(vote);
                    }
                }
            };
            select! {
                _ = replica.report_to(host, hear) => {},
                _ = write => {},
            }
        });
        Ok(process)
    }

    pub fn spawn<Work: Future<Output = ()> + Send + 'static>(
        &self,
        label: &'static str,
        work: impl FnOnce(Arc<Replica>, Host) -> Work + Send + 'static,
    ) {
        let replica = self.replica.clone();
        self.tasks.borrow_mut().push(self.host.child(label).spawn(|host| work(replica, host)));
    }

    pub fn is_honest(&self) -> bool {
        !self.incarnation.is_compromised.get()
    }

    pub fn has_ended(&self) -> bool {
        self.host.life.has_ended.load(Relaxed)
    }

    pub fn life(&self) -> &Life {
        &self.host.life
    }

    pub fn hear(&self) -> Vec<Result<Report>> {
        std::mem::take(&mut self.heard.lock())
    }

    pub fn present(&self, ticket: Notice) {
        self.spawn("ticket", |replica, host| async move { replica.present(host, ticket).await });
    }

    pub fn surrender(&self) {
        let has_surrendered = self.has_surrendered.clone();
        self.spawn("surrender", |replica, _| async move {
            replica.surrender().await;
            has_surrendered.store(true, Relaxed);
        });
    }

    pub fn has_surrendered(&self) -> bool {
        self.has_surrendered.load(Relaxed)
    }

    pub fn kill(&self) {
        self.host.life.has_ended.store(true, Relaxed);
        self.tasks.take().iter().for_each(Handle::abort);
    }

    /// The reply, unless the process ends first.
    pub async fn ask(&self, query: &[u8]) -> Option<Vec<u8>> {
        self.waiting_queries.update(|count| count + 1);
        let reply = self.reply_to(query).await;
        self.waiting_queries.update(|count| count - 1);
        reply.inspect(|reply| self.host.life.machine.record(reply))
    }

    async fn reply_to(&self, query: &[u8]) -> Option<Vec<u8>> {
        let (life, exposed) = (&self.host.life, self.replica.exposed());
        life.awake().await?;
        if let Some(reply) = self.tap.hostile.intercept(query, Transport::Tcp, &exposed.view()) {
            return Some(reply).filter(|reply| !reply.is_empty());
        }
        if exposed.view().lease_until < life.machine.uptime() {
            exposed.want(life.machine.uptime());
        }
        respond(life, query, || exposed.view(), || self.tap.published.notified()).await
    }

    /// The code of its verdict, unless the process ends first.
    pub async fn submit(&self, update: Bytes) -> Option<Rcode> {
        let (life, view) = (&self.host.life, self.replica.exposed().view());
        life.awake().await?;
        if let Some(reply) = self.tap.hostile.intercept(&update, Transport::Tcp, &view) {
            return reply.get(3).map(|flags| Rcode::masked_from_int(*flags));
        }
        // Half of the updates take each of the two ways in.
        let mut verdict = match update.last().is_some_and(|byte| byte % 2 == 0) {
            true => self.replica.submit(update).boxed(),
            false => self.replica.submit_for_batch(update).boxed(),
        };
        loop {
            select! {
                verdict = &mut verdict => {
                    life.awake().await?;
                    life.machine.record(&[verdict.rcode.to_int()]);
                    return Some(verdict.rcode);
                },
                _ = life.machine.time.sleep(10 * LOOK_AGAIN) => life.awake().await?,
            }
        }
    }
}

/// What a server does with a `query` that arrives now. Gives nothing if its process ends first.
pub async fn respond<Published: Future>(
    life: &Life,
    query: &[u8],
    view: impl Fn() -> Arc<View>,
    published: impl Fn() -> Published,
) -> Option<Vec<u8>> {
    let (mut wait, mut buffer) = (Wait::new(life.machine.uptime()), [0; REPLY_BYTES]);
    loop {
        match view().respond(query, Transport::Tcp, &mut wait, life.machine.uptime(), &mut buffer) {
            Response::Reply(length) => return Some(buffer[..length].to_vec()),
            Response::Wait => {}
            Response::Update | Response::Silence => return None,
        }
        while !view().ends(&wait, life.machine.uptime()) {
            select! {
                _ = published() => {},
                _ = life.machine.time.sleep(LOOK_AGAIN) => {},
            }
            life.awake().await?;
        }
    }
}
