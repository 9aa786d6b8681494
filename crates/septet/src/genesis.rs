//! `septet genesis`: cards, a zone and registrars' public keys make a cluster's founding document.

use crate::{
    backup::{self, Registrars},
    founding_bundle::FoundingFiles,
    import::{self, Flaws},
    owners::{Owners, Strangers},
    paths,
    process::{note, say},
    registrar,
    wholeness::{Counts, is_of_trial},
};
use anyhow::{Context, Result, ensure};
use septet_ledger::{
    Delays, Genesis, Rights, SerialPeriod, Settings, SiteCard, keys::Algorithm, operators::Operator,
};
use septet_warden::files;
use septet_zone::Name;
use std::{
    fs::File,
    io::Read,
    path::{Path, PathBuf},
    time::Duration,
};

/// What a cluster is founded on. All of it is public.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The zone's name
    #[arg(long, value_name = "NAME", value_parser = import::parse_name)]
    origin: Name,
    /// The zone file
    #[arg(long, value_name = "FILE")]
    zone: PathBuf,
    /// Lines of `name registrar`. Names that are not listed belong to the first registrar
    #[arg(long, value_name = "FILE")]
    owners: Option<PathBuf>,
    #[command(flatten)]
    counts: Counts,
    /// The card.json of each of 4, 7 or 10 sites
    #[arg(long, value_name = "FILE", num_args = 1.., required = true)]
    cards: Vec<PathBuf>,
    /// The public K*.key file of each registrar
    #[arg(long, value_name = "FILE", num_args = 1..)]
    #[arg(required_unless_present = "restore_registrars")]
    registrars: Vec<PathBuf>,
    /// A backup's file `registrars`, with their keys, roles and limits. A key in --registrars replaces
    /// the one of the same name
    #[arg(long, value_name = "FILE")]
    restore_registrars: Option<PathBuf>,
    /// The public file of each of the three operators
    #[arg(long, value_name = "FILE", num_args = 3, required = true)]
    operators: Vec<PathBuf>,
    #[command(flatten)]
    timing: Timing,
    /// Where to write it
    #[arg(long, value_name = "FILE", default_value = "genesis.json")]
    out: PathBuf,
    /// Also pack it with the zone and the owners into one tar file, for `septet site join --bundle`
    #[arg(long, value_name = "FILE")]
    bundle: Option<PathBuf>,
}

/// The options that become a cluster's [`Settings`].
#[derive(Debug, clap::Args)]
pub struct Timing {
    /// How long a signature is valid [default: 14d]
    #[arg(long, value_name = "TIME", value_parser = crate::values::duration)]
    signature_lifetime: Option<Duration>,
    /// The worst one-way delay expected between two sites [default: 25ms]
    #[arg(long, value_name = "TIME", value_parser = crate::values::duration)]
    pub site_delay: Option<Duration>,
    /// In place of --site-delay: the round trip between each two sites, as in deploy/world.csv
    #[arg(long, value_name = "FILE", value_parser = read_delays, conflicts_with = "site_delay")]
    pub delays: Option<Delays>,
    /// What timeouts allow beyond the delays, for flushes, computing and jitter [default: 60ms]
    #[arg(long, value_name = "TIME", value_parser = crate::values::duration)]
    slack: Option<Duration>,
    /// Raise the serial at most once in this time, such as 30s, so that denials seldom wait for it.
    /// With `off` each change of the zone raises it, as RFC 2136 asks [default: about 200 times the
    /// longest delay if that is over 25ms, or else off]
    #[arg(long, value_name = "TIME|off", value_parser = parse_serial_period)]
    pub(crate) serial_period: Option<SerialPeriod>,
    /// The zone key's DNSSEC algorithm: 13 for ECDSA on P-256, or 15 for Ed25519. Three sites can
    /// renew signatures in a rescue only with 15 [default: 15]
    #[arg(long, value_name = "13|15")]
    pub(crate) algorithm: Option<Algorithm>,
}

/// Reads the value of `--serial-period`.
pub fn parse_serial_period(text: &str) -> Result<SerialPeriod> {
    if text.eq_ignore_ascii_case("off") {
        return Ok(SerialPeriod::OFF);
    }
    let length = crate::values::duration(text).map_err(|cause| {
        anyhow::anyhow!("the serial period must be `off`, or a time such as 3s: {cause}")
    })?;
    Ok(SerialPeriod::new(length)?)
}

/// Reads the file of `--delays`.
pub fn read_delays(path: &str) -> Result<Delays> {
    let mut text = Vec::new();
    import::decoded(File::open(path)?).read_to_end(&mut text)?;
    Ok(String::from_utf8_lossy(&text).parse()?)
}

impl Timing {
    /// Overrides `base` with what was given. [`Genesis::check`] refuses what is out of range.
    pub fn applied_to(&self, base: Settings) -> Settings {
        let saturate = |number: u128| number.try_into().unwrap_or(u32::MAX);
        let lifetime_s = self.signature_lifetime.map(|time| saturate(time.as_secs().into()));
        let delays = self.delays.or(self.site_delay.map(Delays::uniform));
        let slack_ms = self.slack.map(|time| time.as_millis().try_into().unwrap_or(u16::MAX));
        Settings {
            signature_lifetime_s: lifetime_s.unwrap_or(base.signature_lifetime_s),
            delays: delays.unwrap_or(base.delays),
            slack_ms: slack_ms.unwrap_or(base.slack_ms),
        }
    }
}

