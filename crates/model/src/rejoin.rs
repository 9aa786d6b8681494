//! Replicas that have lost their votes, and vote again (`replica/src/vote_gate/fitness/rejoin.rs`).
//!
//! Of the product's code it runs [`Standstill`]. Simplex is safe if no view has two notarized blocks,
//! and none is finalized while it or an earlier view of its term is nullified, so that is what it checks.
//! A run has two epochs, and follows every vote in two terms: the one that it checks, and the one that
//! ends the first epoch. In the others a site only gives up. A hostile site casts every vote there is,
//! and says whatever lets a replica rejoin. A loss takes all votes, and no mark is left of them.
//! A replica rejoins in either epoch: in the second once it can have executed the end of the first.

use crate::Outcome;
use septet_ledger::Terms;
use septet_protocol::rejoin::Standstill;
use stateright::{Model, Property};

/// What a search reaches if the first epoch can have two terms.
pub const INTO_THE_NEXT_EPOCH: &str = "a replica that has rejoined votes in the next epoch";
/// The case of bug 352.
pub const AFTER_A_HANDOVER: &str = "a replica rejoins after a handover, where it has lost a vote";
/// The case of bug 24's lost keys.
pub const ON_A_CANDIDATES_WORD: &str = "a replica may rejoin on a candidate's word";
/// What a search reaches if it has a window.
pub const BEHIND_VOTES_AHEAD: &str = "a replica rejoins in a view that it has voted ahead of";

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
    /// A replica votes for a block in the term after the one in which it has rejoined.
    VotesInNextTerm,
    /// It votes to nullify earlier views.
    NullifiesEarlierViews,
    /// It votes to nullify the first view of the next epoch, whenever that began.
    TrustsNextEpoch,
    /// In the second epoch, a replaced incarnation's word that it has lost its votes stands for its successor.
    HeedsReplacedIncarnation,
    /// One that has rejoined in the second epoch takes it that it cannot have voted there before.
    VotesAfterHandover,
    /// It abstains for two views, as if each were a term.
    AbstainsForTwoViews,
    /// It abstains only as far as its lost votes can reach into the next term.
    AbstainsForAWindow,
    /// It votes to nullify earlier views of the term in which it has rejoined.
    NullifiesWholeTerm,
    /// The sites need only have given up a view of the same term.
    TakesAnyViewOfTerm,
    /// A site says that it stands in the last view that it has given up, whatever it has done since.
    StandsAfterGoingOn,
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
    /// How many views a term has. With one, the leaders rotate.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=4))]
    pub term_length: u8,
    /// By how many views the votes to notarize may run ahead.
    #[arg(long, default_value_t = 0)]
    pub window: u8,
    /// Check only that latest view, and leave out the second epoch.
    #[arg(long)]
    pub last_view_only: bool,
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
    /// The latest view of the first epoch that it has voted to nullify, or zero.
    given_up: u8,
    /// For each view of the two terms that are followed, a bit for each [`Vote`].
    cast: u32,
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

/// The sites, and the views up to which the two terms are followed.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    sites: Vec<Site>,
    checked: Round,
    /// The two votes that must not both get a certificate. The second is for the view that is checked.
    conflict: [(Round, Vote); 2],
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
    fn has(&self, slot: Option<u8>, vote: Vote) -> bool {
        slot.is_some_and(|slot| self.cast & 1 << (4 * slot + vote as u8) != 0)
    }

    fn add(&mut self, (epoch, view): Round, slot: Option<u8>, vote: Vote) {
        if (epoch, vote) == (0, Vote::Nullify) {
            self.given_up = view.max(self.given_up);
        }
        self.reached[epoch] = view.max(self.reached[epoch]);
        slot.into_iter().for_each(|slot| self.cast |= 1 << (4 * slot + vote as u8));
    }
}

impl State {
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

    fn terms(&self) -> Terms {
        Terms { length: self.term_length.into(), window: self.window.into() }
    }

    fn start(&self, view: u8) -> u8 {
        self.terms().start(view.into()) as u8
    }

    fn reach(&self, view: u8) -> u8 {
        self.terms().reach(view.into()) as u8
    }

    fn standstill(&self, (epoch, view): Round) -> Standstill {
        Standstill { terms: self.terms(), round: (epoch as u64, view.into()) }
    }

