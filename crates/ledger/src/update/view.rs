//! The zone as one update finds it.
//!
//! Names are looked up from the apex downwards, and each step is remembered. So the zone is read
//! at most once for each label that the message spells out, however deep its names are and
//! however often compression repeats them. All names here are in wire form and lower case.

use super::{
    allowance::{excess_bytes, glue_leaves, held_host_bytes},
    edit::Edit,
    limits::{
        GLUE_OVERDRAFT_BYTES, HELD_GLUE_BYTES, ORDINARY_PROVIDER_BYTES, UNCHANGED_HELD_GLUE_BYTES,
    },
    records::Records,
};
use crate::{
    Level, census, glue_queue, legacy,
    undelegated::{self, Entry},
};
use septet_zone::{
    Draft, Leaf, Neighbour, Owner,
    marks::Marks,
    names::{below, path},
    seal::SEAL_LABEL,
    trie::{Key, Overlay},
};
use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

/// Whose a name is.
#[derive(Clone, Copy)]
pub(super) enum Standing<'a> {
    /// At or below a zone cut, which may be on hold.
    Delegated { cut: &'a [u8], owner: Owner },
    /// At or below a name that is a registrar's, and has no delegation.
    Undelegated { top: &'a [u8], owner: Owner },
    /// The apex, or at or below another name that is the registry's.
    Registry,
    /// At or below a reserved name that is not in the zone, and has no held name below it.
    Reserved,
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
    /// Those of that delegation.
    pub marks: Marks,
}

impl<'a> Found<'a> {
    /// The registered name that it is at or below, and its owner.
    pub fn registered(&self) -> Option<(&'a [u8], Owner)> {
        match self.standing {
            Standing::Delegated { cut, owner } | Standing::Undelegated { top: cut, owner } => {
                Some((cut, owner))
            }
            _ => None,
        }
    }
}

pub(super) struct View<'a> {
    pub draft: &'a Draft,
    pub books: &'a Overlay,
    seen: BTreeMap<&'a [u8], Found<'a>>,
    /// What the update may still read and write beyond the ordinary size of each delegation. Once it is
    /// negative the zone is read no more, and looks empty: the caller must then refuse the update.
    pub rewrite_bytes: i64,
    /// What has been added to that for the first [provider](ORDINARY_PROVIDER_BYTES) that needed it, and for glue.
    pub overdraft_bytes: i64,
    /// Other owners' large leaves whose links may change, each with its bytes beyond the ordinary size.
    pub neighbours: BTreeMap<Key, u64>,
    may_overdraw: bool,
    /// What is left of [`GLUE_OVERDRAFT_BYTES`].
    glue_overdraft_bytes: usize,
    level: Level,
}

impl<'a> View<'a> {
    pub fn new(draft: &'a Draft, books: &'a Overlay, rewrite_bytes: i64, level: Level) -> Self {
        let may_overdraw = !legacy::updates::has_no_providers(level);
        Self {
            draft,
            books,
            seen: BTreeMap::new(),
            rewrite_bytes,
            overdraft_bytes: 0,
            neighbours: BTreeMap::new(),
            may_overdraw,
            glue_overdraft_bytes: legacy::work::glue_overdraft_bytes(level)
                .unwrap_or(GLUE_OVERDRAFT_BYTES),
            level,
        }
    }

