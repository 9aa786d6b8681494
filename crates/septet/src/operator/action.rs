//! From a command line to an action, and from an action to words.

use super::raise_level;
use crate::text::{date, printable};

use crate::{import, process::now_s, registrar};
use anyhow::{Context, Result};
use domain::base::iana::Rtype;
use septet_ledger::{
    Cluster, Level, Quota, Site, SiteCard,
    operators::{Action, Operator},
};
use septet_warden::files;
use septet_zone::Name;
use std::path::{Path, PathBuf};

/// What can be proposed.
#[derive(Debug, clap::Subcommand)]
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
    /// Set what a registrar may leave in the state
    SetQuota {
        /// Without one, it is for every registrar that has no quota of its own
        #[arg(value_parser = registrar::parse_name)]
        registrar: Option<String>,
        /// By how much its delegations may outgrow those that it was given at the import
        #[arg(long, value_name = "MIB", default_value_t = Quota::DEFAULT.growth_mib)]
        growth_mib: u32,
        /// How many of its updates may have an outcome and a signature that has not expired
        #[arg(long, value_name = "N", default_value_t = Quota::DEFAULT.outcomes)]
        outcomes: u32,
    },
    /// Give a delegation to another registrar
    Move {
        #[arg(value_parser = import::parse_name)]
        delegation: Name,
        /// The registrar
        #[arg(value_parser = registrar::parse_name, required_unless_present = "to_registry")]
        to: Option<String>,
        /// Give it to the registry itself, so that no registrar can change it
        #[arg(long, conflicts_with = "to")]
        to_registry: bool,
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
        #[arg(long, default_value_t = 3600)]
        ttl: u32,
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
    TakeDateBack {
        /// The cluster's cluster.json. The sites are asked how far the log has come
        #[arg(long, value_name = "FILE", default_value = "cluster.json")]
        cluster: PathBuf,
    },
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
    /// Switch to the rules of a newer release, once every site runs it. This cannot be undone
    RaiseLevel {
        /// The new level
        level: u32,
        /// Go ahead although this site is down or not upgraded. It stops until it is upgraded
        #[arg(long, value_name = "SITE")]
        without: Vec<Site>,
        /// The cluster's cluster.json, by which the sites are asked what levels they know
        /// [default: the one beside the genesis file, or else that file's addresses]
        #[arg(long, value_name = "FILE")]
        cluster: Option<PathBuf>,
    },
}

