//! Faults planted in a batch's memory, on either curve.

use super::*;
use crate::{Ed25519, OneTimeSecret, curve::Curve, generic::Resharing, p256::P256};

/// A key generation that is open, with every site's one-time secret.
pub fn opened<C: Curve>(n: u8, rng: &mut impl CryptoRng) -> (Resharing<C>, Vec<OneTimeSecret>) {
    let secrets = Vec::from_iter((0..n).map(|_| OneTimeSecret::generate(rng)));
    let recipients = secrets.iter().map(OneTimeSecret::public).collect();
    (Resharing { cluster: [0; 32], number: 1, recipients, previous: None }, secrets)
}

/// Every site's share of a new key.
pub fn shares<C: Curve>(n: u8, rng: &mut impl CryptoRng) -> Vec<Arc<Share<C>>> {
    reshared(n, &[], rng)
}

/// Every site's share after the last f+1 have dealt their `old` ones, if there are any.
pub fn reshared<C: Curve>(
    n: u8,
    old: &[Arc<Share<C>>],
    rng: &mut impl CryptoRng,
) -> Vec<Arc<Share<C>>> {
    let (mut resharing, secrets) = opened(n, rng);
    resharing.previous = old.first().map(|share| share.sharing().clone());
    resharing.number += resharing.previous.as_ref().map_or(0, |sharing| sharing.number());
    let deal = |site: u8| {
        let share = old.get(usize::from(site) - 1).map(Arc::as_ref);
        (site, resharing.deal(site, share, rng).unwrap())
    };
    let dealings = Vec::from_iter((n - n / 3..=n).map(deal));
    resharing.check(n, &dealings.last().unwrap().1, 1, &secrets[0]).unwrap();
    let sharing = resharing.combine(&dealings).unwrap();
    let sharing = borsh::from_slice(&borsh::to_vec(&sharing).unwrap()).unwrap();
    let load = |(site, secret)| {
        let summands = resharing.receive(&dealings, site, secret).unwrap();
        Arc::new(Share::load(&sharing, site, &summands).unwrap())
    };
    (1..).zip(&secrets).map(load).collect()
}

/// Sites 1 to 3 of four begin to sign eleven messages, each with its own choice of arithmetic.
pub fn three_sites<C: Scheme>(simd: [Option<Simd>; 3]) -> [Batch<C>; 3] {
    let mut shares = shares(4, &mut rand::rng()).into_iter();
    let messages = Vec::from_iter((0..11).map(|number| vec![number; 3]));
    simd.map(|simd| Batch::new(shares.next().unwrap(), messages.clone(), simd, &mut rand::rng()))
}

/// Site 1 ends round 1, suffers `fault`, and is told to go on. Gives the number of its rows, and
/// whether it has noticed.
pub fn after<C: Scheme>(
    simd: Option<Simd>,
    fault: impl FnOnce(&mut [Vec<u8>], &mut C::FirstRound),
) -> (usize, bool) {
    let [mut batch, second, third] = three_sites::<C>([simd; 3]);
    batch.receive(2, second.packets_for(1).remove(0));
    batch.receive(3, third.packets_for(1).remove(0));
    let State::Signing(signing) = &mut batch.state else { panic!("it has finished") };
    let Stage::Nonces(opening) = &mut signing.stage else { panic!("round 2 has begun") };
    fault(&mut opening.messages, &mut opening.round);
    batch.commit(Committed::by_finalized_block());
    (batch.packets_for(2).len(), batch.is_corrupted())
}

/// Whether the writable memory of this process holds any half of the `inverted` secrets.
pub fn is_in_memory(inverted: &[[u8; 32]]) -> bool {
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

#[test]
fn no_share_is_sent_after_a_message_has_changed_between_the_rounds() {
    fn on<C: Scheme>(simd: Option<Simd>) {
        assert_eq!(after::<C>(simd, |_, _| {}), (2, false));
        assert_eq!(after::<C>(simd, |messages, _| messages[1][2] ^= 4), (1, true));
    }
    for simd in Simd::detect().map(Some).chain([None]) {
        on::<Ed25519>(simd);
        on::<P256>(simd);
    }
}

#[test]
fn no_nonce_point_is_sent_after_a_bit_has_flipped_in_a_seed() {
    fn on<C: Scheme>(simd: Option<Simd>, copy: usize) {
        let first = shares::<C>(4, &mut rand::rng()).swap_remove(0);
        let mut share = Arc::into_inner(first).unwrap();
        share.seeds[copy].flip_a_bit();
        let batch = Batch::new(share.into(), vec![vec![1]], simd, &mut rand::rng());
        assert_eq!((batch.packets_for(2), batch.is_corrupted()), (vec![], true));
    }
    for (simd, copy) in Simd::detect().map(Some).chain([None]).flat_map(|it| [(it, 0), (it, 1)]) {
        on::<Ed25519>(simd, copy);
        on::<P256>(simd, copy);
    }
}

#[test]
fn sites_with_different_arithmetic_make_the_same_p256_signatures() {
    let mut sets = Simd::detect();
    let mut batches = three_sites::<P256>([sets.next(), sets.next(), None]);
    batches.iter_mut().for_each(|batch| batch.commit(Committed::by_finalized_block()));
    for (from, to) in (0..18).map(|turn| (turn / 3 % 3, turn % 3)) {
        for packet in batches[from].packets_for(to as u8 + 1) {
            batches[to].receive(from as u8 + 1, packet);
        }
    }
    let signatures = batches[2].signatures().unwrap();
    assert!(batches.iter().all(|batch| batch.signatures() == Some(signatures)));
}
