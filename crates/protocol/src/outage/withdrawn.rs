//! What a site may serve that has left its cluster for a rescue.
//!
//! **Rule:** it answers only while f other sites back it: fellow survivors that have just said that they
//! hold nothing which it lacks, or replicas that pledge. One of any f + 1 survivors has each saved update,
//! and has a part in each renewal and founding. Revisions compare only within one history, so until the
//! operators have chosen one by settling an estate, each backer must have shown a seal of this site's.
//!
//! **Rule:** it refuses all queries if more than f sites know better, or if [a seal](super::KnownSeals)
//! says so. Otherwise it refuses what has changed in its estate or in a version that it has fetched, and
//! what more than f sites doubt.
//!
//! **Rule:** it shows no serial but its estate's. The cluster may have shown a higher one than its version
//! has, but none above that. Until then its denials get [an older SOA](super::DenialRule).

use super::{Conclusion, Fellow, Fellows, Inquiry, Policy, Position, Proven, Tally};
use crate::served;
use septet_ledger::{Cluster, Version};
use septet_server::{Denials, Fences, Outage};
use septet_zone::{Fact, Revision};
use std::{cmp::Reverse, collections::BTreeSet, sync::Arc, time::Duration};

/// What a withdrawn site knows from its own files.
#[derive(Clone)]
pub struct Holding {
    /// The version from which it answers: that of its testimony, or a renewal.
    pub version: Arc<Version>,
    /// What differs in its estate. Until it has settled one, its own last blocks stand for that.
    pub changed: Arc<[Fact]>,
    /// The revision up to which it lacks nothing else.
    pub covered: Revision,
    /// It has settled an estate.
    pub has_settled: bool,
    /// `version` has the records and the serial of the estate that it has settled.
    pub is_of_estate: bool,
    /// The operators have accepted that the estate may lack saved updates.
    pub accepts_loss: bool,
    /// False if it answers only because it is told to serve.
    pub backs_others: bool,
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
            self.later = Some((revision, own.state().outdated_by(theirs.state())));
            self.last = None;
        }
    }

    /// Rule: a seal of updates that were given up darkens no survivor, however far ahead it is. It still
    /// withholds the serial, and what its version has changed.
    pub fn heeded(&self, mut proven: Proven) -> Proven {
        if let Some((height, _)) = proven.ahead.as_mut().filter(|_| self.holding.accepts_loss) {
            *height = 0;
        }
        proven
    }

    /// Until when so many `others` back it, and what they doubt.
    fn backing(
        &self,
        others: usize,
        tally: &Tally,
        fellows: &Fellows,
        newest: Position,
        now: Duration,
    ) -> Option<(Duration, BTreeSet<Fact>)> {
        let known = self.later.iter().map(|it| it.0).chain([self.holding.covered]);
        let backs =
            |it: &&Fellow| it.until > now && known.clone().any(|own| !it.revision.is_after(own));
        let may_back = |site| self.holding.has_settled || fellows.of_one_history.contains(&site);
        let words = fellows.words.iter().filter(|it| may_back(*it.0)).map(|it| it.1);
        let mut ends = Vec::from_iter(words.filter(backs).map(|it| it.until));
        ends.sort_unstable_by_key(|end| Reverse(*end));
        ends.truncate(others);
        // A pledge for good only bridges its giver's restart. It says nothing of what that has done since.
        let counts = |site, until| {
            let is_outdated = until == Duration::MAX && self.holding.is_of_estate;
            may_back(site) && !fellows.words.contains_key(&site) && !is_outdated
        };
        let (until, doubted) = tally.pledged_by(others - ends.len(), counts, newest, now)?;
        Some((ends.into_iter().fold(until, Duration::min), doubted))
    }

    /// What may be served by a site whose newest version of the log is at `newest`.
    pub fn conclude(
        &mut self,
        cluster: &Cluster,
        policy: Policy,
        Inquiry { tally, denials, .. }: &mut Inquiry,
        fellows: &Fellows,
        newest: Position,
        now: Duration,
    ) -> Conclusion {
        let Holding { version, changed, covered, is_of_estate, .. } = &self.holding;
        let superseded = self.heeded(tally.proven).supersedes(Position::of(version, newest.epoch));
        if superseded.is_some() && !policy.serve_stale {
            return Conclusion { superseded, ..Conclusion::REFUSAL };
        }
        let Some(mut doubted) = tally.doubted_by_more_than_f(newest, now) else {
            return Conclusion::REFUSAL;
        };
        let backing = match policy.serve_stale {
            true => Some((Duration::MAX, BTreeSet::new())),
            false => self.backing(cluster.faults(), tally, fellows, newest, now),
        };
        let Some((until, doubted_by_backers)) = backing else { return Conclusion::REFUSAL };
        doubted.extend(doubted_by_backers);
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
            self.last.as_ref().map(|it| Outage { until, is_serial_sure, denials, ..it.1.clone() });
        Conclusion {
            awaits_pledges: outage.is_some(),
            outage,
            superseded: None,
            patience: tally.patience(now),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_ledger::testing::Log;

    /// Whether a survivor of seven serves, if its fellows are so many serials `ahead`, and it has been
    /// shown a seal that is so many blocks ahead.
    fn serves(ahead: &[u32], seal_ahead: Option<u64>, accepts_loss: bool, now_s: u64) -> bool {
        let mut log = Log::serving(1, 0);
        let (version, now) = (Arc::new(log.versions.pop().unwrap().0), Duration::from_secs(now_s));
        let (own, policy) = (Position::of(&version, 0), Policy::default());
        let later = |by| Revision::exact(own.revision.serial + by);
        let roster = &version.state().affairs.roster;
        let mut inquiry = Inquiry::new(log.cluster.clone(), 1, policy, roster, now);
        seal_ahead.inspect(|by| inquiry.tally.note_seal(own.height + by, later(1)));
        let fellow = |by: &u32| Fellow { revision: later(*by), until: Duration::from_secs(2) };
        let fellows =
            Fellows { words: (2..).zip(ahead.iter().map(fellow)).collect(), ..Fellows::default() };
        let (changed, covered) = (Arc::default(), own.revision);
        let holding = Holding {
            version,
            changed,
            covered,
            has_settled: true,
            is_of_estate: true,
            accepts_loss,
            backs_others: true,
        };
        let mut site = Withdrawn::new(holding);
        site.conclude(&log.cluster, policy, &mut inquiry, &fellows, own, now).outage.is_some()
    }

    #[test]
    fn a_survivor_answers_only_while_two_others_hold_nothing_that_it_lacks() {
        assert!(serves(&[0, 0], None, false, 1) && serves(&[0, 1, 0], None, false, 1));
        assert!(!serves(&[0], None, false, 1) && !serves(&[0, 1], None, false, 1));
        assert!(!serves(&[0, 0], None, false, 3));
    }

    #[test]
    fn a_seal_that_the_operators_have_given_up_darkens_no_survivor() {
        assert_eq!([false, true].map(|it| serves(&[0, 0], Some(1_000), it, 1)), [false, true]);
    }
}
