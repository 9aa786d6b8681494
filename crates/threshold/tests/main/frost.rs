//! Any f+1 shares sign on their own, and no f do.

use curve25519_dalek::EdwardsPoint;
use septet_threshold::frost::{self, Commitment, Response};
use septet_threshold::{Error, Round};

use crate::loot::{self, challenge, interpolate};
use crate::world::{Period, random_scalar, rng, subsets};

const MESSAGE: &[u8] = b"the last word";

type Sent<T> = Vec<(u8, T)>;

fn both_rounds(period: &Period, sites: &[u8]) -> Result<(Sent<Commitment>, Sent<Response>), Error> {
    let rng = &mut rng(3);
    let (mut nonces, mut commitments, mut responses) = (vec![], vec![], vec![]);
    for &site in sites {
        let (secret, commitment) = frost::commit(period.share(site), rng)?;
        nonces.push(secret);
        commitments.push((site, commitment));
    }
    for (&site, nonces) in sites.iter().zip(nonces) {
        responses.push((site, frost::sign(period.share(site), nonces, MESSAGE, &commitments)?));
    }
    Ok((commitments, responses))
}

#[test]
fn each_of_the_35_trios_signs_and_so_does_every_f_plus_one_of_other_groups() {
    for (n, count) in [(4, 6), (7, 35), (10, 210)] {
        let sets = subsets(n, n / 3 + 1);
        assert_eq!(sets.len(), count);
        let period = Period::generate(n, &mut rng(1)).refresh(&sets[1], &mut rng(2));
        for sites in sets {
            let (commitments, responses) = both_rounds(&period, &sites).unwrap();
            let signature = frost::aggregate(&period.sharing, MESSAGE, &commitments, &responses);
            assert!(period.verifies(MESSAGE, &signature.unwrap()), "{sites:?}");
        }
    }
}

#[test]
fn no_pair_signs() {
    let period = Period::generate(7, &mut rng(1));
    let shares: Vec<_> = (1..=7).map(|site| (site, loot::share(&period, site))).collect();
    // Thieves heed no refusal: they interpolate what they have, and sign with that.
    let thieves_sign = |sites: &[u8]| {
        let stolen: Vec<_> = sites.iter().map(|site| shares[usize::from(*site) - 1]).collect();
        let nonce = random_scalar(&mut rng(4));
        let point = EdwardsPoint::mul_base(&nonce).compress().0;
        let response = nonce + challenge(&period, &point, MESSAGE) * interpolate(&stolen, 0);
        period.verifies(MESSAGE, &[point, response.to_bytes()].concat().try_into().unwrap())
    };
    assert!(thieves_sign(&[2, 4, 7]));
    let honest = period.sign(&[MESSAGE.to_vec()]);
    for pair in subsets(7, 2) {
        assert!(!thieves_sign(&pair));
        assert_eq!(both_rounds(&period, &pair).unwrap_err(), Error::WrongSites(3));
        let mut batch = honest.victim(pair[0]);
        honest.deliver(Round::Nonces, &[1, 2, 3, 4, 5, 6, 7], pair[0], &mut batch);
        honest.deliver(Round::Shares, &pair, pair[0], &mut batch);
        assert_eq!((batch.rounds_ready(), batch.signatures()), (2, None));
    }
    assert_eq!(both_rounds(&period, &[1, 2, 2]).unwrap_err(), Error::WrongSites(3));
}

#[test]
fn a_bad_signer_is_named() {
    let period = Period::generate(7, &mut rng(1));
    let (commitments, responses) = both_rounds(&period, &[6, 2, 3]).unwrap();
    let aggregate = |commitments: &[_], responses: &[_]| {
        frost::aggregate(&period.sharing, MESSAGE, commitments, responses).unwrap_err()
    };
    for wrong in [[1; 32], [0xff; 32]] {
        let mut responses = responses.clone();
        responses[0].1 = Response(wrong);
        assert_eq!(aggregate(&commitments, &responses), Error::BadSigner(6));
    }
    let mut commitments = commitments;
    commitments[2].1.hiding = [0; 32];
    assert_eq!(aggregate(&commitments, &responses), Error::BadSigner(3));
}
