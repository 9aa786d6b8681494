//! Keeps the copy of the cluster's zone up to date, from its chain of changes.
//!
//! Rule: only what a seal proves goes into that copy, also of this key's own updates.

use super::{
    plan::Unit,
    row::key_of,
    store::{Copies, Deed, Position, Side, Store},
};
use crate::{stamp::no_proof, sync::WANTED};
use anyhow::{Context, Result, ensure};
use rayon::slice::ParallelSliceMut;
use septet_client::Cluster;
use septet_ledger::{
    chain::{Author, Change, Dated, Entry},
    history::{LastChanges, Registrars, Since},
};
use septet_zone::{Claim, Leaf, Name, Owner, Record, trie::Prefix};
use std::{
    collections::HashSet,
    time::{Duration, Instant},
};

/// One reading takes about 4 MiB for each.
const MAX_VOLUMES: usize = 8;
/// After a reading that has taken longer, another site is asked first.
const SLOW: Duration = Duration::from_secs(1);
/// So many names are worth looking up in a volume's digest before its links are fetched.
const FEW_NAMES: usize = 64;
/// So many names of a fetched zone are sorted at a time, at about 80 bytes each.
const SORTED_NAMES: usize = 8 << 20;
const UNKNOWN_AUTHOR: &str = "a key that the cluster's history does not show";

/// What the chain has after some position.
pub(super) enum Reading {
    Changes(Changes),
    /// No site has given a proof.
    Unavailable,
    /// The chain does not lead on from there: the cluster was rolled back or founded again, or has
    /// forgotten the next changes.
    Broken,
}

pub(super) struct Changes {
    pub entries: Vec<Entry>,
    pub end: Position,
    /// Otherwise more are to be read at once.
    pub is_all: bool,
    pub registrars: Registrars,
}

/// Blocks. A site that brings nothing new, or is slow, loses the first place in `cluster`.
pub(super) fn read(cluster: &mut Cluster, from: Position) -> Reading {
    let (floor, began) =
        (Claim { height: from.floor.0, time_ms: from.floor.1, ..Claim::default() }, Instant::now());
    let vouched = || septet_client::current_changes(cluster).filter(|it| it.1).map(|it| it.0);
    let Some(proven) = septet_client::last_changes(cluster, &floor).or_else(vouched) else {
        return Reading::Unavailable;
    };
    let changes = changes_after(cluster, proven, from);
    if began.elapsed() > SLOW || changes.as_ref().is_none_or(|it| it.entries.is_empty()) {
        cluster.replicas.rotate_left(1);
    }
    changes.map_or(Reading::Broken, Reading::Changes)
}

/// The numbers of entries have gaps, since a deletion at a free name counts as a change and has no entry.
fn changes_after(cluster: &Cluster, proven: LastChanges, from: Position) -> Option<Changes> {
    let stamp = proven.stamp();
    (stamp.cluster == from.cluster && stamp.changes >= from.count).then_some(())?;
    let (mut entries, mut end) = (Vec::new(), from);
    if stamp.changes > from.count {
        let first = from.last.map_or(from.count, |(number, ..)| number);
        let volumes =
            Vec::from_iter(proven.chain.volumes().take_while(|it| it.changes.end > first));
        volumes.last().is_none_or(|oldest| oldest.changes.start <= first).then_some(())?;
        let (archive, mut last_read) = (septet_client::archive(cluster), None);
        for volume in volumes.iter().rev().take(MAX_VOLUMES) {
            for change in proven.chain.changes(volume, None, &archive)? {
                if change.number >= from.count {
                    (end.count, end.last) = (change.number + 1, Some(place_of(&change)));
                    entries.push(change.entry);
                } else if change.number >= first {
                    last_read = Some(place_of(&change));
                }
            }
        }
        (last_read == from.last).then_some(())?;
        if volumes.len() <= MAX_VOLUMES {
            end.count = stamp.changes;
        }
        end.floor = (proven.claim.height, proven.claim.time_ms);
    }
    Some(Changes {
        entries,
        end,
        is_all: end.count == stamp.changes,
        registrars: proven.registrars,
    })
}

