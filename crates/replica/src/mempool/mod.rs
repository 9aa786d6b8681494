//! Takes updates and notices in, holds them until a leader proposes them, and answers each
//! update's sender once its outcome is exposed.

mod ack_signer;
mod admission;
mod content;
mod fairness;
mod gossip;
mod gossiped;
mod held;
mod load;
mod pool;
mod raise;
mod repeats;
mod response;
mod settling;
mod slow_start;
#[cfg(test)]
mod tests;
mod window;

use crate::{
    dates::Dates,
    net::{inbox::Inbox, links::Outbox},
};
use commonware_utils::sync::Mutex;
use content::NOTICE_BYTES;
use pool::{Pool, Waiter};
use repeats::StockUpdates;
use response::{Answer, Unknown, is_for_stranger, verdict};
use septet_follower::{
    Chain, Node,
    runtime::{Reader, Runtime, Watched, now_ms},
    store::image_bytes,
};
use septet_ledger::{
    CannotVote, Executed, Notice, Rooms, Site, State, Tenure,
    operators::{Action, Mandate},
    update::acknowledgment::{self, Room},
};
use septet_protocol::{leases::Run, timing::GOSSIP_PERIOD, wire::Gossip};
use septet_server::View;
use septet_zone::trie::Hash;
use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};
use window::Signers;

pub use ack_signer::AckSigner;
pub use held::Held;
pub use raise::bar_in;
pub use response::Reply;

const MAX_MANDATES: usize = 64;
const MAX_GOSSIP_BYTES: usize = 256 << 10;
/// More than fit in so many bytes, as each has a signature.
const MAX_GOSSIP_UPDATES: usize = MAX_GOSSIP_BYTES / 64;

/// Names an update by all of its bytes, its signature too: a forged copy is another update.
/// Acknowledgments name it in the same way.
pub type Fingerprint = Hash;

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
    stock: Mutex<StockUpdates>,
    max_state_bytes: OnceLock<u64>,
    /// Those of the newest version, and the time up to which its lease covers what was asked.
    rooms: Mutex<(Option<Arc<Rooms>>, Duration)>,
}

