//! Decides when this replica gives a view up, and votes to nullify it.
//!
//! A replica may do that at any time, so nothing here bears on safety. There are seven rules, and
//! docs/latency.md shows what follows from them.
//!
//! 1. A view gets the time that an honest leader can need, by the table of delays.
//! 2. A leader waits for updates no longer than the pace of blocks, unless the cluster is idle.
//! 3. A leader that has fallen silent or [behind](super::laggards), or says that it
//!    [votes late](super::late_votes), is not waited for. No third site can bring that about.
//! 4. When f + 1 leaders overrun their time, one of them is honest, and the [`Backoff`] adds more.
//! 5. No view is given up while [no quorum agrees on the date](crate::dates::quorum).
//! 6. After many views without a finalization, the [`Throttle`] makes some of them last long.
//! 7. While f other sites are silent, behind or just back, the leader is honest, and so is given more time.
//!
//! The [return](super::returns) of a site takes back what the fourth and the sixth have added, and the
//! end of a [slowness](super::slowness) what the fourth has. Nothing is added to a view that f + 1 sites have
//! given up, since it cannot be finalized.

use super::{
    PeerHealth, attendance::Attendance, backoff::Backoff, laggards::Laggards, leaders::Leaders,
    throttle::Throttle,
};
use crate::{dates::Dates, net::budget::Budgets};
use commonware_consensus::types::Participant;
use commonware_runtime::Clock;
use commonware_utils::sync::Mutex;
use septet_follower::{Chain, Node, runtime::Watched};
use septet_protocol::{Peer, timing::MAX_EXTRA_SILENCE};
use std::{
    cmp::Ordering,
    sync::{Arc, OnceLock},
    time::Duration,
};

/// What the engine waits for in its current view.
#[derive(Clone, Copy, PartialEq)]
pub enum Awaited {
    /// The leader has named no block yet.
    Proposal,
    /// The block, and a quorum of votes for it.
    Votes,
}

/// The timer of one epoch's engine.
pub struct ViewTimer {
    node: Arc<Node>,
    chain: Arc<Chain>,
    dates: Arc<Dates>,
    budgets: Arc<Budgets>,
    health: Arc<PeerHealth>,
    leaders: Leaders,
    backoff: Arc<Mutex<Backoff>>,
    /// The view that the engine is in, and its timing once the engine has begun to wait in it.
    current: Mutex<(u64, Option<Timed>)>,
    /// The latest view whose block is known to be notarized and to have updates.
    busy_view: Watched<u64>,
    /// The latest view that failed after a site had refused a block of updates that this replica accepted.
    refused_view: Mutex<u64>,
    throttle: Mutex<Throttle>,
    attendance: Mutex<Attendance>,
    pub laggards: Arc<Mutex<Laggards>>,
    /// The first view in which this run's engine has waited.
    first_view: OnceLock<u64>,
}

/// All times are on the replica's uptime.
#[derive(Clone, Copy)]
struct Timed {
    view: u64,
    leader: Peer,
    /// By when an honest leader has proposed, and by when all votes for its block are here.
    proposal_due: Duration,
    votes_due: Duration,
    /// What the back-off adds to both.
    extra: Duration,
    began: Duration,
    /// The throttle's. A seal above this height ends it, since voters may have waited for that.
    pause: Duration,
    sealed_height: u64,
    has_expired: bool,
    /// This replica has accepted a block with updates, and a site has given the view up before its time.
    has_updates: bool,
    is_refused: bool,
    /// This replica refuses the updates, and shows that by giving the view up at once.
    refuses: bool,
}

impl ViewTimer {
    pub fn new(
        node: Arc<Node>,
        chain: Arc<Chain>,
        dates: Arc<Dates>,
        budgets: Arc<Budgets>,
        health: Arc<PeerHealth>,
        leaders: Leaders,
        backoff: Arc<Mutex<Backoff>>,
    ) -> Self {
        let throttle = Mutex::new(Throttle::new(node.timing.short_pause(node.cluster.faults())));
        Self {
            node,
            chain,
            dates,
            budgets,
            health,
            leaders,
            backoff,
            current: Mutex::new((1, None)),
            busy_view: Watched::new(0),
            refused_view: Mutex::default(),
            throttle,
            attendance: Mutex::default(),
            laggards: Arc::default(),
            first_view: OnceLock::new(),
        }
    }

