//! Round 1: our nonce points, and then our answer under those that a quorum has agreed on.

use septet_simd::{Simd, p256::Encoded};
use zeroize::Zeroizing;

use super::answer::{self, Challenge};
use super::{P256, Share, curve::halves, equation::Equation, own_points, round2::Combiner, sums};
use crate::sign::{Committed, Decoder, FirstRound, Peers, Row, Scheme};
use crate::{Group, curve::Curve};

impl Scheme for P256 {
    type FirstRound = Nonces;

    fn signers(group: Group) -> u8 {
        group.quorum()
    }
}

pub struct Nonces {
    simd: Option<Simd>,
    decoder: Decoder<P256>,
    group: Group,
    /// The first quorum is tried in lanes. If a site of that has lied, the decoder does the work.
    has_tried_lanes: bool,
    nonce_points: Option<Vec<Encoded>>,
}

impl Nonces {
    fn whole_rows(&mut self, peers: &Peers) -> Option<Vec<Encoded>> {
        let simd = self.simd.filter(|_| !self.has_tried_lanes)?;
        let rows = self.decoder.first_quorum(peers)?;
        self.has_tried_lanes = true;
        sums::nonce_points(simd, self.group, &rows).inspect(|_| self.decoder.searches += 1)
    }
}

impl FirstRound<P256> for Nonces {
    type Second = Combiner;

    fn start(share: &Share, inputs: &[[u8; 32]], simd: Option<Simd>) -> Option<(Self, Row)> {
        let row: Row = own_points::make(share, inputs, simd)?.iter().flat_map(halves).collect();
        let group = share.sharing().group();
        let decoder = Decoder::new(group, share.site(), Vec::new(), row.clone());
        Some((Self { simd, decoder, group, has_tried_lanes: false, nonce_points: None }, row))
    }

    fn decoder(&mut self) -> &mut Decoder<P256> {
        &mut self.decoder
    }

    fn advance(&mut self, peers: &mut Peers) -> bool {
        let whole = self.whole_rows(peers);
        self.nonce_points =
            whole.or_else(|| Some(P256::encode_each(&self.decoder.advance(peers)?.at_zero)));
        self.nonce_points.is_some()
    }

    /// Rule 11: an answer with one wrong bit in any factor shows a_i, and with it the key.
    fn respond(
        &mut self,
        _: Committed,
        share: &Share,
        messages: &[Vec<u8>],
        weights: Vec<u128>,
    ) -> Option<(Combiner, Row)> {
        let points = self.nonce_points.take()?;
        let [(challenges, row), (_, again)] = [0, 1].map(|copy| {
            let challenges = Challenge::for_each(messages, &points);
            let row = Zeroizing::new(answer::row(share, copy, messages, &challenges, self.simd));
            (challenges, row)
        });
        (row == again).then_some(())?;
        let equation = Equation::new(self.simd, points, challenges, weights)?;
        Some((Combiner::new(share, equation, &row)?, row.to_vec()))
    }
}
