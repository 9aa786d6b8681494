//! From an action to words.
//!
//! Rule: an order changes nothing that these words leave out.

use crate::{
    import,
    text::{date, printable},
};
use anyhow::{Context, Result};
use domain::base::iana::Rtype;
use septet_ledger::{
    Cluster, Delays, DeletionLimit, Quota, RedirectionLimit, Role, SiteCard,
    operators::{Action, Operator, Prior, Verb},
};
use septet_zone::{Name, import::typed_record, loadable, rdata_text};

const NO_NEWER_ORDER: &str = "no other order has set this since it was proposed";

/// The records of an order, one a line. Its file may have been written by hand, so its text is
/// never shown in their place. Fails if other servers would not load them.
pub(super) fn records(
    origin: &Name,
    name: &str,
    rtype: &str,
    ttl: u32,
    data: &[String],
) -> Result<String> {
    let name = import::parse_name(name)?;
    let rtype: Rtype = rtype.parse().ok().context("that is no record type")?;
    let owner = printable(&name.fmt_with_dot().to_string());
    let mut words = match data {
        [] => format!("delete the {rtype} records of {owner}"),
        _ => format!("make these the only {rtype} records of {owner}"),
    };
    let records = data.iter().map(|data| typed_record(origin, &name, ttl, rtype, data));
    let records = records.collect::<Result<Vec<_>, _>>()?;
    loadable::check_counts(&records)?;
    for data in records.iter().map(rdata_text) {
        words += &format!("\n    {owner} {ttl} IN {rtype} {data}");
    }
    if rtype == Rtype::SOA {
        words += "\n    but with the zone's own next serial";
    }
    if rtype == Rtype::NS && name != *origin {
        words += match data {
            [] => "\n    it stays the registry's, and its glue stays in the zone, signed",
            _ => "\n    the addresses at and below it are then its glue",
        };
    }
    if rtype != Rtype::NS && name != *origin && data.is_empty() {
        words += "\n    it stays the registry's, even with no records";
    }
    Ok(words)
}

