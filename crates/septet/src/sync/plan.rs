//! Compares the cluster's zone with the files, and finds what one key can do about the differences.

use super::{
    age::Later,
    change::{Change, Kind},
    files::Files,
    send::fits,
    zone::{Domain, Zone, is_glue, sorted},
};
use domain::base::iana::Rtype;
use rayon::prelude::*;
use septet_client::{Fetched, REGISTRY_AS_OWNER};
use septet_ledger::{Role, Standing};
use septet_zone::{
    Name, Owner, Place,
    marks::{Holder, Marks},
};
use std::collections::{BTreeMap, HashMap, HashSet};

/// The key that sends the updates.
pub(crate) struct Sender {
    pub standing: Standing,
    /// The name that it signs under.
    pub signer: Name,
}

/// Why a name cannot be made to match.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub(crate) enum Obstacle {
    #[error("it is the registry's own name, so this takes the operators' order")]
    OfRegistry,
    #[error("it belongs to another registrar")]
    OfAnother,
    #[error("only a back end's key can give a name to another registrar")]
    NotBackend,
    #[error("it is locked")]
    Locked,
    #[error("it is reserved")]
    Reserved,
    #[error("this key cannot set or lift its hold")]
    HoldOutranks,
    #[error("it has a hold that the files lack: add --release to lift that")]
    Held,
    #[error(
        "its change needs several updates, so it could undo one that is saved between them. Send \
         those yourself, or add --undo-later-changes"
    )]
    SeveralUpdates,
    #[error("its registrar in the owners file has no key")]
    NoKey,
    #[error("line {0} of the zone file cannot be used")]
    Unusable(u64),
    #[error("the export has one name inside another here, so change those by hand")]
    Damaged,
    #[error("it is new, and the owners file neither lists it nor proves that it is whole")]
    Unlisted,
    #[error(
        "line {0} of the owners file does not fit the zone file. A name is either delegated there, \
         or has `undelegated` or `held` on its line"
    )]
    Line(u32),
    #[error(
        "it has no NS records. Such a name cannot be held, and only a back end restores one, with `undo` or from an export"
    )]
    NoServers,
    #[error(
        "it had no NS records before. This key can only keep it on hold, so delete or correct \
         its present ones before it is released"
    )]
    KeepsServers,
    #[error(
        "it had records or a TTL that no update may give it, so it gets back only what the rules allow"
    )]
    BeyondRules,
    #[error(
        "no update may give it any of its earlier name servers, so it is kept out of the DNS. Give it \
         others, and then release it if it is on hold"
    )]
    NoAllowedServer,
    #[error(
        "this key cannot lift its hold, and so cannot add hosts to it. It gets back the rest: add \
         those hosts when it is released"
    )]
    HostsOnHold,
    #[error("it has an owner and no records, so freeing it takes the operators' order")]
    KeepsOwner,
    #[error(
        "it is on hold, and glue of it that others use is served, though the zone file lacks that"
    )]
    KeepsGlue,
    #[error(
        "its records differ from the zone file's, and lie outside all delegations, so this takes the operators' order"
    )]
    OutsideDelegations,
    #[error("its lock or reservation differs, so this takes the operators' order")]
    OtherMarks,
    #[error("it has changed since the files' data was read")]
    ChangedLater,
    #[error("it changed just before the stamp, so the files may lack that change: see --lag")]
    InMargin,
    #[error(
        "it may have changed since the export, which has no stamp of its own: take a new one, or add --undo-later-changes"
    )]
    OldExport,
    #[error(
        "it may have changed since the files' data was read: begin each with the line of `septet stamp`"
    )]
    NoStamp,
    #[error(
        "it may have changed since the files' data was read: the cluster's history does not reach back so far"
    )]
    Forgotten,
}

impl Obstacle {
    /// Whether newer files would remove it.
    pub fn is_of_age(self) -> bool {
        use Obstacle::*;
        matches!(self, ChangedLater | InMargin | OldExport | NoStamp | Forgotten)
    }
}

