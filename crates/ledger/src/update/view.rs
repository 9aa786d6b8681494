//! The zone as one update finds it.
//!
//! Names are looked up from the apex downwards, and each step is remembered. So the zone is read
//! at most once for each label that the message spells out, however deep its names are and
//! however often compression repeats them. All names here are in wire form and lower case.

use super::{allowance::excess_bytes, changes::Edit, records::Records};
use crate::undelegated::Entry;
use domain::base::iana::Rtype;
use septet_zone::{Draft, Leaf, Owner, seal::SEAL_LABEL, trie::Overlay};
use std::{collections::BTreeMap, rc::Rc};

/// Whose a name is.
#[derive(Clone, Copy)]
pub(super) enum Standing<'a> {
    /// At or below a zone cut.
    Delegated { cut: &'a [u8], owner: Owner },
    /// At or below a name that is a registrar's, and has no delegation.
    Undelegated { top: &'a [u8], owner: Owner },
    /// The apex, or at or below another name that is the registry's.
    Registry,
    /// Nobody's, but with other names below it.
    AboveOthers,
    /// Nobody's.
    Free,
}

/// What the zone has for a name.
#[derive(Clone)]
pub(super) struct Found<'a> {
    pub standing: Standing<'a>,
    /// Includes all records at the name. For a registrar's name, it is the whole delegation, or all
    /// of its orphan glue.
    pub records: Rc<Records<'a>>,
}

pub(super) struct View<'a> {
    draft: &'a Draft,
    books: &'a Overlay,
    seen: BTreeMap<&'a [u8], Found<'a>>,
    /// See [`Allowance`](super::Allowance). Once it is negative the zone is read no more, and
    /// looks empty: the caller must then refuse the update.
    pub rewrite_bytes: i64,
}

impl<'a> View<'a> {
    pub fn new(draft: &'a Draft, books: &'a Overlay, rewrite_bytes: i64) -> Self {
        Self { draft, books, seen: BTreeMap::new(), rewrite_bytes }
    }

    pub fn origin(&self) -> &'a [u8] {
        self.draft.origin().as_slice()
    }

    /// The names of the zone's own name servers.
    pub fn name_servers(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        self.draft.apex().rrset(Rtype::NS).into_iter().flat_map(|rrset| rrset.rdatas())
    }

    /// Whether nothing has changed the zone since its serial rose, in this block or before it.
    pub fn is_exact(&self) -> bool {
        self.draft.is_exact()
    }

    /// Whether a lower-case name is the seal's. [`Self::find`] does not give its TXT record, which
    /// is made only after execution.
    pub fn is_seal(&self, name: &[u8]) -> bool {
        name.strip_prefix(SEAL_LABEL) == Some(self.origin())
    }

    /// Looks up a lower-case name inside the zone.
    pub fn find(&mut self, name: &'a [u8]) -> Found<'a> {
        let mut below_registry = false;
        let mut found = None;
        for step in path(name, self.origin()) {
            let here = self.step(step);
            match here.standing {
                Standing::Delegated { .. } | Standing::Undelegated { .. } => return here,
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
    pub fn count_rewriting(&mut self, Edit { cut, before, after, .. }: &Edit, sender: Owner) {
        self.rewrite_bytes -= (excess_bytes(after.bytes()) - excess_bytes(before.bytes())).max(0);
        if before.is_empty() != after.is_empty() {
            let neighbours = below(cut, self.origin()).map(|name| self.draft.neighbour(name));
            let own = neighbours.filter(|(owner, _)| *owner == sender);
            self.rewrite_bytes -= own.map(|(_, bytes)| excess_bytes(bytes)).sum::<i64>();
        }
    }

    /// Looks up a name that is below no zone cut.
    fn step(&mut self, name: &'a [u8]) -> Found<'a> {
        let read = || {
            let leaf = if self.rewrite_bytes < 0 { None } else { self.draft.leaf(name) };
            let (standing, records) = match leaf {
                Some(leaf) if leaf.is_delegation() => {
                    (Standing::Delegated { cut: name, owner: leaf.owner() }, Records::of([leaf]))
                }
                _ if self.rewrite_bytes < 0 => (Standing::Free, Records::default()),
                _ => outside_delegations(self.draft, name, leaf, &Entry::read(self.books, name)),
            };
            // The apex is the registry's, and its size is no registrar's doing.
            if name != self.draft.origin().as_slice() {
                self.rewrite_bytes -= excess_bytes(records.bytes());
            }
            Found { standing, records: Rc::new(records) }
        };
        self.seen.entry(name).or_insert_with(read).clone()
    }
}

/// Whose a name without a delegation is, by its `leaf` in the zone and its `entry` in the books.
fn outside_delegations<'a>(
    draft: &'a Draft,
    name: &'a [u8],
    leaf: Option<Leaf<'a>>,
    entry: &Entry,
) -> (Standing<'a>, Records<'a>) {
    let standing = match (entry.owner, leaf) {
        (Some(Owner::REGISTRY), _) => Standing::Registry,
        (Some(owner), _) if entry.below == 0 => {
            let hosts = entry.hosts.iter().filter_map(|host| draft.leaf(host));
            return (Standing::Undelegated { top: name, owner }, Records::of(hosts));
        }
        // Its registrar could delegate over another's name, so it is left to the operators.
        (Some(_), _) => Standing::Registry,
        (None, Some(leaf)) if !leaf.is_empty_non_terminal() => Standing::Registry,
        (None, None) if entry.below == 0 => Standing::Free,
        (None, _) => Standing::AboveOthers,
    };
    (standing, Records::of(leaf))
}

/// `name`, and each name above it up to the root.
fn suffixes(name: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::successors(Some(name), |name| {
        (name[0] > 0).then(|| &name[1 + usize::from(name[0])..])
    })
}

/// Whether `name` is at or below `top`.
pub(super) fn is_within(name: &[u8], top: &[u8]) -> bool {
    suffixes(name).any(|suffix| suffix == top)
}

/// The names from `name` up to just below `top`, which it is within.
pub(super) fn below<'a>(name: &'a [u8], top: &[u8]) -> impl Iterator<Item = &'a [u8]> {
    suffixes(name).take_while(|suffix| suffix.len() > top.len())
}

/// As [`below`], from the top down.
pub(super) fn path<'a>(name: &'a [u8], top: &[u8]) -> impl Iterator<Item = &'a [u8]> + use<'a> {
    let (mut lengths, mut count) = ([0_u8; 127], 0);
    for (length, suffix) in lengths.iter_mut().zip(below(name, top)) {
        (*length, count) = (suffix.len() as u8, count + 1);
    }
    (0..count).rev().map(move |at| &name[name.len() - usize::from(lengths[at])..])
}