impl Mempool {
    pub fn new(
        node: Arc<Node>,
        chain: Arc<Chain>,
        dates: Arc<Dates>,
        disk_fault: Reader<Option<CannotVote>>,
        ack_signer: Arc<AckSigner>,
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
            stock: Mutex::default(),
            max_state_bytes,
            rooms,
        }
    }

    /// From this size of the state on, the replica has no part in ordering updates.
    pub fn limit_state(&self, bytes: u64) {
        self.max_state_bytes.get_or_init(|| bytes.max(1));
    }

    /// The size of the sealed state, against that limit.
    pub fn state_percent(&self) -> u64 {
        let both = self.max_state_bytes.get().zip(self.chain.sealed.get());
        both.map_or(0, |(max, it)| 100 * image_bytes([&it.state().zone, &it.state().books]) / max)
    }

    /// Rule: a replica at its limit votes for no update. So once f + 1 are, no leader gets one in.
    fn is_out_of_memory(&self) -> bool {
        self.state_percent() >= 100
    }

    /// Call it for each version before that is fenced.
    pub fn note_rooms(&self, rooms: Rooms) {
        let _freed_outside_the_lock = self.rooms.lock().0.replace(Arc::new(rooms));
    }

    /// Whatever was acknowledged within the lease of `view`, anywhere, is in a version that this replica has fenced.
    pub fn note_lease(&self, view: &View) {
        self.rooms.lock().1 = view.granted_until;
        self.stock.lock().note_lease(view.lease_until, view.fenced, self.node.meter.now());
    }

    /// Rule: the room is told only under a lease, and from the newest version. So it follows all that was
    /// acknowledged before the sender asked, even if this update was saved long before.
    fn room(&self, waiter: &Waiter, answer: Answer) -> Option<Room> {
        let owner = waiter.owner.filter(|_| !is_for_stranger(answer))?;
        let (rooms, lease_until) = self.rooms.lock().clone();
        rooms
            .filter(|_| waiter.asked_at <= lease_until)
            .map(|it| Room::of(it.bytes(owner)).with_deletions(it.deletions(owner)))
    }

    /// Tells each sender its answer, as soon as that is [due](StockUpdates::due_at).
    fn reply(&self, answers: Vec<(Waiter, Fingerprint, Answer)>) {
        let withhold = |told: (Waiter, Fingerprint, Answer)| {
            let (waiter, _, answer) = &told;
            let stock =
                waiter.stock.as_ref().filter(|_| answer.is_ok() && !is_for_stranger(*answer));
            match stock.and_then(|it| self.wait_of(it, waiter)) {
                Some(wait) => self.pool.update(|pool| pool.withhold(told, wait)),
                None => Some(told),
            }
        };
        self.tell(answers.into_iter().filter_map(withhold).collect());
    }

    /// Those who asked for a signature share one. A replica whose key is no longer in force sends them
    /// to another.
    fn tell(&self, mut answers: Vec<(Waiter, Fingerprint, Answer)>) {
        // A connection that gets all its verdicts together sends them in one packet.
        answers.sort_by_cached_key(|(waiter, ..)| waiter.owner.map(|it| it.0));
        let mut verdicts = Vec::from_iter(answers.iter().map(|(.., answer)| verdict(*answer)));
        let may_sign = |answer| !is_for_stranger(answer) || self.ack_signer.has_time_for_stranger();
        let to_sign =
            answers.iter().zip(&mut verdicts).filter_map(|((waiter, update, answer), verdict)| {
                (waiter.wants_signature && may_sign(*answer))
                    .then(|| (*update, self.room(waiter, *answer), verdict))
            });
        self.ack_signer.sign(to_sign.collect());
        for ((waiter, _, answer), mut verdict) in answers.into_iter().zip(verdicts) {
            let is_owed_one = waiter.wants_signature && answer.is_ok() && !is_for_stranger(answer);
            if is_owed_one && verdict.option.is_none() {
                verdict = response::verdict(Err(Unknown::NotReady));
            }
            let _client_has_gone =
                waiter.sender.send(Reply { verdict, was_first: waiter.is_first });
        }
    }

    /// The least time from one block to the next, at the present [load].
    pub fn block_gap(&self) -> Duration {
        let (rate, turnaround) =
            self.pool.with(|it| (it.load.updates_per_s(), it.load.turnaround()));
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

    /// Holds the hello of a replica that has just started for a leader.
    pub fn hello(&self, site: Site, hello: Run) {
        self.pool.update(|pool| {
            pool.arrivals += 1;
            pool.hellos.insert(site, hello);
        });
    }

    /// Holds a mandate, whose approvals have been checked, until this replica leads.
    pub fn order(&self, mandate: &Mandate) {
        self.pool.update(|pool| {
            let is_new = pool.mandates.iter().all(|held| held.proposal != mandate.proposal);
            // While the log is ahead of the date no order leaves the pool, so that kind has its own room.
            let is_for_date =
                |it: &Mandate| matches!(it.proposal.action, Action::TakeDateBack { .. });
            let alike = pool.mandates.iter().filter(|it| is_for_date(it) == is_for_date(mandate));
            if is_new && alike.count() < MAX_MANDATES {
                pool.arrivals += 1;
                pool.mandates.push(mandate.clone());
            }
        });
    }

    /// Those that wait for this replica's turn.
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
        let crowded_out = self.pool.with(|pool| {
            pool.executed(block.height, executed.map_or(&[], |it| &it.decided), final_at);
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
        self.reply(told.collect());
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
            // A report that has waited would otherwise pass for a wrong date.
            Gossip::Date(report) => {
                self.dates.quorum.hear(peer.site, report, came_at.as_millis() as u64)
            }
            Gossip::Uptime(notice) => self.dates.uptimes.hear(peer.site, *notice),
            Gossip::Notice(notice) => drop(self.post(*notice)),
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

    /// Passes on the updates for which clients wait here, since `nsupdate` tells only one
    /// replica, tells the answers that have become due, and sends away the clients that have waited too long.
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
        }
    }
}
