//! Deterministic two-round threshold Ed25519, in batches.
//!
//! For each message, site i derives a nonce share r_i from its seeds. The r_i lie on a polynomial
//! of degree f that no f sites know.
//!
//! - Round 1 sends r_i B. From 2f+1 points on one polynomial p follows R = scale p(0).
//! - Round 2 sends z_i = scale r_i + c x_i, where c = SHA-512(R, key, message). Any f+1 of those
//!   interpolate to the signature.
//!
//! The invariant: for one message and sharing, every honest site in every run gets the same c. One
//! share with another c gives f colluders the key, so each share is calculated twice before it is
//! sent, from separate copies of R and the key, and the messages are compared with round 1's.

mod equation;
mod nonce_rows;
mod own_nonces;
mod packet;
mod products;
mod round1;
mod round2;
#[cfg(test)]
mod tests;

use std::{fmt, sync::Arc};

use curve25519_dalek::Scalar;
use rand_core::CryptoRng;
use septet_simd::Simd;
use zeroize::Zeroizing;

use crate::group::Sites;
use crate::{Share, with_clean_stack};
pub(crate) use equation::KeyTables;
use own_nonces::OwnNonces;
use packet::{BatchId, Outgoing, Row};
pub use packet::{Packet, Round};
use round1::{Decoder, Polynomials};
use round2::Combiner;

/// Without AVX-512, dalek signs a shorter batch faster.
const MIN_FOR_AVX2: usize = 4;

/// The caller's word that a batch's messages may be signed. Round 2 cannot start without it.
#[derive(Debug)]
pub struct Committed(());

impl Committed {
    /// Rule 6: call this only for messages that this replica itself derived from finalized blocks.
    pub fn by_finalized_block() -> Self {
        Self(())
    }
}

/// One site signing one list of messages.
///
/// It may be dropped and started again at any time, and will then say exactly the same. Once it
/// has finished it keeps only its own two rows and the signatures, and lets go of the share.
pub struct Batch {
    outgoing: Vec<Outgoing>,
    peers: Peers,
    searches: usize,
    state: State,
}

enum State {
    Signing(Box<Signing>),
    Finished(Vec<[u8; 64]>),
    /// See [`Batch::is_corrupted`].
    Corrupted,
}

struct Signing {
    share: Arc<Share>,
    id: BatchId,
    len: usize,
    /// The sites whose place in each round is taken.
    heard: [Sites; 2],
    stage: Stage,
}

enum Stage {
    Nonces(Box<Opening>),
    Shares(Box<Combiner>),
}

/// What is needed until our own shares are made.
struct Opening {
    messages: Vec<Vec<u8>>,
    nonces: Zeroizing<Vec<Scalar>>,
    weight_seed: Zeroizing<[u8; 32]>,
    decoder: Decoder,
    polynomials: Option<Polynomials>,
    committed: Option<Committed>,
    /// Rows of round 2 that came before we could use them.
    early: Vec<(u8, Row)>,
}

/// What we think of the other sites.
#[derive(Default)]
struct Peers {
    liars: Sites,
    suspects: Sites,
}

impl Peers {
    /// The order in which to try these sites' rows: as given, but suspects last and liars never.
    fn rank(&self, sites: impl Iterator<Item = u8>) -> Vec<u8> {
        let mut ranked: Vec<u8> = sites.filter(|site| !self.liars.contains(*site)).collect();
        ranked.sort_by_key(|site| self.suspects.contains(*site));
        ranked
    }
}

impl Batch {
    /// Makes our row of round 1, which is safe to send for any messages. The randomness serves
    /// only to check the peers' shares, and has no effect on the signatures.
    pub fn start(share: Arc<Share>, messages: Vec<Vec<u8>>, rng: &mut impl CryptoRng) -> Self {
        let simd = Simd::get().filter(|simd| simd.is_avx512() || messages.len() >= MIN_FOR_AVX2);
        with_clean_stack(|| Self::new(share, messages, simd, rng))
    }

    fn new(
        share: Arc<Share>,
        messages: Vec<Vec<u8>>,
        simd: Option<Simd>,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let inputs = share.nonce_inputs(&messages);
        let Some(OwnNonces { nonces, points, row }) = OwnNonces::new(&share, &inputs, simd) else {
            let (outgoing, peers) = Default::default();
            return Self { outgoing, peers, searches: 0, state: State::Corrupted };
        };
        // Hashed last, so that the row is for no batch at all if an input has changed meanwhile.
        let id = BatchId::new(&inputs);
        let decoder = Decoder::new(share.sharing().group(), share.site(), points, row.clone());
        let outgoing = vec![Outgoing::new(&share, &id, Round::Nonces, row)];
        let mut weight_seed = Zeroizing::new([0; 32]);
        rng.fill_bytes(&mut weight_seed[..]);
        let stage = Stage::Nonces(Box::new(Opening {
            messages,
            nonces,
            weight_seed,
            decoder,
            polynomials: None,
            committed: None,
            early: Vec::new(),
        }));
        let signing = Signing { share, id, len: inputs.len(), heard: Default::default(), stage };
        let state = State::Signing(Box::new(signing));
        Self { outgoing, peers: Peers::default(), searches: 0, state }
    }

