//! Multiples of a fixed point, from a table that takes the place of all doublings.
//!
//! **Secret:** the scalars, and the products until their Z is 1. Every row of the table is read whole,
//! and permutations of registers pick the entry. The caller cleans the stack.
//!
//! A digit d of row i stands for (2 d - 63) 64^i / 2 times the point, and the last row makes up the
//! difference. So each entry of the other rows is larger than any sum of earlier ones, and all of those
//! sums are between zero and the order. That rules out the cases that the short formula lacks.

use super::{
    field::{Choices, Field},
    limbs::{Limb, WIDTH, add, from_lanes, shift_left, shift_right},
    point::Point,
};
use crate::p256::{Integer, encode_each};
use p256::elliptic_curve::{Group as _, PrimeField as _};
use p256::{ProjectivePoint, Scalar};

const DIGIT_BITS: usize = 6;
pub const ENTRIES: usize = 1 << DIGIT_BITS;
const ROWS: usize = 256_usize.div_ceil(DIGIT_BITS);

/// The four 64-bit words of each lane's scalar, with the least first.
pub type Words = [[u64; WIDTH]; 4];

/// x and y of each row's entries. That makes 220 kB.
pub struct Comb(Vec<[Choices; 2]>);

/// The coordinates X / ZZ and Y / ZZZ, where ZZ^3 = ZZZ^2.
struct Partial {
    x: Field,
    y: Field,
    zz: Field,
    zzz: Field,
}

/// The lanes after the end of `scalars` get zero.
pub fn words<'a>(scalars: impl Iterator<Item = &'a Integer>) -> Words {
    let mut words = [[0; WIDTH]; 4];
    for (lane, scalar) in scalars.enumerate() {
        for (word, bytes) in words.iter_mut().rev().zip(scalar.as_chunks().0) {
            word[lane] = u64::from_be_bytes(*bytes);
        }
    }
    words
}

fn entries(point: &ProjectivePoint) -> Vec<ProjectivePoint> {
    let row =
        |first, step| std::iter::successors(Some(first), move |it| Some(*it + step)).take(ENTRIES);
    let (half, mut entries) = (point * &Scalar::TWO_INV, Vec::with_capacity(ROWS * ENTRIES));
    let mut unit = half;
    for _ in 1..ROWS {
        let next = (0..DIGIT_BITS).fold(unit, |it, _| it.double());
        entries.extend(row(unit - next, unit.double()));
        unit = next;
    }
    entries.extend(row(unit - half, unit.double()));
    entries
}

impl Comb {
    vectorized! {
        /// Gives nothing for the point at infinity.
        pub fn new(point: &ProjectivePoint) -> Option<Self> {
            (*point != ProjectivePoint::IDENTITY).then_some(())?;
            let (encoded, mut rows) = (encode_each(&entries(point)), Vec::with_capacity(ROWS));
            for row in encoded.chunks(ENTRIES) {
                let groups: Vec<Point> = row.chunks(WIDTH).map(|it| Point::decode(it)).collect::<Option<_>>()?;
                rows.push([Choices::new(groups.iter().map(|it| &it.x)), Choices::new(groups.iter().map(|it| &it.y))]);
            }
            Some(Self(rows))
        }

        /// Each lane's scalar times the point.
        pub fn times(&self, words: &Words) -> Point {
            let ([x, y], one) = (self.entry(0, words), Point::zero().y);
            let mut sum = Partial { x, y, zz: one, zzz: one };
            for row in 1..ROWS - 1 {
                sum.add(&self.entry(row, words));
            }
            let sum = Point { x: sum.x.mul(&sum.zzz), y: sum.y.mul(&sum.zz), z: sum.zz.mul(&sum.zzz) };
            let [x, y] = self.entry(ROWS - 1, words);
            sum.add(&Point { x, y, z: one })
        }

        fn entry(&self, row: usize, words: &Words) -> [Field; 2] {
            let (word, shift) = (row * DIGIT_BITS / 64, (row * DIGIT_BITS % 64) as u64);
            let above = shift_left(from_lanes(*words.get(word + 1).unwrap_or(&[0; WIDTH])), from_lanes([64 - shift; WIDTH]));
            let digits: Limb = add(shift_right(from_lanes(words[word]), from_lanes([shift; WIDTH])), above);
            [self.0[row][0].pick(digits), self.0[row][1].pick(digits)]
        }
    }
}

impl Partial {
    vectorized! {
        /// Takes a point with another x. The formula is madd-2008-s of the Explicit-Formulas Database.
        fn add(&mut self, [x, y]: &[Field; 2]) {
            let p = &Field::sum([&x.mul(&self.zz)], [&self.x]);
            let r = &Field::sum([&y.mul(&self.zzz)], [&self.y]);
            let pp = &p.mul(p);
            let (ppp, q) = (&p.mul(pp), &self.x.mul(pp));
            self.x = Field::sum([&r.mul(r)], [ppp, q, q]);
            self.y = Field::sum([&r.mul(&Field::sum([q], [&self.x]))], [&self.y.mul(ppp)]);
            (self.zz, self.zzz) = (self.zz.mul(pp), self.zzz.mul(ppp));
        }
    }
}
