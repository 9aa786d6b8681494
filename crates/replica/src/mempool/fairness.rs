//! Shares the cluster among registrars, by the [cost](septet_ledger::update::Request::cost_us) of
//! their updates. This is fair queueing with a token bucket for each registrar.
//!
//! Versions are signed in order, so whatever one registrar puts into a block delays everyone in
//! the blocks behind it. A registrar with much to do therefore waits here, where it delays nobody.
//!
//! 1. Each registrar's updates become *due* in their order of arrival, at [`RATE_US_PER_MS`]. It
//!    earns that while they wait, so a hostile leader takes nothing from it.
//! 2. A leader takes what is due in rounds: one [`QUANTUM_US`] of each registrar, oldest first.
//!    What a registrar has in unexecuted blocks counts as taken. Each registrar's first update goes
//!    before all rounds if it is small, since one round of hundreds of registrars fills many blocks.
//! 3. A registrar with three and a half seconds of its rate waiting gets no more in.
//! 4. When the queue is *crowded*, neither does one with an equal share of it. Each may have one update.
//!
//! All of this counts an update by its [`weight_us`].
//!
//! All times are on the uptime.

use foldhash::fast::FixedState;
use septet_ledger::Block;
use septet_protocol::timing::{BURST, MAX_DEBT};
use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashMap, VecDeque, vec_deque},
    time::Duration,
};

/// The cost that becomes due for one registrar in a millisecond: about twelve ordinary updates.
const RATE_US_PER_MS: u32 = 2_000;
/// A registrar has so many times that rate when no other has sent an update for [`ALONE_AFTER`].
const ALONE_FACTOR: u32 = 3;
const ALONE_AFTER: Duration = Duration::from_secs(10);
/// What an update costs beyond this counts [`LARGE_FACTOR`] times.
pub const LARGE_US: u32 = 2_000;
const LARGE_FACTOR: u32 = 4;
/// That of an update of one delegation.
const ORDINARY_COST_US: u64 = 170;
/// About 60 ordinary updates.
pub const QUANTUM_US: u64 = 10_000;
/// What one registrar may have waiting: about 40,000 ordinary updates. The last of them is due before
/// its sender is told that the outcome is unknown.
const MAX_QUEUE_US: u64 = 3_500 * RATE_US_PER_MS as u64;
/// With so much waiting in all, only registrars below an equal share of it get another update in.
const CROWDED_US: u64 = 4_000 * RATE_US_PER_MS as u64;

/// What an update takes of its registrar's rate. Most of a small update's cost is for signatures,
/// which several cores share. Most of a large one's is for execution, which has one thread, and all
/// later updates wait for it. So that thread must have time to spare between two large ones.
pub fn weight_us(cost_us: u32) -> u32 {
    cost_us + (LARGE_FACTOR - 1) * cost_us.saturating_sub(LARGE_US)
}

/// How long a registrar that is not alone takes to earn an update of this cost.
pub fn time_at_rate(cost_us: u32) -> Duration {
    Duration::from_millis(weight_us(cost_us).into()) / RATE_US_PER_MS
}

/// Who hands an update in.
#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    Client,
    /// A peer has admitted it, so the limits are higher by half. Otherwise each replica would come
    /// to hold updates of its own, which the leader would never get.
    Peer,
    /// A peer has found it [overdue](super::overdue), which has limits of its own.
    Overdue,
}

/// The updates that have no outcome yet, by registrar. Each is known by its number of arrival.
#[derive(Default)]
pub struct FairQueue {
    /// The operators admit a bounded number of registrars, and choose their numbers.
    queues: HashMap<u32, Queue, FixedState>,
    cost_us: u64,
    overload_us: Option<u64>,
    /// The registrar that sent last, and when it began to be the only one, unless it always was.
    last_sender: Option<(u32, Option<Duration>)>,
    /// How often an update has been looked at, to see whether it is due.
    #[cfg(test)]
    pub looks: std::cell::Cell<usize>,
}

#[derive(Default)]
struct Queue {
    /// In order of arrival.
    waiting: VecDeque<Waiting>,
    cost_us: u64,
    /// The cost of all that have entered.
    entered_us: u64,
    /// By this time its rate has covered all of its executed updates.
    paid_at: Duration,
}

