//! The interface to the arithmetic, which passes each call to the code for one set of instructions.
//!
//! Values that came from different [`Simd`]s must not be mixed. That panics.

use crate::{
    LANES, Signed, avx2, avx512,
    challenge::Parts,
    hash::{Hash, Message, Mode},
    nonce::Stretch,
    p256::Arithmetic,
    table::Table,
};
use curve25519_dalek::{EdwardsPoint, Scalar};

/// Declares a type that holds its namesake for either set, and the conversions.
macro_rules! for_either_set {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        pub enum $name {
            /// For AVX-512 IFMA.
            Avx512(avx512::curve::$name),
            /// For AVX2.
            Avx2(avx2::curve::$name),
        }
        for_either_set!($name, Avx512, avx512);
        for_either_set!($name, Avx2, avx2);
    };
    ($name:ident, $variant:ident, $set:ident) => {
        impl From<$set::curve::$name> for $name {
            fn from(inner: $set::curve::$name) -> Self {
                Self::$variant(inner)
            }
        }
        impl AsRef<$set::curve::$name> for $name {
            fn as_ref(&self) -> &$set::curve::$name {
                let Self::$variant(inner) = self else { panic!("instruction sets were mixed") };
                inner
            }
        }
    };
}

macro_rules! dispatch {
    ($value:expr, |$inner:ident| $call:expr) => {
        match $value {
            Self::Avx512($inner) => $call,
            Self::Avx2($inner) => $call,
        }
    };
}

for_either_set! {
    /// Proof that the processor has a set of instructions.
    #[derive(Clone, Copy, Debug)]
    Simd
}
for_either_set! {
    /// A list of points.
    #[derive(Clone)]
    Points
}
for_either_set! {
    /// A table of 50 kB for multiplying one point.
    FixedBase
}

impl Simd {
    /// Every set that the processor has, the fastest first, without [`Self::get`]'s test and switch.
    pub fn detect() -> impl Iterator<Item = Self> {
        let sets = [
            avx512::curve::Simd::detect().map(Self::from),
            avx2::curve::Simd::detect().map(Self::from),
        ];
        sets.into_iter().flatten()
    }

    /// Whether this is AVX-512 IFMA, which is fast enough to use with most lanes empty.
    pub fn is_avx512(self) -> bool {
        matches!(self, Self::Avx512(_))
    }

    /// The arithmetic of P-256.
    pub fn p256(&self) -> &dyn Arithmetic {
        dispatch!(self, |simd| simd)
    }

    /// Appends the BLAKE3 hashes of messages that have at most one chunk each.
    pub(crate) fn keyed_each(
        self,
        mode: Mode,
        key: &[u8; 32],
        messages: &[Message],
        hashes: &mut Vec<Hash>,
    ) {
        dispatch!(self, |simd| simd.keyed_each(mode, key, messages, hashes));
    }

    /// The verdicts of [`Signed::verify`] on up to eight signatures.
    pub fn verify(self, signatures: &[Signed]) -> [bool; LANES] {
        dispatch!(self, |simd| simd.verify(signatures))
    }

    /// As [`challenge::of`](crate::challenge::of), for each.
    pub fn challenges(self, all: &[Parts]) -> Vec<Scalar> {
        let mut challenges = Vec::with_capacity(all.len());
        for group in all.chunks(LANES) {
            challenges.extend(&dispatch!(self, |simd| simd.challenges(group))[..group.len()]);
        }
        challenges
    }

    /// Gives nothing for a key under which no signature is valid.
    pub(crate) fn table_of_key(self, key: &[u8; 32]) -> Option<Table> {
        dispatch!(self, |simd| simd.table_of_key(key))
    }

    /// The verdicts of [`Signed::verify`] on any number of signatures, each with its key's table.
    pub(crate) fn verify_by_tables(self, signatures: &[(Signed, &Table)]) -> Vec<bool> {
        dispatch!(self, |simd| simd.verify_by_tables(signatures))
    }

