//! Points of y^2 = x^3 - 3 x + b in projective coordinates, one in each lane.

use super::{field::Field, limbs::WIDTH};
use crate::p256::{Encoded, ZERO};
use std::sync::OnceLock;

/// FIPS 186-5, by way of SP 800-186, section 3.2.1.3.
const B: [u128; 2] =
    [0x5ac6_35d8_aa3a_93e7_b3eb_bd55_7698_86bc, 0x651d_06b0_cc53_b0f6_3bce_3c3e_27d2_604b];

struct Constants {
    radix: Field,
    one: Field,
    b: Field,
}

#[derive(Clone, Copy)]
pub struct Point {
    x: Field,
    y: Field,
    z: Field,
}

vectorized! {
    fn constants() -> &'static Constants {
        static CONSTANTS: OnceLock<Constants> = OnceLock::new();
        CONSTANTS.get_or_init(|| {
            let radix = Field::radix();
            let [one, b] = [[0, 1], B].map(|halves| {
                let bytes = halves.map(u128::to_be_bytes);
                let bytes = bytes.as_flattened().try_into().expect("two halves");
                Field::from_bytes([bytes; WIDTH], &radix).expect("it is below p")
            });
            Constants { radix, one, b }
        })
    }
}

impl Point {
    vectorized! {
        pub fn zero() -> Self {
            Self { x: Field::zero(), y: constants().one, z: Field::zero() }
        }

        /// Takes up to one point for each lane. The other lanes get zero.
        pub fn decode(points: &[Encoded]) -> Option<Self> {
            let Constants { radix, one, b } = constants();
            let lanes: [&Encoded; WIDTH] = std::array::from_fn(|lane| points.get(lane).unwrap_or(&ZERO));
            let half = |half: usize| Field::from_bytes(lanes.map(|it| &it.as_chunks().0[half]), radix);
            let (x, y) = (half(0)?, half(1)?);
            let errors = Field::sum([&x.mul(&x).mul(&x), b], [&x, &x, &x, &y.mul(&y)]).bytes();
            let is_zero = lanes.map(|it| *it == ZERO);
            (0..WIDTH).all(|lane| is_zero[lane] || errors[lane] == [0; 32]).then_some(())?;
            Some(Self::pick(&[Self { x, y, z: *one }, Self::zero()], is_zero.map(u8::from)))
        }

        /// All lanes of all groups, for one inversion.
        pub fn encode(groups: &[Self]) -> Vec<Encoded> {
            let one = &constants().one;
            let (mut product, mut factors) = (*one, Vec::with_capacity(groups.len()));
            for group in groups {
                let is_zero = group.z.bytes().map(|z| z == [0; 32]);
                let z = Field::pick(is_zero.map(|it| if it { one } else { &group.z }));
                factors.push((product, z, is_zero));
                product = product.mul(&z);
            }
            let (mut inverse, mut encoded) = (product.invert(), vec![[ZERO; WIDTH]; groups.len()]);
            for ((group, (before, z, is_zero)), lanes) in groups.iter().zip(&factors).zip(&mut encoded).rev() {
                let over_z = inverse.mul(before);
                inverse = inverse.mul(z);
                let (x, y) = (group.x.mul(&over_z).bytes(), group.y.mul(&over_z).bytes());
                for lane in (0..WIDTH).filter(|lane| !is_zero[*lane]) {
                    lanes[lane].copy_from_slice([x[lane], y[lane]].as_flattened());
                }
            }
            encoded.into_flattened()
        }

        /// Each lane from the entry of `table` that its index names.
        pub fn pick(table: &[Self], indices: [u8; WIDTH]) -> Self {
            let entries = indices.map(|index| &table[usize::from(index)]);
            Self {
                x: Field::pick(entries.map(|it| &it.x)),
                y: Field::pick(entries.map(|it| &it.y)),
                z: Field::pick(entries.map(|it| &it.z)),
            }
        }

        pub fn neg(&self) -> Self {
            Self { y: Field::sum([], [&self.y]), ..*self }
        }

        /// The complete formula of Renes, Costello and Batina for a = -3. It also doubles, and adds
        /// zero or a point's negative, so there is no rare case at which a liar could aim.
        pub fn add(&self, other: &Self) -> Self {
            let b = &constants().b;
            let (xx, yy, zz) = (&self.x.mul(&other.x), &self.y.mul(&other.y), &self.z.mul(&other.z));
            let mixed = |ours: [&Field; 2], theirs: [&Field; 2], pure: [&Field; 2]| {
                Field::sum([&Field::sum(ours, []).mul(&Field::sum(theirs, []))], pure)
            };
            let xy = &mixed([&self.x, &self.y], [&other.x, &other.y], [xx, yy]);
            let yz = &mixed([&self.y, &self.z], [&other.y, &other.z], [yy, zz]);
            let xz = &mixed([&self.x, &self.z], [&other.x, &other.z], [xx, zz]);
            let bzz = &b.mul(zz);
            let above = &Field::sum([yy, xz, xz, xz], [bzz; 3]);
            let below = &Field::sum([yy; 2], [above]);
            let left = &Field::sum([&Field::sum([&b.mul(xz)], [xx, zz, zz, zz]); 3], []);
            let right = &Field::sum([xx; 3], [zz; 3]);
            Self {
                x: Field::sum([&above.mul(xy)], [&yz.mul(left)]),
                y: Field::sum([&above.mul(below), &right.mul(left)], []),
                z: Field::sum([&below.mul(yz), &xy.mul(right)], []),
            }
        }

        /// The sum of all lanes, in every lane.
        pub fn sum_of_lanes(&self) -> Self {
            (0..WIDTH.ilog2()).fold(*self, |sum, bit| {
                let [x, y, z] = [&sum.x, &sum.y, &sum.z].map(|it| it.swap_lanes(1 << bit));
                sum.add(&Self { x, y, z })
            })
        }
    }
}
