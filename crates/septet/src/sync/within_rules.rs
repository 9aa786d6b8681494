//! How much of a name's earlier records an update can bring back.
//!
//! An import takes records that the sites refuse in an update. One of those must not make them refuse the
//! whole repair, and so keep a thief's name servers in the DNS.

use super::{
    plan::{Obstacle, Sender, first_of},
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
use septet_zone::{Name, Record, marks::Holds};
use std::collections::{BTreeMap, BTreeSet};

impl Sender {
    /// `wish` with the holds of `old` that this key cannot lift, and without the hosts that those keep out.
    pub fn under_holds(&self, old: &Domain, wish: Domain) -> (Domain, Option<Obstacle>) {
        if !old.holds.outrank(self.holder()) || wish.owner.is_empty() {
            return (wish, None);
        }
        let hosts = old.records.iter().filter(|it| is_glue(it));
        let (hosts, mut new) = (BTreeSet::from_iter(hosts.map(|it| &it.name)), wish.clone());
        new.records.retain(|it| !is_glue(it) || hosts.contains(&it.name));
        new.holds = old.holds.iter().filter(|it| *it > self.holder()).fold(new.holds, Holds::with);
        let rest = first_of([
            (new.records != wish.records, Obstacle::HostsOnHold),
            (new.holds != wish.holds, Obstacle::HoldOutranks),
        ]);
        (new, rest)
    }

    /// The most of `wish` that an update can make of `old`, and why that is not all.
    pub fn within_rules(
        &self,
        old: &Domain,
        wish: Domain,
        origin: &Name,
    ) -> (Domain, Option<Obstacle>) {
        let (wish, held) = self.under_holds(old, wish);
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
        let had = old.records.iter().filter(|it| is_glue(it)).count();
        let has_ns = old.has_ns() || records.iter().any(|it| it.rtype == Rtype::NS);
        let is_provider =
            wish.has_ns() && has_ns && (had > MAX_GLUE || self.standing.role == Role::Backend);
        if !is_provider && records.iter().any(|it| is_glue(it) && !is_present(it)) {
            records = with_less_glue(records, MAX_GLUE.max(had));
        }
        let new = Domain { records: sorted(records), ..wish.clone() };
        // Rule: a name that is to stay registered is never freed. From any key but a back end's, an update
        // that takes its last NS or its last record would do that, or be refused.
        let is_bare = !new.owner.is_empty() && !new.has_ns();
        let may_be_bare = self.can_undelegate() && !new.holds.any();
        let is_freed = new.records.is_empty() && !old.records.is_empty();
        match is_bare {
            true if wish.has_ns() => (self.out_of_dns(old, new), Some(Obstacle::NoAllowedServer)),
            true if !may_be_bare && old.has_ns() => {
                (self.out_of_dns(old, new), Some(Obstacle::KeepsServers))
            }
            true if !may_be_bare && (old.owner.is_empty() || is_freed) => {
                (old.clone(), Some(Obstacle::NoServers))
            }
            _ => {
                let rest = held.or((new != wish).then_some(Obstacle::BeyondRules));
                (new, rest)
            }
        }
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
