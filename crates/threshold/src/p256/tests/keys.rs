//! Making a key, refreshing it, and signing with nobody hostile.

use p256::{ProjectivePoint, elliptic_curve::scalar::IsHigh};

use super::super::{Dealing, Resharing, answer::Challenge, curve::concat, curve::halves};
use super::*;
use crate::sign::tests::{is_in_memory, opened, reshared, shares};
use crate::{Ed25519, Error, Flaw, with_clean_stack};

#[test]
fn a_refresh_keeps_the_key_and_changes_the_shares_and_the_nonces() {
    let old = shares::<P256>(7, &mut rng(1));
    let new = reshared(7, &old, &mut rng(2));
    let [before, after] = [&old, &new].map(|it| Transcript::new(it, messages(1)).signatures[0]);
    assert_eq!(old[0].sharing().public_key(), new[0].sharing().public_key());
    assert!(old.iter().zip(&new).all(|(old, new)| old.secret[0] != new.secret[0]));
    assert_ne!(halves(&before)[0], halves(&after)[0]);
}

#[test]
fn a_signature_has_the_low_s_and_is_the_same_in_any_batch() {
    let shares = shares::<P256>(4, &mut rng(3));
    let signatures = Transcript::new(&shares, messages(40)).signatures;
    assert!(signatures.iter().all(|it| !bool::from(scalar(&halves(it)[1]).is_high())));
    assert_eq!(Transcript::new(&shares, messages(40).split_off(39)).signatures, signatures[39..]);
    assert!(Transcript::new(&shares, vec![]).signatures.is_empty());
}

/// A release that derived other nonces or masks under the same tags would make honest sites lie.
#[test]
fn the_derivations_are_pinned() {
    let shares = shares::<P256>(7, &mut rng(4));
    let truth = Transcript::new(&shares, messages(2));
    let pin = |bytes: &[u8]| blake3::hash(bytes).to_hex()[..32].to_owned();
    let packets = borsh::to_vec(&truth.batches[0].packets_for(2)).unwrap();
    // Signatures are part of a version's root, so unlike the packets they may never change.
    assert_eq!(
        [pin(&packets), pin(truth.signatures.as_flattened())],
        ["29d9d1561f2e7e43254bc6d8ec61fb3f", "8314f590f4d52e8c636d583946ac17f7"]
    );
}

#[test]
fn nothing_is_answered_before_the_commit_or_to_the_rows_of_another_batch() {
    let shares = shares::<P256>(4, &mut rng(5));
    let truth = Transcript::new(&shares, messages(1));
    let start = |messages| Batch::start(shares[0].clone(), messages, &mut rng(0));
    let (mut early, mut other) = (start(messages(1)), start(vec![b"other".to_vec()]));
    other.commit(Committed::by_finalized_block());
    for batch in [&mut early, &mut other] {
        (2..=4).for_each(|from| batch.receive(from, truth.packet(Round::Nonces, from, 1)));
        assert_eq!((batch.rounds_ready(), batch.liars()), (1, vec![]));
    }
}

fn dealt(dealings: &[(u8, Dealing)]) -> ProjectivePoint {
    let pieces = dealings.iter().flat_map(|(_, dealing)| &dealing.pieces);
    pieces.map(|piece| P256::decode(&piece.point).unwrap()).sum()
}

/// The dealer takes the others' sum for R, and deals -h/r. Then (r, r) signs h under the plain sum.
#[test]
fn rule_7_the_last_dealer_owns_a_signature_unless_the_key_is_shifted() {
    let (resharing, secrets) = opened::<P256>(7, &mut rng(6));
    let deal = |site| (site, resharing.deal(site, None, &mut rng(site.into())).unwrap());
    let mut dealings = vec![deal(1), deal(2)];
    let forged = messages(1);
    let Challenge { h, r } = Challenge::for_each(&forged, &[P256::encode(&dealt(&dealings))])[0];
    dealings.push((3, resharing.deal_value(3, &(-h * over(r))).unwrap()));
    resharing.check(3, &dealings[2].1, 1, &secrets[0]).unwrap();

    let signature = concat([P256::scalar_to_bytes(&r); 2]);
    assert!(verifies(&P256::encode(&dealt(&dealings)), &forged[0], &signature));
    assert!(!verifies(&resharing.combine(&dealings).unwrap().public_key(), &forged[0], &signature));
}

#[test]
fn rule_8_a_dealing_for_one_key_serves_for_no_other() {
    let (first, secrets) = opened::<Ed25519>(4, &mut rng(7));
    let [second, third]: [Resharing; 2] = [1, 2].map(|key| first.for_key(key, None));
    let mut dealing = second.deal(2, None, &mut rng(8)).unwrap();
    second.check(2, &dealing, 1, &secrets[0]).unwrap();
    dealing.label = third.deal(2, None, &mut rng(9)).unwrap().label;
    let refusal = Error::BadDealing { dealer: 2, flaw: Flaw::Undecryptable };
    assert_eq!(third.check(2, &dealing, 1, &secrets[0]), Err(refusal));
    assert_ne!(second.digest(), first.for_key::<Ed25519>(1, None).digest());
}

/// A dealer knows its own summands of the others' dealings, and so can make its own share zero.
#[test]
fn zero_is_a_point_and_what_is_off_the_curve_is_not() {
    let points = [Scalar::ONE, Scalar::ZERO, -Scalar::ONE].map(|it| P256::mul_base(&it));
    assert_eq!(points[..2], [ProjectivePoint::GENERATOR, ProjectivePoint::IDENTITY]);
    for (mut bytes, point) in P256::encode_each(&points).into_iter().zip(points) {
        assert_eq!(P256::decode_strictly(&bytes), Some(point));
        bytes[63] ^= 1;
        assert_eq!(P256::decode(&bytes), None);
    }
}

/// A site's nonces k and its first a, in both orders of their bytes, with their bits inverted.
fn inverted_secrets(truth: &Transcript) -> Vec<[u8; 32]> {
    let share = truth.share(1);
    let nonces = share.seeds[0].nonces::<P256>(&share.nonce_inputs(&truth.messages), None);
    let secrets = nonces.iter().copied().chain([truth.mask(1, 0)]);
    let inverted = secrets.map(|secret| P256::scalar_to_bytes(&secret).map(|byte| !byte));
    inverted.flat_map(|it| [it, std::array::from_fn(|index| it[31 - index])]).collect()
}

#[test]
fn no_nonce_or_mask_is_left_in_memory() {
    // The longer batch makes its points in lanes.
    [(1, 10), (11, 11)].into_iter().for_each(leaves_no_secret);
}

fn leaves_no_secret((count, seed): (usize, u64)) {
    let shares = shares::<P256>(4, &mut rng(seed));
    let truth = Transcript::new(&shares, messages(count));
    let inverted = with_clean_stack(|| inverted_secrets(&truth));
    let mut batch = Batch::start(shares[0].clone(), messages(count), &mut rng(0));
    assert!(!is_in_memory(&inverted));
    (2..=3).for_each(|from| batch.receive(from, truth.packet(Round::Nonces, from, 1)));
    batch.commit(Committed::by_finalized_block());
    assert_eq!((batch.rounds_ready(), is_in_memory(&inverted)), (2, false));
    let planted = std::hint::black_box(Box::new(inverted[0].map(|byte| !byte)));
    assert!(is_in_memory(&inverted), "the search misses {planted:p}");
}
