//! What a replica knows of overdue updates, as the chair and under one. [`super::overdue`] has the rules.

use super::Fingerprint;
use septet_ledger::{Capacity, Site};
use septet_protocol::{Peer, wire::Round};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

/// The chair's side.
#[derive(Default)]
pub struct Lane {
    /// The updates' numbers of arrival, by their places.
    pub queue: BTreeMap<u64, u64>,
    pub places: BTreeMap<u64, u64>,
    pub next_place: u64,
    /// By site and registrar.
    pub slots: BTreeMap<(Site, u32), Slot>,
    pub unconfirmed: BTreeMap<Site, (Peer, BTreeSet<Fingerprint>)>,
    pub pruned_at: Duration,
    pub batches: Batches,
}

#[derive(Default)]
pub struct Slot {
    /// Each update, and its part of the run.
    pub run: Vec<(Fingerprint, u32)>,
    /// By this time the site's part of the rate has covered all that it has reported.
    pub paid_at: Duration,
}

/// What the cluster allows a chair.
#[derive(Clone, Copy)]
pub struct Bounds {
    pub other_sites: u32,
    pub capacity: Capacity,
}

/// A site's side.
#[derive(Default)]
pub struct Watch {
    pub bounds: Option<Bounds>,
    /// By registrar.
    pub oldest: BTreeMap<u32, Oldest>,
    pub runs: BTreeMap<u32, Run>,
    pub looked_at: Duration,
    /// The latest view whose block this replica has accepted.
    pub accepted: Round,
    /// By registrar, its latest blocks since a run was reported, and how much of a run it had in each.
    pub served: BTreeMap<u32, VecDeque<(Round, u32)>>,
    /// The chair's executed blocks that it may take for unsealed.
    pub unsealed: VecDeque<Work>,
    /// No version between this height and the last executed block's has changed what may wait.
    pub version_height: u64,
    pub batches: Batches,
}

/// A registrar's oldest update that is not proposed.
#[derive(Default)]
pub struct Oldest {
    pub arrival: u64,
    pub overdue_at: Duration,
    /// By this time this site's part of the registrar's rate has covered the last run.
    pub paid_at: Duration,
}

/// The updates of one registrar that have been reported to the present chair.
pub struct Run {
    pub arrivals: Vec<u64>,
    pub reported_at: Duration,
    pub sent_at: Duration,
    /// The chair has filled its blocks up to this view without them.
    pub confirmed: Option<Round>,
    /// A block has passed them over. That is the chair's fault if they still wait once this height is
    /// exposed, since the chair may have known sooner that they will never have an outcome.
    pub wronged_at: Option<u64>,
}

pub struct Work {
    pub height: u64,
    pub cost_us: u64,
    pub sealed_at: Option<Duration>,
}

/// Which blocks order a batch of signatures. With costly signatures a batch leaves little room beside it.
///
/// Rule: such a block may pass overdue updates over, but not two in a row.
#[derive(Default)]
pub struct Batches {
    pub last: Option<Round>,
    pub before: Option<Round>,
}
