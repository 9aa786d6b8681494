//! Fetches a task's memory into the cache while the task before it has its turn.
//!
//! A connection that was last used a second ago has no byte in any cache, and each pointer that it follows
//! waits for memory. See `journal/intake-cost.md`.

use std::cell::RefCell;
use std::ops::Range;

use smallvec::SmallVec;

const LINE_BYTES: usize = 64;
const MAX_PARTS: usize = 6;

thread_local! {
    /// What the task that has its turn has just named.
    static NAMED: RefCell<Footprint> = RefCell::default();
}

/// Addresses that most of a task's turns use. They are only hints, and are never read from.
#[derive(Default)]
pub struct Footprint(SmallVec<[Range<usize>; MAX_PARTS]>);

/// The task that has its turn will use `value` in most of its turns.
pub fn keep_warm<T: ?Sized>(value: &T) {
    NAMED.with_borrow_mut(|named| named.add([span(value)]));
}

fn span<T: ?Sized>(value: &T) -> Range<usize> {
    let start = std::ptr::from_ref(value).addr();
    start - start % LINE_BYTES..start + size_of_val(value)
}

impl Footprint {
    pub fn of<T: ?Sized>(value: &T) -> Self {
        Self([span(value)].into_iter().collect())
    }

    fn add(&mut self, parts: impl IntoIterator<Item = Range<usize>>) {
        self.0.extend(parts.into_iter().take(MAX_PARTS - self.0.len()));
    }

    /// Call it at the end of a turn.
    pub fn add_named(&mut self) {
        NAMED.with_borrow_mut(|named| self.add(named.0.drain(..)));
    }

    pub fn prefetch(&self) {
        for line in self.0.iter().flat_map(|part| part.clone().step_by(LINE_BYTES)) {
            septet_simd::prefetch(std::ptr::without_provenance(line));
        }
    }
}
