//! The last stage: decides what queries may see, and so what may be acknowledged.
//!
//! Rule: a version is served unmarked when its records are signed and a quorum has released it. It is
//! acknowledged when a quorum has released its NSEC3 records too, which is at the same moment unless
//! it is [contended](contention). Its seal [may follow](unsealed). [`leases`] is the protocol, which
//! runs beside the signing rounds. This module feeds it, and publishes its conclusions as a [`View`].

mod contention;
mod fence_queue;
mod fenced;
mod findings;
mod mailbox;
mod seal_age;
mod stall;
mod unsealed;

pub use findings::Findings;

use crate::{
    consensus::{PeerHealth, RETAINED_BLOCKS},
    dates::Dates,
    mempool::Mempool,
    net::{
        bundling::Urgency,
        links::{Channel, Outbox},
    },
    outage::OutageState,
    secrets::Keyring,
    vote_gate::fitness::witness::Witnessed,
};
use commonware_macros::select;
use contention::Contention;
use fence_queue::{FenceQueue, head_start};
use fenced::{FencedVersions, Touched};
use mailbox::Mailbox;
use seal_age::SealAge;
use septet_follower::{
    Chain, Node,
    runtime::{Runtime, Uptime, Watched},
};
use septet_ledger::{Block, Signed, State, Version};
use septet_protocol::{
    Peer, Timing,
    leases::{Fence, Heights, Leases, Message, Run},
    served,
    wire::Gossip,
};
use septet_server::{Exposed, Fences, Served, Unsealed, View};
use septet_zone::trie::Hash;
use stall::Stall;
use std::{collections::VecDeque, sync::Arc, time::Duration};
use unsealed::UnsealedVersions;

/// Versions that may be stored and not yet exposed. More are passed over.
const MAX_UNEXPOSED: usize = 512;
/// More that wait to be acknowledged are passed over: a later version covers them.
const MAX_UNACKNOWLEDGED: usize = 64;
/// Timers are no finer than this.
const MIN_SLEEP: Duration = Duration::from_millis(1);

/// What the other stages have to tell this one.
#[derive(Default)]
pub struct Freshness(Watched<News>);

#[derive(Default)]
struct News {
    fences: Vec<(Fence, Touched)>,
    signed: u64,
    offered: Vec<Signed>,
    /// It has executed a block, and so learns of new versions as soon as its peers do.
    follows_blocks: bool,
    /// A random number that no block can hold unless it was proposed after this run's start. Only a
    /// restarted replica draws it, and only while its predecessor may be running.
    early_hello: Option<Run>,
    /// It has executed a block with that, or with `hello`.
    is_start_confirmed: bool,
    /// The same for a block that was proposed after [`Freshness::alone`].
    hello: Option<Run>,
    greeted: bool,
    seal_age: SealAge,
    alone: bool,
    withholds_versions: bool,
    surrendering: bool,
    surrendered: bool,
    /// There is something above that the task has not seen.
    unread: bool,
}

impl Freshness {
    fn tell(&self, news: impl FnOnce(&mut News)) {
        self.0.update(|all| {
            news(all);
            all.unread = true;
        });
    }

    /// Rule: every version is fenced, in order, whether it was executed here or fetched.
    pub fn fence(&self, fence: Fence, touched: Touched) {
        self.tell(|news| news.fences.push((fence, touched)));
    }

    /// The records of all versions up to `height` are signed.
    pub fn signed(&self, height: u64) {
        self.tell(|news| news.signed = news.signed.max(height));
    }

    /// What held its releases back has ended.
    pub fn resume(&self) {
        self.tell(|_| {});
    }

    /// `version` may be published before it is sealed.
    pub fn offer(&self, version: Signed) {
        self.tell(|news| {
            news.signed = news.signed.max(version.claim.height);
            news.offered.push(version);
        });
    }

    /// `block` has been executed, and its version given to [`Self::fence`].
    pub fn executed(&self, block: &Block, digest: Hash) {
        self.0.with(|news| {
            news.seal_age.executed(block, digest);
            news.follows_blocks = true;
        });
        let holds = |hello: Option<Run>| hello.is_some_and(|hello| block.hellos.contains(&hello));
        let (is_early, greets) = self.0.with(|news| (holds(news.early_hello), holds(news.hello)));
        if is_early || greets {
            self.tell(|news| {
                (news.is_start_confirmed, news.greeted) = (true, news.greeted || greets)
            });
        }
    }

