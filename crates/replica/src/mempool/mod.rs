//! Takes updates and notices in, holds them until a leader proposes them, and answers each
//! update's sender once its outcome is exposed.

mod ack_signer;
mod admission;
mod answered;
mod arrivals;
mod content;
mod copies;
mod crowds;
mod errands;
mod fairness;
mod gossip;
mod gossiped;
mod held;
mod load;
mod overdue;
mod oversight;
mod owed;
mod pool;
mod raise;
mod repeats;
mod response;
mod runs;
mod settling;
mod slow_start;
#[cfg(test)]
mod tests;
mod window;

use crate::{
    dates::Dates,
    net::{inbox::Inbox, links::Outbox},
};
use admission::Batch;
use content::NOTICE_BYTES;
use pool::{Pool, Waiter};
use repeats::StockUpdates;
use response::{Answer, Unknown, is_for_stranger, verdict};
use septet_follower::{
    Chain, Node,
    runtime::{Mutex, Reader, Runtime, Watched, now_ms},
    store::peak_memory_bytes,
};
use septet_ledger::{
    CannotVote, Executed, Notice, Rooms, Site, State, Tenure,
    operators::{Action, Mandate, Void},
    update::acknowledgment::{self, Remarks, Room},
};
use septet_protocol::{
    leases::Run,
    pacemaker::Workload,
    timing::GOSSIP_PERIOD,
    wire::{Gossip, Round},
};
use septet_server::{Reply, Verdict, View};
use septet_zone::trie::Hash;
use std::{
    collections::HashSet,
    mem::take,
    sync::{Arc, OnceLock},
    time::Duration,
};
use window::Signers;

pub use ack_signer::AckSigner;
pub use held::Held;
pub use owed::Chair;
pub use raise::bar_in;

/// For so long after an outcome has lacked the room, updates [ask for a lease](Mempool::want_lease).
const LEASE_WANTED_FOR: Duration = Duration::from_secs(1);
const MAX_MANDATES: usize = 64;
const MAX_GOSSIP_BYTES: usize = 256 << 10;
/// More than fit in so many bytes, as each has a signature.
const MAX_GOSSIP_UPDATES: usize = MAX_GOSSIP_BYTES / 64;

/// Names an update by all of its bytes, its signature too: a forged copy is another update.
/// Acknowledgments name it in the same way.
pub type Fingerprint = Hash;

/// What some blocks hold. Nothing may depend on its order, which differs between two runs of one seed.
pub type Proposed = HashSet<Fingerprint, foldhash::fast::RandomState>;

pub fn fingerprint(bytes: &[u8]) -> Fingerprint {
    acknowledgment::digest(bytes)
}

/// A signature alone would not do: a leader could put it under another statement, and the real
/// notice would pass for proposed.
pub fn notice_fingerprint(notice: &Notice) -> Fingerprint {
    fingerprint(&septet_protocol::encode(notice))
}

pub struct Mempool {
    node: Arc<Node>,
    chain: Arc<Chain>,
    dates: Arc<Dates>,
    disk_fault: Reader<Option<CannotVote>>,
    pub ack_signer: Arc<AckSigner>,
    pool: Watched<Pool>,
    /// The newest version that waits to be settled, or is being settled.
    unsettled: Watched<Option<Arc<State>>>,
    /// Held while clients' updates are checked, so that they enter the pool in their order.
    checking: Mutex<()>,
    /// It has a lock of its own, so that a connection seldom waits for that of the pool.
    unchecked: Mutex<Batch>,
    stock: Mutex<StockUpdates>,
    max_state_bytes: OnceLock<u64>,
    /// Those of the newest version, and the time up to which its lease covers what was asked.
    rooms: Mutex<(Option<Arc<Rooms>>, Duration)>,
    /// When its grants end, by its own clock.
    granted_until: Mutex<Duration>,
    /// What the queries see. It has the outside clock or the peers asked at once.
    views: septet_server::Exposed,
    /// See [`Self::want_lease`].
    wants_leases_until: Mutex<Duration>,
}

impl Mempool {
    pub fn new(
        node: Arc<Node>,
        chain: Arc<Chain>,
        dates: Arc<Dates>,
        disk_fault: Reader<Option<CannotVote>>,
        ack_signer: Arc<AckSigner>,
        views: septet_server::Exposed,
    ) -> Self {
        let (pool, checking, max_state_bytes, rooms) = Default::default();
        Self {
            node,
            chain,
            dates,
            disk_fault,
            ack_signer,
            unsettled: Watched::new(None),
            pool,
            checking,
            unchecked: Mutex::default(),
            stock: Mutex::default(),
            max_state_bytes,
            rooms,
            granted_until: Mutex::default(),
            views,
            wants_leases_until: Mutex::default(),
        }
    }

