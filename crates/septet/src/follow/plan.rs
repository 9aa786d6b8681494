//! Compares the two copies at one name, and finds the change that is due there, as `sync` would send it.

use super::{
    row::Row,
    store::{Copies, Deed, Side},
};
use crate::sync::{
    change::Change,
    plan::{Obstacle, Sender},
    zone::{Domain, is_glue, sorted},
};
use anyhow::Result;
use domain::base::iana::Rtype;
use septet_ledger::history::Registrars;
use septet_zone::{Name, Record, rules, undelegated::MAX_HOSTS};
use std::collections::HashSet;

/// Why a name does not match the primary's.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub(super) enum Problem {
    #[error(transparent)]
    Obstacle(#[from] Obstacle),
    #[error("it was last changed by {0}: make the two agree, or see --primary-wins")]
    OtherAuthor(String),
    #[error(
        "it was released by {0}, and the primary does not delegate it: make the two agree, or see \
         --primary-wins"
    )]
    Released(String),
    #[error("it is registered in the cluster, which leaves no room for the {} record of {}", .1, .0.fmt_with_dot())]
    InTheWay(Name, Rtype),
    #[error("it is on hold in the cluster")]
    Held,
    #[error(
        "its {0} records differ, and lie outside all delegations, so this takes the operators' order"
    )]
    OutsideDelegations(Rtype),
    #[error("it is orphan glue, since the primary delegates no name above it")]
    OrphanGlue,
    #[error("the {} record of {} is left out, since a delegation cannot hold it", .1, .0.fmt_with_dot())]
    Occluded(Name, Rtype),
    #[error("the cluster has other names below it")]
    AboveOthers,
    #[error("it has more than {MAX_HOSTS} names below it")]
    TooLarge,
    #[error("the sites refuse its change: {0}")]
    Refused(String),
}

/// There can be both: a change of all that can be used, and the rest.
#[derive(Default)]
pub(super) struct Verdict {
    pub change: Option<Change>,
    pub problem: Option<Problem>,
    /// The change deletes a name that is in the way of a delegation.
    pub makes_room: bool,
    /// The primary now has what someone else has done at the name. With true, also what was done below it.
    pub agreement: Option<bool>,
}

impl<T: Into<Problem>> From<T> for Verdict {
    fn from(problem: T) -> Self {
        Self { problem: Some(problem.into()), ..Self::default() }
    }
}

/// The name under which some name's records change.
pub(super) struct Unit {
    pub name: Name,
    /// It is registered in the cluster, or delegated at the primary. Otherwise it stands alone.
    is_domain: bool,
    /// The primary delegates a name above it.
    is_covered: bool,
}

impl Unit {
    /// The cluster's cut comes first, since it must go before one above or below it can be made.
    pub fn of(name: &Name, copies: &Copies) -> Result<Self> {
        let (mut registered, mut delegated) = (None, None);
        for it in name.iter_suffixes().take_while(|it| it.len() > copies.origin.len()) {
            if registered.is_none() && copies.row(Side::Cluster, &it)?.owner.is_some() {
                registered = Some(it.clone());
            }
            if copies.row(Side::Primary, &it)?.has_ns() {
                delegated = Some(it);
            }
        }
        let cut = registered.or(delegated.clone());
        let is_covered =
            cut.as_ref().zip(delegated).is_some_and(|(cut, top)| top.len() < cut.len());
        Ok(Self { is_domain: cut.is_some(), name: cut.unwrap_or_else(|| name.clone()), is_covered })
    }
}

pub(super) struct Planner {
    pub sender: Sender,
    pub registrars: Registrars,
    /// What other keys have changed is changed back.
    pub primary_wins: bool,
}

