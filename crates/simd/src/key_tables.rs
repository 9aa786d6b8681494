//! The cache of [`Table`]s for signers' keys. No verdict depends on what it holds.

use crate::{Simd, table::Table};
use std::{
    collections::HashMap,
    sync::{
        Arc, LazyLock, PoisonError, RwLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

const MAX_KEYS: usize = 1_024;
/// Making a table costs as much as about ten checks without one. So one of so many good signatures
/// that had none earns its key a table: while the cache has room, and when another must go.
const SIGNATURES_PER_TABLE: [usize; 2] = [4, 256];

static BY_KEY: LazyLock<RwLock<HashMap<[u8; 32], Arc<Table>>>> = LazyLock::new(RwLock::default);
static MISSES: AtomicUsize = AtomicUsize::new(0);

/// The table of each key that has one.
pub(crate) fn find<'a>(keys: impl Iterator<Item = &'a [u8; 32]>) -> Vec<Option<Arc<Table>>> {
    let by_key = BY_KEY.read().unwrap_or_else(PoisonError::into_inner);
    keys.map(|key| by_key.get(key).cloned()).collect()
}

/// A signature by `key` has been found good without a table. So forgeries never cause one to be made.
pub(crate) fn note_miss(simd: Simd, key: &[u8; 32]) {
    let (is_full, has_one) = {
        let by_key = BY_KEY.read().unwrap_or_else(PoisonError::into_inner);
        (by_key.len() >= MAX_KEYS, by_key.contains_key(key))
    };
    let period = SIGNATURES_PER_TABLE[usize::from(is_full)];
    if !has_one
        && (MISSES.fetch_add(1, Relaxed) + 1).is_multiple_of(period)
        && let Some(table) = simd.table_of_key(key)
    {
        let mut by_key = BY_KEY.write().unwrap_or_else(PoisonError::into_inner);
        if by_key.len() >= MAX_KEYS {
            let any = by_key.keys().nth(MISSES.load(Relaxed) / period % MAX_KEYS).copied();
            any.map(|key| by_key.remove(&key));
        }
        by_key.insert(*key, table.into());
    }
}