#[derive(Clone, Copy)]
struct Waiting {
    arrival: u64,
    cost_us: u32,
    came_at: Duration,
    /// Its queue's `entered_us` when it came.
    behind_us: u64,
}

/// The updates that are due, in the order in which a leader takes them. It merges the registrars'
/// queues as it goes, so it costs one step for each registrar and one for each update that it gives.
pub struct Walk<'a> {
    fair: &'a FairQueue,
    now: Duration,
    cursors: Vec<Cursor<'a>>,
    /// The rank of each cursor's next update, and the cursor's index.
    heads: BinaryHeap<Reverse<(Rank, usize)>>,
    /// The cursor that gave the last update. It is not among the `heads`.
    current: Option<usize>,
}

/// A place in one registrar's queue.
struct Cursor<'a> {
    due: Due,
    cost_us: u32,
    /// When the registrar's rate begins to cover that update.
    start: Duration,
    rest: vec_deque::Iter<'a, Waiting>,
}

/// An update's round, and its number of arrival. A leader takes the lowest first.
pub type Rank = (u64, u64);

/// An update that a leader may take.
#[derive(Clone, Copy, Debug)]
pub struct Due {
    pub owner: u32,
    pub arrival: u64,
    pub since: Duration,
    /// The cost of its registrar's earlier updates that are not yet executed.
    pub ahead_us: u64,
    /// The cost of all of its registrar's updates that are not yet executed.
    pub queue_us: u64,
}

impl Queue {
    /// How many came before the update with this number of arrival.
    fn place_of(&self, arrival: u64) -> usize {
        match self.waiting.front().is_none_or(|first| arrival <= first.arrival) {
            true => 0,
            false => self.waiting.partition_point(|it| it.arrival < arrival),
        }
    }

    fn find(&self, arrival: u64) -> Option<usize> {
        Some(self.place_of(arrival))
            .filter(|at| self.waiting.get(*at).is_some_and(|it| it.arrival == arrival))
    }
}

impl Cursor<'_> {
    fn rank(&self) -> Rank {
        let Due { ahead_us, arrival, .. } = self.due;
        let goes_first = ahead_us == 0 && self.cost_us <= LARGE_US;
        (if goes_first { 0 } else { 1 + ahead_us / QUANTUM_US }, arrival)
    }
}

impl FairQueue {
    /// Whether `owner` is within its share of the memory for waiting updates.
    pub fn admits(&self, owner: u32, source: Source) -> bool {
        if source == Source::Overdue {
            return true;
        }
        let limit = |limit_us| if source == Source::Peer { limit_us * 3 / 2 } else { limit_us };
        let own_us = self.queues.get(&owner).map_or(0, |queue| queue.cost_us);
        let crowded_us = limit(self.overload_us.unwrap_or(CROWDED_US));
        let equal_share_us = crowded_us / self.queues.len().max(1) as u64;
        // Rounding up would let thousands of registrars have twice their shares.
        let is_within_share = own_us == 0 || own_us + ORDINARY_COST_US <= equal_share_us;
        own_us < limit(MAX_QUEUE_US) && (self.cost_us < crowded_us || is_within_share)
    }

    /// Whether all that `owner` has waiting fits into one round.
    pub fn is_modest(&self, owner: u32) -> bool {
        self.cost_us_of(owner) < QUANTUM_US
    }

    pub fn cost_us_of(&self, owner: u32) -> u64 {
        self.queues.get(&owner).map_or(0, |queue| queue.cost_us)
    }

    /// The registrars that have updates here, or had lately.
    pub fn owners(&self) -> impl Iterator<Item = u32> {
        self.queues.keys().copied()
    }

    /// The updates of `owner` that came after the one with this number of arrival.
    pub fn after(&self, owner: u32, arrival: u64) -> impl Iterator<Item = u64> {
        let later =
            self.queues.get(&owner).map(|queue| queue.waiting.range(queue.place_of(arrival + 1)..));
        later.into_iter().flatten().map(|it| it.arrival)
    }

    /// By when the rate of `owner` has covered all of its executed updates.
    pub fn paid_at(&self, owner: u32) -> Duration {
        self.queues.get(&owner).map_or(Duration::ZERO, |queue| queue.paid_at)
    }

