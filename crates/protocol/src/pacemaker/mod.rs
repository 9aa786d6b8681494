//! The pacemaker: it decides when this replica *quits* a term, and when it may propose in its own.
//!
//! A replica may vote to nullify at any time, so no deadline bears on safety. The replica feeds in
//! [`Event`]s and [`Report`]s, and asks for a [`Verdict`] on the view that it is in. It quits a chair's
//! term for as long as one of these holds, and docs/latency.md shows what follows from them.
//!
//! | [`Reason`] | What holds |
//! |---|---|
//! | `Late` | An update that it has passed on, a block that it has accepted, or any next block is not final in time |
//! | `Silent` | The leader's link is silent |
//! | `Starting` | The leader says that it cannot vote yet |
//! | `AlreadyQuit` | It had quit this leader as the last epoch ended (`quits`) |
//! | `Others` | f + 1 sites have quit, or the leader has and a quorum needs its vote. Nothing more can be finalized |
//! | `Complaints` | f + 1 sites find that the leader drags, or leaves something out |
//! | `OutOfMemory` | It cannot take the leader's updates |
//! | `BlockLost` | It leads, and has lost an open block of its own with the power |
//!
//! A quit is not final. If the others go on and the reason passes, so does this replica.
//!
//! A deadline is what an honest leader can need by the table of delays (`term`), and an extension: the
//! `backoff`, the `jitter` of lossy links, longer routes, slow `flushes`, or a grace period while f other sites are silent (`detector`).
//! A heavy [`Workload`] adds to that, and no deadline runs while a quorum is still starting (`hold`).

mod backoff;
mod detector;
mod flushes;
mod hold;
mod jitter;
pub mod limits;
mod quits;
mod term;

pub use detector::{FailureDetector, Report};

use crate::{
    Timing,
    leases::RecentStalls,
    timing::{MAX_EXTRA_SILENCE, MAX_OVERRUN, MAX_OVERRUN_IF_DATES_DIFFER},
    wire::Round,
};
use backoff::Backoff;
use flushes::Flushes;
use jitter::Jitter;
use quits::Quits;
use septet_ledger::{Block, Schedule, Site};
use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use term::{Hops, OpenBlock, Role, Term};

/// The sites of a new cluster start one by one, and its first signing takes all their cores.
const FOUNDING_PATIENCE: Duration = Duration::from_secs(2);

/// A new chair has had nothing decided yet, and TCP takes some round trips to reach the rate of a crowd.
const WARMING_UP: Duration = Duration::from_millis(1_200);

/// What has happened in a view.
#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// This replica has proposed or accepted the view's block, or is certifying it.
    Accepted {
        /// The block is not empty of updates.
        has_updates: bool,
    },
    /// This replica has no memory for the block's updates.
    OutOfMemory {
        /// The view of the block's parent.
        parent: u64,
    },
    /// This replica has proposed the view's block before a loss of power, and no longer has it.
    BlockLost,
    /// This replica waits for a cause that a longer deadline would not cure.
    Blocked(Obstacle),
    /// A site has voted for the block, or to nullify the view. An own vote counts once it is on disk.
    Vote {
        /// The voter.
        site: Site,
        /// It has quit.
        nullifies: bool,
    },
    /// This site has sent a certificate for the view. It need not be genuine.
    CertificateFrom(Site),
    /// The engine has certified the notarized block, and goes on to the next view.
    Certified,
    /// The engine has a nullification, and goes on to the next term.
    Nullified,
    /// The block is final. The engine leaves the view too.
    Finalized,
}

/// Why terms fail although the leaders and the network are sound.
#[derive(Clone, Copy, Debug)]
pub enum Obstacle {
    /// This replica would not vote for a block's date.
    DatesDiffer,
    /// Ordering is too far ahead of the signers.
    SignersBehind,
}

