//! Stopping a server so that every message that it has read gets a reply.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use domain::base::iana::{ExtendedErrorCode, Rcode};
use futures::future::BoxFuture;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::timeout;

use crate::{Updates, Verdict, udp, uptime};

/// How long the replies to what could not finish have to get out.
const CLOSING_LIMIT: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    Serving,
    /// Nothing new is read. What waits goes on waiting.
    Draining,
    /// Waiting queries get the fallback, and waiting updates SERVFAIL.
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
    pub(crate) phase: watch::Sender<Phase>,
}

impl Server {
    /// Hands the sockets over to whoever else holds them. Reading and accepting end within about
    /// 20 ms. What was read has `limit` to finish as usual, so go on publishing views and giving
    /// verdicts. Once this returns, at most 0.2 s later, the server has sent its last reply.
    pub async fn stop(self, limit: Duration) {
        let Server { mut tasks, mut workers, phase } = self;
        phase.send_replace(Phase::Draining);
        let deadline = uptime().saturating_add(limit);
        let threads = spawn_blocking(move || workers.finish(deadline));
        join_within(limit, &mut tasks).await;
        phase.send_replace(Phase::Closing);
        join_within(CLOSING_LIMIT, &mut tasks).await;
        phase.send_replace(Phase::Closed);
        join_within(Duration::MAX, &mut tasks).await;
        // A panic was reported when it happened.
        let _ = threads.await;
    }
}

async fn join_within(limit: Duration, tasks: &mut JoinSet<()>) {
    let _ = timeout(limit, async { while tasks.join_next().await.is_some() {} }).await;
}

/// Verdicts that are not waited for beyond [`Phase::Closing`].
pub struct UntilClosing {
    pub updates: Arc<dyn Updates>,
    pub phase: watch::Receiver<Phase>,
}

impl Updates for UntilClosing {
    fn submit(&self, message: Bytes) -> BoxFuture<'static, Verdict> {
        let (verdict, mut phase) = (self.updates.submit(message), self.phase.clone());
        Box::pin(async move {
            tokio::select! {
                biased;
                verdict = verdict => verdict,
                _ = phase.wait_for(|phase| *phase >= Phase::Closing) => {
                    let text = "the replica is stopping: send the same bytes again";
                    let reason = Some((ExtendedErrorCode::OTHER.to_int(), text.to_owned()));
                    Verdict { rcode: Rcode::SERVFAIL, reason, option: None }
                }
            }
        })
    }
}
