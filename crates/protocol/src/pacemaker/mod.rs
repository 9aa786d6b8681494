//! The pacemaker: it decides when this replica times out in a view, and which leaders it accuses.
//!
//! A replica may vote to nullify a view at any time, so no timeout bears on safety. The replica
//! feeds in [`Event`]s and [`Report`]s, and asks for a [`Verdict`] on a view. A view's deadline has
//! three parts, and docs/latency.md shows what follows from them.
//!
//! | Part | Its length | Module |
//! |---|---|---|
//! | The base | What an honest leader can need, by the table of delays | [`Timing`] |
//! | The extension | The back-off, or a grace period while f other sites are suspected | `backoff`, `detector` |
//! | The pause | None, until many views have passed without a finalization | [`throttle`] |
//!
//! The proposal of a leader that the failure detector suspects is not waited for. When a site
//! recovers, the back-off and the pause that its fault may have caused are taken back.

mod backoff;
mod detector;
mod reputation;
pub mod throttle;
mod views;

pub use detector::{FailureDetector, Report, Suspicion};

use crate::{
    Timing,
    timing::{MAX_EXTRA_SILENCE, MAX_OVERRUN_IF_DATES_DIFFER},
    wire::Round,
};
use backoff::Backoff;
use reputation::{Reputation, Review};
use septet_ledger::{Block, Gravity, Site};
use std::{cmp::Ordering, collections::BTreeMap, time::Duration};
use views::{Timer, View, Views, turns_between};

/// What has happened in a view.
#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// The engine has begun to wait in the view. A repetition changes nothing.
    Entered {
        /// Who is to propose.
        leader: Site,
        /// Of this replica's newest seal.
        sealed_height: u64,
    },
    /// This replica has proposed or accepted the view's block.
    Accepted {
        /// The block is not empty of updates.
        has_updates: bool,
    },
    /// This replica has compared the block with its mempool.
    Reviewed {
        /// For how long the leader has surely had an update to propose.
        had_work_for: Option<Duration>,
        /// The block has room for such an update, and lacks it.
        censors: bool,
    },
    /// This replica has no memory for the block's updates.
    OutOfMemory {
        /// The view of the block's parent.
        parent: u64,
    },
    /// This replica waits for a cause that a longer timeout would not cure.
    Blocked(Obstacle),
    /// A site has voted for the block, or to nullify the view. An own vote counts once it is on disk.
    Vote {
        /// The voter.
        site: Site,
        /// It has timed out.
        nullifies: bool,
    },
    /// This site has sent a certificate for the view. It need not be genuine.
    CertificateFrom(Site),
    /// The engine has a notarization or a nullification.
    Decided {
        /// Who was to propose.
        leader: Site,
        /// It is a notarization.
        has_block: bool,
    },
    /// The block is notarized, and has updates.
    Busy,
    /// The engine has left the view, and all before it.
    Left {
        /// It has certified the block.
        has_block: bool,
    },
    /// The block is final. The engine leaves the view too.
    Finalized,
}

/// Why views fail although the leaders and the network are sound.
#[derive(Clone, Copy, Debug)]
pub enum Obstacle {
    /// This replica would not vote for a block's date.
    DatesDiffer,
    /// Ordering is too far ahead of the signers.
    SignersBehind,
}

/// What the engine waits for in a view.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Awaited {
    /// The leader has named no block yet.
    Proposal,
    /// The block, and a quorum of votes for it.
    Votes,
}

/// What the replica measures at the moment when it asks for a [`Verdict`].
#[derive(Clone, Copy)]
pub struct Readings<'a> {
    /// For how long each peer's link has been silent, while those of others were not.
    pub silences: &'a BTreeMap<Site, Duration>,
    /// Of this replica's newest seal.
    pub sealed_height: u64,
}

/// Whether to go on waiting in a view.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    /// Ask again at this time. It is the deadline, or earlier if the deadline may move.
    WaitUntil(Duration),
    /// Vote to nullify the view.
    Nullify {
        /// Who was to propose.
        leader: Site,
        /// Why it is waited for no longer.
        reason: Reason,
    },
}

/// Why a view is given up.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reason {
    /// Its deadline has passed.
    Timeout,
    /// This replica cannot take the block's updates, and tells the leaders so by not waiting.
    OutOfMemory,
    /// The leader has not proposed, and is suspected.
    Suspected(Suspicion),
}

