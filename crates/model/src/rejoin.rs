//! Replicas that have lost their votes, and vote again (`replica/src/vote_gate/fitness/rejoin.rs`).
//!
//! This is a model of the Rules, and runs none of the product's code. Simplex is safe if no view has
//! two notarized blocks, and none is both finalized and nullified, so that is what it checks. A run
//! has two epochs, and follows every vote in two views: the one that it checks, and the one that ends
//! the first epoch. In the others a site only gives up. A hostile site casts every vote there is,
//! and says whatever lets a replica rejoin. A loss takes all votes, and no mark is left of them.
//! A replica rejoins in either epoch: in the second once it can have executed the end of the first.

use crate::Outcome;
use stateright::{Model, Property};

/// What a search reaches if the first epoch can have two views.
pub const INTO_THE_NEXT_EPOCH: &str = "a replica that has rejoined votes in the next epoch";
/// The case of bug 352.
pub const AFTER_A_HANDOVER: &str = "a replica rejoins after a handover, where it has lost a vote";
/// The case of bug 24's lost keys.
pub const ON_A_CANDIDATES_WORD: &str = "a replica may rejoin on a candidate's word";

/// An epoch, and a view of it.
type Round = (usize, u8);

/// A bug that can be put into the Rules, to show that the model finds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Mutant {
    /// A replica rejoins though one site has not answered.
    PassesOverSilentSite,
    /// The sites need not have given up the same view.
    TakesLaterViews,
    /// A site that has voted for a block says that it has given that view up.
    StandsWithoutGivingUp,
    /// A replica votes for a block in the view after the one in which it has rejoined.
    VotesInNextView,
    /// It votes to nullify earlier views.
    NullifiesEarlierViews,
    /// It votes to nullify the first view of the next epoch, whenever that began.
    TrustsNextEpoch,
    /// In the second epoch, a replaced incarnation's word that it has lost its votes stands for its successor.
    HeedsReplacedIncarnation,
    /// One that has rejoined in the second epoch takes it that it cannot have voted there before.
    VotesAfterHandover,
}

/// One search.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Scenario {
    /// There are three times as many sites, and one.
    #[arg(long, default_value_t = 1)]
    pub faults: usize,
    /// How many of them are hostile.
    #[arg(long, default_value_t = 1)]
    pub hostile: usize,
    /// How many may lose their votes.
    #[arg(long, default_value_t = 1)]
    pub lost: usize,
    /// How many others are said by their candidates to have lost their keys. They never rejoin, but may
    /// get their own folders back at any time, and so vote as sound sites do.
    #[arg(long, default_value_t = 0)]
    pub keyless: usize,
    /// The lost ones may lose their votes again after they have rejoined.
    #[arg(long)]
    pub again: bool,
    /// How many of the others have a new incarnation in the second epoch.
    #[arg(long, default_value_t = 1)]
    pub newcomers: usize,
    /// The latest view that may end the first epoch. The second has one view.
    #[arg(long, default_value_t = 2)]
    pub views: u8,
    /// Put this bug into the Rules.
    #[arg(long)]
    pub mutant: Option<Mutant>,
}

