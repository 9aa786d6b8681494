//! The `septet-check` command.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Parser};
use septet_check::history::History;
use septet_check::{faults, judge, record, run};

/// Check Septet's promises from the outside. Exit status: 0 kept, 1 broken, 2 could not check
#[derive(Parser)]
enum Command {
    /// Start a local cluster, then record, inject faults and judge
    Run {
        #[command(flatten)]
        options: run::Options,
        #[command(flatten)]
        strictness: Strictness,
    },
    /// Play registrars and resolvers against any cluster, and write down what happens
    Record(record::Options),
    /// Break a cluster that `septet up --no-restart` runs, and list the faults
    Faults(faults::Options),
    /// Hold a history against the promises
    Judge {
        /// What `record` wrote
        #[arg(long, value_name = "FILE")]
        history: PathBuf,
        /// One fault a line, as crates/check/README.md describes [default: there were none]
        #[arg(long, value_name = "FILE")]
        faults: Option<PathBuf>,
        #[command(flatten)]
        terms: judge::Terms,
        #[command(flatten)]
        strictness: Strictness,
    },
}

#[derive(Args)]
struct Strictness {
    /// Report broken promises of time, but do not fail for them
    #[arg(long)]
    timing_advisory: bool,
}

fn execute(command: Command) -> Result<bool> {
    let (report, strictness) = match command {
        Command::Record(options) => return record::command(&options).map(|()| true),
        Command::Faults(options) => return faults::command(&options).map(|()| true),
        Command::Run { options, strictness } => (run::run(&options)?, strictness),
        Command::Judge { history, faults, terms, strictness } => {
            let faults = faults.map(|file| faults::read(&file)).transpose()?.unwrap_or_default();
            (judge::judge(&History::read(&history)?, &faults, &terms)?, strictness)
        }
    };
    let passed = if strictness.timing_advisory { report.is_safe() } else { report.is_clean() };
    println!("{report}\n{}", if passed { "PASSED" } else { "FAILED" });
    Ok(passed)
}

fn main() -> ExitCode {
    match execute(Command::parse()) {
        Ok(passed) => ExitCode::from(u8::from(!passed)),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