/// One replica's pacemaker, for all its epochs. All times are on one monotonic clock.
pub struct Pacemaker {
    me: Site,
    sites: usize,
    timing: Timing,
    /// The views of each epoch whose engine runs.
    epochs: BTreeMap<u64, Views>,
    detector: FailureDetector,
    backoff: Backoff,
    reputation: Reputation,
}

impl Pacemaker {
    /// That of the site `me`, one of so many `sites`.
    pub fn new(me: Site, sites: usize, timing: Timing) -> Self {
        Self {
            me,
            sites,
            timing,
            epochs: BTreeMap::new(),
            detector: FailureDetector::new(me, sites),
            backoff: Backoff::new(sites),
            reputation: Reputation::new(timing, me, faults_of(sites)),
        }
    }

    /// Goes on to `timing`, if its table of delays is a later one.
    pub fn follow(&mut self, timing: &Timing) {
        if self.timing.table_height < timing.table_height {
            (self.timing, self.reputation.timing) = (*timing, *timing);
        }
    }

    /// An engine starts for `epoch`. The events of other epochs are ignored.
    pub fn begin_epoch(&mut self, epoch: u64) {
        self.epochs.insert(epoch, Views::new(self.timing.short_pause(self.faults())));
    }

    /// The engine of `epoch` has been ended.
    pub fn end_epoch(&mut self, epoch: u64) {
        self.epochs.remove(&epoch);
    }

    /// Takes in what heartbeats or the probe of the disk have shown.
    pub fn report(&mut self, report: Report, now: Duration) {
        self.detector.report(report, now);
    }

    /// Takes in what has happened in a view.
    pub fn step(&mut self, round @ (epoch, view): Round, event: Event, now: Duration) {
        let faults = self.faults();
        let Some(views) = self.epochs.get_mut(&epoch) else { return };
        match event {
            Event::Entered { leader, sealed_height } => {
                self.enter(round, leader, sealed_height, now)
            }
            Event::Accepted { has_updates } => {
                let record = views.record(view);
                record.has_updates |= has_updates;
                record.accepted_at = Some(now);
            }
            Event::Reviewed { had_work_for, censors } => {
                let had_work_since_ms = had_work_for.map(|it| millis(now.saturating_sub(it)));
                views.record(view).review = Review { had_work_since_ms, censors };
            }
            // Hostile leaders alone cannot make more than f turns in a row fail.
            Event::OutOfMemory { parent } => {
                views.record(view).refuses |= turns_between(parent, view) > faults + 1
            }
            Event::Blocked(Obstacle::DatesDiffer) => {
                self.backoff.limit(MAX_OVERRUN_IF_DATES_DIFFER)
            }
            Event::Blocked(Obstacle::SignersBehind) => self.backoff.limit(Duration::ZERO),
            Event::Vote { site, nullifies } => {
                if site == self.me
                    && !nullifies
                    && let Some(at) = views.take_accepted_at(view)
                {
                    self.detector.note_own_vote(now > at + self.timing.slack);
                }
                if views.note_vote(view, site, nullifies, now) >= self.sites {
                    self.detector.note_return(site, now);
                }
            }
            Event::CertificateFrom(site) => views.note_certificate(view, site),
            Event::Decided { leader, has_block } => {
                let View { review, timer, .. } = views.get(view).copied().unwrap_or_default();
                let wait = timer.map_or(self.timing.idle, |it| it.wait);
                let block = has_block.then_some(review);
                self.reputation.turn_ended(round, leader, block, wait, millis(now));
            }
            Event::Busy => views.busy = views.busy.max(view),
            Event::Left { has_block } => {
                let left = views.leave(view, has_block, now);
                left.iter().for_each(|record| self.back_off(record, has_block, now));
            }
            Event::Finalized => {
                let left = views.leave(view, true, now);
                views.throttle.finalized(view);
                let keeps_up = views.throttle.keeps_up();
                left.iter().for_each(|record| self.back_off(record, true, now));
                if keeps_up {
                    self.detector.note_progress();
                }
            }
        }
    }

