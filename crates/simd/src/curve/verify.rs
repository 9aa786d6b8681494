//! Ed25519 verification by the rules of dalek's `verify_strict`: S is reduced, neither the key A nor
//! R is of small order, and R is the canonical encoding of [S]B - [k]A, with no cofactor.

use super::{
    point::{Multiples, Point, digits},
    rows, sha512_each, tabled,
};
use crate::{
    LANES, Signed,
    challenge::{self, Parts},
    table::{OF_BASE, OF_KEY, Table},
};
use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use std::sync::OnceLock;

/// A reduced scalar is below 2^253.
const SCALAR_DIGITS: usize = 64;

static BASE: OnceLock<Multiples> = OnceLock::new();
static BASE_TABLE: OnceLock<Table> = OnceLock::new();

vectorized! {
    /// The challenges of up to eight signatures.
    pub fn challenges(group: &[Parts]) -> [Scalar; LANES] {
        challenge::of_group(group, |group| sha512_each(group))
    }

    /// S and k of each signature, and the lanes whose S is reduced. The other lanes have an S of zero.
    fn scalars<'a>(signatures: impl Iterator<Item = &'a Signed<'a>>) -> ([[[u8; 32]; LANES]; 2], u8) {
        let (mut responses, mut valid) = ([[0; 32]; LANES], 0_u8);
        let (mut parts, mut count): ([Parts; LANES], _) = ([(&[0; 32], &[0; 32], &[]); LANES], 0);
        for (lane, &Signed { key, message, signature }) in signatures.enumerate() {
            let [r, s] = [0, 1].map(|half| &signature.as_chunks::<32>().0[half]);
            (parts[lane], count) = ((r, key, message), lane + 1);
            if Scalar::from_canonical_bytes(*s).is_some().into() {
                responses[lane] = *s;
                valid |= 1 << lane;
            }
        }
        ([responses, challenges(&parts[..count]).map(|it| it.to_bytes())], valid)
    }

    /// The table of -A, unless no signature is valid under that key.
    pub fn table_of_key(key: &[u8; 32]) -> Option<Table> {
        let [(key, on_curve)] = Point::decompress(&[[*key; LANES]]);
        (on_curve & !key.small_order_lanes() != 0).then(|| tabled::table(OF_KEY, &key.neg()))
    }

    /// Each signature comes with the table of its key. All share one inversion.
    pub fn by_tables(signatures: &[(Signed, &Table)]) -> Vec<bool> {
        let base = [ED25519_BASEPOINT_COMPRESSED.0; LANES];
        let base = BASE_TABLE.get_or_init(|| tabled::table(OF_BASE, &Point::decompress(&[base])[0].0));
        let (mut rs, mut valid) = (Vec::with_capacity(signatures.len().div_ceil(LANES)), Vec::new());
        for group in signatures.chunks(LANES) {
            let ([responses, challenges], reduced) = scalars(group.iter().map(|it| &it.0));
            let keys = std::array::from_fn(|lane| group[lane.min(group.len() - 1)].1);
            let r = tabled::sum_of_products((keys, &challenges), ([base; LANES], &responses));
            valid.push(reduced & !r.small_order_lanes());
            rs.push(r);
        }
        let encoded = rows::compress(&mut rs, signatures.len());
        let is_valid = |at: usize| valid[at / LANES] >> (at % LANES) & 1 == 1;
        (0..signatures.len()).map(|at| is_valid(at) && signatures[at].0.signature[..32] == encoded[at]).collect()
    }

    pub fn strictly(signatures: &[Signed]) -> [bool; LANES] {
        let mut keys = [ED25519_BASEPOINT_COMPRESSED.0; LANES];
        let base = BASE.get_or_init(|| Point::decompress(&[keys])[0].0.multiples());
        let ([responses, challenges], mut valid) = scalars(signatures.iter());
        keys.iter_mut().zip(signatures).for_each(|(lane, it)| *lane = *it.key);
        let [(key, on_curve)] = Point::decompress(&[keys]);
        valid &= on_curve & !key.small_order_lanes();

        let [responses, challenges] = [&responses, &challenges]
            .map(|scalars| digits::<SCALAR_DIGITS>(scalars.each_ref().map(|it| &it[..])));
        let (negated_key, mut r) = (key.neg().multiples(), Point::neutral());
        for place in (0..SCALAR_DIGITS).rev() {
            r.double(4);
            r.add_multiple(base, responses[place]);
            r.add_multiple(&negated_key, challenges[place]);
        }
        valid &= !r.small_order_lanes();
        Point::normalize(std::slice::from_mut(&mut r));
        let r = r.encode();
        std::array::from_fn(|lane| valid >> lane & 1 == 1 && signatures[lane].signature[..32] == r[lane])
    }
}