    /// When the rate of `owner` has covered one more update, after it has covered the earlier ones at `start`.
    /// That is never later than it takes for all that waits.
    pub fn covered_at(&self, owner: u32, cost_us: u32, start: Duration, now: Duration) -> Duration {
        (start + self.time_for(owner, weight_us(cost_us), now)).min(now + self.backlog(owner, now))
    }

    /// How long the rate of `owner` takes for all that it has waiting.
    pub fn backlog(&self, owner: u32, now: Duration) -> Duration {
        self.time_for(owner, self.cost_us_of(owner).try_into().unwrap_or(u32::MAX), now)
    }

    /// During an overload the queue is crowded at a lower cost, which the window gives.
    pub fn set_overload(&mut self, crowded_us: Option<u64>) {
        self.overload_us = crowded_us;
    }

    pub fn is_overloaded(&self) -> bool {
        self.overload_us.is_some()
    }

    /// The cost that waits, with no more of each registrar's than one block may have. So a few
    /// backlogs do not look like an overload.
    pub fn demand_us(&self) -> u64 {
        self.capped_us(Block::MAX_SIGNER_COST_US.into())
    }

    /// The cost that waits, if no registrar counts for more than `each_us`.
    pub fn capped_us(&self, each_us: u64) -> u64 {
        self.queues.values().map(|it| it.cost_us.min(each_us)).sum()
    }

    /// Numbers of arrival only rise.
    pub fn push(&mut self, owner: u32, arrival: u64, cost_us: u32, now: Duration) {
        let (queue, cost_us) = (self.queues.entry(owner).or_default(), weight_us(cost_us));
        let waiting = Waiting { arrival, cost_us, came_at: now, behind_us: queue.entered_us };
        queue.waiting.push_back(waiting);
        queue.entered_us += u64::from(cost_us);
        queue.cost_us += u64::from(cost_us);
        self.cost_us += u64::from(cost_us);
        if self.last_sender.is_none_or(|(last, _)| last != owner) {
            self.last_sender = Some((owner, self.last_sender.map(|_| now)));
        }
    }

    /// Takes an update out, if it is still here.
    pub fn remove(&mut self, owner: u32, arrival: u64) {
        if let Some(queue) = self.queues.get_mut(&owner)
            && let Some(Waiting { cost_us, .. }) =
                queue.find(arrival).and_then(|at| queue.waiting.remove(at))
        {
            queue.cost_us -= u64::from(cost_us);
            self.cost_us -= u64::from(cost_us);
        }
    }

    /// Books an executed update, before it is removed. It need not have been here: a registrar
    /// gains nothing by sending different updates to each site.
    pub fn charge(&mut self, owner: u32, cost_us: u32, now: Duration) {
        let time = self.time_for(owner, weight_us(cost_us), now);
        let queue = self.queues.entry(owner).or_default();
        let waiting_since = queue.waiting.front().map_or(now, |it| it.came_at);
        let start = queue.paid_at.max(waiting_since.saturating_sub(BURST));
        queue.paid_at = (start + time).min(now + MAX_DEBT);
    }

    /// Forgets the registrars that have nothing waiting and a full bucket, and frees what past backlogs took.
    pub fn forget_idle(&mut self, now: Duration) {
        self.queues.retain(|_, queue| {
            if queue.waiting.capacity() > 4 * queue.waiting.len() + 256 {
                queue.waiting.shrink_to(2 * queue.waiting.len());
            }
            !queue.waiting.is_empty() || queue.paid_at + BURST > now
        });
    }

