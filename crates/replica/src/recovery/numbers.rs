//! Finds out early that a candidate's number is taken, as it is when the warden has lost its count.
//!
//! The candidate's own version shows that too, but only after it has been fetched and stored, and the
//! next candidate would then do all of that again.

use futures::{StreamExt, channel::mpsc};
use septet_follower::{
    Node, Peers,
    runtime::Runtime,
    sync::{Transfers, repeat},
};
use septet_ledger::{MAX_INCARNATION_STEP, RosterProof};
use septet_protocol::wire::{Reply, Request};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// How often the peers are asked. A candidate that catches up sooner never asks.
const INTERVAL: Duration = Duration::from_secs(1);

/// Ends only if the peers' rosters have this process's number, or a higher one, for its machine.
/// It must have no ticket, so that such a roster means another incarnation.
pub async fn proof_that_number_is_taken(
    ctx: &impl Runtime,
    node: &Node,
    peers: &Peers,
    transfers: &Arc<Transfers>,
) -> RosterProof {
    ctx.sleep(INTERVAL).await;
    let (sender, mut replies) = mpsc::unbounded();
    let hear = |site, reply| drop(sender.unbounded_send((site, reply)));
    let mut asking = std::pin::pin!(repeat(ctx, transfers, INTERVAL, || Request::Size, hear));
    let mut shown = BTreeMap::new();
    loop {
        let reply = commonware_macros::select! {
            reply = replies.next() => reply,
            _ = &mut asking => std::future::pending().await,
        };
        let Some((site, Reply::Size(claim))) = reply else { continue };
        let proof = claim.into_roster();
        let Some(roster) = proof.verify(&node.cluster) else { continue };
        shown.insert(site, (roster.active_number(&node.card().site_key), proof));
        shown.retain(|site, _| !peers.forked().contains_key(site));
        let numbers = Vec::from_iter(shown.values().map(|it| it.0));
        let taken = highest_taken(numbers, node.incarnation, node.cluster.faults());
        if let Some((_, proof)) = shown.values().find(|it| Some(it.0) == taken) {
            return proof.clone();
        }
    }
}

/// The number after which the count should go on, if more than `faults` sites show that `own` is taken.
///
/// A liar can show any roster that was ever sealed, also one of a lost history. So a low number must
/// not hide a higher one, and none counts after which the log would refuse the next as too high.
fn highest_taken(mut shown: Vec<u64>, own: u64, faults: usize) -> Option<u64> {
    shown.sort_unstable();
    let reached = *shown.iter().nth_back(faults).filter(|number| **number >= own)?;
    shown.into_iter().rfind(|number| number.saturating_sub(reached) <= MAX_INCARNATION_STEP / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_liars_neither_end_a_candidate_nor_choose_the_next_number() {
        let taken = |shown: &[u64]| highest_taken(shown.to_vec(), 6, 2);
        assert_eq!(taken(&[9, 9, 5, 5, 5, 5]), None);
        assert_eq!(taken(&[6, 6, 6]), Some(6));
        assert_eq!(taken(&[6, 40, 7]), Some(40));
        assert_eq!(taken(&[40, 40, 40, 40 + MAX_INCARNATION_STEP]), Some(40));
    }
}
