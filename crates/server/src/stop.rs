//! Stopping a server so that every message that it has read gets a reply, from it or from its heir.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use domain::base::{Header, iana::Rcode};
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

use crate::room::Seats;
use crate::{Batches, Prospect, REPEAT_WAIT, Updates, Verdict, udp, uptime};

/// How long the replies to what could not finish have to get out.
const CLOSING_LIMIT: Duration = Duration::from_millis(200);

const LOOK_AGAIN: Duration = Duration::from_millis(2);

/// How long what a stopping server has read may take to finish as usual.
#[derive(Clone, Copy)]
pub struct Grace {
    /// An update that is cut short gets SERVFAIL, and may take effect all the same.
    pub updates: Duration,
    /// A query that is cut short is answered marked. While one waits, updates may too.
    pub queries: Duration,
    /// Another server goes on with the sockets. An update over UDP that is cut short then gets no
    /// reply: `nsupdate` gives up at a SERVFAIL, but after silence it sends the same bytes again.
    /// Those on a plain TCP connection are [handed back](crate::HandBack) with that.
    /// The replies that only [wait](Verdict::wait) are sent when they are due.
    pub has_heir: bool,
}

impl Grace {
    /// The same for all messages, and with no heir.
    pub fn of(limit: Duration) -> Self {
        Self { updates: limit, queries: limit, has_heir: false }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    Serving,
    /// Nothing new is read. What waits goes on waiting.
    Draining,
    /// Waiting queries and updates get SERVFAIL.
    Closing,
    /// The connections that are left are cut.
    Closed,
}

/// A running server. Dropping it cuts its connections, and waits some 20 ms for its threads.
///
/// The listening sockets are closed and never shut down: another process may be serving them too.
#[must_use = "dropping a server stops it"]
pub struct Server {
    pub(crate) tasks: JoinSet<()>,
    pub(crate) workers: udp::Workers,
    pub(crate) seats: [Seats; 2],
    pub(crate) phase: watch::Sender<Phase>,
    /// See [`is_left_to_heir`].
    pub(crate) leaves_updates_to_heir: Arc<AtomicBool>,
}

impl Server {
    /// Hands the sockets over to whoever else holds them. Reading and accepting end within about
    /// 20 ms. What was read has its `grace` to finish as usual, so go on publishing views and giving
    /// verdicts. Once this returns, at most 0.2 s later, the server has sent its last reply. With an
    /// heir it may also take until 0.2 s after [`REPEAT_WAIT`].
    pub async fn stop(self, grace: Grace) {
        self.stop_and(grace, async {}).await
    }

    /// The same, and runs `when_done` as soon as the server needs no more views or verdicts.
    pub async fn stop_and(self, grace: Grace, when_done: impl Future<Output = ()>) {
        let Server { mut tasks, mut workers, seats, phase, leaves_updates_to_heir } = self;
        phase.send_replace(Phase::Draining);
        let (deadline, all_due_at) =
            (uptime().saturating_add(grace.queries), uptime() + REPEAT_WAIT + CLOSING_LIMIT);
        let threads = spawn_blocking(move || workers.finish(deadline));
        join_within(grace.updates, &mut tasks).await;
        while seats.iter().any(Seats::are_taken) && uptime() < deadline {
            sleep(LOOK_AGAIN).await;
        }
        leaves_updates_to_heir.store(grace.has_heir, Relaxed);
        phase.send_replace(Phase::Closing);
        let last_replies = async {
            let left = all_due_at.saturating_sub(uptime()) * u32::from(grace.has_heir);
            join_within(left.max(CLOSING_LIMIT), &mut tasks).await;
            phase.send_replace(Phase::Closed);
            join_within(Duration::MAX, &mut tasks).await;
        };
        // A panic was reported when it happened.
        tokio::join!(last_replies, threads.then(|_| when_done));
    }
}

/// Resolves when a server that has no heir stops waiting for verdicts.
pub async fn closing_without_heir(mut phase: watch::Receiver<Phase>, has_heir: Arc<AtomicBool>) {
    let _ = phase.wait_for(|phase| *phase >= Phase::Closing).await;
    if has_heir.load(Relaxed) {
        std::future::pending().await
    }
}

/// Whether the update with this `reply` had better get its outcome from the heir.
pub fn is_left_to_heir(leaves_updates_to_heir: &AtomicBool, reply: &[u8]) -> bool {
    leaves_updates_to_heir.load(Relaxed) && !has_outcome(reply)
}

/// Whether the `reply` to an update tells its outcome.
pub fn has_outcome(reply: &[u8]) -> bool {
    Header::for_message_slice(reply).rcode() != Rcode::SERVFAIL
}

async fn join_within(limit: Duration, tasks: &mut JoinSet<()>) {
    let _ = timeout(limit, async { while tasks.join_next().await.is_some() {} }).await;
}

/// Verdicts that are not waited for beyond [`Phase::Closing`].
pub struct UntilClosing {
    pub updates: Arc<dyn Updates>,
    pub phase: watch::Receiver<Phase>,
}

#[deny(clippy::missing_trait_methods, reason = "a default would hide what it wraps")]
impl Updates for UntilClosing {
    fn submit(&self, message: Bytes) -> BoxFuture<'static, Verdict> {
        let (verdict, mut phase) = (self.updates.submit(message), self.phase.clone());
        Box::pin(async move {
            tokio::select! {
                biased;
                verdict = verdict => verdict,
                _ = phase.wait_for(|phase| *phase >= Phase::Closing) => Verdict::stopping(),
            }
        })
    }

    /// Only connections use them, and those give up by themselves.
    fn batches(&self) -> Option<&dyn Batches> {
        self.updates.batches()
    }

    fn is_copy(&self, message: &Bytes) -> bool {
        self.updates.is_copy(message)
    }

    fn prospect(&self, message: &Bytes) -> Prospect {
        self.updates.prospect(message)
    }
}
