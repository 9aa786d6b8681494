//! The chair's side: the overdue updates that its peers have reported, in one queue.
//!
//! Every replica keeps one, since updates are reported to the next chair while a deputy leads.

use super::{RUN_US, is_timely, part_of_run_us};
use crate::mempool::{
    Fingerprint, MAX_GOSSIP_UPDATES, Proposed,
    fairness::time_at_rate,
    pool::{Pending, Pool},
    runs::{Lane, Slot},
};
use septet_ledger::{Site, update::Request};
use septet_protocol::{Peer, wire::Gossip};
use std::{collections::BTreeSet, time::Duration};

/// A site may be so far ahead of its part of a registrar's rate, since a slow link bunches its reports.
const BURST: Duration = Duration::from_secs(1);
const PRUNING_PERIOD: Duration = Duration::from_millis(50);
/// A block gets its date just after it is filled.
pub(super) const DATE_MARGIN_MS: u64 = 1_000;

impl Lane {
    pub(super) fn remove(&mut self, arrival: u64) {
        self.places.remove(&arrival).and_then(|place| self.queue.remove(&place));
    }
}

impl Pool {
    fn waits_in_lane(&self, update: &Fingerprint) -> bool {
        let arrival = self.index.get(update).map(|it| it.arrival);
        arrival.is_some_and(|it| self.lane.places.contains_key(&it) && self.is_unproposed(it))
    }

    /// Gives those of the `updates` for which `site` has room, each of which comes with its registrar.
    pub(in crate::mempool) fn reserve(
        &mut self,
        site: Site,
        updates: Vec<(Fingerprint, u32, Request)>,
        other_sites: u32,
        now: Duration,
    ) -> Vec<(Fingerprint, Request)> {
        let mut slots = std::mem::take(&mut self.lane.slots);
        for owner in BTreeSet::from_iter(updates.iter().map(|it| it.1)) {
            slots.entry((site, owner)).or_default().run.retain(|it| self.waits_in_lane(&it.0));
        }
        let take = |(update, owner, request): (Fingerprint, u32, Request)| {
            let Slot { run, paid_at } = slots.entry((site, owner)).or_default();
            // One that crossed its proposal needs no place.
            let is_proposed =
                self.index.get(&update).is_some_and(|it| !self.is_unproposed(it.arrival));
            if !is_proposed && run.iter().all(|it| it.0 != update) {
                let part_us = part_of_run_us(request.cost_us());
                let run_us: u32 = run.iter().map(|it| it.1).sum();
                if run_us + part_us > RUN_US || *paid_at > now + BURST {
                    return None;
                }
                run.push((update, part_us));
                *paid_at = now.max(*paid_at) + other_sites * time_at_rate(request.cost_us());
            }
            Some((update, request))
        };
        let taken = updates.into_iter().filter_map(take).collect();
        self.lane.slots = slots;
        taken
    }

    /// Queues those of the [reserved](Self::reserve) updates that have entered the pool.
    pub(in crate::mempool) fn enter_lane(
        &mut self,
        peer: Peer,
        updates: impl Iterator<Item = Fingerprint>,
    ) {
        for update in updates {
            let Some(arrival) = self.index.get(&update).map(|it| it.arrival) else { continue };
            let is_unproposed = self.is_unproposed(arrival);
            let Lane { queue, places, next_place, unconfirmed, .. } = &mut self.lane;
            if is_unproposed && !places.contains_key(&arrival) {
                *next_place += 1;
                places.insert(arrival, *next_place);
                queue.insert(*next_place, arrival);
            }
            let (to, updates) = unconfirmed.entry(peer.site).or_insert((peer, BTreeSet::new()));
            *to = peer;
            updates.extend((updates.len() < MAX_GOSSIP_UPDATES).then_some(update));
        }
        self.arrivals += 1;
    }

    /// What to tell the peers that have reported updates since the last call.
    pub(in crate::mempool) fn confirmations(&mut self, now: Duration) -> Vec<(Peer, Gossip)> {
        if self.lane.pruned_at + PRUNING_PERIOD <= now {
            let mut lane = std::mem::take(&mut self.lane);
            lane.places.retain(|arrival, _| self.pending.get(arrival).is_some());
            lane.queue.retain(|_, arrival| lane.places.contains_key(arrival));
            lane.slots.retain(|_, slot| {
                slot.paid_at > now || slot.run.iter().any(|it| self.index.contains_key(&it.0))
            });
            self.lane = Lane { pruned_at: now, ..lane };
        }
        let filled = self.oversight.filled[1];
        let confirm = |(peer, updates)| (peer, Gossip::Confirmed(filled, Vec::from_iter(updates)));
        std::mem::take(&mut self.lane.unconfirmed).into_values().map(confirm).collect()
    }

    /// The overdue updates with which a block of this date must begin, after ancestors that hold the `proposed`.
    ///
    /// Rule: each of them will get an outcome. Only such work makes a block full in the peers' eyes.
    pub(in crate::mempool) fn overdue<'a>(
        &'a self,
        proposed: &'a Proposed,
        date_ms: u64,
    ) -> impl Iterator<Item = &'a Pending> {
        let mut ids = BTreeSet::new();
        let all = self.lane.queue.values().filter_map(|arrival| self.pending.get(arrival));
        all.filter(move |pending| {
            let request = pending.update.request();
            let mut copies = self.by_id.of(request.id()).map(|it| &self.pending[&it].fingerprint);
            is_timely(request.validity(), date_ms, DATE_MARGIN_MS)
                && !copies.any(|it| proposed.contains(it) || self.index[it].is_decided)
                && ids.insert(request.id())
        })
    }
}
