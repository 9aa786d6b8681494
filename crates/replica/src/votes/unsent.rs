//! The votes that an engine has signed and that have not left yet, and all that waits for them.

use futures::{
    StreamExt as _,
    future::{BoxFuture, poll_fn},
    stream::FuturesUnordered,
};
use septet_follower::runtime::Watched;
use std::{collections::BTreeSet, fmt, sync::Arc, task::Poll};

/// An engine stops while so much waits, as it does for a disk or a witness that hangs. Flushes of
/// 200 ms hold about 200 votes, certificates and reports.
const MAX_WAITING: usize = 512;

/// What a vote is for. A certificate is made of votes of one kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Notarize,
    Finalize,
    Nullify,
}

/// A view, and the kind of a vote in it. A replica casts one such vote at most.
pub type VoteId = (u64, Kind);

/// Of one engine. Clones share it.
#[derive(Clone, Default)]
pub struct Unsent(Arc<Shared>);

#[derive(Default)]
struct Shared {
    votes: Watched<BTreeSet<VoteId>>,
    tasks: Watched<Tasks>,
}

#[derive(Default)]
struct Tasks {
    new: Vec<BoxFuture<'static, ()>>,
    waiting: usize,
    has_ended: bool,
}

impl Unsent {
    pub fn note_signature(&self, vote: VoteId) {
        self.0.votes.with(|it| it.insert(vote));
    }

    pub fn note_sending(&self, vote: VoteId) {
        self.0.votes.update(|it| it.remove(&vote));
    }

    /// Those that `matter`.
    pub fn votes(&self, matter: impl Fn(VoteId) -> bool) -> Vec<VoteId> {
        self.0.votes.with(|it| it.iter().copied().filter(|vote| matter(*vote)).collect())
    }

    pub async fn until_sent(&self, votes: &[VoteId]) {
        self.0.votes.until(|it| !votes.iter().any(|vote| it.contains(vote))).await;
    }

    /// Has [`Self::run`] carry `task` out.
    pub fn start(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.0.tasks.update(|it| {
            if !it.has_ended {
                it.new.push(Box::pin(task));
                it.waiting += 1;
            }
        });
    }

    pub async fn until_few_wait(&self) {
        self.0.tasks.until(|it| it.waiting < MAX_WAITING).await;
    }

    /// It is to run for as long as the engine. What still waits then is dropped.
    pub async fn run(&self) {
        /// The tasks hold clones of their owner.
        struct Clearing<'a>(&'a Watched<Tasks>);
        impl Drop for Clearing<'_> {
            fn drop(&mut self) {
                self.0.set(Tasks { has_ended: true, ..Tasks::default() });
            }
        }
        let (tasks, mut running) = (Clearing(&self.0.tasks), FuturesUnordered::new());
        loop {
            let take = |it: &mut Tasks| (!it.new.is_empty()).then(|| std::mem::take(&mut it.new));
            let next_end = poll_fn(|cx| match running.poll_next_unpin(cx) {
                Poll::Ready(Some(())) => Poll::Ready(()),
                _ => Poll::Pending,
            });
            commonware_macros::select! {
                new = tasks.0.wait(take) => running.extend(new),
                _ = next_end => tasks.0.update(|it| it.waiting -= 1),
            }
        }
    }
}

impl fmt::Debug for Unsent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.votes(|_| true).fmt(f)
    }
}
