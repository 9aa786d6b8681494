//! Compares every operation with a library's, on inputs that are made to be awkward.

mod choices;
mod p256;

use crate::{
    LANES, Points, Signed, Simd, checksum,
    hash::{self, Mode},
    nonce::{self, Stretch},
};
use choices::Choices;
use curve25519_dalek::{
    EdwardsPoint, Scalar,
    constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION},
    edwards::CompressedEdwardsY,
    traits::VartimeMultiscalarMul,
};
use sha2::{Digest, Sha512};

/// The error names the operation whose results differ. `input` decides the operands, and its first
/// bytes become some of them as they are, so that a fuzzer can steer towards a rare carry.
pub fn with_dalek(simd: Simd, input: &[u8]) -> Result<(), &'static str> {
    let mut choices = Choices::new(input);
    ensure(p256::agrees(simd.p256(), &mut choices.clone()), "a sum on P-256")?;
    compare_products(simd, &mut choices.clone())?;
    compare_nonces(Some(simd), &mut choices.clone())?;
    compare_verdicts(simd, &mut choices)?;
    compare_lists(simd, &mut choices)?;
    compare_related(simd, &mut choices.clone())?;
    compare_hashes(simd, &mut choices)?;
    compare_challenges(simd, &mut choices)
}

/// Compares with the `sha2` crate, for each length at which the padding lies differently.
fn compare_challenges(simd: Simd, choices: &mut Choices) -> Result<(), &'static str> {
    let text: Vec<u8> = (0..10).flat_map(|_| choices.bytes::<64>()).collect();
    let (point, key) = (choices.bytes(), choices.bytes());
    let parts = |length: usize| {
        (&point, &key, &text[choices.below(128)..][..length + 128 * choices.below(4)])
    };
    let all = Vec::from_iter((0..128).chain(0..3).map(parts));
    ensure(all.iter().copied().map(crate::challenge::of).eq(simd.challenges(&all)), "a challenge")
}

/// Compares with the `blake3` crate. Many of the lengths are next to the end of a block or a chunk.
fn compare_hashes(simd: Simd, choices: &mut Choices) -> Result<(), &'static str> {
    let text: Vec<u8> = (0..20).flat_map(|_| choices.bytes::<64>()).collect();
    let key = choices.bytes();
    let message = |_| {
        let past_block = [0, 1, 63, choices.below(64)][choices.below(4)];
        let length = 64 * choices.below(17) + past_block;
        let (head, tail) =
            text[choices.below(128)..][..length].split_at(length.min(choices.below(256)));
        [head, tail]
    };
    let messages: Vec<_> = (0..40).map(message).collect();
    let expected = messages.iter().map(|it| *blake3::keyed_hash(&key, &it.concat()).as_bytes());
    ensure(expected.eq(hash::each_by(Some(simd), Mode::Keyed, &key, &messages)), "a hash")?;
    let key = blake3::hazmat::hash_derive_key_context("a context");
    let expected = messages.iter().map(|it| blake3::derive_key("a context", &it.concat()));
    ensure(expected.eq(hash::each_by(Some(simd), Mode::DeriveKey, &key, &messages)), "a hash")
}

impl Choices<'_> {
    fn scalar(&mut self) -> Scalar {
        match self.below(16) {
            0 => Scalar::ZERO,
            1 => -Scalar::ONE,
            _ => Scalar::from_bytes_mod_order(self.bytes()),
        }
    }

    /// A multiple of the base point, which may have torsion.
    fn multiple(&mut self, scalar: &Scalar) -> [u8; 32] {
        let torsion = EIGHT_TORSION.get(self.below(32)).copied().unwrap_or_default();
        (EdwardsPoint::mul_base(scalar) + torsion).compress().0
    }

    /// About half of these are on the curve. Some have a y near zero, or near or above p.
    fn encoding(&mut self) -> [u8; 32] {
        let mut bytes: [u8; 32] = self.bytes();
        if let Some(fill) = [0, 0xff].get(self.below(8)) {
            bytes[1..31].fill(*fill);
            bytes[31] = bytes[31] & 0x80 | fill >> 1;
        }
        bytes
    }

    /// A key and its signature, which are often valid, or nearly so.
    fn signature(&mut self, message: &[u8]) -> ([u8; 32], [u8; 64]) {
        let (secret, nonce) = (self.scalar(), self.scalar());
        let (key, r) = (self.multiple(&secret), self.multiple(&nonce));
        let key = if self.below(16) == 0 { self.encoding() } else { key };
        let hash = Sha512::new().chain_update(r).chain_update(key).chain_update(message);
        let s = nonce + Scalar::from_bytes_mod_order_wide(&hash.finalize().into()) * secret;
        let mut s = s.to_bytes();
        if self.below(16) == 0 {
            // Adds the group's order, which is one more than -1.
            let mut carry = 1;
            for (byte, order) in s.iter_mut().zip((-Scalar::ONE).to_bytes()) {
                carry += u16::from(*byte) + u16::from(order);
                (*byte, carry) = (carry as u8, carry >> 8);
            }
        }
        let mut signature: [u8; 64] = std::array::from_fn(|at| [r, s][at / 32][at % 32]);
        if self.below(8) == 0 {
            signature[self.below(64)] ^= 1 << self.below(8);
        }
        (key, signature)
    }
}

