//! Keeps [names that look like NSEC3 hashes](septet_zone::names::imitated_hash) from harming others.
//!
//! **Rule:** no version has a delegation at the owner name of an NSEC3 record. Such a collision is
//! always deliberate, so the look-alike gives way. If it comes second it is refused, and if it came
//! first it gets the operators' hold.

use crate::{
    Ledger,
    chain::{Author, Change, Note, Recorder},
    legacy,
    registry::registration::{Registration, Write},
    undelegated::{Entry, to_name},
};
use septet_zone::{
    Draft,
    marks::{Holder, Marks},
    names,
    trie::Overlay,
};
use std::collections::BTreeSet;

/// Whether the lower-case `name` is at or below the owner name of an NSEC3 record.
pub(crate) fn collides(zone: &Draft, name: &[u8]) -> bool {
    names::imitated_hash(name, zone.origin().as_slice()).is_some_and(|hash| zone.has_hash(&hash))
}

/// For a block whose orders and updates have been executed.
pub(crate) fn hold_after_block(
    Ledger { zone, books, progress, .. }: &mut Ledger,
    recorder: &mut Recorder,
) {
    if legacy::updates::has_no_look_alikes(progress.level) {
        return;
    }
    for note in hold_all(books, zone, Draft::new_collisions) {
        recorder.note(books, (Author::NO_ORDER, 0), note);
    }
}

/// For an import, once its census is taken.
pub(crate) fn hold_imported(books: &mut Overlay, zone: &mut Draft) {
    hold_all(books, zone, Draft::all_collisions);
}

/// A hold turns glue into leaves, whose hashes further look-alikes may have taken.
fn hold_all(
    books: &mut Overlay,
    zone: &mut Draft,
    first: fn(&Draft) -> BTreeSet<Vec<u8>>,
) -> Vec<Note> {
    let (mut cuts, mut notes) = (first(zone), Vec::new());
    while !cuts.is_empty() {
        for name in cuts.iter().map(|cut| to_name(cut)) {
            let old = Registration::read(books, zone, &name).expect("it is a delegation");
            let holds = old.holds.with(Holder::Operators);
            let marks = Entry::read(books, name.as_slice()).marks;
            let sides =
                [marks, Marks { holds, ..marks }].map(|it| ((Some(old.owner), it), &[][..]));
            notes.push(Note::new(name.clone(), [Some(Change::Holds(holds)), None, None], sides));
            let after = Some(Registration { holds, ..old });
            Write { name, after, was_undelegated: false }.apply(books, zone);
        }
        cuts = zone.new_collisions();
    }
    notes
}
