//! Answers the requests on the transfer port that need a voter's keys or state.

use crate::{
    hooks::VoterHooks,
    mempool::Mempool,
    outage::OutageState,
    secrets::Keyring,
    vote_gate::{VoteGate, fitness},
};
use futures::future::BoxFuture;
use septet_follower::{Chain, sync::Control};
use septet_protocol::wire::{Reply, Request};
use std::sync::Arc;

/// The stages that those requests are for.
pub struct Requests {
    pub chain: Arc<Chain>,
    pub gate: Arc<VoteGate>,
    pub outage: Arc<OutageState>,
    pub hooks: Arc<dyn VoterHooks>,
    pub mempool: Arc<Mempool>,
    pub keyring: Arc<Keyring>,
}

impl Control for Requests {
    fn answer(&self, request: Request, is_loading: bool) -> BoxFuture<'_, Option<Reply>> {
        Box::pin(self.reply(request, is_loading))
    }
}

impl Requests {
    async fn reply(&self, request: Request, is_loading: bool) -> Option<Reply> {
        let Self { chain, gate, outage, hooks, mempool, keyring } = self;
        match request {
            Request::Ticket(ticket) => {
                // If it proposes no block, the ticket must go to another.
                let proposes = chain.is_in_force() && gate.disk_fault().get().is_none();
                (proposes && mempool.announce(*ticket)).then_some(Reply::Noted)
            }
            Request::Mark(mark) => fitness::answer_mark(gate, keyring, mark, is_loading),
            // Scouts count the voters by this reply.
            Request::Size if gate.has_lost_its_vote() => None,
            Request::Size => Some(Reply::Size(mempool.ack_signer.sign_size()?.into())),
            Request::Pledge(question) => Some(Reply::Pledge(match hooks.pledge(&question) {
                Some(answer) => answer,
                None => outage.answer(&question, keyring).await?,
            })),
            Request::Standing(nonce) => {
                let own = fitness::rejoin::standing(gate, keyring, nonce).map(Reply::Standing);
                own.or_else(|| fitness::rejoin::standing_of_predecessor(gate, keyring, nonce))
            }
            _ => None,
        }
    }
}
