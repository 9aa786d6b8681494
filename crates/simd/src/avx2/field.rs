//! Integers modulo p = 2^255 - 19. No branch and no address here may depend on their values.
//!
//! AVX2 multiplies only 32 bits by 32. So an integer has ten limbs, of 26 and 25 bits in turn, as
//! in section 4 of Bernstein's "Curve25519: new Diffie-Hellman speed records".

use super::{from_register, splat, to_register};
use crate::LANES;
use std::{
    arch::{asm, x86_64::*},
    array::from_fn,
    hint::black_box,
};

/// Eight integers. A limb of b bits stays below 2^b + 2^18.
#[derive(Clone, Copy)]
pub struct Field([__m256i; 10]);

/// A loop over the limbs that is sure to be unrolled.
macro_rules! each_limb {
    ($i:ident => $body:expr) => { each_limb!($i in 0 1 2 3 4 5 6 7 8 9 => $body) };
    ($i:ident in $($limb:literal)* => $body:expr) => {{ $({ let $i: usize = $limb; $body; })* }};
}

#[inline]
const fn bits(limb: usize) -> usize {
    26 - limb % 2
}

#[inline]
const fn mask(limb: usize) -> u32 {
    (1 << bits(limb)) - 1
}

/// The place of a limb's lowest bit.
#[inline]
const fn start(limb: usize) -> usize {
    (51 * limb).div_ceil(2)
}

vectorized! {
    /// The bits of a limb that fit it, and the rest.
    fn split(x: __m256i, limb: usize) -> (__m256i, __m256i) {
        (_mm256_and_si256(x, splat(mask(limb))), _mm256_srlv_epi32(x, splat(bits(limb) as u32)))
    }

    fn times(x: __m256i, factor: usize) -> __m256i {
        _mm256_mullo_epi32(x, splat(factor as u32))
    }

    /// Limbs i and j add to limb i + j mod 10. Two odd limbs count twice, and 2^255 is 19. Either
    /// factor stays below 2^31. A `SQUARE` takes each pair of different limbs once, and doubles it.
    ///
    /// The even lanes come first, which are in place as factors, and then the odd ones.
    fn product<const SQUARE: bool>(a: &Field, b: &Field) -> Field {
        let mut limbs = [splat(0); 10];
        for shift in black_box([0, 32]) {
            let shift = _mm256_set1_epi64x(shift);
            let (mut sums, mut factors) = ([splat(0); 10], [[splat(0); 2]; 10]);
            each_limb!(j => {
                let factor = _mm256_srlv_epi64(b.0[j], shift);
                factors[j] = [factor, _mm256_mul_epu32(factor, in_register(splat(19)))];
            });
            each_limb!(i => {
                let (factors, own) = (black_box(&factors), _mm256_srlv_epi64(a.0[i], shift));
                each_limb!(j => if !SQUARE || i <= j {
                    let count = (1 + usize::from(SQUARE && i < j)) << (i & j & 1);
                    let term = _mm256_mul_epu32(times(own, count), factors[j][(i + j) / 10]);
                    sums[(i + j) % 10] = in_register(_mm256_add_epi64(sums[(i + j) % 10], term));
                });
            });
            // The sums are below 2^60. Two chains carry at once, and their last carries are below 2^14.
            each_limb!(i in 0 4 1 5 2 6 3 7 4 8 9 0 => {
                let mut over = _mm256_srlv_epi64(sums[i], _mm256_set1_epi64x(bits(i) as i64));
                if i == 9 {
                    let times_18 = _mm256_add_epi64(_mm256_slli_epi64::<4>(over), _mm256_slli_epi64::<1>(over));
                    over = _mm256_add_epi64(over, in_register(times_18));
                }
                sums[i] = _mm256_and_si256(sums[i], _mm256_set1_epi64x(mask(i).into()));
                sums[(i + 1) % 10] = _mm256_add_epi64(sums[(i + 1) % 10], over);
            });
            each_limb!(i => limbs[i] = _mm256_or_si256(limbs[i], _mm256_sllv_epi64(sums[i], shift)));
        }
        Field(limbs)
    }

    /// Keeps the sums in registers and the factors in memory. The compiler would do the opposite.
    fn in_register(mut x: __m256i) -> __m256i {
        // SAFETY: there is no instruction.
        unsafe { asm!("/* {} */", inout(ymm_reg) x, options(nomem, nostack, preserves_flags)) };
        x
    }

    /// Takes the lanes whose top bit is set from `set`.
    fn by_top_bit(lanes: __m256i, clear: __m256i, set: __m256i) -> __m256i {
        _mm256_castps_si256(_mm256_blendv_ps(_mm256_castsi256_ps(clear), _mm256_castsi256_ps(set), _mm256_castsi256_ps(lanes)))
    }

    /// A bit for each lane whose top bit is set.
    fn top_bits(x: __m256i) -> u8 {
        _mm256_movemask_ps(_mm256_castsi256_ps(x)) as u8
    }
}

impl Field {
    /// The same integer in every lane, from five limbs of 51 bits.
    pub fn splat(limbs: [u64; 5]) -> Self {
        Self(from_fn(|i| to_register([(limbs[i / 2] >> (i % 2 * 26)) as u32 & mask(i); LANES])))
    }

