//! Decides what queries may see, and so what may be acknowledged.
//!
//! Rule: a version is served unmarked when its records are signed and a quorum has released it. It is
//! acknowledged when a quorum has released its NSEC3 records too, which is at the same moment unless
//! it is contended. Its seal may follow.
//!
//! [`Publication`] takes [`Event`]s, runs the [leases](crate::leases) within what the replica's
//! [pledges](crate::outage::Pledges) allow, and gives its conclusions as a [`Step`].

mod common;
mod contention;
mod fence_queue;
mod fenced;
mod promptness;
mod stall;
mod undecided;
mod unsealed;

pub use fenced::Touched;

use crate::{
    Identity, Peer,
    leases::{Ballot, Ceiling, Fence, Haste, Heights, Leases, Message, Prospect, Tip},
    outage::Conclusion,
    served,
};
use common::CommonFacts;
use contention::Contention;
use fence_queue::{FenceQueue, head_start};
use fenced::{Change, FencedVersions};
use promptness::Promptness;
use septet_ledger::{Cluster, Signed, State, Version};
use septet_server::{Fences, Served, Undecided, Unsealed, View};
use septet_zone::trie::Hash;
use stall::Stall;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};
use undecided::UndecidedFences;
use unsealed::UnsealedVersions;

/// Versions that may be stored and not yet exposed. More are passed over.
const MAX_UNEXPOSED: usize = 512;
/// More that wait to be acknowledged are passed over: a later version covers them.
const MAX_UNACKNOWLEDGED: usize = 128;

/// What has happened at this replica.
pub enum Event {
    /// A peer's message has come, and its grant is genuine.
    Received(Peer, Box<Message>),
    /// A block that is not final has been executed on a copy of the ledger.
    Rehearsed(Box<Prospect>, Touched),
    /// Ordering has come a step further.
    Ballot(Ballot),
    /// The log has grown, by a block that makes this version or none.
    ///
    /// Rule: every version is fenced, in order, whether it was executed here or fetched.
    Executed(Tip, Option<(Box<Fence>, Touched)>),
    /// This version may be published before it is sealed.
    Offered(Box<Signed>),
    /// This version is sealed and on disk.
    Stored(Arc<Version>),
    /// How far the replica has come. It follows each batch of the events above.
    Progressed(Progress),
    /// It is time to renew the leases with the `linked` peers.
    Renewal {
        /// The peers in reach.
        linked: Vec<Identity>,
        /// Whether the signers have more work than they can do.
        is_saturated: bool,
        /// Whether views are given more time than the table of delays calls for.
        is_ordering_slow: bool,
    },
    /// Queries wait for grants, so it is time to ask these peers again.
    Demanded(Vec<Identity>),
    /// The machine may be paused, whatever its administrator has said.
    Paused,
    /// See [`Leases::grant_until`].
    Vouched(Duration),
    /// The view of the last step is out. It follows each step.
    Shown,
    /// See [`Leases::stretch_by`].
    Stretched(Duration),
}

/// None of these goes back within one run.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    /// The records of all versions up to this height are signed.
    pub signed: u64,
    /// No earlier run or incarnation of this site is running any more.
    pub is_alone: bool,
    /// It has executed a block that was proposed after this run's start.
    pub is_start_confirmed: bool,
    /// It learns of new versions as soon as its peers do, so its leases would hold up no release.
    pub keeps_up: bool,
    /// It gives its leases back.
    pub is_surrendering: bool,
}

/// What else bears on the view at this moment.
#[derive(Default)]
pub struct Circumstances {
    /// No version may be published, so queries wait and no update is acknowledged.
    pub withholds_versions: bool,
    /// See [`crate::leases::MAX_ROSTER_AGE`].
    pub is_roster_old: bool,
    /// The roster names this incarnation.
    pub is_in_force: bool,
    /// It is fetching a version.
    pub is_fetching: bool,
    /// It has caught up with its peers since its start.
    pub has_caught_up: bool,
    /// A mirror has lately asked for a [sublease](crate::leases::SUBLEASE).
    pub is_sublease_wanted: bool,
    /// What the pledges of its peers allow.
    pub outage: Conclusion,
    /// Signatures that have expired by this date are not sent.
    pub expiry_time_s: Option<u32>,
}

