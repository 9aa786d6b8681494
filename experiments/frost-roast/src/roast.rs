//! FROST under ROAST's coordinator (Ruffing and others, ePrint 2022/550), one run for each batch.
//!
//! Sites coordinate in turn. Nonce commitments are with the coordinator in advance, so a session
//! is one round trip. Its signatures are random, and a coordinator may get several sets. Three
//! sites can seal, so without agreement two roots could be sealed at one height. Two rounds of
//! votes, the least that any Byzantine agreement takes among seven, come before the seal.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use ed25519_dalek::{Signature, VerifyingKey, verify_batch};
use frost::keys::{IdentifierList, KeyPackage, PublicKeyPackage, generate_with_dealer};
use frost::round1::{NonceCommitment, SigningCommitments, SigningNonces};
use frost::round2::SignatureShare;
use frost::{CheaterDetection, Identifier, SigningPackage};
use frost_ed25519 as frost;
use rand_core::OsRng;

use crate::net::{BatchId, QUORUM, SITES, Scheme, Setting, Site, Step, THRESHOLD};

/// When the coordinator starts a session.
#[derive(Clone, Copy, PartialEq)]
pub enum Sessions {
    /// ROAST: whenever three signers owe it no reply. It needs no timeout.
    Eager,
    /// Only when the last has failed. The least that FROST can cost, but a silent signer stops it.
    OneAtATime,
}

/// A signer's two nonce points for one message.
type Encoded = [Vec<u8>; 2];

#[derive(Clone)]
pub enum Message {
    Sign {
        session: usize,
        commitments: Rc<BTreeMap<Site, Vec<Encoded>>>,
    },
    Shares {
        session: usize,
        shares: Vec<SignatureShare>,
    },
    Signatures(Rc<Vec<Signature>>),
    /// In round 0 or 1. The link authenticates it.
    Vote(usize),
}

pub struct Roast<'a> {
    setting: Setting<'a>,
    sessions: Sessions,
    keys: BTreeMap<Site, KeyPackage>,
    public: PublicKeyPackage,
    coordinators: BTreeMap<BatchId, Coordinator>,
    nonces: BTreeMap<(Site, BatchId, usize), Vec<SigningNonces>>,
    votes: BTreeMap<(Site, BatchId), Votes>,
}

#[derive(Default)]
struct Coordinator {
    responsive: VecDeque<Site>,
    sessions: Vec<Session>,
}

struct Session {
    packages: Vec<SigningPackage>,
    shares: BTreeMap<Site, Vec<SignatureShare>>,
}

#[derive(Default)]
struct Votes {
    has_signatures: bool,
    received: [usize; 2],
    /// Rounds in which this site has voted, and one more when it has decided.
    stage: usize,
}

fn identifier(site: Site) -> Identifier {
    u16::from(site).try_into().unwrap()
}

fn coordinator(batch: BatchId) -> Site {
    (batch.version % 7) as Site + 1
}

fn decode([hiding, binding]: &Encoded) -> SigningCommitments {
    let [hiding, binding] = [hiding, binding].map(|it| NonceCommitment::deserialize(it).unwrap());
    SigningCommitments::new(hiding, binding)
}

fn broadcast(step: &mut Step<Message>, message: Message) {
    SITES.for_each(|to| step.send(to, message.clone()));
}

impl<'a> Roast<'a> {
    pub fn new(setting: Setting<'a>, sessions: Sessions) -> Self {
        let (shares, public) = generate_with_dealer(7, 3, IdentifierList::Default, OsRng).unwrap();
        let key = |site| (site, shares[&identifier(site)].clone().try_into().unwrap());
        let (keys, (coordinators, nonces, votes)) = (SITES.map(key).collect(), Default::default());
        Self { setting, sessions, keys, public, coordinators, nonces, votes }
    }

    fn start_sessions(&mut self, step: &mut Step<Message>) {
        loop {
            let Coordinator { responsive, sessions } =
                self.coordinators.get_mut(&step.batch).unwrap();
            let is_running = sessions.last().is_some_and(|last| last.shares.len() < THRESHOLD);
            if responsive.len() < THRESHOLD || (self.sessions == Sessions::OneAtATime && is_running)
            {
                return;
            }
            let (signers, session) = (responsive.drain(..THRESHOLD).collect(), sessions.len());
            let packages = self.start_session(step, signers, session);
            let sessions = &mut self.coordinators.get_mut(&step.batch).unwrap().sessions;
            sessions.push(Session { packages, shares: BTreeMap::new() });
        }
    }

    fn start_session(
        &mut self,
        step: &mut Step<Message>,
        signers: Vec<Site>,
        session: usize,
    ) -> Vec<SigningPackage> {
        let messages = self.setting.messages(step.batch);
        let (mut commitments, mut decoded) =
            (BTreeMap::new(), vec![BTreeMap::new(); messages.len()]);
        for &site in &signers {
            let commit = |_| {
                let (nonces, it) =
                    frost::round1::commit(self.keys[&site].signing_share(), &mut OsRng);
                (nonces, [it.hiding(), it.binding()].map(|point| point.serialize().unwrap()))
            };
            let (nonces, encoded): (Vec<_>, Vec<Encoded>) =
                step.in_advance(site, || messages.iter().map(commit).unzip());
            step.in_advance(step.site, || {
                for (of_message, encoded) in decoded.iter_mut().zip(&encoded) {
                    of_message.insert(identifier(site), decode(encoded));
                }
            });
            self.nonces.insert((site, step.batch, session), nonces);
            commitments.insert(site, encoded);
        }
        let request = Message::Sign { session, commitments: commitments.into() };
        signers.into_iter().for_each(|to| step.send(to, request.clone()));
        decoded
            .into_iter()
            .zip(&messages)
            .map(|(it, message)| SigningPackage::new(it, message))
            .collect()
    }

