//! All that an attacker who has taken a replica has: its keys, its links and what it knows.
//!
//! It is handed to the replica's [`crate::Conduct`], and [`septet_follower::Honest`] drops it. Time comes
//! from the replica's runtime, so whatever is built on this also runs in the simulator.

use crate::{
    consensus::{Blocks, PeerHealth},
    hooks::VoterHooks,
    net::links::Bypass,
    outage::OutageState,
    secrets::Keyring,
    votes::Scheme,
};
use bytes::Bytes;
use ed25519_dalek::SigningKey;
use futures::{FutureExt, future::BoxFuture};
use septet_follower::{
    Chain, Honest, Node,
    runtime::Runtime,
    sync::{Source, Transfers},
};
use septet_ledger::{Affairs, Block, Cluster, Progress, Site, Version};
use septet_protocol::{
    Peer, Tag, Timing,
    leases::Grant,
    wire::{Lane, Reply, Request},
};
use septet_server::Edge;
use septet_zone::trie::Hash;
use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

/// One running replica, from within.
pub struct Inside {
    pub(crate) node: Arc<Node>,
    pub(crate) chain: Arc<Chain>,
    pub(crate) transfers: Arc<Transfers>,
    pub(crate) outage: Arc<OutageState>,
    pub(crate) keyring: Arc<Keyring>,
    pub(crate) blocks: Arc<Blocks>,
    pub(crate) health: Arc<PeerHealth>,
    pub(crate) bypass: Bypass,
    pub(crate) world: Box<dyn World>,
}

/// The part of a [`Runtime`] that is offered, without its type.
pub(crate) trait World: Send + Sync {
    fn pause(&self, length: Duration) -> BoxFuture<'static, ()>;
    fn ask(
        &self,
        of: (Arc<Transfers>, Site),
        all: Vec<Request>,
        limit: Duration,
    ) -> BoxFuture<'static, Option<Reply>>;
}

impl<E: Runtime> World for E {
    fn pause(&self, length: Duration) -> BoxFuture<'static, ()> {
        self.sleep(length).boxed()
    }

    fn ask(
        &self,
        of: (Arc<Transfers>, Site),
        all: Vec<Request>,
        limit: Duration,
    ) -> BoxFuture<'static, Option<Reply>> {
        let mut source = Source::new(self.child("source"), of.0, of.1);
        Box::pin(async move {
            let mut last = None;
            for request in all {
                last = Some(source.ask(request, limit).await.ok()?);
            }
            last
        })
    }
}

impl Inside {
    /// Its site and identity.
    pub fn me(&self) -> Peer {
        Peer { site: self.node.site, identity: self.node.identity }
    }

    /// The secret half of its identity.
    pub fn key(&self) -> &SigningKey {
        self.keyring.identity()
    }

    /// Signs with the secret half of `key`, if that is its identity or one of its voting keys.
    pub fn sign_as<T>(&self, key: &[u8; 32], sign: impl FnOnce(&SigningKey) -> T) -> Option<T> {
        self.keyring.sign_as(key, sign)
    }

    /// The secret half of its voting key in `roster`, unless that has been erased.
    pub fn statement_key(&self, roster: &septet_ledger::Roster) -> Option<Arc<SigningKey>> {
        self.keyring.statement_key(self.node.site, roster)
    }

    /// The tags that make a grant count at its `holder`.
    pub fn tag_grant(&self, holder: Peer, grant: &Grant) -> Vec<Tag> {
        self.keyring.tag_grant(&holder.identity, grant)
    }

    /// Signs its votes, unless it has left the roster.
    pub fn voter(&self) -> Option<Scheme> {
        let ((progress, affairs), site) = (self.head(), self.node.site);
        let key = self.keyring.voting_key(&affairs.roster.card(site)?.member.voting_key).ok()?;
        Scheme::signer(&progress.anchor, &affairs.roster, site, key)
    }

    /// Its cluster.
    pub fn cluster(&self) -> &Cluster {
        &self.node.cluster
    }

    /// Its cluster's timeouts.
    pub fn timing(&self) -> Timing {
        *self.node.timing
    }

    /// What stalled links and slow disks now add to its deadlines.
    pub fn deadline_allowance(&self) -> Duration {
        self.health.deadline_allowance()
    }

    /// As of the last block that it executed.
    pub fn head(&self) -> (Progress, Affairs) {
        self.chain.head.with(|head| (head.progress, head.affairs.clone()))
    }

    /// As [`Self::head`], or after a handover that it knows to be final and has yet to execute.
    pub fn known_affairs(&self) -> Affairs {
        self.outage.known_head().affairs
    }

    /// Its newest sealed version.
    pub fn sealed(&self) -> Option<Arc<Version>> {
        self.chain.sealed.get()
    }

    /// The latest view of its head's epoch that it knows to be finalized.
    pub fn finalized_view(&self) -> u64 {
        self.blocks.finalized_view(self.head().0.epoch)
    }

    /// A block that it has proposed or accepted.
    pub fn block(&self, digest: &Hash) -> Option<Arc<Block>> {
        self.blocks.get(digest).map(|held| held.block.clone())
    }

    /// Sends over a link, without passing [`VoterHooks::divert`].
    pub fn send(&self, lane: Lane, to: Peer, message: Bytes) {
        (self.bypass)(lane, to, message);
    }

    /// Asks a site's transfer port, in turn and on one connection. Gives the last reply.
    pub fn ask(&self, site: Site, requests: Vec<Request>) -> BoxFuture<'static, Option<Reply>> {
        self.world.ask((self.transfers.clone(), site), requests, self.node.timing.slow_query_wait)
    }

    /// The date.
    pub fn now(&self) -> SystemTime {
        (self.node.date)()
    }

    /// On its runtime's clock.
    pub fn sleep(&self, length: Duration) -> BoxFuture<'static, ()> {
        self.world.pause(length)
    }
}

/// How a replica behaves: its hooks, and what runs beside it. Every default is honest.
pub trait Conduct: VoterHooks {
    /// A task to run beside the replica's own, from when its links are up until it ends.
    fn run(self: Arc<Self>, _inside: Inside) -> Option<BoxFuture<'static, ()>> {
        None
    }

    /// What stands between the DNS sockets and the server. It is asked for once, at the start.
    fn edge(&self) -> Option<Arc<dyn Edge>> {
        None
    }
}

impl Conduct for Honest {}
