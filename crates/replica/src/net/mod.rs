//! Carries messages between replicas, over authenticated links.
//!
//! [`links`] starts them, and [`admission`] and [`same_history`] say who may have one.
//! Each link is a [pair](link_pair) of connections, which a [`watchdog`] closes when they stall.
//! What a peer may send is bounded for the whole link ([`budget`], [`metered`]), for each [`lane`],
//! and by its own queue in each [`inbox`].

mod admission;
pub mod budget;
pub mod bundling;
pub mod directory;
pub mod inbox;
pub mod lane;
mod layer;
pub mod link_pair;
pub mod links;
mod metered;
mod same_history;
mod same_protocol;
mod watchdog;

use crate::hooks::VoterHooks;
use budget::Budgets;
use bundling::Bundle;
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
    /// The small messages that wait to share a packet.
    pub bundle: Arc<Bundle>,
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
        Self { node, chain, peers, hooks, budgets, bundle: Arc::default(), links_made }
    }
}
