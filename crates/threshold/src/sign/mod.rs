//! Deterministic signing in two rounds, in batches: who has said what, and what may be said when.
//!
//! Round 1 agrees on a nonce point for each message, and round 2 sends shares of the signatures.
//! Their arithmetic is the [`Scheme`]'s.

mod packet;
mod peers;
mod round1;
mod scheme;
#[cfg(test)]
pub(crate) mod tests;

use std::{fmt, sync::Arc};

use rand_core::CryptoRng;
use septet_simd::Simd;
use zeroize::Zeroizing;

use crate::{group::Sites, share::Share, with_clean_stack};
use packet::{BatchId, Outgoing};
pub use packet::{Packet, Round};
pub use scheme::{Committed, Scheme};
pub(crate) use {
    packet::Row,
    peers::{Peers, quorums},
    round1::{ByPosition, Decoder},
    scheme::{FirstRound, SecondRound},
};

/// One site signing one list of messages.
///
/// It may be dropped and started again at any time, and will then say exactly the same. Once it
/// has finished it keeps only its own two rows and the signatures, and lets go of the share.
pub struct Batch<C: Scheme> {
    outgoing: Vec<Outgoing>,
    peers: Peers,
    searches: usize,
    state: State<C>,
}

enum State<C: Scheme> {
    Signing(Box<Signing<C>>),
    Finished(Vec<[u8; 64]>),
    /// See [`Batch::is_corrupted`].
    Corrupted,
}

struct Signing<C: Scheme> {
    share: Arc<Share<C>>,
    id: BatchId,
    len: usize,
    /// The sites whose place in each round is taken.
    heard: [Sites; 2],
    stage: Stage<C>,
}

enum Stage<C: Scheme> {
    Nonces(Box<Opening<C>>),
    Shares(Box<<C::FirstRound as FirstRound<C>>::Second>),
}

/// What is needed until our own shares are made.
struct Opening<C: Scheme> {
    messages: Vec<Vec<u8>>,
    weight_seed: Zeroizing<[u8; 32]>,
    round: C::FirstRound,
    has_ended: bool,
    committed: Option<Committed>,
    /// Rows of round 2 that came before we could use them.
    early: Vec<(u8, Row)>,
}

impl<C: Scheme> Batch<C> {
    /// Makes our row of round 1, which is safe to send for any messages. The randomness serves
    /// only to check the peers' shares, and has no effect on the signatures.
    pub fn start(share: Arc<Share<C>>, messages: Vec<Vec<u8>>, rng: &mut impl CryptoRng) -> Self {
        let simd = C::simd_for(messages.len());
        with_clean_stack(|| Self::new(share, messages, simd, rng))
    }

    fn new(
        share: Arc<Share<C>>,
        messages: Vec<Vec<u8>>,
        simd: Option<Simd>,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let inputs = share.nonce_inputs(&messages);
        let Some((mut round, row)) = C::FirstRound::start(&share, &inputs, simd) else {
            let (outgoing, peers) = Default::default();
            return Self { outgoing, peers, searches: 0, state: State::Corrupted };
        };
        // Hashed last, so that the row is for no batch at all if an input has changed meanwhile.
        let id = BatchId::new(&share, &inputs);
        let outgoing = vec![Outgoing::new(&share, &id, Round::Nonces, row)];
        let mut weight_seed = Zeroizing::new([0; 32]);
        rng.fill_bytes(&mut weight_seed[..]);
        let stage = Stage::Nonces(Box::new(Opening {
            messages,
            weight_seed,
            has_ended: inputs.is_empty() && round.advance(&mut Peers::default()),
            round,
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
            with_clean_stack(|| self.advance());
        }
    }

    /// Takes a packet of either round, in any order. Only a site's first authentic packet of each
    /// round counts. Any other is ignored, and is held against nobody.
    pub fn receive(&mut self, from: u8, packet: Packet) {
        // Many packets come after the end, and cleaning the stack is all that they would cost.
        if let State::Signing(_) = self.state {
            with_clean_stack(|| self.take(from, packet));
        }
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
        if packet.row.len() != signing.len * C::WORDS {
            self.peers.liars.insert(from);
            return;
        }
        match (&mut signing.stage, packet.round) {
            (Stage::Nonces(opening), Round::Nonces) if !opening.has_ended => {
                opening.round.decoder().add(from, packet.row);
                opening.has_ended = opening.round.advance(&mut self.peers);
                self.searches = opening.round.decoder().searches;
            }
            (_, Round::Nonces) => return,
            (Stage::Nonces(opening), Round::Shares) => opening.early.push((from, packet.row)),
            (Stage::Shares(combiner), Round::Shares) => {
                combiner.add(from, &packet.row, &mut self.peers);
            }
        }
        self.advance();
    }

    /// For each round, the fewest further packets with which it could end, unless it needs no more.
    pub fn lacks(&self) -> [Option<usize>; 2] {
        let State::Signing(signing) = &self.state else { return [None; 2] };
        let group = signing.share.sharing().group();
        let lacks = |sites: u8, heard: Sites| {
            usize::from(sites - 1).saturating_sub(heard.iter().count()).max(1)
        };
        let is_open = matches!(&signing.stage, Stage::Nonces(opening) if !opening.has_ended);
        [
            is_open.then(|| lacks(group.quorum(), signing.heard[0])),
            Some(lacks(C::signers(group), signing.heard[1])),
        ]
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
            && let Some(committed) = opening.committed.take_if(|_| opening.has_ended)
        {
            let Opening { messages, weight_seed, round, early, .. } = &mut **opening;
            let weights = weights(weight_seed, messages.len());
            let response = round.respond(committed, share, messages, weights);
            // The messages are compared last, so that a change after round 1 cannot get past both.
            let unchanged = BatchId::new(share, &share.nonce_inputs(messages)) == *id;
            let Some((mut combiner, row)) = response.filter(|_| unchanged) else {
                self.state = State::Corrupted;
                return;
            };
            early.iter().for_each(|(from, row)| combiner.add(*from, row, &mut self.peers));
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

/// 128 secret bits for each position but the first. That one may be 1, since an error there alone
/// cannot cancel, and this makes a batch of one free to fold.
fn weights(seed: &[u8; 32], count: usize) -> Vec<u128> {
    let mut bytes = vec![0; 16 * count.saturating_sub(1)];
    blake3::Hasher::new_keyed(seed).finalize_xof().fill(&mut bytes);
    let random = bytes.as_chunks().0.iter().map(|chunk| u128::from_le_bytes(*chunk));
    [1].into_iter().chain(random).collect()
}

impl<C: Scheme> fmt::Debug for Batch<C> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Batch")
            .field("rounds_ready", &self.rounds_ready())
            .field("finished", &self.signatures().is_some())
            .field("liars", &self.liars())
            .finish_non_exhaustive()
    }
}
