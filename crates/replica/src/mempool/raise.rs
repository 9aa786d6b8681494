//! What leaders and voters do while the cluster is at an old level.
//!
//! **Rule:** no new update or order is executed by old rules. A block that has one must also have the
//! raise, which comes first. Votes to finalize do not depend on this, so a block that an earlier release
//! has notarized still becomes final.

use super::{Mempool, Proposed, notice_fingerprint};
use septet_ledger::{Block, Level, Notice, Problem, ProblemKind, State};

/// The status names so many of the delegations that bar the raise.
const SHOWN_NAMES: usize = 20;

impl Mempool {
    /// Adds the raise to a leader's `block`, if that needs it or the cluster waits for it.
    pub(super) fn add_raise(&self, block: &mut Block, proposed: &Proposed) {
        if !self.chain.head.with(|head| head.progress.level.is_old()) {
            return;
        }
        // A lease shows that a quorum runs this release. Before that, the raise would only be one more
        // undecided block that the sites must execute before they can answer in an outage.
        let is_due = *self.granted_until.lock() > self.node.meter.now()
            && !proposed.contains(&notice_fingerprint(&Notice::raise()))
            && self.chain.sealed.get().is_some_and(|it| it.state().awaits_raise());
        if is_due || has_changes(block) {
            block.notices.truncate(Block::MAX_NOTICES - 1);
            block.notices.push(Notice::raise());
        }
    }

    /// A voter waits here before it accepts `block`, whose leader may have executed the raise sooner.
    pub async fn wait_for_level(&self, block: &Block) {
        if has_changes(block) && block.raise() != Some(Level::NEWEST) {
            self.chain.head.until(|head| !head.progress.level.is_old()).await;
        }
    }
}

fn has_changes(block: &Block) -> bool {
    !(block.updates.is_empty() && block.mandates.is_empty())
}

/// What the status says of the names that bar the raise in `state`.
pub fn bar_in(state: &State) -> Option<Problem> {
    let nested = state.nested_names();
    let pairs = nested.iter().map(|[upper, lower]| format!("{lower}. lies below {upper}."));
    let mut listed = Vec::from_iter(pairs.take(SHOWN_NAMES));
    listed.extend((nested.len() > SHOWN_NAMES).then(|| "and others".into()));
    let text = format!(
        "the cluster stays at level {} and takes no other changes until one name of each pair is deleted: {}",
        state.progress.level,
        listed.join(", ")
    );
    (!nested.is_empty()).then_some(Problem { kind: ProblemKind::RaiseBarred, text })
}