/// All of an action, for one who is to approve it. Its author must not steer the terminal.
pub(super) fn describe(action: &Action, cluster: &Cluster) -> String {
    let keyed = |r: &septet_ledger::Registrar| {
        format!("{}, who signs as {}, the key {}", r.name, r.sig0_name, hex::encode(r.public_key))
    };
    let words = match action {
        Action::IfUnchanged { prior, order } => {
            let condition = match (prior, &**order) {
                (Prior::Counted { value: None, .. }, Action::Thaw) => {
                    "there has been no freeze and no thaw since it was proposed".into()
                }
                (Prior::Counted { value: None, .. }, Action::Freeze) => {
                    "there has been no thaw since it was proposed".into()
                }
                (Prior::Records { .. }, Action::SetRecords { .. }) => condition(prior),
                // Only in files of level 8.
                (Prior::Records { .. }, _) => NO_NEWER_ORDER.into(),
                _ => condition(prior),
            };
            return format!(
                "{}\n    provided that {}",
                describe(order, cluster),
                printable(&condition)
            );
        }
        Action::Disown { name } => do_to(&Verb::Disown, &as_read(name)),
        Action::ForNames { verb, names } if names.len() == 1 => do_to(verb, &as_read(&names[0])),
        Action::ForNames { verb, names } => {
            let first = do_to(verb, &format!("each of these {} names", names.len()));
            let lines = [first].into_iter().chain(names.iter().map(|name| as_read(name)));
            return Vec::from_iter(lines.map(|line| printable(&line))).join("\n    ");
        }
        Action::SetRole { registrar, role } => format!(
            "give {registrar} the role {role}: its key can then {}",
            match role {
                Role::Registrar => "create delegations, and change only its own",
                Role::Backend =>
                    "change, hold, delete and transfer every delegation that is not locked",
                Role::DsOnly =>
                    "change the DS records of every delegation that is not locked, and nothing else, not even of its own",
            }
        ),
        Action::SetBrake { registrar, deletions, quota } => format!(
            "let {} remove {} in an hour{}",
            limited_key(registrar.as_deref()),
            deletions_text(*deletions),
            quota.map_or(String::new(), |quota| {
                let rest = Action::SetQuota { registrar: registrar.clone(), quota };
                format!(", and {}", describe(&rest, cluster))
            })
        ),
        Action::LimitRedirections { registrar, limit } => {
            format!("let {} {}", limited_key(registrar.as_deref()), redirections_text(*limit))
        }
        Action::AddRegistrar(new) => format!("admit, and give to registrar {}", keyed(new)),
        Action::ChangeKey(new) => format!("void the old key, and give to {}", keyed(new)),
        Action::Suspend { registrar } => format!("suspend registrar {registrar}"),
        Action::Reinstate { registrar } => format!("reinstate registrar {registrar}"),
        Action::SetQuota { registrar, quota: Quota { growth_mib, outcomes } } => format!(
            "allow {} {growth_mib} MiB of growth and {outcomes} remembered outcomes",
            registrar.as_ref().map_or("each registrar without a quota of its own".into(), |name| {
                format!("registrar {name}, whatever the default quota is or becomes,")
            })
        ),
        Action::Move { delegation, to } => {
            do_to(&Verb::Move { to: to.clone() }, &as_read(delegation))
        }
        Action::SetRecords { name, rtype, ttl, data } => {
            match records(&cluster.origin, name, rtype, *ttl, data) {
                Ok(words) => return words,
                Err(error) => format!("set records that the log will refuse: {error:#}"),
            }
        }
        Action::RaiseLevel { level, .. } => {
            format!("confirm that the cluster has reached level {level}, which changes nothing")
        }
        Action::SetDelays(table) => {
            return format!(
                "expect {}\n    and whatever is ordered later, allow for a round trip of {} ms \
                 after each outage and restart",
                round_trips(table, "\n    "),
                (2 * table.longest()).as_millis()
            );
        }
        Action::RollKey { algorithm } => format!(
            "begin a rollover to a new zone key of {}: guards and clients must be of release 0.1 or later",
            algorithm
                .map_or("the present algorithm".into(), |it| format!("algorithm {}", u8::from(it)))
        ),
        Action::RetireKey { tag, ds_ttl_s } => format!(
            "retire zone key {tag}. You vouch that every server of the parent has the other key's DS, \
             and that the TTL of the DS records was at most {ds_ttl_s} s. Otherwise the whole zone becomes bogus. \
             A key that the CDS names only leaves the CDS, and takes a second order"
        ),
        Action::SetForeignKeys { keys, .. } if keys.is_empty() => {
            "stop publishing other signers' keys: what they have signed then no longer validates"
                .into()
        }
        Action::SetForeignKeys { keys, other_algorithm } => format!(
            "publish these keys of another signer{}, whose holder can then sign any record of the zone: {}. \
             Knot 3.2 secondaries must have dnssec-validation off",
            if *other_algorithm { ", of whatever algorithm" } else { "" },
            Vec::from_iter(keys.iter().map(|key| super::foreign_keys::with_tag(key))).join("; ")
        ),
        Action::SetSerialPeriod { period_ms: period } if period.is_off() => {
            "turn the serial period off, so that each change of the zone raises the serial".into()
        }
        Action::SetSerialPeriod { period_ms: period } => format!(
            "set the serial period to {period}: the serial, transfers and exports then trail updates \
             by that much, and guards and clients must be of release 0.1 or later"
        ),
        Action::RaiseSerial { above } => {
            format!("take the serial above {above}, unless it is there already")
        }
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
            let delays =
                ["if any address is new, each delay in the table becomes its longest".into()];
            let lines = sites.iter().map(site).chain(operators.iter().map(operator)).chain(delays);
            return lines.fold(first, |all, line| format!("{all}\n    {}", printable(&line)));
        }
    };
    printable(&words)
}

/// `what` is a name, or words that stand for each of several.
pub(super) fn do_to(verb: &Verb, what: &str) -> String {
    match verb {
        Verb::Hold => format!(
            "hold {what} so that it leaves the DNS, and keeps its owner, its records and the glue that others use"
        ),
        Verb::Release => format!(
            "release {what} into the DNS, also from any hold of its registrar or of a back end"
        ),
        Verb::ReleaseOwn => format!("release {what} from the operators' hold, and from no other"),
        Verb::Lock => format!("lock {what} so that only the operators' orders change it"),
        Verb::Unlock => format!("unlock {what} so that updates can change it again"),
        Verb::Reserve => {
            format!("reserve {what} so that no update creates it, or a first name below it")
        }
        Verb::Unreserve => format!("unreserve {what} so that it can be created"),
        Verb::Move { to: None } => format!("move {what} to the registry"),
        Verb::Move { to: Some(to) } => format!("move {what} to registrar {to}"),
        Verb::Disown => format!("let any registrar register {what} or names below it"),
    }
}

