//! Integers modulo p = 2^256 - 2^224 + 2^192 + 2^96 - 1, one in each lane.
//!
//! They are in Montgomery's form: x is kept as x R, for R = 2^260.
//! Each limb is below 2^BITS, and the whole below 1.25 times 2^256. A product of two such integers,
//! divided by R, is below 0.1 times 2^256, and its reduction adds less than p.
//!
//! Only [`Field::from_bytes`] has a branch or an address that depends on a value.

use super::{comb::ENTRIES, limbs::*};

const COUNT: usize = 5;
const BITS: usize = 52;

/// One integer, with the least limb first.
type Integer = [u64; COUNT];
/// One integer in words of 64 bits, with the least first.
type Words = [u64; 4];

const MASK: u64 = (1 << BITS) - 1;
const TOP: usize = COUNT - 1;
/// The place of 2^256 in the top limb.
const TOP_BITS: usize = 256 - BITS * TOP;
const P_WORDS: Words = [u64::MAX, 0xffff_ffff, 0, 0xffff_ffff_0000_0001];
const P: Integer = split(P_WORDS);
const P_PLUS_ONE: Integer = split([0, 1 << 32, 0, P_WORDS[3]]);
/// 8 p, with so much moved down into each lower limb that [`Field::sum`] takes none below zero.
const OFFSET: Integer = {
    let (mut limbs, mut at) = (P, 0);
    while at < COUNT {
        limbs[at] = 8 * P[at] + if at < TOP { 32 << BITS } else { 0 } - if at > 0 { 32 } else { 0 };
        at += 1;
    }
    limbs
};
/// The limbs of p + 1 that are not zero.
const REDUCING: [usize; 3] = [1, 3, 4];
/// What the columns of a product begin with. It takes off the [`BIASES`], and moves so much down into
/// each lower column that low halves with signs take none below zero.
const CORRECTIONS: [u64; 2 * COUNT] = {
    let (mut columns, mut term) = ([(8 << BITS) - 8_u64; 2 * COUNT], 0);
    (columns[0], columns[2 * COUNT - 1]) = (8 << BITS, 8_u64.wrapping_neg());
    while term < COUNT * (COUNT + REDUCING.len()) {
        let row = term / COUNT;
        let low = term % COUNT + if row < COUNT { row } else { REDUCING[row - COUNT] };
        columns[low] = columns[low].wrapping_sub(BIASES[0]);
        (columns[low + 1], term) = (columns[low + 1].wrapping_sub(BIASES[1]), term + 1);
    }
    columns
};
/// 2^512 modulo p.
const TWO_TO_512: Words = [3, 0xffff_fffb_ffff_ffff, 0xffff_ffff_ffff_fffe, 0x4_ffff_fffd];

const fn split(words: Words) -> Integer {
    let (mut limbs, mut at) = ([0; COUNT], 0);
    while at < COUNT {
        let (word, shift) = (at * BITS / 64, at * BITS % 64);
        let next = if word < 3 { words[word + 1] } else { 0 };
        limbs[at] = (((next as u128) << 64 | words[word] as u128) >> shift) as u64 & MASK;
        at += 1;
    }
    limbs
}

/// Takes less than 2^256.
fn join(limbs: Integer) -> [u8; 32] {
    let mut words = [0; 5];
    for (at, limb) in limbs.into_iter().enumerate() {
        let (word, placed) = (at * BITS / 64, u128::from(limb) << (at * BITS % 64));
        words[word] |= placed as u64;
        words[word + 1] |= (placed >> 64) as u64;
    }
    let bytes = [3, 2, 1, 0].map(|word| words[word].to_be_bytes());
    bytes.as_flattened().try_into().expect("four words")
}

#[derive(Clone, Copy)]
pub struct Field([Limb; COUNT]);

/// Integers of which each lane can take any, in constant time.
pub struct Choices([Row; COUNT]);

impl Choices {
    vectorized! {
        /// Takes [`ENTRIES`] integers, lane by lane.
        pub fn new<'a>(groups: impl Iterator<Item = &'a Field>) -> Self {
            let mut limbs = [[0; ENTRIES]; COUNT];
            for (at, group) in groups.enumerate() {
                for (values, limb) in limbs.iter_mut().zip(group.0) {
                    values.as_chunks_mut().0[at] = to_lanes(limb);
                }
            }
            Self(limbs.map(|values| row(&values)))
        }

