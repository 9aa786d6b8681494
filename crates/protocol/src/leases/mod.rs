//! Read leases (DESIGN.md, section 5), with no clock and no socket: events in, messages out.
//!
//! A replica answers unmarked while it holds grants from 2f + 1 sites, and a version is published
//! when 2f + 1 sites have released it. One honest site is in both groups, so it is enough that no
//! honest site releases a version while a holder that has not fenced it counts that site's grant.
//! The site may have granted and released in different processes:
//!
//! | It granted in | It released in | Then the holder has fenced the version, because |
//! |---|---|---|
//! | one run | the same run | a grant's floor is all that its grantor has fenced, and a later version is released only once the holder has fenced it |
//! | a later run | an earlier run | a restarted replica grants only once it has fenced a block that was proposed since |
//! | an earlier run | a later run | it does not count the grant: a restarted replica releases nothing until such grants have expired |
//! | a successor | its predecessor | the holder counts the successor only once it has fenced the handover, and the predecessor releases nothing later |
//! | a predecessor | its successor | it does not count the grant: that has expired, or a quorum had released the handover, which every holder has therefore fenced |
//!
//! A warden cannot end a predecessor on another machine, so its grants may never expire. But while
//! the resharing that moves a site is open, a holder needs grants from both of the site's machines.
//! And that resharing ends only after a quorum has released the version that opened it.
//!
//! A grantor does not have to hear the holders itself. With each fence it says whose fences its
//! release waits for, and each receiver draws the conclusion from what those holders tell it. So a
//! version is released one network delay after it is fenced, and not two.
//!
//! All of this holds for each of two [`Heights`]. The second lets a holder [defer](deferred) its
//! fence for NSEC3 records, except where the table relies on a fence: at a handover and a restart.
//!
//! It also holds for the rounds of ordering, by which a block is fenced and released [early].
//!
//! The *handover* is the version whose roster first names the successor. Heights are those of
//! finalized versions. Times are on this replica's own monotonic clock.

mod bystanders;
mod deferred;
mod early;
mod fence;
mod grants;
mod heights;
mod lateness;
mod message;
mod partition;
mod probation;
mod sublease;
mod urgent;

pub use crate::ids::Run;
pub use bystanders::Bystanders;
pub use early::{Ballot, EarlyReport, Prospect, Reach, Tip};
pub use fence::{Fence, MAX_ROSTER_AGE};
pub use heights::Heights;
pub use message::{ConditionalRelease, Grant, Message, RecentStalls};
pub use sublease::SUBLEASE;
pub use urgent::URGENT_ASK_PERIOD;

use crate::{Identity, Peer, Timing, ids::Round, timing::MAX_STRETCH};
use deferred::Deferred;
use early::{Acceptances, Early};
pub(crate) use grants::with_drift;
use grants::{Given, Received};
use lateness::{Lateness, QuorumFences};
use partition::PartitionDetector;
use probation::Probation;
use septet_ledger::Site;
use septet_zone::trie::Hash;
use smallvec::SmallVec;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use sublease::Subleases;

/// News that no version waits for goes with the next block's, if that comes within this time.
const MAX_NEWS_DELAY: Duration = Duration::from_millis(15);

/// Has room for an entry for each site.
type Few<T> = SmallVec<[T; 12]>;

/// One replica's side of the protocol: it is both holder and grantor.
pub struct Leases {
    me: Peer,
    run: Run,
    quorum: usize,
    timing: Timing,
    /// See [`Self::stretch_by`].
    stretch: Duration,
    /// See [`Self::report_late`].
    late: u16,
    /// See [`Self::allow_for_loss`].
    is_lossy: bool,
    /// See [`Self::copy_renewals`].
    copies_renewals: bool,
    /// The newest.
    fence: Fence,
    /// The height of the first fence with its roster.
    roster_since: u64,
    deferred: Deferred,
    early: Early,
    haste: Haste,
    probation: Probation,
    /// For each incarnation: the newest fenced version that falls within its time in force.
    in_force_until: BTreeMap<Identity, u64>,
    released: Heights,
    /// See [`Self::limit_releases`].
    ceiling: Ceiling,
    /// Released by a quorum.
    agreed: Heights,
    /// What peers were last told: fenced and released.
    told: (Heights, Heights),
    /// The same by rounds.
    told_early: (EarlyReport, Round),
    /// When they are to be told what has changed since, which no version waits for.
    tell_at: Option<Duration>,
    /// Grants that earlier runs of this incarnation gave end by then.
    own_forgotten_until: Option<Duration>,
    /// The first version that names it, of those that this run has fenced.
    named_at: Option<u64>,
    /// Grants that this site gave before this run end by then.
    forgotten_until: Option<Duration>,
    is_granting: bool,
    /// See [`Self::grant_until`].
    grants_until: Duration,
    is_asking: bool,
    has_relinquished: bool,
    /// This replica is among them.
    peers: BTreeMap<Identity, PeerState>,
    /// How far a quorum's grants reach.
    lease_until: Duration,
    partition: PartitionDetector,
    quorum_fences: QuorumFences,
    subleases: Subleases<(Heights, EarlyReport)>,
    outbox: Vec<(Option<Identity>, Message)>,
}

