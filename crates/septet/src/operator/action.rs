//! From a command line to an action.

use super::{names::Names, raise_level};
use crate::{genesis::read_delays, import, process::now_s, registrar};
use anyhow::{Context, Result, ensure};
use domain::base::iana::Rtype;
use septet_ledger::{
    Cluster, DeletionLimit, Level, Quota, RedirectionLimit, Role, SerialPeriod, Site,
    operators::{Action, Operator, Prior, Verb},
};
use septet_warden::files;
use septet_zone::{Name, import::typed_record};
use std::path::PathBuf;

/// That of a new RRset.
const DEFAULT_TTL_S: u32 = 3600;

/// What can be proposed.
#[derive(Clone, Debug, clap::Subcommand)]
pub enum Wish {
    /// Admit a registrar
    AddRegistrar {
        /// Its public K*.key file
        key: PathBuf,
    },
    /// Give a registrar another key. The old one is void at once
    ChangeKey {
        /// The new public K*.key file, made under the same name
        key: PathBuf,
    },
    /// Take no updates from a registrar
    Suspend {
        #[arg(value_parser = registrar::parse_name)]
        registrar: String,
    },
    /// End a suspension
    Reinstate {
        #[arg(value_parser = registrar::parse_name)]
        registrar: String,
    },
    /// Set what a registrar may leave in the state, or change in an hour. A limit that is left out stays
    /// as it is. With no option, growth and outcomes get their defaults: 512 MiB and 4,000,000
    SetQuota {
        /// Without one, it is for every registrar that has no quota of its own
        #[arg(value_parser = registrar::parse_name)]
        registrar: Option<String>,
        /// By how much its delegations may outgrow those that it was given at the import
        #[arg(long, value_name = "MIB")]
        growth_mib: Option<u32>,
        /// How many of its updates may have an outcome and a signature that has not expired
        #[arg(long, value_name = "N")]
        outcomes: Option<u32>,
        /// How many more delegations its key may remove in an hour than it creates. `default` is 10,000,
        /// or 0.1% of the zone if that is more
        #[arg(long, value_name = "N|default|off", value_parser = parse_deletions)]
        deletions_per_hour: Option<DeletionLimit>,
        /// How many names its key may redirect, delete or leave without their DS records in an hour.
        /// `default` refuses none, and raises an alert at a mass change. `off` raises none either.
        /// This limit takes an order of its own
        #[arg(long, value_name = "N|default|off", value_parser = parse_redirections)]
        #[arg(conflicts_with_all = ["growth_mib", "outcomes", "deletions_per_hour"])]
        redirections_per_hour: Option<RedirectionLimit>,
    },
    /// Set which delegations a registrar's key may change
    SetRole {
        #[arg(value_parser = registrar::parse_name)]
        registrar: String,
        /// Its own; all that are not locked, with their owners; or only the DS records of those
        #[arg(value_name = "registrar|backend|ds-only")]
        role: Role,
    },
    /// Take delegations out of the DNS. They keep their owners, their records, and the glue that others use
    Hold(Names),
    /// Put held delegations back into the DNS, whoever has held them
    Release {
        #[command(flatten)]
        names: Names,
        /// Lift only the operators' hold, so that a name stays out if its registrar or a back end holds it
        #[arg(long)]
        keep_other_holds: bool,
    },
    /// Let only the operators' orders change these names
    Lock(Names),
    /// End the locks of these names
    Unlock(Names),
    /// Let no update create these names
    Reserve(Names),
    /// End the reservations of these names
    Unreserve(Names),
    /// Give names to another owner
    #[command(
        override_usage = "septet operator propose move [OPTIONS] [NAME]... [--from <FILE>] <REGISTRAR|--to-registry|--to-nobody>"
    )]
    Move {
        /// The names, and then the registrar
        #[arg(value_name = "NAME", required_unless_present = "from")]
        words: Vec<String>,
        /// A file with one name on each line. Comments begin with # or ;
        #[arg(long, value_name = "FILE")]
        from: Option<PathBuf>,
        /// Give it to the registry itself, so that no registrar can change it
        #[arg(long)]
        to_registry: bool,
        /// Let any registrar register it. It must have no records
        #[arg(long, conflicts_with = "to_registry")]
        to_nobody: bool,
    },
    /// Replace one of the registry's own RRsets. With no DATA, delete it
    SetRecords {
        #[arg(value_parser = import::parse_name)]
        name: Name,
        #[arg(value_name = "TYPE")]
        rtype: String,
        /// Each record's data, as one argument, as in a zone file, but with every name in full.
        /// An SOA's serial is ignored
        data: Vec<String>,
        /// In seconds [default: that of the records which it replaces, or else 3600]
        #[arg(long)]
        ttl: Option<u32>,
    },
    /// Replace the table of delays, from which the sites derive their timeouts and leases
    SetDelays {
        /// The round trip in milliseconds between each two sites, as in deploy/world.csv
        file: String,
    },
    /// Begin a rollover to a new zone key. `septet status` then says what comes next
    RollKey {
        /// 13 for ECDSA on P-256, or 15 for Ed25519 [default: that of the present key]
        #[arg(long, value_name = "13|15")]
        algorithm: Option<septet_ledger::keys::Algorithm>,
    },
    /// Retire a key whose DS the parent no longer has. For the new key, that cancels a rollover
    RetireKey {
        /// The key's tag, as `septet status` shows it
        tag: u16,
        /// The TTL that the DS records had at the parent, such as 1d or 86400
        #[arg(long, value_name = "TIME", value_parser = parse_ttl)]
        ds_ttl: u32,
        /// The whole replies of each of the parent's servers to a query for the DS, as `dig`, `kdig` or `drill` prints them
        #[arg(long, value_name = "FILE")]
        parent_ds: Option<PathBuf>,
    },
    /// Publish another signer's keys, for a move. Without a file, remove them
    SetForeignKeys {
        /// Its DNSKEY records, as `dig` prints them
        file: Option<PathBuf>,
        /// Allow another algorithm than this cluster's, although strict validators then reject the zone
        #[arg(long, requires = "file")]
        other_algorithm: bool,
    },
    /// Raise the serial at most once in a period, so that denials seldom wait for it
    SetSerialPeriod {
        /// Such as 3s. With `off` each change of the zone raises the serial
        #[arg(value_name = "TIME|off", value_parser = crate::genesis::parse_serial_period)]
        period: SerialPeriod,
    },
    /// Take the serial above that of another signer, for a move
    RaiseSerial {
        /// The highest serial that the other signer will show
        above: u32,
    },
    /// Refuse all registrars' updates
    Freeze,
    /// End a freeze
    Thaw,
    /// Give a site another machine, once that has caught up
    ReplaceSite {
        /// The card.json that `septet site init` made there
        card: PathBuf,
    },
    /// Take a log whose date is ahead back to the sites' date, and renew all signatures
    TakeDateBack,
    /// Take back a replacement whose new machine has not taken over yet
    CancelReplacement {
        /// The site's number
        site: Site,
    },
    /// Give an operator another key. The old one is void at once
    ChangeOperator {
        /// The new .operator file, made under the same name
        key: PathBuf,
    },
    /// Give a site's administrator another key. The old one is void at once
    ChangeAdministrator {
        /// The site's number
        site: Site,
        /// The new .administrator file
        key: PathBuf,
    },
    /// Succeed if the cluster has reached this level. It raises its level by itself, so only scripts need this
    RaiseLevel {
        /// The level
        level: u32,
        /// It has no effect
        #[arg(long, value_name = "SITE")]
        without: Vec<Site>,
    },
}

