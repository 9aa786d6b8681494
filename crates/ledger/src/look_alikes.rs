//! Keeps [names that look like NSEC3 hashes](septet_zone::names::imitated_hash) from harming others.
//!
//! **Rule:** no version has a delegation at the owner name of an NSEC3 record. Such a collision is
//! always deliberate, so the look-alike gives way. If it comes second it is refused, and if it came
//! first it gets the operators' hold. The glue that this changes goes through [a queue](crate::glue_queue).

use crate::{
    Block, Ledger, census,
    chain::{Author, Change, Note, Recorder},
    glue_queue, legacy,
    registry::registration::{Registration, Write},
    undelegated::{self, Entry, to_name},
};
use septet_zone::{
    Delegation, Draft, Name,
    marks::{Holder, Marks},
    names,
    trie::Overlay,
};
use std::collections::BTreeSet;

/// Whether the lower-case `name` is at or below the owner name of an NSEC3 record.
pub(crate) fn collides(zone: &Draft, name: &[u8]) -> bool {
    names::imitated_hash(name, zone.origin().as_slice()).is_some_and(|hash| zone.has_hash(&hash))
}

/// For a block whose orders and updates have been executed. True if the queue of glue has moved.
pub(crate) fn hold_after_block(
    ledger: &mut Ledger,
    block: &Block,
    recorder: &mut Recorder,
) -> bool {
    let Ledger { zone, books, progress, .. } = ledger;
    if legacy::updates::has_no_look_alikes(progress.level) {
        return false;
    }
    let hold = match legacy::work::serves_glue_at_once(progress.level) {
        true => hold_with_glue,
        false => hold_and_queue_glue,
    };
    let mut notes = hold_all(books, zone, Draft::new_collisions, hold);
    let has_served = glue_queue::serve(ledger, block, !notes.is_empty());
    let Ledger { zone, books, .. } = ledger;
    if has_served {
        notes.extend(hold_all(books, zone, Draft::new_collisions, hold));
    }
    notes.into_iter().for_each(|note| recorder.note(books, (Author::NO_ORDER, 0), note));
    has_served
}

/// For an import, once its census is taken. All of its leaves are yet to be signed, in batches.
pub(crate) fn hold_imported(books: &mut Overlay, zone: &mut Draft) {
    hold_all(books, zone, Draft::all_collisions, hold_with_glue);
}

/// A `hold` may turn glue into leaves, whose hashes further look-alikes may have taken.
fn hold_all(
    books: &mut Overlay,
    zone: &mut Draft,
    first: fn(&Draft) -> BTreeSet<Vec<u8>>,
    hold: fn(&mut Overlay, &mut Draft, Name, Registration),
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
            hold(books, zone, name, Registration { holds, ..old });
        }
        cuts = zone.new_collisions();
    }
    notes
}

fn hold_with_glue(books: &mut Overlay, zone: &mut Draft, name: Name, held: Registration) {
    Write { name, after: Some(held), was_undelegated: false }.apply(books, zone);
}

/// It takes the delegation's leaf out of the zone, and writes no other.
fn hold_and_queue_glue(books: &mut Overlay, zone: &mut Draft, name: Name, held: Registration) {
    let (Registration { owner, holds, records }, removal) = (held, zone.prepare(&name, None));
    let mut hosts = census::count(books, zone.origin(), &name, zone.leaves_of(&removal));
    zone.replace(removal);
    hosts.retain(|host| undelegated::held_above(books, host, zone.origin()).is_some());
    let own = BTreeSet::from_iter(records.iter().map(|it| it.name.as_slice()));
    hosts.extend(
        own.into_iter().filter(|it| undelegated::is_served(books, zone, it)).map(Vec::from),
    );
    hosts.iter().for_each(|host| glue_queue::add(books, host));
    undelegated::set_owner(books, &name, zone.origin(), Some(owner));
    undelegated::set_held(
        books,
        &name,
        zone.origin(),
        Some((holds, Delegation { owner, records })),
    );
}
