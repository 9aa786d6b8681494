//! mimalloc, with the next block of each size fetched ahead.
//!
//! mimalloc links the free blocks of a page through their first words, and hands a freed block out again only
//! when the others have had their turn. In a heap that also holds a zone, those are in no cache, so each
//! allocation waits for memory. `journal/cost-of-an-update.md` has the measurements.

#![allow(unsafe_code)]

mod counting;

pub use counting::Counting;
use mimalloc::MiMalloc;
use std::alloc::{GlobalAlloc, Layout};

/// A larger block may lie in a page that nothing has touched, and reading it would cost a fault.
const MAX_LINKED_BYTES: usize = 8 << 10;

/// Enough for a branch of a trie, which is written whole as soon as it is taken.
const MAX_PREFETCHED_BYTES: usize = 2 << 10;

/// For `#[global_allocator]`.
pub struct Allocator;

// SAFETY: each call goes to mimalloc as it is.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        let block = unsafe { MiMalloc.alloc(layout) };
        if !block.is_null() && layout.size() <= MAX_LINKED_BYTES {
            // SAFETY: mimalloc has no block of less than a word.
            unsafe { prefetch_next(block, layout.size().min(MAX_PREFETCHED_BYTES)) };
        }
        block
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { MiMalloc.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as above.
        unsafe { MiMalloc.realloc(block, layout, size) }
    }
}

/// Prefetches so many `bytes` where the first word of a new `block` points. To Rust that word is uninitialized, so only
/// assembly may read it. A prefetch never faults, so if mimalloc ever leaves something else there, only the gain is lost.
///
/// # Safety
///
/// The word must be readable.
#[inline]
#[allow(unused_variables, reason = "other processors do without")]
unsafe fn prefetch_next(block: *mut u8, bytes: usize) {
    // SAFETY: it reads that word, and changes only registers that are declared as overwritten.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::asm!(
            "mov {next}, [{next}]",
            "2:",
            "prefetcht0 [{next}]",
            "add {next}, 64",
            "sub {left}, 64",
            "ja 2b",
            next = inout(reg) block => _,
            left = inout(reg) bytes => _,
            options(nostack, readonly),
        );
    }
}
