//! Drives the [`Pacemaker`] for one epoch's engine: it passes events on with the time, and sleeps
//! until the verdict is to quit. The rules are in [`septet_protocol::pacemaker`].

use super::{PeerHealth, leaders::Leaders};
use crate::{
    dates::Dates,
    mempool::{Chair, Mempool},
    net::budget::Budgets,
};
use commonware_consensus::types::Participant;
use commonware_macros::select;
use commonware_runtime::Clock;
use commonware_utils::sync::Mutex;
use septet_follower::{Chain, Node, runtime::Watched};
use septet_ledger::Terms;
use septet_protocol::pacemaker::{Event, Pacemaker, Readings, Reason, Verdict};
use std::{sync::Arc, time::Duration};

/// What a timer reads, and whom it tells of a new term.
pub struct Surroundings {
    pub node: Arc<Node>,
    pub chain: Arc<Chain>,
    pub dates: Arc<Dates>,
    pub budgets: Arc<Budgets>,
    pub health: Arc<PeerHealth>,
    pub mempool: Arc<Mempool>,
}

/// The timer of one epoch's engine.
pub struct ViewTimer {
    around: Surroundings,
    leaders: Leaders,
    epoch: u64,
    pub terms: Terms,
    /// The first view of the term that the mempool knows of, and why this replica has quit it, if it has.
    term: Mutex<(u64, Option<Reason>)>,
    /// Counts the events that can change a verdict.
    news: Watched<u64>,
}

impl ViewTimer {
    pub fn new(around: Surroundings, leaders: Leaders, epoch: u64) -> Self {
        let (schedule, now) = (leaders.schedule(), around.health.now());
        let terms = schedule.terms();
        around.health.pacemaker(|it| it.begin_epoch(epoch, schedule, now));
        let timer =
            Self { around, leaders, epoch, terms, term: Mutex::default(), news: Watched::new(0) };
        timer.follow_term();
        timer
    }

    /// Tells the pacemaker what has happened in `view`.
    pub fn step(&self, view: u64, event: Event) {
        let now = self.around.health.now();
        self.around.health.pacemaker(|it| it.step((self.epoch, view), event, now));
        match event {
            Event::Certified | Event::Nullified | Event::Finalized => self.follow_term(),
            Event::Vote { nullifies: true, .. } | Event::OutOfMemory { .. } | Event::BlockLost => {}
            _ => return,
        }
        self.news.update(|count| *count += 1);
    }

    /// `voter` has voted in `view`, for its block or to nullify it.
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

    /// The view that the engine is in.
    pub fn view(&self) -> u64 {
        self.ask(|it| it.view(self.epoch))
    }

    /// The same with its epoch, and the time.
    pub fn round_and_time(&self) -> ((u64, u64), std::time::Duration) {
        ((self.epoch, self.view()), self.around.health.now())
    }

    /// The same view, or a later one in which it has voted.
    pub fn furthest_view(&self) -> u64 {
        self.ask(|it| it.furthest_view(self.epoch))
    }

    /// Whether f + 1 voters have sent a certificate for `view`, or for a later one.
    pub fn has_honest_site_reached(&self, view: u64) -> bool {
        self.ask(|it| it.sites_that_reached((self.epoch, view))) > self.around.node.cluster.faults()
    }

    /// Whether the log has left this epoch, so that all further blocks are void.
    pub fn is_epoch_over(&self) -> bool {
        self.around.chain.head.with(|head| head.progress.epoch > self.epoch)
    }

    /// Returns once this replica may propose or vote for a block in `view`.
    pub async fn permit(&self, clock: &impl Clock, view: u64) {
        self.wait(clock, || {
            let is_in_term = self.quit().is_none() || self.lacks_dates();
            let is_permitted = is_in_term
                && self.ask(|it| it.admits((self.epoch, view), self.around.health.now()));
            (!is_permitted).then_some(self.around.node.timing.pace)
        })
        .await
    }

    /// Returns once this replica's earlier blocks leave room for its next. If the mempool `is_crowded`, only
    /// a late block is waited for: longer gaps would make larger blocks, which are later still.
    pub async fn uncongested(&self, clock: &impl Clock, is_crowded: bool) {
        self.wait(clock, || {
            let now = self.around.health.now();
            let wait = self.ask(|it| it.wait_to_propose(self.epoch, now));
            let wait = wait.map(|it| if is_crowded { Duration::ZERO } else { it });
            Some(wait.unwrap_or(self.around.node.timing.pace)).filter(|it| !it.is_zero())
        })
        .await
    }

