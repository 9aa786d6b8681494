//! The same world, in which the attacker also orders the blocks, within what Simplex allows.
//!
//! A view may be finalized at any later time, nullified, both notarized and nullified, or left open
//! for good, and its leader may propose two blocks. Each replica learns of all that in any order.

use super::*;
use septet_protocol::leases::{Ballot, Bystanders, Haste, Prospect, Tip};

/// With so many blocks beyond the last final one, new ones come more slowly.
const MAX_OPEN: u64 = 6;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutant {
    NoEarlyHold,
    AcceptedCountsAsNotarized,
    AnyBlockOfTheViewCounts,
    AncestorCountsAsFinalized,
    FenceEndsWithoutNullification,
    NullifiedAncestorIsNotFenced,
    FenceEndsAtExecution,
    TipNeedNotBeFenced,
    NoEarlyFloor,
    EarlyFloorHasNoHeight,
    EarlyReleaseNamesNobody,
    GrantHidesEarlyRelease,
    AnyThreeAttest,
    LeaderTrustsItself,
    HolderAsksTheNextBystanders,
}

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    /// Notarized. It may get a finalization at any time.
    Open,
    Finalized,
    NotarizedAndNullified,
    Nullified,
    /// Another block of its view is notarized.
    Rival,
}

/// Its place in the world's list is its digest.
#[derive(Clone, Copy)]
pub struct Proposal {
    view: u64,
    parent: usize,
    height: u64,
    name: u8,
    roster: [u8; HONEST],
    fate: Fate,
    is_final: bool,
}

impl Proposal {
    pub fn genesis() -> Self {
        let (roster, fate) = ([0; HONEST], Fate::Finalized);
        Self { view: 0, parent: 0, height: 0, name: NAMES, roster, fate, is_final: true }
    }

    fn is_notarized(&self) -> bool {
        !matches!(self.fate, Fate::Nullified | Fate::Rival)
    }

    fn is_nullified(&self) -> bool {
        matches!(self.fate, Fate::Nullified | Fate::NotarizedAndNullified)
    }
}

/// One run's.
pub struct Knowledge {
    executed: u64,
    /// The first block that was proposed after its start.
    first_new: usize,
    /// The blocks that it has been told are nullified.
    nullified: Vec<usize>,
}

impl Knowledge {
    pub fn new(executed: u64, first_new: usize) -> Self {
        Self { executed, first_new, nullified: Vec::new() }
    }
}

/// Site 1, which learns of hidden finalizations, is a bystander in every other view.
fn leaders(view: u64) -> [u8; 2] {
    if view.is_multiple_of(2) { [1, 2] } else { [3, 6] }
}

fn bystanders(view: u64) -> Bystanders {
    Bystanders::all_but(leaders(view))
}

fn digest(place: usize) -> [u8; 32] {
    std::array::from_fn(|at| place.to_le_bytes().get(at).copied().unwrap_or(0))
}

fn place(digest: &[u8; 32]) -> usize {
    usize::from_le_bytes(*digest.first_chunk().unwrap())
}

impl World {
    fn has(&self, mutant: Mutant) -> bool {
        self.is(super::Mutant::Early(mutant))
    }

    fn final_at(&self, height: u64) -> usize {
        self.proposals.iter().rposition(|it| it.is_final && it.height == height).unwrap()
    }

    pub(super) fn has_fenced_since_start(&self, replica: &Replica) -> bool {
        self.proposals.is_empty() || self.final_at(replica.fenced) >= replica.knowledge.first_new
    }

    pub(super) fn order(&mut self, replicas: &Replicas) {
        let (last, height) = (*self.proposals.last().unwrap(), self.touched.len() as u64 - 1);
        if self.dice.random_bool(if last.height < height + MAX_OPEN { 0.2 } else { 0.05 }) {
            self.propose(last.view + 1, replicas);
        }
        let open = self.final_at(height).saturating_sub(2)..self.proposals.len();
        let open = Vec::from_iter(open.filter(|it| self.proposals[*it].fate == Fate::Open));
        if let Some(&block) = open.choose(&mut self.dice)
            && self.dice.random_bool(0.1)
        {
            self.proposals[block].fate = Fate::Finalized;
            self.make_final(block);
        }
    }