/// What the replica measures at the moment when it asks for a [`Verdict`].
#[derive(Clone, Copy)]
pub struct Readings<'a> {
    /// For how long each peer's link has been silent, while those of others were not.
    pub silences: &'a BTreeMap<Site, Duration>,
    /// The peers that say that they cannot vote yet. They still catch up, or have their disks checked.
    pub starting: &'a [Site],
    /// For how long the leader has owed it an update that is not final yet.
    pub owed_for: Option<Duration>,
    /// How many sites complain of the leader.
    pub complaints: usize,
    /// How busy the mempool is.
    pub load: Workload,
    /// The zone is not signed yet, so no update waits.
    pub is_founding: bool,
}

/// What a crowd of waiting updates adds to a chair's deadlines. A chair that stops gets nothing for it.
#[derive(Clone, Copy, Default)]
pub struct Workload {
    /// It grows with what waits.
    pub allowance: Duration,
    /// Many updates have just got their outcome.
    pub is_moving: bool,
}

/// Whether to go on waiting in a view.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    /// Ask again at this time, or after the next event.
    WaitUntil(Duration),
    /// Vote to nullify the view, and accept no further block.
    Quit(Reason),
}

/// Why a replica quits a term.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reason {
    /// A deadline has passed.
    Late,
    /// Nothing has come from the leader for longer than a lost packet explains.
    Silent,
    /// The leader says that it cannot vote yet. No lost packet explains that, so nothing extends it.
    Starting,
    /// It had quit this leader as the last epoch ended.
    AlreadyQuit,
    /// f + 1 sites have quit, or the leader has and no vote is to spare.
    Others,
    /// f + 1 sites complain of the leader.
    Complaints,
    /// This replica cannot take the leader's updates, and tells the leaders so by not waiting.
    OutOfMemory,
    /// This replica leads, and cannot go on from a block that it has lost.
    BlockLost,
    /// The deputy has had its one view.
    ViewUsed,
}

/// One replica's pacemaker, for all its epochs. All times are on one monotonic clock.
pub struct Pacemaker {
    me: Site,
    sites: usize,
    timing: Timing,
    /// Each epoch whose engine runs.
    epochs: BTreeMap<u64, Epoch>,
    detector: FailureDetector,
    backoff: Backoff,
    jitter: Jitter,
    /// By how much the round trips to f + 1 peers have outgrown the table.
    stretch: Duration,
    flushes: Flushes,
    /// What the [`Workload`] added to the last deadline.
    load: Duration,
    /// A site has returned, which may have ended what kept blocks from being finalized.
    no_pause_until: Duration,
}

struct Epoch {
    schedule: Arc<Schedule>,
    /// The earliest view that the engine has not left, and its term.
    view: u64,
    term: Term,
    finalized: u64,
    /// The terms that the engine has been through since then, and the blocks that it has left in them.
    failed_terms: u64,
    left_open: usize,
    /// The latest view in which a site has refused a block of updates that this replica accepted.
    refused: u64,
    /// The number of the latest term in which each site has voted.
    voted: BTreeMap<Site, u64>,
    /// The latest view in which this replica has voted.
    own_vote: u64,
    /// The latest view for which each site has sent a certificate. It can lie only about itself.
    reached: BTreeMap<Site, u64>,
    quits: Quits,
    /// The leaders that it had quit as the last epoch ended, until their terms end or a block is final.
    already_quit: BTreeSet<Site>,
}

impl Pacemaker {
    /// That of the site `me`, one of so many `sites`.
    pub fn new(me: Site, sites: usize, timing: Timing) -> Self {
        let (detector, backoff) = (FailureDetector::new(me, sites), Backoff::new(sites));
        Self {
            me,
            sites,
            timing,
            epochs: BTreeMap::new(),
            detector,
            backoff,
            jitter: Jitter::default(),
            stretch: Duration::ZERO,
            flushes: Flushes::default(),
            load: Duration::ZERO,
            no_pause_until: Duration::ZERO,
        }
    }

