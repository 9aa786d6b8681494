//! Threads that take work on large versions off the one that executes.
//!
//! Blocks are executed one after the other, so under load that thread is the first to run out of time,
//! and the next block's round 1 would wait behind all else that it does.

use septet_follower::runtime::Runtime;
use tokio::sync::{mpsc, oneshot};

/// Work on fewer updates, signatures or changes takes under a millisecond, and is not worth waking
/// another thread twice.
pub const MIN_ENTRIES: usize = 64;

/// The way to one thread, which ends when this is dropped. The pipeline's own bound on versions
/// limits what it is given.
pub struct Helper(mpsc::UnboundedSender<Box<dyn FnOnce() + Send>>);

impl Helper {
    pub fn start(ctx: impl Runtime) -> Self {
        let (jobs, mut queue) = mpsc::unbounded_channel::<Box<dyn FnOnce() + Send>>();
        ctx.dedicated().spawn(|_| async move {
            while let Some(job) = queue.recv().await {
                job();
            }
        });
        Self(jobs)
    }

    /// The result fails if the thread has ended.
    pub fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (done, result) = oneshot::channel();
        let _ = self.0.send(Box::new(move || drop(done.send(work()))));
        result
    }

    /// Frees `garbage`, which has about so many `entries`.
    pub fn free(&self, garbage: impl Send + 'static, entries: usize) {
        if entries >= MIN_ENTRIES {
            drop(self.run(move || drop(garbage)));
        }
    }
}
