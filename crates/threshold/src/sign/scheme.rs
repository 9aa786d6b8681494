//! What a batch needs of a signature scheme: the arithmetic of its two rounds.

use septet_simd::Simd;

use super::{Decoder, Peers, Row};
use crate::{Group, curve::Curve, share::Share};

/// The caller's word that a batch's messages may be signed. Round 2 cannot start without it.
#[derive(Debug)]
pub struct Committed(());

impl Committed {
    /// Rule 6: call this only for messages that this replica itself derived from finalized blocks.
    pub fn by_finalized_block() -> Self {
        Self(())
    }
}

/// A curve, with a way to sign on it in two rounds.
pub trait Scheme: Curve {
    /// A site's state until it has made its row of round 2.
    type FirstRound: FirstRound<Self>;

    /// How many sites' shares make a signature.
    fn signers(group: Group) -> u8;

    /// The instructions with which so many messages are signed fastest.
    fn simd_for(_messages: usize) -> Option<Simd> {
        Simd::get()
    }
}

pub trait FirstRound<C: Curve>: Sized + Send + Sync {
    type Second: SecondRound<C>;

    /// Makes our nonce points. Gives nothing if two calculations of them differ.
    fn start(share: &Share<C>, inputs: &[[u8; 32]], simd: Option<Simd>) -> Option<(Self, Row)>;

    /// Where the peers' rows go.
    fn decoder(&mut self) -> &mut Decoder<C>;

    /// Decodes as far as the rows allow. Once it has said that the round has ended, only
    /// [`Self::respond`] is called.
    fn advance(&mut self, peers: &mut Peers) -> bool;

    /// Makes our row of round 2. Gives nothing if two calculations of it differ. The secret
    /// `weights`, one for each message, fold all the signatures into one equation.
    fn respond(
        &mut self,
        committed: Committed,
        share: &Share<C>,
        messages: &[Vec<u8>],
        weights: Vec<u128>,
    ) -> Option<(Self::Second, Row)>;
}

pub trait SecondRound<C: Curve>: Send + Sync {
    /// Takes a peer's one authentic row, of the right length.
    fn add(&mut self, site: u8, row: &Row, peers: &mut Peers);

    /// The verified signatures, if the rows so far give them.
    fn advance(&mut self, share: &Share<C>, peers: &mut Peers) -> Option<Vec<[u8; 64]>>;
}
