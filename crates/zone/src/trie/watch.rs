//! Notes what is read of a copy, so that work on it can later be known to hold for the original.

use std::sync::{Mutex, MutexGuard, PoisonError};

use super::Key;

/// What some work has read of the entries that may still change.
#[derive(Debug, Default)]
pub struct Reads {
    keys: Vec<Key>,
    /// It has read more than single entries.
    is_all: bool,
}

impl Reads {
    /// Whether that work may have seen an entry that `is_written`.
    pub(crate) fn touch(&self, is_written: impl Fn(&Key) -> bool) -> bool {
        self.is_all || self.keys.iter().any(is_written)
    }
}

/// It is off at first, and in any clone.
#[derive(Debug, Default)]
pub(crate) struct Watch(Option<Mutex<Reads>>);

impl Watch {
    pub fn on() -> Self {
        Self(Some(Mutex::default()))
    }

    #[inline]
    pub fn note(&self, key: &Key) {
        if let Some(mut reads) = self.reads().filter(|it| it.keys.last() != Some(key)) {
            reads.keys.push(*key);
        }
    }

    pub fn note_all(&self) {
        if let Some(mut reads) = self.reads() {
            reads.is_all = true;
        }
    }

    /// What it has noted since the last call.
    pub fn take(&self) -> Reads {
        std::mem::take(&mut self.reads().expect("only a watched copy knows its reads"))
    }

    #[inline]
    fn reads(&self) -> Option<MutexGuard<'_, Reads>> {
        Some(self.0.as_ref()?.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

impl Clone for Watch {
    fn clone(&self) -> Self {
        Self::default()
    }
}
