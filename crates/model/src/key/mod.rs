//! The key's whole life: tickets, period keys, resharings that finish or not, erasure, sites that are
//! away, and a thief who moves (DESIGN.md, section 4).
//!
//! This is a model of the Rules, and runs none of the product's code. It takes the cryptography for
//! granted: f + 1 sites' secrets of one resharing give the key, and fewer of each give nothing.

mod cluster;

use crate::Outcome;
use cluster::{Cluster, Presence, Resharings, Step};
use stateright::{Model, Property};

/// What the model checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// The thief never has f + 1 sites' secrets of one resharing, finished or not.
    KeyIsSecret,
    /// No correct site signs or deals for a block that the log does not have.
    NoFalseBlock,
    /// Any quorum of correct sites can seal, and replace one of its replicas, with no other help.
    AnyQuorumRecovers,
    /// However many sites are cut off, f + 1 keep the shares with which a rescue can sign.
    KeyIsKept,
}

impl Promise {
    /// All of them.
    pub const ALL: &[Self] =
        &[Self::KeyIsSecret, Self::NoFalseBlock, Self::AnyQuorumRecovers, Self::KeyIsKept];
}

/// A Rule that can be switched off, to show that the model finds the attack that it prevents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fix {
    /// Votes are signed with a key of one key period, and not with the identity.
    VotingKeys,
    /// A replica deals only in a resharing that the zone key has sealed.
    DealsOnlyWhenSealed,
    /// A one-time key serves one resharing, finished or not.
    KeysServeOnce,
    /// A site that has run out of keys is dealt to under its last one.
    DealsUnderLastKey,
    /// A ticket carries a seal, and is void once the site's incarnation has changed since.
    TicketsCarrySeals,
    /// That holds for a ticket that is on the log already, too.
    WaitingTicketsLapse,
    /// A share is erased when a later period is sealed, and not when it is finalized.
    ErasesOnlyWhenSealed,
}

/// A cure for bug 761 that the product does not have: a site that is cut off erases its secrets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Erasure {
    /// It does so after some time.
    Timeout,
    /// Besides, no resharing finishes before that.
    Lease,
}

/// One search. Break-ins and tickets have no bound of their own.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// How many sites may be exposed in one key period. There are three times as many, and one.
    pub faults: usize,
    /// How many resharings may open. At most six.
    pub resharings: u8,
    /// How often a site may leave, all sites together.
    pub absences: u8,
    /// How many tickets may wait at once.
    pub tickets: usize,
    /// How many unused pairs of keys a site keeps on the log. The product keeps three.
    pub spare_keys: u8,
    /// Rules that are switched off.
    pub without: Vec<Fix>,
    /// A theft at a site that is cut off counts only from the sealed key period on.
    pub late_thefts: bool,
    /// A Rule that is added.
    pub erasure: Option<Erasure>,
    /// What is checked.
    pub promises: &'static [Promise],
}

/// The cluster, and how often a site has left.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    cluster: Cluster,
    absences: u8,
}

impl Scenario {
    /// Visits every state. A promise that is broken comes with the story of how.
    pub fn search(self, threads: usize) -> Outcome<String> {
        assert!(self.resharings < Resharings::MAX, "the check of liveness needs one more");
        crate::search(self.clone(), threads).map(|run| {
            // The search sorts the sites after each step. The story gives each one number.
            let mut cluster = Cluster::new(&self);
            let lines = run.steps.iter().map(|step| {
                let mut order: Vec<_> = (0..self.sites()).collect();
                order.sort_by_key(|index| cluster.sites[*index]);
                let step = step.renumbered(&order);
                cluster.take(&self, step);
                format!("{step:?}\n")
            });
            format!("broken: {}\n{}", run.property, lines.collect::<String>())
        })
    }

    fn has(&self, fix: Fix) -> bool {
        !self.without.contains(&fix)
    }

    fn sites(&self) -> usize {
        3 * self.faults + 1
    }

    fn quorum(&self) -> usize {
        2 * self.faults + 1
    }

    fn is_key_secret(&self, cluster: &Cluster) -> bool {
        (0..=cluster.opened).all(|number| cluster.count(|it| it.stolen.has(number)) <= self.faults)
    }