/// How much a replica does for a block before it is final. None of these bears on what is safe.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Haste {
    /// Nothing.
    None,
    /// It fences the block. No query waits for ordering because of that.
    Fence,
    /// It releases the block too.
    Release,
}

/// How far a replica releases, or may release.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Ceiling {
    /// For finalized versions.
    pub height: u64,
    /// For early releases.
    pub round: Round,
}

impl Ceiling {
    /// No limit.
    pub const MAX: Self = Self { height: u64::MAX, round: (u64::MAX, u64::MAX) };
}

#[derive(Default)]
struct PeerState {
    site: Site,
    /// The run that was last heard, and what it said it had fenced.
    report: (Run, Heights),
    /// The round that it said it had fenced.
    round: Round,
    acceptances: Acceptances,
    released: Heights,
    conditional: Option<ConditionalRelease>,
    heard_at: Duration,
    disk_is_slow: bool,
    late: u16,
    given: Given,
    /// When its next urgent ask may be granted.
    urgent_at: Duration,
    lateness: Lateness,
    received: Received,
}

impl Leases {
    /// `timing` is that of the genesis, and `on_disk` the version that the replica starts from.
    pub fn new(me: Peer, run: Run, quorum: usize, timing: Timing, on_disk: Fence) -> Self {
        let timing = timing.under(on_disk.delays.as_deref());
        Self {
            me,
            run,
            quorum,
            timing,
            stretch: Duration::ZERO,
            late: 0,
            is_lossy: false,
            copies_renewals: false,
            in_force_until: on_disk.roster.iter().map(|it| (*it, on_disk.height)).collect(),
            named_at: on_disk.roster.contains(&me.identity).then_some(on_disk.height),
            roster_since: on_disk.height,
            fence: on_disk,
            deferred: Deferred::default(),
            early: Early::default(),
            haste: Haste::Release,
            probation: Probation::default(),
            released: Heights::default(),
            ceiling: Ceiling::MAX,
            agreed: Heights::default(),
            told: Default::default(),
            told_early: Default::default(),
            tell_at: None,
            own_forgotten_until: None,
            forgotten_until: None,
            is_granting: false,
            grants_until: Duration::MAX,
            is_asking: false,
            has_relinquished: false,
            peers: BTreeMap::new(),
            lease_until: Duration::ZERO,
            partition: PartitionDetector::new(&timing),
            quorum_fences: QuorumFences::default(),
            subleases: Subleases::default(),
            outbox: Vec::new(),
        }
    }

    /// For a run that began before its incarnation had a ticket. It grants at once, so that the
    /// holders have its grants in hand when they stop counting its predecessor's.
    pub fn on_first_run(&mut self) {
        (self.own_forgotten_until, self.is_granting) = (Some(Duration::ZERO), true);
    }

    /// For any other run. It need not wait for its predecessor's end either, only for its own grants'.
    pub fn on_restart(&mut self, now: Duration) {
        self.own_forgotten_until.get_or_insert(now + with_drift(self.timing.longest_grant()));
    }

    /// Rule: once the site's earlier runs have ended, a replica releases nothing for one lease,
    /// unless a quorum has released its handover and its own earlier grants have expired.
    pub fn on_alone(&mut self, now: Duration) {
        self.forgotten_until.get_or_insert(now + with_drift(self.timing.longest_grant()));
    }

    /// Rule: a restarted replica grants nothing until it has fenced a block proposed since its
    /// start, as it now has.
    pub fn on_start_confirmed(&mut self) {
        if !std::mem::replace(&mut self.is_granting, true) {
            self.deferred = Deferred::default();
        }
    }

    /// Whether it gives grants.
    pub fn is_granting(&self) -> bool {
        self.is_granting
    }

    /// It gives no grant from that time on, since its machine may have been restored with its memory.
    pub fn grant_until(&mut self, until: Duration) {
        self.grants_until = until;
    }

    fn may_grant(&self, now: Duration) -> bool {
        self.is_granting && now < self.grants_until
    }

    /// From now on it asks for grants, and so its peers wait for its fences.
    pub fn begin_asking(&mut self) {
        if !std::mem::replace(&mut self.is_asking, true) {
            self.partition = PartitionDetector::new(&self.timing);
        }
    }

