//! All that waits for a leader, and the senders who wait for an answer.

use super::{
    Fingerprint,
    answered::Answered,
    arrivals::Arrivals,
    copies::Copies,
    fairness::FairQueue,
    gossiped::Gossiped,
    load::Load,
    owed::{Errands, Inclusion, Oversight},
    response::{Answer, Unknown, has_lost_key, judge_verified},
    runs::{Lane, Watch},
    window::Window,
};
use bytes::Bytes;
use foldhash::fast::RandomState;
use septet_ledger::{
    Decided, Notice, Site, State,
    operators::Mandate,
    update::{Request, Verified},
};
use septet_protocol::leases::Run;
use septet_server::ReplyTo;
use smallvec::SmallVec;
use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

/// The fair queue keeps a few registrars below these, but updates also stay here from their execution
/// until they are published. Beyond them only registrars with little waiting get in, up to twice as much.
const MAX_PENDING: usize = 65_536;
const MAX_PENDING_BYTES: usize = 64 << 20;
/// Senders waiting for one update: a client's resends, at most.
const MAX_WAITERS: usize = 8;
/// A replica without a quorum exposes nothing, and forgets what its oldest blocks decided.
const MAX_UNEXPOSED_BLOCKS: usize = 128;

#[derive(Default)]
pub struct Pool {
    /// The version whose outcomes may be told.
    pub exposed: Option<Arc<State>>,
    /// How many batches of clients' updates have been begun, and how many of those have been checked.
    pub(super) batches: (u64, u64),
    pub pending: Arrivals<Pending>,
    /// Never iterated, since its order would differ between two runs of one seed.
    pub index: HashMap<Fingerprint, Indexed, RandomState>,
    pub(super) by_id: Copies,
    pub(super) answered: Answered,
    /// By height: the blocks that are executed and not yet exposed.
    pub(super) decided: BTreeMap<u64, ExecutedBlock>,
    /// Rises whenever a waiting leader may have something new to propose.
    pub arrivals: u64,
    pending_bytes: usize,
    pub queue: FairQueue,
    pub window: Window,
    pub load: Load,
    pub gossiped: Gossiped,
    pub oversight: Oversight,
    pub errands: Errands,
    pub lane: Lane,
    pub watch: Watch,
    /// When the first sender of each update gives up, with the update's number of arrival.
    pub(super) deadlines: BTreeSet<(u64, u64)>,
    /// By site, topic, and whether the sender is the site's pending machine.
    pub notices: BTreeMap<(Site, (u8, Site), bool), Notice>,
    /// By the site from which each came, and the site whose hello it is said to be.
    pub hellos: BTreeMap<(Site, Site), Run>,
    pub mandates: Vec<Mandate>,
}

/// What the thread that votes needs of each update in a block. It is kept in the index, which
/// saves a cache miss.
pub struct Indexed {
    pub arrival: u64,
    pub update: Verified,
    pub owner: u32,
    pub cost_us: u32,
    /// It has an outcome, which is not yet exposed, and has left the fair queue.
    pub is_decided: bool,
}

pub struct Pending {
    pub update: Verified,
    pub fingerprint: Fingerprint,
    pub owner: u32,
    pub waiters: SmallVec<[Waiter; 1]>,
    /// It is not passed on before this time, since it has just been, or was in a block.
    pub gossip_at_ms: u64,
    /// When this replica first told its peers.
    pub told_ms: Option<u64>,
    /// When it was last passed on to a chair, or was due if that is later. On the uptime.
    pub passed_at: Duration,
    pub inclusion: Option<Inclusion>,
    /// A final block has left it undecided, so no chair has a deadline for it until it is overdue.
    pub is_excused: bool,
    /// From this time on it can become [overdue](super::overdue).
    pub waits_from: Duration,
    /// A peer has reported it as that.
    pub came_overdue: bool,
    /// When a client first handed it in here.
    pub asked_at: Option<Duration>,
}

