//! f liars who see all honest rows first, and aim their own at one victim.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, RngExt};

use super::super::{answer::Challenge, curve::halves, equation::Equation, round2::Combiner, sums};
use super::*;
use crate::sign::{Peers, Row, SecondRound, quorums, tests::shares};

/// What the liars do to round 2 at one position.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Lie {
    Noise,
    /// One of them is wrong, and the others are right.
    Alone,
    /// Some quorum gives -s.
    Negate,
    /// Some quorum gives 0/0, and all others stay right.
    Zeros,
    /// Their errors cancel in some quorum, and in no other.
    Cancel,
}

const LIES: [Lie; 5] = [Lie::Noise, Lie::Alone, Lie::Negate, Lie::Zeros, Lie::Cancel];

struct Attack<'a> {
    truth: &'a Transcript<'a>,
    victim: u8,
    liars: Vec<u8>,
    honest: Vec<u8>,
    /// The victim's quorums that have a liar.
    spoilt: Vec<Vec<u8>>,
}

fn random_scalar(rng: &mut impl Rng) -> Scalar {
    P256::reduce(&rng.random())
}

impl<'a> Attack<'a> {
    fn new(truth: &'a Transcript, rng: &mut impl Rng) -> Self {
        let group = truth.share(1).sharing().group();
        let mut sites = Vec::from_iter(group.sites());
        sites.shuffle(rng);
        let victim = sites.pop().unwrap();
        let mut spoilt = Vec::from_iter(quorums(group, victim, &sites));
        let honest = sites.split_off(group.faults().into());
        spoilt.retain(|quorum| sites.iter().any(|liar| quorum.contains(liar)));
        sites.sort();
        Self { truth, victim, liars: sites, honest, spoilt }
    }

    /// What some of the liars add to their w and u.
    fn errors(&self, lie: Lie, position: usize, rng: &mut impl Rng) -> Vec<(u8, [Scalar; 2])> {
        let quorum = self.spoilt.choose(rng).unwrap();
        let inside = Vec::from_iter(self.liars.iter().copied().filter(|it| quorum.contains(it)));
        let moving =
            |liar, by: [Scalar; 2]| (liar, by.map(|by| by * over(lagrange(quorum, liar, 0))));
        let ([w, u], size) = (self.truth.opened(position), random_scalar(rng));
        match (lie, &inside[..]) {
            (Lie::Noise, _) => {
                self.liars.iter().map(|it| (*it, [size, random_scalar(rng)])).collect()
            }
            (Lie::Negate, _) => vec![moving(inside[0], [Scalar::ZERO, -u - u])],
            (Lie::Zeros, _) => vec![moving(inside[0], [-w, -u])],
            (Lie::Cancel, &[one, .., other]) => {
                vec![moving(one, [Scalar::ZERO, size]), moving(other, [Scalar::ZERO, -size])]
            }
            (Lie::Alone | Lie::Cancel, _) => vec![(*inside.choose(rng).unwrap(), [size; 2])],
        }
    }

    /// Every peer's row of round 2, the liars' first. They lie at the last few positions.
    fn rows(&self, lies: &[Lie], rng: &mut impl Rng) -> Vec<(u8, Row)> {
        let row = |from: &u8| {
            (*from, self.truth.packet(Round::Shares, *from, self.victim).row().to_vec())
        };
        let mut rows = Vec::from_iter(self.liars.iter().chain(&self.honest).map(row));
        for position in (0..self.truth.messages.len()).rev().take(8) {
            for (liar, errors) in self.errors(*lies.choose(rng).unwrap(), position, rng) {
                let (_, row) = rows.iter_mut().find(|(site, _)| *site == liar).unwrap();
                for (word, error) in row[2 * position..].iter_mut().zip(errors) {
                    *word = P256::scalar_to_bytes(&(scalar(word) + error));
                }
            }
        }
        rows
    }

    /// The victim's batch, after all these rows in this order.
    fn deliver(&self, rows: Vec<(Round, u8, Row)>) -> Batch {
        let Self { truth, victim, .. } = *self;
        let mut batch =
            Batch::start(truth.share(victim).clone(), truth.messages.clone(), &mut rng(1));
        batch.commit(Committed::by_finalized_block());
        for (round, from, row) in rows {
            let packet = Packet::new(truth.share(from), &truth.messages, round, row, victim);
            batch.receive(from, packet.unwrap());
        }
        assert_eq!(batch.signatures(), Some(&truth.signatures[..]));
        let said = truth.batches[usize::from(victim) - 1].packets_for(self.liars[0]);
        assert_eq!(batch.packets_for(self.liars[0]), said, "a second answer");
        assert!(
            batch.liars().iter().all(|site| self.liars.contains(site)),
            "an honest site is blamed"
        );
        batch
    }

    /// The true rows of round 1, and then these of round 2.
    fn both_rounds(&self, rows: Vec<(u8, Row)>) -> Vec<(Round, u8, Row)> {
        let points = |from| self.truth.packet(Round::Nonces, from, self.victim).row().to_vec();
        let first =
            Vec::from_iter(rows.iter().map(|(from, _)| (Round::Nonces, *from, points(*from))));
        first
            .into_iter()
            .chain(rows.into_iter().map(|(from, row)| (Round::Shares, from, row)))
            .collect()
    }
}

