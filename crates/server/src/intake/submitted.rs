//! The updates of one queue that wait for their verdicts, and what earlier verdicts say of its sender.

use std::net::IpAddr;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use domain::base::iana::Rcode;
use septet_zone::answer::Query;
use smallvec::SmallVec;
use tokio::time::Instant;

use super::loans::Borrower;
use super::withheld::Withheld;
use crate::mailbox::{Awaited, Reply, ReplyTo};
use crate::rush::ThrottleState;
use crate::sequencer::Place;
use crate::verdict::Verdict;
use crate::{REPEAT_WAIT, Slot};

/// More of one connection get SERVFAIL. Pausing instead would make queries wait behind them.
const MAX_WAITING_UPDATES: usize = 16_384;
/// After a new update, a sender stays proven for so many copies of decided ones. A sender comes back
/// while other sites are slower than this one, and for what another has taken and this one had no room for.
pub const COPIES_WHILE_PROVEN: u8 = 64;

/// An update, and the address `To` which its reply goes.
pub struct Waiting<To> {
    pub message: Bytes,
    pub from: IpAddr,
    pub to: To,
    /// When it was read from its socket.
    pub came_at: Instant,
}

impl<To> Waiting<To> {
    pub fn new(message: &[u8], from: IpAddr, to: To) -> Self {
        Self { message: Bytes::copy_from_slice(message), from, to, came_at: Instant::now() }
    }
}

/// What is kept of an update until its reply.
pub struct Open<To> {
    /// See [`Query::stub`].
    pub stub: SmallVec<[u8; 48]>,
    pub from: IpAddr,
    pub to: To,
    came_at: Instant,
    place: Option<Place>,
    /// It was taken for genuine and new.
    is_taken: bool,
}

pub struct Submitted<To> {
    awaited: Awaited<Open<To>>,
    withheld: Withheld<(Open<To>, Verdict)>,
    /// How many more have been offered, and are still with the clerk.
    pub queued: usize,
    /// These are None if it serves many senders, whom it cannot make wait for one.
    pub standing: Option<ThrottleState>,
    pub slot: Option<Arc<Slot>>,
    /// Its one sender is *proven* if it has lately sent a genuine update that nobody had
    /// brought before. This is then the number of copies that it may yet send.
    pub proven: Option<u8>,
    pub registrar: Borrower,
    /// Its last update was [sent to all sites](crate::Prospect::SentToAll).
    pub sends_to_all: bool,
    /// The last update that was held back, while any is.
    pub last_held: Option<Bytes>,
    is_closed: bool,
}

impl<To> Submitted<To> {
    pub fn new() -> Self {
        let (queued, standing, slot, proven, sends_to_all, last_held, is_closed) =
            Default::default();
        let (awaited, withheld) = (Awaited::new(), Withheld::new());
        Self {
            awaited,
            withheld,
            queued,
            standing,
            slot,
            proven,
            registrar: None,
            sends_to_all,
            last_held,
            is_closed,
        }
    }

    pub fn keep_warm(&self) {
        self.awaited.keep_warm();
    }

    /// The updates that have had no reply.
    pub fn unanswered(&self) -> usize {
        self.queued + self.awaited.len() + self.withheld.len()
    }

    pub fn is_full(&self) -> bool {
        self.standing.is_some() && self.awaited.len() + self.withheld.len() >= MAX_WAITING_UPDATES
    }

    pub fn is_in_rush(&self) -> bool {
        self.standing.as_ref().is_some_and(ThrottleState::is_in_rush)
    }

    /// A proven sender is believed until a verdict shows otherwise, which takes one batch at most.
    pub fn may_join_batch(&self) -> bool {
        self.proven.is_some() && !self.is_closed
    }

    /// Gives the message back.
    pub fn insert(
        &mut self,
        Waiting { message, from, to, came_at }: Waiting<To>,
        place: Option<Place>,
        is_taken: bool,
    ) -> (Bytes, ReplyTo) {
        if let Some(slot) = self.slot.as_ref().filter(|_| is_taken) {
            slot.update_taken();
            self.proven.get_or_insert(COPIES_WHILE_PROVEN);
        }
        let mut stub = SmallVec::new();
        let query = Query::parse(&message).expect("it was parsed when it came");
        query.stub(|part| stub.extend_from_slice(part));
        (message, self.awaited.insert(Open { stub, from, to, came_at, place, is_taken }))
    }

    /// All that have no verdict get this one, and no further update joins a batch.
    pub fn close(&mut self, verdict: impl FnOnce() -> Verdict) {
        if !std::mem::replace(&mut self.is_closed, true) {
            self.awaited.give_up(&verdict());
        }
    }

    /// The replies that wait give way to this verdict.
    pub fn give_up_withheld(&mut self, verdict: impl Fn() -> Verdict) {
        self.withheld.give_up(|(_, withheld)| *withheld = verdict());
    }

    /// Gives the update and its verdict back, unless [the reply must wait](Self::poll_due).
    ///
    /// Rule: an update was signed before it came. So its wait counts from then, however long it was held back.
    pub fn withhold(&mut self, open: Open<To>, verdict: Verdict) -> Option<(Open<To>, Verdict)> {
        if verdict.wait.is_zero() {
            return Some(self.tell((open, verdict)));
        }
        let due_at = (Instant::now() + verdict.wait).min(open.came_at + REPEAT_WAIT);
        self.withheld.push(due_at, (open, verdict));
        None
    }

    /// The next reply whose wait is over.
    pub fn poll_due(&mut self, context: &Context) -> Poll<(Open<To>, Verdict)> {
        self.withheld.poll_next(context).map(|due| self.tell(due))
    }

    fn tell(&self, told: (Open<To>, Verdict)) -> (Open<To>, Verdict) {
        self.slot.iter().filter(|_| told.0.is_taken).for_each(|it| it.update_decided());
        told
    }

    /// The next update whose verdict is in. Those that are held back behind it may then go.
    pub fn poll_next(&mut self, context: &Context) -> Poll<(Open<To>, Reply)> {
        let (mut open, reply) = ready!(self.awaited.poll_next(context));
        let Reply { verdict, was_first, registrar } = &reply;
        self.registrar = registrar.filter(|_| *was_first).or(self.registrar);
        open.place.take().into_iter().for_each(|it| it.leave(verdict.rcode != Rcode::SERVFAIL));
        self.proven = match self.proven {
            _ if *was_first && self.slot.is_some() => Some(COPIES_WHILE_PROVEN),
            // Being turned away says nothing against a sender, and must stay cheap.
            proven if verdict.lacks_room() => proven,
            Some(copies) if !verdict.is_of_forgery() => copies.checked_sub(1),
            _ => None,
        };
        self.standing.iter_mut().filter(|_| *was_first).for_each(|it| it.note(verdict.rcode));
        Poll::Ready((open, reply))
    }
}
