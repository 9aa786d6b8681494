//! Holds a chair to the updates that wait here, as Prime does.
//!
//! A replica *passes on* each update to the chair, which then owes it. The pacemaker quits the term if
//! an owed update is not final in time. A replica also *complains* of a chair that keeps proposing one
//! registrar's updates late, and the pacemaker quits once f + 1 do.
//!
//! **Rule:** a chair owes only what this replica has sent it. Others may have kept an update from it in
//! order to frame it.
//!
//! **Rule:** no time counts against a chair in which an honest one might have had no room for the
//! registrar. Only genuine work takes room, so a chair cannot excuse itself with forgeries or replays.
//! Nor do a few busy registrars excuse it towards one with little waiting, for which it must keep room.
//!
//! **Rule:** an honest chair shares out the room that each seal frees. So the excuse ends once all the work in flight was
//! proposed while the registrar waited, and another has far more of it.
//!
//! **Rule:** no excuse lasts. An update that keeps waiting becomes [overdue](super::overdue), whatever the chair does.
//!
//! **Rule:** a chair cannot cap the rate of updates by not reading its clients. Whatever it has left out for a
//! turnaround, while it had room and its blocks were finalized, is passed on from a budget above any load.
//!
//! All times are on the uptime.

use super::{
    Held,
    content::HEADROOM_US,
    fairness::QUANTUM_US,
    owed::{Account, Inclusion, Oversight},
    pool::{Pending, Pool},
    window::Signers,
};
use bytes::Bytes;
use septet_ledger::Decided;
use septet_protocol::timing::BURST;
use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashSet},
    sync::Arc,
    time::Duration,
};

/// What each replica passes on to the chair at once: about 1,600 ordinary updates a second. Beyond that
/// most are in a block before their turn comes.
const BYTES_PER_MS: usize = 500;
const BURST_BYTES: usize = 64 << 10;
/// And beside that, of those that the chair has left out: about 26,000 a second. Both bursts fit into one message.
const LEFT_OUT_BYTES_PER_MS: usize = 8_000;
const LEFT_OUT_BURST_BYTES: usize = 128 << 10;
/// Finding out who has room takes a step for each update in flight.
const ROOM_PERIOD: Duration = Duration::from_millis(50);
/// Each look at the chair's debts takes a step for each registrar. With more than these it is not taken at every tick.
const MANY_REGISTRARS: usize = 512;
/// A chair drags if most of a registrar's updates have been proposed late for this long, and at least
/// so many more late than on time. Lost packets and short stalls cause less.
const DRAGGING_FOR: Duration = Duration::from_secs(8);
const MIN_EXCESS: u32 = 6;
/// So many updates on time make up for any number of late ones.
const MAX_EXCESS: u32 = 32;
/// A registrar that needs longer than this for what it has waiting sends beyond its rate. The sites then admit
/// different updates of it, and disagree on when each is due. So its deadline is later by the excess, up to a limit.
const USUAL_BACKLOG: Duration = Duration::from_millis(500);
const MAX_GRACE: Duration = Duration::from_secs(1);

impl Oversight {
    /// The chair's proposal of it, if this replica has accepted one.
    fn inclusion(&self, pending: &Pending) -> Option<Inclusion> {
        pending.inclusion.filter(|it| self.chair.is_some_and(|chair| it.round >= chair.term))
    }

    /// Whether it is in an unexecuted block of the chair, or of this replica if there is no other chair.
    pub(super) fn is_in_flight(&self, pending: &Pending) -> bool {
        let [first, last] = self.chair.map_or(self.filled, |it| [it.term, (u64::MAX, u64::MAX)]);
        let is_open = |it: Inclusion| it.height > self.executed_height;
        pending.inclusion.is_some_and(|it| is_open(it) && (first..=last).contains(&it.round))
    }

