//! Where the peers' messages of one lane wait: a fair queue, in which each pays for its own work.
//!
//! The [budget](crate::net::budget) of a link counts messages and bytes, but its sender chooses how much
//! work a byte is. So each incarnation has a queue of its own, and the one that has cost least goes
//! first. Where a message can be dear, it is [served](Inbox::serve) on a thread of that lane's own,
//! and its sender is charged the CPU time that it has really taken, whatever its form.

use super::Net;
use borsh::BorshDeserialize;
use bytes::Bytes;
use commonware_macros::select;
use septet_follower::runtime::{Runtime, Watched};
use septet_protocol::{Identity, Peer, wire::Lane};
use std::{
    collections::{BTreeMap, VecDeque},
    marker::PhantomData,
    ops::Range,
    sync::Arc,
    time::Duration,
};

/// A peer's ration is one part in so many of a lane's thread.
const PARTS: u32 = 5;
/// It may use up its ration this far ahead.
const BURST: Duration = Duration::from_secs(1);
/// The least that a message is charged.
const MIN_WORK: Duration = Duration::from_micros(10);
/// Of one peer. What finds its queue full is dropped, as any link may do.
const MAX_QUEUED: usize = 1024;

/// Where the links put the messages of one lane.
#[derive(Clone)]
pub struct Slot(Arc<Watched<FairQueue>>);

impl Slot {
    pub fn new(lane: Lane) -> Self {
        Self(Arc::new(Watched::new(FairQueue::new(lane))))
    }

    pub fn put(&self, peer: Peer, bytes: Bytes, came_at: Duration) {
        self.0.update(|queue| queue.push(Queued { peer, bytes, came_at }));
    }
}

/// The typed end of a lane.
pub struct Inbox<M> {
    net: Arc<Net>,
    queue: Arc<Watched<FairQueue>>,
    message: PhantomData<fn(M)>,
}

impl<M: BorshDeserialize + 'static> Inbox<M> {
    pub fn new(net: Arc<Net>, Slot(queue): Slot) -> Self {
        Self { net, queue, message: PhantomData }
    }

    /// The next well-formed message, from each peer in turn. Safe to cancel. It is for lanes whose
    /// messages cost little more than to copy them.
    pub async fn recv(&mut self) -> (Peer, M) {
        loop {
            let (peer, bytes) = self.recv_bytes().await;
            if let Some(message) = decode(&self.net, peer, &bytes) {
                return (peer, message);
            }
        }
    }

    /// The same, not decoded.
    pub async fn recv_bytes(&mut self) -> (Peer, Bytes) {
        let take = |queue: &mut FairQueue| {
            let now = || self.net.node.meter.now();
            queue.pop().inspect(|it| queue.charge(&it.peer, MIN_WORK, now()))
        };
        loop {
            let queued = self.queue.wait(take).await;
            if queued.counts(&self.net) {
                return (queued.peer, queued.bytes);
            }
        }
    }

    /// Has a new thread call `handle` with each well-formed message, and the uptime at which it came.
    /// So no dear one holds up the thread that reads the links.
    pub async fn serve(
        self,
        ctx: impl Runtime,
        mut handle: impl FnMut(Peer, M, Duration) + Send + 'static,
    ) {
        let Self { net, queue, .. } = self;
        let work = ctx.child("work").dedicated().spawn(move |ctx| async move {
            loop {
                let (now, due_at) = (net.node.meter.now(), queue.with(|it| it.due_at()));
                let Some(due_at) = due_at else {
                    queue.until(|it| it.due_at().is_some()).await;
                    continue;
                };
                if now < due_at {
                    select! {
                        _ = queue.until(|it| it.due_at() != Some(due_at)) => {},
                        _ = ctx.sleep(due_at - now) => {},
                    }
                } else if let Some(queued) = queue.with(FairQueue::pop) {
                    let (peer, used) = (queued.peer, septet_server::thread_time());
                    if queued.counts(&net)
                        && let Some(message) = decode(&net, peer, &queued.bytes)
                    {
                        handle(peer, message, queued.came_at);
                    }
                    drop(queued);
                    let (used, ended) = (septet_server::thread_time() - used, net.node.meter.now());
                    queue.with(|it| it.charge_for_time(&peer, used, now..ended));
                }
            }
        });
        let _failed = work.await;
    }
}

