//! The way of an update from a socket to [`Updates`], and of its verdict back.
//!
//! Rule: no memory for waiting updates is shared out here, where nobody knows whose they are. Once
//! an update is submitted only a stub of its message is kept, and [`Updates`] bounds how many wait.

mod held;
#[cfg(test)]
mod tests;

use std::net::IpAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use domain::base::iana::Rcode;
use futures::future::{BoxFuture, OptionFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use septet_zone::answer::Query;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep};

use self::held::HeldBack;
pub use self::held::{Loan, Loans};
use crate::listener::{end_turn, end_turn_if_long, end_turn_in_rush};
use crate::lobby::Lobby;
use crate::rush::{Rush, ThrottleState};
use crate::sequencer::{Place, Sequencer};
use crate::settings::Networks;
use crate::verdict::{BEHIND_UNKNOWN, BUSY, BUSY_ERROR, Prospect, Updates, Verdict};
use crate::{Slot, respond};

/// What an unchecked update is taken to cost besides its own bytes.
const OVERHEAD_BYTES: usize = 1024;
/// A connection is not read while its unchecked updates cost this much.
const MAX_UNCHECKED_BYTES: usize = 48 << 10;
/// More of one connection get SERVFAIL. Pausing instead would make queries wait behind them.
const MAX_WAITING_UPDATES: usize = 16_384;
/// After a wrong signature, so that a few connections cannot waste a core.
const REST_AFTER_FORGERY: Duration = Duration::from_millis(50);
/// After a new update, a sender stays proven for so many copies of decided ones. A sender comes back
/// while other sites are slower than this one, and for what another has taken and this one had no room for.
const COPIES_WHILE_PROVEN: u8 = 64;

/// The reply to an update for which there is no room.
pub fn busy_reply(message: &[u8]) -> Vec<u8> {
    respond::to_update(message, &Verdict::unknown(BUSY_ERROR, BUSY))
}

/// An update, and the address `To` which its reply goes.
struct Waiting<To> {
    message: Bytes,
    from: IpAddr,
    to: To,
}

impl<To> Waiting<To> {
    /// Keeps of the message only what its reply needs.
    fn into_stub(self) -> Self {
        let query = Query::parse(&self.message).expect("it was parsed when it came");
        Self { message: query.stub().into(), ..self }
    }
}

/// The near end of a queue of updates. It never blocks, and any thread may use it.
#[derive(Clone)]
pub struct Intake<To> {
    /// Rung once for each update in the lobby, which bounds it.
    bell: mpsc::UnboundedSender<()>,
    unchecked: Arc<Unchecked<To>>,
    sequencer: Sequencer,
}

/// What is in a queue.
struct Unchecked<To> {
    lobby: Mutex<Lobby<Waiting<To>>>,
    /// The lobby's, to be read without its lock.
    bytes: AtomicUsize,
    shrunk: Notify,
}

impl<To> Unchecked<To> {
    fn with<R>(&self, change: impl FnOnce(&mut Lobby<Waiting<To>>) -> R) -> R {
        let mut lobby = self.lobby.lock().unwrap_or_else(PoisonError::into_inner);
        let result = change(&mut lobby);
        self.bytes.store(lobby.bytes(), Relaxed);
        result
    }

    /// Takes the update for which the bell has rung.
    fn call(&self) -> Waiting<To> {
        let (bytes_before, waiting) = self.with(|lobby| (lobby.bytes(), lobby.call()));
        if bytes_before >= MAX_UNCHECKED_BYTES {
            self.shrunk.notify_one();
        }
        waiting.expect("it has rung")
    }
}

/// The far end. It submits one update at a time, so a flood costs one core at most.
pub struct Clerk<To> {
    bell: mpsc::UnboundedReceiver<()>,
    updates: Arc<dyn Updates>,
    unchecked: Arc<Unchecked<To>>,
    /// These are None if it serves many senders, whom it cannot make wait for one.
    standing: Option<ThrottleState>,
    slot: Option<Arc<Slot>>,
    loans: Option<Loans>,
    /// Unused in that case.
    sequencer: Sequencer,
    /// Its one sender is *proven* if it has lately sent a genuine update that nobody had
    /// brought before. This is then the number of copies that it may yet send.
    proven: Option<u8>,
}

