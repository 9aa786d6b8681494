//! Where the replies to one query's questions arrive. A channel would allocate kilobytes for each query.

use super::relay::lock;
use bytes::Bytes;
use septet_ledger::Site;
use septet_zone::proof::{Ask, VotingKey};
use std::{
    collections::VecDeque,
    future::poll_fn,
    sync::{Arc, Mutex},
    task::{Poll, Waker},
};

/// What came of one question.
pub(super) struct Heard {
    pub site: Site,
    pub voting_key: VotingKey,
    pub ask: Ask,
    /// The version that n - f sites were known to have stored when the question was asked.
    pub stored_height: u64,
    /// None if the connection ended first.
    pub reply: Option<Bytes>,
}

/// A queue with one listener. It is bounded by the questions that the listener asks.
#[derive(Default)]
pub(super) struct Ear(Mutex<(VecDeque<Heard>, Option<Waker>)>);

impl Ear {
    pub fn new() -> Arc<Self> {
        Arc::default()
    }

    pub fn tell(&self, heard: Heard) {
        let (queue, listener) = &mut *lock(&self.0);
        queue.push_back(heard);
        listener.take().into_iter().for_each(Waker::wake);
    }

    pub fn take(&self) -> Option<Heard> {
        lock(&self.0).0.pop_front()
    }

    /// Cancelling this loses nothing.
    pub fn listen(&self) -> impl Future<Output = Heard> {
        poll_fn(|context| {
            let (queue, listener) = &mut *lock(&self.0);
            if queue.is_empty() {
                *listener = Some(context.waker().clone());
            }
            queue.pop_front().map_or(Poll::Pending, Poll::Ready)
        })
    }
}
