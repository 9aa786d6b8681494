//! The votes that an engine has signed and that have not left yet, and all that waits for them.

use futures::{
    StreamExt as _,
    future::{BoxFuture, poll_fn},
    stream::FuturesUnordered,
};
use septet_follower::runtime::Watched;
use std::{
    collections::BTreeMap,
    fmt,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    task::Poll,
};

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
    /// Each with whether the engine has handed it over to be sent.
    votes: Watched<BTreeMap<VoteId, bool>>,
    /// The latest view for which the engine has had a quorum of votes to nullify.
    nullified_view: AtomicU64,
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
        self.0.votes.with(|it| _ = it.entry(vote).or_default());
    }

    /// False if it was handed over before and still waits. Simplex repeats its votes to nullify.
    pub fn note_handover(&self, vote: VoteId) -> bool {
        self.0.votes.with(|it| it.insert(vote, true)) != Some(true)
    }

    pub fn note_sending(&self, vote: VoteId) {
        self.0.votes.update(|it| it.remove(&vote));
    }

    /// Those that `matter`.
    pub fn votes(&self, matter: impl Fn(VoteId) -> bool) -> Vec<VoteId> {
        self.0.votes.with(|it| it.keys().copied().filter(|vote| matter(*vote)).collect())
    }

    pub async fn until_sent(&self, votes: &[VoteId]) {
        self.0.votes.until(|it| !votes.iter().any(|vote| it.contains_key(vote))).await;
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

    pub fn note_nullification(&self, view: u64) {
        self.0.nullified_view.fetch_max(view, SeqCst);
    }

    /// The engine has written something of `view`. That may be a nullification which counts an unsent vote.
    pub async fn until_engine_may_go_on(&self, view: u64) {
        if view <= self.0.nullified_view.load(SeqCst) {
            self.0.votes.until(|it| it.get(&(view, Kind::Nullify)) != Some(&true)).await;
        }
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
