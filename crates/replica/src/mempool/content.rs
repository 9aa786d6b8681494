//! Which updates a leader puts into its block, and what a voter asks of another's.

use super::{
    Fingerprint, Held, Mempool,
    fairness::QUANTUM_US,
    notice_fingerprint,
    pool::{ExecutedBlock, Pool},
    response::{judge, may_be_signed_by},
    window::{InFlight, Signers},
};
use borsh::BorshSerialize;
use bytes::Bytes;
use rand::{Rng, RngExt};
use septet_ledger::{
    Block, BlockLimits, Capacity, Decided, Flaw, Level, Site, State, update::Request,
};
use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
    time::Duration,
};

/// Of a block's bytes, those for notices.
pub(super) const NOTICE_BYTES: usize = Block::MAX_NOTICE_BYTES;
/// A voter checks unknown signatures at random, until so many were good or more were forged.
const SPOT_CHECKS: usize = 8;
/// While a leader has less than this unsealed, it takes the updates of registrars with little waiting
/// even if the window is full. Hostile leaders could otherwise keep it full, and all others out.
const RESERVED_US: u32 = 100_000;
/// The same for registrars with more waiting and little in flight. The costliest update, if it is
/// taken just below this, leaves some of the above.
const RESERVED_FOR_BACKLOGS_US: u32 = 20_000;

/// A refused attempt to create a name takes about this part of its cost.
const REFUSAL_PART: u32 = 4;

/// What a voter saw of a proposal.
#[derive(Clone, Copy, Default)]
pub struct Proposal {
    /// Since when its leader has had an update to propose, as far as this replica can be sure.
    pub had_work_since_ms: Option<u64>,
    /// It has room for an update that its leader must have had, and lacks it.
    pub censors: bool,
}

impl Mempool {
    /// Fills `block` with what is waiting and not among the `proposed`, which its unpublished
    /// ancestors hold. `own_us` is the cost of this leader's unsealed blocks among them. Returns a
    /// token for [`Self::arrival_after`].
    pub fn fill(
        &self,
        block: &mut Block,
        proposed: &HashSet<Fingerprint>,
        parent_time_ms: u64,
        own_us: u32,
    ) -> u64 {
        self.try_check_waiting();
        let (affairs, signers) =
            (self.chain.head.with(|h| h.affairs.clone()), Signers::of(&self.node, &self.chain));
        let arrivals = self.pool.with(|pool| {
            pool.notices.retain(|_, n| affairs.signer_of(&self.node.cluster, n).is_some());
            let notices =
                pool.notices.values().filter(|n| !proposed.contains(&notice_fingerprint(n)));
            block.notices = up_to(notices.cloned(), Block::MAX_NOTICES, NOTICE_BYTES);
            block.mandates = pool.mandates.clone();
            block.hellos = pool.hellos.values().copied().collect();
            pool.arrivals
        });
        // While the log is ahead of the date, no block wins votes without such an order. One that an
        // ancestor holds only goes last, since a hostile leader may have spoilt its approvals there.
        block.mandates.sort_by_cached_key(|it| {
            let is_for_date = self.dates.may_take_date_back(it, self.node.date_ms());
            (!is_for_date, proposed.contains(&it.proposal.id()))
        });
        block.mandates.truncate(Block::MAX_MANDATES);
        let time_ms = self.dates.date_to_propose(parent_time_ms, &block.mandates);
        if !self.is_out_of_memory() {
            let limits = self.limits_at(time_ms).beside(own_us + block.batch_cost_us());
            block.updates = self.pool.with(|pool| pool.choose(proposed, signers, limits));
        }
        self.add_raise(block, proposed);
        arrivals
    }

    /// How much a block may hold.
    pub fn capacity(&self) -> Capacity {
        self.chain.head.with(|head| head.affairs.capacity(&self.node.cluster))
    }