    /// The updates that are due by `now`, in the order in which a leader takes them. Those that are
    /// proposed and not yet executed are among them, since they count against their registrar.
    pub fn walk(&self, now: Duration) -> Walk<'_> {
        let cursors = Vec::from_iter(self.queues.iter().filter_map(|(&owner, queue)| {
            let mut rest = queue.waiting.iter();
            let first @ &Waiting { arrival, .. } = rest.next()?;
            let start = self.start_of(first, queue.paid_at, now)?;
            let (since, queue_us) = (start.max(first.came_at), queue.cost_us);
            let due = Due { owner, arrival, since, ahead_us: 0, queue_us };
            Some(Cursor { due, cost_us: first.cost_us, start, rest })
        }));
        let heads = cursors.iter().enumerate().map(|(at, it)| Reverse((it.rank(), at)));
        Walk { fair: self, now, heads: heads.collect(), cursors, current: None }
    }

    #[cfg(test)]
    pub fn due(&self, now: Duration) -> Vec<Due> {
        self.walk(now).collect()
    }

    /// The rank of one update, if it is due by `now`. This needs no walk, and is an estimate: it takes
    /// all that came since the registrar's oldest update to have come with that one, and to wait still.
    pub fn rank_if_due(&self, owner: u32, arrival: u64, now: Duration) -> Option<Rank> {
        let queue = self.queues.get(&owner)?;
        let first = queue.waiting.front()?;
        let ahead_us =
            (queue.waiting[queue.find(arrival)?].behind_us - first.behind_us).min(queue.cost_us);
        let wait = self.time_for(owner, ahead_us.try_into().ok()?, now);
        (self.start_of(first, queue.paid_at, now)? + wait <= now)
            .then_some((ahead_us / QUANTUM_US, arrival))
    }

    /// Whether the update had come by `then`, and was due, by the same estimate.
    pub fn was_due(&self, owner: u32, arrival: u64, then: Duration) -> bool {
        self.came_at(owner, arrival).is_some_and(|at| at <= then)
            && self.rank_if_due(owner, arrival, then).is_some()
    }

    /// When the update came, if it is still here.
    pub fn came_at(&self, owner: u32, arrival: u64) -> Option<Duration> {
        let queue = self.queues.get(&owner)?;
        Some(queue.waiting[queue.find(arrival)?].came_at)
    }

    /// When a rate that is taken until `paid_at` begins to cover `update`, unless that is after `now`.
    fn start_of(&self, update: &Waiting, paid_at: Duration, now: Duration) -> Option<Duration> {
        #[cfg(test)]
        self.looks.set(self.looks.get() + 1);
        Some(paid_at.max(update.came_at.saturating_sub(BURST))).filter(|start| *start <= now)
    }

    /// How long `owner` takes to earn `cost_us`.
    fn time_for(&self, owner: u32, cost_us: u32, now: Duration) -> Duration {
        let is_alone = self.last_sender.is_some_and(|(last, since)| {
            last == owner && since.is_none_or(|since| since + ALONE_AFTER <= now)
        });
        let rate = RATE_US_PER_MS * if is_alone { ALONE_FACTOR } else { 1 };
        Duration::from_nanos(u64::from(cost_us) * 1_000_000 / u64::from(rate))
    }
}

impl Walk<'_> {
    /// Leaves out all further updates of the registrar whose update came last.
    pub fn skip_registrar(&mut self) {
        self.current = None;
    }

    /// Moves a cursor to its registrar's next update, if that is due.
    fn advance(&mut self, at: usize) -> Option<Rank> {
        let Cursor { due, cost_us, start, rest } = &mut self.cursors[at];
        let next @ &Waiting { arrival, .. } = rest.next()?;
        let paid_at = *start + self.fair.time_for(due.owner, *cost_us, self.now);
        *start = self.fair.start_of(next, paid_at, self.now)?;
        let (since, ahead_us) = (next.came_at.max(*start), due.ahead_us + u64::from(*cost_us));
        (*due, *cost_us) = (Due { arrival, since, ahead_us, ..*due }, next.cost_us);
        Some(self.cursors[at].rank())
    }
}

