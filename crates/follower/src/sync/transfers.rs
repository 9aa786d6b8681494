//! What all of one process's transfers have in common.

use super::allowance::Allowance;
use crate::{
    chain::{Chain, SyncProgress},
    node::Node,
    peers::Peers,
    runtime::{Reader, Watched},
};
use commonware_utils::sync::Mutex;
use septet_ledger::{Affairs, SealedPauses, Site, SiteCard, Tenure};
use septet_protocol::outage::{Fellows, KnownSeals};
use std::{
    collections::BTreeMap,
    net::IpAddr,
    sync::{Arc, OnceLock},
    time::SystemTime,
};

type StoreSeals = Box<dyn Fn(septet_protocol::outage::Seals) + Send + Sync>;

/// Whoever has this can ask a peer's transfer port, through a [`Source`](super::Source).
pub struct Transfers {
    pub(super) node: Arc<Node>,
    pub(super) chain: Arc<Chain>,
    pub(super) peers: Arc<Peers>,
    pub(super) progress: Arc<SyncProgress>,
    /// By site: how many links have come up.
    pub links_made: Reader<BTreeMap<Site, u64>>,
    /// By site: the address from which that has seen its calls come, if that is not its card's.
    pub(super) seen_as: Watched<BTreeMap<Site, Told>>,
    pub(super) transferred_bytes: Mutex<u64>,
    /// The seals that may prove its answers stale, while it has no lease.
    pub(super) known_seals: Mutex<KnownSeals>,
    /// See [`Self::recall_seals`].
    pub(super) recalled_seals: Mutex<Vec<septet_protocol::outage::Seals>>,
    /// See [`Self::store_seals_with`].
    pub(super) store_seals: OnceLock<StoreSeals>,
    /// Sites outside its roster that may know of a later seal: those of a predecessor or a successor.
    pub(super) further_sites: Mutex<Vec<SiteCard>>,
    pub(super) predecessors: Mutex<Vec<SiteCard>>,
    /// The sites that have said that they have withdrawn.
    pub(super) fellows: Mutex<Fellows>,
    /// See [`Self::tell_of_moves`].
    told_cards: Mutex<Vec<SiteCard>>,
    /// Whether a final block has long been waiting for this replica's own pipeline.
    pub is_late: Watched<bool>,
    /// The height that f + 1 peers had sealed when they were last asked, which they are while it is late.
    pub sealed_by_peers: Watched<u64>,
    /// What they may use.
    pub allowance: Allowance,
    /// The site's archive of changes, if this process may read it.
    pub shelf: OnceLock<super::Shelf>,
}

/// The address from which a source says that it sees this replica's calls come.
#[derive(Clone, Copy)]
pub struct Told {
    pub address: IpAddr,
    /// The incarnation that said so, if it was the one in force.
    pub by: Option<u64>,
    pub at: SystemTime,
}

impl Transfers {
    pub(crate) fn new(
        node: Arc<Node>,
        chain: Arc<Chain>,
        peers: Arc<Peers>,
        progress: Arc<SyncProgress>,
        links_made: Reader<BTreeMap<Site, u64>>,
    ) -> Self {
        let (seen_as, transferred_bytes, known_seals, further_sites, allowance) =
            Default::default();
        Self {
            node,
            chain,
            peers,
            progress,
            links_made,
            seen_as,
            transferred_bytes,
            known_seals,
            recalled_seals: Mutex::default(),
            store_seals: OnceLock::new(),
            further_sites,
            predecessors: Mutex::default(),
            fellows: Mutex::default(),
            told_cards: Mutex::default(),
            is_late: Watched::default(),
            sealed_by_peers: Watched::default(),
            allowance,
            shelf: OnceLock::new(),
        }
    }

    /// The size of all replies that the process has received.
    pub fn received_bytes(&self) -> u64 {
        *self.transferred_bytes.lock()
    }

    /// Gives it a roster's `cards`, which may be newer than its version's. It also calls those machines.
    pub fn tell_of_moves(&self, cards: &[SiteCard]) {
        self.told_cards.lock().extend_from_slice(cards);
    }

    /// Those of them that its versions have not shown in force.
    pub(super) fn moved_sites(&self) -> Vec<SiteCard> {
        let Some(sealed) = self.chain.sealed.get() else { return Vec::new() };
        let mut told = self.told_cards.lock();
        told.retain(|it| sealed.state().affairs.roster.tenure(&it.site_key) != Tenure::InForce);
        told.clone()
    }

    /// Notes a verified seal from a peer.
    pub(super) fn note_seal(&self, seal: SealedPauses) {
        if self.chain.seal_ahead().is_none_or(|known| known.height < seal.height()) {
            self.progress.peers_seal.set(Some(seal));
        }
    }
}

/// That of the incarnation in force at the sealed version, which signs the next. The head may already
/// name its successor, which waits for that very seal.
pub(super) fn card_in_force(transfers: &Transfers, site: Site) -> Option<SiteCard> {
    let card_in = |affairs: &Affairs| affairs.roster.card(site).cloned();
    let sealed = transfers.chain.sealed.get().and_then(|version| card_in(&version.state().affairs));
    sealed.or_else(|| transfers.chain.head.with(|head| card_in(&head.affairs)))
}