    /// Whether the engine should go on waiting in a view. One that it has not entered has no deadline.
    pub fn verdict(
        &mut self,
        round @ (epoch, view): Round,
        awaited: Awaited,
        readings: Readings,
        now: Duration,
    ) -> Verdict {
        let backoff = self.settle_backoff(now);
        let Some((views, timer)) = self.timer(round) else {
            return Verdict::WaitUntil(now + self.timing.pace);
        };
        if now < timer.entered_at + timer.pause
            && readings.sealed_height <= timer.sealed_height
            && views.throttle.pause(view).is_some()
            && !self.detector.ends_pause(timer.entered_at, now)
        {
            return Verdict::WaitUntil(now + self.timing.retry);
        }
        let suspicion = |site, patience| {
            let silence = readings.silences.get(&site).copied().unwrap_or_default();
            let allowance = self.timing.longest_silence(self.me, site) + patience;
            self.suspicion(views, site, (silence, allowance), now)
        };
        let suspects = |site| suspicion(site, Duration::ZERO).is_some();
        let extension = self.extension(round, backoff.min(timer.backoff), suspects, now);
        let awaits_peer = awaited == Awaited::Proposal && timer.leader != self.me;
        let deadline = extension + if awaits_peer { timer.proposal_due } else { timer.votes_due };

        let reason = if deadline <= now {
            Reason::Timeout
        } else if views.get(view).is_some_and(|it| it.refuses) {
            Reason::OutOfMemory
        } else if awaits_peer
            && let Some(suspicion) = suspicion(timer.leader, extension.min(MAX_EXTRA_SILENCE))
        {
            Reason::Suspected(suspicion)
        } else if awaits_peer || !extension.is_zero() {
            return Verdict::WaitUntil(deadline.min(now + self.timing.pace));
        } else {
            return Verdict::WaitUntil(deadline);
        };
        self.epochs.entry(epoch).and_modify(|views| views.record(view).has_expired = true);
        Verdict::Nullify { leader: timer.leader, reason }
    }

    /// The earliest view of `epoch` that the engine has not left.
    pub fn view(&self, epoch: u64) -> u64 {
        self.epochs.get(&epoch).map_or(1, |views| views.current)
    }

    /// Whether the view has a deadline.
    pub fn has_entered(&self, round: Round) -> bool {
        self.timer(round).is_some()
    }

    /// How many sites have sent a certificate for this view, or for a later one.
    pub fn sites_that_reached(&self, (epoch, view): Round) -> usize {
        self.epochs.get(&epoch).map_or(0, |views| views.certified_by(view))
    }

    /// Whether this replica is neither to propose nor to vote for a block in the view.
    pub fn abstains(&self, (epoch, view): Round) -> bool {
        self.epochs.get(&epoch).is_some_and(|views| views.throttle.pause(view).is_some())
    }

    /// Whether the view's leader may wait for updates for [`Timing::idle`], and not only for
    /// [`Timing::pace`]. Hostile leaders alone cannot leave more than f turns in a row without updates.
    pub fn is_idle(&self, (epoch, view): Round) -> bool {
        let busy = self.epochs.get(&epoch).map_or(0, |views| views.busy);
        turns_between(busy, view) > self.faults() + 1
    }

    /// Leaves out of this replica's own `block` what would keep it from being finalized.
    pub fn fit(&self, block: &mut Block, parent_view: u64, finalized_view: u64) {
        throttle::fit(block, finalized_view);
        throttle::fit_late_views(block, self.backoff.extra(), &self.timing);
        // Sites that are short of memory vote for no updates, and may have lost their own turns.
        // Their cure is a recovery, which needs the log. But if updates only lack time, a quick empty
        // block would shorten the timeouts again before they are long enough.
        if turns_between(parent_view, block.view) > self.sites
            && self.epochs.get(&block.epoch).is_some_and(|views| views.refused > parent_view)
        {
            block.updates.clear();
        }
    }

    /// The leaders that keep wasting time, for this replica's next block.
    pub fn accusations(&self) -> BTreeMap<Site, Gravity> {
        self.reputation.accusations()
    }

    /// What the failure detector has found, also of this replica.
    pub fn detector(&self) -> &FailureDetector {
        &self.detector
    }

    /// What the back-off adds. While that is not zero the replica probes its disk, so that the end
    /// of a slowness shows.
    pub fn backoff(&self) -> Duration {
        self.backoff.extra()
    }

    fn faults(&self) -> usize {
        faults_of(self.sites)
    }

    fn timer(&self, (epoch, view): Round) -> Option<(&Views, Timer)> {
        let views = self.epochs.get(&epoch)?;
        Some((views, views.get(view)?.timer?))
    }