impl Wish {
    /// Finds what faults it can before anyone is asked to approve.
    pub(super) fn into_action(self, cluster: &Cluster, genesis_file: &Path) -> Result<Action> {
        let origin = &cluster.origin;
        let text = |name: &Name| name.fmt_with_dot().to_string();
        Ok(match self {
            Self::AddRegistrar { key } => Action::AddRegistrar(registrar::load_public(&key)?),
            Self::ChangeKey { key } => Action::ChangeKey(registrar::load_public(&key)?),
            Self::Suspend { registrar } => Action::Suspend { registrar },
            Self::Reinstate { registrar } => Action::Reinstate { registrar },
            Self::SetQuota { registrar, growth_mib, outcomes } => {
                Action::SetQuota { registrar, quota: Quota { growth_mib, outcomes } }
            }
            Self::Move { delegation, to, .. } => Action::Move { delegation: text(&delegation), to },
            Self::SetRecords { name, rtype, data, ttl } => {
                let rtype: Rtype = rtype.parse().ok().context("that is no record type")?;
                let as_served = |data: &String| as_served(origin, &name, ttl, rtype, data);
                let data = data.iter().map(as_served).collect::<Result<_>>()?;
                Action::SetRecords { name: text(&name), rtype: rtype.to_string(), ttl, data }
            }
            Self::RaiseLevel { level, mut without, cluster: file } => {
                without.sort_unstable();
                without.dedup();
                let sites = raise_level::sites(cluster, genesis_file, file)?;
                raise_level::check(cluster, &sites, Level(level), &without)?;
                Action::RaiseLevel { level: Level(level), without }
            }
            Self::Freeze => Action::Freeze,
            Self::Thaw => Action::Thaw,
            Self::TakeDateBack { cluster } => Action::TakeDateBack {
                not_before_s: now_s().try_into()?,
                odometer_s: odometer_s(&septet_client::Cluster::load(&cluster)?)?,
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

/// The reading that f + 1 sites have reached. A higher one would keep an order from aging.
fn odometer_s(sites: &septet_client::Cluster) -> Result<u64> {
    let reports = septet_client::status(sites).into_iter().flatten();
    let mut readings = Vec::from_iter(reports.filter_map(|report| report.odometer_s));
    readings.sort_unstable();
    let reached = readings.into_iter().nth_back(sites.replicas.len().saturating_sub(1) / 3);
    reached.context("too few sites say how far the log has come: is the cluster running?")
}

/// A record's data, read as the log will read it, and written as an export will write it.
fn as_served(origin: &Name, name: &Name, ttl: u32, rtype: Rtype, data: &str) -> Result<String> {
    Ok(septet_zone::rdata_text(&septet_zone::import::typed_record(origin, name, ttl, rtype, data)?))
}

/// The records of an order, one a line. Its file may have been written by hand, so its text is
/// never shown in their place.
fn records(origin: &Name, name: &str, rtype: &str, ttl: u32, data: &[String]) -> Result<String> {
    let name = import::parse_name(name)?;
    let rtype: Rtype = rtype.parse().ok().context("that is no record type")?;
    let owner = printable(&name.fmt_with_dot().to_string());
    let mut words = match data {
        [] => format!("delete the {rtype} records of {owner}"),
        _ => format!("make these the only {rtype} records of {owner}"),
    };
    for data in data {
        let data = as_served(origin, &name, ttl, rtype, data)?;
        words += &format!("\n    {owner} {ttl} IN {rtype} {data}");
    }
    if rtype == Rtype::SOA {
        words += "\n    but with the zone's own next serial";
    }
    Ok(words)
}

/// All of an action, for one who is to approve it. Its author must not steer the terminal.
pub(super) fn describe(action: &Action, origin: &Name) -> String {
    let keyed = |r: &septet_ledger::Registrar| {
        format!("{}, who signs as {}, the key {}", r.name, r.sig0_name, hex::encode(r.public_key))
    };
    let words = match action {
        Action::AddRegistrar(new) => format!("admit, and give to registrar {}", keyed(new)),
        Action::ChangeKey(new) => format!("void the old key, and give to {}", keyed(new)),
        Action::Suspend { registrar } => format!("suspend registrar {registrar}"),
        Action::Reinstate { registrar } => format!("reinstate registrar {registrar}"),
        Action::SetQuota { registrar, quota: Quota { growth_mib, outcomes } } => format!(
            "allow {} {growth_mib} MiB of growth and {outcomes} remembered outcomes",
            registrar.as_ref().map_or("each registrar without a quota of its own".into(), |name| {
                format!("registrar {name}")
            })
        ),
        Action::Move { delegation, to: None } => format!("move {delegation} to the registry"),
        Action::Move { delegation, to: Some(to) } => format!("move {delegation} to registrar {to}"),
        Action::SetRecords { name, rtype, ttl, data } => {
            match records(origin, name, rtype, *ttl, data) {
                Ok(words) => return words,
                Err(error) => format!("set records that the log will refuse: {error:#}"),
            }
        }
        Action::RaiseLevel { level, without } => raise_level::describe(*level, without),
        Action::Freeze => "freeze all updates".into(),
        Action::Thaw => "thaw updates".into(),
        Action::TakeDateBack { not_before_s, .. } => format!(
            "take the log back to the sites' date, which must be {} or later, and sign the zone anew",
            date((*not_before_s).into())
        ),
        Action::ReplaceSite(card) => {
            format!("give a share of the zone key to a new {}", site(card))
        }
        Action::CancelReplacement { site } => format!("cancel the replacement of site {site}"),
        Action::ChangeOperator(Operator { name, public_key }) => {
            format!("void the key of operator {name}, and trust {}", hex::encode(public_key))
        }
        Action::ChangeAdministrator { site, public_key } => format!(
            "void the key of site {site}'s administrator, and trust {}",
            hex::encode(public_key)
        ),
        Action::Renew { estate, step, signed_at_s, signers } => format!(
            "have sites {signers:?} sign all of estate {} anew, as of {} (step {step})",
            hex::encode(estate),
            date(*signed_at_s)
        ),
        Action::Refound { estate, step, sites, operators }
        | Action::RefoundAbove { estate, step, sites, operators, .. } => {
            let above = match action {
                Action::RefoundAbove { serial, .. } => format!(", above serial {serial}"),
                _ => String::new(),
            };
            let first = format!(
                "deal the zone key and estate {} (step {step}{above}) to",
                hex::encode(estate)
            );
            let operator =
                |o: &Operator| format!("operator {}: key {}", o.name, hex::encode(o.public_key));
            let lines = sites.iter().map(site).chain(operators.iter().map(operator));
            return lines.fold(first, |all, line| format!("{all}\n    {}", printable(&line)));
        }
    };
    printable(&words)
}

/// An approver checks the card's digest with whoever runs that site.
fn site(card: &SiteCard) -> String {
    format!("site {}: card {}, at {}", card.id, crate::site::card_digest(card), card.host)
}
