//! The threads that sign large batches.
//!
//! A batch mostly waits for its peers, so each thread takes turns among many. The threads last, and so do
//! their stacks and the allocator's pages, which a new thread would have the kernel clear for it.

use commonware_macros::select;
use futures::{StreamExt as _, future::BoxFuture, stream::FuturesUnordered};
use septet_follower::runtime::Runtime;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::sync::mpsc;

/// It does not follow the cores, so that a simulation runs alike on every machine.
const THREADS: usize = 8;

type Job = BoxFuture<'static, ()>;

/// Its threads end when it is dropped. The pipeline's bound on signatures limits what it is given.
pub struct Crew {
    threads: [mpsc::UnboundedSender<Job>; THREADS],
    turn: AtomicUsize,
}

impl Crew {
    pub fn start(ctx: &impl Runtime) -> Self {
        let start = |_| {
            let (jobs, mut queue) = mpsc::unbounded_channel();
            ctx.child("batches").dedicated().spawn(|_| async move {
                let mut running = FuturesUnordered::<Job>::new();
                loop {
                    // Those that have begun come first, since versions leave in order.
                    let is_idle = running.is_empty();
                    let next = async {
                        if is_idle { std::future::pending().await } else { running.next().await }
                    };
                    select! {
                        _ = next => {},
                        job = queue.recv() => match job {
                            Some(job) => running.push(job),
                            None => return,
                        },
                    }
                }
            });
            jobs
        };
        Self { threads: std::array::from_fn(start), turn: AtomicUsize::new(0) }
    }

    /// Runs `job` on the thread whose turn it is.
    pub fn run(&self, job: impl Future<Output = ()> + Send + 'static) {
        let _ = self.threads[self.turn.fetch_add(1, Relaxed) % THREADS].send(Box::pin(job));
    }
}