/// Rule: the replica acts on these in their order. Peers may hear of a fence, and registrars of an
/// outcome, only once queries see the view.
pub struct Step {
    /// Whether [`Publication::view`] has changed, apart from the conclusion about an outage.
    pub is_view_new: bool,
    /// The outcomes of the updates up to this version may be told.
    pub acknowledged: Option<State>,
    /// Each goes to one peer, or to all.
    pub messages: Vec<(Option<Identity>, Message)>,
}

/// One replica's leases, and its versions from the exposed one to the newest.
pub struct Publication {
    cluster: Arc<Cluster>,
    /// See [`crate::outage::Policy::may_be_paused`].
    may_be_paused: bool,
    leases: Leases,
    view: View,
    /// What the versions of rehearsed blocks would change, and whether they are contended.
    prospects: BTreeMap<Hash, (Change, bool)>,
    /// Those that the view has fences for.
    early_fences: BTreeMap<Hash, u64>,
    undecided: UndecidedFences,
    /// What the view covers without them.
    spared_until: Duration,
    common: CommonFacts,
    promptness: Promptness,
    /// What that has last found.
    are_sites_prompt: bool,
    /// From when it has links to all sites, or has waited long enough for those beyond a quorum.
    linked_at: Duration,
    /// Hostile leaders can leave a block undecided for longer than usual.
    is_ordering_slow: bool,
    queue: FenceQueue<(Fence, Option<Change>)>,
    fenced: FencedVersions,
    contention: Contention,
    /// The view has the fences of the versions up to these.
    shown: Heights,
    unsealed: UnsealedVersions,
    /// Published versions, whose outcomes may not be told yet.
    unacknowledged: VecDeque<State>,
    stored: VecDeque<(Arc<Version>, Option<Arc<Served>>)>,
    exposed_height: u64,
    stall: Stall,
}

impl Publication {
    /// For a run that starts with these `leases`.
    pub fn new(cluster: Arc<Cluster>, leases: Leases, may_be_paused: bool) -> Self {
        let timing = *leases.timing();
        Self {
            common: CommonFacts::new(&cluster.origin),
            cluster,
            may_be_paused,
            view: View { fenced: leases.fenced().records, ..View::default() },
            shown: Heights::default(),
            leases,
            prospects: BTreeMap::new(),
            early_fences: BTreeMap::new(),
            undecided: UndecidedFences::default(),
            spared_until: Duration::ZERO,
            promptness: Promptness::default(),
            are_sites_prompt: false,
            linked_at: Duration::MAX,
            is_ordering_slow: false,
            queue: FenceQueue::new(timing.backlog),
            fenced: FencedVersions::default(),
            contention: Contention::new(timing),
            unsealed: UnsealedVersions::default(),
            unacknowledged: VecDeque::new(),
            stored: VecDeque::new(),
            exposed_height: 0,
            stall: Stall::new(timing),
        }
    }

    /// For what they tell of the peers.
    pub fn leases(&self) -> &Leases {
        &self.leases
    }

    /// What queries are to see, as of the last step.
    pub fn view(&self) -> &View {
        &self.view
    }

    /// A view with nothing but a lease and a fence. Whatever any site has acknowledged within that
    /// lease is in a version that this replica has executed.
    pub fn lease_of_executed_log(&self) -> View {
        let (lease_until, granted_until) = (self.spared_until, self.view.granted_until);
        View { lease_until, granted_until, fenced: self.view.decided(), ..View::default() }
    }

    /// Takes one event. Nothing follows from it before the next [`Self::step`].
    pub fn handle(&mut self, event: Event, now: Duration) {
        match event {
            Event::Received(from, message) => self.leases.receive(from, *message, now),
            Event::Rehearsed(prospect, touched) => self.on_rehearsed(*prospect, touched, now),
            Event::Ballot(ballot) => self.leases.on_ballot(ballot, now),
            Event::Executed(tip, version) => {
                if let Some((fence, touched)) = version {
                    self.on_version(&tip, *fence, touched, now);
                }
                self.leases.on_executed(tip);
                let candidates = self.leases.early_candidates();
                self.prospects.retain(|digest, _| candidates.contains(digest));
            }
            Event::Offered(version) => self.unsealed.offer(*version),
            Event::Stored(version) => self.on_stored(version),
            Event::Progressed(progress) => self.on_progress(progress, now),
            Event::Renewal { linked, is_saturated, is_ordering_slow } => {
                self.is_ordering_slow = is_ordering_slow;
                self.judge_promptness(now);
                self.queue.patience =
                    if is_saturated { Duration::ZERO } else { self.leases.timing().backlog };
                self.leases.renew(linked, now);
            }
            Event::Demanded(linked) => self.leases.ask_at_once(linked, now),
            Event::Shown => self.leases.on_shown(self.view.offers_sublease, now),
            Event::Vouched(until) => self.leases.grant_until(until),
            Event::Paused => self.may_be_paused = true,
            Event::Stretched(stretch) => self.leases.stretch_by(stretch),
        }
    }

