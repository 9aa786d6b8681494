//! How much of a name's earlier records an update can bring back.
//!
//! An import takes records that the sites refuse in an update. One of those must not make them refuse the
//! whole repair, and so keep a thief's name servers in the DNS.

use super::{
    plan::{Obstacle, Sender},
    zone::{Domain, sorted},
};
use domain::base::iana::Rtype;
use septet_ledger::update::{
    is_allowed,
    limits::{MAX_DS, MAX_NS, MAX_TTL_S},
};
use septet_zone::{Name, Record};
use std::collections::{BTreeMap, BTreeSet};

impl Sender {
    /// The most of `wish` that an update can make of `old`, and why that is not all.
    pub fn within_rules(
        &self,
        old: &Domain,
        wish: Domain,
        origin: &Name,
    ) -> (Domain, Option<Obstacle>) {
        let present = BTreeSet::from_iter(old.records.iter().map(key));
        let ttls = BTreeMap::from_iter(old.records.iter().map(|it| ((&it.name, it.rtype), it.ttl)));
        let is_present = |it: &Record| present.contains(&key(it));
        let mut records = wish.records.clone();
        records.retain(|it| is_present(it) || is_allowed(it, origin));
        for it in records.iter_mut().filter(|it| ttls.get(&(&it.name, it.rtype)) != Some(&it.ttl)) {
            it.ttl = it.ttl.min(MAX_TTL_S);
        }
        for (rtype, limit) in [(Rtype::NS, MAX_NS), (Rtype::DS, MAX_DS)] {
            if records.iter().any(|it| it.rtype == rtype && !is_present(it)) {
                let mut places = 0..limit;
                records.retain(|it| it.rtype != rtype || places.next().is_some());
            }
        }
        let new = Domain { records: sorted(records), ..wish.clone() };
        if new.has_ns() || !wish.has_ns() {
            let rest = (new != wish).then_some(Obstacle::BeyondRules);
            return (new, rest);
        }
        let held =
            Domain { records: old.records.clone(), holds: new.holds.with(self.holder()), ..new };
        (if old.has_ns() { held } else { old.clone() }, Some(Obstacle::NoAllowedServer))
    }
}

fn key(record: &Record) -> (&Name, Rtype, &[u8]) {
    (&record.name, record.rtype, &record.rdata)
}
