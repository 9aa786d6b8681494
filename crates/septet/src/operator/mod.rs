//! `septet operator`: one proposes, two approve on their own machines, and anyone submits.

mod action;
mod key;

pub(crate) use key::create;

use crate::{
    genesis, paths,
    process::{now_s, say},
    registrar,
    text::{date, list},
    update::{REFUSED, SAVED, UNKNOWN},
};
use anyhow::{Context, Result, ensure};
use septet_ledger::{
    Cluster,
    operators::{APPROVALS, Action, Mandate, Proposal},
};
use septet_warden::files;
use std::{
    io::{self, IsTerminal},
    path::{Path, PathBuf},
    process::ExitCode,
    time::{Duration, Instant},
};

/// What an operator can do.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Make an operator's key
    Keygen {
        /// What the genesis file is to call the operator
        #[arg(value_parser = registrar::parse_name)]
        name: String,
        /// Where to put the files
        #[arg(long, default_value = ".")]
        dir: PathBuf,
    },
    /// Write a proposal. This takes no key
    Propose {
        /// The cluster's genesis file
        #[arg(long, value_name = "FILE", default_value = "genesis.json", global = true)]
        genesis: PathBuf,
        #[command(flatten)]
        #[allow(missing_docs)]
        terms: Terms,
        #[command(subcommand)]
        #[allow(missing_docs)]
        wish: action::Wish,
    },
    /// Read a proposal, and add your approval to its file
    Approve {
        /// The proposal
        file: PathBuf,
        /// Your .secret file
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// Your own copy of the cluster's genesis file
        #[arg(long, value_name = "FILE", default_value = "genesis.json")]
        genesis: PathBuf,
        /// Do not ask
        #[arg(long)]
        yes: bool,
    },
    /// Put an approved proposal on the log. Exit status: 0 done, 1 refused, 2 outcome unknown
    Submit {
        /// The proposal
        file: PathBuf,
        /// The cluster's cluster.json
        #[arg(long, value_name = "FILE", default_value = "cluster.json")]
        cluster: PathBuf,
        /// The cluster's genesis file
        #[arg(long, value_name = "FILE", default_value = "genesis.json")]
        genesis: PathBuf,
        /// How long to wait for the outcome
        #[arg(long, value_name = "TIME", default_value = "20s")]
        timeout: humantime::Duration,
    },
}

/// What every proposal needs besides its action.
#[derive(Debug, clap::Args)]
pub struct Terms {
    /// After this time it is void. A week at most
    #[arg(long, value_name = "TIME", default_value = "1d", global = true)]
    valid_for: humantime::Duration,
    /// Where to write it
    #[arg(long, value_name = "FILE", default_value = "proposal.json", global = true)]
    out: PathBuf,
}

/// Runs the command, and returns its exit status.
pub fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Keygen { name, dir } => {
            paths::create_dir(&dir)?;
            create(&name, &dir)?;
            say(format_args!("keep secret:           {}.secret", dir.join(&name).display()));
            say(format_args!("hand to the founder:   {}.operator", dir.join(&name).display()));
        }
        Command::Propose { genesis, terms, wish } => {
            let cluster = genesis::load_cluster(&genesis)?;
            terms.propose(&cluster, wish.into_action(&cluster.origin)?)?;
        }
        Command::Approve { file, key, genesis, yes } => {
            approve(&genesis::load_cluster(&genesis)?, &file, &key, yes)?;
        }
        Command::Submit { file, cluster, genesis, timeout } => {
            return submit(&genesis::load_cluster(&genesis)?, &cluster, &file, *timeout);
        }
    }
    Ok(ExitCode::SUCCESS)
}

impl Terms {
    /// Writes a proposal of `action`.
    pub(crate) fn propose(&self, cluster: &Cluster, action: Action) -> Result<()> {
        let (out, lifetime_s) = (self.out.display(), self.valid_for.as_secs());
        paths::ensure_free(&self.out)?;
        ensure!(lifetime_s <= Mandate::MAX_LIFETIME_S, "--valid-for can be a week at most");
        let expires_s = (now_s() + lifetime_s).try_into()?;
        let proposal = Proposal { action, cluster: cluster.id, expires_s, nonce: rand::random() };
        show(cluster, &proposal);
        files::write_json(&self.out, &Mandate { proposal, approvals: Vec::new() })?;
        say(format_args!(
            "next, by two operators in turn: septet operator approve {out} --key ..."
        ));
        Ok(())
    }
}

fn show(cluster: &Cluster, proposal: &Proposal) {
    say(format_args!("proposal {} for {}", hex::encode(&proposal.id()[..8]), cluster.origin));
    say(format_args!("  to {}", action::describe(&proposal.action)));
    say(format_args!("  void after {}", date(proposal.expires_s.into())));
}

fn approve(cluster: &Cluster, file: &Path, key_file: &Path, yes: bool) -> Result<()> {
    let (mut mandate, key): (Mandate, _) = (files::read_json(file)?, key::load(key_file)?);
    ensure!(mandate.proposal.cluster == cluster.id, "it is for another cluster's genesis file");
    mandate.check_time(now_s())?;
    let mut operators = cluster.genesis.operators.iter();
    let operator = operators.find(|operator| operator.public_key == key.verifying_key().to_bytes());
    let operator = operator.context("that key is not one of this cluster's operators'")?;
    show(cluster, &mandate.proposal);
    if !yes {
        ensure!(io::stdin().is_terminal(), "read the above, and run this again with --yes");
        say(format_args!("type yes to approve it as {}", operator.name));
        let answer = io::stdin().lines().next().transpose()?;
        ensure!(answer.is_some_and(|answer| answer.trim() == "yes"), "it is not approved");
    }
    mandate.approve(&operator.name, &key);
    files::write_json(file, &mandate)?;
    match mandate.approvals.len() < APPROVALS {
        true => say("approved; next, pass the file to another operator"),
        false => {
            mandate.check_approvals(cluster).context("approved, but it is void")?;
            say("approved; it now has all the approvals that it needs");
        }
    }
    Ok(())
}

/// The mandate in `file`, if it is in force now.
pub(crate) fn load_approved(cluster: &Cluster, file: &Path) -> Result<Mandate> {
    let mandate: Mandate = files::read_json(file)?;
    mandate.check(cluster, now_s()).with_context(|| format!("{} is void", file.display()))?;
    Ok(mandate)
}

fn submit(cluster: &Cluster, sites: &Path, file: &Path, timeout: Duration) -> Result<ExitCode> {
    let (mandate, sites) = (load_approved(cluster, file)?, septet_client::Cluster::load(sites)?);
    show(cluster, &mandate.proposal);
    let deadline = Instant::now().checked_add(timeout).context("--timeout is too long")?;
    let outcome = septet_client::operators::submit(&sites, sites.zone_key()?, &mandate, deadline);
    let (status, words) = match outcome {
        Some((Ok(()), by)) => (SAVED, format!("done: sealed, and saved at sites {}", list(&by))),
        Some((Err(objection), _)) => (REFUSED, format!("refused: {objection}")),
        None => {
            (UNKNOWN, "unknown: too few sites show a decision; submitting it again is safe".into())
        }
    };
    say(words);
    Ok(status.into())
}
