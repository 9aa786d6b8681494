//! The way of an update from a socket to [`Updates`], and of its verdict back.
//!
//! Rule: no memory for waiting updates is shared out here, where nobody knows whose they are. Once
//! an update is submitted only a stub of its message is kept, and [`Updates`] bounds how many wait.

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
use tokio::time::sleep;

use crate::listener::{end_turn, end_turn_if_long, end_turn_in_rush};
use crate::lobby::Lobby;
use crate::rush::{Rush, ThrottleState};
use crate::sequencer::{Place, Sequencer};
use crate::settings::Networks;
use crate::{Slot, respond};

/// What an unchecked update is taken to cost besides its own bytes.
const OVERHEAD_BYTES: usize = 1024;
/// A connection is not read while its unchecked updates cost this much.
const MAX_UNCHECKED_BYTES: usize = 48 << 10;
/// More of one connection get SERVFAIL. Pausing instead would make queries wait behind them.
const MAX_WAITING_UPDATES: usize = 16_384;
/// After a wrong signature, so that a few connections cannot waste a core.
const REST_AFTER_FORGERY: Duration = Duration::from_millis(50);
/// After a new update, a sender stays proven for so many copies of saved ones. In an overload
/// another site often takes what this one has turned away, and its sender comes back for the verdict.
const COPIES_WHILE_PROVEN: u8 = 64;

/// Decides updates.
pub trait Updates: Send + Sync + 'static {
    /// Takes a whole message with opcode UPDATE, of which nothing else has been checked.
    ///
    /// The call may cost a signature check. The future must resolve in bounded time, and is
    /// dropped if its client goes away. Only a bounded number may be unresolved.
    fn submit(&self, message: Bytes) -> BoxFuture<'static, Verdict>;

    /// As [`Self::submit`], but the signature may be checked later, together with others, which
    /// costs less. The future also says whether this was the first sender of a genuine, undecided
    /// update. Gives nothing, and takes nothing, if it has no such way.
    fn submit_for_batch(&self, _message: Bytes) -> Option<BoxFuture<'static, (Verdict, bool)>> {
        None
    }

    /// Whether another sender already waits here for this update. Whoever has seen an update can
    /// send it again, so only its first sender is taken for a registrar.
    fn is_copy(&self, _message: &Bytes) -> bool {
        false
    }

    /// Asked of each update that comes by a connection, before it is submitted.
    fn prospect(&self, _message: &Bytes) -> Prospect {
        Prospect::HARMLESS
    }
}

/// What decides whether an update must [wait for others](Sequencer) of its connection.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Prospect {
    /// It says that its sender hands it to every site. Holding it back here would keep no order.
    SentToAll,
    /// It has its outcome, and so can pass nothing.
    Decided,
    /// Updates that may not all fit a quota get verdicts that depend on their order, whatever their names.
    Open {
        /// What it can add to its registrar's quota at most.
        most_bytes: i64,
        /// What is left of that, after all updates whose verdicts have been given.
        left_bytes: i64,
    },
}

impl Prospect {
    /// For one that takes of no quota.
    pub const HARMLESS: Self = Self::Open { most_bytes: 0, left_bytes: i64::MAX };
}

/// For a server that only answers queries. It gives this reason.
pub struct NoUpdates(pub &'static str);

impl Updates for NoUpdates {
    fn submit(&self, _: Bytes) -> BoxFuture<'static, Verdict> {
        // Extended DNS Error 14 is Not Ready (RFC 8914).
        let reason = Some((14, self.0.into()));
        std::future::ready(Verdict { rcode: Rcode::SERVFAIL, reason, option: None }).boxed()
    }
}

/// What the sender of an update is told.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verdict {
    /// NOERROR is this replica's acknowledgment, and SERVFAIL says that the outcome is unknown.
    pub rcode: Rcode,
    /// An Extended DNS Error's code and text, sent only if the update had EDNS.
    pub reason: Option<(u16, String)>,
    /// The code and data of one more EDNS option: the verdict's signature.
    pub option: Option<(u16, Vec<u8>)>,
}

/// The Extended DNS Error that comes with SERVFAIL if there is no room for an update. Clients send
/// the update again later. It is from the range for private use (RFC 8914 section 5.2).
pub const BUSY_ERROR: u16 = 49_152;
/// The same, if there is no room for more updates of its registrar.
pub const OVER_SHARE_ERROR: u16 = 49_153;
/// The text of [`BUSY_ERROR`].
pub const BUSY: &str = "too many updates are waiting: send the same bytes again later";

/// The reason given with SERVFAIL to an update that was [held back](Sequencer) and never passed on.
pub const BEHIND_UNKNOWN: &str =
    "an earlier update that it must follow has no outcome: send both again, in their order";

