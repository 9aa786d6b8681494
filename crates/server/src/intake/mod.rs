//! The way of an update from a socket to [`Updates`], and of its verdict back.
//!
//! An update waits in a lobby until the [`Clerk`] has time for it. That decides whose signature is checked
//! next, and which update must wait for another. The usual update of a registrar needs neither decision,
//! and [joins a batch at once](Intake::pass).
//!
//! Rule: no memory for waiting updates is shared out here, where nobody knows whose they are. Once
//! an update is submitted only a stub of its message is kept, and [`Updates`] bounds how many wait.

mod held;
mod loans;
mod submitted;
#[cfg(test)]
mod tests;
mod withheld;

use std::future::poll_fn;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use domain::base::iana::Rcode;
use futures::future::{BoxFuture, OptionFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep};

use self::held::HeldBack;
pub use self::loans::{Borrower, Loan, Loans};
use self::submitted::{Open, Submitted, Waiting};
use crate::listener::{end_turn, end_turn_if_long, end_turn_in_rush, keep_warm, yield_within_turn};
use crate::lobby::Lobby;
use crate::mailbox::Reply;
use crate::respond::VERDICT_BYTES;
use crate::rush::Rush;
use crate::sequencer::{Place, Sequencer};
use crate::settings::Networks;
use crate::updates::{Prospect, Updates};
use crate::verdict::{BEHIND_UNKNOWN, BUSY, BUSY_ERROR, Verdict};
use crate::{Slot, respond};

/// What an unchecked update is taken to cost besides its own bytes.
const OVERHEAD_BYTES: usize = 1024;
/// A connection is not read while its unchecked updates cost this much.
const MAX_UNCHECKED_BYTES: usize = 48 << 10;
/// After a wrong signature, so that a few connections cannot waste a core.
const REST_AFTER_FORGERY: Duration = Duration::from_millis(50);
/// A block brings many verdicts at once. So many replies are made at a time.
const REPLIES_AT_ONCE: usize = 256;

/// The reply to an update for which there is no room.
pub fn busy_reply(message: &[u8]) -> Vec<u8> {
    respond::to_update(message, &Verdict::unknown(BUSY_ERROR, BUSY), &mut [0; VERDICT_BYTES]).into()
}

/// The near end of a queue of updates. It never blocks, and any thread may use it.
#[derive(Clone)]
pub struct Intake<To> {
    /// Rung once for each update in the lobby, which bounds it.
    bell: mpsc::UnboundedSender<()>,
    queue: Arc<Queue<To>>,
}

/// What both ends share.
struct Queue<To> {
    updates: Arc<dyn Updates>,
    lobby: Mutex<Lobby<Waiting<To>>>,
    /// The lobby's, to be read without its lock.
    bytes: AtomicUsize,
    shrunk: Notify,
    /// Never locked during a call of `updates` that may check a signature.
    submitted: Mutex<Submitted<To>>,
    /// Unused if it serves many senders.
    sequencer: Sequencer,
}

/// The far end. It submits one update at a time, so a flood costs one core at most.
pub struct Clerk<To> {
    bell: mpsc::UnboundedReceiver<()>,
    queue: Arc<Queue<To>>,
    loans: Option<Loans>,
}

/// What has become of the check of an update's signature.
#[derive(PartialEq)]
enum Check {
    Usual,
    /// The update was turned away for lack of room. A turn and a packet for each would cost far more than that.
    Spared,
    Failed,
}

impl Check {
    fn behind(verdict: &Verdict) -> Self {
        match (verdict.is_of_forgery(), verdict.lacks_room()) {
            (true, _) => Self::Failed,
            (false, true) => Self::Spared,
            (false, false) => Self::Usual,
        }
    }
}

impl<To> Queue<To> {
    fn with_lobby<R>(&self, change: impl FnOnce(&mut Lobby<Waiting<To>>) -> R) -> R {
        let mut lobby = self.lobby.lock().unwrap_or_else(PoisonError::into_inner);
        let result = change(&mut lobby);
        self.bytes.store(lobby.bytes(), Relaxed);
        result
    }

