//! Integers modulo p = 2^255 - 19. No branch and no address here may depend on their values.

use super::{from_register, load, to_register};
use crate::LANES;
use std::arch::x86_64::*;

const MASK: i64 = (1 << 51) - 1;

/// Eight integers. Each limb stays below 2^51 + 2^15, since IFMA reads only 52 bits of a factor.
#[derive(Clone, Copy)]
pub struct Field([__m512i; 5]);

/// 32 integers of which each lane can take any.
pub struct Choices([Field; 4]);

impl Choices {
    vectorized! {
        pub fn new(sets: [Field; 4]) -> Self {
            Self(sets)
        }

        /// By the low five bits of each index.
        pub fn pick(&self, indices: __m512i) -> Field {
            let (mut picked, is_high) = (self.0[0], _mm512_test_epi64_mask(indices, _mm512_set1_epi64(16)));
            for i in 0..5 {
                let of_16 = |set: usize| _mm512_permutex2var_epi64(self.0[set].0[i], indices, self.0[set + 1].0[i]);
                picked.0[i] = _mm512_mask_blend_epi64(is_high, of_16(0), of_16(2));
            }
            picked
        }
    }
}

vectorized! {
    /// Takes less than 2^59. It rotates, because the compiler turns shifts into two multiplications.
    fn times_19(x: __m512i) -> __m512i {
        _mm512_add_epi64(_mm512_add_epi64(_mm512_rol_epi64::<4>(x), x), _mm512_slli_epi64::<1>(x))
    }

    fn low_51_bits(x: __m512i) -> __m512i {
        _mm512_and_si512(x, _mm512_set1_epi64(MASK))
    }
}

impl Field {
    /// The same integer in every lane, from five limbs of 51 bits.
    #[inline(always)]
    pub fn splat([a, b, c, d, e]: [u64; 5]) -> Self {
        let each = |limb| to_register([limb; LANES]);
        Self([each(a), each(b), each(c), each(d), each(e)])
    }

