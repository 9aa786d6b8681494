//! Small requests that a process keeps sending to each of its peers.

use super::{client::Source, history::HOLD_MS, snapshot::part_limit};
use crate::{runtime::Runtime, sync::Transfers};
use futures::future::join_all;
use septet_ledger::Site;
use septet_protocol::wire::{Reply, Request};
use std::{sync::Arc, time::Duration};

/// Has the peers keep all their steps, which this replica will need once it has read its disk or
/// fetched a version. Never ends.
pub async fn hold_steps(ctx: &impl Runtime, transfers: &Arc<Transfers>) {
    repeat(ctx, transfers, Duration::from_millis(HOLD_MS / 4), || Request::Hold, |_, _| {}).await;
}

/// Sends `request` to every peer after each `interval`, and shows the replies to `hear`. Never ends.
pub async fn repeat(
    ctx: &impl Runtime,
    transfers: &Arc<Transfers>,
    interval: Duration,
    request: impl Fn() -> Request,
    hear: impl Fn(Site, Reply),
) {
    let (request, hear) = (&request, &hear);
    let tell = |site| async move {
        let mut source = Source::new(ctx.child("errand"), transfers.clone(), site);
        loop {
            if let Ok(reply) = source.ask_either_port(request, part_limit(transfers)).await {
                hear(site, reply);
            }
            ctx.sleep(interval).await;
        }
    };
    join_all(transfers.node.peers().map(tell)).await;
}
