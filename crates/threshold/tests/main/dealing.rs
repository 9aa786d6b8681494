//! Resharing: it keeps the key, and no bad dealing becomes good.

use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT as BASE, EIGHT_TORSION};
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::RngExt;
use septet_threshold::{Dealing, Error, Flaw, OneTimeKey, OneTimeSecret, Resharing, Share};

use crate::attacks::shifted;
use crate::world::{Opened, Period, messages, point, rng, subsets};

/// An open resharing at n = 7, with an honest dealing by site 1.
struct Case {
    previous: Option<Period>,
    opened: Opened,
    dealing: Dealing,
}

impl Case {
    fn new(previous: Option<Period>) -> Self {
        let opened = Opened::new(7, previous.as_ref().map(|old| &old.sharing), &mut rng(5));
        let share = previous.as_ref().map(|old| &**old.share(1));
        let dealing = opened.resharing.deal(1, share, &mut rng(6)).unwrap();
        Self { previous, opened, dealing }
    }

    fn generation() -> Self {
        Self::new(None)
    }

    fn refresh() -> Self {
        Self::new(Some(Period::generate(7, &mut rng(1))))
    }

    fn deal(&self, dealer: u8, seed: u64) -> Dealing {
        let share = self.previous.as_ref().map(|old| &**old.share(dealer));
        self.opened.resharing.deal(dealer, share, &mut rng(seed)).unwrap()
    }

    fn altered(&self, alter: impl FnOnce(&mut Dealing)) -> Dealing {
        let mut dealing = self.dealing.clone();
        alter(&mut dealing);
        dealing
    }

    /// The sites that would acknowledge it. Every other must blame the dealer.
    fn acknowledged_by(&self, dealing: &Dealing) -> Vec<u8> {
        let check = |site: &u8| {
            let verdict = self.opened.resharing.check(1, dealing, *site, self.opened.secret(*site));
            verdict.inspect_err(|error| assert_eq!(error.culprit(), Some(1))).is_ok()
        };
        (1..=7).filter(check).collect()
    }

    fn assert_not_admitted(&self, dealing: Dealing, flaw: Flaw) {
        let (resharing, error) = (&self.opened.resharing, Error::BadDealing { dealer: 1, flaw });
        assert_eq!(resharing.admit(1, &dealing).unwrap_err(), error);
        assert_eq!(self.acknowledged_by(&dealing), []);
        let dealings = [(1, dealing), (2, self.deal(2, 7)), (3, self.deal(3, 8))];
        assert_eq!(resharing.combine(&dealings).unwrap_err(), error);
        assert_eq!(resharing.receive(&dealings, 4, self.opened.secret(4)).unwrap_err(), error);
    }
}

fn shift(dealing: &mut Dealing, piece: usize, offset: EdwardsPoint) {
    let encoded = &mut dealing.pieces[piece].point;
    *encoded = (point(encoded) + offset).compress().0;
}

#[test]
fn refreshes_keep_the_key_and_change_every_share() {
    for n in [4, 7, 10] {
        let rng = &mut rng(n.into());
        let mut period = Period::generate(n, rng);
        let key = period.sharing.public_key();
        let sets = subsets(n, period.group.threshold());
        for _ in 0..3 {
            let next = period.refresh(&sets[rng.random_range(0..sets.len())], rng);
            assert_eq!(next.sharing.public_key(), key);
            assert!((1..=n).all(|i| next.sharing.share_point(i) != period.sharing.share_point(i)));
            assert_ne!(next.sign(&messages(1)).signatures, period.sign(&messages(1)).signatures);
            period = next;
        }
        let (Opened { resharing, .. }, (dealer, dealing)) = (&period.opened, &period.dealings[0]);
        for site in 1..=n {
            resharing.check(*dealer, dealing, site, period.opened.secret(site)).unwrap();
        }
    }
}