    /// Once the state needs so much memory, the replica has a part in ordering only deletions.
    pub fn limit_state(&self, bytes: u64) {
        self.max_state_bytes.get_or_init(|| bytes.max(1));
    }

    /// What the sealed state needs, against that limit.
    pub fn state_percent(&self) -> u64 {
        let both = self.max_state_bytes.get().zip(self.chain.sealed.get());
        both.map_or(0, |(max, it)| 100 * peak_memory_bytes(it.state()) / max)
    }

    /// Rule: a replica at its limit votes for no update that adds anything. So once f + 1 are, no leader gets one in.
    pub fn is_out_of_memory(&self) -> bool {
        self.state_percent() >= 100
    }

    /// Call it for each version before that is fenced.
    pub fn note_rooms(&self, rooms: Rooms) {
        let _freed_outside_the_lock = self.rooms.lock().0.replace(Arc::new(rooms));
    }

    /// Whatever was acknowledged within the lease of `view`, anywhere, is in a version that this replica has fenced.
    pub fn note_lease(&self, view: &View) {
        self.rooms.lock().1 = view.lease_until;
        *self.granted_until.lock() = view.granted_until;
        self.stock.lock().note_lease(view.lease_until, view.fenced, self.node.meter.now());
    }

    /// Between near sites that may be paused, an update is saved before the next renewal of the leases
    /// covers it, and a sender that hears of no room sends one update at a time. So once that has
    /// happened, an update that has `arrived` has the outside clock or the peers asked at once, as a query does.
    fn want_lease(&self, arrived: Duration) {
        if arrived < *self.wants_leases_until.lock() {
            self.views.want(arrived);
        }
    }

    /// Rule: the room is told only under a lease, and from the newest version. So it follows all that was
    /// acknowledged before the sender asked, even if this update was saved long before.
    fn room_teller(&self) -> impl FnMut(&Waiter, Answer) -> Option<Room> {
        let ((rooms, lease_until), mut last) = (self.rooms.lock().clone(), None);
        let granted_until = *self.granted_until.lock();
        // Only the view of the queries shows how far an outside clock has confirmed the grants.
        let lease_until = lease_until.max(self.views.view().lease_until.min(granted_until));
        move |waiter, answer| {
            let owner = waiter.owner.filter(|_| !is_for_stranger(answer))?;
            if lease_until < waiter.asked_at && waiter.asked_at < granted_until {
                *self.wants_leases_until.lock() = self.node.meter.now() + LEASE_WANTED_FOR;
            }
            let rooms = rooms.as_ref().filter(|_| waiter.asked_at <= lease_until)?;
            last.take_if(|(of, _)| *of != owner);
            let find = || Room::of(rooms.bytes(owner)).with_deletions(rooms.deletions(owner));
            Some(last.get_or_insert_with(|| (owner, find())).1)
        }
    }

    /// Those who asked for a signature share one. A replica whose key is no longer in force sends them
    /// to another.
    fn tell(&self, mut answers: Vec<(Waiter, Fingerprint, Answer)>) {
        // A connection that gets all its verdicts together sends them in one packet.
        answers.sort_by_cached_key(|(waiter, ..)| waiter.owner.map(|it| it.0));
        // A signed outcome says so itself, and a guard decides what its client is told.
        for (waiter, _, answer) in answers.iter_mut().filter(|it| !it.0.wants_signature) {
            if self.is_overtaken(waiter, *answer) {
                *answer = Err(Unknown::Overtaken);
            }
        }
        let mut verdicts = Vec::from_iter(answers.iter().map(|(waiter, _, answer)| Verdict {
            wait: self.wait_of(waiter, *answer),
            ..verdict(*answer)
        }));
        let may_sign = |answer| !is_for_stranger(answer) || self.ack_signer.has_time_for_stranger();
        let mut room = self.room_teller();
        let to_sign =
            answers.iter().zip(&mut verdicts).filter_map(|((waiter, update, answer), verdict)| {
                (waiter.wants_signature && may_sign(*answer)).then(|| {
                    let must_wait = waiter.waits_itself.then(|| !take(&mut verdict.wait).is_zero());
                    let (room, is_overtaken) =
                        (room(waiter, *answer), self.is_overtaken(waiter, *answer));
                    (*update, Remarks { room, must_wait, is_overtaken }, verdict)
                })
            });
        self.ack_signer.sign(to_sign.collect());
        for ((waiter, _, answer), mut verdict) in answers.into_iter().zip(verdicts) {
            let is_owed_one = waiter.wants_signature && answer.is_ok() && !is_for_stranger(answer);
            if is_owed_one && verdict.option.is_none() {
                verdict = response::verdict(Err(Unknown::NotReady));
            }
            let (was_first, registrar) = (waiter.is_first, waiter.owner);
            waiter.sender.send(Reply { verdict, was_first, registrar });
        }
    }