fn limited_key(registrar: Option<&str>) -> String {
    registrar.map_or("each key without a limit of its own".into(), |name| {
        format!("registrar {name}, whatever the default limit is or becomes,")
    })
}

fn redirections_text(limit: RedirectionLimit) -> String {
    let names = match limit {
        RedirectionLimit::Off => "any number of names, without an alert".into(),
        RedirectionLimit::Alarm => "any number of names, with an alert at a mass change".into(),
        RedirectionLimit::PerHour(limit) => format!("{limit} names in an hour"),
    };
    format!("redirect, delete or take the DS records from {names}")
}

fn deletions_text(limit: DeletionLimit) -> String {
    match limit {
        DeletionLimit::Off => "any number of delegations".into(),
        DeletionLimit::Standard => {
            "10,000 more delegations than it creates (or 0.1% of the zone, if that is more)".into()
        }
        DeletionLimit::PerHour(limit) => format!("{limit} more delegations than it creates"),
    }
}

/// Each pair of sites once, with `before_row` before the pairs of each site.
fn round_trips(table: &Delays, before_row: &str) -> String {
    let Some(last) = table.sites() else {
        return format!(
            "round trips of {} ms between all sites",
            table.round_trip(1, 2).as_millis()
        );
    };
    let row = |a| {
        let pair = |b| format!("{a}-{b}: {}", table.round_trip(a, b).as_millis());
        format!("{before_row}{}", Vec::from_iter((a + 1..=last).map(pair)).join(", "))
    };
    format!(
        "these round trips between sites, in ms:{}",
        Vec::from_iter((1..last).map(row)).join(",")
    )
}

/// An approver checks the card's digest with whoever runs that site.
fn site(card: &SiteCard) -> String {
    let SiteCard { id, host, dns_port, http_port, peer_port, administrator, .. } = card;
    format!(
        "site {id}: card {}, at {host} with ports {dns_port}, {http_port} and {peer_port}, and \
         administrator's key {}",
        crate::site::card_digest(card),
        hex::encode(administrator)
    )
}

/// A name as the log will read it, whatever escapes its text has.
fn as_read(text: &str) -> String {
    import::parse_name(text).map_or(text.into(), |name| name.fmt_with_dot().to_string())
}

fn condition(prior: &Prior) -> String {
    match prior {
        Prior::Counted { value: None, .. } => NO_NEWER_ORDER.into(),
        Prior::Counted { value: Some(value), .. } => {
            format!("{}, and {NO_NEWER_ORDER}", condition(value))
        }
        Prior::Holds(_) => "no hold has come or gone".into(),
        Prior::Records { ttl: None, .. } => "it still has no such records".into(),
        Prior::Records { ttl: Some(ttl), count, .. } => {
            format!("it still has the same records of that type: {count}, with TTL {ttl}")
        }
        Prior::Owner(None) => "it is still the registry's".into(),
        Prior::Owner(Some(registrar)) => format!("it still belongs to registrar {registrar}"),
        Prior::Quota(Quota { growth_mib, outcomes }) => {
            format!("the quota is still {growth_mib} MiB and {outcomes} outcomes")
        }
        Prior::Owners { most, .. } if most.is_empty() => "there is still no owner".into(),
        Prior::Owners { most, .. } => {
            let share = |(owner, count): &(Option<String>, u32)| {
                format!("{} has {count}", owner.as_deref().unwrap_or("the registry"))
            };
            let shares = Vec::from_iter(most.iter().map(share)).join(", ");
            format!("each still has the same owner. Of those with the most, {shares}")
        }
        Prior::Redirections(limit) => format!("it may still {}", redirections_text(*limit)),
        Prior::Role(role) => format!("its role is still {role}"),
        Prior::Brake { deletions, quota } => format!(
            "it may still remove {} in an hour{}",
            deletions_text(*deletions),
            quota.map_or(String::new(), |quota| format!(
                ", and {}",
                condition(&Prior::Quota(quota))
            ))
        ),
        Prior::Delays(table) => format!("the sites still expect {}", round_trips(table, " ")),
        Prior::SerialPeriodMs(period) => format!("the serial period is still {period}"),
        Prior::Key(key) => format!("the old key is still {}", hex::encode(key)),
        Prior::Machine { host, administrator, .. } => format!(
            "the machine that goes is still that at {host}, with administrator's key {}",
            hex::encode(administrator)
        ),
    }
}