impl Planner {
    pub fn plan(&self, unit: &Unit, copies: &Copies) -> Result<Verdict> {
        let name = &unit.name;
        if !unit.is_domain {
            return self.plan_lone_name(name, copies);
        }
        let at_primary = copies.subtree(Side::Primary, name, MAX_HOSTS + 1)?;
        let in_cluster = copies.subtree(Side::Cluster, name, MAX_HOSTS + 1)?;
        if at_primary.len().max(in_cluster.len()) > MAX_HOSTS {
            return Ok(Problem::TooLarge.into());
        }
        let Row { owner, marks, .. } = copies.row(Side::Cluster, name)?;
        let is_above_others = in_cluster.iter().any(|it| it.0 != *name && it.1.owner.is_some());
        let has_records = in_cluster.iter().any(|it| it.1.has_records());
        let has_cuts = unit.is_covered || at_primary.iter().any(|it| it.1.has_ns());
        let (at_primary, in_cluster) = (records(at_primary), records(in_cluster));
        let served = HashSet::<&Record>::from_iter(&in_cluster);
        let lacking = at_primary.iter().find(|it| !served.contains(it));
        let lacking = lacking.map(|it| Problem::InTheWay(it.name.clone(), it.rtype));
        let shares_orphan_glue = !unit.is_covered && has_orphan_glue_among(&at_primary, &served);
        let (wanted, unusable) = if at_primary == in_cluster {
            (at_primary, None)
        } else {
            self.usable(unit, at_primary)
        };
        let owner = owner.map_or("", |it| self.registrars.word_for(it)).to_owned();
        let old = Domain { owner, records: in_cluster, holds: marks.holds };

        // A primary lacks the held names, and has at most the glue that others use.
        if old.holds.any() {
            let agrees = wanted.iter().all(|it| is_glue(it) && old.records.contains(it));
            let problem = if agrees { unusable.or(lacking) } else { Some(Problem::Held) };
            return Ok(Verdict { problem, ..Verdict::default() });
        } else if old.records == wanted {
            let is_in_the_way = unusable.is_none() && lacking.is_some();
            let agreement = (!is_in_the_way && copies.has_author(name)?).then_some(true);
            return Ok(Verdict { problem: unusable.or(lacking), agreement, ..Verdict::default() });
        } else if is_above_others {
            return Ok(Problem::AboveOthers.into());
        } else if old.owner.is_empty() && has_records {
            return Ok(Obstacle::OfRegistry.into());
        } else if shares_orphan_glue && has_cuts && wanted.is_empty() && !old.has_ns() {
            // Other delegations may use that glue, and nothing would bring it back after the deletion.
            return Ok(Verdict { problem: lacking, ..Verdict::default() });
        }
        let owner = if old.owner.is_empty() { &self.sender.standing.registrar } else { &old.owner };
        let new = match wanted.is_empty() {
            true => Domain::default(),
            false => Domain { owner: owner.clone(), records: wanted, holds: old.holds },
        };
        let undelegates = !new.records.is_empty() && !new.has_ns();
        let change = Change {
            name: name.clone(),
            old,
            new,
            undelegates,
            via: None,
            untouched_since: None,
            freed_hosts: vec![],
        };
        if let Some(obstacle) = self.sender.obstacle(&change, marks, false) {
            return Ok(obstacle.into());
        }
        let changed = copies.author(Deed::Change, name)?.map(Problem::OtherAuthor);
        let released = copies.author(Deed::Release, name)?.filter(|_| !change.new.has_ns());
        Ok(match changed.or(released.map(Problem::Released)).filter(|_| !self.primary_wins) {
            Some(problem) => problem.into(),
            None => Verdict {
                makes_room: has_cuts && !change.new.has_ns(),
                change: Some(change),
                problem: unusable,
                agreement: None,
            },
        })
    }

    /// Those of the primary's `records` at and below `unit` that it can have, and the first of the others.
    fn usable(&self, unit: &Unit, records: Vec<Record>) -> (Vec<Record>, Option<Problem>) {
        let cuts = || records.iter().filter(|it| it.rtype == Rtype::NS);
        let is_delegated = cuts().any(|it| it.name == unit.name);
        // Without NS records it stays registered for its hosts, which others may use as name servers.
        let keeps_glue = cuts().next().is_none() && self.sender.can_undelegate();
        if unit.is_covered || !(is_delegated || keeps_glue) {
            return (Vec::new(), None);
        }
        let fits =
            |it: &Record| rules::fits_delegation(it.rtype, is_delegated && it.name == unit.name);
        let (usable, rest): (Vec<_>, Vec<_>) = records.into_iter().partition(fits);
        (usable, rest.into_iter().next().map(|it| Problem::Occluded(it.name, it.rtype)))
    }

    fn plan_lone_name(&self, name: &Name, copies: &Copies) -> Result<Verdict> {
        let wanted = Vec::from_iter(copies.row(Side::Primary, name)?.records(name.clone()));
        let served = Vec::from_iter(copies.row(Side::Cluster, name)?.records(name.clone()));
        let lacking = wanted.iter().find(|it| !served.contains(it));
        Ok(match lacking.or_else(|| served.iter().find(|it| !wanted.contains(it))) {
            None => Verdict {
                agreement: copies.has_author(name)?.then_some(false),
                ..Verdict::default()
            },
            Some(_) if served.is_empty() && wanted.iter().all(is_glue) => {
                Problem::OrphanGlue.into()
            }
            Some(record) => Problem::OutsideDelegations(record.rtype).into(),
        })
    }
}

/// Whether one of the primary's `records` that lies under none of their cuts is `served`.
fn has_orphan_glue_among(records: &[Record], served: &HashSet<&Record>) -> bool {
    let cuts = records.iter().filter(|it| it.rtype == Rtype::NS).map(|it| &it.name);
    let cuts = HashSet::<&Name>::from_iter(cuts);
    let is_orphan = |it: &Record| !it.name.iter_suffixes().any(|above| cuts.contains(&above));
    records.iter().any(|it| is_glue(it) && served.contains(it) && is_orphan(it))
}

fn records(rows: Vec<(Name, Row)>) -> Vec<Record> {
    sorted(rows.into_iter().flat_map(|(name, row)| row.records(name)).collect())
}