    fn submitted(&self) -> MutexGuard<'_, Submitted<To>> {
        self.submitted.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Takes the update for which the bell has rung.
    fn call(&self) -> Waiting<To> {
        let (bytes_before, waiting) = self.with_lobby(|lobby| (lobby.bytes(), lobby.call()));
        if bytes_before >= MAX_UNCHECKED_BYTES {
            self.shrunk.notify_one();
        }
        waiting.expect("it has rung")
    }

    fn poll_replies(&self, context: &Context, mut deliver: impl FnMut(To, &[u8])) -> Poll<()> {
        let (mut buffer, mut polled) = ([0; VERDICT_BYTES], Poll::Pending);
        for _ in 0..REPLIES_AT_ONCE {
            let Poll::Ready(told) = self.poll_verdict(context) else { return polled };
            if let Some((Open { stub, to, .. }, verdict)) = told {
                deliver(to, respond::to_update(&stub, &verdict, &mut buffer));
                polled = Poll::Ready(());
            }
        }
        if polled.is_pending() {
            context.waker().wake_by_ref();
        }
        polled
    }

    /// The next verdict to be told, or None if one has come whose reply must wait.
    fn poll_verdict(&self, context: &Context) -> Poll<Option<(Open<To>, Verdict)>> {
        let mut submitted = self.submitted();
        if let Poll::Ready(due) = submitted.poll_due(context) {
            return Poll::Ready(Some(due));
        }
        let (open, Reply { verdict, was_first, .. }) = ready!(submitted.poll_next(context));
        // One sender has nobody to take turns with, and its later updates would pass those that wait.
        let is_friend =
            was_first && verdict.rcode == Rcode::NOERROR && submitted.standing.is_none();
        let (from, held) = (open.from, submitted.last_held.clone());
        let told = submitted.withhold(open, verdict);
        drop(submitted);
        // Most updates take far less of a quota than they might have, so more of those held back may fit.
        if let Some(Prospect::Open(stakes)) = held.map(|it| self.updates.prospect(&it)) {
            self.sequencer.learn_room(&stakes);
        }
        if is_friend {
            self.with_lobby(|lobby| lobby.befriend(from));
        }
        Poll::Ready(told)
    }
}

impl<To> Intake<To> {
    /// Updates from the `listed` networks are checked ahead of strangers'.
    pub fn new(updates: Arc<dyn Updates>, listed: Networks) -> (Intake<To>, Clerk<To>) {
        let (sender, bell) = mpsc::unbounded_channel();
        let queue = Arc::new(Queue {
            updates,
            lobby: Mutex::new(Lobby::new(listed)),
            bytes: AtomicUsize::new(0),
            shrunk: Notify::new(),
            submitted: Mutex::new(Submitted::new()),
            sequencer: Sequencer::of_connection(),
        });
        (Intake { bell: sender, queue: queue.clone() }, Clerk { bell, queue, loans: None })
    }

    /// See [`Sequencer::spent_at`]. It changes only shortly before a reply is delivered.
    pub fn spent_at(&self) -> Option<Instant> {
        self.queue.sequencer.spent_at()
    }

    /// See [`Sequencer::is_in_doubt`].
    pub fn is_in_doubt(&self) -> bool {
        self.queue.sequencer.is_in_doubt()
    }

    /// The registrar of the last update that came first by this queue, and has had its verdict.
    pub fn registrar(&self) -> Borrower {
        self.queue.submitted().registrar
    }

    /// Whether a sender that can be made to wait should be.
    pub fn is_backed_up(&self) -> bool {
        self.queue.bytes.load(Relaxed) >= MAX_UNCHECKED_BYTES
    }

    /// Resolves if an update has left the queue while that was backed up, since it last resolved.
    pub async fn moved(&self) {
        self.queue.shrunk.notified().await;
    }

    /// False if there is no room for it among the unchecked updates.
    pub fn offer(&self, message: &[u8], from: IpAddr, to: To) -> bool {
        let waiting = Waiting::new(message, from, to);
        let has_room = self
            .queue
            .with_lobby(|lobby| lobby.enter(from, message.len() + OVERHEAD_BYTES, waiting));
        if has_room {
            self.queue.submitted().queued += 1;
        }
        has_room && self.bell.send(()).is_ok()
    }

