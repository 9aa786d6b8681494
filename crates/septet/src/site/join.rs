//! `septet site join`: a site checks the genesis for itself, and imports the zone.

use super::init::FIRST_INCARNATION;
use crate::{genesis, import, process::say};
use anyhow::{Context, Result, ensure};
use septet_ledger::{Genesis, SiteCard};
use septet_warden::{Config, Folder, files};
use septet_zone::Trie;
use std::{fs, io::ErrorKind, path::PathBuf};

/// The public files from which a site starts.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The site's folder, from `septet site init`
    #[arg(long)]
    dir: PathBuf,
    /// The file that `septet genesis` wrote
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The zone file that it was given
    #[arg(long, value_name = "FILE")]
    zone: PathBuf,
    /// The owners file that it was given, if any
    #[arg(long, value_name = "FILE")]
    owners: Option<PathBuf>,
}

pub(super) fn run(options: Options) -> Result<()> {
    let folder = Folder::open(&options.dir)?;
    let _lock = folder.lock()?;
    let (dir, genesis_file) = (options.dir.display(), options.genesis.display());
    ensure!(
        !files::exists(&folder.genesis_file())?,
        "{dir} has already joined a cluster: run it with `septet site run`"
    );
    ensure_never_ran(&folder)?;
    let genesis = genesis::load(&options.genesis)?;
    let card: SiteCard = files::read_json(&folder.card_file())?;
    ensure!(
        genesis.sites.contains(&card),
        "{genesis_file} does not hold this site's card as it is in {}: have it made again",
        folder.card_file().display()
    );

    let owners = genesis::owners_in(&genesis, options.owners.as_deref())?;
    let origin = import::parse_name(&genesis.origin)?;
    let zone = import::from_file(&options.zone, &origin, &owners, import::Flaws::Warn)?;
    ensure!(
        zone.trie.root() == genesis.zone_digest,
        "the zone or its owners differ from those that {genesis_file} names: \
         give the same --zone and --owners that `septet genesis` was given"
    );
    install(&folder, &genesis, [&zone.trie, &Trie::default()])?;
    say(format_args!("site {} has joined {}", card.id, genesis.origin));
    say(genesis::fingerprint(&genesis));
    say(format_args!("next, if every site shows that fingerprint: septet site run --dir {dir}"));
    Ok(())
}

/// Fails if a replica has run in `folder`. Its genesis file is then only missing, and joining
/// again would put the first state in place of what it has saved since.
pub(crate) fn ensure_never_ran(folder: &Folder) -> Result<()> {
    let first = FIRST_INCARNATION.to_string();
    let list = |dir: PathBuf| {
        let entries = match fs::read_dir(&dir) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            entries => entries.and_then(Iterator::collect),
        };
        entries.with_context(|| format!("cannot list {}", dir.display()))
    };
    let mut secrets = list(folder.secrets_dir())?.into_iter();
    let has_stored =
        files::exists(&folder.zone_key_file())? && !list(folder.data_dir())?.is_empty();
    ensure!(
        !has_stored
            && secrets
                .all(|entry| [&first, "lost+found"].iter().any(|it| entry.file_name() == **it)),
        "{} has already run in a cluster: copy genesis.json back into it from another site",
        folder.path().display()
    );
    Ok(())
}

/// Stores the zone and the books, and then the genesis, whose presence says that the site has joined.
pub(crate) fn install(folder: &Folder, genesis: &Genesis, tries: [&Trie; 2]) -> Result<()> {
    let config = Config::load(folder)?;
    septet_warden::check_durable(folder, config.peer_listen)?;
    septet_warden::check_routes(config.id, &Vec::from_iter(&genesis.sites))?;
    let _owner = files::AsOwner::of(folder.path())?;
    septet_replica::process::prepare(&folder.data_dir(), folder.incarnation()?, tries)?;
    files::write_json(&folder.genesis_file(), genesis)
}
