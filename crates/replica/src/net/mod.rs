//! Carries messages between replicas, over authenticated links.
//!
//! [`links`] starts them, and [`admission`] and [`same_history`] say who may have one. Each is in the
//! [`directory`], and has two connections, which [`calls`] makes and a [`watchdog`] closes when they are dead.
//! [`routes`] has one that stalls replaced, if need be with a third site as its [`relay`].
//! A message waits in its connection's [`outgoing`] queue, and leaves in a [`frame`] with others.
//! The task that [reads](reader) it puts it straight into the [`inbox`] of its [`lane`].
//!
//! What a peer may send is bounded for the whole link ([`budget`]), for each lane, and by its own queue in each inbox.

mod admission;
pub mod budget;
mod calls;
pub mod directory;
pub mod frame;
pub mod inbox;
pub mod lane;
pub mod links;
pub mod outgoing;
pub mod ration;
mod reader;
mod relay;
mod routes;
mod same_history;
mod watchdog;

pub use calls::HANDSHAKES_PER_S;

use crate::hooks::VoterHooks;
use budget::Budgets;
use septet_follower::{Chain, Node, Peers, runtime::Writer};
use septet_ledger::Site;
use std::{collections::BTreeMap, sync::Arc};

/// What all of a replica's links have in common.
pub struct Net {
    node: Arc<Node>,
    chain: Arc<Chain>,
    peers: Arc<Peers>,
    hooks: Arc<dyn VoterHooks>,
    /// What is read from each peer's link.
    pub budgets: Arc<Budgets>,
    /// By site: how many links have come up. What was sent between two of them is lost.
    links_made: Writer<BTreeMap<Site, u64>>,
}

impl Net {
    pub fn new(
        node: Arc<Node>,
        chain: Arc<Chain>,
        peers: Arc<Peers>,
        hooks: Arc<dyn VoterHooks>,
        links_made: Writer<BTreeMap<Site, u64>>,
    ) -> Self {
        let budgets = Arc::new(Budgets::new(node.cluster.faults()));
        Self { node, chain, peers, hooks, budgets, links_made }
    }
}
