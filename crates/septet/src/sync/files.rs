//! What the zone file and the owners file ask for.

use super::{
    age::Age,
    plan::{Obstacle, Sender, first_of},
    zone::{Domain, Zone, is_glue, sorted},
};
use crate::{
    import,
    marked::Misfits,
    owners::{Owners, Strangers},
};
use anyhow::Result;
use septet_zone::{
    Leaf, Name, Owner,
    import::{Note, Unusable},
    marks::Holds,
    undelegated::{hosts_by_name, own_leaves},
};
use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    path::{Path, PathBuf},
};

pub(super) struct Files {
    pub zone: Zone,
    pub owners: Owners,
    /// The hosts at and below each name that has only addresses there.
    pub orphan_hosts: BTreeMap<Name, BTreeSet<Name>>,
    /// See [`Zone::absent_servers`].
    pub absent_servers: HashSet<Name>,
    /// The zone file comes from a cluster, and so has all glue that is to be served.
    pub was_sealed: bool,
    /// A hold that the files lack is to be lifted.
    pub releases: bool,
    /// A held name that neither file has is to be deleted.
    pub deletes_held: bool,
    /// Each file that ends in the middle of a line, with the name on that line.
    pub open_ends: Vec<(PathBuf, Name)>,
    /// A file that does not prove that it is whole.
    pub unproven: Option<PathBuf>,
    /// All that the files say of their ages.
    pub ages: Vec<Age>,
    pub notes: Vec<Note>,
    /// Nothing is changed at or above these names.
    pub unusable: Vec<Unusable>,
    /// Nor at, above or below these, where the import has dropped a part of an export.
    pub damaged: BTreeSet<Name>,
    /// Nor at, above or below these.
    pub misfits: Misfits,
}

impl Files {
    pub fn read(origin: &Name, zone_file: &Path, owners: Option<&Path>) -> Result<Self> {
        let paths = || [zone_file].into_iter().chain(owners).map(PathBuf::from);
        // The first registrar gets the names that are not listed, and here stands for "unchanged".
        let mut owners = Owners::load(owners, origin, vec![String::new()], Strangers::Admit)?;
        owners.is_to_compare = true;
        owners.check_frame()?;
        let import::Parts { zone, undelegated, marked, misfits } =
            import::parts_of(zone_file, origin, &owners)?;
        owners.check_not_empty("change no owner")?;
        if zone.was_sealed {
            owners.check_whole(&zone)?;
        }
        let frames = || [&zone.frame].into_iter().chain(owners.frame());
        let unproven = paths().zip(frames()).find(|it| !it.1.is_proven_whole()).map(|it| it.0);
        let ages = frames().flat_map(Age::all_of).collect();
        let ends = paths().zip([zone.open_end, owners.open_end.clone()]);
        let open_ends = ends.filter_map(|(path, name)| Some((path, name?))).collect();
        // Only an export is sure to state all holds.
        let ([releases, deletes_held], was_sealed) = ([owners.is_export(); 2], zone.was_sealed);
        let (notes, unusable) = (zone.notes, zone.unusable);
        let damaged = BTreeSet::from_iter(notes.iter().filter_map(|it| match it {
            Note::Hidden { cut: name, .. } | Note::InsideAnother(name) => Some(name.clone()),
            Note::HiddenAddress { cut, .. } => Some(cut.clone()),
            _ => None,
        }));
        let zone = Zone::new(origin, zone.trie, undelegated, marked);
        Ok(Self {
            orphan_hosts: hosts_by_name(own_leaves(&zone.draft).iter().map(|it| Leaf::new(it))),
            absent_servers: zone.absent_servers(),
            zone,
            owners,
            was_sealed,
            releases,
            deletes_held,
            open_ends,
            unproven,
            ages,
            notes,
            unusable,
            damaged,
            misfits,
        })
    }

    /// The name of an owner in [`Self::zone`]. None for the delegations that are not listed.
    pub fn registrar(&self, Owner(number): Owner) -> Option<&str> {
        match number {
            0 => Some(septet_client::REGISTRY_AS_OWNER),
            1 => None,
            _ => Some(&self.owners.registrars()[number as usize - 1]),
        }
    }

    /// The registrar with which the owners file lists `name`.
    pub fn listed(&self, name: &Name) -> Option<&str> {
        self.registrar(self.owners.listed(name)?)
    }

