//! The bound on a chair that no excuse touches: it must serve *overdue* updates before all others.
//!
//! The deadlines of [`super::oversight`] yield to a registrar's rate and to a lack of room. A chair with a
//! registrar's key can bring about both. So the sites also judge the order of its blocks, which it alone
//! controls, and which an honest chair can keep however slow it is.
//!
//! 1. A site reports a registrar's oldest updates to the chair once they are overdue. That time is fixed
//!    when they become the oldest, and outlasts a change of chair. They make one *run*.
//! 2. The chair confirms them, and names the last view that it has filled. That takes no room, so it has
//!    a deadline without excuses.
//! 3. It begins each later block with the overdue updates, in the order in which they were reported, and
//!    while one is left, other updates get only the last fifth of a block. It holds one run for each site and registrar: see [`lane`].
//! 4. So a later block that passes the run over is full, and until the run is proposed no registrar gets
//!    more than one run for each other site, outside those fifths. A site complains if either is untrue: see [`watch`].
//!
//! A hostile site may report what it likes. So each site's reports use only its part of a registrar's rate.
//! See `journal/bug-k90-starved-registrar.md`.

mod lane;
mod watch;

use super::{
    Mempool,
    fairness::{LARGE_US, Source},
    pool::Pool,
    runs::{Batches, Bounds},
    window::Signers,
};
use crate::net::links::Outbox;
use bytes::Bytes;
use septet_ledger::{
    Block, Capacity, Decided, is_early,
    update::{Request, acknowledgment},
};
use septet_protocol::{
    Peer,
    wire::{Gossip, Round},
};
use septet_zone::{Name, Validity};
use std::collections::BTreeMap;

/// A run has one large update, or small ones up to this cost: about a dozen ordinary updates.
const RUN_US: u32 = LARGE_US;

/// How much of a run an update of this cost takes.
fn part_of_run_us(cost_us: u32) -> u32 {
    cost_us.min(RUN_US)
}

/// What a block may hold behind overdue updates of this cost, while others are left. So no backlog of
/// overdue updates holds up a registrar with little waiting.
pub(super) fn beside_overdue_us(overdue_us: u32) -> u32 {
    overdue_us / 4
}

/// No update costs more. So a block that has this much may have had no room for the next overdue one.
const COSTLIEST_US: u32 = Block::MAX_SIGNER_COST_US / 2;

impl Batches {
    /// A chair may fill one block several times.
    pub(super) fn note(&mut self, round: Round, has_batch: bool) {
        if self.last != Some(round) {
            self.before = self.last.or(self.before);
        }
        self.last = has_batch.then_some(round);
    }

    fn leave_little_room(capacity: Capacity) -> bool {
        capacity.cost_us < Block::BATCH_COST_US + 2 * COSTLIEST_US
    }

    /// Whether a batch in the block of this view must make way for overdue updates.
    pub(super) fn must_yield(&self, (epoch, view): Round, capacity: Capacity) -> bool {
        let parent = Some((epoch, view.saturating_sub(1)));
        Self::leave_little_room(capacity) && [self.last, self.before].contains(&parent)
    }

    /// Whether `block` is excused by its batch.
    fn excuse(&self, block: &Block, capacity: Capacity) -> bool {
        block.sign_more
            && Self::leave_little_room(capacity)
            && !self.must_yield((block.epoch, block.view), capacity)
    }
}

/// The genuine updates of `block` in its order, which tells the overdue ones from those behind them.
pub(super) fn in_order(
    block: &Block,
    origin: &Name,
    decided: &[Decided],
    put_off: &[Decided],
) -> Vec<Decided> {
    let mut work = [decided, put_off].concat();
    if !put_off.is_empty() {
        let requests = Request::parse_each(block.updates.iter().cloned(), origin);
        let ids = requests.iter().flatten().map(Request::id).enumerate();
        let mut places = BTreeMap::new();
        ids.for_each(|(place, id)| _ = places.entry(id).or_insert(place));
        work.sort_by_key(|it| places.get(&it.id).copied());
    }
    work
}

/// Whether execution will decide an update in any block within `margin_ms` of `date_ms`.
fn is_timely(validity: Validity, date_ms: u64, margin_ms: u64) -> bool {
    !is_early(validity, date_ms.saturating_sub(margin_ms))
        && u64::from(validity.expiration) >= date_ms.saturating_add(margin_ms) / 1000
}

impl Pool {
    /// Whether it waits here, and is in none of the present leader's unexecuted blocks.
    fn is_unproposed(&self, arrival: u64) -> bool {
        self.pending.get(&arrival).is_some_and(|pending| {
            !self.oversight.is_in_flight(pending)
                && self.index.get(&pending.fingerprint).is_some_and(|it| !it.is_decided)
        })
    }

    /// A final block has left this update undecided. A chair proposes it again only once that block is
    /// published, so its wait begins anew.
    pub(super) fn put_off(&mut self, arrival: u64, now: std::time::Duration) {
        let Some(pending) = self.pending.get_mut(&arrival) else { return };
        pending.waits_from = now + watch::PUT_OFF_FOR;
        self.watch.forget_run(pending.owner);
        self.lane.remove(arrival);
    }
}

impl Mempool {
    /// Takes the updates that `peer` finds overdue, even if their registrars have their shares of the pool.
    pub(super) fn admit_overdue(&self, peer: Peer, updates: &[Bytes]) {
        let Some(exposed) = self.exposed() else { return };
        let (cluster, now) = (&self.node.cluster, self.node.meter.now());
        let requests = Request::parse_each(updates.iter().cloned(), &cluster.origin);
        let all = acknowledgment::digests(updates.iter()).into_iter().zip(requests);
        let all = Vec::from_iter(all.filter_map(|(fingerprint, request)| {
            let request = request.ok()?;
            Some((fingerprint, exposed.account_of(&request)?.owner.0, request))
        }));
        let taken = self.pool.with(|pool| pool.reserve(peer.site, all, self.other_sites(), now));
        let bytes = Vec::from_iter(taken.iter().map(|(_, request)| request.bytes().clone()));
        self.admit_from_peer(&bytes, Source::Overdue);
        self.pool.update(|pool| pool.enter_lane(peer, taken.into_iter().map(|it| it.0)));
    }

    /// Confirms what peers have reported, and reports what is overdue here. Call it often.
    pub(super) fn tend_overdue(&self, outbox: &Outbox<Gossip>, signers: Signers) {
        // No chair could have an update decided, or this replica could not tell.
        let is_unable = !self.chain.head.with(|head| head.progress.renewal.whole)
            || self.is_out_of_memory()
            || self.chain.is_catching_up();
        let bounds = Bounds { other_sites: self.other_sites(), capacity: self.capacity() };
        let exposed_height = self.settled_height();
        let (confirmations, chair, overdue) = self.pool.with(|pool| {
            let chair = pool.oversight.chair.filter(|_| !is_unable);
            let overdue = chair
                .map(|_| pool.report_overdue(signers, exposed_height, bounds))
                .unwrap_or_default();
            if chair.is_none() {
                pool.watch.forget_runs();
            }
            (pool.confirmations(signers.now), chair, overdue)
        });
        for (peer, confirmation) in confirmations {
            outbox.send(&peer.identity, &confirmation);
        }
        if let Some(chair) = chair.filter(|_| !overdue.is_empty()) {
            tracing::debug!(site = chair.peer.site, count = overdue.len(), "updates are overdue");
            outbox.send(&chair.peer.identity, &Gossip::Overdue(overdue));
        }
    }

    fn other_sites(&self) -> u32 {
        u32::from(self.node.cluster.group.n()) - 1
    }
}
