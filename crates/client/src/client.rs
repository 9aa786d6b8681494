//! Sending an update to every site, again and again, until enough of them agree.

use crate::{
    Cluster, Outcome, SignedUpdate,
    link::{Backoff, Link},
    tally::{Reply, Tally},
};
use futures::{Stream, StreamExt, stream};
use septet_ledger::{
    Site,
    update::{Refusal, limits::MAX_MESSAGE_BYTES},
};
use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio::time::{Instant, timeout_at};

/// A replica that cannot order an update says SERVFAIL sooner than this.
const DEFAULT_PATIENCE: Duration = Duration::from_secs(15);

/// Sending stops this long before the signature expires, or a quarter of its lifetime if that is
/// less: room for clocks that differ. Once it has expired, no replica can tell its outcome.
const EXPIRY_MARGIN: Duration = Duration::from_secs(20);

/// Connections to all replicas of a cluster. Clones share them, and may have thousands of
/// updates in flight. Each replica has its own queue, so one that stalls holds up no other.
#[derive(Clone)]
pub struct Client {
    links: Arc<[(Site, Link)]>,
    threshold: usize,
}

impl Client {
    /// Connects only when there is something to send. Call it inside a tokio runtime.
    pub fn new(cluster: &Cluster) -> Self {
        Self::with_patience(cluster, DEFAULT_PATIENCE)
    }

    /// As [`Client::new`], saying how long a replica may owe a reply before all that it owes is
    /// sent again on a new connection.
    pub fn with_patience(cluster: &Cluster, patience: Duration) -> Self {
        let links = cluster.replicas.iter().map(|r| (r.id, Link::spawn(r.dns_address(), patience)));
        Self { links: links.collect(), threshold: cluster.threshold() }
    }

    /// Sends the update to all replicas until f+1 give the same final answer. Gives up at
    /// `deadline`, or shortly before the signature expires if that comes first.
    pub async fn submit(&self, update: &SignedUpdate, deadline: impl Into<Instant>) -> Outcome {
        if update.bytes().len() > MAX_MESSAGE_BYTES {
            let (rcode, reason) = (Refusal::TooLarge.rcode(), Some(Refusal::TooLarge.to_string()));
            return Outcome::Refused { rcode, reason, sites: Vec::new() };
        }
        let deadline = deadline.into().min(last_safe_moment(update));
        let mut tally = Tally::new(self.threshold, update.expiry());
        let mut streams = Vec::with_capacity(self.links.len());
        for (site, link) in self.links.iter() {
            streams.push(Box::pin(replies(*site, link, update)));
        }
        let mut replies = stream::select_all(streams);
        while Instant::now() < deadline
            && let Ok(Some((site, reply))) = timeout_at(deadline, replies.next()).await
        {
            if let Some(outcome) = tally.count(site, reply) {
                return outcome;
            }
        }
        tally.give_up()
    }
}

fn last_safe_moment(update: &SignedUpdate) -> Instant {
    let left = update.expiry().duration_since(SystemTime::now()).unwrap_or_default();
    Instant::now() + left.saturating_sub(EXPIRY_MARGIN.min(update.lifetime / 4))
}

/// One site's replies to the same bytes, sent until it has had its last word.
fn replies(site: Site, link: &Link, update: &SignedUpdate) -> impl Stream<Item = (Site, Reply)> {
    stream::unfold(Some((Backoff::default(), false)), move |state| async move {
        let (mut backoff, mut is_resend) = state?;
        loop {
            if is_resend {
                backoff.wait().await;
            }
            is_resend = true;
            if let Some(reply) = link.exchange(update).await {
                let state = (!reply.is_last_word()).then_some((backoff, is_resend));
                return Some(((site, reply), state));
            }
        }
    })
}
