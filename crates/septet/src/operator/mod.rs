//! `septet operator`: one proposes, others approve on their own machines, and anyone submits.

mod action;
mod endorse;
mod foreign_keys;
mod key;
mod names;
mod order;
mod parent;
mod propose;
mod raise_level;
mod replies;
mod rollover;
mod submit;
mod window;
mod words;

pub(crate) use endorse::read_approvals;
pub(crate) use key::{Role, create, public_key};

use crate::{
    genesis, paths,
    process::{CLOCK_TOLERANCE_S, now_s, say},
    registrar,
    text::{date, printable, quoted},
};
use anyhow::{Context, Result, ensure};
use order::Order;
use septet_ledger::{
    Cluster, Roster,
    operators::{Action, Mandate, Proposal},
};
use std::{
    io::{self, IsTerminal},
    path::{Path, PathBuf},
    process::ExitCode,
    time::Duration,
};

/// What an operator can do.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Make the key of an operator, or of a site's administrator
    Keygen {
        /// What the genesis file is to call the operator
        #[arg(value_parser = registrar::parse_name)]
        name: String,
        /// The key is for a site's administrator, who hands its public file to `site init`
        #[arg(long)]
        administrator: bool,
        /// Where to put the files
        #[arg(long, default_value = ".")]
        dir: PathBuf,
    },
    /// Read a new cluster's genesis, and print a line which shows that you hold your key in it
    Endorse {
        /// The genesis file
        genesis: PathBuf,
        /// Your .secret file
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
    },
    /// Write a proposal. This takes no key
    Propose {
        /// The cluster's genesis file
        #[arg(long, value_name = "FILE", default_value = "genesis.json", global = true)]
        genesis: PathBuf,
        #[command(flatten)]
        #[allow(missing_docs)]
        inquiry: propose::Inquiry,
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
        /// How long to wait for the outcome, or with a long list of names for that of each part
        #[arg(long, value_name = "TIME", default_value = "20s", value_parser = crate::values::duration)]
        timeout: Duration,
    },
}

/// What every proposal needs besides its action.
#[derive(Debug, clap::Args)]
pub struct Terms {
    /// It expires after this time, by the log's date. A week at most
    #[arg(long, value_name = "TIME", default_value = "1d", global = true, value_parser = crate::values::duration)]
    valid_for: Duration,
    /// Where to write it
    #[arg(long, value_name = "FILE", default_value = "proposal.json", global = true)]
    out: PathBuf,
}

/// Runs the command, and returns its exit status.
pub fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Keygen { name, administrator, dir } => {
            let role = if administrator { Role::Administrator } else { Role::Operator };
            paths::create_dir(&dir)?;
            let made = create(&name, role, &dir)?;
            say(format_args!("keep secret:   {}.secret", dir.join(&name).display()));
            say(format_args!("hand on:       {}", role.public_file(&name, &dir).display()));
            say(format_args!("public key:    {}", hex::encode(made.public_key)));
        }
        Command::Endorse { genesis, key } => endorse::run(&genesis::load_cluster(&genesis)?, &key)?,
        Command::Propose { genesis, inquiry, terms, wish } => {
            let cluster = genesis::load_cluster(&genesis)?;
            let actions = inquiry.actions(&cluster, &genesis, wish)?;
            terms.propose_all(&cluster, actions)?;
        }
        Command::Approve { file, key, genesis, yes } => {
            approve(&genesis::load_cluster(&genesis)?, &file, &key, yes)?;
        }
        Command::Submit { file, cluster, genesis, timeout } => {
            return submit::run(&genesis::load_cluster(&genesis)?, &cluster, &file, timeout);
        }
    }
    Ok(ExitCode::SUCCESS)
}

impl Terms {
    /// Writes a proposal of `action`.
    pub(crate) fn propose(&self, cluster: &Cluster, action: Action) -> Result<()> {
        self.propose_all(cluster, vec![action])
    }

