//! What every stage may know: who this replica is, and how far each stage has come.

use crate::{
    Conduct, Date, meter::Meter, net::budget::Budgets, problems::Problems, watched::Watched,
};
use commonware_utils::sync::Mutex;
use septet_ledger::{
    Affairs, CannotVote, Cluster, Problem, ProblemKind, Progress, Roster, SealedPauses, Site,
    SiteCard, State, Tenure, Version,
};
use septet_protocol::{Identity, Timing, timing::as_ms};
use septet_zone::Claim;
use std::{collections::BTreeMap, sync::Arc};

pub struct Shared {
    pub cluster: Arc<Cluster>,
    pub site: Site,
    /// The card of this machine, which may not be in the roster yet, or any more.
    pub card: Mutex<SiteCard>,
    pub incarnation: u64,
    pub identity: Identity,
    pub timing: Timing,
    /// Rule: no timer and no duration is on this clock.
    pub date: Date,
    pub dates: crate::dates::Dates,
    pub conduct: Arc<dyn Conduct>,
    /// The block that is likely to be finalized next, until the pipeline takes it.
    pub notarized: Watched<Option<Arc<crate::consensus::Held>>>,
    /// After the last executed block.
    pub head: Watched<Head>,
    /// The newest version with a seal.
    pub sealed: Milestone,
    /// The newest version on this replica's disk.
    pub stored: Milestone,
    /// The highest verified seal that a peer has shown it.
    pub peers_seal: Mutex<Option<SealedPauses>>,
    /// The seals that may prove its answers stale, while it has no lease.
    pub known_seals: Mutex<septet_protocol::outage::KnownSeals>,
    /// It has asked its peers for their seals, and those in reach have answered.
    pub has_surveyed: Watched<bool>,
    /// Recent sealed versions, for the secondaries.
    pub serials: Arc<septet_server::Serials>,
    /// It has what its peers had when it started.
    pub caught_up: Watched<bool>,
    /// Its disk holds all that it is known to have held, as far as its peers have answered in time.
    pub disk_is_sound: Watched<bool>,
    /// A quorum has borne that out, and no peer has proven a history that its votes might undo.
    pub may_vote: Watched<bool>,
    /// The date at which it last knew of no mark against it.
    pub vouched_at_ms: Watched<Option<u64>>,
    pub finalizations: crate::votes::Finalizations,
    pub rejoining: Mutex<crate::vote_gate::fitness::rejoin::Rejoining>,
    pub witnessed: crate::vote_gate::fitness::witness::Witnessed,
    /// It votes again though its disk has gone back.
    pub has_rejoined: Watched<bool>,
    pub peers_marks: Arc<crate::vote_gate::fitness::PeersMarks>,
    /// The height of the highest block that it has kept.
    pub highest_block: Mutex<u64>,
    /// Why its disk keeps it from voting, if it does.
    pub disk_fault: Watched<Option<CannotVote>>,
    /// Its data folder was emptied while it ran, so its version is in memory only.
    pub has_lost_files: Watched<bool>,
    /// The latest epoch and view of which this run has flushed anything to that journal.
    pub journaled_view: Mutex<(u64, u64)>,
    /// It has added to that journal since it started.
    pub has_voted: Watched<bool>,
    /// The height of the newest version that it knows a quorum to have released.
    pub released: Watched<u64>,
    /// What it pledges and serves while it has no lease.
    pub outage: crate::outage::Standing,
    /// By site: the address from which that has seen its calls come, if that is not its card's.
    pub seen_as: Watched<BTreeMap<Site, crate::sync::gateways::Told>>,
    /// What its transfers may use.
    pub allowance: crate::sync::Allowance,
    /// How far a transfer has come, while it has no version or f + 1 sites offer a newer one.
    pub fetched: Mutex<Option<f64>>,
    /// The sites that it does not hear.
    pub silent: Mutex<Vec<Site>>,
    /// Those that have come back.
    pub returns: Mutex<crate::consensus::Returns>,
    pub slowness: Mutex<crate::consensus::Slowness>,
    pub round_trips: Mutex<septet_protocol::RoundTrips>,
    /// The sites whose last answer proved another history, and the incarnation that gave it.
    pub forked: Mutex<BTreeMap<Site, Identity>>,
    /// A seal of theirs, once they are more than f.
    pub forked_seal: Watched<Option<septet_ledger::PausesProof>>,
    /// What is read from each peer's link.
    pub budgets: Budgets,
    /// By site: how many links have come up. What was sent between two of them is lost.
    pub links_made: Watched<BTreeMap<Site, u64>>,
    pub meter: Meter,
    pub problems: Problems,
    pub transferred_bytes: Mutex<u64>,
    pub lies: Mutex<BTreeMap<Site, u64>>,
    pub suspicions: Mutex<BTreeMap<Site, u64>>,
    pub passed_over: Mutex<BTreeMap<Site, u64>>,
}

