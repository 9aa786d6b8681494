//! Holds unpacked entries, so that they can be lent out like those that lie in memory as they are.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// As many as most answers read. Further ones go into as many arenas below.
const WIDTH: usize = 3;

/// It only grows, and frees all that it holds when it is dropped.
#[derive(Default)]
pub struct Arena {
    count: AtomicUsize,
    first: [OnceLock<Vec<u8>>; WIDTH],
    below: OnceLock<Box<[Arena; WIDTH]>>,
}

impl Arena {
    pub(super) fn keep(&self, bytes: Vec<u8>) -> &[u8] {
        let number = self.count.fetch_add(1, Relaxed);
        match self.first.get(number) {
            Some(place) => place.get_or_init(|| bytes),
            None => self.below.get_or_init(Box::default)[number % WIDTH].keep(bytes),
        }
    }

    pub(super) fn count(&self) -> usize {
        self.count.load(Relaxed)
    }
}

/// Nothing is lent out of a clone yet, so it is empty.
impl Clone for Arena {
    fn clone(&self) -> Self {
        Self::default()
    }
}
