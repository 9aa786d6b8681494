//! Round 1: in SIMD lanes while the first quorum is honest, and otherwise position by position.

use curve25519_dalek::Scalar;
use septet_simd::{Points, Simd};
use zeroize::Zeroizing;

use super::own_nonces::{OwnNonces, OwnPoints};
use super::{Ed25519, nonce_rows::NonceRows, polynomials::Polynomials, round2::Combiner};
use crate::sign::{Committed, Decoder, FirstRound, Peers, Row, Scheme};
use crate::{Group, Share};

/// Without AVX-512, dalek signs a shorter batch faster.
const MIN_FOR_AVX2: usize = 2;

impl Scheme for Ed25519 {
    type FirstRound = Nonces;

    fn signers(group: Group) -> u8 {
        group.threshold()
    }

    fn simd_for(messages: usize) -> Option<Simd> {
        Simd::get().filter(|simd| simd.is_avx512() || messages >= MIN_FOR_AVX2)
    }
}

pub struct Nonces {
    group: Group,
    nonces: Zeroizing<Vec<Scalar>>,
    /// Taken for the first quorum. If a site of that has lied, dalek does all the work.
    own_in_lanes: Option<(Simd, Points)>,
    decoder: Decoder<Ed25519>,
    pub(super) polynomials: Option<Polynomials>,
}

impl Nonces {
    /// Tries the first quorum, once, at all positions together.
    fn whole_rows(&mut self, peers: &Peers) -> Option<Polynomials> {
        let rows = self.decoder.first_quorum(peers)?;
        let (simd, own) = self.own_in_lanes.take()?;
        let rows = NonceRows::new(simd, self.group, own, &rows)?;
        self.decoder.searches += 1;
        Some(Polynomials::ByRow(rows))
    }
}

impl FirstRound<Ed25519> for Nonces {
    type Second = Combiner;

    fn start(share: &Share, inputs: &[[u8; 32]], simd: Option<Simd>) -> Option<(Self, Row)> {
        let OwnNonces { nonces, points, row } = OwnNonces::new(share, inputs, simd)?;
        let (own, own_in_lanes) = match points {
            OwnPoints::Plain(points) => (points, None),
            OwnPoints::InLanes(simd, points) => (Vec::new(), Some((simd, points))),
        };
        let group = share.sharing().group();
        let decoder = Decoder::new(group, share.site(), own, row.clone());
        Some((Self { group, nonces, own_in_lanes, decoder, polynomials: None }, row))
    }

    fn decoder(&mut self) -> &mut Decoder<Ed25519> {
        &mut self.decoder
    }

    fn advance(&mut self, peers: &mut Peers) -> bool {
        let whole = self.whole_rows(peers);
        self.polynomials =
            whole.or_else(|| self.decoder.advance(peers).map(Polynomials::ByPosition));
        self.polynomials.is_some()
    }

    fn respond(
        &mut self,
        committed: Committed,
        share: &Share,
        messages: &[Vec<u8>],
        weights: Vec<u128>,
    ) -> Option<(Combiner, Row)> {
        let polynomials = self.polynomials.take()?;
        let combiner =
            Combiner::new(committed, share, messages, &self.nonces, polynomials, weights);
        let row = combiner.own_row();
        (combiner.own_row_again(share, messages, &self.nonces)? == row).then_some((combiner, row))
    }
}
