//! The way of an update from a socket to [`Updates`], and of its verdict back.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use domain::base::iana::{ExtendedErrorCode, Rcode};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::{Notify, mpsc};

use crate::budget::{Budget, Portion};
use crate::respond;

/// What a waiting update is taken to cost besides its own bytes.
const OVERHEAD_BYTES: usize = 1024;
/// A connection is not read while its unchecked updates cost this much. So all connections
/// together cannot fill the budget with updates that no registrar signed.
const MAX_UNCHECKED_BYTES: usize = 48 << 10;

/// Decides updates.
pub trait Updates: Send + Sync + 'static {
    /// Takes a whole message with opcode UPDATE, of which nothing else has been checked.
    ///
    /// The call may cost a signature check. The future must resolve in bounded time, and is
    /// dropped if its client goes away.
    fn submit(&self, message: Bytes) -> BoxFuture<'static, Verdict>;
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

/// The reason given with SERVFAIL to an update for which there is no room. Clients know it by this
/// text, and send the update again.
pub const BUSY: &str = "too many updates are waiting: send the same bytes again later";

/// The reply to an update for which there is no room.
pub fn busy_reply(message: &[u8]) -> Vec<u8> {
    let reason = Some((ExtendedErrorCode::OTHER.to_int(), BUSY.to_owned()));
    respond::to_update(message, &Verdict { rcode: Rcode::SERVFAIL, reason, option: None })
}

/// This much memory for waiting updates.
pub fn budget(bytes: usize) -> Budget {
    Budget::new(bytes, OVERHEAD_BYTES)
}

/// An update, and the address `To` which its reply goes.
struct Waiting<To> {
    message: Bytes,
    to: To,
    room: Portion,
}

/// The near end of a queue of updates. It never blocks, and any thread may use it.
#[derive(Clone)]
pub struct Intake<To> {
    /// Bounded by the budget, of which each element holds a part.
    queue: mpsc::UnboundedSender<Waiting<To>>,
    budget: Budget,
    unchecked: Arc<Unchecked>,
}

/// What is in a queue.
#[derive(Default)]
struct Unchecked {
    bytes: AtomicUsize,
    shrunk: Notify,
}

/// The far end. It submits updates in their order, so a flood costs one core at most.
pub struct Clerk<To> {
    queue: mpsc::UnboundedReceiver<Waiting<To>>,
    updates: Arc<dyn Updates>,
    unchecked: Arc<Unchecked>,
    rest: Duration,
}

impl<To> Intake<To> {
    pub fn new(updates: Arc<dyn Updates>, budget: Budget) -> (Intake<To>, Clerk<To>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let unchecked = Arc::<Unchecked>::default();
        let intake = Intake { queue: sender, budget, unchecked: unchecked.clone() };
        (intake, Clerk { queue: receiver, updates, unchecked, rest: Duration::ZERO })
    }

    /// Whether a sender that can be made to wait should be.
    pub fn is_backed_up(&self) -> bool {
        self.unchecked.bytes.load(Relaxed) >= MAX_UNCHECKED_BYTES
    }

    /// Resolves if an update has left the queue since it last resolved.
    pub async fn moved(&self) {
        self.unchecked.shrunk.notified().await;
    }

    /// False if there is no room: the caller then sends [`busy_reply`].
    pub fn offer(&self, message: &[u8], to: To) -> bool {
        let Some(room) = self.budget.take(message) else { return false };
        self.unchecked.bytes.fetch_add(message.len() + OVERHEAD_BYTES, Relaxed);
        self.queue.send(Waiting { message: Bytes::copy_from_slice(message), to, room }).is_ok()
    }
}

impl<To> Clerk<To> {
    /// For a clerk of one sender: it rests this long after each signature that is refused.
    pub fn resting(self, rest: Duration) -> Self {
        Self { rest, ..self }
    }

    /// Passes each reply to `deliver` as soon as its verdict is in.
    pub async fn run(mut self, mut deliver: impl FnMut(To, Vec<u8>)) {
        let mut verdicts = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some((to, reply)) = verdicts.next() => deliver(to, reply),
                Some(Waiting { message, to, room }) = self.queue.recv() => {
                    let verdict = self.updates.submit(message.clone()).shared();
                    self.unchecked.bytes.fetch_sub(message.len() + OVERHEAD_BYTES, Relaxed);
                    self.unchecked.shrunk.notify_one();
                    let at_once = verdict.clone().now_or_never();
                    if at_once.is_some_and(|v| v.rcode == Rcode::NOTAUTH) && !self.rest.is_zero() {
                        deliver(to, respond::to_update(&message, &verdict.await));
                        tokio::time::sleep(self.rest).await;
                        continue;
                    }
                    verdicts.push(async move {
                        let reply = respond::to_update(&message, &verdict.await);
                        drop(room);
                        (to, reply)
                    });
                    // That was a signature check, and queries share this thread.
                    tokio::task::yield_now().await;
                }
                else => return,
            }
        }
    }
}