impl Wish {
    /// What it does to which names, if it is for a list. A move of one name is an order of its own.
    pub(super) fn list(&self) -> Result<Option<(Verb, Names)>> {
        Ok(Some(match self.clone() {
            Self::Hold(names) => (Verb::Hold, names),
            Self::Release { names, keep_other_holds: false } => (Verb::Release, names),
            Self::Release { names, keep_other_holds: true } => (Verb::ReleaseOwn, names),
            Self::Lock(names) => (Verb::Lock, names),
            Self::Unlock(names) => (Verb::Unlock, names),
            Self::Reserve(names) => (Verb::Reserve, names),
            Self::Unreserve(names) => (Verb::Unreserve, names),
            Self::Move { mut words, from, to_registry, to_nobody } => {
                let to = take_registrar(&mut words, from.is_some(), to_registry || to_nobody)?;
                if words.len() == 1 && from.is_none() {
                    return Ok(None);
                }
                (
                    if to_nobody { Verb::Disown } else { Verb::Move { to } },
                    Names { names: words, from },
                )
            }
            _ => return Ok(None),
        }))
    }

    /// Takes each option that was left out from the value that the order replaces. True if there was one.
    pub(super) fn keep(&mut self, prior: Option<&Prior>) -> bool {
        match (self, prior) {
            (
                Self::SetRecords { ttl: ttl @ None, data, .. },
                Some(Prior::Records { ttl: old, .. }),
            ) if !data.is_empty() => *ttl = *old,
            (
                Self::SetQuota { growth_mib, outcomes, .. },
                Some(Prior::Quota(old) | Prior::Brake { quota: Some(old), .. }),
            ) if growth_mib.is_some() != outcomes.is_some() => {
                growth_mib.get_or_insert(old.growth_mib);
                outcomes.get_or_insert(old.outcomes);
            }
            _ => return false,
        }
        true
    }

