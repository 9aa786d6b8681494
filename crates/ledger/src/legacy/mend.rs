//! Repairs what the rules of level 7 may have left behind, when a cluster reaches level 8.

use super::{bar::Bar, names};
use crate::{
    census, import,
    undelegated::{self, Entry, MAX_NAME_BYTES, to_name},
};
use septet_zone::{Draft, Name, names::suffixes, trie::Overlay};

/// Reads the whole zone. Gives the names whose records it has deleted.
///
/// Rule: no repair chooses between two registered names. If one lies below another, nothing is changed.
pub(super) fn run(books: &mut Overlay, zone: &mut Draft) -> Result<Vec<Name>, Bar> {
    let before = zone.clone();
    let mut mended = zone.mend();
    let is_in_held =
        |it: &&Name| undelegated::held_above(books, it.as_slice(), zone.origin()).is_some();
    let below_another = mended.dropped.iter().chain(mended.kept.iter().filter(is_in_held));
    let is_delegation =
        |it: &&Name| before.leaf(it.as_slice()).is_some_and(|it| it.is_delegation());
    let hidden = Vec::from_iter(below_another.filter(is_delegation));
    if !hidden.is_empty() {
        *zone = before;
        return Err(Bar::of(&hidden, books, zone));
    }
    names::note_mended(books);
    let mut hosts = mend_entries(books, zone);
    for name in &mended.dropped {
        hosts.extend(census::count(
            books,
            zone.origin(),
            name,
            [before.leaf(name.as_slice()), None],
        ));
    }
    hosts.extend(mended.kept.iter().map(|name| name.as_slice().into()));
    mended.dropped.extend(import::settle_hosts(books, zone, hosts));
    Ok(mended.dropped)
}

/// Gives the hosts that the entries' lists have overlooked.
fn mend_entries(books: &mut Overlay, zone: &Draft) -> Vec<Vec<u8>> {
    let (before, origin, mut overlooked) = (books.clone(), zone.origin(), Vec::new());
    for (key, entry) in Entry::all(&before) {
        // Level 7 can reserve a text of 256 octets, which is no name.
        if entry.name.len() > MAX_NAME_BYTES {
            books.put(key, None);
            for above in suffixes(&entry.name).skip(1).take_while(|it| it.len() > origin.len()) {
                Entry::change(books, &to_name(above), |it| it.below = it.below.saturating_sub(1));
            }
            continue;
        }
        if entry.marks.holds.any() {
            undelegated::count_held(books, &to_name(&entry.name), origin, 1);
        }
        overlooked.extend(entry.trim_hosts(books, zone));
    }
    overlooked
}