/// A vote. Two blocks are enough for a conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs)]
pub enum Vote {
    NotarizeOne,
    NotarizeOther,
    Nullify,
    Finalize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Votes {
    /// The latest view of each epoch in which it has voted.
    reached: [u8; 2],
    /// It has voted to nullify that view of the first epoch.
    has_given_up: bool,
    /// For each of the two views that are followed, a bit for each [`Vote`].
    cast: [u8; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Kind {
    Sound,
    /// Its successor votes in the second epoch, and it may hear nothing of that.
    Replaced,
    MayLose,
    Keyless,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Health {
    Sound,
    Waiting,
    /// It collects the standings for this view. One replica does so at a time.
    Asking(Round),
    Rejoined(Round),
}

/// A site that is not hostile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Site {
    kind: Kind,
    health: Health,
    ever: Votes,
    journal: Votes,
    /// It has told the replica that asks that it stands in that view.
    has_answered: bool,
}

/// The sites, and the two views that are followed.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    sites: Vec<Site>,
    checked: Round,
    /// The two votes that must not both get a certificate there.
    conflict: [Vote; 2],
    /// The first epoch ends if this view is finalized.
    last: Round,
}

/// What a site does.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs)]
pub enum Step {
    Vote(Round, Vote),
    Lose,
    Ask(Round),
    Answer,
    Rejoin,
}

impl Votes {
    fn has(&self, slot: usize, vote: Vote) -> bool {
        self.cast[slot] & 1 << vote as u8 != 0
    }

    fn add(&mut self, (epoch, view): Round, slot: Option<usize>, vote: Vote) {
        if epoch == 0 && view >= self.reached[0] {
            self.has_given_up =
                vote == Vote::Nullify || self.has_given_up && view == self.reached[0];
        }
        self.reached[epoch] = view.max(self.reached[epoch]);
        slot.into_iter().for_each(|slot| self.cast[slot] |= 1 << vote as u8);
    }
}

impl State {
    fn slot(&self, round: Round) -> Option<usize> {
        [self.checked, self.last].iter().position(|it| *it == round)
    }

    /// Later views bear on the two that are followed as the next one does.
    fn rounds(&self) -> impl Iterator<Item = Round> {
        let second = Some(self.checked).filter(|round| round.0 == 1);
        (1..=self.last.1 + 1).map(|view| (0, view)).chain(second)
    }

    fn asked_view(&self) -> Option<Round> {
        self.sites
            .iter()
            .find_map(|it| if let Health::Asking(view) = it.health { Some(view) } else { None })
    }
}

impl Scenario {
    /// Visits every state. A run that breaks the promise comes with its story.
    pub fn search(self, threads: usize) -> Outcome<String> {
        crate::search(self, threads).map(|run| {
            // The search sorts the sites after each step. The story gives each one number.
            let mut state = run.start;
            let State { checked, last, .. } = state;
            let lines = run.steps.iter().map(|&(index, step)| {
                let mut order = Vec::from_iter(0..state.sites.len());
                order.sort_by_key(|index| state.sites[*index]);
                self.take(&mut state, order[index], step);
                format!(
                    "site {} ({:?}): {step:?}\n",
                    order[index] + 1,
                    state.sites[order[index]].kind
                )
            });
            let lines = String::from_iter(lines);
            format!("{checked:?} is decided twice, and {last:?} would end the epoch\n{lines}")
        })
    }

    fn is(&self, mutant: Mutant) -> bool {
        self.mutant == Some(mutant)
    }

    fn is_quorum(&self, state: &State, has_voted: impl Fn(&Votes) -> bool) -> bool {
        state.sites.iter().filter(|it| has_voted(&it.ever)).count() + self.hostile > 2 * self.faults
    }

    fn has_certificate(&self, state: &State, round: Round, vote: Vote) -> bool {
        match state.slot(round) {
            Some(slot) => self.is_quorum(state, |it| it.has(slot, vote)),
            None => {
                vote == Vote::Nullify && self.is_quorum(state, |it| it.reached[round.0] >= round.1)
            }
        }
    }

    /// The last view, unless it is checked, is taken to have a notarized block once it has begun.
    fn is_notarized(&self, state: &State, round: Round) -> bool {
        let has = |vote| self.has_certificate(state, round, vote);
        match state.slot(round) {
            Some(1) => self.has_begun(state, round),
            _ => has(Vote::NotarizeOne) || has(Vote::NotarizeOther),
        }
    }

    fn has_begun(&self, state: &State, round: Round) -> bool {
        match round {
            (0, 1) => true,
            (_, 1) => self.has_certificate(state, state.last, Vote::Finalize),
            (epoch, view) => {
                self.is_notarized(state, (epoch, view - 1))
                    || self.has_certificate(state, (epoch, view - 1), Vote::Nullify)
            }
        }
    }

    /// What Simplex allows, by the journal that the site has now.
    fn may_vote(
        &self,
        state: &State,
        site: &Site,
        round @ (epoch, view): Round,
        vote: Vote,
    ) -> bool {
        let has = |vote| state.slot(round).is_some_and(|slot| site.journal.has(slot, vote));
        let is_current = self.has_begun(state, round) && view >= site.journal.reached[epoch];
        match vote {
            Vote::Nullify => is_current && !has(Vote::Finalize),
            _ if state.slot(round).is_none() => false,
            _ if has(Vote::Nullify) => false,
            Vote::NotarizeOther | Vote::Finalize
                if round == state.checked && !state.conflict.contains(&vote) =>
            {
                false
            }
            Vote::Finalize => self.is_notarized(state, round),
            _ if round != state.checked => false,
            _ => is_current && !has(Vote::NotarizeOne) && !has(Vote::NotarizeOther),
        }
    }

    /// What the Rules allow a replica that has rejoined in view `rejoined`.
    fn may_vote_again(
        &self,
        state: &State,
        (rejoined_epoch, rejoined): Round,
        (epoch, view): Round,
        vote: Vote,
    ) -> bool {
        match (epoch, vote) {
            (0, _) if rejoined_epoch == 1 => false,
            _ if rejoined_epoch == 1 => {
                vote == Vote::Nullify || self.is(Mutant::VotesAfterHandover)
            }
            (0, Vote::Nullify) => view >= rejoined || self.is(Mutant::NullifiesEarlierViews),
            (0, _) => view > rejoined + u8::from(!self.is(Mutant::VotesInNextView)),
            _ if self.is(Mutant::TrustsNextEpoch) => vote == Vote::Nullify,
            _ => state.last.1 >= rejoined,
        }
    }

    /// Whether `site` says that it has given up `view` and got no further.
    fn stands_in(&self, state: &State, site: &Site, round @ (epoch, view): Round) -> bool {
        if epoch == 1 {
            return state.slot(round).is_some_and(|slot| site.journal.has(slot, Vote::Nullify));
        }
        let Votes { reached: [reached, in_next_epoch], has_given_up, .. } = site.journal;
        (reached == view || reached > view && self.is(Mutant::TakesLaterViews))
            && (has_given_up || self.is(Mutant::StandsWithoutGivingUp))
            && (in_next_epoch == 0 || site.kind == Kind::Replaced)
    }

    fn allows(&self, state: &State, site: &Site, step: Step) -> bool {
        let count = |is_it: fn(&Site) -> bool| state.sites.iter().filter(|it| is_it(it)).count();
        match (step, site.health) {
            (Step::Vote(round, vote), Health::Sound) => self.may_vote(state, site, round, vote),
            (Step::Vote(round, vote), Health::Rejoined(view)) => {
                self.may_vote(state, site, round, vote)
                    && self.may_vote_again(state, view, round, vote)
            }
            (Step::Lose, Health::Sound) => site.kind == Kind::MayLose,
            (Step::Lose, Health::Rejoined(_)) => self.again,
            (Step::Ask(_), Health::Waiting) => state.asked_view().is_none(),
            (Step::Answer, Health::Sound | Health::Rejoined(_)) => {
                state.asked_view().is_some_and(|view| self.stands_in(state, site, view))
            }
            // One that has rejoined may have said before that it had lost votes.
            (Step::Rejoin, Health::Asking((epoch, _))) => {
                let heeds_replaced = epoch == 1 && self.is(Mutant::HeedsReplacedIncarnation);
                let is_silent = |it: &&Site| match it.kind {
                    Kind::Keyless => false,
                    Kind::Replaced if heeds_replaced => false,
                    _ => it.health == Health::Sound && !it.has_answered,
                };
                let silent = state.sites.iter().filter(is_silent).count();
                silent <= usize::from(self.is(Mutant::PassesOverSilentSite))
                    && count(|it| it.has_answered) + self.hostile >= 2 * self.faults
            }
            _ => false,
        }
    }

    fn take(&self, state: &mut State, index: usize, step: Step) {
        let mut site = state.sites[index];
        match (step, state.asked_view()) {
            (Step::Vote(round, vote), _) => {
                site.ever.add(round, state.slot(round), vote);
                site.journal.add(round, state.slot(round), vote);
                // Only the views before those that are followed need a certificate to be counted.
                site.ever.reached = [site.ever.reached[0].min(state.last.1 - 1), 0];
                site.ever.has_given_up = false;
            }
            (Step::Lose, _) => (site.health, site.journal) = (Health::Waiting, Votes::default()),
            (Step::Ask(view), _) => site.health = Health::Asking(view),
            (Step::Answer, _) => site.has_answered = true,
            (Step::Rejoin, Some(view)) => {
                site.health = Health::Rejoined(view);
                state.sites.iter_mut().for_each(|it| it.has_answered = false);
            }
            (_, None) => unreachable!("somebody asks"),
        }
        state.sites[index] = site;
    }

    fn is_decided_once(&self, state: &State) -> bool {
        !state.conflict.iter().all(|vote| self.has_certificate(state, state.checked, *vote))
    }
}

impl Model for Scenario {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let sound = 3 * self.faults + 1 - self.hostile - self.lost - self.keyless - self.newcomers;
        let kinds = [
            (Kind::Sound, sound),
            (Kind::Replaced, self.newcomers),
            (Kind::MayLose, self.lost),
            (Kind::Keyless, self.keyless),
        ];
        let kinds = kinds.into_iter().flat_map(|(kind, count)| std::iter::repeat_n(kind, count));
        let (health, ever, journal) = (Health::Sound, Votes::default(), Votes::default());
        let sites = Vec::from_iter(kinds.map(|kind| Site {
            kind,
            health,
            ever,
            journal,
            has_answered: false,
        }));
        // What happens in the second epoch cannot decide a view of the first.
        let pairs = (1..=self.views)
            .flat_map(|view| [(0, view), (1, 1)].map(|checked| (checked, (0, view))));
        let conflicts = [[Vote::NotarizeOne, Vote::NotarizeOther], [Vote::Nullify, Vote::Finalize]];
        let states = |(checked, last)| {
            conflicts.map(|conflict| State { sites: sites.clone(), checked, conflict, last })
        };
        pairs.flat_map(states).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<(usize, Step)>) {
        let votes = [Vote::NotarizeOne, Vote::NotarizeOther, Vote::Nullify, Vote::Finalize];
        let votes = state.rounds().flat_map(|round| votes.map(|vote| Step::Vote(round, vote)));
        let others = state
            .rounds()
            .filter(|it| it.0 == 0 || self.has_begun(state, *it))
            .map(Step::Ask)
            .chain([Step::Lose, Step::Answer, Step::Rejoin]);
        for step in votes.chain(others) {
            let sites =
                state.sites.iter().enumerate().filter(|(_, site)| self.allows(state, site, step));
            actions.extend(sites.map(|(index, _)| (index, step)));
        }
    }

    fn next_state(&self, state: &State, (index, step): (usize, Step)) -> Option<State> {
        let mut state = state.clone();
        self.take(&mut state, index, step);
        state.sites.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("a view is decided once", Self::is_decided_once),
            Property::<Self>::sometimes(INTO_THE_NEXT_EPOCH, |_, state| {
                let has_rejoined = |site: &&Site| matches!(site.health, Health::Rejoined((0, _)));
                state.sites.iter().filter(has_rejoined).any(|site| site.journal.reached[1] > 0)
            }),
            Property::<Self>::sometimes(AFTER_A_HANDOVER, |_, state| {
                let has_rejoined = |site: &&Site| matches!(site.health, Health::Rejoined((1, _)));
                state
                    .sites
                    .iter()
                    .filter(has_rejoined)
                    .any(|site| site.ever.has(0, Vote::NotarizeOne))
            }),
            Property::<Self>::sometimes(ON_A_CANDIDATES_WORD, |model, state| {
                state.sites.iter().any(|site| model.allows(state, site, Step::Rejoin))
                    && state.sites.iter().any(|it| it.kind == Kind::Keyless && !it.has_answered)
            }),
        ]
    }
}