    /// The least time from one block to the next, at the present [load].
    pub fn block_gap(&self) -> Duration {
        let (rate, turnaround) = self
            .pool
            .with(|it| ([it.load.updates_per_s(), it.load.all_per_s()], it.load.turnaround()));
        self.node.timing.block_gap(rate, turnaround)
    }

    /// Whether more updates keep coming than the signers can save.
    pub fn is_saturated(&self) -> bool {
        self.pool.with(|it| it.window.is_saturated(self.node.meter.now()))
    }

    /// When clients handed these updates in, for those that they handed in here.
    pub fn asked_at(&self, updates: &[Fingerprint]) -> Vec<Duration> {
        self.pool.with(|pool| {
            updates
                .iter()
                .filter_map(|f| pool.pending[&pool.index.get(f)?.arrival].asked_at)
                .collect()
        })
    }

    /// How many updates wait for their outcome.
    pub fn pending(&self) -> usize {
        self.pool.with(|pool| pool.pending.len())
    }

    /// Holds `notice` for a leader, if the log has use for it. True if so.
    pub fn post(&self, notice: Notice) -> bool {
        let (affairs, cluster) =
            (self.chain.head.with(|head| head.affairs.clone()), &self.node.cluster);
        let signer = affairs.signer_of(cluster, &notice);
        let fits = borsh::object_length(&notice).is_ok_and(|bytes| bytes <= NOTICE_BYTES);
        let genuine = fits && affairs.accepts(cluster, &notice);
        if genuine {
            // A flood of tickets from a site's old machine must not displace its new machine's.
            let is_new = signer.is_some_and(|key| affairs.roster.tenure(&key) == Tenure::Pending);
            self.pool.update(|pool| {
                pool.arrivals += 1;
                pool.notices.insert((notice.site, notice.statement.topic(), is_new), notice);
            });
        }
        genuine
    }

    /// As [`Self::post`], for a notice that was handed in at this site alone.
    pub fn announce(&self, notice: Notice) -> bool {
        let is_held = self.post(notice.clone());
        let news = is_held.then(|| Gossip::Notice(notice.into()));
        self.pool.update(|pool| pool.errands.unannounced.extend(news));
        is_held
    }

    /// Holds the hello of a replica that has just started for a leader.
    pub fn hello(&self, site: Site, hello: Run) {
        self.hello_from(site, site, hello);
    }

    /// Each peer has places of its own, so that none can displace another's hello.
    fn hello_from(&self, from: Site, site: Site, hello: Run) {
        self.pool.update(|pool| {
            pool.arrivals += 1;
            pool.hellos
                .extend(self.node.cluster.group.contains(site).then_some(((from, site), hello)));
        });
    }

    /// Whether an order is in force, by this replica's date.
    pub fn check_order(&self, mandate: &Mandate) -> Result<(), Void> {
        let roster = self.chain.head.with(|head| head.affairs.roster.clone());
        mandate.check(&self.node.cluster, &roster, self.node.date_ms() / 1000)
    }

    /// Holds a [checked](Self::check_order) mandate that was handed in here, and tells the peers.
    pub fn order(&self, mandate: &Mandate) {
        if self.hold_order(mandate) {
            let news = Gossip::Mandate(mandate.clone().into());
            self.pool.update(|pool| pool.errands.unannounced.push(news));
        }
    }

    /// True if it is new here, and there is room for it.
    fn hold_order(&self, mandate: &Mandate) -> bool {
        self.pool.update(|pool| {
            let is_new = pool.mandates.iter().all(|held| held.proposal != mandate.proposal);
            // While the log is ahead of the date no order leaves the pool, so that kind has its own room.
            let is_for_date =
                |it: &Mandate| matches!(it.proposal.action, Action::TakeDateBack { .. });
            let alike = pool.mandates.iter().filter(|it| is_for_date(it) == is_for_date(mandate));
            let is_held = is_new && alike.count() < MAX_MANDATES;
            pool.arrivals += 1;
            pool.mandates.extend(is_held.then(|| mandate.clone()));
            is_held
        })
    }

