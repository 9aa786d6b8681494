//! Simplex's certificate scheme, with votes signed by the voting keys of one key period.
//!
//! Simplex knows a participant by the key of its links, which is its identity. commonware's own
//! Ed25519 scheme also signs votes with that key. But identities outlive key periods, so an
//! attacker who moves could collect five of one roster, and finalize false blocks for a replica
//! that is cut off. Voting keys are erased with the shares, so it never has more than f of them.
//!
//! Rule: a vote is bound to the *anchor* of its epoch: the block that began it, or the genesis. A cluster
//! that is rolled back uses the same epochs and voting keys again, but begins each with another block.

use super::{
    unsent::{Kind, Unsent},
    verified::Verified,
};
use crate::net::directory::public_key;
use commonware_consensus::{
    Viewable,
    simplex::{scheme::Namespace, types::Subject},
};
use commonware_cryptography::{
    BatchEntry, BatchVerifier as _, Digest, Signer as _, Verifier as _,
    certificate::{self, AssemblyError, Attestation, Membership, Subject as _, Verification},
    ed25519::{
        PrivateKey, PublicKey, Signature,
        certificate::{Certificate, Generic},
    },
};
use commonware_parallel::Strategy;
use commonware_utils::{
    N3f1, Participant,
    iter::NonEmpty,
    ordered::{Quorum as _, Set},
    union_unique,
};
use rand_core::CryptoRng;
use septet_ledger::{Roster, Site};
use septet_protocol::rejoin::Standstill;
use septet_simd::Signed;
use septet_threshold::with_clean_stack;
use septet_zone::trie::Hash;
use std::sync::Arc;

/// Signs and verifies the votes of one epoch.
#[derive(Clone, Debug)]
pub struct Scheme {
    /// The participants and the namespace. It checks no signature.
    identities: Generic<Namespace>,
    /// In the participants' order.
    voting_keys: Vec<PublicKey>,
    /// Simplex clones and moves its scheme, which must leave no copy of the key behind.
    signer: Option<(Participant, Arc<PrivateKey>)>,
    /// The view in which it has [rejoined](crate::vote_gate::fitness::rejoin) without its earlier votes.
    rejoined: Option<Standstill>,
    unsent: Option<Unsent>,
    verified: Arc<Verified>,
}

impl Scheme {
    /// Verifies the votes of `roster`, in the epoch that begins with `anchor`.
    pub fn verifier(anchor: &Hash, roster: &Roster) -> Self {
        let keys = roster.sites.iter().map(|card| &card.member);
        let mut keys: Vec<_> =
            keys.map(|it| (public_key(&it.identity), public_key(&it.voting_key))).collect();
        keys.sort();
        let (identities, voting_keys): (Vec<_>, _) = keys.into_iter().unzip();
        let identities = Generic::verifier(anchor, Set::from_iter_dedup(identities));
        let (unsent, verified) = Default::default();
        Self { identities, voting_keys, signer: None, rejoined: None, unsent, verified }
    }

    /// Also votes for `site` with `key`. Gives nothing if the roster has no such site.
    pub fn signer(
        anchor: &Hash,
        roster: &Roster,
        site: Site,
        key: Arc<PrivateKey>,
    ) -> Option<Self> {
        let scheme = Self::verifier(anchor, roster);
        let identity = public_key(&roster.card(site)?.member.identity);
        let me = scheme.identities.participants.index(&identity)?;
        Some(Self { signer: Some((me, key)), ..scheme })
    }

    /// Casts no vote that could conflict with those that it lost before it `rejoined`.
    pub fn rejoined_in(self, rejoined: Option<Standstill>) -> Self {
        Self { rejoined, ..self }
    }

    /// The view in which it did.
    pub fn rejoined_view(&self) -> Option<u64> {
        self.rejoined.map(|it| it.round.1)
    }

    /// Notes each signature in `unsent`.
    pub fn noting(self, unsent: Unsent) -> Self {
        Self { unsent: Some(unsent), ..self }
    }