    /// Queries must see this fence before the next messages are sent.
    pub fn fence(&mut self, fence: Fence, now: Duration) {
        if fence.height <= self.fence.height {
            return;
        }
        let before = std::mem::replace(&mut self.fence, fence);
        if before.roster != self.fence.roster || !self.fence.is_next {
            self.roster_since = self.fence.height;
        }
        if before.delays != self.fence.delays {
            self.retime();
        } else if before.roster != self.fence.roster {
            // Rule: a holder counts a successor's grants only once it has fenced all of the handover.
            self.deferred = Deferred::default();
        } else if self.fence.is_contended {
            self.deferred.push(before.height, self.fence.height, now);
        }
        // Rule: an incarnation releases the handover that replaces it, and nothing later. Its peers
        // hold it to that, since an attacker may have kept its identity.
        let outgoing = before.roster.iter().filter(|_| self.fence.is_next);
        let signers = outgoing.chain(&self.fence.roster);
        self.in_force_until.extend(signers.map(|it| (*it, self.fence.height)));
        let agreed = self.agreed.records.min(self.agreed.nsec3);
        self.in_force_until.retain(|it, until| *until > agreed || *it == self.me.identity);
        if self.is_in_force() {
            self.named_at.get_or_insert(self.fence.height);
        }
    }

    /// Rule: a grant under a new table has that table's version in both its floors. So a later run
    /// that has forgotten the grant knows the table, and waits as much longer, before it can release
    /// anything that the grant forbids.
    fn retime(&mut self) {
        let before = with_drift(self.timing.longest_grant());
        self.timing = self.timing.under(self.fence.delays.as_deref());
        self.deferred = Deferred::default();
        self.partition.retime(&self.timing);
        for until in self.forgotten_until.iter_mut().chain(&mut self.own_forgotten_until) {
            *until += with_drift(self.timing.longest_grant()).saturating_sub(before);
        }
    }

    /// Its own.
    pub fn site(&self) -> Site {
        self.me.site
    }

    /// That of its newest fence.
    pub fn timing(&self) -> &Timing {
        &self.timing
    }

    /// It releases nothing above `ceiling`, which its [pledges](crate::outage::Pledges) allow.
    pub fn limit_releases(&mut self, ceiling: Ceiling) {
        self.ceiling = ceiling;
    }

    /// What it would release, as far as its own fences and votes go. Raises the early fences that are due.
    pub fn propose_releases(&mut self) -> Ceiling {
        let may_raise = self.haste != Haste::None && !self.has_relinquished;
        self.early.raise(may_raise.then_some(&self.fence), self.fenced().nsec3);
        let round = (self.haste == Haste::Release).then(|| self.early.releasable());
        Ceiling { height: self.fence.height, round: round.unwrap_or_default() }
    }

    /// For the blocks to come.
    pub fn set_haste(&mut self, haste: Haste) {
        self.haste = haste;
    }

    /// A block has been executed on a copy of the ledger.
    pub fn on_rehearsed(&mut self, prospect: Prospect) {
        self.early.add(prospect);
    }

    /// Ordering has come a step further in one round.
    pub fn on_ballot(&mut self, ballot: Ballot, now: Duration) {
        if let Ballot::Failed { round, leader, next } = ballot {
            let until = now + self.timing.query_wait;
            self.probation.renew(round);
            for site in next.into_iter().chain([leader]) {
                self.probation.begin(Some(site), round, until);
            }
            let released = self.early.released();
            if released.height > self.early.executed() {
                self.probation.begin(None, released.round, until);
            }
        }
        self.early.note(ballot);
    }

    /// A final block has been executed, or a version fetched. Its [fence](Self::fence) may come later.
    pub fn on_executed(&mut self, tip: Tip) {
        self.probation.on_final(tip.round.unwrap_or_default().0);
        self.early.advance(tip);
    }

    /// The blocks that queries must see fenced beside [`Self::fenced`], each with the height to wait for.
    pub fn early_fences(&self) -> &BTreeMap<Hash, u64> {
        self.early.fences()
    }

    /// The blocks that are among those, or may yet be.
    pub fn early_candidates(&self) -> BTreeSet<Hash> {
        self.early.candidates()
    }

    /// No version above the newest [fence](Self::fence) had been published by then, so no early fence
    /// holds up a query that had arrived, once a lease covers it.
    ///
    /// Rule: after that time a quorum has said that it has released none, or all [bystanders] of the
    /// first such version that they have not executed it.
    pub fn spared_until(&self) -> Duration {
        let by = |bystanders: &Bystanders| {
            let is_among = |identity: &Identity| {
                self.peers.get(identity).is_some_and(|peer| bystanders.have(peer.site))
            };
            let time: fn(&Received) -> Duration = |it| it.not_executed.until;
            let count = bystanders.count(self.fence.roster.len()).max(self.quorum);
            kth_greatest(self.grantors_among(is_among, time).map(time), count)
        };
        // Otherwise the first such version has been executed here, and is not among the blocks.
        let is_first_known = self.early.executed() <= self.fence.height;
        let firsts = self.early.first_bystanders.iter().filter(|_| is_first_known);
        let unexecuted = firsts.map(by).min().unwrap_or_default();
        let unreleased = self.said_by(self.quorum, |it| it.not_released.until);
        unreleased.max(unexecuted).max(self.unanimous_until())
    }