    fn can_any_quorum_recover(&self, cluster: &Cluster) -> bool {
        let correct = (0..self.sites()).filter(|index| !cluster.sites[*index].is_held);
        let correct = correct.fold(0u32, |set, index| set | 1 << index);
        let is_quorum =
            |set: &u32| set & !correct == 0 && set.count_ones() as usize == self.quorum();
        (0..1 << self.sites()).filter(is_quorum).all(|set| self.can_recover(cluster.clone(), set))
    }

    /// Only the sites in the bit set `quorum` are in reach, and the first of them takes its turn.
    fn can_recover(&self, mut cluster: Cluster, quorum: u32) -> bool {
        let mut attempt =
            |step| cluster.allows(self, step).then(|| cluster.take(self, step)).is_some();
        for index in 0..self.sites() {
            attempt(if quorum & 1 << index == 0 {
                Step::Leave(index)
            } else {
                Step::Return(index)
            });
        }
        attempt(Step::Seal);
        attempt(Step::TimeOut);
        (0..self.sites()).for_each(|index| _ = attempt(Step::LogKeys(index)));
        let first = quorum.trailing_zeros() as usize;
        [Step::Ticket(first), Step::Open, Step::Finish, Step::Seal].into_iter().all(attempt)
    }
}

impl Step {
    fn of_site(site: usize) -> [Self; 9] {
        [
            Self::Ticket(site),
            Self::Leave(site),
            Self::Erase(site),
            Self::Return(site),
            Self::LogKeys(site),
            Self::BreakIn { site, with_candidate: false },
            Self::BreakIn { site, with_candidate: true },
            Self::ForgedTicket(site),
            Self::FalseBlock(site),
        ]
    }

    fn renumbered(self, order: &[usize]) -> Self {
        let mut pairs = order
            .iter()
            .enumerate()
            .flat_map(|(old, new)| Self::of_site(old).into_iter().zip(Self::of_site(*new)));
        pairs.find(|(old, _)| *old == self).map_or(self, |(_, new)| new)
    }
}

impl Model for Scenario {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { cluster: Cluster::new(self), absences: 0 }]
    }

    fn actions(&self, State { cluster, .. }: &State, steps: &mut Vec<Step>) {
        let is_first_of_its_kind = |i: &usize| *i == 0 || cluster.sites[i - 1] != cluster.sites[*i];
        let of_sites = (0..self.sites()).filter(is_first_of_its_kind).flat_map(Step::of_site);
        let all = [Step::Open, Step::TimeOut, Step::Finish, Step::Seal].into_iter().chain(of_sites);
        steps.extend(all.filter(|step| cluster.allows(self, *step)));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut cluster = state.cluster.clone();
        cluster.take(self, step);
        cluster.sites.sort_unstable();
        Some(State { cluster, absences: state.absences + u8::from(matches!(step, Step::Leave(_))) })
    }

    /// This includes the attacker's bound: at most f sites are exposed in any one key period.
    fn within_boundary(&self, State { cluster, absences }: &State) -> bool {
        let is_within_bound = |period| cluster.count(|it| it.exposed_in.has(period)) <= self.faults;
        cluster.opened <= self.resharings
            && *absences <= self.absences
            && cluster.count(|it| it.waiting.is_some()) <= self.tickets
            && cluster.finished.iter().all(is_within_bound)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let promises = self.promises.iter().map(|promise| match promise {
            Promise::KeyIsSecret => {
                Property::<Self>::always("the key stays secret", |model, state| {
                    model.is_key_secret(&state.cluster)
                })
            }
            Promise::NoFalseBlock => {
                Property::<Self>::always("no correct site acts on a false block", |_, state| {
                    !state.cluster.has_acted_on_false_block
                })
            }
            Promise::KeyIsKept => Property::<Self>::always("the key is kept", |model, state| {
                state.cluster.count(|it| it.secrets.has(state.cluster.sealed)) > model.faults
            }),
            Promise::AnyQuorumRecovers => {
                Property::<Self>::always("any quorum can seal and recover", |model, state| {
                    model.can_any_quorum_recover(&state.cluster)
                })
            }
        });
        let situations = [
            Property::<Self>::sometimes("a quorum of sites has been robbed", |model, state| {
                state.cluster.count(|it| it.stolen != Resharings::default()) >= model.quorum()
            }),
            Property::<Self>::sometimes("a site returns with a reused key", |_, state| {
                state.cluster.count(|it| it.has_reused_key && it.presence == Presence::Back) > 0
            }),
        ];
        promises.chain(situations).collect()
    }
}
