//! `septet site init`: a site makes its own keys. Only its card ever leaves it.

use crate::{operator, process::say};
use anyhow::{Context, Result, ensure};
use septet_ledger::{Site, SiteCard};
use septet_server::outside::{NamedClock, Way};
use septet_warden::{Config, Folder, SiteKey, files, witness::WitnessFile};
use std::{
    fs,
    net::{IpAddr, SocketAddr},
    path::{Path, PathBuf},
};

pub(super) const FIRST_INCARNATION: u64 = 1;

/// Who a new site is, and where.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The site's number. The sites of a cluster count from 1
    #[arg(value_parser = clap::value_parser!(u8).range(1..=10))]
    id: Site,
    /// A new or empty folder for the site
    #[arg(long)]
    dir: PathBuf,
    /// The address at which the other sites and registrars reach it
    #[arg(long, value_name = "ADDRESS")]
    host: IpAddr,
    /// The public key that `septet operator keygen --administrator` printed on another machine, or its file
    #[arg(long, value_name = "KEY|FILE")]
    administrator: PathBuf,
    /// The address to listen on, if that is not --host. More can be added in site.toml
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<IpAddr>,
    /// For queries and updates, over UDP and TCP
    #[arg(long, value_name = "PORT", default_value_t = 53)]
    dns_port: u16,
    /// For status and export
    #[arg(long, value_name = "PORT", default_value_t = 5380)]
    http_port: u16,
    /// The first of four TCP ports for the other sites
    #[arg(long, value_name = "PORT", default_value_t = 5320)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=65532))]
    peer_port: u16,
    /// An NTP server on another machine nearby, or `host` for a KVM or VMware host's clock. A virtual machine needs one for fast answers
    #[arg(long, value_name = "ADDRESS[:PORT]|host")]
    timekeeper: Option<NamedClock>,
    /// Nothing ever pauses this machine with its clocks, as a hypervisor can. It then needs no outside clock
    #[arg(long, conflicts_with = "timekeeper")]
    never_paused: bool,
    /// The site.toml of the machine that this one replaces. All its settings are kept that do not describe that machine
    #[arg(long, value_name = "FILE")]
    settings: Option<PathBuf>,
    /// A folder for its witness, on a volume that the machine's snapshots leave out. Required beyond loopback
    #[arg(long, value_name = "DIR")]
    witness: Option<PathBuf>,
    /// Do without a witness, although restoring sites from snapshots can then lose saved updates
    #[arg(long, conflicts_with = "witness")]
    no_witness: bool,
    #[command(flatten)]
    token: Option<super::token::Options>,
}

pub(super) fn run(options: Options) -> Result<()> {
    let Options {
        id,
        dir,
        host,
        administrator,
        listen,
        dns_port,
        http_port,
        peer_port,
        timekeeper,
        never_paused,
        settings,
        witness,
        no_witness,
        token,
    } = options;
    ensure!(!host.is_unspecified(), "others cannot reach {host}: give that as --listen instead");
    // Only the genesis file can tell, so `site join` checks again.
    let may_be_trial = host.is_loopback();
    ensure!(
        witness.is_some() || no_witness || may_be_trial,
        "without a witness, a restore from snapshots can lose saved updates: give --witness DIR, on \
         a volume that snapshots leave out, or accept that risk with --no-witness. See docs/witness.md"
    );
    let administrator = operator::public_key(&administrator)?;
    let old = settings.as_deref().map(Config::read).transpose()?;
    if let Some(old) = old.as_ref().filter(|old| old.id != id) {
        anyhow::bail!("those are the settings of site {}, and this is site {id}", old.id);
    }
    let timekeeper = timekeeper.or(old.as_ref().and_then(|it| it.timekeeper));
    timekeeper.map_or(Ok(()), |it| Way::check_timekeeper(it, may_be_trial))?;
    let folder = claim(dir)?;
    let listen = listen.unwrap_or(host);
    septet_warden::check_durable(&folder, may_be_trial)?;
    if let Some(witness) = &witness {
        hand_over(witness, &folder)?;
        WitnessFile::check_new(
            witness,
            &folder,
            may_be_trial,
            timekeeper.is_some() || !never_paused,
        )?;
    }
    let _owner = files::AsOwner::of(folder.path())?;
    files::create_private_dir(&folder.warden_dir())?;
    let site_key = match token {
        Some(token) => token.settings().and_then(|it| SiteKey::create_in_token(&folder, id, it)),
        None => SiteKey::create(&folder),
    };
    // The folder is left empty, so that the command can be repeated once the token works.
    let site_key =
        site_key.inspect_err(|_| drop(fs::remove_dir_all(folder.warden_dir())))?.public();
    for private in [folder.secrets_dir(), folder.data_dir()] {
        files::create_private_dir(&private)?;
    }
    let member = septet_replica::secrets::create(&folder.secrets_dir(), FIRST_INCARNATION)?;
    folder.set_incarnation(FIRST_INCARNATION)?;
    witness.iter().try_for_each(|dir| WitnessFile::note_new(dir, &folder, may_be_trial))?;

    let config = Config {
        format: None,
        id,
        dns_listen: vec![SocketAddr::new(listen, dns_port)],
        dns_redirected: false,
        http_listen: SocketAddr::new(listen, http_port),
        peer_listen: listen,
        workers: None,
        export_to: Vec::new(),
        timekeeper,
        never_paused: never_paused.then_some(true),
        allow_no_sandbox: None,
        serve_stale: false,
        witness: witness.map(std::path::absolute).transpose()?,
        no_witness,
        transfer_mb_per_s: None,
        memory_mb: None,
        stop_first: false,
        binary: None,
        dns: Default::default(),
        mirrors: None,
    };
    let config = old.into_iter().fold(config, super::settings::carry_over);
    config.save(&folder)?;
    let card =
        SiteCard { id, host, dns_port, http_port, peer_port, site_key, administrator, member };
    files::write_json(&folder.card_file(), &card)?;
    say(format_args!(
        "made site {id}: hand its public card, {}, to whoever runs `septet genesis`",
        folder.card_file().display()
    ));
    say(format_args!("card {}", card_digest(&card)));
    super::settings::tell_clock("the site", config.clock(&folder, &[card]));
    Ok(())
}

/// Lets the site's user write into a witness's folder that root has only just made or mounted.
fn hand_over(witness: &Path, folder: &Folder) -> Result<()> {
    let Some((user, group)) = files::other_owner(folder.path())? else { return Ok(()) };
    if claim(witness.into()).is_ok() {
        nix::unistd::chown(witness, Some(user), Some(group))
            .with_context(|| format!("cannot give {} to user {user}", witness.display()))?;
    }
    Ok(())
}

/// What operators compare before they approve a card.
pub(crate) fn card_digest(card: &SiteCard) -> String {
    let encoded = borsh::to_vec(card).expect("a vector takes any input");
    hex::encode(&blake3::derive_key("septet 1 card", &encoded)[..16])
}

pub(crate) fn claim(dir: PathBuf) -> Result<Folder> {
    let failed = || format!("cannot create {}", dir.display());
    fs::create_dir_all(&dir).and_then(|()| files::sync_entry(&dir)).with_context(failed)?;
    // The root of a fresh file system is as good as empty.
    let mut entries = fs::read_dir(&dir).with_context(failed)?.flatten();
    ensure!(
        entries.all(|entry| entry.file_name() == "lost+found"),
        "{} is not empty, and may hold a site's keys: choose another --dir",
        dir.display()
    );
    Ok(Folder::new(dir))
}
