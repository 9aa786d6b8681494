//! Values that tasks share and wait on.
//!
//! Tokio's `watch` wakes its waiters in a random order of its own, which a seed cannot replay.

use super::mutex::Mutex;
use std::{ops::Deref, pin::pin, sync::Arc};
use tokio::sync::Notify;

/// A value that stays within one stage. One that other stages read has a [`Writer`].
#[derive(Default)]
pub struct Watched<T> {
    value: Mutex<T>,
    changed: Notify,
}

impl<T> Watched<T> {
    /// Begins with `value`.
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

    /// Replaces the value, and wakes all who wait.
    pub fn set(&self, value: T) {
        // The old value may be a whole zone. It is freed outside the lock.
        drop(self.update(|old| std::mem::replace(old, value)));
    }

    /// A copy of the value.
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

    /// Waits until the condition `holds`.
    pub async fn until(&self, holds: impl Fn(&T) -> bool) {
        self.wait(|value| holds(value).then_some(())).await;
    }
}

/// Reads a value that another stage writes. Clones read the same value.
#[derive(Default)]
pub struct Reader<T>(Arc<Watched<T>>);

impl<T> Clone for Reader<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Reader<T> {
    /// Runs `f` on the value.
    pub fn with<R>(&self, f: impl FnOnce(&T) -> R) -> R {
        self.0.with(|value| f(value))
    }

    /// A copy of the value.
    pub fn get(&self) -> T
    where
        T: Clone,
    {
        self.0.get()
    }

    /// Waits until `f` makes something of the value.
    pub async fn wait<R>(&self, mut f: impl FnMut(&T) -> Option<R>) -> R {
        self.0.wait(|value| f(value)).await
    }

    /// Waits until the condition `holds`.
    pub async fn until(&self, holds: impl Fn(&T) -> bool) {
        self.0.until(holds).await;
    }
}

/// The only way to change a value that has [`Reader`]s. It cannot be cloned.
#[derive(Default)]
pub struct Writer<T>(Reader<T>);

impl<T> Writer<T> {
    /// Begins with `value`.
    pub fn new(value: T) -> Self {
        Self(Reader(Arc::new(Watched::new(value))))
    }

    /// For another stage.
    pub fn reader(&self) -> Reader<T> {
        self.0.clone()
    }

    /// Runs `f` on the value, and wakes all who wait.
    pub fn update<R>(&self, f: impl FnOnce(&mut T) -> R) -> R {
        self.0.0.update(f)
    }

    /// Replaces the value, and wakes all who wait.
    pub fn set(&self, value: T) {
        self.0.0.set(value);
    }
}

impl<T> Deref for Writer<T> {
    type Target = Reader<T>;

    fn deref(&self) -> &Reader<T> {
        &self.0
    }
}

/// This crate's tests play the stages that write.
#[cfg(test)]
impl<T> Reader<T> {
    pub(crate) fn update<R>(&self, f: impl FnOnce(&mut T) -> R) -> R {
        self.0.update(f)
    }

    pub(crate) fn set(&self, value: T) {
        self.0.set(value);
    }
}