    /// No version above `published` had been published anywhere by then. That height must never fall.
    ///
    /// Rule: after that time a quorum has said that it has fenced and released none. So a query that has
    /// waited for its grants does not then wait for the versions that were fenced meanwhile.
    ///
    /// Rule: this holds only under the roster of `published`. A successor's grants say nothing of what its
    /// predecessor has released.
    pub fn current_until(&mut self, published: u64) -> Duration {
        self.peers.values_mut().for_each(|peer| peer.received.not_ahead.reach(published));
        match published >= self.roster_since {
            true => self.said_by(self.quorum, |it| it.not_ahead.until),
            false => Duration::ZERO,
        }
    }

    /// Rule: only the roster under which a version was executed attests to it, since holders ask that.
    fn note_attestations(&mut self) {
        let is_in_force = self.is_in_force();
        let is_attested = |version, bystanders: Bystanders| {
            let in_force = self.fence.roster.iter().filter_map(|it| self.peers.get(it));
            // One that has given its leases back says that it has fenced everything.
            let has_executed = |peer: &&PeerState| {
                bystanders.have(peer.site) && (version..u64::MAX).contains(&peer.report.1.records)
            };
            let is_own_word_enough = is_in_force && bystanders.have(self.me.site);
            (self.roster_since + 1..=self.fence.height).contains(&version)
                && (is_own_word_enough
                    || in_force.filter(has_executed).count() >= self.quorum.div_ceil(2))
        };
        self.early.attestations.advance(self.agreed.records, is_attested);
    }

    /// All sites include the bystanders of any block. So a query that had arrived by then needs neither
    /// an early fence nor an early floor.
    fn unanimous_until(&self) -> Duration {
        self.said_by(self.fence.roster.len().max(self.quorum), |it| it.not_executed.until)
    }

    /// Routes are so much longer than the table says, so leases must be too. A grantor keeps each
    /// promise for the length that it has said, so this bears on safety only by its limit.
    pub fn stretch_by(&mut self, stretch: Duration) {
        self.stretch = stretch.min(MAX_STRETCH);
    }

    /// While links are lossy, a lease between far sites outlasts the two round trips for which a lost
    /// packet stalls their link, within the same limit. Otherwise most queries would wait for a grant.
    pub fn allow_for_loss(&mut self, is_lossy: bool) {
        self.is_lossy = is_lossy;
    }

    /// While links stall and every grant is needed, each renewal to a far site goes over both connections
    /// of its link. One lost packet in each direction would otherwise outlast a query's wait.
    ///
    /// Rule: a copy counts only if it is ahead of its original. It is then as if the link had dropped the
    /// messages between, and those are still true when they come.
    pub fn copy_renewals(&mut self, copies: bool) {
        self.copies_renewals = copies;
    }

    /// Whether no more than a quorum have lately given it grants.
    fn needs_every_grant(&self, now: Duration) -> bool {
        let since = now.saturating_sub(self.timing.query_wait / 2);
        self.grantors().filter_map(|it| it.floor_since(since)).count() <= self.quorum
    }

    /// Whether a lost packet stalls the link to `peer` for longer than the slack.
    fn is_far(&self, peer: Site) -> bool {
        self.timing.delays.round_trip(self.me.site, peer) > self.timing.slack
    }

    /// What is added to a lease between this site and `peer`, and to the time for a fence.
    fn stretch_to(&self, peer: Site) -> Duration {
        let round_trip = self.timing.delays.round_trip(self.me.site, peer);
        let is_stalling = self.is_lossy && self.is_far(peer);
        (self.stretch + 2 * round_trip * u32::from(is_stalling)).min(MAX_STRETCH)
    }

    /// Queries are answered from the version at `height`, so that its fences hold none up.
    pub fn on_published(&mut self, height: u64) {
        self.deferred.fence(height);
    }

    /// What queries must see fenced before the next messages are sent, and with [`Self::lease_until`].
    pub fn fenced(&self) -> Heights {
        Heights { records: self.fence.height, nsec3: self.deferred.fenced(self.fence.height) }
    }

    /// The key under which a grant from `identity` must be tagged.
    pub fn voting_key_of(&self, identity: &Identity) -> Option<&[u8; 32]> {
        self.fence.voting_keys.get(identity)
    }

    /// This replica answers no more. Queries must see that before the next messages are sent.
    pub fn relinquish(&mut self) {
        self.has_relinquished = true;
    }

    /// Whether it is about to release the handover that replaces it, which its successor waits for.
    pub fn owes_release(&self, now: Duration) -> bool {
        !self.is_in_force() && self.may_release(now) && !self.released.reaches(self.releasable())
    }