/// The reason given with SERVFAIL to a forgery that is outside its time: its key may yet be admitted.
pub const KEY_MAY_COME: &str = "no known key signed it, and its dates do not rule out a new one";

impl Verdict {
    fn lacks_room(&self) -> bool {
        matches!(self.reason, Some((BUSY_ERROR | OVER_SHARE_ERROR, _)))
    }

    /// Whether no registrar signed the update.
    pub fn is_of_forgery(&self) -> bool {
        self.rcode == Rcode::NOTAUTH
            || self.reason.as_ref().is_some_and(|(_, why)| why == KEY_MAY_COME)
    }
}

/// The reply to an update for which there is no room.
pub fn busy_reply(message: &[u8]) -> Vec<u8> {
    let reason = Some((BUSY_ERROR, BUSY.to_owned()));
    respond::to_update(message, &Verdict { rcode: Rcode::SERVFAIL, reason, option: None })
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
}

/// The far end. It submits one update at a time, so a flood costs one core at most.
pub struct Clerk<To> {
    bell: mpsc::UnboundedReceiver<()>,
    updates: Arc<dyn Updates>,
    unchecked: Arc<Unchecked<To>>,
    /// Both are None if it serves many senders, whom it cannot make wait for one.
    standing: Option<ThrottleState>,
    slot: Option<Arc<Slot>>,
    /// Unused in that case.
    sequencer: Sequencer,
    /// Its one sender is *proven* if it has lately had the verdict on a genuine update that nobody had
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
        let (standing, slot, proven) = Default::default();
        (intake, Clerk { bell, updates, unchecked, standing, slot, sequencer, proven })
    }

    /// See [`Sequencer::is_spent`]. It changes only just before a reply is delivered.
    pub fn is_spent(&self) -> bool {
        self.sequencer.is_spent()
    }

    /// Whether a sender that can be made to wait should be.
    pub fn is_backed_up(&self) -> bool {
        self.unchecked.bytes.load(Relaxed) >= MAX_UNCHECKED_BYTES
    }

    /// Resolves if an update has left the queue since it last resolved.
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

impl<To> Clerk<To> {
    /// For a clerk of one sender, which rests after a forgery and gives way in a rush. It tells `slot` of
    /// the sender's genuine updates.
    pub fn of_connection(self, rush: &Rush, slot: Arc<Slot>) -> Self {
        Self { slot: Some(slot), ..self.in_rush(rush) }
    }

    /// The part of that which needs no listener.
    pub(crate) fn in_rush(self, rush: &Rush) -> Self {
        Self { standing: Some(rush.standing()), ..self }
    }

    /// Passes each reply to `deliver` as soon as its verdict is in.
    pub async fn run(mut self, mut deliver: impl FnMut(To, Vec<u8>)) {
        let (mut verdicts, mut rest) = (FuturesUnordered::new(), None);
        // The next update, until its turn has come. No later one passes it.
        let mut next: Option<(Waiting<To>, Option<Place>)> = None;
        loop {
            let place = next.as_ref().and_then(|(_, place)| place.as_ref());
            let is_resting = Option::is_some(&rest);
            tokio::select! {
                biased;
                Some((waiting, (verdict, was_first), is_taken, place)) = verdicts.next() => {
                    let Waiting::<To> { message, from, to } = waiting;
                    let Verdict { rcode, .. } = verdict;
                    Option::into_iter(place).for_each(|it: Place| it.leave(rcode != Rcode::SERVFAIL));
                    self.slot.iter().filter(|_| is_taken).for_each(|it| it.update_decided());
                    self.proven = match self.proven {
                        _ if was_first && self.slot.is_some() => Some(COPIES_WHILE_PROVEN),
                        // Being turned away says nothing against a sender, and must stay cheap.
                        proven if Verdict::lacks_room(&verdict) => proven,
                        Some(copies) if rcode == Rcode::NOERROR => copies.checked_sub(1),
                        _ => None,
                    };
                    if was_first {
                        self.note(from, &verdict);
                    }
                    deliver(to, respond::to_update(&message, &verdict));
                }
                Some(()) = OptionFuture::from(rest.as_mut()) => rest = None,
                Some(()) = self.bell.recv(), if !is_resting && next.is_none() => {
                    let waiting = self.unchecked.with(Lobby::call).expect("it has rung");
                    self.unchecked.shrunk.notify_one();
                    let place = self.place_of(&waiting.message);
                    next = Some((waiting, place));
                }
                may_go = OptionFuture::from(place.map(Place::turn)), if next.is_some() => {
                    let (waiting, place) = next.take().expect("it has waited");
                    let is_full = self.standing.is_some() && verdicts.len() >= MAX_WAITING_UPDATES;
                    if may_go == Some(false) || is_full {
                        drop(place);
                        let (code, why) = if is_full { (BUSY_ERROR, BUSY) } else { (0, BEHIND_UNKNOWN) };
                        let reason = Some((code, why.into()));
                        let verdict = Verdict { rcode: Rcode::SERVFAIL, reason, option: None };
                        deliver(waiting.to, respond::to_update(&waiting.message, &verdict));
                        end_turn_if_long().await;
                        continue;
                    }
                    let (verdict, submission) = self.submit(&waiting.message);
                    let is_taken = submission == Submission::Taken;
                    self.slot.iter().filter(|_| is_taken).for_each(|it| it.update_taken());
                    let waiting = waiting.into_stub();
                    verdicts.push(async move { (waiting, verdict.await, is_taken, place) });
                    rest = self.give_way(submission == Submission::Forged).await;
                }
                else => return,
            }
        }
    }

