//! What follows from the words of the sites.

use super::{
    Change, Conclusion, Doubts, Fellows, LONG_ABSENCE, Position, Proven, Superseded,
    denials::DenialRule, exchange::Exchanges, quota::Quota,
};
use crate::{Identity, Timing, leases::with_drift, outage::Policy, served};
use septet_ledger::{Cluster, Roster, Site, Version};
use septet_server::{Denials, Fences, Outage};
use septet_zone::{Fact, Revision, SignedSerial};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// What the incarnation in force at a site has last said.
#[derive(Clone)]
pub enum Word {
    /// It can vouch for its answers.
    Vouches,
    /// It pledges until then, on the holder's clock.
    Pledges(Duration, Arc<Doubts>),
    /// It does neither, and may be helping to save updates.
    Abstains,
    /// It has not answered, or knows that it is faulty.
    Nothing,
}

impl Word {
    /// Adds its length to a pledge that ends when it was asked for. The holder has sealed `own`.
    pub fn lasting(self, cluster: &Cluster, own: &Version, policy: Policy) -> Self {
        match self {
            Self::Pledges(asked_at, doubts) if !policy.may_be_paused => {
                let length =
                    Timing::at(cluster, own).pledge_counted(doubts.position.height, own.height());
                Self::Pledges(asked_at.saturating_add(length), doubts)
            }
            other => other,
        }
    }

    /// From one question to the next.
    pub fn pause(&self, timing: &Timing) -> Duration {
        match self {
            Self::Pledges(..) | Self::Abstains => timing.renewal,
            Self::Vouches | Self::Nothing => 2 * timing.renewal,
        }
    }
}

/// What a [`Tally`] comes to.
pub enum Finding {
    /// It has only just begun to ask.
    Pending,
    /// More than f sites can vouch or are ahead of this one, and resolvers had better ask those.
    OthersKnowBetter,
    /// A seal proves its whole version stale.
    Superseded(Superseded),
    /// This site cannot tell whether the others are down, or out of its reach.
    TooFewPledges,
    /// More than f sites pledge, but more than f others neither do so nor are absent. Or a seal
    /// proves a block that this site lacks.
    Unconfirmed,
    /// Enough sites have pledged until then.
    Outage(Duration, Pledged),
}

/// The pledges on which a site serves.
pub struct Pledged {
    /// Who must leave a fact in no doubt.
    quota: Quota,
    /// They must all be of one of these sets. There are several only if they differ on a handover.
    sets: Vec<Vec<Arc<Doubts>>>,
    /// As many have had the site's serial for longer than any grant or pledge of a lower one lasts.
    is_serial_settled: bool,
}

/// One site's pledge, and until when it lasts.
#[derive(Clone, Copy)]
struct Pledge<'a>(Site, Duration, &'a Arc<Doubts>);

/// The words of all sites, this one among them.
#[derive(Clone)]
pub struct Tally {
    timing: Timing,
    /// The identities that this site takes to be in force.
    roster: Vec<Identity>,
    faults: usize,
    begun_at: Duration,
    /// See [`Self::note_executed`].
    executed: u64,
    /// What the seals of other sites prove.
    pub proven: Proven,
    words: BTreeMap<Site, (Duration, Word)>,
    /// The serial of each site's last pledge, and when that was first heard.
    serials: BTreeMap<Site, (u32, Duration)>,
    /// The time for which it has run and asked, and when that was last added to.
    listened: (Duration, Duration),
    unanswered: BTreeMap<Site, Owed>,
    exchanges: BTreeMap<Site, Exchanges>,
    /// Until when each pledge for good counts.
    ///
    /// Rule: it says nothing of a founding. So it bridges only the time in which its giver cannot have
    /// dealt, and after that needs the word of the giver's site that it knows of no successor.
    bridged_until: BTreeMap<Site, Duration>,
}

/// An answer that a site owes. The times say how long the asker had listened by then.
#[derive(Clone, Copy)]
struct Owed {
    first_asked: Duration,
    /// While that first question is open: when its latest round trip began.
    last_step: Option<Duration>,
}

impl Owed {
    fn since(&self) -> Duration {
        self.last_step.unwrap_or(self.first_asked)
    }
}