/// What is known of an update as soon as it has been submitted.
#[derive(PartialEq)]
enum Submission {
    /// It is taken for genuine and new.
    Taken,
    /// It has an answer already, or another sender.
    Known,
    Forged,
}

impl<To> Intake<To> {
    /// Updates from the `listed` networks are checked ahead of strangers'.
    pub fn new(updates: Arc<dyn Updates>, listed: Networks) -> (Intake<To>, Clerk<To>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let unchecked = Arc::new(Unchecked {
            lobby: Mutex::new(Lobby::new(listed)),
            bytes: AtomicUsize::new(0),
            shrunk: Notify::new(),
        });
        let (sequencer, bell) = (Sequencer::of_connection(), receiver);
        let intake =
            Intake { bell: sender, unchecked: unchecked.clone(), sequencer: sequencer.clone() };
        let (standing, slot, loans, proven) = Default::default();
        (intake, Clerk { bell, updates, unchecked, standing, slot, loans, sequencer, proven })
    }

    /// See [`Sequencer::spent_at`]. It changes only shortly before a reply is delivered.
    pub fn spent_at(&self) -> Option<Instant> {
        self.sequencer.spent_at()
    }

    /// Whether a sender that can be made to wait should be.
    pub fn is_backed_up(&self) -> bool {
        self.unchecked.bytes.load(Relaxed) >= MAX_UNCHECKED_BYTES
    }

    /// Resolves if an update has left the queue while that was backed up, since it last resolved.
    pub async fn moved(&self) {
        self.unchecked.shrunk.notified().await;
    }

    /// False if there is no room for it among the unchecked updates.
    pub fn offer(&self, message: &[u8], from: IpAddr, to: To) -> bool {
        let waiting = Waiting { message: Bytes::copy_from_slice(message), from, to };
        self.unchecked.with(|lobby| lobby.enter(from, message.len() + OVERHEAD_BYTES, waiting))
            && self.bell.send(()).is_ok()
    }
}

