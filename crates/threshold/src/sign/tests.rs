//! Faults in the memory between the rounds. These tests reach into a batch to plant them.

use super::*;
use crate::{OneTimeSecret, Resharing};
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;

/// Site 1 of four ends round 1, suffers `fault`, and is told to go on.
fn after(fault: impl FnOnce(&mut Opening)) -> Batch {
    let rng = &mut rand::rng();
    let secrets = [(); 4].map(|()| OneTimeSecret::generate(rng));
    let recipients = secrets.iter().map(OneTimeSecret::public).collect();
    let resharing = Resharing { cluster: [0; 32], number: 1, recipients, previous: None };
    let dealings = [1, 2].map(|site| (site, resharing.deal(site, None, rng).unwrap()));
    let sharing = resharing.combine(&dealings).unwrap();
    let [mut batch, second, third] = [1, 2, 3].map(|site: u8| {
        let summands = resharing.receive(&dealings, site, &secrets[usize::from(site) - 1]);
        let share = Share::load(&sharing, site, &summands.unwrap()).unwrap();
        Batch::start(share.into(), vec![b"one".to_vec(), b"two".to_vec()], rng)
    });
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
    assert_eq!(outcome(after(|_| {})), (2, false));
    assert_eq!(outcome(after(|opening| opening.messages[1][2] ^= 4)), (1, true));
    let move_point = |opening: &mut Opening| {
        opening.polynomials.as_mut().unwrap().at_zero[1] += ED25519_BASEPOINT_POINT;
    };
    assert_eq!(outcome(after(move_point)), (1, true));
}
