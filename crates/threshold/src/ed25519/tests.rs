//! Tests that reach into a batch, to plant a fault in its memory or to choose its arithmetic.

use std::sync::Arc;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use septet_simd::Simd;

use super::{Ed25519, own_nonces, polynomials::Polynomials};
use crate::sign::tests::{after, is_in_memory, shares, three_sites};
use crate::{Batch, Committed, Share, with_clean_stack};

#[test]
fn no_share_is_sent_after_a_nonce_point_has_changed_between_the_rounds() {
    for simd in Simd::detect().map(Some).chain([None]) {
        let outcome =
            after::<Ed25519>(simd, |_, round| match round.polynomials.as_mut().unwrap() {
                Polynomials::ByPosition(accepted) => accepted.at_zero[1] += ED25519_BASEPOINT_POINT,
                Polynomials::ByRow(rows) => {
                    rows.at_zero = rows.simd.combine(&[2], &[&rows.at_zero])
                }
            });
        assert_eq!(outcome, (1, true));
    }
}

#[test]
fn sites_with_and_without_simd_make_the_same_signatures() {
    let mut batches = three_sites::<Ed25519>([Simd::get(), None, Simd::detect().last()]);
    batches.iter_mut().for_each(|batch| batch.commit(Committed::by_finalized_block()));
    for (from, to) in (0..18).map(|turn| (turn / 3 % 3, turn % 3)) {
        for packet in batches[from].packets_for(to as u8 + 1) {
            batches[to].receive(from as u8 + 1, packet);
        }
    }
    let [first, second, third] = batches.each_ref().map(|batch| batch.signatures().unwrap());
    assert!(first == second && first == third);
}

/// Each nonce, and its multiple by which its point is checked, with their bits inverted.
fn inverted_nonces(share: &Share, messages: &[Vec<u8>]) -> Vec<[u8; 32]> {
    with_clean_stack(|| {
        let nonces = share.seeds[0].nonces::<Ed25519>(&share.nonce_inputs(messages), None);
        let both = nonces.iter().flat_map(|it| [*it, it * own_nonces::second_base().invert()]);
        both.map(|secret| secret.to_bytes().map(|byte| !byte)).collect()
    })
}

/// A nonce and the share of the signature that was sent with it give the share of the key.
#[test]
fn no_nonce_is_left_in_memory_once_its_signature_share_is_made() {
    let shares = with_clean_stack(|| shares::<Ed25519>(4, &mut rand::rng()));
    for count in [1, 2, 11] {
        let messages = Vec::from_iter((0..count).map(|number| vec![number, count]));
        let inverted = inverted_nonces(&shares[0], &messages);
        let start =
            |share: &Arc<Share>| Batch::start(share.clone(), messages.clone(), &mut rand::rng());
        let [second, third, mut batch] = [&shares[1], &shares[2], &shares[0]].map(start);
        batch.receive(2, second.packets_for(1).remove(0));
        batch.receive(3, third.packets_for(1).remove(0));
        batch.commit(Committed::by_finalized_block());
        assert_eq!(batch.rounds_ready(), 2);
        assert!(!is_in_memory(&inverted), "a nonce of a batch of {count} is left");
    }
    let _batch = Batch::start(shares[0].clone(), vec![vec![9]], &mut rand::rng());
    let nonce = inverted_nonces(&shares[0], &[vec![9]])[0];
    assert!(is_in_memory(&[nonce]), "the search finds no nonce that is in use");
}
