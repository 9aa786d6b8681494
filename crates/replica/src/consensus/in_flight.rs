//! What ordering tells the later stages of the blocks that are not final yet.

use crate::mempool::Held;
use septet_follower::runtime::Watched;
use septet_ledger::Progress;
use septet_protocol::{leases::Ballot, wire::Round};
use std::{collections::BTreeMap, sync::Arc};

/// More blocks than this are not rehearsed, and are executed when they are final. The
/// [shelf](super::Blocks) keeps them all anyway.
const MAX_LIKELY: usize = 256;
/// The publisher takes them at each renewal at the latest. One that is lost costs only time.
const MAX_BALLOTS: usize = 4_096;

/// The blocks that are likely to be finalized. Consensus puts them here in any order, and the pipeline takes them out.
#[derive(Default)]
pub struct Likely(Watched<BTreeMap<Round, Arc<Held>>>);

impl Likely {
    pub fn add(&self, held: &Arc<Held>) {
        self.0.update(|blocks| {
            blocks.insert(held.round(), held.clone());
            if blocks.len() > MAX_LIKELY {
                blocks.pop_first();
            }
        });
    }

    /// Waits for the earliest block that `fits`. Those that the `executed` log has passed are dropped.
    pub async fn take(&self, executed: &Progress, fits: impl Fn(&Held) -> bool) -> Arc<Held> {
        let take = |blocks: &mut BTreeMap<Round, Arc<Held>>| {
            blocks.retain(|_, it| {
                it.block.height > executed.height && it.block.epoch >= executed.epoch
            });
            blocks.extract_if(.., |_, held| fits(held)).next().map(|(_, held)| held)
        };
        self.0.wait(take).await
    }
}

/// What has happened in each round, until the publisher takes it.
#[derive(Default)]
pub struct Ballots(Watched<Vec<Ballot>>);

impl Ballots {
    pub fn note(&self, ballot: Ballot) {
        self.0.update(|ballots| ballots.extend((ballots.len() < MAX_BALLOTS).then_some(ballot)));
    }

    pub fn take(&self) -> Vec<Ballot> {
        self.0.with(std::mem::take)
    }

    /// Waits until there is one to take. A finalization can wait until its block is executed. If the
    /// caller `looks_soon` anyway, a notarization can wait for the vote that follows it.
    pub async fn news(&self, looks_soon: bool) {
        let can_wait = move |it: &Ballot| match it {
            Ballot::Certified(..) => looks_soon,
            _ => matches!(it, Ballot::Finalized(_)),
        };
        self.0.once(move |all| !all.iter().all(can_wait)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use septet_ledger::Block;

    #[test]
    fn blocks_are_taken_in_order_until_the_log_has_passed_them() {
        let likely = Likely::default();
        for height in (1..=70).rev() {
            likely.add(&Held::new(Block { height, view: height, ..Block::default() }.into()));
        }
        let executed = Progress { height: 9, ..Progress::default() };
        let next = || likely.take(&executed, |it| it.block.height != 11).now_or_never();
        let heights = Vec::from_iter(std::iter::from_fn(next).map(|it| it.block.height));
        assert_eq!(heights, Vec::from_iter([10].into_iter().chain(12..=70)));
    }
}
