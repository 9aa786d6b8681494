//! Integers modulo p = 2^255 - 19. No branch and no address here may depend on their values.

use super::limbs::{
    WIDTH, add, add_halves, and, biases, factor, from_lanes, in_register, sub, to_lanes,
};
use super::to_register;
use crate::LANES;
use std::arch::x86_64::*;
use std::array::from_fn;

const MASK: u64 = (1 << 51) - 1;

/// What each limb of a product is given. It takes off the bits of the biases, and adds 64 p, since the
/// low halves have signs.
const CORRECTIONS: [u64; 5] = {
    let (mut limbs, mut term) = ([64 * (MASK - 18), 64 * MASK, 64 * MASK, 64 * MASK, 64 * MASK], 0);
    while term < 2 * 25 {
        let (column, bias) = (term / 10 + term / 2 % 5 + term % 2, biases(51)[term % 2]);
        let counted = bias.wrapping_mul([1, 19][column / 5]);
        (limbs[column % 5], term) = (limbs[column % 5].wrapping_sub(counted), term + 1);
    }
    limbs
};

/// Four integers, in five limbs of 51 bits.
type Half = [__m256i; 5];

/// Eight integers. Each limb stays below 2^51 + 2^15.
#[derive(Clone, Copy)]
pub struct Field([Half; 2]);

/// 32 integers of which each lane can take any: by limb, the low and the high 32 bits of each eight.
pub struct Choices([[[__m256i; 4]; 2]; 5]);

/// A loop over the limbs that is sure to be unrolled.
macro_rules! each_limb {
    ($i:ident => $body:expr) => { each_limb!($i in 0 1 2 3 4 => $body) };
    ($i:ident in $($limb:literal)* => $body:expr) => {{ $({ let $i: usize = $limb; $body; })* }};
}

#[inline]
fn splat(limb: u64) -> __m256i {
    from_lanes([limb; WIDTH])
}

vectorized! {
    /// The bits of a limb that fit it, and the rest.
    fn split(x: __m256i) -> (__m256i, __m256i) {
        (and(x, splat(MASK)), _mm256_srli_epi64::<51>(x))
    }

    /// Takes limbs below 2^60.
    fn carry(wide: Half) -> Half {
        let mut limbs = wide;
        each_limb!(i => {
            let over = split(wide[(i + 4) % 5]).1;
            limbs[i] = add(split(wide[i]).0, if i == 0 { _mm256_mul_epu32(over, splat(19)) } else { over });
        });
        limbs
    }

    /// Subtracts p from each integer that is not below it, which adding 19 takes past 2^255.
    fn canonical(mut limbs: Half) -> Half {
        let mut over = splat(19);
        each_limb!(i => over = split(add(limbs[i], over)).1);
        over = _mm256_mul_epu32(over, splat(19));
        for limb in &mut limbs {
            (*limb, over) = split(add(*limb, over));
        }
        limbs
    }

    /// Sums column by column, which needs few registers. The biases wrap around until the end. A
    /// `SQUARE` takes each pair of different limbs once, and doubles it.
    fn product<const SQUARE: bool>(a: &Field, b: &Field) -> Field {
        let mut product = Field([[splat(0); 5]; 2]);
        for half in 0..2 {
            let ([mut left, mut right], mut limbs) = ([[_mm256_setzero_pd(); 5]; 2], [splat(0); 5]);
            each_limb!(i => (left[i], right[i]) = (factor(a.0[half][i]), factor(if SQUARE { a } else { b }.0[half][i])));
            let mut carried = splat(0);
            each_limb!(column in 0 1 2 3 4 5 6 7 8 9 => {
                let mut sums = [if SQUARE { splat(0) } else { carried }, splat(0)];
                each_limb!(i => if let Some(j @ ..5) = column.checked_sub(i) && (!SQUARE || i <= j) {
                    if SQUARE && i == j {
                        sums = [add(sums[0], sums[0]), add(sums[1], sums[1])];
                    }
                    sums = add_halves::<51>(sums, left[i], right[j]);
                });
                if SQUARE && column % 2 == 1 {
                    sums = [add(sums[0], sums[0]), add(sums[1], sums[1])];
                }
                let sum = if SQUARE { add(sums[0], carried) } else { sums[0] };
                carried = sums[1];
                limbs[column % 5] = match column < 5 {
                    true => add(sum, splat(CORRECTIONS[column % 5])),
                    // 2^255 is 19.
                    false => {
                        let times_18 = add(in_register(_mm256_slli_epi64::<4>(sum)), add(sum, sum));
                        add(add(limbs[column % 5], sum), in_register(times_18))
                    }
                };
            });
            product.0[half] = carry(limbs);
        }
        product
    }

    /// A bit for each lane whose top bit is set.
    fn top_bits([first, second]: [__m256i; 2]) -> u8 {
        (_mm256_movemask_pd(_mm256_castsi256_pd(first)) | _mm256_movemask_pd(_mm256_castsi256_pd(second)) << WIDTH) as u8
    }

    /// Takes the words whose top bit is set in `words` from `set`.
    fn by_top_bit(words: __m256i, clear: __m256i, set: __m256i) -> __m256i {
        _mm256_castps_si256(_mm256_blendv_ps(_mm256_castsi256_ps(clear), _mm256_castsi256_ps(set), _mm256_castsi256_ps(words)))
    }
}

