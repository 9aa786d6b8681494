//! The way of an update from a socket to [`Updates`], and of its verdict back.

use std::sync::Arc;

use bytes::Bytes;
use domain::base::iana::{ExtendedErrorCode, Rcode};
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use tokio::sync::mpsc;

use crate::budget::{Budget, Portion};
use crate::respond;

/// What a waiting update is taken to cost besides its own bytes.
const OVERHEAD_BYTES: usize = 1024;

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

/// The reply to an update for which there is no room.
pub fn busy_reply(message: &[u8]) -> Vec<u8> {
    let text = "too many updates are waiting: send the same bytes again later";
    let reason = Some((ExtendedErrorCode::OTHER.to_int(), text.to_owned()));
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
}

/// The far end. It submits updates in their order, so a flood costs one core at most.
pub struct Clerk<To> {
    queue: mpsc::UnboundedReceiver<Waiting<To>>,
    updates: Arc<dyn Updates>,
}

impl<To> Intake<To> {
    pub fn new(updates: Arc<dyn Updates>, budget: Budget) -> (Intake<To>, Clerk<To>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Intake { queue: sender, budget }, Clerk { queue: receiver, updates })
    }

    /// False if there is no room: the caller then sends [`busy_reply`].
    pub fn offer(&self, message: &[u8], to: To) -> bool {
        let Some(room) = self.budget.take(message) else { return false };
        self.queue.send(Waiting { message: Bytes::copy_from_slice(message), to, room }).is_ok()
    }
}

impl<To> Clerk<To> {
    /// Passes each reply to `deliver` as soon as its verdict is in.
    pub async fn run(mut self, mut deliver: impl FnMut(To, Vec<u8>)) {
        let mut verdicts = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some((to, reply)) = verdicts.next() => deliver(to, reply),
                Some(Waiting { message, to, room }) = self.queue.recv() => {
                    let verdict = self.updates.submit(message.clone());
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
