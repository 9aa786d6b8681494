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
        Polynomials::ByRow(rows) => rows.at_zero = rows.simd.combine(&[2], &[&rows.at_zero]),
    };
    for simd in Simd::detect().map(Some).chain([None]) {
        assert_eq!(outcome(after(simd, |_| {})), (2, false));
        assert_eq!(outcome(after(simd, |opening| opening.messages[1][2] ^= 4)), (1, true));
        assert_eq!(outcome(after(simd, move_points)), (1, true));
    }
}

#[test]
fn no_nonce_point_is_sent_after_a_bit_has_flipped_in_a_seed() {
    for (simd, copy) in Simd::detect().map(Some).chain([None]).flat_map(|it| [(it, 0), (it, 1)]) {
        let [batch, ..] = three_sites([None; 3]);
        let State::Signing(signing) = batch.state else { panic!("it has finished") };
        let mut share = Arc::into_inner(signing.share).unwrap();
        share.seeds[copy].flip_a_bit();
        let batch = Batch::new(share.into(), vec![vec![1]], simd, &mut rand::rng());
        assert_eq!((batch.packets_for(2), batch.is_corrupted()), (vec![], true));
    }
}

#[test]
fn sites_with_and_without_simd_make_the_same_signatures() {
    let mut batches = three_sites([Simd::get(), None, Simd::detect().last()]);
    batches.iter_mut().for_each(|batch| batch.commit(Committed::by_finalized_block()));
    for (from, to) in (0..18).map(|turn| (turn / 3 % 3, turn % 3)) {
        for packet in batches[from].packets_for(to as u8 + 1) {
            batches[to].receive(from as u8 + 1, packet);
        }
    }
    let [first, second, third] = batches.each_ref().map(|batch| batch.signatures().unwrap());
    assert!(first == second && first == third);
}

/// Whether the writable memory of this process holds any half of the `inverted` secrets.
fn is_in_memory(inverted: &[[u8; 32]]) -> bool {
    use std::os::unix::fs::FileExt as _;
    let halves = Vec::from_iter(inverted.as_flattened().as_chunks::<16>().0.iter());
    let (memory, mut buffer) = (std::fs::File::open("/proc/self/mem").unwrap(), vec![0; 1 << 16]);
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
    let ranges = maps.lines().filter_map(|line| line.split_once(" rw")?.0.split_once('-'));
    let address = |text| u64::from_str_radix(text, 16).unwrap();
    ranges.flat_map(|(start, end)| (address(start)..address(end)).step_by(1 << 15)).any(|at| {
        let read = memory.read_at(&mut buffer, at).unwrap_or(0);
        let is_half =
            |word: &[u8]| halves.iter().any(|it| it.iter().zip(word).all(|(a, b)| !a == *b));
        buffer[..read].windows(16).step_by(8).any(is_half)
    })
}

/// Each nonce, and its multiple by which its point is checked, with their bits inverted.
fn inverted_nonces(share: &Share, messages: &[Vec<u8>]) -> Vec<[u8; 32]> {
    with_clean_stack(|| {
        let nonces = share.seeds[0].nonces(&share.nonce_inputs(messages), None);
        let both = nonces.iter().flat_map(|it| [*it, it * own_nonces::second_base().invert()]);
        both.map(|secret| secret.to_bytes().map(|byte| !byte)).collect()
    })
}

/// A nonce and the share of the signature that was sent with it give the share of the key.
#[test]
fn no_nonce_is_left_in_memory_once_its_signature_share_is_made() {
    let shares = with_clean_stack(|| {
        three_sites([None; 3]).map(|batch| match batch.state {
            State::Signing(signing) => signing.share,
            _ => panic!("it has finished"),
        })
    });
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