    /// Goes on to `timing`, if its table of delays is a later one.
    pub fn follow(&mut self, timing: &Timing) {
        if self.timing.table_height < timing.table_height {
            self.timing = *timing;
            for Epoch { term, .. } in self.epochs.values_mut() {
                term.hops = Hops::new(timing, self.me, term.leader);
            }
        }
    }

    /// An engine starts for `epoch`. The events of other epochs are ignored.
    pub fn begin_epoch(&mut self, epoch: u64, schedule: Arc<Schedule>, now: Duration) {
        let backoff = self.settle_backoff(now);
        let term = Term::new((&schedule, 1), (&self.timing, self.me), backoff, now);
        let (finalized, failed_terms, left_open, refused, voted, reached) = Default::default();
        let views = Epoch {
            schedule,
            view: 1,
            term,
            finalized,
            failed_terms,
            left_open,
            refused,
            voted,
            own_vote: 0,
            reached,
            quits: Quits::default(),
            already_quit: BTreeSet::new(),
        };
        self.epochs.insert(epoch, views);
    }

    /// The block of this round has ended its epoch, and the next one has begun.
    pub fn note_last_block(&mut self, (epoch, view): Round) {
        let standing = self.epochs.get(&epoch).map(|it| it.quits.standing(view, self.faults()));
        if let Some(next) = self.epochs.get_mut(&(epoch + 1)) {
            next.already_quit = standing.unwrap_or_default();
        }
    }

    /// The engine of `epoch` has been ended.
    pub fn end_epoch(&mut self, epoch: u64) {
        self.epochs.remove(&epoch);
    }

    /// Takes in what heartbeats or the probe of the disk have shown.
    pub fn report(&mut self, report: Report, now: Duration) {
        self.detector.report(report, now);
    }

    /// A message that renews a lease has come from `site`.
    pub fn note_heartbeat(&mut self, site: Site, now: Duration) {
        self.jitter.note(site, &self.timing, faults_of(self.sites), now);
    }

    /// The heartbeat that is noted next is of a process that has just started. No link is to blame for the gap before it.
    pub fn note_restart(&mut self, site: Site, now: Duration) {
        self.jitter.excuse_gap(site, now);
    }

    /// Its last heartbeat has said so of the links to `site`.
    pub fn note_stalls(&mut self, site: Site, stalls: RecentStalls) {
        self.jitter.note_report(site, stalls);
    }

    /// What this replica's heartbeats are to say of its links.
    pub fn recent_stalls(&self, now: Duration) -> RecentStalls {
        self.jitter.report(&self.timing, now)
    }

    /// `site` says how long a flush of its disk and one of its witness take together.
    pub fn note_flush_time(&mut self, site: Site, time: Duration, now: Duration) {
        self.flushes.note(site, time, now);
    }

    /// What slow disks now add to the time of a block.
    pub fn flush_allowance(&self, now: Duration) -> Duration {
        self.flushes.allowance(self.sites, self.timing.slack, now)
    }

    /// How much longer than its hops a block may take to be notarized, before its leader slows down.
    fn margin(&self, now: Duration) -> Duration {
        let stall = self.jitter.allowance(&self.timing, self.faults(), [self.me; 2], now);
        self.timing.slack + 2 * stall + self.stretch + self.flush_allowance(now) + self.load / 4
    }

    /// The round trips to f + 1 peers are now so much longer than the table says. A deadline covers two.
    pub fn note_stretch(&mut self, stretch: Duration) {
        self.stretch = stretch.min(MAX_OVERRUN);
    }

    /// Whether the cluster is slower than its settings, so that honest leaders may be quit too.
    pub fn is_cluster_slow(&self) -> bool {
        !(self.backoff.extra() + self.stretch).is_zero()
    }

    /// What all that is measured of links and disks adds to a round trip between this replica and a chair.
    pub fn turnaround_allowance(&self, now: Duration) -> Duration {
        2 * self.jitter.stall + self.stretch + self.flush_allowance(now)
    }