    /// Whether each signature is its participant's vote for `subject`.
    fn verify_all<'a>(
        &self,
        rng: &mut impl CryptoRng,
        subject: Subject<'_, impl Digest>,
        votes: impl Iterator<Item = (Participant, Option<&'a Signature>)>,
        strategy: &impl Strategy,
    ) -> bool {
        let (namespace, message) =
            (subject.namespace(&self.identities.namespace), subject.message());
        let with_key = |(signer, signature): (Participant, Option<&'a Signature>)| {
            self.voting_keys.get(usize::from(signer)).zip(signature)
        };
        let Some(votes) = votes.map(with_key).collect::<Option<Vec<_>>>() else { return false };
        let judge = || match &votes[..] {
            [(key, signature)] => key.verify(namespace, &message, signature),
            votes => PublicKey::verify_batch(
                rng,
                votes,
                |_, &(public_key, signature)| BatchEntry {
                    namespace,
                    message: &message,
                    public_key,
                    signature,
                },
                strategy,
            ),
        };
        let whole_message = union_unique(namespace, &message);
        let signed = Vec::from_iter(votes.iter().map(|(key, signature)| Signed {
            key: key.first_chunk().expect("an Ed25519 key has 32 bytes"),
            message: &whole_message,
            signature: signature.first_chunk().expect("an Ed25519 signature has 64 bytes"),
        }));
        !votes.is_empty() && self.verified.check(&signed, judge)
    }
}

impl certificate::Verifier for Scheme {
    type Subject<'a, D: Digest> = Subject<'a, D>;
    type Faults = N3f1;
    type PublicKey = PublicKey;
    type Certificate = Certificate;

    fn verify_certificate<R: CryptoRng, D: Digest>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        Certificate { signers, signatures }: &Certificate,
        strategy: &impl Strategy,
    ) -> bool {
        let participants = &self.identities.participants;
        let votes = signers.iter().zip(signatures.iter().map(|signature| signature.get()));
        signers.len() == participants.len()
            && signers.count() == signatures.len()
            && signatures.len() >= participants.quorum::<N3f1>() as usize
            && self.verify_all(rng, subject, votes, strategy)
    }

    fn is_batchable() -> bool {
        true
    }

    fn max_certificate_size(participants: u32) -> usize {
        Generic::<Namespace>::max_certificate_size(participants)
    }

    fn certificate_codec_config(&self) -> usize {
        self.identities.certificate_codec_config()
    }

    fn certificate_codec_config_unbounded() -> usize {
        Generic::<Namespace>::certificate_codec_config_unbounded()
    }
}

impl certificate::Scheme for Scheme {
    type Signature = Signature;

    fn me(&self) -> Option<Membership> {
        self.signer.as_ref().map(|(me, _)| Membership::Signer(*me))
    }

    fn participants(&self) -> &Set<PublicKey> {
        &self.identities.participants
    }

    fn sign<D: Digest>(&self, subject: Subject<'_, D>) -> Option<Attestation<Self>> {
        let (view, kind) = match subject {
            Subject::Notarize { .. } => (subject.view().get(), Kind::Notarize),
            Subject::Finalize { .. } => (subject.view().get(), Kind::Finalize),
            Subject::Nullify { .. } => (subject.view().get(), Kind::Nullify),
        };
        let allows = |rejoined: Standstill| match kind {
            Kind::Nullify => rejoined.may_nullify(view),
            _ => rejoined.may_vote_for_block(view),
        };
        if !self.rejoined.is_none_or(allows) {
            return None;
        }
        let ((signer, key), namespace) = (self.signer.as_ref()?, &self.identities.namespace);
        self.unsent.iter().for_each(|unsent| unsent.note_signature((view, kind)));
        let signature =
            with_clean_stack(|| key.sign(subject.namespace(namespace), &subject.message()));
        Some(Attestation { signer: *signer, signature: signature.into() })
    }

