//! Multiples of a fixed point, by the comb method.
//!
//! **Secret:** the scalars, and the products until their Z is 1, since Z tells of the way to a
//! point. A scalar goes from memory straight into vector registers. Every row of the table is read
//! whole, and a permutation of registers picks the entry. The formulas are complete, so adding the
//! neutral point is no special case. The caller cleans the stack.

use super::{digits::Digits, field::Choices, point::Point};
use crate::LANES;

/// A digit is made of five bits that lie four apart.
const TEETH: usize = 5;
const PASSES: usize = 4;
/// One for each 20 bits of a scalar. That makes 50 kB.
const ROWS: usize = 13;
/// A row's entries fill so many sets of lanes.
const SETS: usize = (1 << TEETH) / LANES;

/// Eight little-endian integers.
pub type Scalars = [[u8; 32]; LANES];

/// Y + X, Y - X and 2dT of each row's entries. Bit j of a digit in row i counts 2^(20 i + 4 j) times the point.
pub struct Comb(Vec<[Choices; 3]>);

impl Comb {
    vectorized! {
        /// Takes the same point in every lane.
        pub fn new(point: &Point) -> Self {
            let (mut sets, multiples) = (vec![Point::neutral(); SETS], point.multiples());
            for (set, entries) in sets.iter_mut().enumerate() {
                for tooth in (0..TEETH).rev() {
                    entries.double(PASSES as u32);
                    entries.add_multiple(&multiples, std::array::from_fn(|lane| ((set * LANES + lane) >> tooth & 1) as i8));
                }
            }
            for above in 0..(ROWS - 1) * SETS {
                sets.push(*{ sets[above] }.double((TEETH * PASSES) as u32));
            }
            Point::normalize(&mut sets);
            let row = |sets: &[Point; SETS]| {
                let addends = sets.each_ref().map(|set| set.affine_addend());
                [0, 1, 2].map(|part| Choices::new(addends.each_ref().map(|it| it[part])))
            };
            Self(sets.as_chunks().0.iter().map(row).collect())
        }

        /// Each lane's scalar times the point. The scalars after the first `count` must be zero.
        ///
        /// A product takes four passes over the rows. If the scalars leave half of the lanes
        /// free, or three quarters, those lanes take on some of the passes.
        pub fn times(&self, scalars: &Scalars, count: usize) -> Point {
            let mut width = count.next_power_of_two().max(2);
            let (digits, passes) = (Digits::new(scalars, width), width / 2);
            let mut product = Point::neutral();
            for pass in (0..passes).rev() {
                let shift = |lane: usize| (lane / width * passes + pass) as u32;
                self.add_digits(&mut product, &digits, std::array::from_fn(shift));
                if pass > 0 {
                    product.double(1);
                }
            }
            while width < LANES {
                product.add(product.swap_lanes(width as u64).double(width as u32 / 2));
                width *= 2;
            }
            // The other lanes hold parts of the products, which would give the scalars away.
            product.first_lanes(count)
        }

        /// Adds an entry of each row: the one that five of the row's 20 bits name, from `shifts` on.
        fn add_digits(&self, sum: &mut Point, digits: &Digits, shifts: [u32; LANES]) {
            for (row, parts) in self.0.iter().enumerate() {
                let indices = digits.at(row * TEETH * PASSES, shifts);
                sum.add_affine(&[parts[0].pick(indices), parts[1].pick(indices), parts[2].pick(indices)]);
            }
        }
    }
}
