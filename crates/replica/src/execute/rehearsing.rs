//! Rehearses a large block on a thread of its own.
//!
//! Between far sites a block arrives just as its parent becomes final. Its rehearsal takes a tenth of a
//! second, for which the parent's round 2, assembly and publication would otherwise wait.

use super::helper::Helper;
use crate::mempool::Held;
use septet_follower::runtime::Runtime;
use septet_ledger::Rehearsal;
use std::sync::Arc;
use tokio::sync::oneshot;

/// Fewer are rehearsed within a few milliseconds.
pub const MIN_UPDATES: usize = 256;

/// Has one block at a time, since the next is usually its child.
pub struct Rehearser {
    thread: Helper,
    running: Option<(Arc<Held>, oneshot::Receiver<Option<Rehearsal>>)>,
}

impl Rehearser {
    pub fn start(ctx: impl Runtime) -> Self {
        Self { thread: Helper::start(ctx), running: None }
    }

    /// The block that it is working on.
    pub fn block(&self) -> Option<&Held> {
        self.running.as_ref().map(|(held, _)| &**held)
    }

    pub fn begin(
        &mut self,
        held: Arc<Held>,
        work: impl FnOnce() -> Option<Rehearsal> + Send + 'static,
    ) {
        self.running = Some((held, self.thread.run(work)));
    }

    /// Never returns while it has no block. Safe to cancel.
    pub async fn finished(&mut self) -> anyhow::Result<(Arc<Held>, Option<Rehearsal>)> {
        let Some((held, result)) = &mut self.running else { return std::future::pending().await };
        let (held, result) = (held.clone(), result.await);
        self.running = None;
        Ok((held, result?))
    }
}