    fn limits_at(&self, time_ms: u64) -> BlockLimits {
        BlockLimits::at(time_ms).within(self.capacity())
    }

    /// Whether a voter may accept the updates of a block. The error is for the log file.
    pub fn check(&self, held: &Held, rng: impl Rng) -> Result<(), Flaw> {
        if !held.block.updates.is_empty() && self.is_out_of_memory() {
            return Err(Flaw::OutOfMemory);
        }
        // A later release would execute a raise to its own level, and this one would not.
        if held.block.raise().is_some_and(|level| level != Level::NEWEST) {
            return Err(Flaw::Level);
        }
        self.try_check_waiting();
        let ((exposed, known), origin) =
            (self.find_all(&held.fingerprints), &self.node.cluster.origin);
        let mut limits = self.limits_at(held.block.time_ms).beside(held.block.batch_cost_us());
        let mut unchecked = Vec::new();
        for (bytes, known) in held.block.updates.iter().zip(known) {
            match known {
                Some(update) => limits.add(update.request())?,
                None => unchecked.push(limits.add_bytes(bytes, origin)?),
            }
        }
        held.cost_us.get_or_init(|| limits.cost_us());
        match exposed.is_some_and(|exposed| is_mostly_forged(unchecked, &exposed, rng)) {
            true => Err(Flaw::Forgeries),
            false => Ok(()),
        }
    }

    /// Those of these updates that are here.
    pub fn bytes_of(&self, updates: &[Fingerprint]) -> Vec<Option<Bytes>> {
        self.try_check_waiting();
        self.pool.with(|Pool { index, .. }| {
            updates.iter().map(|it| Some(index.get(it)?.update.request().bytes().clone())).collect()
        })
    }

    /// What a block that has won votes costs a replica at most.
    pub fn cost_us(&self, held: &Held) -> u32 {
        let parse = |bytes: &Bytes| Request::parse(bytes.clone(), &self.node.cluster.origin);
        let updates = held.block.updates.iter().flat_map(parse).map(|update| update.cost_us());
        *held.cost_us.get_or_init(|| updates.fold(held.block.batch_cost_us(), u32::saturating_add))
    }

    /// The cost of the blocks of `leader` among the `unsealed`.
    pub fn cost_us_of(&self, leader: Site, unsealed: impl Iterator<Item = Arc<Held>>) -> u32 {
        let own = unsealed.filter(|held| held.block.leader == leader);
        let most_us = self.capacity().cost_us;
        own.fold(0, |sum_us, held| most_us.min(sum_us + self.cost_us(&held)))
    }

    /// Whether a voter may accept a block that has passed [`Self::check`], after these ancestors.
    ///
    /// Rule: all unsealed blocks of one leader together cost no more than one block may. So its work
    /// follows what the signers get done, and no backlog of it builds up ahead of others' updates.
    pub fn has_room_for(&self, held: &Held, unsealed: impl Iterator<Item = Arc<Held>>) -> bool {
        let cost_us = self.cost_us(held);
        cost_us == 0
            || cost_us + self.cost_us_of(held.block.leader, unsealed) <= self.capacity().cost_us
    }

    /// The updates of a block that may win votes need not be passed on before `until_ms`.
    pub fn note_proposal(&self, held: &Held, until_ms: u64) {
        self.pool.with(|Pool { index, pending, .. }| {
            for known in held.fingerprints.iter().filter_map(|update| index.get(update)) {
                pending
                    .entry(known.arrival)
                    .and_modify(|it| it.gossip_at_ms = it.gossip_at_ms.max(until_ms));
            }
        });
    }

