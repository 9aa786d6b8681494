//! Decodes the points of four lists without square roots, if they lie on a polynomial of degree 2
//! with those of a fifth list, which is known.
//!
//! An encoding has y, which gives x^2. Any three of the points and the known one satisfy a relation
//! k K + p P + q Q + r R = 0 with small coefficients. So k K + p P and q Q + r R have the same y. By
//! the addition law that is an equation in the xs, and squaring it once leaves it linear in the x of P.
//!
//! **Rule:** the x that this finds is only a guess, and passes the test that a square root passes.
//! So nothing in this file can make a wrong point. Signs do not matter, since that test sets them.

use super::{
    field::Field,
    point::{D, Encoded, NEUTRAL, ONE, Ordinate, Point},
};
use crate::{LANES, plan::Plan};

/// The coefficients of the known point, of the first two lists, and of the third or the fourth.
pub type Relations = [[i64; 4]; 2];

/// A multiple of a point of which only y is known. Its coordinates are X t / Z and Y / Z, where
/// t = x v is the unknown root of u v for that point.
#[derive(Clone, Copy)]
struct Formal {
    x: Field,
    y: Field,
    z: Field,
}

/// What the addition law takes from a point, with (X t)^2 for its x.
struct Summand {
    xx: Field,
    y: Field,
    z: Field,
}

vectorized! {
    /// The groups of each list, unless a guess was wrong.
    pub fn decompress(known: &[Point], lists: &[&[[u8; 32]]; 4], relations: &Relations) -> Option<Vec<Vec<Point>>> {
        let encoded = |list: usize, group: usize| -> Encoded {
            std::array::from_fn(|lane| *lists[list].get(group * LANES + lane).unwrap_or(&NEUTRAL))
        };
        let (one, plans) = (Field::splat(ONE), relations.map(|it| Plan::of_coefficients(&it[..1])));
        // Each guess is a fraction. All share one inversion, for which they note the product so far.
        let (mut guesses, mut product) = (Vec::with_capacity(4 * known.len()), one);
        for (group, known) in known.iter().enumerate() {
            let ordinates = [0, 1, 2, 3].map(|list| Ordinate::new(&encoded(list, group)));
            for (which, (relation, plan)) in relations.iter().zip(&plans).enumerate() {
                let known = Point::sum(plan, &[known], &mut Vec::new());
                let ordinates = [&ordinates[0], &ordinates[1], &ordinates[2 + which]];
                let terms = [0, 1, 2].map(|at| multiple(ordinates[at], relation[at + 1].unsigned_abs()));
                for [sought, second, third] in [[which, 1 - which, 2], [2, 0, 1]] {
                    let (factor, first) = &terms[sought];
                    let (above, below) = solve(&known, first, [&terms[second].1, &terms[third].1]);
                    let below = below.mul(*factor);
                    let below = below.blend(below.zero_lanes(), one);
                    let list = if sought == 2 { 2 + which } else { sought };
                    guesses.push((list, group, above.mul(product), below));
                    product = product.mul(below);
                }
            }
        }
        let (mut inverse, mut decoded) = (product.invert(), vec![known.to_vec(); 4]);
        for (list, group, above, below) in guesses.iter().rev() {
            let (point, on_curve) = Ordinate::new(&encoded(*list, *group)).with_root(above.mul(inverse));
            (on_curve == u8::MAX).then_some(())?;
            (decoded[*list][*group], inverse) = (point, inverse.mul(*below));
        }
        Some(decoded)
    }

    /// The point so many `times`, with the factor by which its X t exceeds the point's own x.
    ///
    /// The formulas are those of Bernstein and others, "Twisted Edwards curves", section 6, on the curve
    /// whose constants are t^2 times ours.
    fn multiple(Ordinate { y, u, v, .. }: &Ordinate, times: u64) -> (Field, Summand) {
        let (tt, first) = (u.mul(*v), Formal { x: Field::splat(ONE), y: y.mul(*v), z: *v });
        let mut sum = first;
        for bit in (0..times.ilog2()).rev() {
            let (xx, yy, zz) = (sum.x.square().mul(tt), sum.y.square(), sum.z.square());
            let (xy, f) = (sum.x.mul(sum.y), yy.sub(xx));
            let j = zz.add(zz).sub(f);
            sum = Formal { x: xy.add(xy).mul(j), y: f.mul(yy.add(xx)), z: f.mul(j) };
            if times >> bit & 1 == 1 {
                let (a, xx, yy) = (sum.z.mul(first.z), sum.x.mul(tt), sum.y.mul(first.y));
                let (b, e) = (a.square(), xx.mul(yy).mul(Field::splat(D)));
                let (f, g, xy) = (b.sub(e), b.add(e), sum.x.mul(first.y).add(sum.y));
                sum = Formal { x: a.mul(f).mul(xy), y: a.mul(g).mul(yy.add(xx)), z: f.mul(g) };
            }
        }
        (sum.x.mul(*v), Summand { xx: sum.x.square().mul(tt), y: sum.y, z: sum.z })
    }

    /// X t of `first`, as a fraction, if `known` + `first` has the y of `second` + `third`.
    ///
    /// Let m and n be the products of the ys on either side, and q and p those of the xs. Then
    /// (m + q) / (1 - d m q) = (n + p) / (1 - d n p). With e = m - n and g = 1 + d m n, that is
    /// e + g q = p (g - d e q), and so 2 e g (1 + d p^2) q = p^2 (g^2 + d^2 e^2 q^2) - e^2 - g^2 q^2.
    fn solve(known: &Point, first: &Summand, [second, third]: [&Summand; 2]) -> (Field, Field) {
        let (d, [x, y, z]) = (Field::splat(D), known.projective());
        let (m, qq, left) = (y.mul(first.y), x.square().mul(first.xx), z.mul(first.z));
        let (n, pp, right) = (second.y.mul(third.y), second.xx.mul(third.xx), second.z.mul(third.z));
        let (e, g) = (m.mul(right).sub(n.mul(left)), left.mul(right).add(d.mul(m).mul(n)));
        let (e_left, rr) = (e.mul(left), right.square());
        let plus = g.mul(left).square().add(d.mul(e).square().mul(qq));
        let minus = e_left.square().add(g.square().mul(qq));
        (pp.mul(plus).sub(rr.mul(minus)), e_left.mul(g).mul(rr.add(d.mul(pp))).mul(x.add(x)))
    }
}
