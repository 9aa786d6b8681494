//! `septet mirror`: a machine that answers queries for a site, and holds no share of the key.

use crate::{
    process::{self, say},
    site::Refresh,
};
use anyhow::{Context, Result, ensure};
use ed25519_dalek::SigningKey;
use septet_follower::Node;
use septet_ledger::{Cluster, MirrorCard, Site};
use septet_mirror::Mirror;
use septet_replica::process::{MirrorSetup, run_mirror};
use septet_server::{Journal, Sockets, outside::NamedClock, read_address};
use septet_warden::{Log, MirrorConfig, MirrorFolder, MirrorHandout, files};
use std::{
    fs::File,
    io,
    net::{IpAddr, SocketAddr},
    path::PathBuf,
    sync::Arc,
    time::SystemTime,
};
use tracing::{Level, warn};

/// The first of the two ports on which a site takes its mirrors' calls, unless it is told another.
const DEFAULT_FEED_PORT: u16 = 5330;

/// Over an hour at 300 updates a second.
const DEFAULT_IXFR_MB: u32 = 1_500;

/// What to do with a mirror.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Make a mirror's folder and key, and print the lines with which its site admits it
    Init(InitOptions),
    /// Run a mirror, in the foreground
    Run(RunOptions),
    /// Answer queries. Only `mirror run` does this
    #[command(hide = true)]
    Serve,
}

/// Who a new mirror is, and where.
#[derive(Debug, clap::Args)]
pub struct InitOptions {
    /// Its name in the status, in logs and in NSID: letters, digits, dots and hyphens
    name: String,
    /// A new or empty folder for the mirror
    #[arg(long)]
    dir: PathBuf,
    /// The cluster's genesis.json
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The site for which it answers
    #[arg(long, value_name = "ID")]
    site: Site,
    /// The address from which its calls reach that site
    #[arg(long, value_name = "ADDRESS")]
    host: IpAddr,
    /// Where that site takes its mirrors' calls [default: its address in the genesis, and port 5330]
    #[arg(long, value_name = "ADDRESS[:PORT]", value_parser = read_address::<DEFAULT_FEED_PORT>)]
    replica: Option<SocketAddr>,
    /// Where it takes queries. May be repeated [default: port 53 of --host]
    #[arg(long, value_name = "ADDRESS[:PORT]", value_parser = read_address::<53>)]
    listen: Vec<SocketAddr>,
    /// For status, metrics and health, on --host
    #[arg(long, value_name = "PORT", default_value_t = 5380)]
    http_port: u16,
    /// An NTP server on another machine nearby, or `host` for a KVM or VMware host's clock. Without an outside clock, each batch of queries waits for the site
    #[arg(long, value_name = "ADDRESS[:PORT]|host")]
    timekeeper: Option<NamedClock>,
}

/// How to run a mirror.
#[derive(Debug, clap::Args)]
pub struct RunOptions {
    /// The mirror's folder
    #[arg(long)]
    dir: PathBuf,
    /// How often its process is replaced with a clean one, or `off`
    #[arg(long, value_name = "TIME", default_value_t)]
    refresh: Refresh,
    /// Show only warnings on standard error. mirror.log has the rest
    #[arg(long)]
    quiet: bool,
}

/// Runs the command.
pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Init(options) => init(options),
        Command::Run(options) => run_warden(options),
        Command::Serve => serve(),
    }
}

fn init(options: InitOptions) -> Result<()> {
    let InitOptions { name, dir, genesis, site, host, replica, listen, http_port, timekeeper } =
        options;
    ensure!(!host.is_unspecified(), "no call comes from {host}: give that as --listen instead");
    let genesis = crate::genesis::load(&genesis)?;
    let card = genesis.sites.iter().find(|card| card.id == site);
    let card = card.with_context(|| format!("the genesis file has no site {site}"))?;
    let replica = replica.unwrap_or((card.host, DEFAULT_FEED_PORT).into());
    let config = MirrorConfig {
        dns_listen: if listen.is_empty() { vec![(host, 53).into()] } else { listen },
        timekeeper,
        ..new_config(name, site, replica, (host, http_port).into())
    };
    let folder = MirrorFolder(crate::site::claim(dir)?.path().into());
    let _owner = files::AsOwner::of(&folder.0)?;
    folder.create(&genesis, &config)?;
    let MirrorCard { name, key, .. } = folder.load()?.card(host);
    say(format_args!(
        "# Made mirror {name}. Add this to the end of site {site}'s site.toml, and run `septet site recover {site}` there.\n\
         # Leave the first two lines out if the site has them already.\n\
         [mirrors]\nlisten = \"{replica}\"\n\n\
         [[mirrors.admit]]\nname = \"{name}\"\nhost = \"{host}\"\nkey = \"{}\"",
        hex::encode(key)
    ));
    crate::site::settings::tell_clock("the mirror", config.clock(&genesis));
    Ok(())
}