    /// Sends each of the `linked` peers an ask and a grant. To be called every [`Timing::renewal`].
    pub fn renew(&mut self, linked: impl IntoIterator<Item = Identity>, now: Duration) {
        let ask = (self.is_asking && !self.has_relinquished).then_some(now.as_micros() as u64);
        let me = self.me;
        self.partition.count_renewal();
        let copies = self.copies_renewals && self.needs_every_grant(now);
        for peer in linked.into_iter().filter(|peer| *peer != me.identity) {
            let grant = self.grant(&peer, now);
            let renewal = Message { ask, grant, ..self.status() };
            let is_far = || self.peers.get(&peer).is_some_and(|it| self.is_far(it.site));
            let copy = (copies && is_far()).then(|| Message { is_copy: true, ..renewal.clone() });
            self.outbox.extend([renewal].into_iter().chain(copy).map(|it| (Some(peer), it)));
        }
        self.receive(me, Message { ask, ..self.status() }, now);
        let grant = self.grant(&me.identity, now);
        self.receive(me, Message { grant, ..self.status() }, now);
    }

    fn grant(&mut self, to: &Identity, now: Duration) -> Option<Grant> {
        let stretch = self.stretch_to(self.peers.get(to)?.site);
        let may_grant = self.may_grant(now);
        let peer = self.peers.get_mut(to).filter(|_| may_grant)?;
        let lease = self.timing.lease(self.me.site, peer.site);
        if !peer.given.is_wanted(lease, now) {
            return None;
        }
        // What its earlier runs hold up counts too.
        let fenced = peer.given.limit().into_iter().fold(peer.report.1, Heights::lower);
        let allowance = self.timing.fence_allowance(self.me.site, peer.site) + stretch;
        peer.lateness.count_renewal(self.quorum_fences.is_overdue(fenced, allowance, now));
        let is_on_probation = self.probation.has(peer.site, 2 * self.timing.delay, now);
        let is_trusted = !(is_on_probation || peer.lateness.is_excessive());
        let length = if is_trusted { lease + stretch } else { Duration::ZERO };
        // A near holder's lease is short, and would end before far sites' signature shares came.
        let patience = self.timing.longest_lease().saturating_sub(lease);
        let nsec3 = self.deferred.due(self.fence.height, patience, now);
        peer.given.grant(Heights { records: self.fence.height, nsec3 }, &self.early, length, now)
    }

    /// Takes a peer's message.
    pub fn receive(&mut self, from: Peer, message: Message, now: Duration) {
        let is_ahead = |peer: &PeerState| peer.given.is_later_ask(&message);
        if message.is_copy && !self.peers.get(&from.identity).is_some_and(is_ahead) {
            return;
        }
        if !self.peers.contains_key(&from.identity) {
            // A candidate has links only once its ticket is logged, and asks soon afterwards.
            let is_first = self.peers.keys().all(|it| *it == self.me.identity);
            if is_first && from != self.me && !self.is_asking && !self.partition.is_cut_off() {
                self.partition = PartitionDetector::new(&self.timing);
            }
            // Rule: a site does not shed its lateness with its identity.
            let others = self.peers.values().filter(|other| other.site == from.site);
            let lateness = others.map(|other| other.lateness).max().unwrap_or_default();
            self.peers.insert(from.identity, PeerState { lateness, ..PeerState::default() });
        }
        let longest = self.timing.lease(self.me.site, from.site) + self.stretch_to(from.site);
        let peer = self.peers.entry(from.identity).or_default();
        // The stalls of the first connection must still show.
        (peer.site, peer.heard_at) = (from.site, if message.is_copy { peer.heard_at } else { now });
        peer.released = peer.released.higher(message.released);
        (peer.report, peer.round) = ((message.run, message.fenced), message.early.round);
        peer.acceptances.note(message.run, message.early);
        (peer.disk_is_slow, peer.late) = (message.disk_is_slow, message.late);
        peer.given.hear(&message, self.early.released().height, now);
        if message.conditional.is_some() {
            peer.conditional = message.conditional;
        }
        if let Some(grant) = message.grant.filter(|grant| grant.to == self.run) {
            peer.received.add(grant, longest, now);
        }
        if message.is_urgent {
            self.grant_at_once(from, now);
        }
    }

    /// Draws all conclusions from the events since the last call.
    pub fn settle(&mut self, now: Duration) {
        self.subleases.expire(now);
        self.use_grants();
        if self.deferral_ends().is_some_and(|end| end <= now) {
            self.deferred = Deferred::default();
            self.use_grants();
        }
        self.receive(self.me, self.status(), now);
        self.peers.retain(|_, peer| {
            peer.given.expire(now);
            now < peer.heard_at + self.timing.silence || peer.given.limit().is_some()
        });
        if self.haste == Haste::Release && self.is_in_force() && self.may_release(now) {
            self.early.release(self.ceiling.round);
        }
        // Its own release may go by early reports, as a peer's does.
        if self.early.report() != EarlyReport::default() {
            let conditional = self.conditional_release(now);
            self.receive(self.me, Message { conditional, ..self.status() }, now);
        }
        self.note_attestations();
        self.apply_conditional_releases();
        self.count_releases();
        // Rule: release a version when every holder has fenced it, or its grant has run out.
        if self.may_release(now) {
            let limits = self.peers.values().filter_map(|peer| peer.given.limit());
            self.released = self.released.higher(limits.fold(self.releasable(), Heights::lower));
            self.receive(self.me, self.status(), now);
            self.count_releases();
        }
        let in_force = self.fence.roster.iter().filter_map(|identity| self.peers.get(identity));
        let fenced = Heights::kth_greatest(in_force.map(|peer| peer.report.1), self.quorum);
        let longest_allowance = self.timing.longest_lease() + MAX_STRETCH;
        self.quorum_fences.note(fenced.lower(self.fenced()), longest_allowance, now);
        self.partition.observe(self.lease_until, now);
        self.tell_news(now);
    }