#[test]
fn a_new_key_takes_a_part_from_every_dealer() {
    let case = Case::generation();
    let key = |seeds: [u64; 3]| {
        let dealings: Vec<_> = (1..).zip(seeds).map(|(i, seed)| (i, case.deal(i, seed))).collect();
        case.opened.resharing.combine(&dealings).unwrap().public_key()
    };
    assert!([[9, 2, 3], [1, 9, 3], [1, 2, 9]].iter().all(|seeds| key(*seeds) != key([1, 2, 3])));
}

#[test]
fn it_takes_exactly_f_plus_one_different_dealers_in_any_order() {
    let case = Case::generation();
    let combine = |dealers: &[u8]| {
        let dealings: Vec<_> = dealers.iter().map(|&i| (i, case.deal(i, i.into()))).collect();
        case.opened.resharing.combine(&dealings)
    };
    assert_eq!(combine(&[6, 2, 4]).unwrap(), combine(&[2, 4, 6]).unwrap());
    for dealers in [&[][..], &[1, 2], &[1, 2, 1], &[1, 2, 3, 4]] {
        assert_eq!(combine(dealers), Err(Error::WrongSites(3)));
    }
}

#[test]
fn a_dealing_of_the_wrong_shape_is_not_admitted() {
    let case = Case::generation();
    let alterations: [fn(&mut Dealing); 4] = [
        |dealing| dealing.pieces.truncate(20),
        |dealing| dealing.pieces.extend_from_within(..1),
        |dealing| dealing.pieces[20].ciphertexts.truncate(4),
        |dealing| dealing.pieces[0].ciphertexts.extend_from_within(..1),
    ];
    for alter in alterations {
        case.assert_not_admitted(case.altered(alter), Flaw::Shape);
    }
}

#[test]
fn a_dealing_with_a_bad_point_is_not_admitted() {
    let case = Case::refresh();
    let torsion_that_cancels = case.altered(|dealing| {
        shift(dealing, 3, EIGHT_TORSION[1]);
        shift(dealing, 9, EIGHT_TORSION[7]);
    });
    case.assert_not_admitted(torsion_that_cancels, Flaw::Point);
    let (mut off_curve, mut negative_identity) = ([0; 32], [0; 32]);
    off_curve[0] = 2;
    (negative_identity[0], negative_identity[31]) = (1, 0x80);
    for bad in [off_curve, negative_identity] {
        case.assert_not_admitted(case.altered(|d| d.pieces[0].point = bad), Flaw::Point);
    }
}

#[test]
fn a_dealing_of_anything_but_the_dealers_share_is_not_admitted() {
    let case = Case::refresh();
    case.assert_not_admitted(case.altered(|dealing| shift(dealing, 0, BASE)), Flaw::Sum);
    let of_another = Dealing { label: case.dealing.label, ..case.deal(2, 7) };
    case.assert_not_admitted(of_another, Flaw::Sum);
}

/// Only the pair that does not hold the summand can acknowledge, which is three short of good.
#[test]
fn one_bad_ciphertext_is_noticed_by_all_five_holders() {
    let case = Case::refresh();
    let second = case.deal(1, 7);
    assert_eq!(case.acknowledged_by(&case.dealing).len(), 7);
    for (piece, pair) in subsets(7, 2).into_iter().enumerate() {
        let dealing = case.altered(|dealing| {
            let ciphertexts = &mut dealing.pieces[piece].ciphertexts;
            let target = piece % 5;
            match piece % 6 {
                0 => ciphertexts[target].encapsulated = [0; 32],
                1 => ciphertexts[target].encapsulated[31] ^= 0x80,
                2 => ciphertexts[target].body[0] ^= 1,
                3 => ciphertexts[target].tag[0] ^= 1,
                4 => ciphertexts.swap(target, (target + 1) % 5),
                // This one decrypts well, but to another summand.
                _ => ciphertexts[target] = second.pieces[piece].ciphertexts[target],
            }
        });
        assert_eq!(case.opened.resharing.admit(1, &dealing), Ok(()));
        assert_eq!(case.acknowledged_by(&dealing), pair);
    }
}

