//! The question for a pledge, and its answer.
//!
//! **Rule:** a pledge counts only under a voting key. An identity outlives key periods,
//! so an attacker who moves could collect several of the roster that a site knew when it was cut off.

use super::{Doubts, Word};
use crate::{Identity, encode};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use ed25519_dalek::{Signature, Signer as _, SigningKey, VerifyingKey};
use septet_zone::trie::Hash;
use std::{sync::Arc, time::Duration};

/// That is 400,000 facts, more than seven leaders may have unsealed at any distance.
const MAX_DOUBTS_BYTES: usize = 8 << 20;

/// An incarnation that a handover may have put in force, and its voting key.
pub type Successor = (Identity, [u8; 32]);

/// Asks one incarnation for a pledge.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Question {
    /// Its voting key.
    pub to: [u8; 32],
    /// The asker's. An incarnation that is in force in a later epoch answers in that one's place.
    pub epoch: u64,
    /// If that epoch has ended, the asker would rather have [the proof](Answer::HandedOver).
    pub wants_proof: bool,
    /// Rule: a pledge counts from when it was asked for, so an old one must not pass for it.
    nonce: [u8; 16],
    /// The digest of the doubts that the asker has from it, which need not be sent again.
    known: Option<Hash>,
}

/// What it says.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    /// It has a lease, and its versions are published. Whoever forges this can only cause refusals,
    /// as by dropping the answer.
    Vouches,
    /// It neither vouches nor pledges.
    Abstains,
    /// Its signature over the nonce and the digest of its doubts, and those unless they are known.
    Pledges([u8; 64], Option<Bytes>),
    /// A handover that has no seal yet has ended the asker's epoch, as this finalization shows.
    HandedOver(Bytes),
    /// As `Pledges`, from a site that has withdrawn for a rescue. It never releases another version, so
    /// this still counts when the site has fallen silent.
    PledgesForGood([u8; 64], Option<Bytes>),
}

impl Answer {
    /// What of it has no fixed size.
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Pledges(_, Some(doubts)) | Self::PledgesForGood(_, Some(doubts)) => doubts.len(),
            _ => 0,
        }
    }
}

/// Doubts as they are sent. Clones share them.
#[derive(Clone)]
pub struct Encoded(Hash, Bytes);

impl Encoded {
    /// Encodes and hashes them.
    pub fn of(doubts: &Doubts) -> Self {
        let bytes = encode(doubts);
        Self(blake3::hash(&bytes).into(), bytes)
    }

    /// Signs them for one question.
    pub fn pledge(&self, question: &Question, key: &SigningKey) -> Answer {
        Answer::Pledges(self.sign(FOR_A_LEASE, question, key), self.unless_known(question))
    }

    /// The same for a site that has withdrawn.
    pub fn pledge_for_good(&self, question: &Question, key: &SigningKey) -> Answer {
        Answer::PledgesForGood(self.sign(FOR_GOOD, question, key), self.unless_known(question))
    }

    fn sign(&self, term: &str, question: &Question, key: &SigningKey) -> [u8; 64] {
        key.sign(&signed(term, question, &self.0)).to_bytes()
    }

    fn unless_known(&self, question: &Question) -> Option<Bytes> {
        (question.known != Some(self.0)).then(|| self.1.clone())
    }
}

const FOR_A_LEASE: &str = "septet 1 pledge";
const FOR_GOOD: &str = "septet 1 pledge for good";

fn signed(term: &str, question: &Question, digest: &Hash) -> [u8; 32] {
    blake3::derive_key(term, &encode(&(question.nonce, digest)))
}

/// The asker's side of its exchanges with one site.
#[derive(Default)]
pub struct PledgeClient {
    known: Option<(Hash, Arc<Doubts>)>,
    /// The key that has pledged for good, and its doubts.
    for_good: Option<([u8; 32], Arc<Doubts>)>,
}

impl PledgeClient {
    /// `nonce` is drawn afresh.
    pub fn question(&self, to: [u8; 32], epoch: u64, nonce: [u8; 16]) -> Question {
        let known = self.known.as_ref().map(|known| known.0);
        Question { to, epoch, wants_proof: false, nonce, known }
    }

