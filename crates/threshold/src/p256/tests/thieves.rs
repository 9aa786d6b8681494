//! What the last f sites can work out if a rule is dropped. They only listen.
//!
//! To them each secret polynomial is a part that they know, plus one unknown times the polynomial
//! that is zero at their own numbers.

use p256::elliptic_curve::Field;

use super::super::answer::{self, Challenge};
use super::*;
use crate::sign::tests::shares;

struct Thieves<'a> {
    truth: Transcript<'a>,
    sites: Vec<u8>,
    challenge: Challenge,
}

impl<'a> Thieves<'a> {
    fn new(shares: &'a [Arc<Share>]) -> Self {
        let (truth, group) = (Transcript::new(shares, messages(1)), shares[0].sharing().group());
        let challenge = Challenge::for_each(&truth.messages, &truth.signatures)[0];
        Self { truth, sites: (group.quorum() + 1..=group.n()).collect(), challenge }
    }

    /// Of an honest site, this serves only to play a site that has dropped a rule.
    fn mask(&self, site: u8, number: usize) -> Scalar {
        self.truth.mask(site, number as u8)
    }

    /// A polynomial's value at zero is the first of these, plus the second times its value at 1.
    fn at_zero(&self, stolen: impl Fn(u8) -> Scalar) -> [Scalar; 2] {
        let basis = [&[1], &self.sites[..]].concat();
        let known =
            interpolate(&basis, 0, |site| if site == 1 { Scalar::ZERO } else { stolen(site) });
        [known, lagrange(&basis, 1, 0)]
    }

    fn is_key(&self, key: Scalar) -> bool {
        P256::mul_base(&key) == *self.truth.share(1).point(0)
    }

    /// Whether the key follows, if `a_1` is taken for site 1's share of a.
    fn win_with_a(&self, a_1: Scalar) -> bool {
        let ([known, factor], Challenge { h, r }) =
            (self.at_zero(|site| self.mask(site, 0)), self.challenge);
        self.is_key((self.truth.opened(0)[1] * over(known + factor * a_1) - h) * over(r))
    }

    /// Whether the key follows, if `product` is taken for a_1 x_1. Then u is a quadratic in a_1.
    fn win_with_product(&self, product: Scalar) -> bool {
        let Challenge { h, r } = self.challenge;
        let [a, factor] = self.at_zero(|site| self.mask(site, 0));
        let [x, _] = self.at_zero(|site| self.truth.share(site).secret[0]);
        let (c, d) = (h + r * x, r * factor * product);
        let [two, one, zero] = [factor * c, a * c + factor * d - self.truth.opened(0)[1], a * d];
        let root = (one.square() - int(4) * two * zero).sqrt().into_option();
        let mut roots = root.into_iter().flat_map(|root| [root, -root]);
        roots.any(|root| self.win_with_a((root - one) * over(two + two)))
    }

    /// Whether the key follows from the highest coefficients of w and u. If nothing masks those,
    /// their ratio is one equation in the unknowns of k and x, and s is another.
    fn win_with_highest_terms(&self, answer: impl Fn(u8) -> [Scalar; 2]) -> bool {
        let highest = |sites: &[u8], value: &dyn Fn(u8) -> Scalar| -> Scalar {
            sites.iter().map(|site| value(*site) * over(distances(sites, *site, *site))).sum()
        };
        let honest = Vec::from_iter(1..self.sites[0]);
        let [top_w, top_u] = [0, 1].map(|half| highest(&honest, &|site| answer(site)[half]));
        let nonce = |site: u8| {
            let share = self.truth.share(site);
            let input = share.nonce_inputs(&self.truth.messages)[0];
            let scale = crate::poly::nonce_scale::<P256>(share.sharing().group());
            scale * share.seeds[0].value::<P256>(&input, None)
        };
        // With the known parts of degree f-1, k = known_k + K and r x = r known_x + ratio K.
        let known_k = interpolate(&self.sites, 0, nonce);
        let known_x = interpolate(&self.sites, 0, |site| self.truth.share(site).secret[0]);
        let (Challenge { h, r }, [w, u]) = (self.challenge, self.truth.opened(0));
        let (s, ratio) = (u * over(w), top_u * over(top_w));
        let unknown = (h + r * known_x - s * known_k) * over(s - ratio);
        self.is_key(known_x + ratio * unknown * over(r))
    }