    /// Returns when the engine should vote to nullify its current view. It does not while
    /// [no quorum agrees on the date](crate::dates::quorum).
    pub fn expiry<C: Clock>(
        self: &Arc<Self>,
        clock: Arc<C>,
    ) -> impl Future<Output = ()> + Send + 'static + use<C> {
        let timer = self.clone();
        async move {
            let left = || match timer.verdict() {
                (Verdict::WaitUntil(time), now) => Some(time - now),
                (Verdict::Quit(_), _) => {
                    timer.lacks_dates().then_some(timer.around.node.timing.pace)
                }
            };
            timer.wait(&*clock, left).await
        }
    }

    /// Waits for as long as `left` gives a time, and asks it again after that time or after news.
    async fn wait(&self, clock: &impl Clock, left: impl Fn() -> Option<Duration>) {
        loop {
            let seen = self.news.get();
            let Some(time) = left() else { return };
            select! {
                _ = clock.sleep(time) => {},
                _ = self.news.until(|count| *count != seen) => {},
            }
        }
    }

    fn lacks_dates(&self) -> bool {
        self.around.dates.quorum.is_lacking.get()
    }

    fn quit(&self) -> Option<Reason> {
        match self.verdict().0 {
            Verdict::Quit(reason) => Some(reason),
            Verdict::WaitUntil(_) => None,
        }
    }

    /// Also gives the time at which it was asked for.
    fn verdict(&self) -> (Verdict, Duration) {
        let Surroundings { chain, budgets, health, mempool, .. } = &self.around;
        let peers = self.leaders.members().iter().map(|(peer, _)| peer);
        let starting = peers.clone().filter(|it| health.is_peer_starting(it));
        let starting = &Vec::from_iter(starting.map(|it| it.site));
        let silences = &peers.map(|it| (it.site, budgets.silence(&it.identity))).collect();
        let (start, before) = *self.term.lock();
        let (owed_for, complaints, load) = mempool.grievances((self.epoch, start));
        let is_founding = !chain.head.with(|head| head.progress.renewal.whole);
        let (readings, now) = (
            Readings { silences, starting, owed_for, complaints, load, is_founding },
            health.now(),
        );
        let verdict = health.pacemaker(|it| it.verdict(self.epoch, readings, now));
        let reason = if let Verdict::Quit(reason) = verdict { Some(reason) } else { None };
        self.term.lock().1 = reason;
        if let Some(reason) = reason.filter(|it| before.is_none() && *it != Reason::ViewUsed) {
            let (site, view) = (self.leaders.of(start).site, self.view() - start + 1);
            tracing::debug!(site, view, ?reason, ?owed_for, "this replica quits the leader's term");
            match reason {
                Reason::Silent => tracing::debug!(site, "a silent leader's term is cut short"),
                Reason::Complaints => tracing::info!(site, "the leader has drawn complaints"),
                _ => {}
            }
        }
        (verdict, now)
    }

    /// Tells the mempool if the engine has entered a new term. While a deputy leads, updates are passed
    /// on to the next chair already, so that its first block owes them.
    fn follow_term(&self) {
        let (start, terms) = (self.terms.start(self.view()), self.terms);
        let before = self.term.lock().0;
        if before == start {
            return;
        }
        *self.term.lock() = (start, None);
        if self.is_epoch_over() {
            return;
        }
        if terms.has_chair(start) && start > 1 {
            tracing::info!(site = self.leaders.of(start).site, "another site leads");
        }
        let chaired =
            |start| [start, terms.next_start(start)].into_iter().find(|it| terms.has_chair(*it));
        if before == 0 || chaired(before) != chaired(start) {
            let chair = |start| Chair { term: (self.epoch, start), peer: self.leaders.of(start) };
            let chair =
                chaired(start).map(chair).filter(|it| it.peer.site != self.around.node.site);
            self.around.mempool.begin_term(chair);
        }
    }

    fn ask<R>(&self, question: impl FnOnce(&Pacemaker) -> R) -> R {
        self.around.health.pacemaker(|it| question(it))
    }
}