fn compare_verdicts(simd: Simd, choices: &mut Choices) -> Result<(), &'static str> {
    let message: &[u8] = &choices.bytes::<4>();
    let made: Vec<_> = (choices.below(3)..LANES).map(|_| choices.signature(message)).collect();
    let signed =
        Vec::from_iter(made.iter().map(|(key, signature)| Signed { key, message, signature }));
    let agree = signed.iter().zip(simd.verify(&signed)).all(|(it, verdict)| it.verify() == verdict);
    ensure(agree, "a signature's verdict")?;
    let tables = Vec::from_iter(signed.iter().map(|it| simd.table_of_key(it.key)));
    let all = || signed.iter().copied().zip(&tables);
    ensure(all().all(|(it, table)| table.is_some() || !it.verify()), "a key's table")?;
    // Twice, so that they take more than one set of lanes.
    let tabled =
        Vec::from_iter(all().chain(all()).filter_map(|(it, table)| Some((it, table.as_ref()?))));
    let expected = tabled.iter().map(|(it, _)| it.verify());
    ensure(expected.eq(simd.verify_by_tables(&tabled)), "a signature's verdict by a table")
}

fn ensure(holds: bool, what: &'static str) -> Result<(), &'static str> {
    holds.then_some(()).ok_or(what)
}

fn decode(bytes: &[u8; 32]) -> Option<EdwardsPoint> {
    CompressedEdwardsY(*bytes).decompress()
}

fn decode_list(simd: Simd, encoded: &[[u8; 32]]) -> Option<Points> {
    simd.decompress(&[encoded])?.pop()
}

fn encode(points: &[EdwardsPoint]) -> Vec<[u8; 32]> {
    points.iter().map(|it| it.compress().0).collect()
}

pub(crate) fn signed_scalar(value: i64) -> Scalar {
    Scalar::from(value.max(0).unsigned_abs()) - Scalar::from(value.min(0).unsigned_abs())
}

/// Compares with a sum in which each term is reduced.
fn compare_nonces(simd: Option<Simd>, choices: &mut Choices) -> Result<(), &'static str> {
    let (input, count) = (choices.bytes(), choices.below(90));
    let term = |_| (choices.bytes::<32>(), i16::from_le_bytes(choices.bytes()));
    let (seeds, weights): (Vec<_>, Vec<_>) = (0..count).map(term).unzip();
    let inputs = [(2, input), (5, input)];
    [Stretch::Twice, Stretch::Extended].into_iter().try_for_each(|stretch| {
        let reduced = |(seed, weight): (_, &i16)| {
            let integer = Scalar::from_bytes_mod_order_wide(&nonce::integer(stretch, seed, &input));
            integer * signed_scalar((*weight).into())
        };
        let sum: Scalar = seeds.iter().zip(&weights).map(reduced).sum();
        let derive = |simd| nonce::reduce(&nonce::sum(simd, stretch, &seeds, &weights, inputs));
        ensure([None, simd].map(derive) == [sum * Scalar::from(7_u8); 2], "a nonce")
    })
}

