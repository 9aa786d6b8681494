//! The old rules for the [entries of names](crate::undelegated) that are not in the DNS.
//!
//! Those follow the books and not the level: they end with the [repair](super::mend), which a cluster
//! that began at level 8 has made in its first version.

use crate::{
    Level, books,
    undelegated::{self, Entry},
};
use septet_zone::{Draft, Name, trie::Overlay};

/// Until the repair, the books do not count the held names below a name, and a held name hides the
/// address of one of the zone's own name servers.
pub(crate) fn is_unmended(books: &Overlay) -> bool {
    books.get(&books::MENDED).is_none()
}

/// Puts the live rules in force.
pub(crate) fn note_mended(books: &mut Overlay) {
    books.put(books::MENDED, Some(books::encode(&true)));
}

/// Until the repair, every entry above `host` lists it, even if it is a delegation, and however long
/// that list is. True if this has done the work of [`undelegated::note_host`].
pub(crate) fn note_host(books: &mut Overlay, zone: &Draft, host: &Name) -> bool {
    if !is_unmended(books) {
        return false;
    }
    let has_records = zone.leaf(host.as_slice()).is_some_and(|it| !it.is_empty_non_terminal());
    for name in undelegated::upwards(host, zone.origin()) {
        if Entry::read(books, name.as_slice()).owner.is_some() {
            Entry::change(books, &name, |entry| {
                entry.hosts.remove(host.as_slice());
                entry.hosts.extend(has_records.then(|| host.as_slice().into()));
            });
        }
    }
    true
}

/// The same for the `hosts` of a name that is rewritten, which no other entry lists afterwards.
pub(crate) fn note_hosts<'a>(
    books: &mut Overlay,
    zone: &Draft,
    hosts: impl Iterator<Item = &'a Name>,
) {
    hosts.take_while(|host| note_host(books, zone, host)).for_each(drop);
}

/// As [`Entry::lists_all`], at any level. Level 7 overlooks the records that lie between the name and a
/// listed host.
pub(crate) fn lists_all(level: Level, entry: &Entry, zone: &Draft) -> bool {
    if level < Level::V8 { entry.has_no_other_branch(zone) } else { entry.lists_all(zone) }
}

/// As [`Entry::is_delegable`], at any level.
pub(crate) fn is_delegable(level: Level, entry: &Entry, zone: &Draft) -> bool {
    entry.below == 0 && lists_all(level, entry, zone)
}
