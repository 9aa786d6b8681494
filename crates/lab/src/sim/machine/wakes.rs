//! Makes the order in which one task wakes others independent of any hash map.
//!
//! The runtime shuffles its ready tasks with the seed, starting from the order in which they were
//! woken. Commonware's multiplexer and peer tracker keep channels in a `HashMap`. When such a map is
//! dropped, it wakes the receivers in an order that differs from one process to the next. So the
//! wakes that a task causes, while it is polled or dropped, are held and then passed on sorted.

use std::{
    cell::{Cell, RefCell},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
};

thread_local! {
    static TASKS_MADE: Cell<u64> = const { Cell::new(0) };
    /// Present while a task is polled or dropped.
    static HELD: RefCell<Option<Vec<Arc<Numbered>>>> = const { RefCell::new(None) };
}

/// A task that wakes other such tasks in the order in which they were made.
pub struct Orderly<F> {
    number: u64,
    task: Option<Pin<Box<F>>>,
}

impl<F> Orderly<F> {
    pub fn new(task: F) -> Self {
        Self { number: TASKS_MADE.replace(TASKS_MADE.get() + 1), task: Some(Box::pin(task)) }
    }
}

impl<F: Future> Future for Orderly<F> {
    type Output = F::Output;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<F::Output> {
        let waker = Arc::new(Numbered { number: self.number, waker: cx.waker().clone() }).into();
        let task = self.task.as_mut().expect("only a drop takes the task");
        sorting_wakes(|| task.as_mut().poll(&mut Context::from_waker(&waker)))
    }
}

impl<F> Drop for Orderly<F> {
    fn drop(&mut self) {
        sorting_wakes(|| self.task = None);
    }
}

struct Numbered {
    number: u64,
    waker: Waker,
}

impl Wake for Numbered {
    fn wake(self: Arc<Self>) {
        if HELD.with_borrow_mut(|held| held.as_mut().map(|held| held.push(self.clone()))).is_none()
        {
            self.waker.wake_by_ref();
        }
    }
}

fn sorting_wakes<T>(work: impl FnOnce() -> T) -> T {
    let outer = HELD.replace(Some(Vec::new()));
    let output = work();
    let mut held = HELD.replace(outer).unwrap_or_default();
    held.sort_by_key(|task| task.number);
    held.into_iter().for_each(Wake::wake);
    output
}

#[cfg(test)]
mod tests {
    use crate::sim::{
        Plot,
        machine::{Host, Life},
        play,
        world::{TICK, World},
    };
    use commonware_runtime::{Spawner, Supervisor};
    use futures::{FutureExt, channel::oneshot};
    use std::collections::HashMap;

    /// One task drops a hash map of channels, on each of which another task waits.
    async fn drop_a_map(world: &World, is_aborted: bool) {
        let life = Life::new(world.warden(1).machine.clone(), 9);
        let host = Host { inner: world.context.child("test"), life };
        let mut senders = HashMap::new();
        for number in 0..20 {
            let (sender, receiver) = oneshot::channel::<()>();
            senders.insert(number, sender);
            host.child("receiver").spawn(|_| receiver);
        }
        let (end, ended) = oneshot::channel::<()>();
        let holder = host.child("holder").spawn(|_| ended.map(|_| drop(senders)));
        world.time.sleep(TICK).await;
        match is_aborted {
            true => holder.abort(),
            false => drop(end),
        }
        world.time.sleep(TICK).await;
    }

    #[test]
    fn a_run_replays_though_hash_maps_of_channels_are_dropped() {
        let plot = || {
            Plot::Test(|world| {
                let both = drop_a_map(world, false).then(|()| drop_a_map(world, true));
                both.map(Ok).boxed_local()
            })
        };
        let [first, second] = [(); 2].map(|()| play(1, plot(), None, None));
        assert_eq!((first.violation, first.fingerprint), (None, second.fingerprint));
    }
}