fn compare_products(simd: Simd, choices: &mut Choices) -> Result<(), &'static str> {
    let mut scalars = Vec::from_iter((0..=choices.below(2 * LANES + 2)).map(|_| choices.scalar()));
    let stray = decode(&choices.encoding()).unwrap_or(ED25519_BASEPOINT_POINT);
    let (base, products) =
        (simd.fixed_base(&stray), Vec::from_iter(scalars.iter().map(|it| it * stray)));
    let (points, mut encoded) = base.times_each(&scalars);
    ensure(encoded == encode(&products), "a product")?;

    // This compares the spare lanes too, which must be neutral.
    let expected = decode_list(simd, &encoded);
    ensure(expected.is_some_and(|it| it.equals(&base.times_public(&scalars))), "a product")?;

    let (at, byte, bit) =
        (choices.below(scalars.len()), choices.below(40).min(31), choices.below(8));
    let confirms = |scalars: &[Scalar], encoded: &[_]| {
        base.confirms(&checksum::of(scalars, LANES)[..scalars.len().min(LANES)], &points, encoded)
    };
    // A checksum is reduced by the base point's order, which leaves torsion behind.
    let accepts = confirms(&scalars, &encoded) || scalars.len() > LANES && !stray.is_torsion_free();
    encoded[at][byte] ^= 1 << bit;
    let notices_bit = !confirms(&scalars, &encoded);
    encoded[at][byte] ^= 1 << bit;
    scalars[at] += Scalar::ONE;
    let notices_scalar = !confirms(&scalars, &encoded) || stray.is_small_order();
    ensure(accepts && notices_bit && notices_scalar, "the check of a product")
}

/// Points in their relations are decoded, and others are decoded rightly or not at all.
fn compare_related(simd: Simd, choices: &mut Choices) -> Result<(), &'static str> {
    let relations = [(); 2].map(|()| choices.bytes().map(|byte| i64::from(byte % 40) + 1));
    // A fuzzer would find the rare points that the guesses miss.
    let mut hashed = Choices { literal: &[], ..choices.clone() };
    let mut position = |_| {
        let free = [(); 3].map(|()| Scalar::from_bytes_mod_order(hashed.bytes()));
        let [third, fourth] = relations.map(|[a, b, c, last]| {
            let sum: Scalar =
                free.iter().zip([a, b, c]).map(|(it, by)| it * signed_scalar(by)).sum();
            -sum * signed_scalar(last).invert()
        });
        encode(&[free[0], free[1], free[2], third, fourth].map(|it| EdwardsPoint::mul_base(&it)))
    };
    let positions = [0, 1].map(&mut position);
    let len = 1 + choices.below(2 * LANES);
    let list = |list: usize| Vec::from_iter((0..len).map(|at| positions[at % 3 % 2][list]));
    let (known, mut lists) =
        (decode_list(simd, &list(0)).ok_or("a square root")?, [1, 2, 3, 4].map(list));
    let agrees = |lists: &[Vec<_>; 4]| {
        let lists = lists.each_ref().map(|it| &it[..]);
        let guessed = simd.decompress_related(&known, &lists, &relations)?;
        let is_same = |rooted: Vec<Points>| rooted.iter().zip(&guessed).all(|(a, b)| a.equals(b));
        Some(simd.decompress(&lists).is_some_and(is_same))
    };
    let finds = agrees(&lists) == Some(true);
    lists[choices.below(4)][choices.below(len)] = choices.encoding();
    ensure(finds && agrees(&lists) != Some(false), "related points")
}

