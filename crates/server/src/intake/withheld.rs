//! The replies of one queue that [must wait](crate::Verdict::wait). Their updates are done with, so
//! nothing else waits for them.
//!
//! Each has cost a signature check and stays for a second at most, which bounds them. So registrars
//! share no table here that one of them could fill.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::time::{Instant, Sleep, sleep_until};

pub struct Withheld<T> {
    /// By the time at which each is due, and then in their order.
    replies: BTreeMap<(Instant, u64), T>,
    count: u64,
    alarm: Option<Pin<Box<Sleep>>>,
}

impl<T> Withheld<T> {
    pub fn new() -> Self {
        Self { replies: BTreeMap::new(), count: 0, alarm: None }
    }

    pub fn len(&self) -> usize {
        self.replies.len()
    }

    pub fn push(&mut self, due_at: Instant, reply: T) {
        self.count += 1;
        self.replies.insert((due_at, self.count), reply);
    }

    /// Makes all due at once, after `change`.
    pub fn give_up(&mut self, mut change: impl FnMut(&mut T)) {
        for mut reply in std::mem::take(&mut self.replies).into_values() {
            change(&mut reply);
            self.push(Instant::now(), reply);
        }
    }

    /// The next that is due. Poll it again after each [push](Self::push).
    pub fn poll_next(&mut self, context: &Context) -> Poll<T> {
        let Some(first) = self.replies.first_entry() else { return Poll::Pending };
        let due_at = first.key().0;
        if due_at > Instant::now() {
            self.alarm.take_if(|alarm| alarm.deadline() != due_at);
            let alarm = self.alarm.get_or_insert_with(|| Box::pin(sleep_until(due_at)));
            ready!(alarm.as_mut().poll(&mut Context::from_waker(context.waker())));
        }
        Poll::Ready(first.remove())
    }
}
