//! Runs a block so that a bug in execution does not end the process.
//!
//! All sites run the same code on the same blocks, so such a bug strikes all at once, at every start.

use septet_follower::Hooks;
use septet_ledger::{Block, contained};

/// The execution of a block has panicked.
#[derive(Debug, thiserror::Error)]
#[error("it cannot execute the block at height {height}")]
pub struct ExecutionFailed {
    /// The block's height.
    pub height: u64,
}

/// `work` executes `block`. If it fails, whatever it could change must not be used again.
pub fn attempt<T>(
    hooks: &dyn Hooks,
    block: &Block,
    work: impl FnOnce() -> T,
) -> Result<T, ExecutionFailed> {
    let result = contained::run(|| {
        hooks.execute(block);
        work()
    });
    result.ok_or(ExecutionFailed { height: block.height })
}
