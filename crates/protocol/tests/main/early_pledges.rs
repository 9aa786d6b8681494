//! What holds an early release back: the vote to finalize, a pledge, and a start.
//!
//! An outage rests on this: a site has released nothing that its pledge does not list, and releases
//! nothing else while the pledge lasts. It lists the blocks that it has on disk. Each mutant undoes
//! one clause from outside, and must break that.

use septet_protocol::{
    Peer, Timing,
    leases::{Ballot, Ceiling, Fence, Leases, Message, Prospect, Tip},
    outage::Pledges,
};
use std::time::Duration;

const LENGTH: Duration = Duration::from_millis(160);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutant {
    ReleaseBeforeVote,
    PledgeHoldsOnlyHeights,
    OfferCoversEveryRound,
    NoWaitAfterStart,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Certify,
    /// Writes the certified blocks, and votes to finalize them.
    Vote,
    /// Works out its doubts, from which it may pledge at any later time.
    List,
    Pledge,
    Wait,
    Restart,
}

/// Views and heights are the same, and the log stands at zero.
struct Site {
    mutant: Option<Mutant>,
    now: Duration,
    leases: Leases,
    pledges: Pledges,
    certified: u64,
    on_disk: u64,
    offer: Option<u64>,
    /// By any of its runs.
    released: u64,
    /// What each pledge has listed, and its end.
    given: Vec<(u64, Duration)>,
}

fn fence(height: u64) -> Fence {
    Fence { height, roster: (1..=7).map(|site| [site; 32]).collect(), ..Fence::default() }
}

fn start(alone_at: Duration) -> Leases {
    let (me, timing) = (Peer { site: 1, identity: [1; 32] }, Timing::new(&Default::default()));
    let mut leases = Leases::new(me, [1; 16], 5, timing, fence(0));
    leases.on_alone(alone_at);
    leases.on_executed(Tip { digest: [0; 32], round: Some(Default::default()), version: 0 });
    leases
}

impl Site {
    /// Returns what it has released, and whether that has ever broken a pledge.
    fn play(steps: &[Step], mutant: Option<Mutant>) -> (u64, bool) {
        let (pledges, certified, on_disk, offer, released, given) = Default::default();
        let (now, leases) = (Duration::from_secs(100), start(Duration::ZERO));
        let mut site =
            Self { mutant, now, leases, pledges, certified, on_disk, offer, released, given };
        let is_broken = steps.iter().any(|step| {
            site.take(*step);
            site.given.iter().any(|(listed, end)| site.now < *end && site.released > *listed)
        });
        (site.released, is_broken)
    }

    fn take(&mut self, step: Step) {
        let is = |mutant| self.mutant == Some(mutant);
        match step {
            Step::Certify => {
                self.certified += 1;
                let (round, digest) = ((0, self.certified), [self.certified as u8; 32]);
                let (parent, fence) = (digest.map(|it| it - 1), Some(fence(self.certified)));
                self.leases.on_rehearsed(Prospect {
                    round,
                    digest,
                    parent,
                    fence,
                    bystanders: Default::default(),
                    may_be_early: true,
                    is_awaited: true,
                });
                self.leases.on_ballot(Ballot::Certified(round, digest), self.now);
                if is(Mutant::ReleaseBeforeVote) {
                    self.leases.on_ballot(Ballot::Voted(round), self.now);
                }
            }
            Step::Vote => {
                self.on_disk = self.on_disk.max(self.certified);
                self.leases.on_ballot(Ballot::Voted((0, self.certified)), self.now);
            }
            Step::List => self.offer = Some(self.certified.max(self.on_disk)),
            Step::Pledge => {
                let Some(listed) = self.offer else { return };
                let round = (0, if is(Mutant::OfferCoversEveryRound) { u64::MAX } else { listed });
                if self.pledges.give(Ceiling { height: 0, round }, LENGTH, self.now) {
                    self.given.push((listed, self.now + LENGTH));
                }
            }
            Step::Wait => self.now += Duration::from_secs(1),
            Step::Restart => {
                self.leases =
                    start(if is(Mutant::NoWaitAfterStart) { Duration::ZERO } else { self.now });
                (self.pledges, self.certified, self.offer) = Default::default();
            }
        }
        let mut ceiling = self.pledges.admit(self.leases.propose_releases(), self.now);
        if is(Mutant::PledgeHoldsOnlyHeights) {
            ceiling.round = Ceiling::MAX.round;
        }
        self.leases.limit_releases(ceiling);
        self.leases.settle(self.now);
        let view = |(_, message): (_, Message)| Some(message.conditional?.round.1);
        self.released =
            self.leases.take_messages().into_iter().filter_map(view).fold(self.released, u64::max);
    }
}

/// All sequences of six steps.
fn stories() -> impl Iterator<Item = Vec<Step>> {
    use Step::*;
    let steps = [Certify, Vote, List, Pledge, Wait, Restart];
    (0..6usize.pow(6)).map(move |n| (0..6).map(|at| steps[n / 6usize.pow(at) % 6]).collect())
}

#[test]
fn no_early_release_breaks_a_pledge() {
    let mut releases = 0;
    for story in stories() {
        let (released, is_broken) = Site::play(&story, None);
        assert!(!is_broken, "{story:?}");
        releases += released;
    }
    assert!(releases > 5_000, "{releases}");
}

#[test]
fn every_clause_for_pledges_beside_early_releases_is_needed() {
    use Mutant::*;
    for mutant in
        [ReleaseBeforeVote, PledgeHoldsOnlyHeights, OfferCoversEveryRound, NoWaitAfterStart]
    {
        assert!(stories().any(|story| Site::play(&story, Some(mutant)).1), "{mutant:?}");
    }
}