    /// A block's parent is notarized, and all views between them are nullified.
    fn propose(&mut self, view: u64, replicas: &Replicas) {
        let may_skip = |it: &Proposal| it.is_nullified() || it.fate == Fate::Rival;
        let first = self.proposals.iter().rposition(|it| !may_skip(it)).unwrap();
        let parents = (first..self.proposals.len()).filter(|it| self.proposals[*it].is_notarized());
        let parents = Vec::from_iter(parents);
        let fates = [Fate::Open, Fate::Open, Fate::NotarizedAndNullified, Fate::Nullified];
        let fate = *fates.choose(&mut self.dice).unwrap();
        let has_rival = fate == Fate::Open && self.dice.random_bool(0.4);
        for fate in has_rival.then_some(Fate::Rival).into_iter().chain([fate]) {
            let parent = *parents.choose(&mut self.dice).unwrap();
            let Proposal { height, roster, .. } = self.proposals[parent];
            let roster =
                if self.dice.random() { self.roster_after(roster, replicas) } else { roster };
            let (name, height) = (self.dice.random_range(0..NAMES), height + 1);
            self.proposals.push(Proposal {
                view,
                parent,
                height,
                name,
                roster,
                fate,
                is_final: false,
            });
        }
    }

    fn make_final(&mut self, block: usize) {
        let Proposal { parent, name, roster, height, is_final, .. } = self.proposals[block];
        if !is_final {
            self.make_final(parent);
            assert_eq!(height, self.touched.len() as u64, "the log has forked");
            self.proposals[block].is_final = true;
            self.touched.push(name);
            self.rosters.push(roster);
        }
    }

    /// The replica may execute or fetch `count` versions, may fence them, and hears of some rounds.
    pub(super) fn learn(&mut self, replica: &mut Replica, count: u64, clock: Duration) {
        let height = (replica.knowledge.executed + count).min(self.touched.len() as u64 - 1);
        // For every other second, hostile leaders show their finalizations to site 1 alone.
        let is_hidden = self.now.as_secs() % 2 == 1;
        let [executes, fences] = match (is_hidden, replica.me.site) {
            (false, _) => [0.4, 0.6],
            (true, 1) => [0.9, 0.9],
            (true, _) => [0.0, 0.6],
        };
        if height > replica.knowledge.executed && self.dice.random_bool(executes) {
            let block = self.final_at(height);
            let is_next = height == replica.knowledge.executed + 1;
            let view = self.proposals[block].view;
            let attesters = if self.has(Mutant::AnyThreeAttest) {
                Bystanders::default()
            } else if self.has(Mutant::LeaderTrustsItself) {
                Bystanders::all_but(leaders(view).into_iter().filter(|it| *it != replica.me.site))
            } else {
                bystanders(view)
            };
            let round = is_next.then_some(((0, view), attesters));
            let version = if self.has(Mutant::TipNeedNotBeFenced) && !is_next {
                replica.fenced
            } else {
                height
            };
            replica.leases.on_executed(Tip { digest: digest(block), round, version });
            replica.knowledge.executed = height;
        }
        if self.dice.random_bool(0.02) {
            let all = [Haste::None, Haste::Fence, Haste::Release, Haste::Release, Haste::Release];
            replica.leases.set_haste(*all.choose(&mut self.dice).unwrap());
        }
        let height = replica.knowledge.executed;
        if height > replica.fenced && self.dice.random_bool(fences) {
            let fence = self.fence(replica.me, height, height == replica.fenced + 1);
            let is_contended = self.dice.random_bool(0.2);
            replica.leases.fence(Fence { is_contended, ..fence }, clock);
            replica.fenced = height;
        }
        for block in self.final_at(height).saturating_sub(4).max(1)..self.proposals.len() {
            if self.dice.random_bool(0.7) {
                self.hear_of(replica, block);
            }
        }
    }

    fn hear_of(&mut self, replica: &mut Replica, block: usize) {
        let proposal @ Proposal { view, parent, height, fate, .. } = self.proposals[block];
        let (round, leases) = ((0, view), &mut replica.leases);
        let fence = Some(self.fence_under(proposal.roster, replica.me, height, true));
        let bystanders =
            bystanders(view + u64::from(self.has(Mutant::HolderAsksTheNextBystanders)));
        let (own, parent) = (digest(block), digest(parent));
        // A replica that has been sent a rival has not been sent the other block, until that is notarized.
        let is_misled = self.proposals[block - 1].fate == Fate::Rival && self.dice.random_bool(0.8);
        if !is_misled {
            leases.on_rehearsed(Prospect {
                round,
                digest: own,
                parent,
                fence,
                bystanders,
                may_be_early: true,
                is_awaited: true,
            });
        }
        let is_nullified = proposal.is_nullified()
            || (fate == Fate::Open && self.has(Mutant::FenceEndsWithoutNullification));
        let is_finalized = fate == Fate::Finalized
            || (proposal.is_final && self.has(Mutant::AncestorCountsAsFinalized));
        let is_certified = proposal.is_notarized() && self.dice.random();
        let ballots = [
            (!is_misled && self.dice.random(), Ballot::Accepted(round, own)),
            (is_certified, Ballot::Certified(round, own)),
            (is_certified, Ballot::Voted(round)),
            (is_nullified && self.dice.random_bool(0.3), Ballot::Nullified(round)),
            (is_finalized, Ballot::Finalized(round)),
        ];
        for (_, ballot) in ballots.into_iter().filter(|(is_heard, _)| *is_heard) {
            replica
                .knowledge
                .nullified
                .extend(matches!(ballot, Ballot::Nullified(_)).then_some(block));
            leases.on_ballot(ballot, Duration::ZERO);
        }
    }

