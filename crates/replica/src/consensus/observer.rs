//! Follows the finalizations of an epoch in which this incarnation has no vote, or its engine trails.
//!
//! A candidate then executes the block that puts it in force at the same time as the voters, and
//! not only once that block is sealed. With two hostile sites the next epoch needs its vote. A
//! replaced incarnation goes on fencing in time, so its last queries are answered unmarked.
//!
//! Both hold leases, so every version waits for their fences. They therefore fence a block early, as
//! soon as f + 1 voters have accepted it. One of those is honest, and has checked its size and cost.

use super::{Blocks, Likely};
use crate::votes::{Finalization, Finalizations, Scheme};
use commonware_codec::{Decode, DecodeExt};
use commonware_consensus::simplex::types::{
    Attributable, Certificate, Finalize, Notarize, Proposal, Vote,
};
use commonware_cryptography::{
    certificate::{Scheme as _, Verifier as _},
    ed25519::PublicKey,
    sha256::Digest,
};
use commonware_macros::select;
use commonware_p2p::{Message, Receiver};
use commonware_parallel::Sequential;
use commonware_utils::{N3f1, Participant, iter::NonEmpty, ordered::Quorum as _};
use rand_core::CryptoRng;
use septet_ledger::Terms;
use septet_protocol::{Identity, leases::Ballot};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    fmt,
    num::NonZeroUsize,
    sync::Arc,
};

/// Finalize votes that are kept from each voter. One that is further ahead of the others has
/// usually sent a certificate too.
const MAX_VOTES: usize = Terms::STABLE.window as usize;

/// An engine's channel for certificates, which tells [`Blocks`] of each finalization first.
///
/// The engine flushes its journal for each certificate before it reports it or takes the next. So
/// on a slow disk it falls behind its peers, and the replica could not fence what their grants need.
/// A block is final whatever this disk holds, and the engine's own votes still wait for their flush.
pub struct Shortcut<C, R> {
    pub inner: C,
    pub observer: Observer<R>,
    pub blocks: Arc<Blocks>,
    pub finalizations: Arc<Finalizations>,
}

impl<C, R> Receiver for Shortcut<C, R>
where
    C: Receiver<PublicKey = PublicKey>,
    R: CryptoRng + Send + 'static,
{
    type Error = C::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, C::Error> {
        let (peer, bytes) = self.inner.recv().await?;
        let Self { observer, blocks, finalizations, .. } = self;
        // An engine that keeps up has counted the votes by now, and nothing is verified twice.
        observer.finalized_view = blocks.finalized_view(observer.epoch);
        let limits = observer.scheme.certificate_codec_config();
        if let Ok(certificate) = Certificate::decode_cfg(bytes.clone(), &limits)
            && let Ok(from) = peer[..].try_into()
            && let Some(proof) = observer.on_certificate(from, certificate)
        {
            let Proposal { round, payload, .. } = proof.proposal;
            finalizations.note(proof);
            blocks.finalize(observer.epoch, round.view().get(), payload.0);
        }
        Ok((peer, bytes))
    }

    fn capacity(&self) -> NonZeroUsize {
        self.inner.capacity()
    }
}

impl<C: fmt::Debug, R> fmt::Debug for Shortcut<C, R> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.fmt(f)
    }
}

/// Counts votes as well as certificates, which come one network delay later.
pub struct Observer<R> {
    rng: R,
    scheme: Scheme,
    epoch: u64,
    finalized_view: u64,
    votes: BTreeMap<Participant, VecDeque<Finalize<Scheme, Digest>>>,
    /// The latest blocks that each voter has accepted, as far as that was news.
    accepted: BTreeMap<Participant, VecDeque<Proposal<Digest>>>,
    /// They have sent a forgery. This is the thread that votes, so nothing more of theirs is verified.
    forgers: BTreeSet<Identity>,
}

impl<R: CryptoRng> Observer<R> {
    /// `scheme` verifies the votes of `epoch`.
    pub fn new(rng: R, scheme: Scheme, epoch: u64) -> Self {
        Self {
            rng,
            scheme,
            epoch,
            finalized_view: 0,
            votes: BTreeMap::new(),
            accepted: BTreeMap::new(),
            forgers: BTreeSet::new(),
        }
    }

