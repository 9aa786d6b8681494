//! Repairs what the rules of level 7 may have left behind, when a cluster reaches level 8.

use crate::{books, census, undelegated};
use septet_zone::{Draft, trie::Overlay};

/// Reads the whole zone, unless that has been done. True if it did.
pub(crate) fn once(books: &mut Overlay, zone: &mut Draft) -> bool {
    if undelegated::is_mended(books) {
        return false;
    }
    books.put(books::MENDED, Some(books::encode(&true)));
    let before = zone.clone();
    let mended = zone.mend();
    let mut hosts = undelegated::mend_entries(books, zone);
    for name in &mended.dropped {
        hosts.extend(census::count(books, &before, name, None));
    }
    hosts.extend(mended.kept.iter().map(|name| name.as_slice().into()));
    // An import may have held the name that one of these lies in.
    hosts.extend(census::servers(zone.apex()).map(Vec::from));
    hosts.iter().for_each(|host| undelegated::mend_host(books, zone, host));
    true
}
