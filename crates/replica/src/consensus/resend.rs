//! Sends this replica's votes again if a peer may have missed them.
//!
//! Simplex repeats only its votes to nullify. So beside f absent sites, one lost proposal would end an
//! honest chair's term. A message is lost if its link is made anew, or if the peer's engine is not running yet.
//!
//! **Rule:** a repetition passes the [outlet](crate::votes::Outlet) like any vote. What is open here may
//! have left the journal already.

use super::{Blocks, Leaders, timer::ViewTimer};
use crate::{net::directory::public_key, votes::Scheme};
use commonware_codec::Encode as _;
use commonware_consensus::{Viewable as _, simplex::types::Vote};
use commonware_cryptography::{ed25519::PublicKey, sha256::Digest};
use commonware_p2p::{Recipients, Sender};
use commonware_runtime::Clock;
use commonware_utils::sync::Mutex;
use septet_follower::{Node, runtime::Reader};
use septet_ledger::Site;
use septet_protocol::Peer;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// Between two votes, so that a window of them stays within the lanes' rates.
const SPACING: Duration = Duration::from_millis(1);

/// One engine's votes for blocks, in the term that it is in.
pub struct OpenVotes {
    node: Arc<Node>,
    blocks: Arc<Blocks>,
    leaders: Leaders,
    timer: Arc<ViewTimer>,
    epoch: u64,
    /// By view, and whether it is the vote to finalize.
    votes: Mutex<BTreeMap<(u64, bool), Vote<Scheme, Digest>>>,
}

impl OpenVotes {
    pub fn new(
        (node, blocks): (Arc<Node>, Arc<Blocks>),
        (leaders, timer): (Leaders, Arc<ViewTimer>),
        epoch: u64,
    ) -> Self {
        Self { node, blocks, leaders, timer, epoch, votes: Mutex::default() }
    }

    /// This replica has cast `vote`.
    pub fn note(&self, vote: Vote<Scheme, Digest>) {
        let key = (vote.view().get(), matches!(vote, Vote::Finalize(_)));
        self.with(|votes| votes.insert(key, vote));
    }

    /// Runs `f` on those that are still open.
    fn with<R>(&self, f: impl FnOnce(&mut BTreeMap<(u64, bool), Vote<Scheme, Digest>>) -> R) -> R {
        let term = self.timer.terms.start(self.timer.view());
        let first = term.max(self.blocks.finalized_view(self.epoch) + 1);
        let mut votes = self.votes.lock();
        while votes.first_entry().filter(|it| it.key().0 < first).map(|it| it.remove()).is_some() {}
        f(&mut votes)
    }

    /// Never ends.
    pub async fn resend(
        &self,
        clock: &impl Clock,
        sender: impl Sender<PublicKey = PublicKey>,
        links_made: Reader<BTreeMap<Site, u64>>,
    ) {
        futures::join!(
            self.on_new_links(clock, sender.clone(), links_made),
            self.while_stuck(clock, sender)
        );
    }

    async fn on_new_links(
        &self,
        clock: &impl Clock,
        mut sender: impl Sender<PublicKey = PublicKey>,
        links_made: Reader<BTreeMap<Site, u64>>,
    ) {
        let mut known = links_made.get();
        loop {
            links_made.until(|made| *made != known).await;
            let before = std::mem::replace(&mut known, links_made.get());
            let peers = self.peers(|site| before.get(&site) != known.get(&site));
            self.send(clock, &mut sender, &peers, true).await;
        }
    }

    /// The cause may as well be a lack of cores or bandwidth. So the pauses double, and no block goes
    /// along: a peer that lacks one asks for it.
    async fn while_stuck(
        &self,
        clock: &impl Clock,
        mut sender: impl Sender<PublicKey = PublicKey>,
    ) {
        let (mut oldest, mut periods) = (None, 0_u64);
        loop {
            clock.sleep(self.node.timing.retry).await;
            let before = std::mem::replace(&mut oldest, self.with(|it| it.keys().next().copied()));
            periods = if before == oldest { periods + 1 } else { 0 };
            if periods.is_power_of_two() {
                self.send(clock, &mut sender, &self.peers(|_| true), false).await;
            }
        }
    }

    fn peers(&self, is_wanted: impl Fn(Site) -> bool) -> Vec<Peer> {
        let members = self.leaders.members().iter().map(|(peer, _)| *peer);
        members.filter(|peer| peer.site != self.node.site && is_wanted(peer.site)).collect()
    }

    async fn send(
        &self,
        clock: &impl Clock,
        sender: &mut impl Sender<PublicKey = PublicKey>,
        peers: &[Peer],
        with_blocks: bool,
    ) {
        let keys = Vec::from_iter(peers.iter().map(|peer| public_key(&peer.identity)));
        for key in self.with(|votes| Vec::from_iter(votes.keys().copied())) {
            // A finalization may have come meanwhile.
            let Some(vote) = self.with(|votes| votes.get(&key).cloned()) else { continue };
            if let Vote::Notarize(vote) = &vote
                && let Some(held) = self.blocks.get(&vote.proposal.payload.0)
                && with_blocks
                && held.block.leader == self.node.site
            {
                self.blocks.forward(&held, BTreeSet::from_iter(peers.iter().map(|it| it.identity)));
            }
            sender.send(Recipients::Some(keys.clone()), vote.encode(), true);
            clock.sleep(SPACING).await;
        }
    }
}
