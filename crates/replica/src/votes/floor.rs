//! Keeps a replica that starts, or wakes, from voting in a view that a peer knows to be decided.
//!
//! Rule: an engine starts from the newest genuine finalization that any peer has shown. A disk can
//! go back by too little for a [mark](crate::vote_gate::fitness) to show it. If a quorum's disks have, they then
//! go on from the blocks that they have forgotten, and cannot finalize others in their place.
//!
//! Rule: an engine that runs while the date leaps is handed such a finalization as a certificate, and
//! votes for no block that would undo it. Its machine may have been restored with its memory.

use super::{Scheme, StoredVotes};
use crate::net::directory::public_key;
use bytes::Bytes;
use commonware_codec::{Decode, Encode};
use commonware_consensus::{
    Epochable, Viewable,
    simplex::{
        Floor,
        types::{self, Artifact, Certificate},
    },
};
use commonware_cryptography::{ed25519::PublicKey, sha256::Digest};
use commonware_macros::select;
use commonware_p2p::{Message, Receiver};
use commonware_parallel::Sequential;
use commonware_utils::sync::Mutex;
use rand_core::CryptoRng;
use septet_follower::{
    Head,
    runtime::{Reader, Runtime, Watched},
};
use septet_ledger::{Cluster, Progress};
use septet_protocol::{Identity, outage::MAX_BLOCKS};
use septet_zone::trie::Hash;
use std::{cmp::Reverse, collections::BTreeMap, fmt, num::NonZeroUsize, sync::Arc};

pub type Finalization = types::Finalization<Scheme, Digest>;
type Notarization = types::Notarization<Scheme, Digest>;

/// The block that ends an epoch may have no seal yet when the next epoch has begun.
const EPOCHS: usize = 2;

/// What a replica and its peers tell each other of how far the log has got.
#[derive(Default)]
pub struct Finalizations {
    /// The newest that it knows, in each of the last epochs.
    own: Mutex<BTreeMap<u64, Finalization>>,
    /// The same, of those that it has verified without an engine. No engine starts from these.
    observed: Mutex<BTreeMap<u64, Finalization>>,
    /// They can be verified only by the roster of their epoch, which it may not have yet.
    shown: Mutex<Vec<Finalization>>,
    /// The newest of those that has been verified.
    proven: Watched<Option<Finalization>>,
    /// Those that are later than its newest finalization, by epoch and view.
    notarized: Mutex<BTreeMap<(u64, u64), Notarization>>,
    /// The last vote to finalize of its earlier runs: the epoch and view, and the block.
    pub last_vote: Mutex<Option<((u64, u64), Hash)>>,
}

impl Finalizations {
    /// Notes one that it has verified.
    pub fn note(&self, new: Finalization) {
        self.notarized.lock().retain(|_, it| it.round() > new.round());
        keep_newest(&mut self.own.lock(), new);
    }

    /// Notes a notarization that it has verified. Its block may be final without this replica knowing.
    pub fn note_notarization(&self, new: Notarization) {
        let mut notarized = self.notarized.lock();
        notarized.insert((new.epoch().get(), new.view().get()), new);
        if notarized.len() > MAX_BLOCKS {
            notarized.pop_first();
        }
    }

    /// The newest certificates that it knows, as a vote journal has them.
    pub fn last_certificates(&self) -> Vec<Bytes> {
        let finalized = [&self.own, &self.observed].map(|it| it.lock().clone().into_values());
        let finalized = finalized.into_iter().flatten().map(Artifact::Finalization);
        let notarized = self.notarized.lock().clone().into_values().map(Artifact::Notarization);
        finalized.chain(notarized).map(|it| it.encode()).collect()
    }

    /// Notes one that was verified without an engine.
    pub fn observe(&self, new: Finalization) {
        keep_newest(&mut self.observed.lock(), new);
    }

    /// Notes a [`Self::proof`] that an earlier run has stored, in a cluster of so many `sites`.
    pub fn recall(&self, proof: Bytes, sites: usize) {
        Finalization::decode_cfg(proof, &sites).into_iter().for_each(|it| self.observe(it));
    }