struct Queued {
    peer: Peer,
    bytes: Bytes,
    came_at: Duration,
}

impl Queued {
    /// The link of a peer with another history is closed, but its messages may be queued already.
    fn counts(&self, net: &Net) -> bool {
        !net.peers.is_forked_peer(self.peer.site, &self.peer.identity)
    }
}

fn decode<M: BorshDeserialize>(net: &Net, from: Peer, bytes: &[u8]) -> Option<M> {
    borsh::from_slice(bytes).inspect_err(|_| net.peers.blame(from.site, "a malformed message")).ok()
}

/// Virtual clock scheduling. All times are on the uptime.
struct FairQueue {
    /// Of one peer.
    max_bytes: usize,
    /// Each incarnation has its own, so that none can crowd out its successor.
    senders: BTreeMap<Identity, Sender>,
}

#[derive(Default)]
struct Sender {
    queued: VecDeque<Queued>,
    bytes: usize,
    /// When its ration will have paid for all its messages so far.
    paid_at: Duration,
}

impl FairQueue {
    fn new(lane: Lane) -> Self {
        // Gossip is repeated, and a long queue of it would only make its sender's news old.
        let max_bytes = if lane == Lane::Gossip { 2 << 20 } else { 8 << 20 };
        Self { max_bytes, senders: BTreeMap::new() }
    }

    fn push(&mut self, queued: Queued) {
        if !self.senders.contains_key(&queued.peer.identity) {
            self.senders.retain(|_, it| !it.queued.is_empty() || it.paid_at >= queued.came_at);
        }
        let sender = self.senders.entry(queued.peer.identity).or_default();
        if sender.queued.len() < MAX_QUEUED && sender.bytes + queued.bytes.len() <= self.max_bytes {
            sender.bytes += queued.bytes.len();
            sender.queued.push_back(queued);
        }
    }

    /// Whose turn it is, and when that one will have paid.
    fn next(&self) -> Option<(Duration, Identity)> {
        let waiting = self.senders.iter().filter(|(_, it)| !it.queued.is_empty());
        waiting.map(|(identity, it)| (it.paid_at, *identity)).min()
    }

    /// From when the next message is within its sender's ration.
    fn due_at(&self) -> Option<Duration> {
        self.next().map(|(paid_at, _)| paid_at.saturating_sub(BURST))
    }

    fn pop(&mut self) -> Option<Queued> {
        let sender = self.senders.get_mut(&self.next()?.1)?;
        sender.queued.pop_front().inspect(|queued| sender.bytes -= queued.bytes.len())
    }

    /// For a message that has `used` this CPU time, `during` these uptimes.
    ///
    /// Rule: no debt is paid off while the thread waits for a core. On busy cores a dear message would
    /// be paid for before it has ended, and each cheap one would wait for the next dear one.
    fn charge_for_time(&mut self, peer: &Peer, used: Duration, during: Range<Duration>) {
        // The uptime alone would charge for a pause, and the CPU time alone would differ from one run
        // of a simulation to the next.
        let elapsed = during.end - during.start;
        let work = used.min(elapsed);
        self.charge(peer, work, during.start);
        let debtors = self.senders.values_mut().filter(|it| it.paid_at > during.start);
        debtors.for_each(|it| it.paid_at += elapsed - work);
    }