impl Tally {
    /// For a site that begins to ask `now`.
    pub fn new(timing: Timing, roster: Vec<Identity>, now: Duration) -> Self {
        let (faults, listened) = ((roster.len() - 1) / 3, (Duration::ZERO, now));
        let (executed, proven, words, serials, unanswered) = Default::default();
        Self {
            timing,
            roster,
            faults,
            begun_at: now,
            executed,
            proven,
            words,
            serials,
            listened,
            unanswered,
            exchanges: BTreeMap::new(),
            bridged_until: BTreeMap::new(),
        }
    }

    /// For a site that has vouched meanwhile, and has gone on asking only those that owe an answer.
    pub fn begin_again(&mut self, now: Duration) {
        (self.begun_at, self.words) = (now, BTreeMap::new());
    }

    /// For a site that has asked the roster of `earlier` before. Rule: an absence lasts only if it has
    /// asked without a break, and not for a new incarnation, which may be on another machine.
    pub fn go_on_from(&mut self, earlier: &Self) {
        self.bridged_until = earlier.bridged_until.clone();
        if self.begun_at > earlier.listened.1 + 2 * self.timing.renewal {
            return;
        }
        (self.listened, self.unanswered) = (earlier.listened, earlier.unanswered.clone());
        self.unanswered.values_mut().for_each(|it| it.first_asked = it.since());
        let at = |site: &Site| usize::from(*site) - 1;
        self.unanswered.retain(|site, _| self.roster[at(site)] == earlier.roster[at(site)]);
    }

    /// The site's own doubts cover all that is final up to `height`.
    pub fn note_executed(&mut self, height: u64) {
        self.executed = height;
    }

    /// The highest genuine seal that a peer has shown is of this version.
    pub fn note_seal(&mut self, height: u64, revision: Revision) {
        self.proven.ahead = Some((height, revision));
    }

    /// The sites that have withdrawn have said this.
    pub fn note_fellows(&mut self, fellows: &Fellows) {
        for (site, until) in &mut self.bridged_until {
            *until = fellows.words.get(site).map_or(*until, |word| word.until.max(*until));
        }
    }

    /// From now on `site` is asked until it answers.
    pub fn note_question(&mut self, site: Site, now: Duration) {
        self.listen(now);
        let first_asked = self.listened.0;
        self.unanswered.entry(site).or_insert(Owed { first_asked, last_step: Some(first_asked) });
        self.exchanges.entry(site).or_default().ask(now);
    }

    /// The machine of `site` has taken or refused a call, and the question needs a further round trip.
    /// Rule: that has the whole time again, unless the site is absent, or has let a question fail.
    pub fn note_step(&mut self, site: Site, now: Duration) {
        self.listen(now);
        if let Some(Owed { last_step: Some(began), .. }) = self.unanswered.get_mut(&site)
            && self.listened.0 < *began + self.timing.absence
        {
            *began = self.listened.0;
        }
    }

    fn round_trip(&self, site: Site) -> Duration {
        self.exchanges
            .get(&site)
            .map_or(Duration::ZERO, |it| it.round_trip().min(self.timing.absence))
    }

    /// How long a query may have to wait for pledges that were asked for after it came: for the open
    /// questions, and for the next. Only as many of the nearest sites count as an outage needs.
    pub(super) fn patience(&self, now: Duration) -> Duration {
        let pledging = self.recent(now).filter(|it| matches!(it.1, Word::Pledges(..)));
        let mut round_trips = Vec::from_iter(pledging.map(|it| self.round_trip(it.0)));
        round_trips.sort_unstable();
        let needed = Quota::of_outage(self.faults, self.roster.len() - self.absent(now), 0).sites;
        round_trips.get(needed - 1).map_or(Duration::ZERO, |it| 2 * *it)
    }

    /// Whether `site` has been asked, and has not answered since.
    pub fn is_owed_an_answer_by(&self, site: Site) -> bool {
        self.unanswered.contains_key(&site)
    }

