//! The leaves that a draft has edited since its last version, and the counts in the names above them.

use std::borrow::Cow;
use std::collections::BTreeMap;

use super::content::{lower_case, node_with};
use super::{Delegation, Draft, Neighbour};
use crate::leaf::{RecordView, edit, encode};
use crate::names::suffixes;
use crate::trie::{FastKey, Key, Reads, Watch};
use crate::{Leaf, Name, Node, Owner};

#[derive(Clone)]
pub(super) struct Edit {
    /// The leaf as the last version has it. It is kept, so that nothing has to look for it again.
    pub old: Option<Vec<u8>>,
    /// It has the link of the old one.
    pub new: Option<Vec<u8>>,
    /// It may be known, and then need not be looked for again.
    pub neighbour: Option<Box<Neighbour>>,
    differs: bool,
    /// No edit so far has changed more than its count of children.
    is_only_recounted: bool,
}

impl Edit {
    fn new(old: Option<Vec<u8>>, mut new: Option<Vec<u8>>) -> Self {
        let differs = match (old.as_deref().map(Leaf::new), &mut new) {
            (Some(old), Some(new)) => {
                edit::set_next(new, &old.next());
                let new = Leaf::new(new);
                old.children() != new.children() || !old.has_records_of(&new)
            }
            (old, new) => old.is_some() || new.is_some(),
        };
        Self { old, new, neighbour: None, differs, is_only_recounted: false }
    }
}

/// Those that have cancelled out stay among them.
#[derive(Clone, Default)]
pub(super) struct Edits {
    all: BTreeMap<FastKey, Edit>,
    differing: usize,
    /// Rule: each read of the other fields is noted here.
    pub watch: Watch,
}

impl Edits {
    pub fn get(&self, key: &Key) -> Option<&Edit> {
        self.watch.note(key);
        self.all.get(&FastKey(*key))
    }

    /// Whether the leaf at `key` differs from the last version's.
    pub fn changes(&self, key: &Key) -> bool {
        self.get(key).is_some_and(|it| it.differs)
    }

    /// Whether none does.
    pub fn is_empty(&self) -> bool {
        self.watch.note_all();
        self.differing == 0
    }

    /// The new leaves that differ.
    pub fn leaves(&self) -> impl Iterator<Item = (Leaf<'_>, &Key, &Edit)> {
        self.watch.note_all();
        let differing = self.all.iter().filter(|it| it.1.differs);
        differing.filter_map(|(key, edit)| Some((Leaf::new(edit.new.as_ref()?), &key.0, edit)))
    }

    /// Those that differ.
    pub fn into_sorted(self) -> Vec<(FastKey, Edit)> {
        let mut sorted = Vec::with_capacity(2 * self.differing);
        sorted.extend(self.all.into_iter().filter(|it| it.1.differs));
        sorted
    }

    /// Says whether there was a leaf at `key`.
    fn insert(&mut self, key: Key, edit: Edit) -> bool {
        let had_leaf = edit.old.is_some();
        self.differing += usize::from(edit.differs);
        let earlier = self.all.insert(FastKey(key), edit);
        self.differing -= usize::from(earlier.as_ref().is_some_and(|it| it.differs));
        earlier.map_or(had_leaf, |it| it.new.is_some())
    }
}

/// A delegation's new leaf. It rests on a draft's last version alone, so any thread can make it, and
/// it stays valid whatever else is edited until that draft is finished.
pub struct Replacement {
    cut: Name,
    key: Key,
    edit: Edit,
}

impl Draft {
    /// A copy that notes what is read of it.
    pub fn watched(&self) -> Draft {
        let mut copy = self.clone();
        copy.edited.watch = Watch::on();
        copy
    }

    /// What has been read of that copy since the last call.
    pub fn take_reads(&self) -> Reads {
        self.edited.watch.take()
    }

    /// Whether the `reads` of a copy that was made since the last `finish` may give other results now.
    ///
    /// Rule: counts of children are read only through [`Self::children`]. Otherwise each new name would
    /// outdate all that have read its parent.
    pub fn has_outdated(&self, reads: &Reads) -> bool {
        reads.touch(|key| self.edited.get(key).is_some_and(|it| !it.is_only_recounted))
    }

