//! Keeps the two histories apart after a whole cluster was rolled back (journal/rollback.md).
//!
//! Rule: a replica takes no version, step, mark or message from another history than its own.
//! Only a cold recovery, which starts with no history, moves a site from one to the other.
//!
//! A peer counts as forked only on the evidence of a seal, and is the only one that is cut off for
//! it. So a hostile site gains nothing by showing a seal of a lost history.

use crate::{
    runtime::Runtime,
    sync::{Source, Transfers, snapshot::part_limit},
};
use futures::{StreamExt, stream::FuturesUnordered};
use septet_ledger::{ForkProof, PausesProof};
use septet_protocol::wire::{Reply, Request};
use std::sync::Arc;

/// Compares `own`, the seal of a version that is not loaded yet, with the peers'. Gives a proof if more
/// than f disagree. The warden must know of a fork even if no process lives to load that version.
pub async fn compare(
    ctx: &impl Runtime,
    transfers: &Arc<Transfers>,
    own: &PausesProof,
) -> Option<ForkProof> {
    let ask = |site| async move {
        let mut source = Source::new(ctx.child("compare"), transfers.clone(), site);
        let reply = source.ask_either_port(|| Request::Newest, part_limit(transfers)).await;
        let Ok(Reply::Newest(summary, theirs)) = reply else { return None };
        let proof = ForkProof::between(summary.charter, [own.clone(), *theirs]);
        proof.clone().verify(&transfers.node.cluster).then_some(proof)
    };
    let answers = FuturesUnordered::from_iter(transfers.node.peers().map(ask));
    answers.filter_map(std::future::ready).skip(transfers.node.cluster.faults()).next().await
}
