//! Takes a new cluster's imported zone into its books, in its first version.

use crate::{
    Quota, census, legacy,
    undelegated::{self, Entry},
};
use septet_zone::{Draft, Leaf, Name, Place, trie::Overlay};

/// Reads the whole zone. Gives the longest TTL of the records that are held.
pub(crate) fn take(books: &mut Overlay, zone: &mut Draft) -> u32 {
    legacy::names::note_mended(books);
    Quota::write_default(books);
    let held_ttl_s = undelegated::take_from_import(books, zone);
    census::take(books, zone);
    let before = books.clone();
    let overlooked = Entry::all(&before).flat_map(|(_, entry)| entry.trim_hosts(books, zone));
    let overlooked = overlooked.collect();
    settle_hosts(books, zone, overlooked);
    crate::look_alikes::hold_imported(books, zone);
    held_ttl_s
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
