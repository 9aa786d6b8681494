//! Sending a long series of one registrar's updates, many at a time.
//!
//! They keep their order as those of a [`Client`] do, but mostly without waiting for each other: each
//! [says what it follows](crate::series), and is signed again if the sites find it out of turn. An update's
//! timeout and its signature's lifetime count from when it is sent.
//!
//! Rule: once an outcome is unknown, no update is sent for the first time.
//! `journal/pipelined-scripts.md` has the reasons.

use crate::{
    Client, Cluster, DEFAULT_LIFETIME, Outcome, Receipt, RegistrarKey, SignedUpdate, Update,
    series::{Series, Turn},
    window::{Room, Window},
};
use septet_ledger::update::{
    Precedence, Predecessor, Refusal, Request, Reserve, limits::MAX_MESSAGE_BYTES,
};
use septet_zone::Name;
use std::{
    sync::{Arc, Once},
    time::{Duration, SystemTime},
};
use tokio::{sync::SetOnce, time::Instant};

/// An update that has waited longer for its turn is signed anew. No site has seen the old signature.
const MAX_SIGNATURE_AGE: Duration = Duration::from_secs(1);

/// Signs and sends one registrar's updates. Clones share their order and their window.
#[derive(Clone)]
pub struct Pipeline(Arc<Shared>);

struct Shared {
    client: Client,
    origin: Name,
    key: RegistrarKey,
    timeout: Duration,
    series: Series,
    probe: Once,
    is_order_enforced: SetOnce<bool>,
    window: Window,
    stopped: SetOnce<()>,
}

/// The end of one update. It keeps its room in the window until this is dropped.
pub struct Finished {
    /// `None` if it has no effect, because the pipeline had stopped before its turn.
    pub outcome: Option<Outcome>,
    /// The proof of an outcome that the sites have given.
    pub receipt: Option<Receipt>,
    _room: Option<Room>,
}

impl Pipeline {
    /// Has many updates open at a time, each for `timeout` at most. Call it inside a tokio runtime.
    pub fn parallel(cluster: &Cluster, key: RegistrarKey, timeout: Duration) -> Self {
        Self::new(cluster, key, timeout, Window::for_timeout(timeout))
    }

    /// The same, with one update at a time.
    pub fn serial(cluster: &Cluster, key: RegistrarKey, timeout: Duration) -> Self {
        Self::new(cluster, key, timeout, Window::of_one_update())
    }

    fn new(cluster: &Cluster, key: RegistrarKey, timeout: Duration, window: Window) -> Self {
        Self(Arc::new(Shared {
            client: Client::new(cluster).unordered(),
            origin: cluster.origin.clone(),
            key,
            timeout,
            series: Series::default(),
            probe: Once::new(),
            is_order_enforced: SetOnce::new(),
            window,
            stopped: SetOnce::new(),
        }))
    }

    /// Waits for room in the window, and puts `update` behind all so far. Gives the future that
    /// sends it, which the caller should spawn.
    pub async fn push(&self, update: Update) -> impl Future<Output = Finished> + use<> {
        let (this, shared) = (self.clone(), &self.0);
        let precedence = Precedence { reserve: shared.series.reserve(), follows: Vec::new() };
        let draft = self.sign(&update, precedence);
        let bytes = draft.signed.bytes();
        // One that the sites cannot parse has no cost, but it takes memory here.
        let cost_us = draft.request.as_ref().map_or(4 * bytes.len(), |it| it.cost_us() as usize);
        let room = shared.window.enter(cost_us).await;
        let mut turn = shared.series.enter(bytes, draft.signed.claim(&shared.origin));
        async move {
            let Some((outcome, receipt, took)) = this.send(&update, draft, &mut turn).await else {
                this.stop();
                return Finished { outcome: None, receipt: None, _room: Some(room) };
            };
            let _room = this.0.window.note_outcome(room, took);
            let was_prompt = this.0.window.is_prompt(took);
            match outcome {
                Outcome::Unknown { .. } => this.stop(),
                _ => turn.finish(was_prompt, receipt.as_ref().and_then(Receipt::room)).await,
            }
            Finished { outcome: Some(outcome), receipt, _room }
        }
    }