    fn verify_attestation<R: CryptoRng, D: Digest>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        vote: &Attestation<Self>,
        strategy: &impl Strategy,
    ) -> bool {
        self.verify_all(rng, subject, [(vote.signer, vote.signature.get())].into_iter(), strategy)
    }

    fn verify_attestations<R: CryptoRng, D: Digest, I>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        votes: I,
        strategy: &impl Strategy,
    ) -> Verification<Self>
    where
        I: IntoIterator<Item = Attestation<Self>>,
        I::IntoIter: Send,
    {
        let votes: Vec<_> = votes.into_iter().collect();
        let all = votes.iter().map(|vote| (vote.signer, vote.signature.get()));
        if self.verify_all(rng, subject, all, strategy) {
            return Verification::new(votes, Vec::new());
        }
        let is_valid = |vote: &_| self.verify_attestation(rng, subject, vote, strategy);
        let (valid, invalid): (Vec<_>, Vec<_>) = votes.into_iter().partition(is_valid);
        Verification::new(valid, invalid.iter().map(|vote| vote.signer).collect())
    }

    fn optimistic_assemble<'a, R: CryptoRng, D: Digest, I, J>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        pending: I,
        verified: J,
        strategy: &impl Strategy,
    ) -> Result<Certificate, Verification<Self>>
    where
        I: IntoIterator<Item = Attestation<Self>>,
        I::IntoIter: ExactSizeIterator + Send,
        J: IntoIterator<Item = &'a Attestation<Self>>,
        J::IntoIter: Send,
    {
        if let (Subject::Nullify { round }, Some(unsent)) = (&subject, &self.unsent) {
            unsent.note_nullification(round.view().get());
        }
        certificate::verify_then_assemble::<_, _, D, _, _>(
            self, rng, subject, pending, verified, strategy,
        )
    }

    fn assemble<I>(
        &self,
        votes: NonEmpty<I>,
        _: &impl Strategy,
    ) -> Result<Certificate, AssemblyError>
    where
        I: Iterator<Item = Attestation<Self>> + Send,
    {
        self.identities.assemble::<Self, _>(votes)
    }

    fn is_attributable() -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_consensus::types::{Epoch, Round, View};
    use commonware_cryptography::{
        certificate::{Scheme as _, Signers, Verifier as _},
        sha256,
    };
    use commonware_parallel::Sequential;
    use septet_ledger::testing::Log;

    fn nullify(view: u64) -> Subject<'static, sha256::Digest> {
        Subject::Nullify { round: Round::new(Epoch::new(0), View::new(view)) }
    }

    #[test]
    fn a_certificate_takes_five_sites_voting_keys_and_one_subject() {
        let (rng, mut roster) = (&mut rand::rng(), Roster::clone(&Log::new(1, 0).affairs().roster));
        let key = |site: Site| Arc::new(PrivateKey::from_seed(site.into()));
        for card in &mut roster.sites {
            card.member.voting_key.copy_from_slice(&key(card.id).public_key());
        }
        let vote = |site, signer| {
            Scheme::signer(&[0; 32], &roster, site, key(signer)).unwrap().sign(nullify(1)).unwrap()
        };
        let scheme = Scheme::verifier(&[0; 32], &roster);
        let mut certifies = |view, mut votes: Vec<Attestation<Scheme>>| {
            votes.sort_by_key(|vote| vote.signer);
            let signers = Vec::from_iter(votes.iter().map(|vote| vote.signer));
            let certificate = Certificate {
                signers: Signers::try_from((scheme.participants(), signers)).unwrap(),
                signatures: votes.into_iter().map(|vote| vote.signature).collect(),
            };
            scheme.verify_certificate(rng, nullify(view), &certificate, &Sequential)
        };
        let four = Vec::from([1, 2, 3, 4].map(|site| vote(site, site)));
        let [genuine, borrowed] = [vote(5, 5), vote(5, 4)].map(|it| [&four[..], &[it]].concat());
        assert!(certifies(1, genuine.clone()));
        assert!(!certifies(2, genuine) && !certifies(1, four) && !certifies(1, borrowed.clone()));

        let checked = scheme.verify_attestations(rng, nullify(1), borrowed, &Sequential);
        assert_eq!((checked.verified.len(), checked.invalid), (4, vec![vote(5, 5).signer]));
    }
}