    /// Takes a site's word in place of its last.
    pub fn hear(&mut self, site: Site, word: Word, now: Duration) {
        self.listen(now);
        if !matches!(word, Word::Nothing) {
            self.unanswered.remove(&site);
        }
        self.unanswered.entry(site).and_modify(|it| it.last_step = None);
        let is_answered = !self.unanswered.contains_key(&site);
        let asked_at = self.exchanges.entry(site).or_default().end(is_answered, now);
        match word {
            Word::Pledges(Duration::MAX, _) => {
                self.bridged_until.entry(site).or_insert(asked_at + LONG_ABSENCE);
            }
            Word::Nothing => {}
            _ => drop(self.bridged_until.remove(&site)),
        }
        if let Word::Pledges(_, doubts) = &word
            && self.serials.get(&site).is_none_or(|it| it.0 != doubts.position.revision.serial)
        {
            self.serials.insert(site, (doubts.position.revision.serial, now));
        }
        self.words.insert(site, (now, word));
    }

    /// It is still asking. Rule: a site that was paused or starved does not take that for the silence of others.
    pub fn listen(&mut self, now: Duration) {
        let (total, last) = self.listened;
        let elapsed = now.saturating_sub(last).min(2 * self.timing.renewal);
        self.listened = (total + elapsed, last.max(now));
    }

    /// The sites that are absent once it has listened for a further `more`.
    ///
    /// Rule: a site whose pledge counts is present. A hostile one would otherwise lower the quota,
    /// and also help to meet it.
    fn absent_within(&self, more: Duration, now: Duration) -> impl Iterator<Item = Site> {
        let pledges = move |site| {
            self.recent(now).any(|it| it.0 == site && matches!(it.1, Word::Pledges(..)))
        };
        let is_due = move |it: &Owed| self.listened.0 + more >= it.since() + self.timing.absence;
        self.unanswered.iter().filter(move |it| is_due(it.1) && !pledges(*it.0)).map(|it| *it.0)
    }

    /// The sites that it has asked in vain for [`Timing::absence`].
    pub fn absent_sites(&self, now: Duration) -> impl Iterator<Item = Site> {
        self.absent_within(Duration::ZERO, now)
    }

    fn absent(&self, now: Duration) -> usize {
        self.absent_sites(now).count()
    }

    /// The sites that have pledged for good. They count as present, but never vote again.
    fn withdrawn(&self, now: Duration) -> impl Iterator<Item = Site> {
        self.recent(now).filter(|it| matches!(it.1, Word::Pledges(Duration::MAX, _))).map(|it| it.0)
    }

    /// The sites that count as gone for the [SOA of a denial](DenialRule).
    fn gone(&self, now: Duration) -> Vec<Site> {
        self.absent_sites(now).chain(self.withdrawn(now)).collect()
    }

    /// Whether more than f sites are about to be absent, which it began to ask a moment apart.
    fn awaits_absences(&self, now: Duration) -> bool {
        self.absent(now) <= self.faults
            && self.absent_within(2 * self.timing.longest_lease(), now).count() > self.faults
    }

    /// How long until one more site is absent, unless it answers.
    pub fn until_next_absence(&self, now: Duration) -> Duration {
        let listened = self.listened.0 + now.saturating_sub(self.listened.1);
        let left = |it: &Owed| (it.since() + self.timing.absence).saturating_sub(listened);
        self.unanswered.values().map(left).filter(|it| !it.is_zero()).min().unwrap_or(Duration::MAX)
    }

    /// How many sites have withdrawn, or have not lately answered as replicas do.
    pub(super) fn silent(&self, now: Duration) -> usize {
        let heard = self.recent(now).filter(|it| !matches!(it.1, Word::Nothing)).count();
        self.roster.len() - heard + self.withdrawn(now).count()
    }

    fn recent(&self, now: Duration) -> impl Iterator<Item = (Site, &Word)> {
        let is_recent = move |(site, (at, word)): &(&Site, &(Duration, Word))| match word {
            Word::Pledges(Duration::MAX, _) => self.bridged_until.get(site) > Some(&now),
            _ => now < *at + self.timing.silence.max(self.round_trip(**site) * 3 / 2),
        };
        self.words.iter().filter(is_recent).map(|(site, it)| (*site, &it.1))
    }

    /// Whether there is no outage, whatever the other sites may say.
    pub fn do_others_vouch(&self, now: Duration) -> bool {
        self.recent(now).filter(|it| matches!(it.1, Word::Vouches)).count() > self.faults
    }