    /// By how much this share's u under `challenge` is off site 1's true one.
    fn error(&self, share: &Share, copy: usize, challenge: Challenge) -> Scalar {
        let row = answer::row(share, copy, &self.truth.messages, &[challenge], None);
        scalar(&row[1]) - self.truth.answer(1, 0)[1]
    }
}

#[test]
fn rule_9_one_answer_under_a_wrong_r_gives_the_key_unless_the_masks_cover_r() {
    let shares = shares::<P256>(7, &mut rng(30));
    let thieves = Thieves::new(&shares);
    let wrong = Challenge { r: thieves.challenge.r + Scalar::ONE, ..thieves.challenge };
    let error_under_the_same_masks = thieves.mask(1, 0) * shares[0].secret[0];
    assert!(thieves.win_with_product(error_under_the_same_masks));
    assert!(!thieves.win_with_product(thieves.error(&shares[0], 0, wrong)));
}

#[test]
fn rule_10_one_honest_run_gives_the_key_unless_each_zero_has_f_terms() {
    for n in [4, 7, 10] {
        let shares = shares::<P256>(n, &mut rng(31));
        let thieves = Thieves::new(&shares);
        let sent = |site| thieves.truth.answer(site, 0);
        let with_one_term_less = |site| {
            let power = int(site).pow([u64::from(n / 3)]);
            [0, 1].map(|half| sent(site)[half] - power * thieves.mask(site, 1 + half))
        };
        assert!(!thieves.win_with_highest_terms(sent), "{n} sites");
        assert!(thieves.win_with_highest_terms(with_one_term_less), "{n} sites");
    }
}

#[test]
fn rule_11_an_answer_with_one_flipped_bit_would_give_the_key_and_is_not_sent() {
    let sound = shares::<P256>(7, &mut rng(32));
    let thieves = Thieves::new(&sound);
    let (challenge, bit) = (thieves.challenge, int(1 << 5));
    let wrong_hash = Challenge { h: challenge.h + bit, ..challenge };
    assert!(thieves.win_with_a(thieves.error(&sound[0], 0, wrong_hash) * over(bit)));
    for copy in [0, 1] {
        let mut share = Arc::into_inner(shares::<P256>(7, &mut rng(32)).swap_remove(0)).unwrap();
        share.secret[copy] += bit;
        assert!(
            thieves.win_with_a(thieves.error(&share, copy, challenge) * over(challenge.r * bit))
        );

        let mut batch = Batch::start(share.into(), messages(1), &mut rng(0));
        batch.commit(Committed::by_finalized_block());
        (2..=7).for_each(|from| batch.receive(from, thieves.truth.packet(Round::Nonces, from, 1)));
        assert_eq!((batch.rounds_ready(), batch.is_corrupted()), (1, true));
    }
}

/// So rules 2 to 4, which keep honest sites on one r, are needed here too.
#[test]
fn answers_of_three_honest_sites_under_one_wrong_r_would_give_the_key() {
    let shares = shares::<P256>(7, &mut rng(33));
    let thieves = Thieves::new(&shares);
    let Challenge { h, r } = thieves.challenge;
    let s_under = |r| {
        let row = |site| {
            answer::row(thieves.truth.share(site), 0, &messages(1), &[Challenge { h, r }], None)
        };
        let [w, u] =
            [0, 1].map(|half| interpolate(&[3, 4, 5, 6, 7], 0, |site| scalar(&row(site)[half])));
        u * over(w)
    };
    let k_over_x = over(s_under(r + Scalar::ONE) - s_under(r));
    assert!(thieves.is_key(h * over(s_under(r) * k_over_x - r)));
}
