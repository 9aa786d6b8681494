//! A lock for threads that contend while the cores are busy.
//!
//! That of `parking_lot` calls `sched_yield` up to seven times before it sleeps. Recent kernels charge a thread
//! the rest of its time slice for each, which leaves it a small part of its share. See `journal/yields.md`.

use std::sync::{self, MutexGuard, PoisonError, TryLockError};

/// That of the standard library, which never yields, without its poisoning.
#[derive(Default)]
pub struct Mutex<T>(sync::Mutex<T>);

impl<T> Mutex<T> {
    /// Begins with `value`.
    pub fn new(value: T) -> Self {
        Self(value.into())
    }

    /// Waits for it.
    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Gives nothing if another thread has it.
    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        match self.0.try_lock() {
            Ok(guard) => Some(guard),
            Err(TryLockError::Poisoned(poisoned)) => Some(poisoned.into_inner()),
            Err(TryLockError::WouldBlock) => None,
        }
    }
}