    /// The view that the engine is in.
    pub fn view(&self) -> u64 {
        self.current.lock().0
    }

    /// The engine has left `view`. It reports that before it waits in the next one.
    pub fn view_ended(&self, view: u64, has_block: bool) {
        let mut current = self.current.lock();
        if view < current.0 {
            return;
        }
        self.throttle.lock().view_ended(view);
        if let (_, Some(timed)) = std::mem::replace(&mut *current, (view + 1, None)) {
            self.laggards.lock().view_ended(view, self.node.meter.now());
            if !has_block && timed.has_updates && timed.is_refused {
                *self.refused_view.lock() = view;
            }
            let overrun = self.overrun(&timed);
            let mut backoff = self.backoff.lock();
            if has_block && self.node.meter.now() <= timed.votes_due {
                backoff.limit(self.node.timing.overrun_once_on_time());
            }
            backoff.record(timed.leader.site, overrun);
        }
    }

    /// What a view that ends now counts for in the back-off: the time that it really took too long.
    ///
    /// The limit keeps the first step as short as what a view on time leaves. So disks are being
    /// probed before timeouts get long, and the end of their slowness is seen.
    fn overrun(&self, timed: &Timed) -> Duration {
        let Node { timing, meter, .. } = &*self.node;
        let extra = timed.extra.min(self.extra());
        let least = if timed.has_expired { extra + timing.slack } else { Duration::ZERO };
        let most = 2 * extra + timing.overrun_once_on_time();
        meter.now().saturating_sub(timed.votes_due + timed.pause).clamp(least, most)
    }

    /// The block of `view` is final, which also ends that view.
    pub fn view_finalized(&self, view: u64) {
        self.view_ended(view, true);
        let mut throttle = self.throttle.lock();
        throttle.finalized(view);
        if throttle.keeps_up() {
            self.health.returns.lock().renew();
            self.health.slowness.lock().renew();
        }
    }

    /// `voter` has voted in `view`, for its block or to give it up.
    pub fn note_vote(&self, voter: Participant, view: u64, nullifies: bool) {
        let now = self.node.meter.now();
        if !nullifies && self.leaders.site_at(voter) == Some(self.node.site) {
            self.health.late_votes.lock().note_voted(view, self.node.timing.slack, now);
        }
        // A late block is refused late. A site that only lacks time waits about as long as this one.
        let is_early = |timed: &Timed| now < timed.votes_due + timed.extra / 2;
        self.change(view, |timed| timed.is_refused |= nullifies && is_early(timed));
        // A site that is catching up votes in views that are long over.
        let is_recent = view.saturating_add(1) >= self.current.lock().0;
        let Some(site) = self.leaders.site_at(voter).filter(|_| is_recent) else { return };
        let missed = self.attendance.lock().note(site, view, nullifies);
        if missed >= self.leaders.members().len() as u64 {
            self.health.returns.lock().count(site, self.node.meter.now());
        }
    }

    /// This replica has proposed or accepted a block in `view`.
    pub fn note_accepted(&self, view: u64, has_updates: bool) {
        self.change(view, |timed| timed.has_updates |= has_updates);
        self.health.late_votes.lock().note_accepted(view, self.node.meter.now());
    }

    /// This replica has no memory for the updates of `view`.
    pub fn refuse_updates(&self, view: u64) {
        self.change(view, |timed| timed.refuses = true);
    }

    /// Whether a site has refused updates after the view `parent`, rather than lacked time for them.
    pub fn are_updates_refused_since(&self, parent: u64) -> bool {
        *self.refused_view.lock() > parent
    }

    fn change(&self, view: u64, change: impl FnMut(&mut Timed)) {
        self.current.lock().1.iter_mut().filter(|timed| timed.view == view).for_each(change);
    }

    /// Never returns if this replica is neither to propose nor to vote for a block in `view`.
    pub async fn permit(&self, view: u64) {
        if self.throttle.lock().pause(view).is_some() {
            std::future::pending().await
        }
    }