    /// No earlier run or incarnation of this site is running any more.
    pub fn alone(&self) {
        self.tell(|news| news.alone = true);
    }

    /// While this is set, no version is published, so queries wait and no update is acknowledged.
    pub fn withhold_versions(&self, withholds: bool) {
        self.tell(|news| news.withholds_versions = withholds);
    }

    /// Returns once it has executed a block that was proposed after [`Self::alone`].
    pub async fn start_confirmed(&self) {
        self.0.until(|news| news.greeted).await;
    }

    /// Gives this replica's leases back. If it is being replaced, it also releases the handover.
    pub async fn surrender(&self) {
        self.tell(|news| news.surrendering = true);
        self.0.until(|news| news.surrendered).await;
    }
}

pub struct Publisher {
    pub node: Arc<Node>,
    pub chain: Arc<Chain>,
    pub dates: Arc<Dates>,
    pub outage: Arc<OutageState>,
    pub health: Arc<PeerHealth>,
    pub witnessed: Arc<Witnessed>,
    pub findings: Arc<Findings>,
    pub freshness: Arc<Freshness>,
    pub keyring: Arc<Keyring>,
    pub mempool: Arc<Mempool>,
    pub gossip: Arc<Outbox<Gossip>>,
    pub exposed: Exposed,
    pub uptime: Uptime,
    /// This run began before its incarnation had a ticket.
    pub is_first_run: bool,
    /// See [`septet_protocol::outage::Policy::may_be_paused`].
    pub may_be_paused: bool,
}

/// The versions between the exposed one and the newest.
struct Unexposed {
    queue: FenceQueue<Fence>,
    fenced: FencedVersions,
    contention: Contention,
    /// The view has the fences of NSEC3 records up to this height.
    nsec3_fenced: u64,
    unsealed: UnsealedVersions,
    /// Published versions, whose outcomes may not be told yet.
    unacknowledged: VecDeque<State>,
    stored: VecDeque<(Arc<Version>, Option<Arc<Served>>)>,
    stored_height: u64,
    exposed_height: u64,
    stall: Stall,
}

/// What the peers were last told.
#[derive(Default)]
struct Told {
    fenced: Heights,
    released: Heights,
}

impl Publisher {
    /// `on_disk` is the version from which the pipeline starts.
    pub async fn run(
        self,
        mut ctx: impl Runtime,
        (outbox, inbox): Channel<Message>,
        on_disk: Fence,
    ) {
        let timing = Timing::new(&self.node.cluster.genesis.settings);
        let me = Peer { site: self.node.site, identity: self.node.identity };
        let mut view =
            View { fenced: on_disk.height, wait_limit: timing.query_wait, ..View::default() };
        let mut leases =
            Leases::new(me, random(&mut ctx), self.node.cluster.quorum(), timing, on_disk);
        match self.is_first_run {
            true => leases.on_first_run(),
            false => leases.on_restart((self.uptime)()),
        }
        let mut unexposed = Unexposed::new(*leases.timing());
        let (mut renew_at, mut said_hello) = (Duration::ZERO, None);
        let (mailbox, mut told) = (Mailbox::start(ctx.child("mailbox"), inbox), Told::default());
        loop {
            let (is_surrendering, hello) = self.read_news(&mut ctx, &mut leases, &mut unexposed);
            self.node.timing.follow(leases.timing());
            view.connecting = leases.timing().connecting;
            let now = (self.uptime)();
            let is_renewing = now >= renew_at;
            if is_renewing {
                renew_at = now + timing.renewal;
                unexposed.queue.patience = match self.mempool.is_saturated() {
                    true => Duration::ZERO,
                    false => leases.timing().backlog,
                };
                leases.renew(outbox.linked(), now);
                self.note_silence(&leases);
                self.health.note_paces(me.site, leases.paces(now), self.node.cluster.quorum(), now);
                let faults = self.node.cluster.faults();
                leases.stretch_by(self.findings.round_trips.lock().growth(
                    self.node.site,
                    &self.node.timing,
                    faults,
                ));
            }
            // The first goes out at once: with f sites down, all leases hang on its return.
            if let Some(hello) = hello.filter(|it| is_renewing || said_hello != Some(*it)) {
                said_hello = Some(hello);
                self.mempool.hello(self.node.site, hello);
                self.gossip.broadcast(&Gossip::Hello(hello));
            }
            leases.limit_releases(self.outage.admit(leases.fenced().records, now));
            leases.settle(now);
            self.publish(&mut leases, &mut unexposed, &mut view, now);
            let released = leases.agreed().records.min(leases.agreed().nsec3);
            self.findings.released.set(released);
            self.mempool.note_lease(&view);
            self.acknowledge(released, &mut unexposed.unacknowledged);
            // Only now that queries see the fences may peers hear of them.
            self.send(&mut leases, &outbox, &mut told);
            if is_surrendering && !leases.owes_release(now) {
                self.freshness.0.update(|news| news.surrendered = true);
            }

            let own = [Some(view.granted_until), unexposed.queue.tick_due_at];
            let expiries =
                [leases.next_expiry(now), own.into_iter().flatten().filter(|at| *at > now).min()];
            let wake_at = expiries.into_iter().flatten().fold(renew_at, Duration::min);
            select! {
                _ = self.freshness.0.until(|news| news.unread) => {},
                _ = self.chain.stored.after(unexposed.stored_height) => {},
                _ = self.outage.news() => {},
                _ = mailbox.due(!told.released.lower(leases.agreed()).reaches(told.fenced)) => {},
                _ = ctx.sleep((wake_at - now).max(MIN_SLEEP)) => {},
            }
            for (peer, message) in mailbox.take() {
                self.receive(&mut leases, peer, message);
            }
        }
    }

