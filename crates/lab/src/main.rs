//! The `septet-lab` executable.

use anyhow::Result;
use clap::{CommandFactory, Parser};
use septet_lab::{bench, sim, stranger, up};
use std::{net::SocketAddr, path::PathBuf, process::ExitCode, thread};

/// Septet under load, faults and delay.
#[derive(Parser)]
#[command(name = "septet-lab", version)]
enum Command {
    /// `septet up`, with attackers, and with delay or partitions between the sites
    Up(up::Options),
    /// Start a cluster, load it and check its answers
    ///
    /// Ends with one line of JSON on standard output. Latencies count from when a request was due.
    /// An update that is not saved within 10 s counts as 1000000000 ms. The exit status is 1 if
    /// any answer was wrong, or any saved update is missing at the end.
    Bench(bench::Options),
    /// A registry's full load for twenty minutes, with two hostile replicas, recoveries and a kill
    ///
    /// Writes a report with plots, prints its table, and ends with the line that `bench` would.
    /// The exit status is 1 if any answer was wrong or stale.
    Larkspur(bench::larkspur::Options),
    /// Time cold and warm recoveries under the load of `bench`, and what they cost the clients
    ///
    /// Ends with one line of JSON. The exit status is 1 if any answer was wrong or stale.
    Recovery(bench::recovery::Options),
    /// Load any name server on loopback that serves the zone of `septet-lab zone`
    ///
    /// Every reply is checked for its code and name. Ends with one line of JSON.
    Ask(bench::ask::Options),
    /// Flood every site from 1,000 loopback addresses, and time registrars and guards meanwhile
    ///
    /// Prints one line of JSON for each tactic. Needs `nsupdate`.
    Stranger(stranger::Options),
    /// Print the unsigned zone `quill.` that the benchmarks use
    Zone(bench::elsewhere::ZoneOptions),
    /// Simulate whole clusters under faults and attacks, and check every promise
    ///
    /// A seed decides all that happens, so it replays a failure exactly. The exit status is 1 if
    /// any run broke a promise.
    Sim(Box<sim::Options>),
    /// Be the timekeeper of sites that were started by hand
    Timekeeper { address: SocketAddr },
    /// Show two hostile replicas mislead a stock Unbound, and a guard stop them. Needs `unbound`
    Demo,
    /// As `septet site`. `up` runs its wardens through this
    #[command(subcommand, hide = true)]
    Site(septet::site::Command),
    /// As `septet mirror`. `up` runs its mirrors through this
    #[command(subcommand, hide = true)]
    Mirror(septet::mirror::Command),
    /// Write a manual page for each command into a folder
    #[command(hide = true)]
    Manuals { dir: PathBuf },
    /// Run a replica. Only its warden does this
    #[command(hide = true)]
    Replica(up::ReplicaOptions),
    /// Run some of a benchmark's clients. Only the benchmark does this
    #[command(hide = true)]
    Client,
    /// Flood one site. Only `stranger` does this
    #[command(hide = true)]
    Attack(stranger::attack::Orders),
}

fn main() -> ExitCode {
    septet::process::main(|| run(Command::parse()))
}

fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Up(options) => up::run(options)?,
        Command::Bench(options) => {
            let report = bench::run(options)?;
            println!("{}", serde_json::to_string(&report)?);
            if report.wrong_answers > 0 {
                return Ok(ExitCode::FAILURE);
            }
        }
        Command::Larkspur(options) => {
            let report = bench::larkspur::run(options)?;
            println!("{}", serde_json::to_string(&report)?);
            if report.wrong_answers + report.stale_answers > 0 {
                return Ok(ExitCode::FAILURE);
            }
        }
        Command::Recovery(options) => {
            let report = bench::recovery::run(options)?;
            println!("{}", serde_json::to_string(&report)?);
            if report.bench.wrong_answers + report.bench.stale_answers > 0 {
                return Ok(ExitCode::FAILURE);
            }
        }
        Command::Ask(options) => println!("{}", serde_json::to_string(&bench::ask::run(options)?)?),
        Command::Zone(options) => bench::elsewhere::write_zone(options)?,
        Command::Stranger(options) => stranger::run(options)?,
        Command::Attack(orders) => stranger::attack::run(orders)?,
        Command::Client => bench::client::serve()?,
        Command::Manuals { dir } => septet::help::write_manuals(Command::command(), &dir)?,
        Command::Sim(options) => {
            if !sim::run(*options)? {
                return Ok(ExitCode::FAILURE);
            }
        }
        Command::Timekeeper { address } => {
            septet_lab::timekeeper::start(address)?;
            loop {
                thread::park();
            }
        }
        Command::Demo => septet_lab::demo::run()?,
        Command::Site(command) => septet::site::run(command)?,
        Command::Mirror(command) => septet::mirror::run(command)?,
        Command::Replica(options) => up::run_replica(options)?,
    }
    Ok(ExitCode::SUCCESS)
}
