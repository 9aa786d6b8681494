//! The zone as one update finds it.
//!
//! Names are looked up from the apex downwards, and each step is remembered. So the zone is read
//! at most once for each label that the message spells out, however deep its names are and
//! however often compression repeats them.

use super::{
    allowance::{excess_bytes, records_bytes},
    changes::Edit,
    records::Records,
};
use bytes::Bytes;
use septet_zone::{Draft, Name, Owner, Place, seal::SEAL_LABEL};
use std::{collections::BTreeMap, rc::Rc};

/// Whose a name is.
#[derive(Clone)]
pub(super) enum Standing {
    /// At or below a zone cut.
    Delegated { cut: Name, owner: Owner },
    /// The apex, or at or below another name that has the registry's own data.
    Registry,
    /// Nobody's, but with other names below it.
    AboveOthers,
    /// Nobody's.
    Free,
}

/// What the zone has for a name.
#[derive(Clone)]
pub(super) struct Found {
    pub standing: Standing,
    /// Includes all records at the name. For a delegated name, it is the whole delegation.
    pub records: Rc<Records>,
}

pub(super) struct View<'a> {
    draft: &'a Draft,
    seen: BTreeMap<Bytes, Found>,
    /// See [`Allowance`](super::Allowance). Once it is negative the zone is read no more, and
    /// looks empty: the caller must then refuse the update.
    pub rewrite_bytes: i64,
}

impl<'a> View<'a> {
    pub fn new(draft: &'a Draft, rewrite_bytes: i64) -> Self {
        Self { draft, seen: BTreeMap::new(), rewrite_bytes }
    }

    pub fn origin(&self) -> &'a Name {
        self.draft.origin()
    }

    /// Whether an earlier update or order in this block has changed the zone.
    pub fn is_changed(&self) -> bool {
        self.draft.is_changed()
    }

    /// Whether a lower-case name is the seal's. [`Self::find`] does not give its TXT record, which
    /// is made only after execution.
    pub fn is_seal(&self, name: &Name) -> bool {
        name.as_slice().strip_prefix(SEAL_LABEL) == Some(self.origin().as_slice())
    }

    /// Looks up a lower-case name inside the zone.
    pub fn find(&mut self, name: &Name) -> Found {
        let mut below_registry = false;
        let mut found = None;
        for step in path(name, self.origin()) {
            let here = self.step(&step);
            match here.standing {
                Standing::Delegated { .. } => return here,
                Standing::Registry => below_registry = true,
                Standing::AboveOthers | Standing::Free => {}
            }
            if matches!(found.insert(here).standing, Standing::Free) {
                break;
            }
        }
        match found {
            Some(found) if below_registry => Found { standing: Standing::Registry, ..found },
            Some(found) => found,
            None => self.step(self.origin()),
        }
    }

    /// Counts what an `edit` of `sender`'s rewrites, besides the delegation as it was read.
    ///
    /// A name that comes or goes also rewrites the leaf before it in the NSEC3 chain. That counts
    /// only if it is the sender's, or one registrar could use up another's allowance.
    pub fn count_rewriting(&mut self, Edit { cut, before, after }: &Edit, sender: Owner) {
        self.rewrite_bytes -= (excess_bytes(after.bytes()) - excess_bytes(before.bytes())).max(0);
        if before.is_empty() != after.is_empty() {
            let neighbours = path(cut, self.origin()).map(|name| self.draft.neighbour(&name));
            let own = neighbours.filter(|(owner, _)| *owner == sender);
            self.rewrite_bytes -= own.map(|(_, bytes)| excess_bytes(bytes)).sum::<i64>();
        }
    }

    fn step(&mut self, name: &Name) -> Found {
        let read = || {
            let place = if self.rewrite_bytes < 0 { Place::Absent } else { self.draft.find(name) };
            let (standing, records) = match place {
                Place::Delegation { cut, delegation } => {
                    (Standing::Delegated { cut, owner: delegation.owner }, delegation.records)
                }
                Place::Registry(records) => (Standing::Registry, records),
                Place::EmptyNonTerminal => (Standing::AboveOthers, Vec::new()),
                Place::Absent => (Standing::Free, Vec::new()),
            };
            // Every update reads the apex.
            if name != self.draft.origin() {
                self.rewrite_bytes -= excess_bytes(records_bytes(&records));
            }
            Found { standing, records: Rc::new(records.into_iter().collect()) }
        };
        self.seen.entry(name.as_octets().clone()).or_insert_with(read).clone()
    }
}

/// The names from just below `origin` down to `name`, which is inside the zone.
pub(super) fn path(name: &Name, origin: &Name) -> impl Iterator<Item = Name> + use<> {
    let below = name.iter_suffixes().take_while(|suffix| suffix.len() > origin.len());
    below.collect::<Vec<_>>().into_iter().rev()
}
