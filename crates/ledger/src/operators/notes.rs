//! Tells the chain of changes what an order has done to a name.

use super::{Mandate, Office};
use crate::{
    chain::{Change, Note, Status},
    legacy,
    registry::registration::Registration,
    undelegated::Entry,
    update,
};
use septet_zone::{Name, Record};

impl Office<'_> {
    /// Notes what `change` does to the owner and the marks of `name`, unless it gives nothing to note.
    /// It changes no record, even if the name then has other ones for its own.
    pub(super) fn noting<E>(
        &mut self,
        order: &Mandate,
        name: &Name,
        change: impl FnOnce(&mut Self) -> Result<Option<Change>, E>,
    ) -> Result<(), E> {
        let before = self.look_at(name);
        match change(self)? {
            None => {}
            Some(Change::Confirmed) => self.note(order, Note::confirmed(name.clone())),
            Some(change) => {
                let mut sides = [before, self.look_at(name)];
                if !legacy::orders::notes_unchanged_records(self.progress.level) {
                    sides.iter_mut().for_each(|(_, records)| records.clear());
                }
                self.note(order, note_of(name, change, sides));
            }
        }
        Ok(())
    }

    /// Its status, and its records if it is registered.
    pub(super) fn look_at(&self, name: &Name) -> (Status, Vec<Record>) {
        if legacy::orders::notes_no_records(self.progress.level) {
            return Default::default();
        }
        let marks = Entry::read(self.books, name.as_slice()).marks;
        match Registration::read(self.books, self.zone, name) {
            Some(Registration { owner, records, .. }) => ((Some(owner), marks), records),
            None => ((None, marks), Vec::new()),
        }
    }

    pub(crate) fn note(&mut self, order: &Mandate, note: Note) {
        self.recorder.note(self.books, (Self::author(order), 0), note);
    }
}

/// Takes the status and the records of `name`, before and after.
pub(crate) fn note_of(name: &Name, change: Change, sides: [(Status, Vec<Record>); 2]) -> Note {
    let [before, after] = sides.each_ref().map(|(_, records)| {
        let mut all = Vec::from_iter(records.iter().map(|it| update::Record {
            name: it.name.as_slice(),
            rtype: it.rtype,
            ttl: it.ttl,
            rdata: &it.rdata,
        }));
        all.sort_unstable_by_key(update::Record::key);
        all.dedup();
        all
    });
    Note::new(
        name.clone(),
        [Some(change), None, None],
        [(sides[0].0, &before), (sides[1].0, &after)],
    )
}
