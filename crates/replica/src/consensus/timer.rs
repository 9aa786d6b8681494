//! Drives the [`Pacemaker`] for one epoch's engine: it passes events on with the time, and sleeps
//! until the verdict is to nullify. The rules for timeouts are in [`septet_protocol::pacemaker`].

use super::{PeerHealth, leaders::Leaders};
use crate::{dates::Dates, net::budget::Budgets};
use commonware_consensus::types::Participant;
use commonware_runtime::Clock;
use septet_follower::{Chain, Node, runtime::Watched};
use septet_ledger::Site;
use septet_protocol::pacemaker::{Awaited, Event, Pacemaker, Readings, Reason, Suspicion, Verdict};
use std::{sync::Arc, time::Duration};

/// The timer of one epoch's engine.
pub struct ViewTimer {
    node: Arc<Node>,
    chain: Arc<Chain>,
    dates: Arc<Dates>,
    budgets: Arc<Budgets>,
    health: Arc<PeerHealth>,
    leaders: Leaders,
    epoch: u64,
    /// Wakes a leader that waits for updates in an idle cluster.
    busy: Watched<()>,
}

impl ViewTimer {
    pub fn new(
        node: Arc<Node>,
        chain: Arc<Chain>,
        dates: Arc<Dates>,
        budgets: Arc<Budgets>,
        health: Arc<PeerHealth>,
        leaders: Leaders,
        epoch: u64,
    ) -> Self {
        health.pacemaker(|it| it.begin_epoch(epoch));
        Self { node, chain, dates, budgets, health, leaders, epoch, busy: Watched::new(()) }
    }

    /// Tells the pacemaker what has happened in `view`.
    pub fn step(&self, view: u64, event: Event) {
        let now = self.health.now();
        self.health.pacemaker(|it| it.step((self.epoch, view), event, now));
    }

    /// The engine has left `view`. It reports that before it waits in the next one.
    pub fn view_ended(&self, view: u64, has_block: bool) {
        self.step(view, Event::Left { has_block });
    }

    /// `voter` has voted in `view`, for its block or to give it up.
    pub fn note_vote(&self, voter: Participant, view: u64, nullifies: bool) {
        if let Some(site) = self.leaders.site_at(voter) {
            self.step(view, Event::Vote { site, nullifies });
        }
    }

    /// `peer` has sent a certificate for `view`.
    pub fn note_certificate(&self, peer: &[u8], view: u64) {
        if let Some((peer, _)) = self.leaders.members().iter().find(|it| it.0.identity == peer) {
            self.step(view, Event::CertificateFrom(peer.site));
        }
    }

    /// This replica has proposed or accepted a block in `view`.
    pub fn note_accepted(&self, view: u64, has_updates: bool) {
        self.step(view, Event::Accepted { has_updates });
    }

    /// The block of `view` is notarized, and has updates.
    pub fn note_updates(&self, view: u64) {
        self.step(view, Event::Busy);
        self.busy.set(());
    }

    /// The view that the engine is in.
    pub fn view(&self) -> u64 {
        self.ask(|it| it.view(self.epoch))
    }

    /// Whether f + 1 voters have sent a certificate for `view`, or for a later one.
    pub fn has_honest_site_reached(&self, view: u64) -> bool {
        self.ask(|it| it.sites_that_reached((self.epoch, view))) > self.node.cluster.faults()
    }

    /// Never returns if this replica is neither to propose nor to vote for a block in `view`.
    pub async fn permit(&self, view: u64) {
        if self.ask(|it| it.abstains((self.epoch, view))) {
            std::future::pending().await
        }
    }

    /// Returns once the leader of `view` must propose, even if it has nothing. A voter that is not
    /// idle has passed on the block that made it so, and the leader then stops idling too.
    pub fn proposal_time<'a>(&'a self, clock: &impl Clock, view: u64) -> impl Future + Send + 'a {
        let timing = &self.node.timing;
        let (paced, idled) = (clock.sleep(timing.pace), clock.sleep(timing.idle));
        async move {
            paced.await;
            commonware_macros::select! {
                _ = idled => {},
                _ = self.busy.until(|()| !self.ask(|it| it.is_idle((self.epoch, view)))) => {},
            }
        }
    }

    /// Returns when the engine should give its current view up. No view is given up while
    /// [no quorum agrees on the date](crate::dates::quorum).
    pub fn expiry<C: Clock>(
        self: &Arc<Self>,
        clock: Arc<C>,
        awaited: Awaited,
    ) -> impl Future<Output = ()> + Send + 'static + use<C> {
        let (timer, view) = (self.clone(), self.view());
        if !self.ask(|it| it.has_entered((self.epoch, view))) {
            let (leader, sealed_height) = (self.leaders.of(view).site, self.chain.sealed.height());
            self.step(view, Event::Entered { leader, sealed_height });
        }
        async move {
            loop {
                let now = timer.health.now();
                match timer.verdict(view, awaited, now) {
                    Verdict::WaitUntil(time) => clock.sleep(time - now).await,
                    Verdict::Nullify { leader, reason } => break log(leader, reason),
                }
            }
            timer.dates.quorum.is_lacking.until(|is_lacking| !*is_lacking).await;
        }
    }

    fn verdict(&self, view: u64, awaited: Awaited, now: Duration) -> Verdict {
        let peers = self.leaders.members().iter().map(|(peer, _)| peer);
        let silences = &peers.map(|it| (it.site, self.budgets.silence(&it.identity))).collect();
        let readings = Readings { silences, sealed_height: self.chain.sealed.height() };
        self.health.pacemaker(|it| it.verdict((self.epoch, view), awaited, readings, now))
    }

    fn ask<R>(&self, question: impl FnOnce(&Pacemaker) -> R) -> R {
        self.health.pacemaker(|it| question(it))
    }
}

fn log(site: Site, reason: Reason) {
    match reason {
        Reason::Timeout => tracing::debug!(site, "the leader's view has timed out"),
        Reason::OutOfMemory => tracing::debug!(site, "a view is given up for lack of memory"),
        Reason::Suspected(Suspicion::Silent) => {
            tracing::debug!(site, "a silent leader's turn is cut short")
        }
        Reason::Suspected(Suspicion::Lagging) => {
            tracing::debug!(site, "a lagging leader's turn is cut short")
        }
    }
}