/// Runs the command.
pub fn run(options: Options) -> Result<()> {
    let Options { origin, out, .. } = &options;
    paths::ensure_free(out)?;
    if let Some(bundle) = &options.bundle {
        ensure!(!bundle.exists(), "{} exists: choose another --bundle", bundle.display());
        let is_pipe = |path: &PathBuf| path.metadata().is_ok_and(|it| !it.is_file());
        ensure!(
            !options.owners.iter().chain([&options.zone]).any(is_pipe),
            "--bundle reads the zone and the owners a second time, so they must be ordinary files"
        );
    }
    let (cards, operators): (Vec<SiteCard>, _) =
        (paths::read_all(&options.cards)?, paths::read_all(&options.operators)?);
    let is_trial = cards.iter().zip(&options.cards).all(|(it, path)| is_of_trial(&it.host, path));
    let registrars = options.registrars.iter().map(|path| registrar::load_public(path));
    let restored = Registrars::load(options.restore_registrars.as_deref(), origin)?;
    let registrars = restored.clone().with_keys(registrars.collect::<Result<_>>()?)?;
    let replaced = registrars.revoked[restored.revoked.len()..].to_vec();
    let mut genesis = assemble(origin, cards, registrars, operators, &options.timing)?;

    let owners = owners_in(&genesis, options.owners.as_deref())?;
    let zone = import::from_file(&options.zone, origin, &owners, Flaws::Refuse)?;
    restored.check_version(owners.frame().into_iter().chain([&zone.frame]))?;
    options.counts.check(&zone, &owners, is_trial)?;
    genesis.zone_digest = zone.trie.root();
    restored.date_keys(&mut genesis, &zone.frame);
    files::write_json(out, &genesis)?;
    say(format_args!(
        "wrote {}: {} sites, {} registrars; names with no listed owner belong to {}",
        out.display(),
        genesis.sites.len(),
        genesis.registrars.len(),
        genesis.registrars[0].name
    ));
    backup::note_rights(&genesis);
    for it in replaced {
        note(format_args!("--registrars replaces the backup's key of {}", it.name));
    }
    if options.timing.serial_period.is_none() && !genesis.serial_period.is_off() {
        say(format_args!(
            "the sites are far apart, so the serial rises once in {}: see docs/serial.md",
            genesis.serial_period
        ));
    }
    if let Some(bundle) = &options.bundle {
        FoundingFiles { genesis: options.out, zone: options.zone, owners: options.owners }
            .pack(bundle)?;
        say(format_args!("wrote {}, for the sites", bundle.display()));
    }
    say(fingerprint(&genesis));
    say("next, at each site: septet site join");
    Ok(())
}

/// A checked genesis that lacks only the zone's digest, which takes much longer to come by.
pub(crate) fn assemble(
    origin: &Name,
    mut sites: Vec<SiteCard>,
    Registrars { registrars, rights, revoked, .. }: Registrars,
    operators: Vec<Operator>,
    timing: &Timing,
) -> Result<Genesis> {
    sites.sort_by_key(|card| card.id);
    let settings = timing.applied_to(Settings::default());
    let genesis = Genesis {
        format: Genesis::FORMAT,
        origin: origin.fmt_with_dot().to_string(),
        zone_digest: [0; 32],
        sites,
        registrars,
        operators,
        rights: Rights { revoked, ..rights },
        heritage: None,
        algorithm: timing.algorithm.filter(|algorithm| *algorithm != Algorithm::Ed25519),
        serial_period: timing.serial_period.unwrap_or(SerialPeriod::suited_to(&settings)),
        settings,
    };
    genesis.check().context("cannot found this cluster")?;
    Ok(genesis)
}

/// Reads and checks a genesis file.
pub(crate) fn load(path: &Path) -> Result<Genesis> {
    let genesis = files::read_genesis(path)?;
    genesis.check().with_context(|| format!("{} is not valid", path.display()))?;
    Ok(genesis)
}

/// As [`load`], with what follows from it.
pub(crate) fn load_cluster(path: &Path) -> Result<septet_ledger::Cluster> {
    Ok(septet_ledger::Cluster::new(load(path)?)?)
}

/// Reads an owners file that may name only the registrars of `genesis`.
pub(crate) fn owners_in(genesis: &Genesis, file: Option<&Path>) -> Result<Owners> {
    let names = genesis.registrars.iter().map(|registrar| registrar.name.clone()).collect();
    let mut owners =
        Owners::load(file, &import::parse_name(&genesis.origin)?, names, Strangers::Refuse)?;
    owners.level = genesis.first_level();
    Ok(owners)
}

/// The line that operators compare, to know that they all hold the same genesis.
pub(crate) fn fingerprint(genesis: &Genesis) -> String {
    format!("genesis fingerprint: {}", hex::encode(genesis.digest()))
}