/// A client that waits for the answer to an update.
pub struct Waiter {
    /// On the uptime.
    pub asked_at: Duration,
    /// On the timers' clock.
    pub give_up_ms: u64,
    /// Such a client needs f + 1 signatures, and so sends its update to every site.
    pub wants_signature: bool,
    /// It [does any waiting itself](septet_ledger::update::acknowledgment::WAITS_ITSELF_OPTION).
    pub waits_itself: bool,
    /// Its update, once that is known to be one that [may be made twice](Request::may_be_made_twice).
    pub stock: Option<Request>,
    /// Its update is in the pool, and no other client brought it before.
    pub is_first: bool,
    /// Its update's registrar, once the signature has been checked.
    pub owner: Option<septet_zone::Owner>,
    pub sender: ReplyTo,
}

pub struct ExecutedBlock {
    /// The updates that got their outcome in it.
    pub updates: Vec<Decided>,
    pub came_at: Option<Duration>,
    pub final_at: Duration,
}

/// An update of which nothing has been checked.
pub(super) struct Unchecked {
    pub bytes: Bytes,
    /// None if a peer has passed it on.
    pub waiter: Option<Waiter>,
}

impl Pending {
    /// One for which no client waits.
    pub fn new(update: Verified, fingerprint: Fingerprint, owner: u32) -> Self {
        Self {
            update,
            fingerprint,
            owner,
            waiters: SmallVec::new(),
            gossip_at_ms: 0,
            told_ms: None,
            passed_at: Duration::ZERO,
            inclusion: None,
            is_excused: false,
            waits_from: Duration::ZERO,
            came_overdue: false,
            asked_at: None,
        }
    }

    /// Whether none of its senders asks this site alone.
    pub fn is_sent_to_all(&self) -> bool {
        self.waiters.iter().all(|waiter| waiter.wants_signature)
    }

    /// What each of its senders is to be told.
    pub fn answered(self, answer: Answer) -> impl Iterator<Item = (Waiter, Fingerprint, Answer)> {
        self.waiters.into_iter().map(move |waiter| (waiter, self.fingerprint, answer))
    }
}

impl Pool {
    pub fn find(&self, fingerprint: &Fingerprint) -> Option<Verified> {
        Some(self.index.get(fingerprint)?.update.clone())
    }

    /// Takes the `waiter` too, unless there is an answer for it.
    pub fn add(
        &mut self,
        new: Pending,
        waiter: &mut Option<Waiter>,
        now: Duration,
    ) -> Result<(), Answer> {
        if let Some(answer) = self.exposed.as_ref().and_then(|it| judge_verified(it, &new.update)) {
            return Err(answer);
        }
        if self.exposed.as_ref().is_some_and(|exposed| has_lost_key(exposed, &new.update)) {
            return Err(Err(Unknown::NoQuorum));
        }
        self.add_judged(new, waiter, now)
    }

    /// As [`Self::add`], for an update to which the exposed version is known to have no answer.
    pub(super) fn add_judged(
        &mut self,
        new: Pending,
        waiter: &mut Option<Waiter>,
        now: Duration,
    ) -> Result<(), Answer> {
        let (arrival, is_decided) = match self.index.get(&new.fingerprint) {
            Some(known) => (known.arrival, known.is_decided),
            None => (self.insert(new, now)?, false),
        };
        if let (Some(waiter), Some(pending)) = (waiter.take(), self.pending.get_mut(&arrival)) {
            let is_first = pending.asked_at.is_none();
            pending.asked_at.get_or_insert(waiter.asked_at);
            if pending.told_ms.is_none() && !is_decided {
                self.gossiped.note_sender(pending.owner, arrival, waiter.wants_signature);
            }
            if pending.waiters.is_empty() {
                self.deadlines.insert((waiter.give_up_ms, arrival));
            }
            pending.waiters.push(Waiter { is_first, ..waiter });
            // The first stays, or whoever has seen an update could have its sender turned away.
            if pending.waiters.len() > MAX_WAITERS {
                pending.waiters.remove(1);
            }
        }
        Ok(())
    }

    fn insert(&mut self, new: Pending, now: Duration) -> Result<u64, Answer> {
        let times = if new.came_overdue || self.queue.is_modest(new.owner) { 2 } else { 1 };
        if self.pending.len() >= times * MAX_PENDING
            || self.pending_bytes >= times * MAX_PENDING_BYTES
        {
            return Err(Err(Unknown::Busy));
        }
        let request = new.update.request();
        self.pending_bytes += request.bytes().len();
        self.arrivals += 1;
        let (arrival, owner, cost_us) = (self.pending.next(), new.owner, request.cost_us());
        self.queue.push(owner, arrival, cost_us, now);
        let update = new.update.clone();
        let indexed = Indexed { arrival, update, owner, cost_us, is_decided: false };
        self.index.insert(new.fingerprint, indexed);
        self.by_id.insert(request.id(), arrival);
        self.pending.push(Pending { waits_from: now, ..new });
        Ok(arrival)
    }

