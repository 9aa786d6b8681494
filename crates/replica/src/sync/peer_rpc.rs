//! Small things that a replica keeps telling each of its peers. They go over the transfer port,
//! because a new incarnation has no links until its ticket is on the log.

use super::{Reply, Request, client::Source, history::HOLD_MS, snapshot::part_limit};
use crate::{
    Runtime,
    fitness::{MARK_INTERVAL, Marks},
    shared::Shared,
    watched::Watched,
};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use septet_ledger::{Notice, Site};
use std::{sync::Arc, time::Duration};

/// Hands a ticket to the peers, any of which can put it in a block. Never ends.
pub async fn present(ctx: &impl Runtime, shared: &Arc<Shared>, ticket: &Notice) {
    let request = || Request::Ticket(ticket.clone().into());
    repeat(ctx, shared, shared.timing.exchange, request, |_, _| {}).await;
}

/// Has the peers keep all their steps, which this replica will need once it has read its disk or
/// fetched a version. Never ends.
pub async fn hold_steps(ctx: &impl Runtime, shared: &Arc<Shared>) {
    repeat(ctx, shared, Duration::from_millis(HOLD_MS / 4), || Request::Hold, |_, _| {}).await;
}

/// Leaves this replica's mark with the peers, and notes the ones that they had. The answers also
/// show which peers hold another history. Never ends.
pub async fn exchange_marks(ctx: &impl Runtime, shared: &Arc<Shared>, marks: &Watched<Marks>) {
    let hear = |site, reply| {
        let theirs = match reply {
            Reply::Mark(theirs) => theirs,
            Reply::Forked(identity, proof) => {
                return shared.note_fork(site, shared.is_fork(*proof).then_some(identity));
            }
            _ => return,
        };
        shared.note_fork(site, None);
        marks.update(|marks| {
            marks.heard_from.insert(site);
            let is_news = theirs.mark > marks.highest_heard.max(marks.own.mark);
            let is_own = is_news && theirs.identity == shared.identity && theirs.is_genuine();
            if is_own && !theirs.is_forked(shared) {
                marks.highest_heard = theirs.mark;
            }
        });
    };
    let request = || Request::Mark(marks.with(|marks| marks.own.clone()));
    repeat(ctx, shared, MARK_INTERVAL, request, hear).await;
}

/// Whether so many peers reach this replica, at the address on the pending card, that they are a
/// quorum with it.
pub async fn is_reached_by_quorum(ctx: &impl Runtime, shared: &Arc<Shared>) -> bool {
    let reaches = |site| async move {
        let mut source = Source::new(ctx.child("call_back"), shared.clone(), site);
        let request = || Request::CallBack { incarnation: shared.incarnation };
        let reply = source.ask_either_port(request, part_limit(shared)).await;
        matches!(reply, Ok(Reply::Identity(identity)) if identity == shared.identity)
    };
    let (needed, calls) =
        (shared.cluster.quorum() - 1, FuturesUnordered::from_iter(shared.peers().map(reaches)));
    calls.filter(|reaches| std::future::ready(*reaches)).take(needed).count().await == needed
}

async fn repeat(
    ctx: &impl Runtime,
    shared: &Arc<Shared>,
    interval: Duration,
    request: impl Fn() -> Request,
    hear: impl Fn(Site, Reply),
) {
    let (request, hear) = (&request, &hear);
    let tell = |site| async move {
        let mut source = Source::new(ctx.child("errand"), shared.clone(), site);
        loop {
            if let Ok(reply) = source.ask_either_port(request, part_limit(shared)).await {
                hear(site, reply);
            }
            ctx.sleep(interval).await;
        }
    };
    join_all(shared.peers().map(tell)).await;
}
