//! `septet site join`: a site checks the genesis for itself, and imports the zone.

use super::init::FIRST_INCARNATION;
use crate::{founding_bundle::FoundingFiles, genesis, import, process::say};
use anyhow::{Context, Result, ensure};
use septet_ledger::{Cluster, Genesis, SiteCard};
use septet_warden::{Config, Folder, files, witness::WitnessFile};
use septet_zone::Trie;
use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    process::Command,
};

/// The folder that deploy/septet.service names.
const SERVICE_DIR: &str = "/var/lib/septet";

/// The public files from which a site starts.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The site's folder, from `septet site init`
    #[arg(long)]
    dir: PathBuf,
    /// The file that `septet genesis --bundle` wrote, in place of the next three
    #[arg(long, value_name = "FILE", conflicts_with = "FoundingFiles")]
    #[arg(required_unless_present = "genesis")]
    bundle: Option<PathBuf>,
    #[command(flatten)]
    files: Option<FoundingFiles>,
    /// Then check the site, and enable and start septet.service
    #[arg(long)]
    start: bool,
}

pub(super) fn run(options: Options) -> Result<()> {
    let (folder, dir) = (Folder::open(&options.dir)?, options.dir.display());
    ensure!(
        !options.start || fs::canonicalize(&options.dir).ok() == fs::canonicalize(SERVICE_DIR).ok(),
        "septet.service runs the site in {SERVICE_DIR}, and not in {dir}: leave out --start"
    );
    let lock = folder.lock()?;
    ensure!(
        !files::exists(&folder.genesis_file())?,
        "{dir} has already joined a cluster: run it with `septet site run`"
    );
    ensure_never_ran(&folder)?;
    match options.bundle {
        Some(bundle) => {
            // A zone file can be too large for /tmp.
            let beside = bundle.parent().unwrap_or(Path::new("."));
            let scratch = tempfile::tempdir_in(beside).or_else(|_| tempfile::tempdir())?;
            join(&folder, &FoundingFiles::unpack(&bundle, &scratch)?)?;
        }
        None => join(&folder, &options.files.context("give --bundle or --genesis")?)?,
    }
    drop(lock);
    if !options.start {
        say(format_args!(
            "next, if every site shows that fingerprint: septet site run --dir {}",
            crate::text::quoted(folder.path())
        ));
        return Ok(());
    }
    start_service(&folder).context(
        "the site has joined, but does not run. Once that is mended: systemctl enable --now septet",
    )
}

fn start_service(folder: &Folder) -> Result<()> {
    super::check(folder)?;
    let status = Command::new("systemctl").args(["enable", "--now", "septet"]).status();
    ensure!(status.context("cannot run systemctl")?.success(), "systemctl has failed");
    say("septet.service is enabled, and runs");
    Ok(())
}

fn join(folder: &Folder, given: &FoundingFiles) -> Result<()> {
    let (genesis, genesis_file) = (genesis::load(&given.genesis)?, given.genesis.display());
    let card: SiteCard = files::read_json(&folder.card_file())?;
    ensure!(
        genesis.sites.contains(&card),
        "{genesis_file} does not hold this site's card as it is in {}: have it made again",
        folder.card_file().display()
    );

    let owners = genesis::owners_in(&genesis, given.owners.as_deref())?;
    let origin = import::parse_name(&genesis.origin)?;
    let zone = import::from_file(&given.zone, &origin, &owners, import::Flaws::Warn)?;
    ensure!(
        zone.trie.root() == genesis.zone_digest,
        "the zone or its owners differ from those that {genesis_file} names: \
         give the same --zone and --owners that `septet genesis` was given"
    );
    install(folder, &genesis, [&zone.trie, &Trie::default()])?;
    say(format_args!("site {} has joined {}", card.id, genesis.origin));
    crate::backup::note_rights(&genesis);
    say(genesis::fingerprint(&genesis));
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

/// Fails if the witness of a site that is about to join could not vouch for it.
pub(super) fn check_witness(folder: &Folder, config: &Config, genesis: &Genesis) -> Result<()> {
    let Some(dir) = config.witness.as_ref().map(|it| folder.path().join(it)) else { return Ok(()) };
    WitnessFile::check_new(
        &dir,
        folder,
        config.is_trial(&genesis.sites),
        config.may_be_paused(&genesis.sites),
    )
}

/// Stores the zone and the books, and then the genesis, whose presence says that the site has joined.
pub(crate) fn install(folder: &Folder, genesis: &Genesis, tries: [&Trie; 2]) -> Result<()> {
    let config = Config::load(folder)?;
    septet_warden::check_durable(folder, config.is_trial(&genesis.sites))?;
    check_witness(folder, &config, genesis)?;
    septet_warden::check_routes(config.id, &Vec::from_iter(&genesis.sites))?;
    let _owner = files::AsOwner::of(folder.path())?;
    septet_replica::process::prepare(&folder.data_dir(), folder.incarnation()?, tries)?;
    let witness = WitnessFile::of(folder, &config, &Cluster::new(genesis.clone())?)?;
    witness.map_or(Ok(()), |it| it.admit_founder(folder))?;
    files::write_json(&folder.genesis_file(), genesis)
}
