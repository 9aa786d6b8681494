//! `septet rescue`: what f + 1 sites can do when the others are lost for good.
//!
//! docs/runbooks/ has the steps. Each command runs at one site and reads that site's secrets
//! alone. All that it writes or sends for others is public.

mod bundle;
mod completeness;
mod export;
mod mesh;
mod mirrors;
mod refound;
mod renew;
mod safety;
mod salvage;
mod serve;
mod survivor;
mod testimony;
mod withdraw;
mod witness;

pub(crate) use serve::serve;

use crate::{genesis, operator::Terms, process::say};
use anyhow::Result;
use safety::Losses;
use septet_ledger::Site;
use septet_warden::files::AsOwner;
use std::path::{Path, PathBuf};
use survivor::Survivor;

/// The steps of a rescue, in their order.
#[derive(Debug, clap::Subcommand)]
#[command(after_help = "Follow docs/runbooks/renew-signatures.md and docs/runbooks/refound.md.")]
#[allow(missing_docs, reason = "flattened options explain themselves")]
pub enum Command {
    /// Leave a cluster that can never have a quorum again, and write down all that this site holds
    Withdraw {
        #[command(flatten)]
        at: At,
        /// Where to write the testimony
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        #[command(flatten)]
        losses: Losses,
        /// The card.json of each site of the new cluster, which must have as many as the old. The site
        /// withdraws only if they will do
        #[arg(long, value_name = "FILE", num_args = 1..)]
        cards: Vec<PathBuf>,
        /// Confirms that this site will never vote in this cluster again
        #[arg(long, required = true)]
        for_good: bool,
    },
    /// Print an unsigned testimony. Only `withdraw` does this
    #[command(hide = true)]
    Examine {
        #[command(flatten)]
        at: At,
        #[command(flatten)]
        losses: Losses,
        /// The site is not withdrawing, so ask no other
        #[arg(long)]
        only_read: bool,
        /// The replica is running, so only check that the site may withdraw
        #[arg(long)]
        only_check: bool,
    },
    /// Work out the cluster's last state, its estate, from all survivors' testimonies
    Settle {
        #[command(flatten)]
        at: At,
        /// Those of at least 3 of 7 sites. If others have signed already, the same as they used
        #[arg(value_name = "TESTIMONY", required = true)]
        testimonies: Vec<PathBuf>,
        /// Give up saved updates that only this site's own testimony holds, if it is left out
        #[arg(long)]
        drop_own: bool,
        /// If a rollback has left the survivors with two histories: keep this site's, and give the other up
        #[arg(long, value_name = "ID")]
        history_of: Option<Site>,
        #[command(flatten)]
        statement: completeness::Statement,
    },
    /// Write a backup of all that this survivor holds, also of the updates that were never sealed
    Export {
        #[command(flatten)]
        at: At,
        /// A new folder for the files `zone` and `owners`
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Propose that the survivors sign the estate anew
    ProposeRenewal {
        #[command(flatten)]
        at: At,
        /// The sites that are to sign: exactly 3 of 7
        #[arg(long, value_name = "ID,ID,ID", value_delimiter = ',', required = true)]
        signers: Vec<Site>,
        #[command(flatten)]
        terms: Terms,
    },
    /// Sign with the other signers. After a break it goes on where it stopped
    Renew {
        #[command(flatten)]
        at: At,
        /// The approved proposal
        file: PathBuf,
    },
    /// Propose that the survivors deal the zone key to a new cluster
    ProposeFounding {
        #[command(flatten)]
        at: At,
        /// The card.json of each new site, as many as before
        #[arg(long, value_name = "FILE", num_args = 1.., required = true)]
        cards: Vec<PathBuf>,
        /// The public file of each of its three operators [default: as before]
        #[arg(long, value_name = "FILE", num_args = 3)]
        operators: Vec<PathBuf>,
        #[command(flatten)]
        unfound: refound::Unfound,
        #[command(flatten)]
        sources: salvage::Sources,
        #[command(flatten)]
        terms: Terms,
    },
    /// Split this site's share among the new sites, encrypted to each
    Deal {
        #[command(flatten)]
        at: At,
        /// The approved proposal
        file: PathBuf,
        /// Where to write the dealing
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// Give up an earlier founding, and its updates that are not salvaged
        #[arg(long)]
        abandon: bool,
        /// Another survivor's dealing. That one renews no more, so deal even just before signatures expire
        #[arg(long, value_name = "DEALING")]
        after: Option<PathBuf>,
        #[command(flatten)]
        sources: salvage::Sources,
    },
    /// Write the new cluster's genesis file from the survivors' dealings
    Found {
        /// Exactly 3 for 7 sites
        #[arg(value_name = "DEALING", required = true)]
        dealings: Vec<PathBuf>,
        /// Where to write it
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// At a new site, in place of `site join`: check the dealings, and take the estate in
    Join {
        #[command(flatten)]
        at: At,
        /// The file that `rescue found` wrote
        #[arg(long, value_name = "FILE")]
        genesis: PathBuf,
        /// The file rescue/estate from any survivor's folder
        #[arg(long, value_name = "FILE")]
        estate: PathBuf,
    },
    /// Erase a survivor's old share, once the new cluster serves
    Erase {
        #[command(flatten)]
        at: At,
        /// The new cluster's genesis file. Its sites are asked whether they hold the key
        #[arg(long, value_name = "FILE")]
        genesis: PathBuf,
        /// Confirms that this cannot be undone
        #[arg(long, required = true)]
        for_good: bool,
    },
}

/// The site at which a step is taken.
#[derive(Debug, clap::Args)]
pub struct At {
    /// The site's folder
    #[arg(long)]
    dir: PathBuf,
}

/// Runs the command.
pub fn run(command: Command) -> Result<()> {
    let survivor = |at: At| Survivor::open(&at.dir);
    let for_step = |at| survivor(at).inspect(Survivor::note_step);
    match command {
        Command::Withdraw { at, out, losses, cards, .. } => {
            if !cards.is_empty() {
                refound::read_cards(&Survivor::before_withdrawal(&at.dir)?.cluster, &cards)?;
            }
            withdraw::run(&at.dir, &out, &losses)
        }
        Command::Examine { at, losses, only_check: true, .. } => withdraw::check(&at.dir, &losses),
        Command::Examine { at, losses, only_read, .. } => {
            withdraw::examine(&at.dir, (!only_read).then_some(&losses))
        }
        Command::Settle { at, testimonies, drop_own, history_of, statement } => {
            testimony::settle(&for_step(at)?, &testimonies, drop_own, history_of, statement)
        }
        Command::Export { at, out } => export::run(&survivor(at)?, &out),
        Command::ProposeRenewal { at, signers, terms } => {
            renew::propose(&survivor(at)?, signers, &terms)
        }
        Command::Renew { at, file } => renew::run(&for_step(at)?, &file),
        Command::ProposeFounding { at, cards, operators, unfound, sources, terms } => {
            refound::propose(&at.dir, &cards, &operators, unfound, &sources, &terms)
        }
        Command::Deal { at, file, out, abandon, after, sources } => {
            refound::deal(&for_step(at)?, &file, &out, abandon, after.as_deref(), &sources)
        }
        Command::Found { dealings, out } => refound::found(&dealings, &out),
        Command::Join { at, genesis, estate } => refound::join(&at.dir, &genesis, &estate),
        Command::Erase { at, genesis, .. } => erase(&at.dir, &genesis),
    }
}

/// `site confirm-disk` at a site that has withdrawn.
pub(crate) fn confirm(dir: &Path) -> Result<()> {
    let survivor = Survivor::open(dir)?;
    survivor.give_administrators_word()?;
    say(format_args!("site {}: it takes it that no new cluster has served", survivor.config.id));
    Ok(())
}

/// Also for a lost site that has turned up, and never withdrew.
fn erase(dir: &Path, successor: &Path) -> Result<()> {
    let survivor = Survivor::before_withdrawal(dir)?;
    let Survivor { folder, config, cluster } = &survivor;
    // The share would stay on a volume that is not mounted.
    septet_warden::check_volumes(folder)?;
    let seal =
        safety::check_successor(cluster, folder.zone_key()?, &genesis::load_cluster(successor)?)?;
    let _lock = (!folder.has_withdrawn()?).then(|| folder.lock()).transpose()?;
    let _owner = AsOwner::of(folder.path())?;
    septet_replica::remains::erase(&folder.secrets_dir())?;
    say(format_args!("site {} holds no part of the zone key any more", config.id));
    if folder.has_withdrawn()? {
        survivor.set_succeeded(&seal)?;
        survivor.note_step();
        say("it refuses all queries from now on, since it lacks the new cluster's updates");
    }
    Ok(())
}