#[test]
fn summands_that_do_not_match_their_points_are_not_acknowledged() {
    let case = Case::refresh();
    // Pieces 0 and 1 belong to the pairs {1, 2} and {1, 3}.
    let dealing = case.altered(|dealing| {
        shift(dealing, 0, BASE);
        shift(dealing, 1, -BASE);
    });
    assert_eq!(case.opened.resharing.admit(1, &dealing), Ok(()));
    assert_eq!(case.acknowledged_by(&dealing), [1]);
}

/// At key generation no sum gives a copy away, and a copy would count one secret twice.
#[test]
fn a_dealing_of_another_dealer_or_resharing_does_not_pass() {
    let (generation, refresh) = (Case::generation(), Case::refresh());
    let elsewhere = |change: fn(&mut Resharing)| {
        let mut resharing = generation.opened.resharing.clone();
        change(&mut resharing);
        resharing.deal(1, None, &mut rng(7)).unwrap()
    };
    // This differs from the refresh only in having no previous sharing.
    let mut same_but_previous = Case::generation();
    same_but_previous.opened.resharing.number = refresh.opened.resharing.number;
    same_but_previous.dealing = same_but_previous.deal(1, 6);
    let strays = [
        (&generation, generation.deal(2, 7)),
        (&generation, elsewhere(|resharing| resharing.cluster[0] ^= 1)),
        (&generation, elsewhere(|resharing| resharing.number += 1)),
        (&generation, elsewhere(|resharing| resharing.recipients[6] = resharing.recipients[0])),
        (&same_but_previous, refresh.dealing.clone()),
    ];
    for (case, stray) in strays {
        case.assert_not_admitted(stray.clone(), Flaw::Misplaced);
        let relabelled = Dealing { label: case.dealing.label, ..stray };
        assert_eq!(case.acknowledged_by(&relabelled), []);
        // Not even its own recipients can open it, so it cannot serve to have a summand decrypted.
        let verdict = case.opened.resharing.check(1, &relabelled, 3, case.opened.secret(3));
        assert_eq!(verdict, Err(Error::BadDealing { dealer: 1, flaw: Flaw::Undecryptable }));
    }
}

#[test]
fn a_ciphertext_is_bound_to_its_pair_and_its_recipient() {
    let undecryptable = Err(Error::BadDealing { dealer: 1, flaw: Flaw::Undecryptable });
    let mut case = Case::generation();
    // Site 7 is the last recipient of both pieces.
    let moved = case.altered(|dealing| dealing.pieces.swap(0, 1));
    assert_eq!(case.opened.resharing.check(1, &moved, 7, case.opened.secret(7)), undecryptable);

    // A hostile site may log a copy of another's key. That harms no honest dealer or recipient.
    case.opened.resharing.recipients[5] = case.opened.resharing.recipients[6];
    let (resharing, mut dealing) = (&case.opened.resharing, case.deal(1, 7));
    assert_eq!(resharing.check(1, &dealing, 7, case.opened.secret(7)), Ok(()));
    dealing.pieces[0].ciphertexts.swap(3, 4);
    assert_eq!(resharing.check(1, &dealing, 7, case.opened.secret(7)), undecryptable);
}

/// If the randomness came from the context alone, anyone could derive the ephemeral key.
#[test]
fn no_ephemeral_key_is_used_twice() {
    let case = Case::refresh();
    let pieces = [case.deal(1, 7).pieces, case.deal(1, 8).pieces].concat();
    let ciphertexts = pieces.iter().flat_map(|piece| &piece.ciphertexts);
    let keys: std::collections::BTreeSet<_> = ciphertexts.map(|c| c.encapsulated).collect();
    assert_eq!(keys.len(), 2 * 21 * 5);
}

