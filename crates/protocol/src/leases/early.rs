//! Fences and releases for blocks that are not final yet.
//!
//! Between sites at uneven distances, the farthest learns last that a block is final, and its fence
//! must then cross the world again. So a holder fences a block as soon as it is notarized, and a
//! grantor releases it with its vote to finalize. Both name the block's *round*: its epoch and view.
//!
//! To have fenced a round is to have fenced every block that has or gets a finalization of its own in
//! that round or an earlier one, and all their ancestors. That stays true for the rest of the run, so
//! the table in [the parent module](super) holds for rounds as it does for heights.
//!
//! | Rule | Because |
//! |---|---|
//! | A holder has fenced a round once it has fenced a block that is notarized there, and its ancestors | in Simplex, that block descends from every block that is finalized up to its view |
//! | A block that it has only accepted counts for a receiver that knows that very block to be notarized | its leader may have sent others another |
//! | A round stands only for blocks that the receiver has executed, up to one with its own finalization | a nullified block can still become final as an ancestor |
//! | A fence ends only if its view is nullified and no fenced block descends from it, or if the executed log has passed it and is fenced itself | a nullification proves that the view gets no finalization |
//! | No block is fenced early that changes the roster, a key of it or the delays, nor any after it. One may add a candidate | the table relies on the ordinary fence of those |
//! | A grantor releases no round beyond its last vote to finalize | its [pledges](crate::outage) list such a block, also after a restart |
//! | Nothing is fenced early while the fence of an NSEC3 record is deferred | a round stands for both heights of every earlier version |
//! | A grant has the grantor's round as a floor, unless its holder has had a grant all along | every early release has named such a holder, and waits for it |
//!
//! By the last rule, no holder needs an early fence to keep its lease. One that is behind or has no
//! vote leaves it out, and the version is then released by its height.
//!
//! A fence that stays undecided cannot be taken back, since a site that the holder does not hear may
//! have published its version. But each grant says how far its grantor has released and executed, and
//! so may [spare](super::Leases::spared_until) the queries that came before it was asked for. A query
//! therefore waits for ordering only if an honest site has released its block, and one of the block's
//! [bystanders](super::bystanders) does not answer.

use super::{Bystanders, Fence, Run, bystanders::Attestations};
use crate::ids::Round;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::Site;
use septet_zone::trie::Hash;
use std::collections::{BTreeMap, BTreeSet};

/// Each table keeps its latest rounds. To forget one costs only time.
const MAX_ROUNDS: usize = 256;

/// A block that has been executed on a copy of the ledger.
#[derive(Clone, Debug)]
pub struct Prospect {
    /// Where it was proposed.
    pub round: Round,
    /// Its own.
    pub digest: Hash,
    /// The digest of the block before it.
    pub parent: Hash,
    /// Who must have executed it before it is published early.
    pub bystanders: Bystanders,
    /// That of its version, if it makes one.
    pub fence: Option<Fence>,
    /// Otherwise it is not fenced before it is final, nor is any block after it.
    pub may_be_early: bool,
    /// A registrar waits for that version. Other blocks are fenced early only beside such a one.
    pub is_awaited: bool,
}

/// What ordering has shown of one round.
#[derive(Clone, Copy, Debug)]
pub enum Ballot {
    /// This replica has accepted the block, and is so far from its leader that it fences it at once.
    Accepted(Round, Hash),
    /// The block is notarized, and this replica has it.
    Certified(Round, Hash),
    /// This replica's vote to finalize is on disk, and so is its block.
    Voted(Round),
    /// A quorum has given the view up.
    Nullified(Round),
    /// The round has a finalization.
    Finalized(Round),
    /// This replica has given up on a leader, who has no lease until a block of that round or a later one is final.
    Failed {
        /// The first in which it has failed.
        round: Round,
        /// That leader.
        leader: Site,
        /// The one who takes over, if it is to have none either.
        next: Option<Site>,
    },
}

/// The end of the executed log.
#[derive(Clone, Copy, Debug)]
pub struct Tip {
    /// Of the last block.
    pub digest: Hash,
    /// Of that block, unless its version was fetched.
    pub round: Option<(Round, Bystanders)>,
    /// The height of the last version.
    pub version: u64,
}

/// A round that has been fenced.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Reach {
    /// The round.
    pub round: Round,
    /// It stands for no version above this, so whoever has fenced this height has fenced the round.
    pub height: u64,
}

/// What a holder says of its early fences.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct EarlyReport {
    /// It has fenced this round.
    pub round: Round,
    /// And this later one, if that block is notarized there.
    pub accepted: Option<(Round, Hash)>,
}

/// The blocks that one peer has said it has accepted and fenced.
#[derive(Default)]
pub struct Acceptances(BTreeMap<Round, (Run, Hash)>);

