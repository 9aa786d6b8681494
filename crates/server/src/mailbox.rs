//! Brings verdicts back to the task that has submitted their updates.
//!
//! A block decides thousands at once. So a task has one list for all of its verdicts, and no future or
//! channel for each. See `journal/flat-batches.md`.

use std::collections::{HashSet, VecDeque};
use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Waker};

use septet_zone::Owner;
use slab::Slab;

use crate::verdict::{BUSY, BUSY_ERROR, Verdict};

/// Lists up to this length are kept when they are empty. Thousands of connections must not each keep
/// the memory of their busiest moment.
const KEPT: usize = 8;

/// What goes back to the sender of an update.
#[derive(Debug)]
pub struct Reply {
    /// What the sender is told.
    pub verdict: Verdict,
    /// The update was genuine and undecided, and this was its first sender here.
    pub was_first: bool,
    /// Who has signed it, if that has been checked.
    pub registrar: Option<Owner>,
}

/// Where the [`Reply`] to one update goes. Dropping it says that there is no room for that sender.
pub struct ReplyTo {
    /// None once it has replied.
    mailbox: Option<Arc<Mutex<Mailbox>>>,
    ticket: usize,
}

#[derive(Default)]
struct Mailbox {
    replies: VecDeque<(usize, Reply)>,
    reader: Option<Waker>,
}

/// The updates that wait for their replies. `T` is what their task keeps of each.
pub(crate) struct Awaited<T> {
    /// By ticket.
    open: Slab<T>,
    mailbox: Arc<Mutex<Mailbox>>,
}

impl From<Verdict> for Reply {
    fn from(verdict: Verdict) -> Self {
        Self { verdict, was_first: false, registrar: None }
    }
}

impl ReplyTo {
    /// For a caller that has no list of its own.
    pub fn alone() -> (Self, impl Future<Output = Reply> + Unpin + use<>) {
        let mut awaited = Awaited::new();
        let to = awaited.insert(());
        (to, poll_fn(move |context| awaited.poll_next(context).map(|((), reply)| reply)))
    }

    /// It never waits, and is lost if the sender has gone.
    pub fn send(mut self, reply: Reply) {
        self.post(|| reply);
    }

    fn post(&mut self, reply: impl FnOnce() -> Reply) {
        let Some(mailbox) = self.mailbox.take() else { return };
        let mut mailbox = lock(&mailbox);
        mailbox.replies.push_back((self.ticket, reply()));
        let reader = mailbox.reader.take();
        drop(mailbox);
        reader.into_iter().for_each(Waker::wake);
    }
}

impl Drop for ReplyTo {
    fn drop(&mut self) {
        self.post(|| Verdict::unknown(BUSY_ERROR, BUSY).into());
    }
}

impl<T> Awaited<T> {
    pub fn new() -> Self {
        Self { open: Slab::new(), mailbox: Arc::default() }
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn keep_warm(&self) {
        crate::listener::keep_warm(&*self.mailbox);
    }

    pub fn insert(&mut self, update: T) -> ReplyTo {
        ReplyTo { mailbox: Some(self.mailbox.clone()), ticket: self.open.insert(update) }
    }

    /// Gives them in the order of their replies. It also waits for updates that are inserted later.
    pub fn poll_next(&mut self, context: &Context) -> Poll<(T, Reply)> {
        let mut mailbox = lock(&self.mailbox);
        let Some((ticket, reply)) = mailbox.replies.pop_front() else {
            if !mailbox.reader.as_ref().is_some_and(|it| it.will_wake(context.waker())) {
                mailbox.reader = Some(context.waker().clone());
            }
            return Poll::Pending;
        };
        let update = self.open.remove(ticket);
        if self.open.is_empty() && self.open.capacity() > KEPT {
            (self.open, mailbox.replies) = Default::default();
        }
        Poll::Ready((update, reply))
    }

    /// Those that have no reply yet get `verdict`, and never another.
    pub fn give_up(&mut self, verdict: &Verdict) {
        let mut replies = std::mem::take(&mut lock(&self.mailbox).replies);
        let answered: HashSet<usize> = replies.iter().map(|(ticket, _)| *ticket).collect();
        let others = self.open.iter().filter(|(ticket, _)| !answered.contains(ticket));
        replies.extend(others.map(|(ticket, _)| (ticket, verdict.clone().into())));
        // Their tickets will be used again.
        self.mailbox = Arc::new(Mailbox { replies, reader: None }.into());
    }
}

fn lock(mailbox: &Mutex<Mailbox>) -> MutexGuard<'_, Mailbox> {
    mailbox.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_all(awaited: &mut Awaited<char>) -> Vec<(char, u16)> {
        let next = || match awaited.poll_next(&Context::from_waker(Waker::noop())) {
            Poll::Ready((update, reply)) => Some((update, reply.verdict.reason?.0)),
            Poll::Pending => None,
        };
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn each_update_gets_one_reply_and_a_late_one_goes_to_no_other() {
        let (mut awaited, with_code) = (Awaited::new(), |code| Verdict::unknown(code, ""));
        let [late, answered, dropped] = ['a', 'b', 'c'].map(|update| awaited.insert(update));
        drop(dropped);
        answered.send(with_code(1).into());
        awaited.give_up(&with_code(2));
        let _open = ['d', 'e', 'f'].map(|update| awaited.insert(update));
        late.send(with_code(3).into());
        assert_eq!(take_all(&mut awaited), [('c', BUSY_ERROR), ('b', 1), ('a', 2)]);
        assert_eq!(awaited.len(), 3);
    }
}