    /// Those that wait for a block.
    pub fn mandates(&self) -> Vec<Mandate> {
        self.pool.with(|pool| pool.mandates.clone())
    }

    /// The version whose outcomes may be told.
    pub fn exposed(&self) -> Option<Arc<State>> {
        self.pool.with(|pool| pool.exposed.clone())
    }

    /// Forgets the notices, mandates and hellos of a finalized block, whatever came of them. The
    /// updates that it decided stay until that is exposed.
    pub fn executed(&self, held: &Held, executed: Option<&Executed>) {
        let (Held { block, notices, .. }, final_at) =
            (held, held.finalized_at.get().copied().unwrap_or_default());
        self.note_stock_updates(held, executed.map_or(&[], |it| &it.decided));
        let is_in_block = |notice: &Notice| notices.contains(&notice_fingerprint(notice));
        let put_off =
            executed.map_or(Vec::new(), |it| [&it.deferred[..], &it.crowded_out].concat());
        let origin = &self.node.cluster.origin;
        let work = executed.map(|it| overdue::in_order(block, origin, &it.decided, &put_off));
        let crowded_out = self.pool.with(|pool| {
            pool.executed(block.height, executed.map_or(&[], |it| &it.decided), final_at);
            pool.note_work(executed.map_or(&[], |it| &it.decided), self.node.meter.now());
            pool.note_executed(held, (work.as_deref(), &put_off), self.node.meter.now());
            pool.decided
                .entry(block.height)
                .and_modify(|it| it.came_at = held.kept_at.get().copied());
            // They have taken room in the block, and will take it again.
            for update in executed.iter().flat_map(|it| &it.deferred) {
                pool.queue.charge(update.owner.0, update.cost_us, final_at);
            }
            pool.notices.retain(|_, notice| !is_in_block(notice));
            pool.mandates.retain(|mandate| !block.mandates.contains(mandate));
            pool.hellos.retain(|_, hello| !block.hellos.contains(hello));
            pool.crowd_out(executed.map_or(&[], |it| &it.crowded_out), final_at)
        });
        let told = crowded_out.into_iter().flat_map(|it| it.answered(Err(Unknown::PoolUsedUp)));
        self.tell(told.collect());
    }

    /// This replica has entered a term. It holds the leader to what waits here, if that is another site's `chair`.
    pub fn begin_term(&self, chair: Option<Chair>) {
        self.pool.update(|pool| {
            pool.oversight.begin_term(chair);
            pool.watch.forget_runs();
        });
    }

    /// It has proposed or accepted a block, whose updates need no gossip before `until_ms`.
    pub fn note_accepted(&self, held: &Arc<Held>, until_ms: u64) {
        self.pool.with(|pool| pool.note_accepted(held, until_ms));
    }

    /// The blocks up to `height` are final, and slow links or flushes delay a proposal by up to `jitter`.
    pub fn note_finalized(&self, height: u64, jitter: Duration) {
        let (patience, now) = (self.node.timing.exchange + 2 * jitter, self.node.meter.now());
        self.pool.with(|Pool { oversight, .. }| {
            oversight.jitter = jitter;
            oversight.note_finalized(height, patience, now);
        });
    }

    /// Has this replica complain of the chair.
    pub fn find_fault(&self) {
        let now = self.node.meter.now();
        self.pool.update(|Pool { oversight, .. }| {
            oversight.found_fault_at = oversight.chair.map(|_| now)
        });
    }

    /// For how long the chair of `term` has owed an update, how many sites complain of it, and what [the load](crowds) excuses.
    pub fn grievances(&self, term: Round) -> (Option<Duration>, usize, Workload) {
        let now = self.node.meter.now();
        self.pool.with(|pool| {
            let Pool { oversight, errands, watch, .. } = &*pool;
            let since = oversight.owed_since.into_iter().chain(watch.owed_since()).min();
            let since = since.filter(|_| oversight.chair.is_some_and(|it| it.term == term));
            (
                since.map(|since| now.saturating_sub(since)),
                errands.complaints_of(term, now),
                pool.workload(now),
            )
        })
    }