    /// Between early fences that is two messages for each block, and three from a remote site.
    fn tell_news(&mut self, now: Duration) {
        let (status, released) = (self.status(), self.early.released().round);
        let news = ((status.fenced, status.released), (status.early, released));
        if (self.told, self.told_early) == news {
            return self.tell_at = None;
        }
        let (report, told_report) = (status.early, self.told_early.0);
        // Its vote is about to follow, or it has reported the block on accepting it.
        let is_round_covered = self.haste == Haste::Release
            || report.round <= told_report.accepted.map_or(told_report.round, |it| it.0);
        let may_wait = !self.early.fences().is_empty()
            && is_round_covered
            && (report.accepted <= told_report.accepted && released == self.told_early.1)
            && self.told.0 == status.fenced
            && (self.told.1 == status.released || self.agreed.reaches(status.released));
        if !may_wait || *self.tell_at.get_or_insert(now + MAX_NEWS_DELAY) <= now {
            ((self.told, self.told_early), self.tell_at) = (news, None);
            let conditional = self.conditional_release(now);
            self.outbox.push((None, Message { conditional, ..status }));
        }
    }

    fn use_grants(&mut self) {
        let (fenced, round) = (self.fenced(), self.early.report().round);
        self.peers.values_mut().for_each(|peer| peer.received.reach(fenced, round));
        self.lease_until =
            self.said_by(self.quorum, |it| it.term().until).max(self.unanimous_until());
    }

    /// The latest `time` that so many sites' grants have.
    fn said_by(&self, sites: usize, time: impl Fn(&Received) -> Duration + Copy) -> Duration {
        kth_greatest(self.grantors_by(time).map(time), sites)
    }

    /// Later grants need the deferred fences, and without a lease all queries would wait.
    fn deferral_ends(&self) -> Option<Duration> {
        (!self.deferred.is_empty()).then(|| self.lease_until.saturating_sub(self.timing.slack / 2))
    }

    /// Grants that are given from now on have a floor of at least this release's height. They have
    /// one of its round too, unless their holder is named here or has fenced that.
    fn conditional_release(&self, now: Duration) -> Option<ConditionalRelease> {
        let (height, round) = (self.releasable(), self.releasable_round());
        let mut holders = Vec::with_capacity(self.peers.len());
        for (identity, peer) in &self.peers {
            let mut runs = Few::from_iter(peer.given.runs_below(height, round));
            runs.sort_unstable();
            runs.dedup();
            holders.extend(runs.into_iter().map(|run| (*identity, run)));
        }
        let is_of_use = holders.len() <= ConditionalRelease::MAX_HOLDERS
            && (!holders.is_empty() || round != Round::default());
        (is_of_use && self.may_release(now)).then_some(ConditionalRelease {
            height,
            round,
            holders,
        })
    }

    /// Rule: only the very run that holds a grant can say that it has fenced a version.
    fn apply_conditional_releases(&mut self) {
        let with_round =
            |height: Heights, round| height.higher(Heights::both(self.early.height_of(round)));
        let reports = Few::from_iter(self.peers.iter().map(|(identity, it)| {
            let (run, fenced) = it.report;
            let round = it.round.max(self.early.proven(&run, &it.acceptances));
            ((*identity, run), with_round(fenced, round))
        }));
        let fenced_by = |holder: &(Identity, Run)| {
            reports.iter().find(|it| it.0 == *holder).map_or_else(Heights::default, |it| it.1)
        };
        let met = |it: &ConditionalRelease| {
            it.holders.iter().map(fenced_by).fold(with_round(it.height, it.round), Heights::lower)
        };
        let heights: Few<_> =
            self.peers.values().map(|it| it.conditional.as_ref().map(met)).collect();
        for (peer, height) in self.peers.values_mut().zip(heights) {
            peer.released = peer.released.higher(height.unwrap_or_default());
            // What a round stands for grows with the log.
            peer.conditional
                .take_if(|it| it.round == Round::default() && peer.released.reaches(it.height));
        }
    }

    /// Whether no holder can be counting a grant of this site that this run does not know of.
    fn may_release(&self, now: Duration) -> bool {
        let is_past = |until: Option<Duration>| until.is_some_and(|until| until <= now);
        let is_handed_over = self.named_at.is_some_and(|height| height <= self.agreed.records);
        is_past(self.forgotten_until) || (is_past(self.own_forgotten_until) && is_handed_over)
    }

