//! Puts the signatures of large versions into the tries, on a thread of its own.
//!
//! That takes as long as executing them. One thread for both would be the first to run out of time
//! under load, and the next block's round 1 would wait behind it.

use crate::signing::Signature;
use septet_follower::runtime::Runtime;
use septet_ledger::{Executed, State, Unsealed};
use std::sync::Arc;
use tokio::sync::{mpsc, oneshot};

/// A version with fewer signatures and outcomes takes under a millisecond, and is not worth waking
/// another thread twice.
const MIN_ENTRIES: usize = 64;

type Job = (State, Arc<Executed>, Vec<Signature>, oneshot::Sender<Unsealed>);

/// The way to the thread, which ends when this is dropped.
pub struct Assembler {
    /// Its caller waits for each version before it sends the next, unless a fetched one overtakes it.
    jobs: mpsc::UnboundedSender<Job>,
}

impl Assembler {
    pub fn start(ctx: impl Runtime) -> Self {
        let (jobs, mut queue) = mpsc::unbounded_channel::<Job>();
        ctx.dedicated().spawn(|_| async move {
            while let Some((previous, executed, signatures, done)) = queue.recv().await {
                let _ = done.send(previous.assemble(&executed, &signatures));
            }
        });
        Self { jobs }
    }

    pub fn is_worth_it(executed: &Executed) -> bool {
        executed.zone.messages().len() + executed.decided.len() >= MIN_ENTRIES
    }

    /// As [`State::assemble`]. It fails if the thread has ended.
    pub fn assemble(
        &self,
        previous: State,
        executed: Arc<Executed>,
        signatures: Vec<Signature>,
    ) -> oneshot::Receiver<Unsealed> {
        let (done, unsealed) = oneshot::channel();
        let _ = self.jobs.send((previous, executed, signatures, done));
        unsealed
    }
}