    fn judge_promptness(&mut self, now: Duration) {
        let (leases, sites) = (&mut self.leases, self.cluster.group.sites());
        // The first signing takes all cores, and says nothing of the links.
        let late = leases.late_peers(now).filter(|_| self.view.exposed.is_some());
        let late = self.promptness.observe(late, now);
        leases.report_late(late);
        let reports = Vec::from_iter(leases.reports_of_lateness().chain([(leases.site(), late)]));
        let is_unheard = |site: &_| reports.iter().all(|(by, _)| by != site);
        let unheard = promptness::set_of(sites.filter(is_unheard));
        let spare = self.cluster.faults().checked_sub(unheard.count_ones() as usize);
        if spare.is_some() {
            let patience = if unheard == 0 { Duration::ZERO } else { leases.timing().retry };
            self.linked_at = self.linked_at.min(now + patience);
        }
        let left = spare.map(|it| promptness::unexplained(&reports, unheard, it));
        let too_many = (self.cluster.quorum() - 1) / if self.are_sites_prompt { 1 } else { 2 };
        let are_prompt = left.is_some_and(|left| left < too_many);
        let were_prompt = std::mem::replace(&mut self.are_sites_prompt, are_prompt);
        if were_prompt != are_prompt && leases.timing().fences_early() {
            match are_prompt {
                true => tracing::info!("blocks are fenced early"),
                false => {
                    tracing::info!("blocks are not fenced early, since too many links are late")
                }
            }
        }
        leases.allow_for_loss(!are_prompt);
        leases.copy_renewals(!are_prompt && left.is_some());
    }

    fn on_rehearsed(&mut self, mut prospect: Prospect, touched: Touched, now: Duration) {
        if let Some((fence, (facts, serial))) = prospect.fence.as_mut().zip(touched) {
            fence.is_contended = self.contention.note(&facts, now);
            prospect.may_be_early &=
                self.view.newest().is_some_and(|zone| !self.common.are_among(&facts, zone));
            self.prospects
                .insert(prospect.digest, (Change::new(&facts, serial), fence.is_contended));
        }
        self.leases.on_rehearsed(prospect);
    }

    fn on_version(&mut self, tip: &Tip, mut fence: Fence, touched: Touched, now: Duration) {
        // A fetched version may stand for several.
        let rehearsed = self.prospects.get(&tip.digest).filter(|_| fence.is_next).cloned();
        let change = rehearsed.or_else(|| {
            let (facts, serial) = touched.as_ref()?;
            Some((Change::new(facts, *serial), self.contention.note(facts, now)))
        });
        fence.is_contended = change.as_ref().is_some_and(|(_, is_contended)| *is_contended);
        self.queue.push(fence.height, (fence, change.map(|it| it.0)), touched, now);
    }

    fn on_stored(&mut self, version: Arc<Version>) {
        let (me, sites, state) =
            (self.leases.site(), self.cluster.genesis.sites.len(), version.state());
        let seats =
            state.affairs.schedule.chair_and_deputy().filter(|_| !state.serial_period().is_off());
        self.queue.tick_delay = seats.map_or(Duration::ZERO, |[chair, _]| {
            head_start(&self.leases.timing().delays, (me, chair), sites as u8)
        });
        self.contention.fit(version.state().zone.len());
        let served = served(&self.cluster, &version);
        self.stored.truncate(MAX_UNEXPOSED - 1);
        self.stored.push_back((version, served));
    }