    /// A liar spoils its last share, where that takes longest to find.
    fn sign(
        &mut self,
        step: &Step<Message>,
        session: usize,
        commitments: &BTreeMap<Site, Vec<Encoded>>,
    ) -> Vec<SignatureShare> {
        let nonces = self.nonces.remove(&(step.site, step.batch, session)).unwrap();
        let sign = |(k, message): (usize, &Vec<u8>)| {
            let of = |(&site, row): (&Site, &Vec<Encoded>)| match site == step.site {
                true => (identifier(site), *nonces[k].commitments()),
                false => (identifier(site), decode(&row[k])),
            };
            let package = SigningPackage::new(commitments.iter().map(of).collect(), message);
            frost::round2::sign(&package, &nonces[k], &self.keys[&step.site]).unwrap()
        };
        let mut shares: Vec<_> =
            self.setting.messages(step.batch).iter().enumerate().map(sign).collect();
        if self.setting.liars.contains(&step.site) {
            *shares.last_mut().unwrap() = SignatureShare::deserialize(&[1; 32]).unwrap();
        }
        shares
    }

    /// Shares are checked only if their sum fails, which is cheaper than ROAST's check of each.
    fn collect(
        &mut self,
        step: &mut Step<Message>,
        from: Site,
        session: usize,
        row: Vec<SignatureShare>,
    ) {
        let Some(Coordinator { responsive, sessions }) = self.coordinators.get_mut(&step.batch)
        else {
            return;
        };
        let Session { packages, shares } = &mut sessions[session];
        shares.insert(from, row);
        responsive.push_back(from);
        if shares.len() == THRESHOLD {
            let aggregate = |(k, package): (usize, &SigningPackage)| {
                let shares = shares.iter().map(|(site, row)| (identifier(*site), row[k])).collect();
                let sum = frost::aggregate_custom(
                    package,
                    &shares,
                    &self.public,
                    CheaterDetection::AllCheaters,
                )?;
                Ok(Signature::from_slice(&sum.serialize()?).unwrap())
            };
            match packages
                .iter()
                .enumerate()
                .map(aggregate)
                .collect::<Result<Vec<_>, frost::Error>>()
            {
                Ok(signatures) => {
                    self.coordinators.remove(&step.batch);
                    return broadcast(step, Message::Signatures(signatures.into()));
                }
                Err(error) => {
                    responsive.retain(|site| !error.culprits().contains(&identifier(*site)))
                }
            }
        }
        self.start_sessions(step);
    }

    fn verify(&self, batch: BatchId, signatures: &[Signature]) {
        let key = self.public.verifying_key().serialize().unwrap();
        let (key, messages) =
            (VerifyingKey::try_from(&key[..]).unwrap(), self.setting.messages(batch));
        let messages: Vec<_> = messages.iter().map(Vec::as_slice).collect();
        verify_batch(&messages, signatures, &vec![key; messages.len()]).unwrap();
    }

    fn vote(&mut self, step: &mut Step<Message>, note: impl FnOnce(&mut Votes)) {
        let votes = self.votes.entry((step.site, step.batch)).or_default();
        note(votes);
        while votes.has_signatures && votes.stage < 3 {
            match votes.stage {
                1 | 2 if votes.received[votes.stage - 1] < QUORUM => return,
                2 => step.done(),
                round => broadcast(step, Message::Vote(round)),
            }
            votes.stage += 1;
        }
    }
}

impl Scheme for Roast<'_> {
    type Message = Message;

    fn start(&mut self, step: &mut Step<Message>) {
        if step.site == coordinator(step.batch) {
            // It asks itself last, having work of its own.
            let responsive = SITES.map(|k| (step.site + k - 1) % 7 + 1).collect();
            self.coordinators.insert(step.batch, Coordinator { responsive, sessions: vec![] });
            self.start_sessions(step);
        }
    }

    fn receive(&mut self, step: &mut Step<Message>, from: Site, message: Message) {
        match message {
            Message::Sign { session, commitments } => {
                let shares = self.sign(step, session, &commitments);
                step.send(from, Message::Shares { session, shares });
            }
            Message::Shares { session, shares } => self.collect(step, from, session, shares),
            Message::Signatures(signatures) => {
                if from != step.site {
                    self.verify(step.batch, &signatures);
                }
                // No root covers a seal's signature, so any valid one will do.
                match step.batch.is_seal {
                    true => step.done(),
                    false => self.vote(step, |votes| votes.has_signatures = true),
                }
            }
            Message::Vote(round) => self.vote(step, |votes| votes.received[round] += 1),
        }
    }
}