    /// How many sites vouch or are ahead of one at `own`, and the pledges of the others. With its
    /// own doubts, each of those lists all that its giver knows and this site lacks.
    fn sort(&self, own: Position, now: Duration) -> (usize, Vec<Pledge<'_>>) {
        let (mut knowing_better, mut pledges) = (0, Vec::new());
        let is_ahead = |it: &Position| own.lacks_the_zone_of(it) && it.height > self.executed;
        for (site, word) in self.recent(now) {
            match word {
                Word::Vouches => knowing_better += 1,
                Word::Pledges(_, doubts) if is_ahead(&doubts.position) => knowing_better += 1,
                Word::Pledges(until, doubts) => pledges.push(Pledge(site, *until, doubts)),
                Word::Abstains | Word::Nothing => {}
            }
        }
        (knowing_better, pledges)
    }

    /// Rule: a pledge does not bind a successor. So pledges count together only under a roster that
    /// names all their givers, and has each handover that one of them knows of and this site does not.
    fn by_roster<'a>(&'a self, epoch: u64, pledges: &[Pledge<'a>]) -> Vec<Vec<Pledge<'a>>> {
        let roster_of = |Pledge(.., doubts): &Pledge<'a>| match doubts.position.epoch > epoch {
            true => &doubts.roster,
            false => &self.roster,
        };
        let fits = |pledge: &Pledge<'a>, roster: &[Identity]| {
            let (its, giver) = (roster_of(pledge), usize::from(pledge.0) - 1);
            let agrees = |at| {
                its.get(at) == roster.get(at) || (at != giver && its.get(at) == self.roster.get(at))
            };
            (0..self.roster.len()).all(agrees)
        };
        let rosters: BTreeSet<_> = pledges.iter().map(roster_of).collect();
        let under =
            |roster: &Vec<_>| pledges.iter().filter(|it| fits(it, roster)).copied().collect();
        rosters.into_iter().map(under).flat_map(by_move).collect()
    }

    /// Rule: a site may have granted or pledged just before it sealed a serial. Until that has run
    /// out, another site can still show a lower one. An absent site has lowered `needed`, and so does
    /// not count.
    fn is_settled(&self, serial: u32, needed: usize, now: Duration) -> bool {
        let longest = with_drift(self.timing.longest_grant());
        let absent = Vec::from_iter(self.absent_sites(now));
        let present = self.serials.iter().filter(|(site, _)| !absent.contains(site));
        let settled = present.filter(|(_, it)| it.0 == serial && it.1 + longest <= now);
        settled.count() >= needed && !self.proven.has_later_revision()
    }

    /// For a site at `own`.
    pub fn find(&self, own: Position, now: Duration) -> Finding {
        let (knowing_better, pledges) = self.sort(own, now);
        if knowing_better > self.faults {
            return Finding::OthersKnowBetter;
        }
        if let Some(why) = self.proven.supersedes(own) {
            return Finding::Superseded(why);
        }
        // Rule: a site that is slow, abstains or says anything else may know of a saved update.
        let present = self.roster.len() - self.absent(now);
        let lost = pledges.iter().filter(|it| it.2.has_lost_votes).count();
        let quota = Quota::of_outage(self.faults, present, lost);
        let end_of = |set: &Vec<Pledge>| {
            let mut ends = Vec::from_iter(set.iter().map(|pledge| pledge.1));
            ends.sort_unstable();
            let is_enough =
                |end: &Duration| quota.is_met(set.iter().filter(|it| it.1 >= *end).map(|it| it.2));
            ends.into_iter().rfind(is_enough)
        };
        let mut sets = self.by_roster(own.epoch, &pledges);
        let Some(end) = sets.iter().filter_map(end_of).max() else {
            // A call and a question take two round trips.
            let first_answers = self.begun_at + self.timing.longest_lease() + 2 * self.timing.delay;
            return match pledges.len() > self.faults {
                _ if now < first_answers && self.words.len() < self.roster.len() => {
                    Finding::Pending
                }
                true => Finding::Unconfirmed,
                false if now < first_answers => Finding::Pending,
                false => Finding::TooFewPledges,
            };
        };
        // Rule: with a third fault, all who pledge may lie or be behind. One honest survivor has the block.
        if self.proven.lacks_a_block {
            return Finding::Unconfirmed;
        }
        // Every further pledge can only clear doubts, so those that end a little sooner count too.
        let until = end.min(now + self.timing.renewal);
        sets.iter_mut().for_each(|set| set.retain(|pledge| pledge.1 >= until));
        let sets = sets.iter().filter(|set| end_of(set).is_some()).map(|set| doubts_of(set));
        let is_serial_settled = self.is_settled(own.revision.serial, quota.sites, now);
        let pledged = Pledged { quota, sets: sets.collect(), is_serial_settled };
        Finding::Outage(until, pledged)
    }

    /// How long [that finding](Self::find) holds if no time is lost, at a site whose pledges end when they
    /// were asked for. It rests only on those that were asked for at `since` or later.
    fn end_of_pledges(&self, since: Duration, own: Position, now: Duration) -> Duration {
        let (_, pledges) = self.sort(own, now);
        let end = |Pledge(_, asked_at, doubts): &Pledge| {
            asked_at.saturating_add(self.timing.pledge_counted(doubts.position.height, own.height))
        };
        let ends = pledges.iter().filter(|it| it.1 >= since).map(end);
        ends.fold(now + self.timing.renewal, Duration::min)
    }

    /// The facts that more than f sites do not leave in no doubt. None if so many know better.
    pub(super) fn doubted_by_more_than_f(
        &self,
        own: Position,
        now: Duration,
    ) -> Option<BTreeSet<Fact>> {
        let (knowing_better, pledges) = self.sort(own, now);
        let needed = (pledges.len() + knowing_better).saturating_sub(self.faults);
        (knowing_better <= self.faults && !self.proven.is_outrun)
            .then(|| own.doubted(&doubts_of(&pledges), Quota::any(needed)))
    }

    /// Whether a quorum pledge that have not withdrawn. Too few are then left to have founded a successor.
    pub fn rules_out_a_founding(&self, now: Duration) -> bool {
        let is_current =
            |word: &Word| matches!(word, Word::Pledges(until, _) if *until < Duration::MAX);
        self.recent(now).filter(|it| is_current(it.1)).count() >= self.roster.len() - self.faults
    }

    /// Until when `needed` sound sites pledge, of those whose pledge `counts`, and the facts that so many
    /// do not leave in no doubt.
    pub(super) fn pledged_by(
        &self,
        needed: usize,
        counts: impl Fn(Site, Duration) -> bool,
        own: Position,
        now: Duration,
    ) -> Option<(Duration, BTreeSet<Fact>)> {
        let (_, mut pledges) = self.sort(own, now);
        pledges.retain(|Pledge(site, until, doubts)| {
            counts(*site, *until) && doubts.is_disk_confirmed && !doubts.has_lost_votes
        });
        let end = |it: &Pledge| self.bridged_until.get(&it.0).copied().unwrap_or(it.1);
        let mut ends = Vec::from_iter(pledges.iter().map(end).chain([Duration::MAX]));
        ends.sort_unstable();
        let until = ends.into_iter().nth_back(needed)?;
        pledges.retain(|pledge| pledge.1 >= until.min(now + self.timing.renewal));
        Some((until, own.doubted(&doubts_of(&pledges), Quota::any(needed))))
    }

    /// For a site that is told to serve: it heeds only those that pledge or know better.
    fn without_the_others(&self, own: Position, now: Duration) -> Pledged {
        let (knowing_better, pledges) = self.sort(own, now);
        let least = if pledges.len() > self.faults { self.faults + 1 } else { 0 };
        let needed = (pledges.len() + knowing_better).saturating_sub(self.faults).max(least);
        let is_serial_settled = self.is_settled(own.revision.serial, needed, now);
        Pledged { quota: Quota::any(needed), sets: vec![doubts_of(&pledges)], is_serial_settled }
    }
}