    fn place_of(&self, message: &Bytes) -> Option<Place> {
        self.standing.as_ref()?;
        match self.updates.prospect(message) {
            Prospect::Open { most_bytes, left_bytes } => {
                Some(self.sequencer.enter_at_site(message, most_bytes, left_bytes))
            }
            Prospect::SentToAll => None,
            Prospect::Decided => {
                self.sequencer.release(message);
                None
            }
        }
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

    fn note(&mut self, from: IpAddr, verdict: &Verdict) {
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

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;
    use tokio::time::Instant;

    use super::*;
    use crate::sequencer::tests::deleting;

    impl Updates for Verdict {
        fn submit(&self, _: Bytes) -> BoxFuture<'static, Verdict> {
            std::future::ready(self.clone()).boxed()
        }
    }

    /// Saves each update a moment after it has come.
    struct Saver;

    impl Updates for Saver {
        fn submit(&self, _: Bytes) -> BoxFuture<'static, Verdict> {
            let saved = Verdict { rcode: Rcode::NOERROR, reason: None, option: None };
            tokio::task::yield_now().map(|()| saved).boxed()
        }
    }

    #[tokio::test]
    async fn a_connections_updates_keep_their_order_when_its_first_is_saved() {
        let update = b"\0\0\x28\0\0\x01\0\0\0\0\0\0\x05quill\0\0\x06\0\x01";
        let (intake, mut clerk) = Intake::new(Arc::new(Saver), Networks::default());
        clerk.standing = Some(Rush::default().standing());
        let offer = |intake: &Intake<u8>, numbers: std::ops::Range<u8>| {
            numbers.for_each(|number| assert!(intake.offer(update, [0; 4].into(), number)));
        };
        offer(&intake, 0..20);
        let (mut intake, mut order) = (Some(intake), Vec::new());
        let deliver = |number, _| {
            order.push(number);
            intake.take().iter().for_each(|intake| offer(intake, 20..40));
        };
        clerk.run(deliver).await;
        assert_eq!(order, Vec::from_iter(0..40));
    }

    /// Hands each update to the test, as gossip hands it to a hostile site.
    impl Updates for mpsc::UnboundedSender<oneshot::Sender<Rcode>> {
        fn submit(&self, _: Bytes) -> BoxFuture<'static, Verdict> {
            let (sender, rcode) = oneshot::channel();
            self.send(sender).unwrap();
            rcode.map(|it| Verdict { rcode: it.unwrap(), reason: None, option: None }).boxed()
        }

