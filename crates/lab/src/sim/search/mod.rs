//! An attacker that searches. It composes [small moves](crate::hostile::moves) of two sites into
//! plans, and climbs by mutation and selection toward the longest wait of an update, a marked
//! answer or a broken promise. It has no power over the links between honest sites.
//!
//! | Module    | Does |
//! |-----------|------|
//! | `plan`    | reads and writes a plan |
//! | `story`   | plays one |
//! | `mutate`  | draws plans and changes them |
//! | `archive` | keeps the best, and picks the next to change |
//! | `workers` | plays many at once |

mod archive;
mod mutate;
mod plan;
mod story;
mod workers;

pub use archive::Goal;
pub use plan::AttackPlan;
pub(super) use story::{Story, script};

use super::{Bug, Figures, Outcome, Plot, Trial, on_one_thread, play_at, play_here};
use crate::hostile::moves::Verb;
use anyhow::{Context, Result, ensure};
use archive::{Archive, Finding};
use clap::ValueEnum;
use commonware_utils::sync::Mutex;
use mutate::Mutator;
use nix::sys::resource::{UsageWho, getrusage};
use rand::RngExt;
use septet_ledger::{Delays, Site};
use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};
use tracing_subscriber::filter::Targets;
use workers::{Reporter, Workers};

/// So many plans are drawn at random before any is changed, unless there are starting plans.
const FIRST_DRAWS: u64 = 60;
const PRINTED_PER_GOAL: usize = 4;

/// A search, or one of its plans.
#[derive(clap::Args)]
#[group(id = "searching")]
pub struct Options {
    /// With --seed: search for this long, on all cores, for the worst that two sites can do
    #[arg(long, value_name = "S", group = "timed", conflicts_with = "hostile")]
    pub search: Option<u64>,
    /// Start from the plans in this file, such as the output of earlier searches. May be repeated
    #[arg(long, value_name = "FILE", requires = "search")]
    pub from: Vec<PathBuf>,
    /// Draw no move with these verbs, so that a known break does not hide the next
    #[arg(long, value_name = "VERB", value_delimiter = ',', requires = "search")]
    pub without: Vec<Verb>,
    /// Climb only toward these goals [default: all]
    #[arg(long, value_delimiter = ',', requires = "search")]
    pub goal: Vec<Goal>,
    /// With --seed: replay one plan, and end with a line of JSON. It has its own load
    #[arg(long, group = "timed", conflicts_with = "hostile")]
    pub plan: Option<AttackPlan>,
    /// This site has lost its turns as leader before the attack begins. May be given twice
    #[arg(long, value_name = "ID", requires = "timed")]
    pub benched: Vec<Site>,
    /// The claims to break, between handovers and at one [default: 15 D + 300, 19 D + 400]
    #[arg(long, value_name = "MS", num_args = 2, requires = "timed", conflicts_with = "measure")]
    pub bounds: Vec<u64>,
}

/// All that a plan needs to replay exactly.
#[derive(Clone)]
pub struct Arena {
    /// It decides the keys, the clocks' drift and the honest load.
    pub seed: u64,
    /// The cluster's setting, and what the links take.
    pub delays: Delays,
    /// The recoveries of honest sites, and where the registrars are. A plan has its own load.
    pub trial: Trial,
    /// The sites that have lost their turns before the attack.
    pub benched: Vec<Site>,
    /// A bug that the search should find.
    pub bug: Option<Bug>,
    /// How the sites rule out a pause, unless they share a kernel.
    pub clock: Option<super::Clock>,
}

/// The claims for the slowest update under any attack.
#[derive(Clone, Copy)]
pub struct Bounds {
    /// For an update that meets no handover.
    pub between_handovers_ms: u64,
    /// For one that does.
    pub at_handover_ms: u64,
}