    /// Passes each finalization on, until the links close. It fences early if it is given the `likely` blocks.
    pub async fn run(
        mut self,
        mut votes: impl Receiver,
        mut proofs: impl Receiver,
        (blocks, finalizations): (&Blocks, &Finalizations),
        likely: Option<&Likely>,
    ) {
        let limits = self.scheme.certificate_codec_config();
        loop {
            let finalized = select! {
                message = votes.recv() => {
                    let Ok((from, bytes)) = message else { return };
                    let (Ok(from), Ok(vote)) = (from[..].try_into(), Vote::decode(bytes)) else { continue };
                    if let (Vote::Notarize(vote), Some(likely)) = (&vote, likely)
                        && self.completes_acceptance(from, vote)
                        && let Some(held) = blocks.offered(&vote.proposal.payload.0)
                    {
                        likely.add(&held);
                        blocks.ballots.note(Ballot::Accepted(held.round(), held.digest));
                    }
                    self.on_vote(from, vote)
                },
                message = proofs.recv() => {
                    let Ok((from, bytes)) = message else { return };
                    let certificate = Certificate::decode_cfg(bytes, &limits);
                    certificate.ok().and_then(|it| self.on_certificate(from[..].try_into().ok()?, it))
                },
            };
            if let Some(proof) = finalized {
                let Proposal { round, payload, .. } = proof.proposal;
                finalizations.observe(proof);
                self.finalized_view = round.view().get();
                blocks.finalize(self.epoch, self.finalized_view, payload.0);
            }
        }
    }

    /// Whether exactly f + 1 voters have accepted its block with this vote.
    fn completes_acceptance(&mut self, from: Identity, vote: &Notarize<Scheme, Digest>) -> bool {
        let needed = self.scheme.participants().max_faults::<N3f1>() as usize + 1;
        let has_accepted = |of_voter: &&VecDeque<_>| of_voter.contains(&vote.proposal);
        let before = self.accepted.values().filter(has_accepted).count();
        let is_repeated = self.accepted.get(&vote.signer()).filter(has_accepted).is_some();
        let verify = |rng: &mut R, scheme: &Scheme| vote.verify(rng, scheme, &Sequential);
        if before >= needed
            || is_repeated
            || !self.is_news(&vote.proposal)
            || !self.is_genuine(from, verify)
        {
            return false;
        }
        let of_voter = self.accepted.entry(vote.signer()).or_default();
        of_voter.truncate(MAX_VOTES - 1);
        of_voter.push_front(vote.proposal.clone());
        before + 1 == needed
    }

    /// Returns the finalization that this vote completes, if any.
    fn on_vote(&mut self, from: Identity, vote: Vote<Scheme, Digest>) -> Option<Finalization> {
        let Vote::Finalize(vote) = vote else { return None };
        let verify = |rng: &mut R, scheme: &Scheme| vote.verify(rng, scheme, &Sequential);
        if !self.is_news(&vote.proposal) || !self.is_genuine(from, verify) {
            return None;
        }
        let of_voter = self.votes.entry(vote.signer()).or_default();
        let is_same = |it: &Finalize<Scheme, Digest>| it.proposal == vote.proposal;
        if !of_voter.iter().any(is_same) {
            of_voter.truncate(MAX_VOTES - 1);
            of_voter.push_front(vote.clone());
        }
        let same = Vec::from_iter(self.votes.values().flatten().filter(|it| is_same(it)));
        if same.len() < self.scheme.participants().quorum::<N3f1>() as usize {
            return None;
        }
        Finalization::from_finalizes(
            &self.scheme,
            NonEmpty::try_new(same.into_iter())?,
            &Sequential,
        )
        .ok()
    }

    fn on_certificate(
        &mut self,
        from: Identity,
        proof: Certificate<Scheme, Digest>,
    ) -> Option<Finalization> {
        let Certificate::Finalization(proof) = proof else { return None };
        let verify = |rng: &mut R, scheme: &Scheme| proof.verify(rng, scheme, &Sequential);
        (self.is_news(&proof.proposal) && self.is_genuine(from, verify)).then_some(proof)
    }

    fn is_genuine(&mut self, from: Identity, verify: impl FnOnce(&mut R, &Scheme) -> bool) -> bool {
        let is_genuine = !self.forgers.contains(&from) && verify(&mut self.rng, &self.scheme);
        self.forgers.extend((!is_genuine).then_some(from));
        is_genuine
    }