    /// A block of a failed term passes for final only until the one in its place is executed.
    fn is_final(&self, pending: &Pending) -> bool {
        let heights = self.executed_height + 1..=self.finalized_height;
        pending.is_excused || pending.inclusion.is_some_and(|it| heights.contains(&it.height))
    }

    /// Rule: it rests only until the next block is final, so that a chair is not held to a debt that it has
    /// paid. Nor does it rest beyond a [`ROOM_PERIOD`], or while it passes on what the chair has left out.
    fn may_rest(&self, now: Duration) -> bool {
        let ([_, left_out], _) = self.spent;
        self.accounts.len() > MANY_REGISTRARS
            && self.reviewed_height == self.finalized_height
            && left_out == 0
            && now < self.room_checked_at + ROOM_PERIOD
    }

    /// Call it as an update gets its outcome, and after its registrar has been charged up to `paid_at`.
    pub(super) fn note_outcome(&mut self, arrival: u64, pending: &Pending, paid_at: Duration) {
        let Some(Inclusion { accepted_at: now, .. }) = self.inclusion(pending) else { return };
        let Some(account) = self.accounts.get_mut(&pending.owner) else { return };
        let owed_since = pending.passed_at.max(paid_at).max(account.excused_until);
        if arrival > account.passed_up_to || now <= owed_since + self.turnaround {
            return account.excess = account.excess.saturating_sub(1);
        }
        if account.excess == 0 {
            account.late_since = now;
        }
        account.excess = MAX_EXCESS.min(account.excess + 1);
        if account.excess >= MIN_EXCESS && account.late_since + DRAGGING_FOR <= now {
            self.found_fault_at = Some(now);
        }
    }
}

impl Pool {
    /// This replica has proposed or accepted `held`. Its updates need no gossip before `until_ms`.
    pub(super) fn note_accepted(&mut self, held: &Arc<Held>, until_ms: u64) {
        let (height, accepted_at) = (held.block.height, held.kept_at.get().copied());
        let inclusion =
            accepted_at.map(|accepted_at| Inclusion { round: held.round(), height, accepted_at });
        for known in held.fingerprints.iter().filter_map(|update| self.index.get(update)) {
            if let Some(pending) = self.pending.get_mut(&known.arrival) {
                pending.gossip_at_ms = pending.gossip_at_ms.max(until_ms);
                pending.inclusion = inclusion;
            }
        }
        self.watch.accepted = self.watch.accepted.max(held.round());
        // Those of a failed term make way.
        let accepted = &mut self.oversight.accepted;
        accepted.retain(|_, it| it.block.height < height || it.round() > held.round());
        accepted.insert(height, held.clone());
    }

    /// Call it after [`Self::executed`], with the block's genuine updates if it made a version. A chair
    /// has done its part for those of them that were `put_off`.
    pub(super) fn note_executed(
        &mut self,
        held: &Held,
        (work, put_off): (Option<&[Decided]>, &[Decided]),
        now: Duration,
    ) {
        let Oversight { accepted, executed_height, .. } = &mut self.oversight;
        let follows_last = *executed_height + 1 == held.block.height;
        (*accepted, *executed_height) =
            (accepted.split_off(&(held.block.height + 1)), held.block.height);
        let decided = work.map_or(0, |it| it.len() - put_off.len());
        let undecided = held.fingerprints.iter().filter(|_| decided < held.fingerprints.len());
        for known in undecided.filter_map(|update| self.index.get(update)) {
            self.pending.get_mut(&known.arrival).into_iter().for_each(|it| it.is_excused = true);
        }
        let put_off = put_off.iter().flat_map(|it| self.by_id.of(it.id));
        Vec::from_iter(put_off).into_iter().for_each(|arrival| self.put_off(arrival, now));
        self.judge_order(held, work, follows_last);
    }

