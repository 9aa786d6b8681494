//! From a command line to an action, and from an action to words.

use crate::text::{date, printable};

use crate::{import, process::now_s, registrar};
use anyhow::{Context, Result};
use domain::base::iana::Rtype;
use septet_ledger::{
    SiteCard,
    operators::{Action, Operator},
};
use septet_warden::files;
use septet_zone::Name;
use std::path::PathBuf;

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
    /// Refuse all updates of a registrar
    Suspend {
        #[arg(value_parser = registrar::parse_name)]
        registrar: String,
    },
    /// End a suspension
    Reinstate {
        #[arg(value_parser = registrar::parse_name)]
        registrar: String,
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
        /// Each record's data, as one argument, as in a zone file. An SOA's serial is ignored
        data: Vec<String>,
        #[arg(long, default_value_t = 3600)]
        ttl: u32,
    },
    /// Refuse all registrars' updates
    Freeze,
    /// End a freeze
    Thaw,
    /// Give a lost site another machine
    ReplaceSite {
        /// The card.json that `septet site init` made there
        card: PathBuf,
    },
    /// Take a log whose date is ahead back to the sites' date, and renew all signatures
    TakeDateBack,
}

impl Wish {
    /// Finds what faults it can before anyone is asked to approve.
    pub(super) fn into_action(self, origin: &Name) -> Result<Action> {
        let text = |name: &Name| name.fmt_with_dot().to_string();
        Ok(match self {
            Self::AddRegistrar { key } => Action::AddRegistrar(registrar::load_public(&key)?),
            Self::ChangeKey { key } => Action::ChangeKey(registrar::load_public(&key)?),
            Self::Suspend { registrar } => Action::Suspend { registrar },
            Self::Reinstate { registrar } => Action::Reinstate { registrar },
            Self::Move { delegation, to, .. } => Action::Move { delegation: text(&delegation), to },
            Self::SetRecords { name, rtype, data, ttl } => {
                let rtype: Rtype = rtype.parse().ok().context("that is no record type")?;
                for data in &data {
                    septet_zone::import::record(origin, &name, ttl, rtype, data)?;
                }
                Action::SetRecords { name: text(&name), rtype: rtype.to_string(), ttl, data }
            }
            Self::Freeze => Action::Freeze,
            Self::Thaw => Action::Thaw,
            Self::TakeDateBack => Action::TakeDateBack { not_before_s: now_s().try_into()? },
            Self::ReplaceSite { card } => Action::ReplaceSite(files::read_json(&card)?),
        })
    }
}

/// All of an action, for one who is to approve it. Its author must not steer the terminal.
pub(super) fn describe(action: &Action) -> String {
    let keyed = |r: &septet_ledger::Registrar| {
        format!("{}, who signs as {}, the key {}", r.name, r.sig0_name, hex::encode(r.public_key))
    };
    let words = match action {
        Action::AddRegistrar(new) => format!("admit, and give to registrar {}", keyed(new)),
        Action::ChangeKey(new) => format!("void the old key, and give to {}", keyed(new)),
        Action::Suspend { registrar } => format!("suspend registrar {registrar}"),
        Action::Reinstate { registrar } => format!("reinstate registrar {registrar}"),
        Action::Move { delegation, to: None } => format!("move {delegation} to the registry"),
        Action::Move { delegation, to: Some(to) } => format!("move {delegation} to registrar {to}"),
        Action::SetRecords { name, rtype, data, .. } if data.is_empty() => {
            format!("delete the {rtype} records of {name}")
        }
        Action::SetRecords { name, rtype, ttl, data } => {
            format!(
                "make these the {rtype} records of {name}, with TTL {ttl}: {}",
                data.join(" | ")
            )
        }
        Action::Freeze => "freeze all updates".into(),
        Action::Thaw => "thaw updates".into(),
        Action::TakeDateBack { not_before_s } => format!(
            "take the log back to the sites' date, which must be {} or later, and sign the zone anew",
            date((*not_before_s).into())
        ),
        Action::ReplaceSite(card) => format!("replace {}", site(card)),
        Action::Renew { estate, step, signed_at_s, signers } => format!(
            "have sites {signers:?} sign all of estate {} anew, as of {} (step {step})",
            hex::encode(estate),
            date(*signed_at_s)
        ),
        Action::Refound { estate, step, sites, operators } => {
            let first =
                format!("deal the zone key and estate {} (step {step}) to", hex::encode(estate));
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