    /// Whether an export says that `name` has an owner, and no NS records, not even on hold.
    fn has_only_glue(&self, name: &Name) -> bool {
        self.owners.is_export()
            && self.listed(name).is_some()
            && self.zone.undelegated.contains_key(name)
            && !self.zone.marks(name).holds.any()
    }

    /// Whether `sender` is to make `name` such a name of a registrar's, whatever it is now.
    pub fn undelegates(&self, name: &Name, sender: &Sender) -> bool {
        sender.can_undelegate()
            && self.has_only_glue(name)
            && self.zone.owner(name) != Some(Owner::REGISTRY)
    }

    /// What `name` should be, which is now `old`. `sender` gets a new name that is not listed, and a
    /// hold that the files only imply.
    pub fn wish(&self, name: &Name, old: &Domain, sender: &Sender) -> Domain {
        let unlisted = if old.owner.is_empty() { &sender.standing.registrar } else { &old.owner };
        let listed = self.listed(name);
        let owner = listed.unwrap_or(unlisted).to_owned();
        let (records, holds) = (self.zone.delegation(name), self.zone.marks(name).holds);
        if !records.is_empty() {
            return Domain { owner, records, holds };
        }

        // Its addresses are then the orphan glue of the name above it.
        if name.iter_suffixes().skip(1).any(|it| self.undelegates(&it, sender)) && listed.is_none()
        {
            return Domain::default();
        }
        let mut glue = self.zone.orphan_glue(self.orphan_hosts.get(name));
        // In an export of level 7, a name without a delegation also has the hosts of lower ones.
        glue.retain(|record| {
            let mut lower = record.name.iter_suffixes().take_while(|it| it != name);
            !lower.any(|it| self.zone.undelegated.contains_key(&it))
                || !old.has_ns() && old.records.iter().any(|it| it.name == record.name)
        });
        if self.undelegates(name, sender) {
            return Domain { owner, records: glue, holds };
        } else if !old.has_ns() {
            let is_left_over =
                self.owners.is_export() && listed.is_none() && sender.can_undelegate();
            let goes = glue.is_empty() && (!old.records.is_empty() || is_left_over);
            return match old.owner.is_empty() || goes {
                true => Domain::default(),
                false => Domain { owner, records: glue, holds: Holds::NONE },
            };
        }
        // A zone file lacks every held name, and shows at most the glue that others use. A
        // registrar's file need not show those users.
        let stays_registered = holds.any()
            || (old.holds.any() && (listed.is_some() || !self.deletes_held))
            || self.zone.undelegated.contains_key(name)
            || !glue.is_empty();
        if !stays_registered {
            return Domain::default();
        }
        let holds = [holds, old.holds].into_iter().find(|it| it.any());
        let is_stated = |host: &Name| {
            self.has_only_glue(name)
                || self.was_sealed && self.absent_servers.contains(host)
                || glue.iter().any(|new| new.name == *host)
        };
        let kept = old.records.iter().filter(|it| !is_glue(it) || !is_stated(&it.name));
        let records = sorted(kept.chain(&glue).cloned().collect());
        Domain { owner, records, holds: holds.unwrap_or(Holds::NONE.with(sender.holder())) }
    }

    /// How the [wish](Self::wish), which is all that an update can do, falls short of the files.
    pub fn shortfall(&self, name: &Name, old: &Domain, wish: &Domain) -> Option<Obstacle> {
        let is_of_registrar = |it: &str| it != septet_client::REGISTRY_AS_OWNER;
        let lost_owner =
            self.listed(name).filter(|_| self.zone.owner(name).is_some() && wish.owner.is_empty());
        let is_left_over = self.owners.is_export()
            && self.listed(name).is_none()
            && !wish.owner.is_empty()
            && is_of_registrar(&wish.owner);
        let is_served = |it| is_glue(it) && self.absent_servers.contains(&it.name);
        let obstacles = [
            (lost_owner.is_some_and(is_of_registrar), Obstacle::NoServers),
            (lost_owner.is_some() && old.owner.is_empty(), Obstacle::OfRegistry),
            (self.zone.marks(name).holds.any() && !wish.has_ns(), Obstacle::NoServers),
            (self.has_only_glue(name) && wish.has_ns(), Obstacle::KeepsServers),
            (is_left_over && wish.records.is_empty(), Obstacle::KeepsOwner),
            (wish.holds.any() && wish.records.iter().any(is_served), Obstacle::KeepsGlue),
        ];
        first_of(obstacles)
    }
}