    fn releasable(&self) -> Heights {
        let in_force_until = self.in_force_until.get(&self.me.identity).copied().unwrap_or(0);
        self.fenced().lower(Heights::both(in_force_until.min(self.ceiling.height)))
    }

    /// None once it has nothing ahead of the executed log to release.
    fn releasable_round(&self) -> Round {
        let Reach { round, height } = self.early.released();
        if self.agreed.reaches(Heights::both(height)) { Round::default() } else { round }
    }

    /// Rule: a quorum counts sites, never incarnations.
    fn count_releases(&mut self) {
        let mut by_site = Few::<(Site, Heights)>::new();
        for (identity, peer) in &self.peers {
            let limit = self.in_force_until.get(identity).copied().unwrap_or(0);
            let released = peer.released.lower(Heights::both(limit));
            match by_site.iter_mut().find(|it| it.0 == peer.site) {
                Some((_, most)) => *most = released.higher(*most),
                None => by_site.push((peer.site, released)),
            }
        }
        self.agreed =
            self.agreed.higher(Heights::kth_greatest(by_site.iter().map(|it| it.1), self.quorum));
    }

    /// Rule: a holder counts only grants from the roster of its newest fence, which has one
    /// incarnation of each site. Of a moving site's two machines, the one that grants less counts.
    fn grantors_by(&self, time: impl Fn(&Received) -> Duration) -> impl Iterator<Item = &Received> {
        self.grantors_among(|_| true, time)
    }

    fn grantors_among(
        &self,
        is_among: impl Fn(&Identity) -> bool,
        time: impl Fn(&Received) -> Duration,
    ) -> impl Iterator<Item = &Received> {
        let of = |identity: &Identity| Some(&self.peers.get(identity)?.received);
        self.fence.roster.iter().filter(move |it| is_among(it)).filter_map(move |identity| {
            match &self.fence.moving {
                Some([old, new]) if old == identity => {
                    Some(std::cmp::min_by_key(of(old)?, of(new)?, |it| time(it)))
                }
                _ => of(identity),
            }
        })
    }

    fn grantors(&self) -> impl Iterator<Item = &Received> {
        self.grantors_by(|it| it.term().until)
    }

    /// Whether the roster of its newest fence names this incarnation.
    pub fn is_in_force(&self) -> bool {
        self.fence.roster.contains(&self.me.identity)
    }

    /// When a grant that holds up a release runs out, or a deferral, which no message announces.
    pub fn next_expiry(&self, now: Duration) -> Option<Duration> {
        let given =
            self.peers.values().filter_map(|peer| peer.given.holds_until(self.releasable()));
        given
            .chain(self.forgotten_until)
            .chain(self.own_forgotten_until)
            .chain(self.deferral_ends())
            .chain(self.tell_at)
            .filter(|until| *until > now)
            .chain(self.subleases.next_due().map(|due| due.max(now)))
            .min()
    }

    /// What it must fence before it can use the latest grants of a quorum, or end an early fence.
    pub fn needed_fence(&self, now: Duration) -> u64 {
        let since = now.saturating_sub(self.timing.longest_lease());
        let mut floors: Few<_> = self.grantors().filter_map(|it| it.floor_since(since)).collect();
        floors.sort_unstable();
        let floor = floors.into_iter().take(self.quorum).next_back().unwrap_or(0);
        floor.max(self.early.awaited_fence())
    }

    /// Queries that arrived by then may be answered unmarked.
    pub fn lease_until(&self) -> Duration {
        if self.has_relinquished { Duration::ZERO } else { self.lease_until }
    }

    /// When the grants behind that lease were asked for, at the earliest.
    pub fn lease_since(&self) -> Duration {
        let is_behind_it = |it: &Received| it.term().until >= self.lease_until;
        let since = |it: &Received| if is_behind_it(it) { it.term().since } else { Duration::ZERO };
        self.said_by(self.quorum, since)
    }

    /// The same for a machine that may be paused with its clocks. No length of time counts there, so
    /// a grant covers only the queries that arrived before it was asked for.
    pub fn confirmed_until(&self) -> Duration {
        let confirmed = self.said_by(self.quorum, |it| it.term().asked_at);
        confirmed.max(self.unanimous_until()).min(self.lease_until())
    }

    /// Whether f + 1 sites are so much farther than the settings say that no query could get a
    /// fresh answer within the usual wait.
    pub fn is_network_slow(&self) -> bool {
        let round_trips = self.grantors().filter_map(Received::round_trip);
        kth_greatest(round_trips, self.quorum.div_ceil(2)) > self.timing.slow_round_trip
    }

    /// How long a query may wait. The usual wait is four round trips, and grows as those have.
    pub fn query_wait(&self) -> Duration {
        let Timing { query_wait, slow_query_wait, .. } = self.timing;
        match self.is_network_slow() {
            true => slow_query_wait,
            false => (query_wait + 4 * self.stretch).min(slow_query_wait).max(query_wait),
        }
    }

