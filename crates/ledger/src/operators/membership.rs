//! The orders that change who holds the zone key, or whose approvals count.

use super::{Decision, Objection, Operator, is_key};
use crate::{Affairs, Roster, Site, SiteCard, Tenure};
use std::sync::Arc;

/// Makes `new` the pending card. See [`crate::replacement`] for what follows.
pub(super) fn replace_site(affairs: &mut Affairs, new: &SiteCard, height: u64) -> Decision {
    let roster = &affairs.roster;
    let old = roster.card(new.id).ok_or(Objection::Invalid)?;
    let has_ports = (1..=u16::MAX - 3).contains(&new.peer_port);
    Objection::Invalid.unless(has_ports && new.site_key != new.administrator)?;
    Objection::ReplacementPending.unless(roster.pending.is_none())?;
    check_new_key(roster, &new.site_key)?;
    if new.administrator != old.administrator {
        check_new_key(roster, &new.administrator)?;
    }
    // A machine that was rebuilt under the wrong number would put a sound site out.
    let is_there = |other: &SiteCard| {
        other.id != new.id && other.host == new.host && other.peer_port.abs_diff(new.peer_port) < 4
    };
    Objection::AddressInUse.unless(!roster.sites.iter().any(is_there))?;
    affairs.begin_replacement(new.clone(), height);
    Ok(())
}

pub(super) fn cancel_replacement(affairs: &mut Affairs, site: Site) -> Decision {
    let pending = affairs.roster.pending.as_ref();
    Objection::NoReplacementPending.unless(pending.is_some_and(|it| it.card.id == site))?;
    affairs.cancel_replacement();
    Ok(())
}

pub(super) fn change_operator(affairs: &mut Affairs, new: &Operator) -> Decision {
    let index = affairs.roster.operators.iter().position(|old| old.name == new.name);
    let index = index.ok_or(Objection::NoSuchOperator)?;
    check_new_key(&affairs.roster, &new.public_key)?;
    Arc::make_mut(&mut affairs.roster).operators[index] = new.clone();
    Ok(())
}

pub(super) fn change_administrator(affairs: &mut Affairs, site: Site, key: &[u8; 32]) -> Decision {
    let roster = &affairs.roster;
    roster.card(site).ok_or(Objection::Invalid)?;
    // The pending card would bring back the key that it names.
    let is_pending = roster.pending.as_ref().is_some_and(|pending| pending.card.id == site);
    Objection::ReplacementPending.unless(!is_pending)?;
    check_new_key(roster, key)?;
    Arc::make_mut(&mut affairs.roster).card_mut(site).administrator = *key;
    Ok(())
}

/// Rule: approvals count people, so no key has two roles, and none stands for two sites.
fn check_new_key(roster: &Roster, key: &[u8; 32]) -> Decision {
    Objection::Invalid.unless(is_key(key))?;
    let administrators = roster.cards().map(|card| &card.administrator);
    let mut approvers = administrators.chain(roster.operators.iter().map(|it| &it.public_key));
    Objection::KeyInUse
        .unless(roster.tenure(key) == Tenure::Absent && approvers.all(|it| it != key))
}
