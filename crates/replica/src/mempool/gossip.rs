//! Which waiting updates a replica passes on to its peers, and when.
//!
//! Rule: a registrar's updates are passed on in their order, since a peer proposes them in the
//! order in which it learns of them. So one that goes takes along the earlier ones that have not.

use super::{
    fairness::{Due, QUANTUM_US, Rank},
    gossiped::Gossiped,
    pool::{Pending, Pool},
};
use bytes::Bytes;
use septet_protocol::timing::{GOSSIP_AGAIN_MS, GOSSIP_AHEAD};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    time::Duration,
};

/// What a replica passes on to each peer, at most. Votes share the link, so under overload gossip
/// must give way: an update that misses it is still [passed on to the chair](super::oversight).
const GOSSIP_BYTES_PER_MS: usize = 1_500;
/// With so many updates due, they wait for room in a block and not for news of them.
const CROWDED_UPDATES: usize = 1_000;
/// Going through so many takes long, so it is then done only this often.
const CROWDED_GOSSIP_MS: u64 = 50;
/// The same with so many, unless one was sent to this site alone.
const BUSY_UPDATES: usize = 20;
/// A look at each of so many, in their order of arrival, costs less than ranking the first of them.
const SCANNED: RangeInclusive<usize> = 128..=16 * CROWDED_UPDATES;

impl Pool {
    /// The updates to pass on now. One whose sender asks every site is passed on only when it has
    /// been due for `patience` outside any block, few others are, and there is no overload.
    pub fn take_gossip(&mut self, now_ms: u64, now: Duration, patience: Duration) -> Vec<Bytes> {
        let Gossiped { owed_bytes, owed_at_ms, quiet_until_ms, .. } = &mut self.gossiped;
        if now_ms < *quiet_until_ms {
            return Vec::new();
        }
        let paid_ms = now_ms.saturating_sub(std::mem::replace(owed_at_ms, now_ms)) as usize;
        *owed_bytes = owed_bytes.saturating_sub(paid_ms.saturating_mul(GOSSIP_BYTES_PER_MS));
        if !self.gossiped.has_news() {
            if now_ms < self.gossiped.only_news_until_ms {
                return Vec::new();
            }
            let might_go = |(arrival, pending)| {
                self.might_go(arrival, pending, now_ms, now.saturating_sub(patience))
            };
            if SCANNED.contains(&self.pending.len()) && !self.pending.since(0).any(might_go) {
                self.gossiped.only_news_until_ms = now_ms + CROWDED_GOSSIP_MS;
                return Vec::new();
            }
        }
        let front = self.front_of_queue(now_ms, now + GOSSIP_AHEAD);
        if front.len() > BUSY_UPDATES {
            self.gossiped.only_news_until_ms = now_ms + CROWDED_GOSSIP_MS;
        }
        let is_crowded = front.len() > CROWDED_UPDATES;
        let lacks_room = is_crowded || self.queue.is_overloaded();
        let (mut gossip, mut untold) = (Vec::new(), BTreeMap::<u32, Vec<u64>>::new());
        for soon in front {
            let pending = &self.pending[&soon.arrival];
            let is_untold = pending.asked_at.is_some() && pending.told_ms.is_none();
            let going = untold.entry(soon.owner).or_default();
            going.extend(is_untold.then_some(soon.arrival));
            let is_sent_to_all = pending.is_sent_to_all();
            let may_go = match pending.told_ms {
                None => !is_sent_to_all || pending.gossip_at_ms <= now_ms,
                // Only a registrar's first updates go again. The rest wait for room, not for news.
                Some(_) => soon.ahead_us < QUANTUM_US && pending.gossip_at_ms <= now_ms,
            };
            if !may_go || pending.waiters.is_empty() || self.gossiped.is_spent() {
                continue;
            }
            if is_sent_to_all && (lacks_room || now < soon.since + patience) {
                continue;
            }
            going.extend((!is_untold).then_some(soon.arrival));
            gossip.extend(going.drain(..).map_while(|arrival| self.tell(arrival, now_ms)));
        }
        if is_crowded {
            self.gossiped.quiet_until_ms = now_ms + CROWDED_GOSSIP_MS;
            self.add_news(&mut gossip, now_ms, now + GOSSIP_AHEAD);
        }
        gossip
    }

    /// False for the usual update, which was sent to all sites, and is in a block or came after `old`.
    fn might_go(&self, arrival: u64, pending: &Pending, now_ms: u64, old: Duration) -> bool {
        let is_old = || self.queue.came_at(pending.owner, arrival).is_some_and(|at| at <= old);
        !pending.is_sent_to_all()
            || pending.gossip_at_ms <= now_ms
                && !pending.waiters.is_empty()
                && !self.queue.is_overloaded()
                && is_old()
    }

    /// The first of the updates that are due by `soon`: enough to be a crowd without those that are
    /// in a block.
    fn front_of_queue(&self, now_ms: u64, soon: Duration) -> Vec<Due> {
        let mut outside_blocks = 0;
        let is_in_front = |due: &Due| {
            let (pending, is_in_front) =
                (&self.pending[&due.arrival], outside_blocks <= CROWDED_UPDATES);
            outside_blocks +=
                usize::from(pending.told_ms.is_some() || pending.gossip_at_ms <= now_ms);
            is_in_front
        };
        self.queue.walk(soon).take_while(is_in_front).collect()
    }

    /// Adds the updates that are due by `soon` and that peers may lack, however far back they wait.
    fn add_news(&mut self, gossip: &mut Vec<Bytes>, now_ms: u64, soon: Duration) {
        let next = |pool: &Self, owner: u32| -> Option<(Rank, u32)> {
            Some((pool.queue.rank_if_due(owner, pool.gossiped.next_news(owner)?, soon)?, owner))
        };
        let owners = self.gossiped.last_sent_to_one.keys();
        let mut heads = BTreeSet::from_iter(owners.filter_map(|owner| next(self, *owner)));
        while let Some(((_, arrival), owner)) = heads.pop_first()
            && let Some(bytes) = self.tell(arrival, now_ms)
        {
            gossip.push(bytes);
            heads.extend(next(self, owner));
        }
    }

    /// Books an update as passed on and gives its bytes, unless the token bucket is empty.
    fn tell(&mut self, arrival: u64, now_ms: u64) -> Option<Bytes> {
        if self.gossiped.is_spent() {
            return None;
        }
        let pending = self.pending.get_mut(&arrival).expect("all in the queue are here");
        pending.told_ms.get_or_insert(now_ms);
        pending.gossip_at_ms = now_ms + GOSSIP_AGAIN_MS;
        let bytes = pending.update.request().bytes();
        self.gossiped.untold.remove(&(pending.owner, arrival));
        self.gossiped.owed_bytes += bytes.len();
        Some(bytes.clone())
    }
}
