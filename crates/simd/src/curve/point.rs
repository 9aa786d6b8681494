//! Points of the Edwards curve, with the complete formulas of RFC 8032 section 5.1.4.

use super::field::Field;
use crate::{LANES, plan::Plan};

/// One integer, in five limbs of 51 bits, with the least first.
type Limbs = [u64; 5];

pub const ONE: Limbs = [1, 0, 0, 0, 0];
/// The curve's constant, -121665 / 121666.
pub const D: Limbs =
    [929955233495203, 466365720129213, 1662059464998953, 2033849074728123, 1442794654840575];
/// A square root of -1.
const SQRT_M1: Limbs =
    [1718705420411056, 234908883556509, 2233514472574048, 2117202627021982, 765476049583133];

/// The encoding of the neutral point.
pub const NEUTRAL: [u8; 32] = {
    let mut bytes = [0; 32];
    bytes[0] = 1;
    bytes
};

/// Eight points, as RFC 8032 section 5.1.2 encodes them.
pub type Encoded = [[u8; 32]; LANES];

/// Eight points, in extended coordinates. They fill 1,280 bytes, so they are changed in place.
#[derive(Clone, Copy)]
pub struct Point {
    x: Field,
    y: Field,
    z: Field,
    t: Field,
}

/// Y + X, Y - X, 2Z and 2dT: the form in which a point is added.
#[derive(Clone, Copy)]
pub struct Addend([Field; 4]);

/// One to eight times a point, for multiplying it by four bits at a time.
pub struct Multiples([Addend; 8]);

/// What eight encodings say: y, the lanes whose x is odd, and x^2 = u / v.
pub struct Ordinate {
    pub y: Field,
    pub u: Field,
    pub v: Field,
    odd: u8,
}

impl Ordinate {
    vectorized! {
        pub fn new(encoded: &Encoded) -> Self {
            let (y, one) = (Field::from_bytes(encoded), Field::splat(ONE));
            let yy = y.square();
            Self { y, u: yy.sub(one), v: yy.mul(Field::splat(D)).add(one), odd: signs(encoded) }
        }

        /// The points, and the lanes that are right: those where `x`, or `x` times a root of -1, is
        /// a square root of u / v.
        pub fn with_root(&self, x: Field) -> (Point, u8) {
            let Self { y, u, v, odd } = *self;
            let vxx = v.mul(x.square());
            let (is_root, is_root_of_negative) = (vxx.sub(u).zero_lanes(), vxx.add(u).zero_lanes());
            let x = x.blend(is_root_of_negative, x.mul(Field::splat(SQRT_M1)));
            let x = x.blend(x.odd_lanes() ^ odd, x.neg());
            (Point { x, y, z: Field::splat(ONE), t: x.mul(y) }, is_root | is_root_of_negative)
        }
    }
}

impl Point {
    #[inline]
    pub fn projective(&self) -> [Field; 3] {
        [self.x, self.y, self.z]
    }

    pub fn neutral() -> Self {
        let (zero, one) = (Field::splat([0; 5]), Field::splat(ONE));
        Self { x: zero, y: one, z: one, t: zero }
    }