    /// Where the votes in `round` are kept, if its term is followed.
    fn slot(&self, state: &State, (epoch, view): Round) -> Option<u8> {
        let is_in = |it: &Round| (it.0, self.start(it.1)) == (epoch, self.start(view));
        let term = [state.checked, state.last].iter().position(is_in)?;
        Some(4 * term as u8 + view - self.start(view))
    }

    /// A term that is not followed is given up in its first view. Later terms bear on those that are
    /// followed as the next one does.
    fn rounds(&self, state: &State) -> impl Iterator<Item = Round> {
        let first = (1..=self.terms().next_start(state.last.1.into()) as u8).map(|view| (0, view));
        let matters = move |it: &Round| self.start(it.1) == it.1 || self.slot(state, *it).is_some();
        first.filter(matters).chain(Some(state.checked).filter(|round| round.0 == 1))
    }

    fn is_quorum(&self, state: &State, has_voted: impl Fn(&Votes) -> bool) -> bool {
        state.sites.iter().filter(|it| has_voted(&it.ever)).count() + self.hostile > 2 * self.faults
    }

    fn has_certificate(&self, state: &State, round: Round, vote: Vote) -> bool {
        match self.slot(state, round) {
            slot @ Some(_) => self.is_quorum(state, |it| it.has(slot, vote)),
            None => {
                vote == Vote::Nullify && self.is_quorum(state, |it| it.reached[round.0] >= round.1)
            }
        }
    }

    /// A view of the last term, unless that is checked, is taken to be notarized once it has begun.
    fn is_certified(&self, state: &State, round: Round) -> bool {
        let has = |vote| self.has_certificate(state, round, vote);
        let is_notarized = self.slot(state, round) >= Some(4)
            || has(Vote::NotarizeOne)
            || has(Vote::NotarizeOther);
        is_notarized && self.has_begun(state, round)
    }