    /// What the same adds to a deadline of this replica's own term.
    pub fn deadline_allowance(&self, now: Duration) -> Duration {
        self.allowance_under(self.me, now)
    }

    fn allowance_under(&self, leader: Site, now: Duration) -> Duration {
        let stall = self.jitter.allowance(&self.timing, self.faults(), [self.me, leader], now);
        3 * stall + 2 * self.stretch + self.flush_allowance(now)
    }

    /// Takes in what has happened in a view.
    pub fn step(&mut self, round @ (number, view): Round, event: Event, now: Duration) {
        let faults = self.faults() as u64;
        let margin =
            matches!(event, Event::Certified).then(|| self.margin(now)).unwrap_or_default();
        let Some(epoch) = self.epochs.get_mut(&number) else { return };
        if matches!(event, Event::Vote { site, .. } if site == self.me) {
            epoch.own_vote = view.max(epoch.own_vote);
        }
        let terms = epoch.schedule.terms();
        let term = (terms.start(view) == epoch.term.start).then_some(&mut epoch.term);
        match (event, term) {
            (Event::Accepted { has_updates }, Some(term)) if view > epoch.finalized => {
                term.paced_until = limits::pace(term.paced_until, now);
                term.open.entry(view).or_insert(OpenBlock { accepted_at: now, has_updates });
            }
            // Hostile leaders alone cannot make more than f terms in a row fail.
            (Event::OutOfMemory { parent }, Some(term))
                if terms.number(view).saturating_sub(terms.number(parent)) > faults + 1 =>
            {
                term.refuses = Some(view)
            }
            (Event::BlockLost, Some(term)) => term.lost = term.lost.max(view),
            (Event::Blocked(Obstacle::DatesDiffer), _) => {
                self.backoff.limit(MAX_OVERRUN_IF_DATES_DIFFER)
            }
            (Event::Blocked(Obstacle::SignersBehind), _) => self.backoff.limit(Duration::ZERO),
            (Event::Vote { site, nullifies }, Some(term)) => {
                // A deputy's second view is no sign of anything.
                if nullifies && (term.role == Role::Chair || view == term.start) {
                    let latest = term.nullified.entry(site).or_default();
                    *latest = view.max(*latest);
                    // A late block is refused late. A site that only lacks time waits about as long as this one.
                    term.is_refused |= term.due_at.is_some_and(|at| now < at + term.backoff / 2);
                }
                // Votes show what heartbeats do not: a site can send those while its disk hangs.
                let before = epoch.voted.insert(site, terms.number(view));
                if before.is_some_and(|before| before + (self.sites as u64) < terms.number(view)) {
                    self.detector.note_return(site);
                }
            }
            (Event::CertificateFrom(site), _) => {
                let latest = epoch.reached.entry(site).or_default();
                *latest = view.max(*latest);
            }
            (Event::Certified, term) => {
                if let Some(term) = term
                    && let Some(late_at) = term.late_at(view, margin)
                {
                    term.congestion = now.saturating_sub(late_at).max(term.congestion / 2);
                }
                self.leave(round, view.saturating_add(1), now);
            }
            (Event::Nullified, term) => {
                if term.is_some_and(|it| it.is_refused && it.open.values().any(|it| it.has_updates))
                {
                    epoch.refused = view;
                }
                self.leave(round, terms.next_start(view), now);
            }
            (Event::Finalized, _) => self.note_finalized(round, now),
            _ => {}
        }
    }

