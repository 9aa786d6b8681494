//! Which updates a leader puts into its block, and what a voter asks of another's.

use super::{
    Fingerprint, Held, Mempool, Proposed,
    fairness::QUANTUM_US,
    fingerprint,
    held::Summary,
    notice_fingerprint,
    overdue::beside_overdue_us,
    pool::{ExecutedBlock, Pool},
    response::{judge, may_be_signed_by},
    window::{InFlight, Signers},
};
use borsh::BorshSerialize;
use bytes::Bytes;
use rand::{Rng, RngExt};
use septet_ledger::{
    Block, BlockLimits, Capacity, Decided, Flaw, Level, Site, State,
    operators::Mandate,
    update::{Request, Verified},
};
use septet_protocol::encode;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// Of a block's bytes, those for notices.
pub(super) const NOTICE_BYTES: usize = Block::MAX_NOTICE_BYTES;
/// A voter checks unknown signatures at random, until so many were good or more were forged.
const SPOT_CHECKS: usize = 8;
const PARSED_AT_ONCE: usize = 32;
/// While a block has less than this, it takes the updates of registrars with little waiting even if the
/// window is full. Other registrars could otherwise keep it full, and them out.
const RESERVED_US: u32 = 100_000;
/// The same for registrars with more waiting and little in flight. The costliest update, if it is
/// taken just below this, leaves some of the above.
const RESERVED_FOR_BACKLOGS_US: u32 = 20_000;

/// Of a leader's capacity for unsealed work, this much is only for registrars with little waiting.
pub(super) const HEADROOM_US: u32 = 200_000;

/// A refused attempt to create a name takes about this part of its cost.
const REFUSAL_PART: u32 = 4;

impl Mempool {
    /// Fills `block` with what is waiting and not among the `proposed`, which its unpublished
    /// ancestors hold. `own_us` is the cost of this leader's unsealed blocks among them. Returns a
    /// token for [`Self::arrival_after`].
    pub fn fill(
        &self,
        block: &mut Block,
        proposed: &Proposed,
        parent_time_ms: u64,
        own_us: u32,
    ) -> u64 {
        self.try_check_waiting();
        self.drop_void_notices();
        let signers = Signers::of(&self.node, &self.chain);
        let arrivals = self.pool.with(|pool| {
            let notices =
                pool.notices.values().filter(|n| !proposed.contains(&notice_fingerprint(n)));
            block.notices = up_to(notices.cloned(), Block::MAX_NOTICES, NOTICE_BYTES);
            let is_new = |it: &&Mandate| !proposed.contains(&fingerprint(&encode(it)));
            block.mandates = pool.mandates.iter().filter(is_new).cloned().collect();
            let hellos = pool.hellos.values().filter(|it| !proposed.contains(&fingerprint(*it)));
            block.hellos = BTreeSet::from_iter(hellos.copied()).into_iter().collect();
            pool.arrivals
        });
        // While the log is ahead of the date, no block wins votes without such an order.
        let is_for_date = |it: &Mandate| self.dates.may_take_date_back(it, self.node.date_ms());
        let mut mandates = self.mandates();
        mandates.retain(is_for_date);
        block.mandates.retain(|it| !is_for_date(it));
        block.mandates.splice(..0, mandates);
        block.mandates.truncate(Block::MAX_MANDATES);
        let time_ms = self.dates.date_to_propose(parent_time_ms, &block.mandates);
        let (capacity, limits) = (self.capacity(), self.limits_at(time_ms));
        let (room_us, round) =
            (capacity.unsealed_us.saturating_sub(own_us), (block.epoch, block.view));
        self.pool.with(|pool| {
            pool.oversight.note_filled(round);
            let yields = block.sign_more
                && pool.lane.batches.must_yield(round, capacity)
                && pool.overdue(proposed, time_ms).next().is_some();
            let beside_us = if yields { 0 } else { block.batch_cost_us() };
            let limits = limits.beside(beside_us).within(pool.own_capacity(capacity, beside_us));
            block.updates = pool.choose(proposed, signers, limits, room_us);
            block.sign_more &= !yields || block.updates.is_empty();
            pool.lane.batches.note(round, block.sign_more);
        });
        self.add_raise(block, proposed);
        arrivals
    }