    fn send(&self, leases: &mut Leases, outbox: &Outbox<Message>, told: &mut Told) {
        let messages = leases.take_messages();
        let urgency = match &messages[..] {
            [] => return,
            // Peers that hear what this replica hears have concluded that release themselves.
            [(None, it)] if it.fenced == told.fenced && leases.agreed().reaches(it.released) => {
                Urgency::Soon
            }
            // Nothing is published before the signature shares, which follow at once.
            [(None, it)] if it.fenced.records > told.fenced.records => Urgency::WithOthers,
            _ => Urgency::Now,
        };
        let disk_is_slow = self.health.own_disk_is_slow();
        let votes_late = self.health.votes_late(self.node.cluster.faults());
        let complete = |(to, message): (Option<_>, Message)| {
            *told = Told { fenced: message.fenced, released: message.released };
            let tags = to.zip(message.grant).map(|(to, it)| self.keyring.tag_grant(&to, &it));
            (to, Message { disk_is_slow, votes_late, tags: tags.unwrap_or_default(), ..message })
        };
        outbox.post(urgency, messages.into_iter().map(complete));
    }

    /// Rule: a grant counts only if its grantor has a voting key that the newest fence names.
    fn receive(&self, leases: &mut Leases, from: Peer, mut message: Message) {
        let key = leases.voting_key_of(&from.identity);
        let Message { grant, tags, .. } = &mut message;
        grant.take_if(|grant| !key.is_some_and(|key| self.keyring.is_tagged_by(key, grant, tags)));
        leases.receive(from, message, (self.uptime)());
    }

    /// Returns whether this replica is surrendering, and the nonce that it waits to see in a block.
    fn read_news(
        &self,
        ctx: &mut impl Runtime,
        leases: &mut Leases,
        unexposed: &mut Unexposed,
    ) -> (bool, Option<Run>) {
        let stored =
            self.chain.stored.get().filter(|version| version.height() > unexposed.stored_height);
        if let Some(version) = stored {
            unexposed.stored_height = version.height();
            unexposed.queue.tick_delay = match version.state().serial_period().is_off() {
                true => Duration::ZERO,
                false => {
                    head_start(&self.node.settings().delays, self.node.site, self.node.peers())
                }
            };
            unexposed.contention.fit(version.state().zone.len());
            unexposed.stored.truncate(MAX_UNEXPOSED - 1);
            unexposed.stored.push_back((version.clone(), served(&self.node.cluster, &version)));
        }
        let (sealed, date_ms) = (self.chain.sealed.get(), self.node.date_ms());
        let is_in_force = self.chain.is_in_force();
        self.freshness.0.with(|news| {
            news.unread = false;
            let now = (self.uptime)();
            for (mut fence, touched) in news.fences.drain(..) {
                fence.is_contended =
                    touched.as_ref().is_some_and(|it| unexposed.contention.note(&it.0, now));
                unexposed.queue.push(fence.height, fence, touched, now);
            }
            news.offered.drain(..).for_each(|version| unexposed.unsealed.offer(version));
            // Rule: the block that confirms the start is fenced before any grant is given.
            let needed = match news.is_start_confirmed && !leases.is_granting() {
                true => u64::MAX,
                false => news.signed.max(leases.needed_fence(now)),
            };
            for (fence, touched) in unexposed.queue.take_due(needed, unexposed.exposed_height, now)
            {
                unexposed.fenced.push(fence.height, touched);
                leases.fence(fence, now);
            }
            if news.alone && news.hello.is_none() {
                leases.on_alone(now);
                news.hello = Some(random(ctx));
            }
            if news.is_start_confirmed {
                leases.on_start_confirmed();
            }
            // A candidate that follows only sealed versions would hold up every release.
            if is_in_force || news.follows_blocks {
                leases.begin_asking();
            }
            if news.surrendering {
                leases.relinquish();
            }
            if let Some(sealed) = &sealed {
                news.seal_age.sealed(&sealed.state().progress, date_ms, now);
            }
            // A candidate must have all that it needs for a lease, and for grants, by its handover.
            let nonce = match () {
                _ if news.alone && !news.greeted => news.hello,
                _ if !news.follows_blocks => None,
                _ if !leases.is_granting() => {
                    Some(*news.early_hello.get_or_insert_with(|| random(ctx)))
                }
                _ => news.seal_age.nonce_to_send(now, || random(ctx)),
            };
            (news.surrendering, nonce)
        })
    }