    fn has_begun(&self, state: &State, round: Round) -> bool {
        let is_nullified = |view| self.has_certificate(state, (0, view), Vote::Nullify);
        match round {
            (0, 1) => true,
            (1, _) => self.has_certificate(state, state.last, Vote::Finalize),
            (_, view) => {
                self.is_certified(state, (0, view - 1))
                    || self.start(view) == view && (self.start(view - 1)..view).any(is_nullified)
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
        let has = |view, vote| site.journal.has(self.slot(state, (epoch, view)), vote);
        let (start, end) = (self.start(view), self.start(view) + self.term_length);
        // A vote to nullify or to finalize shows that the site has left the views before it.
        let has_left = |view: u8| {
            self.reach(view) < site.journal.reached[epoch]
                || (view..end)
                    .any(|it| has(it, Vote::Finalize) || it > view && has(it, Vote::Nullify))
        };
        let may_be_in = |view| self.has_begun(state, (epoch, view)) && !has_left(view);
        let is_healed =
            |from| (from..view).any(|it| self.has_certificate(state, (epoch, it), Vote::Finalize));
        let is_checked = |vote| state.conflict.contains(&(round, vote));
        match vote {
            Vote::Nullify => may_be_in(view),
            _ if self.slot(state, round).is_none() || has(view, Vote::Nullify) => false,
            Vote::Finalize if round == state.checked && !is_checked(vote) => false,
            Vote::Finalize => {
                self.is_certified(state, round)
                    && (start..view).all(|it| !has(it, Vote::Nullify) || is_healed(it))
            }
            Vote::NotarizeOther if !is_checked(vote) => false,
            _ if self.slot(state, round) >= Some(4) => false,
            _ => {
                (start..=view).any(|it| may_be_in(it) && view <= self.reach(it))
                    && !has(view, Vote::NotarizeOne)
                    && !has(view, Vote::NotarizeOther)
            }
        }
    }

    /// What the Rules allow a replica that has rejoined in view `rejoined`.
    fn may_vote_again(
        &self,
        state: &State,
        at @ (rejoined_epoch, rejoined): Round,
        (epoch, view): Round,
        vote: Vote,
    ) -> bool {
        let next_term = self.start(rejoined) + self.term_length;
        match (epoch, vote, self.mutant) {
            (0, ..) if rejoined_epoch == 1 => false,
            (1, _, Some(Mutant::TrustsNextEpoch)) if rejoined_epoch == 0 => vote == Vote::Nullify,
            (1, ..) if rejoined_epoch == 0 => state.last.1 >= rejoined,
            (1, _, Some(Mutant::VotesAfterHandover)) => true,
            (_, Vote::Nullify, Some(Mutant::NullifiesEarlierViews)) => true,
            (_, Vote::Nullify, Some(Mutant::NullifiesWholeTerm)) => view >= self.start(rejoined),
            (_, Vote::Nullify, _) => self.standstill(at).may_nullify(view.into()),
            (.., Some(Mutant::VotesInNextTerm)) => view >= next_term,
            (.., Some(Mutant::AbstainsForTwoViews)) => view >= rejoined + 2,
            (.., Some(Mutant::AbstainsForAWindow)) => view > self.reach(next_term),
            _ => self.standstill(at).may_vote_for_block(view.into()),
        }
    }

    /// Whether `site` says that it has given up `view` and got no further.
    fn stands_in(&self, state: &State, site: &Site, round @ (epoch, view): Round) -> bool {
        if epoch == 1 {
            return site.journal.has(self.slot(state, round), Vote::Nullify);
        }
        let Votes { reached: [reached, in_next_epoch], given_up, .. } = site.journal;
        let has_gone_on = in_next_epoch > 0 && site.kind != Kind::Replaced;
        let journaled = if has_gone_on { (1, 1) } else { (0, reached.into()) };
        let stands = given_up > 0 && self.standstill((0, given_up)).holds(journaled);
        match self.mutant {
            Some(Mutant::TakesLaterViews) => stands && given_up >= view,
            Some(Mutant::TakesAnyViewOfTerm) => stands && self.start(given_up) == self.start(view),
            Some(Mutant::StandsWithoutGivingUp) => self.standstill(round).holds(journaled),
            Some(Mutant::StandsAfterGoingOn) => given_up == view,
            _ => stands && given_up == view,
        }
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
                site.ever.add(round, self.slot(state, round), vote);
                site.journal.add(round, self.slot(state, round), vote);
                // Only the views before those that are followed need a certificate to be counted.
                site.ever.reached = [site.ever.reached[0].min(self.start(state.last.1) - 1), 0];
                site.ever.given_up = 0;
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
        !state.conflict.iter().all(|(round, vote)| self.has_certificate(state, *round, *vote))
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
        let sites = &sites;
        let states = |(checked @ (epoch, view), last): (Round, Round)| {
            let covering = (self.start(view)..=view).map(move |it| ((epoch, it), Vote::Nullify));
            let conflicts = covering.map(move |it| [it, (checked, Vote::Finalize)]);
            let conflicts =
                conflicts.chain([[Vote::NotarizeOne, Vote::NotarizeOther].map(|it| (checked, it))]);
            conflicts.map(move |conflict| State { sites: sites.clone(), checked, conflict, last })
        };
        let is_wanted =
            |(checked, _): &(Round, _)| !self.last_view_only || *checked == (0, self.views);
        pairs.filter(is_wanted).flat_map(states).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<(usize, Step)>) {
        let votes = [Vote::NotarizeOne, Vote::NotarizeOther, Vote::Nullify, Vote::Finalize];
        let votes = self.rounds(state).flat_map(|round| votes.map(|vote| Step::Vote(round, vote)));
        let others = self
            .rounds(state)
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
                    .any(|site| site.ever.has(Some(0), Vote::NotarizeOne))
            }),
            Property::<Self>::sometimes(ON_A_CANDIDATES_WORD, |model, state| {
                state.sites.iter().any(|site| model.allows(state, site, Step::Rejoin))
                    && state.sites.iter().any(|it| it.kind == Kind::Keyless && !it.has_answered)
            }),
            Property::<Self>::sometimes(BEHIND_VOTES_AHEAD, |model, state| {
                state.sites.iter().any(|site| {
                    let Health::Rejoined((0, view)) = site.health else { return false };
                    let has_voted =
                        |it| site.ever.has(model.slot(state, (0, it)), Vote::NotarizeOne);
                    (view + 1..=model.reach(view)).any(has_voted)
                })
            }),
        ]
    }
}
