//! What a thief can work out from stolen disks.
//!
//! This is a second implementation of the derivations, in textbook arithmetic. So it also pins
//! them: a release that derived another nonce under the same tags would make honest sites lie.

use std::collections::BTreeMap;
use std::{iter::Sum, ops::Mul};

use curve25519_dalek::Scalar;
use septet_threshold::{Packet, Round};
use sha2::{Digest, Sha512};

use crate::world::{Period, Row, scalar, subsets};

/// At n = 7 the real nonces are 8 * 6! times the broadcast ones.
pub const SCALE: u64 = 5760;

pub type Pair = Vec<u8>;
pub type Seeds = BTreeMap<Pair, [u8; 32]>;

pub fn lagrange(site: u8, sites: &[u8], x: u8) -> Scalar {
    let [site, x] = [site, x].map(Scalar::from);
    let others = || sites.iter().map(|other| Scalar::from(*other)).filter(|other| *other != site);
    let denominator: Scalar = others().map(|other| site - other).product();
    others().map(|other| x - other).product::<Scalar>() * denominator.invert()
}

pub fn interpolate<T: Copy + Sum + Mul<Scalar, Output = T>>(values: &[(u8, T)], x: u8) -> T {
    let sites: Vec<u8> = values.iter().map(|(site, _)| *site).collect();
    values.iter().map(|(site, value)| *value * lagrange(*site, &sites, x)).sum()
}

pub fn vanishing(pair: &[u8], x: u8) -> Scalar {
    pair.iter().map(|root| Scalar::from(*root) - Scalar::from(x)).product()
}

pub fn challenge(period: &Period, nonce_point: &[u8], message: &[u8]) -> Scalar {
    let input = [nonce_point, &period.sharing.public_key(), message].concat();
    Scalar::from_bytes_mod_order_wide(&Sha512::digest(input).into())
}

/// The summands on these sites' disks: for each pair, one from each dealer.
pub fn summands(period: &Period, sites: &[u8]) -> BTreeMap<Pair, Vec<Scalar>> {
    let on_disk = |site: &u8| {
        let held = subsets(7, 2).into_iter().filter(|pair| !pair.contains(site));
        let dealt = period.disk(*site)[1..].chunks(3 * 32);
        held.zip(dealt.map(|bytes| bytes.chunks(32).map(scalar).collect())).collect::<Vec<_>>()
    };
    sites.iter().flat_map(on_disk).collect()
}

pub fn share(period: &Period, site: u8) -> Scalar {
    let dealers = period.sharing.dealers();
    let weights: Vec<_> = match period.opened.resharing.previous {
        Some(_) => dealers.iter().map(|dealer| lagrange(*dealer, dealers, 0)).collect(),
        None => vec![Scalar::ONE; 3],
    };
    let term = |(pair, dealt): (Pair, Vec<Scalar>)| {
        let summand: Scalar = dealt.iter().zip(&weights).map(|(part, weight)| part * weight).sum();
        summand * vanishing(&pair, site) * vanishing(&pair, 0).invert()
    };
    summands(period, &[site]).into_iter().map(term).sum()
}

pub fn seeds(period: &Period, sites: &[u8]) -> Seeds {
    let seed = |(pair, dealt): (Pair, Vec<Scalar>)| {
        let mask: u16 = pair.iter().map(|site| 1 << site).sum();
        let mut input = [&period.opened.resharing.digest()[..], &mask.to_le_bytes()].concat();
        input.extend(dealt.iter().flat_map(Scalar::to_bytes));
        (pair, blake3::derive_key("septet threshold 1 seed", &input))
    };
    summands(period, sites).into_iter().map(seed).collect()
}

fn nonce_input(period: &Period, message: &[u8]) -> [u8; 32] {
    let input = borsh::to_vec(&(period.sharing.digest(), message)).unwrap();
    blake3::derive_key("septet threshold 1 nonce input", &input)
}

/// The broadcast nonce polynomial at `x`, as far as these seeds give it.
pub fn nonce(period: &Period, seeds: &Seeds, message: &[u8], x: u8) -> Scalar {
    let input = nonce_input(period, message);
    let term = |(pair, seed): (&Pair, &[u8; 32])| {
        let half =
            |index: u8| *blake3::keyed_hash(seed, &[&[index], &input[..]].concat()).as_bytes();
        let wide = [half(0), half(1)].concat().try_into().unwrap();
        Scalar::from_bytes_mod_order_wide(&wide) * vanishing(pair, x)
    };
    seeds.iter().map(term).sum()
}

/// A packet of round 1 in the name of `from`, tagged as well as these seeds allow.
pub fn forge(period: &Period, seeds: &Seeds, message: &[u8], link: [u8; 2], row: Row) -> Packet {
    let shared =
        subsets(7, 2).into_iter().filter(|pair| !link.iter().any(|end| pair.contains(end)));
    let shared: Vec<u8> = shared.filter_map(|pair| seeds.get(&pair)).flatten().copied().collect();
    let key = blake3::derive_key("septet threshold 1 link key", &shared);
    let inputs = borsh::to_vec(&vec![nonce_input(period, message)]).unwrap();
    let batch = blake3::derive_key("septet threshold 1 batch", &inputs);
    let content = [row.as_flattened(), &batch, &[1]].concat();
    let content = blake3::derive_key("septet threshold 1 row", &content);
    let tag = blake3::keyed_hash(&key, &[&link[..], &content].concat());
    borsh::from_slice(&borsh::to_vec(&(Round::Nonces, row, tag.as_bytes())).unwrap()).unwrap()
}
