//! Tests that reach into a batch, to plant a fault in its memory or to choose its arithmetic.

use super::*;
use crate::{OneTimeSecret, Resharing};
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;

/// Sites 1 to 3 of four begin to sign eleven messages, each with its own choice of arithmetic.
fn three_sites(simd: [Option<Simd>; 3]) -> [Batch; 3] {
    let rng = &mut rand::rng();
    let secrets = [(); 4].map(|()| OneTimeSecret::generate(rng));
    let recipients = secrets.iter().map(OneTimeSecret::public).collect();
    let resharing = Resharing { cluster: [0; 32], number: 1, recipients, previous: None };
    let dealings = [1, 2].map(|site| (site, resharing.deal(site, None, rng).unwrap()));
    let sharing = resharing.combine(&dealings).unwrap();
    [1, 2, 3].map(|site: u8| {
        let summands = resharing.receive(&dealings, site, &secrets[usize::from(site) - 1]);
        let share = Share::load(&sharing, site, &summands.unwrap()).unwrap();
        let messages = (0..11).map(|number| vec![number; 3]).collect();
        Batch::new(share.into(), messages, simd[usize::from(site) - 1], rng)
    })
}

/// Site 1 ends round 1, suffers `fault`, and is told to go on.
fn after(simd: Option<Simd>, fault: impl FnOnce(&mut Opening)) -> Batch {
    let [mut batch, second, third] = three_sites([simd; 3]);
    batch.receive(2, second.packets_for(1).remove(0));
    batch.receive(3, third.packets_for(1).remove(0));
    let State::Signing(signing) = &mut batch.state else { panic!("it has finished") };
    let Stage::Nonces(opening) = &mut signing.stage else { panic!("round 2 has begun") };
    fault(opening);
    batch.commit(Committed::by_finalized_block());
    batch
}

#[test]
fn no_share_is_sent_after_a_message_or_a_nonce_point_has_changed_between_the_rounds() {
    let outcome = |batch: Batch| (batch.packets_for(2).len(), batch.is_corrupted());
    let move_points = |opening: &mut Opening| match opening.polynomials.as_mut().unwrap() {
        Polynomials::ByPosition(accepted) => accepted.at_zero[1] += ED25519_BASEPOINT_POINT,
        Polynomials::ByRow(rows) => {
            rows.at_zero = Simd::get().unwrap().combine(&[2], &[&rows.at_zero])
        }
    };
    for simd in [None, Simd::get()] {
        assert_eq!(outcome(after(simd, |_| {})), (2, false));
        assert_eq!(outcome(after(simd, |opening| opening.messages[1][2] ^= 4)), (1, true));
        assert_eq!(outcome(after(simd, move_points)), (1, true));
    }
}

#[test]
fn sites_with_and_without_simd_make_the_same_signatures() {
    let mut batches = three_sites([Simd::get(), None, Simd::get()]);
    batches.iter_mut().for_each(|batch| batch.commit(Committed::by_finalized_block()));
    for (from, to) in (0..18).map(|turn| (turn / 3 % 3, turn % 3)) {
        for packet in batches[from].packets_for(to as u8 + 1) {
            batches[to].receive(from as u8 + 1, packet);
        }
    }
    let [first, second, third] = batches.each_ref().map(|batch| batch.signatures().unwrap());
    assert!(first == second && first == third);
}