    /// The same for the parts of a list.
    fn propose_all(&self, cluster: &Cluster, actions: Vec<Action>) -> Result<()> {
        let (out, lifetime_s) = (quoted(&self.out), self.valid_for.as_secs());
        paths::ensure_free(&self.out)?;
        ensure!(lifetime_s <= Mandate::MAX_LIFETIME_S, "--valid-for can be a week at most");
        ensure!(lifetime_s > 0, "--valid-for must be a second at least");
        let expires_s = (now_s() + lifetime_s).try_into()?;
        let part = |action| Mandate {
            proposal: Proposal { action, cluster: cluster.id, expires_s, nonce: rand::random() },
            approvals: Vec::new(),
        };
        let mut order = Order { parts: actions.into_iter().map(part).collect() };
        if let [Mandate { proposal, .. }] = &mut order.parts[..]
            && proposal.action == Action::Freeze
        {
            proposal.set_date(now_s().try_into()?);
        }
        order.show(cluster);
        let proposal = &order.first().proposal;
        let approvers = match proposal.action.needs_administrators() {
            true => {
                format!("two operators and the administrators of {} sites", cluster.faults() + 1)
            }
            false => "two operators".into(),
        };
        let has_new_keys =
            !proposal.action.new_keys(&Roster::at_genesis(&cluster.genesis)).is_empty();
        let approvers = approvers + if has_new_keys { ", and with each new key," } else { "" };
        order.write(&self.out)?;
        say(format_args!("next, by {approvers} in turn: septet operator approve {out} --key ..."));
        Ok(())
    }
}

fn approve(cluster: &Cluster, file: &Path, key_file: &Path, yes: bool) -> Result<()> {
    let (mut order, key) = (Order::read(file)?, key::load(key_file)?);
    propose::check_file(cluster, &order)?;
    let mut actions = order.parts.iter().map(|part| &part.proposal.action);
    actions.try_for_each(Action::check_is_bound).context("the sites would refuse this order")?;
    order.first().check_time(now_s()).context("it is not approved")?;
    // A freeze with a later date would outlast the thaws until then.
    let earliest_s = order.first().proposal.earliest_s();
    ensure!(
        earliest_s <= now_s() + CLOCK_TOLERANCE_S,
        "it is not approved: it is dated {}. Correct this machine's clock, or the proposer's",
        date(earliest_s)
    );
    let founders = Roster::at_genesis(&cluster.genesis);
    let signer = signer(&founders, &order.first().proposal.action, key.verifying_key().as_bytes());
    order.show_parts(cluster);
    order.show(cluster);
    if !yes {
        ensure!(io::stdin().is_terminal(), "read the above, and run this again with --yes");
        say(format_args!("type yes to approve it as {signer}"));
        let answer = io::stdin().lines().next().transpose()?;
        ensure!(answer.is_some_and(|answer| answer.trim() == "yes"), "it is not approved");
    }
    order.parts.iter_mut().for_each(|part| part.approve(&key));
    order.write(file)?;
    say(format_args!("approved as {signer}"));
    match order.parts.iter().try_for_each(|part| part.check_approvals(cluster, &founders)) {
        Ok(()) => say("it now has all the approvals that it needs"),
        Err(void) => say(format_args!("by the keys in the genesis file, {void}")),
    }
    Ok(())
}

/// Who has `key`, if `roster` names it.
fn holder(roster: &Roster, key: &[u8; 32]) -> Option<String> {
    let operator = roster.operators.iter().find(|operator| operator.public_key == *key);
    let card = roster.sites.iter().find(|card| card.administrator == *key);
    let operator = operator.map(|operator| format!("operator {}", printable(&operator.name)));
    operator.or(card.map(|card| format!("the administrator of site {}", card.id)))
}

/// An approver may be offline, and know only the founders.
fn signer(roster: &Roster, action: &Action, key: &[u8; 32]) -> String {
    holder(roster, key).unwrap_or_else(|| match action.new_keys(roster).contains(key) {
        true => "the holder of a new key".into(),
        false => "someone whose key counts only if an order has brought it in".into(),
    })
}
