//! mimalloc, behind a stack of freed blocks for each thread and size.
//!
//! mimalloc hands a freed block out again only when all others of its page have had their turn. In a heap
//! that also holds a zone, those are in no cache, so each short-lived value waits for memory. A stack gives
//! back the block that was freed last. `journal/cost-of-an-update.md` has the measurements.

#![allow(unsafe_code)]

use mimalloc::MiMalloc;
use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr,
};

/// Those of mimalloc, so that rounding up to one of them wastes nothing more.
const SIZES: [usize; 20] =
    [16, 32, 48, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384, 448, 512, 640, 768, 896, 1024];
/// All blocks of these sizes have this alignment.
const ALIGN: usize = 16;
/// A thread keeps at most so many blocks of a size, and 100 kB in all.
const DEPTH: usize = 16;

/// For each number of units of [`ALIGN`], the index of the least size that holds them.
const CLASSES: [u8; SIZES[SIZES.len() - 1] / ALIGN + 1] = {
    let (mut classes, mut units, mut class) = ([0; _], 0, 0);
    while units < classes.len() {
        class += (SIZES[class as usize] < units * ALIGN) as u8;
        (classes[units], units) = (class, units + 1);
    }
    classes
};

/// For `#[global_allocator]`.
pub struct Allocator;

/// Rule: each block in a stack has the [`layout_of`] its class, and nothing else points to it.
struct Stacks {
    heights: [Cell<u8>; SIZES.len()],
    blocks: [[Cell<*mut u8>; DEPTH]; SIZES.len()],
}

thread_local! {
    static STACKS: Stacks = const {
        Stacks {
            heights: [const { Cell::new(0) }; _],
            blocks: [const { [const { Cell::new(ptr::null_mut()) }; _] }; _],
        }
    };
}

impl Stacks {
    #[inline]
    fn pop(&self, class: usize) -> Option<*mut u8> {
        let height = self.heights[class].get().checked_sub(1)?;
        self.heights[class].set(height);
        self.blocks[class].get(usize::from(height)).map(Cell::get)
    }

    /// None if that stack is full.
    #[inline]
    fn push(&self, class: usize, block: *mut u8) -> Option<()> {
        let height = self.heights[class].get();
        self.blocks[class].get(usize::from(height))?.set(block);
        self.heights[class].set(height + 1);
        Some(())
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        for class in 0..SIZES.len() {
            while let Some(block) = self.pop(class) {
                // SAFETY: see the rule of `Stacks`.
                unsafe { MiMalloc.dealloc(block, layout_of(class)) };
            }
        }
    }
}

/// None for a block that goes straight to mimalloc.
#[inline]
fn class_of(size: usize, align: usize) -> Option<usize> {
    CLASSES.get(size.div_ceil(ALIGN)).filter(|_| align <= ALIGN).map(|class| usize::from(*class))
}

#[inline]
fn layout_of(class: usize) -> Layout {
    Layout::from_size_align(SIZES[class], ALIGN).unwrap_or(Layout::new::<u128>())
}

// SAFETY: a layout with a class always gets a block of that class, which is at least as large and as
// aligned, and gives it back to the same class. Any other is mimalloc's alone. Nothing here unwinds, and
// `thread_local!` does not use the global allocator.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = class_of(layout.size(), layout.align());
        let kept = class.and_then(|class| STACKS.try_with(|it| it.pop(class)).ok()?);
        // SAFETY: neither layout is empty.
        kept.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.map_or(layout, layout_of)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe {
            MiMalloc.alloc_zeroed(class_of(layout.size(), layout.align()).map_or(layout, layout_of))
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = class_of(layout.size(), layout.align());
        if class.and_then(|class| STACKS.try_with(|it| it.push(class, block)).ok()?).is_none() {
            // SAFETY: mimalloc has made the block for this layout.
            unsafe { MiMalloc.dealloc(block, class.map_or(layout, layout_of)) };
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the block and for the new layout. The copy is within both blocks.
        unsafe {
            match [layout.size(), size].map(|size| class_of(size, layout.align())) {
                [None, None] => MiMalloc.realloc(block, layout, size),
                [old, new] if old == new => block,
                _ => {
                    let new = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
                    if !new.is_null() {
                        ptr::copy_nonoverlapping(block, new, size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    new
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: Allocator = Allocator;

    #[test]
    fn each_size_gets_the_least_class_that_holds_it() {
        for size in 1..2000 {
            assert_eq!(class_of(size, ALIGN), SIZES.iter().position(|it| *it >= size));
            assert_eq!(class_of(size, 2 * ALIGN), None);
        }
    }

    #[test]
    fn the_block_that_was_freed_last_comes_first() {
        let address = |size| {
            let block = std::hint::black_box(Vec::<u8>::with_capacity(size));
            block.as_ptr().addr()
        };
        assert_eq!(address(700), address(720));
    }

    #[test]
    fn values_that_grow_shrink_and_change_threads_keep_their_bytes() {
        let mut all = Vec::from_iter((0..100).map(|number| vec![number as u8; number]));
        for round in 0..40 {
            let change = move || {
                for (number, value) in all.iter_mut().enumerate() {
                    assert!(value.iter().all(|byte| *byte == number as u8));
                    value.resize((number * 37 + round * round * 53) % 1500, number as u8);
                    value.shrink_to_fit();
                    assert!(vec![0_u8; value.len()].iter().all(|byte| *byte == 0));
                }
                all
            };
            all = std::thread::spawn(change).join().unwrap();
        }
    }
}