    /// Submits an update for a batch, if the clerk would do just that with it, and at once.
    pub fn pass(&self, message: &[u8], from: IpAddr, to: To) -> bool {
        let mut submitted = self.queue.submitted();
        let is_next = submitted.queued == 0 && !submitted.is_in_rush() && !submitted.is_full();
        let may_pass = is_next && submitted.sends_to_all && submitted.may_join_batch();
        let Some(batches) = self.queue.updates.batches().filter(|_| may_pass) else { return false };
        let waiting = Waiting::new(message, from, to);
        if self.queue.updates.prospect(&waiting.message) != Prospect::SentToAll {
            return false;
        }
        let (message, reply) = submitted.insert(waiting, None, true);
        drop(submitted);
        batches.submit(message, reply);
        true
    }

    /// Ready if it has passed some replies to `deliver`. For a queue whose clerk only [submits](Clerk::submit_all).
    pub fn poll_replies(&self, context: &Context, deliver: impl FnMut(To, &[u8])) -> Poll<()> {
        self.queue.poll_replies(context, deliver)
    }

    /// No verdict is waited for any more.
    pub fn close(&self) {
        self.queue.submitted().close(Verdict::stopping);
    }

    /// No reply waits any more. Those that would have say SERVFAIL.
    pub fn cut_waits_short(&self) {
        self.queue.submitted().give_up_withheld(Verdict::stopping);
    }
}