    /// How many leaves lie just below this `leaf` of its own.
    pub fn children(&self, leaf: &Leaf) -> u32 {
        self.edited.watch.note_all();
        leaf.children()
    }

    /// The costly half of [`Self::set_delegation`].
    pub fn prepare(&self, cut: &Name, delegation: Option<Delegation>) -> Replacement {
        let cut = lower_case(cut);
        let node = delegation.map(|new| node_with(cut.clone(), new.owner, new.records));
        self.prepare_leaf(cut, node.as_ref().map(Node::to_vec), None)
    }

    /// The same for a lower-case `cut`, and for records that are in the order of [`RecordView::key`], with none
    /// twice. It takes the `neighbour` of `cut`, if this version has found that already.
    pub fn prepare_sorted(
        &self,
        cut: Name,
        new: Option<(Owner, &[RecordView])>,
        neighbour: Option<Neighbour>,
    ) -> Replacement {
        let leaf = new.map(|(owner, records)| encode::delegation(cut.as_slice(), owner, records));
        self.prepare_leaf(cut, leaf, neighbour.map(Box::new))
    }

    fn prepare_leaf(
        &self,
        cut: Name,
        leaf: Option<Vec<u8>>,
        neighbour: Option<Box<Neighbour>>,
    ) -> Replacement {
        let key = neighbour.as_ref().map_or_else(|| self.key_of(cut.as_slice()), |it| it.of);
        let old = self.finished.read(&key).map(Cow::into_owned);
        Replacement { cut, key, edit: Edit { neighbour, ..Edit::new(old, leaf) } }
    }

    /// The leaf that `replacement` would replace, and its own.
    pub fn leaves_of<'a>(&'a self, replacement: &'a Replacement) -> [Option<Leaf<'a>>; 2] {
        let Replacement { key, edit, .. } = replacement;
        let now = self.edited.get(key).map_or(&edit.old, |it| &it.new);
        [now, &edit.new].map(|value| value.as_deref().map(Leaf::new))
    }

    /// The other half.
    pub fn replace(&mut self, Replacement { cut, key, edit }: Replacement) {
        match (edit.new.is_some(), self.edited.insert(key, edit)) {
            (true, false) => self.add_to_ancestors(cut.as_slice()),
            (false, true) => self.remove_from_ancestors(cut.as_slice()),
            _ => {}
        }
    }

    pub(super) fn add_to_ancestors(&mut self, name: &[u8]) {
        for ancestor in suffixes(name).skip(1) {
            let key = self.key_of(ancestor);
            let found = self.value(&key);
            let existed = found.is_some();
            let bare = || Node::new(Name::from_octets(ancestor.to_vec().into()).expect("a name"));
            let mut value = found.map_or_else(|| bare().to_vec(), <[u8]>::to_vec);
            let children = Leaf::new(&value).children() + 1;
            edit::set_children(&mut value, children);
            if existed {
                return self.write(key, Some(value), true);
            }
            self.edit(key, Some(value));
        }
    }

    pub(super) fn remove_from_ancestors(&mut self, name: &[u8]) {
        for ancestor in suffixes(name).skip(1) {
            let key = self.key_of(ancestor);
            // Nothing counts a leaf that has lain below a delegation: see `mend`.
            let Some(mut value) = self.value(&key).map(<[u8]>::to_vec) else { break };
            let leaf = Leaf::new(&value);
            let Some(children) = leaf.children().checked_sub(1) else { break };
            let stays = children > 0 || !leaf.is_empty_non_terminal();
            edit::set_children(&mut value, children);
            if stays {
                return self.write(key, Some(value), true);
            }
            self.edit(key, None);
        }
    }

    pub(super) fn edit(&mut self, key: Key, new: Option<Vec<u8>>) {
        self.write(key, new, false);
    }

    fn write(&mut self, key: Key, new: Option<Vec<u8>>, is_recount: bool) {
        let (old, is_only_recounted) = match self.edited.all.get_mut(&FastKey(key)) {
            Some(earlier) => (earlier.old.take(), is_recount && earlier.is_only_recounted),
            None => (self.finished.read(&key).map(Cow::into_owned), is_recount),
        };
        self.edited.insert(key, Edit { is_only_recounted, ..Edit::new(old, new) });
    }
}