/// Rule: a site's new machine cannot end the old one, and so does not wait for that one's pledges to
/// run out. They count with none whose giver knows of the move, which a quorum releases beforehand.
fn by_move(pledges: Vec<Pledge>) -> Vec<Vec<Pledge>> {
    let fits = |Pledge(site, _, doubts): &Pledge, leaving: Option<Identity>| {
        let giver = doubts.roster.get(usize::from(*site) - 1);
        doubts.leaving.is_none_or(|it| Some(it) == leaving)
            && leaving.is_none_or(|it| Some(&it) != giver)
    };
    let moves = BTreeSet::from_iter(pledges.iter().map(|pledge| pledge.2.leaving));
    let under = |leaving| pledges.iter().filter(|it| fits(it, leaving)).copied().collect();
    moves.into_iter().map(under).collect()
}

fn doubts_of(pledges: &[Pledge]) -> Vec<Arc<Doubts>> {
    pledges.iter().map(|pledge| pledge.2.clone()).collect()
}

impl Pledged {
    /// What a site at `position` must refuse, and whether it may show its serial.
    pub fn weigh(&self, position: Position, own: Option<&Arc<Doubts>>) -> (Vec<Fact>, bool) {
        let doubted = self.sets.iter().map(|set| position.doubted(set, self.quota));
        let mut facts = doubted.reduce(|one, other| &one & &other).unwrap_or_default();
        // Rule: whatever the others say, no site denies what it may have acknowledged.
        facts.extend(own.iter().flat_map(|own| position.newer(own)).flat_map(|it| &it.facts));
        // A serial that f + 1 have sealed is fenced by one of any quorum, so none lower follows it.
        let agrees = |it: &Arc<Doubts>| {
            it.position.revision.serial == position.revision.serial && !position.may_be_passed(it)
        };
        let is_agreed =
            |set: &Vec<Arc<Doubts>>| self.quota.is_met(set.iter().filter(|it| agrees(it)));
        let is_sure = own.is_none_or(agrees) && self.sets.iter().any(is_agreed);
        (facts.into_iter().collect(), is_sure && self.is_serial_settled)
    }