impl Iterator for Walk<'_> {
    type Item = Due;

    fn next(&mut self) -> Option<Due> {
        if let Some(at) = self.current.take()
            && let Some(rank) = self.advance(at)
        {
            self.heads.push(Reverse((rank, at)));
        }
        let Reverse((_, at)) = self.heads.pop()?;
        self.current = Some(at);
        Some(self.cursors[at].due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ORDINARY_US: u32 = 500;

    fn at(ms: u64) -> Duration {
        Duration::from_secs(100) + Duration::from_millis(ms)
    }

    /// Registrar 0 has just had an update, so nobody is alone.
    fn shared() -> FairQueue {
        let mut queue = FairQueue::default();
        queue.push(0, 0, ORDINARY_US, at(0));
        queue.remove(0, 0);
        queue
    }

    /// Registrar 1 sends all that it may at time 0, and a block takes what is due every 25 ms.
    /// Gives the cost of each of the first second's blocks.
    fn blocks_of_a_backlog(mut queue: FairQueue, cost_us: u32) -> Vec<u32> {
        for arrival in 1.. {
            if !queue.admits(1, Source::Client) {
                break;
            }
            queue.push(1, arrival, cost_us, at(0));
        }
        let block = |number: u64| {
            let (now, due) = (at(25 * number), queue.due(at(25 * number)));
            for due in &due {
                queue.charge(1, cost_us, now);
                queue.remove(1, due.arrival);
            }
            due.len() as u32 * cost_us
        };
        (0..40).map(block).collect()
    }

    #[test]
    fn a_backlog_comes_at_an_even_pace_that_depends_only_on_its_cost() {
        for (cost_us, per_s) in [(200, 10_000), (ORDINARY_US, 4_000), (10_000, 58), (40_000, 13)] {
            let blocks = blocks_of_a_backlog(shared(), cost_us);
            assert!(blocks.iter().sum::<u32>().abs_diff(per_s * cost_us) <= cost_us);
            assert!(blocks.iter().all(|block| *block <= (per_s / 40 + 1) * cost_us));
        }
    }

    #[test]
    fn a_registrar_that_is_alone_gets_more() {
        let blocks = blocks_of_a_backlog(FairQueue::default(), ORDINARY_US);
        assert!(blocks.iter().sum::<u32>() >= 2_999 * RATE_US_PER_MS);
    }

    #[test]
    fn a_registrar_may_have_eight_thousand_ordinary_updates_waiting() {
        let mut queue = shared();
        (1..8_000).for_each(|arrival| queue.push(1, arrival, 630, at(0)));
        assert!(queue.admits(1, Source::Client));
    }

    #[test]
    fn a_latecomer_is_not_behind_another_registrars_backlog() {
        let mut queue = shared();
        (1..=1_000).for_each(|arrival| queue.push(1, arrival, 167, at(0)));
        (1_001..=1_002).for_each(|arrival| queue.push(2, arrival, ORDINARY_US, at(500)));
        let order: Vec<u64> = queue.due(at(500)).iter().map(|due| due.arrival).collect();
        assert_eq!((&order[..3], order.len()), (&[1, 1_001, 2][..], 1_002));
        assert_eq!(order[60..63], [60, 1_002, 61]);
    }

    #[test]
    fn updates_that_only_other_sites_had_count_but_leave_little_debt() {
        let mut queue = shared();
        queue.push(1, 1, ORDINARY_US, at(0));
        (0..100).for_each(|_| queue.charge(1, 70_000, at(0)));
        assert!(queue.due(at(99)).is_empty());
        assert_eq!(queue.due(at(100)).len(), 1);
    }

    #[test]
    fn each_of_thousands_has_one_update_waiting_in_an_overload_and_not_two() {
        let mut queue = FairQueue::default();
        queue.set_overload(Some(400_000));
        (1..=3_000).for_each(|owner| queue.push(owner, owner.into(), 130, at(0)));
        queue.push(1, 3_001, 130, at(0));
        queue.push(2, 3_002, 20_000, at(0));
        assert_eq!([1, 3, 3_001].map(|it| queue.admits(it, Source::Client)), [false, false, true]);
    }

    #[test]
    fn a_crowd_turns_away_only_those_who_make_it() {
        let (mut queue, mut arrivals) = (shared(), 1..);
        for owner in [1, 2] {
            while queue.admits(owner, Source::Client) {
                queue.push(owner, arrivals.next().unwrap(), 10_000, at(0));
            }
        }
        assert!(queue.cost_us < CROWDED_US * 3 / 2);
        queue.push(3, arrivals.next().unwrap(), ORDINARY_US, at(0));
        let admitted = [1, 2, 3, 4].map(|owner| queue.admits(owner, Source::Client));
        assert_eq!(admitted, [false, false, true, true]);
        assert!(queue.admits(2, Source::Peer));
    }
}