#[derive(Default)]
pub(super) struct Plan {
    /// Each round is sent when the one before has ended: the deletions that make room for a new
    /// delegation, all that takes no name out of the DNS, and the rest. The brake so counts the least.
    pub rounds: [Vec<Change>; 3],
    pub skipped: Vec<(Name, Obstacle)>,
    /// How many names differ in ways that are none of this key's business.
    pub out_of_scope: usize,
    /// Where the registry's own records differ, unless the name is `skipped` for that.
    pub registry_names: Vec<Name>,
    /// Where the owners file has another lock or reservation than the cluster. The same holds.
    pub other_marks: Vec<Name>,
    /// The cluster's delegations, held ones too, and those of the sender among them.
    pub delegations: usize,
    pub own_delegations: usize,
}

impl Plan {
    /// Leaves alone what has changed `later` than the files, if that is given.
    pub fn new(cluster: Fetched, files: &Files, sender: &Sender, later: Option<&Later>) -> Self {
        let Fetched { snapshot, registrars, undelegated, marked, .. } = cluster;
        let zone = Zone::new(snapshot.origin(), snapshot.trie().clone(), undelegated, marked);
        let (mut plan, mut changes) = (Self::default(), Vec::new());
        let own = registrars.iter().find(|it| *it.1 == sender.standing.registrar).map(|it| *it.0);
        (plan.delegations, plan.own_delegations) = zone.count_delegations(own);

        let is_moved = |old, new| files.registrar(new).is_some_and(|it| it != registrars[&old]);
        let (sides, mut names) = ([&zone, &files.zone], zone.differences(&files.zone, is_moved));
        let is_backend = sender.standing.role == Role::Backend;
        let is_ds_only = sender.standing.role == Role::DsOnly;
        let is_restored =
            |name: &Name| name.iter_suffixes().any(|it| files.undelegates(&it, sender));
        for name in names.iter().filter(|it| is_registrys(it, sides) && !is_restored(it)) {
            // A registrar's file may leave the registry's names out.
            let is_stated = matches!(files.zone.draft.find(name), Place::Registry(_));
            if is_backend || is_stated && !is_ds_only {
                let mut names =
                    name.iter_suffixes().filter(|it| it == name || it != zone.draft.origin());
                let of_age = later.and_then(|later| names.find_map(|it| later.obstacle(&it)));
                plan.skipped.push((name.clone(), of_age.unwrap_or(Obstacle::OutsideDelegations)));
            } else {
                plan.registry_names.push(name.clone());
            }
        }
        // Only an export lists each name that has orphan glue.
        let is_own = |it: &&Name| match files.zone.draft.find(it) {
            Place::Registry(records)
                if files.owners.is_export() || !records.iter().all(is_glue) =>
            {
                has_registry_data(&files.zone, it)
            }
            _ => false,
        };
        let above_own: HashSet<Name> =
            names.iter().filter(is_own).flat_map(|it| it.iter_suffixes()).collect();
        let unfit_lines = files.owners.unfit_lines();
        let numbers: HashMap<&str, Owner> = registrars.iter().map(|it| (&**it.1, *it.0)).collect();
        names.extend(unfit_lines.keys().cloned());
        names.extend(
            sides.iter().flat_map(|it| it.undelegated.keys().chain(it.marked.keys())).cloned(),
        );
        names.par_sort_unstable();
        names.dedup();
        let in_doubt = || files.damaged.iter().chain(files.misfits.0.keys());
        let unusable: HashSet<Name> = files
            .unusable
            .iter()
            .map(|it| &it.name)
            .chain(in_doubt())
            .flat_map(|it| it.iter_suffixes())
            .collect();
        let is_cut = |it: &&Name| {
            files.zone.draft.leaf(it.as_slice()).is_some_and(|it| it.is_delegation())
                || files.zone.marks(it).holds.any()
        };
        let tops: HashSet<&Name> =
            files.unusable.iter().map(|it| &it.name).filter(is_cut).chain(in_doubt()).collect();
        let is_below_one = |name: &Name| name.iter_suffixes().any(|it| tops.contains(&it));
        names.retain(|name| unusable.is_empty() || !unusable.contains(name) && !is_below_one(name));
        plan.skipped
            .extend(files.unusable.iter().map(|it| (it.name.clone(), Obstacle::Unusable(it.line))));
        plan.skipped.extend(files.damaged.iter().map(|it| (it.clone(), Obstacle::Damaged)));
        // The files may disagree because the name changed between their dumps.
        plan.skipped.extend(files.misfits.0.iter().map(|(name, line)| {
            (name.clone(), later.and_then(|it| it.obstacle(name)).unwrap_or(Obstacle::Line(*line)))
        }));
        for name in names {
            let [marks, wanted] = sides.map(|it| it.marks(&name));
            let is_stated = files.owners.is_export() || wanted.is_locked || wanted.is_reserved;
            let has_other_marks = is_stated && (Marks { holds: marks.holds, ..wanted }) != marks;
            if has_other_marks && is_ds_only {
                plan.other_marks.push(name.clone());
            }
            let old = domain(&zone, &registrars, &name);
            let wish = files.wish(&name, &old, sender);
            let new = sender.part_of(&old, &wish);
            plan.out_of_scope += usize::from(!is_backend && new != wish);

            // No update can turn a registered name back into the registry's other records. A
            // registrar's name below those can go.
            let is_of_registry = old.owner == REGISTRY_AS_OWNER;
            let was_registry_data = (above_own.contains(&name)
                || is_of_registry
                    && files.owners.is_export()
                    && has_registry_data(&files.zone, &name))
                && !old.owner.is_empty()
                && files.listed(&name).is_none_or(|it| it == REGISTRY_AS_OWNER)
                && files.zone.delegation(&name).is_empty();
            let hides_it = was_registry_data && (old.has_ns() || !is_of_registry);
            // An export lists each name that the registry has without records.
            let was_free = (files.owners.is_export() && files.listed(&name).is_none())
                && (is_of_registry && old.records.is_empty())
                && !matches!(files.zone.draft.find(&name), Place::Registry(_));
            let is_unfit = wish.owner.is_empty() || wish.is_in_dns();
            let line = unfit_lines.get(&name).filter(|_| is_unfit).map(|it| Obstacle::Line(*it));
            let owner = files.listed(&name).or(Some(&*wish.owner).filter(|it| !it.is_empty()));
            let rest = files.shortfall(&name, &old, &wish).or(line).filter(|_| sender.minds(owner));
            let rest = rest
                .or((is_backend && new.owner != wish.owner && !wish.owner.is_empty())
                    .then_some(Obstacle::OfRegistry))
                .or((!is_ds_only && new != wish && wanted.holds.any())
                    .then_some(Obstacle::OfAnother))
                .or((!is_ds_only && has_other_marks).then_some(Obstacle::OtherMarks))
                .or((is_backend && hides_it).then_some(Obstacle::OfRegistry))
                .or((is_backend && was_free).then_some(Obstacle::KeepsOwner));
            let (new, beyond_rules) = match files.owners.is_as_exported() && !is_ds_only {
                true => sender.within_rules(&old, new, zone.draft.origin()),
                false => sender.under_holds(&old, new),
            };
            let rest = rest.or(beyond_rules);
            if old == new && rest.is_none() {
                continue;
            }

            // Only an export shows that a delegation of the registry's was not its own before.
            let is_taken_back = is_backend
                && files.owners.is_as_exported()
                && (old.owner == REGISTRY_AS_OWNER && old.has_ns())
                && (new.owner != REGISTRY_AS_OWNER && !new.has_ns());
            let via = is_taken_back.then(|| sender.standing.registrar.clone());
            let deleter = numbers.get(&*new.owner).filter(|_| old.owner.is_empty());
            let untouched_since =
                later.map(|it| (it.count(), *deleter.unwrap_or(&Owner::REGISTRY)));
            let change = Change {
                undelegates: files.undelegates(&name, sender),
                name,
                old,
                new,
                via,
                freed_hosts: Vec::new(),
                untouched_since,
            };
            let Change { name, old, new, .. } = &change;
            let is_unlisted = old.owner.is_empty()
                && files.listed(name).is_none()
                && files.owners.frame().is_some_and(|it| !it.is_proven_whole());
            let obstacles = [
                (was_registry_data, Obstacle::OfRegistry),
                (
                    change.kind() == Kind::Create && has_registry_data(&zone, name),
                    Obstacle::OfRegistry,
                ),
                (!new.owner.is_empty() && !numbers.contains_key(&*new.owner), Obstacle::NoKey),
                (rest == Some(Obstacle::NoServers), Obstacle::NoServers),
                (is_unlisted, Obstacle::Unlisted),
            ];
            let obstacle =
                first_of(obstacles).or(line).or(sender.obstacle(&change, marks, files.releases));
            // The history has an order for a host under the host's name.
            let hosts = old.records.iter().chain(&new.records).map(|it| &it.name);
            let known_owner = files.listed(name).or((!is_backend).then_some(&new.owner));
            let may_own = |it| {
                known_owner.is_none_or(|known| registrars.get(&it).is_some_and(|it| it == known))
            };
            let of_age = [name].into_iter().chain(hosts).find_map(|it| {
                let if_new = later.filter(|_| old.owner.is_empty());
                later?.obstacle(it).or_else(|| if_new?.obstacle_to_creation(it, may_own))
            });
            let obstacle = of_age.or(obstacle.filter(|_| old != new)).or_else(|| {
                let (origin, is_checked) = (zone.draft.origin(), later.is_some() && old != new);
                let fits = |it: &_| fits(it, origin, &sender.signer);
                (is_checked && change.in_one_update(origin, &fits).is_none())
                    .then_some(Obstacle::SeveralUpdates)
            });
            plan.skipped.extend(obstacle.or(rest).map(|it| (name.clone(), it)));
            if obstacle.is_none() && old != new {
                changes.push(change);
            }
        }
        Self { rounds: in_rounds(changes), ..plan }
    }