    /// Whether the engine of `epoch` should go on waiting in the view that it is in.
    pub fn verdict(&mut self, epoch: u64, readings: Readings, now: Duration) -> Verdict {
        let (backoff, faults) = (self.settle_backoff(now), self.faults());
        let Some(views @ Epoch { view, term, finalized, .. }) = self.epochs.get(&epoch) else {
            return Verdict::WaitUntil(now + self.timing.pace);
        };
        if term.role == Role::Deputy && *view > term.start {
            return Verdict::Quit(Reason::ViewUsed);
        }
        // No third site can make a site seem silent.
        let is_silent = |site, patience| {
            let silence = readings.silences.get(&site).copied().unwrap_or_default();
            site != self.me && silence > self.timing.longest_silence(self.me, site) + patience
        };
        let is_starting = |site| readings.starting.contains(&site);
        let is_away = |site| is_silent(site, Duration::ZERO) || is_starting(site);
        let has_quit = |site| term.is_quit_by(site, *view, *finalized);
        let count = |is_one: &dyn Fn(Site) -> bool| {
            (1..=self.sites as Site).filter(|site| is_one(*site)).count()
        };
        let quitters = count(&has_quit);
        let has_resigned =
            has_quit(term.leader) && count(&|it| has_quit(it) || is_away(it)) > faults;
        let extension = [
            backoff.min(term.backoff),
            self.grace(term.leader, quitters, is_away, now),
            self.allowance_under(term.leader, now),
            if readings.is_founding && term.start == 1 {
                FOUNDING_PATIENCE
            } else {
                Duration::ZERO
            },
            // A leader whose votes go on counts on the others to quit first.
            if term.leader == self.me { self.timing.retry } else { Duration::ZERO },
            if now < self.no_pause_until {
                Duration::ZERO
            } else {
                limits::pause(views.failed_terms)
            },
            limits::short_pause(views.failed_terms, &self.timing, faults)
                * u32::from(term.role == Role::Chair),
        ];
        let extension = extension.into_iter().max().unwrap_or_default();
        let awaits_starters = !readings.is_founding
            && count(&is_away) > faults
            && count(&|site| is_silent(site, Duration::ZERO)) <= faults;
        let hold = term.hold.after(awaits_starters, &self.timing, now);
        let is_held = hold.lasts_at(now);
        let due_at = term.due(&self.timing, readings.owed_for.map(|it| now.saturating_sub(it)));
        let due_at = due_at
            .max(hold.earliest_due(&self.timing, term.hops.to_leader + term.hops.to_finalize));
        // No load makes a leader silent, and a deputy's one block is small in a crowd.
        let is_excused = readings.load.is_moving || now < term.entered_at + WARMING_UP;
        let load = readings.load.allowance * u32::from(is_excused && term.role == Role::Chair);
        let quit_at = due_at + extension + load;
        let reason = match () {
            _ if quit_at <= now => Some(Reason::Late),
            _ if views.already_quit.contains(&term.leader) => Some(Reason::AlreadyQuit),
            _ if quitters > faults || (has_resigned && term.leader != self.me) => {
                Some(Reason::Others)
            }
            _ if term.lost > *finalized => Some(Reason::BlockLost),
            _ if readings.complaints > faults => Some(Reason::Complaints),
            _ if term.refuses.is_some_and(|it| it > *finalized) => Some(Reason::OutOfMemory),
            _ if is_starting(term.leader) && !readings.is_founding && !is_held => {
                Some(Reason::Starting)
            }
            _ => is_silent(term.leader, extension.min(MAX_EXTRA_SILENCE)).then_some(Reason::Silent),
        };
        self.load = load;
        if let Some(Epoch { term, view, finalized, quits, .. }) = self.epochs.get_mut(&epoch) {
            if reason.is_some() {
                quits.note(term.leader, *view, *finalized);
            }
            (term.due_at, term.hold) = (Some(due_at), hold);
            term.has_quit |= reason.is_some();
        }
        let ask_again_at = quit_at.min(now + self.timing.pace);
        reason.map_or(Verdict::WaitUntil(ask_again_at), Verdict::Quit)
    }

    /// The earliest view of `epoch` that the engine has not left.
    pub fn view(&self, epoch: u64) -> u64 {
        self.epochs.get(&epoch).map_or(1, |it| it.view)
    }

