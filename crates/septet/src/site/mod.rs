//! `septet site`: all that is done to one site, from making its keys to replacing its replica.

mod confirm;
mod forks;
mod init;
mod join;
mod refresh;
mod replace;
pub(crate) mod settings;
mod token;

pub(crate) use confirm::ConfirmDate;
pub(crate) use init::{card_digest, claim};
pub(crate) use join::{ensure_never_ran, install};
pub(crate) use refresh::Refresh;

use crate::{
    process::{self, say},
    progress::Progress,
};
use anyhow::{Context, Result, bail, ensure};
use septet_client::ReplicaEntry;
use septet_ledger::{CannotVote, Site, Status};
use septet_warden::{Config, Folder, Log, control::Request, files};
use std::{
    path::{Path, PathBuf},
    sync::Arc,
};
use tracing::{Level, warn};

/// Where septet.service keeps its site.
const SERVICE_DIR: &str = "/var/lib/septet";

/// What can be done to a site.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Make a site's folder, its keys and its public card
    Init(init::Options),
    /// Check a genesis file, and import the zone that it names
    Join(join::Options),
    /// Learn where the sites are, after one was replaced. On its new machine, this takes the place of `join`
    Replace(replace::Options),
    /// Move a site's key from its file into a PKCS#11 token. The site may be running
    MoveKey(token::MoveOptions),
    /// Use a token once, for a warden or another command
    #[command(hide = true)]
    TokenHelper,
    /// Read and write a witness's files, for a warden or a command
    #[command(hide = true)]
    WitnessHelper {
        /// The main one
        file: PathBuf,
        /// The site's folder
        dir: PathBuf,
        /// The site is on loopback, so the two may share a file system
        #[arg(long)]
        trial: bool,
    },
    /// Check a site's settings, keys and machine. It may be running
    Check {
        /// The site's folder
        #[arg(long, default_value = SERVICE_DIR)]
        dir: PathBuf,
    },
    /// Run a site in the foreground: its warden, which runs its replica
    Run(RunOptions),
    /// Start a site's replica
    Start(Target),
    /// Stop a site's replica. Its warden stays
    Stop(Target),
    /// Replace a site's replica with a clean one now, and wait until that is done
    Recover {
        /// The site
        #[command(flatten)]
        target: Target,
        /// Fetch all state from the other sites, and use nothing on this one's disk
        #[arg(long)]
        cold: bool,
        /// Go on even if the site may hold saved updates that its peers lack, and erase those
        #[arg(long, requires = "cold")]
        erase_fork: bool,
    },
    /// Vouch that a running site's disk was not restored, and that no new cluster has replaced its own
    ConfirmDisk(Target),
    /// Compare a site's disk with its peers. Only `recover --cold` does this
    #[command(hide = true)]
    Compare {
        /// The site's folder
        #[arg(long)]
        dir: PathBuf,
    },
}

/// How to run a warden.
#[derive(Debug, clap::Args)]
pub struct RunOptions {
    /// The site's folder
    #[arg(long)]
    dir: PathBuf,
    /// How often the replica is replaced with a clean one, or `off`
    #[arg(long, value_name = "TIME", default_value_t)]
    refresh: Refresh,
    /// Leave a replica that dies down, until `septet site start`
    #[arg(long)]
    no_restart: bool,
    /// Start no replica until `septet site start`
    #[arg(long)]
    stopped: bool,
    /// Show only warnings and errors. The rest is in site.log
    #[arg(long)]
    quiet: bool,
    /// How many sites have their folders side by side. Only `up` gives this
    #[arg(long, hide = true, default_value_t = 1)]
    sites_on_disk: u8,
    #[command(flatten)]
    confirm_date: ConfirmDate,
    /// Further arguments for the replica command
    #[arg(last = true, hide = true)]
    replica_args: Vec<String>,
}

/// One site.
#[derive(Debug, clap::Args)]
pub struct Target {
    /// The site's number
    id: Site,
    /// The site's folder, or that of `septet up` [default: septet-cluster if that exists, or else /var/lib/septet]
    #[arg(long)]
    dir: Option<PathBuf>,
}

/// Runs the command.
pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Init(options) => init::run(options),
        Command::Join(options) => join::run(options),
        Command::Replace(options) => replace::run(options),
        Command::MoveKey(options) => token::move_key(options),
        Command::TokenHelper => septet_warden::token::run_helper(),
        Command::WitnessHelper { file, dir, trial } => {
            septet_warden::witness::run_helper(file, Folder::new(dir), trial)
        }
        Command::Check { dir } => check(&Folder::open(dir)?),
        Command::Compare { dir } => forks::compare(&Folder::open(dir)?),
        Command::Run(options) => run_warden(options),
        Command::Start(target) => ask(&target, Request::Start),
        Command::ConfirmDisk(target) => match target.find()? {
            folder if folder.has_withdrawn()? => crate::rescue::confirm(folder.path()),
            _ => ask(&target, Request::ConfirmDisk),
        },
        Command::Stop(target) => ask(&target, Request::Stop),
        Command::Recover { target, erase_fork: true, .. } => ask(&target, Request::EraseFork),
        Command::Recover { target, cold, .. } => {
            if cold {
                forks::ensure_covered(&target.find()?)?;
            }
            ask(&target, Request::Recover { cold })
        }
    }
}