    /// The weighted sum of each word of the **secret** seeds' integers.
    pub(crate) fn nonce_columns(
        self,
        stretch: Stretch,
        seeds: &[[u8; 32]],
        weights: &[i16],
        input: &[u8; 32],
    ) -> [i64; 16] {
        dispatch!(self, |simd| simd.nonce_columns(stretch, seeds, weights, input))
    }

    /// Makes the table for a public point.
    pub fn fixed_base(self, point: &EdwardsPoint) -> FixedBase {
        dispatch!(self, |simd| simd.fixed_base(point).into())
    }

    /// Decodes lists, unless one of their points is not on the curve.
    ///
    /// # Panics
    ///
    /// If there is no list, or their lengths differ.
    pub fn decompress(self, lists: &[&[[u8; 32]]]) -> Option<Vec<Points>> {
        Some(dispatch!(self, |simd| simd
            .decompress(lists)?
            .into_iter()
            .map(Points::from)
            .collect()))
    }

    /// Decodes four lists at less than half the cost, if at each position both `relations` hold: that
    /// the points of `known`, of the first two lists, and of the third or the fourth add up to zero,
    /// each times its coefficient. Otherwise it gives either nothing, or what [`Self::decompress`] gives.
    ///
    /// # Panics
    ///
    /// If the lengths differ, or a coefficient is zero.
    pub fn decompress_related(
        self,
        known: &Points,
        lists: &[&[[u8; 32]]; 4],
        relations: &[[i64; 4]; 2],
    ) -> Option<Vec<Points>> {
        Some(dispatch!(self, |simd| simd
            .decompress_related(known.as_ref(), lists, relations)?
            .into_iter()
            .map(Points::from)
            .collect()))
    }

    /// At each position, the sum of the lists' points, each times its list's coefficient.
    ///
    /// # Panics
    ///
    /// If there is no list, or their lengths differ.
    pub fn combine(self, coefficients: &[i64], lists: &[&Points]) -> Points {
        dispatch!(self, |simd| simd
            .combine(coefficients, &Vec::from_iter(lists.iter().map(AsRef::as_ref)))
            .into())
    }
}

impl FixedBase {
    /// The point times each scalar, and the encodings of those products, which are taken to be
    /// public. It takes constant time, and leaves traces of the scalars only on the stack.
    pub fn times_each(&self, secrets: &[Scalar]) -> (Points, Vec<[u8; 32]>) {
        dispatch!(self, |base| {
            let (points, encoded) = base.times_each(secrets);
            (points.into(), encoded)
        })
    }

    /// The point times each scalar. The form in which the products are kept tells of the scalars.
    pub fn times_public(&self, scalars: &[Scalar]) -> Points {
        dispatch!(self, |base| base.times_public(scalars).into())
    }

    /// Whether `encoded` are these points, and their [checksum](crate::checksum) is the point times that
    /// of the secrets, which has a scalar for each lane in use. It treats those as [`Self::times_each`] does.
    pub fn confirms(&self, checksum: &[Scalar], points: &Points, encoded: &[[u8; 32]]) -> bool {
        dispatch!(self, |base| base.confirms(checksum, points.as_ref(), encoded))
    }
}

impl Points {
    /// Encodes them.
    pub fn compress(&self) -> Vec<[u8; 32]> {
        dispatch!(self, |points| points.compress())
    }

    /// Whether both lists have the same points.
    pub fn equals(&self, other: &Self) -> bool {
        dispatch!(self, |points| points.equals(other.as_ref()))
    }

    /// Whether the cofactor takes each of them to the neutral point.
    pub fn are_of_small_order(&self) -> bool {
        dispatch!(self, |points| points.are_of_small_order())
    }

    /// For each lane in use, the sum of its points. Each group of [`LANES`] points has one weight.
    ///
    /// # Panics
    ///
    /// If there are fewer weights than groups.
    pub fn weighted_sums(&self, weights: &[u128]) -> Self {
        dispatch!(self, |points| points.weighted_sums(weights).into())
    }
}