    /// Finds out what the chair owes, and gives the updates to pass on to it now. Its
    /// capacity for unsealed work is `room_us`, and with none it owes nothing.
    pub(super) fn oversee(&mut self, signers: Signers, room_us: u64) -> Vec<Bytes> {
        let (now, queue) = (signers.now, &self.queue);
        if self.oversight.may_rest(now) {
            return Vec::new();
        }
        self.oversight.reviewed_height = self.oversight.finalized_height;
        let accounts = &mut self.oversight.accounts;
        accounts.retain(|owner, it| it.excess > 0 || queue.after(*owner, 0).next().is_some());
        queue.owners().for_each(|owner| _ = accounts.entry(owner).or_default());
        if self.oversight.room_checked_at + ROOM_PERIOD <= now {
            self.excuse_lack_of_room(signers, room_us);
        }
        let mut passed = self.review(now);
        self.pass_on_new(&mut passed, now);
        passed
    }

    fn excuse_lack_of_room(&mut self, signers: Signers, room_us: u64) {
        let accepted = self.oversight.accepted.values().flat_map(|held| &held.fingerprints);
        let in_flight = self.in_flight(&HashSet::from_iter(accepted.copied()), signers);
        let is_full = in_flight.nominal_us + u64::from(HEADROOM_US) >= room_us;
        let are_behind = self.are_behind(signers);
        let lacks_headroom = room_us == 0
            || are_behind
            || 10 * in_flight.capped_us(2 * QUANTUM_US) >= 7 * u64::from(HEADROOM_US);
        self.oversight.room_checked_at = signers.now;
        let Oversight { accepted, executed_height, .. } = &self.oversight;
        let height = accepted.keys().next_back().copied().unwrap_or(*executed_height);
        let mut accounts = std::mem::take(&mut self.oversight.accounts);
        for (owner, account) in &mut accounts {
            let is_modest = self.queue.cost_us_of(*owner) + in_flight.of(*owner) < QUANTUM_US;
            let lacks_room =
                (is_full || !in_flight.has_ample_room(*owner)) && (lacks_headroom || !is_modest);
            // While the signers are behind, all that a registrar is sure to get is its first update.
            let is_outweighed = in_flight.is_outweighed(*owner, 4 * QUANTUM_US)
                && !(are_behind && in_flight.of(*owner) > 0);
            let is_unserved = room_us > 0
                && (is_outweighed || in_flight.of(*owner) == 0)
                && self.is_proposal_overdue(*owner, account, signers.now);
            account.unserved_above = is_unserved.then(|| account.unserved_above.unwrap_or(height));
            if is_outweighed && account.unserved_above.is_some_and(|it| it <= signers.sealed_height)
            {
                account.excused_until = Duration::ZERO;
            } else if lacks_room {
                account.excused_until = signers.now + ROOM_PERIOD;
            }
        }
        self.oversight.accounts = accounts;
    }

    /// Whether a chair with room would by now have proposed an update of `owner` that this one has not.
    fn is_proposal_overdue(&self, owner: u32, account: &Account, now: Duration) -> bool {
        let passed = self.queue.after(owner, 0).take_while(|it| *it <= account.passed_up_to);
        let mut passed = passed.map(|arrival| &self.pending[&arrival]);
        passed.find(|it| !it.is_excused && self.oversight.inclusion(it).is_none()).is_some_and(
            |it| it.passed_at.max(self.queue.paid_at(owner)) + self.oversight.turnaround <= now,
        )
    }