    fn is_news(&self, Proposal { round, .. }: &Proposal<Digest>) -> bool {
        round.epoch().get() == self.epoch && round.view().get() > self.finalized_view
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_consensus::types::{Epoch, Round, View};
    use commonware_cryptography::{Signer as _, ed25519::PrivateKey};
    use septet_ledger::{Roster, Site, Terms, testing::Log};
    use septet_protocol::rejoin::Standstill;

    #[test]
    fn a_replica_that_has_rejoined_only_nullifies_where_it_may_have_voted_before() {
        use commonware_consensus::simplex::types::Nullify;
        let (roster, key) = (Log::new(1, 0).affairs().roster.clone(), PrivateKey::from_seed(1));
        let scheme = Scheme::signer(&[0; 32], &roster, 1, key.into()).unwrap();
        let scheme = scheme.rejoined_in(Some(Standstill { terms: Terms::ROTATING, round: (0, 9) }));
        let votes = |view| {
            let round = Round::new(Epoch::new(0), View::new(view));
            let proposal = Proposal::new(round, View::zero(), Digest([1; 32]));
            [
                Nullify::sign::<Digest>(&scheme, round).is_some(),
                Notarize::sign(&scheme, proposal.clone()).is_some(),
                Finalize::sign(&scheme, proposal).is_some(),
            ]
        };
        let nullifies = [true, false, false];
        assert_eq!([8, 9, 10, 11].map(votes), [[false; 3], nullifies, nullifies, [true; 3]]);
    }

    fn key(site: Site) -> Arc<PrivateKey> {
        Arc::new(PrivateKey::from_seed(site.into()))
    }

    fn roster() -> Roster {
        let mut roster = Roster::clone(&Log::new(1, 0).affairs().roster);
        for card in &mut roster.sites {
            card.member.voting_key.copy_from_slice(&key(card.id).public_key());
        }
        roster
    }

    #[test]
    fn only_three_sites_genuine_votes_for_one_block_get_it_fenced_early() {
        let roster = roster();
        let completing = |votes: &[(Site, Site, u8)]| {
            let mut observer = Observer::new(rand::rng(), Scheme::verifier(&[0; 32], &roster), 3);
            Vec::from_iter((0..votes.len()).filter(|at| {
                let ((site, signer, block), round) =
                    (votes[*at], Round::new(Epoch::new(3), View::new(1)));
                let scheme = Scheme::signer(&[0; 32], &roster, site, key(signer)).unwrap();
                let proposal = Proposal::new(round, View::zero(), Digest([block; 32]));
                observer
                    .completes_acceptance([signer; 32], &Notarize::sign(&scheme, proposal).unwrap())
            }))
        };
        assert_eq!(completing(&[(1, 1, 1), (2, 2, 1), (3, 3, 1), (4, 4, 1)]), [2]);
        for third in [(2, 2, 1), (3, 2, 1), (3, 3, 2)] {
            assert_eq!(completing(&[(1, 1, 1), (2, 2, 1), third]), [0; 0], "{third:?}");
        }
    }

    #[test]
    fn only_five_sites_genuine_votes_of_this_epoch_finalize_a_block() {
        let roster = roster();
        let vote = |epoch, (site, signer)| {
            let round = Round::new(Epoch::new(epoch), View::new(1));
            let scheme = Scheme::signer(&[0; 32], &roster, site, key(signer)).unwrap();
            Finalize::sign(&scheme, Proposal::new(round, View::zero(), Digest([1; 32]))).unwrap()
        };
        let scheme = Scheme::verifier(&[0; 32], &roster);
        let finalizes = |epoch, fifth| {
            let votes = [(1, 1), (2, 2), (3, 3), (4, 4), fifth].map(|by| vote(epoch, by));
            let mut observer = Observer::new(rand::rng(), scheme.clone(), 3);
            let all = NonEmpty::try_new(votes.iter()).unwrap();
            let proof = Finalization::from_finalizes(&scheme, all, &Sequential).ok();
            let by_proof = proof
                .and_then(|it| observer.on_certificate([6; 32], Certificate::Finalization(it)));
            let by_votes =
                votes.into_iter().find_map(|it| observer.on_vote([7; 32], Vote::Finalize(it)));
            (by_votes.is_some(), by_proof.is_some())
        };
        assert_eq!(finalizes(3, (5, 5)), (true, true));
        for (epoch, fifth) in [(3, (4, 4)), (3, (5, 4)), (2, (5, 5))] {
            assert_eq!(finalizes(epoch, fifth), (false, false), "{epoch} {fifth:?}");
        }

        // One forgery is all that a peer has verified, and it silences no other peer.
        let mut observer = Observer::new(rand::rng(), scheme.clone(), 3);
        for (from, by) in [(6, (5, 4)), (6, (1, 1)), (7, (2, 2))] {
            observer.on_vote([from; 32], Vote::Finalize(vote(3, by)));
        }
        assert!(observer.votes.keys().eq([&vote(3, (2, 2)).signer()]));
    }
}
