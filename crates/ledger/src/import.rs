//! Takes a new cluster's imported zone into its books, in its first versions.
//!
//! Held, locked, reserved and undelegated names may take gigabytes. So they move in
//! [batches](crate::Block::sign_more), and the first signing begins with the last of those.

use crate::{
    Level, Quota, books, census, legacy,
    undelegated::{self, Entry},
};
use septet_zone::{Draft, Leaf, Name, Place, trie::Overlay};

/// Peers must be able to read the step to each version.
const BATCH_BYTES: usize = 4 << 20;

/// Takes the next batch. With the last it reads the whole zone, and gives the longest TTL of the records
/// that are held.
pub(crate) fn take(books: &mut Overlay, zone: &mut Draft, level: Level) -> Option<u32> {
    legacy::names::note_mended(books);
    Quota::write_default(books);
    let max_bytes = legacy::blocks::import_batch_bytes(level).unwrap_or(BATCH_BYTES);
    let earlier_s = books.get(&books::LONGEST_TTL).map_or(0, books::decode);
    let held_ttl_s = undelegated::take_from_import(books, zone, max_bytes).max(earlier_s);
    if zone.has_attached() {
        books.put(books::LONGEST_TTL, Some(books::encode(&held_ttl_s)));
        return None;
    }
    census::take(books, zone);
    let before = books.clone();
    let overlooked = Entry::all(&before).flat_map(|(_, entry)| entry.trim_hosts(books, zone));
    let overlooked = overlooked.collect();
    settle_hosts(books, zone, overlooked);
    crate::look_alikes::hold_imported(books, zone);
    Some(held_ttl_s)
}

/// Serves and lists `hosts`, the zone's name servers and all names with records inside held names, as
/// updates would have left them. Gives those of the last kind that thereby lose their records.
pub(crate) fn settle_hosts(
    books: &mut Overlay,
    zone: &mut Draft,
    mut hosts: Vec<Vec<u8>>,
) -> Vec<Name> {
    hosts.extend(census::servers(zone.apex()).map(Vec::from));
    let has_own_records = |leaf: &Leaf| !leaf.is_delegation() && !leaf.is_empty_non_terminal();
    let is_held = |host: &&[u8]| undelegated::held_above(books, host, zone.origin()).is_some();
    let mut held = Vec::new();
    if Entry::all(books).any(|(_, entry)| entry.marks.holds.any()) {
        let parts = zone.read_in_parts(|leaves| {
            let names = leaves.filter(has_own_records).map(|leaf| leaf.name());
            Vec::from_iter(names.filter(is_held).map(Vec::from))
        });
        held = parts.concat();
    }
    for host in hosts.iter().chain(&held) {
        let name = undelegated::to_name(host);
        if name.ends_with(zone.origin()) && !matches!(zone.find(&name), Place::Delegation { .. }) {
            undelegated::serve_held_glue(books, zone, host);
            undelegated::note_host(books, zone, &name);
        }
    }
    let gone = held.iter().filter(|host| zone.leaf(host).filter(has_own_records).is_none());
    gone.map(|host| undelegated::to_name(host)).collect()
}
