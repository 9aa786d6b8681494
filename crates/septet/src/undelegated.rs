//! Which names of an import have an owner and no delegation.

use crate::owners::Owners;
use septet_ledger::Level;
use septet_zone::{
    Draft, Imported, Leaf, Name, Owner, Place, names,
    seal::SEAL_LABEL,
    undelegated::{MAX_HOSTS, Undelegated, above_orphan_glue, hosts_by_name, own_leaves},
};
use std::collections::BTreeSet;

/// Those that the owners file lists, in canonical order. Unless the files are a backup, which lists all,
/// also those above orphan glue.
pub(crate) fn find(origin: &Name, zone: &Imported, owners: &Owners) -> Vec<Undelegated> {
    let draft = Draft::new(origin.clone(), zone.trie.clone());
    let own = own_leaves(&draft);
    let hosts = hosts_by_name(own.iter().map(|it| Leaf::new(it)));
    // An export lists each registrar's names, so what it leaves out is the registry's own data.
    let default_owner = if zone.was_sealed { Owner::REGISTRY } else { Owner(1) };
    let mut unlisted = above_orphan_glue(&draft, &own, default_owner, |_| false);
    let has_orphan_glue: BTreeSet<&Name> = unlisted.iter().map(|it| &it.name).collect();

    // Level 7 can give a registrar a name that has other records than addresses below it.
    let is_backup = owners.level >= Level::V8 && owners.is_as_exported() && zone.is_as_exported;
    let mut found = owners.take_unused(|name, owner, is_explicit| {
        names::check(&name.as_slice()[..name.len() - origin.len()], origin.len()).ok()?;
        let hosts = match (draft.find(&name), hosts.get(&name)) {
            (Place::EmptyNonTerminal, Some(hosts)) => hosts.clone(),
            // The line may only be left over from a name that was deleted.
            _ if !is_explicit && !has_orphan_glue.contains(&name) => return None,
            (_, Some(hosts)) => hosts.clone(),
            (Place::Absent, None) => BTreeSet::new(),
            (Place::Registry(_) | Place::EmptyNonTerminal, None)
                if (owner == Owner::REGISTRY || is_backup)
                    && name != *origin
                    && !name.as_slice().starts_with(SEAL_LABEL) =>
            {
                hosts_within(&draft, &own, &name, owners.level)
            }
            _ => return None,
        };
        Some(Undelegated { name, owner, hosts })
    });

    let taken: BTreeSet<Name> = found.iter().flat_map(|it| it.name.iter_suffixes()).collect();
    // The zone does not show a suffix whose only names are held or have no delegation.
    let listed = BTreeSet::from_iter(found.iter().map(|it| &it.name));
    let is_suffix =
        |name: &Name| taken.contains(name) && !name.iter_suffixes().any(|it| listed.contains(&it));
    if owners.level >= Level::V8 && unlisted.iter().any(|it| is_suffix(&it.name)) {
        unlisted = above_orphan_glue(&draft, &own, default_owner, is_suffix);
    }
    unlisted.retain(|it| !is_backup && !taken.contains(&it.name));
    found.extend(unlisted);
    found.sort_by(|a, b| a.name.cmp(&b.name));
    found
}

/// Fails if a registrar's name has too many hosts, unless a backup has it so. The list of one of the
/// registry's is cut to size instead.
pub(crate) fn check_hosts(
    names: &[Undelegated],
    zone: &Imported,
    owners: &Owners,
) -> anyhow::Result<()> {
    let is_excused = owners.is_to_compare || owners.is_as_exported() && zone.is_as_exported;
    for Undelegated { name, owner, hosts } in names {
        anyhow::ensure!(
            is_excused || *owner == Owner::REGISTRY || hosts.len() <= MAX_HOSTS,
            "{name} has no NS records and {} hosts, and a registrar's name may have {MAX_HOSTS}. \
             Remove some, or give it to the registry with the owners line `{name} @`",
            hosts.len()
        );
    }
    Ok(())
}

/// The names at or below `top` that have records of any type, but for delegations. A genesis
/// of format 7 has fixed a list with those too.
fn hosts_within(zone: &Draft, own: &[Vec<u8>], top: &Name, level: Level) -> BTreeSet<Name> {
    if zone.leaf(top.as_slice()).is_some_and(|leaf| leaf.children() == 0) {
        return [top.clone()].into();
    }
    let is_within = |it: &Leaf| it.name().ends_with(top.as_slice()) && !it.is_empty_non_terminal();
    let all = (level < Level::V8).then(|| zone.leaves_where(is_within));
    let leaves = all.as_deref().unwrap_or(own).iter().map(|it| Leaf::new(it)).filter(is_within);
    let names = leaves.flat_map(|leaf| Name::from_octets(leaf.name().to_vec().into()));
    names.filter(|name| name.ends_with(top)).collect()
}