    fn is_same_as(&self, other: &Self) -> bool {
        let pointers = |set: &Vec<Arc<Doubts>>| Vec::from_iter(set.iter().map(Arc::as_ptr));
        (self.quota, self.is_serial_settled) == (other.quota, other.is_serial_settled)
            && self.sets.iter().map(pointers).eq(other.sets.iter().map(pointers))
    }
}

impl Position {
    /// Versions with one revision have the same zone.
    fn lacks_the_zone_of(&self, other: &Self) -> bool {
        other.height > self.height && other.revision != self.revision
    }

    fn newer<'a>(&self, doubts: &'a Doubts) -> impl Iterator<Item = &'a Change> {
        doubts.changes.iter().filter(|change| change.height > self.height)
    }

    /// Whether another serial may follow its own.
    fn may_be_passed(&self, doubts: &Doubts) -> bool {
        self.newer(doubts).any(|change| change.revision.serial != self.revision.serial)
    }

    /// The facts that no `quota` of these leaves in no doubt. All of them together meet it.
    fn doubted(&self, doubts: &[Arc<Doubts>], quota: Quota) -> BTreeSet<Fact> {
        // Each is in one of the `needed` shortest lists. So a liar's long one is only skimmed.
        let mut lists: Vec<_> = doubts.iter().collect();
        lists.sort_by_cached_key(|it| self.newer(it).map(|it| it.facts.len()).sum::<usize>());
        let needed =
            (0..lists.len()).filter(|n| !quota.is_met(lists[..*n].iter().copied())).count();
        // For each fact, a bit for each list that has it.
        let mut doubters = BTreeMap::<Fact, u32>::new();
        for (rank, list) in lists.iter().enumerate() {
            for fact in self.newer(list).flat_map(|change| &change.facts) {
                if rank < needed || doubters.contains_key(fact) {
                    *doubters.entry(*fact).or_default() |= 1 << rank;
                }
            }
        }
        doubters.retain(|_, bits| {
            let others = (0..).zip(&lists).filter(|(rank, _)| *bits & 1 << rank == 0);
            !quota.is_met(others.map(|(_, list)| *list))
        });
        doubters.into_keys().collect()
    }
}

