//! Round 1: our nonce points, and then our answer under those that a quorum has agreed on.

use septet_simd::Simd;
use subtle::ConstantTimeEq as _;
use zeroize::Zeroizing;

use super::answer::{self, Challenge};
use super::{P256, Share, curve::halves, equation::Equation, round2::Combiner};
use crate::curve::Curve;
use crate::sign::{ByPosition, Committed, Decoder, FirstRound, Peers, Row, Scheme};

impl Scheme for P256 {
    type FirstRound = Nonces;
}

pub struct Nonces {
    simd: Option<Simd>,
    decoder: Decoder<P256>,
    accepted: Option<ByPosition<P256>>,
}

impl FirstRound<P256> for Nonces {
    type Second = Combiner;

    fn start(share: &Share, inputs: &[[u8; 32]], simd: Option<Simd>) -> Option<(Self, Row)> {
        let nonces = share.seeds[0].nonces::<P256>(inputs, simd);
        let points = Vec::from_iter(nonces.iter().map(P256::mul_base));
        bool::from(nonces.ct_eq(&share.seeds[1].nonces::<P256>(inputs, simd))).then_some(())?;
        let row: Row = P256::encode_each(&points).iter().flat_map(halves).collect();
        let decoder = Decoder::new(share.sharing().group(), share.site(), points, row.clone());
        Some((Self { simd, decoder, accepted: None }, row))
    }

    fn decoder(&mut self) -> &mut Decoder<P256> {
        &mut self.decoder
    }

    fn advance(&mut self, peers: &mut Peers) -> bool {
        self.accepted = self.decoder.advance(peers);
        self.accepted.is_some()
    }

    /// Rule 11: an answer with one wrong bit in any factor shows a_i, and with it the key.
    fn respond(
        &mut self,
        _: Committed,
        share: &Share,
        messages: &[Vec<u8>],
        weights: Vec<u128>,
    ) -> Option<(Combiner, Row)> {
        let points = self.accepted.take()?.at_zero;
        let encoded = P256::encode_each(&points);
        let [(challenges, row), (_, again)] = [0, 1].map(|copy| {
            let challenges = Challenge::for_each(messages, &encoded);
            let row = Zeroizing::new(answer::row(share, copy, messages, &challenges, self.simd));
            (challenges, row)
        });
        (row == again).then_some(())?;
        let equation = Equation::new(*share.point(0), points, challenges, weights);
        Some((Combiner::new(share, equation, &row)?, row.to_vec()))
    }
}