fn check(folder: &Folder) -> Result<()> {
    // What root can read, the service may not.
    let _owner = files::AsOwner::of(folder.path())?;
    for warning in septet_warden::check(folder)? {
        process::note(format_args!("warning: {warning}"));
    }
    let septet_warden::Handout { config, genesis, .. } = septet_warden::Handout::load(folder)?;
    settings::tell_clock("the site", config.clock(folder, &genesis.sites));
    // The other reasons pass by themselves, or have been tested above.
    let lasts = |it: &CannotVote| {
        !matches!(it, CannotVote::CatchingUp | CannotVote::NotInRoster | CannotVote::WitnessLate)
    };
    if let Some(reason) = own_status(&config).and_then(|it| it.cannot_vote).filter(lasts) {
        bail!("the site runs, and cannot vote: {}", reason.advice());
    }
    say(format_args!("{} is valid, and the site can run", folder.config_file().display()));
    Ok(())
}

/// Fails if a warden would leave files in `folder` that its owner cannot use.
pub(crate) fn ensure_own(folder: &Path) -> Result<()> {
    let Some((user, _)) = files::other_owner(folder)? else { return Ok(()) };
    bail!(
        "{} belongs to user {user}, who could not read what this run would write: start the \
         service, or run this as that user",
        folder.display()
    )
}

fn run_warden(options: RunOptions) -> Result<()> {
    let RunOptions {
        dir,
        refresh,
        no_restart,
        stopped,
        quiet,
        sites_on_disk,
        confirm_date,
        mut replica_args,
    } = options;
    replica_args.extend(confirm_date.replica_arg()?);
    let folder = Folder::open(dir)?;
    // A site that has withdrawn writes nothing but its log.
    if !folder.has_withdrawn().unwrap_or(false) {
        ensure_own(folder.path())?;
    }
    let id = Config::load_or_last_good(&folder)?.id;
    let (log, warnings) = files::AsOwner::of(folder.path()).map(|_owner| Log::open(&folder))?;
    let log = Arc::new(log);
    process::log_to_file(log.clone(), if quiet { Level::WARN } else { Level::INFO });
    warnings.iter().for_each(|warning| warn!("{warning}"));
    if folder.has_withdrawn()? {
        return crate::rescue::serve(folder.path());
    }
    let (restart, Refresh(refresh)) = (!no_restart, refresh);
    let options = septet_warden::Options { replica_args, restart, stopped, refresh, sites_on_disk };
    septet_warden::run(folder, options, log).with_context(|| format!("site {id}"))
}

/// What the site's replica says of itself, if one answers.
fn own_status(config: &Config) -> Option<Status> {
    let http = config.http_listen;
    septet_client::status_of(&ReplicaEntry::remote(config.id, http.ip(), 0, http.port()))
}

fn ask(target: &Target, request: Request) -> Result<()> {
    let id = target.id;
    let mut progress = None;
    let mut show = |what: &str, done| {
        progress.get_or_insert_with(Progress::new).show(&format!("site {id}: {what}"), done);
    };
    let report = request.send(&target.find()?, &mut show).with_context(|| format!("site {id}"))?;
    drop(progress);
    match (report, request) {
        (Some(report), _) => say(format_args!("site {id}: {report}")),
        (None, Request::Stop) => say(format_args!("site {id}: nothing runs")),
        (None, _) => {
            bail!("site {id} has no warden running: use `septet up` or `septet site run`")
        }
    }
    Ok(())
}

impl Target {
    fn find(&self) -> Result<Folder> {
        let trial = Path::new(crate::up::DEFAULT_DIR);
        let usual = if trial.exists() { trial } else { Path::new(SERVICE_DIR) };
        let (id, dir) = (self.id, self.dir.as_deref().unwrap_or(usual));
        let candidates = [Folder::new(dir), crate::up::site_folder(dir, id)];
        let folder = candidates.into_iter().find(Folder::holds_site).with_context(|| {
            format!("{} holds no site {id} that this user can read: check --dir", dir.display())
        })?;
        let found = Config::load_or_last_good(&folder)?.id;
        ensure!(found == id, "{} holds site {found}, not site {id}", folder.path().display());
        Ok(folder)
    }
}
