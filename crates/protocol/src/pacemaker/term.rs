//! What a replica knows of the term that it is in, and the deadlines that follow.

use super::hold::Hold;
use crate::Timing;
use septet_ledger::{Schedule, Site};
use std::{collections::BTreeMap, time::Duration};

/// How a term is led.
#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    /// For as long as it meets its deadlines.
    Chair,
    /// For one view, between two chairs.
    Deputy,
    /// For one view, in an epoch of an old level.
    Turn,
}

pub struct Term {
    /// Its first view.
    pub start: u64,
    pub leader: Site,
    pub role: Role,
    pub entered_at: Duration,
    /// When its first block was notarized. Only in an epoch's first term does Simplex let the leader propose ahead before.
    pub pipelines_at: Option<Duration>,
    /// When a view of it was last finalized.
    pub finalized_at: Option<Duration>,
    /// The blocks that this replica has proposed, accepted or certified, and that are not final.
    pub open: BTreeMap<u64, OpenBlock>,
    /// The latest view of it that each site has voted to nullify.
    pub nullified: BTreeMap<Site, u64>,
    /// The most that the back-off adds to its deadlines.
    pub backoff: Duration,
    /// The next deadline without any extension, when a verdict was last asked for.
    pub due_at: Option<Duration>,
    pub hold: Hold,
    /// This replica has quit it since the last finalization.
    pub has_quit: bool,
    /// This replica has no memory for the updates of the block in this view.
    pub refuses: Option<u64>,
    /// The latest view whose block this replica has proposed and lost, or zero.
    pub lost: u64,
    /// A site has voted to nullify before its time, which is how it refuses them.
    pub is_refused: bool,
    /// What this replica leaves between its own blocks, because they have been notarized late.
    pub congestion: Duration,
    /// It accepts no further block before this time.
    pub paced_until: Duration,
    pub hops: Hops,
}

#[derive(Clone, Copy)]
pub struct OpenBlock {
    pub accepted_at: Duration,
    pub has_updates: bool,
}

/// The slowest routes between the leader and this replica. A quorum may need any site's vote, since
/// the hostile ones can abstain.
#[derive(Clone, Copy)]
pub struct Hops {
    pub to_leader: Duration,
    /// From a proposal until this replica has all votes to notarize it.
    pub to_notarize: Duration,
    /// The same for the votes to finalize it.
    pub to_finalize: Duration,
}

impl Hops {
    pub fn new(timing: &Timing, me: Site, leader: Site) -> Self {
        let [to_leader, to_notarize, to_finalize] = [1, 2, 3].map(|n| timing.hops(n, leader, me));
        Self { to_leader, to_notarize, to_finalize }
    }
}

impl Term {
    /// The one that `view` is in, as site `me` enters it.
    pub fn new(
        (schedule, view): (&Schedule, u64),
        (timing, me): (&Timing, Site),
        backoff: Duration,
        now: Duration,
    ) -> Self {
        let (terms, leader) = (schedule.terms(), schedule.leader(view));
        let role = match terms.has_chair(view) {
            true => Role::Chair,
            false if terms.length > 1 => Role::Deputy,
            false => Role::Turn,
        };
        Self {
            start: terms.start(view),
            leader,
            role,
            entered_at: now,
            pipelines_at: None,
            finalized_at: None,
            open: BTreeMap::new(),
            nullified: BTreeMap::new(),
            backoff,
            due_at: None,
            hold: Hold::default(),
            has_quit: false,
            refuses: None,
            lost: 0,
            is_refused: false,
            congestion: backoff,
            paced_until: Duration::ZERO,
            hops: Hops::new(timing, me, leader),
        }
    }

    /// The earliest time by which an honest leader has done something that is not done yet.
    ///
    /// It enters the term one delay after this replica at most, and has an update one delay after
    /// `owed_since`, when this replica passed on the oldest one that is not final.
    pub fn due(&self, timing: &Timing, owed_since: Option<Duration>) -> Duration {
        let Hops { to_leader, to_notarize, to_finalize } = self.hops;
        let first_proposal = self.entered_at + to_leader;
        let after = |since: Duration| since + to_leader + timing.longest_gap();
        let proposal_of = |since: Duration| match () {
            _ if self.start == 1 => Some(after(since).max(first_proposal)),
            // It may have entered one delay before this replica, so only an early update is surely in its first block.
            _ if since + 2 * to_leader <= self.entered_at => Some(first_proposal),
            _ => Some(after(since.max(self.pipelines_at?))),
        };
        let proposals = [
            Some(self.finalized_at.map_or(first_proposal, |at| at + to_leader + timing.idle)),
            self.open.values().map(|it| it.accepted_at).min(),
            owed_since.and_then(proposal_of),
        ];
        timing.slack
            + match self.role {
                Role::Chair => {
                    to_finalize + proposals.into_iter().flatten().min().unwrap_or_default()
                }
                Role::Deputy => first_proposal + to_notarize,
                Role::Turn => first_proposal + timing.idle + to_notarize,
            }
    }

    /// Whether `site` has voted to nullify, and cannot vote to finalize in `view` any more.
    ///
    /// Simplex withholds a site's votes to finalize until a view at or after its nullify vote is final.
    /// The second view of a deputy's term is always nullified, which does not bear on the first.
    pub fn is_quit_by(&self, site: Site, view: u64, finalized: u64) -> bool {
        self.nullified.get(&site).is_some_and(|nullified| match self.role {
            Role::Chair => *nullified > finalized,
            Role::Deputy | Role::Turn => *nullified == view,
        })
    }

    /// When the blocks from `view` on are late for their notarization, seen from their leader.
    pub fn late_at(&self, view: u64, margin: Duration) -> Option<Duration> {
        let (_, oldest) = self.open.range(view..).next()?;
        Some(oldest.accepted_at + self.hops.to_notarize + margin)
    }
}
