//! Multiples of a fixed point, by the comb method.
//!
//! **Secret:** the scalars, and the products until their Z is 1, since Z tells of the way to a
//! point. A scalar goes from memory straight into vector registers. Every row of the table is read
//! whole, and a permutation of registers picks the entry. The formulas are complete, so adding the
//! neutral point is no special case. The caller cleans the stack.

use super::{digits::Digits, field::Field, point::Point};
use crate::LANES;

/// One for each 16 bits of a scalar. That makes 30 kB, which fit into the first-level cache.
const ROWS: usize = 16;

/// Eight little-endian integers.
pub type Scalars = [[u8; 32]; LANES];

/// Row i has 0 to 15 times 2^(16 i) times the point, in two sets of lanes: Y + X, Y - X and 2dT.
pub struct Comb(Vec<[[Field; 3]; 2]>);

impl Comb {
    vectorized! {
        /// Takes the same point in every lane.
        pub fn new(point: &Point) -> Self {
            let (mut low, mut high) = (Point::neutral(), *point);
            low.add_multiple(&point.multiples(), [0, 1, 2, 3, 4, 5, 6, 7]);
            high.double(3);
            high.add(&low);
            let mut halves = vec![low, high];
            for _ in 1..ROWS {
                halves.extend([*low.double(16), *high.double(16)]);
            }
            Point::normalize(&mut halves);
            let row = |pair: &[Point]| [pair[0].affine_addend(), pair[1].affine_addend()];
            Self(halves.chunks(2).map(row).collect())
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
                let shift = |lane: usize| 4 * (lane / width * passes + pass) as u32;
                self.add_digits(&mut product, &digits, std::array::from_fn(shift));
                if pass > 0 {
                    product.double(4);
                }
            }
            while width < LANES {
                product.add(product.swap_lanes(width as u64).double(2 * width as u32));
                width *= 2;
            }
            // The other lanes hold parts of the products, which would give the scalars away.
            product.first_lanes(count)
        }

        /// Adds an entry of each row: the one that four of the row's 16 bits name, from `shifts` on.
        fn add_digits(&self, sum: &mut Point, digits: &Digits, shifts: [u32; LANES]) {
            for (row, [low, high]) in self.0.iter().enumerate() {
                let indices = digits.at(row, shifts);
                sum.add_affine(&[
                    Field::pick(&low[0], &high[0], indices),
                    Field::pick(&low[1], &high[1], indices),
                    Field::pick(&low[2], &high[2], indices),
                ]);
            }
        }
    }
}
