//! An allocator for tests that bound the memory which some work takes.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local!(static BYTES: Cell<u64> = const { Cell::new(0) });

/// For `#[global_allocator]`. It counts what each thread asks the system's allocator for.
pub struct Counting;

impl Counting {
    /// All that this thread has allocated, whether or not it has been freed since.
    pub fn bytes_so_far() -> u64 {
        BYTES.get()
    }
}

// SAFETY: each call goes to the system's allocator as it is, and the count allocates nothing.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        BYTES.set(BYTES.get() + layout.size() as u64);
        // SAFETY: as above.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { System.dealloc(block, layout) }
    }
}
