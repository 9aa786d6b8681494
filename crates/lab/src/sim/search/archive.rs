//! Keeps the best plans for each goal and each pair of hostile sites, as MAP-Elites does (Mouret and
//! Clune, 2015). A plan that is poor at one goal may so live on as a step toward another.

use super::plan::AttackPlan;
use crate::{sim::Figures, zone::Dice};
use clap::ValueEnum;
use rand::{RngExt, seq::IndexedRandom};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt};

const KEPT_PER_GANG: usize = 3;
/// What a plan pays for each move and each second, so that those without effect are shed.
const PRICE_MS: i64 = 2;
/// What a broken promise or a marked answer scores beyond any wait.
const BROKEN_MS: i64 = 100_000;

/// What each refused query scores, beside the longest wait.
const REFUSAL_MS: u64 = 100;

/// More than this count for no more. They are enough to raise the back-off.
const MAX_LOST_VIEWS: u64 = 3;

/// What the search climbs toward.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Goal {
    /// The slowest update between handovers, or a broken promise.
    Slowest,
    /// The slowest update at a handover.
    Handover,
    /// The longest wait of a query.
    Query,
    /// The number of queries that get SERVFAIL or a marked answer. Long waits lead there.
    Refused,
    /// The median update, which rewards all that does some harm in every lap.
    Median,
    /// The slowest update in a run in which honest leaders lose views. The bounds assume that none do.
    LostViews,
}

impl Goal {
    /// Each with its share of the search.
    pub const ALL: [(Self, u32); 6] = [
        (Self::Slowest, 5),
        (Self::Handover, 2),
        (Self::Query, 2),
        (Self::Refused, 1),
        (Self::Median, 1),
        (Self::LostViews, 2),
    ];

    /// Zero if the run has nothing to show for this goal.
    fn value_ms(self, Finding { figures, violation }: &Finding) -> i64 {
        let (ms, is_broken) = match self {
            Self::Slowest => (figures.between_handovers_max_ms, violation.is_some()),
            Self::Handover => (figures.at_handover_max_ms, false),
            Self::Query => (figures.query_max_ms, false),
            Self::Refused => {
                (figures.query_max_ms + REFUSAL_MS * figures.marked, figures.marked > 0)
            }
            Self::Median => (figures.saved_p50_ms, false),
            Self::LostViews => {
                (figures.lost_views.min(MAX_LOST_VIEWS) * figures.saved_max_ms, false)
            }
        };
        ms as i64 + i64::from(is_broken) * BROKEN_MS
    }
}

/// What one plan came to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Finding {
    pub figures: Figures,
    pub violation: Option<String>,
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Figures { between_handovers_max_ms, at_handover_max_ms, .. } = self.figures;
        let Figures { saved_p50_ms, query_max_ms, marked, lost_views, .. } = self.figures;
        write!(f, "slowest {between_handovers_max_ms} ms, at a handover {at_handover_max_ms}, ")?;
        write!(f, "median {saved_p50_ms}, query {query_max_ms}, {marked} marked, ")?;
        write!(f, "{lost_views} honest views lost")?;
        self.violation.iter().try_for_each(|broken| write!(f, ", {}", broken.replace('\n', " ")))
    }
}

#[derive(Clone)]
pub struct Elite {
    pub plan: AttackPlan,
    pub finding: Finding,
    score: i64,
}

/// For each goal, the best first.
pub struct Archive {
    /// Each with its share of the search.
    goals: Vec<(Goal, u32)>,
    elites: BTreeMap<Goal, Vec<Elite>>,
}

impl Archive {
    /// One that climbs toward the `chosen` goals, or toward all if none is chosen.
    pub fn new(chosen: &[Goal]) -> Self {
        let is_chosen = |(goal, _): &(Goal, u32)| chosen.is_empty() || chosen.contains(goal);
        Self { goals: Goal::ALL.into_iter().filter(is_chosen).collect(), elites: BTreeMap::new() }
    }

    /// Returns the goals for which `plan` is the best so far.
    pub fn add(&mut self, plan: &AttackPlan, finding: &Finding) -> Vec<Goal> {
        let price = PRICE_MS * (plan.moves.len() + plan.also.len() + plan.seconds as usize) as i64;
        let mut records = Vec::new();
        for (goal, _) in Goal::ALL.into_iter().filter(|(goal, _)| goal.value_ms(finding) > 0) {
            let (elites, score) =
                (self.elites.entry(goal).or_default(), goal.value_ms(finding) - price);
            // A plan takes the place of its equal, so that the search drifts across a plateau and
            // does not fill the archive with plans that differ in nothing that matters.
            let twin = elites.iter().position(|it| it.score == score && it.plan.gang == plan.gang);
            let place = elites.partition_point(|elite| elite.score >= score);
            let elite = Elite { plan: plan.clone(), finding: finding.clone(), score };
            if let Some(twin) = twin {
                elites[twin] = elite;
                continue;
            }
            records.extend((place == 0).then_some(goal));
            elites.insert(place, elite);
            let mut of_gang = 0;
            elites.retain(|elite| {
                of_gang += usize::from(elite.plan.gang == plan.gang);
                elite.plan.gang != plan.gang || of_gang <= KEPT_PER_GANG
            });
        }
        records
    }

    /// Draws a plan to change. Half of the draws go to the best sixteenth for some goal.
    pub fn parent(&self, dice: &mut Dice) -> Option<&AttackPlan> {
        let (goal, _) = self.goals.choose_weighted(dice, |(_, share)| *share).ok()?;
        let elites = self.elites.get(goal).or(self.elites.get(&Goal::Slowest))?;
        let rank = dice.random::<f64>().powi(4) * elites.len() as f64;
        elites.get(rank as usize).map(|elite| &elite.plan)
    }

    pub fn best(&self, goal: Goal) -> &[Elite] {
        self.elites.get(&goal).map_or(&[], Vec::as_slice)
    }
}