    fn on_progress(&mut self, progress: Progress, now: Duration) {
        let leases = &mut self.leases;
        // Rule: the block that confirms the start is fenced before any grant is given.
        let needed = match progress.is_start_confirmed && !leases.is_granting() {
            true => u64::MAX,
            false => progress.signed.max(leases.needed_fence(now)),
        };
        for ((fence, change), _) in self.queue.take_due(needed, self.exposed_height, now) {
            self.fenced.push(fence.height, change);
            leases.fence(fence, now);
        }
        leases.set_haste(match leases.timing() {
            timing if !timing.fences_early() => Haste::None,
            _ if !self.are_sites_prompt || self.queue.is_backed_up(now) => Haste::None,
            timing if timing.releases_early() && !self.is_ordering_slow => Haste::Release,
            _ => Haste::Fence,
        });
        if progress.is_alone {
            leases.on_alone(now);
        }
        if progress.is_start_confirmed {
            leases.on_start_confirmed();
        }
        // A site that does not hear a candidate yet would wait for its fences in vain.
        if progress.keeps_up && (leases.is_in_force() || self.linked_at <= now) {
            leases.begin_asking();
        }
        if progress.is_surrendering {
            leases.relinquish();
        }
    }

    /// Draws all conclusions from the events since the last step. `admit` is
    /// [`Pledges::admit`](crate::outage::Pledges::admit), of pledges that other threads give.
    pub fn step(
        &mut self,
        circumstances: Circumstances,
        admit: impl FnOnce(Ceiling) -> Ceiling,
        now: Duration,
    ) -> Step {
        let ceiling = admit(self.leases.propose_releases());
        self.leases.limit_releases(ceiling);
        self.leases.settle(now);
        let agreed =
            if circumstances.withholds_versions { 0 } else { self.leases.agreed().records };
        let has_published = self.publish_up_to(agreed, now);
        let has_moved = self.set_fences(has_published);
        let before = gist(&self.view);
        self.set_terms(circumstances, now);

        let released = self.released();
        let due = || self.unacknowledged.pop_front_if(|it| it.height() <= released);
        Step {
            acknowledged: std::iter::from_fn(due).last(),
            is_view_new: has_moved || gist(&self.view) != before,
            messages: self.leases.take_messages(),
        }
    }

    /// The height up to which a quorum has released all records.
    pub fn released(&self) -> u64 {
        self.leases.agreed().records.min(self.leases.agreed().nsec3)
    }

    /// Whether versions are on their way between far sites, and it has a lease until well after `time`.
    /// Only what those versions wait for then needs a step before that time.
    pub fn can_dawdle(&self, time: Duration) -> bool {
        let (view, timing) = (&self.view, self.leases.timing());
        timing.is_far()
            && view.newest().is_some_and(|it| it.height() < view.fenced)
            && time + timing.slack / 2 <= view.granted_until
            && !view.offers_sublease
    }

    /// Whether a version is signed, and lacks only the peers' word to be published or acknowledged.
    pub fn awaits_release(&self) -> bool {
        !(self.unsealed.is_empty() && self.stored.is_empty() && self.unacknowledged.is_empty())
    }

    /// When a step is due although no event has come.
    pub fn next_step_at(&self, now: Duration) -> Option<Duration> {
        let own = [Some(self.view.granted_until), self.queue.tick_due_at];
        own.into_iter().flatten().filter(|at| *at > now).chain(self.leases.next_expiry(now)).min()
    }

    /// Returns whether there was a version to publish.
    fn publish_up_to(&mut self, agreed: u64, now: Duration) -> bool {
        let view = &mut self.view;
        let due = || self.stored.pop_front_if(|(version, _)| version.height() <= agreed);
        let newly_exposed = std::iter::from_fn(due).last();
        if let Some((version, exposed)) = &newly_exposed {
            self.fenced.forget_up_to(version.height());
            view.exposed = exposed.clone();
            let last_exact = version.last_exact().filter(|it| it.height() < version.height());
            view.last_exact = last_exact.and_then(|it| served(&self.cluster, it));
            view.unsealed.take_if(|unsealed| unsealed.served.height() <= version.height());
            self.exposed_height = version.height();
            self.unsealed.supersede(version.height(), version.state().progress.epoch);
        }
        let ahead = self.unsealed.take(&self.cluster, agreed);
        if let Some((_, served)) = &ahead {
            view.unsealed = Some(Unsealed { served: served.clone(), fences: Fences::default() });
        }
        let has_published = newly_exposed.is_some() || ahead.is_some();
        let sealed = newly_exposed.filter(|it| it.1.is_some() && view.unsealed.is_none());
        if let Some(state) = ahead.map(|it| it.0.state).or(sealed.map(|it| it.0.state().clone())) {
            let fenced = self.leases.fenced();
            self.leases.on_published(state.height());
            if self.leases.fenced() != fenced {
                self.leases.settle(now);
            }
            self.unacknowledged.truncate(MAX_UNACKNOWLEDGED - 1);
            self.unacknowledged.push_back(state);
        }
        has_published
    }