        /// The quota has room for three small updates.
        fn prospect(&self, _: &Bytes) -> Prospect {
            Prospect::Open { most_bytes: 1, left_bytes: 3 }
        }
    }

    #[test]
    fn an_update_that_may_not_fit_its_quota_keeps_its_order_with_those_of_all_names() {
        let (site, mut shown) = mpsc::unbounded_channel::<oneshot::Sender<Rcode>>();
        let (intake, clerk) = Intake::new(Arc::new(site), Networks::default());
        for name in ["a", "b", "c", "d", "e", "f"] {
            assert!(intake.offer(&deleting(&[name]), [0; 4].into(), ()));
        }
        let mut clerk = Box::pin(clerk.in_rush(&Rush::default()).run(|(), _| ()));
        let round = |()| {
            (0..10).for_each(|_| assert!(clerk.as_mut().now_or_never().is_none()));
            let open = std::iter::from_fn(|| shown.try_recv().ok());
            open.map(|it| it.send(Rcode::NOERROR).unwrap()).count()
        };
        assert_eq!([(); 3].map(round), [3, 3, 0]);
    }

    #[test]
    fn an_update_that_may_not_fit_beside_those_without_an_outcome_does_not_pass_them() {
        let (site, mut shown) = mpsc::unbounded_channel::<oneshot::Sender<Rcode>>();
        let (intake, clerk) = Intake::new(Arc::new(site), Networks::default());
        let mut clerk = Box::pin(clerk.in_rush(&Rush::default()).run(|(), _| ()));
        let is_shown = |name| {
            assert!(intake.offer(&deleting(&[name]), [0; 4].into(), ()));
            (0..10).for_each(|_| assert!(clerk.as_mut().now_or_never().is_none()));
            shown.try_recv().map(|it| it.send(Rcode::SERVFAIL).unwrap()).is_ok()
        };
        assert_eq!(["a", "b", "c", "a", "d"].map(is_shown), [true, true, true, true, false]);
    }

    #[test]
    fn no_peer_is_shown_an_update_while_an_earlier_one_of_its_name_and_connection_is_open() {
        let (site, mut shown) = mpsc::unbounded_channel::<oneshot::Sender<Rcode>>();
        let (intake, clerk) = Intake::new(Arc::new(site), Networks::default());
        for (number, name) in ["ink", "pen", "Ink", "INK", "iNK"].into_iter().enumerate() {
            assert!(intake.offer(&deleting(&[name]), [0; 4].into(), number));
        }
        let mut replies = Vec::new();
        let deliver = |number, reply: Vec<u8>| replies.push((number, reply[3] & 0xf));
        let mut clerk = Box::pin(clerk.in_rush(&Rush::default()).run(deliver));
        let mut take = || {
            (0..10).for_each(|_| assert!(clerk.as_mut().now_or_never().is_none()));
            Vec::from_iter(std::iter::from_fn(|| shown.try_recv().ok()))
        };
        let [first, _other] = take().try_into().expect("the later update has been passed on");
        first.send(Rcode::YXDOMAIN).unwrap();
        let [second] = take().try_into().unwrap();
        second.send(Rcode::SERVFAIL).unwrap();
        assert!(take().is_empty(), "an update has passed two that have no outcome");
        drop(clerk);
        assert_eq!(replies, [(0, 6), (2, 2), (3, 2), (4, 2)]);
    }

    /// Has this verdict on every update already, and counts those that come for a batch.
    struct Copies(Rcode, AtomicUsize);

    impl Updates for Copies {
        fn submit(&self, message: Bytes) -> BoxFuture<'static, Verdict> {
            Verdict { rcode: self.0, reason: None, option: None }.submit(message)
        }

        fn submit_for_batch(&self, message: Bytes) -> Option<BoxFuture<'static, (Verdict, bool)>> {
            self.1.fetch_add(1, Relaxed);
            Some(self.submit(message).map(|verdict| (verdict, false)).boxed())
        }
    }

    #[tokio::test]
    async fn copies_of_saved_updates_prove_no_sender_and_keep_one_proven_only_for_a_while() {
        let batched = async |proven, rcode| {
            let update = b"\0\0\x28\0\0\x01\0\0\0\0\0\0\x05quill\0\0\x06\0\x01";
            let site = Arc::new(Copies(rcode, AtomicUsize::new(0)));
            let (intake, clerk) = Intake::new(site.clone(), Networks::default());
            (0..200).for_each(|_| assert!(intake.offer(update, [0; 4].into(), ())));
            drop(intake);
            Clerk { proven, ..clerk }.run(|(), _| ()).await;
            site.1.load(Relaxed)
        };
        assert_eq!(batched(None, Rcode::NOERROR).await, 0);
        assert_eq!(batched(Some(COPIES_WHILE_PROVEN), Rcode::NOERROR).await, 65);
        assert_eq!(batched(Some(COPIES_WHILE_PROVEN), Rcode::NOTAUTH).await, 1);
    }

    #[tokio::test]
    async fn a_connection_rests_after_a_forgery_of_any_date() {
        let update = b"\0\0\x28\0\0\x01\0\0\0\0\0\0\x05quill\0\0\x06\0\x01";
        let dated_ahead = Some((0, KEY_MAY_COME.to_owned()));
        for (rcode, reason) in [(Rcode::NOTAUTH, None), (Rcode::SERVFAIL, dated_ahead)] {
            let verdict = Arc::new(Verdict { rcode, reason, option: None });
            let (intake, mut clerk) = Intake::new(verdict, Networks::default());
            clerk.standing = Some(Rush::default().standing());
            (0..3).for_each(|_| assert!(intake.offer(update, [0; 4].into(), ())));
            drop(intake);
            let (started, mut replies) = (Instant::now(), 0);
            clerk.run(|(), _| replies += 1).await;
            assert!(replies == 3 && started.elapsed() >= 2 * REST_AFTER_FORGERY);
        }
    }
}