    /// A run does not pause in its first view, or restarts could keep a pause from ever ending.
    fn pause(&self, view: u64) -> Duration {
        let is_first = *self.first_view.get_or_init(|| view) == view;
        let pause = self.throttle.lock().pause(view).filter(|_| !is_first);
        if let Some(pause) = pause {
            tracing::warn!(?pause, "ordering pauses, as no view is finalized");
        }
        pause.unwrap_or_default()
    }

    /// The block of `view` is notarized, and has updates.
    pub fn note_updates(&self, view: u64) {
        if self.busy_view.get() < view {
            self.busy_view.update(|busy| *busy = view.max(*busy));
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
                _ = self.busy_view.until(|busy| !self.is_idle(view, *busy)) => {},
            }
        }
    }

    /// Hostile leaders alone cannot leave more than f views in a row without updates.
    fn is_idle(&self, view: u64, busy_view: u64) -> bool {
        view.saturating_sub(busy_view) > self.node.cluster.faults() as u64 + 1
    }

    /// Returns when the engine should give its current view up.
    pub fn expiry<C: Clock>(
        self: &Arc<Self>,
        clock: Arc<C>,
        awaited: Awaited,
    ) -> impl Future<Output = ()> + Send + 'static + use<C> {
        let (timer, timed) = (self.clone(), self.timed());
        let dates = self.dates.clone();
        let timeout = async move {
            let Node { timing, meter, identity, site: me, .. } = &*timer.node;
            let Peer { site, identity: leader } = timed.leader;
            let awaits_peer = awaited == Awaited::Proposal && leader != *identity;
            let due = if awaits_peer { timed.proposal_due } else { timed.votes_due };
            while timer.is_paused(&timed) {
                clock.sleep(timing.retry).await;
            }
            loop {
                let extra = timer.patience(&timed);
                let longest_silence =
                    timing.longest_silence(*me, site) + extra.min(MAX_EXTRA_SILENCE);
                let left = (due + extra).saturating_sub(meter.now());
                if left.is_zero() {
                    break tracing::debug!(site, "the leader's view has timed out");
                } else if timer.current.lock().1.is_some_and(|it| it.refuses) {
                    break tracing::debug!(site, "a view is given up for lack of memory");
                } else if awaits_peer && timer.budgets.silence(&leader) > longest_silence {
                    break tracing::debug!(site, "a silent leader's turn is cut short");
                } else if awaits_peer && timer.is_behind(&timed.leader, longest_silence) {
                    break tracing::debug!(site, "a lagging leader's turn is cut short");
                }
                let may_change = awaits_peer || !extra.is_zero();
                clock.sleep(if may_change { left.min(timing.pace) } else { left }).await;
            }
            timer.current.lock().1.iter_mut().for_each(|timed| timed.has_expired = true);
        };
        async move {
            timeout.await;
            dates.quorum.is_lacking.until(|is_lacking| !*is_lacking).await;
        }
    }

    /// What is now added to the time that the table of delays gives this view.
    fn patience(&self, timed: &Timed) -> Duration {
        let (Node { timing, cluster, site: me, .. }, budgets) = (&*self.node, &self.budgets);
        let extra = self.extra().min(timed.extra);
        let given_up = self.attendance.lock().given_up(timed.view);
        if given_up > cluster.faults() {
            return Duration::ZERO;
        }
        let is_away = |peer @ Peer { site, identity }: &Peer| {
            let allowance = timing.longest_silence(*me, *site);
            site != me && (budgets.silence(identity) > allowance || self.is_behind(peer, allowance))
        };
        // A lost packet can make the leader seem away too.
        let others = self.leaders.members().iter().filter(|it| it.0.site != timed.leader.site);
        let (away, present): (Vec<_>, Vec<_>) = others.partition(|(peer, _)| is_away(peer));
        let (returns, now) = (&self.health.returns, self.node.meter.now());
        let back =
            present.iter().filter(|it: &&&(Peer, _)| returns.lock().is_catching_up(it.0.site, now));
        // More than f are back after an outage, or if it was this site that was away.
        let away = Some(away.len() + back.count())
            .filter(|all| *all == cluster.faults())
            .unwrap_or(away.len());
        // Every other site's vote is needed. One that is still in an earlier view, as after a
        // restart, may learn of this one only when this replica gives it up.
        let is_hopeful = given_up == 0 && self.first_view.get() != Some(&timed.view);
        match away.cmp(&cluster.faults()) {
            Ordering::Less => extra,
            Ordering::Equal if is_hopeful => extra.max(timing.exchange),
            _ => extra.max(timing.retry),
        }
    }

    /// Older views prove nothing: a broken link may have lost their certificates, and stalled ordering.
    fn is_behind(&self, leader: &Peer, allowance: Duration) -> bool {
        let Node { timing, meter, cluster, .. } = &*self.node;
        let latest = meter.now().saturating_sub(allowance);
        let earliest = latest.saturating_sub(timing.longest_view(timing.idle));
        let votes_late = self.health.late_votes.lock().excuses(leader.site, cluster.faults());
        votes_late || self.laggards.lock().is_behind(&leader.identity, earliest..latest)
    }

    fn is_paused(&self, timed: &Timed) -> bool {
        let now = self.node.meter.now();
        now < timed.began + timed.pause
            && self.chain.sealed.height() <= timed.sealed_height
            && self.throttle.lock().pause(timed.view).is_some()
            && !self.health.returns.lock().ends_pause(timed.began, now)
    }

    /// What the back-off adds now.
    fn extra(&self) -> Duration {
        let mut backoff = self.backoff.lock();
        let PeerHealth { returns, slowness, .. } = &*self.health;
        let Node { timing, meter, .. } = &*self.node;
        // A lost packet looks like a short slowness, and what is kept for those stays.
        let is_long = backoff.extra() > 2 * timing.overrun_once_on_time();
        let is_over = is_long && slowness.lock().has_just_ended(meter.now());
        if returns.lock().take_news() || is_over {
            backoff.limit(timing.slack);
        }
        backoff.extra()
    }

    fn timed(&self) -> Timed {
        let Node { timing, meter, site: me, .. } = &*self.node;
        let (view, timed) = &mut *self.current.lock();
        *timed.get_or_insert_with(|| {
            let leader = self.leaders.of(*view);
            let is_idle = self.is_idle(*view, self.busy_view.get());
            let proposes_at = meter.now() + if is_idle { timing.idle } else { timing.pace };
            Timed {
                view: *view,
                leader,
                proposal_due: proposes_at + timing.proposal_timeout(*me, leader.site),
                votes_due: proposes_at + timing.view_timeout(*me, leader.site),
                extra: self.extra(),
                began: meter.now(),
                pause: self.pause(*view),
                sealed_height: self.chain.sealed.height(),
                has_expired: false,
                has_updates: false,
                is_refused: false,
                refuses: false,
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Replica, net::directory::public_key};
    use commonware_runtime::{Runner, Spawner, Supervisor, deterministic};
    use commonware_utils::ordered::Set;
    use septet_ledger::{Affairs, Site};

    /// The timer of site 7, which is 25 ms from all others.
    fn timer_on(ctx: &deterministic::Context) -> Arc<ViewTimer> {
        let (clock, start) = (ctx.child("meter"), ctx.current());
        let uptime = Arc::new(move || clock.current().duration_since(start).unwrap());
        let Replica { node, chain, dates, net, health, .. } =
            Replica::for_test_with(|config| config.uptime = uptime);
        let affairs = Affairs::at_genesis(&node.cluster);
        let members = Set::from_iter_dedup(affairs.roster.identities().iter().map(public_key));
        let leaders = Leaders::new(&chain.head, 0, &affairs, &members);
        let (budgets, backoff) = (net.budgets.clone(), Arc::new(Mutex::new(Backoff::new(7))));
        Arc::new(ViewTimer::new(node, chain, dates, budgets, health, leaders, backoff))
    }

    /// How long it waits in `view`, after `before`.
    fn wait_ms(view: u64, awaited: Awaited, before: impl FnOnce(&ViewTimer)) -> u128 {
        deterministic::Runner::default().start(|ctx| async move {
            let timer = timer_on(&ctx);
            timer.first_view.get_or_init(|| view - 1);
            timer.view_ended(view - 1, true);
            before(&timer);
            timer.expiry(Arc::new(ctx), awaited).await;
            timer.node.meter.now().as_millis() / 5 * 5
        })
    }

    #[test]
    fn only_an_idle_cluster_allows_a_leader_to_wait_for_updates() {
        assert_eq!(wait_ms(2, Awaited::Proposal, |_| {}), 25 + 50 + 60);
        assert_eq!(wait_ms(2, Awaited::Votes, |_| {}), 25 + 75 + 60);
        assert_eq!(wait_ms(12, Awaited::Votes, |timer| timer.note_updates(9)), 25 + 75 + 60);
        assert_eq!(wait_ms(12, Awaited::Votes, |timer| timer.note_updates(8)), 100 + 75 + 60);
    }

    #[test]
    fn a_silent_leader_is_waited_for_only_once_it_has_proposed() {
        let silence_site_2 = |timer: &ViewTimer| {
            for view in [1, 3, 4, 5, 6] {
                timer.budgets.charge(timer.leaders.of(view), 1, Duration::from_secs(1));
            }
        };
        assert_eq!(wait_ms(2, Awaited::Proposal, silence_site_2), 0);
        assert_eq!(wait_ms(2, Awaited::Votes, silence_site_2), 160);
        assert_eq!(wait_ms(3, Awaited::Proposal, silence_site_2), 135);
    }

    #[test]
    fn beside_two_sites_that_are_just_back_a_leader_is_given_more_time() {
        let wait_after = |silences: &[&[Site]]| {
            let note = |timer: &ViewTimer| {
                silences
                    .iter()
                    .for_each(|it| timer.health.note_absent(it, Vec::new(), Duration::ZERO));
            };
            wait_ms(3, Awaited::Votes, note)
        };
        assert_eq!(wait_after(&[&[], &[2, 6], &[]]), 160 + 400);
        assert_eq!(wait_after(&[&[2, 6], &[]]), 160, "they were only the last to be linked");
        assert_eq!(wait_after(&[&[], &[1, 2, 6], &[]]), 160, "an outage has ended");
    }

    #[test]
    fn beside_two_silent_sites_a_leader_is_given_more_time() {
        let silence_sites_2_and_6 = |timer: &ViewTimer| {
            for view in [1, 3, 4, 5] {
                timer.budgets.charge(timer.leaders.of(view), 1, Duration::from_secs(1));
            }
        };
        assert_eq!(wait_ms(3, Awaited::Votes, silence_sites_2_and_6), 160 + 400);
        assert_eq!(wait_ms(2, Awaited::Votes, silence_sites_2_and_6), 160);
    }

    #[test]
    fn beside_two_silent_sites_a_leader_whose_packet_is_lost_is_waited_for() {
        let only_the_leaders_certificate_is_late = |timer: &ViewTimer| {
            timer.laggards.lock().view_ended(2, Duration::ZERO);
            for peer in [1, 3, 4, 5].map(|view| timer.leaders.of(view)) {
                timer.budgets.charge(peer, 1, Duration::from_secs(1));
                timer
                    .laggards
                    .lock()
                    .note_certificate(peer.identity, 2 - u64::from(peer.site == 3));
            }
        };
        assert_eq!(wait_ms(3, Awaited::Proposal, only_the_leaders_certificate_is_late), 135 + 400);
    }

    /// Thin links, say, which no round trip and no probe of a disk shows.
    #[test]
    #[should_panic(expected = "the view lasts")]
    fn known_bug_43_a_leader_can_use_up_a_long_timeout_whose_unseen_cause_has_gone() {
        let were_slow = |timer: &ViewTimer| {
            (1..=7).for_each(|site| timer.backoff.lock().record(site, Duration::from_secs(6)));
        };
        let ms = wait_ms(3, Awaited::Proposal, were_slow);
        assert!(ms <= 2_000, "the view lasts {ms} ms");
    }

    /// The most seconds for which all views are given up, of two minutes in which each takes 1.2 s and
    /// only five sites are heard. Those that are `flickering` take turns to seem slow for a moment, one in 4 s.
    fn most_seconds_without_a_finalization(flickering: &'static [Site]) -> u64 {
        deterministic::Runner::default().start(|ctx| async move {
            let (timer, clock) = (timer_on(&ctx), Arc::new(ctx.child("views")));
            let (node, health) = (timer.node.clone(), timer.health.clone());
            ctx.child("leases").spawn(move |ctx| async move {
                for tick in 0..usize::MAX {
                    let slow = flickering.iter().cycle().nth(tick / 80).filter(|_| tick % 80 == 0);
                    let heard = [2, 3, 4, 5, 7].map(|site| (site, slow == Some(&site)));
                    health.slowness.lock().note(&heard, 5, node.meter.now());
                    ctx.sleep(Duration::from_millis(50)).await;
                }
            });
            let (mut finalized_at, mut longest) = (Duration::ZERO, Duration::ZERO);
            for view in 1..100 {
                let expiry = timer.expiry(clock.clone(), Awaited::Votes);
                let timed = timer.timed();
                let notarized = ctx.current() + Duration::from_millis(1_200);
                commonware_macros::select! {
                    _ = expiry => {},
                    _ = ctx.sleep_until(notarized) => {},
                }
                // Nobody votes for a block in a pause.
                let is_final = !timer.timed().has_expired && timed.pause.is_zero();
                ctx.sleep_until(notarized).await;
                timer.view_ended(view, true);
                longest = longest.max(timer.node.meter.now() - finalized_at);
                if is_final {
                    timer.view_finalized(view);
                    finalized_at = timer.node.meter.now();
                }
            }
            longest.as_secs()
        })
    }

    #[test]
    fn timeouts_grow_long_enough_within_a_lap_of_slow_views() {
        let seconds = most_seconds_without_a_finalization(&[]);
        assert!(seconds < 10, "every view is given up for {seconds} s");
    }

    #[test]
    fn timeouts_grow_long_enough_although_sites_seem_slow_and_well_by_turns() {
        let seconds = most_seconds_without_a_finalization(&[2, 3, 5]);
        assert!(seconds < 10, "every view is given up for {seconds} s");
    }

    /// The most that the back-off adds during these `views`. Each `is_stalled` for a minute, or is on time.
    fn most_extra_ms(views: u64, is_stalled: fn(u64, Site) -> bool) -> u128 {
        deterministic::Runner::default().start(|ctx| async move {
            let (timer, clock) = (timer_on(&ctx), Arc::new(ctx.child("views")));
            let mut most = Duration::ZERO;
            for view in 1..=views {
                if is_stalled(view, timer.timed().leader.site) {
                    timer.expiry(clock.clone(), Awaited::Votes).await;
                    ctx.sleep(Duration::from_secs(60)).await;
                }
                timer.view_ended(view, true);
                most = most.max(timer.extra());
            }
            most.as_millis()
        })
    }

    #[test]
    fn neither_two_leaders_nor_one_stall_beside_them_make_timeouts_long() {
        assert_eq!(most_extra_ms(50, |_, leader| leader >= 6), 0);
        assert_eq!(most_extra_ms(50, |view, leader| leader >= 6 || view == 19), 420);
        assert_eq!(most_extra_ms(50, |view, leader| leader >= 6 || view == 22), 420);
        assert_eq!(most_extra_ms(5, |_, _| true), 420);
    }

    #[test]
    fn the_longest_back_off_is_not_spent_on_a_leader_that_is_gone() {
        let slow_and_silent = |timer: &ViewTimer| {
            (1..=7).for_each(|site| timer.backoff.lock().record(site, Duration::from_secs(6)));
            for view in [1, 3, 4, 5, 6] {
                timer.budgets.charge(timer.leaders.of(view), 1, Duration::from_secs(5));
            }
        };
        assert_eq!(wait_ms(2, Awaited::Proposal, slow_and_silent), 0);
        assert_eq!(wait_ms(3, Awaited::Proposal, slow_and_silent), 12_135);
    }
}