fn compare_lists(simd: Simd, choices: &mut Choices) -> Result<(), &'static str> {
    let stray = choices.encoding();
    ensure(decode_list(simd, &[stray]).is_some() == decode(&stray).is_some(), "a square root")?;

    let len = 1 + choices.below(2 * LANES);
    let mut list = || {
        let on_curve = std::iter::repeat_with(|| choices.encoding())
            .filter_map(|bytes| Some((bytes, decode(&bytes)?)));
        on_curve.take(len).unzip::<_, _, Vec<_>, Vec<_>>()
    };
    let [(first, first_points), (second, second_points)] = [list(), list()];
    let lists = simd.decompress(&[&first, &second, &first]).unwrap_or_default();
    let [first, second, third] = &lists[..] else { return Err("a square root") };
    let are_equal = first.equals(second) == (first_points == second_points);
    ensure(are_equal && first.equals(third), "an equality")?;
    ensure(first.compress() == encode(&first_points), "an encoding")?;

    let coefficients = [(); 2].map(|()| i64::from(i16::from_le_bytes(choices.bytes())));
    let times = |point: &EdwardsPoint, coefficient: i64| {
        let size = Scalar::from(coefficient.unsigned_abs());
        EdwardsPoint::vartime_multiscalar_mul(
            [size],
            [if coefficient < 0 { -point } else { *point }],
        )
    };
    let pairs = first_points.iter().zip(&second_points);
    let sums =
        Vec::from_iter(pairs.map(|(a, b)| times(a, coefficients[0]) + times(b, coefficients[1])));
    let combined = simd.combine(&coefficients, &[first, second]);
    ensure(combined.compress() == encode(&sums), "a combination")?;

    let torsion = decode_list(simd, &encode(&EIGHT_TORSION)).ok_or("a square root")?;
    let are_small = combined.are_of_small_order() == sums.iter().all(EdwardsPoint::is_small_order);
    ensure(are_small && torsion.are_of_small_order(), "an order")?;

    compare_weighted_sums(&combined, &sums, &[(); 2].map(|()| u128::from_le_bytes(choices.bytes())))
}

fn compare_weighted_sums(
    list: &Points,
    points: &[EdwardsPoint],
    weights: &[u128],
) -> Result<(), &'static str> {
    let sum = |lane: usize| {
        let points = points[lane..].iter().step_by(LANES);
        let weights = weights[..points.len()].iter().map(|it| Scalar::from(*it));
        EdwardsPoint::vartime_multiscalar_mul(weights, points)
    };
    let sums = Vec::from_iter((0..points.len().min(LANES)).map(sum));
    ensure(list.weighted_sums(weights).compress() == encode(&sums), "a weighted sum")
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::RngExt;
    use septet_testing::dice;

    #[test]
    fn every_operation_agrees_with_dalek() {
        let mut dice = dice();
        for case in 0..4_000 {
            let mut input = dice.random::<[u8; 16]>().to_vec();
            input.resize(case % 4 * 600 + 16, [0, 0xff, 0x7f][case % 3]);
            for simd in Simd::detect() {
                assert_eq!(with_dalek(simd, &input), Ok(()), "{simd:?} {input:?}");
            }
        }
    }

    #[test]
    fn nonces_agree_with_dalek_on_any_processor() {
        let mut choices = Choices { literal: &[], state: dice().random() };
        (0..500).for_each(|_| assert_eq!(compare_nonces(None, &mut choices), Ok(())));
    }

    #[test]
    fn the_signatures_that_are_compared_are_neither_all_valid_nor_all_forged() {
        let mut choices = Choices { literal: &[], state: [0; 64] };
        let is_valid = |_: &u32| {
            let (key, signature) = &choices.signature(b"m");
            Signed { key, message: b"m", signature }.verify()
        };
        assert!((60..140).contains(&(0..200).filter(is_valid).count()));
    }

    #[test]
    fn verdicts_stay_the_same_as_their_keys_get_tables() {
        let mut choices = Choices { literal: &[], state: dice().random() };
        let made = Vec::from_iter((0..100).map(|_| choices.signature(b"m")));
        let each = made.iter().flat_map(|(key, signature)| {
            [b"m", b"n"].map(|message| Signed { key, message, signature })
        });
        let signed = Vec::from_iter(each);
        let expected = Vec::from_iter(signed.iter().map(Signed::verify));
        (0..12).for_each(|_| assert_eq!(crate::verify_each(&signed), expected));
        let tables = crate::key_tables::find(made.iter().map(|(key, _)| key));
        assert_eq!((15..95).contains(&tables.iter().flatten().count()), Simd::get().is_some());
    }

    #[test]
    fn a_weighted_sum_of_many_points_agrees_with_dalek() {
        Simd::detect().for_each(compare_long_sum);
    }

    fn compare_long_sum(simd: Simd) {
        let weights = Vec::from_iter((1..=603_u128).map(|it| u128::MAX / it));
        let points = Vec::from_iter(weights.iter().map(|it| EdwardsPoint::mul_base(&(*it).into())));
        let list = decode_list(simd, &encode(&points)).unwrap();
        assert_eq!(compare_weighted_sums(&list, &points, &weights), Ok(()));
    }
}
