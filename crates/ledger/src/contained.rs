//! Work whose panic costs one request, where any other ends the process.

use std::{
    cell::Cell,
    panic::{AssertUnwindSafe, catch_unwind},
};

thread_local! {
    static IS_RUNNING: Cell<bool> = const { Cell::new(false) };
}

/// Gives none if `work` panics. It must change nothing but its own copies, and take no lock.
pub fn run<T>(work: impl FnOnce() -> T) -> Option<T> {
    let was_running = IS_RUNNING.replace(true);
    let result = catch_unwind(AssertUnwindSafe(work));
    IS_RUNNING.set(was_running);
    result.ok()
}

/// Whether [`run`] would catch a panic of this thread. The process's panic hook must then return.
pub fn is_running() -> bool {
    IS_RUNNING.get()
}

/// For a thread of a pool that is used only within [`run`], and that hands each panic to its caller.
pub fn join_for_good() {
    IS_RUNNING.set(true);
}