    pub async fn arrival_after(&self, token: u64) {
        self.pool.until(|pool| pool.arrivals != token).await;
    }

    /// Updates in blocks up to this height are no longer pending.
    pub fn settled_height(&self) -> u64 {
        self.pool.with(|pool| pool.exposed.as_ref().map_or(0, |version| version.height()))
    }

    /// Takes in what peers pass on.
    pub async fn listen(self: Arc<Self>, ctx: impl Runtime, inbox: Inbox<Gossip>) {
        let take = inbox.serve(ctx, move |peer, gossip, came_at| match gossip {
            Gossip::Hello(hello) => self.hello(peer.site, hello),
            Gossip::HelloOf(site, hello) => self.hello_from(peer.site, site, hello),
            Gossip::Mandate(mandate) => {
                let is_known = self.pool.with(|pool| pool.mandates.contains(&mandate));
                let _ =
                    !is_known && self.check_order(&mandate).is_ok() && self.hold_order(&mandate);
            }
            Gossip::Complaint(term) => {
                self.pool.with(|pool| pool.errands.complaints.insert(peer.site, (term, came_at)));
            }
            // A report that has waited would otherwise pass for a wrong date.
            Gossip::Date(report) => {
                self.dates.quorum.hear(peer.site, report, came_at.as_millis() as u64)
            }
            Gossip::Uptime(notice) => self.dates.uptimes.hear(peer.site, *notice),
            Gossip::Notice(notice) => drop(self.post(*notice)),
            Gossip::Overdue(updates) => {
                self.admit_overdue(peer, &updates[..updates.len().min(MAX_GOSSIP_UPDATES)]);
            }
            Gossip::Confirmed(filled, updates) => {
                let updates = &updates[..updates.len().min(MAX_GOSSIP_UPDATES)];
                self.pool.with(|pool| pool.note_confirmed(peer.site, filled, updates));
            }
            Gossip::Updates(updates) => {
                self.admit_gossip(&updates[..updates.len().min(MAX_GOSSIP_UPDATES)]);
            }
        });
        take.await
    }

    /// The mempool's own work, which needs a thread.
    pub async fn tend(&self, ctx: impl Runtime, outbox: &Outbox<Gossip>) {
        futures::join!(self.tick(ctx, outbox), self.settle_large_versions());
    }

    /// A replica that is catching up, or would vote only for deletions, holds the chair to none.
    fn oversee(&self, outbox: &Outbox<Gossip>, signers: Signers) {
        let has_batches = self.chain.head.with(|head| head.progress.renewal.wants_batches());
        let is_excused = has_batches || self.is_out_of_memory() || self.chain.is_catching_up();
        // The chair may have seen a seal a little later.
        let room_us = self.capacity().unsealed_us / 8 * 7;
        let room_us = if is_excused { 0 } else { room_us.into() };
        let Some(chair) = self.pool.with(|it| it.oversight.chair) else { return };
        let turnaround =
            self.node.timing.turnaround(self.node.site, chair.peer.site, self.block_gap());
        let passed = self.pool.with(|pool| {
            pool.oversight.turnaround = turnaround + pool.oversight.jitter;
            let is_same_term = pool.oversight.chair.is_some_and(|it| it.term == chair.term);
            if is_same_term { pool.oversee(signers, room_us) } else { Vec::new() }
        });
        if !passed.is_empty() {
            outbox.send(&chair.peer.identity, &Gossip::Updates(passed));
        }
    }

    /// Passes on the updates for which clients wait here, since `nsupdate` tells only one
    /// replica, and sends away the clients that have waited too long.
    async fn tick(&self, ctx: impl Runtime, outbox: &Outbox<Gossip>) {
        let Node { meter, timing, .. } = &*self.node;
        loop {
            self.pool.until(Pool::has_work).await;
            ctx.sleep(GOSSIP_PERIOD).await;
            self.try_check_waiting();
            let signers = Signers::of(&self.node, &self.chain);
            let (late, due) = self.pool.update(|pool| {
                pool.watch_for_overload(signers);
                let now_ms = now_ms(&ctx);
                (
                    pool.tick(now_ms, meter.now()),
                    pool.take_gossip(now_ms, meter.now(), timing.retry),
                )
            });
            self.tell(late);
            if !due.is_empty() {
                outbox.broadcast(&Gossip::Updates(due));
            }
            self.oversee(outbox, signers);
            self.tend_overdue(outbox, signers);
            self.run_errands(outbox, signers.now);
        }
    }
}
