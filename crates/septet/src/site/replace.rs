//! `septet site replace`: a site stores the cluster's newest roster, after a site has moved.
//!
//! A running site learns that from the log, and stores it by itself. The command is for a new
//! machine, whose key the genesis file does not name, and for a site that was away too long.

use super::join::ensure_never_ran;
use crate::{genesis, process::say, roster};
use anyhow::{Context, Result, ensure};
use septet_ledger::{Cluster, Roster, SiteCard, Tenure};
use septet_warden::{
    Folder,
    files::{self, AsOwner},
};
use std::{fs, path::PathBuf};

/// Which site, and whom it asks.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// This site's folder
    #[arg(long)]
    dir: PathBuf,
    /// The cluster's genesis file, on a new machine
    #[arg(long, value_name = "FILE", requires = "cluster")]
    genesis: Option<PathBuf>,
    /// The cluster's cluster.json [default: ask the sites where this one last knew them]
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
}

pub(super) fn run(Options { dir, genesis, cluster: cluster_file }: Options) -> Result<()> {
    let folder = Folder::open(&dir)?;
    let is_new = !files::exists(&folder.genesis_file())?;
    let cluster = match is_new {
        true => genesis::load_cluster(&genesis.context("a new machine needs --genesis")?)?,
        false => folder.cluster()?,
    };
    // This command is also the cure for a damaged file.
    let (known, known_height) =
        folder.roster(&cluster).ok().flatten().unwrap_or((Roster::at_genesis(&cluster.genesis), 0));
    let sites = match cluster_file {
        Some(path) => septet_client::Cluster::load(path)?,
        None => roster::sites_at(&cluster, &known.sites),
    };
    if is_new {
        cluster.pin(sites.zone_key()?);
    }
    let (roster, proof) = roster::fetch(&cluster, &sites)
        .context("no site shows this cluster's roster: check --cluster, and the HTTP ports")?;
    ensure!(proof.height() >= known_height, "the sites that answer are behind: try again later");

    let card: SiteCard = files::read_json(&folder.card_file())?;
    let tenure = roster.tenure(&card.site_key);
    ensure!(
        tenure != Tenure::Absent,
        "the roster does not have this machine's card, so nothing was changed: either no order for \
         it has been submitted and done, or site {} has since been given to another machine",
        card.id
    );
    if is_new {
        super::join::check_witness(
            &folder,
            &septet_warden::Config::load(&folder)?,
            &cluster.genesis,
        )?;
    }
    if is_new && tenure == Tenure::Pending {
        discard_first_incarnation(&folder, &card)?;
    }
    folder.set_roster(&cluster, &proof)?;
    roster.sites.iter().for_each(|card| say(format_args!("site {} is at {}", card.id, card.host)));
    if let Some(SiteCard { id, host, .. }) = roster.pending.map(|pending| pending.card) {
        say(format_args!("site {id} moves to {host} once that machine has caught up"));
    }
    if is_new { join(&folder, &cluster) } else { Ok(()) }
}

/// No roster names the incarnation that `site init` made. Finding none, the warden makes one.
fn discard_first_incarnation(folder: &Folder, card: &SiteCard) -> Result<()> {
    ensure_never_ran(folder)?;
    let _owner = AsOwner::of(folder.path())?;
    let unused = folder.secrets_dir().join(card.member.incarnation.to_string());
    if unused.exists() {
        fs::remove_dir_all(&unused).with_context(|| format!("cannot remove {unused:?}"))?;
    }
    Ok(())
}

fn join(folder: &Folder, cluster: &Cluster) -> Result<()> {
    files::write_json(&folder.genesis_file(), &cluster.genesis)?;
    say(genesis::fingerprint(&cluster.genesis));
    let config = septet_warden::Config::load(folder)?;
    if config.dns == Default::default() && config.mirrors.is_none() {
        crate::process::note(format_args!(
            "note: {} has no mirrors, secondaries or other [dns] settings. If the old machine had \
             any, copy them before the site runs",
            folder.config_file().display()
        ));
    }
    super::settings::tell_clock("the site", config.clock(folder, &cluster.genesis.sites));
    say(format_args!("next: septet site run --dir {}", files::quoted(folder.path())));
    Ok(())
}
