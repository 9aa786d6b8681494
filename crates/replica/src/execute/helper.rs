//! Threads that take work on large versions off the one that executes.
//!
//! Blocks are executed one after the other, so under load that thread is the first to run out of time,
//! and the next block's round 1 would wait behind all else that it does.

use septet_follower::runtime::Runtime;
use septet_ledger::contained;
use std::sync::LazyLock;
use tokio::sync::{mpsc, oneshot};

/// Work on fewer updates, signatures or changes takes under a millisecond, and is not worth waking
/// another thread twice.
pub const MIN_ENTRIES: usize = 64;

/// Assembling fewer entries is not spread over threads.
const MIN_SPREAD_ENTRIES: usize = 1_024;
const MAX_ASSEMBLING_THREADS: usize = 4;

/// Runs the assembly of so many `entries`. The process's common pool will not do for that: its threads were
/// given a low priority while this replica was a candidate, and no thread can take that back.
/// Gives none if it panics, on any thread.
pub fn spread<T: Send>(entries: usize, assemble: impl FnOnce() -> T + Send) -> Option<T> {
    static POOL: LazyLock<Option<rayon::ThreadPool>> = LazyLock::new(|| {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let pool = rayon::ThreadPoolBuilder::new().num_threads(cores.min(MAX_ASSEMBLING_THREADS));
        let pool = pool.start_handler(|_| contained::join_for_good());
        pool.thread_name(|number| format!("assemble-{number}")).build().ok()
    });
    contained::run(|| match (entries >= MIN_SPREAD_ENTRIES).then(|| POOL.as_ref()).flatten() {
        Some(pool) => pool.install(assemble),
        None => assemble(),
    })
}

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

#[cfg(test)]
mod tests {
    use rayon::prelude::*;

    #[test]
    fn a_panic_on_any_thread_of_an_assembly_is_contained() {
        let is_contained = |_| septet_ledger::contained::is_running();
        assert_eq!(super::spread(5_000, || (0..64).into_par_iter().all(is_contained)), Some(true));
        let fail = || (0..64).into_par_iter().for_each(|it| assert_ne!(it, 63));
        assert_eq!(super::spread(5_000, fail), None);
    }

    #[test]
    fn no_part_of_a_large_assembly_runs_in_the_common_pool() {
        let name = |_| std::thread::current().name().unwrap_or_default().to_owned();
        let names: Vec<_> =
            super::spread(5_000, || (0..64).into_par_iter().map(name).collect()).unwrap();
        assert!(names.iter().all(|name| name.starts_with("assemble-")), "{names:?}");
    }
}
