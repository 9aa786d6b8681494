//! `septet-lab sim`.

use super::{
    Bug, Outcome, Tally,
    aim::{Case, Scenario, Search, Victims},
    besiege, simulate, sweep,
};
use crate::hostile::{Plan, Role};
use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use std::{ops::Range, time::Duration};
use tracing_subscriber::filter::Targets;

/// Which runs.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("which").required(true))]
pub struct Options {
    /// Run this seed, and show its log
    #[arg(long, group = "which", value_name = "N")]
    seed: Option<u64>,
    /// Run the seeds from A up to but not including B, on all cores
    #[arg(long, group = "which", value_name = "A..B", value_parser = range)]
    seeds: Option<Range<u64>>,
    /// Strike at every step of the disks in these scenarios, or in all, on all cores
    #[arg(long, group = "which", value_name = "SCENARIO", num_args = 0..)]
    aim: Option<Vec<Scenario>>,
    /// Run one case of that search, such as handover/five/power-loss/120/peace, and show its log
    #[arg(long, group = "which")]
    case: Option<Case>,
    /// Repeat the search with other keys, delays and second faults
    #[arg(long, default_value_t = 0, value_name = "N", conflicts_with_all = ["seed", "seeds"])]
    round: u64,
    /// Run only every Nth case of the search. With 0, only count the cases
    #[arg(long, default_value_t = 1, value_name = "N", requires = "aim")]
    every: usize,
    /// Leave out this many cases first. With --every, it shares a search among machines
    #[arg(long, default_value_t = 0, value_name = "N", requires = "aim")]
    skip: usize,
    /// Run only the cases whose names contain this, such as five/full-disk
    #[arg(
        long,
        default_value = "",
        value_name = "TEXT",
        requires = "aim",
        hide_default_value = true
    )]
    only: String,
    /// What the log shows, such as `septet=debug,commonware_consensus=debug`
    #[arg(long, default_value = "septet=info", value_name = "FILTER", conflicts_with_all = ["seeds", "aim"])]
    log: Targets,
    /// End at the first run that fails
    #[arg(long, conflicts_with_all = ["seed", "case"])]
    first: bool,
    /// With --seed: in place of the seed's faults, this site of seven is hostile. May be repeated
    #[arg(long, value_name = "ID=BEHAVIOUR[,BEHAVIOUR]", conflicts_with_all = ["seeds", "aim", "case", "plant"])]
    hostile: Vec<Role>,
    /// Plant a bug, which should break a promise
    #[arg(long, value_name = "BUG")]
    plant: Option<Bug>,
}

fn range(text: &str) -> Result<Range<u64>> {
    let (first, end) = text.split_once("..").context("write it like 0..1000")?;
    Ok(first.parse()?..end.parse()?)
}

#[derive(Default)]
struct Totals {
    runs: u64,
    failures: u64,
    length: Duration,
    events: Tally,
    /// In how many runs each was logged.
    reached: Tally,
}

impl Totals {
    /// `name` is the option that replays the run, without its dashes.
    fn add(&mut self, name: &str, Outcome { violation, length, tally, .. }: Outcome) {
        if let Some(violation) = violation {
            println!("{name}, at {length:.3?}: {violation}");
            self.failures += 1;
        }
        self.runs += 1;
        self.length += length;
        for (message, count) in tally {
            *self.reached.entry(message.clone()).or_default() += 1;
            *self.events.entry(message).or_default() += count;
        }
    }
}

/// Returns whether every promise held.
pub fn run(options: Options) -> Result<bool> {
    // A panic is one run's failure, and must not end the others.
    drop(std::panic::take_hook());
    let Options { seed, seeds, aim, case, round, every, skip, only, log, first, hostile, plant } =
        options;
    ensure!(hostile.iter().all(|role| (1..=7).contains(&role.site)), "the sites are 1 to 7");
    let mut totals = Totals::default();
    let mut add = |name: String, outcome: Outcome| {
        if seed.is_some() || case.is_some() {
            println!("fingerprint {}", outcome.fingerprint);
        }
        totals.add(&name, outcome);
        !first || totals.failures == 0
    };
    let is_sweep = seeds.is_some() || aim.is_some();
    if let Some(seed) = seed {
        let outcome = match hostile.is_empty() {
            true => simulate(seed, plant, Some(log)),
            false => besiege(seed, Plan(hostile), Some(log)),
        };
        add(format!("seed {seed}"), outcome);
    } else if let Some(seeds) = seeds {
        sweep(seeds, plant, |outcome| add(format!("seed {}", outcome.seed), outcome));
    } else if let Some(case) = case {
        add(
            format!("case {case}"),
            Search::new(&[case.scenario], round, plant)?.run(case, Some(log)),
        );
    } else if let Some(named) = aim {
        let scenarios = if named.is_empty() { Scenario::value_variants() } else { &named };
        let search = Search::new(scenarios, round, plant)?;
        let mut cases = search.cases();
        cases.retain(|case| case.to_string().contains(&only));
        print_counts(&search, scenarios, &cases);
        let sample = cases.into_iter().skip(skip).step_by(every.max(1)).filter(|_| every > 0);
        search.sweep(sample, |case, outcome| add(format!("case {case}"), outcome));
    }
    if is_sweep {
        println!("{:>10} {:>6}", "times", "runs");
        for ((message, times), runs) in totals.events.iter().zip(totals.reached.values()) {
            println!("{times:>10} {runs:>6}  {message}");
        }
    }
    let Totals { runs, failures, length, .. } = totals;
    println!("{failures} of {runs} runs failed, in {} simulated seconds", length.as_secs());
    if failures > 0 && is_sweep {
        println!("replay one with: septet-lab sim --seed N, or --case NAME --round {round}");
    }
    Ok(failures == 0)
}

fn print_counts(search: &Search, scenarios: &[Scenario], cases: &[Case]) {
    println!("scenario   steps (4 sites)  steps (7 sites)   cases");
    for &scenario in scenarios {
        let [four, seven] =
            [Victims::All, Victims::Five].map(|of| search.steps(scenario, of).len());
        let count = cases.iter().filter(|case| case.scenario == scenario).count();
        println!("{scenario:10} {four:>15}  {seven:>15} {count:>7}");
    }
}
