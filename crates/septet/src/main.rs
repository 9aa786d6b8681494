//! The `septet` executable.

use anyhow::Result;
use clap::Parser;
use septet::{
    cluster_file, export, genesis, guard, history, operator, process, receipt, registrar, replica,
    rescue, site, status, up, update,
};
use septet_replica::Honest;
use std::{process::ExitCode, sync::Arc};

/// A DNSSEC name server run by seven sites, any two of which may be hostile.
#[derive(Parser)]
#[command(name = "septet", version, after_help = "To try it on this machine: septet up")]
enum Command {
    /// Run a whole cluster on this machine, in the foreground
    Up(up::Options),
    /// Send an nsupdate script from standard input, and print the receipts
    Update(update::Options),
    /// Check a receipt of `update`, offline
    #[command(subcommand)]
    Receipt(receipt::Command),
    /// Serve the zone to a local resolver or nsupdate, trusting no single replica
    Guard(guard::Options),
    /// Print the signed zone, checked against its seal
    Export(export::Options),
    /// Show the whole cluster, and what to do next. Exit status: 0 ok, 1 warning, 2 critical, 3 unknown
    Status(status::Options),
    /// Set up, run, start or stop one site
    #[command(subcommand)]
    Site(site::Command),
    /// Make a registrar's key
    #[command(subcommand)]
    Registrar(registrar::Command),
    /// Propose, approve and submit what two of the three operators may order
    #[command(subcommand)]
    Operator(operator::Command),
    /// With too few sites left: renew the signatures, and found the cluster again
    #[command(subcommand)]
    Rescue(rescue::Command),
    /// Show who changed a name, and when
    History(history::Options),
    /// Write the founding document of a cluster, from public files
    Genesis(genesis::Options),
    /// Write cluster.json for clients, once the sites have made the zone key
    ClusterFile(cluster_file::Options),
    /// Run a replica. Only its warden does this
    #[command(hide = true)]
    Replica(replica::Options),
}

fn main() -> ExitCode {
    process::main(|| match Command::try_parse() {
        Ok(command) => run(command),
        // Left to itself, clap exits with 2, which here means "outcome unknown".
        Err(usage) => {
            let _ = usage.print();
            Ok(if usage.use_stderr() { ExitCode::FAILURE } else { ExitCode::SUCCESS })
        }
    })
}

fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Up(options) => up::run(options, &|_, _| Ok(Vec::new()), &|| Ok(()))?,
        Command::Update(options) => return update::run(options),
        Command::Receipt(command) => receipt::run(command)?,
        Command::Guard(options) => guard::run(options)?,
        Command::Export(options) => export::run(options)?,
        Command::Status(options) => return status::run(options),
        Command::Site(command) => site::run(command)?,
        Command::Registrar(command) => registrar::run(command)?,
        Command::Operator(command) => return operator::run(command),
        Command::Rescue(command) => rescue::run(command)?,
        Command::History(options) => history::run(options)?,
        Command::Genesis(options) => genesis::run(options)?,
        Command::ClusterFile(options) => cluster_file::run(options)?,
        Command::Replica(options) => replica::run(options, Arc::new(Honest))?,
    }
    Ok(ExitCode::SUCCESS)
}
