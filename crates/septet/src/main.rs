//! The `septet` executable.

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser};
use septet::{
    cluster_file, export, follow, genesis, guard, help, history, log, mirror, operator, process,
    receipt, registrar, replica, rescue, show, site, stamp, status, sync, undo, up, update,
    wait_for_clock,
};
use septet_follower::Honest;
use std::{
    io::{self, Write},
    path::PathBuf,
    process::ExitCode,
    sync::Arc,
};

const WHERE_TO_BEGIN: &str = "To try it on this machine: septet up

Messages refer to the manual as docs/. The Debian package has it in /usr/share/doc/septet.";

/// A DNSSEC name server run by seven sites, any two of which may be hostile.
#[derive(Parser)]
#[command(name = "septet", version, after_help = WHERE_TO_BEGIN)]
enum Command {
    /// Run a whole cluster on this machine, in the foreground
    Up(up::Options),
    /// Send an nsupdate script from standard input, and print each outcome
    Update(update::Options),
    /// Keep the cluster equal to a hidden primary, by NOTIFY, IXFR and AXFR
    Follow(follow::Options),
    /// Make the cluster match a zone file, with one update for each name that differs
    Sync(sync::Options),
    /// Print the line that starts a file for `sync`, before its data is read
    Stamp(stamp::Options),
    /// Check a receipt of `update`, offline
    #[command(subcommand)]
    Receipt(receipt::Command),
    /// Serve the zone to a local resolver or nsupdate, trusting no single replica
    Guard(guard::Options),
    /// Print or back up the signed zone, checked against its seal. Exit status: 0 current, 1 failed, 2 not proven current
    Export(export::Options),
    /// Show the whole cluster, and what to do next. Exit status: 0 ok, 1 warning, 2 critical, 3 unknown
    Status(status::Options),
    /// Set up, run, start or stop one site
    #[command(subcommand)]
    Site(site::Command),
    /// Set up or run a machine that answers queries for a site, and holds no share of the key
    #[command(subcommand)]
    Mirror(mirror::Command),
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
    /// List changes with their old and new records, by name, registrar or time
    Log(log::Options),
    /// Print a name's records, owner, holds and lock, proven under a seal
    Show(show::Options),
    /// Take back one registrar's changes, and leave what others have changed since
    Undo(undo::Options),
    /// Write the genesis file, which defines a new cluster, from public files
    Genesis(genesis::Options),
    /// Write cluster.json for clients, once the sites have made the zone key
    ClusterFile(cluster_file::Options),
    /// Wait until a time daemon has set this machine's clock. The systemd units do this
    WaitForClock(wait_for_clock::Options),
    /// Print a script that makes a shell complete these commands
    Completions { shell: clap_complete::Shell },
    /// Write a manual page for each command into a folder
    #[command(hide = true)]
    Manuals { dir: PathBuf },
    /// Run a replica. Only its warden does this
    #[command(hide = true)]
    Replica(replica::Options),
}

fn main() -> ExitCode {
    let matches = help::with_examples(Command::command()).try_get_matches();
    process::main(|| match matches.and_then(|matches| Command::from_arg_matches(&matches)) {
        Ok(command) => run(command),
        // Left to itself, clap exits with 2, which here means "outcome unknown".
        Err(usage) if usage.use_stderr() => {
            let _ = io::stderr().write_all(septet::discretion::usage_error(usage).as_bytes());
            Ok(ExitCode::FAILURE)
        }
        Err(help) => {
            let _ = help.print();
            Ok(ExitCode::SUCCESS)
        }
    })
}

fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Up(options) => up::run(options, &|_, _| Ok(Vec::new()), &|| Ok(()))?,
        Command::Update(options) => return update::run(options),
        Command::Follow(options) => follow::run(options)?,
        Command::Show(options) => return show::run(options),
        Command::Undo(options) => return undo::run(options),
        Command::Sync(options) => return sync::run(options),
        Command::Stamp(options) => stamp::run(options)?,
        Command::Receipt(command) => receipt::run(command)?,
        Command::Guard(options) => guard::run(options)?,
        Command::Export(options) => return export::run(options),
        Command::Status(options) => return status::run(options),
        Command::Site(command) => site::run(command)?,
        Command::Mirror(command) => mirror::run(command)?,
        Command::Registrar(command) => registrar::run(command)?,
        Command::Operator(command) => return operator::run(command),
        Command::Rescue(command) => rescue::run(command)?,
        Command::History(options) => return history::run(options),
        Command::Log(options) => return log::run(options),
        Command::Genesis(options) => genesis::run(options)?,
        Command::ClusterFile(options) => cluster_file::run(options)?,
        Command::WaitForClock(options) => wait_for_clock::run(options),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Command::command(), "septet", &mut script);
            io::stdout().write_all(&script)?;
        }
        Command::Manuals { dir } => {
            help::write_manuals(help::with_examples(Command::command()), &dir)?;
        }
        Command::Replica(options) => replica::run(options, Arc::new(Honest))?,
    }
    Ok(ExitCode::SUCCESS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_command_has_an_example_and_every_example_parses() {
        for line in help::EXAMPLES.lines() {
            let words = line.split(' ').take_while(|word| !["<", ">"].contains(word));
            Command::try_parse_from(words).unwrap_or_else(|error| panic!("{line}: {error}"));
        }
        let root = help::with_examples(Command::command());
        let mut commands: Vec<_> = root.get_subcommands().filter(|c| !c.is_hide_set()).collect();
        while let Some(command) = commands.pop() {
            let help = command.get_after_help().map(ToString::to_string).unwrap_or_default();
            assert!(help.contains("Examples:"), "add `{command}` to examples.txt");
            commands.extend(command.get_subcommands().filter(|c| !c.is_hide_set()));
        }
    }
}
