//! The cache of [`Table`]s for signers' keys. No verdict depends on what it holds.

use crate::{Simd, table::Table};
use std::{
    collections::HashMap,
    sync::{
        Arc, LazyLock, PoisonError, RwLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

const MAX_KEYS: usize = 4_096;
/// Making a table costs about as much as checking one group of lanes without tables. So each such group earns
/// one while the cache has room. It takes so many if they come alone, as each registrar's first does, since a
/// table saves little then.
const LONE_CHECKS_PER_TABLE: usize = 8;
/// And so many when another table must go.
const GROUPS_PER_REPLACEMENT: usize = 32;

static BY_KEY: LazyLock<RwLock<HashMap<[u8; 32], Arc<Table>>>> = LazyLock::new(RwLock::default);
static MISSES: AtomicUsize = AtomicUsize::new(0);

/// The table of each key that has one.
pub(crate) fn find<'a>(keys: impl Iterator<Item = &'a [u8; 32]>) -> Vec<Option<Arc<Table>>> {
    let by_key = BY_KEY.read().unwrap_or_else(PoisonError::into_inner);
    keys.map(|key| by_key.get(key).cloned()).collect()
}

/// These keys' signatures in one group have been found good without tables. So forgeries never cause one to be made.
pub(crate) fn note_miss<'a>(
    simd: Simd,
    mut keys: impl Iterator<Item = &'a [u8; 32]>,
    is_alone: bool,
) {
    let (is_full, key) = {
        let by_key = BY_KEY.read().unwrap_or_else(PoisonError::into_inner);
        (by_key.len() >= MAX_KEYS, keys.find(|key| !by_key.contains_key(*key)))
    };
    let with_room = if is_alone { LONE_CHECKS_PER_TABLE } else { 1 };
    let period = if is_full { GROUPS_PER_REPLACEMENT } else { with_room };
    if let Some(key) = key
        && let misses = MISSES.fetch_add(1, Relaxed)
        && misses.is_multiple_of(period)
        && let Some(table) = simd.table_of_key(key)
    {
        let mut by_key = BY_KEY.write().unwrap_or_else(PoisonError::into_inner);
        if by_key.len() >= MAX_KEYS {
            let any = by_key.keys().nth(misses / period % MAX_KEYS).copied();
            any.map(|key| by_key.remove(&key));
        }
        by_key.insert(*key, table.into());
    }
}
