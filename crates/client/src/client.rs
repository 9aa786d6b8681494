//! Sending an update to every site, again and again, until enough of them agree.

use crate::{
    Cluster, Outcome, Receipt, SignedUpdate,
    link::{Backoff, Link},
    tally::{Reply, Tally},
    trust::Trust,
};
use domain::base::iana::Rcode;
use futures::{Stream, StreamExt, stream};
use septet_ledger::{
    Site,
    update::{Refusal, limits::MAX_MESSAGE_BYTES},
};
use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio::{
    sync::SetOnce,
    time::{Instant, sleep, timeout_at},
};

/// A replica that cannot order an update says SERVFAIL sooner than this.
const DEFAULT_PATIENCE: Duration = Duration::from_secs(15);

/// Sending stops this long before the signature expires, or a quarter of its lifetime if that is
/// less: room for clocks that differ. Once it has expired, no replica can tell its outcome.
const EXPIRY_MARGIN: Duration = Duration::from_secs(20);

/// A site that has signed is asked again after this long. Its next incarnation may answer by then,
/// with the key that the roster now wants, or it may have a newer seal to show.
const SIGN_AGAIN: Duration = Duration::from_millis(750);

/// Connections to all replicas of a cluster. Clones share them, and may have thousands of
/// updates in flight. Each replica has its own queue, so one that stalls holds up no other.
#[derive(Clone)]
pub struct Client {
    links: Arc<[(Site, Link)]>,
    /// None if the cluster file has no zone key.
    trust: Option<Arc<Trust>>,
}

impl Client {
    /// Connects only when there is something to send. Call it inside a tokio runtime.
    pub fn new(cluster: &Cluster) -> Self {
        Self::with_patience(cluster, DEFAULT_PATIENCE)
    }

    /// As [`Client::new`], saying how long a replica may owe a reply before all that it owes is
    /// sent again on a new connection. One that is quite silent has a tenth of that, or 1.5 s.
    pub fn with_patience(cluster: &Cluster, patience: Duration) -> Self {
        let links = cluster.replicas.iter().map(|r| (r.id, Link::spawn(r.dns_address(), patience)));
        let trust = cluster.zone_key().map(|key| Arc::new(Trust::new(cluster.origin.clone(), key)));
        Self { links: links.collect(), trust: trust.ok() }
    }

    /// A client with connections of its own, as each registrar of a gateway should have. It shares
    /// with this one the seals and signatures that either has verified.
    pub fn sibling(&self, cluster: &Cluster) -> Self {
        Self { trust: self.trust.clone(), ..Self::new(cluster) }
    }

    /// Shares what is known of the roster.
    pub(crate) fn trusting(self, trust: Arc<Trust>) -> Self {
        Self { trust: Some(trust), ..self }
    }

    /// Sends the update to all replicas until f+1 sign the same final answer. Gives up at
    /// `deadline`, or shortly before the signature expires if that comes first.
    pub async fn submit(&self, update: &SignedUpdate, deadline: impl Into<Instant>) -> Outcome {
        self.submit_for_receipt(update, deadline).await.0
    }

    /// As [`Client::submit`], with the proof of an outcome that the sites have given.
    pub async fn submit_for_receipt(
        &self,
        update: &SignedUpdate,
        deadline: impl Into<Instant>,
    ) -> (Outcome, Option<Receipt>) {
        let unsent = |rcode, reason| {
            (Outcome::Refused { rcode, reason: Some(reason), sites: Vec::new() }, None)
        };
        if update.bytes().len() > MAX_MESSAGE_BYTES {
            return unsent(Refusal::TooLarge.rcode(), Refusal::TooLarge.to_string());
        }
        let Some(trust) = &self.trust else {
            return unsent(Rcode::NOTAUTH, "the cluster file lacks the zone's DNSKEY".into());
        };
        let deadline = deadline.into().min(last_safe_moment(update));
        let mut tally = Tally::new(trust, update);
        let decided = SetOnce::new();
        let mut streams = Vec::with_capacity(self.links.len());
        for (site, link) in self.links.iter() {
            streams.push(Box::pin(replies(*site, link, update, &decided)));
        }
        let mut replies = stream::select_all(streams);
        while Instant::now() < deadline
            && let Ok(Some((site, reply))) = timeout_at(deadline, replies.next()).await
        {
            if let Some(settled) = tally.count(site, reply, SystemTime::now()) {
                return settled;
            }
        }
        (tally.give_up(SystemTime::now()), None)
    }
}

fn last_safe_moment(update: &SignedUpdate) -> Instant {
    let left = update.expiry().duration_since(SystemTime::now()).unwrap_or_default();
    Instant::now() + left.saturating_sub(EXPIRY_MARGIN.min(update.lifetime / 4))
}

/// One site's replies to the same bytes, sent again and again. Once any site has `decided`, the
/// others need no room to say the same.
fn replies(
    site: Site,
    link: &Link,
    update: &SignedUpdate,
    decided: &SetOnce<()>,
) -> impl Stream<Item = (Site, Reply)> {
    stream::unfold((Backoff::default(), None, false), move |state| async move {
        let (mut backoff, mut was_signed, mut was_busy) = state;
        loop {
            match was_signed {
                Some(true) => sleep(SIGN_AGAIN).await,
                Some(false) => backoff.wait().await,
                None => {}
            }
            if was_busy {
                tokio::select! {
                    biased;
                    _ = decided.wait() => {}
                    () = link.turn_to_insist() => {}
                }
            }
            let reply = link.exchange(update).await;
            was_signed = Some(reply.as_ref().is_some_and(Reply::is_signed));
            was_busy = reply.as_ref().is_some_and(Reply::is_busy);
            if let Some(reply) = reply {
                if reply.is_signed() {
                    let _already = decided.set(());
                }
                return Some(((site, reply), (backoff, was_signed, was_busy)));
            }
        }
    })
}