    /// Reads the files and the data that it names.
    pub(super) fn into_action(
        self,
        cluster: &Cluster,
        sites: &septet_client::Cluster,
    ) -> Result<Action> {
        let origin = &cluster.origin;
        let text = |name: &Name| name.fmt_with_dot().to_string();
        Ok(match self {
            Self::AddRegistrar { key } => {
                Action::AddRegistrar(registrar::as_new(registrar::load_public(&key)?)?)
            }
            Self::ChangeKey { key } => Action::ChangeKey(registrar::load_public(&key)?),
            Self::Suspend { registrar } => Action::Suspend { registrar },
            Self::Reinstate { registrar } => Action::Reinstate { registrar },
            Self::SetQuota { registrar, redirections_per_hour: Some(limit), .. } => {
                Action::LimitRedirections { registrar, limit }
            }
            Self::SetQuota { registrar, growth_mib, outcomes, deletions_per_hour, .. } => {
                let quota = Quota {
                    growth_mib: growth_mib.unwrap_or(Quota::DEFAULT.growth_mib),
                    outcomes: outcomes.unwrap_or(Quota::DEFAULT.outcomes),
                };
                match deletions_per_hour {
                    None => Action::SetQuota { registrar, quota },
                    Some(deletions) => Action::SetBrake {
                        registrar,
                        deletions,
                        quota: growth_mib.or(outcomes).and(Some(quota)),
                    },
                }
            }
            Self::SetRole { registrar, role } => Action::SetRole { registrar, role },
            Self::Move { mut words, to_registry, to_nobody, .. } => {
                let to = take_registrar(&mut words, false, to_registry || to_nobody)?;
                let name = super::names::full_name(&words[0], origin)?;
                if to_nobody {
                    Action::Disown { name }
                } else {
                    Action::Move { delegation: name, to }
                }
            }
            Self::Hold(_)
            | Self::Release { .. }
            | Self::Lock(_)
            | Self::Unlock(_)
            | Self::Reserve(_)
            | Self::Unreserve(_) => {
                unreachable!("these are always for a list")
            }
            Self::SetRecords { name, rtype, data, ttl } => {
                let rtype: Rtype = rtype.parse().ok().context("that is no record type")?;
                let ttl = ttl.unwrap_or(DEFAULT_TTL_S);
                let read = |data: &String| typed_record(origin, &name, ttl, rtype, data);
                let records = data.iter().map(read).collect::<Result<Vec<_>, _>>()?;
                let data = records.iter().map(septet_zone::rdata_text).collect();
                Action::SetRecords { name: text(&name), rtype: rtype.to_string(), ttl, data }
            }
            Self::RaiseLevel { level, mut without } => {
                without.sort_unstable();
                without.dedup();
                raise_level::check(cluster, sites, Level(level), &without)?;
                Action::RaiseLevel { level: Level(level), without }
            }
            Self::SetDelays { file } => {
                let table = read_delays(&file).context(file.clone())?;
                table.check(cluster.genesis.sites.len()).context(file)?;
                Action::SetDelays(table.into())
            }
            Self::SetSerialPeriod { period } => Action::SetSerialPeriod { period_ms: period },
            Self::RollKey { algorithm } => Action::RollKey { algorithm },
            Self::RetireKey { tag, ds_ttl, .. } => Action::RetireKey { tag, ds_ttl_s: ds_ttl },
            Self::SetForeignKeys { file, other_algorithm } => {
                let keys = file.map(|file| super::foreign_keys::read(&file, origin)).transpose()?;
                Action::SetForeignKeys { keys: keys.unwrap_or_default(), other_algorithm }
            }
            Self::RaiseSerial { above } => Action::RaiseSerial { above },
            Self::Freeze => Action::Freeze,
            Self::Thaw => Action::Thaw,
            Self::TakeDateBack => Action::TakeDateBack {
                not_before_s: now_s().try_into()?,
                odometer_s: odometer_s(sites)?,
            },
            Self::ReplaceSite { card } => Action::ReplaceSite(files::read_json(&card)?),
            Self::CancelReplacement { site } => Action::CancelReplacement { site },
            Self::ChangeOperator { key } => Action::ChangeOperator(files::read_json(&key)?),
            Self::ChangeAdministrator { site, key } => {
                let Operator { public_key, .. } = files::read_json(&key)?;
                Action::ChangeAdministrator { site, public_key }
            }
        })
    }
}

