//! How much of a name's earlier records an update can bring back.
//!
//! An import takes records that the sites refuse in an update. One of those must not make them refuse the
//! whole repair, and so keep a thief's name servers in the DNS.

use super::{
    plan::{Obstacle, Sender},
    zone::{Domain, is_glue, sorted},
};
use domain::base::iana::Rtype;
use septet_ledger::{
    Role,
    update::{
        is_allowed,
        limits::{MAX_DS, MAX_GLUE, MAX_NS, MAX_TTL_S},
    },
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
        let wanted = records.len();
        if old.holds.outrank(self.holder()) {
            let hosts = old.records.iter().filter(|it| is_glue(it));
            let hosts = BTreeSet::from_iter(hosts.map(|it| &it.name));
            records.retain(|it| !is_glue(it) || hosts.contains(&it.name));
        }
        let lacks_hosts = (records.len() < wanted).then_some(Obstacle::HostsOnHold);
        let had = old.records.iter().filter(|it| is_glue(it)).count();
        let has_ns = old.has_ns() || records.iter().any(|it| it.rtype == Rtype::NS);
        let is_provider =
            wish.has_ns() && has_ns && (had > MAX_GLUE || self.standing.role == Role::Backend);
        if !is_provider && records.iter().any(|it| is_glue(it) && !is_present(it)) {
            records = with_less_glue(records, MAX_GLUE.max(had));
        }
        let new = Domain { records: sorted(records), ..wish.clone() };
        if new.has_ns() || !wish.has_ns() {
            let rest = lacks_hosts.or((new != wish).then_some(Obstacle::BeyondRules));
            return (new, rest);
        }
        (self.out_of_dns(old, new), Some(Obstacle::NoAllowedServer))
    }

    /// Keeps the name servers of `old`, on hold, and takes all else from `new`. Other names may use the glue.
    fn out_of_dns(&self, old: &Domain, mut new: Domain) -> Domain {
        if old.owner.is_empty() {
            return old.clone();
        }
        // A name without NS records can have neither a DS nor a hold.
        new.records.retain(|it| old.has_ns() || is_glue(it));
        new.records.extend(old.records.iter().filter(|it| it.rtype == Rtype::NS).cloned());
        let holds = if old.has_ns() { new.holds.with(self.holder()) } else { old.holds };
        Domain { records: sorted(new.records), holds, ..new }
    }
}

/// The name's own servers come first, and each RRset gets one address before any gets two.
fn with_less_glue(records: Vec<Record>, limit: usize) -> Vec<Record> {
    let (mut glue, mut rest): (Vec<_>, Vec<_>) = records.into_iter().partition(is_glue);
    let servers = rest.iter().filter(|it| it.rtype == Rtype::NS);
    let servers = BTreeSet::from_iter(servers.map(|it| &it.rdata[..]));
    let mut counts = BTreeMap::new();
    glue.sort_by_cached_key(|it| {
        let count = counts.entry((it.name.clone(), it.rtype)).or_insert(0);
        *count += 1;
        (!servers.contains(it.name.as_slice()), *count)
    });
    rest.extend(glue.into_iter().take(limit));
    rest
}

fn key(record: &Record) -> (&Name, Rtype, &[u8]) {
    (&record.name, record.rtype, &record.rdata)
}
