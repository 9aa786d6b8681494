//! All that an attacker who has taken a replica has: its keys, its links and what it knows.
//!
//! It is handed to the replica's [`crate::Conduct`], and [`crate::Honest`] drops it. Time comes
//! from the replica's runtime, so whatever is built on this also runs in the simulator.

use crate::{
    Runtime, consensus::Blocks, net::links::Bypass, secrets::Keyring, shared::Shared, sync::Source,
    votes::Scheme,
};
use bytes::Bytes;
use ed25519_dalek::SigningKey;
use futures::{FutureExt, future::BoxFuture};
use septet_ledger::{Affairs, Block, Cluster, Progress, Site, Version};
use septet_protocol::{
    Peer, Tag, Timing,
    leases::Grant,
    wire::{Lane, Reply, Request},
};
use septet_zone::trie::Hash;
use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

/// One running replica, from within.
pub struct Inside {
    pub(crate) shared: Arc<Shared>,
    pub(crate) keyring: Arc<Keyring>,
    pub(crate) blocks: Arc<Blocks>,
    pub(crate) bypass: Bypass,
    pub(crate) world: Box<dyn World>,
}

/// The part of a [`Runtime`] that is offered, without its type.
pub(crate) trait World: Send + Sync {
    fn pause(&self, length: Duration) -> BoxFuture<'static, ()>;
    fn ask(&self, of: (Arc<Shared>, Site), all: Vec<Request>) -> BoxFuture<'static, Option<Reply>>;
}

impl<E: Runtime> World for E {
    fn pause(&self, length: Duration) -> BoxFuture<'static, ()> {
        self.sleep(length).boxed()
    }

    fn ask(&self, of: (Arc<Shared>, Site), all: Vec<Request>) -> BoxFuture<'static, Option<Reply>> {
        let limit = of.0.timing.slow_query_wait;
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
        Peer { site: self.shared.site, identity: self.shared.identity }
    }

    /// The secret half of its identity.
    pub fn key(&self) -> &SigningKey {
        self.keyring.identity()
    }

    /// The secret half of its voting key in `roster`, unless that has been erased.
    pub fn statement_key(&self, roster: &septet_ledger::Roster) -> Option<Arc<SigningKey>> {
        self.keyring.statement_key(self.shared.site, roster)
    }

    /// The tags that make a grant count at its `holder`.
    pub fn tag_grant(&self, holder: Peer, grant: &Grant) -> Vec<Tag> {
        self.keyring.tag_grant(&holder.identity, grant)
    }

    /// Signs its votes, unless it has left the roster.
    pub fn voter(&self) -> Option<Scheme> {
        let ((progress, affairs), site) = (self.head(), self.shared.site);
        let key = self.keyring.voting_key(&affairs.roster.card(site)?.member.voting_key).ok()?;
        Scheme::signer(&progress.anchor, &affairs.roster, site, key)
    }

    /// Its cluster.
    pub fn cluster(&self) -> &Cluster {
        &self.shared.cluster
    }

    /// Its cluster's timeouts.
    pub fn timing(&self) -> Timing {
        self.shared.timing
    }

    /// As of the last block that it executed.
    pub fn head(&self) -> (Progress, Affairs) {
        self.shared.head.with(|head| (head.progress, head.affairs.clone()))
    }

    /// As [`Self::head`], or after a handover that it knows to be final and has yet to execute.
    pub fn known_affairs(&self) -> Affairs {
        self.shared.known_head().affairs
    }

    /// Its newest sealed version.
    pub fn sealed(&self) -> Option<Arc<Version>> {
        self.shared.sealed.get()
    }

    /// A block that it has proposed or accepted.
    pub fn block(&self, digest: &Hash) -> Option<Arc<Block>> {
        self.blocks.get(digest).map(|held| held.block.clone())
    }

    /// Sends over a link, without passing [`crate::Conduct::divert`].
    pub fn send(&self, lane: Lane, to: Peer, message: Bytes) {
        (self.bypass)(lane, to, message);
    }

    /// Asks a site's transfer port, in turn and on one connection. Gives the last reply.
    pub fn ask(&self, site: Site, requests: Vec<Request>) -> BoxFuture<'static, Option<Reply>> {
        self.world.ask((self.shared.clone(), site), requests)
    }

    /// The date.
    pub fn now(&self) -> SystemTime {
        (self.shared.date)()
    }

    /// On its runtime's clock.
    pub fn sleep(&self, length: Duration) -> BoxFuture<'static, ()> {
        self.world.pause(length)
    }
}
