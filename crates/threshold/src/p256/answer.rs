//! This site's row of round 2. It is all that touches the share, and runs in constant time.

use p256::Scalar;
use septet_simd::Simd;
use sha2::{Digest, Sha256};

use super::curve::{halves, modulo_order};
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

    /// The names of the polynomials that mask an answer: that of a, and then by turns one of z's
    /// terms and one of y's.
    ///
    /// Rule 9: they cover r, so answers under two views of round 1 have only k and x in common.
    pub fn mask_inputs(&self, nonce_input: &[u8; 32]) -> impl Iterator<Item = [u8; 32]> + use<> {
        let first = hash::public(hash::MASKS, &(nonce_input, P256::scalar_to_bytes(&self.r)));
        (0..=u8::MAX).map(move |number| {
            let mut input = first;
            input[0] = number;
            input
        })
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
    let group = share.sharing().group();
    let (site, scale) =
        (Scalar::from(u64::from(share.seeds[copy].site)), poly::nonce_scale::<P256>(group));
    let value = |input: [u8; 32]| share.seeds[copy].value::<P256>(&input, simd);
    let answer = |(input, challenge): ([u8; 32], &Challenge)| {
        let mut masks = challenge.mask_inputs(&input).map(value);
        let mut mask = || masks.next().expect("there are more than 2f+1 inputs");
        let a = mask();
        // Rule 10: f terms of degree f, times i to i^f, cover every coefficient that f sites lack.
        let add_term = |zeros: [Scalar; 2], _| zeros.map(|zero| (zero + mask()) * site);
        let [z, y] = (0..group.faults()).fold([Scalar::ZERO; 2], add_term);
        let w = a * scale * value(input) + z;
        let u = a * (challenge.h + challenge.r * share.secret[copy]) + y;
        [w, u].map(|half| P256::scalar_to_bytes(&half))
    };
    share.nonce_inputs(messages).into_iter().zip(challenges).flat_map(answer).collect()
}