    /// Notes a peer's [`Self::proof`], and returns true, if it is genuine and of the epoch of `head`.
    pub fn take_proof(
        &self,
        rng: &mut impl CryptoRng,
        cluster: &Cluster,
        head: &Head,
        proof: Bytes,
    ) -> bool {
        let scheme = Scheme::verifier(&head.progress.anchor, &head.affairs.roster);
        let proof = Finalization::decode_cfg(proof, &cluster.genesis.sites.len()).ok();
        let proof = proof.filter(|it| it.epoch().get() == head.progress.epoch);
        proof.filter(|it| it.verify(rng, &scheme, &Sequential)).map(|it| self.observe(it)).is_some()
    }

    fn newest(&self, epoch: u64) -> Option<Finalization> {
        let known = [&self.own, &self.observed].map(|it| it.lock().get(&epoch).cloned());
        known.into_iter().flatten().max_by_key(|it| it.view())
    }

    /// The newest block of `epoch` that it can prove to be final.
    pub fn last_block(&self, epoch: u64) -> Option<Hash> {
        self.newest(epoch).map(|it| it.proposal.payload.0)
    }

    /// The proof of that, for a peer.
    pub fn proof(&self, epoch: u64) -> Option<Bytes> {
        self.newest(epoch).map(|it| it.encode())
    }

    /// Notes those of its earlier runs, the last of which was in about `epoch`.
    pub async fn read(&self, ctx: &impl Runtime, epoch: u64) {
        for epoch in epoch.saturating_sub(1)..=epoch.saturating_add(1) {
            let ctx = ctx.child("recall").with_attribute("epoch", epoch);
            // A journal that cannot be read is reported when it is opened for voting.
            let Ok(votes) = StoredVotes::read(&ctx, epoch).await else { continue };
            for entry in votes.replay(ctx).await.unwrap_or_default() {
                match entry {
                    Artifact::Finalization(finalization) => self.note(finalization),
                    Artifact::Notarization(notarization) => self.note_notarization(notarization),
                    Artifact::Finalize(vote) => {
                        let vote = ((epoch, vote.view().get()), vote.proposal.payload.0);
                        let mut last = self.last_vote.lock();
                        *last = last.max(Some(vote));
                    }
                    _ => {}
                }
            }
        }
    }

    /// Its own, for a peer.
    pub fn show(&self) -> Vec<Bytes> {
        self.own.lock().values().map(Encode::encode).collect()
    }

    /// Keeps what a peer has shown, in a cluster of so many `sites`.
    pub fn hear(&self, theirs: Vec<Bytes>, sites: usize) {
        let decode = |bytes| Finalization::decode_cfg(bytes, &sites).ok();
        self.shown.lock().extend(theirs.into_iter().take(EPOCHS).filter_map(decode));
    }

    /// Forgets all that peers have shown.
    pub fn forget_shown(&self) {
        self.shown.lock().clear();
        self.proven.set(None);
    }

    /// Where the engine for the epoch of `progress` starts, unless its own journal is further.
    pub fn floor(
        &self,
        rng: &mut impl CryptoRng,
        progress: &Progress,
        scheme: &Scheme,
    ) -> Floor<Scheme, Digest> {
        let newest = self.prove(rng, progress.epoch, scheme);
        newest.map_or(Floor::Genesis(Digest(progress.anchor)), Floor::Finalized)
    }

    /// Takes what the peers have shown into account in the engine that runs.
    pub fn prove_for_head(&self, rng: &mut impl CryptoRng, head: &Reader<Head>) {
        let head = head.get();
        let scheme = Scheme::verifier(&head.progress.anchor, &head.affairs.roster);
        self.prove(rng, head.progress.epoch, &scheme);
    }

    /// The block of the newest genuine one of its head's epoch that a peer has shown.
    pub fn shown_block(&self, rng: &mut impl CryptoRng, head: &Reader<Head>) -> Option<Hash> {
        self.prove_for_head(rng, head);
        let epoch = head.with(|head| head.progress.epoch);
        self.proven.with(|proven| of_epoch(proven, epoch).map(|it| it.proposal.payload.0))
    }