/// The settings of a mirror that has no DNS address yet.
pub(crate) fn new_config(
    name: String,
    site: Site,
    replica: SocketAddr,
    http_listen: SocketAddr,
) -> MirrorConfig {
    let (format, dns_listen, workers, memory_mb, ixfr_mb, dns) = Default::default();
    MirrorConfig {
        format,
        name,
        site,
        replica,
        dns_listen,
        http_listen,
        workers,
        memory_mb,
        ixfr_mb,
        timekeeper: None,
        never_paused: None,
        dns,
    }
}

fn run_warden(RunOptions { dir, refresh, quiet }: RunOptions) -> Result<()> {
    if dir.is_dir() {
        crate::site::ensure_own(&dir)?;
    }
    let folder = MirrorFolder(dir);
    let name = folder.load()?.config.name;
    let (log, warnings) = Log::at(folder.log_file());
    let log = Arc::new(log);
    process::log_to_file(log.clone(), if quiet { Level::WARN } else { Level::INFO });
    warnings.iter().for_each(|warning| warn!("{warning}"));
    septet_warden::run_mirror(folder, refresh.0, log).with_context(|| format!("mirror {name}"))
}

fn serve() -> Result<()> {
    let (dns, http) = Sockets::inherit()?;
    process::log_to_stderr();
    septet_server::make_room_for_files().context("cannot raise the limit on open files")?;
    let mut line = String::new();
    io::stdin().read_line(&mut line).context("cannot hear the warden")?;
    let MirrorHandout {
        config,
        genesis,
        key,
        roster,
        has_missed_a_pause,
        booted_ms,
        inheritance,
        bequest,
    } = serde_json::from_str(&line).context("a mirror must be started by `septet mirror run`")?;
    let adopt = |pipe: Option<i32>| pipe.map(|it| septet_server::adopt(it).map(File::from));
    let (inheritance, bequest) = (adopt(inheritance).transpose()?, adopt(bequest).transpose()?);

    let (way, clock) = config.clock(&genesis).open();
    // Rule: no thread has been started yet, so this binds them all.
    septet_warden::limit_mirrors_resources(&config)?;
    let calls = [0, 1].map(|parity| septet_mirror::feed_address(config.replica, parity).port());
    for gap in septet_warden::confine_to_network(&calls)? {
        warn!("this mirror is confined like a replica, and here {}", gap.warning());
    }
    let (cluster, uptime) = (Arc::new(Cluster::new(genesis)?), Arc::new(septet_server::uptime));
    let mut node = Node::new(cluster, config.site, uptime, Arc::new(SystemTime::now))?;
    node.since_boot = Arc::new(septet_server::since_boot);
    let mut mirror = Mirror::new(node, &SigningKey::from_bytes(&key), config.replica);
    mirror.booted_ms = booted_ms;
    mirror.node.clock_way.get_or_init(|| way);
    clock.start(&mirror.exposed).context("cannot start the outside clock")?;
    if has_missed_a_pause {
        mirror.exposed.distrust_clock();
    }
    let has_secondaries = config.dns.secondaries != Default::default();
    let ixfr_mb = config.ixfr_mb.unwrap_or(if has_secondaries { DEFAULT_IXFR_MB } else { 0 });
    let journal = Journal::new(ixfr_mb as usize * 1_000_000, septet_protocol::are_of_one_history);
    mirror.journal = Some(journal.into());
    if let Ok(roster) = borsh::from_slice(&roster) {
        mirror.see(roster);
    }
    let mut settings = config.dns;
    settings.nsid.get_or_insert(config.name);
    run_mirror(MirrorSetup { mirror, dns, settings, http, inheritance, bequest })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 1404. Only root can give a folder away, and to anyone else `/` is another's.
    #[test]
    fn a_mirror_does_not_run_in_another_users_folder() {
        let own = tempfile::tempdir().unwrap();
        let is_given_away = std::os::unix::fs::chown(&own, Some(65_534), None).is_ok();
        let dir = if is_given_away { own.path().into() } else { "/".into() };
        let error = run_warden(RunOptions { dir, refresh: Refresh(None), quiet: true });
        assert!(error.unwrap_err().to_string().contains("belongs to user"));
    }
}
