//! Exchanges marks and standings with the peers. That goes over their transfer ports, because a new
//! incarnation has no links until its ticket is on the log.

use super::{MARK_INTERVAL, Marks};
use crate::vote_gate::VoteGate;
use futures::future::{join, join_all};
use septet_follower::{
    runtime::{Runtime, Watched},
    sync::{Source, repeat, snapshot::part_limit},
};
use septet_ledger::{Notice, Site};
use septet_protocol::wire::{Nonce, Reply, Request, SignedVoteStatus};
use std::{collections::BTreeMap, sync::Arc};

/// Leaves this replica's mark with the peers, and notes the ones that they had. The answers also
/// show which peers hold another history. Never ends.
pub async fn exchange_marks(ctx: &impl Runtime, gate: &Arc<VoteGate>, marks: &Watched<Marks>) {
    let exchange = |site| async move {
        let mut source = Source::new(ctx.child("errand"), gate.transfers.clone(), site);
        loop {
            // Its vote waits for the answers, so a call that hangs is given up when a link comes up.
            let links = gate.transfers.links_made.with(|made| made.get(&site).copied());
            let is_back =
                |made: &BTreeMap<_, _>| !gate.may_vote.get() && made.get(&site).copied() != links;
            commonware_macros::select! {
                _ = exchange_mark(&mut source, gate, marks, false) => {},
                _ = gate.transfers.links_made.until(is_back) => {
                    source = Source::new(ctx.child("errand"), gate.transfers.clone(), site);
                    ctx.sleep(gate.node.timing.pace).await;
                    continue;
                },
            }
            let is_awaited = !gate.may_vote.get();
            // A candidate that was up sooner has neither the marks nor the blocks of its site.
            if is_awaited && source.is_on_other_port() {
                source = Source::new(ctx.child("errand"), gate.transfers.clone(), site);
            }
            let [_, retry] = gate.node.timing.exchange_and_retry(gate.node.site, site);
            ctx.sleep(if is_awaited { retry } else { MARK_INTERVAL }).await;
        }
    };
    let both = |site| join(exchange(site), exchange_for_links(ctx, gate, marks, site));
    join_all(gate.node.peers().map(both)).await;
}

/// Asks `site` at once whenever a link waits for its history. The usual call may hang since an outage.
async fn exchange_for_links(
    ctx: &impl Runtime,
    gate: &Arc<VoteGate>,
    marks: &Watched<Marks>,
    site: Site,
) {
    gate.peers.next_wait_for(site).await;
    loop {
        let next = gate.peers.next_wait_for(site);
        let mut source = Source::new(ctx.child("errand"), gate.transfers.clone(), site);
        commonware_macros::select! {
            _ = exchange_mark(&mut source, gate, marks, false) => {},
            _ = ctx.sleep(gate.node.timing.exchange) => {},
        }
        next.await;
    }
}

/// Exchanges marks with each peer once, on new connections, since an old one may hold an old answer.
pub async fn exchange_marks_after_leap(
    ctx: &impl Runtime,
    gate: &Arc<VoteGate>,
    marks: &Watched<Marks>,
) {
    let exchange = |site| async move {
        let mut source = Source::new(ctx.child("errand"), gate.transfers.clone(), site);
        exchange_mark(&mut source, gate, marks, true).await;
    };
    join_all(gate.node.peers().map(exchange)).await;
}

/// With whichever of the site's two incarnations has loaded.
async fn exchange_mark(
    source: &mut Source<impl Runtime>,
    gate: &VoteGate,
    marks: &Watched<Marks>,
    after_leap: bool,
) {
    let site = source.site;
    for _port in 0..2 {
        let request = Request::Mark(marks.with(|marks| marks.for_peer(site)));
        match source.ask(request, part_limit(&gate.transfers)).await {
            Ok(Reply::Mark(answer)) => {
                // A peer of another history takes a first mark too, if that is from before the fork.
                if !answer.seal.clone().is_some_and(|seal| gate.chain.is_fork(seal)) {
                    gate.peers.note_fork(site, None);
                    gate.peers.note_same_history(site);
                }
                return marks.update(|marks| marks.hear(gate, site, *answer, after_leap));
            }
            Ok(Reply::Forked(identity, proof)) => {
                let is_fork = gate.chain.is_fork(*proof.clone());
                gate.peers.note_fork(site, is_fork.then_some(identity));
                if is_fork && gate.peers.is_forked() {
                    gate.forked_seal.set(Some(*proof));
                }
                return;
            }
            Ok(Reply::Loading(answer)) => {
                let port = (site, source.is_on_other_port());
                marks.update(|marks| marks.hear_while_loading(gate, port, *answer, after_leap));
            }
            Err(_) | Ok(Reply::Lacking) => {}
            Ok(_) => return,
        }
    }
}

/// Keeps asking the peers where they stand. Never ends.
pub async fn ask_standings(
    ctx: &impl Runtime,
    gate: &Arc<VoteGate>,
    nonce: Nonce,
    hear: impl Fn(Site, SignedVoteStatus, Option<&Notice>),
) {
    let hear = |site, reply| match reply {
        Reply::Standing(standing) => hear(site, standing, None),
        Reply::StandingByTicket(standing, ticket) => hear(site, standing, Some(&ticket)),
        _ => {}
    };
    repeat(ctx, &gate.transfers, MARK_INTERVAL, || Request::Standing(nonce), hear).await;
}