impl Acceptances {
    pub fn note(&mut self, run: Run, report: EarlyReport) {
        if let Some((round, digest)) = report.accepted {
            insert(&mut self.0, round, (run, digest));
        }
        self.0.retain(|round, (of, _)| *of != run || *round > report.round);
    }
}

struct Block {
    prospect: Prospect,
    /// It has been reported as fenced, by itself or as an ancestor.
    is_reported: bool,
}

/// One replica's early fences, and what it knows of the rounds that its peers name.
#[derive(Default)]
pub struct Early {
    tip: Option<Tip>,
    /// All descend from the tip. Parents come before their children.
    blocks: BTreeMap<(Round, Hash), Block>,
    /// Blocks that the log has passed, each until the ordinary fences have reached this height.
    passed: BTreeMap<Hash, u64>,
    /// The version after each executed block.
    executed: BTreeMap<Round, u64>,
    accepted: BTreeMap<Round, Hash>,
    notarized: BTreeMap<Round, Hash>,
    /// True for a finalization, and false for a nullification.
    verdicts: BTreeMap<Round, bool>,
    voted: Round,
    reach: Reach,
    last_accepted: Option<(Round, Hash)>,
    /// The latest that it has released.
    released: Reach,
    /// What [`Self::raise`] has last found.
    fences: BTreeMap<Hash, u64>,
    /// Those of the first version on each fenced branch.
    pub first_bystanders: BTreeSet<Bystanders>,
    pub attestations: Attestations,
    /// What that went by. None if anything else has changed since.
    raised_for: Option<(Option<u64>, u64)>,
}

impl Early {
    pub fn add(&mut self, prospect: Prospect) {
        let tip = self.tip.map(|tip| tip.digest);
        let mut known = self.blocks.keys().map(|(_, digest)| *digest).chain(tip);
        if self.blocks.len() < MAX_ROUNDS && known.any(|it| it == prospect.parent) {
            let key = (prospect.round, prospect.digest);
            self.blocks.entry(key).or_insert(Block { prospect, is_reported: false });
            self.raised_for = None;
        }
    }

    pub fn note(&mut self, ballot: Ballot) {
        match ballot {
            Ballot::Accepted(round, digest) => insert(&mut self.accepted, round, digest),
            Ballot::Certified(round, digest) => insert(&mut self.notarized, round, digest),
            Ballot::Voted(round) => return self.voted = self.voted.max(round),
            Ballot::Nullified(round) => insert(&mut self.verdicts, round, false),
            Ballot::Finalized(round) => return insert(&mut self.verdicts, round, true),
            Ballot::Failed { .. } => return,
        }
        self.raised_for = None;
    }

    pub fn advance(&mut self, tip: Tip) {
        let fences = self.find_fences();
        let mut lineage = BTreeSet::from([tip.digest]);
        self.blocks.retain(|(_, digest), block| {
            lineage.contains(&block.prospect.parent) && lineage.insert(*digest)
        });
        lineage.remove(&tip.digest);
        let passed = fences.into_iter().filter(|(digest, _)| !lineage.contains(digest));
        self.passed = passed.map(|(digest, height)| (digest, height.min(tip.version))).collect();
        if let Some((round, bystanders)) = tip.round {
            self.tip.inspect(|it| self.attestations.add([it.version, tip.version], bystanders));
            insert(&mut self.executed, round, tip.version);
            insert(&mut self.notarized, round, tip.digest);
        }
        (self.tip, self.raised_for) = (Some(tip), None);
    }

    /// The versions up to `fenced` have their ordinary fences in full, which take over. It fences
    /// what it can beyond `newest`, if that is given and is one of them.
    pub fn raise(&mut self, newest: Option<&Fence>, fenced: u64) {
        let inputs = Some((newest.map(|it| it.height), fenced));
        if std::mem::replace(&mut self.raised_for, inputs) != inputs {
            self.passed.retain(|_, version| *version > fenced);
            newest.filter(|it| it.height <= fenced).inspect(|it| self.raise_beyond(it));
            self.fences = self.find_fences();
            self.first_bystanders = self.find_first_bystanders();
        }
    }