impl<To: Send + 'static> Clerk<To> {
    /// For a clerk of one sender, which rests after a forgery and gives way in a rush. It tells `slot` of
    /// the sender's genuine updates.
    pub fn of_connection(self, rush: &Rush, slot: Arc<Slot>, loans: Loans) -> Self {
        Self { slot: Some(slot), loans: Some(loans), ..self.in_rush(rush) }
    }

    /// The part of that which needs no listener.
    pub(crate) fn in_rush(self, rush: &Rush) -> Self {
        Self { standing: Some(rush.standing()), ..self }
    }

    /// Passes each reply to `deliver` as soon as its verdict is in.
    pub async fn run(mut self, mut deliver: impl FnMut(To, Vec<u8>)) {
        let (mut verdicts, mut rest) = (FuturesUnordered::new(), None);
        let (mut held, mut last_held) = (HeldBack::new(), Bytes::new());
        loop {
            let is_resting = Option::is_some(&rest);
            let (may_release, may_take) =
                (!is_resting && !held.is_empty(), !is_resting && held.has_room());
            let (waiting, place, may_go) = tokio::select! {
                biased;
                Some((waiting, (verdict, was_first), is_taken, place)) = verdicts.next() => {
                    let Waiting::<To> { message, from, to } = waiting;
                    let Verdict { rcode, .. } = verdict;
                    Option::into_iter(place).for_each(|it: Place| it.leave(rcode != Rcode::SERVFAIL));
                    if !held.is_empty() {
                        self.learn_room(&last_held);
                    }
                    self.slot.iter().filter(|_| is_taken).for_each(|it| it.update_decided());
                    self.note(from, &verdict, was_first);
                    deliver(to, respond::to_update(&message, &verdict));
                    continue;
                }
                Some(()) = OptionFuture::from(rest.as_mut()) => {
                    rest = None;
                    continue;
                }
                Some((waiting, place, may_go)) = held.next(), if may_release => (waiting, Some(place), may_go),
                Some(()) = self.bell.recv(), if may_take => {
                    let waiting = self.unchecked.call();
                    let place = self.place_of(&waiting.message);
                    match (place.as_ref().and_then(Place::turn_now), place) {
                        (None, Some(place)) => {
                            last_held = waiting.message.clone();
                            held.push(waiting, last_held.len() + OVERHEAD_BYTES, place, self.lender());
                            end_turn_if_long().await;
                            continue;
                        }
                        (may_go, place) => (waiting, place, may_go != Some(false)),
                    }
                }
                else => return,
            };
            let is_full = self.standing.is_some() && verdicts.len() >= MAX_WAITING_UPDATES;
            if is_full || !may_go {
                drop(place);
                let (code, why) = if is_full { (BUSY_ERROR, BUSY) } else { (0, BEHIND_UNKNOWN) };
                deliver(
                    waiting.to,
                    respond::to_update(&waiting.message, &Verdict::unknown(code, why)),
                );
                end_turn_if_long().await;
                continue;
            }
            let (verdict, submission) = self.submit(&waiting.message);
            let is_taken = submission == Submission::Taken;
            if let Some(slot) = self.slot.as_ref().filter(|_| is_taken) {
                slot.update_taken();
                self.proven.get_or_insert(COPIES_WHILE_PROVEN);
            }
            let waiting = waiting.into_stub();
            verdicts.push(verdict.map(move |verdict| (waiting, verdict, is_taken, place)));
            rest = self.give_way(submission == Submission::Forged).await;
        }
    }

    fn place_of(&self, message: &Bytes) -> Option<Place> {
        self.standing.as_ref()?;
        match self.updates.prospect(message) {
            Prospect::Open(stakes) => Some(self.sequencer.enter_at_site(message, stakes)),
            Prospect::SentToAll => None,
            Prospect::Decided => {
                self.sequencer.release(message);
                None
            }
        }
    }

    /// Most updates take far less of a quota than they might have, so more of those held back may fit.
    fn learn_room(&self, held: &Bytes) {
        if let Prospect::Open(stakes) = self.updates.prospect(held) {
            self.sequencer.learn_room(&stakes);
        }
    }

    /// Nothing is lent to strangers.
    fn lender(&self) -> Option<&Loans> {
        self.slot.as_ref().filter(|slot| slot.has_undecided_update()).and(self.loans.as_ref())
    }

    /// A proven sender is believed until a verdict shows otherwise, which takes one batch at most.
    fn submit(&self, message: &Bytes) -> (BoxFuture<'static, (Verdict, bool)>, Submission) {
        let in_batch = self.proven.and_then(|_| self.updates.submit_for_batch(message.clone()));
        if let Some(verdict) = in_batch {
            return (verdict, Submission::Taken);
        }
        let is_copy = self.updates.is_copy(message);
        let mut verdict = self.updates.submit(message.clone());
        if let Some(verdict) = verdict.as_mut().now_or_never() {
            let what = if verdict.is_of_forgery() { Submission::Forged } else { Submission::Known };
            return (std::future::ready((verdict, false)).boxed(), what);
        }
        let what = if is_copy { Submission::Known } else { Submission::Taken };
        (verdict.map(move |verdict| (verdict, !is_copy)).boxed(), what)
    }

    fn note(&mut self, from: IpAddr, verdict: &Verdict, was_first: bool) {
        self.proven = match self.proven {
            _ if was_first && self.slot.is_some() => Some(COPIES_WHILE_PROVEN),
            // Being turned away says nothing against a sender, and must stay cheap.
            proven if verdict.lacks_room() => proven,
            Some(copies) if !verdict.is_of_forgery() => copies.checked_sub(1),
            _ => None,
        };
        if !was_first {
            return;
        }
        // One sender has nobody to take turns with, and its later updates would pass those that wait.
        if verdict.rcode == Rcode::NOERROR && self.standing.is_none() {
            self.unchecked.with(|lobby| lobby.befriend(from));
        }
        self.standing.iter_mut().for_each(|standing| standing.note(verdict.rcode));
    }

    /// After a signature check, since queries share this thread. Gives the rest that is due besides.
    async fn give_way(&self, was_forged: bool) -> Option<BoxFuture<'static, ()>> {
        if self.standing.as_ref().is_some_and(ThrottleState::is_in_rush) {
            end_turn_in_rush().await
        } else if self.proven.is_some() {
            end_turn_if_long().await
        } else {
            end_turn().await
        }
        (was_forged && self.standing.is_some()).then(|| sleep(REST_AFTER_FORGERY).boxed())
    }
}
