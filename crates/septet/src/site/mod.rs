//! `septet site`: all that is done to one site, from making its keys to stopping its replica.

mod init;
mod join;

pub(crate) use join::install;

use crate::process::{self, say};
use anyhow::{Context, Result, bail, ensure};
use septet_ledger::Site;
use septet_warden::{Config, Folder, Log, control::Request};
use std::{
    env,
    path::{Path, PathBuf},
    sync::Arc,
};
use tracing::Level;

/// What can be done to a site.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Make a site's folder, its keys and its public card
    Init(init::Options),
    /// Check a genesis file, and import the zone that it names
    Join(join::Options),
    /// Run a site in the foreground: its warden, which runs its replica
    Run(RunOptions),
    /// Start a site's replica
    Start(Target),
    /// Stop a site's replica. Its warden stays
    Stop(Target),
}

/// How to run a warden.
#[derive(Debug, clap::Args)]
pub struct RunOptions {
    /// The site's folder
    #[arg(long)]
    dir: PathBuf,
    /// Leave a replica that dies down, until `septet site start`
    #[arg(long)]
    no_restart: bool,
    /// Start no replica until `septet site start`
    #[arg(long)]
    stopped: bool,
    /// Show only warnings and errors. The rest is in site.log
    #[arg(long)]
    quiet: bool,
    /// Further arguments for the replica command
    #[arg(last = true, hide = true)]
    replica_args: Vec<String>,
}

/// One site.
#[derive(Debug, clap::Args)]
pub struct Target {
    /// The site's number
    id: Site,
    /// The site's folder, or that of `septet up`
    #[arg(long, default_value = crate::up::DEFAULT_DIR)]
    dir: PathBuf,
}

/// Runs the command.
pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Init(options) => init::run(options),
        Command::Join(options) => join::run(options),
        Command::Run(options) => run_warden(options),
        Command::Start(target) => ask(&target, Request::Start),
        Command::Stop(target) => ask(&target, Request::Stop),
    }
}

fn run_warden(options: RunOptions) -> Result<()> {
    let RunOptions { dir, no_restart, stopped, quiet, replica_args } = options;
    let folder = Folder::open(dir)?;
    let config = Config::load(&folder)?;
    let log = Arc::new(Log::open(&folder)?);
    process::log_to_file(log.clone(), if quiet { Level::WARN } else { Level::INFO });
    let program = env::current_exe().context("cannot find this executable")?;
    let options = septet_warden::Options { program, replica_args, restart: !no_restart, stopped };
    let id = config.id;
    septet_warden::run(folder, config, options, log).with_context(|| format!("site {id}"))
}

fn ask(&Target { id, ref dir }: &Target, request: Request) -> Result<()> {
    let report = request.send(&find(id, dir)?).with_context(|| format!("site {id}"))?;
    match (report, request) {
        (Some(report), _) => say(format_args!("site {id}: {report}")),
        (None, Request::Stop) => say(format_args!("site {id}: nothing runs")),
        (None, Request::Start) => {
            bail!("site {id} has no warden running: use `septet up` or `septet site run`")
        }
    }
    Ok(())
}

fn find(id: Site, dir: &Path) -> Result<Folder> {
    let candidates = [Folder::new(dir), crate::up::site_folder(dir, id)];
    let folder = candidates.into_iter().find(|folder| folder.config_file().exists());
    let folder = folder.with_context(|| format!("{} holds no site {id}", dir.display()))?;
    let found = Config::load(&folder)?.id;
    ensure!(found == id, "{} holds site {found}, not site {id}", folder.path().display());
    Ok(folder)
}
