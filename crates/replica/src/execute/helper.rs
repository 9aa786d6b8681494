//! Threads that take work on large versions off the one that executes.
//!
//! Blocks are executed one after the other, so under load that thread is the first to run out of time,
//! and the next block's round 1 would wait behind all else that it does.

use septet_follower::runtime::Runtime;
use septet_ledger::{State, contained};
use std::sync::OnceLock;
use tokio::sync::{mpsc, oneshot};

/// Work on fewer updates, signatures or changes takes under a millisecond, and is not worth waking
/// another thread twice.
pub const MIN_ENTRIES: usize = 64;

/// Lasting threads that share the work on one large block or version.
///
/// The process's common pool will not do for that: its threads were given a low priority while this replica
/// was a candidate, and no thread can take that back. Each stage has its own, or a thread that waits for a
/// short part of one would take on the whole of the other.
pub struct Pool {
    name: &'static str,
    /// Less work than this is not worth waking them.
    min_entries: usize,
    max_threads: usize,
    threads: OnceLock<Option<rayon::ThreadPool>>,
}

/// Its entries are updates. Sharing them takes half as much CPU again, so it begins where one thread would
/// need about 20 ms.
pub static EXECUTING: Pool = Pool::new("execute", 1_024, 4);
/// Its entries are changed leaves, or else updates. No trie shares the work on fewer.
pub static ASSEMBLING: Pool = Pool::new("assemble", 1_024, 4);
/// In place of both for a cluster's first version, which reads and hashes the whole zone while all else
/// waits. Its entries are the zone's.
pub static FOUNDING: Pool = Pool::new("found", 100_000, 16);

impl Pool {
    const fn new(name: &'static str, min_entries: usize, max_threads: usize) -> Self {
        Self { name, min_entries, max_threads, threads: OnceLock::new() }
    }

    /// The pool for work on so many `entries`, and what it has to do. The version before is `parent`.
    pub fn after(&'static self, parent: &State, entries: usize) -> (&'static Self, usize) {
        match parent.zone.len() {
            leaves if parent.height() == 0 && leaves >= FOUNDING.min_entries => (&FOUNDING, leaves),
            _ => (self, entries),
        }
    }

    /// Runs `work` on so many `entries`. The caller must have [contained] it, and gets any thread's panic.
    pub fn spread<T: Send>(&self, entries: usize, work: impl FnOnce() -> T + Send) -> T {
        let start = || {
            let (name, cores) =
                (self.name, std::thread::available_parallelism().map_or(1, usize::from));
            let pool = rayon::ThreadPoolBuilder::new().num_threads(cores.min(self.max_threads));
            let pool = pool.start_handler(|_| contained::join_for_good());
            pool.thread_name(move |number| format!("{name}-{number}")).build().ok()
        };
        match (entries >= self.min_entries)
            .then(|| self.threads.get_or_init(start).as_ref())
            .flatten()
        {
            Some(pool) => pool.install(work),
            None => work(),
        }
    }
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

    fn spread<T: Send>(entries: usize, work: impl FnOnce() -> T + Send) -> Option<T> {
        septet_ledger::contained::run(|| super::ASSEMBLING.spread(entries, work))
    }

    #[test]
    fn a_panic_on_any_thread_of_an_assembly_is_contained() {
        let is_contained = |_| septet_ledger::contained::is_running();
        assert_eq!(spread(5_000, || (0..64).into_par_iter().all(is_contained)), Some(true));
        let fail = || (0..64).into_par_iter().for_each(|it| assert_ne!(it, 63));
        assert_eq!(spread(5_000, fail), None);
    }

    #[test]
    fn no_part_of_a_large_assembly_runs_in_the_common_pool() {
        let name = |_| std::thread::current().name().unwrap_or_default().to_owned();
        let names: Vec<_> = spread(5_000, || (0..64).into_par_iter().map(name).collect()).unwrap();
        assert!(names.iter().all(|name| name.starts_with("assemble-")), "{names:?}");
    }
}
