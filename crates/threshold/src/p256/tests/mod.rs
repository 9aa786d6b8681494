//! A whole group in one thread. AWS-LC verifies what it signs.

mod keys;
mod liars;
mod thieves;

use std::sync::Arc;

use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED, UnparsedPublicKey};
use p256::Scalar;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::answer::{Challenge, Masks};
use super::{Batch, P256, Share, curve::reduce_sum};
use crate::{Committed, Packet, Round, curve::Curve};

fn rng(seed: u64) -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(seed)
}

fn messages(count: usize) -> Vec<Vec<u8>> {
    (0..count).map(|index| format!("RRset {index}").into_bytes()).collect()
}

fn scalar(bytes: &[u8; 32]) -> Scalar {
    P256::scalar_from_bytes(bytes).unwrap()
}

fn int(value: u8) -> Scalar {
    Scalar::from(u64::from(value))
}

fn over(value: Scalar) -> Scalar {
    value.invert().unwrap()
}

/// The product of `at - site` over the sites other than `but`.
fn distances(sites: &[u8], but: u8, at: u8) -> Scalar {
    sites.iter().filter(|site| **site != but).map(|site| int(at) - int(*site)).product()
}

fn lagrange(sites: &[u8], site: u8, at: u8) -> Scalar {
    distances(sites, site, at) * over(distances(sites, site, site))
}

fn interpolate(sites: &[u8], at: u8, value: impl Fn(u8) -> Scalar) -> Scalar {
    sites.iter().map(|site| value(*site) * lagrange(sites, *site, at)).sum()
}

fn verifies(key: &[u8; 64], message: &[u8], signature: &[u8; 64]) -> bool {
    let key = [&[4], &key[..]].concat();
    UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, key).verify(message, signature).is_ok()
}

/// All that honest sites say about one batch.
struct Transcript<'a> {
    shares: &'a [Arc<Share>],
    messages: Vec<Vec<u8>>,
    batches: Vec<Batch>,
    signatures: Vec<[u8; 64]>,
}

impl<'a> Transcript<'a> {
    fn new(shares: &'a [Arc<Share>], messages: Vec<Vec<u8>>) -> Self {
        let start = |share: &Arc<Share>| Batch::start(share.clone(), messages.clone(), &mut rng(0));
        let mut batches = Vec::from_iter(shares.iter().map(start));
        batches.iter_mut().for_each(|batch| batch.commit(Committed::by_finalized_block()));
        let n = shares.len();
        for (from, to) in (0..2 * n * n).map(|turn| (turn / n % n, turn % n)) {
            for packet in batches[from].packets_for(to as u8 + 1) {
                batches[to].receive(from as u8 + 1, packet);
            }
        }
        let signatures = batches[0].signatures().expect("honest sites finish").to_vec();
        let key = shares[0].sharing().public_key();
        assert_eq!(signatures.len(), messages.len());
        assert!(messages.iter().zip(&signatures).all(|(m, s)| verifies(&key, m, s)));
        for batch in &batches {
            assert_eq!((batch.signatures(), batch.liars()), (Some(&signatures[..]), vec![]));
        }
        Self { shares, messages, batches, signatures }
    }

    fn share(&self, site: u8) -> &Arc<Share> {
        &self.shares[usize::from(site) - 1]
    }

    fn packet(&self, round: Round, from: u8, to: u8) -> Packet {
        self.batches[usize::from(from) - 1].packets_for(to).swap_remove(round as usize - 1)
    }

    /// One of a site's masks for the first message.
    fn mask(&self, site: u8, number: u8) -> Scalar {
        let (share, challenges) =
            (self.share(site), Challenge::for_each(&self.messages, &self.signatures));
        let masks = Masks::for_each(&share.nonce_inputs(&self.messages), &challenges);
        reduce_sum(&share.seeds[0].mask([(1, masks[0].input(number))], None))
    }

    /// A site's w and u.
    fn answer(&self, site: u8, position: usize) -> [Scalar; 2] {
        let packet = self.packet(Round::Shares, site, if site == 1 { 2 } else { 1 });
        [0, 1].map(|half| scalar(&packet.row()[2 * position + half]))
    }

    /// The values of w and u at zero.
    fn opened(&self, position: usize) -> [Scalar; 2] {
        let quorum = Vec::from_iter(1..=self.share(1).sharing().group().quorum());
        [0, 1].map(|half| interpolate(&quorum, 0, |site| self.answer(site, position)[half]))
    }
}