    pub fn origin(&self) -> &'a [u8] {
        self.draft.origin().as_slice()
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
        let mut closed = None;
        let mut found = None;
        for step in path(name, self.origin()) {
            let here = self.step(step);
            match here.standing {
                Standing::Delegated { .. } | Standing::Undelegated { .. } => return here,
                Standing::Registry | Standing::Reserved => closed = Some(here.standing),
                Standing::AboveOthers | Standing::Free => {}
            }
            if matches!(found.insert(here).standing, Standing::Free) {
                break;
            }
        }
        match found {
            Some(found) => Found { standing: closed.unwrap_or(found.standing), ..found },
            None => self.step(self.origin()),
        }
    }

    /// Counts what an `edit` rewrites, besides the delegation as it was read.
    ///
    /// A name that comes or goes also rewrites the leaf before it in the NSEC3 chain. If that has
    /// another owner it is [counted apart](Self::neighbours), or one registrar could use up another's allowance.
    /// Gives that of the edit's own name, if it has looked for it.
    pub fn count_rewriting(&mut self, edit: &Edit) -> Option<Neighbour> {
        let (Edit { cut, before, after, .. }, mut of_cut) = (edit, None);
        self.rewrite_bytes -= (excess_bytes(after.bytes()) - excess_bytes(before.bytes())).max(0);
        if before.is_empty() != after.is_empty() || edit.marks.holds.any() != edit.holds.any() {
            // No name is refused because it follows a provider.
            let most = if self.may_overdraw { ORDINARY_PROVIDER_BYTES } else { usize::MAX };
            for name in below(cut, self.origin()) {
                let (neighbour, own_bytes) = self.draft.neighbour(name, edit.owner);
                self.rewrite_bytes -= own_bytes.map_or(0, |it| excess_bytes(it.min(most)));
                let (key, bytes) = neighbour.size();
                if own_bytes.is_none()
                    && excess_bytes(bytes) > 0
                    && !legacy::work::has_free_neighbours(self.level)
                {
                    self.neighbours.insert(key, excess_bytes(bytes) as u64);
                }
                of_cut.get_or_insert(neighbour);
            }
        }
        of_cut
    }

    /// Counts the glue of those `edits` whose names are held, before or after.
    pub fn count_own_held_glue(&mut self, edits: &[Edit]) {
        let servers =
            LazyCell::new(|| BTreeSet::from_iter(edits.iter().flat_map(Edit::changed_servers)));
        for edit in edits.iter().filter(|it| it.marks.holds.any() || it.holds.any()) {
            let sides = [(&*edit.before, edit.marks.holds), (&edit.after, edit.holds)];
            let held = sides.iter().filter(|(_, holds)| holds.any()).flat_map(|it| it.0.iter());
            let (mut hosts, mut bytes) = (BTreeSet::from_iter(held.map(|it| it.name)), 0);
            if !legacy::updates::rewrites_all_held_glue(self.level) {
                hosts.retain(|it| {
                    servers.contains(it)
                        || undelegated::is_served(self.books, self.draft, it)
                        || glue_queue::has(self.books, it)
                });
                bytes = glue_leaves(edit.cut, hosts.iter().copied()) * UNCHANGED_HELD_GLUE_BYTES;
                hosts.retain(|host| edit.changes_held_host(host));
            }
            let changed_bytes = glue_leaves(edit.cut, hosts.into_iter()) * HELD_GLUE_BYTES;
            self.take_for_glue(edit, bytes.max(changed_bytes));
        }
    }

    /// The overdraft covers only these `bytes`, so an allowance that was negative stays so.
    fn take_for_glue(&mut self, edit: &Edit, bytes: usize) {
        let may_overdraw = edit.is_of_provider() || edit.only_shrinks();
        let overdrawn = if may_overdraw { bytes.min(self.glue_overdraft_bytes) } else { 0 };
        self.glue_overdraft_bytes -= overdrawn;
        self.overdraft_bytes += overdrawn as i64;
        self.rewrite_bytes -= (bytes - overdrawn) as i64;
    }

    /// Counts the glue that `edits` turn into orphan glue, or add to it. It costs as much as a held name's.
    pub fn count_new_orphan_glue(&mut self, edits: &[Edit]) {
        for edit in edits.iter().filter(|it| it.undelegates) {
            let new =
                edit.after.iter().filter(|it| !edit.is_undelegated || !edit.before.contains(it));
            self.take_for_glue(
                edit,
                glue_leaves(edit.cut, new.map(|it| it.name)) * HELD_GLUE_BYTES,
            );
        }
    }

    /// Whether a delegation of `name`, which has an owner and is not in the DNS, would hide nothing.
    pub fn is_delegable(&self, name: &[u8]) -> bool {
        Entry::read(self.books, name).is_delegable(self.draft)
    }

    /// Counts the glue of held names that `edits` may bring into the zone, or take out of it.
    pub fn count_held_glue(&mut self, edits: &[Edit]) {
        let (origin, mut seen) = (self.origin(), BTreeSet::new());
        for edit in edits {
            for host in edit.changed_servers().filter(|it| census::is_sibling(it, edit.cut, origin))
            {
                if self.rewrite_bytes >= 0
                    && seen.insert(host)
                    && let Some(held) =
                        undelegated::held_above(self.books, host, self.draft.origin())
                {
                    self.take_for_glue(edit, held_host_bytes(host, origin, held));
                }
            }
        }
    }

    /// Looks up a name that is below no zone cut.
    fn step(&mut self, name: &'a [u8]) -> Found<'a> {
        let read = || {
            let leaf = if self.rewrite_bytes < 0 { None } else { self.draft.leaf(name) };
            let entry = if self.rewrite_bytes < 0 {
                Entry::default()
            } else {
                Entry::read(self.books, name)
            };
            let held = entry.marks.holds.any().then(|| undelegated::held(self.books, name));
            let (standing, records) = match held.flatten().map(Leaf::new).or(leaf) {
                Some(leaf) if leaf.is_delegation() => {
                    (Standing::Delegated { cut: name, owner: leaf.owner() }, Records::of([leaf]))
                }
                _ => outside_delegations(self.draft, self.books, name, leaf, &entry),
            };
            // The apex is the registry's, and its size is no registrar's doing.
            if name != self.draft.origin().as_slice() {
                self.rewrite_bytes -= excess_bytes(records.bytes());
            }
            if self.may_overdraw && self.overdraft_bytes == 0 {
                self.overdraft_bytes =
                    records.bytes().saturating_sub(ORDINARY_PROVIDER_BYTES) as i64;
                self.rewrite_bytes += self.overdraft_bytes;
            }
            Found { standing, records: Rc::new(records), marks: entry.marks }
        };
        self.seen.entry(name).or_insert_with(read).clone()
    }
}

/// Whose a name without a delegation is, by its `leaf` in the zone and its `entry` in the books.
fn outside_delegations<'a>(
    draft: &'a Draft,
    books: &Overlay,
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
        (None, None) if entry.marks.is_reserved && !undelegated::has_held_below(books, name) => {
            Standing::Reserved
        }
        (None, None) if entry.below == 0 => Standing::Free,
        (None, _) => Standing::AboveOthers,
    };
    (standing, Records::of(leaf))
}
