//! An attacker who holds two sites before a refresh, and any two after it.
//!
//! Each secret that it steals is a known linear form in the 63 summands that were dealt, and so is
//! the key. Elimination on the real stolen values therefore finds the key if any linear attack
//! does. The log adds points and ciphertexts, which hide what they hold if the primitives do.

use std::collections::BTreeSet;

use curve25519_dalek::Scalar;

use crate::loot::{self, lagrange};
use crate::world::{Period, rng, subsets};

const UNKNOWNS: usize = 3 * 21;

/// Coefficients, by dealer and then by pair, followed by the value that the form has.
type Equation = Vec<Scalar>;

struct Refresh {
    period: Period,
    /// The key at index 0, and each site's old share at its number.
    old: Vec<Equation>,
    /// Every summand: its dealer, the sites whose disks it is found on, and its equation.
    dealt: Vec<(u8, Vec<u8>, Equation)>,
}

impl Refresh {
    fn new(old: &Period, dealers: [u8; 3]) -> Self {
        let period = old.refresh(&dealers, &mut rng(2));
        // A dealer's summands add up to its old share, and three shares give any other.
        let old_share = |x: u8| {
            let weights = dealers.iter().flat_map(|dealer| [lagrange(*dealer, &dealers, x); 21]);
            weights.chain([if x == 0 { Scalar::ZERO } else { loot::share(old, x) }]).collect()
        };
        let disks: Vec<_> = (1..=7).map(|site| loot::summands(&period, &[site])).collect();
        let summands = loot::summands(&period, &[1, 2, 3]);
        let mut dealt = Vec::new();
        for (index, dealer) in dealers.into_iter().enumerate() {
            for pair in subsets(7, 2) {
                let value = summands[&pair][index];
                let has_it = |site: &u8| {
                    disks[usize::from(*site) - 1].values().flatten().any(|found| *found == value)
                };
                let mut equation = vec![Scalar::ZERO; UNKNOWNS + 1];
                (equation[dealt.len()], equation[UNKNOWNS]) = (Scalar::ONE, value);
                dealt.push((dealer, (1..=7).filter(has_it).collect(), equation));
            }
        }
        Self { old: (0..=7).map(old_share).collect(), dealt, period }
    }

    /// The key, if it follows from the old shares of `before`, all that those sites dealt, and all
    /// that the sites of `after` received.
    fn attack(&self, before: &[u8], after: &[u8]) -> Option<Scalar> {
        let summands = self.dealt.iter().filter(|(dealer, holders, _)| {
            before.contains(dealer) || after.iter().any(|site| holders.contains(site))
        });
        let old_shares = before.iter().map(|site| &self.old[usize::from(*site)]);
        let mut basis = Vec::new();
        for equation in summands.map(|(.., equation)| equation).chain(old_shares) {
            let equation = reduce(equation.clone(), &basis);
            match equation[..UNKNOWNS].iter().position(|c| *c != Scalar::ZERO) {
                Some(pivot) if equation[pivot] == Scalar::ONE => basis.push((pivot, equation)),
                Some(pivot) => {
                    let inverse = equation[pivot].invert();
                    basis.push((pivot, equation.iter().map(|c| c * inverse).collect()));
                }
                None => assert_eq!(equation[UNKNOWNS], Scalar::ZERO, "the forms fit the values"),
            }
        }
        let rest = reduce(self.old[0].clone(), &basis);
        rest[..UNKNOWNS].iter().all(|c| *c == Scalar::ZERO).then(|| -rest[UNKNOWNS])
    }
}

fn reduce(mut equation: Equation, basis: &[(usize, Equation)]) -> Equation {
    for (pivot, known) in basis {
        let factor = equation[*pivot];
        if factor != Scalar::ZERO {
            equation.iter_mut().zip(known).for_each(|(c, k)| *c -= factor * k);
        }
    }
    equation
}

#[test]
fn two_sites_before_and_two_after_do_not_give_the_key_and_three_of_one_period_do() {
    let old = Period::generate(7, &mut rng(1));
    for dealers in [[1, 2, 3], [2, 5, 7]] {
        let refresh = Refresh::new(&old, dealers);
        for before in subsets(7, 2) {
            for after in subsets(7, 2) {
                assert_eq!(refresh.attack(&before, &after), None, "{before:?}, then {after:?}");
            }
        }
        for trio in subsets(7, 3) {
            assert!(old.is_key(refresh.attack(&trio, &[]).unwrap()));
            assert!(old.is_key(refresh.attack(&[], &trio).unwrap()));
        }
    }
}

/// The elimination takes the summands to be unknown. So they must not repeat, and the log must
/// not show them.
#[test]
fn summands_are_fresh_and_are_not_on_the_log() {
    let old = Period::generate(7, &mut rng(1));
    let again = old.refresh(&[1, 2, 3], &mut rng(3));
    let new = Refresh::new(&old, [1, 2, 3]).period;
    let periods = [&old, &new, &again];
    let summands = periods.iter().flat_map(|period| loot::summands(period, &[1, 2, 3]));
    let summands: BTreeSet<_> = summands.flat_map(|(_, s)| s).map(|s| s.to_bytes()).collect();
    assert_eq!(summands.len(), 3 * UNKNOWNS);
    let log = borsh::to_vec(&(&new.opened.resharing, &new.dealings, &new.sharing)).unwrap();
    assert!(log.windows(32).all(|window| !summands.contains(window)));
}
