//! Ends an epoch on the operators' order, when its engines cannot go on.
//!
//! After a rollback, the lost history's certificates are genuine until the epoch ends. An engine that
//! has taken one builds on blocks that are never executed, so no order can go through the log. Each
//! site therefore executes one more block [by itself](Block::by_order). That block is the next epoch's
//! anchor, and so voids all those certificates. It is sealed only if a quorum has executed it.
//!
//! Rule: a site obeys only if the order's block descends from its head, and is no earlier than any
//! other such block that it may have voted to finalize. It then casts no more votes in that epoch. Of any
//! quorum, one honest site has voted for each saved update, so no order leaves one out.
//!
//! Rule: it votes in the next epoch only once it has stored the version. No certificate proves that
//! block, so a replica that restarts before then is in the old epoch again.

use super::Blocks;
use crate::mempool::Held;
use commonware_runtime::Clock;
use septet_ledger::{
    Block, Progress,
    operators::{Action, Proposal},
};
use septet_protocol::outage::MAX_BLOCKS;
use std::sync::Arc;

/// An order whose approvals have been checked, and the blocks up to the one that it names.
pub struct Ending {
    order: Proposal,
    chain: Vec<Arc<Held>>,
}

impl Ending {
    /// Waits for those of the blocks that come after `head`.
    pub async fn fetch(
        clock: &impl Clock,
        blocks: &Blocks,
        head: &Progress,
        order: Proposal,
    ) -> Option<Self> {
        let Action::EndEpoch { after } = order.action else { return None };
        let mut chain = blocks.borrow(clock, after, head, MAX_BLOCKS as u64).await;
        chain.reverse();
        Some(Self { order, chain })
    }

    /// What a site at `head` is to execute, if it may obey.
    pub fn blocks(&self, blocks: &Blocks, head: &Progress) -> Option<Vec<Arc<Held>>> {
        let named = self.chain.last().map(|it| &it.block);
        let parent = named.map_or((head.height, head.time_ms), |it| (it.height, it.time_ms));
        let last = Block::by_order(self.order.clone(), head.epoch, parent)?;
        let chain = [&self.chain[..], &[Held::new(last.into())]].concat();
        let (voted, view) = (blocks.certified_above(head.height), named.map_or(0, |it| it.view));
        let may_obey = chain[0].block.parent == head.digest
            && chain.iter().all(|it| it.block.epoch == head.epoch)
            && blocks
                .descendants(head)
                .iter()
                .all(|it| it.view <= view || !voted.contains(&it.digest));
        may_obey.then_some(chain)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Replica, net::links::Outbox};
    use commonware_runtime::{Runner as _, deterministic::Runner};
    use septet_ledger::testing::Log;

    /// The site has voted to finalize the block after its head, and has only accepted the next.
    #[test]
    fn no_order_leaves_out_a_block_that_may_be_final_or_takes_a_site_back() {
        let log = Log::serving(1, 0);
        let (before, head) = (log.blocks.last().unwrap().block().parent, log.state().progress);
        let child = |parent, view, above| {
            let (epoch, height) = (head.epoch, head.height + above);
            Held::new(Block { epoch, view, height, parent, leader: 1, ..Block::default() }.into())
        };
        let [orphan, voted] = [101, 102].map(|view| child(head.digest, view, 1));
        let (accepted, lost) = (child(voted.digest, 103, 2), child(before, 900, 0));
        let after_lost = child(lost.digest, 901, 1);
        Runner::default().start(|ctx| async move {
            let replica = Replica::for_test(0);
            let (blocks, _) = replica.open_blocks(&ctx, Outbox::without_links()).await.unwrap();
            [&orphan, &voted, &lost, &after_lost].into_iter().for_each(|it| blocks.certify(it));
            blocks.keep(&accepted);
            let mut executed = Vec::new();
            let named = [&orphan, &voted, &accepted, &lost, &after_lost].map(|it| it.digest);
            for after in [head.digest].into_iter().chain(named) {
                let order = log.mandate(Action::EndEpoch { after }).proposal;
                let ending = Ending::fetch(&ctx, &blocks, &head, order).await.unwrap();
                executed.push(ending.blocks(&blocks, &head).map(|it| it.len()));
            }
            assert_eq!(executed, [None, None, Some(2), Some(3), None, None]);
            let reported = Vec::from_iter(blocks.last(&head).iter().map(|it| it.digest));
            assert_eq!(reported, [head.digest, orphan.digest, voted.digest, accepted.digest]);
        });
    }
}