impl Bounds {
    /// Those of docs/latency.md, for sites that are all as far apart as the farthest two.
    pub fn of(delays: Delays) -> Self {
        let delay_ms = delays.longest().as_millis() as u64;
        Self { between_handovers_ms: 15 * delay_ms + 300, at_handover_ms: 19 * delay_ms + 400 }
    }

    /// Whether a run has kept to them, and has marked no answer.
    pub fn hold(&self, figures: &Figures) -> bool {
        figures.between_handovers_max_ms <= self.between_handovers_ms
            && figures.at_handover_max_ms <= self.at_handover_ms
            && figures.marked == 0
    }
}

impl Options {
    fn bounds(&self, delays: Delays) -> Bounds {
        match self.bounds[..] {
            [between_handovers_ms, at_handover_ms] => {
                Bounds { between_handovers_ms, at_handover_ms }
            }
            _ => Bounds::of(delays),
        }
    }

    fn starting_plans(&self) -> Result<Vec<AttackPlan>> {
        let mut plans = Vec::new();
        for path in &self.from {
            let context = || format!("cannot read the plans in {}", path.display());
            for line in std::fs::read_to_string(path).with_context(context)?.lines() {
                if !line.starts_with('#') && !line.trim().is_empty() {
                    plans.push(line.parse().with_context(context)?);
                }
            }
        }
        Ok(plans)
    }
}

impl Arena {
    /// Plays one plan, and prints the log that `shown` selects.
    pub fn replay(&self, plan: AttackPlan, shown: Option<Targets>) -> Outcome {
        let plot = self.plot(move || Some(plan.clone()));
        play_at(Some(self.delays), self.seed, plot, self.bug, shown)
    }

    fn plot(&self, choose: impl Fn() -> Option<AttackPlan> + Send + Sync + 'static) -> Plot {
        let (trial, benched) = (self.trial.clone(), self.benched.clone());
        let plot = Plot::Attack(Story { trial, benched, choose: Box::new(choose) });
        self.clock.into_iter().fold(plot, |plot, clock| Plot::Clocked(plot.into(), clock))
    }
}

/// Searches, or replays one plan with the log that `shown` selects. Returns whether all claims held.
pub(super) fn run(arena: &Arena, options: &Options, shown: Targets) -> Result<bool> {
    let Some(plan) = options.plan.clone() else {
        return search(arena, options, Duration::from_secs(options.search.unwrap_or(0)));
    };
    let Outcome { violation, figures, fingerprint, .. } = arena.replay(plan, Some(shown));
    println!("fingerprint {fingerprint}");
    violation.iter().for_each(|violation| println!("{violation}"));
    println!("{}", serde_json::to_string(&figures)?);
    Ok(violation.is_none() && options.bounds(arena.delays).hold(&figures))
}

/// It forks the process, so no other thread may be at work.
fn search(arena: &Arena, options: &Options, length: Duration) -> Result<bool> {
    let mutator = Mutator {
        dice: crate::zone::dice(arena.seed, b'x', 0),
        delay: arena.delays.longest(),
        has_recoveries: arena.trial.recover_every.is_some(),
        verbs: Verb::value_variants()
            .iter()
            .filter(|verb| !options.without.contains(verb))
            .copied()
            .collect(),
    };
    ensure!(!mutator.verbs.is_empty(), "--without leaves no verb");
    let starting = options.starting_plans()?;
    let climb = Arc::new(Mutex::new(Climb {
        first_draws: if starting.is_empty() { FIRST_DRAWS } else { 0 },
        starting,
        mutator,
        bounds: options.bounds(arena.delays),
        archive: Archive::new(&options.goal),
        runs: 0,
        breaks: 0,
        ending: Ok(None),
    }));
    let (chooser, end) = (climb.clone(), Instant::now() + length);
    let plot = arena.plot(move || chooser.lock().choose(end));
    on_one_thread(|| {
        let outcome =
            play_here((Some(arena.delays), Default::default()), arena.seed, plot, arena.bug, None);
        let violation = outcome.violation.map(|violation| violation.to_string());
        let mut climb = climb.lock();
        if let Some(reporter) = std::mem::replace(&mut climb.ending, Ok(None))? {
            reporter.finish(Finding { figures: outcome.figures, violation });
        }
        ensure!(violation.is_none(), "before any attack, {}", violation.unwrap_or_default());
        climb.print()?;
        Ok(climb.breaks == 0)
    })
}

