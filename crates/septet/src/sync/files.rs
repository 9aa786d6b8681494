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
    path::{Path, PathBuf},
};

pub(super) struct Files {
    pub zone: Zone,
    pub owners: Owners,
    /// The hosts at and below each name that has only addresses there.
    pub orphan_hosts: BTreeMap<Name, BTreeSet<Name>>,
    /// A held name that the zone file delegates is to be released.
    pub releases: bool,
    /// A held name that neither file has is to be deleted.
    pub deletes_held: bool,
    /// Each file that ends in the middle of a line, with the name on that line.
    pub open_ends: Vec<(PathBuf, Name)>,
    /// The zone file and the delegation in which it ends, unless it shows that it is whole.
    pub last_delegation: Option<(PathBuf, Name)>,
}

impl Files {
    pub fn read(origin: &Name, zone_file: &Path, owners: Option<&Path>) -> Result<Self> {
        let paths = [Some(zone_file), owners];
        // The first registrar gets the names that are not listed, and here stands for "unchanged".
        let owners = Owners::load(owners, origin, vec![String::new()], Strangers::Admit)?;
        owners.check_frame()?;
        let import::Parts { zone, undelegated, marked } =
            import::parts_of(zone_file, origin, &owners)?;
        owners.check_not_empty("change no owner")?;
        let ends = paths.into_iter().zip([zone.open_end, owners.open_end.clone()]);
        let open_ends = ends.filter_map(|(path, name)| Some((path?.into(), name?))).collect();
        // Only an export is sure to state all holds.
        let [releases, deletes_held] = [owners.is_export(); 2];
        let (end, zone) = (zone.unclosed_end, Zone::new(origin, zone.trie, undelegated, marked));
        let last = end.and_then(|it| it.iter_suffixes().find(|it| !zone.delegation(it).is_empty()));
        let last_delegation = last.map(|name| (zone_file.into(), name));
        let orphan_hosts = hosts_by_name(zone.draft.leaves());
        Ok(Self { zone, owners, orphan_hosts, releases, deletes_held, open_ends, last_delegation })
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
        let listed = self.registrar(self.owners.owner_of(name));
        let owner = listed.unwrap_or(unlisted).to_owned();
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
            || (old.holds.any() && (listed.is_some() || !self.deletes_held))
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