#[derive(Clone)]
pub struct Head {
    pub progress: Progress,
    pub affairs: Affairs,
    /// The height of the last block that made a version.
    pub version_height: u64,
}

impl Head {
    pub fn of(state: &State) -> Self {
        let (progress, affairs) = (state.progress, state.affairs.clone());
        Self { progress, affairs, version_height: state.height() }
    }
}

/// The newest version to have passed some stage. Before the first seal there is none.
pub type Milestone = Watched<Option<Arc<Version>>>;

fn height_of(version: &Option<Arc<Version>>) -> u64 {
    version.as_ref().map_or(0, |version| version.height())
}

impl Milestone {
    pub fn height(&self) -> u64 {
        self.with(|version| height_of(version))
    }

    /// Waits for a version above `height`.
    pub async fn after(&self, height: u64) -> Arc<Version> {
        self.wait(|version| version.clone().filter(|version| version.height() > height)).await
    }
}

impl Shared {
    pub fn date_ms(&self) -> u64 {
        as_ms((self.date)())
    }

    pub fn card(&self) -> SiteCard {
        self.card.lock().clone()
    }

    /// The problem to report if the newest stored roster has no place for this machine.
    pub fn replaced(&self) -> Option<Problem> {
        let stored = self.stored.get().filter(|_| self.caught_up.get())?;
        let tenure = stored.state().affairs.roster.tenure(&self.card().site_key);
        let text =
            format!("another machine stands for site {}: this one can be stopped", self.site);
        (tenure == Tenure::Absent).then_some(Problem { kind: ProblemKind::Replaced, text })
    }

    pub fn stored_epoch(&self) -> u64 {
        self.stored.get().map_or(0, |version| version.state().progress.epoch)
    }

    pub fn is_in(&self, roster: &Roster) -> bool {
        roster.site_of(&self.identity).is_some()
    }

    pub fn is_in_force(&self) -> bool {
        self.head.with(|head| self.is_in(&head.affairs.roster))
    }

    /// Whether the log has a later incarnation of its site. A ticket counts, since the successor may
    /// be in force before this replica has executed the handover.
    pub fn has_successor(&self) -> bool {
        let affairs = self.head.with(|head| head.affairs.clone());
        affairs
            .incarnations()
            .any(|(site, it)| site == self.site && it.incarnation > self.incarnation)
    }

    /// Why this replica takes no part in consensus at the moment, if it takes none.
    pub fn cannot_vote(&self) -> Option<CannotVote> {
        match () {
            _ if self.is_forked() => Some(CannotVote::Forked),
            _ if self.disk_fault.get().is_some() => self.disk_fault.get(),
            _ if !self.caught_up.get() || self.fetched.lock().is_some() => {
                Some(CannotVote::CatchingUp)
            }
            _ if !self.is_in(&self.known_head().affairs.roster) => Some(CannotVote::NotInRoster),
            _ => self.date_objection().or((!self.may_vote.get()).then_some(CannotVote::CatchingUp)),
        }
    }

    /// Notes a verified seal from a peer.
    pub fn note_seal(&self, seal: SealedPauses) {
        if self.seal_ahead().is_none_or(|known| known.height < seal.height()) {
            *self.peers_seal.lock() = Some(seal);
        }
    }

    /// The highest seal that a peer has shown, if that is above its own.
    ///
    /// Rule: a seal of another history says nothing of this one, which may have forked since it was shown.
    pub fn seal_ahead(&self) -> Option<Claim> {
        let own = self.sealed.height();
        let theirs = self.peers_seal.lock().as_ref().filter(|it| it.height() > own)?.clone();
        self.agrees_with(&theirs).then_some(theirs.seal.claim)
    }