    fn enter(&mut self, round: Round, leader: Site, sealed_height: u64, now: Duration) {
        let (backoff, timing) = (self.settle_backoff(now), &self.timing);
        let wait = if self.is_idle(round) { timing.idle } else { timing.pace };
        let proposes_at = now + wait;
        let timer = Timer {
            leader,
            entered_at: now,
            wait,
            proposal_due: proposes_at + timing.proposal_timeout(self.me, leader),
            votes_due: proposes_at + timing.view_timeout(self.me, leader),
            backoff,
            pause: Duration::ZERO,
            sealed_height,
        };
        self.epochs.entry(round.0).and_modify(|views| views.enter(round.1, timer));
    }

    /// Counts a view that ends now in the back-off, with the time that it really took too long.
    ///
    /// The limit keeps the first step as short as what a view on time leaves. So disks are being
    /// probed before timeouts get long, and the end of their slowness is seen.
    fn back_off(&mut self, record: &View, has_block: bool, now: Duration) {
        let Some(timer) = record.timer else { return };
        let (given, on_time) =
            (self.settle_backoff(now).min(timer.backoff), self.timing.overrun_once_on_time());
        let least = if record.has_expired { given + self.timing.slack } else { Duration::ZERO };
        let overrun = now.saturating_sub(timer.votes_due + timer.pause);
        if has_block && now <= timer.votes_due {
            self.backoff.limit(on_time);
        }
        self.backoff.record(timer.leader, overrun.clamp(least, 2 * given + on_time));
    }

    /// Takes the back-off back if a site has recovered, and returns what it adds now.
    fn settle_backoff(&mut self, now: Duration) -> Duration {
        // A lost packet looks like a short slowness, and what is kept for those stays.
        let is_long = self.backoff.extra() > 2 * self.timing.overrun_once_on_time();
        if self.detector.take_return() || (is_long && self.detector.has_slowness_ended(now)) {
            self.backoff.limit(self.timing.slack);
        }
        self.backoff.extra()
    }

    /// Why this replica does not count on `site`, whose link has been silent for `silence`. A sound
    /// site answers within the `allowance`. No third site can bring a suspicion about.
    fn suspicion(
        &self,
        views: &Views,
        site: Site,
        (silence, allowance): (Duration, Duration),
        now: Duration,
    ) -> Option<Suspicion> {
        // Older views prove nothing: a broken link may have lost their certificates, and stalled ordering.
        let latest = now.saturating_sub(allowance);
        let earliest = latest.saturating_sub(self.timing.longest_view(self.timing.idle));
        match site {
            _ if site == self.me => None,
            _ if silence > allowance => Some(Suspicion::Silent),
            _ if self.detector.votes_late(site) || views.trails(site, earliest..latest) => {
                Some(Suspicion::Lagging)
            }
            _ => None,
        }
    }

    /// What is now added to the base of a view's deadline.
    ///
    /// Timeouts are short only because a leader may be hostile. While f other sites are suspected
    /// or just back, they are the faulty ones, and the leader gets a grace period.
    fn extension(
        &self,
        round @ (_, view): Round,
        backoff: Duration,
        suspects: impl Fn(Site) -> bool,
        now: Duration,
    ) -> Duration {
        let Some((views, timer)) = self.timer(round) else { return Duration::ZERO };
        let (faults, nullified_by) = (self.faults(), views.nullified_by(view));
        // It cannot be finalized any more.
        if nullified_by > faults {
            return Duration::ZERO;
        }
        // A lost packet can make the leader seem suspect too.
        let others = (1..=self.sites as Site).filter(|site| *site != timer.leader);
        let (suspected, sound): (Vec<_>, Vec<_>) = others.partition(|site| suspects(*site));
        let back = sound.iter().filter(|site| self.detector.is_catching_up(**site, now)).count();
        // More than f are back after an outage, or if it was this site that was away.
        let faulty = if suspected.len() + back == faults { faults } else { suspected.len() };
        // Every other site's vote is needed. One that is still in an earlier view, as after a
        // restart, may learn of this one only when this replica gives it up.
        let is_hopeful = nullified_by == 0 && views.first != Some(view);
        backoff.max(match faulty.cmp(&faults) {
            Ordering::Less => Duration::ZERO,
            Ordering::Equal if is_hopeful => self.timing.exchange,
            _ => self.timing.retry,
        })
    }
}

/// How many of so many `sites` may be faulty.
fn faults_of(sites: usize) -> usize {
    (sites - 1) / 3
}

fn millis(time: Duration) -> u64 {
    time.as_millis() as u64
}