    vectorized! {
        /// Ignores the top bit of each.
        pub fn from_bytes(bytes: &[[u8; 32]; LANES]) -> Self {
            // Two rounds of taking every second word transpose eight rows of four.
            let pairs = bytes.as_flattened().as_chunks().0;
            let mut words = [load(&pairs[0]), load(&pairs[1]), load(&pairs[2]), load(&pairs[3])];
            let even = _mm512_setr_epi64(0, 2, 4, 6, 8, 10, 12, 14);
            let odd = _mm512_setr_epi64(1, 3, 5, 7, 9, 11, 13, 15);
            for _ in 0..2 {
                words = [
                    _mm512_permutex2var_epi64(words[0], even, words[1]),
                    _mm512_permutex2var_epi64(words[2], even, words[3]),
                    _mm512_permutex2var_epi64(words[0], odd, words[1]),
                    _mm512_permutex2var_epi64(words[2], odd, words[3]),
                ];
            }
            let [a, b, c, d] = words;
            Self([
                low_51_bits(a),
                low_51_bits(_mm512_or_si512(_mm512_srli_epi64::<51>(a), _mm512_slli_epi64::<13>(b))),
                low_51_bits(_mm512_or_si512(_mm512_srli_epi64::<38>(b), _mm512_slli_epi64::<26>(c))),
                low_51_bits(_mm512_or_si512(_mm512_srli_epi64::<25>(c), _mm512_slli_epi64::<39>(d))),
                low_51_bits(_mm512_srli_epi64::<12>(d)),
            ])
        }

        pub fn to_bytes(self) -> [[u8; 32]; LANES] {
            let (limbs, mut bytes) = (self.canonical().0, [[0; 32]; LANES]);
            for (lane, bytes) in bytes.iter_mut().enumerate() {
                let limb = |at: usize| from_register(limbs[at])[lane];
                for (at, word) in bytes.as_chunks_mut().0.iter_mut().enumerate() {
                    *word = (limb(at) >> (13 * at) | limb(at + 1) << (51 - 13 * at)).to_le_bytes();
                }
            }
            bytes
        }

        /// Takes limbs below 2^61.
        fn carry(wide: [__m512i; 5]) -> Self {
            let mut limbs = wide;
            for i in 0..5 {
                let (low, over) = (low_51_bits(wide[i]), _mm512_srli_epi64::<51>(wide[(i + 4) % 5]));
                limbs[i] = match i {
                    0 => _mm512_madd52lo_epu64(low, over, _mm512_set1_epi64(19)),
                    _ => _mm512_add_epi64(low, over),
                };
            }
            Self(limbs)
        }

        /// Subtracts p from each integer that is not below it, which adding 19 takes past 2^255.
        fn canonical(self) -> Self {
            let (mut limbs, mut over) = (self.0, _mm512_set1_epi64(19));
            for limb in limbs {
                over = _mm512_srli_epi64::<51>(_mm512_add_epi64(limb, over));
            }
            over = times_19(over);
            for limb in &mut limbs {
                let sum = _mm512_add_epi64(*limb, over);
                (*limb, over) = (low_51_bits(sum), _mm512_srli_epi64::<51>(sum));
            }
            Self(limbs)
        }

        /// Like all sets of lanes here, the result has a bit for each lane.
        pub fn zero_lanes(self) -> u8 {
            let [mut any, rest @ ..] = self.canonical().0;
            for limb in rest {
                any = _mm512_or_si512(any, limb);
            }
            _mm512_testn_epi64_mask(any, any)
        }

        pub fn odd_lanes(self) -> u8 {
            _mm512_test_epi64_mask(self.canonical().0[0], _mm512_set1_epi64(1))
        }

        /// Takes the given `lanes` from `other`.
        pub fn blend(mut self, lanes: u8, other: Self) -> Self {
            for i in 0..5 {
                self.0[i] = _mm512_mask_blend_epi64(lanes, self.0[i], other.0[i]);
            }
            self
        }

        /// Exchanges the lanes whose numbers differ in just these bits.
        pub fn swap_lanes(mut self, bits: u64) -> Self {
            let order = to_register(std::array::from_fn(|lane| lane as u64 ^ bits));
            for limb in &mut self.0 {
                *limb = _mm512_permutexvar_epi64(order, *limb);
            }
            self
        }

        pub fn add(mut self, other: Self) -> Self {
            for i in 0..5 {
                self.0[i] = _mm512_add_epi64(self.0[i], other.0[i]);
            }
            Self::carry(self.0)
        }

        /// Adds 2p first, so that no limb goes below zero.
        pub fn sub(mut self, other: Self) -> Self {
            for i in 0..5 {
                let twice_p = _mm512_set1_epi64(2 * if i == 0 { MASK - 18 } else { MASK });
                self.0[i] = _mm512_sub_epi64(_mm512_add_epi64(self.0[i], twice_p), other.0[i]);
            }
            Self::carry(self.0)
        }

        pub fn neg(self) -> Self {
            Self([_mm512_setzero_si512(); 5]).sub(self)
        }

        /// The high half of a product starts at bit 52, so it counts twice in the next column.
        pub fn mul(self, other: Self) -> Self {
            let mut columns = [_mm512_setzero_si512(); 10];
            for i in 0..5 {
                for j in 0..5 {
                    columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], self.0[i], other.0[j]);
                }
            }
            for column in &mut columns {
                *column = _mm512_slli_epi64::<1>(*column);
            }
            for i in 0..5 {
                for j in 0..5 {
                    columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], self.0[i], other.0[j]);
                }
            }
            Self::reduce(columns)
        }

        pub fn square(self) -> Self {
            let ([mut low, mut high], a) = ([[_mm512_setzero_si512(); 10]; 2], self.0);
            for i in 0..5 {
                let mut j = i + 1;
                while j < 5 {
                    low[i + j] = _mm512_madd52lo_epu64(low[i + j], a[i], a[j]);
                    high[i + j + 1] = _mm512_madd52hi_epu64(high[i + j + 1], a[i], a[j]);
                    j += 1;
                }
            }
            for i in 0..10 {
                (low[i], high[i]) = (_mm512_slli_epi64::<1>(low[i]), _mm512_slli_epi64::<1>(high[i]));
            }
            for i in 0..5 {
                low[2 * i] = _mm512_madd52lo_epu64(low[2 * i], a[i], a[i]);
                high[2 * i + 1] = _mm512_madd52hi_epu64(high[2 * i + 1], a[i], a[i]);
            }
            for i in 0..10 {
                low[i] = _mm512_add_epi64(low[i], _mm512_slli_epi64::<1>(high[i]));
            }
            Self::reduce(low)
        }

        /// Takes columns below 2^56. 2^255 is 19.
        fn reduce(columns: [__m512i; 10]) -> Self {
            let mut folded = [_mm512_setzero_si512(); 5];
            for i in 0..5 {
                folded[i] = _mm512_add_epi64(columns[i], times_19(columns[i + 5]));
            }
            Self::carry(folded)
        }
    }
}

#[cfg(test)]
impl Field {
    /// Integers whose limbs are at the ends of their ranges.
    pub fn edge_cases() -> impl Iterator<Item = Self> {
        let edges = [0, 1, MASK as u64 - 18, MASK as u64, (1 << 51) + (1 << 15) - 1];
        (0..3125)
            .map(move |case| Self::splat([1, 5, 25, 125, 625].map(|place| edges[case / place % 5])))
    }

    pub fn is_within_bounds(self) -> bool {
        self.0.map(from_register).as_flattened().iter().all(|limb| *limb < (1 << 51) + (1 << 15))
    }
}
