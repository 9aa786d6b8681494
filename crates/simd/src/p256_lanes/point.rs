//! Points of y^2 = x^3 - 3 x + b in projective coordinates, one in each lane.

use super::{
    field::Field,
    limbs::{WIDTH, from_lanes, to_lanes},
};
use crate::p256::{Encoded, ZERO};
use std::{hint::black_box, sync::OnceLock};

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
    pub x: Field,
    pub y: Field,
    pub z: Field,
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
            let is_finite = lanes.map(|it| if *it == ZERO { 0 } else { u64::MAX });
            let error = Field::sum([&x.mul(&x).mul(&x), b], [&x, &x, &x, &y.mul(&y)]);
            (to_lanes(error.masked(from_lanes(is_finite)).nonzero_lanes()) == [0; WIDTH]).then_some(())?;
            Some(Self { x, y: y.or_else(from_lanes(is_finite), one), z: one.masked(from_lanes(is_finite)) })
        }

        /// Divides x and y by z, for one inversion in all, and makes both zero at infinity. What is left
        /// are no points any more. It takes constant time, and leaves no z on the heap.
        pub fn normalize(groups: &mut [Self]) {
            let one = &constants().one;
            let mut product = *one;
            for group in groups.iter_mut() {
                let is_finite = group.z.nonzero_lanes();
                let (before, z) = (product.masked(is_finite), group.z.or_else(is_finite, one));
                (*group, product) = (Self { x: group.x.mul(&before), y: group.y.mul(&before), z }, product.mul(&z));
            }
            let mut inverse = product.invert();
            for group in groups.iter_mut().rev() {
                (*group, inverse) = (Self { x: group.x.mul(&inverse), y: group.y.mul(&inverse), z: *one }, inverse.mul(&group.z));
            }
            black_box(groups);
        }

        /// The first `len` points. It uses the groups up, as [`Self::normalize`] does.
        pub fn encode(groups: &mut [Self], len: usize) -> Vec<Encoded> {
            Self::normalize(groups);
            let mut encoded = vec![ZERO; len];
            for (group, lanes) in groups.iter().zip(encoded.chunks_mut(WIDTH)) {
                for ((point, x), y) in lanes.iter_mut().zip(group.x.bytes()).zip(group.y.bytes()) {
                    point.copy_from_slice([x, y].as_flattened());
                }
            }
            encoded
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

        /// Doubles it so many `times`. The formula is dbl-2007-bl of the Explicit-Formulas Database. It
        /// fails only at infinity, since no point has a y of zero, and there it gives three zeros.
        pub fn double(&self, times: u32) -> Self {
            if times == 0 {
                return *self;
            }
            let Self { mut x, mut y, mut z } = *self;
            for _ in 0..times {
                let half_w = &Field::sum([&x, &z], []).mul(&Field::sum([&x], [&z]));
                let (w, s) = (&Field::sum([half_w; 3], []), &Field::sum([&y.mul(&z); 2], []));
                let r = &y.mul(s);
                let (half_b, rr) = (&x.mul(r), &r.mul(r));
                let h = &Field::sum([&w.mul(w)], [half_b; 4]);
                y = Field::sum([&w.mul(&Field::sum([half_b; 2], [h]))], [rr; 2]);
                (x, z) = (h.mul(s), s.mul(s).mul(s));
            }
            Self { x, y: y.or_else(self.z.nonzero_lanes(), &constants().one), z }
        }
    }
}
