//! What the zone file and the owners file ask for.

use super::zone::{Domain, Zone, sorted};
use crate::{
    import,
    owners::{Owners, Strangers},
};
use anyhow::Result;
use domain::base::iana::Rtype;
use septet_zone::{
    Name, Owner,
    marks::{Holder, Holds},
    undelegated::hosts_by_name,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

pub(super) struct Files {
    pub zone: Zone,
    pub owners: Owners,
    /// The hosts at and below each name that has only addresses there.
    orphan_hosts: BTreeMap<Name, BTreeSet<Name>>,
    /// The owners file comes from someone who knows of holds, so a name without one should have none.
    pub states_holds: bool,
    /// A held name that the zone file delegates is to be released in any case.
    pub releases: bool,
}

impl Files {
    pub fn read(origin: &Name, zone: &Path, owners: Option<&Path>) -> Result<Self> {
        // The first registrar gets the names that are not listed, and here stands for "unchanged".
        let owners = Owners::load(owners, origin, vec![String::new()], Strangers::Admit)?;
        owners.check_frame()?;
        let import::Parts { zone, undelegated, marked } = import::parts_of(zone, origin, &owners)?;
        let states_holds = owners.is_export() || marked.iter().any(|it| it.marks.holds.any());
        let zone = Zone::new(origin, zone.trie, undelegated, marked);
        let orphan_hosts = hosts_by_name(zone.draft.leaves());
        Ok(Self { zone, owners, orphan_hosts, states_holds, releases: false })
    }

    /// The name of an owner in [`Self::zone`]. None for the delegations that are not listed.
    pub fn registrar(&self, Owner(number): Owner) -> Option<&str> {
        match number {
            0 => Some(septet_client::REGISTRY_AS_OWNER),
            1 => None,
            _ => Some(&self.owners.registrars()[number as usize - 1]),
        }
    }

    /// What `name` should be, which is now `old`. `sender` gets a new name that is not listed, and a
    /// hold that the files only imply is that of `holder`.
    pub fn wish(&self, name: &Name, old: &Domain, sender: &str, holder: Holder) -> Domain {
        let unlisted = if old.owner.is_empty() { sender } else { &old.owner };
        let owner = self.registrar(self.owners.owner_of(name)).unwrap_or(unlisted).to_owned();
        let (records, holds) = (self.zone.delegation(name), self.zone.marks(name).holds);
        if !records.is_empty() {
            return Domain { owner, records, holds };
        }

        let glue = self.zone.orphan_glue(self.orphan_hosts.get(name));
        if !old.has_ns() {
            return match old.owner.is_empty() || (glue.is_empty() && !old.records.is_empty()) {
                true => Domain::default(),
                false => Domain { owner, records: glue, holds: Holds::NONE },
            };
        }
        // A zone file lacks every held name, and shows at most the glue that others use.
        let stays_registered = holds.any()
            || (old.holds.any() && !self.states_holds)
            || self.zone.undelegated.contains_key(name)
            || !glue.is_empty()
                && name.iter_suffixes().any(|it| self.zone.undelegated.contains_key(&it));
        if !stays_registered {
            return Domain::default();
        }
        let holds = [holds, old.holds].into_iter().find(|it| it.any());
        let mut records = old.records.clone();
        records.retain(|it| {
            matches!(it.rtype, Rtype::NS | Rtype::DS) || glue.iter().all(|new| new.name != it.name)
        });
        let records = sorted([records, glue].concat());
        Domain { owner, records, holds: holds.unwrap_or(Holds::NONE.with(holder)) }
    }
}