    /// The latest view of `epoch` that the engine is in or has voted in. Its votes run ahead of its certificates.
    pub fn furthest_view(&self, epoch: u64) -> u64 {
        self.epochs.get(&epoch).map_or(1, |it| it.view.max(it.own_vote))
    }

    /// How many sites have sent a certificate for this view, or for a later one.
    pub fn sites_that_reached(&self, (epoch, view): Round) -> usize {
        self.epochs
            .get(&epoch)
            .map_or(0, |it| it.reached.values().filter(|at| **at >= view).count())
    }

    /// Whether this replica may propose or accept a block in the view, unless it has quit.
    pub fn admits(&self, (epoch, view): Round, now: Duration) -> bool {
        self.epochs.get(&epoch).is_some_and(|Epoch { term, left_open, .. }| {
            let has_room = left_open + term.open.len() < limits::MAX_OPEN_BLOCKS;
            view == term.start || (term.role == Role::Chair && has_room && term.paced_until <= now)
        })
    }

    /// The least gap between blocks on lossy links. Fewer packets mean fewer stalls, which gains more than the gap costs.
    ///
    /// A lost packet costs round trips. So a stall that is short for this table, or far too long, shows busy cores instead.
    pub fn gap_for_loss(&self) -> Duration {
        let (Timing { delay, renewal, .. }, stall) = (self.timing, self.jitter.present_stall);
        if stall < delay + renewal { Duration::ZERO } else { (stall / 2).min(3 * delay) }
    }

    /// How long this replica must still wait to propose in its own view.
    /// `None` if it must wait for a notarization.
    ///
    /// This is congestion control. Blocks for which the voters' cores or links are too slow would
    /// queue up for the whole window. So a leader adds no block to one that is late, and then slows down.
    pub fn wait_to_propose(&self, epoch: u64, now: Duration) -> Option<Duration> {
        let Epoch { view, term, .. } = self.epochs.get(&epoch)?;
        let Some(late_at) = term.late_at(*view, self.margin(now)) else {
            return Some(Duration::ZERO);
        };
        let next_at = term.open.values().next_back()?.accepted_at + term.congestion;
        (next_at.max(now) <= late_at).then(|| next_at.saturating_sub(now))
    }

