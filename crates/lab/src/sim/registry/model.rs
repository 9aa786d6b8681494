//! The rules of `docs/registry.md`, written once more for a handful of names. It shares no code with the
//! ledger, and works everything out from all names, where the ledger keeps counts.

use super::step::{Change, Step};
use septet_ledger::{Role, operators::Verb};
use std::collections::{BTreeMap, BTreeSet};

/// The ranks of holds.
pub const HOLDERS: [&str; 3] = ["registrar", "backend", "operators"];
const OPERATORS: usize = 2;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Domain {
    pub owner: u16,
    pub servers: BTreeSet<String>,
    pub ds: Option<u8>,
    /// Whether its [`host`] has an address.
    pub has_glue: bool,
    pub holds: BTreeSet<usize>,
    pub is_locked: bool,
}

#[derive(Clone, Default)]
pub struct Model {
    pub domains: BTreeMap<&'static str, Domain>,
    pub reserved: BTreeSet<&'static str>,
    roles: BTreeMap<u16, Role>,
    limits: BTreeMap<u16, u32>,
    /// No run lasts an hour.
    pub net_deletions: BTreeMap<u16, i64>,
}

pub fn host(name: &str) -> String {
    format!("ns.{name}")
}

fn is_below(name: &str, top: &str) -> bool {
    name.ends_with(&format!(".{top}"))
}

impl Domain {
    pub fn is_in_dns(&self) -> bool {
        !self.servers.is_empty() && self.holds.is_empty()
    }
}

impl Model {
    /// Whether `step` takes effect.
    pub fn take(&mut self, step: &Step) -> bool {
        let mut next = self.clone();
        let is_done = match *step {
            Step::Update { key, ref changes } => next.update(self, key, changes).is_some(),
            Step::Names(ref verb, ref names) => {
                names.iter().all(|it| next.order(verb, it).is_some())
            }
            Step::Role(key, role) => {
                next.roles.insert(key, role);
                true
            }
            Step::Limit(key, limit) => {
                next.limits.insert(key, limit);
                true
            }
        };
        if is_done {
            *self = next;
        }
        is_done
    }

    /// Whether the address of the [`host`] of `name` is served although the name is held.
    pub fn serves_glue_of(&self, name: &str) -> bool {
        let is_used =
            self.domains.values().any(|it| it.is_in_dns() && it.servers.contains(&host(name)));
        self.domains.get(name).is_some_and(|it| !it.holds.is_empty() && it.has_glue && is_used)
    }

    /// Whether a query for `name` gets anything but NXDOMAIN.
    pub fn exists(&self, name: &str) -> bool {
        self.domains.iter().any(|(other, domain)| {
            let is_within = *other == name || is_below(other, name);
            domain.is_in_dns() && (is_within || is_below(name, other))
                || is_within && self.serves_glue_of(other)
        })
    }

    fn is_taken_below(&self, name: &str) -> bool {
        self.domains.keys().chain(&self.reserved).any(|other| is_below(other, name))
    }

    pub fn is_inside_another(&self, name: &str) -> bool {
        self.domains.keys().any(|other| is_below(name, other))
    }

    fn update(&mut self, old: &Self, key: u16, changes: &[(&'static str, Change)]) -> Option<()> {
        let role = old.roles.get(&key).copied().unwrap_or_default();
        let rank = usize::from(role == Role::Backend);
        for (name, change) in changes {
            let touched = old.domains.iter().find(|(top, _)| name == *top || is_below(name, top));
            require(touched.is_none_or(|(_, it)| {
                !it.is_locked && (it.owner == key || role != Role::Registrar)
            }))?;
            require(role != Role::DsOnly || matches!(change, Change::Ds(_)))?;
            let it = self.domains.entry(name).or_insert(Domain { owner: key, ..Domain::default() });
            match change.clone() {
                Change::Servers(servers) => it.servers = servers,
                Change::Ds(ds) => it.ds = ds,
                Change::Glue(has_glue) => it.has_glue = has_glue,
                Change::Delete => (it.servers, it.ds, it.has_glue) = Default::default(),
                Change::Hold(holder) => {
                    require(holder.unwrap_or(rank) <= rank)?;
                    it.holds.insert(holder.unwrap_or(rank));
                }
                Change::Release(None) => {
                    require(std::mem::take(&mut it.holds).last() <= Some(&rank))?
                }
                Change::Release(Some(holder)) => {
                    require(holder <= rank)?;
                    it.holds.remove(&holder);
                }
                Change::Owner(owner) => {
                    require(role == Role::Backend || owner == key)?;
                    it.owner = owner;
                }
            }
        }
        for (name, change) in changes {
            let (before, after) = (old.domains.get(name), &self.domains[name]);
            require(before.is_some() || !after.servers.is_empty() || !change.is_directive())?;
            old.check_result(name, after, rank)?;
        }
        let was_only_allotted =
            |name| old.domains.get(name).is_some_and(|it| it.servers.is_empty());
        self.domains.retain(|name, it| !it.servers.is_empty() || was_only_allotted(*name));

        let [before, after] =
            [old, &*self].map(|it| it.domains.values().filter(|it| it.is_in_dns()).count() as i64);
        let total = self.net_deletions.entry(key).or_default();
        *total += before - after;
        require(
            after >= before || *total <= old.limits.get(&key).map_or(10_000, |it| i64::from(*it)),
        )
    }

    fn check_result(&self, name: &str, after: &Domain, rank: usize) -> Option<()> {
        let has_ns = !after.servers.is_empty();
        require(has_ns || (after.ds.is_none() && !after.has_glue))?;
        require(match self.domains.get(name) {
            None => {
                let is_open = |top: &str| {
                    self.exists(top)
                        || self
                            .domains
                            .iter()
                            .any(|(it, domain)| is_below(it, top) && !domain.holds.is_empty())
                };
                let blocks = |top: &&str| *top == name || is_below(name, top) && !is_open(top);
                !has_ns
                    || !(self.is_inside_another(name)
                        || self.is_taken_below(name)
                        || self.reserved.iter().any(blocks))
            }
            Some(before) if before.servers.is_empty() => {
                if has_ns {
                    !self.reserved.contains(name)
                } else {
                    after.holds.is_empty()
                }
            }
            Some(before) => {
                before.holds.last() <= Some(&rank) || has_ns && after.has_glue <= before.has_glue
            }
        })
    }

    fn order(&mut self, verb: &Verb, name: &'static str) -> Option<()> {
        match verb {
            Verb::Hold | Verb::Release | Verb::ReleaseOwn => {
                let it = self.domains.get_mut(name).filter(|it| !it.servers.is_empty())?;
                it.holds.retain(|holder| *verb != Verb::Release && *holder != OPERATORS);
                it.holds.extend((*verb == Verb::Hold).then_some(OPERATORS));
            }
            Verb::Lock | Verb::Unlock => {
                self.domains.get_mut(name)?.is_locked = *verb == Verb::Lock
            }
            Verb::Reserve => {
                require(!self.is_inside_another(name))?;
                self.reserved.insert(name);
            }
            Verb::Unreserve => _ = self.reserved.remove(name),
            Verb::Move { to } => {
                require(
                    self.domains.contains_key(name)
                        || self.reserved.contains(name) && !self.is_taken_below(name),
                )?;
                self.domains.entry(name).or_default().owner = to.as_ref()?[1..].parse().ok()?;
            }
            Verb::Disown => require(match self.domains.remove(name) {
                Some(it) => it.servers.is_empty(),
                None => !self.is_inside_another(name),
            })?,
        }
        Some(())
    }
}

fn require(holds: bool) -> Option<()> {
    holds.then_some(())
}
