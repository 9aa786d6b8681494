//! Searches a model at a size that is too large for the tests.

use clap::Parser;
use septet_model::{
    Outcome,
    key::{self, Fix},
    warden::{Budget, Mutant, Scenario, Warden},
};
use septet_warden::machine::Policy;
use std::{process::ExitCode, time::Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Visits every state of a model, and prints a run that breaks a promise if there is one.
#[derive(Parser)]
struct Command {
    #[command(subcommand)]
    model: Which,
    /// With one thread, the run that is printed is a shortest one. [default: all cores]
    #[arg(long, global = true)]
    threads: Option<usize>,
}

#[derive(clap::Subcommand)]
enum Which {
    /// The warden's real state machine, against a simple log.
    Warden(WardenOptions),
    /// The Rules for the key, against a thief who moves.
    Key(KeyOptions),
    /// The Rules by which replicas that have lost their votes vote again.
    Rejoin(septet_model::rejoin::Scenario),
    /// The order in which a vote reaches the disk, the witness and the peers.
    Flushes(septet_model::flushes::Scenario),
    /// The Rules for votes to nullify views that a site has not reached.
    NullifyAhead(septet_model::nullify_ahead::Scenario),
}

#[derive(clap::Args)]
struct WardenOptions {
    /// How many turns and operators' commands a run may have.
    #[arg(long, default_value_t = 1)]
    requests: u8,
    /// How many outages, crashes and other faults.
    #[arg(long, default_value_t = 2)]
    faults: u8,
    /// How many break-ins, false reports and false exits. One process is hostile at a time.
    #[arg(long, default_value_t = 0)]
    lies: u8,
    /// All sites do and suffer the same, and no disk is lost.
    #[arg(long)]
    lockstep: bool,
    /// The faults include backups that come back, and the loss of the disk.
    #[arg(long)]
    backups: bool,
    /// The next process has loaded the zone before each restart
    #[arg(long)]
    understudies: bool,
    /// The warden does not restart a replica that dies.
    #[arg(long)]
    no_restart: bool,
    /// A recovery stops the old replica first.
    #[arg(long)]
    stop_first: bool,
    /// The site takes no turns by the clock.
    #[arg(long, conflicts_with = "lies")]
    no_refresh: bool,
    /// Put this bug into the warden.
    #[arg(long)]
    mutant: Option<Mutant>,
}

impl WardenOptions {
    fn scenario(&self) -> Scenario {
        let refresh = Scenario::POLICY.refresh.filter(|_| !self.no_refresh);
        Scenario {
            policy: Policy {
                restart: !self.no_restart,
                stop_first: self.stop_first,
                refresh,
                ..Scenario::POLICY
            },
            is_lockstep: self.lockstep,
            has_backups: self.backups,
            has_understudies: self.understudies,
            budget: Budget { requests: self.requests, faults: self.faults, lies: self.lies },
            mutant: self.mutant,
        }
    }
}

#[derive(clap::Args)]
struct KeyOptions {
    /// How many sites may be exposed in one key period: 1 of four sites, or 2 of seven.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=3))]
    faults: u8,
    /// How many resharings may open.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(0..=6))]
    resharings: u8,
    /// How often a site may leave, all sites together.
    #[arg(long, default_value_t = 2)]
    absences: u8,
    /// How many tickets may wait at once.
    #[arg(long, default_value_t = 2)]
    tickets: usize,
    /// How many unused pairs of keys a site keeps on the log. With few, they run out sooner.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    spare_keys: u8,
    /// Switch this Rule off.
    #[arg(long)]
    without: Vec<Fix>,
    /// A theft at a site that is cut off counts only from the present key period on.
    #[arg(long)]
    late_thefts: bool,
    /// Let such a site erase its secrets.
    #[arg(long)]
    erasure: Option<key::Erasure>,
}

impl KeyOptions {
    fn scenario(self) -> key::Scenario {
        key::Scenario {
            faults: self.faults.into(),
            resharings: self.resharings,
            absences: self.absences,
            tickets: self.tickets,
            spare_keys: self.spare_keys,
            without: self.without,
            late_thefts: self.late_thefts,
            erasure: self.erasure,
            promises: key::Promise::ALL,
        }
    }
}

fn main() -> ExitCode {
    let command = Command::parse();
    let cores = || std::thread::available_parallelism().map_or(1, usize::from);
    let (threads, began) = (command.threads.unwrap_or_else(cores), Instant::now());
    let Outcome { states, reached, broken } = match command.model {
        Which::Warden(options) => Warden::search(options.scenario(), threads).map(|it| it.1),
        Which::Key(options) => options.scenario().search(threads),
        Which::Rejoin(scenario) => scenario.search(threads),
        Which::Flushes(scenario) => scenario.search(threads),
        Which::NullifyAhead(scenario) => scenario.search(threads),
    };
    println!("{states} states in {:.1?}, among them: {}", began.elapsed(), reached.join("; "));
    let Some(story) = broken else { return ExitCode::SUCCESS };
    println!("{story}");
    ExitCode::FAILURE
}