    /// Tries these sites' rows last: give it the [`liars`](Self::liars) of earlier batches. That
    /// only saves work. A suspect's row is still used when there is no other.
    pub fn suspect(&mut self, sites: impl IntoIterator<Item = u8>) {
        sites.into_iter().for_each(|site| self.peers.suspects.insert(site));
    }

    /// Opens round 2. Our row for it is ready as soon as round 1 has ended too.
    pub fn commit(&mut self, committed: Committed) {
        if let State::Signing(signing) = &mut self.state
            && let Stage::Nonces(opening) = &mut signing.stage
            && opening.committed.replace(committed).is_none()
        {
            // Rows were decoded as they came, so only an empty batch has decoding left to do.
            if signing.len == 0 {
                opening.polynomials = Some(Polynomials::ByPosition(Default::default()));
            }
            with_clean_stack(|| self.advance());
        }
    }

    /// Takes a packet of either round, in any order. Only a site's first authentic packet of each
    /// round counts. Any other is ignored, and is held against nobody.
    pub fn receive(&mut self, from: u8, packet: Packet) {
        with_clean_stack(|| self.take(from, packet));
    }

    fn take(&mut self, from: u8, packet: Packet) {
        let State::Signing(signing) = &mut self.state else { return };
        let heard = &mut signing.heard[usize::from(packet.round() - 1)];
        if heard.contains(from)
            || self.peers.liars.contains(from)
            || !packet.is_authentic(&signing.share, &signing.id, from)
        {
            return;
        }
        heard.insert(from);
        if packet.row.len() != signing.len {
            self.peers.liars.insert(from);
            return;
        }
        match (&mut signing.stage, packet.round) {
            (Stage::Nonces(opening), Round::Nonces) if opening.polynomials.is_none() => {
                opening.decoder.add(from, packet.row);
                opening.polynomials = opening.decoder.advance(&mut self.peers);
                self.searches = opening.decoder.searches;
            }
            (_, Round::Nonces) => return,
            (Stage::Nonces(opening), Round::Shares) => opening.early.push((from, packet.row)),
            (Stage::Shares(combiner), Round::Shares) => {
                combiner.add(from, &packet.row, &mut self.peers);
            }
        }
        self.advance();
    }

    /// All that we have to say to a peer so far, also after finishing. Nothing for ourselves.
    pub fn packets_for(&self, to: u8) -> Vec<Packet> {
        self.outgoing.iter().filter_map(|outgoing| outgoing.packet_for(to)).collect()
    }

    /// For how many rounds our row is ready. When this rises there is something to send.
    pub fn rounds_ready(&self) -> u8 {
        self.outgoing.len() as u8
    }

    /// One verified signature for each message, once the batch has finished.
    pub fn signatures(&self) -> Option<&[[u8; 64]]> {
        match &self.state {
            State::Signing(_) | State::Corrupted => None,
            State::Finished(signatures) => Some(signatures),
        }
    }

    /// Whether two calculations of our nonce points or shares differed, which takes a fault in the
    /// memory or the processor. They are then never sent, and the process should end.
    pub fn is_corrupted(&self) -> bool {
        matches!(self.state, State::Corrupted)
    }

    /// The sites caught lying. Rows that were not needed are not checked, so there may be more.
    /// This is for our own use: a tag proves nothing to a third site.
    pub fn liars(&self) -> Vec<u8> {
        self.peers.liars.iter().collect()
    }

    /// How often round 1 had to search for a quorum: once with no liars, and at most 2f+1 times.
    pub fn searches(&self) -> usize {
        self.searches
    }

    /// Starts round 2 if it may start, and ends it if it can end.
    fn advance(&mut self) {
        let State::Signing(signing) = &mut self.state else { return };
        let Signing { share, id, stage, .. } = &mut **signing;
        if let Stage::Nonces(opening) = stage
            && let Some(combiner) = opening.respond(share, &mut self.peers)
        {
            // The messages are compared last, so that a change after round 1 cannot get past both.
            let (row, messages) = (combiner.own_row(), &opening.messages);
            if combiner.own_row_again(share, messages, &opening.nonces).as_ref() != Some(&row)
                || BatchId::new(&share.nonce_inputs(messages)) != *id
            {
                self.state = State::Corrupted;
                return;
            }
            self.outgoing.push(Outgoing::new(share, id, Round::Shares, row));
            *stage = Stage::Shares(Box::new(combiner));
        }
        if let Stage::Shares(combiner) = stage
            && let Some(signatures) = combiner.advance(share, &mut self.peers)
        {
            self.state = State::Finished(signatures);
        }
    }
}

impl Opening {
    /// Makes our shares, if round 1 has ended and the messages are committed.
    fn respond(&mut self, share: &Share, peers: &mut Peers) -> Option<Combiner> {
        let committed = self.committed.take_if(|_| self.polynomials.is_some())?;
        let polynomials = self.polynomials.take()?;
        let Self { messages, nonces, weight_seed, .. } = self;
        let mut combiner =
            Combiner::new(committed, share, messages, nonces, polynomials, weight_seed);
        for (from, row) in &self.early {
            combiner.add(*from, row, peers);
        }
        Some(combiner)
    }
}

impl fmt::Debug for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Batch")
            .field("rounds_ready", &self.rounds_ready())
            .field("finished", &self.signatures().is_some())
            .field("liars", &self.liars())
            .finish_non_exhaustive()
    }
}