    /// The same for the epoch after a handover that it has not executed. It forgets none, since that
    /// handover may be of a lost history.
    pub fn shown_block_after(&self, rng: &mut impl CryptoRng, handover: &Head) -> Option<Hash> {
        let scheme = Scheme::verifier(&handover.progress.anchor, &handover.affairs.roster);
        let mut shown = self.shown.lock().clone();
        shown.retain(|it| it.epoch().get() == handover.progress.epoch);
        shown.sort_by_key(|it| Reverse(it.view()));
        let genuine = shown.into_iter().find(|it| it.verify(rng, &scheme, &Sequential));
        genuine.map(|it| it.proposal.payload.0)
    }

    /// The newest genuine one of its head's epoch, wherever it has that from.
    pub fn newest_for_head(
        &self,
        rng: &mut impl CryptoRng,
        head: &Reader<Head>,
    ) -> Option<Finalization> {
        self.prove_for_head(rng, head);
        let epoch = head.with(|head| head.progress.epoch);
        let shown = self.proven.with(|proven| of_epoch(proven, epoch).cloned());
        shown.into_iter().chain(self.newest(epoch)).max_by_key(|it| it.view())
    }

    /// Whether a block of `epoch` whose parent is from view `parent` would undo a finalized one.
    pub fn is_undone(&self, epoch: u64, parent: u64) -> bool {
        self.proven
            .with(|proven| of_epoch(proven, epoch).is_some_and(|it| it.view().get() > parent))
    }

    /// Waits for one of `epoch` that is later than `view`.
    async fn proven_after(&self, epoch: u64, view: u64) -> Finalization {
        let is_later = |it: &&Finalization| it.view().get() > view;
        self.proven.wait(|proven| of_epoch(proven, epoch).filter(is_later).cloned()).await
    }

    /// Gives the newest genuine one of `epoch`, and forgets the others up to that epoch.
    fn prove(&self, rng: &mut impl CryptoRng, epoch: u64, scheme: &Scheme) -> Option<Finalization> {
        let is_due = |it: &mut Finalization| it.epoch().get() <= epoch;
        let mut shown = Vec::from_iter(self.shown.lock().extract_if(.., is_due));
        shown.retain(|it| it.epoch().get() == epoch && !it.view().is_zero());
        shown.sort_by_key(|it| Reverse(it.view()));
        let genuine = shown.into_iter().find(|it| it.verify(rng, scheme, &Sequential));
        self.proven.update(|proven| {
            *proven = proven.take().into_iter().chain(genuine).max_by_key(|it| it.round());
            of_epoch(proven, epoch).cloned()
        })
    }
}

fn keep_newest(by_epoch: &mut BTreeMap<u64, Finalization>, new: Finalization) {
    let epoch = new.epoch().get();
    if by_epoch.get(&epoch).is_none_or(|old| old.view() < new.view()) {
        by_epoch.insert(epoch, new);
    }
    if by_epoch.len() > EPOCHS {
        by_epoch.pop_first();
    }
}

fn of_epoch(finalization: &Option<Finalization>, epoch: u64) -> Option<&Finalization> {
    finalization.as_ref().filter(|it| it.epoch().get() == epoch)
}

/// An engine's channel for certificates, which also brings the finalizations that peers have shown.
pub struct Reminder<R> {
    pub inner: R,
    pub finalizations: Arc<Finalizations>,
    /// This replica, which passes for their sender.
    pub identity: Identity,
    pub epoch: u64,
    /// The view of the last that it has brought.
    pub view: u64,
}

impl<R: Receiver<PublicKey = PublicKey>> Receiver for Reminder<R> {
    type Error = R::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, R::Error> {
        select! {
            shown = self.finalizations.proven_after(self.epoch, self.view) => {
                self.view = shown.view().get();
                let bytes = Certificate::Finalization(shown).encode();
                Ok((public_key(&self.identity), bytes.into()))
            },
            message = self.inner.recv() => message,
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.inner.capacity()
    }
}

impl<R: fmt::Debug> fmt::Debug for Reminder<R> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.fmt(f)
    }
}
