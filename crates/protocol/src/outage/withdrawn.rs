//! What a site may serve that has left its cluster for a rescue.
//!
//! It needs no pledges, since the others are lost or withdraw too. But it listens as any site without a
//! lease does, in case they come back or go on without it.
//!
//! **Rule:** it refuses all queries if more than f sites know better, or if [a seal](super::KnownSeals)
//! says so. Otherwise it refuses what has changed in its estate or in a version that it has fetched, and
//! what more than f sites doubt.
//!
//! **Rule:** it shows no serial but its estate's. The cluster may have shown a higher one than its version
//! has, but none above that. Until then its denials get [an older SOA](super::DenialRule).

use super::{Conclusion, Inquiry, Policy, Position};
use crate::served;
use septet_ledger::{Cluster, Version};
use septet_server::{Denials, Fences, Outage};
use septet_zone::{Fact, Revision, differences};
use std::{collections::BTreeSet, sync::Arc, time::Duration};

/// What a withdrawn site knows from its own files.
#[derive(Clone)]
pub struct Holding {
    /// The version from which it answers: that of its testimony, or a renewal.
    pub version: Arc<Version>,
    /// What differs in its estate. Until it has settled one, its own last blocks stand for that.
    pub changed: Arc<[Fact]>,
    /// The revision up to which it lacks nothing else.
    pub covered: Revision,
    /// `version` has the records and the serial of the estate that it has settled.
    pub is_of_estate: bool,
}

/// A [`Holding`], and what has been worked out from it.
pub struct Withdrawn {
    holding: Holding,
    /// The revision of a later version of the log, and what differs in that.
    later: Option<(Revision, Vec<Fact>)>,
    /// The last outage, with the doubts of others that it includes.
    last: Option<(BTreeSet<Fact>, Outage)>,
}

impl Withdrawn {
    /// Nothing is worked out yet.
    pub fn new(holding: Holding) -> Self {
        Self { holding, later: None, last: None }
    }

    /// What it was made from.
    pub fn holding(&self) -> &Holding {
        &self.holding
    }

    /// Another site has shown this version of the log.
    pub fn note_version(&mut self, theirs: &Version) {
        let (own, revision) = (&self.holding.version, theirs.seal().claim.revision());
        if revision.is_after(self.later.as_ref().map_or(own.seal().claim.revision(), |it| it.0)) {
            self.later = Some((revision, differences(&own.state().zone, &theirs.state().zone)));
            self.last = None;
        }
    }

    /// What may be served by a site whose newest version of the log is at `newest`.
    pub fn conclude(
        &mut self,
        cluster: &Cluster,
        policy: Policy,
        Inquiry { tally, denials, .. }: &mut Inquiry,
        newest: Position,
        now: Duration,
    ) -> Conclusion {
        let Holding { version, changed, covered, is_of_estate } = &self.holding;
        let superseded = tally.proven.supersedes(Position::of(version, newest.epoch));
        if superseded.is_some() && !policy.serve_stale {
            return Conclusion { superseded, ..Conclusion::REFUSAL };
        }
        let Some(doubted) = tally.doubted_by_more_than_f(newest, now) else {
            return Conclusion::REFUSAL;
        };
        if self.last.as_ref().is_none_or(|last| last.0 != doubted) {
            let later = self.later.iter().flat_map(|it| &it.1);
            let doubts = Fences::of(changed.iter().chain(later).chain(&doubted));
            let outage = served(cluster, version).map(Outage::lasting);
            self.last = outage.map(|outage| (doubted, Outage { doubts, ..outage }));
        }
        let is_passed = tally.proven.has_later_revision()
            || self.later.as_ref().is_some_and(|it| it.0.is_after(*covered));
        let is_serial_sure = policy.serve_stale || (*is_of_estate && !is_passed);
        // It is itself a fault, so it need not wait to find the silent sites absent. It has no date to
        // judge by, so its SOA must last as long as the zone's other signatures.
        let expiry_s =
            version.state().progress.renewal.earliest_expiry_s(&cluster.genesis.settings);
        let denials = match denials.decide(version, tally.silent(now), now) {
            Denials::WithOlderSoa(soa) if soa.is_valid_at(expiry_s as u32) => {
                Denials::WithOlderSoa(soa)
            }
            _ => Denials::WithoutSoa,
        };
        let outage =
            self.last.as_ref().map(|it| Outage { is_serial_sure, denials, ..it.1.clone() });
        Conclusion { outage, ..Conclusion::REFUSAL }
    }
}