    /// How much a block may hold.
    pub fn capacity(&self) -> Capacity {
        self.chain.head.with(|head| head.affairs.capacity(&self.node.cluster))
    }

    fn limits_at(&self, time_ms: u64) -> BlockLimits {
        BlockLimits::at(time_ms).within(self.capacity()).if_out_of_memory(self.is_out_of_memory())
    }

    /// Whether a voter may accept the updates of a block. The error is for the log file.
    pub fn check(&self, held: &Held, rng: impl Rng) -> Result<(), Flaw> {
        // A later release would execute a raise to its own level, and this one would not.
        if held.block.raise().is_some_and(|level| level != Level::NEWEST) {
            return Err(Flaw::Level);
        }
        self.try_check_waiting();
        let (exposed, known) = self.find_all(&held.fingerprints);
        let mut limits = self.limits_at(held.block.time_ms).beside(held.block.batch_cost_us());
        let mut parsed = self.parse_unknown(held, &known);
        let mut unchecked = Vec::new();
        for known in &known {
            match known {
                Some(update) => limits.add(update.request())?,
                None => {
                    unchecked.push(parsed.next().flatten().ok_or(Flaw::Malformed)?);
                    limits.add(&unchecked[unchecked.len() - 1])?;
                }
            }
        }
        let all = known.iter().flatten().map(Verified::request).chain(&unchecked);
        held.summary.get_or_init(|| Summary::of(&held.block, all));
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
        self.summary(held).cost_us
    }

    pub(super) fn summary<'a>(&self, held: &'a Held) -> &'a Summary {
        held.summary.get_or_init(|| Summary::of(&held.block, self.requests(held).iter()))
    }

    /// The well-formed updates of a block, in any order.
    pub(super) fn requests(&self, held: &Held) -> Vec<Request> {
        let known = self.checked(held);
        let parsed = self.parse_unknown(held, &known).flatten();
        known.iter().flatten().map(|it| it.request().clone()).chain(parsed).collect()
    }

    /// The updates of a block that are not `known`, in their order. A malformed one gives nothing. They are
    /// parsed a few at a time, since a hostile block may be far over its limits.
    fn parse_unknown(
        &self,
        held: &Held,
        known: &[Option<Verified>],
    ) -> impl Iterator<Item = Option<Request>> {
        let unknown = held.block.updates.iter().zip(known).filter(|(_, known)| known.is_none());
        let mut unknown = unknown.map(|(bytes, _)| bytes.clone()).peekable();
        let some = move || {
            unknown.peek()?;
            Some(Request::parse_each(
                unknown.by_ref().take(PARSED_AT_ONCE),
                &self.node.cluster.origin,
            ))
        };
        std::iter::from_fn(some).flatten().map(Result::ok)
    }

    fn updates_us(&self, held: &Held) -> u32 {
        self.cost_us(held).saturating_sub(held.block.batch_cost_us())
    }

    /// The cost of the updates of `leader` among the `unsealed`.
    pub fn cost_us_of(&self, leader: Site, unsealed: impl Iterator<Item = Arc<Held>>) -> u32 {
        let own = unsealed.filter(|held| held.block.leader == leader);
        let most_us = self.capacity().unsealed_us;
        own.fold(0, |sum_us, held| most_us.min(sum_us + self.updates_us(&held)))
    }

    /// Whether a voter may accept a block that has passed [`Self::check`], after these ancestors.
    ///
    /// Rule: all unsealed updates of one leader together cost little more than one block may. So its work
    /// follows what the signers get done, and no backlog of it builds up ahead of others' updates.
    pub fn has_room_for(&self, held: &Held, unsealed: impl Iterator<Item = Arc<Held>>) -> bool {
        let cost_us = self.updates_us(held);
        cost_us == 0
            || cost_us + self.cost_us_of(held.block.leader, unsealed) <= self.capacity().unsealed_us
    }
}

