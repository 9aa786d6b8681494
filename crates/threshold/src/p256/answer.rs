//! This site's row of round 2. It is all that touches the share, and runs in constant time.

use p256::Scalar;
use septet_simd::Simd;
use sha2::{Digest, Sha256};

use super::curve::{halves, modulo_order, reduce_sum};
use super::{P256, Share};
use crate::{curve::Curve, hash, poly, sign::Row};

/// What a signature is for: the message's hash h, and r from its nonce point.
#[derive(Clone, Copy)]
pub(super) struct Challenge {
    pub h: Scalar,
    pub r: Scalar,
}

impl Challenge {
    pub fn for_each(messages: &[Vec<u8>], nonce_points: &[[u8; 64]]) -> Vec<Self> {
        let challenge = |(message, point)| Self {
            h: modulo_order(Sha256::digest(message)),
            r: modulo_order(halves(point)[0]),
        };
        messages.iter().zip(nonce_points).map(challenge).collect()
    }
}

/// Names the polynomials that mask an answer.
pub(super) struct Masks([u8; 32]);

impl Masks {
    /// Rule 9: they cover r, so answers under two views of round 1 have only k and x in common.
    pub fn for_each(nonce_inputs: &[[u8; 32]], challenges: &[Challenge]) -> Vec<Self> {
        let rs = Vec::from_iter(challenges.iter().map(|it| P256::scalar_to_bytes(&it.r)));
        let parts = Vec::from_iter(nonce_inputs.iter().zip(&rs).map(|(input, r)| [&input[..], r]));
        septet_simd::hash::derive_each(hash::MASKS, &parts).into_iter().map(Self).collect()
    }

    /// That of a is the first. Then come, by turns, one of z's terms and one of y's.
    pub fn input(&self, number: u8) -> [u8; 32] {
        let mut input = self.0;
        input[0] = number;
        input
    }
}

/// Our w and u for each message, from one `copy` of the share and the seeds. The nonces are derived
/// again, so a batch holds no secret between its rounds.
pub(super) fn row(
    share: &Share,
    copy: usize,
    messages: &[Vec<u8>],
    challenges: &[Challenge],
    simd: Option<Simd>,
) -> Row {
    let (group, seeds) = (share.sharing().group(), &share.seeds[copy]);
    let (faults, scale) = (group.faults(), poly::nonce_scale::<P256>(group));
    let answer = |((masks, challenge), input): ((&Masks, &Challenge), &[u8; 32])| {
        let a = reduce_sum(&seeds.mask([(1, masks.input(0))], simd));
        // Rule 10: f terms of degree f, times i^f down to i, cover every coefficient that f sites lack.
        let [z, y] = [1, 2].map(|first| {
            let power = |term: u8| u16::from(seeds.site).pow((faults - term).into());
            let terms = (0..faults).map(|term| (power(term), masks.input(first + 2 * term)));
            reduce_sum(&seeds.mask(terms, simd))
        });
        let w = a * scale * seeds.value::<P256>(input, simd) + z;
        let u = a * (challenge.h + challenge.r * share.secret[copy]) + y;
        [w, u].map(|half| P256::scalar_to_bytes(&half))
    };
    let inputs = share.nonce_inputs(messages);
    let masks = Masks::for_each(&inputs, challenges);
    masks.iter().zip(challenges).zip(&inputs).flat_map(answer).collect()
}
