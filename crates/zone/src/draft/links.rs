//! Mends the NSEC3 chain after the edits of one version.
//!
//! The last version's chain is whole. So only the leaf before each name that comes or goes is looked
//! up, and the old links tell the rest in one pass.

use std::borrow::Cow;

use bytes::Bytes;
use rayon::prelude::*;

use super::edits::Edit;
use super::slab::Slab;
use crate::Leaf;
use crate::leaf::edit::set_next;
use crate::trie::{FastKey, Key, Overlay, PREFETCH_KEYS};

/// Fewer items take well under a millisecond, and are not worth waking other threads.
const MIN_SPREAD_ITEMS: usize = 256;
const ITEMS_PER_PART: usize = 64;

/// What one version does to one leaf.
pub(super) struct Change<New = Bytes> {
    pub key: FastKey,
    pub old: Option<Vec<u8>>,
    pub new: Option<New>,
}

/// The leaf before a name in the ring, as of the last version. Its link changes if that name comes or goes.
#[derive(Clone)]
pub struct Neighbour {
    /// The key of that name.
    pub(super) of: Key,
    key: Key,
    records_bytes: usize,
    /// Only if it had to be unpacked. Any other costs little to read again, and may be large.
    value: Option<Vec<u8>>,
}

impl Neighbour {
    /// That of the name with the key `of`, and what `read` makes of its leaf.
    pub(super) fn find<T>(zone: &Overlay, of: Key, read: impl FnOnce(Leaf) -> T) -> (Self, T) {
        let key = predecessor(zone, &of);
        let value = zone.read(&key).expect("it has just been found");
        let leaf = Leaf::new(&value);
        let (records_bytes, result) = (leaf.records_bytes(), read(leaf));
        let value = if let Cow::Owned(value) = value { Some(value) } else { None };
        (Self { of, key, records_bytes, value }, result)
    }

    /// Its key, and the size of its records.
    pub fn size(&self) -> (Key, usize) {
        (self.key, self.records_bytes)
    }
}

/// Whether this thread is one of several in a pool. Execution spreads its work only then, so its caller
/// chooses whether, and over which threads.
pub fn is_in_pool() -> bool {
    rayon::current_thread_index().is_some() && rayon::current_num_threads() > 1
}

/// Has `work` go through `items` in parts, on several threads if they are many. Gives at least one result.
pub(super) fn in_parts<T: Sync, R: Send>(
    items: &[T],
    work: impl Fn(&[T]) -> R + Sync + Send,
) -> Vec<R> {
    match items.len() {
        MIN_SPREAD_ITEMS.. if is_in_pool() => items.par_chunks(ITEMS_PER_PART).map(work).collect(),
        _ => vec![work(items)],
    }
}

/// The key of the leaf before `key` in the ring.
pub(super) fn predecessor(zone: &Overlay, key: &Key) -> Key {
    zone.key_before(Some(key)).or_else(|| zone.key_before(None)).expect("a zone has an apex")
}

/// Changes that leave these leaves as they are.
pub(super) fn unchanged<New: From<Vec<u8>>>(zone: &Overlay, keys: &[Key]) -> Vec<Change<New>> {
    let unchanged = |key: &Key| {
        let old = zone.read(key).map(Cow::into_owned);
        Change { key: FastKey(*key), new: old.clone().map(New::from), old }
    };
    keys.iter().map(unchanged).collect()
}

/// The sorted `edits` of `zone`, and those of their neighbours, all with their new links.
pub(super) fn mended(zone: &Overlay, mut edits: Vec<(FastKey, Edit)>) -> Vec<Change> {
    let (mut neighbours, mut unknown) = (Vec::with_capacity(edits.len()), Vec::new());
    for (key, edit) in edits.iter_mut().filter(|(_, it)| it.old.is_some() != it.new.is_some()) {
        match edit.neighbour.take() {
            Some(known) => neighbours.push((FastKey(known.key), known.value)),
            None => unknown.push(key.0),
        }
    }
    let found = in_parts(&unknown, |keys| {
        let keys = keys.chunks(PREFETCH_KEYS).inspect(|keys| zone.prefetch(keys)).flatten();
        Vec::from_iter(keys.map(|key| (FastKey(predecessor(zone, key)), None)))
    });
    neighbours.extend(found.into_iter().flatten());
    // Any number of names can follow one leaf, which may be a provider's. It is copied once.
    neighbours.sort_by_key(|it| it.0);
    neighbours.dedup_by_key(|it| it.0);
    neighbours.retain(|(key, _)| edits.binary_search_by_key(key, |it| it.0).is_err());
    let unread = Vec::from_iter(neighbours.extract_if(.., |it| it.1.is_none()).map(|it| it.0.0));
    let read = in_parts(&unread, |keys| unchanged(zone, keys)).into_iter().flatten();
    let neighbours = neighbours.into_iter().map(|(key, old)| Change { key, new: old.clone(), old });
    let edits = edits.into_iter().map(|(key, Edit { old, new, .. })| Change { key, old, new });
    let mut all = Vec::from_iter(edits.chain(neighbours).chain(read));
    all.sort_by_key(|it| it.key);
    link(&mut all);
    let mut slab = Slab::default();
    let freeze = |Change { key, old, new }: Change<Vec<u8>>| Change {
        key,
        old,
        new: new.map(|it| slab.keep(&it)),
    };
    all.into_iter().map(freeze).collect()
}

/// Each leaf that comes or goes has the one that was before it among `all`.
fn link(all: &mut [Change<Vec<u8>>]) {
    let Some(start) = all.iter().position(|it| it.old.is_some() && it.new.is_some()) else {
        return;
    };
    let close = |all: &mut [Change<Vec<u8>>], open: Option<usize>, next: Key| {
        if let Some(value) = open.and_then(|at| all[at].new.as_mut()) {
            set_next(value, &next);
        }
    };
    // The last leaf that stays, while its link is unknown, and the first old leaf that is still to come.
    let (mut open, mut next_old) = (None, all[start].key.0);
    for at in (start..all.len()).chain(0..start) {
        let (key, old_link) =
            (all[at].key.0, all[at].old.as_deref().map(|it| Leaf::new(it).next()));
        if old_link.is_some() && key != next_old {
            close(all, open.take(), next_old);
        }
        if all[at].new.is_some() {
            close(all, open.replace(at), key);
        }
        next_old = old_link.unwrap_or(next_old);
    }
    close(all, open, next_old);
}