    /// Holds a block against what is due here and not among the `proposed`. Of the updates that it
    /// lacks, only those count of which this replica told its leader, at least `grace` before
    /// `now_ms`: others may have been kept from the leader in order to frame it.
    pub fn review(
        &self,
        held: &Held,
        proposed: &HashSet<Fingerprint>,
        (now_ms, grace): (u64, Duration),
    ) -> Proposal {
        // It would not vote for what it misses.
        if self.is_out_of_memory() {
            return Proposal::default();
        }
        let included = HashSet::from_iter(&held.fingerprints);
        let signers = Signers::of(&self.node, &self.chain);
        let updates_us = self.cost_us(held).saturating_sub(held.block.batch_cost_us());
        // A leader whose block is not light may have run out of room.
        let is_light = u64::from(updates_us) < QUANTUM_US;
        self.pool
            .with(|pool| pool.review((&included, is_light), proposed, signers, (now_ms, grace)))
    }
}

impl Pool {
    /// See [`Mempool::review`]. A registrar's updates are seen, passed on and due in their order. So its
    /// first that the leader must have had says since when, and the rest matter only for censorship.
    pub(super) fn review(
        &mut self,
        (included, is_light): (&HashSet<&Fingerprint>, bool),
        proposed: &HashSet<Fingerprint>,
        signers: Signers,
        (now_ms, grace): (u64, Duration),
    ) -> Proposal {
        let (mut review, in_flight) = (Proposal::default(), self.in_flight(proposed, signers));
        let mut walk = self.queue.walk(signers.now);
        while let Some(due) = walk.next() {
            if !in_flight.has_ample_room(due.owner) {
                walk.skip_registrar();
                continue;
            }
            let pending = &self.pending[&due.arrival];
            if proposed.contains(&pending.fingerprint) {
                continue;
            }
            let is_included = included.contains(&pending.fingerprint);
            // The leader may rightly find that a registrar with a backlog is not due yet.
            let is_owed_room = is_light && due.queue_us + in_flight.of(due.owner) < QUANTUM_US;
            let known_ms = if is_included { pending.seen_ms } else { pending.told_ms };
            if let Some(known_ms) = known_ms {
                let due_for_ms = signers.now.saturating_sub(due.since).as_millis() as u64;
                let since_ms = known_ms.max(now_ms.saturating_sub(due_for_ms));
                review.had_work_since_ms =
                    review.had_work_since_ms.into_iter().chain([since_ms]).min();
                review.censors |=
                    !is_included && is_owed_room && since_ms + grace.as_millis() as u64 <= now_ms;
            }
            let may_learn_more = known_ms.is_none() || (is_owed_room && !review.censors);
            if !(may_learn_more && self.gossiped.has_told_after(due)) {
                walk.skip_registrar();
            }
        }
        review
    }

    /// The updates for a block.
    pub(super) fn choose(
        &mut self,
        proposed: &HashSet<Fingerprint>,
        signers: Signers,
        mut limits: BlockLimits,
    ) -> Vec<Bytes> {
        let mut in_flight = self.in_flight(proposed, signers);
        let (mut chosen, mut walk) = (Vec::new(), self.queue.walk(signers.now));
        while let Some(due) = walk.next() {
            let pending = &self.pending[&due.arrival];
            let is_reserved = match due.queue_us < QUANTUM_US {
                true => limits.cost_us() < RESERVED_US,
                false => {
                    limits.cost_us() < RESERVED_FOR_BACKLOGS_US
                        && in_flight.of(pending.owner) < QUANTUM_US
                }
            };
            // Room only shrinks while a block is filled.
            if !(is_reserved || in_flight.has_room(pending.owner)) {
                walk.skip_registrar();
                continue;
            }
            if proposed.contains(&pending.fingerprint) {
                continue;
            }
            let request = pending.update.request();
            match limits.add(request) {
                Ok(()) => {
                    in_flight.add(pending.owner, request.cost_us());
                    chosen.push(request.bytes().clone());
                }
                Err(Flaw::TooLongLived) => {}
                // A registrar's updates stay in their order.
                Err(_) => walk.skip_registrar(),
            }
        }
        chosen
    }