    /// Leaves out of this replica's own `block` what would keep it from being finalized.
    pub fn fit(&self, block: &mut Block, parent_view: u64, finalized_view: u64) {
        let Some(Epoch { schedule, refused, .. }) = self.epochs.get(&block.epoch) else { return };
        let terms = schedule.terms();
        limits::fit(terms, block, finalized_view);
        limits::fit_late_terms(block, self.backoff.extra(), &self.timing);
        // Sites that are short of memory vote for no updates. Their cure is a recovery, which needs the log. But
        // if updates only lack time, a quick empty block would shorten the deadlines before they are long enough.
        let failed_terms = terms.number(block.view).saturating_sub(terms.number(parent_view));
        if failed_terms > self.sites as u64 && *refused > parent_view {
            block.updates.clear();
        }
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

    fn note_finalized(&mut self, round @ (number, view): Round, now: Duration) {
        let allowance = self.flush_allowance(now);
        let Some(epoch) = self.epochs.get_mut(&number).filter(|it| it.finalized < view) else {
            return;
        };
        epoch.finalized = view;
        epoch.already_quit.clear();
        let (terms, term) = (epoch.schedule.terms(), &mut epoch.term);
        // Hostile sites can keep an old finalization for later, so one excuses no later term.
        let terms_since = terms.number(epoch.view).saturating_sub(terms.number(view));
        epoch.failed_terms = epoch.failed_terms.min(terms_since);
        if terms_since <= 1 {
            epoch.left_open = 0;
            self.detector.note_progress();
        }
        if term.role == Role::Chair && terms.start(view) == term.start {
            let is_on_time = now <= term.due(&self.timing, None) + allowance;
            let since = now.saturating_sub(term.finalized_at.unwrap_or(term.entered_at));
            self.backoff.relax(since, is_on_time, &self.timing);
            term.open = term.open.split_off(&view.saturating_add(1));
            (term.finalized_at, term.has_quit, term.is_refused) = (Some(now), false, false);
            term.hold.note_finalization();
        }
        self.leave(round, view.saturating_add(1), now);
    }

    /// The engine goes on from the view of `round` to the view `next`, unless it is there already.
    fn leave(&mut self, (number, view): Round, next: u64, now: Duration) {
        let backoff = self.settle_backoff(now);
        let Some(epoch) = self.epochs.get_mut(&number).filter(|it| it.view < next) else { return };
        epoch.term.pipelines_at.get_or_insert(now);
        let (was_in, term) = (std::mem::replace(&mut epoch.view, next), &epoch.term);
        let is_new_term = epoch.schedule.terms().start(next) != term.start;
        // A view that was only replayed from the journal has no `due_at`.
        let is_decided = if term.role == Role::Chair { is_new_term } else { was_in == term.start };
        if let Some(due_at) = term.due_at.filter(|_| is_decided) {
            // The limit keeps the first step as short as what a block on time leaves. So disks are
            // being probed before deadlines get long, and the end of their slowness is seen.
            let (given, on_time) = (backoff.min(term.backoff), self.timing.overrun_once_on_time());
            let least = if term.has_quit { given + self.timing.slack } else { Duration::ZERO };
            if term.open.contains_key(&view) && !term.has_quit && now <= due_at {
                self.backoff.limit(on_time);
            }
            let overrun = now.saturating_sub(due_at).clamp(least, 2 * given + on_time);
            self.backoff.record(term.leader, overrun);
        }
        if is_new_term {
            epoch.already_quit.remove(&term.leader);
            epoch.failed_terms += 1;
            epoch.left_open += term.open.range(epoch.finalized.saturating_add(1)..).count();
            if epoch.left_open >= limits::MAX_OPEN_BLOCKS {
                tracing::warn!("each term now has one block, as none is finalized");
            }
            let (at, backoff) = ((&*epoch.schedule, next), self.backoff.extra());
            epoch.term = Term::new(at, (&self.timing, self.me), backoff, now);
        }
    }

    /// Takes the back-off back if a site has recovered, and returns what it adds now.
    fn settle_backoff(&mut self, now: Duration) -> Duration {
        // A lost packet looks like a short slowness, and what is kept for those stays.
        let is_long = self.backoff.extra() > 2 * self.timing.overrun_once_on_time();
        if self.detector.take_return() || (is_long && self.detector.has_slowness_ended(now)) {
            self.backoff.limit(self.timing.slack);
            self.no_pause_until = now + limits::NO_PAUSE_AFTER_RETURN;
        }
        self.backoff.extra()
    }

    /// Deadlines are short only because a leader may be hostile. While f other sites are silent or
    /// just back, they are the faulty ones, and the leader gets a grace period. Every other site's vote
    /// is needed then, so one false quit would end the term.
    fn grace(
        &self,
        leader: Site,
        quitters: usize,
        is_silent: impl Fn(Site) -> bool,
        now: Duration,
    ) -> Duration {
        let faults = self.faults();
        let others = (1..=self.sites as Site).filter(|site| *site != leader);
        let (silent, heard): (Vec<_>, Vec<_>) = others.partition(|site| is_silent(*site));
        let back = heard.iter().filter(|site| self.detector.is_catching_up(**site, now)).count();
        // More than f are back after an outage, or if it was this site that was away.
        let faulty = if silent.len() + back == faults { faults } else { silent.len() };
        match faulty.cmp(&faults) {
            Ordering::Less => Duration::ZERO,
            Ordering::Equal if quitters == 0 => self.timing.exchange,
            _ => self.timing.retry,
        }
    }
}

/// How many of so many `sites` may be faulty.
fn faults_of(sites: usize) -> usize {
    (sites - 1) / 3
}
