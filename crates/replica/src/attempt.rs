//! Runs a block so that a bug in execution does not end the process, or ends only two.
//!
//! All sites run the same code on the same blocks, so such a bug strikes all at once, at every start.
//! A panic is caught here. Of any other death the warden learns from the [`slate`].

use septet_follower::Hooks;
use septet_ledger::{Block, contained};
use septet_server::slate;
use septet_zone::trie::Hash;

/// The execution of a block has panicked, or the block has killed earlier processes.
#[derive(Debug, thiserror::Error)]
#[error("it cannot execute the block at height {height}")]
pub struct ExecutionFailed {
    /// The block's height.
    pub height: u64,
}

/// `work` executes `block`. If it fails, whatever it could change must not be used again.
pub fn attempt<T>(
    hooks: &dyn Hooks,
    (block, digest): (&Block, &Hash),
    work: impl FnOnce() -> T,
) -> Result<T, ExecutionFailed> {
    attempt_part((block.height, digest), || {
        hooks.execute(block);
        work()
    })
}

/// The same for any later `work` on the block with this height and digest.
pub fn attempt_part<T>(
    (height, digest): (u64, &Hash),
    work: impl FnOnce() -> T,
) -> Result<T, ExecutionFailed> {
    let run = || slate::work_on(digest, || contained::run(work));
    (!slate::is_shunned(digest)).then(run).flatten().ok_or(ExecutionFailed { height })
}