    /// For each name, the height that its early fences make a query wait for.
    pub(super) fn early_fences(&self, replica: &Replica) -> [u64; NAMES as usize] {
        let mut needs = [0; NAMES as usize];
        for (&digest, &height) in replica.leases.early_fences() {
            let Proposal { name, height: own, .. } = self.proposals[place(&digest)];
            let is_left_out = match self.mutant {
                Some(super::Mutant::Early(Mutant::NoEarlyHold)) => true,
                Some(super::Mutant::Early(Mutant::FenceEndsAtExecution)) => {
                    own <= replica.knowledge.executed
                }
                Some(super::Mutant::Early(Mutant::NullifiedAncestorIsNotFenced)) => {
                    replica.knowledge.nullified.contains(&place(&digest))
                }
                _ => false,
            };
            let need = &mut needs[usize::from(name)];
            *need = if is_left_out { *need } else { height.max(*need) };
        }
        needs
    }

    pub(super) fn spoil_rounds(&self, message: &mut Message) {
        let Some(super::Mutant::Early(mutant)) = self.mutant else { return };
        let Message { early, grant, conditional, .. } = message;
        match (mutant, &mut early.accepted, grant, conditional) {
            (Mutant::AcceptedCountsAsNotarized, Some((round, _)), ..) => early.round = *round,
            (Mutant::AnyBlockOfTheViewCounts, Some((_, block)), ..) => {
                let is_rival = self.proposals[place(block)].fate == Fate::Rival;
                *block = digest(place(block) + usize::from(is_rival));
            }
            (Mutant::NoEarlyFloor, _, Some(grant), _) => grant.early_floor.round = (0, 0),
            (Mutant::EarlyFloorHasNoHeight, _, Some(grant), _) => grant.early_floor.height = 0,
            (Mutant::EarlyReleaseNamesNobody, .., Some(release)) => {
                (release.height, release.holders) = Default::default();
            }
            (Mutant::GrantHidesEarlyRelease, _, Some(grant), _) => grant.released = 0,
            _ => {}
        }
    }
}

#[test]
fn no_answer_is_stale_with_early_fences() {
    let mut totals = [0; 4];
    for seed in EARLY..EARLY + 150 {
        let world = World::play(seed, None);
        assert_eq!(world.stale_answers, 0, "seed {seed}");
        let counts = [world.answers, world.exposed, world.early_versions, world.spared_answers];
        totals = std::array::from_fn(|k| totals[k] + counts[k]);
    }
    println!("answers, versions, early publications, spared queries: {totals:?}");
    assert!(totals[0] > 200_000 && totals[1] > 7_000 && totals[2] > 1_500, "{totals:?}");
    assert!(totals[3] > 10_000, "{totals:?}");
}

#[test]
fn every_clause_for_early_fences_is_needed() {
    use self::Mutant::*;
    #[rustfmt::skip]
    let mutants = [
        NoEarlyHold, AcceptedCountsAsNotarized, AnyBlockOfTheViewCounts, AncestorCountsAsFinalized,
        FenceEndsWithoutNullification, NullifiedAncestorIsNotFenced, FenceEndsAtExecution,
        TipNeedNotBeFenced, NoEarlyFloor, EarlyFloorHasNoHeight,
        EarlyReleaseNamesNobody, GrantHidesEarlyRelease,
        AnyThreeAttest, LeaderTrustsItself, HolderAsksTheNextBystanders,
    ];
    let is_stale =
        |seed, mutant| World::play(seed, Some(super::Mutant::Early(mutant))).stale_answers > 0;
    let catch = |mutant| (mutant, (0..1_000).find(|n| is_stale(EARLY + n, mutant)));
    let caught = std::thread::scope(|scope| {
        mutants.map(|mutant| scope.spawn(move || catch(mutant))).map(|it| it.join().unwrap())
    });
    println!("caught at these seeds: {caught:?}");
    assert!(caught.iter().all(|(_, seed)| seed.is_some()), "{caught:?}");
}