    vectorized! {
        /// Ignores the top bit of each. Every limb lies within four bytes.
        pub fn from_bytes(bytes: &[[u8; 32]; LANES]) -> Self {
            let mut limbs = [_mm256_setzero_si256(); 10];
            each_limb!(i => {
                let mut words = [0; LANES];
                for (word, bytes) in words.iter_mut().zip(bytes) {
                    *word = bytes[start(i) / 8..].first_chunk().map_or(0, |it| u32::from_le_bytes(*it));
                }
                let shifted = _mm256_srlv_epi32(to_register(words), _mm256_set1_epi32(start(i) as i32 % 8));
                limbs[i] = _mm256_and_si256(shifted, _mm256_set1_epi32(mask(i) as i32));
            });
            Self(limbs)
        }

        pub fn to_bytes(self) -> [[u8; 32]; LANES] {
            let (limbs, mut each) = (self.canonical().0, [[0; 32]; LANES]);
            each_limb!(i => for (bytes, limb) in each.iter_mut().zip(from_register(limbs[i])) {
                for (byte, part) in bytes[start(i) / 8..].iter_mut().zip((limb << (start(i) % 8)).to_le_bytes()) {
                    *byte |= part;
                }
            });
            each
        }

        /// Takes any limbs.
        fn carry(self) -> Self {
            let mut limbs = self.0;
            each_limb!(i => {
                let (low, over) = (split(self.0[i], i).0, split(self.0[(i + 9) % 10], i + 9).1);
                limbs[i] = _mm256_add_epi32(low, if i == 0 { times(over, 19) } else { over });
            });
            Self(limbs)
        }

        /// Subtracts p from each integer that is not below it, which adding 19 takes past 2^255.
        fn canonical(mut self) -> Self {
            let mut over = splat(19);
            each_limb!(i => over = split(_mm256_add_epi32(self.0[i], over), i).1);
            over = times(over, 19);
            for (i, limb) in self.0.iter_mut().enumerate() {
                (*limb, over) = split(_mm256_add_epi32(*limb, over), i);
            }
            self
        }

        /// Like all sets of lanes here, the result has a bit for each lane.
        pub fn zero_lanes(self) -> u8 {
            let (limbs, mut any) = (self.canonical().0, splat(0));
            each_limb!(i => any = _mm256_or_si256(any, limbs[i]));
            top_bits(_mm256_cmpeq_epi32(any, splat(0)))
        }

        pub fn odd_lanes(self) -> u8 {
            top_bits(_mm256_slli_epi32::<31>(self.canonical().0[0]))
        }

        /// Takes the given `lanes` from `other`.
        pub fn blend(mut self, lanes: u8, other: Self) -> Self {
            let lanes = _mm256_sllv_epi32(splat(lanes.into()), to_register([31, 30, 29, 28, 27, 26, 25, 24]));
            each_limb!(i => self.0[i] = by_top_bit(lanes, self.0[i], other.0[i]));
            self
        }

        /// Each lane takes one of the 32 integers, by the low five bits of its index.
        pub fn pick(sets: &[Self; 4], indices: __m256i) -> Self {
            let (mut limbs, odd_set, high_half) = ([splat(0); 10], _mm256_slli_epi32::<28>(indices), _mm256_slli_epi32::<27>(indices));
            each_limb!(i => {
                let of_8 = |set: usize| _mm256_permutevar8x32_epi32(sets[set].0[i], indices);
                limbs[i] = by_top_bit(high_half, by_top_bit(odd_set, of_8(0), of_8(1)), by_top_bit(odd_set, of_8(2), of_8(3)));
            });
            Self(limbs)
        }

        /// Exchanges the lanes whose numbers differ in just these bits.
        pub fn swap_lanes(mut self, bits: u64) -> Self {
            let order = to_register(from_fn(|lane| lane as u32 ^ bits as u32));
            each_limb!(i => self.0[i] = _mm256_permutevar8x32_epi32(self.0[i], order));
            self
        }

        pub fn add(mut self, other: Self) -> Self {
            each_limb!(i => self.0[i] = _mm256_add_epi32(self.0[i], other.0[i]));
            self.carry()
        }

        /// Adds 2p first, so that no limb goes below zero.
        pub fn sub(mut self, other: Self) -> Self {
            each_limb!(i => {
                let twice_p = splat(2 * if i == 0 { mask(i) - 18 } else { mask(i) });
                self.0[i] = _mm256_sub_epi32(_mm256_add_epi32(self.0[i], twice_p), other.0[i]);
            });
            self.carry()
        }

        pub fn neg(self) -> Self {
            Self([splat(0); 10]).sub(self)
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
    /// Integers whose limbs are at the ends of their ranges.
    pub fn edge_cases() -> impl Iterator<Item = Self> {
        let edges = |i| [0, mask(i) - 18, mask(i), mask(i) + (1 << 18)];
        let limb = move |case: usize, i| edges(i)[case >> (2 * i) & 3];
        (0..1 << 20)
            .step_by(LANES)
            .map(move |case| Self(from_fn(|i| to_register(from_fn(|lane| limb(case + lane, i))))))
    }

    pub fn is_within_bounds(self) -> bool {
        (0..10).all(|i| from_register(self.0[i]).iter().all(|limb| *limb <= mask(i) + (1 << 18)))
    }
}
