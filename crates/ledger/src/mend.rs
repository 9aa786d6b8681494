//! Repairs what the rules of level 7 may have left behind, when a cluster reaches level 8.

use crate::{
    Level, books, census,
    operators::{Action, Decision, Mandate, Objection},
    undelegated,
};
use septet_zone::{Draft, Leaf, Name, trie::Overlay};

/// What [`once`] has done.
pub(crate) enum Repair {
    /// The zone was repaired before.
    Needless,
    /// It has deleted the records of these names.
    Done(Vec<Name>),
    /// Rule: no repair chooses between two registered names. It has changed nothing.
    Refused,
}

/// Reads the whole zone, unless that has been done.
pub(crate) fn once(books: &mut Overlay, zone: &mut Draft) -> Repair {
    if undelegated::is_mended(books) {
        return Repair::Needless;
    }
    let before = zone.clone();
    let mut mended = zone.mend();
    let is_in_held =
        |it: &&Name| undelegated::held_above(books, it.as_slice(), zone.origin()).is_some();
    let mut below_another = mended.dropped.iter().chain(mended.kept.iter().filter(is_in_held));
    if below_another.any(|it| before.leaf(it.as_slice()).is_some_and(|it| it.is_delegation())) {
        *zone = before;
        return Repair::Refused;
    }
    books.put(books::MENDED, Some(books::encode(&true)));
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
    Repair::Done(mended.dropped)
}

/// Overrules the orders for level 8 among the `mandates` of a block whose repair is refused. They are
/// decided before its updates, which can still hide a name.
///
/// Rule: the objection is one that release 0.1.0 can read, since the cluster stays at its level.
pub(crate) fn refuse_raises(books: &mut Overlay, mandates: &[Mandate]) {
    for Mandate { proposal, .. } in mandates {
        let key = books::decision_key(proposal);
        let decision: Option<Decision> = books.get(&key).map(books::decode);
        if matches!(proposal.action, Action::RaiseLevel { level, .. } if level >= Level::V8)
            && matches!(decision, Some(Ok(()) | Err(Objection::LevelReached)))
        {
            books.put(key, Some(books::encode(&Decision::Err(Objection::NotDelegable))));
        }
    }
}