    /// The latest measured round trip to each site in force that has given it a grant.
    pub fn round_trips(&self) -> impl Iterator<Item = (Site, Duration)> {
        let in_force = self.fence.roster.iter().filter_map(|identity| self.peers.get(identity));
        in_force.filter_map(|peer| Some((peer.site, peer.received.round_trip()?)))
    }

    /// The other sites in force that are heard, each with whether its disk or its link is slow.
    pub fn paces(&self, now: Duration) -> impl Iterator<Item = (Site, bool)> {
        let in_force = self.fence.roster.iter().filter_map(|identity| self.peers.get(identity));
        in_force.filter(|peer| peer.site != self.me.site).map(move |peer| {
            let allowance = self.timing.longest_silence(self.me.site, peer.site);
            let lag = peer
                .received
                .round_trip()
                .unwrap_or_default()
                .max(now.saturating_sub(peer.heard_at));
            (peer.site, peer.disk_is_slow || lag > allowance)
        })
    }

    /// Those of them that are slow, or whose link has stalled for longer than the slack.
    pub fn late_peers(&self, now: Duration) -> impl Iterator<Item = Site> {
        let in_force = self.fence.roster.iter().filter_map(|identity| self.peers.get(identity));
        let patience = self.timing.renewal + self.timing.slack;
        let is_stalled =
            move |peer: &&PeerState| peer.site != self.me.site && peer.heard_at + patience < now;
        let slow = self.paces(now).filter_map(|(site, is_slow)| is_slow.then_some(site));
        slow.chain(in_force.filter(is_stalled).map(|peer| peer.site))
    }

    /// From now on its messages have this for [`Message::late`].
    pub fn report_late(&mut self, late: u16) {
        self.late = late;
    }

    /// The other sites in force that are heard, each with its [`Message::late`].
    pub fn reports_of_lateness(&self) -> impl Iterator<Item = (Site, u16)> {
        let in_force = self.fence.roster.iter().filter_map(|identity| self.peers.get(identity));
        in_force.filter(|peer| peer.site != self.me.site).map(|peer| (peer.site, peer.late))
    }

    /// Whether it has released its newest fence's version before that was final.
    pub fn has_released_early(&self) -> bool {
        self.deferred.is_empty() && self.early.released().height >= self.fence.height
    }

    /// What a quorum has released.
    pub fn agreed(&self) -> Heights {
        self.agreed
    }

    /// Whether its lease has run out, and no grants have come since to renew it.
    pub fn has_lapsed(&self) -> bool {
        self.partition.has_lapsed()
    }

    /// Whether it is of no use for a query to wait for a lease.
    pub fn is_cut_off(&self) -> bool {
        self.has_relinquished || self.partition.is_cut_off()
    }

    /// Whether `site` has spoken within [`Timing::silence`].
    pub fn hears(&self, site: Site) -> bool {
        self.peers.values().any(|peer| peer.site == site)
    }

    /// Whether the lease has run out, and `site` has let a renewal pass without a word.
    pub fn misses(&self, site: Site, now: Duration) -> bool {
        let mut incarnations = self.peers.values().filter(|peer| peer.site == site);
        !self.lease_until.is_zero()
            && self.lease_until <= now
            && incarnations.all(|peer| peer.heard_at + self.timing.renewal < now)
    }

    /// Whether `site` is heard, and has fenced nothing within `blocks` of this replica's newest version.
    pub fn trails(&self, site: Site, blocks: u64) -> bool {
        let incarnations = self.peers.values().filter(|peer| peer.site == site);
        let fenced = incarnations.map(|peer| peer.report.1.records).max();
        fenced.is_some_and(|height| height < self.fence.height.saturating_sub(blocks))
    }

    /// What to send: each to one peer, or to all.
    pub fn take_messages(&mut self) -> Vec<(Option<Identity>, Message)> {
        std::mem::take(&mut self.outbox)
    }

    /// By `now` the view is out that has all its fences. It `offers` mirrors a [`SUBLEASE`], or not.
    pub fn on_shown(&mut self, offers: bool, now: Duration) {
        self.subleases.on_shown(self.full_report(), offers, now);
    }

    /// Whether it holds a report of its heights back for the sake of its mirrors.
    pub fn owes_report(&self) -> bool {
        self.subleases.reportable().is_some_and(|(fenced, _)| fenced != self.full_report().0)
    }

    /// One that answers nothing has, in effect, fenced everything.
    fn full_report(&self) -> (Heights, EarlyReport) {
        (if self.has_relinquished { Heights::MAX } else { self.fenced() }, self.early.report())
    }

    fn status(&self) -> Message {
        let (fenced, early) = self.subleases.reportable().unwrap_or(self.full_report());
        let Self { run, released, late, .. } = *self;
        Message { run, fenced, early, released, late, ..Message::default() }
    }
}

fn kth_greatest<T: Ord + Default>(values: impl Iterator<Item = T>, k: usize) -> T {
    let mut values: Few<T> = values.collect();
    values.sort_unstable();
    values.into_iter().nth_back(k - 1).unwrap_or_default()
}