    /// Looks at each registrar's oldest update that is not final. Gives those whose proposal is overdue,
    /// since a link that is made anew loses messages.
    fn review(&mut self, now: Duration) -> Vec<Bytes> {
        let mut accounts = std::mem::take(&mut self.oversight.accounts);
        let (mut again, mut again_bytes, mut owed_since) = (Vec::new(), 0, None);
        for (owner, account) in &mut accounts {
            let passed = self.queue.after(*owner, 0).take_while(|it| *it <= account.passed_up_to);
            let mut passed = passed.map(|arrival| &self.pending[&arrival]);
            let Some(oldest) = passed.find(|it| !self.oversight.is_final(it)) else { continue };
            // A registrar that gets its rate is owed no more, even if the chair has other updates of it.
            let due_at = oldest.passed_at.max(self.queue.paid_at(*owner));
            let grace =
                self.queue.backlog(*owner, now).saturating_sub(USUAL_BACKLOG).min(MAX_GRACE);
            let since = (due_at + grace).max(account.excused_until);
            owed_since = owed_since.into_iter().chain([since]).min();
            if self.oversight.inclusion(oldest).is_some() {
                continue;
            }
            if due_at.max(account.again_at) + self.oversight.turnaround <= now
                && again_bytes < BURST_BYTES
            {
                account.again_at = now;
                again_bytes += oldest.update.request().bytes().len();
                again.push(oldest.update.request().bytes().clone());
            }
        }
        (self.oversight.accounts, self.oversight.owed_since) = (accounts, owed_since);
        again
    }

    /// Whether an honest chair that had this update when it came here would have proposed it by now.
    fn is_left_out(&self, owner: u32, arrival: u64, now: Duration) -> bool {
        let then = now.saturating_sub(self.oversight.turnaround);
        self.oversight.progressing_since(now).is_some_and(|since| since <= then)
            && self.oversight.accounts.get(&owner).is_some_and(|it| it.excused_until <= then)
            && self.queue.was_due(owner, arrival, then)
    }

    /// Rule: a registrar's updates go in their order, since the chair proposes them in the order in which it
    /// learns of them. Registrars take turns, and in each turn the oldest update goes first.
    fn pass_on_new(&mut self, passed: &mut Vec<Bytes>, now: Duration) {
        let ([spent, left_out], spent_at) = self.oversight.spent;
        let elapsed_ms = now.saturating_sub(spent_at).as_millis() as usize;
        let refill = |spent: usize, rate| spent.saturating_sub(elapsed_ms.saturating_mul(rate));
        let mut spent = refill(spent, BYTES_PER_MS) + passed.iter().map(Bytes::len).sum::<usize>();
        let mut left_out = refill(left_out, LEFT_OUT_BYTES_PER_MS);
        let queue = &self.queue;
        let next = |turn: u32, owner: u32, after: u64| {
            let arrival = queue.after(owner, after).next()?;
            queue.rank_if_due(owner, arrival, now).map(|_| Reverse((turn, arrival, owner)))
        };
        let accounts = self.oversight.accounts.iter();
        let mut heads = BinaryHeap::from_iter(
            accounts.filter_map(|(owner, account)| next(0, *owner, account.passed_up_to)),
        );
        while let Some(Reverse((turn, arrival, owner))) = heads.pop() {
            let pending = &self.pending[&arrival];
            let chair_lacks_it = self.oversight.inclusion(pending).is_none();
            if chair_lacks_it {
                let bytes = pending.update.request().bytes();
                if spent < BURST_BYTES {
                    spent += bytes.len();
                } else if left_out < LEFT_OUT_BURST_BYTES && self.is_left_out(owner, arrival, now) {
                    left_out += bytes.len();
                } else {
                    continue;
                }
                passed.push(bytes.clone());
            }
            let pending = self.pending.get_mut(&arrival).expect("all in the queue are here");
            // A burst is passed on too soon if it follows an update that is still in flight. The chair keeps to the rate.
            let account = self.oversight.accounts.entry(owner).or_default();
            let start = account.covered_at.max(now.saturating_sub(BURST));
            account.covered_at =
                queue.covered_at(owner, pending.update.request().cost_us(), start, now);
            (pending.passed_at, account.passed_up_to) = (start.max(now), arrival);
            heads.extend(next(turn + u32::from(chair_lacks_it), owner, arrival));
        }
        self.oversight.spent = ([spent, left_out], now);
    }
}