impl Choices {
    vectorized! {
        pub fn new(sets: [Field; 4]) -> Self {
            let words = |limb: usize, shift: usize, set: &Field| {
                to_register(from_fn(|lane| (to_lanes(set.0[lane / WIDTH][limb])[lane % WIDTH] >> shift) as u32))
            };
            Self(from_fn(|limb| [0, 32].map(|shift| sets.each_ref().map(|set| words(limb, shift, set)))))
        }

        /// By the low five bits of each index.
        pub fn pick(&self, indices: __m256i) -> Field {
            // Interleaving the words undoes this order.
            let indices = _mm256_permute4x64_epi64::<0b11_01_10_00>(indices);
            let (odd_set, high_pair) = (_mm256_slli_epi32::<28>(indices), _mm256_slli_epi32::<27>(indices));
            let of_32 = |sets: &[__m256i; 4]| {
                let of_8 = |set: usize| _mm256_permutevar8x32_epi32(sets[set], indices);
                by_top_bit(high_pair, by_top_bit(odd_set, of_8(0), of_8(1)), by_top_bit(odd_set, of_8(2), of_8(3)))
            };
            let [mut first, mut second] = [[splat(0); 5]; 2];
            each_limb!(i => {
                let (low, high) = (of_32(&self.0[i][0]), of_32(&self.0[i][1]));
                (first[i], second[i]) = (_mm256_unpacklo_epi32(low, high), _mm256_unpackhi_epi32(low, high));
            });
            Field([first, second])
        }
    }
}

impl Field {
    /// The same integer in every lane, from five limbs of 51 bits.
    #[inline(always)]
    pub fn splat([a, b, c, d, e]: [u64; 5]) -> Self {
        Self([[splat(a), splat(b), splat(c), splat(d), splat(e)]; 2])
    }