    fn charge(&mut self, peer: &Peer, work: Duration, began: Duration) {
        // Where more peers wait than there are parts, their debts would lag behind the clock.
        let waiting = self.senders.values().filter(|it| !it.queued.is_empty()).count() as u32;
        let sender = self.senders.entry(peer.identity).or_default();
        sender.paid_at = sender.paid_at.max(began) + work.max(MIN_WORK) * PARTS.max(waiting + 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// For a minute, hostile incarnations each send a message of `dear` work in every millisecond,
    /// and an honest one of the same site a cheap one in every tenth. Gives the longest wait of those
    /// after the first seconds, and the share of the thread that the hostile ones have had.
    fn contest(hostile: u8, dear: Duration) -> (Duration, f64) {
        let (mut queue, bytes) = (FairQueue::new(Lane::Gossip), Bytes::from(vec![0; 100]));
        let (mut free_at, mut longest, mut used, mut heard) = Default::default();
        for ms in 0..60_000 {
            let now = MS * ms;
            for number in u8::from(ms % 10 > 0)..=hostile {
                let peer = Peer { site: 1, identity: [number; 32] };
                queue.push(Queued { peer, bytes: bytes.clone(), came_at: now });
            }
            while free_at <= now && queue.due_at().is_some_and(|at| at <= now) {
                let Queued { peer, came_at, .. } = queue.pop().unwrap();
                let work = if peer.identity[0] == 0 { Duration::ZERO } else { dear };
                queue.charge(&peer, work, now);
                (free_at, used) = (now + work, used + work);
                if work.is_zero() {
                    heard += 1;
                    longest = if ms < 5_000 { longest } else { (now - came_at).max(longest) };
                }
            }
        }
        assert!((5_980..=6_000).contains(&heard), "{heard} honest messages were heard");
        (longest, Duration::as_secs_f64(&used) / 60.0)
    }

    #[test]
    fn dear_messages_cost_a_lane_their_senders_ration_and_no_more() {
        for dear in [MS, 50 * MS] {
            let (longest, share) = contest(2, dear);
            assert!(longest <= dear && (0.39..0.42).contains(&share), "{longest:?} {share}");
        }
    }

    #[test]
    fn peers_that_fill_a_lanes_thread_still_let_a_thrifty_one_go_first() {
        let (longest, share) = contest(8, 50 * MS);
        assert!(share > 0.75 && longest <= 50 * MS, "{longest:?} {share}");
    }

    /// Two hostile peers always have a dear message waiting, and four honest ones each send ten cheap
    /// ones a second. A report of a date that has waited for 5 s no longer counts.
    #[test]
    fn on_busy_cores_a_cheap_message_waits_for_two_dear_ones_at_most() {
        for slowness in [1, 3, 10, 20] {
            let (mut queue, bytes) = (FairQueue::new(Lane::Gossip), Bytes::from(vec![0; 512]));
            let (dear, mut free_at, mut longest) = (50 * MS, Duration::ZERO, Duration::ZERO);
            for ms in 0..60_000 {
                let now = MS * ms;
                for site in (1..=6).filter(|_| ms % 100 == 0) {
                    let peer = Peer { site, identity: [site; 32] };
                    queue.push(Queued { peer, bytes: bytes.clone(), came_at: now });
                }
                while free_at <= now && queue.due_at().is_some_and(|at| at <= now) {
                    let Queued { peer, came_at, .. } = queue.pop().unwrap();
                    let used = if peer.site > 4 { dear } else { Duration::ZERO };
                    free_at = now + used * slowness;
                    queue.charge_for_time(&peer, used, now..free_at);
                    longest = if used.is_zero() { longest.max(now - came_at) } else { longest };
                }
            }
            assert!(longest <= 2 * dear * slowness, "{longest:?} on 1/{slowness} of a core");
        }
    }

    #[test]
    fn a_full_queue_drops_only_its_own_senders_messages() {
        let mut queue = FairQueue::new(Lane::Gossip);
        for site in [1, 1, 1, 1, 1, 1, 2] {
            let (peer, bytes) = (Peer { site, identity: [site; 32] }, vec![0; 512 << 10].into());
            queue.push(Queued { peer, bytes, came_at: Duration::ZERO });
        }
        let turns = std::iter::from_fn(|| {
            let peer = queue.pop()?.peer;
            queue.charge(&peer, MS, Duration::ZERO);
            Some(peer.site)
        });
        assert_eq!(Vec::from_iter(turns), [1, 2, 1, 1, 1]);
    }
}