    /// The time by which it judges whether a signature has expired: that of the highest seal that
    /// it has made or seen, or the [date since](Self::believed_date_ms). Until it has heard from the
    /// peers in reach, it assumes that they have a seal of today.
    pub fn expiry_time_s(&self) -> Option<u32> {
        let own = || self.sealed.with(|version| version.as_ref().map(|it| it.seal().claim));
        let newest = self.seal_ahead().or_else(own)?;
        let assumed_ms = match self.has_surveyed.get() {
            true => self.believed_date_ms(newest.time_ms),
            false => self.date_ms(),
        };
        Some(Claim { time_ms: newest.time_ms.max(assumed_ms), ..newest }.time_s())
    }

    /// The other sites' numbers.
    pub fn peers(&self) -> impl Iterator<Item = Site> + '_ {
        self.cluster.genesis.sites.iter().map(|card| card.id).filter(|&id| id != self.site)
    }

    /// Notes that a transfer went on without `site`. That may happen to an honest one too.
    pub fn pass_over(&self, site: Site, why: impl std::fmt::Display) {
        let mut passed_over = self.passed_over.lock();
        let count = passed_over.entry(site).or_default();
        *count += 1;
        if count.is_power_of_two() {
            tracing::info!(site, times = *count, "passing over a source: {why}");
        }
    }

    /// Notes what `site` has done, unless someone on the path to it has. A transfer port proves no
    /// key, and the path decides how a link's messages are bunched.
    pub fn suspect(&self, site: Site, what: impl std::fmt::Display) {
        let mut suspicions = self.suspicions.lock();
        let count = suspicions.entry(site).or_default();
        *count += 1;
        if count.is_power_of_two() {
            tracing::warn!(site, times = *count, "from a site, or from the path to it: {what}");
        }
    }

    /// Notes that `site` did what no honest replica does. A liar cannot fill the log.
    ///
    /// Rule: only for what its key has vouched for, on a link or in the log.
    pub fn blame(&self, site: Site, what: impl std::fmt::Display) {
        let mut lies = self.lies.lock();
        let count = lies.entry(site).or_default();
        *count += 1;
        if count.is_power_of_two() {
            tracing::warn!(site, lies = *count, "caught a site lying: {what}");
        }
    }
}

#[cfg(test)]
impl Shared {
    /// That of a replica of site 7 that has not begun to run, and whose uptime stands still.
    pub fn for_test() -> Arc<Self> {
        Self::for_test_with(0)
    }

    /// As [`Self::for_test`], in a cluster whose zone has so many delegations.
    pub fn for_test_with(delegations: usize) -> Arc<Self> {
        crate::Replica::for_test(delegations).shared
    }
}

#[cfg(test)]
impl crate::Replica {
    /// See [`Shared::for_test_with`].
    pub(crate) fn for_test(delegations: usize) -> Self {
        Self::for_test_at(delegations, Default::default())
    }

    /// The same, with an `uptime` that stands still there.
    pub(crate) fn for_test_at(delegations: usize, uptime: std::time::Duration) -> Self {
        let folder = tempfile::tempdir().unwrap();
        crate::secrets::create(folder.path(), 1).unwrap();
        let vault = Arc::new(crate::secrets::Folder::open(folder.path(), 1).unwrap());
        Self::for_test_on(vault, delegations, uptime)
    }

    /// The same, with the secrets in `vault`.
    pub(crate) fn for_test_on(
        vault: Arc<dyn crate::secrets::Vault>,
        delegations: usize,
        uptime: std::time::Duration,
    ) -> Self {
        let config = crate::Config {
            cluster: septet_ledger::testing::Log::new(1, delegations).cluster,
            site: 7,
            incarnation: 1,
            is_new: false,
            vault,
            sources: Vec::new(),
            store_limits: Default::default(),
            room: crate::Room::unknown(),
            listen: [127, 0, 0, 1].into(),
            conduct: Arc::new(crate::Honest),
            policy: Default::default(),
            serials: Default::default(),
            uptime: Arc::new(move || uptime),
            date: Arc::new(std::time::SystemTime::now),
        };
        Self::new(config).unwrap()
    }
}