fn place_of(change: &Dated) -> (u64, u64, u64) {
    (change.number, change.height, change.time_ms)
}

fn changes_records(entry: &Entry) -> bool {
    !(entry.before.records.is_empty() && entry.after.records.is_empty())
}

/// What `entry` does that must not be undone. `follow` lifts no hold, so even a release by its `own`
/// registrar is someone else's.
fn deeds(entry: &Entry, own: Owner) -> impl Iterator<Item = Deed> + use<> {
    let Entry { by, before, after, .. } = entry;
    let changes = changes_records(entry) && *by != Author::Registrar(own);
    let releases = before.marks.holds.any() && !after.marks.holds.any() && after.owner.is_some();
    changes.then_some(Deed::Change).into_iter().chain(releases.then_some(Deed::Release))
}

/// `own` is this key's registrar.
pub(super) fn apply(changes: &Changes, own: Owner, copies: &mut Copies) -> Result<()> {
    for entry @ Entry { name, by, before, after, .. } in &changes.entries {
        if entry.what[0] == Some(Change::Confirmed) {
            continue;
        }
        let records = Vec::from_iter(before.records.iter().chain(&after.records));
        let hosts = HashSet::<&Name>::from_iter(records.iter().map(|it| &it.name).chain([name]));
        for host in hosts {
            copies.change(Side::Cluster, host, |row| {
                records
                    .iter()
                    .filter(|it| it.name == *host)
                    .for_each(|it| row.delete_rrset(it.rtype));
                let added = after.records.iter().filter(|it| it.name == *host);
                added.for_each(|it| row.add(it.rtype, it.ttl, &it.rdata));
                if host == name {
                    (row.owner, row.marks) = (after.owner, after.marks);
                }
            })?;
        }
        if changes_records(entry) && *by == Author::Registrar(own) {
            copies.forget_authors(name, true)?;
        }
        for deed in deeds(entry, own) {
            copies.set_author(deed, name, &changes.registrars.tell_author(*by))?;
        }
    }
    copies.progress.position = Some(changes.end);
    Ok(())
}

/// Makes the copy anew. Blocks.
///
/// Its position is taken before the zone, so the next reading repeats some changes. That does no harm,
/// since each has its RRsets whole, and that reading is not older than the zone.
pub(super) fn fetch(cluster: &Cluster, store: &mut Store) -> Result<Vec<Name>> {
    tracing::info!("fetching the cluster's zone");
    let proven = septet_client::recent_changes(cluster).with_context(|| no_proof(cluster))?;
    let (stamp, chain) = (proven.stamp(), &proven.chain);
    let newest = chain.volumes().find(|it| !it.changes.is_empty());
    let last =
        newest.and_then(|it| chain.changes(&it, None, &septet_client::archive(cluster))?.pop());
    let zone = crate::export::fetch(cluster, WANTED, |_| {})?;
    ensure!(
        zone.is_fresh,
        "too few sites vouch that their zone is the newest: see `septet status`"
    );
    let Claim { height, time_ms, .. } = zone.snapshot.seal().claim;
    let position = Position {
        cluster: stamp.cluster,
        count: stamp.changes,
        last: last.as_ref().map(place_of),
        floor: (height, time_ms),
    };

    let trie = zone.snapshot.trie();
    store.replace(Side::Cluster, |copies| {
        // The trie is in the order of hashes, in which each name would go to another page of the store.
        let mut keys = trie
            .scan(Prefix::ALL)
            .map(|(hash, leaf)| (key_of(Leaf::new(&leaf).name()), hash))
            .peekable();
        while keys.peek().is_some() {
            let mut batch = Vec::from_iter(keys.by_ref().take(SORTED_NAMES));
            batch.par_sort_unstable();
            for (_, hash) in batch {
                add_leaf(Leaf::new(&trie.read(&hash).expect("it was listed")), copies)?;
            }
        }
        for it in &zone.undelegated {
            copies.change(Side::Cluster, &it.name, |row| row.owner = Some(it.owner))?;
        }
        for it in &zone.marked {
            copies.change(Side::Cluster, &it.name, |row| row.marks = it.marks)?;
            for Record { name, rtype, ttl, rdata } in &it.records {
                copies.change(Side::Cluster, name, |row| row.add(*rtype, *ttl, rdata))?;
            }
        }
        copies.forget_authors(copies.origin, true)?;
        (copies.progress.position, copies.progress.knows_authors) = (Some(position), false);
        Ok(())
    })
}