/// Takes the last of a move's `words`, unless an option has said where the names go.
fn take_registrar(
    words: &mut Vec<String>,
    has_file: bool,
    has_option: bool,
) -> Result<Option<String>> {
    let to = words.pop_if(|_| !has_option);
    ensure!(
        (has_option || to.is_some()) && (has_file || !words.is_empty()),
        "give the names or --from FILE, and then a registrar, --to-registry or --to-nobody"
    );
    to.map(|to| registrar::parse_name(&to)).transpose()
}

fn parse_redirections(text: &str) -> Result<RedirectionLimit> {
    Ok(match parse_deletions(text)? {
        DeletionLimit::Off => RedirectionLimit::Off,
        DeletionLimit::Standard => RedirectionLimit::Alarm,
        DeletionLimit::PerHour(limit) => RedirectionLimit::PerHour(limit),
    })
}

fn parse_deletions(text: &str) -> Result<DeletionLimit> {
    Ok(match text {
        "off" => DeletionLimit::Off,
        "default" => DeletionLimit::Standard,
        _ => {
            DeletionLimit::PerHour(text.parse().context("it must be a number, `default` or `off`")?)
        }
    })
}

/// No later order can shorten the wait, so a slip must not make it long.
fn parse_ttl(text: &str) -> Result<u32> {
    let seconds = Some(crate::values::ttl_s(text)?).filter(|seconds| *seconds <= 30 * 86_400);
    Ok(seconds.context("it must be a time of at most 30 days, such as 1d or 86400")? as u32)
}

/// The reading that f + 1 sites have reached. A higher one would keep an order from aging.
fn odometer_s(sites: &septet_client::Cluster) -> Result<u64> {
    let reports = septet_client::signed_status(sites).into_iter().flatten();
    let mut readings = Vec::from_iter(reports.filter_map(|report| report.odometer_s));
    readings.sort_unstable();
    let reached = readings.into_iter().nth_back(sites.replicas.len().saturating_sub(1) / 3);
    reached.context("too few sites say how far the log has come: is the cluster running?")
}