    /// Notes what the block at `height` has decided.
    pub fn executed(&mut self, height: u64, decided: &[Decided], final_at: Duration) {
        self.load.note(decided, final_at);
        for &Decided { id, owner, cost_us, .. } in decided {
            self.queue.charge(owner.0, cost_us, final_at);
            for (copy, arrival) in self.by_id.of(id).enumerate() {
                // A registrar can sign one update in many ways, and each is checked and passed on.
                if copy > 0 {
                    self.queue.charge(owner.0, cost_us, final_at);
                }
                self.queue.remove(owner.0, arrival);
                self.gossiped.forget(owner.0, arrival);
                let pending = &self.pending[&arrival];
                self.oversight.note_outcome(arrival, pending, self.queue.paid_at(owner.0));
                self.index.entry(pending.fingerprint).and_modify(|it| it.is_decided = true);
            }
        }
        self.decided
            .insert(height, ExecutedBlock { updates: decided.to_vec(), came_at: None, final_at });
        if self.decided.len() > MAX_UNEXPOSED_BLOCKS {
            self.decided.pop_first();
        }
    }

    /// Takes out the updates that a block has [crowded out](septet_ledger::Executed::crowded_out).
    /// Proposing them again would be in vain until the operators act.
    pub fn crowd_out(&mut self, updates: &[Decided], now: Duration) -> Vec<Pending> {
        let mut gone = Vec::new();
        for &Decided { id, owner, cost_us, .. } in updates {
            self.queue.charge(owner.0, cost_us, now);
            let copies = Vec::from_iter(self.by_id.of(id));
            gone.extend(copies.into_iter().filter_map(|arrival| self.remove(arrival)));
        }
        gone
    }

    pub(super) fn remove(&mut self, arrival: u64) -> Option<Pending> {
        let pending = self.pending.remove(&arrival)?;
        self.by_id.remove(pending.update.request().id(), arrival);
        self.answered.note(&pending.fingerprint, pending.update.public_key());
        self.pending_bytes -= pending.update.request().bytes().len();
        if !self.index.remove(&pending.fingerprint).is_some_and(|it| it.is_decided) {
            self.queue.remove(pending.owner, arrival);
            self.gossiped.forget(pending.owner, arrival);
        }
        if let Some(first) = pending.waiters.first() {
            self.deadlines.remove(&(first.give_up_ms, arrival));
        }
        Some(pending)
    }

    /// Whether a [tick](Self::tick) may have something to do.
    pub fn has_work(&self) -> bool {
        let errands = self.notices.len() + self.hellos.len() + self.mandates.len();
        errands + self.pending.len() > 0
            || self.batches.0 != self.batches.1
            || self.oversight.owed_since.is_some()
            || !self.watch.is_idle()
            || self.oversight.found_fault_at.is_some()
    }

    /// Takes out the clients that have waited too long. `now_ms` is on
    /// the timers' clock, and `now` on the uptime.
    pub fn tick(&mut self, now_ms: u64, now: Duration) -> Vec<(Waiter, Fingerprint, Answer)> {
        // Updates may have become due.
        self.arrivals += 1;
        self.queue.forget_idle(now);
        let mut late = Vec::new();
        while let Some(&(_, arrival)) = self.deadlines.first().filter(|(ms, _)| *ms <= now_ms) {
            self.deadlines.pop_first();
            let Pending { waiters, fingerprint, .. } =
                self.pending.get_mut(&arrival).expect("its deadline leaves with an update");
            let (gone, staying): (SmallVec<_>, _) =
                waiters.drain(..).partition(|waiter| waiter.give_up_ms <= now_ms);
            *waiters = staying;
            let gone = gone.into_iter();
            late.extend(gone.map(|waiter| (waiter, *fingerprint, Err(Unknown::NoQuorum))));
            self.deadlines.extend(waiters.first().map(|next| (next.give_up_ms, arrival)));
        }
        late
    }
}