#[test]
fn a_site_that_was_down_gets_its_share_from_the_log_and_its_stored_key() {
    let case = Case::refresh();
    let stored = case.opened.secret(7).to_bytes();
    let dealings = [1, 2, 3].map(|dealer| (dealer, case.deal(dealer, dealer.into())));
    let log = borsh::to_vec(&(&case.opened.resharing, &dealings[..])).unwrap();
    let period = case.opened.finish(dealings.to_vec());

    let (resharing, dealings): (Resharing, Vec<_>) = borsh::from_slice(&log).unwrap();
    let summands = resharing.receive(&dealings, 7, &OneTimeSecret::from_bytes(&stored)).unwrap();
    Share::load(&resharing.combine(&dealings).unwrap(), 7, &summands).unwrap();
    assert_eq!(*summands.to_bytes(), period.disk(7));
    assert_eq!(summands.to_bytes().len(), 1 + 3 * 15 * 32, "only what it received");
}

#[test]
fn combining_refuses_a_sharing_of_another_key() {
    let period = Period::generate(7, &mut rng(1));
    let wrong_key = shifted(&period.sharing, |x| Scalar::from(u8::from(x == 0)));
    let opened = Opened::new(7, Some(&wrong_key), &mut rng(2));
    // Dealings with the right labels, whose points sum to the dealers' share points.
    let dealings = period.refresh(&[1, 2, 3], &mut rng(3)).dealings.into_iter();
    let relabel = |(dealer, dealing): (u8, Dealing)| {
        let input = borsh::to_vec(&(opened.resharing.digest(), dealer)).unwrap();
        let label = blake3::derive_key("septet threshold 1 label of a dealing", &input);
        (dealer, Dealing { label, ..dealing })
    };
    let dealings: Vec<_> = dealings.map(relabel).collect();
    assert_eq!(opened.resharing.combine(&dealings), Err(Error::Inconsistent(2)));
}

#[test]
fn only_canonical_keys_of_prime_order_are_valid_and_none_of_them_stops_a_dealer() {
    let rng = &mut rng(1);
    let mut resharing = Opened::new(4, None, rng).resharing;
    let good = resharing.recipients[0].0;
    let (mut high_bit, mut on_twist, mut above_p) = (good, [0; 32], [0xff; 32]);
    high_bit[31] |= 0x80;
    on_twist[0] = 2;
    (above_p[0], above_p[31]) = (0xed + 9, 0x7f);
    let small = EIGHT_TORSION.map(|torsion| torsion.to_montgomery().0);
    let mixed = (BASE + EIGHT_TORSION[4]).to_montgomery().0;
    for bad in small.into_iter().chain([high_bit, on_twist, above_p, mixed]) {
        assert!(!OneTimeKey(bad).is_valid());
        resharing.recipients[2] = OneTimeKey(bad);
        assert_eq!(resharing.deal(1, None, rng), Err(Error::InvalidKey(3)));
    }
    let candidates: Vec<_> = (0..1000).map(|_| OneTimeKey(rng.random())).collect();
    let valid: Vec<_> = candidates.into_iter().filter(OneTimeKey::is_valid).collect();
    assert!(valid.len() > 10);
    for key in valid {
        resharing.recipients[2] = key;
        resharing.deal(1, None, rng).unwrap();
    }
}

#[test]
fn our_own_mistakes_are_not_blamed_on_a_dealer() {
    let Case { previous, opened, dealing } = Case::refresh();
    let (old, resharing, rng) = (previous.unwrap(), &opened.resharing, &mut rng(9));
    assert_eq!(resharing.check(1, &dealing, 2, opened.secret(3)), Err(Error::WrongSecret(2)));
    assert_eq!(resharing.check(1, &dealing, 0, opened.secret(3)), Err(Error::UnknownSite(0)));
    assert_eq!(resharing.admit(8, &dealing), Err(Error::UnknownSite(8)));
    let other = Period::generate(7, rng);
    for share in [None, Some(&**old.share(2)), Some(&**other.share(1))] {
        assert_eq!(resharing.deal(1, share, rng), Err(Error::WrongShare(1)));
    }
    let stale = Resharing { number: 1, ..resharing.clone() };
    assert_eq!(stale.admit(1, &dealing), Err(Error::StaleNumber(1)));
    let smaller = Resharing { recipients: resharing.recipients[..4].to_vec(), ..resharing.clone() };
    assert_eq!(smaller.admit(1, &dealing), Err(Error::GroupSize(4)));
}