    /// Call it before the version at `height` is settled.
    pub(super) fn note_published(&mut self, height: u64, signers: Signers) {
        let (mut saved_us, mut refused_us) = (0, 0);
        for update in self.decided.range(..=height).flat_map(|(_, block)| &block.updates) {
            *if update.is_saved { &mut saved_us } else { &mut refused_us } +=
                u64::from(update.cost_us);
        }
        self.window.note_finished(saved_us, signers);
        self.window.note_refused(refused_us, signers);
    }

    /// Call it often while updates wait.
    pub(super) fn watch_for_overload(&mut self, signers: Signers) {
        let crowded_us = self.window.overload(self.queue.demand_us(), signers);
        self.queue.set_overload(crowded_us);
    }

    fn are_behind(&self, signers: Signers) -> bool {
        let oldest = being_signed(&self.decided, signers).next();
        oldest.is_some_and(|block| block.final_at + signers.usual_time < signers.now)
    }

    /// Rule: only genuine work counts, which is what has an outcome or waits here for one. So no
    /// forgery or replay in a hostile leader's block takes room from the blocks after it.
    fn in_flight(&mut self, proposed: &HashSet<Fingerprint>, signers: Signers) -> InFlight {
        let are_behind = self.are_behind(signers);
        let waiting = proposed.iter().filter_map(|f| self.index.get(f));
        let unexecuted = waiting.filter(|pending| !pending.is_decided);
        let unexecuted = unexecuted.map(|it| (it.owner, it.cost_us));
        let executed = being_signed(&self.decided, signers).flat_map(|block| &block.updates);
        let executed = executed.map(|update| (update.owner.0, work_left_us(update)));
        self.window.measure(unexecuted.chain(executed), signers, are_behind)
    }
}

/// What an executed update counts for until it is sealed. A refused one has no records to sign.
fn work_left_us(update: &Decided) -> u32 {
    if update.is_saved { update.cost_us } else { update.cost_us / REFUSAL_PART }
}

/// Those of the executed `blocks` that are not yet sealed, and in which an update got its outcome.
fn being_signed(
    blocks: &BTreeMap<u64, ExecutedBlock>,
    signers: Signers,
) -> impl Iterator<Item = &ExecutedBlock> {
    let unsealed = blocks.range(signers.sealed_height + 1..).map(|(_, block)| block);
    unsealed.filter(|block| !block.updates.is_empty())
}

/// Execution skips a forgery, but only after it has checked the signature. So that a leader cannot
/// have thousands checked, a voter checks a sample of those that execution would have to check.
/// A few forgeries always pass, since an honest leader may not know yet that a key has changed.
fn is_mostly_forged(mut unchecked: Vec<Request>, exposed: &State, mut rng: impl Rng) -> bool {
    let (mut good, mut forged) = (0, 0);
    while good < SPOT_CHECKS && forged <= SPOT_CHECKS && forged + unchecked.len() > SPOT_CHECKS {
        // As many as must yet be good are checked together, which costs far less.
        let mut sample = Vec::new();
        while good + sample.len() < SPOT_CHECKS && !unchecked.is_empty() {
            let request = unchecked.swap_remove(rng.random_range(0..unchecked.len()));
            if let Some(account) = may_be_signed_by(exposed, &request)
                && judge(exposed, &request).is_none()
            {
                sample.push((request, account.registrar.public_key));
            }
        }
        let genuine = Request::verify_each(&sample).iter().flatten().count();
        (good, forged) = (good + genuine, forged + sample.len() - genuine);
    }
    forged > SPOT_CHECKS
}

/// The first of `items` that fit both limits.
fn up_to<T: BorshSerialize>(
    items: impl Iterator<Item = T>,
    count: usize,
    mut bytes: usize,
) -> Vec<T> {
    let fits = |item: &T| {
        let left = borsh::object_length(item).ok().and_then(|length| bytes.checked_sub(length));
        left.inspect(|left| bytes = *left).is_some()
    };
    items.take(count).take_while(fits).collect()
}