        /// By the low six bits of each index.
        pub fn pick(&self, indices: Limb) -> Field {
            let mut picked = Field::zero();
            for at in 0..COUNT {
                picked.0[at] = pick(&self.0[at], indices);
            }
            picked
        }
    }
}

vectorized! {
    fn splat(value: u64) -> Limb {
        from_lanes([value; WIDTH])
    }

    fn overflow(limb: Limb) -> Limb {
        shift_right(limb, splat(BITS as u64))
    }
}

impl Field {
    vectorized! {
        pub fn zero() -> Self {
            Self([splat(0); COUNT])
        }

        /// The same limbs in every lane. They stand for that integer divided by R.
        fn raw(words: Words) -> Self {
            Self(split(words).map(|limb| splat(limb)))
        }

        /// R, by which [`Self::from_bytes`] multiplies.
        pub fn radix() -> Self {
            let double = |it: Self, _| Self::sum([&it, &it], []);
            (512..2 * BITS * COUNT).fold(Self::raw(TWO_TO_512), double)
        }

        /// Gives nothing unless each is below p. The greatest byte is first.
        pub fn from_bytes(lanes: [&[u8; 32]; WIDTH], radix: &Self) -> Option<Self> {
            let mut limbs = [[0; WIDTH]; COUNT];
            for (lane, bytes) in lanes.into_iter().enumerate() {
                let words = [3, 2, 1, 0].map(|at| u64::from_be_bytes(bytes.as_chunks().0[at]));
                words.iter().rev().lt(P_WORDS.iter().rev()).then_some(())?;
                for (limb, value) in limbs.iter_mut().zip(split(words)) {
                    limb[lane] = value;
                }
            }
            Some(Self(limbs.map(from_lanes)).mul(radix))
        }

        /// The reduced integers. Dividing by R leaves at most p.
        pub fn bytes(&self) -> [[u8; 32]; WIDTH] {
            let limbs = self.mul(&Self::raw([1, 0, 0, 0])).masked(self.nonzero_lanes()).0.map(to_lanes);
            std::array::from_fn(|lane| join(limbs.map(|limb| limb[lane])))
        }

        /// All ones in the lanes whose limbs are neither those of 0 nor those of p. 2 p is out of range.
        pub fn nonzero_lanes(&self) -> Limb {
            let (mut from_zero, mut from_p) = (splat(0), splat(0));
            for (at, &limb) in self.0.iter().enumerate() {
                (from_zero, from_p) = (add(from_zero, limb), add(from_p, xor(limb, splat(P[at]))));
            }
            let are_positive = and(sub(splat(0), from_zero), sub(splat(0), from_p));
            sub(splat(0), shift_right(are_positive, splat(63)))
        }

        /// Keeps the `lanes` that are all ones, and clears the others.
        pub fn masked(&self, lanes: Limb) -> Self {
            self.or_else(lanes, &Self::zero())
        }

        /// Keeps the `lanes` that are all ones, and takes the others from `other`.
        pub fn or_else(&self, lanes: Limb, other: &Self) -> Self {
            let mut limbs = other.0;
            for (at, limb) in limbs.iter_mut().enumerate() {
                *limb = xor(*limb, and(xor(*limb, self.0[at]), lanes));
            }
            Self(limbs)
        }

        /// Adds up to four integers, subtracts up to four, and carries once. What is above 2^256 is
        /// below 14, and comes back as so many times 2^256 - p.
        pub fn sum<const PLUS: usize, const MINUS: usize>(plus: [&Self; PLUS], minus: [&Self; MINUS]) -> Self {
            const { assert!(PLUS <= 4 && MINUS <= 4) };
            let mut limbs = Self::zero().0;
            for at in 0..COUNT {
                limbs[at] = splat(OFFSET[at]);
                for term in &plus {
                    limbs[at] = add(limbs[at], term.0[at]);
                }
                for term in &minus {
                    limbs[at] = sub(limbs[at], term.0[at]);
                }
            }
            let over = shift_right(limbs[TOP], splat(TOP_BITS as u64));
            let placed = |bit: usize| shift_left(over, splat((bit % BITS) as u64));
            limbs[TOP] = and(limbs[TOP], splat((1 << TOP_BITS) - 1));
            limbs[224 / BITS] = add(limbs[224 / BITS], placed(224));
            limbs[192 / BITS] = sub(limbs[192 / BITS], placed(192));
            limbs[96 / BITS] = sub(limbs[96 / BITS], placed(96));
            limbs[0] = add(limbs[0], over);
            Self::carry(limbs)
        }

        fn carry(mut limbs: [Limb; COUNT]) -> Self {
            for at in 0..TOP {
                limbs[at + 1] = add(limbs[at + 1], overflow(limbs[at]));
                limbs[at] = and(limbs[at], splat(MASK));
            }
            Self(limbs)
        }

        /// Each step adds m p for the lowest limb m, which clears that limb, since p ends in ones.
        pub fn mul(&self, other: &Self) -> Self {
            let (mut columns, mut factors) = ([splat(0); 2 * COUNT], [[factor(splat(0)); 2]; COUNT]);
            for (at, column) in columns.iter_mut().enumerate() {
                *column = splat(CORRECTIONS[at]);
            }
            for (at, pair) in factors.iter_mut().enumerate() {
                *pair = [factor(self.0[at]), factor(other.0[at])];
            }
            for i in 0..COUNT {
                for j in 0..COUNT {
                    [columns[i + j], columns[i + j + 1]] = add_product([columns[i + j], columns[i + j + 1]], factors[i][0], factors[j][1]);
                }
                let lowest = factor(and(columns[i], splat(MASK)));
                columns[i + 1] = add(columns[i + 1], overflow(columns[i]));
                for j in REDUCING {
                    [columns[i + j], columns[i + j + 1]] = add_product([columns[i + j], columns[i + j + 1]], lowest, factor(splat(P_PLUS_ONE[j])));
                }
            }
            let [_, _, _, _, _, high @ ..] = columns;
            Self::carry(high)
        }

        /// The power p - 2, which is zero for zero.
        pub fn invert(&self) -> Self {
            let shift_in = |high: Self, bits: u32, low: &Self| (0..bits).fold(high, |it, _| it.mul(&it)).mul(low);
            // Each of these exponents is so many ones.
            let x2 = shift_in(*self, 1, self);
            let x3 = shift_in(x2, 1, self);
            let x6 = shift_in(x3, 3, &x3);
            let x15 = shift_in(shift_in(x6, 6, &x6), 3, &x3);
            let x30 = shift_in(x15, 15, &x15);
            let x32 = shift_in(x30, 2, &x2);
            let steps = [(32, self), (128, &x32), (32, &x32), (30, &x30), (2, self)];
            steps.into_iter().fold(x32, |power, (bits, low)| shift_in(power, bits, low))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use p256::elliptic_curve::bigint::{NonZero, U256, U512};

    /// No point can be made to give the largest limbs, so this builds them.
    #[test]
    fn integers_with_extreme_limbs_give_right_results_within_the_bounds() {
        if !super::super::super::is_available() {
            return;
        }
        let p = NonZero::new(U256::from_words(P_WORDS).resize::<8>()).unwrap();
        let radix = (U512::ONE << (BITS * COUNT)).rem(&p);
        let most_top = (5 << TOP_BITS) / 4 - 1;
        let value = |it: &Field| {
            let limbs = it.0.map(|limb| to_lanes(limb)[WIDTH - 1]);
            assert!(limbs.iter().all(|limb| *limb <= MASK) && limbs[TOP] <= most_top);
            limbs.iter().rfold(U512::ZERO, |sum, limb| (sum << BITS) + U512::from(*limb)).rem(&p)
        };
        let draw = |_| {
            let kinds = [(); 2].map(|()| rand::random_range(0..4));
            Field(std::array::from_fn(|at| {
                let edges = [0, 1, P[at], if at == TOP { most_top } else { MASK }];
                from_lanes([edges[kinds[rand::random_range(0..2)]]; WIDTH])
            }))
        };
        for _ in 0..20_000 {
            let [a, b] = &std::array::from_fn(draw);
            // SAFETY: the processor has the instructions.
            let (product, difference, bytes) =
                unsafe { (a.mul(b), Field::sum([a; 4], [b; 4]), a.bytes()[0]) };
            let (a, b, plain) = (value(a), value(b), U256::from_be_slice(&bytes).resize::<8>());
            assert_eq!(value(&product).mul_mod(&radix, &p), a.mul_mod(&b, &p));
            assert_eq!(value(&difference), a.sub_mod(&b, &p).mul_mod(&U512::from(4_u8), &p));
            assert!(plain < *p && plain.mul_mod(&radix, &p) == a);
        }
    }
}