    pub fn changes(&self) -> impl Iterator<Item = &Change> {
        self.rounds.iter().flatten()
    }

    /// The most by which the brake's count rises on the way.
    pub fn net_deletions(&self) -> u64 {
        let first: i64 = self.rounds[0].iter().map(Change::net_deletions).sum();
        first.max(self.changes().map(Change::net_deletions).sum()).unsigned_abs()
    }
}

/// The first that applies.
pub(super) fn first_of(obstacles: impl IntoIterator<Item = (bool, Obstacle)>) -> Option<Obstacle> {
    obstacles.into_iter().find_map(|(applies, obstacle)| applies.then_some(obstacle))
}

/// Whether `name` is neither delegated in the files, nor part of a name that updates can change.
fn is_registrys(name: &Name, [cluster, files]: [&Zone; 2]) -> bool {
    name.iter_suffixes().all(|it| {
        let is_cut = |zone: &Zone| {
            zone.marks(&it).holds.any()
                || zone.draft.leaf(it.as_slice()).is_some_and(|it| it.is_delegation())
        };
        !is_cut(cluster)
            && !is_cut(files)
            && cluster.owner(&it).is_none_or(|it| it == Owner::REGISTRY)
    })
}

/// Whether `name` is at or below one of the registry's own that has no delegation.
fn has_registry_data(zone: &Zone, name: &Name) -> bool {
    let below_apex = name.iter_suffixes().take_while(|it| it != zone.draft.origin());
    let verdicts = below_apex.filter_map(|it| match zone.owner(&it) {
        Some(owner) => Some(owner == Owner::REGISTRY && zone.delegation(&it).is_empty()),
        None => matches!(zone.draft.find(&it), Place::Registry(_)).then_some(true),
    });
    verdicts.last().unwrap_or(false)
}