    /// Checks an answer. A pledge counts `until` then, unless it is for good. It may also be
    /// by one of the site's `successors`, whose tickets the asker has seen on the log.
    pub fn hear(
        &mut self,
        question: &Question,
        successors: &[Successor],
        answer: Option<Answer>,
        until: Duration,
    ) -> Word {
        // Its site may have got a new machine since.
        self.for_good.take_if(|(giver, _)| answer.is_some() || *giver != question.to);
        let pledged = match answer {
            Some(Answer::Vouches) => return Word::Vouches,
            Some(Answer::Pledges(signature, doubts)) => {
                self.check(FOR_A_LEASE, question, successors, signature, doubts)
            }
            Some(Answer::PledgesForGood(signature, doubts)) => {
                let doubts = self.check(FOR_GOOD, question, successors, signature, doubts);
                doubts.inspect(|doubts| self.for_good = Some((question.to, doubts.clone())))
            }
            Some(Answer::Abstains | Answer::HandedOver(_)) => None,
            None if self.for_good.is_none() => return Word::Nothing,
            None => self.for_good.clone().map(|(_, doubts)| doubts),
        };
        let until = if self.for_good.is_some() { Duration::MAX } else { until };
        pledged.map_or(Word::Abstains, |doubts| Word::Pledges(until, doubts))
    }