    vectorized! {
        /// Ignores the top bit of each. Every limb lies within eight bytes.
        pub fn from_bytes(bytes: &[[u8; 32]; LANES]) -> Self {
            let mut both = [[splat(0); 5]; 2];
            for (limbs, [a, b, c, d]) in both.iter_mut().zip(bytes.as_chunks().0) {
                each_limb!(i => {
                    let start = (51 * i / 8).min(24);
                    let word = |bytes: &[u8; 32]| bytes[start..].first_chunk().map_or(0, |it| u64::from_le_bytes(*it));
                    let words = from_lanes([word(a), word(b), word(c), word(d)]);
                    limbs[i] = split(_mm256_srlv_epi64(words, splat((51 * i - 8 * start) as u64))).0;
                });
            }
            Self(both)
        }

        pub fn to_bytes(self) -> [[u8; 32]; LANES] {
            let (both, mut bytes) = ([canonical(self.0[0]), canonical(self.0[1])], [[0; 32]; LANES]);
            for (lane, bytes) in bytes.iter_mut().enumerate() {
                let limb = |at: usize| to_lanes(both[lane / WIDTH][at])[lane % WIDTH];
                for (at, word) in bytes.as_chunks_mut().0.iter_mut().enumerate() {
                    *word = (limb(at) >> (13 * at) | limb(at + 1) << (51 - 13 * at)).to_le_bytes();
                }
            }
            bytes
        }

        /// Like all sets of lanes here, the result has a bit for each lane.
        pub fn zero_lanes(self) -> u8 {
            let is_zero = |half: usize| {
                let [a, b, c, d, e] = canonical(self.0[half]);
                _mm256_cmpeq_epi64(add(add(add(a, b), add(c, d)), e), splat(0))
            };
            top_bits([is_zero(0), is_zero(1)])
        }

        pub fn odd_lanes(self) -> u8 {
            let is_odd = |half: usize| _mm256_slli_epi64::<63>(canonical(self.0[half])[0]);
            top_bits([is_odd(0), is_odd(1)])
        }

        /// Takes the given `lanes` from `other`.
        pub fn blend(mut self, lanes: u8, other: Self) -> Self {
            for half in 0..2 {
                let lanes = _mm256_set1_epi32(i32::from(lanes >> (WIDTH * half)));
                let words = _mm256_sllv_epi32(lanes, to_register([31, 31, 30, 30, 29, 29, 28, 28]));
                each_limb!(i => self.0[half][i] = by_top_bit(words, self.0[half][i], other.0[half][i]));
            }
            self
        }

        /// Exchanges the lanes whose numbers differ in just these bits.
        pub fn swap_lanes(self, bits: u64) -> Self {
            let (order, mut swapped) = (to_register(from_fn(|word| word as u32 ^ (2 * bits as u32))), self);
            for half in 0..2 {
                let source = &self.0[half ^ (bits as usize / WIDTH)];
                each_limb!(i => swapped.0[half][i] = _mm256_permutevar8x32_epi32(source[i], order));
            }
            swapped
        }

        pub fn add(self, other: Self) -> Self {
            let sum = |half: usize| {
                let mut limbs = self.0[half];
                each_limb!(i => limbs[i] = add(limbs[i], other.0[half][i]));
                carry(limbs)
            };
            Self([sum(0), sum(1)])
        }

        /// Adds 2p first, so that no limb goes below zero.
        pub fn sub(self, other: Self) -> Self {
            let difference = |half: usize| {
                let mut limbs = self.0[half];
                each_limb!(i => limbs[i] = sub(add(limbs[i], splat(2 * if i == 0 { MASK - 18 } else { MASK })), other.0[half][i]));
                carry(limbs)
            };
            Self([difference(0), difference(1)])
        }

        pub fn neg(self) -> Self {
            Self::splat([0; 5]).sub(self)
        }

        pub fn mul(self, other: Self) -> Self {
            product::<false>(&self, &other)
        }

        pub fn square(self) -> Self {
            product::<true>(&self, &self)
        }
    }
}

#[cfg(test)]
impl Field {
    /// Integers whose limbs are at the ends of their ranges, or have products that lie halfway between
    /// two multiples of 2^51, or just before that.
    pub fn edge_cases() -> impl Iterator<Item = Self> {
        let edges =
            [0, 1, (1 << 50) - 1, 1 << 50, (1 << 50) + 1, MASK - 18, MASK, MASK + (1 << 15)];
        (0..1 << 15).map(move |case: usize| Self::splat(from_fn(|i| edges[case >> (3 * i) & 7])))
    }

    pub fn is_within_bounds(self) -> bool {
        self.0
            .as_flattened()
            .iter()
            .flat_map(|limb| to_lanes(*limb))
            .all(|it| it <= MASK + (1 << 15))
    }
}
