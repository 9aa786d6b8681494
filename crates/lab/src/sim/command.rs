//! `septet-lab sim`.

use super::{
    Bug, Outcome, Plot, Tally, Trial,
    aim::{Case, Scenario, Search, Victims},
    in_parallel, play_at,
    search::{self, Arena},
};
use crate::{
    clock::Clock,
    hostile::{Plan, Role},
};
use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use septet::genesis::read_delays;
use septet_ledger::Delays;
use std::{ops::Range, time::Duration};
use tracing_subscriber::filter::Targets;

/// Which runs.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("which").required(true))]
#[command(group = clap::ArgGroup::new("timed").conflicts_with_all(["seeds", "aim", "case"]))]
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
    /// With --seed: leave out the hostile neighbour, the signed acknowledgments and the `never_paused = false` that it may draw
    #[arg(long, conflicts_with_all = ["seeds", "aim", "case", "hostile", "timed"])]
    plain: bool,
    /// How the sites rule out a pause [default: as the seed draws it, or with --measure shared]
    #[arg(long, conflicts_with_all = ["aim", "case"])]
    clock: Option<Clock>,
    /// Give every site a mirror, and one a hostile mirror too. The seed's faults also strike those
    #[arg(long, conflicts_with_all = ["aim", "case"])]
    mirrors: bool,
    /// With --seed: have the operators roll the zone key during its faults
    #[arg(long, conflicts_with_all = ["seeds", "aim", "case", "hostile", "timed", "plain"])]
    roll_key: bool,
    /// Play a rollover to its end, with the seed's faults at each step
    #[arg(long, conflicts_with_all = ["roll_key", "aim", "case", "hostile", "timed", "plain"])]
    retire_key: bool,
    /// Plant a bug, which should break a promise
    #[arg(long, value_name = "BUG")]
    plant: Option<Bug>,
    /// The delay between any two sites, one way, as the cluster's setting and on the links
    #[arg(long, value_name = "ONE_WAY", conflicts_with_all = ["aim", "case", "delays"])]
    #[arg(value_parser = clap::value_parser!(u64).range(..=2_000))]
    delay_ms: Option<u64>,
    /// In place of --delay-ms: the round trip between each two sites, as in deploy/world.csv
    #[arg(long, value_name = "FILE", value_parser = read_delays, conflicts_with_all = ["aim", "case"])]
    delays: Option<Delays>,
    /// The cluster's serial period, as for `septet up`
    #[arg(long, value_name = "TIME|off", value_parser = septet::genesis::parse_serial_period)]
    #[arg(conflicts_with_all = ["aim", "case", "search", "plan"])]
    serial_period: Option<septet_ledger::SerialPeriod>,
    /// With --seed: in place of the seed's faults, time a steady load, and end with a line of JSON
    #[arg(long, group = "timed", help_heading = "Measuring")]
    measure: bool,
    #[command(flatten, next_help_heading = "Measuring")]
    trial: Trial,
    #[command(flatten, next_help_heading = "Searching")]
    searching: search::Options,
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
    #[rustfmt::skip]
    let Options {
        seed, seeds, aim, case, round, every, skip, only, log, first, hostile, plant, delay_ms,
        delays, measure, trial, searching, plain, roll_key, retire_key, mirrors, serial_period,
        clock,
    } = options;
    let with_mirrors = |plot: Plot| if mirrors { Plot::Mirrored(plot.into(), None) } else { plot };
    let play_at = |delays, seed, plot: Plot, bug, log| {
        let plot = clock.into_iter().fold(plot, |plot, clock| Plot::Clocked(plot.into(), clock));
        let play = || play_at(delays, seed, plot, bug, log);
        super::ticks::with_period(serial_period, play)
    };
    let uniform = delay_ms.map(|ms| Delays::uniform(Duration::from_millis(ms)));
    let is_composed = searching.search.is_some() || searching.plan.is_some();
    let delays = delays.or(uniform).or((measure || is_composed).then(Delays::default));
    let last = delays.and_then(|delays| delays.sites()).unwrap_or(7);
    ensure!([4, 7, 10].contains(&last), "a cluster has 4, 7 or 10 sites");
    let named = hostile.iter().map(|role| role.site).chain(trial.struck_sites());
    let named = named.chain(searching.benched.iter().copied());
    let exist = named.chain(trial.client_at).all(|site| (1..=last).contains(&site));
    ensure!(exist, "the sites are 1 to {last}");
    if let (true, Some(seed), Some(delays)) = (is_composed, seed, delays) {
        ensure!(
            last == 7 && searching.benched.len() <= 2,
            "it takes 7 sites, and benches 2 at most"
        );
        let arena =
            Arena { seed, delays, trial, benched: searching.benched.clone(), bug: plant, clock };
        return search::run(&arena, &searching, log);
    }
    let mut figures = None;
    let mut totals = Totals::default();
    let mut add = |name: String, outcome: Outcome| {
        println!("{name}: fingerprint {}", outcome.fingerprint);
        totals.add(&name, outcome);
        !first || totals.failures == 0
    };
    let is_sweep = seeds.is_some() || aim.is_some();
    if let Some(seed) = seed {
        let plot = match (measure, hostile.is_empty()) {
            (true, _) => {
                Plot::Measure(Trial { benched: searching.benched, ..trial }, Plan(hostile))
            }
            (false, true) if roll_key => Plot::Rollover,
            (false, true) if retire_key => Plot::Retirement,
            (false, true) if plain => Plot::Plain,
            (false, true) => Plot::Random,
            (false, false) => Plot::Siege(Plan(hostile), Vec::new()),
        };
        let outcome = play_at(delays, seed, with_mirrors(plot), plant, Some(log));
        figures = measure.then(|| outcome.figures.clone());
        add(format!("seed {seed}"), outcome);
    } else if let Some(seeds) = seeds {
        let plot = || if retire_key { Plot::Retirement } else { Plot::Random };
        let run = |seed| play_at(delays, seed, with_mirrors(plot()), plant, None);
        in_parallel(seeds, run, |outcome| add(format!("seed {}", outcome.seed), outcome));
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
    if let Some(figures) = figures {
        println!("{}", serde_json::to_string(&figures)?);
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
