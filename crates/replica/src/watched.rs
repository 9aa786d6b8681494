//! A value that tasks share and wait on.
//!
//! Tokio's `watch` wakes its waiters in a random order of its own, which a seed cannot replay.

use commonware_utils::sync::Mutex;
use std::pin::pin;
use tokio::sync::Notify;

#[derive(Default)]
pub struct Watched<T> {
    value: Mutex<T>,
    changed: Notify,
}

impl<T> Watched<T> {
    pub fn new(value: T) -> Self {
        Self { value: Mutex::new(value), changed: Notify::new() }
    }

    /// Runs `f` on the value, and wakes nobody.
    pub fn with<R>(&self, f: impl FnOnce(&mut T) -> R) -> R {
        f(&mut self.value.lock())
    }

    /// Runs `f` on the value, and wakes all who wait.
    pub fn update<R>(&self, f: impl FnOnce(&mut T) -> R) -> R {
        let result = self.with(f);
        self.changed.notify_waiters();
        result
    }

    pub fn set(&self, value: T) {
        // The old value may be a whole zone. It is freed outside the lock.
        drop(self.update(|old| std::mem::replace(old, value)));
    }

    pub fn get(&self) -> T
    where
        T: Clone,
    {
        self.with(|value| value.clone())
    }

    /// Waits until `f` makes something of the value.
    pub async fn wait<R>(&self, mut f: impl FnMut(&mut T) -> Option<R>) -> R {
        loop {
            let mut changed = pin!(self.changed.notified());
            changed.as_mut().enable();
            if let Some(result) = self.with(&mut f) {
                return result;
            }
            changed.await;
        }
    }

    pub async fn until(&self, holds: impl Fn(&T) -> bool) {
        self.wait(|value| holds(value).then_some(())).await;
    }
}
