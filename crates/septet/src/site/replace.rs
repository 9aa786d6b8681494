//! `septet site replace`: a site notes that the operators have given a site another machine.
//!
//! A running replica learns that from the log. The note is for one that starts with nothing but
//! the genesis file, and for the new machine's warden, whose key that file does not name.

use crate::{genesis, process::say};
use anyhow::{Context, Result, ensure};
use septet_ledger::{Cluster, SiteCard};
use septet_warden::{Folder, files, replacement};
use std::{fs, path::PathBuf};

/// Which replacements, at which site.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The approved and submitted files, oldest first. A new machine needs all there have been
    #[arg(value_name = "FILE", required = true)]
    mandates: Vec<PathBuf>,
    /// This site's folder
    #[arg(long)]
    dir: PathBuf,
    /// The cluster's genesis file, on a new machine
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
}

pub(super) fn run(Options { mandates, dir, genesis }: Options) -> Result<()> {
    let folder = Folder::open(&dir)?;
    let is_new = !folder.genesis_file().exists();
    let cluster = match is_new {
        true => genesis::load_cluster(&genesis.context("a new machine needs --genesis")?)?,
        false => Cluster::new(folder.genesis()?)?,
    };
    for path in &mandates {
        let card = replacement(&cluster, path)?;
        files::write(&folder.replacement_file(card.id), files::read(path)?)?;
        say(format_args!("site {} is now at {}", card.id, card.host));
    }
    if is_new {
        join(&folder, &cluster)?;
        say(genesis::fingerprint(&cluster.genesis));
        say(format_args!("next: septet site run --dir {}", dir.display()));
    }
    Ok(())
}

fn join(folder: &Folder, cluster: &Cluster) -> Result<()> {
    let card: SiteCard = files::read_json(&folder.card_file())?;
    ensure!(
        folder.replaced(&cluster.genesis)?.contains(&card),
        "none of these files holds this site's card as it is in {}",
        folder.card_file().display()
    );
    // No roster names the incarnation that `site init` made. Finding none, the warden makes one.
    let unused = folder.secrets_dir().join(card.member.incarnation.to_string());
    if unused.exists() {
        fs::remove_dir_all(&unused).with_context(|| format!("cannot remove {unused:?}"))?;
    }
    files::write_json(&folder.genesis_file(), &cluster.genesis)
}
