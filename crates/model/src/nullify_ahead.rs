//! Votes to nullify views that a site has not reached (journal/nullify-ahead.md).
//!
//! The product does not cast such votes yet. This is a model of the Rules that it would need, in one term.
//! Any view may become notarized once the one before is, so it covers every window. A hostile site casts
//! every vote there is. The votes ahead are signed outside the engine, at any time after the site has quit.

use crate::Outcome;
use stateright::{Model, Property};

/// A promise.
pub const STAYS_FINAL: &str = "no nullification covers a finalized view";
/// A promise.
pub const HAS_A_PARENT: &str = "when a site has left the term, the next leader has a parent";
/// What a search reaches.
pub const FINALIZES_AGAIN: &str = "a site finalizes again beyond its votes ahead";
/// What a search reaches.
pub const ENDS_BY_VOTES_AHEAD: &str = "the term ends by a vote that was cast ahead";

/// A bug that can be put into the Rules, to show that the model finds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Mutant {
    /// Only the engine withholds votes to finalize, and it knows nothing of those ahead.
    LeavesItToTheEngine,
    /// A site withholds them only in the views that it has voted to nullify.
    SkipsOnlyThoseViews,
    /// It signs ahead although its engine has finalized such a view meanwhile.
    SignsWithoutTheLock,
    /// The votes ahead leave before their highest view is saved.
    SendsBeforeSaving,
    /// After a restart it does not know its last vote to finalize.
    ForgetsLastFinalize,
    /// The engine is given a nullification of a view that it has not reached.
    LeavesByAnyNullification,
}

/// One search.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Scenario {
    /// So many sites are hostile, and twice as many and one are not.
    #[arg(long, default_value_t = 1)]
    pub faults: usize,
    /// How many views the term has.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..=6))]
    pub views: u8,
    /// For how many further views a site that quits signs.
    #[arg(long, default_value_t = 1)]
    pub ahead: u8,
    /// Put this bug into the Rules.
    #[arg(long)]
    pub mutant: Option<Mutant>,
}

/// A site that is not hostile. Views count from 1, and zero is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Site {
    /// The engine is in the view after this one.
    left_view: u8,
    has_left_term: bool,
    /// The engine's latest vote to nullify, and the latest finalization that it has seen.
    quit_in: u8,
    seen_final: u8,
    /// What the signer keeps under its lock: its latest vote to finalize, and its highest vote ahead.
    last_finalize: u8,
    highest_ahead: u8,
    /// A bit for each view in which it has sent that vote.
    nullified: u8,
    finalized: u8,
}

/// The sites, and how far the views are notarized.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    sites: Vec<Site>,
    notarized: u8,
    /// The lowest nullification that an engine was given. A hostile site may withhold its vote for any other.
    given: Option<u8>,
}

/// What a site does.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs)]
pub enum Step {
    /// The view that it is in is notarized. It votes to finalize that if it may, and goes on.
    Certify,
    SeeFinalization(u8),
    Quit,
    SignAhead,
    Restart,
    /// It is given the nullification of this view.
    LeaveTerm(u8),
}

impl Scenario {
    /// Visits every state. A run that breaks a promise comes with its story, in which the sites are
    /// sorted anew after each step.
    pub fn search(self, threads: usize) -> Outcome<String> {
        crate::search(self, threads)
            .map(|run| format!("{} is broken by {:?}", run.property, run.steps))
    }

    fn is(&self, mutant: Mutant) -> bool {
        self.mutant == Some(mutant)
    }

    fn has_certificate(&self, state: &State, view: u8, votes: fn(&Site) -> u8) -> bool {
        state.sites.iter().filter(|it| votes(it) & 1 << view != 0).count() > self.faults
    }

    fn lowest_nullification(&self, state: &State) -> Option<u8> {
        (1..=self.views).find(|view| self.has_certificate(state, *view, |it| it.nullified))
    }

    fn may_finalize(&self, site: &Site, view: u8) -> bool {
        let by_the_signer = match self.mutant {
            Some(Mutant::LeavesItToTheEngine) => true,
            Some(Mutant::SkipsOnlyThoseViews) => site.nullified & 1 << view == 0,
            _ => site.highest_ahead <= site.seen_final,
        };
        site.quit_in <= site.seen_final && by_the_signer
    }