fn add_leaf(leaf: Leaf, copies: &mut Copies) -> Result<()> {
    let to_name = |wire: &[u8]| Name::from_octets(wire.to_vec().into());
    copies.change(Side::Cluster, &to_name(leaf.name())?, |row| {
        row.owner = leaf.is_delegation().then(|| leaf.owner());
        for rrset in leaf.rrsets().filter(|_| !leaf.is_seal()) {
            rrset.rdatas().for_each(|rdata| row.add(rrset.rtype, rrset.ttl, rdata));
        }
    })?;
    leaf.glue().try_for_each(|it| {
        copies.change(Side::Cluster, &to_name(it.name)?, |row| row.add(it.rtype, it.ttl, it.rdata))
    })
}

/// Looks up who has last changed the names that differ, after the cluster's copy was made anew. Blocks.
///
/// Rule: a name has no author only if the history proves that. It proves nothing of the time before a backup.
pub(super) fn find_authors(cluster: &Cluster, own: Owner, store: &mut Store) -> Result<Vec<Name>> {
    let (origin, ((), differing)) = (store.origin.clone(), store.edit(|it| it.touch_differing())?);
    // The chain has a change of glue under the name of its delegation.
    let above = differing.iter().flat_map(|it| it.iter_suffixes().take_while(|it| *it != origin));
    let (mut names, mut authors) = (HashSet::<Name>::from_iter(above), Vec::new());
    if !names.is_empty() {
        let mut proven =
            septet_client::recent_changes(cluster).with_context(|| no_proof(cluster))?;
        let archive = septet_client::archive(cluster);
        proven.reach_back(Since::default(), &archive);
        if !proven.has_earlier_life {
            names.retain(|it| proven.has_changed(it, Since::default()) != Some(false));
        }
        let mut unread = proven.stamp().changes;
        for volume in proven.chain.volumes() {
            let few = (names.len() <= FEW_NAMES).then(|| Vec::from_iter(names.iter().cloned()));
            let changes = || proven.chain.changes(&volume, few.as_deref(), &archive);
            let Some(changes) = (!names.is_empty()).then(changes).flatten() else { break };
            for Dated { entry, .. } in changes.iter().rev() {
                if names.contains(&entry.name) {
                    let by = || proven.registrars.tell_author(entry.by);
                    authors.extend(deeds(entry, own).map(|it| (it, entry.name.clone(), by())));
                }
                if changes_records(entry) {
                    names.remove(&entry.name);
                }
            }
            unread = volume.changes.start;
        }
        names.retain(|_| unread > 0 || proven.has_earlier_life);
    }
    let ((), authored) = store.edit(|copies| {
        for name in &names {
            // A change of a delegation that was found is later than all unknown ones of its glue.
            if names.contains(&Unit::of(name, copies)?.name) {
                copies.set_author(Deed::Change, name, UNKNOWN_AUTHOR)?;
            }
        }
        authors.iter().try_for_each(|(deed, name, author)| copies.set_author(*deed, name, author))
    })?;
    Ok(authored)
}
