//! The aimed search: one fault at every step that a disk takes during a critical operation.
//!
//! Random faults miss windows that are milliseconds wide. So each [`Scenario`] is first run without
//! faults, and that *survey* lists the steps of site 1. Each [`Case`] then repeats the run, which
//! is deterministic, and strikes at one of those steps. The usual checkers judge what follows.

mod case;
mod scenario;
mod story;
mod trap;

pub use case::{Case, Harm, Scenario, Sequel, Victims};
pub(super) use story::Aim;

use super::{Bug, Outcome, Plot, in_parallel, play};
use anyhow::{Result, bail};
use clap::ValueEnum;
use septet_ledger::Site;
use std::{collections::BTreeMap, sync::Arc};
use tracing_subscriber::filter::Targets;
use trap::Survey;

/// The surveys of one round. Each round has other keys, delays and details of each fault.
pub struct Search {
    round: u64,
    bug: Option<Bug>,
    surveys: BTreeMap<(Scenario, Site), Arc<Survey>>,
}

impl Search {
    /// Surveys `scenarios`. Fails if one of them breaks a promise with no fault at all.
    pub fn new(scenarios: &[Scenario], round: u64, bug: Option<Bug>) -> Result<Self> {
        let sizes = [Victims::All, Victims::Five].map(Victims::sites);
        let wanted = scenarios.iter().flat_map(|scenario| sizes.map(|sites| (*scenario, sites)));
        let (mut surveys, mut failure) = (BTreeMap::new(), None);
        let survey = |(scenario, sites)| {
            let aim = Arc::new(Aim::survey(scenario, sites));
            (scenario, sites, play(round, Plot::Aimed(aim.clone()), bug, None), aim.surveyed())
        };
        in_parallel(wanted, survey, |(scenario, sites, outcome, survey)| {
            failure = failure.take().or(outcome.violation.map(|broken| (scenario, broken)));
            surveys.insert((scenario, sites), Arc::new(survey));
            true
        });
        if let Some((scenario, broken)) = failure {
            bail!("{scenario:?} fails with no fault at all: {broken}");
        }
        Ok(Self { round, bug, surveys })
    }

    /// The steps that site 1 takes in `scenario`, in the cluster that `victims` are part of.
    pub fn steps(&self, scenario: Scenario, victims: Victims) -> Vec<String> {
        let targets = &self.surveys[&(scenario, victims.sites())].targets;
        targets.iter().map(|step| format!("{:?} {}", step.op, step.place)).collect()
    }

    /// Every case of the surveyed scenarios.
    pub fn cases(&self) -> Vec<Case> {
        let mut cases = Vec::new();
        for (&(scenario, sites), survey) in &self.surveys {
            let all_victims = Victims::value_variants().iter().filter(|v| v.sites() == sites);
            for (&victims, (step, target)) in pairs(all_victims, survey.targets.iter().enumerate())
            {
                for (&harm, &sequel) in pairs(Harm::value_variants(), Sequel::value_variants()) {
                    let case = Case { scenario, victims, harm, step, sequel, second_step: None };
                    if case.is_searched(target, self.round) {
                        cases.extend(case.with_variants(target));
                    }
                }
            }
        }
        cases
    }

    /// Runs one case, and prints the log that `shown` selects.
    pub fn run(&self, case: Case, shown: Option<Targets>) -> Outcome {
        let survey = self.surveys[&(case.scenario, case.victims.sites())].clone();
        play(self.round, Plot::Aimed(Aim::case(case, survey).into()), self.bug, shown)
    }

    /// Runs `cases` on all cores, and shows each outcome to `each` until that returns false.
    pub fn sweep(
        &self,
        cases: impl Iterator<Item = Case> + Send,
        mut each: impl FnMut(Case, Outcome) -> bool + Send,
    ) {
        in_parallel(cases, |case| (case, self.run(case, None)), |(case, end)| each(case, end));
    }
}

fn pairs<A: Clone, B>(
    firsts: impl IntoIterator<Item = A>,
    seconds: impl IntoIterator<Item = B> + Clone,
) -> impl Iterator<Item = (A, B)> {
    firsts.into_iter().flat_map(move |a| seconds.clone().into_iter().map(move |b| (a.clone(), b)))
}