    /// Returns whether the view's versions or fences have changed.
    fn set_fences(&mut self, has_published: bool) -> bool {
        let (fenced, early) = (self.leases.fenced(), self.leases.early_fences());
        if !has_published && (self.shown, &self.early_fences) == (fenced, early) {
            return false;
        }
        (self.shown, self.early_fences) = (fenced, early.clone());
        let change_of = |(digest, height): (&Hash, &u64)| {
            (*height, self.prospects.get(digest).map(|(change, _)| change))
        };
        let (view, early) =
            (&mut self.view, Vec::from_iter(self.early_fences.iter().map(change_of)));
        view.fenced = early.iter().map(|(height, _)| *height).fold(fenced.records, u64::max);
        view.fences = self.fenced.above(view.exposed.as_deref(), fenced.nsec3, &early);
        if let Some(unsealed) = &mut view.unsealed {
            unsealed.fences = self.fenced.above(Some(&unsealed.served), fenced.nsec3, &early);
        }
        true
    }

    /// Decides which queries are covered, and how long the others wait.
    fn set_terms(&mut self, circumstances: Circumstances, now: Duration) {
        let Circumstances { withholds_versions, is_roster_old, is_in_force, .. } = circumstances;
        let Self { view, leases, stall, .. } = self;
        let published = view.newest().map_or(0, |it| it.height());
        let current_until = leases.current_until(published);
        view.current_until = if view.fenced > published { current_until } else { Duration::ZERO };
        let (timing, query_wait) = (leases.timing(), leases.query_wait());
        let newest = self.stored.back().map_or(&view.exposed, |(_, served)| served).clone();
        view.granted_until = if is_roster_old { Duration::ZERO } else { leases.lease_until() };
        view.offers_sublease = circumstances.is_sublease_wanted;
        view.granted_since = leases.lease_since();
        view.lease_until = match self.may_be_paused {
            true => leases.confirmed_until().min(view.granted_until),
            false => view.granted_until,
        };
        stall.allow(query_wait);
        let decided = leases.fenced().records;
        let is_stalled = !withholds_versions && stall.observe(decided, self.exposed_height, now);
        let covered = self.undecided.observe(view, decided, now);
        let spared_until = leases.spared_until().min(view.lease_until).max(covered);
        self.spared_until = spared_until;
        view.undecided =
            (view.fenced > decided).then_some(Undecided { above: decided, spared_until });
        view.awaits_grants = !(leases.is_cut_off() || is_roster_old || newest.is_none());
        view.cut_off = is_stalled || !view.awaits_grants;
        // A candidate has no lease until it follows the blocks, and that is no outage.
        let is_unsteady = stall.is_unsteady(view.cut_off && view.exposed.is_some() && is_in_force);
        let is_hurried = !stall.awaits_outage(view) && is_unsteady;
        view.wait_limit = match is_hurried && query_wait == timing.query_wait {
            true => timing.unsteady_query_wait,
            false => query_wait,
        };
        view.is_catching_up =
            circumstances.is_fetching || !(circumstances.has_caught_up || view.cut_off);
        if !withholds_versions {
            circumstances.outage.complete(view, newest, circumstances.expiry_time_s);
        }
        stall.keep_giving_denials(view);
    }
}

/// What can change in a view while no version is fenced or exposed.
fn gist(view: &View) -> impl PartialEq + use<> {
    let fallback = view.fallback.as_ref().map(|served| served.height());
    (
        view.lease_until,
        view.granted_until,
        (view.granted_since, view.offers_sublease),
        (view.undecided, view.current_until),
        view.wait_limit,
        view.cut_off,
        view.is_catching_up,
        view.awaits_grants,
        view.awaits_pledges,
        view.newest_seal_s,
        fallback,
    )
}
