//! Repairs what the rules of level 7 may have left behind, when a cluster reaches level 8.

use crate::{books, census, undelegated};
use septet_zone::{Draft, Leaf, Name, trie::Overlay};

/// Reads the whole zone, unless that has been done. If it did, gives the names that it has deleted.
pub(crate) fn once(books: &mut Overlay, zone: &mut Draft) -> Option<Vec<Name>> {
    if undelegated::is_mended(books) {
        return None;
    }
    books.put(books::MENDED, Some(books::encode(&true)));
    let before = zone.clone();
    let mut mended = zone.mend();
    let mut hosts = undelegated::mend_entries(books, zone);
    for name in &mended.dropped {
        hosts.extend(census::count(books, &before, name, None));
    }
    hosts.extend(mended.kept.iter().map(|name| name.as_slice().into()));
    // An import may have held the name that one of these lies in.
    hosts.extend(census::servers(zone.apex()).map(Vec::from));
    let has_own_records = |leaf: &Leaf| !leaf.is_delegation() && !leaf.is_empty_non_terminal();
    let is_held = |host: &&[u8]| undelegated::held_above(books, host, zone.origin()).is_some();
    let names = zone.leaves().filter(has_own_records).map(|leaf| leaf.name());
    let held = Vec::from_iter(names.filter(is_held).map(Vec::from));
    hosts.iter().chain(&held).for_each(|host| undelegated::mend_host(books, zone, host));
    let gone = held.iter().filter(|host| zone.leaf(host).filter(has_own_records).is_none());
    mended.dropped.extend(gone.map(|host| undelegated::to_name(host)));
    Some(mended.dropped)
}
