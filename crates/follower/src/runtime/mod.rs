//! Time, tasks, network and disk, which are the operating system's or the simulator's.

mod clock;
mod mutex;
mod pass_through;
mod watched;

pub use clock::{Clocked, Date, Uptime, now_ms, steady};
pub use mutex::Mutex;
pub use pass_through::spawn_boxed;
pub use watched::{Reader, Watched, Writer};

use commonware_runtime::{Clock, Metrics, Network, Resolver, Spawner, Storage, tokio as runtime};
use rand_core::CryptoRng;
use std::{path::Path, time::Duration};

/// Threads for votes and links. Their tasks wake each other some hundred times for each block, which
/// costs next to nothing on one thread. Rule: a task that may take long has a thread of its own.
const CONSENSUS_THREADS: usize = 1;

/// A link that carries nothing for this long is made anew. After a partition TCP itself would
/// wait for about as long again as the partition had lasted.
pub const DEAD_CONNECTION: Duration = Duration::from_secs(5);

/// The world as a replica sees it: the operating system, or a seeded simulation.
pub trait Runtime: Spawner + Clock + CryptoRng + Network + Resolver + Storage + Metrics {}

impl<E: Spawner + Clock + CryptoRng + Network + Resolver + Storage + Metrics> Runtime for E {}

/// The operating system's runtime, with its files in `folder`.
pub fn runner(folder: &Path) -> runtime::Runner {
    let config = runtime::Config::new()
        .with_worker_threads(CONSENSUS_THREADS)
        .with_tcp_nodelay(Some(true))
        // The sandbox refuses it. The site that is called resets the connection.
        .with_zero_linger(false)
        .with_read_write_timeout(DEAD_CONNECTION)
        .with_storage_directory(folder);
    runtime::Runner::new(config)
}

/// Fails if `exchange` takes longer than `limit`.
pub async fn within<T>(
    ctx: &impl Runtime,
    limit: Duration,
    exchange: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    commonware_macros::select! {
        done = exchange => done,
        _ = ctx.sleep(limit) => anyhow::bail!("it is idle"),
    }
}
