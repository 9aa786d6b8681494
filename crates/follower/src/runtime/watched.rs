//! Values that tasks share and wait on.
//!
//! Tokio's `watch` wakes its waiters in a random order of its own, which a seed cannot replay.

use super::mutex::Mutex;
use std::{ops::Deref, pin::pin, sync::Arc};
use tokio::sync::{Notify, oneshot};

/// A value that stays within one stage. One that other stages read has a [`Writer`].
#[derive(Default)]
pub struct Watched<T> {
    guarded: Mutex<Guarded<T>>,
    changed: Notify,
}

#[derive(Default)]
struct Guarded<T> {
    value: T,
    /// Of the tasks in [`Watched::once`].
    conditions: Vec<(Condition<T>, oneshot::Sender<()>)>,
}

type Condition<T> = Box<dyn Fn(&T) -> bool + Send>;

impl<T> Watched<T> {
    /// Begins with `value`.
    pub fn new(value: T) -> Self {
        Self {
            guarded: Mutex::new(Guarded { value, conditions: Vec::new() }),
            changed: Notify::new(),
        }
    }

    /// Runs `f` on the value, and wakes nobody.
    pub fn with<R>(&self, f: impl FnOnce(&mut T) -> R) -> R {
        f(&mut self.guarded.lock().value)
    }

    /// Runs `f` on the value, and wakes all who wait.
    pub fn update<R>(&self, f: impl FnOnce(&mut T) -> R) -> R {
        let (result, met) = {
            let Guarded { value, conditions } = &mut *self.guarded.lock();
            let result = f(value);
            let met = conditions.extract_if(.., |(holds, task)| task.is_closed() || holds(value));
            (result, Vec::from_iter(met))
        };
        for (_, task) in met {
            let _gone = task.send(());
        }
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

    /// The same, but whoever changes the value tests the condition. That spares a thread the wake-up
    /// for each change that leaves it false. The condition must be quick, and take no lock.
    pub async fn once(&self, holds: impl Fn(&T) -> bool + Send + 'static) {
        let met = {
            let Guarded { value, conditions } = &mut *self.guarded.lock();
            if holds(value) {
                return;
            }
            let (task, met) = oneshot::channel();
            conditions.retain(|(_, task)| !task.is_closed());
            conditions.push((Box::new(holds), task));
            met
        };
        met.await.expect("a condition stays until it is met");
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

    /// See [`Watched::once`].
    pub async fn once(&self, holds: impl Fn(&T) -> bool + Send + 'static) {
        self.0.once(holds).await;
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

#[cfg(test)]
mod tests {
    use super::*;
    use futures::task::{ArcWake, waker};
    use std::{
        sync::atomic::{AtomicU32, Ordering::Relaxed},
        task::Context,
    };

    #[derive(Default)]
    struct WakeUps(AtomicU32);

    impl ArcWake for WakeUps {
        fn wake_by_ref(this: &Arc<Self>) {
            this.0.fetch_add(1, Relaxed);
        }
    }

    #[test]
    fn once_wakes_its_task_only_for_the_change_that_meets_the_condition() {
        let (watched, wake_ups) = (Watched::new(0), Arc::<WakeUps>::default());
        let (mut met, waker) = (pin!(watched.once(|it| *it >= 3)), waker(wake_ups.clone()));
        let mut context = Context::from_waker(&waker);
        let states = [0, 1, 2, 3].map(|value| {
            watched.set(value);
            (wake_ups.0.load(Relaxed), met.as_mut().poll(&mut context).is_ready())
        });
        assert_eq!(states, [(0, false), (0, false), (0, false), (1, true)]);
    }

    #[test]
    fn the_conditions_of_tasks_that_have_stopped_waiting_do_not_pile_up() {
        let watched = Watched::new(());
        for _ in 0..100 {
            assert!(futures::FutureExt::now_or_never(watched.once(|()| false)).is_none());
        }
        assert_eq!(watched.guarded.lock().conditions.len(), 1);
    }
}
