//! A channel that takes little memory. Each update has one, and so has each of a gateway's thousands
//! of links. Tokio's takes 2 kB, over which it spreads its entries (`journal/flat-batches.md`).

use std::{
    collections::VecDeque,
    future::poll_fn,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    task::{Context, Poll, Waker},
};

/// An empty queue keeps room for so many.
const KEPT: usize = 256;

struct Queue<T> {
    /// None once the receiver has gone.
    entries: Option<VecDeque<T>>,
    receiver: Option<Waker>,
}

pub(crate) struct Sender<T>(Arc<Mutex<Queue<T>>>);

/// It is not told when the senders have gone.
pub(crate) struct Receiver<T>(Sender<T>);

pub(crate) fn channel<T>() -> (Sender<T>, Receiver<T>) {
    let sender = Sender(Arc::new(Queue { entries: Some(VecDeque::new()), receiver: None }.into()));
    (sender.clone(), Receiver(sender))
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Sender<T> {
    pub fn is_closed(&self) -> bool {
        self.lock().entries.is_none()
    }

    /// Drops `entry` if `most` are waiting already, or the receiver has gone.
    pub fn send(&self, entry: T, most: usize) {
        let mut queue = self.lock();
        let Some(entries) = queue.entries.as_mut().filter(|it| it.len() < most) else { return };
        entries.push_back(entry);
        let receiver = queue.receiver.take();
        drop(queue);
        receiver.into_iter().for_each(Waker::wake);
    }

    fn lock(&self) -> MutexGuard<'_, Queue<T>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<T> Receiver<T> {
    /// Loses nothing if it is cancelled.
    pub async fn receive(&mut self) -> T {
        poll_fn(|context| self.try_receive(context).map_or(Poll::Pending, Poll::Ready)).await
    }

    /// If none waits, the task of `context` is woken by the next.
    pub fn try_receive(&mut self, context: &Context) -> Option<T> {
        let Queue { entries, receiver } = &mut *self.0.lock();
        let entries = entries.as_mut()?;
        if entries.is_empty() {
            entries.shrink_to(KEPT);
            receiver.get_or_insert_with(|| context.waker().clone()).clone_from(context.waker());
        }
        entries.pop_front()
    }
}

impl<T> Drop for Receiver<T> {
    fn drop(&mut self) {
        let mut queue = self.0.lock();
        let outside_the_lock = (queue.entries.take(), queue.receiver.take());
        drop(queue);
        drop(outside_the_lock);
    }
}