struct Climb {
    /// Those that have not been played yet. The last is next.
    starting: Vec<AttackPlan>,
    first_draws: u64,
    mutator: Mutator,
    bounds: Bounds,
    archive: Archive,
    runs: u64,
    breaks: u64,
    /// A copy has a reporter here.
    ending: Result<Option<Reporter>>,
}

impl Climb {
    /// Returns in each copy with its plan, and in the original with none, at the `end`.
    fn choose(&mut self, end: Instant) -> Option<AttackPlan> {
        let (plan, reporter) = match self.fork_until(end) {
            Ok(forked) => forked?,
            Err(error) => {
                self.ending = Err(error);
                return None;
            }
        };
        self.ending = Ok(Some(reporter));
        Some(plan)
    }

    fn fork_until(&mut self, end: Instant) -> Result<Option<(AttackPlan, Reporter)>> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let mut workers = Workers::default();
        loop {
            let goes_on = Instant::now() < end || !self.starting.is_empty();
            if goes_on && workers.count() < cores {
                let plan = self.next_plan();
                if let Some(reporter) = workers.fork(&plan)? {
                    return Ok(Some((plan, reporter)));
                }
            } else if workers.count() > 0 {
                let (plan, finding) = workers.next()?;
                self.note(&plan, &finding);
            } else {
                return Ok(None);
            }
        }
    }

    fn next_plan(&mut self) -> AttackPlan {
        if let Some(plan) = self.starting.pop() {
            return plan;
        }
        let dice = &mut self.mutator.dice;
        let is_drawn = self.runs < self.first_draws || dice.random_ratio(1, 20);
        match (self.archive.parent(dice), self.archive.parent(dice)) {
            (Some(plan), Some(other)) if !is_drawn => self.mutator.mutate(plan, other),
            _ => self.mutator.draw_plan(),
        }
    }

    fn is_break(&self, finding: &Finding) -> bool {
        finding.violation.is_some() || !self.bounds.hold(&finding.figures)
    }

    fn note(&mut self, plan: &AttackPlan, finding: &Finding) {
        self.runs += 1;
        self.breaks += u64::from(self.is_break(finding));
        let records = self.archive.add(plan, finding);
        if !records.is_empty() {
            let mark = if self.is_break(finding) { "BROKEN, " } else { "" };
            eprintln!("# run {}, best for {records:?}: {mark}{finding}\n{plan}", self.runs);
        }
    }

    /// All lines but the plans are comments, so that the output can start another search.
    fn print(&self) -> Result<()> {
        for (goal, _) in Goal::ALL {
            let mut gangs = Vec::new();
            for elite in self.archive.best(goal) {
                if gangs.len() < PRINTED_PER_GOAL && !gangs.contains(&elite.plan.gang) {
                    gangs.push(elite.plan.gang);
                    let mark = if self.is_break(&elite.finding) { "BROKEN, " } else { "" };
                    println!("# {goal:?}: {mark}{}\n{}", elite.finding, elite.plan);
                }
            }
        }
        let usage = getrusage(UsageWho::RUSAGE_CHILDREN)?;
        let core_s = (usage.user_time() + usage.system_time()).tv_sec();
        let (Self { runs, breaks, .. }, bounds) = (self, self.bounds);
        println!(
            "# {breaks} of {runs} runs broke a promise, marked an answer, or took over {} ms \
             ({} ms at a handover), in {core_s} core-seconds",
            bounds.between_handovers_ms, bounds.at_handover_ms
        );
        Ok(())
    }
}