    fn raise_beyond(&mut self, newest: &Fence) {
        let Some(tip) = self.tip.filter(|tip| tip.version <= newest.height) else { return };
        let later = self.blocks.keys().filter(|(round, _)| *round > self.reach.round);
        for key @ (round, digest) in Vec::from_iter(later.copied()) {
            let is_notarized = self.notarized.get(&round) == Some(&digest);
            let is_accepted =
                self.accepted.get(&round) == Some(&digest) && self.last_accepted < Some(key);
            if !(is_notarized || is_accepted) {
                continue;
            }
            let mut next = digest;
            let lineage = self.blocks.values_mut().rev().filter(|block| {
                let is_next = block.prospect.digest == next;
                next = if is_next { block.prospect.parent } else { next };
                is_next
            });
            let lineage = Vec::from_iter(lineage);
            let mut versions = lineage.iter().filter_map(|block| block.prospect.fence.as_ref());
            let height = versions.clone().next().map_or(tip.version, |fence| fence.height);
            if lineage.iter().all(|block| block.prospect.may_be_early)
                && lineage.iter().any(|block| block.prospect.is_awaited)
                && versions.all(|fence| fence.only_changes_records(newest))
            {
                lineage.into_iter().for_each(|block| block.is_reported = true);
                match is_notarized {
                    true => self.reach = Reach { round, height },
                    false => self.last_accepted = Some(key),
                }
            }
        }
    }

    /// The blocks whose versions queries must not pass, each with the height to wait for.
    pub fn fences(&self) -> &BTreeMap<Hash, u64> {
        &self.fences
    }

    fn find_fences(&self) -> BTreeMap<Hash, u64> {
        let (mut fences, mut parents) = (self.passed.clone(), BTreeSet::new());
        for ((round, digest), Block { prospect, is_reported }) in self.blocks.iter().rev() {
            let is_nullified = self.verdicts.get(round) == Some(&false);
            if (*is_reported && !is_nullified) || parents.contains(digest) {
                parents.insert(prospect.parent);
                fences.extend(prospect.fence.as_ref().map(|fence| (*digest, fence.height)));
            }
        }
        fences
    }

    fn find_first_bystanders(&self) -> BTreeSet<Bystanders> {
        let (mut firsts, mut after_a_version) = (BTreeSet::new(), BTreeSet::new());
        for Block { prospect, .. } in self.blocks.values() {
            let is_later = after_a_version.contains(&prospect.parent);
            let is_fenced = self.fences.contains_key(&prospect.digest);
            firsts.extend((is_fenced && !is_later).then_some(prospect.bystanders));
            after_a_version.extend((is_fenced || is_later).then_some(prospect.digest));
        }
        firsts
    }

    /// The blocks that are fenced, or may yet be.
    pub fn candidates(&self) -> BTreeSet<Hash> {
        self.passed.keys().chain(self.blocks.keys().map(|(_, digest)| digest)).copied().collect()
    }

    /// The height of the last version that has been executed.
    pub fn executed(&self) -> u64 {
        self.tip.map_or(0, |tip| tip.version)
    }

    /// The version whose ordinary fence is to take over from early ones.
    pub fn awaited_fence(&self) -> u64 {
        self.passed.values().copied().max().unwrap_or(0)
    }

    pub fn report(&self) -> EarlyReport {
        let round = self.reach.round;
        EarlyReport { round, accepted: self.last_accepted.filter(|it| it.0 > round) }
    }

    /// The round that its own fences and votes let it release.
    pub fn releasable(&self) -> Round {
        self.reach.round.min(self.voted)
    }

    /// Releases what it can, up to `ceiling`.
    pub fn release(&mut self, ceiling: Round) {
        let round = self.releasable().min(ceiling);
        if round > self.released.round {
            self.released = Reach { round, ..self.reach };
        }
    }

    pub fn released(&self) -> Reach {
        self.floor(None)
    }

    /// The floor of a grant whose holder has grants with the `inherited` one, or none.
    pub fn floor(&self, inherited: Option<Reach>) -> Reach {
        let Reach { round, height } = inherited.unwrap_or(self.released);
        // The log may have gone another way, and have no version of that height for seconds.
        let passed = self.tip.filter(|tip| tip.round.is_some_and(|it| it.0 >= round));
        Reach { round, height: passed.map_or(height, |tip| tip.version.min(height)) }
    }

    /// The latest round that `run` has fenced by way of a block that it had only accepted.
    pub fn proven(&self, run: &Run, acceptances: &Acceptances) -> Round {
        let is_notarized = |(round, (of, digest)): &(&Round, &(Run, Hash))| {
            of == run && self.notarized.get(round) == Some(digest)
        };
        acceptances.0.iter().rfind(is_notarized).map_or_else(Round::default, |(round, _)| *round)
    }

    /// The newest version that `round` is known to stand for.
    pub fn height_of(&self, round: Round) -> u64 {
        let is_finalized = |(round, _): &(&Round, &u64)| self.verdicts.get(round) == Some(&true);
        let finalized = self.executed.range(..=round).rfind(is_finalized);
        finalized.map_or(0, |(_, version)| self.attestations.height.min(*version))
    }
}

fn insert<T>(table: &mut BTreeMap<Round, T>, round: Round, value: T) {
    table.insert(round, value);
    if table.len() > MAX_ROUNDS {
        table.pop_first();
    }
}