fn domain(zone: &Zone, registrars: &BTreeMap<Owner, String>, name: &Name) -> Domain {
    let Some(owner) = zone.owner(name) else { return Domain::default() };
    let mut records = zone.delegation(name);
    if records.is_empty() {
        records = zone.orphan_glue(zone.undelegated.get(name).map(|it| &it.hosts));
    }
    Domain { owner: registrars[&owner].clone(), records, holds: zone.marks(name).holds }
}

/// A delegation cannot be made while there is one above or below it.
pub(crate) fn in_rounds(changes: Vec<Change>) -> [Vec<Change>; 3] {
    let created = changes.iter().filter(|it| it.kind() == Kind::Create);
    let created: HashSet<Name> = created.map(|it| it.name.clone()).collect();
    let above: HashSet<Name> = created.iter().flat_map(|it| it.iter_suffixes().skip(1)).collect();
    let is_in_the_way =
        |name: &Name| above.contains(name) || name.iter_suffixes().any(|it| created.contains(&it));
    let mut rounds = [const { Vec::new() }; 3];
    for change in changes {
        let round = match change.kind() {
            Kind::Delete if is_in_the_way(&change.name) => 0,
            _ if change.net_deletions() > 0 => 2,
            _ => 1,
        };
        rounds[round].push(change);
    }
    let freed: HashSet<Name> = rounds[0].iter().map(|it| it.name.clone()).collect();
    for Change { new, freed_hosts, .. } in &mut rounds[1] {
        let hosts = new.records.iter().map(|it| &it.name);
        freed_hosts.extend(hosts.filter(|it| freed.contains(*it)).cloned());
    }
    rounds
}

