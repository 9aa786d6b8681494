//! `septet-lab sim`.

use super::{Bug, Outcome, Tally, simulate, sweep};
use anyhow::{Context, Result};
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
    /// What the log shows, such as `septet=debug,commonware_consensus=debug`
    #[arg(long, default_value = "septet=info", value_name = "FILTER", conflicts_with = "seeds")]
    log: Targets,
    /// End at the first seed that fails
    #[arg(long, conflicts_with = "seed")]
    first: bool,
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
    fn add(&mut self, Outcome { seed, violation, length, tally, .. }: Outcome) {
        if let Some(violation) = violation {
            println!("seed {seed}, at {length:.3?}: {violation}");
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
pub fn run(options: Options) -> bool {
    // A panic is one run's failure, and must not end the others.
    drop(std::panic::take_hook());
    let mut totals = Totals::default();
    if let Some(seed) = options.seed {
        let outcome = simulate(seed, options.plant, Some(options.log));
        println!("fingerprint {}", outcome.fingerprint);
        totals.add(outcome);
    }
    if let Some(seeds) = options.seeds {
        sweep(seeds, options.plant, |outcome| {
            totals.add(outcome);
            !options.first || totals.failures == 0
        });
        println!("{:>10} {:>6}", "times", "runs");
        for ((message, times), runs) in totals.events.iter().zip(totals.reached.values()) {
            println!("{times:>10} {runs:>6}  {message}");
        }
    }
    let Totals { runs, failures, length, .. } = totals;
    println!("{failures} of {runs} runs failed, in {} simulated seconds", length.as_secs());
    if failures > 0 && options.seed.is_none() {
        println!("replay one with: septet-lab sim --seed N");
    }
    failures == 0
}