    vectorized! {
        /// With the lanes that are on the curve. Like dalek, and unlike RFC 8032 section 5.1.3, it
        /// accepts a y that is not reduced, and a negative zero.
        pub fn decompress<const N: usize>(groups: &[Encoded; N]) -> [(Self, u8); N] {
            let ordinates = groups.each_ref().map(|group| Ordinate::new(group));
            let powers = Field::pow_p58(ordinates.each_ref().map(|it| it.u.mul(it.v)));
            std::array::from_fn(|i| ordinates[i].with_root(ordinates[i].u.mul(powers[i])))
        }

        /// Makes Z = 1 in all lanes of all `groups`, for one inversion. No point of the curve has
        /// Z = 0. Meanwhile T holds the product of the Zs before, so that no copy is left on the heap.
        pub fn normalize(groups: &mut [Self]) {
            let mut product = Field::splat(ONE);
            for group in groups.iter_mut() {
                (group.t, product) = (product, product.mul(group.z));
            }
            let mut inverse = product.invert();
            for group in groups.iter_mut().rev() {
                let z_inverse = inverse.mul(group.t);
                inverse = inverse.mul(group.z);
                let (x, y) = (group.x.mul(z_inverse), group.y.mul(z_inverse));
                *group = Self { x, y, z: Field::splat(ONE), t: x.mul(y) };
            }
        }

        /// Z must be 1.
        pub fn encode(&self) -> Encoded {
            let (mut encoded, odd) = (self.y.to_bytes(), self.x.odd_lanes());
            (0..LANES).for_each(|lane| encoded[lane][31] |= (odd >> lane & 1) << 7);
            encoded
        }

        /// Checks [`Self::encode`] by other steps: it decodes y, and takes the sign from -x.
        pub fn is_encoded_as(&self, encoded: &Encoded) -> bool {
            let even = self.x.neg().odd_lanes() | self.x.zero_lanes();
            let is_normal = self.z.sub(Field::splat(ONE)).zero_lanes();
            let same_y = Field::from_bytes(encoded).sub(self.y).zero_lanes();
            is_normal & same_y & (even ^ signs(encoded)) == u8::MAX
        }

        /// In every lane. Coordinates that are all zero, as a fault might leave them, equal nothing.
        pub fn equals(&self, other: &Self) -> bool {
            let same_x = self.x.mul(other.z).sub(other.x.mul(self.z)).zero_lanes();
            let same_y = self.y.mul(other.z).sub(other.y.mul(self.z)).zero_lanes();
            same_x & same_y & !self.z.mul(other.z).zero_lanes() == u8::MAX
        }

        fn addend(&self) -> Addend {
            let (Self { x, y, z, .. }, td) = (*self, self.t.mul(Field::splat(D)));
            Addend([y.add(x), y.sub(x), z.add(z), td.add(td)])
        }

        /// An [`Addend`] without its Z, which must be 1.
        pub fn affine_addend(&self) -> [Field; 3] {
            let Addend([sum, difference, _, twice_dt]) = self.addend();
            [sum, difference, twice_dt]
        }

        pub fn add_affine(&mut self, [sum, difference, twice_dt]: &[Field; 3]) {
            self.add_parts([sum, difference, twice_dt], self.z.add(self.z), false);
        }

        fn add_addend(&mut self, Addend([sum, difference, twice_z, twice_dt]): &Addend) {
            self.add_parts([sum, difference, twice_dt], self.z.mul(*twice_z), false);
        }

        fn subtract_addend(&mut self, Addend([sum, difference, twice_z, twice_dt]): &Addend) {
            self.add_parts([difference, sum, twice_dt], self.z.mul(*twice_z), true);
        }

        /// `d` is twice the product of both Zs.
        fn add_parts(&mut self, [sum, difference, twice_dt]: [&Field; 3], d: Field, negate_t: bool) {
            let (a, b) = (self.y.sub(self.x).mul(*difference), self.y.add(self.x).mul(*sum));
            let c = self.t.mul(*twice_dt);
            let (e, f, g, h) = (b.sub(a), d.sub(c), d.add(c), b.add(a));
            let (f, g) = if negate_t { (g, f) } else { (f, g) };
            *self = Self { x: e.mul(f), y: g.mul(h), z: f.mul(g), t: e.mul(h) };
        }

        pub fn add(&mut self, other: &Self) {
            self.add_addend(&other.addend());
        }

        /// Doubles it so many `times`. Only the last doubling needs to calculate T.
        pub fn double(&mut self, times: u32) -> &Self {
            for left in (0..times).rev() {
                let Self { x, y, z, .. } = *self;
                let (xx, yy, zz) = (x.square(), y.square(), z.square());
                let (h, g) = (xx.add(yy), xx.sub(yy));
                let (e, f) = (h.sub(x.add(y).square()), zz.add(zz).add(g));
                (self.x, self.y, self.z) = (e.mul(f), g.mul(h), f.mul(g));
                if left == 0 {
                    self.t = e.mul(h);
                }
            }
            self
        }

        pub fn neg(&self) -> Self {
            Self { x: self.x.neg(), t: self.t.neg(), ..*self }
        }

        pub fn neutral_lanes(&self) -> u8 {
            self.x.zero_lanes() & self.y.sub(self.z).zero_lanes()
        }

        pub fn small_order_lanes(mut self) -> u8 {
            self.double(3).neutral_lanes()
        }

        /// Exchanges the lanes whose numbers differ in just these bits.
        pub fn swap_lanes(&self, bits: u64) -> Self {
            let swap = |field: Field| field.swap_lanes(bits);
            Self { x: swap(self.x), y: swap(self.y), z: swap(self.z), t: swap(self.t) }
        }

        /// Keeps so many lanes, and makes the others neutral.
        pub fn first_lanes(&self, count: usize) -> Self {
            let Self { x, y, z, t } = Self::neutral();
            let keep = |field: Field, neutral| field.blend(u8::MAX.unbounded_shl(count as u32), neutral);
            Self { x: keep(self.x, x), y: keep(self.y, y), z: keep(self.z, z), t: keep(self.t, t) }
        }

        /// The sum of all lanes, in each of them.
        pub fn sum_of_lanes(mut self) -> Self {
            for bit in [1, 2, 4] {
                self.add(&self.swap_lanes(bit));
            }
            self
        }

        /// The sum that `plan` makes of the `terms`. It keeps their multiples in `table`.
        pub fn sum(plan: &Plan, terms: &[&Self], table: &mut Vec<Addend>) -> Self {
            let Some((first, others)) = plan.steps.split_first() else { return Self::neutral() };
            table.clear();
            table.reserve(terms.len() * plan.multiples);
            let mut sum = *terms[first.term];
            for (term, point) in terms.iter().enumerate().filter(|_| !others.is_empty() || first.multiple > 0) {
                table.push(point.addend());
                if plan.multiples > 1 {
                    let (mut multiple, twice) = (**point, { **point }.double(1).addend());
                    for at in 1..plan.multiples {
                        multiple.add_addend(&twice);
                        table.push(multiple.addend());
                        if (term, at) == (first.term, first.multiple) {
                            sum = multiple;
                        }
                    }
                }
            }
            if first.is_negative {
                sum = sum.neg();
            }
            sum.double(first.doublings);
            for step in others {
                let addend = &table[step.term * plan.multiples + step.multiple];
                if step.is_negative { sum.subtract_addend(addend) } else { sum.add_addend(addend) }
                sum.double(step.doublings);
            }
            sum
        }

        /// Adds each lane's digit, from -8 to 8, times its point.
        pub fn add_multiple(&mut self, multiples: &Multiples, digits: [i8; LANES]) {
            let (mut by_size, mut negative) = ([0_u8; 9], 0);
            for (lane, digit) in digits.into_iter().enumerate() {
                by_size[usize::from(digit.unsigned_abs())] |= 1 << lane;
                negative |= u8::from(digit < 0) << lane;
            }
            let mut chosen = [Field::splat(ONE), Field::splat(ONE), Field::splat([2, 0, 0, 0, 0]), Field::splat([0; 5])];
            for (part, field) in chosen.iter_mut().enumerate() {
                for (at, multiple) in multiples.0.iter().enumerate() {
                    *field = field.blend(by_size[at + 1], multiple.0[part]);
                }
            }
            let [sum, difference, twice_z, twice_dt] = chosen;
            self.add_addend(&Addend([
                sum.blend(negative, difference),
                difference.blend(negative, sum),
                twice_z,
                twice_dt.blend(negative, twice_dt.neg()),
            ]));
        }

        pub fn multiples(&self) -> Multiples {
            let (mut multiples, mut multiple) = ([self.addend(); 8], *self);
            for at in 1..8 {
                multiple.add_addend(&multiples[0]);
                multiples[at] = multiple.addend();
            }
            Multiples(multiples)
        }
    }
}

/// The lanes whose encoding says that x is odd.
fn signs(encoded: &Encoded) -> u8 {
    (0..LANES).fold(0, |odd, lane| odd | encoded[lane][31] >> 7 << lane)
}

/// Each lane's integer in base 16, with digits from -8 to 7, and the least first. The integers are
/// little-endian, and short enough that the last digit carries nothing.
pub fn digits<const COUNT: usize>(integers: [&[u8]; LANES]) -> [[i8; LANES]; COUNT] {
    let mut digits = [[0; LANES]; COUNT];
    for (lane, bytes) in integers.into_iter().enumerate() {
        let mut carry = 0;
        for (at, digit) in digits.iter_mut().enumerate() {
            let nibble = bytes.get(at / 2).map_or(0, |byte| byte >> (4 * (at % 2)) & 15);
            let value = nibble as i8 + carry;
            carry = (value + 8) >> 4;
            digit[lane] = value - (carry << 4);
        }
        assert_eq!(carry, 0);
    }
    digits
}
