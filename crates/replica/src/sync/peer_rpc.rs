//! Small things that a replica keeps telling each of its peers. They go over the transfer port,
//! because a new incarnation has no links until its ticket is on the log.

use super::{Reply, Request, client::Source, history::HOLD_MS, snapshot::part_limit};
use crate::{
    Runtime,
    shared::Shared,
    vote_gate::fitness::{MARK_INTERVAL, Marks},
    watched::Watched,
};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use septet_ledger::{Notice, Site};
use septet_protocol::wire::{Nonce, SignedStanding};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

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
    let exchange = |site| async move {
        let mut source = Source::new(ctx.child("errand"), shared.clone(), site);
        loop {
            // Its vote waits for the answers, so a call that hangs is given up when a link comes up.
            let links = shared.links_made.with(|made| made.get(&site).copied());
            let is_back =
                |made: &BTreeMap<_, _>| !shared.may_vote.get() && made.get(&site).copied() != links;
            commonware_macros::select! {
                _ = exchange_mark(&mut source, shared, marks, false) => {},
                _ = shared.links_made.until(is_back) => {
                    source = Source::new(ctx.child("errand"), shared.clone(), site);
                    ctx.sleep(shared.timing.pace).await;
                    continue;
                },
            }
            let is_awaited = !shared.may_vote.get();
            // A candidate that was up sooner has neither the marks nor the blocks of its site.
            if is_awaited && source.is_on_other_port() {
                source = Source::new(ctx.child("errand"), shared.clone(), site);
            }
            ctx.sleep(if is_awaited { shared.timing.retry } else { MARK_INTERVAL }).await;
        }
    };
    join_all(shared.peers().map(exchange)).await;
}

/// Exchanges marks with each peer once, on new connections, since an old one may hold an old answer.
pub async fn exchange_marks_after_leap(
    ctx: &impl Runtime,
    shared: &Arc<Shared>,
    marks: &Watched<Marks>,
) {
    let exchange = |site| async move {
        let mut source = Source::new(ctx.child("errand"), shared.clone(), site);
        exchange_mark(&mut source, shared, marks, true).await;
    };
    join_all(shared.peers().map(exchange)).await;
}

/// With whichever of the site's two incarnations has loaded.
async fn exchange_mark(
    source: &mut Source<impl Runtime>,
    shared: &Shared,
    marks: &Watched<Marks>,
    after_leap: bool,
) {
    let site = source.site;
    for _port in 0..2 {
        let request = Request::Mark(marks.with(|marks| marks.for_peer(site)));
        match source.ask(request, part_limit(shared)).await {
            Ok(Reply::Mark(answer)) => {
                shared.note_fork(site, None);
                return marks.update(|marks| marks.hear(shared, site, *answer, after_leap));
            }
            Ok(Reply::Forked(identity, proof)) => {
                let is_fork = shared.is_fork(*proof.clone());
                shared.note_fork(site, is_fork.then_some(identity));
                if is_fork && shared.is_forked() {
                    shared.forked_seal.set(Some(*proof));
                }
                return;
            }
            Ok(Reply::Loading(answer)) => {
                let port = (site, source.is_on_other_port());
                marks.update(|marks| marks.hear_while_loading(shared, port, *answer, after_leap));
            }
            Err(_) | Ok(Reply::Lacking) => {}
            Ok(_) => return,
        }
    }
}

/// Keeps asking the peers where they stand. Never ends.
pub async fn ask_standings(
    ctx: &impl Runtime,
    shared: &Arc<Shared>,
    nonce: Nonce,
    hear: impl Fn(Site, SignedStanding),
) {
    let hear = |site, reply| {
        if let Reply::Standing(standing) = reply {
            hear(site, standing);
        }
    };
    repeat(ctx, shared, MARK_INTERVAL, || Request::Standing(nonce), hear).await;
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