impl Pool {
    /// The updates for a block, whose leader has `room_us` left for unsealed work. The
    /// [overdue](super::overdue) ones go first. While any is left, the others get only a small part.
    pub(super) fn choose(
        &mut self,
        proposed: &Proposed,
        signers: Signers,
        mut limits: BlockLimits,
        mut room_us: u32,
    ) -> Vec<Bytes> {
        let mut in_flight = self.in_flight(proposed, signers);
        let (mut chosen, mut overdue, mut used_us) = (Vec::new(), Proposed::default(), 0);
        for pending in self.overdue(proposed, limits.time_ms()) {
            let request = pending.update.request();
            let with_it_us = used_us + request.cost_us();
            let has_room = (used_us < RESERVED_US || in_flight.has_room(pending.owner))
                && with_it_us + beside_overdue_us(with_it_us) <= room_us;
            match has_room.then(|| limits.add(request)) {
                Some(Ok(())) => {}
                // It must not keep out the deletions that would make room.
                Some(Err(Flaw::OutOfMemory)) => continue,
                _ => {
                    (room_us, used_us) = (beside_overdue_us(used_us), 0);
                    break;
                }
            }
            used_us = with_it_us;
            in_flight.add(pending.owner, request.cost_us());
            chosen.push(request.bytes().clone());
            overdue.insert(pending.fingerprint);
        }
        let mut walk = self.queue.walk(signers.now);
        while let Some(due) = walk.next().filter(|_| used_us < RESERVED_US || !in_flight.is_full())
        {
            let (pending, is_modest) = (&self.pending[&due.arrival], due.queue_us < QUANTUM_US);
            let is_reserved = match is_modest {
                true => used_us < RESERVED_US,
                false => {
                    used_us < RESERVED_FOR_BACKLOGS_US && in_flight.of(pending.owner) < QUANTUM_US
                }
            };
            // Room only shrinks while a block is filled.
            if !(is_reserved || in_flight.has_room(pending.owner)) {
                walk.skip_registrar();
                continue;
            }
            if proposed.contains(&pending.fingerprint) || overdue.contains(&pending.fingerprint) {
                continue;
            }
            let request = pending.update.request();
            if used_us + request.cost_us() + if is_modest { 0 } else { HEADROOM_US } > room_us {
                walk.skip_registrar();
                continue;
            }
            match limits.add(request) {
                Ok(()) => {
                    used_us += request.cost_us();
                    in_flight.add(pending.owner, request.cost_us());
                    chosen.push(request.bytes().clone());
                }
                Err(Flaw::TooLongLived | Flaw::OutOfMemory) => {}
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

    pub(super) fn are_behind(&self, signers: Signers) -> bool {
        let oldest = being_signed(&self.decided, signers).next();
        oldest.is_some_and(|it| it.final_at + signers.usual_time < signers.now)
    }

    /// Rule: only genuine work counts, which is what has an outcome or waits here for one. So no
    /// forgery or replay in a hostile leader's block takes room from the blocks after it.
    pub(super) fn in_flight(&mut self, proposed: &Proposed, signers: Signers) -> InFlight {
        let are_behind = self.are_behind(signers);
        let waiting = proposed.iter().filter_map(|f| self.index.get(f));
        let unexecuted = waiting.filter(|pending| !pending.is_decided);
        let unexecuted = unexecuted.map(|it| (it.owner, it.cost_us));
        let executed = being_signed(&self.decided, signers).flat_map(|block| &block.updates);
        let mut nominal_us = 0;
        let unexecuted = unexecuted.map(|(owner, cost_us)| (owner, cost_us, cost_us));
        let executed = executed.map(|it| (it.owner.0, work_left_us(it), it.cost_us));
        let work = unexecuted.chain(executed).map(|(owner, left_us, cost_us)| {
            nominal_us += u64::from(cost_us);
            (owner, left_us)
        });
        let mut in_flight = self.window.measure(work, signers, are_behind);
        in_flight.nominal_us = nominal_us;
        in_flight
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