/// A [`Tally`], and what may be served because of it.
pub struct Inquiry {
    cluster: Arc<Cluster>,
    policy: Policy,
    /// Where the words go.
    pub tally: Tally,
    /// The last outage, with what it was worked out from, which seldom changes.
    last: Option<(Pledged, Option<Arc<Doubts>>, Outage)>,
    /// Until then the outage may have only just ended.
    is_ending_until: Duration,
    pub(super) denials: DenialRule,
    /// What it has last logged of them.
    gone: Vec<Site>,
}

impl Inquiry {
    /// For a site that begins to ask the incarnations of `roster` now.
    pub fn new(
        cluster: Arc<Cluster>,
        site: Site,
        policy: Policy,
        roster: &Roster,
        now: Duration,
    ) -> Self {
        let tally = Tally::new(Timing::new(&cluster.genesis.settings), roster.identities(), now);
        let denials = DenialRule::new(cluster.clone(), site);
        let (last, is_ending_until, gone) = Default::default();
        Self { tally, denials, cluster, policy, last, is_ending_until, gone }
    }

    /// Frees the version of an outage that has ended. It costs the memory of all that changes later.
    pub fn forget_outage(&mut self) {
        (self.last, self.gone) = Default::default();
    }

    /// What may be served of `sealed`, by a site that has doubts of its `own` about that version.
    pub fn conclude(
        &mut self,
        sealed: &Version,
        epoch: u64,
        own: Option<&Arc<Doubts>>,
        now: Duration,
    ) -> Conclusion {
        let position = Position::of(sealed, epoch);
        // Whatever lets another site show a lower serial was given under this table or an earlier one.
        self.tally.timing = Timing::at(&self.cluster, sealed);
        own.inspect(|own| self.tally.proven.allow_for(own));
        let serve_stale =
            self.policy.serve_stale && position.height >= self.policy.witnessed_height;
        let (until, pledged) = match self.tally.find(position, now) {
            // An outage that began a moment sooner would give its first denials without an SOA.
            Finding::Outage(..)
                if !serve_stale
                    && now >= self.is_ending_until
                    && self.tally.awaits_absences(now) =>
            {
                return Conclusion::default();
            }
            Finding::Outage(until, pledged) => {
                self.is_ending_until = now + self.tally.timing.silence;
                (until, pledged)
            }
            Finding::TooFewPledges | Finding::Unconfirmed | Finding::Superseded(_)
                if serve_stale =>
            {
                (Duration::MAX, self.tally.without_the_others(position, now))
            }
            Finding::Pending | Finding::Unconfirmed => return Conclusion::default(),
            // Sites that wake from a pause still vouch, and this one's lease is about to follow.
            // A survivor whose replica is restarted is about to pledge again.
            Finding::OthersKnowBetter | Finding::TooFewPledges if now < self.is_ending_until => {
                return Conclusion::default();
            }
            Finding::TooFewPledges | Finding::OthersKnowBetter => return Conclusion::REFUSAL,
            Finding::Superseded(why) => {
                return Conclusion { superseded: Some(why), ..Conclusion::REFUSAL };
            }
        };
        self.last.take_if(|(old, old_own, outage)| {
            outage.version.height() != position.height
                || old_own.as_ref().map(Arc::as_ptr) != own.map(Arc::as_ptr)
                || !old.is_same_as(&pledged)
        });
        if self.last.is_none()
            && let Some(version) = served(&self.cluster, sealed)
        {
            let (facts, is_sure) = pledged.weigh(position, own);
            // Rule: between two ticks the serial can be sure while names are not. The seal and ZONEVERSION
            // would then name a zone that may lack a saved update, so only denials show the serial.
            let is_serial_sure = (is_sure && facts.is_empty()) || serve_stale;
            let sure_soa = self.cluster.apex(&sealed.state().zone).filter(|_| is_sure);
            let denials = sure_soa
                .and_then(SignedSerial::of)
                .map_or(Denials::WithoutSoa, Denials::WithOlderSoa);
            let doubts = Fences::of(&facts);
            let outage = Outage { doubts, is_serial_sure, denials, ..Outage::lasting(version) };
            self.last = Some((pledged, own.cloned(), outage));
        }
        let gone = self.tally.gone(now);
        let denials = self.denials.decide(sealed, gone.len(), now);
        if gone != self.gone {
            let has_older_soa = matches!(denials, Denials::WithOlderSoa(_));
            tracing::info!(
                ?gone,
                has_older_soa,
                "the sites that are gone in this outage have changed"
            );
            self.gone = gone;
        }
        let pledged = match self.policy.may_be_paused {
            true => until..self.tally.end_of_pledges(until, position, now),
            false => Default::default(),
        };
        let outage = self.last.as_ref().map(|(.., outage)| match outage.denials {
            Denials::WithOlderSoa(_) if !outage.is_serial_sure => {
                Outage { until, pledged, ..outage.clone() }
            }
            _ => Outage { until, pledged, denials, ..outage.clone() },
        });
        Conclusion {
            awaits_pledges: outage.is_some(),
            outage,
            superseded: None,
            patience: self.tally.patience(now),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_ledger::Settings;

    fn no_doubts() -> Arc<Doubts> {
        Arc::new(Doubts {
            position: Position { height: 1, revision: Revision::exact(1), epoch: 0 },
            roster: vec![Identity::default(); 7],
            leaving: None,
            has_lost_votes: false,
            is_disk_confirmed: true,
            changes: Vec::new(),
        })
    }

    /// Bug 776. Sites 2 to 5 are only late, by less than it takes to be absent.
    #[test]
    fn a_site_that_has_pledged_for_good_and_owes_an_answer_counts_once() {
        let (doubts, timing) = (no_doubts(), Timing::new(&Settings::default()));
        let mut tally = Tally::new(timing, doubts.roster.clone(), Duration::ZERO);
        for site in [6, 7] {
            tally.hear(site, Word::Pledges(Duration::MAX, doubts.clone()), Duration::ZERO);
            tally.note_question(site, Duration::ZERO);
        }
        let end = timing.absence + timing.renewal;
        for now in (0..).map(|step| step * timing.renewal).take_while(|now| *now <= end) {
            tally.hear(1, Word::Pledges(now + timing.longest_lease(), doubts.clone()), now);
            (2..=5).filter(|_| now > end / 2).for_each(|site| tally.note_question(site, now));
        }
        assert!(matches!(tally.find(doubts.position, end), Finding::Unconfirmed));
        assert_eq!(tally.gone(end), [6, 7]);
    }

    /// Sites 6 and 7 claim the serial that site 1 has sealed, and fall silent. Sites 2 and 3 have only
    /// just sealed it, so another site may still show a lower one under their grants.
    #[test]
    fn an_absent_site_does_not_help_to_settle_a_serial() {
        let (doubts, timing) = (no_doubts(), Timing::new(&Settings::default()));
        let mut tally = Tally::new(timing, doubts.roster.clone(), Duration::ZERO);
        let pledge = |now| Word::Pledges(now + timing.longest_lease(), doubts.clone());
        for site in [6, 7] {
            tally.hear(site, pledge(Duration::ZERO), Duration::ZERO);
            tally.note_question(site, Duration::ZERO);
        }
        let sealed_at = timing.absence + timing.renewal;
        let is_sure = |now: &Duration| {
            let givers = if *now < sealed_at { 1..=1 } else { 1..=3 };
            givers.for_each(|site| tally.hear(site, pledge(*now), *now));
            let finding = tally.find(doubts.position, *now);
            matches!(finding, Finding::Outage(_, it) if it.weigh(doubts.position, None).1)
        };
        let sure_at = (0..100).map(|step| step * timing.renewal).find(is_sure).unwrap();
        assert!(sure_at >= sealed_at + timing.longest_grant(), "{sure_at:?}");
    }

    #[test]
    fn a_site_that_has_pledged_for_good_counts_as_gone_for_the_soa_of_denials() {
        let doubts = no_doubts();
        let (timing, now) = (Timing::new(&Settings::default()), Duration::ZERO);
        let mut tally = Tally::new(timing, doubts.roster.clone(), now);
        for site in 1..=7 {
            let until = if site <= 3 { Duration::MAX } else { timing.longest_lease() };
            tally.hear(site, Word::Pledges(until, doubts.clone()), now);
        }
        assert_eq!(tally.silent(now), 3);
    }
}