impl<To: Send + 'static> Clerk<To> {
    /// For a clerk of one sender, which rests after a forgery and gives way in a rush. It tells `slot` of
    /// the sender's genuine updates.
    pub fn of_connection(self, rush: &Rush, slot: Arc<Slot>, loans: Loans) -> Self {
        keep_warm(&*slot);
        keep_warm(&self.queue.submitted);
        self.queue.sequencer.keep_warm();
        self.queue.submitted().keep_warm();
        self.queue.submitted().slot = Some(slot);
        Self { loans: Some(loans), ..self.in_rush(rush) }
    }

    /// The part of that which needs no listener.
    pub(crate) fn in_rush(self, rush: &Rush) -> Self {
        self.queue.submitted().standing = Some(rush.standing());
        self
    }

    /// As [`Self::run`]. Once `stop` resolves, it does as [`Intake::cut_waits_short`].
    pub async fn run_until(self, stop: impl Future<Output = ()>, deliver: impl FnMut(To, Vec<u8>)) {
        let (queue, mut running) = (self.queue.clone(), pin!(self.run(deliver)));
        tokio::select! {
            () = &mut running => return,
            () = stop => queue.submitted().give_up_withheld(Verdict::stopping),
        }
        running.await
    }

    /// Also passes each reply to `deliver` as soon as it is due.
    pub async fn run(self, mut deliver: impl FnMut(To, Vec<u8>)) {
        let (queue, mut submitting) = (self.queue.clone(), pin!(self.submit_all().fuse()));
        let mut has_ended = false;
        poll_fn(|context| {
            has_ended |= submitting.as_mut().poll(context).is_ready();
            while queue.poll_replies(context, |to, reply| deliver(to, reply.into())).is_ready() {}
            if has_ended && queue.submitted().unanswered() == 0 {
                Poll::Ready(())
            } else {
                Poll::Pending
            }
        })
        .await
    }

    /// Ends some time after the near end has gone.
    pub async fn submit_all(mut self) {
        let (mut checked_alone, mut held, mut rest) =
            (FuturesUnordered::new(), HeldBack::new(), None);
        loop {
            let is_resting = Option::is_some(&rest);
            let (may_release, may_take) =
                (!is_resting && !held.is_empty(), !is_resting && held.has_room());
            let (waiting, place, may_go) = tokio::select! {
                biased;
                Some(()) = checked_alone.next() => {
                    // It leaves its place before a later update takes one.
                    yield_within_turn().await;
                    continue;
                }
                Some(()) = OptionFuture::from(rest.as_mut()) => {
                    rest = None;
                    continue;
                }
                Some((waiting, place, may_go)) = held.next(), if may_release => {
                    self.queue.submitted().last_held.take_if(|_| held.is_empty());
                    (waiting, Some(place), may_go)
                }
                Some(()) = self.bell.recv(), if may_take => {
                    let waiting = self.queue.call();
                    let place = self.place_of(&waiting.message);
                    match (place.as_ref().and_then(Place::turn_now), place) {
                        (None, Some(place)) => {
                            let bytes = waiting.message.len() + OVERHEAD_BYTES;
                            self.queue.submitted().last_held = Some(waiting.message.clone());
                            held.push(waiting, bytes, place, self.lender());
                            end_turn_if_long().await;
                            continue;
                        }
                        (may_go, place) => (waiting, place, may_go != Some(false)),
                    }
                }
                else => return,
            };
            let is_full = self.queue.submitted().is_full();
            if is_full || !may_go {
                drop(place);
                let (code, why) = if is_full { (BUSY_ERROR, BUSY) } else { (0, BEHIND_UNKNOWN) };
                self.answer(waiting, None, Verdict::unknown(code, why));
                end_turn_if_long().await;
                continue;
            }
            let (verdict, check) = self.submit(waiting, place);
            checked_alone.extend(verdict);
            rest = self.give_way(check).await;
        }
    }

    fn place_of(&self, message: &Bytes) -> Option<Place> {
        self.queue.submitted().standing.as_ref()?;
        let prospect = self.queue.updates.prospect(message);
        self.queue.submitted().sends_to_all = prospect == Prospect::SentToAll;
        match prospect {
            Prospect::Open(stakes) => Some(self.queue.sequencer.enter_at_site(message, stakes)),
            Prospect::SentToAll => None,
            Prospect::Decided => {
                self.queue.sequencer.release(message);
                None
            }
        }
    }

    /// Nothing is lent to strangers.
    fn lender(&self) -> Option<(&Loans, Borrower)> {
        let Submitted { slot, registrar, .. } = &*self.queue.submitted();
        slot.as_ref().filter(|slot| slot.has_undecided_update())?;
        Some((self.loans.as_ref()?, *registrar))
    }

    fn answer(&self, waiting: Waiting<To>, place: Option<Place>, verdict: Verdict) {
        let mut submitted = self.queue.submitted();
        submitted.queued -= 1;
        submitted.insert(waiting, place, false).1.send(verdict.into());
    }

    /// Gives the future that brings its verdict, if it needs one, and what is known of its check.
    fn submit(
        &self,
        waiting: Waiting<To>,
        place: Option<Place>,
    ) -> (Option<impl Future<Output = ()> + use<To>>, Check) {
        let (updates, mut submitted) = (&self.queue.updates, self.queue.submitted());
        if let Some(batches) = updates.batches().filter(|_| submitted.may_join_batch()) {
            let (message, reply) = submitted.insert(waiting, place, true);
            drop(submitted);
            batches.submit(message, reply);
            // Not before, or the next update could pass it.
            self.queue.submitted().queued -= 1;
            return (None, Check::Usual);
        }
        drop(submitted);
        let was_first = !updates.is_copy(&waiting.message);
        let mut verdict = updates.submit(waiting.message.clone());
        if let Some(verdict) = verdict.as_mut().now_or_never() {
            let check = Check::behind(&verdict);
            self.answer(waiting, place, verdict);
            return (None, check);
        }
        let mut submitted = self.queue.submitted();
        submitted.queued -= 1;
        let (_, reply) = submitted.insert(waiting, place, was_first);
        (
            Some(verdict.map(move |verdict| reply.send(Reply { was_first, ..verdict.into() }))),
            Check::Usual,
        )
    }

    /// After a signature check, since queries share this thread. Gives the rest that is due besides.
    async fn give_way(&self, check: Check) -> Option<BoxFuture<'static, ()>> {
        let (is_in_rush, is_proven, has_one_sender) = {
            let submitted = self.queue.submitted();
            (submitted.is_in_rush(), submitted.proven.is_some(), submitted.standing.is_some())
        };
        if is_in_rush {
            end_turn_in_rush().await
        } else if is_proven || check == Check::Spared {
            end_turn_if_long().await
        } else {
            end_turn().await
        }
        (check == Check::Failed && has_one_sender).then(|| sleep(REST_AFTER_FORGERY).boxed())
    }
}
