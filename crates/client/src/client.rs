//! Sending an update to every site, again and again, until enough of them agree.

use crate::{
    Cluster, Outcome, Receipt, SignedUpdate,
    channel::channel,
    congestion::{BySigner, Congestion, Permit},
    link::{Backoff, Link, ReplyTo},
    tally::{Reply, Tally},
    trust::Trust,
    update::Wait,
};
use domain::base::iana::Rcode;
use futures::{FutureExt, StreamExt, future::OptionFuture, stream::FuturesUnordered};
use septet_ledger::{
    Site,
    update::{Refusal, limits::MAX_MESSAGE_BYTES},
};
use septet_server::{BEHIND_UNKNOWN, BUSY, OVERTAKEN, REPEAT_WAIT, Sequencer};
use std::{
    future::pending,
    pin::pin,
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

/// A replica that cannot order an update says SERVFAIL sooner than this.
const DEFAULT_PATIENCE: Duration = Duration::from_secs(15);

/// Sending stops this long before the signature expires, or a quarter of the time left if that is
/// less: room for clocks that differ. Once it has expired, no replica can tell its outcome.
const EXPIRY_MARGIN: Duration = Duration::from_secs(20);

/// A site that has signed is asked again within this time. Its next incarnation may answer by then,
/// with the key that the roster now wants, or it may have a newer seal to show.
const SIGN_AGAIN: Duration = Duration::from_millis(750);
/// But not before this, since the signatures of far sites come up to a round trip after its own.
const SIGNATURES_APART: Duration = Duration::from_millis(375);

/// Connections to all replicas of a cluster. Clones share them, and may have thousands of
/// updates in flight. Each replica has its own queue, so one that stalls holds up no other.
///
/// Updates of the same name, or of names above and below each other, take effect in the order in which
/// their submissions were first polled: the later is sent only when the earlier has its outcome.
/// If that stays unknown, the later is not sent, and its outcome is unknown too. A submission that
/// begins after the earlier one has returned is not held back.
///
/// The same holds for any updates of one registrar that may not all fit its quota. Each outcome
/// tells how much room is left, so the first update of each registrar goes alone.
///
/// When the sites have no room for more of one registrar's updates, the rest wait in the client, in their order.
#[derive(Clone)]
pub struct Client {
    links: Arc<[(Site, Link)]>,
    /// None if the cluster file has no zone key.
    trust: Option<Arc<Trust>>,
    sequencer: Option<Sequencer>,
    congestion: Arc<BySigner>,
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
        Self {
            links: links.collect(),
            trust: trust.ok(),
            sequencer: Some(Sequencer::default()),
            congestion: Arc::default(),
        }
    }

    /// Makes it, and its siblings, send every update at once, in an order that a hostile site can
    /// change. That suits updates of many senders, which must not wait for each other.
    pub fn unordered(self) -> Self {
        Self { sequencer: None, ..self }
    }

    /// Makes it go on sending when the sites have no room, as an attacker would. That is for tests: it
    /// gets no more saved. See `journal/bug-392-overload.md`.
    pub fn unpaced(self) -> Self {
        Self { congestion: Arc::new(BySigner::unlimited()), ..self }
    }

    /// A client with connections of its own, as each registrar of a gateway should have. It shares
    /// with this one the seals and signatures that either has verified.
    pub fn sibling(&self, cluster: &Cluster) -> Self {
        let sequencer = self.sequencer.as_ref().map(|_| Sequencer::default());
        Self { trust: self.trust.clone(), sequencer, ..Self::new(cluster) }
    }

    /// Sends the update to all replicas until f+1 sign the same final answer. Gives up at
    /// `deadline`, or shortly before the signature expires if that comes first.
    ///
    /// If `nsupdate` has signed it, the call may last until 1.05 s after its start, so that `nsupdate`
    /// cannot make the same bytes twice. That holds up no other update.
    pub async fn submit(&self, update: &SignedUpdate, deadline: impl Into<Instant>) -> Outcome {
        self.submit_for_receipt(update, deadline).await.0
    }

    /// As [`Client::submit`], with the proof of an outcome that the sites have given.
    pub async fn submit_for_receipt(
        &self,
        update: &SignedUpdate,
        deadline: impl Into<Instant>,
    ) -> (Outcome, Option<Receipt>) {
        let due_at = update.may_be_made_twice.then(|| Instant::now() + REPEAT_WAIT);
        let (outcome, receipt) = self.decide(update, deadline.into()).await;
        let must_wait = receipt.as_ref().is_some_and(|it| update.wait_after(it).is_some());
        if let Some(due_at) = due_at.filter(|_| must_wait) {
            sleep_until(due_at).await;
        }
        (outcome, receipt)
    }

    /// The same, but any [wait](SignedUpdate::wait_after) is left to the caller.
    pub(crate) async fn decide(
        &self,
        update: &SignedUpdate,
        deadline: Instant,
    ) -> (Outcome, Option<Receipt>) {
        self.submit_unless(pending(), update, deadline, || ()).await.expect("it is never stopped")
    }

    /// The same, but None if `stopped` ends before the update is first sent. Whatever is submitted after
    /// the call of `on_sent` is behind it on each connection.
    pub(crate) async fn submit_unless(
        &self,
        stopped: impl Future<Output = ()>,
        update: &SignedUpdate,
        deadline: impl Into<Instant>,
        on_sent: impl FnOnce(),
    ) -> Option<(Outcome, Option<Receipt>)> {
        let unsent = |rcode, reason| {
            Some((Outcome::Refused { rcode, reason: Some(reason), sites: Vec::new() }, None))
        };
        if update.bytes().len() > MAX_MESSAGE_BYTES {
            return unsent(Refusal::TooLarge.rcode(), Refusal::TooLarge.to_string());
        }
        let Some(trust) = &self.trust else {
            return unsent(Rcode::NOTAUTH, "the cluster file lacks the zone's DNSKEY".into());
        };
        let deadline = deadline.into().min(last_safe_moment(update));
        let unknown = |reason: &str| {
            Some((Outcome::Unknown { until: update.expiry(), reason: Some(reason.into()) }, None))
        };
        let place =
            self.sequencer.as_ref().map(|it| it.enter(update.bytes(), update.claim(&trust.origin)));
        if let Some(place) = &place
            && timeout_at(deadline, place.turn()).await != Ok(true)
        {
            return unknown(BEHIND_UNKNOWN);
        }
        let congestion = self.congestion.get(&update.signer);
        let permit = tokio::select! {
            biased;
            () = stopped => return None,
            permit = timeout_at(deadline, congestion.permit(deadline)) => permit,
        };
        let Ok(permit) = permit else { return unknown(BUSY) };
        let (mut tally, sent_at) = (Tally::new(trust, update), Instant::now());
        // Thousands may wait for a permit, and need no memory for this yet.
        let settled =
            Box::pin(self.ask_until(deadline, update, (&congestion, permit), &mut tally, on_sent))
                .await;
        congestion.note_end(sent_at.elapsed());
        let is_known = settled.as_ref().is_some_and(|it| !matches!(it.0, Outcome::Unknown { .. }));
        let room = settled.as_ref().and_then(|it| it.1.as_ref()?.room());
        place.into_iter().for_each(|place| place.leave_with(is_known, room));
        settled.or_else(|| Some((tally.give_up(SystemTime::now()), None)))
    }

    /// Each site has the update once at a time, and is sent it again some time after each reply.
    /// The usual update needs one channel and one timer, and replies after its outcome are not parsed.
    async fn ask_until(
        &self,
        deadline: Instant,
        update: &SignedUpdate,
        (congestion, permit): (&Congestion, Permit<'_>),
        tally: &mut Tally<'_>,
        on_sent: impl FnOnce(),
    ) -> Option<(Outcome, Option<Receipt>)> {
        let start = Some(Instant::now()).filter(|now| *now < deadline)?;
        // It holds one reply for each site at most.
        let (sender, mut replies) = channel();
        let send = |to: usize| self.links[to].1.send(update, ReplyTo::new(to, sender.clone()));
        (0..self.links.len()).for_each(send);
        on_sent();

        let (mut permit, mut retry) = (Some(permit), None);
        let (mut signers, mut has_new_signer) = (Vec::new(), false);
        let (mut have_signed, mut are_full, mut obstacles) = (Vec::new(), Vec::new(), 0);
        let (mut backoffs, mut pauses) = (Vec::new(), FuturesUnordered::new());
        let mut timer = pin!(sleep_until(deadline.min(start + SIGN_AGAIN)));
        let threshold = crate::cluster::threshold(self.links.len());
        // Rule: hostile sites alone cannot make a sender wait. So further signatures have until the timer.
        let is_overtaken = |(_, receipt): &(_, Option<Receipt>), found_it_new| {
            receipt.as_ref().is_some_and(|it| update.is_overtaken(it, found_it_new))
        };
        let is_last_word = |settled: &(_, Option<Receipt>), found_it_new| {
            settled.1.as_ref().and_then(|it| update.wait_after(it)) != Some(Wait::InDoubt)
                && !is_overtaken(settled, found_it_new)
        };
        let (mut settled, mut found_it_new) = (None, false);
        loop {
            tokio::select! {
                biased;
                (from, frame) = replies.receive() => {
                    let reply = frame.and_then(|frame| Reply::parse(&frame));
                    let is_signed = reply.as_ref().is_some_and(Reply::is_signed);
                    let signed = reply.as_ref().and_then(|it| it.signed.as_ref());
                    found_it_new |= signed.is_some_and(|it| !it.signature.is_overtaken());
                    let is_busy = reply.as_ref().map(Reply::is_busy);
                    let count = |reply| tally.count(self.links[from].0, reply, SystemTime::now());
                    let mut pause = |to: usize| {
                        backoffs.resize_with(self.links.len(), Backoff::default);
                        pauses.push(sleep(backoffs[to].next_pause()).map(move |()| to));
                    };
                    settled = reply.and_then(count).or(settled);
                    if settled.as_ref().is_some_and(|it| is_last_word(it, found_it_new)) {
                        break;
                    } else if is_signed {
                        if !signers.contains(&from) {
                            signers.push(from);
                            has_new_signer = true;
                        }
                        // An honest site has decided it, and the others need no room to say the same.
                        if signers.len() >= threshold {
                            are_full.drain(..).for_each(pause);
                        }
                        have_signed.push((from, Instant::now() + SIGNATURES_APART));
                    } else if is_busy == Some(true) && signers.len() < threshold {
                        are_full.push(from);
                        // Rule: hostile sites alone can neither slow the client down nor keep it from that.
                        if are_full.len() >= threshold && retry.is_none() {
                            let kept = permit.take().and_then(|it| congestion.note_turned_away(it));
                            retry = Some(Box::pin(congestion.next_permit(kept, deadline)));
                        }
                    } else {
                        // An update that the sites cannot decide must not keep others from being sent.
                        obstacles += usize::from(is_busy == Some(false));
                        permit.take_if(|_| obstacles >= threshold);
                        pause(from);
                    }
                }
                () = &mut timer => {
                    if settled.is_some() {
                        break;
                    }
                    let now = Some(Instant::now()).filter(|now| *now < deadline)?;
                    have_signed.extract_if(.., |(_, due)| *due <= now).for_each(|(to, _)| send(to));
                    // That site may be honest, so its word is worth one round without a permit.
                    if std::mem::take(&mut has_new_signer) || retry.is_none() {
                        are_full.drain(..).for_each(send);
                    }
                    let pause = if have_signed.is_empty() { SIGN_AGAIN } else { SIGNATURES_APART };
                    timer.as_mut().reset(deadline.min(now + pause));
                }
                Some(next) = OptionFuture::from(retry.as_mut()) => {
                    (permit, retry) = (Some(next), None);
                    are_full.drain(..).for_each(send);
                }
                Some(to) = pauses.next() => send(to),
            }
        }
        congestion.note_outcome();
        if settled.as_ref().is_some_and(|it| is_overtaken(it, found_it_new)) {
            let reason = Some(OVERTAKEN.into());
            return Some((Outcome::Unknown { until: update.expiry(), reason }, None));
        }
        settled
    }
}

fn last_safe_moment(update: &SignedUpdate) -> Instant {
    let left = update.expiry().duration_since(SystemTime::now()).unwrap_or_default();
    Instant::now() + left.saturating_sub(EXPIRY_MARGIN.min(left / 4))
}