    /// The site after `step`, if it can take that.
    fn take(&self, state: &State, mut site: Site, step: Step) -> Option<Site> {
        let view = site.left_view + 1;
        let is_in_term = !site.has_left_term && view <= self.views;
        match step {
            // Simplex also certifies the views of a term that it has left.
            Step::Certify if view <= self.views => {
                if self.may_finalize(&site, view) {
                    (site.last_finalize, site.finalized) = (view, site.finalized | 1 << view);
                }
                site.left_view = view;
            }
            Step::SeeFinalization(at) if self.has_certificate(state, at, |it| it.finalized) => {
                (site.seen_final, site.left_view) =
                    (site.seen_final.max(at), site.left_view.max(at));
            }
            Step::Quit if is_in_term => {
                (site.quit_in, site.nullified) = (view, site.nullified | 1 << view)
            }
            Step::SignAhead if site.quit_in > 0 => {
                let floor =
                    if self.is(Mutant::SignsWithoutTheLock) { 0 } else { site.last_finalize };
                for view in site.quit_in.max(floor) + 1..=self.views.min(site.quit_in + self.ahead)
                {
                    (site.highest_ahead, site.nullified) = (view, site.nullified | 1 << view);
                }
            }
            Step::Restart if self.is(Mutant::SendsBeforeSaving) => site.highest_ahead = 0,
            Step::Restart if self.is(Mutant::ForgetsLastFinalize) => site.last_finalize = 0,
            Step::LeaveTerm(at) if self.has_certificate(state, at, |it| it.nullified) => {
                // Of f + 1 peers that say so, one is not hostile.
                site.has_left_term |= at <= view
                    || state.sites.iter().any(|it| it.has_left_term)
                    || self.is(Mutant::LeavesByAnyNullification);
            }
            _ => return None,
        }
        Some(site)
    }
}

impl Model for Scenario {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State { sites: vec![Site::default(); 2 * self.faults + 1], notarized: 0, given: None }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<(usize, Step)>) {
        let by_view =
            (1..=self.views).flat_map(|it| [Step::SeeFinalization(it), Step::LeaveTerm(it)]);
        for step in by_view.chain([Step::Certify, Step::Quit, Step::SignAhead, Step::Restart]) {
            actions.extend((0..state.sites.len()).map(|index| (index, step)));
        }
    }

    fn next_state(&self, before: &State, (index, step): (usize, Step)) -> Option<State> {
        let site =
            self.take(before, before.sites[index], step).filter(|it| *it != before.sites[index])?;
        let mut state = before.clone();
        (state.sites[index], state.notarized) = (site, state.notarized.max(site.left_view));
        if let Step::LeaveTerm(at) = step {
            state.given = Some(at.min(state.given.unwrap_or(at)));
        }
        state.sites.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(STAYS_FINAL, |model, state| {
                let is_final = |view| model.has_certificate(state, view, |it| it.finalized);
                model
                    .lowest_nullification(state)
                    .is_none_or(|from| !(from..=model.views).any(is_final))
            }),
            Property::<Self>::always(HAS_A_PARENT, |_, state| {
                let next = state.notarized + 1;
                let can_nullify = |it: &Site| !it.has_left_term || it.nullified & 1 << next != 0;
                state.given.is_none_or(|at| at <= next) || state.sites.iter().all(can_nullify)
            }),
            Property::<Self>::sometimes(FINALIZES_AGAIN, |_, state| {
                state
                    .sites
                    .iter()
                    .any(|it| it.highest_ahead > 0 && it.last_finalize > it.highest_ahead)
            }),
            Property::<Self>::sometimes(ENDS_BY_VOTES_AHEAD, |model, state| {
                let reached = |view| state.sites.iter().filter(|it| it.quit_in >= view).count();
                state.sites.iter().any(|it| it.has_left_term)
                    && model
                        .lowest_nullification(state)
                        .is_some_and(|it| reached(it) <= model.faults)
            }),
        ]
    }
}