    fn check(
        &mut self,
        term: &str,
        question: &Question,
        successors: &[Successor],
        signature: [u8; 64],
        doubts: Option<Bytes>,
    ) -> Option<Arc<Doubts>> {
        if let Some(bytes) = doubts.filter(|bytes| bytes.len() <= MAX_DOUBTS_BYTES) {
            self.known = Some((
                blake3::hash(&bytes).into(),
                borsh::from_slice::<Doubts>(&bytes).ok()?.into(),
            ));
        }
        let (digest, doubts) = self.known.as_ref()?;
        let in_force = successors.iter().filter(|it| doubts.roster.contains(&it.0));
        let mut keys = Vec::from_iter(in_force.map(|it| it.1));
        if keys.is_empty() {
            keys.push(question.to);
        }
        let (message, signature) = (signed(term, question, digest), Signature::from(signature));
        let mut keys = keys.iter().flat_map(VerifyingKey::from_bytes);
        keys.any(|key| key.verify_strict(&message, &signature).is_ok()).then(|| doubts.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::{
        super::{Change, Position},
        *,
    };
    use septet_zone::{Fact, Revision};

    /// Every honest site lists the same blocks, so none has the pledges for an outage.
    #[test]
    #[should_panic(expected = "no pledge counts")]
    fn known_bug_116_a_pledge_counts_however_many_small_blocks_it_lists() {
        let counts = |blocks: u64| {
            let revision = Revision::exact(1);
            let change =
                |height| Change { height, revision, facts: vec![Fact::Records([0; 20]); 20] };
            let doubts = Encoded::of(&Doubts {
                position: Position { height: 0, revision, epoch: 0 },
                roster: Vec::new(),
                leaving: None,
                has_lost_votes: false,
                is_disk_confirmed: true,
                changes: (1..=blocks).map(change).collect(),
            });
            let (giver, mut asker) = (SigningKey::from_bytes(&[1; 32]), PledgeClient::default());
            let question = asker.question(giver.verifying_key().to_bytes(), 0, [0; 16]);
            let answer = Some(doubts.pledge(&question, &giver));
            matches!(asker.hear(&question, &[], answer, Duration::MAX), Word::Pledges(..))
        };
        assert!(counts(10_000), "the control");
        assert!(counts(20_000), "no pledge counts");
    }

    #[test]
    fn a_pledge_counts_only_from_its_giver_for_its_question_and_with_its_own_doubts() {
        let doubts = |height| {
            Encoded::of(&Doubts {
                position: Position { height, revision: Revision::exact(1), epoch: 0 },
                roster: Vec::new(),
                leaving: None,
                has_lost_votes: false,
                is_disk_confirmed: true,
                changes: Vec::new(),
            })
        };
        let [giver, stranger] = [1, 2].map(|seed| SigningKey::from_bytes(&[seed; 32]));
        let (mut witness, to) = (PledgeClient::default(), giver.verifying_key().to_bytes());
        let mut counts = |nonce, answer: &dyn Fn(&Question) -> Answer| {
            let question = witness.question(to, 0, [nonce; 16]);
            matches!(
                witness.hear(&question, &[], Some(answer(&question)), Duration::MAX),
                Word::Pledges(..)
            )
        };
        assert!(counts(1, &|question| doubts(5).pledge(question, &giver)));
        assert!(counts(2, &|question| {
            let answer = doubts(5).pledge(question, &giver);
            assert_eq!(answer.size_bytes(), 0);
            answer
        }));
        assert!(!counts(3, &|question| doubts(5).pledge(question, &stranger)));
        assert!(!counts(4, &|it| doubts(5).pledge(&Question { nonce: [2; 16], ..*it }, &giver)));
        for put_in_place in [None, Some(doubts(7).1)] {
            assert!(!counts(5, &|question| match doubts(6).pledge(question, &giver) {
                Answer::Pledges(signature, _) => Answer::Pledges(signature, put_in_place.clone()),
                other => other,
            }));
        }
    }

    #[test]
    fn only_a_pledge_that_was_signed_for_good_outlasts_its_giver() {
        let key = SigningKey::from_bytes(&[1; 32]);
        let doubts = Encoded::of(&Doubts {
            position: Position { height: 5, revision: septet_zone::Revision::exact(1), epoch: 0 },
            roster: Vec::new(),
            leaving: None,
            has_lost_votes: false,
            is_disk_confirmed: true,
            changes: Vec::new(),
        });
        let question = PledgeClient::default().question(key.verifying_key().to_bytes(), 0, [1; 16]);
        let outlasts = |answers: &[Answer]| {
            let mut witness = PledgeClient::default();
            let answers = answers.iter().cloned().map(Some).chain([None]);
            let words = answers.map(|it| witness.hear(&question, &[], it, Duration::ZERO));
            matches!(Vec::from_iter(words)[..], [.., Word::Pledges(Duration::MAX, _)])
        };
        let (plain, for_good) =
            (doubts.pledge(&question, &key), doubts.pledge_for_good(&question, &key));
        let Answer::Pledges(signature, bytes) = plain.clone() else { unreachable!() };
        assert!(!outlasts(&[plain]) && !outlasts(&[Answer::PledgesForGood(signature, bytes)]));
        assert!(!outlasts(&[for_good.clone(), Answer::Vouches]) && outlasts(&[for_good]));
    }

    /// Key 1 is asked, and has been replaced by key 2.
    fn word_after_handover(signer: u8, knows_ticket: bool) -> Word {
        let key = |seed| SigningKey::from_bytes(&[seed; 32]);
        let [to, successor] = [1, 2].map(|seed| key(seed).verifying_key().to_bytes());
        let position = Position { height: 5, revision: septet_zone::Revision::exact(1), epoch: 1 };
        let doubts = Doubts {
            position,
            roster: vec![successor],
            leaving: None,
            has_lost_votes: false,
            is_disk_confirmed: true,
            changes: Vec::new(),
        };
        let question = PledgeClient::default().question(to, 0, [1; 16]);
        let answer = Some(Encoded::of(&doubts).pledge(&question, &key(signer)));
        let successors = Vec::from_iter(knows_ticket.then_some((successor, successor)));
        PledgeClient::default().hear(&question, &successors, answer, Duration::MAX)
    }

    #[test]
    fn a_successor_pledges_for_its_site_to_one_that_has_seen_its_ticket() {
        assert!(matches!(word_after_handover(2, true), Word::Pledges(..)));
        assert!(matches!(word_after_handover(1, true), Word::Abstains));
        assert!(matches!(word_after_handover(2, false), Word::Abstains));
        assert!(matches!(word_after_handover(3, false), Word::Abstains));
    }
}