/// Makes a row of either round wrong or malformed at one position.
fn spoil(row: &mut Row, rng: &mut impl Rng) {
    let point = halves(&P256::encode(&P256::mul_base(&random_scalar(rng))));
    let start = 2 * rng.random_range(0..row.len() / 2);
    let words: [&[[u8; 32]]; 4] = [&point, &[[0; 32]; 2], &[[0xff; 32]; 2], &point[..1]];
    row.splice(start..start + 2, words.choose(rng).unwrap().iter().copied());
}

#[test]
fn no_lie_in_any_order_changes_a_signature_or_an_answer_or_blames_an_honest_site() {
    for n in [4, 7, 10] {
        let rng = &mut rng(n.into());
        let shares = shares::<P256>(n, rng);
        for size in [1, 2, 9] {
            let truth = Transcript::new(&shares, messages(size));
            for lies in LIES.chunks(1).chain([&LIES[..]]).cycle().take(48) {
                let attack = Attack::new(&truth, rng);
                let mut rows = attack.both_rounds(attack.rows(lies, rng));
                for (_, from, row) in &mut rows {
                    if attack.liars.contains(from) && rng.random_bool(0.15) {
                        spoil(row, rng);
                    }
                }
                rows.retain(|(_, from, _)| !attack.liars.contains(from) || rng.random_bool(0.9));
                rows.shuffle(rng);
                attack.deliver(rows);
            }
        }
    }
}

#[test]
fn liars_who_send_noise_first_are_named() {
    let shares = shares::<P256>(7, &mut rng(20));
    let truth = Transcript::new(&shares, messages(3));
    let attack = Attack::new(&truth, &mut rng(21));
    let rows = attack.both_rounds(attack.rows(&[Lie::Noise], &mut rng(22)));
    assert_eq!(attack.deliver(rows).liars(), attack.liars);
}

/// The victim's round 2 by itself.
fn combiner(truth: &Transcript, victim: u8, rng: &mut impl Rng) -> Combiner {
    let share = truth.share(victim);
    let challenges = Challenge::for_each(&truth.messages, &truth.signatures);
    let nonce_point = |(position, it): (usize, &Challenge)| {
        let [w, u] = truth.opened(position);
        P256::encode(&((P256::mul_base(&it.h) + share.point(0) * &it.r) * (w * over(u))))
    };
    let points = challenges.iter().enumerate().map(nonce_point).collect();
    let weights = challenges.iter().map(|_| rng.random()).collect();
    let own = (0..challenges.len()).flat_map(|position| truth.answer(victim, position));
    let own = own.map(|half| P256::scalar_to_bytes(&half)).collect();
    let equation = Equation::new(septet_simd::Simd::get(), points, challenges, weights);
    Combiner::new(share, equation.unwrap(), &own).unwrap()
}

/// Each quorum costs an equation on the probes, and each probe a pass and a search by halves.
#[test]
fn liars_cost_at_most_f_more_passes_and_one_short_equation_for_each_quorum() {
    const SIZE: usize = 32;
    for (n, quorums) in [(4, 3), (7, 15), (10, 84)] {
        let (rng, faults) = (&mut rng(n.into()), usize::from(n / 3));
        let shares = shares::<P256>(n, rng);
        let truth = Transcript::new(&shares, messages(SIZE));
        let search = SIZE + 2 * SIZE.ilog2() as usize;
        let mut most_probes = 0;
        for lies in LIES.chunks(1).chain([&LIES[1..]]).cycle().take(18) {
            let attack = Attack::new(&truth, rng);
            let (mut combiner, peers) =
                (combiner(&truth, attack.victim, rng), &mut Peers::default());
            let signatures = attack.rows(lies, rng).into_iter().find_map(|(from, row)| {
                combiner.add(from, &row, peers);
                combiner.advance(truth.share(attack.victim), peers)
            });
            assert_eq!(signatures.as_ref(), Some(&truth.signatures), "{lies:?}");
            let bound = quorums * (2 + faults) + faults * (2 + search) + 2;
            assert!(combiner.equation.multiplications <= bound, "{lies:?}");
            most_probes = most_probes.max(combiner.probes.len());
        }
        assert_eq!(most_probes, faults);
    }
}

/// The decoder would hide a fault of the lanes that only made them give up.
#[test]
fn the_lanes_find_r_in_any_true_quorum_and_in_none_with_a_wrong_point() {
    for (n, simd) in septet_simd::Simd::detect().flat_map(|simd| [4, 7, 10].map(|n| (n, simd))) {
        let rng = &mut rng(n.into());
        let shares = shares::<P256>(n, rng);
        let (truth, group) = (Transcript::new(&shares, messages(9)), shares[0].sharing().group());
        for _ in 0..20 {
            let mut sites = Vec::from_iter(group.sites());
            sites.shuffle(rng);
            let row = |from: &u8| truth.packet(Round::Nonces, *from, from % n + 1).row().to_vec();
            let mut rows = Vec::from_iter(sites.iter().take(group.quorum().into()).map(row));
            let find = |rows: &[Row]| {
                sums::nonce_points(simd, group, &Vec::from_iter(sites.iter().copied().zip(rows)))
            };
            let r = |point: &[u8; 64]| halves(point)[0];
            assert!(find(&rows).unwrap().iter().map(r).eq(truth.signatures.iter().map(r)));
            let liar = rng.random_range(0..rows.len());
            spoil(&mut rows[liar], rng);
            assert!(rows[liar].len() < 18 || find(&rows).is_none());
        }
    }
}