impl Sender {
    /// Whether it can register a name without NS records.
    pub fn can_undelegate(&self) -> bool {
        self.standing.role == Role::Backend
    }

    pub fn holder(&self) -> Holder {
        if self.standing.role == Role::Backend { Holder::Backend } else { Holder::Registrar }
    }

    /// Whether the names of this `owner` are this key's business. With none, they go to its registrar.
    fn minds(&self, owner: Option<&str>) -> bool {
        match self.standing.role {
            Role::Backend => true,
            Role::Registrar => owner.is_none_or(|it| it == self.standing.registrar),
            Role::DsOnly => false,
        }
    }

    /// As much of the way from `old` to the `wish` as this key is meant to go.
    fn part_of(&self, old: &Domain, wish: &Domain) -> Domain {
        let is_own = |it: &Domain| it.owner == self.standing.registrar;
        match self.standing.role {
            _ if old.owner == REGISTRY_AS_OWNER && !old.has_ns() && !wish.has_ns() => old.clone(),
            // A registrar's file need not have the others' names.
            Role::Registrar if !is_own(old) && !is_own(wish) && !wish.is_in_dns() => old.clone(),
            Role::DsOnly if old.has_ns() && wish.has_ns() => {
                let kept = old.records.iter().filter(|it| it.rtype != Rtype::DS);
                let records = kept.chain(wish.records.iter().filter(|it| it.rtype == Rtype::DS));
                Domain { records: sorted(records.cloned().collect()), ..old.clone() }
            }
            Role::DsOnly => old.clone(),
            Role::Registrar | Role::Backend => wish.clone(),
        }
    }

    /// Foresees a refusal, so that a dry run shows it.
    pub fn obstacle(&self, change: &Change, marks: Marks, releases: bool) -> Option<Obstacle> {
        let Change { old, new, .. } = change;
        let is_anothers = |it: &Domain| {
            self.standing.role == Role::Registrar
                && !["", &self.standing.registrar].contains(&&*it.owner)
        };
        let outranks =
            |holder| holder > self.holder() && old.holds.has(holder) != new.holds.has(holder);
        let lifts_a_hold = old.holds.iter().any(|it| !new.holds.has(it));
        let obstacles = [
            (
                old.owner == REGISTRY_AS_OWNER && !new.has_ns() && change.via.is_none(),
                Obstacle::OfRegistry,
            ),
            (is_anothers(old), Obstacle::OfAnother),
            (is_anothers(new), Obstacle::NotBackend),
            (marks.is_locked, Obstacle::Locked),
            (marks.is_reserved && change.kind() == Kind::Create, Obstacle::Reserved),
            (old.holds.iter().chain(new.holds.iter()).any(outranks), Obstacle::HoldOutranks),
            (lifts_a_hold && change.kind() != Kind::Delete && !releases, Obstacle::Held),
        ];
        first_of(obstacles)
    }
}