    /// Also gives how long the last try took. None if no signature of it can take effect.
    async fn send(
        &self,
        update: &Update,
        draft: Draft,
        turn: &mut Turn,
    ) -> Option<(Outcome, Option<Receipt>, Duration)> {
        let (Shared { client, timeout, stopped, .. }, mut unsent) = (&*self.0, Some(draft));
        loop {
            let follows = turn.may_follow()
                && tokio::select! {
                    biased;
                    is_enforced = self.is_order_enforced() => is_enforced,
                    _ = turn.overlapped_end() => false,
                };
            let precedence = turn.precedence(follows).await.filter(|_| !stopped.initialized())?;
            let is_plain = precedence == Precedence::default();
            let Draft { signed, request, .. } = unsent
                .take()
                .filter(|it| it.will_do_for(&precedence))
                .unwrap_or_else(|| self.sign(update, precedence));
            if !is_plain && signed.bytes().len() > MAX_MESSAGE_BYTES {
                turn.be_oldest().await;
                continue;
            }
            let sent_at = Instant::now();
            let on_sent = || request.iter().for_each(|it| turn.note_sent(Predecessor::of(it)));
            let sending =
                client.submit_unless(self.stopped(), &signed, sent_at + *timeout, on_sent);
            let (outcome, receipt) = sending.await?;
            if is_plain || !is_out_of_turn(receipt.as_ref()) {
                return Some((outcome, receipt, sent_at.elapsed()));
            }
            turn.step_back().await;
        }
    }

    fn sign(&self, update: &Update, precedence: Precedence) -> Draft {
        let Shared { key, origin, timeout, .. } = &*self.0;
        let lifetime = DEFAULT_LIFETIME.max(*timeout);
        let signed = update.sign_after(&precedence, key, SystemTime::now(), lifetime);
        let request = Request::parse(signed.bytes().clone(), origin).ok();
        Draft { signed, request, precedence, signed_at: Instant::now() }
    }

    /// Older sites ignore what an update follows. So the first call sends an empty update, which follows
    /// one that never comes.
    async fn is_order_enforced(&self) -> bool {
        self.0.probe.call_once(|| {
            let this = self.clone();
            tokio::spawn(async move {
                let Shared { client, origin, timeout, is_order_enforced, .. } = &*this.0;
                let never =
                    Precedence { follows: vec![Predecessor::default()], ..Default::default() };
                let probe = this.sign(&Update::new(origin), never).signed;
                let (_, receipt) = client.decide(&probe, Instant::now() + *timeout).await;
                let _only_once = is_order_enforced.set(is_out_of_turn(receipt.as_ref()));
            });
        });
        *self.0.is_order_enforced.wait().await
    }

    /// Sends no further update. Those that were sent still wait for their outcomes.
    pub fn stop(&self) {
        let _already = self.0.stopped.set(());
    }

    /// Waits for [`Self::stop`], or for the first unknown outcome.
    pub async fn stopped(&self) {
        self.0.stopped.wait().await;
    }
}

/// A signature of an update, which no site has seen yet.
struct Draft {
    signed: SignedUpdate,
    request: Option<Request>,
    precedence: Precedence,
    signed_at: Instant,
}

impl Draft {
    /// A reserve shrinks as earlier updates end, and one that is a little too large does no harm.
    fn will_do_for(&self, wanted: &Precedence) -> bool {
        let parts = |it: Reserve| [it.bytes, it.deletions, it.redirections];
        let mut pairs = parts(self.precedence.reserve).into_iter().zip(parts(wanted.reserve));
        self.signed_at.elapsed() <= MAX_SIGNATURE_AGE
            && self.precedence.follows == wanted.follows
            && pairs.all(|(own, wanted)| (wanted..=wanted.saturating_mul(2)).contains(&own))
    }
}

fn is_out_of_turn(receipt: Option<&Receipt>) -> bool {
    receipt.is_some_and(|it| it.extended_error == Refusal::OutOfTurn.extended_error())
}