    /// A missing link between two sites shows in nothing else until two more have failed.
    fn note_silence(&self, leases: &Leases) {
        let silent: Vec<_> = self.node.peers().filter(|site| !leases.hears(*site)).collect();
        let before = self.findings.silent.update(|old| std::mem::replace(old, silent.clone()));
        let behind = self.node.peers().filter(|site| leases.trails(*site, RETAINED_BLOCKS));
        self.health.note_absent(&silent, behind.collect(), self.node.meter.now());
        self.health.note_late_voters([leases.late_voters(), silent.clone()].concat());
        if before != silent {
            tracing::info!(?silent, "the sites in reach have changed");
        }
        let is_peer = |site| site != self.node.site && leases.hears(site);
        self.findings.round_trips.lock().note(leases.round_trips().filter(|it| is_peer(it.0)));
    }

    fn publish(
        &self,
        leases: &mut Leases,
        unexposed: &mut Unexposed,
        view: &mut View,
        now: Duration,
    ) {
        let withholds = self.freshness.0.with(|news| news.withholds_versions);
        let agreed = if withholds { 0 } else { leases.agreed().records };
        let mut newly_exposed = None;
        while let Some(next) = unexposed.stored.pop_front_if(|(v, _)| v.height() <= agreed) {
            newly_exposed = Some(next);
        }
        if let Some((version, served)) = &newly_exposed {
            unexposed.fenced.forget_up_to(version.height());
            view.exposed = served.clone();
            let last_exact = version.last_exact().filter(|it| it.height() < version.height());
            view.last_exact =
                last_exact.and_then(|it| septet_protocol::served(&self.node.cluster, it));
            view.unsealed.take_if(|unsealed| unsealed.served.height() <= version.height());
            unexposed.exposed_height = version.height();
            unexposed.unsealed.supersede(version.height(), version.state().progress.epoch);
        }
        let ahead = unexposed.unsealed.take(&self.node.cluster, agreed);
        if let Some((_, served)) = &ahead {
            view.unsealed = Some(Unsealed { served: served.clone(), fences: Fences::default() });
        }
        let has_moved = newly_exposed.is_some() || ahead.is_some();
        let sealed = newly_exposed.filter(|it| it.1.is_some() && view.unsealed.is_none());
        if let Some(state) = ahead.map(|it| it.0.state).or(sealed.map(|it| it.0.state().clone())) {
            let fenced = leases.fenced();
            leases.on_published(state.height());
            if leases.fenced() != fenced {
                leases.settle(now);
            }
            unexposed.unacknowledged.truncate(MAX_UNACKNOWLEDGED - 1);
            unexposed.unacknowledged.push_back(state);
        }
        let fenced = leases.fenced();
        let has_moved =
            has_moved || (view.fenced, unexposed.nsec3_fenced) != (fenced.records, fenced.nsec3);
        if has_moved {
            (view.fenced, unexposed.nsec3_fenced) = (fenced.records, fenced.nsec3);
            unexposed.set_fences(view);
        }
        let newest = unexposed.stored.back().map_or(&view.exposed, |(_, served)| served).clone();
        let is_roster_old =
            self.freshness.0.with(|news| news.seal_age.is_roster_old((self.uptime)()));
        let published = gist(view);
        view.granted_until = if is_roster_old { Duration::ZERO } else { leases.lease_until() };
        view.lease_until = match self.may_be_paused {
            true => leases.confirmed_until().min(view.granted_until),
            false => view.granted_until,
        };
        if view.granted_until > now {
            self.witnessed.note_lease();
            self.outage.confirm_no_successor();
        }
        let query_wait = leases.query_wait();
        unexposed.stall.allow(query_wait);
        let is_stalled = !withholds
            && unexposed.stall.observe(view.fenced, unexposed.exposed_height, (self.uptime)());
        let was_cut_off = self.exposed.view().cut_off && self.exposed.view().exposed.is_some();
        view.awaits_grants = !(leases.is_cut_off() || is_roster_old || newest.is_none());
        view.cut_off = is_stalled || !view.awaits_grants;
        if was_cut_off != (view.cut_off && view.exposed.is_some()) {
            let (has_lease, is_in_force) = (!leases.is_cut_off(), self.chain.is_in_force());
            match was_cut_off {
                false => tracing::info!(has_lease, is_stalled, is_in_force, "queries wait no more"),
                true => tracing::info!("queries wait for fresh answers again"),
            }
        }
        // A candidate has no lease until it follows the blocks, and that is no outage.
        let is_outage = view.cut_off && view.exposed.is_some() && self.chain.is_in_force();
        let is_unsteady = unexposed.stall.is_unsteady(is_outage);
        let is_hurried = !unexposed.stall.awaits_outage(view) && is_unsteady;
        view.wait_limit = match is_hurried && query_wait == self.node.timing.query_wait {
            true => self.node.timing.unsteady_query_wait,
            false => query_wait,
        };
        view.is_catching_up =
            self.chain.fetched.get().is_some() || !(self.chain.caught_up.get() || view.cut_off);
        self.outage.set_vouching(!view.cut_off && !leases.has_lapsed());
        self.outage.set_missed(self.node.peers().filter(|it| leases.misses(*it, now)).collect());
        let (conclusion, is_new) = self.outage.take_conclusion();
        if !withholds {
            conclusion.complete(view, newest, self.dates.expiry_time_s());
        }
        unexposed.stall.keep_giving_denials(view);
        if has_moved
            || is_new
            || gist(view) != published
            || self.exposed.view().fenced != view.fenced
        {
            self.exposed.publish(self.node.hooks.publish(view.clone()));
        }
    }

