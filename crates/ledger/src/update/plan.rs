//! All that an update would do, worked out before anything is written. The quotas and the brake
//! judge this, so they see only the update's result.

use super::{
    Growth, Refusal,
    changes::{self, Mentions},
    directive::Authority,
    edit::Edit,
    held_bytes,
    limits::MAX_NEIGHBOUR_BYTES,
    policy, prerequisites,
    records::{Records, to_name},
    view::View,
    wire::Sections,
};
use crate::{
    Level,
    chain::{Change, Note, What},
    legacy,
    registry::registration::{Prepared, Registration, Write, is_plain},
};
use domain::base::iana::Rtype;
use septet_zone::{
    Draft, Name, Owner,
    marks::{Holds, Marks},
    trie::{Key, Overlay},
};
use std::collections::BTreeMap;

/// An update that its prerequisites and the zone's rules allow.
#[derive(Default)]
pub(crate) struct Plan {
    /// Each with what the history is to say of it.
    writes: Vec<(Prepared, Note)>,
    /// The names that are already as the update would have them.
    confirmed: Vec<Name>,
    /// The same for free names, if the sender is no back end.
    pub idle_deletions: Vec<Name>,
    /// By how much each owner's delegations grow. No owner is there twice.
    pub growth: Vec<(Owner, Growth)>,
    /// How many more delegations leave the DNS than enter it.
    pub net_deletions: i64,
    /// How many names that had records get a further name server or address, or lose their NS set or all
    /// their DS records. A deletion counts, since the next update could create the name with other servers.
    pub redirections: i64,
    /// See [`View::neighbours`].
    pub neighbours: BTreeMap<Key, u64>,
}

impl Plan {
    /// Takes from `rewrite_bytes` for large delegations, even if it refuses the update. A provider's can leave that negative.
    pub(super) fn of(
        update: &Sections,
        sender: Authority,
        (draft, books): (&Draft, &Overlay),
        rewrite_bytes: &mut i64,
    ) -> Result<Self, Refusal> {
        let mut zone = View::new(draft, books, *rewrite_bytes, sender.level);
        let mut mentions = Mentions::default();
        let edits = edits(update, sender, &mut zone, &mut mentions);
        *rewrite_bytes = zone.rewrite_bytes.max(0) - zone.overdraft_bytes;
        Refusal::TooMuchRewriting.unless(zone.rewrite_bytes >= 0)?;
        let neighbours = std::mem::take(&mut zone.neighbours);
        Refusal::TooMuchRewriting
            .unless(neighbours.values().sum::<u64>() <= MAX_NEIGHBOUR_BYTES)?;
        let mut plan = Self { neighbours, ..Self::default() };
        for edit in &mut edits? {
            mentions.for_pages.remove(edit.cut);
            edit.after.iter().for_each(|record| _ = mentions.free.remove(record.name));
            plan.add(edit, draft, sender.level);
        }
        if !legacy::updates::notes_only_changes(sender.level) {
            plan.confirmed = mentions.for_pages.into_iter().map(to_name).collect();
            plan.idle_deletions = mentions.free.into_iter().map(to_name).collect();
        }
        Ok(plan)
    }

    /// Tells `note` of each change to a delegation.
    pub fn carry_out(
        self,
        draft: &mut Draft,
        books: &mut Overlay,
        mut note: impl FnMut(&mut Overlay, Note),
    ) {
        self.confirmed.into_iter().for_each(|name| note(books, Note::confirmed(name)));
        for (write, change) in self.writes {
            note(books, change);
            write.apply(books, draft);
        }
    }

    fn add(&mut self, edit: &mut Edit, draft: &Draft, level: Level) {
        let (origin, neighbour, edit) = (draft.origin().as_slice(), edit.neighbour.take(), &*edit);
        let &Edit { cut, owner_before, owner, marks, holds, .. } = edit;
        // A name that has only an owner takes room too.
        let [was_owned, is_owned] = legacy::updates::owners_that_count(level, edit.undelegates)
            .unwrap_or([edit.is_undelegated, !edit.deletes()]);
        let bytes = |records: &Records, is_owned: bool| {
            let hosts = records.iter().map(|it| it.name);
            held_bytes(level, [cut, origin], hosts, records.bytes().max(is_owned.into()))
        };
        self.grow(owner_before, bytes(&edit.before, was_owned), -1);
        self.grow(owner, bytes(&edit.after, is_owned), 1);
        self.net_deletions += edit.net_deletions();
        self.redirections +=
            i64::from(!legacy::updates::overlooks_redirections(level) && edit.redirects());
        let name = to_name(cut);
        let note = note_of(edit, name.clone());
        let after = (!edit.deletes()).then_some(&edit.after);
        let was_undelegated = edit.is_undelegated || marks.holds.any();
        let has_ns = |records: &Records| records.iter().any(|it| it.rtype == Rtype::NS);
        let prepared = if is_plain(was_undelegated, after.map(|it| (holds, has_ns(it)))) {
            let after = after.map(|it| (owner, it.as_slice()));
            let new = draft.prepare_sorted(name.clone(), after, neighbour);
            Prepared::Delegation(name, new)
        } else {
            let after = after.map(|it| Registration { owner, holds, records: it.to_owned(&name) });
            Prepared::Other(Write { name, after, was_undelegated })
        };
        self.writes.push((prepared, note));
    }

    fn grow(&mut self, owner: Owner, bytes: Growth, sign: i64) {
        let at = self.growth.iter().position(|(known, _)| *known == owner).unwrap_or_else(|| {
            self.growth.push((owner, Growth::default()));
            self.growth.len() - 1
        });
        self.growth[at].1.add(bytes, sign);
    }
}

fn edits<'a>(
    update: &'a Sections,
    sender: Authority,
    zone: &mut View<'a>,
    mentions: &mut Mentions<'a>,
) -> Result<Vec<Edit<'a>>, Refusal> {
    prerequisites::check(update.prerequisites(), sender, zone)?;
    let mut edits = changes::edits(update.changes(), sender, zone, mentions)?;
    policy::check(&edits, sender, zone)?;
    edits.iter_mut().for_each(|edit| edit.neighbour = zone.count_rewriting(edit));
    zone.count_own_held_glue(&edits);
    zone.count_held_glue(&edits);
    zone.count_new_orphan_glue(&edits);
    Ok(edits)
}

fn note_of(edit: &Edit, name: Name) -> Note {
    let before = ((!edit.is_new).then_some(edit.owner_before), edit.marks);
    let holds = if edit.deletes() { Holds::NONE } else { edit.holds };
    let after = ((!edit.deletes()).then_some(edit.owner), Marks { holds, ..edit.marks });
    let sides = [(before, edit.before.as_slice()), (after, edit.after.as_slice())];
    let mut note = Note::new(name, history_of(edit), sides);
    note.asked = edit.asked;
    note
}

fn history_of(edit: &Edit) -> What {
    if edit.deletes() {
        return [Some(Change::Deleted), None, None];
    }
    let [had_ns, has_ns] = edit.has_ns();
    let existed = !edit.before.is_empty() && (had_ns || !has_ns);
    [
        (edit.after != *edit.before || edit.is_new).then_some(Change::between(existed, true)),
        (edit.owner != edit.owner_before).then_some(Change::MovedTo(edit.owner)),
        (edit.holds != edit.marks.holds).then_some(Change::Holds(edit.holds)),
    ]
}
