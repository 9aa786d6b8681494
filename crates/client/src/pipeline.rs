//! Sending a long series of one registrar's updates, many at a time.
//!
//! They keep their order as those of a [`Client`] do. But an update's timeout and its signature's
//! lifetime count from its turn, so any number may wait for each other.
//!
//! Rule: once an outcome is unknown, no update is sent for the first time.
//! `journal/pipelined-scripts.md` has the reasons.

use crate::{
    Client, Cluster, DEFAULT_LIFETIME, Outcome, Receipt, RegistrarKey, Update,
    window::{Room, Window},
};
use septet_ledger::update::Request;
use septet_server::Sequencer;
use septet_zone::Name;
use std::{
    sync::Arc,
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
    sequencer: Sequencer,
    window: Window,
    stopped: SetOnce<()>,
}

/// The end of one update. It keeps its room in the window until this is dropped.
pub struct Finished {
    /// `None` if it was never sent, because the pipeline had stopped before its turn.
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
            sequencer: Sequencer::default(),
            window,
            stopped: SetOnce::new(),
        }))
    }

    /// Waits for room in the window, and puts `update` behind all so far. Gives the future that
    /// sends it, which the caller should spawn.
    pub async fn push(&self, update: Update) -> impl Future<Output = Finished> + use<> {
        let (this, shared) = (self.clone(), &self.0);
        let lifetime = DEFAULT_LIFETIME.max(shared.timeout);
        let sign = move |key: &_| (update.sign(key, SystemTime::now(), lifetime), Instant::now());
        let (signed, signed_at) = sign(&shared.key);
        // One that the sites cannot parse has no cost, but it takes memory here.
        let cost_us = Request::parse(signed.bytes().clone(), &shared.origin)
            .map_or(4 * signed.bytes().len(), |request| request.cost_us() as usize);
        let room = shared.window.enter(cost_us).await;
        let place = shared.sequencer.enter(signed.bytes(), signed.claim(&shared.origin));
        async move {
            let Shared { client, key, timeout, window, stopped, .. } = &*this.0;
            if !place.turn().await || stopped.initialized() {
                this.stop();
                return Finished { outcome: None, receipt: None, _room: Some(room) };
            }
            let signed = if signed_at.elapsed() > MAX_SIGNATURE_AGE { sign(key).0 } else { signed };
            let sent_at = Instant::now();
            let sending = client.submit_unless(this.stopped(), &signed, sent_at + *timeout);
            let Some((outcome, receipt)) = sending.await else {
                return Finished { outcome: None, receipt: None, _room: Some(room) };
            };
            let _room = window.note_outcome(room, sent_at.elapsed());
            match outcome {
                Outcome::Unknown { .. } => this.stop(),
                _ => place.leave_with(true, receipt.as_ref().and_then(Receipt::room)),
            }
            Finished { outcome: Some(outcome), receipt, _room }
        }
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