    /// Tells the outcomes of the newest published version up to `released`.
    fn acknowledge(&self, released: u64, published: &mut VecDeque<State>) {
        let due = std::iter::from_fn(|| published.pop_front_if(|it| it.height() <= released));
        if let Some(state) = due.last() {
            self.mempool.settle_soon(Arc::new(state));
        }
    }
}

impl Unexposed {
    fn new(timing: Timing) -> Self {
        Self {
            queue: FenceQueue::new(timing.backlog),
            fenced: FencedVersions::default(),
            contention: Contention::new(timing),
            nsec3_fenced: 0,
            unsealed: UnsealedVersions::default(),
            unacknowledged: VecDeque::new(),
            stored: VecDeque::new(),
            stored_height: 0,
            exposed_height: 0,
            stall: Stall::new(timing),
        }
    }

    fn set_fences(&mut self, view: &mut View) {
        view.fences = self.fenced.above(view.exposed.as_deref(), self.nsec3_fenced);
        if let Some(unsealed) = &mut view.unsealed {
            unsealed.fences = self.fenced.above(Some(&unsealed.served), self.nsec3_fenced);
        }
    }
}

/// What can change in a view while no version is fenced or exposed.
fn gist(view: &View) -> impl PartialEq + use<> {
    let fallback = view.fallback.as_ref().map(|served| served.height());
    (
        view.lease_until,
        view.granted_until,
        view.wait_limit,
        view.cut_off,
        view.is_catching_up,
        view.awaits_grants,
        view.awaits_pledges,
        view.newest_seal_s,
        fallback,
    )
}

fn random(ctx: &mut impl Runtime) -> Run {
    let mut run = Run::default();
    ctx.fill_bytes(&mut run);
    run
}
